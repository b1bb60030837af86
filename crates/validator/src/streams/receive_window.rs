//! Bounds the memory and the bandwidth that one author's fragments take at a witness.

use std::time::Duration;

use proofledger_types::{Epoch, ValidatorIndex};

/// A window that is completely spent reopens in this many minimum round intervals. With the default
/// limits, all windows together reopen at the rate of a gigabit link.
const REOPENING_INTERVALS: u32 = 22;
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

fn get_reopening_time(epoch: &Epoch) -> Duration {
    REOPENING_INTERVALS * epoch.parameters().min_round_interval()
}

/// Returns the bytes per second by which the largest window reopens, which bound an author's rate.
pub(crate) fn get_reopening_rate(epoch: &Epoch) -> f64 {
    get_max_window_bytes(epoch) as f64 / get_reopening_time(epoch).as_secs_f64()
}

/// The bytes of a fragment are *held* until it is evaluated or expires, and then *spent* until
/// time has reopened the window. A new connection resets neither.
#[derive(Clone)]
pub(super) struct ReceiveWindow {
    capacity_bytes: usize,
    held_bytes: usize,
    spent_bytes: usize,
}

impl ReceiveWindow {
    pub fn new(epoch: &Epoch, author: ValidatorIndex) -> Self {
        Self { capacity_bytes: get_window_bytes(epoch, author), held_bytes: 0, spent_bytes: 0 }
    }

    pub fn count_free_bytes(&self) -> usize {
        self.capacity_bytes.saturating_sub(self.held_bytes + self.spent_bytes)
    }

    pub fn hold_bytes(&mut self, byte_count: usize) {
        self.held_bytes += byte_count;
    }

    pub fn release_bytes(&mut self, byte_count: usize) {
        self.held_bytes -= byte_count;
        self.spent_bytes += byte_count;
    }

    pub fn reopen_bytes(&mut self, epoch: &Epoch, elapsed: Duration) {
        let fraction = elapsed.div_duration_f64(get_reopening_time(epoch));
        let byte_count = (fraction * self.capacity_bytes as f64) as usize;
        self.spent_bytes = self.spent_bytes.saturating_sub(byte_count);
    }
}

#[test]
fn windows_are_equal_except_for_authors_with_under_a_quarter_of_the_mean_stake() {
    use proofledger_types::testnet::TestnetSeed;
    use proofledger_types::{Chain, Parameters, ProviderId, Stake};

    let (seed, stakes) = (TestnetSeed(0), [9000, 250, 100, 1, 649].map(Stake));
    let registry = seed.build_registry(1, 1, [ProviderId(0)]);
    let chain = Chain::new(seed.build_genesis(Parameters::default(), &stakes, &registry)).unwrap();
    let epoch = chain.genesis_epoch();
    let total_bytes = epoch.limits().receive_window_bytes;
    let (equal_bytes, min_bytes) = (total_bytes / 5, get_min_window_bytes(epoch));
    let expected = [equal_bytes, total_bytes / 10, total_bytes / 25, min_bytes, equal_bytes];
    for (author, expected_bytes) in epoch.committee().iter_validators().zip(expected) {
        let mut window = ReceiveWindow::new(epoch, author);
        assert_eq!(window.count_free_bytes(), expected_bytes);
        window.hold_bytes(expected_bytes);
        window.release_bytes(expected_bytes);
        window.reopen_bytes(epoch, get_reopening_time(epoch) / 2);
        assert_eq!(window.count_free_bytes(), expected_bytes / 2);
    }
}
