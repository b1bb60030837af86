//! The record, beside a validator's key, of how far its log is synced.
//!
//! It is written after each sync, and before anything that depends on that sync is sent. So it reveals a
//! data directory that lacks even one block or promise. It needs no sync of its own: an older record is
//! still a lower bound, and a torn one is none. No crash can therefore make an intact directory look stale.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_storage::LogPosition;
use proofledger_types::{Digest, ValidatorId, encode};

/// The order is that in which a validator reaches the positions, on any of its data directories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SyncedPosition {
    pub generation: u32,
    pub log: LogPosition,
}

impl SyncedPosition {
    /// Returns the record of `validator` at `path`, unless it is missing or torn.
    pub fn read_record(path: &Path, validator: ValidatorId) -> Option<Self> {
        let (position, checksum): (Self, Digest) =
            borsh::from_slice(&std::fs::read(path).ok()?).ok()?;
        (checksum == position.compute_checksum(validator)).then_some(position)
    }

    /// Overwrites the record in `file`. Every record has the same length.
    pub fn write_record(self, file: &File, validator: ValidatorId) -> io::Result<()> {
        file.write_all_at(&encode(&(self, self.compute_checksum(validator))), 0)
    }

    /// It covers `validator`, because a new key can get the file name of an earlier one.
    fn compute_checksum(self, validator: ValidatorId) -> Digest {
        Digest::hash_value("proofledger/synced-position", &(validator, self))
    }
}
