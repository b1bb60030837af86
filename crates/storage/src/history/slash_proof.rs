//! The offline evidence of a slash.

use proofledger_types::Slash;
use proofledger_types::api::SlashProof;

use super::schema::HEADERS;
use super::{History, Result};

/// Keeps a proof at about 16 KiB of JSON.
const MAX_PROOF_SLASHES: u64 = 128;
/// A slash is usually listed one or two checkpoints after its miss.
const MAX_SEARCHED_CHECKPOINTS: usize = 64;

impl History {
    /// Returns the proof of the certified `slash`, or `None` if it exceeds either limit.
    pub fn prove_slash(&self, slash: &Slash) -> Result<Option<SlashProof>> {
        let view = self.begin_read()?;
        let headers = HEADERS.open(&view.transaction)?;
        for row in headers.iter_rows(slash.checkpoint..)?.take(MAX_SEARCHED_CHECKPOINTS) {
            let (index, header) = row?;
            let count = header.slashes.end - header.slashes.start;
            if header.slashes.contains(&slash.sequence) && count <= MAX_PROOF_SLASHES {
                let slashes = view.list_slashes(None, header.slashes.start, count as usize)?.items;
                return Ok(Some(SlashProof { certified: view.prove_checkpoint(index)?, slashes }));
            }
        }
        Ok(None)
    }
}
