//! Connections with latency and send queues, and the partitions that block them.

mod line;
mod send_queue;

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use proofledger_types::ValidatorId;
use proofledger_validator::SendClass;

use crate::time::draw_delay;
use crate::{Random, Schedule};
pub use line::Chunk;
use line::Line;
pub use send_queue::CHUNK_BYTES;
use send_queue::SendQueue;

/// One running copy of a validator. Only `Attack::Fork` creates a second one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostId {
    pub validator: ValidatorId,
    pub is_fork: bool,
}

impl HostId {
    pub fn list_instances(validator: ValidatorId) -> [Self; 2] {
        [false, true].map(|is_fork| Self { validator, is_fork })
    }

    pub fn to_usize(self) -> usize {
        2 * self.validator.to_usize() + usize::from(self.is_fork)
    }
}

impl From<ValidatorId> for HostId {
    fn from(validator: ValidatorId) -> Self {
        Self { validator, is_fork: false }
    }
}

pub type ConnectionId = u64;

/// An encoded message in flight.
pub struct Packet {
    pub from: HostId,
    pub to: ValidatorId,
    pub connection: ConnectionId,
    pub bytes: Rc<[u8]>,
    pub class: SendClass,
    pub is_proposal: bool,
    /// When it entered its send queue or, later, the downlink.
    pub queued_at: Duration,
}

/// One validator's end of its connection to a peer.
#[derive(Default)]
pub struct Link {
    /// The two ends differ while only one has noticed that the connection ended.
    pub connection: Option<ConnectionId>,
    pub is_cut: bool,
    pub queue: SendQueue,
    /// The bytes that have left `queue` and have not passed the downlink.
    pub flight_bytes: usize,
    latency: Duration,
    last_arrival: Duration,
}

impl Link {
    /// Returns when a chunk that leaves at `departure` arrives. Chunks never overtake.
    pub fn reserve_arrival(&mut self, departure: Duration) -> Duration {
        self.last_arrival = self.last_arrival.max(departure + self.latency);
        self.last_arrival
    }
}

/// The access link of one validator, which all its connections share.
#[derive(Default)]
pub struct Interface {
    /// The peers with queued packets, in the order of their next chunks.
    pub waiting_peers: VecDeque<ValidatorId>,
    pub uplink: Line,
    pub downlink: Line,
}

pub struct Network {
    interfaces: Vec<Interface>,
    /// Until when a block that waited in a queue can split votes.
    pub congested_until: Duration,
    links: Vec<Vec<Link>>,
    connection_count: ConnectionId,
}

impl Network {
    pub fn new(schedule: &Schedule, random: &mut Random) -> Self {
        let (validator_count, regions) = (schedule.stakes.len(), &schedule.round_trips_ms);
        let mut draw_link = |from: usize, to: usize| {
            let latency = match regions.len() {
                0 => draw_delay(random, schedule.delays.latency),
                count => Duration::from_millis(regions[from % count][to % count]) / 2,
            };
            Link { latency, ..Link::default() }
        };
        let draw_row = |from| (0..validator_count).map(|to| draw_link(from, to)).collect();
        Self {
            interfaces: (0..validator_count).map(|_| Interface::default()).collect(),
            congested_until: Duration::ZERO,
            links: (0..validator_count).map(draw_row).collect(),
            connection_count: 0,
        }
    }

    pub fn get_interface(&mut self, validator: ValidatorId) -> &mut Interface {
        &mut self.interfaces[validator.to_usize()]
    }

    pub fn count_unsent_bytes(&self, from: ValidatorId, to: ValidatorId) -> usize {
        let link = &self.links[from.to_usize()][to.to_usize()];
        link.connection.map_or(0, |_| link.queue.count_unsent_bytes())
    }

    pub fn get_link(&mut self, from: ValidatorId, to: ValidatorId) -> &mut Link {
        &mut self.links[from.to_usize()][to.to_usize()]
    }

    /// Opens a connection and returns true, unless one is open or a direction is cut.
    pub fn connect_pair(&mut self, first: ValidatorId, second: ValidatorId) -> bool {
        let directions = [(first, second), (second, first)];
        let [forward, backward] =
            directions.map(|(from, to)| &self.links[from.to_usize()][to.to_usize()]);
        let is_open = forward.connection.is_some() && forward.connection == backward.connection;
        if is_open || forward.is_cut || backward.is_cut {
            return false;
        }
        self.connection_count += 1;
        let connection = Some(self.connection_count);
        for (from, to) in directions {
            let link = self.get_link(from, to);
            *link = Link { connection, latency: link.latency, ..Link::default() };
        }
        true
    }
}
