//! Every query against one validator that omits, invents or replays its answers.

use std::collections::HashMap;
use std::process::Output;
use std::sync::{Arc, Mutex};

use proofledger_types::api::VerdictInfo;
use proofledger_types::{Amount, Digest, ProofScheme, Round, ValidatorId, encode};
use serde_json::{Value, json};

use crate::harness::{assert_contains, wait_until};
use crate::network::Network;
use crate::rewriting_proxy::{Request, Response, RewritingProxy, omit_items};

const MORE_ROWS_HINT: &[u8] = b"More rows follow: continue with --cursor 1\n";

/// Each command with the JSON pointers of the fields that stay constant. `""` is all of it.
const QUERIES: [(&str, &[&str]); 17] = [
    ("slashes", &[""]),
    ("slashes --period 0", &[""]),
    ("slashes --no-verify --provider 1", &[""]),
    ("history --slot 0 --limit 1", &[""]),
    ("history --slot 1 --limit 1", &[""]),
    ("explain --slot 0 --period 0 --output /dev/null", &["/verdict", "/slash"]),
    ("explain --slot 1 --period 0 --output /dev/null", &["/verdict", "/slash"]),
    ("missing --period 0", &[""]),
    ("missing --challenges", &[""]),
    ("challenges", &[""]),
    ("market offers", &[""]),
    ("provider list", &[""]),
    ("provider slots --provider 1", &[""]),
    ("provider status --provider 1", &["/slash_count", "/evicted_slots", "/offers", "/collateral"]),
    ("slot 3", &["/provider", "/content"]),
    ("quota --customer 0", &["/challenge_quota"]),
    ("status", &["/ledger/slash_count", "/ledger/market_sequence"]),
];

/// Returns the newest period that any validator has opened.
fn fetch_newest_period(network: &Network) -> u64 {
    let fetch_period = |validator| {
        let status = network.directory.query_json(&format!("status --validator {validator}"));
        status["ledger"]["period"].as_u64().unwrap()
    };
    (0..4).map(fetch_period).max().unwrap()
}

/// Runs the queries concurrently with `options`, and asserts that none fails or warns. What depends
/// on the open period must be true for a period that was open meanwhile.
fn run_queries(network: &Network, options: &str) -> Vec<Vec<Value>> {
    let run_query = |query: &str| {
        // `status --validator` reports that validator's own view.
        let first_choice = if query == "status" { "" } else { "--validator 0" };
        let command = format!("{query} --json {first_choice} {options}");
        network.directory.build_command(&command).output().unwrap()
    };
    let first_period = network.directory.query_json("certificate")["checkpoint"]["period"].take();
    let outputs = std::thread::scope(|scope| {
        let threads = QUERIES.map(|(query, _)| scope.spawn(move || run_query(query)));
        threads.map(|thread| thread.join().unwrap())
    });
    let periods = first_period.as_u64().unwrap()..=fetch_newest_period(network);
    let check_output = |((query, pointers), output): ((&str, &[&str]), Output)| {
        // A history has a row for each closed period.
        let is_expected = |period| match query.starts_with("history") && period >= 2 {
            true => output.stderr == MORE_ROWS_HINT,
            false => output.stderr.is_empty(),
        };
        let is_correct = output.status.success() && periods.clone().any(is_expected);
        assert!(is_correct, "`{query} {options}` gave {output:?} in periods {periods:?}");
        let documents = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
        let select_fields = |mut document: Value| {
            if query == "provider list" {
                let period = document["period"].take().as_u64().unwrap();
                assert!(periods.contains(&period), "period {period}, expected {periods:?}");
            }
            pointers
                .iter()
                .map(|pointer| document.pointer(pointer).unwrap().clone())
                .collect::<Value>()
        };
        documents.map(Result::unwrap).map(select_fields).collect()
    };
    QUERIES.into_iter().zip(outputs).map(check_output).collect()
}

fn edit_verdict(request: &Request, edit: impl FnOnce(&mut VerdictInfo)) -> Option<Response> {
    request.path.ends_with("/verdict").then_some(())?;
    let mut info = borsh::from_slice(&request.forward().1).ok()?;
    edit(&mut info);
    Some((200, encode(&info)))
}

fn deny_everything(request: &Request) -> Response {
    match &*request.path {
        "/v1/status" => request.forward(),
        _ => (404, br#"{"code": "not_certified", "message": "none"}"#.into()),
    }
}

fn omit_slashes(request: &Request) -> Response {
    edit_verdict(request, |info| info.slash = None).unwrap_or_else(|| omit_items(request))
}

fn inflate_numbers(value: &mut Value) {
    match value {
        Value::Number(_) => *value = json!(u32::MAX),
        Value::Array(items) => items.iter_mut().for_each(inflate_numbers),
        Value::Object(fields) => {
            let narrow_names = ["validator", "version", "queue_delay", "supporting_validators"];
            let fields =
                fields.iter_mut().filter(|(name, _)| !narrow_names.contains(&name.as_str()));
            fields.for_each(|(_, field)| inflate_numbers(field));
        }
        _ => {}
    }
}

fn invent_answers(request: &Request) -> Response {
    let invent_slash = |info: &mut VerdictInfo| {
        let slash = json!({
            "sequence": 0, "slot": 1, "period": 0, "provider": 0, "amount": 1, "checkpoint": 1, "challenge": 0
        });
        info.slash = Some(serde_json::from_value(slash).unwrap());
    };
    edit_verdict(request, invent_slash).unwrap_or_else(|| {
        let (status, mut body) = request.forward();
        if let Ok(mut document) = serde_json::from_slice(&body) {
            inflate_numbers(&mut document);
            body = document.to_string().into();
        } else if let Some(first_item) = body.get_mut(4) {
            *first_item ^= 1;
        }
        (status, body)
    })
}

#[test]
fn queries_print_the_truth() {
    let network = Network::start_with(ProofScheme::Token, |config| {
        (config.parameters.eviction_miss_count, config.parameters.slash_amount) = (1, Amount(7));
    });
    let (directory, proxy) = (&network.directory, RewritingProxy::start(&network, &[0]));
    let _agent = network.start_agent(0, "");
    directory.run_command("challenge --customer 0 --key customer.key --slot 4 --no-wait");
    let assign_command = format!("market assign --provider 1 --commitment {}", Digest::default());
    directory.run_command(&format!("{assign_command} --size-bytes 1"));

    let recorded = Arc::new(Mutex::new(HashMap::new()));
    let replay_answers = move |request: &Request| {
        let earlier = recorded.lock().unwrap().get(&request.path).cloned();
        let response = earlier.unwrap_or_else(|| request.forward());
        if request.path != "/v1/status" {
            recorded.lock().unwrap().insert(request.path.clone(), response.clone());
        }
        response
    };
    proxy.set_rewrite(replay_answers.clone());
    std::thread::scope(|scope| {
        for (query, _) in QUERIES.into_iter().chain([("certificate", &[][..])]) {
            let command = format!("{query} --json --validator 0 --genesis proxied.json");
            scope.spawn(move || directory.try_command(&command));
        }
    });
    directory.write_file("released.csv", "slot\n0\n1\n2\n6\n");
    directory.run_command("market release --from-csv released.csv");
    directory.run_command(&format!("{assign_command} --size-bytes 2"));

    // The slashes follow the period's certificate by a checkpoint or two.
    network.wait_for_deadline(0);
    let export = directory.run_command("slashes --period 0 --provider 1 --csv");
    assert_eq!(export.lines().count(), 1 + 3, "{export}");
    // Once no slot is owed, the challenge has closed and every miss is slashed, the answers stay constant.
    let mut ledger = Value::Null;
    wait_until(|| {
        ledger = directory.query_json("status")["ledger"].take();
        ledger["owed_count"] == 0 && ledger["closed_challenge_count"] == 1
    });
    let period = ledger["period"].as_u64().unwrap();
    network.wait_for_round(Round(ledger["commit_round"].as_u64().unwrap()));
    let command = format!("slashes --period {}", period - 1);
    wait_until(|| directory.build_command(&command).output().unwrap().stderr.is_empty());

    let expected = run_queries(&network, "");
    let check_queries = |lie: &str| {
        let actual = run_queries(&network, "--genesis proxied.json");
        for (index, (query, _)) in QUERIES.iter().enumerate() {
            assert_eq!(actual[index], expected[index], "`{query}` against a validator that {lie}");
        }
        let get_index = |options| {
            directory.query_json(&format!("certificate {options}"))["checkpoint"]["index"].as_u64()
        };
        assert!(get_index("") <= get_index("--validator 0 --genesis proxied.json"), "{lie}");
    };
    // The second pass has a longer history than the replayed answers.
    for closed_period in [0, 1] {
        network.wait_for_deadline(closed_period);
        proxy.set_rewrite(replay_answers.clone());
        check_queries("replays");
        proxy.set_rewrite(deny_everything);
        check_queries("denies");
        proxy.set_rewrite(omit_slashes);
        check_queries("omits");
        proxy.set_rewrite(invent_answers);
        check_queries("invents");
    }
}

#[test]
fn export_during_a_halt_has_what_the_honest_validators_hold() {
    let mut network =
        Network::start_with(ProofScheme::Token, |config| config.parameters.period_rounds = 80);
    let proxy = RewritingProxy::start(&network, &[0]);
    let output = network.directory.build_command("slashes --period 9").output().unwrap();
    assert_contains(&String::from_utf8(output.stderr).unwrap(), "period 9 has not closed");
    network.wait_for_deadline(0);
    let expected = network.directory.run_command("slashes --period 0 --csv");
    assert_eq!(expected.lines().count(), 1 + 6);
    let mut status = network.directory.query_json("status");
    status["certified_checkpoint_index"] = json!(0);
    proxy.set_rewrite(move |request| match &*request.path {
        "/v1/status" => (200, status.to_string().into()),
        _ => deny_everything(request),
    });
    for validator in [0, 3].map(ValidatorId) {
        network.devnet.get_validator(validator).kill().unwrap();
    }
    network.wait_for_readiness(1, "is isolated");
    let command = "slashes --csv --validator 0 --genesis proxied.json --allow-stale";
    let output = network.directory.build_command(command).output().unwrap();
    assert_contains(&String::from_utf8(output.stdout).unwrap(), &expected);
    assert_contains(&String::from_utf8(output.stderr).unwrap(), "the answer may be stale");

    // Many followers must not fill the links of a halted network.
    let request_count = Arc::new(Mutex::new(0));
    let counter = request_count.clone();
    proxy.set_rewrite(move |request| {
        *counter.lock().unwrap() += 1;
        deny_everything(request)
    });
    let started_at = std::time::Instant::now();
    let mut follower = network.directory.spawn_command("slashes --follow --genesis proxied.json");
    follower.wait_for_output("the answer may be stale");
    let (count, seconds) = (*request_count.lock().unwrap(), started_at.elapsed().as_secs());
    assert!(count <= 20 + 2 * seconds, "{count} requests in {seconds} s");
}

/// The liar also overstates its progress, so that each command chooses it.
#[test]
fn index_prints_the_commitments_of_the_true_scheme_and_version() {
    let network = Network::start(ProofScheme::Compact);
    let (directory, proxy) = (&network.directory, RewritingProxy::start(&network, &[0]));
    directory.write_file("slots-0/new", "a file without a slot");
    let command = "provider index slots-0 --provider 0";
    let expected = directory.run_command(command);
    assert_eq!(expected.lines().count(), 2, "{expected}");
    for (field, value) in [("version", json!(3)), ("proof_scheme", json!("merkle"))] {
        proxy.set_rewrite(move |request| {
            if request.path != "/v1/status" {
                return omit_items(request);
            }
            let mut status: Value = serde_json::from_slice(&request.forward().1).unwrap();
            status["protocol"][field] = value.clone();
            status["ledger"]["commit_round"] = json!(u32::MAX);
            (200, status.to_string().into())
        });
        let actual =
            directory.run_command(&format!("{command} --validator 0 --genesis proxied.json"));
        assert_eq!(actual, expected, "{field}");
    }
}
