//! Bounds the memory and the bandwidth that one author's fragments take at a witness.

use std::time::Duration;

use proofledger_types::{Epoch, Round, ValidatorIndex};

/// A window that is completely spent reopens in this many minimum round intervals. With the default
/// limits, all windows together reopen at the rate of a gigabit link.
const REOPENING_INTERVALS: u32 = 22;
/// A window grows to at most this multiple of its size while rounds are evaluated slowly.
const MAX_SCALE: f64 = 2.0;
/// An author's share of all windows is at most this multiple of its share of stake, so more keys do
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

/// The factor by which the last `REOPENING_INTERVALS` evaluated rounds have taken longer than the
/// minimum. A fragment is ordered and evaluated within that many rounds, so a window that is scaled by
/// it holds an author's highest rate, however slow the rounds or the evaluator are.
#[derive(Clone, Copy, Default)]
pub(super) struct WindowScale(f64);

impl WindowScale {
    pub fn add_time(&mut self, epoch: &Epoch, elapsed: Duration) {
        self.0 = MAX_SCALE.min(self.0 + elapsed.div_duration_f64(get_reopening_time(epoch)));
    }

    /// Each round removes its share of the time, which makes the factor a moving average.
    pub fn add_evaluated_rounds(&mut self, round_count: u64) {
        let remainder = 1.0 - 1.0 / f64::from(REOPENING_INTERVALS);
        self.0 *= remainder.powi(round_count.try_into().unwrap_or(i32::MAX));
    }

    /// Returns the scale for an author whose last fragment was ordered at `ordered_round`. If the measured
    /// rounds have ordered none, its fragments do not wait because those rounds are slow.
    pub fn select_for(self, ordered_round: Option<Round>, leader_round: Round) -> Self {
        let is_recent = |round: Round| round + u64::from(REOPENING_INTERVALS) >= leader_round;
        if ordered_round.is_some_and(is_recent) { self } else { Self::default() }
    }

    fn scale_bytes(self, byte_count: usize) -> usize {
        byte_count.max((self.0 * byte_count as f64) as usize)
    }
}

/// The bytes of a fragment are *held* until it is evaluated or expires. Time makes bytes *free* again,
/// as far as the held ones leave room. A new connection resets neither.
#[derive(Clone)]
pub(super) struct ReceiveWindow {
    capacity_bytes: usize,
    held_bytes: usize,
    /// Only a fragment lowers it, because the author may have been granted all of it.
    free_bytes: usize,
}

impl ReceiveWindow {
    pub fn new(epoch: &Epoch, author: ValidatorIndex) -> Self {
        let capacity_bytes = get_window_bytes(epoch, author);
        Self { capacity_bytes, held_bytes: 0, free_bytes: capacity_bytes }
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

    /// `scale` raises neither the rate of reopening nor the bytes that are free at once.
    pub fn reopen_bytes(&mut self, epoch: &Epoch, elapsed: Duration, scale: WindowScale) {
        let fraction = elapsed.div_duration_f64(get_reopening_time(epoch)).min(1.0);
        let byte_count = (fraction * self.capacity_bytes as f64) as usize;
        let unheld_bytes = scale.scale_bytes(self.capacity_bytes).saturating_sub(self.held_bytes);
        let max_bytes = unheld_bytes.clamp(self.free_bytes, self.capacity_bytes);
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
            window.reopen_bytes(epoch, get_reopening_time(epoch) / 2, WindowScale::default());
            assert_eq!(window.count_free_bytes(), expected_bytes / 2);
        }
    }

    /// An author sends all that is free for 300 rounds of `round_ms`, and the witness holds each
    /// fragment for `held_rounds`. Returns the rate of the last 100 rounds as a fraction of the reopening
    /// rate, and the most held bytes as a multiple of the window.
    fn measure_greedy_author(round_ms: u64, held_rounds: usize) -> (f64, f64) {
        let (epoch, round_time) = (&build_epoch(&[Stake(1); 4]), Duration::from_millis(round_ms));
        let mut window = ReceiveWindow::new(epoch, ValidatorIndex(0));
        let (mut scale, mut held) = (WindowScale::default(), VecDeque::new());
        let (mut sent_bytes, mut max_held_bytes) = (0, 0);
        for round in 0..300 {
            scale.add_time(epoch, round_time);
            window.reopen_bytes(epoch, round_time, scale);
            let byte_count = window.count_free_bytes();
            assert!(byte_count <= window.capacity_bytes);
            window.hold_bytes(byte_count);
            held.push_back(byte_count);
            sent_bytes += if round < 200 { 0 } else { byte_count };
            max_held_bytes = max_held_bytes.max(window.held_bytes);
            scale.add_evaluated_rounds(1);
            if held.len() == held_rounds {
                window.release_bytes(held.pop_front().unwrap());
            }
        }
        let rate = sent_bytes as f64 / (100.0 * round_time.as_secs_f64());
        (rate / get_reopening_rate(epoch), max_held_bytes as f64 / window.capacity_bytes as f64)
    }

    #[test]
    fn slow_rounds_neither_lower_nor_raise_the_rate_of_an_author() {
        for (round_ms, held_rounds) in [(100, 6), (100, 20), (200, 20), (400, 10)] {
            let (rate, _) = measure_greedy_author(round_ms, held_rounds);
            assert!((0.99..=1.0).contains(&rate), "{rate} with rounds of {round_ms} ms");
        }
    }

    #[test]
    fn unordered_fragments_take_one_window_at_full_speed_and_never_more_than_two() {
        for (round_ms, expected) in [(100, 1.0), (150, 1.5), (2000, 2.0)] {
            let (_, multiple) = measure_greedy_author(round_ms, usize::MAX);
            assert!((expected - 0.01..=expected).contains(&multiple), "{multiple}, {round_ms} ms");
        }
    }

    #[test]
    fn shrinking_scale_takes_back_no_granted_byte() {
        let epoch = &build_epoch(&[Stake(1); 4]);
        let mut window = ReceiveWindow::new(epoch, ValidatorIndex(0));
        window.hold_bytes(window.capacity_bytes);
        for scale in [WindowScale(MAX_SCALE), WindowScale::default()] {
            window.reopen_bytes(epoch, 10 * get_reopening_time(epoch), scale);
            assert_eq!(window.count_free_bytes(), window.capacity_bytes);
        }
    }
}
