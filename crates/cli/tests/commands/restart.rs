//! A node while a restart manifest awaits its votes, and after it has missed one.

use proofledger_types::{ProofScheme, ValidatorId};

use crate::harness::{assert_contains, wait_until};
use crate::network::Network;

#[test]
fn status_lists_the_votes_and_a_node_that_missed_the_manifest_rejoins_by_itself() {
    let mut network = Network::start(ProofScheme::Token);
    wait_until(|| network.directory.try_command("certificate --validator 3").is_ok());
    let options = [0, 1, 2, 3].map(|index| {
        let validator = network.devnet.get_validator(ValidatorId(index));
        validator.kill().unwrap();
        format!("--config {}", validator.get_config_file().display())
    });
    let command = format!("recover {} --abandon-checkpoint 1000000", options[..3].join(" "));
    let report = network.directory.try_command(&command).unwrap_err();
    let (_, index) = report.rsplit_once("confirm with --checkpoint ").expect(&report);
    network.directory.run_command(&format!("{command} --checkpoint {index}"));

    (0..2).for_each(|index| network.devnet.get_validator(ValidatorId(index)).start().unwrap());
    let mut node = network.directory.spawn_command(&format!("node {}", options[3]));
    wait_until(|| {
        let status = network.directory.try_command("status --validator 0").unwrap_or_default();
        let rows = status.lines().skip_while(|line| !line.contains("manifest  ")).skip(1);
        let votes = rows.map(|row| Vec::from_iter(row.split_whitespace().skip(2).take(2)));
        let [first, second, third, fourth] = &Vec::from_iter(votes)[..] else { return false };
        status.contains("2 of 4 has voted")
            && (first[0], second) == ("1", first)
            && (third[1], fourth[1]) == ("disconnected", "not")
    });

    network.devnet.get_validator(ValidatorId(2)).start().unwrap();
    assert_contains(&node.wait_for_output("abandoned-1"), "has restarted in generation 1");
    network.wait_for_readiness(3, "200 OK");
}
