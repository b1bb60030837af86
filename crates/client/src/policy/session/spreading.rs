//! When a session sends the proofs of a period.
//!
//! If all providers proved at a period's opening, they would saturate the network once per period. So each
//! builds its proofs at the opening, and sends them at its own offset. No disk is needed after the wait,
//! and the wait is no longer than the market needs at the network's peak rate.

use std::sync::Arc;
use std::time::Duration;

use proofledger_types::{Period, Round};

use super::{CertifiedState, Session};
use crate::policy::{Batch, Context, NetworkView};

/// The peak for which the network is sized: 2 million slots of 40,000 providers in five minutes.
const PEAK_SLOTS_PER_SECOND: f64 = 2_000_000.0 / 300.0;
const PEAK_PROVIDERS_PER_SECOND: f64 = 40_000.0 / 300.0;
/// No offset exceeds this part of the period, which is five minutes of an hour.
const PERIOD_DIVISOR: u64 = 12;
/// The time that an offset leaves for the timeouts after which a host gives up on a validator.
const MIN_RESERVE_SECONDS: f64 = 30.0;
/// Further proofs end the wait, because they could not be built during it.
const MAX_HELD_BYTES: usize = 8 << 20;
/// 2^32 divided by the golden ratio. Its multiples spread consecutive identifiers evenly.
const OFFSET_MULTIPLIER: u32 = 0x9e37_79b9;

#[derive(Debug, Default)]
pub(super) struct ProofSchedule {
    pub is_enabled: bool,
    /// The round until which the open period's proofs wait, or have waited.
    pub start_round: Option<Round>,
    /// Present during the wait.
    held_batches: Option<Vec<Arc<Batch>>>,
    held_bytes: usize,
}

impl ProofSchedule {
    /// Plans the period of `certified`, in which the market has at least `min_slot_count` slots.
    pub fn open_period(
        &mut self,
        view: &NetworkView,
        certified: &CertifiedState,
        min_slot_count: u32,
    ) {
        let count_rounds =
            |seconds: f64| (seconds / view.timing.round_interval.as_secs_f64()) as u64;
        let needed_seconds = (f64::from(min_slot_count) / PEAK_SLOTS_PER_SECOND)
            .max(f64::from(certified.provider_count) / PEAK_PROVIDERS_PER_SECOND);
        let length =
            certified.progress.deadline_round.saturating_sub(certified.period_opened_round);
        let length = length.min(view.config().parameters.period_rounds);
        let window = count_rounds(needed_seconds)
            .min(length / PERIOD_DIVISOR)
            .min(length.saturating_sub(count_rounds(MIN_RESERVE_SECONDS)));
        let fraction = certified.provider.0.wrapping_mul(OFFSET_MULTIPLIER);
        let offset = ((u128::from(window) * u128::from(fraction)) >> u32::BITS) as u64;
        self.start_round = Some(certified.period_opened_round + offset)
            .filter(|&round| self.is_enabled && round > certified.progress.certified_round);
        (self.held_batches, self.held_bytes) = (self.start_round.map(|_| Vec::new()), 0);
    }

    /// Keeps the proofs of `batch` until the offset. Returns it if it is to be sent now.
    pub fn hold_batch(&mut self, batch: Arc<Batch>) -> Option<Arc<Batch>> {
        let Some(held_batches) = &mut self.held_batches else { return Some(batch) };
        self.held_bytes += batch.byte_count;
        held_batches.push(batch);
        None
    }

    /// Drops the plan and the proofs of a period that has closed, or whose chain was restarted.
    pub fn clear_period(&mut self) {
        *self = Self { is_enabled: self.is_enabled, ..Self::default() };
    }
}

impl Session {
    /// Sends the held proofs once the chain may have reached their round. Returns when to call again.
    pub(super) fn release_held_proofs(&mut self, context: Context) -> Duration {
        let schedule = &mut self.proof_schedule;
        let (Some(certified), Some(round), Some(_)) =
            (&self.certified, schedule.start_round, &schedule.held_batches)
        else {
            return Duration::MAX;
        };
        let start_at = self.sender.rounds.get_time_before(&context.view.timing, round, 0);
        let is_early = context.now < start_at && round > certified.progress.certified_round;
        if is_early && schedule.is_enabled && schedule.held_bytes < MAX_HELD_BYTES {
            return start_at;
        }
        for batch in schedule.held_batches.take().into_iter().flatten() {
            self.send_batch(context, batch);
        }
        Duration::MAX
    }

    /// Returns whether proofs that have waited for the provider's offset are unconfirmed. It ignores those
    /// that the evidence source has failed to build.
    pub fn has_deferred_proofs(&self) -> bool {
        let is_unconfirmed = |period: Period| {
            self.backlog.contains_key(&period)
                || self
                    .pending
                    .values()
                    .any(|it| it.is_proof && it.is_unfinished && it.failure_count == 0)
        };
        self.proof_schedule.start_round.is_some()
            && self.get_open_period().is_some_and(is_unconfirmed)
    }
}
