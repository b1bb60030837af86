//! The snapshots that peers are downloading, which a store must not remove.

use std::collections::BTreeMap;

use proofledger_types::{CheckpointIndex, ValidatorIndex};

/// A pin expires once this many snapshots have been saved since its peer's last request.
const MAX_IDLE_SAVE_COUNT: u32 = 64;

/// Each peer has at most one pin, and cannot change another's.
#[derive(Clone, Default)]
pub struct SnapshotPins {
    /// Each pinned snapshot with the number of saves since the pin was set.
    pins: BTreeMap<ValidatorIndex, (CheckpointIndex, u32)>,
}

impl SnapshotPins {
    pub fn set_pin(&mut self, peer: ValidatorIndex, index: Option<CheckpointIndex>) {
        match index {
            Some(index) => self.pins.insert(peer, (index, 0)),
            None => self.pins.remove(&peer),
        };
    }

    /// Call it for each new snapshot, so that the pins of abandoned downloads expire.
    pub fn record_save(&mut self) {
        self.pins.retain(|_, (_, save_count)| {
            *save_count += 1;
            *save_count < MAX_IDLE_SAVE_COUNT
        });
    }

    pub fn is_pinned(&self, index: CheckpointIndex) -> bool {
        self.pins.values().any(|&(pinned, _)| pinned == index)
    }
}

#[test]
fn pin_expires_unless_it_is_renewed() {
    let mut pins = SnapshotPins::default();
    pins.set_pin(ValidatorIndex(0), Some(CheckpointIndex(1)));
    for _ in 0..MAX_IDLE_SAVE_COUNT {
        assert!(pins.is_pinned(CheckpointIndex(1)));
        pins.set_pin(ValidatorIndex(1), Some(CheckpointIndex(2)));
        pins.record_save();
    }
    assert_eq!([1, 2].map(|index| pins.is_pinned(CheckpointIndex(index))), [false, true]);
}
