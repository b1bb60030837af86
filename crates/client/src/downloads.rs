//! Accounts for the bytes that arrive from validators.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use proofledger_types::ValidatorId;
use tokio::time::Instant;

use crate::byte_budget::ByteBudget;
use crate::policy::{DownloadRates, START_TIME};
use crate::response_limits::{MAX_OPEN_LIST_BYTES, MAX_OPEN_RESPONSE_BYTES};

/// A transfer with a longer gap has stalled. This exceeds a few TCP retransmission timeouts.
const MAX_GAP: Duration = Duration::from_secs(2);

/// The limits on a transfer's time assume that up to this many validators send at once.
const SENDERS_PER_LINK: usize = 4;

tokio::task_local! {
    /// The progress of the attempt of a query that is being polled.
    pub(crate) static PROGRESS: Arc<Progress>;
}

/// What all requests of one attempt have received.
#[derive(Default)]
pub(crate) struct Progress(Mutex<(usize, Option<Instant>)>);

impl Progress {
    pub fn get_byte_count(&self) -> usize {
        self.0.lock().0
    }

    pub fn is_receiving(&self) -> bool {
        self.0.lock().1.is_some_and(|received_at| received_at.elapsed() < MAX_GAP)
    }
}

/// Shared by the connections of a client.
pub(crate) struct Downloads {
    pub responses: ByteBudget,
    pub lists: ByteBudget,
    /// The number of answers to queries whose bodies are being read from each validator.
    open_answers: Mutex<BTreeMap<ValidatorId, usize>>,
    rates: Arc<DownloadRates>,
    /// The instant of `START_TIME`.
    created_at: Instant,
}

impl Downloads {
    pub fn new(rates: Arc<DownloadRates>, created_at: Instant) -> Self {
        let [responses, lists] =
            [MAX_OPEN_RESPONSE_BYTES, MAX_OPEN_LIST_BYTES].map(ByteBudget::new);
        Self { responses, lists, open_answers: Mutex::default(), rates, created_at }
    }

    /// Counts `validator` as a sender until the result is dropped.
    pub fn open_answer(&self, validator: ValidatorId) -> OpenAnswer<'_> {
        *self.open_answers.lock().entry(validator).or_default() += 1;
        OpenAnswer(self, validator)
    }

    /// Returns by how much the limits on a transfer's time are stretched, because the answers of many
    /// validators share the link. An agreement needs those of a third of the committee.
    pub fn get_sharing_factor(&self) -> u32 {
        self.open_answers.lock().len().div_ceil(SENDERS_PER_LINK).max(1) as u32
    }

    /// Records a part of the answer to a query, or of a stream.
    pub fn record_bytes(&self, validator: ValidatorId, byte_count: usize) {
        let now = Instant::now();
        self.rates.record_bytes(START_TIME + (now - self.created_at), validator, byte_count);
        _ = PROGRESS.try_with(|progress| {
            let mut state = progress.0.lock();
            *state = (state.0 + byte_count, Some(now));
        });
    }
}

pub(crate) struct OpenAnswer<'a>(&'a Downloads, ValidatorId);

impl Drop for OpenAnswer<'_> {
    fn drop(&mut self) {
        self.0.open_answers.lock().retain(|&validator, count| {
            *count -= usize::from(validator == self.1);
            *count > 0
        });
    }
}
