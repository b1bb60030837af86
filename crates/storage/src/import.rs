//! Prepares a data directory to continue from a surviving state.

use std::path::Path;

use proofledger_types::{Chain, ValidatorId};
use proofledger_validator::RecoveryPlan;

use crate::Storage;
use crate::directory::Directory;
use crate::error::{Result, access_path};
use crate::record_file::{RecordFile, RecordWriter};

const PLAN_FILE: &str = "recovery-plan";

impl Storage {
    /// Opens the existing data directory of any validator of `chain`, and returns that validator.
    pub fn open_source(directory: &Path, chain: &Chain) -> Result<(Self, ValidatorId)> {
        let owner = Directory::read_owner(directory)?;
        Ok((Self::open_unshared(directory, chain, owner)?, owner))
    }

    /// Like [`Self::open`], but nothing is appended to the log or pruned from it.
    pub fn open_unshared(directory: &Path, chain: &Chain, validator: ValidatorId) -> Result<Self> {
        let storage = Self::open(directory, chain, validator, u64::MAX)?.0;
        Ok(std::sync::Arc::into_inner(storage).expect("the writer has been dropped"))
    }

    /// Stores `plan` for the next start, and replaces all data with a copy of `source`, if given.
    /// An interrupted copy leaves a directory that is refused as corrupt, or that counts as lost.
    pub fn prepare_recovery(self, source: Option<Self>, plan: &RecoveryPlan) -> Result<()> {
        let directory = self.into_directory();
        match source {
            Some(source) => {
                directory.replace_data(&source.into_directory(), || write_plan(&directory, plan))
            }
            None => write_plan(&directory, plan),
        }
    }
}

fn write_plan(directory: &Directory, plan: &RecoveryPlan) -> Result<()> {
    directory.create_file(&directory.path().join(PLAN_FILE), |path| {
        let mut writer = RecordWriter::open(path, 0, 0)?;
        writer.append_record(plan)?;
        writer.sync_records()
    })
}

pub(crate) fn read_plan(directory: &Directory) -> Result<Option<RecoveryPlan>> {
    if !directory.contains_file(PLAN_FILE)? {
        return Ok(None);
    }
    Ok(Some(RecordFile::open(directory.path().join(PLAN_FILE), 0)?.read_record(0)?.0))
}

pub(crate) fn remove_plan(directory: &Directory) -> Result<()> {
    if !directory.contains_file(PLAN_FILE)? {
        return Ok(());
    }
    let path = directory.path().join(PLAN_FILE);
    access_path(&path, || std::fs::remove_file(&path))?;
    directory.sync_entries()
}
