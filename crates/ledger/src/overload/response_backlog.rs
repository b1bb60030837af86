//! Moves challenge deadlines for responses that queue at validators with at most 1/3 of stake, from
//! protocol version 4 on.
//!
//! All those validators can be Byzantine. So the postponement is proportional to their stake, lasts
//! only while responses count close to their deadlines, and saturates no commit.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{MAX_POSTPONED_WINDOWS, Round, Stake};

/// A report of saturation counts for this many rounds, because clients answer it by sending less.
const REPORT_LIFETIME_ROUNDS: u64 = 32;
/// Responses pay for at most this many rounds after their commit.
const MAX_PAID_ROUNDS: u64 = 32;
/// The denominator of [`ResponseBacklog::fraction`].
const FRACTION_SCALE: u128 = 1 << 16;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct ResponseBacklog {
    /// The greatest stake that has recently reported saturation in one commit.
    peak_stake: Stake,
    /// The last leader round in which `peak_stake` counts.
    peak_end_round: Round,
    /// The last round that urgent responses have paid for.
    paid_round: Round,
    /// The part of a round by which deadlines have yet to move.
    fraction: u16,
}

impl ResponseBacklog {
    pub fn record_report(&mut self, leader_round: Round, saturated_stake: Stake) {
        if saturated_stake >= self.peak_stake || leader_round > self.peak_end_round {
            (self.peak_stake, self.peak_end_round) =
                (saturated_stake, leader_round + REPORT_LIFETIME_ROUNDS);
        }
    }

    /// Each of `response_count` urgent responses pays for one round.
    pub fn record_responses(&mut self, leader_round: Round, response_count: u64) {
        self.paid_round = (self.paid_round.max(leader_round) + response_count)
            .min(leader_round + MAX_PAID_ROUNDS);
    }

    /// Returns the rounds by which deadlines move for the unsaturated rounds above
    /// `previous_round` and up to `leader_round`.
    ///
    /// A deadline that moves by `m / (1 + m)` in each round moves by `m` windows in total. Here `m` is
    /// `MAX_POSTPONED_WINDOWS * peak_stake / total_stake`.
    pub fn take_postponed_rounds(
        &mut self,
        previous_round: Round,
        leader_round: Round,
        total_stake: Stake,
    ) -> u64 {
        let paid_count = leader_round.min(self.paid_round).saturating_sub(previous_round);
        let weight = u128::from(MAX_POSTPONED_WINDOWS) * u128::from(self.peak_stake.0);
        let rate = FRACTION_SCALE * weight / (weight + u128::from(total_stake.0));
        let sum = u128::from(self.fraction) + u128::from(paid_count) * rate;
        self.fraction = (sum % FRACTION_SCALE) as u16;
        (sum / FRACTION_SCALE) as u64
    }
}
