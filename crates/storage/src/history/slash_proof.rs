//! The offline evidence of a slash.

use proofledger_types::api::{SlashLeaf, SlashProof};
use proofledger_types::{LogProof, LogSegment, Slash};

use super::schema::*;
use super::{History, Result};

/// Keeps a proof without a slash tree at about 16 KiB of JSON.
const MAX_PROOF_SLASHES: u64 = 128;
/// A slash is usually listed one or two checkpoints after its miss.
const MAX_SEARCHED_CHECKPOINTS: usize = 64;

impl History {
    /// Returns the proof of the certified `slash`. Only one of protocol version 1 can have none.
    pub fn prove_slash(&self, slash: &Slash) -> Result<Option<SlashProof>> {
        if slash.time_ms.is_none() {
            return self.prove_slash_list(slash);
        }
        let LogProof { mut segments, certified, .. } =
            self.begin_read()?.prove_entries(slash.sequence..slash.sequence + 1)?;
        let LogSegment { entries, index, path } = segments.swap_remove(0);
        Ok(Some(SlashProof { certified, slashes: entries, leaf: Some(SlashLeaf { index, path }) }))
    }

    /// Returns all slashes of the checkpoint that lists `slash`, or `None` beyond either limit.
    fn prove_slash_list(&self, slash: &Slash) -> Result<Option<SlashProof>> {
        let view = self.begin_read()?;
        let headers = HEADERS.open(&view.transaction)?;
        for row in headers.iter_rows(slash.checkpoint..)?.take(MAX_SEARCHED_CHECKPOINTS) {
            let (index, header) = row?;
            let count = header.slashes.end - header.slashes.start;
            if header.slashes.contains(&slash.sequence) && count <= MAX_PROOF_SLASHES {
                let slashes = view.read_entries(header.slashes)?;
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
