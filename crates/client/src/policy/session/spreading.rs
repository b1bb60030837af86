//! When a session starts the proofs of a period.
//!
//! If all providers proved at a period's opening, they would saturate the network once per period. So
//! each waits for its own offset in the first half. It waits only if the previous period has shown how
//! long its proofs take, and it keeps a multiple of that time in reserve. A disk can have slowed since,
//! so a *trial* proves a few slots at the opening, and ends the wait if it takes too long.

use std::time::Duration;

use proofledger_types::{Period, ProviderId, Round};

use crate::policy::{Context, NetworkView};

/// The time from the start of the proofs to the deadline is at least this many times their duration.
const DURATION_FACTOR: f64 = 4.0;
/// It is also at least this long, for the timeouts after which a host gives up on a disk or a validator.
const MIN_RESERVE: Duration = Duration::from_secs(30);
/// A trial proves one in this many slots.
const TRIAL_STRIDE: usize = 16;
/// At the trial's pace, the time from the start of the proofs to the deadline must suffice this many times.
const TRIAL_FACTOR: f64 = 2.0;
/// 2^32 divided by the golden ratio. Its multiples spread consecutive identifiers evenly.
const OFFSET_MULTIPLIER: u32 = 0x9e37_79b9;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Stage {
    /// The duration of the proofs is unknown.
    #[default]
    Unmeasured,
    /// The proofs start at this round.
    Waiting(Round),
    Proving {
        started_at: Duration,
        proof_count: usize,
        confirmed_count: usize,
    },
    Finished {
        duration: Duration,
        proof_count: usize,
    },
}

#[derive(Clone, Copy, Debug, Default)]
struct Trial {
    /// The index of its first owed slot, which differs between periods.
    first_index: usize,
    proof_count: usize,
    confirmed_count: usize,
    timeout_at: Duration,
}

#[derive(Debug, Default)]
pub(super) struct ProofSchedule {
    pub is_enabled: bool,
    stage: Stage,
    /// The round until which the open period's proofs wait, or have waited.
    pub start_round: Option<Round>,
    /// The evidence source has failed since the last period opened.
    has_failure: bool,
    trial: Trial,
}

impl ProofSchedule {
    /// Plans a period from `opened_round` to `deadline_round`, in which `provider` owes `owed_count` slots.
    pub fn open_period(
        &mut self,
        view: &NetworkView,
        provider: ProviderId,
        (opened_round, deadline_round): (Round, Round),
        owed_count: usize,
    ) {
        let (has_failure, period_rounds) =
            (std::mem::take(&mut self.has_failure), view.config().parameters.period_rounds);
        self.start_round = match self.stage {
            Stage::Finished { duration, proof_count } if self.is_enabled && !has_failure => {
                let growth = (owed_count as f64 / proof_count as f64).max(1.0);
                let reserve = duration.mul_f64(growth * DURATION_FACTOR).max(MIN_RESERVE);
                let reserve_rounds = reserve.div_duration_f64(view.timing.round_interval).ceil();
                let reserve_rounds = (reserve_rounds as u64).max(period_rounds.div_ceil(2));
                let length = deadline_round.saturating_sub(opened_round).min(period_rounds);
                let fraction = provider.0.wrapping_mul(OFFSET_MULTIPLIER);
                let window = u128::from(length.saturating_sub(reserve_rounds));
                let offset = ((window * u128::from(fraction)) >> u32::BITS) as u64;
                (offset > 0).then(|| opened_round + offset)
            }
            _ => None,
        };
        self.stage = Stage::Waiting(self.start_round.unwrap_or_default());
    }

    /// Plans the trial of the open `period`. It has no proofs unless the others wait.
    pub fn start_trial(
        &mut self,
        Context { now, view }: Context,
        period: Period,
        deadline_round: Round,
        owed_count: usize,
    ) {
        self.trial = self.start_round.map_or_else(Trial::default, |start_round| {
            let reserve = view.timing.get_min_duration(deadline_round.saturating_sub(start_round));
            let proof_count = owed_count / TRIAL_STRIDE;
            let share = proof_count as f64 / owed_count.max(1) as f64;
            Trial {
                first_index: period as usize % TRIAL_STRIDE,
                proof_count,
                confirmed_count: 0,
                timeout_at: now + reserve.mul_f64(share / TRIAL_FACTOR),
            }
        });
    }

    /// Returns whether the trial proves the owed slot at `index`.
    pub fn is_in_trial(&self, index: usize) -> bool {
        index % TRIAL_STRIDE == self.trial.first_index
            && index / TRIAL_STRIDE < self.trial.proof_count
    }

    /// Returns when the wait ends unless the trial completes.
    pub fn get_trial_timeout(&self) -> Duration {
        let Trial { proof_count, confirmed_count, timeout_at, .. } = self.trial;
        if confirmed_count < proof_count { timeout_at } else { Duration::MAX }
    }

    /// Returns the round at which the proofs are to start, unless they have.
    pub fn get_awaited_round(&self) -> Option<Round> {
        let Stage::Waiting(round) = self.stage else { return None };
        Some(if self.is_enabled && !self.has_failure { round } else { Round(0) })
    }

    /// Records the start of the proofs. A certified status shows `proved_count` of `owed_count`.
    pub fn record_start(&mut self, now: Duration, owed_count: usize, proved_count: usize) {
        let proof_count = owed_count.saturating_sub(proved_count.max(self.trial.confirmed_count));
        self.stage = match proof_count {
            0 => Stage::Unmeasured,
            _ => Stage::Proving { started_at: now, proof_count, confirmed_count: 0 },
        };
    }

    /// Records the confirmation of a proof of the open period.
    pub fn record_confirmation(&mut self, now: Duration) {
        self.trial.confirmed_count += usize::from(matches!(self.stage, Stage::Waiting(_)));
        if let Stage::Proving { started_at, proof_count, confirmed_count } = &mut self.stage {
            *confirmed_count += 1;
            if confirmed_count == proof_count {
                self.stage =
                    Stage::Finished { duration: now - *started_at, proof_count: *proof_count };
            }
        }
    }

    /// Ends the wait, and prevents the next: a failing disk may soon lose the other files too.
    pub fn record_failure(&mut self) {
        self.has_failure = true;
    }

    /// Forgets the plan and the measurement, if the next period does not follow the open one.
    pub fn clear_period(&mut self) {
        (self.stage, self.start_round) = (Stage::Unmeasured, None);
    }

    /// Returns whether proofs that have waited for the offset are unconfirmed.
    pub fn has_deferred_proofs(&self) -> bool {
        self.start_round.is_some()
            && matches!(self.stage, Stage::Waiting(_) | Stage::Proving { .. })
    }
}
