//! Tells a slow downlink, which a further copy of an answer would make slower, from a slow validator.

use std::collections::BTreeMap;
use std::time::Duration;

use proofledger_client::Client;
use proofledger_types::{StakeTally, ValidatorIndex};
use tokio::time::Instant;

/// Exceeds what a connection receives without an answer.
const MIN_TRANSFER_BYTES: u64 = 1000;
/// A transfer with a longer gap has stalled. This exceeds a few TCP retransmission timeouts.
const MAX_GAP: Duration = Duration::from_secs(3);

struct Transfer {
    byte_count: u64,
    advanced_at: Option<Instant>,
    is_answered: bool,
}

/// The transfers of one search for an agreement.
pub struct Transfers<'a> {
    client: &'a Client,
    transfers: BTreeMap<ValidatorIndex, Transfer>,
    started_at: Instant,
    first_answer_duration: Option<Duration>,
}

impl<'a> Transfers<'a> {
    pub fn new(client: &'a Client) -> Self {
        let (transfers, started_at) = (BTreeMap::new(), Instant::now());
        Self { client, transfers, started_at, first_answer_duration: None }
    }

    pub fn record_request(&mut self, validator: ValidatorIndex) {
        let byte_count = self.client.count_received_bytes(validator);
        self.transfers
            .insert(validator, Transfer { byte_count, advanced_at: None, is_answered: false });
    }

    pub fn record_answer(&mut self, validator: ValidatorIndex) {
        self.transfers.entry(validator).and_modify(|transfer| transfer.is_answered = true);
        self.first_answer_duration.get_or_insert(self.started_at.elapsed());
    }

    /// Returns whether enough answers for an agreement are on their way.
    ///
    /// More than 1/3 of stake includes an honest validator, so faulty ones cannot prolong the wait by
    /// sending slowly. Complete answers count only until the first one's duration has passed again.
    pub fn is_enough_arriving(&mut self) -> bool {
        let (now, elapsed) = (Instant::now(), self.started_at.elapsed());
        let counts_answers = self.first_answer_duration.is_some_and(|first| elapsed < 2 * first);
        let committee = self.client.chain().latest_epoch().committee();
        let mut tally = StakeTally::new(committee);
        for (&validator, transfer) in &mut self.transfers {
            let byte_count = self.client.count_received_bytes(validator);
            if byte_count >= transfer.byte_count + MIN_TRANSFER_BYTES {
                (transfer.byte_count, transfer.advanced_at) = (byte_count, Some(now));
            }
            let is_arriving = transfer.advanced_at.is_some_and(|time| now < time + MAX_GAP);
            let is_counted = if transfer.is_answered { counts_answers } else { is_arriving };
            if is_counted {
                tally.insert(committee, validator);
            }
        }
        committee.exceeds_one_third(tally.stake())
    }
}
