//! The unsent packets of one connection, in the order of the transport's priorities.

use std::collections::VecDeque;

use proofledger_validator::SendClass;

use super::Packet;

pub const CHUNK_BYTES: usize = 16 << 10;
/// The share of a message in the headers of its frame, TLS, TCP and IP.
const OVERHEAD_BYTES: usize = 40;
const URGENT: usize = 0;
const FRAGMENTS: usize = 1;
const RESPONSES: usize = 2;

#[derive(Default)]
pub struct SendQueue {
    /// Each packet with its unsent bytes.
    queues: [VecDeque<(Packet, usize)>; 3],
    is_response_next: bool,
}

impl SendQueue {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    /// Leaves out fragments, as the transport does.
    pub fn count_unsent_bytes(&self) -> usize {
        let packets = self.queues[URGENT].iter().chain(&self.queues[RESPONSES]);
        packets.map(|(_, unsent_bytes)| unsent_bytes).sum()
    }

    /// Drops a block that is still queued.
    pub fn push_packet(&mut self, packet: Packet) {
        let is_repeated = |(queued, _): &(Packet, usize)| queued.class == packet.class;
        let index = match packet.class {
            SendClass::Block(_) if self.queues[URGENT].iter().any(is_repeated) => return,
            SendClass::Block(_) | SendClass::Urgent => URGENT,
            SendClass::Fragment => FRAGMENTS,
            SendClass::Response => RESPONSES,
        };
        let unsent_bytes = packet.bytes.len() + OVERHEAD_BYTES;
        self.queues[index].push_back((packet, unsent_bytes));
    }

    /// Returns the size of the next chunk, and the packet that it completes.
    pub fn take_chunk(&mut self) -> Option<(usize, Option<Packet>)> {
        let order = match self.is_response_next {
            true => [URGENT, RESPONSES, FRAGMENTS],
            false => [URGENT, FRAGMENTS, RESPONSES],
        };
        let index = order.into_iter().find(|&index| !self.queues[index].is_empty())?;
        if index != URGENT {
            self.is_response_next = index == FRAGMENTS;
        }
        let (_, unsent_bytes) = self.queues[index].front_mut()?;
        let byte_count = CHUNK_BYTES.min(*unsent_bytes);
        *unsent_bytes -= byte_count;
        let completed = self.queues[index].pop_front_if(|(_, unsent_bytes)| *unsent_bytes == 0);
        Some((byte_count, completed.map(|(packet, _)| packet)))
    }
}
