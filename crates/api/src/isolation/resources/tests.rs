use std::net::Ipv4Addr;
use std::time::Duration;

use proofledger_types::ProviderId;

use super::*;

fn build_table(settings: &str) -> Arc<ResourceTable> {
    ResourceTable::new(toml::from_str(settings).unwrap(), Counter::default())
}

fn connect_address(table: &Arc<ResourceTable>, bits: u32) -> Arc<Connection> {
    table.add_connection(Ipv4Addr::from_bits(bits).into())
}

fn count_admitted(table: &Arc<ResourceTable>, address: &str, now: Instant) -> usize {
    let get_client = || table.add_connection(address.parse().unwrap()).get_client();
    (0..100).filter(|_| get_client().admit_request(&table.config, now).is_ok()).count()
}

fn reserve_all(connection: &Arc<Connection>) -> Vec<Reservation> {
    std::iter::from_fn(|| connection.reserve_resource(Resource::Streams, 1).ok()).collect()
}

#[test]
fn the_rate_limit_allows_a_burst_then_the_rate_across_reconnections() {
    let table = build_table("max_requests_per_second_per_client = 10");
    let start = Instant::now() + Duration::from_secs(3600);
    assert_eq!(count_admitted(&table, "192.0.2.1", start), 20);
    assert_eq!(count_admitted(&table, "192.0.2.2", start), 20);
    assert_eq!(count_admitted(&table, "::ffff:192.0.2.1", start), 0);
    assert_eq!(count_admitted(&table, "192.0.2.1", start + Duration::from_millis(500)), 5);
    assert_eq!(count_admitted(&table, "192.0.2.1", start + Duration::from_secs(60)), 20);
}

#[test]
fn an_ipv6_prefix_is_one_client() {
    let [first, second, other] = ["2001:db8::1", "2001:db8::2", "2001:db8:0:1::1"]
        .map(|address| ClientId::from_address(address.parse().unwrap()));
    assert_eq!(first, second);
    assert_ne!(first, other);
}

#[test]
fn a_refused_or_dropped_reservation_uses_nothing() {
    let table = build_table("max_streams = 4\nmax_streams_per_client = 3");
    let [first, second] = [1, 2].map(|bits| connect_address(&table, bits));
    let get_refusal = |connection: &Arc<Connection>, amount| {
        connection.reserve_resource(Resource::Streams, amount).err().map(|error| error.code)
    };
    let reservation = first.reserve_resource(Resource::Streams, 2).unwrap();
    assert_eq!(get_refusal(&first, 2), Some(ErrorCode::ClientLimit));
    assert_eq!(get_refusal(&second, 3), Some(ErrorCode::Overloaded));
    drop(reservation);
    assert_eq!(get_refusal(&second, 3), None);
}

#[test]
fn providers_take_back_their_pool_and_share_it_by_weight() {
    let table = build_table("max_streams = 200");
    let fill_pool = |account: Option<Account>| -> Vec<_> {
        let reservations = (0..200).map_while(|bits| {
            let connection = connect_address(&table, bits);
            account.into_iter().for_each(|account| connection.set_account(account, 1));
            connection.reserve_resource(Resource::Streams, 1).ok()
        });
        reservations.collect()
    };
    let count_open = |reservations: &[Reservation]| {
        reservations.iter().filter(|held| !held.connection.closed.is_cancelled()).count()
    };
    let strangers = fill_pool(None);
    let small_provider = fill_pool(Some(Account::Provider(ProviderId(0))));
    assert_eq!((count_open(&strangers), count_open(&small_provider)), (100, 100));

    let large_provider = connect_address(&table, 0);
    large_provider.set_account(Account::Provider(ProviderId(1)), 3);
    let reservations = reserve_all(&large_provider);
    let counts = [&strangers, &small_provider, &reservations].map(|held| count_open(held));
    assert_eq!(counts, [100, 25, 75]);
}

#[test]
fn idle_clients_are_pruned() {
    let table = build_table("");
    (0..10_000).for_each(|bits| drop(connect_address(&table, bits)));
    assert_eq!(table.state.lock().clients.len(), 1);
}
