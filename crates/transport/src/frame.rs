//! The framing of messages.
//!
//! A connection carries segments, each a [`SegmentHeader`] and its bytes. An urgent message is one
//! segment. Each bulk priority is a separate sequence of such segments, which is cut into chunks
//! so that other messages can overtake it.

use std::io::{self, ErrorKind};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use proofledger_types::{Digest, decode};

pub(crate) const HEADER_BYTES: usize = 4;
const MAX_SEGMENT_BYTES: usize = (1 << 24) - 1;

/// Selects a send queue. Messages arrive in order only within one priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Priority {
    /// Sent before all bulk frames: blocks, acknowledgements and requests.
    Urgent,
    /// Bulk: the sender's own fragments, each of at most 1 MiB.
    Fragment,
    /// Bulk: answers to requests. Their chunks alternate with those of fragments.
    Response,
}

/// An urgent segment's header equals the little-endian `u32` length that older releases use.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentHeader {
    length: [u8; 3],
    priority: Priority,
}

impl SegmentHeader {
    pub fn new(priority: Priority, length: usize) -> Self {
        let [length @ .., 0] = (length as u32).to_le_bytes() else {
            panic!("a message has {length} bytes, but a segment holds less than 16 MiB");
        };
        Self { length, priority }
    }

    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        self.serialize(bytes).expect("a vector accepts every write");
    }
}

/// Removes the first segment from `bytes`, or returns `None` if it is incomplete.
pub(crate) fn take_segment<'a>(
    bytes: &mut &'a [u8],
    max_bytes: usize,
) -> io::Result<Option<(Priority, &'a [u8])>> {
    let Some((header, rest)) = bytes.split_at_checked(HEADER_BYTES) else { return Ok(None) };
    let SegmentHeader { length: [low, middle, high], priority } =
        decode(header).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
    let length = u32::from_le_bytes([low, middle, high, 0]) as usize;
    if length > max_bytes {
        let cause = format!("a message has {length} bytes, the limit is {max_bytes}");
        return Err(io::Error::new(ErrorKind::InvalidData, cause));
    }
    let Some((segment, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    *bytes = rest;
    Ok(Some((priority, segment)))
}

/// An encoded message, urgent by default. Clones share the bytes. Sending one of 16 MiB or more
/// closes the connection.
#[derive(Clone, Debug)]
pub struct Frame {
    pub(crate) bytes: Bytes,
    pub(crate) priority: Priority,
    pub(crate) key: Option<Digest>,
}

impl Frame {
    /// An empty `message` is a heartbeat, which the receiver does not deliver.
    pub fn new(message: &[u8]) -> Self {
        Self::build(message.len(), |bytes| bytes.extend_from_slice(message))
    }

    /// Encodes `message` directly into the frame.
    pub fn from_value(message: &impl BorshSerialize) -> Self {
        let length = borsh::object_length(message).expect("collection lengths fit in 32 bits");
        Self::build(length, |bytes| message.serialize(bytes).expect("a vector accepts every write"))
    }

    fn build(length: usize, append_message: impl FnOnce(&mut Vec<u8>)) -> Self {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + length);
        SegmentHeader::new(Priority::Urgent, length.min(MAX_SEGMENT_BYTES)).append_to(&mut bytes);
        append_message(&mut bytes);
        Self { bytes: bytes.into(), priority: Priority::Urgent, key: None }
    }

    pub(crate) fn check_length(&self) -> io::Result<()> {
        match self.bytes.len() - HEADER_BYTES {
            ..=MAX_SEGMENT_BYTES => Ok(()),
            length => Err(io::Error::other(format!(
                "an own message has {length} bytes, but a segment holds {MAX_SEGMENT_BYTES}"
            ))),
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn with_priority(self, priority: Priority) -> Self {
        Self { priority, ..self }
    }

    /// A frame is not queued for a peer whose queue still has one with the same `key`.
    pub fn with_key(self, key: Digest) -> Self {
        Self { key: Some(key), ..self }
    }
}
