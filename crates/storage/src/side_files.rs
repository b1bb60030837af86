//! Small files that each hold one record, and that the node replaces whole.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Storage;
use crate::error::Result;
use crate::record_file::{RecordFile, RecordWriter};

/// A file with what the node has learned about other validators.
#[derive(Clone, Copy, Debug)]
pub enum SideFile {
    Addresses,
    Equivocations,
}

impl SideFile {
    fn get_name(self) -> &'static str {
        match self {
            Self::Addresses => "addresses",
            Self::Equivocations => "equivocations",
        }
    }
}

impl Storage {
    /// Replaces `file` atomically and durably.
    pub fn save_side_file(&self, file: SideFile, value: &impl BorshSerialize) -> Result<()> {
        self.directory.create_file(&self.directory.path().join(file.get_name()), |path| {
            let mut writer = RecordWriter::open(path, 0, 0)?;
            writer.append_record(value)?;
            writer.sync_records()
        })
    }

    /// Returns the default if `file` was never saved.
    pub fn read_side_file<T: BorshDeserialize + Default>(&self, file: SideFile) -> Result<T> {
        if !self.directory.contains_file(file.get_name())? {
            return Ok(T::default());
        }
        Ok(RecordFile::open(self.directory.path().join(file.get_name()), 0)?.read_record(0)?.0)
    }
}
