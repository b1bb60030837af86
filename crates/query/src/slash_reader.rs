//! Reads slashes without trusting the validator that serves them.
//!
//! Checkpoints before protocol version 5 have no running digest. Each holds the count of all slashes so
//! far and the digest of its new ones, so one certificate authenticates a whole page of checkpoints.

use std::collections::VecDeque;

use anyhow::{Context, Result, ensure};
use proofledger_client::{CertifiedEntries, Client};
use proofledger_types::api::MAX_PAGE_ITEMS;
use proofledger_types::{Checkpoint, CheckpointIndex, Slash, VerificationError};

use crate::{Connection, LogReader, ProofReader};

/// Pages of checkpoints double from this length, so that a short list needs a short download.
const MIN_CHECKPOINT_PAGE_ITEMS: usize = 16;

#[derive(Debug, thiserror::Error)]
#[error("FORK: certified checkpoint {0} does not follow the certified one before it")]
pub struct UnlinkedCheckpoint(CheckpointIndex);

pub struct CertifiedSlashReader<'a> {
    connection: &'a Connection,
    client: Client,
    /// The sequence number of the next slash to return.
    cursor: u64,
    /// An authenticated checkpoint with no slash from `cursor` on. The default stands for genesis.
    last_checkpoint: Checkpoint,
    /// Authenticated successors of `last_checkpoint`; at most one page.
    checkpoints: VecDeque<Checkpoint>,
    checkpoint_page_items: usize,
    /// Unchecked slashes, from sequence number `last_checkpoint.slash_count`; at most one page.
    slashes: Vec<Slash>,
}

impl LogReader for CertifiedSlashReader<'_> {
    type Entry = Slash;

    async fn read_entries(&mut self, head: &Checkpoint) -> Result<Option<CertifiedEntries<Slash>>> {
        let connection = self.connection;
        let batch = if self.has_running_digest() {
            ProofReader::new(connection, self.cursor).read_entries(head).await?
        } else if self.cursor < head.slash_count {
            let read = async |client: Client| {
                self.client = client;
                self.read_checkpoint(head.index).await
            };
            Some(connection.fetch_verified(read).await?)
        } else {
            None
        };
        self.cursor += batch.as_ref().map_or(0, |batch| batch.entries.len() as u64);
        Ok(batch)
    }
}

/// Returns the certified slashes with the ascending `sequences`. `hint` is an authenticated checkpoint,
/// which saves a search if it precedes them.
pub async fn fetch_slashes(
    connection: &Connection,
    sequences: &[u64],
    hint: &Checkpoint,
) -> Result<Vec<Slash>> {
    let Some(&last) = sequences.last() else { return Ok(Vec::new()) };
    let fetch_head = async |client: Client| {
        let head = client.get_latest_certificate().await?.checkpoint;
        let count = head.slash_count;
        ensure!(last < count, "no certificate lists slash {last}; the slash count is {count}");
        Ok(head)
    };
    // A proof then has no later slash.
    let head = Checkpoint { slash_count: last + 1, ..connection.fetch_verified(fetch_head).await? };
    let (mut slashes, mut hint) = (Vec::new(), hint.clone());
    while let Some(&cursor) = sequences.get(slashes.len()) {
        let mut reader = CertifiedSlashReader::new(connection, cursor).with_hint(&hint);
        let batch = reader.read_entries(&head).await?.expect("the head lists the slash");
        slashes.extend(
            batch
                .entries
                .into_iter()
                .filter(|slash| sequences.binary_search(&slash.sequence).is_ok()),
        );
        hint = batch.checkpoint;
    }
    Ok(slashes)
}

impl<'a> CertifiedSlashReader<'a> {
    pub fn new(connection: &'a Connection, cursor: u64) -> Self {
        Self {
            connection,
            client: connection.client.clone(),
            cursor,
            last_checkpoint: Checkpoint::default(),
            checkpoints: VecDeque::new(),
            checkpoint_page_items: MIN_CHECKPOINT_PAGE_ITEMS,
            slashes: Vec::new(),
        }
    }

    /// Starts the search at the authenticated `checkpoint`, if that precedes the cursor.
    pub fn with_hint(mut self, checkpoint: &Checkpoint) -> Self {
        if checkpoint.slash_count <= self.cursor {
            self.last_checkpoint = checkpoint.clone();
        }
        self
    }

    /// Returns whether the slash at the cursor is known to be of protocol version 5 or later.
    fn has_running_digest(&self) -> bool {
        self.last_checkpoint.get_logs().is_some()
            || self.client.chain().genesis_epoch().config().keeps_records
    }

    async fn read_checkpoint(
        &mut self,
        head_index: CheckpointIndex,
    ) -> Result<CertifiedEntries<Slash>> {
        let checkpoint = loop {
            match self.checkpoints.front() {
                Some(next) if next.slash_count > self.cursor => break next.clone(),
                Some(_) => self.last_checkpoint = self.checkpoints.pop_front().expect("not empty"),
                None => {
                    self.skip_to_cursor(head_index).await?;
                    self.fetch_checkpoints().await?;
                }
            }
        };
        let first_sequence = self.last_checkpoint.slash_count;
        let count = (checkpoint.slash_count - first_sequence) as usize;
        let mut slashes = std::mem::take(&mut self.slashes);
        let cursors = first_sequence + slashes.len() as u64..checkpoint.slash_count;
        // A query limits its own copies. Those of concurrent pages would starve each other on a slow link.
        for cursor in cursors.step_by(MAX_PAGE_ITEMS) {
            let pager = self.client.list_slashes(None).with_cursor(cursor);
            slashes.extend(pager.fetch_page().await?.items);
        }
        ensure!(
            slashes.get(..count).map(|slashes| checkpoint.hash_slashes(slashes))
                == Some(checkpoint.slashes_digest),
            "the slashes from sequence {first_sequence} do not match certified checkpoint {}",
            checkpoint.index
        );
        self.slashes = slashes.split_off(count);
        slashes.retain(|slash| slash.sequence >= self.cursor);
        Ok(CertifiedEntries { entries: slashes, checkpoint })
    }

    /// An exponential, then binary, search for the last checkpoint that precedes slash `cursor`.
    async fn skip_to_cursor(&mut self, mut end_index: CheckpointIndex) -> Result<()> {
        let mut step = 1u64;
        while self.last_checkpoint.index + 1 < end_index {
            let last_index = self.last_checkpoint.index;
            let index = last_index.saturating_add(step).min(last_index.midpoint(end_index));
            match self.client.get_certificate(index).await?.checkpoint {
                checkpoint if checkpoint.slash_count <= self.cursor => {
                    self.last_checkpoint = checkpoint
                }
                _ => end_index = index,
            }
            step = step.saturating_mul(16);
        }
        Ok(())
    }

    /// Fetches one page of the successors of `last_checkpoint`, and authenticates it.
    async fn fetch_checkpoints(&mut self) -> Result<()> {
        let (client, first_index) = (&self.client, self.last_checkpoint.index + 1);
        let pager = client.list_checkpoints().with_cursor(first_index.0);
        let page = pager.with_limit(self.checkpoint_page_items).fetch_page().await?;
        let mut checkpoints: Vec<_> = page.items.into_iter().map(|info| info.checkpoint).collect();
        let is_consecutive = checkpoints
            .iter()
            .zip(CheckpointIndex::iter(first_index..))
            .all(|(item, index)| item.index == index);
        let last = checkpoints.pop().filter(|_| is_consecutive);
        let last = last
            .with_context(|| format!("the validator omitted a checkpoint from {first_index} on"))?;
        // The page may end with invented checkpoints, so this error is no `ClientError`.
        let certified =
            client.get_certificate(last.index).await.map_err(|error| anyhow::anyhow!("{error}"))?;
        checkpoints.push(certified.checkpoint);
        // The hash chain, unlike a `CertifiedCheckpoint`, continues across epochs.
        for [checkpoint, successor] in checkpoints.array_windows() {
            ensure!(
                successor.previous_digest == checkpoint.compute_digest(),
                "the validator served false checkpoints: {}",
                VerificationError::BrokenHashChain(checkpoint.index)
            );
        }
        ensure!(
            first_index == 1
                || checkpoints[0].previous_digest == self.last_checkpoint.compute_digest(),
            UnlinkedCheckpoint(first_index)
        );
        self.checkpoints = checkpoints.into();
        self.checkpoint_page_items = MAX_PAGE_ITEMS.min(2 * self.checkpoint_page_items);
        Ok(())
    }
}
