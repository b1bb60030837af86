//! Ordered connections with latency, and the partitions that block them.

use std::rc::Rc;
use std::time::Duration;

use proofledger_types::ValidatorIndex;

use crate::time::draw_delay;
use crate::{Delays, Random};

/// One running copy of a validator. Only `Attack::Fork` creates a second one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostId {
    pub validator: ValidatorIndex,
    pub is_fork: bool,
}

impl HostId {
    pub fn list_instances(validator: ValidatorIndex) -> [Self; 2] {
        [false, true].map(|is_fork| Self { validator, is_fork })
    }

    pub fn to_usize(self) -> usize {
        2 * self.validator.to_usize() + usize::from(self.is_fork)
    }
}

impl From<ValidatorIndex> for HostId {
    fn from(validator: ValidatorIndex) -> Self {
        Self { validator, is_fork: false }
    }
}

pub type ConnectionId = u64;

/// An encoded message in flight.
pub struct Packet {
    pub from: HostId,
    pub to: ValidatorIndex,
    pub connection: ConnectionId,
    pub bytes: Rc<[u8]>,
    pub is_proposal: bool,
}

/// One validator's end of its connection to a peer.
#[derive(Default)]
pub struct Link {
    /// The two ends differ while only one has noticed that the connection ended.
    pub connection: Option<ConnectionId>,
    pub is_cut: bool,
    /// The packets sent since the link was cut.
    pub blocked_packets: Vec<Packet>,
    latency: Duration,
    last_arrival: Duration,
}

impl Link {
    /// Returns when a packet that leaves at `departure` arrives. Packets never overtake.
    pub fn reserve_arrival(&mut self, departure: Duration) -> Duration {
        self.last_arrival = self.last_arrival.max(departure + self.latency);
        self.last_arrival
    }
}

pub struct Network {
    links: Vec<Vec<Link>>,
    connection_count: ConnectionId,
}

impl Network {
    pub fn new(validator_count: usize, delays: &Delays, random: &mut Random) -> Self {
        let mut draw_link =
            || Link { latency: draw_delay(random, delays.latency), ..Link::default() };
        let draw_row = |_| (0..validator_count).map(|_| draw_link()).collect();
        Self { links: (0..validator_count).map(draw_row).collect(), connection_count: 0 }
    }

    pub fn get_link(&mut self, from: ValidatorIndex, to: ValidatorIndex) -> &mut Link {
        &mut self.links[from.to_usize()][to.to_usize()]
    }

    /// Opens a connection and returns true, unless one is open or a direction is cut.
    pub fn connect_pair(&mut self, first: ValidatorIndex, second: ValidatorIndex) -> bool {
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
