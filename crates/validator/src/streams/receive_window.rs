//! Bounds the memory and the bandwidth that one author's fragments take at a witness.
//!
//! Each author has a *guaranteed* window, which depends on its stake. While the witness is not
//! contended, a smaller one is *lent* the rest of an equal share. No window exceeds an equal share, and
//! lent bytes get no promise, so loans raise neither the witness's memory nor the delay of a close.

use std::time::Duration;

use proofledger_types::{Epoch, Round, ValidatorIndex};

/// A window that is completely spent reopens in this many minimum round intervals. With the default
/// limits, all windows together reopen at the rate of a gigabit link.
const REOPENING_INTERVALS: u32 = 22;
/// Windows are lent while fragments arrive at less than this fraction of the rate of all windows. A
/// third of the keys cannot reach it alone.
const MAX_LENDING_UTILIZATION: f64 = 0.5;
/// An author's guaranteed share of all windows is at most this multiple of its share of stake, so more keys do
/// not give a coalition more. Uplinks are equal whatever the stake, so no share exceeds an equal one.
const MAX_STAKE_SHARE_MULTIPLE: u128 = 4;

/// Returns the size of the largest window.
fn get_max_window_bytes(epoch: &Epoch) -> usize {
    (epoch.limits().receive_window_bytes / epoch.committee().size())
        .max(get_min_window_bytes(epoch))
}

fn get_min_window_bytes(epoch: &Epoch) -> usize {
    2 * epoch.limits().get_max_fragment_bytes()
}

/// Returns the size of the guaranteed window.
pub(super) fn get_window_bytes(epoch: &Epoch, author: ValidatorIndex) -> usize {
    let (committee, total_bytes) = (epoch.committee(), epoch.limits().receive_window_bytes);
    let stake_bytes =
        MAX_STAKE_SHARE_MULTIPLE * total_bytes as u128 * u128::from(committee.get_stake(author).0)
            / u128::from(committee.total_stake().0);
    (stake_bytes as usize).clamp(get_min_window_bytes(epoch), get_max_window_bytes(epoch))
}

pub(super) fn get_reopening_time(epoch: &Epoch) -> Duration {
    REOPENING_INTERVALS * epoch.parameters().min_round_interval()
}

/// Returns the bytes per second by which the largest window reopens, which bound an author's rate.
pub(crate) fn get_reopening_rate(epoch: &Epoch) -> f64 {
    get_max_window_bytes(epoch) as f64 / get_reopening_time(epoch).as_secs_f64()
}

/// Measures whether the authors together leave capacity that a witness can lend.
#[derive(Default)]
pub(super) struct Contention {
    /// The bytes that arrive in one reopening time, as a moving average.
    arrived_bytes: f64,
    pub is_evaluator_late: bool,
}

impl Contention {
    pub fn add_bytes(&mut self, byte_count: usize) {
        self.arrived_bytes += byte_count as f64;
    }

    pub fn add_time(&mut self, epoch: &Epoch, elapsed: Duration) {
        self.arrived_bytes /= 1.0 + elapsed.div_duration_f64(get_reopening_time(epoch));
    }

    pub fn can_lend(&self, epoch: &Epoch) -> bool {
        let max_bytes = MAX_LENDING_UTILIZATION * epoch.limits().receive_window_bytes as f64;
        !self.is_evaluator_late && self.arrived_bytes < max_bytes
    }
}

/// Returns whether an author whose last fragment was ordered at `ordered_round` can use a loan. One
/// that lists nothing would only have more bytes held.
pub(super) fn can_borrow(ordered_round: Option<Round>, leader_round: Round) -> bool {
    ordered_round.is_some_and(|round| round + u64::from(REOPENING_INTERVALS) >= leader_round)
}

/// The bytes of a fragment are *held* until it is evaluated or expires. Time makes bytes *free* again,
/// as far as the held ones leave room. A new connection resets neither.
#[derive(Clone)]
pub(super) struct ReceiveWindow {
    guaranteed_bytes: usize,
    held_bytes: usize,
    /// Only a fragment lowers it, because the author may have been granted all of it.
    free_bytes: usize,
}

impl ReceiveWindow {
    pub fn new(epoch: &Epoch, author: ValidatorIndex) -> Self {
        let guaranteed_bytes = get_window_bytes(epoch, author);
        Self { guaranteed_bytes, held_bytes: 0, free_bytes: guaranteed_bytes }
    }

    /// Returns whether `byte_count` more bytes can be held without a loan.
    pub fn is_guaranteed(&self, byte_count: usize) -> bool {
        self.held_bytes + byte_count <= self.guaranteed_bytes
    }

    pub fn count_free_bytes(&self) -> usize {
        self.free_bytes
    }

    /// After a restart, `byte_count` can exceed the free bytes.
    pub fn hold_bytes(&mut self, byte_count: usize) {
        self.held_bytes += byte_count;
        self.free_bytes = self.free_bytes.saturating_sub(byte_count);
    }

    pub fn release_bytes(&mut self, byte_count: usize) {
        self.held_bytes -= byte_count;
    }

    pub fn reopen_bytes(&mut self, epoch: &Epoch, elapsed: Duration, has_loan: bool) {
        let capacity_bytes =
            if has_loan { get_max_window_bytes(epoch) } else { self.guaranteed_bytes };
        let fraction = elapsed.div_duration_f64(get_reopening_time(epoch)).min(1.0);
        let byte_count = (fraction * capacity_bytes as f64) as usize;
        let max_bytes = capacity_bytes.saturating_sub(self.held_bytes).max(self.free_bytes);
        self.free_bytes = max_bytes.min(self.free_bytes + byte_count);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::sync::Arc;

    use proofledger_types::testnet::TestnetSeed;
    use proofledger_types::{Chain, Parameters, ProviderId, Stake};

    use super::*;

    const FRAGMENT_BYTES: usize = 64 << 10;

    fn build_epoch(stakes: &[Stake]) -> Arc<Epoch> {
        let seed = TestnetSeed(0);
        let registry = seed.build_registry(1, 1, [ProviderId(0)]);
        let genesis = seed.build_genesis(Parameters::default(), stakes, &registry);
        Chain::new(genesis).unwrap().genesis_epoch().clone()
    }

    #[test]
    fn windows_are_equal_except_for_authors_with_under_a_quarter_of_the_mean_stake() {
        let epoch = &build_epoch(&[9000, 250, 100, 1, 649].map(Stake));
        let total_bytes = epoch.limits().receive_window_bytes;
        let (equal_bytes, min_bytes) = (total_bytes / 5, get_min_window_bytes(epoch));
        let expected = [equal_bytes, total_bytes / 10, total_bytes / 25, min_bytes, equal_bytes];
        for (author, expected_bytes) in epoch.committee().iter_validators().zip(expected) {
            let mut window = ReceiveWindow::new(epoch, author);
            assert_eq!(window.count_free_bytes(), expected_bytes);
            window.hold_bytes(expected_bytes);
            window.release_bytes(expected_bytes);
            window.reopen_bytes(epoch, get_reopening_time(epoch) / 2, false);
            assert_eq!(window.count_free_bytes(), expected_bytes / 2);
        }
    }

    /// The last author sends all that is free for 300 rounds of `round_ms`, and the witness holds each
    /// fragment for `held_rounds`. Returns the rate of the last 100 rounds as a fraction of that of an
    /// equal share, and the most bytes that were held, and that were held with a promise.
    fn measure_greedy_author(
        epoch: &Epoch,
        (round_ms, held_rounds): (u64, usize),
        has_loan: bool,
    ) -> (f64, usize, usize) {
        let round_time = Duration::from_millis(round_ms);
        let (mut window, mut held) =
            (ReceiveWindow::new(epoch, ValidatorIndex(3)), VecDeque::new());
        let (mut sent_bytes, mut max_held_bytes, mut max_promised_bytes) = (0, 0, 0);
        for round in 0..300 {
            window.reopen_bytes(epoch, round_time, has_loan);
            let byte_count = window.count_free_bytes();
            let mut promised_bytes = 0;
            for start in (0..byte_count).step_by(FRAGMENT_BYTES) {
                let length = FRAGMENT_BYTES.min(byte_count - start);
                promised_bytes += if window.is_guaranteed(length) { length } else { 0 };
                window.hold_bytes(length);
            }
            held.push_back((byte_count, promised_bytes));
            sent_bytes += if round < 200 { 0 } else { byte_count };
            max_held_bytes = max_held_bytes.max(window.held_bytes);
            max_promised_bytes = max_promised_bytes.max(held.iter().map(|entry| entry.1).sum());
            if held.len() == held_rounds {
                window.release_bytes(held.pop_front().unwrap().0);
            }
        }
        let rate = sent_bytes as f64 / (100.0 * round_time.as_secs_f64());
        (rate / get_reopening_rate(epoch), max_held_bytes, max_promised_bytes)
    }

    fn build_epoch_with_small_author() -> Arc<Epoch> {
        build_epoch(&[3333, 3333, 3333, 3].map(Stake))
    }

    #[test]
    fn loan_gives_the_rate_of_an_equal_share_whatever_the_stake() {
        let epoch = &build_epoch_with_small_author();
        let [guaranteed_rate, lent_rate] =
            [false, true].map(|has_loan| measure_greedy_author(epoch, (100, 8), has_loan).0);
        assert!(guaranteed_rate < 0.02, "{guaranteed_rate}");
        assert!((0.99..=1.0).contains(&lent_rate), "{lent_rate}");
    }

    #[test]
    fn neither_a_loan_nor_slow_rounds_raise_the_bounds_on_held_and_promised_bytes() {
        for epoch in &[build_epoch_with_small_author(), build_epoch(&[Stake(1); 4])] {
            for timing in [(100, 8), (100, usize::MAX), (200, 20), (2000, usize::MAX)] {
                let (_, held_bytes, promised_bytes) = measure_greedy_author(epoch, timing, true);
                assert!(held_bytes <= epoch.limits().receive_window_bytes / 4, "{timing:?}");
                let max_bytes = get_window_bytes(epoch, ValidatorIndex(3));
                assert!((max_bytes - FRAGMENT_BYTES..=max_bytes).contains(&promised_bytes));
            }
        }
    }

    #[test]
    fn end_of_a_loan_takes_back_no_granted_byte_and_grants_no_more() {
        let epoch = &build_epoch_with_small_author();
        let mut window = ReceiveWindow::new(epoch, ValidatorIndex(3));
        for has_loan in [true, false] {
            window.reopen_bytes(epoch, get_reopening_time(epoch), has_loan);
            assert_eq!(window.count_free_bytes(), get_max_window_bytes(epoch));
        }
        window.hold_bytes(get_max_window_bytes(epoch));
        window.release_bytes(get_max_window_bytes(epoch));
        window.reopen_bytes(epoch, 10 * get_reopening_time(epoch), false);
        assert_eq!(window.count_free_bytes(), get_min_window_bytes(epoch));
    }

    #[test]
    fn loans_end_at_half_of_the_total_rate_or_with_a_late_evaluator() {
        let (epoch, interval) = (&build_epoch(&[Stake(1); 4]), Duration::from_millis(20));
        let cases = [(0.34, false, true), (0.55, false, false), (0.0, true, false)];
        for (utilization, is_evaluator_late, expected) in cases {
            let mut contention = Contention { is_evaluator_late, ..Contention::default() };
            let rate = utilization * 4.0 * get_reopening_rate(epoch);
            for _ in 0..1000 {
                contention.add_bytes((rate * interval.as_secs_f64()) as usize);
                contention.add_time(epoch, interval);
            }
            assert_eq!(contention.can_lend(epoch), expected, "utilization is {utilization}");
        }
    }
}
