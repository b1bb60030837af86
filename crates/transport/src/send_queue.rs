//! The unsent frames of one connection, and the order in which their bytes are sent.

use std::collections::{BTreeSet, VecDeque};
use std::io;

use proofledger_types::Digest;

use crate::frame::{Frame, HEADER_BYTES, Priority, SegmentHeader};

/// A connection with more unsent bytes of fragments, or of other frames, is closed. The peer
/// catches up after it reconnects.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The memory that a queued frame takes beside its bytes.
const FRAME_OVERHEAD_BYTES: usize = 160;
/// An empty queue shrinks to this many entries.
const RETAINED_FRAME_COUNT: usize = 64;
/// A chunk with its header fills one TLS record.
const CHUNK_BYTES: usize = (16 << 10) - HEADER_BYTES;
/// Queued fragments of up to this size are no backlog, and share one write. Their congestion window
/// limits how long they delay what follows.
const MAX_WHOLE_FRAGMENT_BYTES: usize = 64 << 10;
/// The most urgent bytes in one write.
const MAX_URGENT_BYTES: usize = 64 << 10;

/// The frames of one priority.
#[derive(Default)]
struct FrameQueue {
    frames: VecDeque<Frame>,
    /// The bytes of the first frame that were already taken.
    first_offset: usize,
    /// The size of all frames, including the taken bytes of the first.
    byte_count: usize,
}

impl FrameQueue {
    fn count_unsent_bytes(&self) -> usize {
        self.byte_count - self.first_offset + self.frames.len() * FRAME_OVERHEAD_BYTES
    }

    /// Returns the next bytes of the first frame, up to `max_bytes`.
    fn peek_bytes(&self, max_bytes: usize) -> Option<&[u8]> {
        let unsent = &self.frames.front()?.bytes[self.first_offset..];
        Some(&unsent[..unsent.len().min(max_bytes)])
    }

    fn consume_bytes(&mut self, byte_count: usize, keys: &mut BTreeSet<Digest>) {
        self.first_offset += byte_count;
        let Some(frame) = self.frames.pop_front_if(|frame| frame.bytes.len() == self.first_offset)
        else {
            return;
        };
        self.byte_count -= std::mem::take(&mut self.first_offset);
        if let Some(key) = frame.key {
            keys.remove(&key);
        }
        if self.frames.is_empty() {
            self.frames.shrink_to(RETAINED_FRAME_COUNT);
        }
    }
}

#[derive(Default)]
pub(crate) struct SendQueue {
    /// Indexed by [`Priority`].
    queues: [FrameQueue; 3],
    keys: BTreeSet<Digest>,
    /// Whether the next chunk is a response's, if both bulk queues have one.
    is_response_next: bool,
}

impl SendQueue {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(|queue| queue.frames.is_empty())
    }

    /// Leaves out fragments, whose bytes all connections share and which have their own windows.
    pub fn count_unsent_bytes(&self) -> usize {
        let [urgent, _, responses] = &self.queues;
        urgent.count_unsent_bytes() + responses.count_unsent_bytes()
    }

    pub fn push_frame(&mut self, frame: Frame) -> io::Result<()> {
        if frame.key.is_some_and(|key| !self.keys.insert(key)) {
            return Ok(());
        }
        let unsent_bytes = match frame.priority {
            Priority::Fragment => self.queues[Priority::Fragment as usize].count_unsent_bytes(),
            Priority::Urgent | Priority::Response => self.count_unsent_bytes(),
        };
        if unsent_bytes + frame.bytes.len() > MAX_QUEUED_BYTES {
            return Err(io::Error::other(format!("over {MAX_QUEUED_BYTES} bytes are unsent")));
        }
        let queue = &mut self.queues[frame.priority as usize];
        queue.byte_count += frame.bytes.len();
        queue.frames.push_back(frame);
        Ok(())
    }

    /// Replaces `batch` with the bytes of the next write: urgent frames, and then a few fragments
    /// or about one chunk of bulk frames. Nothing can overtake the bytes of a batch.
    pub fn take_batch(&mut self, batch: &mut Vec<u8>) {
        batch.clear();
        let urgent = &mut self.queues[Priority::Urgent as usize];
        while let Some(bytes) = urgent.peek_bytes(MAX_URGENT_BYTES - batch.len()) {
            if bytes.is_empty() {
                return;
            }
            batch.extend_from_slice(bytes);
            urgent.consume_bytes(bytes.len(), &mut self.keys);
        }
        let [_, fragments, responses] = &self.queues;
        let has_backlog =
            !responses.frames.is_empty() || fragments.byte_count > MAX_WHOLE_FRAGMENT_BYTES;
        let end = if has_backlog { batch.len() + CHUNK_BYTES } else { usize::MAX };
        while batch.len() < end && (self.append_chunk(batch) || self.append_chunk(batch)) {}
    }

    /// Returns whether the bulk queue whose turn it is had a chunk.
    fn append_chunk(&mut self, batch: &mut Vec<u8>) -> bool {
        let priority = if self.is_response_next { Priority::Response } else { Priority::Fragment };
        self.is_response_next = !self.is_response_next;
        let queue = &mut self.queues[priority as usize];
        let Some(chunk) = queue.peek_bytes(CHUNK_BYTES) else { return false };
        SegmentHeader::new(priority, chunk.len()).append_to(batch);
        batch.extend_from_slice(chunk);
        queue.consume_bytes(chunk.len(), &mut self.keys);
        true
    }
}

#[test]
fn fragments_share_one_write_unless_they_are_a_backlog() {
    for (priority, frame_count, expected_write_count) in
        [(Priority::Fragment, 3, 1), (Priority::Fragment, 6, 3), (Priority::Response, 3, 3)]
    {
        let (mut queue, mut batch, mut write_count) = (SendQueue::default(), Vec::new(), 0);
        let frame = Frame::new(&[0; CHUNK_BYTES - HEADER_BYTES]).with_priority(priority);
        (0..frame_count).for_each(|_| queue.push_frame(frame.clone()).unwrap());
        while !queue.is_empty() {
            queue.take_batch(&mut batch);
            write_count += 1;
        }
        assert_eq!(write_count, expected_write_count, "{frame_count} frames of {priority:?}");
    }
}
