//! Limits on each client and on all clients together.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::ApiConfig;
use crate::error::{ApiResult, ErrorCode};

/// A client may send the requests of this much time at once.
const BURST_DURATION: Duration = Duration::from_secs(2);

/// Something that a client holds for a while.
#[derive(Clone, Copy)]
pub enum Resource {
    Connections,
    Streams,
    BufferedBytes,
}

impl Resource {
    /// Returns the name of the setting, the total limit and the limit per client.
    fn get_limits(self, config: &ApiConfig) -> (&'static str, usize, usize) {
        match self {
            Self::Connections => (
                "max_connections",
                config.max_connections.get(),
                config.max_connections_per_client.get(),
            ),
            Self::Streams => ("max_streams", config.max_streams, config.max_streams_per_client),
            Self::BufferedBytes => (
                "max_buffered_bytes",
                config.max_buffered_bytes,
                config.max_buffered_bytes_per_client,
            ),
        }
    }
}

/// The amount in use of each [`Resource`].
#[derive(Default)]
struct Usage([AtomicUsize; 3]);

impl Usage {
    fn try_add(&self, resource: Resource, amount: usize, limit: usize) -> bool {
        let add = |used: usize| used.checked_add(amount).filter(|&sum| sum <= limit);
        self.0[resource as usize].fetch_update(Relaxed, Relaxed, add).is_ok()
    }

    fn subtract(&self, resource: Resource, amount: usize) {
        self.0[resource as usize].fetch_sub(amount, Relaxed);
    }
}

/// The state that all connections from one address share.
pub struct Client {
    address: IpAddr,
    config: Arc<ApiConfig>,
    usage: Usage,
    total_usage: Arc<Usage>,
    /// When the client has its whole burst again (the generic cell rate algorithm).
    replenished_at: Mutex<Instant>,
}

impl Client {
    /// Counts one request against the rate limit.
    pub fn admit_request(&self, now: Instant) -> ApiResult<()> {
        let rate = self.config.max_requests_per_second_per_client.get();
        let mut replenished_at = self.replenished_at.lock();
        let next = now.max(*replenished_at) + Duration::from_secs(1) / rate;
        if next > now + BURST_DURATION {
            return Err(ErrorCode::ClientLimit.with_message(format_args!(
                "client {} exceeds max_requests_per_second_per_client = {rate}",
                self.address
            )));
        }
        *replenished_at = next;
        Ok(())
    }

    /// Counts `amount` of `resource` against both limits until the reservation is dropped.
    pub fn reserve_resource(
        self: &Arc<Self>,
        resource: Resource,
        amount: usize,
    ) -> ApiResult<Reservation> {
        let mut reservation = Reservation { client: self.clone(), resource, amount: 0 };
        reservation.add_amount(amount).map(|()| reservation)
    }
}

pub struct Reservation {
    client: Arc<Client>,
    resource: Resource,
    amount: usize,
}

impl Reservation {
    pub fn client(&self) -> &Arc<Client> {
        &self.client
    }

    pub fn add_amount(&mut self, amount: usize) -> ApiResult<()> {
        let Client { address, config, usage, total_usage, .. } = &*self.client;
        let (setting, total_limit, client_limit) = self.resource.get_limits(config);
        if !usage.try_add(self.resource, amount, client_limit) {
            return Err(ErrorCode::ClientLimit.with_message(format_args!(
                "client {address} exceeds {setting}_per_client = {client_limit}"
            )));
        }
        if !total_usage.try_add(self.resource, amount, total_limit) {
            usage.subtract(self.resource, amount);
            return Err(ErrorCode::Overloaded.with_message(format_args!(
                "this validator has reached {setting} = {total_limit}"
            )));
        }
        self.amount += amount;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.client.usage.subtract(self.resource, self.amount);
        self.client.total_usage.subtract(self.resource, self.amount);
    }
}

/// Holds at most twice the clients that are connected or were active within [`BURST_DURATION`].
pub struct ClientTable {
    config: Arc<ApiConfig>,
    total_usage: Arc<Usage>,
    clients: HashMap<IpAddr, Arc<Client>>,
    length_after_pruning: usize,
}

impl ClientTable {
    pub fn new(config: ApiConfig) -> Self {
        Self {
            config: Arc::new(config),
            total_usage: Arc::default(),
            clients: HashMap::new(),
            length_after_pruning: 0,
        }
    }

    pub fn get_client(&mut self, address: IpAddr, now: Instant) -> Arc<Client> {
        if self.clients.len() > 2 * self.length_after_pruning {
            // An entry outlives its connections, so that reconnecting does not reset the rate limit.
            self.clients.retain(|_, client| {
                Arc::strong_count(client) > 1 || *client.replenished_at.lock() > now
            });
            self.length_after_pruning = self.clients.len();
        }
        let address = match address.to_canonical() {
            // One host can use every address of its /64 prefix.
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let client = self.clients.entry(address).or_insert_with(|| {
            Arc::new(Client {
                address,
                config: self.config.clone(),
                usage: Usage::default(),
                total_usage: self.total_usage.clone(),
                replenished_at: Mutex::new(now),
            })
        });
        client.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn build_table(settings: &str) -> ClientTable {
        ClientTable::new(toml::from_str(settings).unwrap())
    }

    fn count_admitted(table: &mut ClientTable, address: &str, now: Instant) -> usize {
        let address = address.parse().unwrap();
        (0..100).filter(|_| table.get_client(address, now).admit_request(now).is_ok()).count()
    }

    #[test]
    fn the_rate_limit_allows_a_burst_then_the_rate_across_reconnections() {
        let (mut table, start) =
            (build_table("max_requests_per_second_per_client = 10"), Instant::now());
        assert_eq!(count_admitted(&mut table, "192.0.2.1", start), 20);
        assert_eq!(count_admitted(&mut table, "192.0.2.2", start), 20);
        assert_eq!(count_admitted(&mut table, "::ffff:192.0.2.1", start), 0);
        assert_eq!(count_admitted(&mut table, "192.0.2.1", start + Duration::from_millis(500)), 5);
        assert_eq!(count_admitted(&mut table, "192.0.2.1", start + Duration::from_secs(60)), 20);
    }

    #[test]
    fn an_ipv6_prefix_is_one_client() {
        let (mut table, now) =
            (build_table("max_requests_per_second_per_client = 10"), Instant::now());
        assert_eq!(count_admitted(&mut table, "2001:db8::1", now), 20);
        assert_eq!(count_admitted(&mut table, "2001:db8::2", now), 0);
        assert_eq!(count_admitted(&mut table, "2001:db8:0:1::1", now), 20);
    }

    #[test]
    fn a_refused_or_dropped_reservation_uses_nothing() {
        let mut table = build_table("max_streams = 3\nmax_streams_per_client = 2");
        let [first, second] =
            [1, 2].map(|bits| table.get_client(Ipv4Addr::from_bits(bits).into(), Instant::now()));
        let get_refusal = |client: &Arc<Client>, amount| {
            client.reserve_resource(Resource::Streams, amount).err().map(|error| error.code)
        };
        let reservation = first.reserve_resource(Resource::Streams, 2).unwrap();
        assert_eq!(get_refusal(&first, 1), Some(ErrorCode::ClientLimit));
        assert_eq!(get_refusal(&second, 2), Some(ErrorCode::Overloaded));
        drop(reservation);
        assert_eq!(get_refusal(&second, 2), None);
    }

    #[test]
    fn idle_clients_are_pruned() {
        let mut table = build_table("");
        for bits in 0..10_000 {
            table.get_client(Ipv4Addr::from_bits(bits).into(), Instant::now());
        }
        assert_eq!(table.clients.len(), 1);
    }
}
