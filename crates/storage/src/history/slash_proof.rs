//! The offline evidence of a slash.

use proofledger_types::api::{SlashLeaf, SlashProof};
use proofledger_types::{CheckpointRecord, SLASHES_PER_LEAF, Slash, build_slash_tree};

use super::schema::*;
use super::{History, HistoryWriter, Result};

const SLASHES_PER_GROUP: usize = SLASHES_PER_LEAF * CHUNKS_PER_GROUP;
/// Keeps a proof without a slash tree at about 16 KiB of JSON.
const MAX_PROOF_SLASHES: u64 = 128;
/// A slash is usually listed one or two checkpoints after its miss.
const MAX_SEARCHED_CHECKPOINTS: usize = 64;

impl HistoryWriter<'_> {
    pub(super) fn insert_slash_paths(&self, record: &CheckpointRecord) -> Result<()> {
        if !record.checkpoint.has_slash_tree() {
            return Ok(());
        }
        let (mut paths, tree) =
            (SLASH_PATHS.open_mut(&self.transaction)?, build_slash_tree(&record.slashes));
        for (group_index, group) in record.slashes.chunks(SLASHES_PER_GROUP).enumerate() {
            let row = (record.checkpoint.index, get_group_path(&tree, group_index));
            paths.insert_row(group[group.len() - 1].sequence, &row)?;
        }
        Ok(())
    }
}

impl History {
    /// Returns the proof of the certified `slash`. Only one of protocol version 1 can have none.
    pub fn prove_slash(&self, slash: &Slash) -> Result<Option<SlashProof>> {
        if slash.time_ms.is_none() {
            return self.prove_slash_list(slash);
        }
        let view = self.begin_read()?;
        let (last, (index, group_path)) =
            SLASH_PATHS.open(&view.transaction)?.get_next_row(slash.sequence)?;
        let offset = (slash.sequence
            - HEADERS.open(&view.transaction)?.get_value(index)?.slashes.start)
            as usize;
        let first = slash.sequence - (offset % SLASHES_PER_GROUP) as u64;
        let group = view.list_slashes(None, first, (last + 1 - first) as usize)?.items;
        let leaf_index = offset / SLASHES_PER_LEAF;
        let path = join_paths(&build_slash_tree(&group), leaf_index, group_path);
        let slashes = group.chunks(SLASHES_PER_LEAF).nth(leaf_index % CHUNKS_PER_GROUP);
        Ok(Some(SlashProof {
            certified: view.prove_checkpoint(index)?,
            slashes: slashes.ok_or_else(|| SLASH_PATHS.report_corruption(last))?.to_vec(),
            leaf: Some(SlashLeaf { index: leaf_index as u32, path }),
        }))
    }

    /// Returns all slashes of the checkpoint that lists `slash`, or `None` beyond either limit.
    fn prove_slash_list(&self, slash: &Slash) -> Result<Option<SlashProof>> {
        let view = self.begin_read()?;
        let headers = HEADERS.open(&view.transaction)?;
        for row in headers.iter_rows(slash.checkpoint..)?.take(MAX_SEARCHED_CHECKPOINTS) {
            let (index, header) = row?;
            let count = header.slashes.end - header.slashes.start;
            if header.slashes.contains(&slash.sequence) && count <= MAX_PROOF_SLASHES {
                let slashes = view.list_slashes(None, header.slashes.start, count as usize)?.items;
                return Ok(Some(SlashProof {
                    certified: view.prove_checkpoint(index)?,
                    slashes,
                    leaf: None,
                }));
            }
        }
        Ok(None)
    }
}
