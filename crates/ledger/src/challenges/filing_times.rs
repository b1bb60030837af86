//! When the unclosed challenges were filed, from protocol version 5 on.
//!
//! The limit on a provider's openings stands for a rate in time. Slow rounds and pauses keep answered
//! openings unclosed for longer, which must not lower that rate.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{ChallengeId, Parameters};

/// A halt or a wrong clock lets customers demand at most this multiple of the limit in one window.
const MAX_WINDOW_COUNT: u64 = 2;

/// The first identifier and the time of each commit that has filed an unclosed challenge, and of the last one.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct FilingTimes(VecDeque<(ChallengeId, u64)>);

impl FilingTimes {
    /// Starts a commit. The challenges from `closed_end` up to `next_id` are unclosed.
    pub fn start_commit(&mut self, closed_end: ChallengeId, next_id: ChallengeId, time_ms: u64) {
        self.0.pop_back_if(|&mut (first_id, _)| first_id == next_id);
        self.0.push_back((next_id, time_ms));
        self.0.drain(..self.find_index(closed_end).unwrap_or(0));
    }

    fn find_index(&self, id: ChallengeId) -> Option<usize> {
        self.0.partition_point(|&(first_id, _)| first_id <= id).checked_sub(1)
    }

    /// Returns the part of `count` unclosed openings that falls on the least duration of a response window.
    pub fn scale_to_window(
        &self,
        parameters: &Parameters,
        closed_end: ChallengeId,
        count: usize,
    ) -> usize {
        let Some(oldest_index) = self.find_index(closed_end) else { return count };
        let elapsed_ms = self.0[self.0.len() - 1].1.saturating_sub(self.0[oldest_index].1);
        let window_ms = u128::from(parameters.response_window_rounds)
            * u128::from(parameters.min_round_interval_ms);
        let elapsed_ms =
            u128::from(elapsed_ms).clamp(window_ms, u128::from(MAX_WINDOW_COUNT) * window_ms);
        (count as u128 * window_ms / elapsed_ms) as usize
    }
}

#[test]
fn count_is_unscaled_for_migrated_challenges_or_an_earlier_time_and_at_most_halved() {
    let (parameters, mut times) = (Parameters::default(), FilingTimes::default());
    // The window lasts 60 s, and challenges 0 to 9 are from an earlier protocol version.
    for (closed_end, next_id, time_seconds, expected_count, expected_length) in [
        (0, 10, 100, 600, 1),
        (0, 20, 190, 600, 2),
        (10, 20, 190, 400, 2),
        (10, 20, 90_000, 300, 2),
        (10, 20, 50, 600, 2),
        (20, 20, 300, 600, 1),
    ] {
        let closed_end = ChallengeId(closed_end);
        times.start_commit(closed_end, ChallengeId(next_id), 1000 * time_seconds);
        assert_eq!(times.scale_to_window(&parameters, closed_end, 600), expected_count);
        assert_eq!(times.0.len(), expected_length);
    }
}
