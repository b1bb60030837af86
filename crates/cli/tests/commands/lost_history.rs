//! What clients remember of a history that `recover` has abandoned.

use proofledger_expected_failure::expect_failure;
use proofledger_types::{Digest, Period, ProofScheme, ValidatorId};
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::wait_until;
use crate::network::{Network, RECOVER_COMMAND};

impl Network {
    /// Starts a network with short periods, and backs up every validator.
    fn start_with_backup() -> Self {
        let mut network = Self::start_with(ProofScheme::Token, |config| {
            let parameters = &mut config.parameters;
            (
                parameters.period_rounds,
                parameters.exit_notice_periods,
                parameters.unbonding_periods,
            ) = (80, Some(1), Some(2));
        });
        network.restart_all(|validator| validator.back_up_data("early"));
        network
    }

    fn roll_back_all(&mut self) {
        for validator in self.devnet.validators_mut() {
            validator.roll_back_data("early").unwrap();
        }
    }

    fn get_ledger_field(&self, name: &str) -> u64 {
        self.directory.query_json("status")["ledger"][name].as_u64().unwrap()
    }

    /// Applies the proposal of `arguments`, and writes `updated.json` once every validator is in its epoch.
    fn change_epoch(&self, arguments: &str) {
        let keys = (0..3).map(|id| format!(" --cosign-key validator-{id}/validator.key"));
        self.directory.run_command(&format!("market {arguments}{}", String::from_iter(keys)));
        for validator in 0..4 {
            let command = format!("certificate --validator {validator} --json");
            wait_until(|| {
                let text = self.directory.try_command(&command).unwrap_or("null".into());
                serde_json::from_str::<Value>(&text).unwrap()["checkpoint"]["extension"]["epoch"]
                    == 1
            });
        }
        self.directory.run_command("update-genesis --output updated.json");
    }

    /// Waits for twice the rounds in which a default grace and the following window would pass.
    fn assert_period_stays_open(&self) -> Period {
        let [round, period] = ["commit_round", "period"].map(|name| self.get_ledger_field(name));
        wait_until(|| self.get_ledger_field("commit_round") > round + 2 * (60 + 80));
        assert_eq!(self.get_ledger_field("period"), period);
        period as Period
    }

    fn list_slashes(&self, options: &str) -> Vec<Value> {
        let lines = self.directory.run_command(&format!("slashes --json {options}"));
        lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

#[test]
fn recovery_before_a_committee_change_is_refused_or_slashes_no_daemon() {
    let mut network = Network::start_with_backup();
    let mut agent = network.start_agent(0, "");
    network.change_epoch("propose-committee --set-stake 0=2");
    agent.wait_for_output("the committee has changed");
    network.roll_back_all();
    for options in ["", "--abandon-committee --grace-rounds 60"] {
        let command = format!("{RECOVER_COMMAND} {options}");
        network.directory.assert_error(&command, "epoch 1 has another committee");
    }

    // Without the records beside the keys, no file of a validator shows the change.
    (0..4).for_each(|index| network.remove_key_records(index, "period"));
    network.recover_stopped("");
    let refusal = "not signed by the latest known committee";
    agent.wait_for_output(refusal);
    network.directory.assert_error("update-genesis --genesis updated.json", refusal);
    network.directory.assert_error("market end-grace --genesis updated.json", refusal);
    let period = network.assert_period_stays_open();

    agent.stop_with_signal(Signal::TERM);
    std::fs::remove_file(network.directory.get_path("state-0/committee-v1.json")).unwrap();
    let _agent = network.start_agent(0, "");
    network.directory.run_command("market end-grace");
    let slashes = network.collect_slashes(period);
    assert!(slashes.contains(&(period, 3, 1)), "{slashes:?}");
    assert!(slashes.iter().all(|&(.., provider)| provider == 1), "{slashes:?}");
}

/// Only the certificate shows the lost generation and period.
#[test]
fn certificate_of_a_changed_committee_counts_or_is_an_error() {
    let mut network = Network::start_with_backup();
    network.change_epoch("propose-committee --set-stake 0=2");
    network.restart_all(|validator| validator.back_up_data("changed"));
    network.recover_with(|validator| validator.kill());
    network.wait_for_deadline(network.get_ledger_field("period") as Period + 1);
    let certified = network.directory.query_json("certificate");
    network.directory.write_file("latest.json", certified.to_string());
    let bare = serde_json::json!({
        "checkpoint": certified["checkpoint"], "successors": [], "certificate": certified["certificate"]
    });
    network.directory.write_file("bare.json", bare.to_string());
    for index in 0..4 {
        network.devnet.get_validator(ValidatorId(index)).roll_back_data("changed").unwrap();
        ["restart", "period"].iter().for_each(|name| network.remove_key_records(index, name));
    }
    let prepare = "recover prepare --config validator-0/node.toml";
    let directory = &network.directory;
    directory.assert_output(&format!("{prepare} --output first"), "generation 1");
    let command = format!("{prepare} --output second --certificate latest.json");
    directory.assert_output(&command, "generation 2");
    let apply = "recover apply first --config validator-1/node.toml --certificate bare.json";
    directory.assert_error(apply, "is not above generation 1");

    network.roll_back_all();
    let command = format!("{prepare} --output third --certificate bare.json");
    network.directory.assert_error(&command, "is of a committee that no handover here shows");
    network.directory.assert_output(&format!("{command} updated.json"), "generation 2");
}

#[test]
fn recovery_exceeds_the_generation_of_the_genesis_file_and_of_a_period_record() {
    let mut network = Network::start_with_backup();
    network.recover_with(|validator| validator.kill());
    network.wait_for_deadline(network.get_ledger_field("period") as Period);
    network.directory.run_command("update-genesis --output updated.json");
    network.roll_back_all();
    (0..4).for_each(|index| network.remove_key_records(index, "restart"));
    let prepare = "recover prepare --config validator-0/node.toml";
    network.directory.assert_output(&format!("{prepare} --output first"), "generation 2");

    (0..4).for_each(|index| network.remove_key_records(index, "period"));
    network.directory.write_file("genesis.json", network.directory.read_file("updated.json"));
    network.directory.assert_output(&format!("{prepare} --output second"), "generation 2");
    network.directory.assert_error(RECOVER_COMMAND, "starts epoch 1 of generation 1");
    network.recover_stopped("--abandon-checkpoint 1000000");
}

#[test]
fn genesis_file_replaces_a_damaged_handover_of_the_only_survivor() {
    let mut network = Network::start_with_backup();
    network.change_epoch("propose-committee --set-stake 0=2");
    network.devnet.validators_mut().iter_mut().for_each(|validator| validator.kill().unwrap());
    let name = "validator-0/data/0000000001.handover";
    let mut bytes = network.directory.read_file(name);
    bytes[20] ^= 1;
    network.directory.write_file(name, bytes);
    network.devnet.validators_mut()[1..].iter_mut().for_each(|it| it.wipe_data().unwrap());
    network
        .directory
        .assert_error(RECOVER_COMMAND, "a genesis file that has the handover to epoch 1");
    network.directory.write_file("genesis.json", network.directory.read_file("updated.json"));
    network.recover_stopped("--abandon-checkpoint 1000000");
}

#[test]
fn genesis_file_follows_a_recovery_that_abandons_a_parameter_change() {
    let mut network = Network::start_with_backup();
    network.change_epoch("propose-parameters --set slash_amount=150");
    network.roll_back_all();
    network.recover_stopped("");
    network.directory.run_command("update-genesis --genesis updated.json");
    let genesis: Value =
        serde_json::from_slice(&network.directory.read_file("updated.json")).unwrap();
    assert_eq!(genesis["handovers"][0]["next_epoch"]["incarnation"]["generation"], 1);
}

#[test]
fn lost_release_causes_no_slash_however_late_the_market_repeats_it() {
    let mut network = Network::start_with_backup();
    network.directory.run_command("market release --slot 0");
    network.wait_for_deadline(network.get_ledger_field("period") as Period);
    network.roll_back_all();
    network.recover_stopped("");
    let period = network.assert_period_stays_open();
    network.directory.run_command("market release --slot 0");
    network.directory.run_command("market end-grace");
    // No daemon runs, so every slot but the released one is slashed.
    let slashes = network.collect_slashes(period + 1);
    let slots = slashes.iter().filter(|slash| slash.0 == period).map(|&(_, slot, _)| slot);
    assert_eq!(Vec::from_iter(slots), [1, 2, 3, 4, 5]);
    assert!(!slashes.contains(&(period + 1, 0, 0)), "{slashes:?}");
}

/// The market's journal still holds the signed release.
#[test]
fn known_issue_grace_ends_although_a_lost_release_was_not_repeated() {
    let mut network = Network::start_with_backup();
    network.directory.run_command("market release --slot 0");
    network.wait_for_deadline(network.get_ledger_field("period") as Period);
    network.roll_back_all();
    network.recover_stopped("");
    let has_ended = network.directory.try_command("market end-grace").is_ok();
    let slot = network.directory.query_json("slot 0");
    expect_failure("is owed again", || {
        assert!(!has_ended || slot["next_provider"] != 0, "the slot is owed again");
    });
}

#[test]
fn sequence_number_of_a_lost_slash_or_event_names_no_other() {
    let mut network = Network::start_with_backup();
    let period = network.get_ledger_field("period") as Period;
    network.collect_slashes(period);
    let lost = network.list_slashes(&format!("--period {period}")).remove(0);
    let sequence = lost["sequence"].as_u64().unwrap();
    network.roll_back_all();
    network.recover_stopped("");
    let directory = &network.directory;
    directory.run_command(&format!("market release --slot {}", lost["slot"]));
    directory.run_command("market end-grace");
    network.collect_slashes(period);
    let current = network.list_slashes("").remove(sequence as usize);
    assert_eq!(current["provider"], lost["provider"]);
    assert_ne!(current["slot"], lost["slot"]);

    let refund = format!("market refund --slash {sequence}");
    for options in ["", "--provider 0", &format!("--period {period}")] {
        directory.assert_error(&format!("{refund} {options}"), "state its slot and period");
    }
    let format_options =
        |slash: &Value| format!("--slot {} --period {}", slash["slot"], slash["period"]);
    directory.assert_error(&format!("{refund} {}", format_options(&lost)), "not the stated");
    for (table, expected) in [
        (format!("slash,provider\n{sequence},0\n"), "row 2: the recovery to generation 1"),
        (format!("slash,slot,period\n{sequence},{},99\n", current["slot"]), "not the stated"),
    ] {
        directory.write_file("refunds.csv", table);
        directory.assert_error("market refund --from-csv refunds.csv", expected);
    }
    directory.assert_output(&format!("{refund} {}", format_options(&current)), "Refunded 100");

    // A job that has processed the lost slash would skip the current one.
    let cursor = sequence + 1;
    let advice = format!("resume with --cursor {sequence} --generation 1");
    for options in ["", "--follow", "--generation 0"] {
        directory.assert_error(&format!("slashes --cursor {cursor} {options}"), &advice);
    }
    directory.assert_error("market log --cursor 1000", "--generation 1");
    assert_eq!(network.list_slashes(&format!("--cursor {sequence}"))[0]["slot"], current["slot"]);
    let resumed = network.list_slashes(&format!("--cursor {cursor} --generation 1"));
    assert_eq!(resumed[0]["sequence"], cursor);
}

#[test]
fn lost_identifier_is_given_to_another_record_only_if_a_row_states_it() {
    let mut network = Network::start_with_backup();
    let keys = [0, 1].map(|index| network.directory.run_command(&format!("keygen {index}.key")));
    let [lost, other] = [0, 1].map(|index| {
        let (key, commitment) = (keys[index].trim(), Digest([index as u8; 32]));
        [
            format!("market register-provider --public-key {key} --collateral 500"),
            format!("market register-customer --public-key {key} --challenge-quota 1"),
            format!("market assign --provider 0 --commitment {commitment} --size-bytes 1"),
        ]
    });
    lost.iter().for_each(|command| drop(network.directory.run_command(command)));
    network.recover_from_backup("early");
    let directory = &network.directory;
    for (command, name) in other.iter().zip(["provider 2", "customer 1", "slot 6"]) {
        directory.assert_error(command, &format!("{name} was given to another"));
    }
    directory.assert_output(&lost[0], "Registered provider 2");
    directory.assert_output(&other[0], "Registered provider 3");
    let commitment = Digest([1; 32]);
    directory
        .write_file("slots.csv", format!("provider,commitment,size_bytes\n0,{commitment},1\n"));
    directory.assert_error("market assign --from-csv slots.csv", "slot 6 was given to another");
    let table = format!("slot,provider,commitment,size_bytes\n6,0,{commitment},1\n");
    directory.write_file("slots.csv", table);
    directory.run_command("market assign --from-csv slots.csv");
    directory.assert_output(&lost[2], "Assigned slot 7");
}

#[test]
fn evictions_are_not_judged_by_a_later_eviction_miss_count() {
    let network = Network::start_with(ProofScheme::Token, |config| {
        let parameters = &mut config.parameters;
        (parameters.period_rounds, parameters.eviction_miss_count) = (80, 1);
        (parameters.exit_notice_periods, parameters.unbonding_periods) = (Some(1), Some(2));
    });
    network.wait_for_deadline(0);
    network.change_epoch("propose-parameters --set eviction_miss_count=100");
    let status = network.directory.query_json("provider status --provider 0");
    assert_eq!(status["evicted_slots"], serde_json::json!([0, 1, 2]));
}
