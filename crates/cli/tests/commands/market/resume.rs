//! Interrupted, repeated and concurrent market commands move money exactly once.

use std::fs::File;
use std::sync::mpsc::channel;
use std::sync::{Arc, Mutex, Once};
use std::time::Duration;

use proofledger_types::testnet::INITIAL_COLLATERAL;
use proofledger_types::{
    Amount, Digest, MarketOperation, ProofScheme, ProviderId, SubmissionBody, ValidatorId, files,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::harness::{WorkingDirectory, assert_contains, wait_until};
use crate::network::Network;
use crate::rewriting_proxy::{Request, RewritingProxy, omit_items};

const UNNAMED_COMMAND: &str = "market add-collateral --from-csv deposits.csv";
const DEPOSIT_COMMAND: &str =
    "market add-collateral --from-csv deposits.csv --idempotency-key first";

/// No period ends, so nothing is slashed.
pub fn start_network(scheme: ProofScheme) -> Network {
    Network::start_with(scheme, |config| config.parameters.period_rounds = 72_000)
}

pub fn get_deposit(network: &Network, provider: u32) -> u64 {
    let command = format!("provider list --cursor {provider} --limit 1");
    let account = network.directory.query_json(&command);
    assert_eq!(account["collateral"], INITIAL_COLLATERAL.0);
    account["pending_deposit"].as_u64().unwrap()
}

/// Refuses every submission, and keeps it so that it can be sent later.
fn withhold_submissions(proxy: &RewritingProxy) -> Arc<Mutex<Vec<Request>>> {
    let withheld = Arc::new(Mutex::new(Vec::new()));
    let requests = withheld.clone();
    proxy.set_rewrite(move |request| {
        if request.method != "POST" {
            return omit_items(request);
        }
        requests.lock().unwrap().push(request.clone());
        (503, br#"{"code": "overloaded", "message": "later"}"#.into())
    });
    withheld
}

fn send_withheld(withheld: &Mutex<Vec<Request>>) {
    for request in std::mem::take(&mut *withheld.lock().unwrap()) {
        assert_eq!(request.forward().0, 200);
    }
}

/// Validators answer like this during an outage.
#[test]
fn undecided_row_is_neither_cancelled_nor_blamed() {
    use proofledger_types::api::{ItemResult, Rejection, SubmitResponse};
    let network = start_network(ProofScheme::Token);
    let (directory, proxy) = (&network.directory, RewritingProxy::start(&network, &[0, 1, 2, 3]));
    let first_body = std::sync::OnceLock::new();
    proxy.set_rewrite(move |request| {
        if request.method != "POST"
            || *first_body.get_or_init(|| request.body.clone()) != request.body
        {
            return request.forward();
        }
        let results = vec![ItemResult::Rejected { reason: Rejection::Undecided }];
        (200, proofledger_types::encode(&SubmitResponse { results, receipt: None }))
    });
    directory.write_file("deposits.csv", "provider,amount\n0,7\n");
    let command = format!("{DEPOSIT_COMMAND} --genesis proxied.json");
    directory.assert_error(&command, "the result is unknown");
    assert_eq!(get_sequence(&network), 0);
    directory.run_command(DEPOSIT_COMMAND);
    assert_eq!(get_deposit(&network, 0), 7);
}

#[test]
fn files_that_are_interrupted_at_random_apply_exactly_once() {
    const ROW_COUNT: u64 = 4500;
    let mut network = start_network(ProofScheme::Token);
    let proxy = RewritingProxy::start(&network, &[0]);
    let (withheld, mut rng) = (withhold_submissions(&proxy), StdRng::seed_from_u64(1));
    // Equal rows, and cells with line breaks.
    let deposits = (0..ROW_COUNT).map(|index| format!("0,{},\"a\nb\"\n\n", 1 + index / 2));
    network.directory.write_file(
        "deposits.csv",
        format!("provider,amount,note\n{}", String::from_iter(deposits)),
    );
    let slots = (0..ROW_COUNT).map(|index| format!("1,{},{}\n", Digest::default(), 1 + index / 2));
    network.directory.write_file(
        "slots.csv",
        format!("provider,commitment,size_bytes\n{}", String::from_iter(slots)),
    );
    let commands = [DEPOSIT_COMMAND, "market assign --from-csv slots.csv"]
        .map(|command| format!("{command} --genesis proxied.json"));

    for _ in 0..12 {
        let command = &commands[rng.random_range(0..commands.len())];
        let first_choice = rng.random_range(0..4);
        let mut process =
            network.directory.spawn_command(&format!("{command} --validator {first_choice}"));
        let (line_count, paused_count) = (rng.random_range(1..=2), rng.random_range(0..=2));
        wait_until(|| {
            let output = process.read_output();
            output.matches("Applying").count() >= line_count || output.contains("Applied")
        });
        let paused = (2..2 + paused_count).map(ValidatorId);
        paused.clone().for_each(|index| network.devnet.get_validator(index).pause().unwrap());
        std::thread::sleep(Duration::from_millis(rng.random_range(0..200)));
        // SIGTERM acts like Ctrl-C here, and a background job does not inherit it as ignored.
        process.stop_with_signal(if rng.random() { Signal::TERM } else { Signal::KILL });
        paused.for_each(|index| network.devnet.get_validator(index).resume().unwrap());
        assert!(!process.read_output().contains("error"), "{}", process.read_output());
    }
    for command in commands.iter().chain(&commands) {
        network.directory.run_command(&format!("{command} --validator 0"));
    }
    send_withheld(&withheld);
    assert_eq!(get_deposit(&network, 0), (0..ROW_COUNT).map(|index| 1 + index / 2).sum::<u64>());
    assert_eq!(network.directory.query_json("status")["ledger"]["slot_count"], 6 + ROW_COUNT);
}

#[test]
fn deposit_with_an_unknown_result_is_resumed_at_once() {
    let mut network = start_network(ProofScheme::Token);
    let proxy = RewritingProxy::start(&network, &[0, 1, 2, 3]);
    let pids = [2, 3].map(|index| {
        let pid = network.devnet.get_validator(ValidatorId(index)).get_pid().unwrap();
        Pid::from_raw(pid as i32).unwrap()
    });
    let send_signal = move |signal| pids.iter().for_each(|&pid| kill_process(pid, signal).unwrap());
    let pause = Once::new();
    proxy.set_rewrite(move |request| {
        if request.method == "POST" {
            pause.call_once(|| send_signal(Signal::STOP));
        }
        request.forward()
    });
    network.directory.write_file("deposits.csv", "provider,amount\n0,1\n0,10\n0,100\n");
    let error = network.directory.try_command(&format!("{DEPOSIT_COMMAND} --genesis proxied.json"));
    send_signal(Signal::CONT);
    assert_contains(&error.unwrap_err(), "at row 2 (sequence 0), the result is unknown");
    network
        .directory
        .assert_output(&format!("{DEPOSIT_COMMAND} --first-row 2"), "Applied 3 operations");
    assert_eq!(get_deposit(&network, 0), 111);
}

#[test]
fn signed_rows_that_were_not_applied_cannot_apply_later() {
    let network = start_network(ProofScheme::Token);
    let (directory, proxy) = (&network.directory, RewritingProxy::start(&network, &[0, 1, 2, 3]));
    let withheld = withhold_submissions(&proxy);
    directory.write_file("deposits.csv", "provider,amount\n0,1\n0,10\n0,100\n");
    let mut process = directory.spawn_command(&format!("{DEPOSIT_COMMAND} --genesis proxied.json"));
    wait_until(|| !withheld.lock().unwrap().is_empty());
    process.stop_with_signal(Signal::KILL);
    directory.run_command("market add-collateral --provider 1 --amount 5");
    send_withheld(&withheld);
    assert_eq!([0, 1].map(|provider| get_deposit(&network, provider)), [0, 5]);

    // Another holder of the key takes the sequence number of the first row.
    let operation = MarketOperation::AddCollateral { provider: ProviderId(1), amount: Amount(5) };
    let key = network.seed.derive_market_seed().to_signing_key();
    let submission =
        SubmissionBody::Market { sequence: 4, operation }.sign(network.devnet.chain(), &key);
    let (body, interference) = (json!({ "submissions": [submission] }).to_string(), Once::new());
    proxy.set_rewrite(move |request| {
        if request.method == "POST" {
            let other = Request { is_binary: false, body: body.clone().into(), ..request.clone() };
            interference.call_once(|| {
                wait_until(|| String::from_utf8_lossy(&other.forward().1).contains("applied"))
            });
        }
        request.forward()
    });
    let command = format!("{DEPOSIT_COMMAND} --genesis proxied.json");
    directory.assert_output(&command, "Applied 3 operations, with effect from the next period.\n");
    assert_eq!([0, 1].map(|provider| get_deposit(&network, provider)), [111, 10]);

    let sequence = get_sequence(&network);
    directory.assert_error("market cancel-upgrade", "was rejected: no upgrade is scheduled");
    assert_eq!(get_sequence(&network), sequence + 1, "a rejected operation is cancelled");
}

#[test]
fn interrupted_command_does_not_change_the_meaning_of_another() {
    let network = start_network(ProofScheme::Token);
    let (directory, proxy) = (&network.directory, RewritingProxy::start(&network, &[0, 1, 2, 3]));
    let interrupt_command = |command: &str, is_applied: bool| {
        let withheld = withhold_submissions(&proxy);
        let mut process = directory.spawn_command(&format!("{command} --genesis proxied.json"));
        wait_until(|| !withheld.lock().unwrap().is_empty());
        process.stop_with_signal(Signal::KILL);
        if is_applied {
            let request = withheld.lock().unwrap()[0].clone();
            let get_sequence =
                || directory.query_json("status")["ledger"]["market_sequence"].as_u64();
            let sequence = get_sequence();
            wait_until(|| request.forward().0 == 200 && get_sequence() > sequence);
        }
    };
    let write_rows = |rows: &str| {
        directory.write_file("deposits.csv", format!("provider,amount,deposit_reference\n{rows}"))
    };
    let from_row_3 = &format!("{UNNAMED_COMMAND} --first-row 3");

    write_rows("0,1,a\n0,2,b\n");
    interrupt_command(UNNAMED_COMMAND, false);
    directory.run_command(from_row_3);
    assert_eq!(get_deposit(&network, 0), 2, "--first-row excludes a signed row");

    write_rows("0,10,c\n0,20,d\n");
    interrupt_command(from_row_3, false);
    write_rows("0,1,a\n0,2,b\n");
    directory.run_command(from_row_3);
    assert_eq!(get_deposit(&network, 0), 2, "the signed row of another file is cancelled");
    write_rows("0,30,e\n0,40,f\n");
    interrupt_command(from_row_3, false);
    directory.run_command(UNNAMED_COMMAND);
    assert_eq!(get_deposit(&network, 0), 72, "--first-row is not inherited");

    write_rows("0,x,g\n0,100,h\n");
    interrupt_command(from_row_3, true);
    directory.run_command(&format!("{from_row_3} --idempotency-key late"));
    write_rows("0,5,g\n0,100,h\n");
    directory.run_command(from_row_3);
    assert_eq!(get_deposit(&network, 0), 172);

    let unnamed = "market add-collateral --provider 1 --amount 1000";
    let named = &format!("{unnamed} --idempotency-key invoice");
    interrupt_command(named, true);
    directory.run_command(unnamed);
    directory.run_command(named);
    assert_eq!(get_deposit(&network, 1), 2000);
}

#[test]
fn discarded_or_cancelled_deposit_is_applied_by_its_retry() {
    let mut network = start_network(ProofScheme::Token);
    network.restart_all(|validator| validator.back_up_data("early"));
    let named = "market add-collateral --provider 0 --amount 1000 --idempotency-key invoice";
    network.directory.run_command(named);
    // Like `recover` from an outdated copy, this continues the chain from an earlier checkpoint.
    network.fork_from_backup("early");
    let (directory, proxy) = (&network.directory, RewritingProxy::start(&network, &[0, 1, 2, 3]));
    directory
        .run_command("market add-collateral --provider 1 --amount 1 --journal-directory other");
    directory.run_command(named);
    assert_eq!(get_deposit(&network, 0), 1000);

    // The second command is killed while it cancels the first, and a validator still sends that.
    directory.write_file("deposits.csv", "provider,amount\n0,5\n");
    let [_, cancellation] = [DEPOSIT_COMMAND, "market release --slot 0"].map(|command| {
        let withheld = withhold_submissions(&proxy);
        let mut process = directory.spawn_command(&format!("{command} --genesis proxied.json"));
        wait_until(|| !withheld.lock().unwrap().is_empty());
        process.stop_with_signal(Signal::KILL);
        withheld
    });
    send_withheld(&cancellation);
    directory.run_command(DEPOSIT_COMMAND);
    assert_eq!(get_deposit(&network, 0), 1005);
}

#[test]
fn only_a_deliberate_repetition_deposits_again() {
    let network = start_network(ProofScheme::Token);
    let directory = &network.directory;
    directory.write_file("deposits.csv", "provider,amount\n0,1\n");
    directory.run_command(DEPOSIT_COMMAND);
    directory.assert_output(DEPOSIT_COMMAND, "It was applied earlier, and not again");
    for _ in 0..2 {
        directory.run_command(&format!("{UNNAMED_COMMAND} --idempotency-key second"));
    }
    let command = "market add-collateral --provider 0 --amount 10";
    directory
        .assert_error(&format!("{command} --idempotency-key second"), "used for other operations");
    assert_eq!(get_deposit(&network, 0), 2);

    std::thread::scope(|scope| {
        drop([(); 2].map(|()| scope.spawn(|| directory.run_command(command))))
    });
    let output = directory
        .build_command(command)
        .stdout(File::create("/dev/full").unwrap())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_contains(&String::from_utf8(output.stderr).unwrap(), "Added 10");
    assert_eq!(get_deposit(&network, 0), 32);

    directory.write_file("deposits.csv", format!("provider,amount\n0,5\n0,{}\n", u64::MAX - 5));
    let command = format!("{UNNAMED_COMMAND} --idempotency-key third");
    directory.assert_error(&command, "nothing was applied: deposits of");
}

#[test]
fn assign_reads_the_compact_column_and_ignores_a_validator_that_hides_offers() {
    let network = start_network(ProofScheme::Compact);
    let (directory, proxy) = (&network.directory, RewritingProxy::start(&network, &[0]));
    proxy.set_rewrite(omit_items);
    let [digest, compact] = [1, 2].map(|byte| Digest([byte; 32]));
    let table =
        format!("provider,commitment,size_bytes,compact_commitment\n0,{digest},9,{compact}\n");
    directory.write_file("slots.csv", table);
    let command = "market assign --from-csv slots.csv --validator 0 --genesis proxied.json";
    directory.assert_output(command, "Assigned slot 6");
    directory.assert_output(command, "Applied 0 operations");
    assert_eq!(directory.query_json("slot 6")["content"]["commitment"], compact.to_string());
}

#[test]
fn assign_takes_the_keyed_commitment_and_recognizes_the_unkeyed_one() {
    let [digest, unkeyed, keyed] = [1, 2, 3].map(|byte| Digest([byte; 32]));
    let network = start_network(ProofScheme::Compact);
    let directory = &network.directory;
    let header = "provider,commitment,size_bytes,compact_commitment,keyed_commitment";
    directory.write_file("slots.csv", format!("{header}\n0,{digest},9,{unkeyed},{keyed}\n"));
    directory.run_command("market assign --from-csv slots.csv");
    assert_eq!(directory.query_json("slot 6")["content"]["commitment"], keyed.to_string());
    // A slot from before protocol version 4 has the other commitment of its row.
    directory.write_file("other.csv", format!("{header}\n0,{digest},9,{keyed},{unkeyed}\n"));
    directory.assert_output("market assign --from-csv other.csv", "Applied 0 operations");
}

#[test]
fn assign_needs_no_commitment_beside_a_column_that_replaces_it() {
    let network = start_network(ProofScheme::Compact);
    let (directory, command) = (&network.directory, "market assign --from-csv slots.csv");
    for (slot, column) in [(6, "keyed_commitment"), (7, "compact_commitment")] {
        let commitment = Digest([slot; 32]).to_string();
        let table = format!("provider,{column},size_bytes\n0,{commitment},9\n");
        directory.write_file("slots.csv", table);
        directory.assert_output(command, &format!("Assigned slot {slot}"));
        directory.assert_output(command, "Applied 0 operations");
        let record = directory.query_json(&format!("slot {slot}"));
        assert_eq!(record["content"]["commitment"], commitment);
    }
    directory.write_file("slots.csv", "provider,size_bytes\n0,9\n");
    directory.assert_error(command, "the header has no column commitment");
    let keyed = Digest([8; 32]);
    let table = format!("provider,commitment,keyed_commitment,size_bytes\n0,abc,{keyed},9\n");
    directory.write_file("slots.csv", table);
    directory.assert_error(command, "expected 64 hexadecimal digits");
}

/// Kills `command` once it has signed operations, which no validator receives. Returns their request.
pub fn interrupt_after_signing(network: &Network, command: &str) -> Request {
    let proxy = RewritingProxy::start(network, &[0, 1, 2, 3]);
    let withheld = withhold_submissions(&proxy);
    let mut process = network.directory.spawn_command(&format!("{command} --genesis proxied.json"));
    wait_until(|| !withheld.lock().unwrap().is_empty());
    process.stop_with_signal(Signal::KILL);
    withheld.lock().unwrap()[0].clone()
}

/// Sends the submission `request` until it has used a sequence number.
pub fn deliver_request(network: &Network, request: &Request) {
    let sequence = get_sequence(network);
    wait_until(|| request.forward().0 == 200 && get_sequence(network) > sequence);
}

/// Kills `command` once it has signed its first batch, and then applies that batch.
pub fn interrupt_after_commit(network: &Network, command: &str) {
    deliver_request(network, &interrupt_after_signing(network, command));
}

pub fn get_sequence(network: &Network) -> u64 {
    network.directory.query_json("status")["ledger"]["market_sequence"].as_u64().unwrap()
}

/// Uses more sequence numbers than validators retain results.
pub fn displace_results(directory: &WorkingDirectory, key_name: &str) {
    let chain = Arc::new(files::read_chain(&directory.get_path("genesis.json")).unwrap());
    let key = files::read_key_file(&directory.get_path(key_name)).unwrap().to_signing_key();
    let get_sequence =
        || directory.query_json("status")["ledger"]["market_sequence"].as_u64().unwrap();
    let (first, count) = (get_sequence(), chain.latest_epoch().config().retained_operation_count);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = proofledger_client::Client::new(chain.clone(), Default::default()).unwrap();
        for sequences in Vec::from_iter((first..).take(count + 1)).chunks(4096) {
            let submissions = sequences.iter().map(|&sequence| {
                SubmissionBody::Market { sequence, operation: MarketOperation::CANCELLATION }
                    .sign(&chain, &key)
            });
            client.submit(submissions.collect()).await.unwrap();
        }
    });
    assert!(get_sequence() > first + count as u64);
}

/// Rewrites the journal as releases before 0.6.0 stored it, with only its newest run. That run has
/// applied the first rows of its file, each of which is an operation and whether it has its identifier.
pub fn write_earlier_journal(
    network: &Network,
    rows: &[(serde_json::Value, bool)],
    edit_run: impl FnOnce(&mut serde_json::Value),
) {
    let digests = Vec::from_iter(rows.iter().map(|(operation, has_identifier)| {
        let operation: MarketOperation = serde_json::from_value(operation.clone()).unwrap();
        Digest::hash_value("proofledger/v1/market-row", &(operation, has_identifier))
    }));
    let applied_digest = digests.iter().fold(Digest::default(), |chain, digest| {
        Digest::hash_value("proofledger/v1/market-journal", &(chain, digest))
    });
    edit_journal(network, |state| {
        let newest = state["runs"].as_array().unwrap().last().unwrap();
        let select_fields = |name: &str, fields: &[&str]| {
            serde_json::Value::from_iter(
                fields.iter().map(|&field| (field, newest[name][field].clone())),
            )
        };
        let mut run = json!({
            "source": select_fields("source", &["kind", "idempotency_key", "file_digest", "path", "rows_digest"]),
            "applied_ranges": [{"start": 0, "end": rows.len()}],
            "applied_digest": applied_digest,
            "first_sequence": newest["first_sequence"],
            "last_applied": select_fields("last_applied", &["operation", "sequence", "row_number", "row_index"]),
            "is_reported": true,
        });
        run["last_applied"]["row_digest"] = json!(digests.last());
        edit_run(&mut run);
        *state = json!({"version": 1, "runs": [run], "batch": []});
    });
}

fn edit_journal(network: &Network, edit_state: impl FnOnce(&mut serde_json::Value)) {
    let name = format!("market.key.journal/{}.json", network.devnet.chain().id());
    let mut state = serde_json::from_slice(&network.directory.read_file(&name)).unwrap();
    edit_state(&mut state);
    network.directory.write_file(&name, state.to_string());
}

/// A deposit of 0 needs a provider.
#[test]
fn signed_rows_are_cancelled_before_a_provider_is_registered() {
    let network = Network::start_without_accounts();
    let directory = &network.directory;
    let keys = [0, 1, 2].map(|index| directory.run_command(&format!("keygen {index}.key")));
    let rows = format!("customer,challenge_quota,public_key\n0,1,{}1,1,{}", keys[0], keys[1]);
    directory.write_file("customers.csv", rows);
    let request =
        interrupt_after_signing(&network, "market register-customer --from-csv customers.csv");
    directory.run_command(&format!(
        "market register-customer --challenge-quota 1 --public-key {}",
        keys[2]
    ));
    assert_eq!(request.forward().0, 200);
    assert_eq!(directory.query_json("status")["ledger"]["customer_count"], 1);
}

/// The batch is above the market's sequence, as after a `recover` that has discarded three operations.
#[test]
fn batch_after_discarded_operations_is_cancelled_and_the_journal_stays_usable() {
    let network = start_network(ProofScheme::Token);
    let named_command = "market add-collateral --provider 1 --amount 5 --idempotency-key invoice";
    network.directory.run_command(named_command);
    network.directory.write_file("deposits.csv", "provider,amount\n0,7\n");
    interrupt_after_signing(&network, DEPOSIT_COMMAND);
    edit_journal(&network, |state| state["batch"][0]["sequence"] = 4.into());
    network.directory.run_command(DEPOSIT_COMMAND);
    network.directory.run_command(named_command);
    assert_eq!([0, 1].map(|provider| get_deposit(&network, provider)), [7, 5]);
    assert_eq!(network.directory.query_json("status")["ledger"]["market_sequence"], 7);
}

/// The command has locked and read its journal when it sends its first request.
#[test]
fn replaced_journal_directory_stops_the_command_before_it_writes_or_signs() {
    let network = start_network(ProofScheme::Token);
    let (directory, proxy) = (&network.directory, RewritingProxy::start(&network, &[0, 1, 2, 3]));
    let [path, moved_path] = ["market.key.journal", "moved"].map(|name| directory.get_path(name));
    let (replacement, paths) = (Once::new(), [path.clone(), moved_path.clone()]);
    proxy.set_rewrite(move |request| {
        replacement.call_once(|| {
            std::fs::rename(&paths[0], &paths[1]).unwrap();
            std::fs::create_dir(&paths[0]).unwrap();
        });
        request.forward()
    });
    let command = "market add-collateral --provider 0 --amount 5 --genesis proxied.json";
    directory.assert_error(command, "the directory was replaced");
    assert_eq!([path, moved_path].map(|path| path.read_dir().unwrap().count()), [0, 0]);
    assert_eq!(get_deposit(&network, 0), 0);
}

/// Each `--journal-directory` stands for another machine.
#[test]
fn deposits_are_paid_once_without_their_journal() {
    let network = start_network(ProofScheme::Token);
    let directory = &network.directory;
    let on_machine = |command: &str, name| format!("{command} --journal-directory {name}");
    directory.write_file("deposits.csv", "provider,amount\n0,1\n0,10\n0,10\n0,100\n");
    directory.run_command(&on_machine(&format!("{DEPOSIT_COMMAND} --first-row 4"), "a"));
    directory.assert_output(&on_machine(DEPOSIT_COMMAND, "b"), "Applied 4 operations");
    for _ in 0..2 {
        directory.assert_output(
            &on_machine(DEPOSIT_COMMAND, "c"),
            "4 of these rows were applied earlier",
        );
    }
    assert_eq!(get_deposit(&network, 0), 121);
    directory.write_file("deposits.csv", "provider,amount,month\n0,1,May\n");
    directory.run_command(&on_machine(&format!("{UNNAMED_COMMAND} --idempotency-key may"), "c"));
    assert_eq!(get_deposit(&network, 0), 122);

    let unnamed = "market add-collateral --provider 1 --amount 1000";
    let named = &format!("{unnamed} --idempotency-key invoice");
    for name in ["a", "b", "b"] {
        let result = directory.query_json(&on_machine(named, name));
        let expected =
            MarketOperation::AddCollateral { provider: ProviderId(1), amount: Amount(1000) };
        assert_eq!(result["last_operation"], json!(expected));
    }
    assert_eq!(get_deposit(&network, 1), 1000);

    // The proxy holds the first submission until the other machine has used its sequence number.
    let (proxy, (sender, receiver)) = (RewritingProxy::start(&network, &[0, 1, 2, 3]), channel());
    let gate = Arc::new(Mutex::new(()));
    let (guard, proxy_gate) = (gate.lock().unwrap(), gate.clone());
    proxy.set_rewrite(move |request| {
        if request.method == "POST" {
            let _ = sender.send(());
            drop(proxy_gate.lock());
        }
        request.forward()
    });
    let command = on_machine(&format!("{unnamed} --genesis proxied.json"), "a");
    std::thread::scope(|scope| {
        let slower = scope.spawn(|| directory.try_command(&command));
        receiver.recv().unwrap();
        directory.run_command(&on_machine(unnamed, "b"));
        drop(guard);
        slower.join().unwrap().unwrap();
    });
    assert_eq!(get_deposit(&network, 1), 3000, "two equal deposits count as one");
}

/// `recover` continues from copies that lack the later commands, and skips sequence numbers.
#[test]
fn commands_that_a_recovery_has_discarded_are_applied_by_their_repetition() {
    let mut network = start_network(ProofScheme::Token);
    let assign = format!("assign --provider 0 --commitment {} --size-bytes 1", Digest::default());
    let build_commands = |name| {
        [&assign, "add-collateral --provider 0 --amount 10"]
            .map(|command| format!("market {command} --idempotency-key {name}-{}", &command[..3]))
    };
    let (kept, discarded) = (build_commands("kept"), build_commands("discarded"));
    kept.iter().for_each(|command| drop(network.directory.run_command(command)));
    network.restart_all(|validator| validator.back_up_data("early"));
    discarded.iter().for_each(|command| drop(network.directory.run_command(command)));
    interrupt_after_signing(&network, "market release --slot 0");

    network.recover_from_backup("early");

    for command in [&kept, &discarded, &kept, &discarded].into_iter().flatten() {
        network.directory.run_command(command);
    }
    assert_eq!(get_deposit(&network, 0), 20);
    assert_eq!(network.directory.query_json("status")["ledger"]["slot_count"], 8);
}

#[test]
fn resumed_file_does_not_undo_a_later_command() {
    let network = start_network(ProofScheme::Token);
    let directory = &network.directory;
    directory.write_file("moves.csv", "slot,provider\n0,1\n1,1\n");
    let command = "market move --from-csv moves.csv";
    let proxy = RewritingProxy::start(&network, &[0, 1, 2, 3]);
    let withheld = withhold_submissions(&proxy);
    let mut process = directory.spawn_command(&format!("{command} --genesis proxied.json"));
    wait_until(|| !withheld.lock().unwrap().is_empty());
    process.stop_with_signal(Signal::KILL);
    let request = withheld.lock().unwrap()[0].clone();
    let get_sequence = || directory.query_json("status")["ledger"]["market_sequence"].take();
    wait_until(|| request.forward().0 == 200 && get_sequence() == 2);
    let count_offers = || directory.run_command("market offers --json").lines().count();
    directory.run_command("market move --slot 0 --provider 0");
    directory.run_command(command);
    assert_eq!(count_offers(), 1);
    directory.run_command(command);
    assert_eq!(count_offers(), 2, "a finished file is a new operation");
}

/// A faulty validator can order a part of a request.
#[test]
fn first_row_after_the_applied_part_of_a_batch_applies_the_rest() {
    let network = start_network(ProofScheme::Token);
    let directory = &network.directory;
    directory.write_file("deposits.csv", "provider,amount\n0,1\n0,10\n0,100\n");
    let proxy = RewritingProxy::start(&network, &[0, 1, 2, 3]);
    let withheld = withhold_submissions(&proxy);
    let mut process = directory.spawn_command(&format!("{DEPOSIT_COMMAND} --genesis proxied.json"));
    wait_until(|| !withheld.lock().unwrap().is_empty());
    process.stop_with_signal(Signal::KILL);
    let mut request = withheld.lock().unwrap()[0].clone();
    let mut body: proofledger_types::api::SubmitRequest = borsh::from_slice(&request.body).unwrap();
    body.submissions.truncate(1);
    request.body = proofledger_types::encode(&body);
    let get_sequence = || directory.query_json("status")["ledger"]["market_sequence"].take();
    wait_until(|| request.forward().0 == 200 && get_sequence() == 1);
    directory.run_command(&format!("{DEPOSIT_COMMAND} --first-row 3"));
    assert_eq!(get_deposit(&network, 0), 111);
}

#[test]
fn commands_are_repeated_after_the_epoch_has_changed() {
    let network =
        Network::start_with(ProofScheme::Merkle, |config| config.parameters.period_rounds = 40);
    let directory = &network.directory;
    let [digest, unkeyed, keyed] = [1, 2, 3].map(|byte| Digest([byte; 32]));
    let header = "provider,commitment,size_bytes,compact_commitment,keyed_commitment";
    directory.write_file("slots.csv", format!("{header}\n0,{digest},9,{unkeyed},{keyed}\n"));
    let named_assignment = "market assign --from-csv slots.csv --idempotency-key slots";
    directory.assert_output(named_assignment, "Assigned slot 6");
    let named_adoption = "market adopt-compact --idempotency-key adoption";
    directory.run_command(named_adoption);
    let sequence = get_sequence(&network);
    wait_until(|| directory.run_command("status").contains("new slots are compact"));
    directory.assert_output(named_adoption, "New slots need `compact` commitments");
    assert_eq!(get_sequence(&network), sequence);
    directory.assert_output("market assign --from-csv slots.csv", "Applied 0 operations");
    // The row now stands for another commitment.
    directory.assert_output(named_assignment, "applied_earlier  6");
    assert_eq!(directory.query_json("status")["ledger"]["slot_count"], 7);
}

/// A slot that is created after the adoption needs a `compact` commitment.
#[test]
fn assignment_around_the_adoption_gets_the_commitment_of_its_scheme() {
    let network =
        Network::start_with(ProofScheme::Merkle, |config| config.parameters.period_rounds = 40);
    let (directory, command) = (&network.directory, "market assign --from-csv slots.csv");
    let [digest, keyed] = [1, 2].map(|byte| Digest([byte; 32]));
    let header = "provider,commitment,size_bytes,keyed_commitment";
    directory.write_file("slots.csv", format!("{header}\n0,{digest},9,{keyed}\n"));
    interrupt_after_signing(&network, command);
    // The status is that of the last period before an adoption.
    let proxy = RewritingProxy::start(&network, &[0, 1, 2, 3]);
    proxy.set_rewrite(|request| {
        let (status, body) = request.forward();
        if request.path != "/v1/status" {
            return (status, body);
        }
        let mut document: serde_json::Value = serde_json::from_slice(&body).unwrap();
        document["ledger"]["period"] = 8.into();
        document["protocol"]["compact_adoption"] =
            json!({"first_period": 9, "proof_sample_count": 8, "response_sample_count": 1});
        (status, document.to_string().into())
    });
    let other_command = format!("{command} --genesis proxied.json --journal-directory other");
    assert_eq!(directory.query_error(&other_command)["code"], "adoption_pending");

    directory.run_command("market adopt-compact --journal-directory other");
    wait_until(|| directory.run_command("status").contains("new slots are compact"));
    // As if the batch had been signed after `adopt-compact`, while new slots were still `merkle`.
    edit_journal(&network, |state| {
        let batch = state["batch"].as_array_mut().unwrap().iter_mut();
        batch.zip(1..).for_each(|(planned, sequence)| planned["sequence"] = sequence.into());
    });
    directory.assert_output(command, "Assigned slot 6");
    assert_eq!(directory.query_json("slot 6")["content"]["commitment"], keyed.to_string());
}
