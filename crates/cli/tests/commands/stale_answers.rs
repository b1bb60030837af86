//! Every reading command beside a validator that is cut off or on an abandoned history, and a liar that
//! repeats its answers.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use proofledger_types::{Amount, Digest, ProofScheme, files};
use serde_json::Value;

use crate::harness::wait_until;
use crate::network::Network;
use crate::queries::isolate_validator;
use crate::rewriting_proxy::{Request, RewritingProxy, get_api_address};

const STALE: usize = 3;

/// Each command with the JSON pointers of the fields that stay constant. `""` is all of it.
const QUERIES: [(&str, &[&str]); 22] = [
    ("status", &["/ledger/slash_count", "/ledger/market_sequence"]),
    ("certificate", &["/checkpoint/slash_count"]),
    ("certificate --period 0", &["/checkpoint"]),
    ("slot 3", &["/provider"]),
    ("slashes", &[""]),
    ("slashes --no-verify", &[""]),
    ("slashes --period 0", &[""]),
    ("history --slot 0 --limit 1", &[""]),
    ("explain --slot 0 --period 0 --output /dev/null", &["/verdict", "/slash"]),
    ("missing --period 0", &[""]),
    ("missing --challenges", &[""]),
    ("challenges", &[""]),
    ("quota --customer 0", &["/challenge_quota"]),
    ("slots --unowned", &["/slot"]),
    ("withdrawals", &[""]),
    ("market offers", &[""]),
    ("market log --limit 12", &[""]),
    ("market statement --period 0", &[""]),
    ("provider list", &["/collateral"]),
    ("provider slots --provider 1", &[""]),
    ("provider status --provider 1", &["/slash_count", "/evicted_slots", "/collateral"]),
    ("provider scrub --provider 0 --slot-directory slots-0", &["/slot_count"]),
];

/// The constant fields of each document, or the code of the error.
type Answer = Result<Vec<Vec<Value>>, String>;

fn run_query(network: &Network, (query, pointers): (&str, &[&str]), options: &str) -> Answer {
    // `status --validator` reports that validator's own view.
    let first_choice = if query == "status" { "" } else { "--validator 3" };
    let command = format!("{query} --json {first_choice} {options}");
    let output = network.directory.build_command(&command).output().unwrap();
    if !output.status.success() {
        let text = String::from_utf8(output.stderr).unwrap();
        let error: Value = serde_json::from_str(text.lines().last().unwrap()).expect(&text);
        assert_ne!(error["code"], "invalid_arguments", "{text}");
        return Err(error["code"].as_str().unwrap().into());
    }
    let documents = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let select_fields = |document: Value| {
        pointers.iter().map(|it| document.pointer(it).cloned().unwrap_or_default()).collect()
    };
    Ok(documents.map(Result::unwrap).map(select_fields).collect())
}

/// Runs `run` for every query and its index, a few at a time.
fn run_concurrently(run: impl Fn(usize, (&str, &[&str])) -> Answer + Sync) -> Vec<Answer> {
    let (queries, run) = (Vec::from_iter(QUERIES.into_iter().enumerate()), &run);
    let run_chunk = |chunk: &[_]| {
        std::thread::scope(|scope| {
            let threads =
                chunk.iter().map(|&(index, query)| scope.spawn(move || run(index, query)));
            Vec::from_iter(Vec::from_iter(threads).into_iter().map(|it| it.join().unwrap()))
        })
    };
    queries.chunks(11).flat_map(run_chunk).collect()
}

/// Writes a genesis file in which only the stale validator answers.
fn write_stale_genesis(network: &Network) {
    let mut genesis = network.devnet.chain().genesis().clone();
    for entry in &mut genesis.validators[..STALE] {
        // Nothing can listen on port 0.
        entry.api_url = "http://127.0.0.1:0".into();
    }
    files::write_json(&network.directory.get_path("stale.json"), &genesis).unwrap();
}

/// Runs each query with its own proxies. Validator 0 repeats the stale validator's answers to the paths that
/// `is_repeated` selects. Each command must have asked both.
fn run_beside_liar(network: &Network, is_repeated: fn(&str) -> bool) -> Vec<Answer> {
    let stale_address = get_api_address(network.devnet.chain().genesis(), STALE);
    run_concurrently(|index, query| {
        let name = format!("proxied-{index}.json");
        let proxy = RewritingProxy::start_with_file(network, &[0, STALE], &name);
        let asked = Arc::new(Mutex::new(BTreeSet::<SocketAddr>::new()));
        let recorded = asked.clone();
        proxy.set_rewrite(move |request| {
            recorded.lock().unwrap().insert(request.upstream);
            let upstream =
                if is_repeated(&request.path) { stale_address } else { request.upstream };
            Request { upstream, ..request.clone() }.forward()
        });
        let answer = run_query(network, query, &format!("--genesis {name}"));
        wait_until(|| asked.lock().unwrap().len() == 2);
        answer
    })
}

/// Returns the answers beside a liar that repeats everything.
fn assert_queries_are_right(network: &mut Network) -> Vec<(Answer, Answer)> {
    write_stale_genesis(network);
    let refused = run_concurrently(|_, query| run_query(network, query, "--genesis stale.json"));
    assert_eq!(refused, vec![Err("unavailable".into()); QUERIES.len()]);
    let stale = run_concurrently(|_, query| {
        run_query(network, query, "--genesis stale.json --allow-stale")
    });
    let beside_stale = run_beside_liar(network, |_| false);
    let beside_covert_liar =
        run_beside_liar(network, |path| !["/v1/status", "/v1/certificates/latest"].contains(&path));
    let beside_liar = run_beside_liar(network, |_| true);

    network.devnet.validators_mut()[STALE].kill().unwrap();
    let expected = run_concurrently(|_, query| run_query(network, query, ""));
    for (index, (query, _)) in QUERIES.into_iter().enumerate() {
        assert_ne!(expected[index], Err("unavailable".into()), "{query}");
        assert_eq!(beside_stale[index], expected[index], "{query}");
        for actual in [&beside_covert_liar[index], &beside_liar[index]] {
            let is_right = *actual == expected[index] || actual.is_err();
            assert!(is_right, "`{query}` gave {actual:?}, expected {:?}", expected[index]);
        }
    }
    let unchanged = QUERIES.iter().zip(stale.iter().zip(&expected)).filter(|it| it.1.0 == it.1.1);
    assert_eq!(
        Vec::from_iter(unchanged.map(|it| it.0.0)),
        ["withdrawals"],
        "stale answers are right"
    );
    beside_liar.into_iter().zip(expected).collect()
}

/// Period 0 evicts every slot, so that later answers stay constant.
fn start_network() -> Network {
    let network = Network::start_with(ProofScheme::Token, |config| {
        (config.parameters.eviction_miss_count, config.parameters.slash_amount) = (1, Amount(7));
    });
    network.wait_for_readiness(STALE, "200 OK");
    network
}

/// Changes what the queries report, and waits until nothing else changes.
fn change_market(network: &Network) {
    let directory = &network.directory;
    directory.run_command("challenge --customer 0 --key customer.key --slot 4 --no-wait");
    directory.run_command("market set-quota --customer 0 --challenge-quota 77");
    let commitment = Digest::default();
    directory.run_command(&format!(
        "market assign --provider 1 --commitment {commitment} --size-bytes 1"
    ));
    wait_until(|| {
        let ledger = directory.query_json("status")["ledger"].take();
        ledger["owed_count"] == 0 && ledger["closed_challenge_count"] == 1
    });
    let period = directory.query_json("status")["ledger"]["period"].as_u64().unwrap();
    network.wait_for_deadline(period as u32);
}

fn cut_off_validator(network: &mut Network) {
    isolate_validator(network, STALE);
    network.wait_for_readiness(STALE, "is isolated");
}

/// Validators 0 to 2 return to their backups. The grace keeps period 0 open.
fn recover_majority(network: &mut Network) {
    let mut command = "recover --abandon-checkpoint 1000000 --config".to_string();
    for validator in &mut network.devnet.validators_mut()[..STALE] {
        validator.roll_back_data("early").unwrap();
        command += &format!(" {}", validator.get_config_file().display());
    }
    let report = network.directory.try_command(&command).unwrap_err();
    let (_, index) = report.rsplit_once("confirm with --checkpoint ").expect(&report);
    network.directory.run_command(&format!("{command} --checkpoint {index}"));
    network.devnet.validators_mut()[..STALE].iter_mut().for_each(|it| it.start().unwrap());
    (0..STALE).for_each(|index| network.wait_for_readiness(index, "200 OK"));
}

#[test]
fn queries_beside_an_isolated_validator_and_a_liar_are_right() {
    let mut network = start_network();
    cut_off_validator(&mut network);
    change_market(&network);
    assert_queries_are_right(&mut network);
}

#[test]
fn queries_beside_an_abandoned_history_and_a_liar_are_right() {
    let mut network = start_network();
    network.restart_all(|validator| validator.back_up_data("early"));
    change_market(&network);
    cut_off_validator(&mut network);
    recover_majority(&mut network);

    // Period 0 has no verdict in the continued history, so the wait does not end.
    let proxy = RewritingProxy::start(&network, &[STALE]);
    let request_count = Arc::new(Mutex::new(0));
    let counter = request_count.clone();
    proxy.set_rewrite(move |request| {
        *counter.lock().unwrap() += usize::from(request.path.ends_with("/verdict"));
        request.forward()
    });
    let mut waiting = (network.directory)
        .spawn_command("explain --slot 0 --period 0 --wait --validator 3 --genesis proxied.json");
    wait_until(|| *request_count.lock().unwrap() > 0);
    network.directory.assert_error("market refund --slash 0 --validator 3", "slash 0");

    // The liar and the abandoned validator leave no quorum in the continued history.
    for (actual, _) in assert_queries_are_right(&mut network) {
        assert_eq!(actual, Err("unavailable".into()));
    }
    assert_eq!(waiting.read_output(), "");
    assert!(waiting.stop_with_signal(rustix::process::Signal::TERM).code().is_none());
}

#[test]
fn drain_uses_no_stale_list_of_slots() {
    let mut network = Network::start_with(ProofScheme::Merkle, |config| {
        config.parameters.period_rounds = 100_000;
    });
    network.wait_for_readiness(STALE, "200 OK");
    cut_off_validator(&mut network);
    write_stale_genesis(&network);
    let directory = &network.directory;
    std::fs::create_dir(directory.get_path("state")).unwrap();
    directory.write_file("old/unused", "a file without a slot");
    let drain = "provider drain old --provider 0 --slot-directory slots-0 --state-directory state";
    directory.run_command(drain);
    for option in ["", "--allow-stale"] {
        let error = directory.query_error(&format!("{drain} --genesis stale.json {option}"));
        assert_eq!(error["code"], "unavailable", "{error}");
    }
}

#[test]
fn wait_for_a_challenge_ends_when_a_recovery_drops_it() {
    let mut network = Network::start_with(ProofScheme::Token, |config| {
        (config.parameters.response_window_rounds, config.parameters.period_rounds) =
            (9000, 36_000);
    });
    network.restart_all(|validator| validator.back_up_data("early"));
    let command = "challenge --customer 0 --key customer.key --slot 4";
    let mut waiting = network.directory.spawn_command(command);
    waiting.wait_for_output("Filed challenge 0");
    network.recover_from_backup("early");
    waiting.wait_for_output("the recovery to generation 1 has dropped challenge 0");
}

#[test]
fn followers_skip_no_slash_after_a_recovery() {
    let mut network =
        Network::start_with(ProofScheme::Token, |config| config.parameters.period_rounds = 80);
    network.restart_all(|validator| validator.back_up_data("early"));
    network.wait_for_deadline(0);
    network.directory.write_file("all.csv", "slot\n0\n1\n2\n3\n4\n5\n");
    network.directory.run_command("market release --from-csv all.csv");
    let last_period = network.directory.query_json("slot 5")["period"].as_u64().unwrap() as u32;
    network.wait_for_deadline(last_period + 1);
    // It starts after 12 or more slashes, and reads none before the recovery.
    let first_period = last_period + 2;
    let mut follower = (network.directory)
        .spawn_command(&format!("slashes --follow --csv --first-period {first_period}"));
    let mut stream = network.directory.spawn_command("slashes --follow --no-verify --csv");
    follower.wait_for_output("sequence,");
    stream.wait_for_output("\n11,");

    network.recover_from_backup("early");
    network.directory.write_file("most.csv", "slot\n0\n1\n2\n3\n4\n");
    network.directory.run_command("market release --from-csv most.csv");
    network.wait_for_deadline(first_period);
    let listed = network.directory.run_command(&format!("slashes --csv --period {first_period}"));
    follower.wait_for_output(listed.lines().nth(1).expect("slot 5 is slashed"));
    stream.wait_for_output("FORK");
}
