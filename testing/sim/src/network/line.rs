//! One direction of a validator's access link.

use std::collections::VecDeque;

use proofledger_types::ValidatorId;

use super::{ConnectionId, Packet};

/// A chunk is served in slices, so that a change of the rate applies to it within this fraction of
/// a second.
const SLICES_PER_SECOND: u64 = 20;

/// The bytes that a link carries in one piece.
pub struct Chunk {
    pub from: ValidatorId,
    pub to: ValidatorId,
    pub connection: ConnectionId,
    pub byte_count: usize,
    /// The packet that this chunk completes.
    pub packet: Option<Packet>,
}

#[derive(Default)]
pub struct Line {
    /// Each chunk with the bytes that no slice has had.
    chunks: VecDeque<(Chunk, usize)>,
    /// A slice is being served.
    pub is_busy: bool,
}

impl Line {
    pub fn push_chunk(&mut self, chunk: Chunk) {
        let byte_count = chunk.byte_count;
        self.chunks.push_back((chunk, byte_count));
    }

    /// Returns the size of the next slice, if there is one.
    pub fn start_slice(&mut self, bytes_per_second: Option<u64>) -> Option<usize> {
        self.is_busy = !self.chunks.is_empty();
        let (_, remaining_bytes) = self.chunks.front_mut()?;
        let max_bytes = bytes_per_second.map(|rate| rate.div_ceil(SLICES_PER_SECOND) as usize);
        let byte_count = max_bytes.unwrap_or(usize::MAX).min(*remaining_bytes);
        *remaining_bytes -= byte_count;
        Some(byte_count)
    }

    /// Returns the chunk that the last slice has completed.
    pub fn pop_completed(&mut self) -> Option<Chunk> {
        self.chunks
            .pop_front_if(|(_, remaining_bytes)| *remaining_bytes == 0)
            .map(|(chunk, _)| chunk)
    }
}
