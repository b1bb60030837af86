//! Reads slashes without trusting the validator that serves them.
//!
//! Each checkpoint holds the count of all slashes so far and the digest of its new ones, so one
//! certificate authenticates the slashes of a whole page of checkpoints.

use std::collections::VecDeque;

use anyhow::{Context, Result, ensure};
use proofledger_client::Client;
use proofledger_types::{
    CertifiedCheckpoint, Checkpoint, CheckpointIndex, Slash, ValidatorIndex, hash_slashes,
};

pub struct CertifiedSlashReader {
    client: Client,
    /// The sequence number of the first slash to return.
    cursor: u64,
    /// The last checkpoint whose slashes have been read. The default stands for genesis.
    last_checkpoint: Checkpoint,
    /// Authenticated successors of `last_checkpoint`.
    checkpoints: VecDeque<Checkpoint>,
    /// Unchecked slashes, from sequence number `last_checkpoint.slash_count`.
    slashes: Vec<Slash>,
}

impl CertifiedSlashReader {
    pub async fn open(client: &Client, cursor: u64) -> Result<Self> {
        // A binary search for the last checkpoint that precedes slash `cursor`.
        let mut last_checkpoint = Checkpoint::default();
        let mut end_index = client.get_latest_certificate().await?.checkpoint.index + 1;
        while last_checkpoint.index + 1 < end_index {
            let index = last_checkpoint.index.midpoint(end_index);
            match client.get_certificate(index).await?.checkpoint {
                checkpoint if checkpoint.slash_count <= cursor => last_checkpoint = checkpoint,
                _ => end_index = index,
            }
        }
        Ok(Self {
            client: client.clone(),
            cursor,
            last_checkpoint,
            checkpoints: [].into(),
            slashes: Vec::new(),
        })
    }

    /// Keeps one validator from stalling the reader with false or empty pages.
    pub fn choose_random_validator(&mut self) {
        let index = rand::random_range(0..self.client.chain().committee().size());
        self.client = self.client.with_first_choice(ValidatorIndex(index as u16));
    }

    /// Returns the slashes of the next checkpoint, or `None` if it is not certified yet. It may be
    /// called again after an error.
    pub async fn read_slashes(&mut self) -> Result<Option<Vec<Slash>>> {
        if self.checkpoints.is_empty() {
            let first_index = self.last_checkpoint.index + 1;
            self.checkpoints = fetch_checkpoints(&self.client, first_index).await?.into();
        }
        let Some(checkpoint) = self.checkpoints.front().cloned() else { return Ok(None) };
        let first_sequence = self.last_checkpoint.slash_count;
        let count = (checkpoint.slash_count - first_sequence) as usize;
        let mut slashes = std::mem::take(&mut self.slashes);
        while slashes.len() < count {
            let cursor = first_sequence + slashes.len() as u64;
            let page = self.client.list_slashes(None).with_cursor(cursor).fetch_page().await?;
            ensure!(!page.items.is_empty(), "the validator omitted the certified slash {cursor}");
            slashes.extend(page.items);
        }
        ensure!(
            hash_slashes(&slashes[..count]) == checkpoint.slashes_digest,
            "the slashes from sequence {first_sequence} do not match certified checkpoint {}",
            checkpoint.index
        );
        self.slashes = slashes.split_off(count);
        self.checkpoints.pop_front();
        self.last_checkpoint = checkpoint;
        slashes.retain(|slash| slash.sequence >= self.cursor);
        Ok(Some(slashes))
    }
}

/// Returns one page of authenticated checkpoints.
async fn fetch_checkpoints(
    client: &Client,
    first_index: CheckpointIndex,
) -> Result<Vec<Checkpoint>> {
    let pager = client.list_checkpoints().with_cursor(first_index);
    let mut checkpoints: Vec<_> =
        pager.fetch_page().await?.items.into_iter().map(|info| info.checkpoint).collect();
    let Some(last) = checkpoints.pop() else { return Ok(checkpoints) };
    let CertifiedCheckpoint { checkpoint, successors, certificate } =
        client.get_certificate(last.index).await?;
    checkpoints.push(checkpoint);
    let checkpoint = checkpoints[0].clone();
    ensure!(checkpoint.index == first_index, "the validator omitted checkpoint {first_index}");
    let successors = [&checkpoints[1..], &successors].concat();
    CertifiedCheckpoint { checkpoint, successors, certificate }
        .verify(client.chain())
        .context("the validator served false checkpoints")?;
    Ok(checkpoints)
}
