//! Moves packets from their send queues through the sender's uplink and the recipient's downlink.

use std::time::Duration;

use proofledger_types::ValidatorIndex;
use proofledger_validator::SendClass;
use rand::RngExt;

use super::{Event, Simulation};
use crate::network::{Chunk, Packet};
use crate::time::{compute_service_time, draw_delay};

impl Simulation<'_> {
    pub(super) fn transmit_packet(&mut self, packet: Packet) {
        let (from, to) = (packet.from.validator, packet.to);
        self.network.get_link(from, to).queue.push_packet(packet);
        self.resume_link(from, to);
    }

    /// Cuts or heals one direction. Healing sends the queued packets, or loses them with the
    /// connection.
    pub(super) fn set_link_cut(&mut self, from: ValidatorIndex, to: ValidatorIndex, is_cut: bool) {
        let link = self.network.get_link(from, to);
        if std::mem::replace(&mut link.is_cut, is_cut) && !is_cut {
            match self.random.random() {
                true => link.connection = None,
                false => self.resume_link(from, to),
            }
        }
    }

    fn resume_link(&mut self, from: ValidatorIndex, to: ValidatorIndex) {
        let interface = self.network.get_interface(from);
        if !interface.waiting_peers.contains(&to) {
            interface.waiting_peers.push_back(to);
        }
        if !interface.is_sending {
            self.send_chunks(from);
        }
    }

    /// Sends until a chunk occupies the uplink of `from`. Its connections take turns.
    pub(super) fn send_chunks(&mut self, from: ValidatorIndex) {
        self.network.get_interface(from).is_sending = false;
        while let Some(to) = self.network.get_interface(from).waiting_peers.pop_front() {
            let link = self.network.get_link(from, to);
            let is_usable = link.connection.is_some() && !link.is_cut;
            let Some(chunk) = is_usable.then(|| link.queue.take_chunk()).flatten() else {
                continue;
            };
            if !link.queue.is_empty() {
                self.network.get_interface(from).waiting_peers.push_back(to);
            }
            let duration = compute_service_time(chunk.byte_count, self.get_link_rate(from));
            self.propagate_chunk(from, to, chunk, self.now + duration);
            if !duration.is_zero() {
                self.network.get_interface(from).is_sending = true;
                return self.events.push(self.now + duration, Event::UplinkFree(from));
            }
        }
    }

    fn propagate_chunk(
        &mut self,
        from: ValidatorIndex,
        to: ValidatorIndex,
        chunk: Chunk,
        departure: Duration,
    ) {
        if let Some(packet) = &chunk.packet {
            self.record_queueing(packet, packet.sent_at, departure);
            // The sequencer answers the next request only when the queue has room.
            if packet.class == SendClass::Response {
                self.schedule_wake(packet.from, departure);
            }
        }
        let half_fault_delay = self.get_host(from).impairments.send_delay / 2;
        let delay = half_fault_delay
            + draw_delay(&mut self.random, self.schedule.delays.jitter + half_fault_delay);
        let arrival = self.network.get_link(from, to).reserve_arrival(departure + delay);
        self.events.push(arrival, Event::Arrive(to, chunk));
    }

    /// The downlink is one queue without priorities.
    pub(super) fn receive_chunk(&mut self, to: ValidatorIndex, chunk: Chunk) {
        let duration = compute_service_time(chunk.byte_count, self.get_link_rate(to));
        let free_at = &mut self.network.get_interface(to).downlink_free_at;
        let is_immediate = duration.is_zero() && *free_at < self.now;
        if !is_immediate {
            *free_at = self.now.max(*free_at) + duration;
        }
        match (chunk.packet, *free_at) {
            (None, _) => {}
            (Some(packet), _) if is_immediate => self.deliver_packet(packet),
            (Some(packet), free_at) => {
                self.record_queueing(&packet, self.now, free_at);
                self.events.push(free_at, Event::Deliver(packet));
            }
        }
    }

    fn get_link_rate(&mut self, validator: ValidatorIndex) -> Option<u64> {
        let limited_rate = self.get_host(validator).impairments.link_bytes_per_second;
        limited_rate.or(self.schedule.capacity.link_bytes_per_second)
    }

    /// A block that waits long for a finite link can miss its votes.
    fn record_queueing(&mut self, packet: &Packet, start: Duration, end: Duration) {
        let is_late = 4 * (end - start) > self.schedule.delays.compute_block_delay();
        let rate = self.get_link_rate(packet.from.validator).or(self.get_link_rate(packet.to));
        if is_late && packet.is_proposal && rate.is_some() {
            let congested_until = end + self.schedule.parameters.min_round_interval();
            self.network.congested_until = congested_until.max(self.network.congested_until);
        }
    }
}
