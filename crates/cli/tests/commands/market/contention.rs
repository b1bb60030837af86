//! Another operator takes sequence numbers of a batch that is in flight.

use std::sync::{Arc, Mutex, mpsc};

use proofledger_types::{Digest, ProofScheme};
use serde_json::json;

use super::identity::{
    ASSIGN_COMMAND, assign_slots, list_customers, start_with_two_customers, write_orders,
};
use super::resume::{
    deliver_request, displace_results, get_deposit, interrupt_after_commit, start_network,
};
use crate::harness::{WAIT_TIMEOUT, assert_contains};
use crate::network::Network;
use crate::rewriting_proxy::RewritingProxy;

/// Runs `command`, and holds its submission with index `request_index` while `interfere` runs.
/// If `is_delivered`, a validator has received that submission before.
fn run_with_interference(
    network: &Network,
    command: &str,
    (request_index, is_delivered): (usize, bool),
    interfere: impl FnOnce(),
) -> Result<String, String> {
    let (proxy, (sender, receiver)) =
        (RewritingProxy::start(network, &[0, 1, 2, 3]), mpsc::channel());
    let (gate, bodies) = (Arc::new(Mutex::new(())), Mutex::new(Vec::new()));
    let (guard, proxy_gate) = (gate.lock().unwrap(), gate.clone());
    proxy.set_rewrite(move |request| {
        let is_held = request.method == "POST" && {
            let mut bodies = bodies.lock().unwrap();
            if !bodies.contains(&request.body) {
                bodies.push(request.body.clone());
            }
            bodies.get(request_index) == Some(&request.body)
        };
        if is_held {
            _ = sender.send(request.clone());
            drop(proxy_gate.lock());
        }
        request.forward()
    });
    let (directory, command) = (&network.directory, format!("{command} --genesis proxied.json"));
    std::thread::scope(|scope| {
        let process = scope.spawn(|| directory.try_command(&command));
        let request = receiver.recv_timeout(WAIT_TIMEOUT).unwrap();
        if is_delivered {
            deliver_request(network, &request);
        }
        interfere();
        drop(guard);
        process.join().unwrap()
    })
}

fn run_as_other_operator(network: &Network, arguments: &str) {
    network.directory.run_command(&format!("market {arguments} --journal-directory other"));
}

#[test]
fn row_of_two_concurrent_files_gets_one_slot() {
    let network = start_network(ProofScheme::Token);
    write_orders(&network, "orders.csv", &[(1, "", ""), (2, "", ""), (3, "", ""), (4, "", "")]);
    write_orders(&network, "urgent.csv", &[(4, "", "")]);
    let output =
        run_with_interference(&network, &format!("{ASSIGN_COMMAND} --csv"), (0, false), || {
            run_as_other_operator(&network, "assign --from-csv urgent.csv");
        });
    assert_eq!(network.directory.query_json("status")["ledger"]["slot_count"], 10);
    assert_contains(&output.unwrap(), "4,applied,9,0,true\n5,existing_slot,6,0,false");
}

#[test]
fn assignment_gets_its_customer_after_its_sequence_number_is_taken() {
    let network = start_network(ProofScheme::Token);
    let content = format!("--commitment {} --size-bytes 1", Digest::default());
    let command = format!("market assign --provider 0 --customer 0 {content}");
    let output = run_with_interference(&network, &command, (1, false), || {
        run_as_other_operator(&network, "add-collateral --provider 1 --amount 1");
    });
    assert_contains(&output.unwrap(), "Assigned slot 6");
    assert_eq!(list_customers(&network), json!([0]));
}

/// The other command takes the number of the first customer's operation, so the second one applies.
#[test]
fn customer_that_a_concurrent_command_has_set_is_kept() {
    let network = start_with_two_customers();
    write_orders(&network, "orders.csv", &[(1, "0", ""), (2, "1", "")]);
    let output = run_with_interference(&network, ASSIGN_COMMAND, (1, false), || {
        run_as_other_operator(&network, "set-customer --slot 7 --customer 0");
    });
    output.unwrap();
    assert_eq!(list_customers(&network), json!([0, 0, 1]));
    assert_eq!(assign_slots(&network, ASSIGN_COMMAND), [6, 8]);
}

/// The other file takes the slot that was created for customer 0, before or during the second batch.
#[test]
fn customer_of_two_concurrent_files_gets_one_copy() {
    let network = start_with_two_customers();
    write_orders(&network, "orders.csv", &[(1, "0", ""), (1, "1", "")]);
    write_orders(&network, "other.csv", &[(1, "1", "")]);
    interrupt_after_commit(&network, ASSIGN_COMMAND);
    run_as_other_operator(&network, "assign --from-csv other.csv");
    assert_eq!(assign_slots(&network, ASSIGN_COMMAND), [7, 6]);

    write_orders(&network, "orders.csv", &[(2, "0", ""), (2, "1", "")]);
    let output = run_with_interference(&network, ASSIGN_COMMAND, (1, false), || {
        run_as_other_operator(&network, "set-customer --slot 8 --customer 1");
    });
    output.unwrap();
    assert_eq!(assign_slots(&network, ASSIGN_COMMAND), [9, 8]);
    assert_eq!(list_customers(&network), json!([1, 0, 1, 0]));
}

#[test]
fn extent_quota_that_a_concurrent_command_has_set_is_kept() {
    let network = start_with_two_customers();
    network.directory.write_file("quotas.csv", "customer,challenge_quota\n0,7\n1,7\n");
    for customer in [0, 1] {
        let command = "market set-quota --from-csv quotas.csv --csv";
        let output = run_with_interference(&network, command, (0, false), || {
            let options = format!("--customer {customer} --challenge-quota 1 --extent-quota 50");
            run_as_other_operator(&network, &format!("set-quota {options}"));
        });
        let account = network.directory.query_json(&format!("quota --customer {customer}"));
        assert_eq!(account["next_quota"], json!({"challenge_quota": 7, "extent_quota": 50}));
        assert_contains(&output.unwrap(), &format!("applied,{customer},7,50"));
    }
}

#[test]
fn deposit_that_validators_have_forgotten_is_not_reported_as_rejected() {
    let network = start_network(ProofScheme::Token);
    let command = "market add-collateral --provider 0 --amount 5";
    let output = run_with_interference(&network, command, (0, true), || {
        displace_results(&network.directory, "market.key")
    });
    // The other operations can outlast the command's timeout.
    if let Err(error) = output {
        assert_contains(&error, "the result is unknown");
        network.directory.run_command(command);
    }
    assert_eq!(get_deposit(&network, 0), 5);
}
