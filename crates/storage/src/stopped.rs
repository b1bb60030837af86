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
use crate::directory::{Directory, HISTORY_FILE, list_entries};
use crate::error::{Result, access_history, access_path, report_corruption};
use crate::handovers::read_handovers;
use crate::import::has_plan;
use crate::log::Log;
use crate::pending_restart::read_pending_restart;
use crate::replacement::get_kept_name;
use crate::snapshots::Snapshots;
use crate::storage::RETENTION_MARGIN_ROUNDS;
use crate::{History, PrefixFragment, StorageError};

/// Everything in a data directory that a restart depends on, apart from the history.
#[derive(Clone, Default)]
pub struct DirectoryContents {
    pub validator: ValidatorId,
    /// False for a directory that is empty, or known to be stale.
    pub is_intact: bool,
    /// The generation of the last applied manifest, or 0.
    pub applied_generation: u32,
    pub handovers: Vec<Handover>,
    /// Only protocol version 4 has them.
    pub cutoffs: Vec<Cutoff>,
    /// The latest one.
    pub snapshot: Option<Snapshot>,
    /// Every logged commit after the snapshot.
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
            && let Some(PendingRestart { record, .. }) = read_pending_restart(current)?
        {
            applied_checkpoint.get_or_insert(record.checkpoint.clone());
            if find_handover(&read_handovers(current)?, &record.checkpoint).is_some() {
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

    /// Returns the subdirectories to which the node has moved abandoned data, sorted.
    pub fn list_abandoned_paths(&self) -> Result<Vec<PathBuf>> {
        let entries = list_entries(self.directory.path())?;
        let kept = entries.iter().filter(|path| is_kept_directory(path));
        let mut paths = Vec::from_iter(kept.map(|path| resolve_display_path(path)));
        paths.sort();
        Ok(paths)
    }

    pub fn read_contents(&self, chain: &Chain) -> Result<DirectoryContents> {
        let applied = self.applied_checkpoint.as_ref();
        let applied_generation = applied.map_or(0, |closing| closing.get_incarnation().generation);
        let Some((directory, validator)) = &self.state else {
            return Ok(DirectoryContents { applied_generation, ..DirectoryContents::default() });
        };
        let handovers = read_handovers(directory)?;
        let snapshot = read_latest_snapshot(directory, &handovers)?;
        let (first_index, snapshot_round) =
            snapshot.as_ref().map_or_else(Default::default, |snapshot| {
                (
                    snapshot.certified.checkpoint.commit_index,
                    snapshot.certified.checkpoint.commit_round,
                )
            });
        let gc_depth = chain.genesis().parameters.gc_depth;
        let min_round: Round =
            snapshot_round.saturating_sub(2 * gc_depth + RETENTION_MARGIN_ROUNDS);

        let log = Log::open_unchanged(directory.clone())?;
        let (mut commits, mut fragments) = (Vec::new(), BTreeMap::new());
        let mut add_fragment = |logged: LoggedFragment| {
            let is_promised = logged.is_promised;
            fragments.entry(logged.fragment.digest()).or_insert(logged).is_promised |= is_promised;
        };
        for index in CommitIndex::iter(first_index + 1..=log.get_last_commit_index()) {
            let commit = log.read_commit(index)?.and_then(|bytes| decode(&bytes).ok());
            let cause =
                || format!("the log lacks commit {index}, so a snapshot or segment is missing");
            commits.push(commit.ok_or_else(|| report_corruption(directory.path(), cause()))?);
            for fragment in log.read_payload(index, |_| true)?.unwrap_or_default() {
                add_fragment(LoggedFragment { fragment, is_promised: false });
            }
        }
        log.scan_stream_fragments(min_round, add_fragment)?;
        Ok(DirectoryContents {
            validator: *validator,
            is_intact: log.get_signing_floor().is_some() && !has_plan(directory)?,
            applied_generation,
            handovers,
            cutoffs: read_cutoffs(directory)?,
            snapshot,
            commits,
            blocks: log.read_blocks(min_round)?,
            fragments: fragments.into_values().collect(),
            prefixes: log.read_fragments(min_round)?,
        })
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

/// A certified manifest is the latest snapshot until the validator has saved another.
fn read_latest_snapshot(
    directory: &Arc<Directory>,
    handovers: &[Handover],
) -> Result<Option<Snapshot>> {
    if let Some(snapshot) = Snapshots::open(directory.clone())?.read_latest()? {
        return Ok(Some(snapshot));
    }
    Ok(read_pending_restart(directory)?.and_then(|PendingRestart { record, snapshot_bytes }| {
        let certified = find_handover(handovers, &record.checkpoint)?.certified.clone();
        Some(Snapshot { certified, bytes: snapshot_bytes })
    }))
}
