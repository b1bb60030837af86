//! A payment is credited once, however its file is edited, saved, split or repeated.

use proofledger_expected_failure::expect_failure;
use proofledger_types::{Amount, Digest, MarketOperation, ProofScheme, ProviderId, files};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::resume::{
    displace_results, get_deposit, get_sequence, interrupt_after_commit, interrupt_after_signing,
    start_network, write_earlier_journal,
};
use crate::harness::{BINARY, Process, WorkingDirectory, assert_contains, wait_until};
use crate::network::Network;
use crate::rewriting_proxy::RewritingProxy;
use crate::upgrade::stored_network::StoredNetwork;

const COMMAND: &str = "market add-collateral --from-csv deposits.csv";
const HEADER: &str = "provider,amount,deposit_reference\n";

fn get_deposits(network: &Network) -> [u64; 2] {
    [0, 1].map(|provider| get_deposit(network, provider))
}

/// Runs the commands at once. They may take each other's sequence numbers.
fn run_concurrently(network: &Network, commands: &[String]) {
    let directory = &network.directory;
    std::thread::scope(|scope| {
        for command in commands {
            scope.spawn(move || directory.run_command(command));
        }
    });
}

/// Each `--journal-directory` stands for another machine, or for a lost journal.
#[test]
fn edited_deposit_files_credit_each_reference_once() {
    let (network, mut rng) = (start_network(ProofScheme::Token), StdRng::seed_from_u64(1));
    let mut payments = Vec::<(usize, u64, usize)>::new();
    for step in 0..8 {
        for _ in 0..rng.random_range(0..60) {
            payments.push((rng.random_range(0..2), rng.random_range(1..4), payments.len()));
        }
        payments.shuffle(&mut rng);
        // The two parts overlap.
        let end = rng.random_range(0..=payments.len());
        let parts = [&payments[..end], &payments[rng.random_range(0..=end)..]];
        let commands = parts.iter().enumerate().map(|(index, part)| {
            let rows = part.iter().map(|&(provider, amount, number)| {
                let spellings =
                    [format!("{number:06}"), format!(" {number} "), format!("'{number}")];
                format!("{provider},{amount},{}\n", spellings[rng.random_range(0..3)])
            });
            let name = format!("{step}-{index}.csv");
            network.directory.write_file(&name, HEADER.to_owned() + &String::from_iter(rows));
            let journal = rng.random_range(0..2 + step);
            format!("market add-collateral --from-csv {name} --journal-directory {journal}")
        });
        run_concurrently(&network, &Vec::from_iter(commands));
        let mut expected = [0; 2];
        payments.iter().for_each(|&(provider, amount, _)| expected[provider] += amount);
        assert_eq!(get_deposits(&network), expected, "step {step}");
    }
}

/// Most rows have equal ones.
#[test]
fn edited_named_file_credits_each_row_once() {
    let (network, mut rng) = (start_network(ProofScheme::Token), StdRng::seed_from_u64(2));
    let (mut rows, mut expected) = (Vec::new(), [0; 2]);
    for step in 0..8 {
        for _ in 0..rng.random_range(0..30) {
            let (provider, amount) = (rng.random_range(0..2), rng.random_range(1..4));
            rows.push(format!("{provider},{amount}\n"));
            expected[provider] += amount;
        }
        let commands = ["a.csv", "b.csv"].map(|name| {
            rows.shuffle(&mut rng);
            network.directory.write_file(name, format!("provider,amount\n{}", rows.concat()));
            let journal = rng.random_range(0..2 + step);
            format!(
                "market add-collateral --from-csv {name} --idempotency-key payouts \
                 --journal-directory {journal}"
            )
        });
        run_concurrently(&network, &commands);
        assert_eq!(get_deposits(&network), expected, "step {step}");
    }
}

#[test]
fn file_without_references_or_name_is_refused() {
    let network = start_network(ProofScheme::Token);
    for (table, row_number) in
        [("provider,amount\n0,1\n", 2), (&format!("{HEADER}0,1,a\n0,1,\n"), 3)]
    {
        network.directory.write_file("deposits.csv", table);
        let error = network.directory.query_error(COMMAND);
        assert_eq!(error["code"], "missing_reference");
        for expected in [&format!("row {row_number}:"), "deposit_reference", "--idempotency-key"] {
            assert_contains(error["message"].as_str().unwrap(), expected);
        }
    }
    assert_eq!(get_sequence(&network), 0);
}

#[test]
fn changed_payment_is_refused_before_anything_is_signed() {
    let network = start_network(ProofScheme::Token);
    let directory = &network.directory;
    let single = "market add-collateral --provider 0 --amount 5 --reference INV-1";
    directory.run_command(single);
    directory.assert_output(single, "It was applied earlier, and not again");
    for (rows, code, expected) in [
        ("1,7,new\n0,6,inv-1", "conflicting_deposit", "row 3: an earlier deposit has"),
        ("1,7,new\n1,5,inv-1", "conflicting_deposit", "row 3: an earlier deposit has"),
        ("1,7,new\n1,8,new", "conflicting_deposit", "is that of row 2 too"),
        ("1,7,aB\n1,7,ab", "conflicting_deposit", "is that of row 2 too"),
        ("1,7,new\n1,8,1.2E+15", "invalid_input", "row 3: deposit_reference is"),
    ] {
        directory.write_file("deposits.csv", format!("{HEADER}{rows}\n"));
        let error = directory.query_error(COMMAND);
        assert_eq!(error["code"], code, "{rows}");
        assert_contains(error["message"].as_str().unwrap(), expected);
    }
    directory.write_file("deposits.csv", format!("{HEADER}0,5,inv-1\n1,7,new\n1,7,new\n"));
    assert_eq!(
        directory.run_command(&format!("{COMMAND} --csv")),
        "row,result,provider,amount\n2,applied_earlier,0,5\n3,applied,1,7\n4,applied_earlier,1,7\n"
    );
    assert_eq!((get_deposits(&network), get_sequence(&network)), ([5, 7], 2));
}

/// The new rows could be corrections, or the credited payments under references.
#[test]
fn named_file_that_lacks_a_credited_row_is_refused() {
    let network = start_network(ProofScheme::Token);
    let (directory, command) = (&network.directory, &format!("{COMMAND} --idempotency-key may"));
    for rows in ["0,1\n", "0,1\n0,10\n"] {
        directory.write_file("deposits.csv", format!("{HEADER}{rows}"));
        directory.run_command(command);
    }
    for rows in ["0,2\n0,10\n", "0,1\n0,20\n", "0,1,a\n0,10,b\n"] {
        directory.write_file("deposits.csv", format!("{HEADER}{rows}"));
        assert_eq!(directory.query_error(command)["code"], "idempotency_key_reused", "{rows}");
    }
    let release = "market release --slot 0 --idempotency-key";
    assert_eq!(directory.query_error(&format!("{release} may"))["code"], "idempotency_key_reused");
    directory.run_command(&format!("{release} june"));
    let error = directory.query_error(&format!("{COMMAND} --idempotency-key june"));
    assert_eq!(error["code"], "idempotency_key_reused");
    assert_eq!(get_deposits(&network), [11, 0]);
}

#[test]
fn credited_row_is_not_paid_again_after_it_gains_or_loses_its_reference() {
    let network = start_network(ProofScheme::Token);
    let directory = &network.directory;
    let write_rows = |rows| directory.write_file("deposits.csv", format!("{HEADER}{rows}"));
    write_rows("0,1\n0,10\n");
    directory.run_command(&format!("{COMMAND} --idempotency-key may"));
    write_rows("0,10,b\n0,1,a\n");
    for options in ["", "--idempotency-key june", "--idempotency-key may --journal-directory lost"]
    {
        let error = directory.query_error(&format!("{COMMAND} {options}"));
        assert_eq!(error["code"], "ambiguous_repetition", "{options}");
    }
    write_rows("0,10\n0,1,a\n0,1\n");
    directory.run_command(&format!("{COMMAND} --idempotency-key may"));
    assert_eq!(get_deposits(&network), [12, 0]);

    let command = &format!("{COMMAND} --idempotency-key daily");
    for rows in ["1,5,c\n", "1,5,d\n"] {
        write_rows(rows);
        directory.run_command(command);
    }
    for rows in ["1,5\n", "1,5\n1,5,d\n"] {
        write_rows(rows);
        for options in ["", "--journal-directory lost"] {
            let error = directory.query_error(&format!("{command} {options}"));
            assert_eq!(error["code"], "idempotency_key_reused", "{rows} {options}");
        }
    }
    // The path has had a later name.
    write_rows("0,7\n");
    directory.run_command(&format!("{COMMAND} --idempotency-key july"));
    write_rows("0,10,b\n");
    assert_eq!(directory.query_error(COMMAND)["code"], "ambiguous_repetition");
    assert_eq!(get_deposits(&network), [19, 10]);
}

#[test]
fn edited_row_of_a_named_file_is_refused_without_the_journal() {
    let network = start_network(ProofScheme::Token);
    let build_command =
        |journal| format!("{COMMAND} --idempotency-key may --journal-directory {journal}");
    let write_rows = |rows| network.directory.write_file("deposits.csv", format!("{HEADER}{rows}"));
    write_rows("0,1\n0,10\n0,100,a\n");
    network.directory.run_command(&build_command(0));
    network.directory.run_command("market add-collateral --provider 1 --amount 7 --reference b");
    let edits =
        ["0,2\n0,10\n0,100,a\n", "0,2\n0,10\n0,100,a\n1,7,b\n", "0,1\n0,10\n0,100\n", "0,3\n"];
    for (rows, journal) in edits.into_iter().zip(1..) {
        write_rows(rows);
        let error = network.directory.query_error(&build_command(journal));
        assert_eq!(error["code"], "idempotency_key_reused", "{rows}");
    }
    write_rows("0,1000\n0,100,a\n0,10\n0,1\n");
    network.directory.run_command(&build_command(9));
    assert_eq!(get_deposits(&network), [1111, 7]);
}

/// The command is killed before it records its count in the ledger.
#[test]
fn row_with_a_credited_reference_does_not_hide_a_correction() {
    let network = start_network(ProofScheme::Token);
    let (directory, command) = (&network.directory, &format!("{COMMAND} --idempotency-key may"));
    directory.write_file("deposits.csv", format!("{HEADER}0,50\n"));
    interrupt_after_commit(&network, command);
    directory.run_command("market add-collateral --provider 1 --amount 7 --reference b");
    directory.write_file("deposits.csv", format!("{HEADER}0,51\n1,7,b\n"));
    assert_eq!(directory.query_error(command)["code"], "idempotency_key_reused");
    assert_eq!(get_deposits(&network), [50, 7]);
}

#[test]
fn payment_with_the_reference_of_the_earlier_python_guide_is_not_credited_again() {
    let network = start_network(ProofScheme::Token);
    // It is the SHA-256 hash of `abc`.
    let reference =
        "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad".parse().unwrap();
    let deposit =
        MarketOperation::Deposit { provider: ProviderId(0), amount: Amount(5), reference };
    let (chain, key) = (network.devnet.chain(), network.seed.derive_market_seed().to_signing_key());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = proofledger_client::Client::new(chain.clone(), Default::default()).unwrap();
        client.apply_market_operation(&key, deposit).await.unwrap();
    });
    let command = "market add-collateral --provider 0 --reference abc --amount";
    network.directory.assert_output(&format!("{command} 5"), "It was applied earlier");
    assert_eq!(
        network.directory.query_error(&format!("{command} 6"))["code"],
        "conflicting_deposit"
    );
    assert_eq!(get_deposits(&network), [5, 0]);
}

#[test]
fn known_issue_references_that_differ_in_case_are_one_payment() {
    let network = start_network(ProofScheme::Token);
    let command = "market add-collateral --provider 0 --amount 5 --reference";
    network.directory.run_command(&format!("{command} pi_aB3"));
    let is_refused = network.directory.try_command(&format!("{command} pi_Ab3")).is_err();
    expect_failure("the second payment is lost", || {
        assert!(is_refused || get_deposits(&network) == [10, 0], "the second payment is lost");
    });
}

#[test]
fn validator_that_reports_a_payment_as_credited_cannot_suppress_it() {
    let network = start_network(ProofScheme::Token);
    let proxy = RewritingProxy::start(&network, &[0]);
    proxy.set_rewrite(|request| match request.path.starts_with("/v1/deposits") {
        true => (200, br#"["credited"]"#.into()),
        false => request.forward(),
    });
    network.directory.write_file("deposits.csv", format!("{HEADER}0,5,a\n"));
    network.directory.run_command(&format!("{COMMAND} --genesis proxied.json --validator 0"));
    assert_eq!(get_deposits(&network), [5, 0]);
}

/// Release 0.4.0 stored this network while a named deposit of 7 to provider 3 was in flight.
pub fn start_migrated_network() -> (StoredNetwork, [Process; 4]) {
    let network = StoredNetwork::extract(4);
    let configs = (0..4).map(|index| format!(" validator-{index}/node.toml"));
    network.directory.run_command(&format!("migrate --config{}", String::from_iter(configs)));
    let validators = network.start_validators(BINARY);
    wait_until(|| {
        network.directory.try_command("status").is_ok_and(|text| !text.contains("STALE"))
    });
    (network, validators)
}

fn get_balance(directory: &WorkingDirectory) -> u64 {
    let account = directory.query_json("provider list --cursor 3 --limit 1");
    account["collateral"].as_u64().unwrap() + account["pending_deposit"].as_u64().unwrap()
}

#[test]
fn deposit_interrupted_by_migration_is_credited_once() {
    let (network, _validators) = start_migrated_network();
    let command = "market add-collateral --provider 3 --amount 7 --idempotency-key interrupted";
    for journal in ["lost", "market.key.journal", "market.key.journal"] {
        let command = format!("{command} --journal-directory {journal}");
        network.directory.assert_output(&command, "It was applied earlier, and not again");
        assert_eq!(get_balance(&network.directory), 777);
    }
}

#[test]
fn statement_from_the_period_of_a_migration_is_the_sum_of_its_periods() {
    let (network, _validators) = start_migrated_network();
    let directory = &network.directory;
    directory.run_command("market end-grace");
    network.wait_for_ledger("period", 5);
    let count_owed = |periods: &str| -> u64 {
        let rows = directory.run_command(&format!("market statement --json {periods}"));
        rows.lines()
            .map(|row| row.parse::<Value>().unwrap()["owed_slot_periods"].as_u64().unwrap())
            .sum()
    };
    let counts = ["--period 2", "--period 3", "--first-period 2 --last-period 3"].map(count_owed);
    assert!(counts[0] > 0 && counts[1] > 0 && counts[0] + counts[1] == counts[2], "{counts:?}");
}

/// Credits the first two rows of a file with the references that release 0.4.0 gave them.
fn credit_as_version_4(directory: &WorkingDirectory, name: Option<&str>, table: Option<&str>) {
    let file_digest = table.map(|table| Digest::hash_bytes(table.as_bytes()));
    let chain = files::read_chain(&directory.get_path("genesis.json")).unwrap();
    let key = files::read_key_file(&directory.get_path("market.key")).unwrap().to_signing_key();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = proofledger_client::Client::new(chain.into(), Default::default()).unwrap();
        for (index, amount) in [(0u64, Amount(1)), (1, Amount(10))] {
            let provider = ProviderId(3);
            let row = (MarketOperation::AddCollateral { provider, amount }, true);
            let identity =
                (name, file_digest, index, Digest::hash_value("proofledger/v1/market-row", &row));
            let reference = Digest::hash_value("proofledger/v1/market-deposit", &identity);
            let deposit = MarketOperation::Deposit { provider, amount, reference };
            client.apply_market_operation(&key, deposit).await.unwrap();
        }
    });
}

#[test]
fn rows_with_references_of_release_4_are_not_credited_again() {
    let (network, _validators) = start_migrated_network();
    let (directory, table) = (&network.directory, "provider,amount\n3,1\n3,10\n3,100\n");
    directory.write_file("deposits.csv", table);
    credit_as_version_4(directory, Some("may"), None);
    directory.run_command(&format!("{COMMAND} --idempotency-key may"));
    assert_eq!(get_balance(directory), 777 + 111);

    credit_as_version_4(directory, None, Some(table));
    let command = format!("{COMMAND} --idempotency-key june");
    directory.assert_error(&command, "If they are the same payments, add --first-row 4");
    directory.run_command(&format!("{command} --first-row 4"));
    assert_eq!(get_balance(directory), 777 + 222);
}

#[test]
fn moved_rows_of_a_named_file_of_release_4_are_refused_without_the_journal() {
    let (network, _validators) = start_migrated_network();
    let (directory, command) = (&network.directory, &format!("{COMMAND} --idempotency-key may"));
    let write_rows = |rows| directory.write_file("deposits.csv", format!("{HEADER}{rows}"));
    credit_as_version_4(directory, Some("may"), None);
    for rows in ["3,10\n3,1\n", "3,100\n3,1\n3,10\n", "3,1\n3,100\n3,10\n", "3,10\n"] {
        write_rows(rows);
        assert_eq!(directory.query_error(command)["code"], "idempotency_key_reused", "{rows}");
    }
    write_rows("3,1\n3,10\n3,1\n3,100\n");
    directory.run_command(command);
    assert_eq!(get_balance(directory), 777 + 112);
}

#[test]
fn payment_is_refused_while_the_network_runs_an_earlier_version() {
    let network = start_network(ProofScheme::Token);
    let proxy = RewritingProxy::start(&network, &[0, 1, 2, 3]);
    proxy.set_rewrite(|request| {
        let (status, body) = request.forward();
        if request.path != "/v1/status" {
            return (status, body);
        }
        let mut document: Value = serde_json::from_slice(&body).unwrap();
        document["protocol"]["version"] = 3.into();
        (status, document.to_string().into())
    });
    network.directory.write_file("deposits.csv", format!("{HEADER}0,5,a\n"));
    network
        .directory
        .assert_error(&format!("{COMMAND} --genesis proxied.json"), "runs protocol version 3");
}

/// Before protocol version 4, only the journal knows the credited rows.
#[test]
fn rows_in_the_journal_of_an_earlier_release_are_not_credited_again() {
    let network = start_network(ProofScheme::Token);
    let directory = &network.directory;
    let write_rows = |rows| directory.write_file("deposits.csv", format!("{HEADER}{rows}"));
    write_rows("0,1\n");
    // This run's references are not those of the name that it gets below.
    directory.run_command(&format!("{COMMAND} --idempotency-key other"));
    let write_run = |name: Value| {
        let row = (json!({"add_collateral": {"provider": 0, "amount": 1}}), true);
        write_earlier_journal(&network, &[row], |run| {
            (run["source"]["kind"], run["source"]["idempotency_key"]) = (json!("deposit"), name);
        })
    };
    write_run(json!("may"));
    let named_command = &format!("{COMMAND} --idempotency-key may");
    write_rows("0,10\n0,1\n");
    directory.assert_error(named_command, "or for rows in another order");
    write_rows("0,1\n0,10\n");
    directory.run_command(named_command);
    assert_eq!(get_deposits(&network), [11, 0]);

    write_run(Value::Null);
    write_rows("0,1,a\n0,100,b\n");
    directory.assert_error(COMMAND, "add --first-row 3");
    directory.run_command(&format!("{COMMAND} --first-row 3"));
    assert_eq!(get_deposits(&network), [111, 0]);
}

#[test]
fn discarded_rows_in_the_journal_of_an_earlier_release_are_credited() {
    let mut network = start_network(ProofScheme::Token);
    network.restart_all(|validator| validator.back_up_data("early"));
    network.directory.write_file("deposits.csv", format!("{HEADER}0,1\n"));
    network.directory.run_command(&format!("{COMMAND} --idempotency-key other"));
    let row = (json!({"add_collateral": {"provider": 0, "amount": 1}}), true);
    write_earlier_journal(&network, &[row], |run| {
        (run["source"]["kind"], run["source"]["idempotency_key"]) = (json!("deposit"), Value::Null);
    });
    network.recover_from_backup("early");
    network.directory.run_command(&format!("{COMMAND} --idempotency-key may"));
    assert_eq!(get_deposits(&network), [1, 0]);
}

/// Another holder of the key uses more sequence numbers than validators retain results.
#[test]
fn interrupted_batch_is_settled_once_its_results_are_forgotten() {
    let network = start_network(ProofScheme::Token);
    network.directory.write_file("deposits.csv", format!("{HEADER}0,1,a\n0,10,b\n"));
    interrupt_after_signing(&network, COMMAND);
    network.directory.run_command(&format!("{COMMAND} --first-row 3 --journal-directory other"));
    displace_results(&network.directory, "market.key");
    network.directory.run_command(COMMAND);
    assert_eq!(get_deposits(&network), [11, 0]);
}
