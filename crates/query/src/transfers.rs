//! Tells a slow downlink, which a further copy of an answer would make slower, from a slow validator.
//!
//! Only the sum of the transfers is judged, because TCP can starve one of them for many seconds. The
//! first validators that are asked include an honest one, so faulty ones cannot delay the first answer.
//! That shows the answer's size and the link's rate, and so how long the other copies may take.

use std::collections::BTreeMap;
use std::time::Duration;

use proofledger_client::Client;
use proofledger_types::ValidatorId;
use tokio::time::Instant;

/// Exceeds what the connections receive without an answer.
const MIN_TRANSFER_BYTES: u64 = 2000;
/// The link is idle after this long without so many bytes. It exceeds a few retransmission timeouts.
const MAX_GAP: Duration = Duration::from_secs(2);
/// The copies may take this many times as long as the link's rate suggests.
const SLACK_FACTOR: f64 = 2.0;

/// The transfers of one search for an agreement.
pub struct Transfers<'a> {
    client: &'a Client,
    started_at: Instant,
    /// The bytes that had arrived from each validator before it was asked.
    initial_byte_counts: BTreeMap<ValidatorId, u64>,
    /// The bytes of all transfers when they were last seen to advance, and that time.
    progress: Option<(u64, Instant)>,
    /// Known after the first answer: when the copies should have arrived.
    expected_end: Option<Instant>,
}

impl<'a> Transfers<'a> {
    pub fn new(client: &'a Client) -> Self {
        let (initial_byte_counts, progress, expected_end) = Default::default();
        Self { client, started_at: Instant::now(), initial_byte_counts, progress, expected_end }
    }

    fn count_bytes(&self, validator: ValidatorId) -> u64 {
        self.client.count_received_bytes(validator) - self.initial_byte_counts[&validator]
    }

    fn count_all_bytes(&self) -> u64 {
        self.initial_byte_counts.keys().map(|&validator| self.count_bytes(validator)).sum()
    }

    pub fn record_request(&mut self, validator: ValidatorId) {
        let byte_count = self.client.count_received_bytes(validator);
        self.initial_byte_counts.entry(validator).or_insert(byte_count);
    }

    pub fn record_answer(&mut self, validator: ValidatorId) {
        let share = self.count_bytes(validator) as f64 / self.count_all_bytes().max(1) as f64;
        let factor = SLACK_FACTOR * share * self.initial_byte_counts.len() as f64;
        self.expected_end
            .get_or_insert(self.started_at + self.started_at.elapsed().mul_f64(factor));
    }

    /// Returns whether the link is carrying the copies that were requested.
    pub fn is_link_busy(&mut self) -> bool {
        let (byte_count, now) = (self.count_all_bytes(), Instant::now());
        if byte_count >= self.progress.map_or(0, |progress| progress.0) + MIN_TRANSFER_BYTES {
            self.progress = Some((byte_count, now));
        }
        self.progress.is_some_and(|(_, time)| now < time + MAX_GAP)
            && self.expected_end.is_none_or(|time| now < time)
    }
}
