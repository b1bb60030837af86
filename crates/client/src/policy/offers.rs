//! Decides when a session builds and sends the acceptance of each offer.

use std::collections::BTreeMap;
use std::time::Duration;

use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{Evidence, Offer, Period, SlotAcceptance, SlotId};

use super::Timing;

/// The built acceptances that wait to be sent, and the largest batch.
const MAX_UNSENT_BYTES: usize = 1 << 20;
const MIN_BATCH_BYTES: usize = 16 << 10;
/// A batch is what the uplink delivers in this time plus `COMMIT_ROUNDS`. So it meets every timeout,
/// and delays proofs and responses by no more.
const BATCH_TRANSFER_TIME: Duration = Duration::from_secs(1);
const COMMIT_ROUNDS: u32 = 8;
const MAX_BATCH_GROWTH: f64 = 4.0;

/// Why a session does not owe an offered slot yet.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum OfferState {
    #[error("its content is being checked")]
    Checking,
    #[error("the provider declines it")]
    Declined,
    #[error("{0}")]
    EvidenceFailed(String),
    #[error("the collateral covers no further slot")]
    InsufficientCollateral,
    #[error("its acceptance waits for a certificate")]
    Sent,
    #[error("its acceptance was rejected: {0}")]
    Rejected(Rejection),
    #[error("it is accepted, and owed from the next period")]
    Accepted,
}

/// A certified offer to the provider of a session.
#[derive(Clone, Debug)]
pub struct PendingOffer {
    pub offer: Offer,
    pub state: OfferState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// Evidence is requested at this time, unless a certificate shows the acceptance.
    Idle {
        due_at: Duration,
    },
    Building,
    /// The evidence did not fit in [`MAX_UNSENT_BYTES`], so it is built again. Waiting for room
    /// would block a thread that proofs need.
    Deferred {
        byte_count: usize,
    },
    Sending,
}

const DUE: Stage = Stage::Idle { due_at: Duration::ZERO };

#[derive(Debug)]
struct Entry {
    offer: Offer,
    /// The outcome of the last attempt.
    state: OfferState,
    stage: Stage,
    failure_count: u32,
}

/// One entry per offer in the last certified list, whose length the ledger limits.
#[derive(Debug, Default)]
pub struct OfferTracker {
    entries: BTreeMap<SlotId, Entry>,
    period: Period,
    /// The further slots that the collateral covers.
    free_slot_count: u64,
    unsent: Vec<SlotAcceptance>,
    unsent_bytes: usize,
    /// The size of the last batch, and the limit of the next one if that is above its minimum.
    batch_bytes: usize,
    max_batch_bytes: usize,
    is_overdue: bool,
}

impl OfferTracker {
    pub fn period(&self) -> Period {
        self.period
    }

    pub fn list_offers(&self) -> Vec<PendingOffer> {
        let get_state = |entry: &Entry| match (entry.offer.is_accepted, self.free_slot_count > 0) {
            (true, _) => OfferState::Accepted,
            // The list can be older than the status that shows this acceptance.
            (false, false) if entry.state != OfferState::Sent => OfferState::InsufficientCollateral,
            (false, _) => entry.state.clone(),
        };
        let entries = self.entries.values();
        entries.map(|entry| PendingOffer { offer: entry.offer, state: get_state(entry) }).collect()
    }

    /// Handles a certified status.
    /// Without collateral no evidence is kept, because its file may be gone by the next deposit.
    pub fn handle_status(&mut self, period: Period, free_slot_count: u64) {
        self.free_slot_count = free_slot_count;
        let is_new_period = std::mem::replace(&mut self.period, period) != period;
        if !is_new_period && free_slot_count > 0 {
            return;
        }
        (self.unsent, self.unsent_bytes) = (Vec::new(), 0);
        for entry in self.entries.values_mut() {
            if is_new_period || !matches!(entry.stage, Stage::Idle { .. }) {
                entry.stage = DUE;
            }
            if is_new_period && entry.state == OfferState::Sent {
                entry.state = OfferState::Checking;
            }
        }
    }

    /// Handles a certified list.
    pub fn handle_offers(&mut self, offers: &[Offer]) {
        let mut previous = std::mem::take(&mut self.entries);
        let merge_offer = |&offer: &Offer| {
            let known = previous.remove(&offer.slot);
            let entry = match known.filter(|known| known.offer.sequence == offer.sequence) {
                Some(known) => Entry { offer, ..known },
                None => Entry { offer, state: OfferState::Checking, stage: DUE, failure_count: 0 },
            };
            (offer.slot, entry)
        };
        self.entries = offers.iter().map(merge_offer).collect();
    }

    /// Returns the offers whose evidence to build. Call [`Self::handle_evidence`] for each.
    pub fn start_builds(&mut self, now: Duration) -> Vec<Offer> {
        let (mut offers, mut expected_bytes) = (Vec::new(), self.unsent_bytes);
        for entry in self.entries.values_mut().filter(|entry| !entry.offer.is_accepted) {
            match entry.stage {
                Stage::Idle { due_at } if due_at <= now => {}
                Stage::Deferred { byte_count } if expected_bytes < MAX_UNSENT_BYTES => {
                    expected_bytes += byte_count;
                }
                _ => continue,
            }
            if entry.state == OfferState::Sent {
                (entry.state, self.is_overdue) = (OfferState::Checking, true);
            }
            if self.free_slot_count > 0 {
                entry.stage = Stage::Building;
                offers.push(entry.offer);
            }
        }
        offers
    }

    pub fn is_building(&self, offer: &Offer, period: Period) -> bool {
        let entry = self.entries.get(&offer.slot).filter(|_| period == self.period);
        entry.is_some_and(|entry| {
            entry.offer.sequence == offer.sequence && entry.stage == Stage::Building
        })
    }

    pub fn handle_evidence(
        &mut self,
        (now, timing): (Duration, &Timing),
        offer: &Offer,
        period: Period,
        result: Result<Evidence, OfferState>,
    ) {
        let is_building = self.is_building(offer, period);
        let Some(entry) = self.entries.get_mut(&offer.slot).filter(|_| is_building) else { return };
        let evidence = match result {
            Ok(evidence) => evidence,
            Err(state) => return entry.record_failure(now, timing, state),
        };
        let acceptance = SlotAcceptance { slot: offer.slot, sequence: offer.sequence, evidence };
        let byte_count = measure_acceptance(&acceptance);
        if !matches!(entry.state, OfferState::Rejected(_)) {
            entry.state = OfferState::Checking;
        }
        if self.unsent_bytes < MAX_UNSENT_BYTES {
            entry.stage = Stage::Sending;
            self.unsent.push(acceptance);
            self.unsent_bytes += byte_count;
        } else {
            entry.stage = Stage::Deferred { byte_count };
        }
    }

    /// Returns the next batch to send. Call [`Self::handle_result`] for each of its acceptances.
    /// It has no more than the collateral covers, because a signed acceptance counts after a deposit.
    pub fn take_unsent(&mut self) -> Vec<SlotAcceptance> {
        let is_pending =
            |entry: &&Entry| entry.state == OfferState::Sent && !entry.offer.is_accepted;
        let pending_count = self.entries.values().filter(is_pending).count();
        let max_count = self.free_slot_count.saturating_sub(pending_count as u64);
        let (max_bytes, mut count) = (self.max_batch_bytes.max(MIN_BATCH_BYTES), 0);
        self.batch_bytes = 0;
        while self.batch_bytes < max_bytes
            && (count as u64) < max_count
            && let Some(acceptance) = self.unsent.get(count)
        {
            self.batch_bytes += measure_acceptance(acceptance);
            count += 1;
        }
        self.unsent_bytes -= self.batch_bytes;
        self.unsent.drain(..count).collect()
    }

    /// Sizes the next batch by the `duration` that the last one took.
    pub fn record_batch_duration(&mut self, duration: Duration, round_duration: Duration) {
        let target = BATCH_TRANSFER_TIME + round_duration * COMMIT_ROUNDS;
        let growth = target.div_duration_f64(duration).min(MAX_BATCH_GROWTH);
        self.max_batch_bytes = (self.batch_bytes as f64 * growth) as usize;
    }

    /// One validator's `Applied` is believed until `confirmation_timeout` has passed.
    pub fn handle_result(
        &mut self,
        (now, timing): (Duration, &Timing),
        slot: SlotId,
        result: ItemResult,
        confirmation_timeout: Duration,
    ) {
        let Some(entry) = self.entries.get_mut(&slot).filter(|entry| entry.stage == Stage::Sending)
        else {
            return;
        };
        if let ItemResult::Rejected { reason } = result {
            // An acceptance that crosses a period's close is built again for the next period.
            let is_routine = reason == Rejection::TooLate;
            let state =
                if is_routine { OfferState::Checking } else { OfferState::Rejected(reason) };
            return entry.record_failure(now, timing, state);
        }
        entry.state = OfferState::Sent;
        entry.stage = Stage::Idle { due_at: now + confirmation_timeout };
    }

    /// Returns whether, since the last call, an acceptance that a validator called `Applied` has
    /// failed to appear in a certificate.
    pub fn take_overdue_flag(&mut self) -> bool {
        std::mem::take(&mut self.is_overdue)
    }
}

fn measure_acceptance(acceptance: &SlotAcceptance) -> usize {
    borsh::object_length(acceptance).expect("lengths fit in 32 bits")
}

impl Entry {
    fn record_failure(&mut self, now: Duration, timing: &Timing, state: OfferState) {
        self.failure_count = self.failure_count.saturating_add(1);
        // The offers that fail together are retried together, so that they can share a signature.
        let delay = timing.get_retry_backoff().get_delay(self.failure_count, now.as_secs());
        self.stage = Stage::Idle { due_at: now + delay };
        self.state = state;
    }
}

#[cfg(test)]
mod tests;
