//! What a customer can learn, and prove offline, about its slots.

use proofledger_types::ProofScheme;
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
    assert_eq!(directory.query_json("quota --customer 0")["filed_count"], 0);
    directory.assert_output("history --slot 0 --csv", "challenge,time\n0,proved,,,,20");
    directory.assert_error("history --slot 6", "slot 6 does not exist");

    let slash = directory.query_json("explain --slot 3 --period 1")["slash"].take();
    let evidence: Value =
        serde_json::from_slice(&directory.read_file("evidence-slot-3-period-1.json")).unwrap();
    let closing_time = evidence["proof"]["certified"]["checkpoint"]["commit_time_ms"].as_u64();
    assert!(slash["time_ms"].as_u64() >= closing_time);
    let verdict = json!({"verdict": "missing", "proof": evidence["proof"], "slash": slash});
    directory.write_file("verdict.json", verdict.to_string());
    directory.assert_error("verify verdict.json", "slash is set, but slash_proof is null");
}
