//! Detects a data directory that was restored from a backup, and keeps the files that reveal one.
//! `docs/design/disk-loss.md` has the argument.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::bail;
use proofledger_migrate::commands::ValidatorFiles;
use proofledger_migrate::{
    ChainKnowledge, HeldEvidence, PeriodPosition, SyncedPosition, read_signed_position,
};
use proofledger_storage::{STAMP_FILE, Storage, StorageError};
use proofledger_types::{Chain, Period, PublicKey};
use proofledger_validator::{LogCommand, Sequencer};
use tracing::{debug, warn};

use crate::handle::Ticket;

/// A backup that is younger than this can be written over the files, with the key records, unnoticed.
const STAMP_INTERVAL: Duration = Duration::from_secs(2);

/// Returns `error`, unless it advises a migration although the chain has gone beyond one.
pub(crate) fn correct_migration_advice<T>(
    error: StorageError,
    chain: &Chain,
    files: ValidatorFiles,
) -> anyhow::Result<T> {
    if let StorageError::EarlierRelease(path) = &error {
        let (handovers, held) = (&chain.genesis().handovers, HeldEvidence::default());
        let generation = ChainKnowledge::collect(chain, &[files], &[handovers], &held)?.generation;
        if generation > 0 {
            bail!(
                "{} was written by an earlier release, but a key record or genesis_file shows that the \
                 chain has since restarted in generation {generation}. Keep the directory under another \
                 name, and start the node on an empty one. If validators with 1/3 of stake or more have \
                 no newer data, run `proofledger recover`",
                path.display()
            );
        }
    }
    Err(error.into())
}

/// After a failure the old stamp stays.
fn replace_stamp(storage: &Storage) {
    if let Err(error) = storage.write_stamp() {
        debug!(%error, "cannot replace the stamp of the data directory");
    }
}

/// Writes the position record and the stamp, while the data directory is the validator's current one.
pub(crate) struct DiskRecorder {
    storage: Arc<Storage>,
    /// The directory is a copy, and the validator has not yet recovered on it.
    is_copy: Arc<AtomicBool>,
    chain: Arc<Chain>,
    public_key: PublicKey,
    /// That of the stored handovers and the applied manifest.
    generation: u32,
    position_path: PathBuf,
    position_file: Option<File>,
    has_warned: bool,
}

impl DiskRecorder {
    /// Makes `sequencer` recover first if the directory is older than a key record, or is a copy.
    /// `disk_period` is the open period after the replay.
    pub fn check_directory(
        sequencer: &mut Sequencer<Ticket>,
        (storage, disk_period): (&Arc<Storage>, Period),
        (chain, public_key): (&Arc<Chain>, PublicKey),
        files: &ValidatorFiles,
    ) -> Self {
        let generation = sequencer.get_generation();
        let position = storage.get_log_position().map(|log| SyncedPosition { generation, log });
        let voted = read_signed_position(&files.get_period_file(), chain.identity(), public_key);
        let mut revealing_file = None;
        // A recovery can reopen a period, so a record of an earlier generation shows nothing.
        if voted > Some(PeriodPosition { generation, period: disk_period }) {
            revealing_file = Some(files.get_period_file());
        } else if position.is_some_and(|position| files.is_stale_position(position)) {
            revealing_file = Some(files.get_position_file());
        }
        let is_copy = position.is_some() && storage.is_copy();
        if let Some(path) = revealing_file {
            warn!(
                record_file = %path.display(),
                "the data directory is stale; no block is signed until recovery ends"
            );
            sequencer.mark_disk_as_lost(Duration::ZERO);
        } else if is_copy {
            warn!(
                "the data directory is a copy, and may be a backup; no block is signed until recovery \
                 ends. If you have moved it, and no node has run with this key since the copy was made, \
                 you can instead stop the node, delete {} and start it again",
                files.data_directory.join(STAMP_FILE).display()
            );
            sequencer.distrust_disk();
        }
        Self {
            storage: storage.clone(),
            is_copy: Arc::new(is_copy.into()),
            chain: chain.clone(),
            public_key,
            generation,
            position_path: files.get_position_file(),
            position_file: None,
            has_warned: false,
        }
    }

    /// Returns the body of a thread that replaces the stamp.
    pub fn build_stamp_writer(&self) -> impl Fn() -> anyhow::Result<()> + use<> {
        let (storage, is_copy) = (self.storage.clone(), self.is_copy.clone());
        move || {
            loop {
                if !is_copy.load(Relaxed) {
                    replace_stamp(&storage);
                }
                std::thread::sleep(STAMP_INTERVAL);
            }
        }
    }

    /// Passes `commands` to `sync_commands`, and then records the position that they have reached.
    pub fn record_sync(
        &mut self,
        commands: Vec<LogCommand>,
        sync_commands: impl FnOnce(Vec<LogCommand>) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let mut sets_floor = false;
        for command in &commands {
            match command {
                LogCommand::SetSigningFloor(_) => sets_floor = true,
                LogCommand::SaveHandover(handover) => {
                    let generation = handover.next_epoch.incarnation.map_or(0, |it| it.generation);
                    self.generation = self.generation.max(generation);
                }
                _ => {}
            }
        }
        sync_commands(commands)?;
        // From then on, the log itself says whether the validator may sign.
        if sets_floor && self.is_copy.load(Relaxed) {
            replace_stamp(&self.storage);
            self.is_copy.store(false, Relaxed);
        }
        if !self.is_copy.load(Relaxed) {
            self.record_position();
        }
        Ok(())
    }

    /// A directory without a signing floor leaves the record alone, so that a start on an empty mount
    /// point or on a backup does not make the intact directory look stale.
    fn record_position(&mut self) {
        let Some(log) = self.storage.get_log_position() else { return };
        let Some(validator) = self.chain.find_validator_id(&self.public_key) else { return };
        let open_file =
            || File::options().write(true).create(true).truncate(false).open(&self.position_path);
        let result = self.position_file.take().map_or_else(open_file, Ok).and_then(|file| {
            let position = SyncedPosition { generation: self.generation, log };
            position.write_record(&file, validator).map(|()| file)
        });
        match result {
            Ok(file) => self.position_file = Some(file),
            Err(error) if !std::mem::replace(&mut self.has_warned, true) => warn!(
                %error,
                path = %self.position_path.display(),
                "cannot record the log's position, so a restored backup may go unnoticed"
            ),
            Err(_) => {}
        }
    }
}
