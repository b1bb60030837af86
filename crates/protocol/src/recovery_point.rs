//! Marks where the chain continued after a `recover` of protocol version 4, so that a verifier can tell an abandoned history.

use macro_rules_attribute::apply;

use crate::{Checkpoint, Round, Vote, decode};

/// A checkpoint lists the points of this many latest recoveries.
pub const MAX_RECOVERY_POINTS: usize = 16;

const ANNOUNCEMENT_PREFIX: &[u8; 24] = b"proofledger/recovery-ms/";

/// An early commit after a recovery. No later commit of the same history has an earlier time.
#[apply(wire_type)]
#[derive(Copy)]
pub struct RecoveryPoint {
    pub commit_round: Round,
    pub commit_time_ms: u64,
}

impl RecoveryPoint {
    /// Returns whether `checkpoint` cannot be of a history that has this point.
    pub fn contradicts(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.commit_round >= self.commit_round
            && checkpoint.commit_time_ms < self.commit_time_ms
    }
}

impl Checkpoint {
    pub fn get_recovery_points(&self) -> &[RecoveryPoint] {
        self.extension.as_ref().map_or(&[], |extension| &extension.recovery_points)
    }
}

impl Vote {
    /// Returns the Unix time of the recovery from which the block's author has resumed, if the vote states one.
    pub fn get_announced_recovery_ms(&self) -> Option<u64> {
        decode(self.digest.0.strip_prefix(ANNOUNCEMENT_PREFIX).filter(|_| self.index == 0)?).ok()
    }
}
