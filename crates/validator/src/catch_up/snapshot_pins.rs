//! The snapshots that peers are downloading, which a store must not remove.
//!
//! Faulty peers could pin one snapshot each, so the total is limited in bytes. Past that, any order of
//! eviction that they can predict or influence would let them end every long download. Each snapshot
//! has a secret random *level*, as in a skip list, and only a newer one of its level evicts it. One
//! snapshot in 4^k has at least level k, and then outlasts about 4^k saves whatever other peers pin.

use std::collections::{BTreeMap, BTreeSet};

use proofledger_ledger::SegmentRef;
use proofledger_types::{CheckpointIndex, Digest, ValidatorId, encode};

/// A pin expires once this many snapshots have been saved since its peer's last request.
const MAX_IDLE_SAVE_COUNT: u32 = 64;
/// The snapshots that only pins retain, unless the volume has room for more. It covers a pin by each
/// of 33 faulty peers and by an honest one, up to 120 MiB of changed segments each.
const MAX_PINNED_BYTES: usize = 4 << 30;
/// This many snapshots can be pinned whatever their size.
const LEVEL_COUNT: usize = 4;

/// Each peer has at most one pin.
#[derive(Clone, Default)]
pub struct SnapshotPins {
    /// Determines the levels.
    secret_seed: u64,
    /// Each pinned snapshot with the number of saves since the pin was set.
    pins: BTreeMap<ValidatorId, (CheckpointIndex, u32)>,
}

impl SnapshotPins {
    pub fn new(secret_seed: u64) -> Self {
        Self { secret_seed, pins: BTreeMap::new() }
    }

    pub fn set_pin(&mut self, peer: ValidatorId, index: Option<CheckpointIndex>) {
        match index {
            Some(index) => self.pins.insert(peer, (index, 0)),
            None => self.pins.remove(&peer),
        };
    }

    /// Returns the most bytes that one of the `older` snapshots does not share with the `latest`.
    pub fn count_unshared_bytes(
        older: impl Iterator<Item = Vec<SegmentRef>>,
        latest: &[SegmentRef],
    ) -> usize {
        let latest = BTreeSet::from_iter(latest);
        let count_bytes = |segments: Vec<SegmentRef>| {
            let unshared = segments.iter().filter(|segment| !latest.contains(segment));
            unshared.map(|segment| segment.byte_count as usize).sum()
        };
        older.map(count_bytes).max().unwrap_or(0)
    }

    /// Call it for each new snapshot, to remove the expired and the excess pins. The store retains
    /// the snapshots from `first_retained` on without a pin. Each counts as `snapshot_bytes`, which is
    /// [`Self::count_unshared_bytes`]. Pins may retain half as much as the volume's `free_bytes`, which is a third of
    /// what would be free without them.
    pub fn record_save(
        &mut self,
        first_retained: CheckpointIndex,
        snapshot_bytes: usize,
        free_bytes: usize,
    ) {
        let max_bytes = MAX_PINNED_BYTES.max(free_bytes / 2);
        let max_count = LEVEL_COUNT.max(max_bytes / snapshot_bytes.max(1));
        self.pins.retain(|_, (_, save_count)| {
            *save_count += 1;
            *save_count < MAX_IDLE_SAVE_COUNT
        });
        while let Some(evicted) = self.find_excess_snapshot(first_retained, max_count) {
            self.pins.retain(|_, (index, _)| *index != evicted);
        }
    }

    /// Returns the oldest snapshot of the lowest level that has two, if more than `max_count` are pinned.
    fn find_excess_snapshot(
        &self,
        first_retained: CheckpointIndex,
        max_count: usize,
    ) -> Option<CheckpointIndex> {
        let indexes = self.pins.values().map(|&(index, _)| index);
        let pinned: BTreeSet<_> = (indexes.filter(|&index| index < first_retained))
            .map(|index| (self.compute_level(index), index))
            .collect();
        let mut pairs = pinned.iter().zip(pinned.iter().skip(1));
        let (older, _) = pairs.find(|(older, newer)| older.0 == newer.0)?;
        (pinned.len() > max_count).then_some(older.1)
    }

    fn compute_level(&self, index: CheckpointIndex) -> usize {
        let random_byte = Digest::hash_bytes(&encode(&(self.secret_seed, index))).0[0];
        (random_byte.trailing_zeros() as usize / 2).min(LEVEL_COUNT - 1)
    }

    pub fn is_pinned(&self, index: CheckpointIndex) -> bool {
        self.pins.values().any(|&(pinned, _)| pinned == index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size at ten times the market of 2 million slots.
    const LARGE_SNAPSHOT_BYTES: usize = 74_000_000;

    #[test]
    fn pin_expires_unless_it_is_renewed() {
        let mut pins = SnapshotPins::default();
        pins.set_pin(ValidatorId(0), Some(CheckpointIndex(1)));
        for _ in 0..MAX_IDLE_SAVE_COUNT {
            assert!(pins.is_pinned(CheckpointIndex(1)));
            pins.set_pin(ValidatorId(1), Some(CheckpointIndex(2)));
            pins.record_save(CheckpointIndex(3), 1, 0);
        }
        assert_eq!([1, 2].map(|index| pins.is_pinned(CheckpointIndex(index))), [false, true]);
    }

    /// Returns the number of saves until a download that lasts for `download_save_count` saves ends.
    /// Each new snapshot is also pinned by one of 33 faulty peers, which renew their pins.
    /// `volume_bytes` is the free space without the pinned snapshots.
    fn count_saves_under_attack(
        secret_seed: u64,
        download_save_count: u64,
        snapshot_bytes: usize,
        volume_bytes: usize,
    ) -> u64 {
        let (mut pins, honest_peer) = (SnapshotPins::new(secret_seed), ValidatorId(33));
        let (mut download_index, mut pinned_count) = (CheckpointIndex(0), 0);
        for latest in (1..10_000).map(CheckpointIndex) {
            // The snapshot that this save displaces from the newest two is still stored.
            let free_bytes = volume_bytes.saturating_sub((pinned_count + 1) * snapshot_bytes);
            pins.record_save(latest - 1, snapshot_bytes, free_bytes);
            let old_indexes = (latest.0.saturating_sub(1000)..latest.0 - 1).map(CheckpointIndex);
            pinned_count = old_indexes.filter(|&index| pins.is_pinned(index)).count();
            assert!(
                pinned_count * snapshot_bytes <= MAX_PINNED_BYTES.max(volume_bytes / 3),
                "{pinned_count} old snapshots are pinned"
            );
            if !pins.is_pinned(download_index) {
                download_index = latest;
            } else if latest >= download_index + download_save_count {
                return latest.0;
            }
            pins.pins.values_mut().for_each(|(_, save_count)| *save_count = 0);
            pins.set_pin(ValidatorId((latest.0 % 33) as u16), Some(latest));
            pins.set_pin(honest_peer, Some(download_index));
        }
        panic!("no download of {download_save_count} saves ends with secret_seed {secret_seed}");
    }

    #[test]
    fn faulty_peers_do_not_restart_a_long_download_by_pinning_other_snapshots() {
        for seed in 0..10 {
            assert_eq!(count_saves_under_attack(seed, 48, LARGE_SNAPSHOT_BYTES, 0), 1 + 48);
        }
    }

    #[test]
    fn faulty_peers_do_not_restart_a_long_download_of_a_gibibyte_if_the_volume_has_room() {
        for seed in 0..10 {
            assert_eq!(count_saves_under_attack(seed, 48, 1 << 30, (3 * 34) << 30), 1 + 48);
        }
    }

    #[test]
    fn faulty_peers_pin_at_most_a_third_of_the_free_space() {
        for volume_gibibytes in [15, 30, 60] {
            let save_count = count_saves_under_attack(0, 48, 1 << 30, volume_gibibytes << 30);
            assert!(save_count > 1 + 48, "nothing is evicted from {volume_gibibytes} GiB");
        }
    }

    #[test]
    fn faulty_peers_neither_exceed_the_limit_nor_prevent_a_long_download() {
        for (download_save_count, max_mean) in [(4, 20), (16, 160), (48, 800)] {
            let total: u64 = (0..50)
                .map(|seed| count_saves_under_attack(seed, download_save_count, 1 << 30, 0))
                .sum();
            println!("{download_save_count} saves take {} on average", total / 50);
            assert!(total / 50 <= max_mean, "{download_save_count} saves take {}", total / 50);
        }
    }
}
