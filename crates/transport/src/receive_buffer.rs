//! Reassembles the messages of one connection.

use std::io::{self, ErrorKind};

use crate::frame::{HEADER_BYTES, Priority, take_segment};
use crate::instance::{HELLO_BYTES, Hello};

/// A buffer shrinks to this size after a large message.
const RETAINED_BUFFER_BYTES: usize = 256 << 10;
const MAX_FRAGMENT_MESSAGE_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct ReceiveBuffer {
    segments: Vec<u8>,
    /// The received chunks of an incomplete message of each bulk priority.
    partial_fragment: Vec<u8>,
    partial_response: Vec<u8>,
}

impl ReceiveBuffer {
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.segments.extend_from_slice(bytes);
    }

    pub fn count_bytes(&self) -> usize {
        self.segments.len() + self.partial_fragment.len() + self.partial_response.len()
    }

    /// Returns the first message, once it is complete.
    pub fn take_hello(&mut self) -> io::Result<Option<Hello>> {
        let Some((_, message)) = take_segment(&mut self.segments.as_slice(), HELLO_BYTES)? else {
            return Ok(None);
        };
        let hello = Hello::from_bytes(message)?;
        self.segments.drain(..HEADER_BYTES + HELLO_BYTES);
        Ok(Some(hello))
    }

    /// Passes each complete message, including heartbeats, to `deliver`.
    pub fn drain_messages(
        &mut self,
        max_bytes: usize,
        mut deliver: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        let mut unread = self.segments.as_slice();
        while let Some((priority, bytes)) = take_segment(&mut unread, max_bytes)? {
            match priority {
                Priority::Urgent => deliver(bytes),
                Priority::Fragment => {
                    let max_bytes = max_bytes.min(MAX_FRAGMENT_MESSAGE_BYTES);
                    add_chunk(&mut self.partial_fragment, bytes, max_bytes, &mut deliver)?;
                }
                Priority::Response => {
                    add_chunk(&mut self.partial_response, bytes, max_bytes, &mut deliver)?;
                }
            }
        }
        self.segments.drain(..self.segments.len() - unread.len());
        if self.segments.is_empty() {
            self.segments.shrink_to(RETAINED_BUFFER_BYTES);
        }
        Ok(())
    }
}

/// Delivers the message that `chunk` completes. A message that fits in one chunk is not copied.
fn add_chunk(
    partial: &mut Vec<u8>,
    chunk: &[u8],
    max_bytes: usize,
    deliver: &mut impl FnMut(&[u8]),
) -> io::Result<()> {
    let is_first = partial.is_empty();
    if !is_first {
        partial.extend_from_slice(chunk);
    }
    let mut unread = if is_first { chunk } else { partial.as_slice() };
    match take_segment(&mut unread, max_bytes)? {
        Some((Priority::Urgent, message)) if unread.is_empty() => {
            deliver(message);
            partial.clear();
            partial.shrink_to(RETAINED_BUFFER_BYTES);
        }
        Some(_) => {
            let cause = "the chunks of a bulk frame do not hold exactly one message";
            return Err(io::Error::new(ErrorKind::InvalidData, cause));
        }
        None if is_first => partial.extend_from_slice(chunk),
        None => {}
    }
    Ok(())
}
