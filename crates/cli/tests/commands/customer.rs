//! What a customer can learn, and prove offline, about its slots.

use proofledger_types::testnet::INITIAL_COLLATERAL;
use proofledger_types::{Amount, LATEST_PROTOCOL_VERSION, ProofScheme, Slash};
use serde_json::{Value, json};

use crate::harness::wait_until;
use crate::network::Network;

#[test]
fn evidence_and_history_tell_proved_released_and_missing_slots_apart() {
    let network = Network::start(ProofScheme::Merkle);
    let directory = &network.directory;
    let _agent = network.start_agent(0, "");
    directory.run_command("market release --slot 1");
    directory.run_command("challenge --customer 0 --key customer.key --slot 2 --no-wait");
    wait_until(|| {
        let quota = directory.query_json("quota --customer 0");
        quota["filed_count"] == 1
            && quota["remaining_count"] == quota["challenge_quota"].as_u64().unwrap() - 1
    });
    directory.assert_error("quota --customer 1", "customer 1 is not registered");
    directory.assert_output("explain --challenge 0 --wait", "Challenge 0 for slot 2 was answered");
    directory
        .assert_output("verify evidence-challenge-0.json", "challenge 0 for slot 2 was ANSWERED");

    for (slot, verdict, finding) in
        [(0, "proved", "was PROVED"), (1, "not_owed", "was NOT OWED"), (3, "missing", "is MISSING")]
    {
        let explanation = directory.query_json(&format!("explain --slot {slot} --period 1 --wait"));
        assert_eq!(explanation["verdict"], verdict);
        directory.assert_output(&format!("verify evidence-slot-{slot}-period-1.json"), finding);
        network.collect_slashes(1);
        let entry = directory.query_json(&format!("history --slot {slot} --cursor 1 --limit 1"));
        assert_eq!([&entry["verdict"], &entry["slash"]], [&json!(verdict), &explanation["slash"]]);
    }
    directory.assert_output("verify evidence-slot-3-period-1.json", "Provider 1 owed it.");
    assert_eq!(directory.query_json("quota --customer 0")["filed_count"], 0);
    directory.assert_output(
        "history --slot 0 --csv",
        "challenge,time,provider,customer\n0,proved,,,,20",
    );
    assert_eq!(directory.query_json("history --slot 3 --cursor 1 --limit 1")["provider"], 1);
    for filter in ["--slot 2", "--customer 0", "--slot 2 --customer 0"] {
        let expected = "challenge,slot,customer,verdict,checkpoint,time\n0,2,0,answered,";
        directory.assert_output(&format!("challenges {filter} --csv"), expected);
    }
    assert_eq!(directory.run_command("challenges --slot 3 --json"), "");
    directory.assert_error("challenges --customer 1", "customer 1 is not registered");
    for (options, period) in [("", 0), ("", 1), ("--no-verify", 1)] {
        let lines = directory.run_command(&format!("slashes --period {period} --json {options}"));
        let slashes = lines.lines().map(|line| serde_json::from_str::<Slash>(line).unwrap());
        let actual: Vec<_> = slashes.map(|slash| (slash.period, slash.slot.0)).collect();
        assert_eq!(actual, [3, 4, 5].map(|slot| (period, slot)));
    }
    directory.assert_error("history --slot 6", "slot 6 does not exist");

    let slash = directory.query_json("explain --slot 3 --period 1")["slash"].take();
    let evidence: Value =
        serde_json::from_slice(&directory.read_file("evidence-slot-3-period-1.json")).unwrap();
    assert_eq!(evidence["version"], LATEST_PROTOCOL_VERSION);
    let closing_time = evidence["proof"]["certified"]["checkpoint"]["commit_time_ms"].as_u64();
    assert!(slash["time_ms"].as_u64() >= closing_time);
    let verdict = json!({"verdict": "missing", "proof": evidence["proof"], "slash": slash});
    directory.write_file("verdict.json", verdict.to_string());
    directory.assert_error("verify verdict.json", "slash is set, but slash_proof is null");
}

#[test]
fn provider_commands_show_a_debt_and_a_pending_deposit() {
    let network = Network::start_with(ProofScheme::Token, |config| {
        config.parameters.response_window_rounds = 250;
        config.parameters.period_rounds = 100;
        config.parameters.slash_amount = Amount(INITIAL_COLLATERAL.0 / 3);
    });
    let directory = &network.directory;
    let mut agent = network.start_agent(0, "");
    let query_status = || directory.query_json("provider status --provider 0");
    wait_until(|| query_status()["confirmed_count"] == 3);
    // The missing proofs of the next period take all collateral before the challenge is missed.
    agent.stop_with_signal(rustix::process::Signal::TERM);
    directory.run_command("challenge --customer 0 --key customer.key --slot 0 --no-wait");
    wait_until(|| query_status()["debt"] != 0);
    let debt = query_status()["debt"].take();
    directory.assert_output("provider status --provider 0", &format!("{debt}, which slashes"));
    directory
        .assert_output("provider list --csv --limit 1", &format!("debt\n0,0,0,0,0,0,{debt}\n"));
    // A period can open between the two commands.
    wait_until(|| {
        directory.run_command("market add-collateral --provider 0 --amount 77");
        directory.run_command("provider status --provider 0").contains("77, which is added when")
    });
}
