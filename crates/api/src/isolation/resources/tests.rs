use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use proofledger_types::ProviderId;

use super::*;

fn build_table(settings: &str) -> Arc<ResourceTable> {
    ResourceTable::new(toml::from_str(settings).unwrap(), ConnectionMetrics::default())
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
    assert_eq!(counts, [100, 26, 74]);
}

#[test]
fn idle_clients_are_pruned() {
    let table = build_table("");
    (0..10_000).for_each(|bits| drop(connect_address(&table, bits)));
    assert_eq!(table.index.lock().count_clients(), 2);
}

fn connect_provider(table: &Arc<ResourceTable>, provider: u32, weight: u32) -> Arc<Connection> {
    let connection = connect_address(table, 0);
    connection.set_account(Account::Provider(ProviderId(provider)), weight);
    connection
}

#[test]
fn large_providers_leave_the_smallest_a_whole_submission() {
    let table = build_table("max_buffered_bytes = 268435456");
    let fill_memory = |provider| {
        let reservations = std::iter::from_fn(|| {
            let connection = connect_provider(&table, provider, 100_000);
            connection.reserve_resource(Resource::SubmissionBytes, 1 << 20).ok()
        });
        reservations.collect::<Vec<_>>()
    };
    let _held = [0, 1, 2].map(fill_memory);
    let small_provider = connect_provider(&table, 3, 1);
    let _submission =
        small_provider.reserve_resource(Resource::SubmissionBytes, 4 * MAX_SUBMIT_BYTES).unwrap();
    let _held = [0, 1, 2].map(fill_memory);
    assert!(!small_provider.closed.is_cancelled());
    let refusal = small_provider.reserve_resource(Resource::SubmissionBytes, 1 << 20).err();
    assert_eq!(refusal.map(|error| error.code), Some(ErrorCode::Overloaded));
}

#[test]
fn a_gateway_has_the_shares_of_its_providers_and_each_share_exists_once() {
    let table = build_table("max_streams = 100\nmax_streams_per_client = 30");
    let [first, second] = [0, 1].map(|provider| connect_provider(&table, provider, 1));
    let count_streams = |connection: &Arc<Connection>| reserve_all(connection).len();
    let add_providers = |connection: &Connection| {
        [2, 3].map(|index| connection.add_account(Account::Provider(ProviderId(index)), 1))
    };
    add_providers(&first);
    assert_eq!([&first, &second].map(count_streams), [90, 30]);
    add_providers(&second);
    assert_eq!([&first, &second].map(count_streams), [30, 90]);

    let fill_streams = || {
        let connections = std::iter::repeat_with(|| connect_provider(&table, 0, 1));
        let streams =
            connections.map_while(|each| each.reserve_resource(Resource::Streams, 1).ok());
        streams.collect::<Vec<_>>()
    };
    let _single_provider = fill_streams();
    assert_eq!(count_streams(&second), 75);
}

#[test]
fn all_memory_of_a_client_has_one_limit() {
    let table = build_table("max_buffered_bytes_per_client = 1_000_000");
    let [first, second] = [(); 2].map(|()| connect_address(&table, 1));
    first.set_transport_bytes(100_000);
    let _query = second.reserve_resource(Resource::QueryBytes, 100_000).unwrap();
    let remaining_bytes = (400_000 - 2 * CONNECTION_BYTES) / RESIDENT_BYTES_PER_BYTE;
    assert!(second.reserve_resource(Resource::SubmissionBytes, remaining_bytes + 1).is_err());
    assert!(second.reserve_resource(Resource::SubmissionBytes, remaining_bytes).is_ok());

    let headroom_bytes = CHARGE_HEADROOM_BYTES / RESIDENT_BYTES_PER_BYTE;
    first.set_transport_bytes(100_000 + remaining_bytes + headroom_bytes);
    assert!(!first.closed.is_cancelled());
    second.set_transport_bytes(1);
    assert_eq!([&first, &second].map(|each| each.closed.is_cancelled()), [true, false]);
}

#[test]
fn new_connections_of_a_client_at_its_memory_limit_displace_its_largest() {
    let table = build_table("");
    let largest = connect_address(&table, 1);
    let _query = largest.reserve_resource(Resource::QueryBytes, 31 << 20).unwrap();
    let idle: Vec<_> = (0..500).map(|_| connect_address(&table, 1)).collect();
    assert!(largest.closed.is_cancelled());
    assert!(idle.iter().all(|connection| !connection.closed.is_cancelled()));
}

#[test]
fn a_share_that_moves_on_leaves_no_usage_behind() {
    let table = build_table("max_streams_per_client = 10");
    let shared_account = Account::Provider(ProviderId(9));
    let fill_gateway = |provider| {
        let connection = connect_provider(&table, provider, 1);
        connection.add_account(shared_account, 1);
        reserve_all(&connection)
    };
    let held = [0, 1, 2].map(fill_gateway);
    assert_eq!(held.each_ref().map(Vec::len), [20; 3]);
    assert_eq!(table.index.lock().get_total(Resource::Streams), 20);

    let _owner = connect_provider(&table, 9, 1);
    assert_eq!(table.index.lock().get_total(Resource::Streams), 0);
    assert_eq!(fill_gateway(3).len(), 10);
}

#[test]
fn connections_beyond_one_per_account_have_a_total_memory_limit() {
    let table = build_table(&format!("max_buffered_bytes = {}", 100 * CONNECTION_BYTES));
    let count_open = |connections: &[Arc<Connection>]| {
        connections.iter().filter(|connection| !connection.closed.is_cancelled()).count()
    };
    let providers: Vec<_> = (0..300).map(|index| connect_provider(&table, index, 1)).collect();
    let strangers: Vec<_> = (0..300).map(|bits| connect_address(&table, bits)).collect();
    assert_eq!(count_open(&strangers), 100);
    let extras: Vec<_> = (0..300).map(|index| connect_provider(&table, index % 3, 1)).collect();
    assert_eq!([&providers, &strangers, &extras].map(|held| count_open(held)), [300, 49, 51]);
}

#[test]
fn a_flood_of_addresses_displaces_old_connections_before_up_to_eight_new_ones_of_one_address() {
    let total_limits = [
        "max_connections = 100".into(),
        format!("max_buffered_bytes = {}", 100 * CONNECTION_BYTES),
    ];
    for (settings, connection_count) in itertools::iproduct!(&total_limits, [3, 8, 20]) {
        let table = build_table(settings);
        let _earlier: Vec<_> = (1..=100).map(|bits| connect_address(&table, bits)).collect();
        let connections: Vec<_> =
            (0..connection_count).map(|_| connect_address(&table, 0)).collect();
        let _later: Vec<_> = (101..=180).map(|bits| connect_address(&table, bits)).collect();
        let open_connections = connections.iter().filter(|each| !each.closed.is_cancelled());
        assert_eq!(open_connections.count(), connection_count.min(8), "{settings}");
    }
}

#[test]
fn a_flood_of_addresses_displaces_none_of_the_newest_connections() {
    let table = build_table("max_connections = 400");
    let _earlier: Vec<_> = (1..=400).map(|bits| connect_address(&table, bits)).collect();
    let connections: Vec<_> = (0..50).map(|_| connect_address(&table, 0)).collect();
    let _later: Vec<_> = (401..450).map(|bits| connect_address(&table, bits)).collect();
    assert!(connections.iter().all(|connection| !connection.closed.is_cancelled()));
    assert_eq!(table.index.lock().get_total(Resource::Connections), 400);
}

#[test]
fn a_client_reads_and_reserves_nothing_until_its_displaced_connection_is_freed() {
    let table = build_table("");
    let [displaced, sibling, other] = [0, 0, 1].map(|bits| connect_address(&table, bits));
    let is_served = |connection: &Arc<Connection>| {
        let client = connection.get_client();
        let can_read = connection.poll_input_permit(&client, Waker::noop()).is_ready();
        [can_read, connection.reserve_resource(Resource::QueryBytes, 1).is_ok()]
    };
    displaced.set_transport_bytes(40 << 20);
    assert!(displaced.closed.is_cancelled());
    assert_eq!([&sibling, &other].map(is_served), [[false; 2], [true; 2]]);

    let client = sibling.get_client();
    let poll_permit = |context: &mut std::task::Context| {
        sibling.poll_input_permit(&client, context.waker()).map(drop)
    };
    let waiter = std::future::poll_fn(poll_permit);
    futures::executor::block_on(futures::future::join(waiter, async { drop(displaced) }));
    assert_eq!(is_served(&sibling), [true; 2]);
}

#[test]
fn only_one_concurrent_poll_of_a_client_reads_a_whole_buffer() {
    let connection = connect_address(&build_table(""), 0);
    let client = connection.get_client();
    for _ in 0..2 {
        let permits = [(); 3].map(|()| connection.poll_input_permit(&client, Waker::noop()));
        let limits = permits.each_ref().map(|permit| match permit {
            Poll::Ready(permit) => permit.max_input_bytes,
            Poll::Pending => 0,
        });
        assert_eq!(limits, [16 << 10, 1 << 10, 1 << 10]);
    }
}

#[test]
fn freed_buffers_are_purged_once_a_client_holds_half_of_its_limit() {
    let table = build_table("");
    let [first, second] = [1, 2].map(|bits| connect_address(&table, bits));
    first.set_transport_bytes(15 << 20);
    let _query = second.reserve_resource(Resource::QueryBytes, 15 << 20).unwrap();
    assert!(!table.purge_policy.lock().is_purging());
    let _submission = first.reserve_resource(Resource::SubmissionBytes, 1 << 20).unwrap();
    assert!(table.purge_policy.lock().is_purging());
}

#[test]
fn unqueued_polls_end_with_the_client_hello_or_the_handshake() {
    let table = build_table("");
    let connections = [(); 3].map(|()| connect_address(&table, 1));
    connections[1].end_client_hello(None, Instant::now()).unwrap();
    connections[2].end_handshake();
    assert_eq!(connections.map(|each| each.has_unqueued_polls()), [true, false, false]);
}

#[test]
fn receive_buffers_are_limited_per_client_and_for_all_addresses() {
    let table = build_table("");
    let reserve_maximum = |each: &Arc<Connection>| each.reserve_receive_buffer(usize::MAX);
    let connections = [(); 20].map(|()| connect_provider(&table, 0, 1));
    let sizes = connections.each_ref().map(reserve_maximum);
    assert_eq!([sizes[0], sizes[1], sizes[19]], [6 << 20, 3 << 20, 0]);
    assert_eq!(connections.each_ref().map(reserve_maximum), sizes);

    let strangers: Vec<_> = (0..1000).map(|bits| connect_address(&table, bits)).collect();
    let sizes: Vec<_> = strangers.iter().map(reserve_maximum).collect();
    assert!(sizes[200] >= 128 << 10 && sizes.iter().sum::<usize>() <= 256 << 20, "{sizes:?}");
    let moved = connect_provider(&table, 1, 1);
    assert_eq!(reserve_maximum(&moved), 6 << 20);
    moved.set_account(Account::Provider(ProviderId(0)), 1);
    assert!(moved.get_client().get_usage(Resource::ReceiveBufferBytes) <= 12 << 20);
}

#[test]
fn receive_buffers_of_many_providers_have_a_total_limit_beyond_their_minimum() {
    let table = build_table("");
    let connections = Vec::from_iter((0..5000).map(|id| connect_provider(&table, id, 1)));
    let sizes = connections.iter().map(|connection| connection.reserve_receive_buffer(usize::MAX));
    let sizes = Vec::from_iter(sizes);
    assert!(sizes.iter().all(|&size| size >= MIN_ACCOUNT_BUFFER_BYTES));
    let max_bytes = (256 << 20) + 2 * sizes.len() * MIN_ACCOUNT_BUFFER_BYTES;
    assert!(sizes.iter().sum::<usize>() <= max_bytes);
    assert!(connections[0].is_buffer_capacity_scarce());
}

#[test]
fn all_uses_of_memory_by_many_providers_share_max_buffered_bytes() {
    let (table, chunk_bytes) = (build_table(""), 512 << 10);
    let connections = Vec::from_iter((0..200).map(|id| connect_provider(&table, id, 1)));
    connections.iter().for_each(|connection| connection.set_transport_bytes(chunk_bytes));
    let resources = [Resource::QueryBytes, Resource::SubmissionBytes];
    let reservations = Vec::from_iter(itertools::iproduct!(&connections, resources).filter_map(
        |(connection, resource)| connection.reserve_resource(resource, chunk_bytes).ok(),
    ));
    let holders = connections.iter().chain(reservations.iter().map(|held| &held.connection));
    let chunk_count = holders.filter(|connection| !connection.closed.is_cancelled()).count();
    let open_count =
        connections.iter().filter(|connection| !connection.closed.is_cancelled()).count();
    let resident_bytes = chunk_count * chunk_bytes * RESIDENT_BYTES_PER_BYTE;
    let max_bytes = table.config.max_buffered_bytes + open_count * ACCOUNT_ALLOWANCE_BYTES;
    let expected = max_bytes * 9 / 10..=max_bytes + CHARGE_HEADROOM_BYTES;
    assert!(expected.contains(&resident_bytes), "{resident_bytes}");
}

/// Each holds a stream and three waiting requests, as after a restart of the validator.
#[test]
fn reconnecting_daemons_displace_no_connection_and_leave_the_memory_limit_to_others() {
    let table = build_table("tls = { certificate_file = '', key_file = '' }");
    let reservations = Vec::from_iter((0..20_000).map(|index| {
        let connection = connect_address(&table, index);
        connection.set_account(Account::Provider(ProviderId(index)), 1);
        connection.set_transport_bytes(16 << 10);
        connection.reserve_resource(Resource::QueryBytes, 4 * (8 << 10)).unwrap()
    }));
    assert!(reservations.iter().all(|held| !held.connection.closed.is_cancelled()));
    assert_eq!(table.index.lock().get_total(Resource::MemoryBytes), 0);

    // An account has one allowance, however many connections it opens.
    let second = connect_address(&table, 0);
    second.set_account(Account::Provider(ProviderId(0)), 1);
    let _reservation = second.reserve_resource(Resource::QueryBytes, 1000).unwrap();
    assert_eq!(table.index.lock().get_total(Resource::MemoryBytes), 3000);
}
