//! Fits the connections of separate clients into the limit on open files.

use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::load::Shard;
use crate::scenario::Scenario;

/// The most connections that an SDK client with one session opens during a fault.
const CONNECTIONS_PER_CLIENT: usize = 12;
/// The members of the two heartbeat samples are connected to every validator.
const HEARTBEAT_CLIENT_COUNT: usize = 256;
/// A connection through a delay proxy has three sockets in the generator.
const SOCKETS_PER_DELAYED_CONNECTION: usize = 3;
/// The files that a validator keeps from its clients (docs/reference/api.md).
const VALIDATOR_RESERVED_FILES: usize = 640;
const MAX_PROCESS_COUNT: usize = 256;

/// Raises the limit on open files as far as an unprivileged process can, as validators do too.
pub(crate) fn raise_file_limit() -> Result<usize> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    Ok(maximum.map_or(usize::MAX, |count| count as usize))
}

/// Returns the number of processes among which a generator must divide `shard`.
pub(crate) fn count_generator_processes(
    scenario: &Scenario,
    shard: Shard,
    file_limit: usize,
) -> Result<usize> {
    let (client_count, validator_count) =
        (shard.count_separate_clients(scenario), scenario.workload.count_validators());
    let connection_count = client_count * validator_count.min(CONNECTIONS_PER_CLIENT)
        + client_count.min(HEARTBEAT_CLIENT_COUNT)
            * validator_count.saturating_sub(CONNECTIONS_PER_CLIENT);
    let network = &scenario.emulated_network;
    let is_delayed = network.has_delay() && !network.client_regions.is_empty();
    let socket_count =
        connection_count * if is_delayed { SOCKETS_PER_DELAYED_CONNECTION } else { 1 };
    // The rest is for shared clients, and for an uneven division.
    let process_count = socket_count.div_ceil((file_limit - file_limit / 4).max(1)).max(1);
    ensure!(
        process_count <= MAX_PROCESS_COUNT,
        "load.separate_client_fraction gives {client_count} clients with up to {socket_count} sockets, \
         which need {process_count} generator processes at a limit of {file_limit} open files, but the \
         maximum is {MAX_PROCESS_COUNT}; raise the limit (ulimit -Hn), or use separate machines"
    );
    Ok(process_count)
}

/// Fails if the validators cannot keep even one connection of each separate client.
pub(crate) fn check_validator_capacity(scenario: &Scenario, file_limit: usize) -> Result<()> {
    let client_count = Shard::WHOLE.count_separate_clients(scenario);
    let capacity = file_limit.saturating_sub(VALIDATOR_RESERVED_FILES).max(file_limit / 4).max(1);
    let (validator_count, min_count) =
        (scenario.workload.count_validators(), client_count.div_ceil(capacity));
    ensure!(
        validator_count >= min_count,
        "load.separate_client_fraction gives {client_count} clients, but at a limit of {file_limit} open \
         files a validator serves {capacity}; committee.validators is {validator_count}, expected at \
         least {min_count}, or a higher limit (ulimit -Hn)"
    );
    Ok(())
}

#[test]
fn separate_clients_get_enough_processes_or_an_error_that_names_the_key() {
    let create_scenario = |text: &str| {
        let text = format!("market = {{ providers = 40000, slots = 40000 }}\n{text}");
        Scenario::new(crate::workload::Workload::parse(&text).unwrap())
    };
    let [shared, separate, delayed] = [
        "",
        "load.separate_client_fraction = 1.0",
        "load.separate_client_fraction = 1.0\nnetwork = { jitter_ms = 2, client_regions = [1] }",
    ]
    .map(create_scenario);
    let process_counts = [&shared, &separate, &delayed]
        .map(|scenario| count_generator_processes(scenario, Shard::WHOLE, 20_000).unwrap());
    assert_eq!(process_counts, [1, 11, 32]);
    let error = count_generator_processes(&separate, Shard::WHOLE, 256).unwrap_err().to_string();
    assert!(error.starts_with("load.separate_client_fraction gives 40000 clients"), "{error}");

    check_validator_capacity(&separate, 20_000)
        .and(check_validator_capacity(&shared, 256))
        .unwrap();
    let error = check_validator_capacity(&separate, 4096).unwrap_err().to_string();
    assert!(error.contains("committee.validators is 4, expected at least 12"), "{error}");
}
