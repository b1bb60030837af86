//! The record, beside a validator's key, of the last period and epoch that the key has voted for.
//!
//! A data directory cannot show that a recovery has lost no period, because a restored backup looks like
//! a directory after a crash. This record is written before the vote, outlives the directory, and names
//! its own inode and creation time, so that a recovery does not count a copy of it. The data directory has
//! synced the period first, so even a copy shows that a directory which ends earlier is stale.

use std::cmp::max_by_key;
use std::fs::{File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_directory::sync_parent_directory;
use proofledger_types::{
    ChainIdentity, Checkpoint, Domain, Epoch, EpochDescriptor, EpochIdentity, Period, PublicKey,
    Signature, SignedMessage, SigningKey, ValidatorId, ValidatorIndex, encode, files,
};
use serde::{Deserialize, Serialize};

use crate::knowledge::get_epoch_order;

/// A period of one generation. The order is that in which a validator can vote in them.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct PeriodPosition {
    pub generation: u32,
    pub period: Period,
}

impl PeriodPosition {
    /// Returns the period that is open after `checkpoint`. A manifest opens none, so it counts for the
    /// generation that it closes.
    pub fn from_checkpoint(checkpoint: &Checkpoint) -> Self {
        let generation = checkpoint.get_stated_identity().map_or(0, |identity| identity.generation);
        Self { generation, period: checkpoint.period }
    }
}

/// The statement of `validator` that it has voted for no checkpoint beyond `position`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct VotedPeriod {
    pub validator: ValidatorId,
    pub position: PeriodPosition,
    pub signature: Signature,
}

impl VotedPeriod {
    pub fn sign(
        identity: &ChainIdentity,
        key: &SigningKey,
        validator: ValidatorId,
        position: PeriodPosition,
    ) -> Self {
        let message = encode(&(validator, position));
        let signature = identity.sign_message(Domain::VotedPeriod, key, &message);
        Self { validator, position, signature }
    }

    /// Returns the index of `validator` in `epoch`, if it is a member and has signed the statement.
    pub(crate) fn find_signer(&self, epoch: &Epoch) -> Option<ValidatorIndex> {
        let index = epoch.find_member(|member| member.id == self.validator)?;
        let public_key = epoch.get_validator(index)?.public_key;
        self.is_signed_by(epoch.identity(), public_key).then_some(index)
    }

    fn is_signed_by(&self, identity: &ChainIdentity, public_key: PublicKey) -> bool {
        let message = &encode(&(self.validator, self.position));
        let signed = SignedMessage { public_key, message, signature: self.signature };
        identity.verify_signature(Domain::VotedPeriod, &signed)
    }
}

/// What differs between a file and its copy.
#[derive(PartialEq, Serialize, Deserialize)]
struct FileIdentity {
    inode: u64,
    created_at: Option<SystemTime>,
}

impl From<Metadata> for FileIdentity {
    fn from(metadata: Metadata) -> Self {
        Self { inode: metadata.ino(), created_at: metadata.created().ok() }
    }
}

#[derive(Serialize, Deserialize)]
struct Record {
    statement: VotedPeriod,
    /// The last epoch that the key has voted in, or for the handover to.
    epoch: EpochIdentity,
    file: FileIdentity,
}

/// Returns the last period and epoch that the record at `path` names, unless it is missing. Even a copy
/// shows that they can exist.
pub(crate) fn read_last_vote(
    path: &Path,
) -> anyhow::Result<Option<(PeriodPosition, EpochIdentity)>> {
    let record = path.try_exists()?.then(|| files::read_json::<Record>(path)).transpose();
    let record = record.context("the key record is damaged; delete it, and pass --lost-periods")?;
    Ok(record.map(|record| (record.statement.position, record.epoch)))
}

/// Returns the statement at `path`, unless that file is missing, damaged or a copy.
pub fn read_voted_period(path: &Path) -> Option<VotedPeriod> {
    let record: Record = files::read_json(path).ok()?;
    (record.file == path.metadata().ok()?.into()).then_some(record.statement)
}

/// Returns the position at `path` if `public_key` has signed it, even if that file is a copy.
pub fn read_signed_position(
    path: &Path,
    identity: &ChainIdentity,
    public_key: PublicKey,
) -> Option<PeriodPosition> {
    let Record { statement, .. } = files::read_json(path).ok()?;
    statement.is_signed_by(identity, public_key).then_some(statement.position)
}

/// Keeps the record of a running validator.
pub struct VotedPeriodWriter {
    path: PathBuf,
    key: SigningKey,
    position: Option<PeriodPosition>,
    epoch: Option<EpochIdentity>,
}

impl VotedPeriodWriter {
    pub fn new(path: PathBuf, key: SigningKey) -> Self {
        let position = read_voted_period(&path).map(|statement| statement.position);
        let epoch = read_last_vote(&path).ok().flatten().map(|(_, epoch)| epoch);
        Self { epoch, path, key, position }
    }

    /// Makes the record cover `checkpoint`, whose vote must not have been sent, and whose period the
    /// data directory must have synced. Only a member of `epoch` votes.
    /// `next_epoch` is the successor of `epoch`, if that has closed.
    ///
    /// A validator without a record starts one only if `is_current`, because a restored backup would
    /// otherwise state its own last period. A failed write removes the record until the next period.
    pub fn record_vote(
        &mut self,
        epoch: &Epoch,
        next_epoch: Option<&EpochDescriptor>,
        checkpoint: &Checkpoint,
        is_current: bool,
    ) -> io::Result<()> {
        let Some(own_index) = epoch.find_validator(&self.key.public_key()) else { return Ok(()) };
        let position = PeriodPosition::from_checkpoint(checkpoint);
        let voted = next_epoch
            .map_or(epoch.epoch_identity(), |next| next.compute_identity(epoch.chain_id()));
        let last_epoch =
            self.epoch.map_or(voted, |recorded| max_by_key(voted, recorded, get_epoch_order));
        let is_later = |recorded| position > recorded || Some(last_epoch) != self.epoch;
        if self.position.map_or(is_current, is_later) {
            let position = position.max(self.position.unwrap_or_default());
            (self.position, self.epoch) = (Some(position), Some(last_epoch));
            let statement =
                VotedPeriod::sign(epoch.identity(), &self.key, epoch.get_id(own_index), position);
            self.write_record(statement, last_epoch)
                .inspect_err(|_| _ = std::fs::remove_file(&self.path))?;
        }
        Ok(())
    }

    fn write_record(&self, statement: VotedPeriod, epoch: EpochIdentity) -> io::Result<()> {
        let partial_path = self.path.with_added_extension("partial");
        let mut file = File::create(&partial_path)?;
        let record = Record { statement, epoch, file: file.metadata()?.into() };
        file.write_all(&serde_json::to_vec(&record)?)?;
        file.sync_all()?;
        std::fs::rename(partial_path, &self.path)?;
        sync_parent_directory(&self.path)
    }
}
