//! Moves packets from their send queues through the sender's uplink and the recipient's downlink.

use proofledger_types::ValidatorId;
use proofledger_validator::SendClass;
use rand::RngExt;

use super::{Event, Simulation};
use crate::Counter;
use crate::network::{CHUNK_BYTES, Chunk, Packet};
use crate::time::{compute_service_time, draw_delay};

impl Simulation<'_> {
    pub(super) fn transmit_packet(&mut self, packet: Packet) {
        let (from, to) = (packet.from.validator, packet.to);
        self.network.get_link(from, to).queue.push_packet(packet);
        self.resume_link(from, to);
    }

    /// Cuts or heals one direction. Healing sends the queued packets, or loses them with the
    /// connection.
    pub(super) fn set_link_cut(&mut self, from: ValidatorId, to: ValidatorId, is_cut: bool) {
        let link = self.network.get_link(from, to);
        if std::mem::replace(&mut link.is_cut, is_cut) && !is_cut {
            match self.random.random() {
                true => link.connection = None,
                false => self.resume_link(from, to),
            }
        }
    }

    fn resume_link(&mut self, from: ValidatorId, to: ValidatorId) {
        if self.network.get_link(from, to).queue.is_empty() {
            return;
        }
        let interface = self.network.get_interface(from);
        if !interface.waiting_peers.contains(&to) {
            interface.waiting_peers.push_back(to);
        }
        if !interface.uplink.is_busy {
            self.serve_uplink(from);
        }
    }

    /// Sends until a chunk occupies the uplink of `from`. Its connections take turns.
    pub(super) fn serve_uplink(&mut self, from: ValidatorId) {
        let rate = self.get_link_rate(from);
        loop {
            let uplink = &mut self.network.get_interface(from).uplink;
            if let Some(chunk) = uplink.pop_completed() {
                self.propagate_chunk(chunk);
            } else if let Some(byte_count) = uplink.start_slice(rate) {
                if rate.is_some() {
                    let time = self.now + compute_service_time(byte_count, rate);
                    return self.events.push(time, Event::ServeUplink(from));
                }
            } else if let Some(to) = self.network.get_interface(from).waiting_peers.pop_front() {
                self.take_chunk(from, to);
            } else {
                return;
            }
        }
    }

    /// Like BBR, a connection keeps little more in flight than the recipient's link takes in one
    /// latency. The rest stays in its send queue, where blocks overtake it.
    fn take_chunk(&mut self, from: ValidatorId, to: ValidatorId) {
        let delay = self.schedule.delays.latency + self.schedule.delays.jitter;
        let window = self.get_link_rate(to).map(|rate| rate * delay.as_millis() as u64 / 1000);
        let link = self.network.get_link(from, to);
        let is_full = window.is_some_and(|bytes| link.flight_bytes >= bytes as usize + CHUNK_BYTES);
        if let Some(connection) = link.connection.filter(|_| !link.is_cut && !is_full)
            && let Some((byte_count, packet)) = link.queue.take_chunk()
        {
            link.flight_bytes += byte_count;
            let has_more = !link.queue.is_empty();
            let interface = self.network.get_interface(from);
            interface.waiting_peers.extend(has_more.then_some(to));
            interface.uplink.push_chunk(Chunk { from, to, connection, byte_count, packet });
        }
    }

    fn propagate_chunk(&mut self, chunk: Chunk) {
        if let Some(packet) = &chunk.packet {
            self.record_queueing(packet);
            // The sequencer answers the next request only when the queue has room.
            if packet.class == SendClass::Response {
                self.checker.report.counters.add(Counter::AnswerBytes, packet.bytes.len() as u64);
                self.schedule_wake(packet.from, self.now);
            }
        }
        let half_fault_delay = self.get_host(chunk.from).impairments.send_delay / 2;
        let delay = half_fault_delay
            + draw_delay(&mut self.random, self.schedule.delays.jitter + half_fault_delay);
        let arrival = self.network.get_link(chunk.from, chunk.to).reserve_arrival(self.now + delay);
        self.events.push(arrival, Event::Arrive(chunk));
    }

    pub(super) fn receive_chunk(&mut self, mut chunk: Chunk) {
        chunk.packet.iter_mut().for_each(|packet| packet.queued_at = self.now);
        let (to, downlink) = (chunk.to, &mut self.network.get_interface(chunk.to).downlink);
        downlink.push_chunk(chunk);
        if !downlink.is_busy {
            self.serve_downlink(to);
        }
    }

    /// The downlink is one queue without priorities.
    pub(super) fn serve_downlink(&mut self, to: ValidatorId) {
        let rate = self.get_link_rate(to);
        loop {
            let downlink = &mut self.network.get_interface(to).downlink;
            if let Some(chunk) = downlink.pop_completed() {
                self.complete_chunk(chunk);
            } else if let Some(byte_count) = downlink.start_slice(rate) {
                if rate.is_some() {
                    let time = self.now + compute_service_time(byte_count, rate);
                    return self.events.push(time, Event::ServeDownlink(to));
                }
            } else {
                return;
            }
        }
    }

    fn complete_chunk(&mut self, Chunk { from, to, connection, byte_count, packet }: Chunk) {
        let link = self.network.get_link(from, to);
        if link.connection == Some(connection) {
            link.flight_bytes -= byte_count;
            self.resume_link(from, to);
        }
        if let Some(packet) = packet {
            self.record_queueing(&packet);
            self.deliver_packet(packet);
        }
    }

    fn get_link_rate(&mut self, validator: ValidatorId) -> Option<u64> {
        let limited_rate = self.get_host(validator).impairments.link_bytes_per_second;
        limited_rate.or(self.schedule.capacity.link_bytes_per_second)
    }

    /// A block that waits long for a finite link can miss its votes.
    fn record_queueing(&mut self, packet: &Packet) {
        let is_late =
            4 * (self.now - packet.queued_at) > self.schedule.delays.compute_block_delay();
        let rate = self.get_link_rate(packet.from.validator).or(self.get_link_rate(packet.to));
        if is_late && packet.is_proposal && rate.is_some() {
            self.network.congested_until = self.now + self.schedule.parameters.min_round_interval();
        }
    }
}
