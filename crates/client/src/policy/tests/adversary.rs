//! Colluding validators that read the client's timeouts and stay just within them.

use std::time::Duration;

use proofledger_types::Round;
use proofledger_types::api::{ItemResult, Rejection};
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::chain_model::ChainModel;
use super::simulation::REQUEST_TIMEOUT;
use crate::policy::{Job, NetworkView};

pub const FALSE_REJECTIONS: [Rejection; 4] = [
    Rejection::TooLate,
    Rejection::InvalidEvidence,
    Rejection::Overloaded,
    Rejection::FuturePeriod,
];

/// The strategy of one run.
pub struct Adversary {
    rng: ChaCha8Rng,
    /// The delay of an answer, as a multiple of the client's timeout. Above 2/3, each answer raises
    /// the timeout.
    delay_factor: f64,
    /// The probability that it orders a submission, which keeps the client from suspecting it.
    ordering_probability: f64,
    /// The probability that it receipts a submission that it drops.
    receipt_probability: f64,
    rejection: Rejection,
    /// In this many last rounds of each period, it orders nothing and serves no new checkpoint.
    attack_rounds: u64,
}

impl Adversary {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        let other_rejections = [Rejection::UnknownSigner, Rejection::Undecided];
        Self {
            delay_factor: *[0.0, 0.5, 0.95, 0.95, 1.5, 100.0].choose(&mut rng).unwrap(),
            ordering_probability: *[0.0, 0.5, 1.0, 1.0].choose(&mut rng).unwrap(),
            receipt_probability: *[0.0, 0.5, 1.0, 1.0].choose(&mut rng).unwrap(),
            rejection: *[&FALSE_REJECTIONS[..], &other_rejections]
                .concat()
                .choose(&mut rng)
                .unwrap(),
            attack_rounds: rng.random_range(20..200),
            rng,
        }
    }

    pub fn choose_delay(&self, view: &NetworkView) -> Duration {
        view.get_timeout(true).mul_f64(self.delay_factor).min(REQUEST_TIMEOUT)
    }

    fn get_attack_round(&self, model: &ChainModel, round: Round) -> Round {
        let deadline_round = model.get_period_deadline(model.get_period(round));
        deadline_round.saturating_sub(self.attack_rounds)
    }

    /// Before the attack, a status is never old enough to count as stale.
    pub fn choose_status_age(
        &mut self,
        view: &NetworkView,
        model: &ChainModel,
        now: Duration,
    ) -> Duration {
        let attack_round = self.get_attack_round(model, model.get_round(now));
        let attack_age = now.saturating_sub(model.round_times[attack_round.0 as usize]);
        attack_age.max(view.timing.max_lag.mul_f64(self.rng.random()))
    }

    pub fn choose_result(&mut self, model: &mut ChainModel, job: &Job, round: Round) -> ItemResult {
        if round < self.get_attack_round(model, round)
            && self.rng.random_bool(self.ordering_probability)
        {
            model.submit_item(job, round)
        } else if self.rng.random_bool(self.receipt_probability) {
            ItemResult::Receipted
        } else {
            ItemResult::Rejected { reason: self.rejection }
        }
    }
}
