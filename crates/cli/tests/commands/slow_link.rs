//! Commands with large transfers do not fill a slow link with competing copies.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use proofledger_expected_failure::expect_failure;
use proofledger_types::{ProofScheme, ProviderId, Stake, files};
use tokio::runtime::Runtime;

use crate::challenges::proxy::Link;
use crate::harness::wait_until;
use crate::network::Network;
use crate::rewriting_proxy::{RewritingProxy, get_api_address};

/// Writes `proxied.json`, a genesis file in which each validator is behind its entry of `links`.
fn start_proxies(network: &Network, links: &[Arc<Link>]) -> Runtime {
    let (runtime, mut genesis) =
        (Runtime::new().unwrap(), network.devnet.chain().genesis().clone());
    for (validator, link) in links.iter().enumerate() {
        let proxy = link.clone().start_proxy(get_api_address(&genesis, validator));
        genesis.validators[validator].api_url = format!("http://{}", runtime.block_on(proxy));
    }
    files::write_json(&network.directory.get_path("proxied.json"), &genesis).unwrap();
    runtime
}

#[test]
fn market_file_is_applied_over_a_slow_uplink() {
    const ROW_COUNT: u64 = 2048;
    let network =
        Network::start_with(ProofScheme::Token, |config| config.parameters.period_rounds = 72_000);
    let _runtime = start_proxies(&network, &vec![Link::new(200_000); 4]);
    let rows = "0,1\n".repeat(ROW_COUNT as usize);
    network.directory.write_file("deposits.csv", format!("provider,amount\n{rows}"));
    let command = "market add-collateral --from-csv deposits.csv --idempotency-key first --genesis proxied.json";
    network.directory.run_command(command);
    let account = network.directory.query_json("provider list --limit 1");
    assert_eq!(account["pending_deposit"], ROW_COUNT);
}

#[test]
fn pages_of_slashes_are_fetched_one_at_a_time() {
    const SLOT_COUNT: usize = 10_001;
    // A page has all slashes of a checkpoint, so the second page is of the second period.
    const ROW_COUNT: usize = SLOT_COUNT + 1;
    let files = (0..SLOT_COUNT).map(|_| (ProviderId(0), "file".to_owned(), vec![0]));
    let network = Network::start_with_files(ProofScheme::Token, files, |_| {});
    let command = format!("slashes --csv --limit {ROW_COUNT}");
    let is_complete = |output: String| output.lines().count() == 1 + ROW_COUNT;
    wait_until(|| network.directory.try_command(&command).is_ok_and(is_complete));

    let proxy = RewritingProxy::start(&network, &[0, 1, 2, 3]);
    // Whether each request is for the first page, and whether that page had been answered by then.
    let requests = Arc::new(Mutex::new((BTreeSet::new(), false)));
    proxy.set_rewrite({
        let requests = requests.clone();
        move |request| {
            let Some(query) = request.path.strip_prefix("/v1/slashes/proof?") else {
                return request.forward();
            };
            let is_first_page = query.starts_with("cursor=0&");
            let is_answered = requests.lock().unwrap().1;
            requests.lock().unwrap().0.insert((is_first_page, is_answered));
            std::thread::sleep(Duration::from_millis(200));
            let response = request.forward();
            requests.lock().unwrap().1 |= is_first_page;
            response
        }
    });
    let output = network.directory.run_command(&format!("{command} --genesis proxied.json"));
    assert!(is_complete(output));
    let requests = &requests.lock().unwrap().0;
    assert!(!requests.contains(&(false, false)), "a later page competed with the first");
    assert!(requests.contains(&(false, true)), "{requests:?}");
}

/// Runs a command that needs agreeing lists of the slots of provider 0, and returns its standard error.
fn list_slots_for_index(network: &Network) -> String {
    network.directory.write_file("new/file", "a file without a slot");
    let command = "provider index new --provider 0 --proof-scheme token --genesis proxied.json";
    String::from_utf8(network.directory.build_command(command).output().unwrap().stderr).unwrap()
}

#[test]
fn slow_list_is_not_fetched_from_every_validator() {
    const VALIDATOR_COUNT: usize = 7;
    let files = (0..3000).map(|_| (ProviderId(0), "file".to_owned(), vec![0]));
    let network = Network::start_with_files(ProofScheme::Token, files, |config| {
        config.parameters.period_rounds = 72_000;
        config.stakes = vec![Stake(1); VALIDATOR_COUNT];
    });
    let links = [(); VALIDATOR_COUNT].map(|()| Link::new(500_000));
    let _runtime = start_proxies(&network, &links);
    assert_eq!(list_slots_for_index(&network), "");
    // The list has 600 kB, and three copies are needed. A stall of one may add another.
    let byte_counts = links.map(|link| link.download.byte_count());
    let copy_count = byte_counts.iter().filter(|&&byte_count| byte_count > 100_000).count();
    assert!((3..=4).contains(&copy_count), "expected 3 or 4 copies: {byte_counts:?}");
}

/// With heavy loss, TCP starves competing transfers for longer than their timeout. One alone completes.
#[test]
fn known_issue_list_times_out_on_a_downlink_that_stalls_competing_transfers() {
    // Nearly the timeout, so that no delay of the command keeps its first two transfers from overlapping.
    const TRANSFER_TIME: Duration = Duration::from_secs(8);
    const STALL_TIME: Duration = Duration::from_secs(14);
    let network =
        Network::start_with(ProofScheme::Token, |config| config.parameters.period_rounds = 72_000);
    let proxy = RewritingProxy::start(&network, &[0, 1, 2, 3]);
    let (open_transfers, stall_count) = (Arc::new(()), Arc::new(AtomicUsize::new(0)));
    proxy.set_rewrite({
        let stall_count = stall_count.clone();
        move |request| {
            if request.path.starts_with("/v1/providers/0/slots?") {
                let transfer = open_transfers.clone();
                let started_at = Instant::now();
                // The closure and this transfer hold one reference each.
                let is_shared = || Arc::strong_count(&transfer) > 2;
                wait_until(|| is_shared() || started_at.elapsed() >= TRANSFER_TIME);
                if is_shared() {
                    stall_count.fetch_add(1, Relaxed);
                    std::thread::sleep(STALL_TIME);
                }
            }
            request.forward()
        }
    });
    let warnings = list_slots_for_index(&network);
    assert!(stall_count.load(Relaxed) > 0 || !warnings.contains("warning"), "{warnings}");
    expect_failure("competing copies of the list time out", || {
        assert!(warnings.is_empty(), "competing copies of the list time out: {warnings}");
    });
}
