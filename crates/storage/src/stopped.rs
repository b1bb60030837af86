//! Reads the data directory of a stopped validator, which any release may have written, without
//! changing it. That release can therefore continue if the restart is called off.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use proofledger_consensus::{BlockEnvelope, Commit, Cutoff};
use proofledger_directory::resolve_display_path;
use proofledger_types::{
    Chain, Checkpoint, CommitIndex, Handover, Round, ValidatorId, ValidatorIndex, decode,
};
use proofledger_validator::{LoggedFragment, PendingRestart, Snapshot};

use crate::abandoned::is_kept_directory;
use crate::cutoffs::read_cutoffs;
use crate::directory::{Directory, HISTORY_FILE, SNAPSHOT_EXTENSION, list_entries};
use crate::error::{Result, access_history, access_path, report_corruption};
use crate::handovers::read_intact_handovers;
use crate::import::has_plan;
use crate::log::{Log, LogPosition};
use crate::pending_restart::read_pending_restart;
use crate::replacement::{get_kept_name, is_replaced_directory};
use crate::snapshots::read_snapshot;
use crate::stamp::is_copy;
use crate::storage::RETENTION_MARGIN_ROUNDS;
use crate::{History, PrefixFragment, StorageError};

/// Everything in a data directory that a restart depends on, apart from the history.
#[derive(Clone, Default)]
pub struct DirectoryContents {
    pub validator: ValidatorId,
    /// False for a directory that is empty, damaged, a copy, or known to be stale.
    pub is_intact: bool,
    /// Why files or records were left out.
    pub damage: Vec<String>,
    /// It is `None` for the files from before an applied manifest.
    pub log_position: Option<LogPosition>,
    /// The generation of the last applied manifest, or 0.
    pub applied_generation: u32,
    pub handovers: Vec<Handover>,
    /// Only protocol version 4 has them.
    pub cutoffs: Vec<Cutoff>,
    /// The latest intact one.
    pub snapshot: Option<Snapshot>,
    /// The logged commits after the snapshot, up to the first damaged one.
    pub commits: Vec<Arc<Commit>>,
    /// The blocks of the log's epoch from `2 * gc_depth` rounds before the snapshot on, in log order.
    pub blocks: Vec<BlockEnvelope>,
    /// The fragments that those commits order, the recent ones and the promised ones, each once.
    pub fragments: Vec<LoggedFragment>,
    /// The recent promises of protocol versions 1 and 2, in log order.
    pub prefixes: Vec<(ValidatorIndex, PrefixFragment)>,
}

/// A locked data directory, which may be empty.
pub struct StoppedDirectory {
    pub(crate) directory: Arc<Directory>,
    /// The directory with the validator's last state, and its owner. While an applied manifest has no
    /// certificate, that is the subdirectory with the files from before it.
    state: Option<(Arc<Directory>, ValidatorId)>,
    applied_checkpoint: Option<Checkpoint>,
}

impl StoppedDirectory {
    /// Locks the directory at `path`, which must exist. The only change is the completion of an
    /// interrupted `apply`.
    pub fn open(path: &Path, chain: &Chain) -> Result<Self> {
        let (directory, owner) = Directory::open_unchanged(path, chain.id())?;
        let directory = Arc::new(directory);
        let mut state = owner.map(|owner| (directory.clone(), owner));
        let mut applied_checkpoint = None;
        while let Some((current, _)) = &state
            && let Some(PendingRestart { record, .. }) = read_needed_restart(current)?
        {
            applied_checkpoint.get_or_insert(record.checkpoint.clone());
            let handovers =
                read_intact_handovers(current, &chain.genesis().handovers, &mut Vec::new())?;
            if find_handover(&handovers, &record.checkpoint).is_some() {
                break;
            }
            let name = get_kept_name(record.checkpoint.get_incarnation().generation);
            state = None;
            if directory.contains_file(&name)? {
                let (kept, owner) =
                    Directory::open_unchanged(&directory.path().join(name), chain.id())?;
                state = owner.map(|owner| (Arc::new(kept), owner));
            }
        }
        Ok(Self { directory, state, applied_checkpoint })
    }

    /// Returns the validator whose state the directory holds, if it holds one.
    pub fn get_owner(&self) -> Option<ValidatorId> {
        self.state.as_ref().map(|&(_, owner)| owner)
    }

    /// The closing checkpoint of the last manifest that has been applied here.
    pub fn applied_checkpoint(&self) -> Option<&Checkpoint> {
        self.applied_checkpoint.as_ref()
    }

    /// Returns the subdirectories with earlier data, sorted, if the node has moved abandoned data.
    pub fn list_abandoned_paths(&self) -> Result<Vec<PathBuf>> {
        let mut entries = list_entries(self.directory.path())?;
        if !entries.iter().any(|path| is_kept_directory(path)) {
            return Ok(Vec::new());
        }
        entries.retain(|path| is_kept_directory(path) || is_replaced_directory(path));
        entries.sort();
        Ok(entries.iter().map(|path| resolve_display_path(path)).collect())
    }

    /// Of a damaged directory it returns the newest intact snapshot and the intact part of the log, which
    /// are those of a validator that was behind. It fails if they hold no state at all.
    pub fn read_contents(&self, chain: &Chain) -> Result<DirectoryContents> {
        let applied = self.applied_checkpoint.as_ref();
        let applied_generation = applied.map_or(0, |closing| closing.get_incarnation().generation);
        let mut contents = DirectoryContents { applied_generation, ..DirectoryContents::default() };
        let Some((directory, validator)) = &self.state else { return Ok(contents) };
        contents.validator = *validator;
        contents.handovers =
            read_intact_handovers(directory, &chain.genesis().handovers, &mut contents.damage)?;
        contents.cutoffs = read_cutoffs(directory)?;
        contents.read_newest_snapshot(directory)?;

        let read_whole_log = |contents: &mut DirectoryContents| {
            let log = Log::open_unchanged(directory.clone())?;
            contents.read_log(directory, &log, chain, Err)?;
            Ok::<_, StorageError>(log.get_position())
        };
        match read_whole_log(&mut contents) {
            Ok(position) => {
                contents.log_position =
                    position.filter(|_| Arc::ptr_eq(directory, &self.directory));
                contents.is_intact = position.is_some()
                    && contents.damage.is_empty()
                    && !has_plan(directory)?
                    && !is_copy(directory);
            }
            Err(error) => {
                contents.damage.push(error.into_damage()?);
                let log = Log::open_intact_records(directory.clone())?;
                contents.read_log(directory, &log, chain, |error| error.into_damage().map(drop))?;
            }
        }
        if !contents.damage.is_empty() && contents.snapshot.is_none() && contents.commits.is_empty()
        {
            let cause =
                format!("no snapshot and no first commit is intact ({})", contents.damage[0]);
            return Err(report_corruption(directory.path(), cause));
        }
        Ok(contents)
    }

    /// Opens a copy of the history in the empty directory `target`, because opening repairs what a
    /// crash has left. A damaged or missing file is an error: another copy may have all its records.
    pub fn open_history_copy(&self, target: &Path) -> Result<History> {
        let path = self.copy_history(target)?;
        let directory = self.state.as_ref().map_or(&self.directory, |(directory, _)| directory);
        let cause = match directory.contains_file(HISTORY_FILE)?.then(|| History::check_file(&path))
        {
            None => "the file is missing".to_owned(),
            Some(Err(cause)) if cause.is_damage() => cause.to_string(),
            Some(result) => {
                return access_history(&path, || result.and_then(|()| History::open(&path)));
            }
        };
        let path = resolve_display_path(&directory.path().join(HISTORY_FILE));
        Err(StorageError::DamagedSource { path, cause })
    }

    /// Copies the history and its checksums, if there are any, and returns the database's new path.
    pub(crate) fn copy_history(&self, target: &Path) -> Result<PathBuf> {
        if let Some((directory, _)) = &self.state {
            for source_path in directory.list_history_paths()? {
                let path = target.join(source_path.file_name().expect("a data file has a name"));
                access_path(&path, || fs::copy(&source_path, &path))?;
            }
        }
        Ok(target.join(HISTORY_FILE))
    }
}

fn find_handover<'a>(handovers: &'a [Handover], closing: &Checkpoint) -> Option<&'a Handover> {
    handovers.iter().find(|handover| handover.certified.checkpoint == *closing)
}

/// A directory has a snapshot only once its manifest is certified, and can then do without that file.
fn read_needed_restart(directory: &Directory) -> Result<Option<PendingRestart>> {
    match read_pending_restart(directory) {
        Err(error) if !directory.list_files(SNAPSHOT_EXTENSION)?.is_empty() => {
            error.into_damage().map(|_| None)
        }
        result => result,
    }
}

impl DirectoryContents {
    /// A certified manifest is the latest snapshot until the validator has saved another.
    fn read_newest_snapshot(&mut self, directory: &Directory) -> Result<()> {
        for index in directory.list_files(SNAPSHOT_EXTENSION)?.into_iter().rev() {
            match read_snapshot(directory, index) {
                Ok(snapshot) => {
                    self.snapshot = Some(snapshot);
                    return Ok(());
                }
                Err(error) => self.damage.push(error.into_damage()?),
            }
        }
        self.snapshot = read_needed_restart(directory)?.and_then(|restart| {
            let handover = find_handover(&self.handovers, &restart.record.checkpoint)?;
            Some(Snapshot { certified: handover.certified.clone(), bytes: restart.snapshot_bytes })
        });
        Ok(())
    }

    /// Reads what follows the snapshot. `handle_error` decides whether a commit or a payload that cannot
    /// be read is an error.
    fn read_log(
        &mut self,
        directory: &Directory,
        log: &Log,
        chain: &Chain,
        handle_error: impl Fn(StorageError) -> Result<()>,
    ) -> Result<()> {
        let checkpoint = self.snapshot.as_ref().map(|snapshot| &snapshot.certified.checkpoint);
        let (first_index, snapshot_round) =
            checkpoint.map(|it| (it.commit_index, it.commit_round)).unwrap_or_default();
        let gc_depth = chain.genesis().parameters.gc_depth;
        let min_round: Round =
            snapshot_round.saturating_sub(2 * gc_depth + RETENTION_MARGIN_ROUNDS);

        let (mut commits, mut fragments) = (Vec::new(), BTreeMap::new());
        let mut add_fragment = |logged: LoggedFragment| {
            let is_promised = logged.is_promised;
            fragments.entry(logged.fragment.digest()).or_insert(logged).is_promised |= is_promised;
        };
        for index in CommitIndex::iter(first_index + 1..=log.get_last_commit_index()) {
            let cause =
                || format!("the log lacks commit {index}, so a snapshot or segment is missing");
            let commit = log.read_commit(index).and_then(|bytes| {
                let commit = bytes.and_then(|bytes| decode(&bytes).ok());
                commit.ok_or_else(|| report_corruption(directory.path(), cause()))
            });
            match commit {
                Ok(commit) => commits.push(commit),
                Err(error) => {
                    handle_error(error)?;
                    break;
                }
            }
            let payload = log.read_payload(index, |_| true);
            let payload = payload.or_else(|error| handle_error(error).map(|()| None))?;
            for fragment in payload.unwrap_or_default() {
                add_fragment(LoggedFragment { fragment, is_promised: false });
            }
        }
        log.scan_stream_fragments(min_round, add_fragment)?;
        (self.commits, self.fragments) = (commits, fragments.into_values().collect());
        (self.blocks, self.prefixes) =
            (log.read_blocks(min_round)?, log.read_fragments(min_round)?);
        Ok(())
    }
}
