//! The records that a market bills from, and that a customer audits.

use std::collections::BTreeMap;

use proofledger_types::{Digest, Period, ProofScheme, ValidatorId};
use serde_json::{Value, json};

use crate::harness::{assert_contains, wait_until};
use crate::network::{Network, generate_contents};

impl Network {
    fn list_rows(&self, command: &str) -> Vec<Value> {
        let lines = self.directory.run_command(&format!("{command} --json"));
        lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Returns the open period once `field` of `slot` is `expected`.
    fn wait_for_slot(&self, slot: u32, field: &str, expected: Value) -> Period {
        let mut info = Value::Null;
        wait_until(|| {
            info = self.directory.query_json(&format!("slot {slot}"));
            info[field] == expected
        });
        info["period"].as_u64().unwrap() as Period
    }

    fn register_second_customer(&self) {
        let public_key = self.directory.run_command("keygen second.key");
        self.directory.run_command(&format!(
            "market register-customer --challenge-quota 1 --public-key {public_key}"
        ));
    }
}

fn start_network() -> Network {
    start_network_with_window(20)
}

fn start_network_with_window(response_window_rounds: u64) -> Network {
    Network::start_with(ProofScheme::Token, |config| {
        config.parameters.period_rounds = 80;
        config.parameters.response_window_rounds = response_window_rounds;
        config.parameters.snapshot_interval_checkpoints = 8;
    })
}

fn get_commitment(slot: u32) -> Digest {
    Digest::hash_bytes(&generate_contents(slot))
}

/// Moves slot 3 from provider 1 to provider 0 and gives it customer 0. Returns a closed period after that.
fn move_slot(network: &Network) -> Period {
    network.directory.write_file("slots-0/3", generate_contents(3));
    network.directory.run_command("market set-customer --slot 3 --customer 0");
    network.directory.run_command("market move --slot 3 --provider 0");
    let period = network.wait_for_slot(3, "provider", json!(0));
    network.wait_for_deadline(period);
    period
}

#[test]
fn evidence_names_each_owner_of_a_moved_slot() {
    // The daemon must answer a challenge, which 20 rounds leave it less than a second for.
    let network = start_network_with_window(160);
    let (directory, _agent) = (&network.directory, network.start_agent(0, ""));
    let last = move_slot(&network);
    for (period, provider, customer) in [(0, 1, json!(null)), (last, 0, json!(0))] {
        let explanation = directory
            .query_json(&format!("explain --slot 3 --period {period} --output {period}.json"));
        let expected = json!({"provider": provider, "customer": customer, "commitment": get_commitment(3), "size_bytes": 23_000});
        assert_eq!(explanation["slot_state"], expected);
        let command = format!("verify {period}.json --size-bytes 23000 --commitment");
        directory.assert_output(
            &format!("{command} {}", get_commitment(3)),
            &format!("slot 3 had provider {provider} and"),
        );
        directory
            .assert_error(&format!("{command} {}", get_commitment(2)), "slot 3 has the commitment");
    }
    let rows = network.list_rows(&format!("history --slot 3 --last-period {last}"));
    let events = network.list_rows("market log --slot 3");
    let move_period = events.last().unwrap()["period"].as_u64().unwrap();
    let providers = Vec::from_iter(rows.iter().map(|row| row["provider"].as_u64().unwrap()));
    assert_eq!(
        providers,
        Vec::from_iter((0..=last.into()).map(|period: u64| u64::from(period < move_period)))
    );
    assert_eq!(events, network.list_rows("market log --slot 3 --no-verify"));
    let log = directory.run_command("market log --slot 3 --csv");
    assert_contains(&log, ",move_slot,applied,market,0,1,3,0,,,\"{\"\"provider\"\":0,");
    assert_contains(&log, ",slot_changed,accepted,,,,3,0,0,,");
    let selected = network.list_rows(&format!("market log --period {move_period}"));
    assert!(
        selected.contains(events.last().unwrap())
            && selected.iter().all(|event| event["period"] == move_period)
    );

    // The state of any period binds a challenge to its file.
    directory
        .run_command("challenge --customer 0 --key customer.key --slot 3 --output challenge.json");
    let command = format!("verify challenge.json --commitment {}", get_commitment(3));
    directory.run_command(&format!("{command} --size-bytes 23000"));
    directory.assert_error(&format!("{command} --size-bytes 46000"), "has 23000 bytes, expected");
    assert_eq!(directory.build_command(&command).output().unwrap().status.code(), Some(3));
    directory.assert_error(
        &format!("verify challenge.json --commitment {}", get_commitment(0)),
        "expected",
    );
    let mut evidence: Value =
        serde_json::from_slice(&directory.read_file("challenge.json")).unwrap();
    evidence["content_proof"].take();
    directory.write_file("unbound.json", evidence.to_string());
    let output = directory
        .build_command(&format!(
            "verify unbound.json --size-bytes 23000 --commitment {}",
            get_commitment(3)
        ))
        .output();
    assert_eq!(output.unwrap().status.code(), Some(3));

    directory.write_file("slots.csv", "slot\n3\n99\n");
    let output = directory
        .build_command("challenge --customer 0 --key customer.key --from-csv slots.csv --csv")
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert_eq!(
        String::from_utf8(output.stdout).unwrap(),
        "slot,challenge,verdict,rejection\n3,1,answered,\n99,,,unknown_slot\n"
    );
    directory.write_file("slots.csv", "slot\n3\n5\n");
    assert_eq!(network.list_rows("challenges --from-csv slots.csv").len(), 2);
    directory.assert_output(
        "explain --from-csv slots.csv --period 0",
        "verify evidence-slot-5-period-0.json",
    );
    directory.run_command("provider release --provider 1 --key provider-1.key --slot 5");
    directory.assert_output("slots --releasing --csv", "\n5,,1,");

    assert_report(&network, last);
}

fn assert_report(network: &Network, last: Period) {
    let directory = &network.directory;
    directory
        .write_file("manifest.csv", format!("slot,commitment\n3,{}\n5,\n3,\n", get_commitment(3)));
    let summaries = network.list_rows(&format!(
        "report --manifest manifest.csv --last-period {last} --output report.jsonl"
    ));
    let rows = network.list_rows(&format!("history --from-csv manifest.csv --last-period {last}"));
    for (summary, slot) in summaries.iter().zip([3, 5]) {
        let count_rows = |verdict| {
            rows.iter().filter(|row| row["slot"] == slot && row["verdict"] == verdict).count()
        };
        let actual = ["slot", "proved_count", "missing_count", "commitment"]
            .map(|name| summary[name].clone());
        assert_eq!(
            json!(actual),
            json!([slot, count_rows("proved"), count_rows("missing"), get_commitment(slot)])
        );
    }
    let expected = format!("Slot 5 was proved in 0 periods, missing in {}", last + 1);
    directory.assert_output("verify --strict report.jsonl", &expected);

    let text = String::from_utf8(directory.read_file("report.jsonl")).unwrap();
    let lines = Vec::from_iter(text.split_inclusive('\n'));
    assert_eq!(text.matches("\"certificate\"").count() as Period, last + 1);
    for (forged, error) in [
        (lines[..lines.len() - 1].concat(), "the file ends before period"),
        ([&lines[..1], &lines[2..]].concat().concat(), "expected period 0"),
        (text.replacen("[3,5]", "[3,4,5]", 1), "no verdict on slot 4"),
        (text.replacen("\"provider\":1", "\"provider\":0", 1), "Merkle path"),
    ] {
        directory.write_file("forged.jsonl", forged);
        directory.assert_error("verify forged.jsonl", error);
    }
    directory.write_file("manifest.csv", format!("slot,commitment\n5,{}\n", get_commitment(3)));
    directory.assert_error("report --manifest manifest.csv", "row 2: slot 5 has another file");
    let manifest = format!("slot,commitment,size_bytes\n3,{},46000\n", get_commitment(3));
    directory.write_file("manifest.csv", manifest);
    directory.assert_error("report --manifest manifest.csv", "but size_bytes is 46000");
}

#[test]
fn backfilled_validator_serves_the_same_slot_states() {
    let mut network = start_network();
    let _agent = network.start_agent(0, "");
    let last = move_slot(&network);
    network.directory.run_command("market release --slot 3");
    network.wait_for_deadline(network.wait_for_slot(3, "provider", json!(null)));
    let validator = network.devnet.get_validator(ValidatorId(3));
    validator.wipe_data().and_then(|()| validator.start()).unwrap();
    network.wait_for_readiness(3, "200 OK");

    let fetch_body = |validator, path: &str| -> Value {
        let response = network.fetch_response(validator, path);
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap()
    };
    for period in 0..=last + 1 {
        let path = format!("/v1/periods/{period}/slots/3/verdict");
        let [expected, actual] =
            [0, 3].map(|validator| fetch_body(validator, &path)["proof"]["details"].take());
        assert!(actual["slot_state"]["state"].is_object() && actual == expected, "{actual}");
    }
    for path in ["/v1/events", "/v1/events?slot=3&order=descending", "/v1/unowned-slots"] {
        let [expected, actual] = [0, 3].map(|validator| fetch_body(validator, path));
        assert!(actual["items"][0].is_object() && actual == expected, "{path}: {actual}");
    }
    let selected = fetch_body(3, "/v1/events?last_period=0")["items"].take();
    assert_eq!(selected, json!(network.list_rows("market log --period 0")));
    network.directory.assert_output("slots --unowned --csv", "\n3,0,0,");
    assert_eq!(network.list_rows("slots --unowned")[0]["reason"], "released");
}

#[test]
fn recovery_gives_the_events_to_validators_that_lost_their_disks() {
    let mut network = start_network();
    network.directory.run_command("market set-customer --slot 3 --customer 0");
    network.directory.run_command("market release --slot 3");
    network.wait_for_deadline(network.wait_for_slot(3, "provider", json!(null)));
    let commands = ["market log", "history --slot 3 --period 0", "market statement --period 0"];
    let expected = commands.map(|command| network.list_rows(command));
    // Another period gives every validator a snapshot after those records.
    network.wait_for_deadline(network.wait_for_slot(3, "provider", json!(null)));
    network.restart_all(|validator| validator.back_up_data("all"));
    network.recover_with(|validator| match validator.index() {
        ValidatorId(0) => validator.roll_back_data("all"),
        _ => validator.wipe_data(),
    });
    network.devnet.get_validator(ValidatorId(0)).kill().unwrap();
    assert_eq!(commands.map(|command| network.list_rows(command)), expected);
    assert_eq!(expected[1][0]["provider"], 1);
}

/// The reference sums each slot's own history, which uses no event.
#[test]
fn statement_matches_the_reference_ledger() {
    let network = start_network();
    let (directory, _agent) = (&network.directory, network.start_agent(0, ""));
    network.register_second_customer();
    directory.write_file("customers.csv", "slot;customer\n0;0\n4;1\n1;1\n5;0\n2;none\n");
    let results = directory.run_command("market set-customer --from-csv customers.csv --csv");
    assert_eq!(
        results,
        "row,result,slot,customer\n2,applied,0,0\n3,applied,4,1\n4,applied,1,1\n5,applied,5,0\n6,applied,2,\n"
    );
    directory.write_file("slots-0/6", generate_contents(6));
    directory.run_command(&format!(
        "market assign --provider 0 --commitment {} --size-bytes 26000 --customer 1",
        get_commitment(6)
    ));
    move_slot(&network);

    let slash = network.list_rows("slashes --provider 1 --period 0").remove(0);
    let command = format!("market refund --slash {} --reason =appeal", slash["sequence"]);
    directory.assert_output(&command, "Refunded 100 for slash");
    wait_until(|| {
        network.list_rows("slashes --provider 1 --period 0")[0]["refund"]["reason"] == "=appeal"
    });
    directory.assert_output(&command, "It was applied earlier");
    directory.assert_error("market refund --slash 9999", "no certificate lists slash 9999");
    directory.assert_output(
        &format!("explain --slot {} --period 0", slash["slot"]),
        "The market refunded slash",
    );
    assert_eq!(directory.query_json("provider status --provider 1")["refunded_amount"], 100);
    let refund_period = network.list_rows("slashes --provider 1 --period 0")[0]["refund"]["period"]
        .as_u64()
        .unwrap();

    directory.run_command("market set-customer --slot 4 --customer 0");
    directory.run_command("market release --slot 5");
    let last = network.wait_for_slot(5, "provider", json!(null));
    directory
        .assert_error(&format!("market statement --last-period {}", last + 9), "has not closed");
    network.wait_for_deadline(last);
    network.wait_for_slot(6, "provider", json!(0));
    directory.write_file("slots.csv", "slot\n0\n1\n2\n3\n4\n5\n6\n");
    for (first, last) in [(0, last), (1, last - 1), (last, last)] {
        let periods = format!("--first-period {first} --last-period {last}");
        let statements = ["provider", "customer"]
            .map(|by| (by, network.list_rows(&format!("market statement {periods} --by {by}"))));
        let history = network.list_rows(&format!("history --from-csv slots.csv {periods}"));
        for (by, statement) in statements {
            let mut expected = BTreeMap::<Option<u64>, [u64; 7]>::new();
            for row in history.iter().filter(|row| row["verdict"] != "not_owed") {
                let (is_proved, amount) =
                    (u64::from(row["verdict"] == "proved"), row["slash"]["amount"].as_u64());
                let size = generate_contents(row["slot"].as_u64().unwrap() as u32).len() as u64;
                let values = [
                    1,
                    is_proved,
                    1 - is_proved,
                    is_proved * size,
                    amount.map_or(0, |_| 1),
                    amount.unwrap_or(0),
                ];
                let totals = expected.entry(row[by].as_u64()).or_default();
                totals.iter_mut().zip(values).for_each(|(total, value)| *total += value);
            }
            if by == "provider" && (first.into()..=last.into()).contains(&refund_period) {
                expected.get_mut(&Some(1)).unwrap()[6] = 100;
            }
            let columns = [
                "owed_slot_periods",
                "proved_slot_periods",
                "missing_slot_periods",
                "proved_byte_periods",
                "slash_count",
                "slashed_amount",
                "refunded_amount",
            ];
            let actual = statement
                .iter()
                .map(|row| (row[by].as_u64(), columns.map(|name| row[name].as_u64().unwrap_or(0))));
            assert_eq!(BTreeMap::from_iter(actual), expected, "by {by}, {periods}");
        }
    }
    let missing = network.list_rows(&format!("missing --first-period 0 --last-period {last}"));
    assert_eq!(missing.len(), network.list_rows(&format!("slashes --last-period {last}")).len());
}

#[test]
fn assign_gives_each_customer_its_own_copy_however_often_it_runs() {
    let network =
        Network::start_with(ProofScheme::Token, |config| config.parameters.period_rounds = 72_000);
    let directory = &network.directory;
    network.register_second_customer();
    let assign = |column: &str, rows: &[(u32, &str)]| {
        let lines = rows.iter().map(|(slot, customer)| {
            format!("0,{},{},{customer}\n", get_commitment(*slot), generate_contents(*slot).len())
        });
        directory.write_file(
            "new.csv",
            format!("provider,commitment,size_bytes,{column}\n{}", String::from_iter(lines)),
        );
        let summary = directory.query_json("market assign --from-csv new.csv");
        let results = summary["rows"].as_array().unwrap().iter();
        Vec::from_iter(
            results.map(|row| (row["slot"].as_u64().unwrap(), row["result"] == "applied")),
        )
    };
    assert_eq!(assign("customer", &[(7, "Example Ltd")]), [(6, true)]);
    let rows = [(8, "1"), (8, "0"), (7, "1"), (0, "0"), (0, "1"), (8, "")];
    assert_eq!(
        assign("slot_customer", &rows),
        [(7, true), (8, true), (6, false), (0, false), (9, true), (10, true)]
    );
    let sequence = directory.query_json("status")["ledger"]["market_sequence"].take();
    let reversed = Vec::from_iter(rows.into_iter().rev());
    assert_eq!(assign("slot_customer", &reversed), [10, 9, 0, 6, 8, 7].map(|slot| (slot, false)));
    assert_eq!(directory.query_json("status")["ledger"]["market_sequence"], sequence);
    directory.write_file("slots.csv", "slot\n0\n6\n7\n8\n9\n10\n");
    let customers = network
        .list_rows("slot --from-csv slots.csv")
        .into_iter()
        .map(|mut row| row["next_customer"].take());
    assert_eq!(Value::from_iter(customers), json!([0, 1, 1, 0, 1, null]));

    let command = format!(
        "market assign --provider 0 --commitment {} --size-bytes 1 --customer 2",
        get_commitment(9)
    );
    directory.assert_error(&command, "customer 2 does not exist");
    let header = "provider,commitment,size_bytes,Customer";
    directory.write_file("named.csv", format!("{header}\n0,{},1,1\n", get_commitment(20)));
    directory.assert_error("market assign --from-csv named.csv", "rename it to slot_customer");
    directory.assert_output("market end-grace", "The network was not in a grace");
    directory.write_file("twice.csv", "slot,customer\n1,0\n1,1\n");
    directory.assert_error(
        "market set-customer --from-csv twice.csv",
        "rows 2 and 3 give slot 1 different",
    );
    directory.run_command("market set-quota --customer 0 --challenge-quota 5 --extent-quota 3");
    directory.run_command("market set-quota --customer 0 --challenge-quota 6");
    let account = directory.query_json("quota --customer 0");
    assert_eq!(
        [&account["extent_quota"], &account["next_quota"]],
        [&json!(0), &json!({"challenge_quota": 6, "extent_quota": 3})]
    );
}
