//! Records what one worker's providers and customers send and get back.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use proofledger_client::{ClientConfig, ClientError};
use proofledger_types::api::Rejection;
use proofledger_types::{ChallengeId, Obligation, Opening, Round, SlotId, ValidatorId};

use super::LoadContext;
use super::filings::{FilingMatcher, Notification};
use crate::history::{IgnoredChallenge, ObligationFlags as Flags, ObligationRecord, get_or_extend};
use crate::measurements::{EvidenceWait, Measurements, WINDOW_SECONDS};

pub(super) struct Recorder {
    context: Arc<LoadContext>,
    client_region: Option<usize>,
    obligations: ObligationRecord,
    pub measurements: Measurements,
    /// Valid proofs and responses that lack an honest receipt or a certified outcome.
    pending: HashMap<Obligation, PendingSubmission>,
    filings: FilingMatcher,
    /// Challenges that were not matched with a notification, refused ones included.
    open_filing_count: u64,
}

#[derive(Clone, Copy)]
struct PendingSubmission {
    due: Instant,
    start_round: Round,
    confirmed_at: Option<Instant>,
    /// That of the first choice or, if the SDK chooses, of the first validator that signs a receipt.
    region: Option<u8>,
    /// Rates and latencies count a response once for each challenge that it answers.
    obligation_count: u32,
    /// The session got a receipt from an honest validator.
    is_receipted: bool,
    /// A Byzantine validator signed a receipt, or a copy outside the session got one.
    has_extra_receipt: bool,
    /// Its confirmation has entered the rate of receipts.
    is_in_rate: bool,
}

impl Recorder {
    pub fn new(context: Arc<LoadContext>, client_region: Option<usize>) -> Self {
        Self {
            context,
            client_region,
            obligations: ObligationRecord::default(),
            measurements: Measurements::default(),
            pending: HashMap::default(),
            filings: FilingMatcher::default(),
            open_filing_count: 0,
        }
    }

    /// Records what the provider does about an obligation whose submission is `due`.
    pub fn record_start(
        &mut self,
        obligation: Obligation,
        flags: Flags,
        region: Option<usize>,
        due: Instant,
    ) {
        self.start_submission(obligation, 1, flags, region, due);
    }

    /// Records a proof of a hostile provider, which is not protected and enters no latency.
    pub fn record_hostile_start(&mut self, obligation: Obligation) {
        self.obligations.add_flags(obligation, Flags::LATE);
    }

    fn start_submission(
        &mut self,
        obligation: Obligation,
        obligation_count: u32,
        flags: Flags,
        region: Option<usize>,
        due: Instant,
    ) {
        self.obligations.add_flags(obligation, flags);
        if !flags.intersects(Flags::UNFULFILLED) {
            self.measurements.counts.offered_in_stampede +=
                self.count_if_stampede(obligation_count);
            let pending = PendingSubmission {
                due,
                start_round: self.context.monitor.get_round(),
                confirmed_at: None,
                region: region.map(|region| region as u8),
                obligation_count,
                is_receipted: false,
                has_extra_receipt: false,
                is_in_rate: false,
            };
            self.pending.insert(obligation, pending);
        }
    }

    /// Records a receipt that ends no latency, such as one for a copy sent outside the session.
    pub fn record_extra_receipt(&mut self, obligation: Obligation, signer: ValidatorId) {
        self.pending.entry(obligation).and_modify(|pending| pending.has_extra_receipt = true);
        if self.context.monitor.faults.is_honest(signer) {
            self.obligations.add_flags(obligation, Flags::RECEIPTED);
        }
    }

    pub fn record_receipt(&mut self, obligation: Obligation, signer: ValidatorId, now: Instant) {
        if !self.context.monitor.faults.is_honest(signer) {
            return self.record_extra_receipt(obligation, signer);
        }
        self.obligations.add_flags(obligation, Flags::RECEIPTED);
        let Some(pending) =
            self.pending.get_mut(&obligation).filter(|pending| !pending.is_receipted)
        else {
            return;
        };
        pending.is_receipted = true;
        let signer_region = self.context.scenario.workload.network.get_region(signer);
        pending.region.get_or_insert(signer_region as u8);
        let pending = *pending;
        if pending.confirmed_at.is_some() {
            self.pending.remove(&obligation);
        } else {
            self.record_wait(pending, now);
        }
        if !pending.is_in_rate {
            self.measurements.counts.receipted_in_stampede +=
                self.count_if_stampede(pending.obligation_count);
        }
        self.record_receipt_latency(pending, Some(now));
    }

    /// Records a certified `outcome`: `CONFIRMED` or `TOO_LATE`.
    pub fn record_outcome(&mut self, obligation: Obligation, outcome: Flags, now: Instant) {
        self.obligations.add_flags(obligation, outcome);
        let Some(pending) = self.pending.remove(&obligation) else { return };
        if !pending.is_receipted {
            self.record_wait(pending, now);
        }
        if outcome == Flags::CONFIRMED {
            self.measurements
                .confirmation
                .record_repeated(Some(now - pending.due), pending.obligation_count);
            if !pending.is_receipted {
                let is_in_rate = pending.has_extra_receipt;
                self.measurements.counts.receipted_in_stampede +=
                    self.count_if_stampede(pending.obligation_count * u32::from(is_in_rate));
                let confirmed =
                    PendingSubmission { confirmed_at: Some(now), is_in_rate, ..pending };
                self.pending.insert(obligation, confirmed);
            }
        } else if !pending.is_receipted {
            self.record_receipt_latency(pending, Some(now));
        }
    }

    pub fn record_filing(&mut self, due: Instant) {
        self.open_filing_count += 1;
        self.measurements.counts.offered_challenges += 1;
        self.measurements.generator_lag.record_latency(Some(due.elapsed()));
        self.measurements.counts.offered_in_stampede += self.count_if_stampede(1);
    }

    /// The SDK was called at `called_at`, which is after `due` by the generator's lag.
    pub fn record_filing_result(
        &mut self,
        slot: SlotId,
        (due, called_at): (Instant, Instant),
        result: Result<ChallengeId, ClientError>,
    ) {
        self.record_recovery(due, Some(Instant::now()));
        match result {
            Ok(challenge) => {
                self.measurements.counts.receipted_in_stampede += self.count_if_stampede(1);
                if let Some(notification) = self.filings.add_filing(slot, challenge, due) {
                    self.record_match(challenge, due, notification);
                }
            }
            // Before its timeout the SDK gives up only because validators refuse the challenge as
            // `overloaded`. The result is then unknown if an earlier send got no answer.
            Err(
                ClientError::Rejected(Rejection::Undecided) | ClientError::UnknownResult { .. },
            ) => {
                let is_refused = called_at.elapsed() < ClientConfig::default().retry_timeout;
                self.measurements.counts.refused_challenges += u64::from(is_refused);
            }
            Err(ClientError::Rejected(_)) => self.measurements.counts.refused_challenges += 1,
            Err(_) => {}
        }
    }

    /// Records that the provider has learned of `opening`, unless it already had. `is_lost` says
    /// that it lacks a sampled part of the file.
    pub fn record_notification(
        &mut self,
        opening: Opening,
        slot: SlotId,
        region: Option<usize>,
        is_lost: bool,
        now: Instant,
    ) {
        let obligation = Obligation::Response { challenge: opening.first_challenge };
        if self.obligations.get_flags(obligation).is_empty() {
            let is_ignored = self.context.scenario.is_challenge_ignored(opening.first_challenge);
            let flags = self.decide_response(opening.first_challenge, slot, is_lost || is_ignored);
            self.start_submission(obligation, opening.challenge_count, flags, region, now);
            let notification = Notification { time: now, flags };
            for (challenge, due) in self.filings.add_opening(slot, opening, notification) {
                self.record_match(challenge, due, notification);
            }
        }
    }

    /// The same for an extent challenge, whose customer follows it by itself.
    pub fn record_extent_notification(
        &mut self,
        challenge: ChallengeId,
        slot: SlotId,
        region: Option<usize>,
        is_lost: bool,
        now: Instant,
    ) {
        let obligation = Obligation::Response { challenge };
        if self.obligations.get_flags(obligation).is_empty() {
            let is_silent = is_lost || self.context.scenario.is_extent_withheld(challenge);
            let flags = self.decide_response(challenge, slot, is_silent);
            self.start_submission(obligation, 1, flags, region, now);
        }
    }

    /// Returns whether the provider answers the opening that starts with `challenge`.
    pub fn is_answered(&self, challenge: ChallengeId) -> bool {
        self.obligations.get_flags(Obligation::Response { challenge }).contains(Flags::ON_TIME)
    }

    pub fn is_drained(&self) -> bool {
        self.pending.values().all(|pending| pending.confirmed_at.is_some())
    }

    pub fn finish(&mut self) -> (ObligationRecord, Measurements) {
        self.measurements.counts.unanswered_challenges += self.open_filing_count;
        (0..self.open_filing_count).for_each(|_| self.close_filing(None));
        for pending in std::mem::take(&mut self.pending).into_values() {
            if pending.confirmed_at.is_none() {
                self.measurements.confirmation.record_repeated(None, pending.obligation_count);
            }
            if !pending.is_receipted {
                // The confirmation is the first honest statement that the session got.
                let answered_at = pending.confirmed_at.filter(|_| pending.has_extra_receipt);
                self.record_receipt_latency(pending, answered_at);
                let counts = &mut self.measurements.counts;
                let count_if =
                    |condition| u64::from(condition) * u64::from(pending.obligation_count);
                counts.confirmed_without_receipt += count_if(pending.confirmed_at.is_some());
                counts.unanswered_obligations += count_if(answered_at.is_none());
            }
        }
        (std::mem::take(&mut self.obligations), std::mem::take(&mut self.measurements))
    }

    /// The checker expects `challenge` to share the verdict of its opening.
    fn record_match(&mut self, challenge: ChallengeId, due: Instant, notification: Notification) {
        self.obligations.add_flags(Obligation::Response { challenge }, notification.flags);
        self.close_filing(Some(notification.time - due));
    }

    fn close_filing(&mut self, latency: Option<Duration>) {
        self.open_filing_count -= 1;
        self.measurements.challenge.record_latency(latency);
    }

    fn decide_response(&mut self, challenge: ChallengeId, slot: SlotId, is_silent: bool) -> Flags {
        let LoadContext { scenario, monitor, .. } = &*self.context;
        let flags = if monitor.faults.is_offline(scenario.market.get_provider(slot)) {
            Flags::OFFLINE
        } else if is_silent {
            Flags::SILENT
        } else {
            return Flags::ON_TIME;
        };
        self.obligations.ignored_challenges.push(IgnoredChallenge { challenge, slot });
        flags
    }

    fn record_receipt_latency(&mut self, pending: PendingSubmission, answered_at: Option<Instant>) {
        let latency = answered_at.map(|answered_at| answered_at - pending.due);
        let load_start = self.context.load_start.get().copied().unwrap_or(pending.due);
        let window = ((pending.due - load_start).as_secs() / WINDOW_SECONDS) as usize;
        let Measurements { receipt_by_window, receipt_by_region, receipt_by_client_region, .. } =
            &mut self.measurements;
        let region = pending.region.map(usize::from).or(self.client_region).unwrap_or(0);
        for (histograms, index) in [
            (receipt_by_window, Some(window)),
            (receipt_by_region, Some(region)),
            (receipt_by_client_region, self.client_region),
        ] {
            if let Some(index) = index {
                get_or_extend(histograms, index).record_repeated(latency, pending.obligation_count);
            }
        }
        self.record_recovery(pending.due, answered_at);
    }

    /// Records the time to the first honest answer.
    fn record_wait(&mut self, pending: PendingSubmission, now: Instant) {
        let wait = EvidenceWait {
            latency_ms: (now - pending.due).as_millis() as u64,
            answered_round: self.context.monitor.get_round(),
        };
        get_or_extend(&mut self.measurements.evidence_waits, pending.start_round.0 as usize)
            .merge(wait);
    }

    fn record_recovery(&mut self, due: Instant, answered_at: Option<Instant>) {
        let recovery = self.context.monitor.faults.measure_recovery(due, answered_at);
        let maximum = &mut self.measurements.recovery_seconds_max;
        *maximum = maximum.max(recovery.as_secs_f64());
    }

    fn count_if_stampede(&self, count: u32) -> u64 {
        if self.context.is_stampede_active.load(Relaxed) { count.into() } else { 0 }
    }
}
