//! Drives a resource table with the default limits, and with a clock of the test's own.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::sync::Arc;

use proofledger_types::api::{Account, Credential};
use proofledger_types::{ProviderId, Signature};

use super::*;
use crate::isolation::{Connection, ConnectionMetrics, ResourceTable};

const TICK: Duration = Duration::from_millis(10);
const KEY_EXCHANGES_PER_TICK: usize = 10;

/// A validator that does 1,000 key exchanges a second.
struct Server {
    table: Arc<ResourceTable>,
    metrics: ConnectionMetrics,
    now: Instant,
    arrival_count: u32,
    /// With each connection, the time from its key exchange to its first request.
    queued: VecDeque<(Arc<Connection>, Option<Duration>)>,
    begun: Vec<(Arc<Connection>, Option<Instant>)>,
    key_exchange_count: usize,
    finished_count: usize,
}

impl Server {
    fn new() -> Self {
        let config = toml::from_str("tls = { certificate_file = '', key_file = '' }").unwrap();
        let metrics = ConnectionMetrics::default();
        Self {
            table: ResourceTable::new(config, metrics.clone()),
            metrics,
            now: Instant::now(),
            arrival_count: 0,
            queued: VecDeque::new(),
            begun: Vec::new(),
            key_exchange_count: 0,
            finished_count: 0,
        }
    }

    /// `client_index` gives the address, and the account if `has_credential`. `None` is a new client.
    /// Without `latency`, the client stalls after the key exchange.
    fn offer_handshake(
        &mut self,
        client_index: Option<u32>,
        has_credential: bool,
        latency: Option<Duration>,
    ) {
        self.arrival_count += 1;
        let client_index = client_index.unwrap_or(1_000_000 + self.arrival_count);
        let credential = has_credential.then(|| Credential {
            account: Account::Provider(ProviderId(client_index)),
            unix_time_seconds: self.arrival_count.into(),
            signature: Signature([0; 64]),
        });
        let connection = self.table.add_connection(Ipv4Addr::from_bits(client_index).into());
        if connection.end_client_hello(credential, self.now).is_ok() {
            self.queued.push_back((connection, latency));
        }
    }

    fn run_tick(&mut self) {
        self.now += TICK;
        self.queued.retain(|(connection, _)| !connection.closed.is_cancelled());
        let last_count = self.key_exchange_count + KEY_EXCHANGES_PER_TICK;
        while self.key_exchange_count < last_count
            && let Some((connection, latency)) = self.queued.pop_front()
        {
            if !connection.closed.is_cancelled() && connection.begin_key_exchange(self.now).is_ok()
            {
                self.key_exchange_count += 1;
                self.begun.push((connection, latency.map(|latency| self.now + latency)));
            }
        }
        self.begun.retain(|(connection, _)| !connection.closed.is_cancelled());
        let is_due = |(_, request_at): &mut (_, Option<Instant>)| {
            request_at.is_some_and(|request_at| request_at <= self.now)
        };
        self.finished_count += self.begun.extract_if(.., is_due).count();
    }

    fn drain_handshakes(&mut self) {
        (0..600).for_each(|_| self.run_tick());
    }
}

#[test]
fn finished_handshakes_do_not_fall_as_the_offered_ones_grow() {
    for (has_credential, latency_ms) in [(true, 300), (true, 3000), (false, 300)] {
        let finished_counts = [10, 30, 100].map(|arrivals_per_tick| {
            let mut server = Server::new();
            for _ in 0..400 {
                for _ in 0..arrivals_per_tick {
                    server.offer_handshake(
                        None,
                        has_credential,
                        Some(Duration::from_millis(latency_ms)),
                    );
                }
                server.run_tick();
            }
            server.drain_handshakes();
            assert_eq!(server.finished_count, server.key_exchange_count);
            server.finished_count
        });
        assert!(finished_counts.is_sorted() && finished_counts[0] >= 2000, "{finished_counts:?}");
    }
}

#[test]
fn stalled_handshakes_keep_out_no_honest_one() {
    // The stalling clients, which `None` makes unlimited, their rate, and who has credentials.
    for (staller_count, stalls_per_tick, has_staller_credential, has_honest_credential) in [
        (None, 100, false, true),
        (Some(1), 100, false, false),
        (Some(100), 100, false, false),
        (Some(200), 100, true, true),
        (None, 8, false, false),
        (None, 1, true, true),
    ] {
        let (mut server, tick_count) = (Server::new(), 1200 / (1 + stalls_per_tick / 50));
        for tick in 0..tick_count {
            for index in tick * stalls_per_tick..(tick + 1) * stalls_per_tick {
                let client_index = staller_count.map(|count| index % count);
                server.offer_handshake(client_index, has_staller_credential, None);
            }
            if tick % 10 == 0 {
                server.offer_handshake(
                    None,
                    has_honest_credential,
                    Some(Duration::from_millis(300)),
                );
            }
            server.run_tick();
        }
        server.drain_handshakes();
        assert_eq!(
            server.finished_count as u32,
            tick_count / 10,
            "{staller_count:?} stalling clients"
        );
    }
}

#[test]
fn a_handshake_gets_no_key_exchange_after_a_long_wait_behind_others() {
    let mut server = Server::new();
    server.offer_handshake(None, true, Some(TICK));
    server.now += MAX_QUEUE_WAIT;
    server.offer_handshake(None, true, Some(TICK));
    server.drain_handshakes();
    assert_eq!(server.key_exchange_count, 1);
}

#[test]
fn connections_without_a_client_hello_displace_no_handshake_and_share_its_limit() {
    let mut server = Server::new();
    for _ in 0..200 {
        (0..50).for_each(|index| server.offer_handshake(None, index % 2 == 0, Some(500 * TICK)));
        server.run_tick();
    }
    let count_open = |server: &Server| {
        let queued = server.queued.iter().map(|entry| &entry.0);
        let handshakes = queued.chain(server.begun.iter().map(|entry| &entry.0));
        handshakes.filter(|connection| !connection.closed.is_cancelled()).count()
    };
    let handshake_count = count_open(&server);
    let connect = |bits| server.table.add_connection(Ipv4Addr::from_bits(bits).into());
    let silent = Vec::from_iter((0..10_000).map(connect));
    let silent_count = silent.iter().filter(|connection| !connection.closed.is_cancelled()).count();
    assert_eq!([count_open(&server), silent_count], [handshake_count, 4096 - handshake_count]);
}

#[test]
fn only_an_excess_of_providers_counts_as_their_refusal() {
    for (provider_count, stranger_count, expected) in
        [(5, 0, false), (1, 100, false), (20, 0, true)]
    {
        let mut server = Server::new();
        for _ in 0..500 {
            for index in 0..provider_count + stranger_count {
                server.offer_handshake(None, index < provider_count, Some(TICK));
            }
            // The fair queue gives the handshakes of accounts a share of their own.
            let is_stranger = |(it, _): &(Arc<Connection>, _)| {
                !matches!(it.get_client().id, ClientId::AccountHandshakes { .. })
            };
            server.queued.make_contiguous().sort_by_key(is_stranger);
            server.run_tick();
        }
        assert_eq!(server.metrics.refused_handshakes.get() > 0, provider_count != 5);
        assert_eq!(server.metrics.refused_provider_handshakes.get() > 0, expected);
    }
}
