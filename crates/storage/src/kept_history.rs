//! Serves peers the records in `abandoned-N/` that precede the restart, which may be their only copy.
//!
//! The node's own backfill then gets them back from those peers, so they enter the history only through
//! the hash chain, like any others.

use std::sync::Arc;

use proofledger_directory::resolve_display_path;
use proofledger_types::{Chain, CheckpointIndex};
use tracing::warn;

use crate::abandoned::is_kept_directory;
use crate::directory::{HISTORY_FILE, list_entries};
use crate::error::Result;
use crate::{History, HistoryError, Storage};

pub struct KeptHistories {
    chain: Arc<Chain>,
    histories: Vec<History>,
}

impl Storage {
    /// Returns whether the node has moved abandoned data to a subdirectory.
    pub fn has_kept_history(&self) -> Result<bool> {
        Ok(list_entries(self.directory.path())?.iter().any(|path| is_kept_directory(path)))
    }

    /// Makes the intact histories in `abandoned-N/` supply the records that the own one lacks, as far as
    /// they are of the history of `chain`. It reads them whole.
    pub fn open_kept_histories(&self, chain: Arc<Chain>) -> Result<()> {
        let mut histories = Vec::new();
        for path in list_entries(self.directory.path())?.iter().filter(|it| is_kept_directory(it)) {
            match History::open_read_only(&path.join(HISTORY_FILE)) {
                Ok(history) => histories.push(history),
                Err(error) => {
                    warn!(%error, path = %resolve_display_path(path).display(), "cannot use the abandoned history");
                }
            }
        }
        *self.kept_histories.lock() = Some(Arc::new(KeptHistories { chain, histories }));
        Ok(())
    }

    /// Closes their files, whose space is otherwise not freed when the operator deletes them.
    pub fn close_kept_histories(&self) {
        *self.kept_histories.lock() = None;
    }

    /// Applies `read` to the own history, or else to a kept one that holds checkpoint `index`. The errors
    /// of a kept one count as absence.
    pub(crate) fn read_any_history<T>(
        &self,
        index: CheckpointIndex,
        read: impl Fn(&History) -> Result<Option<T>, HistoryError>,
    ) -> Result<Option<T>, HistoryError> {
        let own = read(self.history())?;
        let Some(kept) = self.kept_histories.lock().clone().filter(|_| own.is_none()) else {
            return Ok(own);
        };
        let generation = kept.chain.latest_epoch().epoch_identity().generation;
        Ok(kept.histories.iter().find_map(|history| {
            let (checkpoint, _) = history.read_checkpoint(index).ok()??;
            // Without the manifest, the chain cannot tell what that has abandoned.
            let is_continued = checkpoint.get_incarnation().generation < generation
                && kept.chain.check_history(&checkpoint).is_ok();
            is_continued.then(|| read(history).ok()?)?
        }))
    }
}
