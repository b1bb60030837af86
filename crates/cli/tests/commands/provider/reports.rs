//! What the log, the metrics and `provider status` tell a provider.

use std::io::Write;
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::testnet::INITIAL_COLLATERAL;
use proofledger_types::*;
use rustix::process::Signal;
use serde_json::json;

use super::{CHALLENGE_COMMAND, fetch_metric};
use crate::harness::{WAIT_TIMEOUT, assert_contains, wait_until};
use crate::network::Network;
use crate::rewriting_proxy::{Request, RewritingProxy, omit_items};

const METRICS_OPTION: &str = "--metrics-address 127.0.0.1:0";
const STATUS_COMMAND: &str = "provider status --provider 0";

#[test]
fn slashes_and_evictions_during_an_outage_are_reported() {
    let network = Network::start_with(ProofScheme::Token, |config| {
        (config.parameters.period_rounds, config.parameters.eviction_miss_count) = (60, 2);
    });
    let directory = &network.directory;
    let mut agent = network.start_agent(0, "");
    agent.wait_for_output("proved_count=3");
    wait_until(|| {
        std::fs::read(directory.get_path("state-0/account-v1.json"))
            .is_ok_and(|bytes| !bytes.is_empty())
    });
    drop(agent);
    wait_until(|| directory.query_json(STATUS_COMMAND)["evicted_slots"] == json!([0, 1, 2]));
    let slash_count = directory.query_json(STATUS_COMMAND)["slash_count"].as_u64().unwrap();
    let amount = 100 * slash_count;

    let mut agent = network.start_agent(0, METRICS_OPTION);
    agent.wait_for_output("of collateral, for slots 0, 1, 2");
    agent.wait_for_output(&format!(" to {}", INITIAL_COLLATERAL - Amount(amount)));
    agent.wait_for_output("evicted after consecutive missing proofs: slots 0, 1, 2");
    let names = ["slashes", "slashed_amount", "evicted_slots", "status_stale"];
    assert_eq!(names.map(|name| fetch_metric(&agent, name)), [slash_count, amount, 3, 0]);
    assert!(fetch_metric(&agent, "missed_obligations_total") >= 6);
    directory.assert_output(STATUS_COMMAND, &format!("{slash_count}, which took {amount}"));
    directory.assert_output(STATUS_COMMAND, "evicted slots    0, 1, 2");
}

/// No period ends, so only a challenge to slot 1, whose file is gone, causes a slash.
fn start_network_with_lost_file() -> Network {
    let network =
        Network::start_with(ProofScheme::Token, |config| config.parameters.period_rounds = 36_000);
    std::fs::remove_file(network.directory.get_path("slots-0/1")).unwrap();
    network
}

#[test]
fn slash_is_reported_although_the_list_lagged_behind_the_status() {
    let network = start_network_with_lost_file();
    let proxy = RewritingProxy::start(&network, &[0, 1, 2, 3]);
    let (sender, lagging_lists) = std::sync::mpsc::channel();
    let forward_request = |request: &Request| match request.path.contains("stream") {
        true => (404, Vec::new()),
        false => request.forward(),
    };
    proxy.set_rewrite(move |request| match request.path.starts_with("/v1/slashes") {
        true => (sender.send(()), omit_items(request)).1,
        false => forward_request(request),
    });
    let mut agent = network.start_agent(0, &format!("{METRICS_OPTION} --genesis proxied.json"));
    agent.wait_for_output("period opened");
    network.directory.run_command(&format!("{CHALLENGE_COMMAND} --slot 1 --no-wait"));
    agent.wait_for_output("collateral fell");
    lagging_lists.recv_timeout(WAIT_TIMEOUT).unwrap();
    wait_until(|| lagging_lists.recv_timeout(Duration::from_secs(2)).is_err());
    assert_eq!(fetch_metric(&agent, "slashes"), 0);
    proxy.set_rewrite(forward_request);
    wait_until(|| fetch_metric(&agent, "slashes") == 1);
}

/// The daemon is paused until the new history is the longer one, so it sees no round fall.
#[test]
fn slash_of_an_abandoned_history_is_forgotten() {
    let mut network = start_network_with_lost_file();
    network.restart_all(|validator| validator.back_up_data("early"));
    let mut agent = network.start_agent(0, METRICS_OPTION);
    agent.wait_for_output("period opened");
    network.directory.run_command(&format!("{CHALLENGE_COMMAND} --slot 1 --no-wait"));
    wait_until(|| fetch_metric(&agent, "slashes") == 1);
    agent.send_signal(Signal::STOP);
    let round = network.directory.query_json(STATUS_COMMAND)["round"].as_u64().unwrap();
    network.recover_from_backup("early");
    network.wait_for_round(Round(round + 20));
    agent.send_signal(Signal::CONT);
    let names = ["slashes", "slashed_amount", "recently_slashed"];
    wait_until(|| names.map(|name| fetch_metric(&agent, name)) == [0; 3]);
}

#[test]
fn challenge_at_risk_low_collateral_and_a_stale_status_are_reported() {
    let mut network = Network::start_with(ProofScheme::Token, |config| {
        config.parameters.response_window_rounds = 200;
        config.parameters.slash_amount = INITIAL_COLLATERAL / 4;
    });
    let directory = &network.directory;
    std::fs::remove_file(directory.get_path("slots-0/1")).unwrap();
    let mut agent = network.start_agent(0, METRICS_OPTION);
    directory.run_command(&format!("{CHALLENGE_COMMAND} --slot 1 --no-wait"));
    agent.wait_for_output("challenge 0 for slot 1 is at risk");
    assert_eq!(
        ["challenges_at_risk", "collateral_low"].map(|name| fetch_metric(&agent, name)),
        [1, 1]
    );
    directory.assert_output(STATUS_COMMAND, "challenge 0 for slot 1 is AT RISK");
    directory.assert_output(STATUS_COMMAND, "collateral is low");
    agent.wait_for_output("collateral is low");
    agent.wait_for_output("found no file of 21000 bytes");

    (0..2).for_each(|index| network.devnet.get_validator(ValidatorId(index)).kill().unwrap());
    wait_until(|| {
        directory.run_command(&format!("{STATUS_COMMAND} --allow-stale")).contains("STALE")
    });
    agent.wait_for_output("the chain has halted");
    assert_eq!(fetch_metric(&agent, "chain_halted"), 1);
    (2..4).for_each(|index| network.devnet.get_validator(ValidatorId(index)).kill().unwrap());
    wait_until(|| fetch_metric(&agent, "status_stale") == 1);
}

/// A provider deletes a file once `provider slots` omits it and this status shows no challenge.
#[test]
fn status_of_a_period_that_has_closed_is_stale() {
    let network =
        Network::start_with(ProofScheme::Token, |config| config.parameters.period_rounds = 36_000);
    let proxy = RewritingProxy::start(&network, &[0, 1, 2, 3]);
    proxy.set_rewrite(|request| {
        let (code, body) = request.forward();
        if code != 200 || !request.path.starts_with("/v1/status") || request.is_binary {
            return (code, body);
        }
        let mut status: api::NodeStatus = serde_json::from_slice(&body).unwrap();
        status.ledger.period += 1;
        (code, serde_json::to_vec(&status).unwrap())
    });
    let command = format!("{STATUS_COMMAND} --genesis proxied.json");
    assert_eq!(network.directory.query_error(&command)["code"], "unavailable");
    let status = network.directory.query_json(&format!("{command} --allow-stale"));
    assert_contains(status["stale_reason"].as_str().unwrap(), "of period 1 has no certificate yet");
}

#[test]
fn status_includes_the_operation_just_before_it() {
    let network = Network::start_with(ProofScheme::Token, |config| {
        config.parameters.checkpoint_interval_rounds = 40;
        (config.parameters.period_rounds, config.parameters.response_window_rounds) = (36_000, 600);
    });
    let directory = &network.directory;
    for slot in 0..3 {
        directory.run_command(&format!("market move --slot {slot} --provider 1"));
        let status = directory.query_json("provider status --provider 1");
        assert_eq!(status["offers"].as_array().unwrap().len(), slot + 1);
    }
}

#[test]
fn genesis_of_another_chain_is_reported_and_every_alert_has_its_metric() {
    let network = Network::start(ProofScheme::Token);
    let mut genesis = network.devnet.chain().genesis().clone();
    genesis.parameters.slash_amount += Amount(1);
    files::write_json(&network.directory.get_path("other.json"), &genesis).unwrap();
    let expected = "the genesis file is of another chain";
    let mut agent = network.start_agent(0, &format!("{METRICS_OPTION} --genesis other.json"));
    agent.wait_for_output(expected);
    assert_eq!(["wrong_chain", "status_stale"].map(|name| fetch_metric(&agent, name)), [1, 1]);
    for command in [STATUS_COMMAND, "provider slots --provider 0", "provider list"] {
        network.directory.assert_error(&format!("{command} --genesis other.json"), expected);
    }
}

#[test]
fn collateral_warning_includes_debt_and_pending_deposits() {
    let network = Network::start_with(ProofScheme::Token, |config| {
        (config.parameters.period_rounds, config.parameters.response_window_rounds) = (100, 250);
        config.parameters.slash_amount = INITIAL_COLLATERAL / 3;
    });
    let directory = &network.directory;
    let mut first_agent = network.start_agent(0, "");
    first_agent.wait_for_output("confirms every proof");
    // Without its last heartbeat, the silence of half of the slots would pause the deadlines.
    first_agent.stop_with_signal(rustix::process::Signal::TERM);
    // The missing proofs of the next period take all collateral before the challenge is missed.
    directory.run_command(&format!("{CHALLENGE_COMMAND} --slot 0 --no-wait"));
    wait_until(|| directory.query_json(STATUS_COMMAND)["debt"] != 0);
    let debt = directory.query_json(STATUS_COMMAND)["debt"].as_u64().unwrap();
    let mut agent = network.start_agent(0, METRICS_OPTION);
    agent.wait_for_output(&format!("{debt} is a debt"));
    assert_eq!(fetch_metric(&agent, "debt"), debt);

    directory.run_command(&format!("market add-collateral --provider 0 --amount {}", debt / 2 * 5));
    agent.wait_for_output(&format!(" less a debt of {debt}, and one missed period"));
    directory.assert_output(STATUS_COMMAND, &format!(" less a debt of {debt}"));
}

#[test]
fn pending_deposit_ends_the_collateral_warning() {
    let network = Network::start_with(ProofScheme::Token, |config| {
        config.parameters.period_rounds = 36_000;
        config.parameters.slash_amount = INITIAL_COLLATERAL / 4;
    });
    let (directory, mut agent) = (&network.directory, network.start_agent(0, METRICS_OPTION));
    agent.wait_for_output("collateral is low");
    directory.run_command("market add-collateral --provider 0 --amount 7");
    agent.wait_for_output("plus a pending deposit of 7, and one missed period");
    directory.assert_output(STATUS_COMMAND, "plus a pending deposit of 7");
    directory
        .run_command(&format!("market add-collateral --provider 0 --amount {INITIAL_COLLATERAL}"));
    wait_until(|| fetch_metric(&agent, "collateral_low") == 0);
    assert_eq!(fetch_metric(&agent, "pending_deposit"), INITIAL_COLLATERAL.0 + 7);
    assert_eq!(directory.query_json(STATUS_COMMAND)["is_collateral_low"], false);
}

#[test]
fn rejected_tls_certificate_is_reported() {
    let network = Network::start(ProofScheme::Token);
    let rcgen::CertifiedKey { cert, signing_key } =
        rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let key = signing_key.serialize_der().try_into().unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let builder = rustls::ServerConfig::builder_with_provider(provider.into());
    let config = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = Arc::new(config.with_single_cert(vec![cert.der().clone()], key).unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut genesis = network.devnet.chain().genesis().clone();
    for validator in &mut genesis.validators {
        validator.api_url = format!("https://{}", listener.local_addr().unwrap());
    }
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let _ = rustls::ServerConnection::new(config.clone()).unwrap().complete_io(&mut stream);
        }
    });
    files::write_json(&network.directory.get_path("tls.json"), &genesis).unwrap();
    let mut agent = network.start_agent(0, &format!("{METRICS_OPTION} --genesis tls.json"));
    network.directory.assert_error("status --genesis tls.json", "PROOFLEDGER_ROOT_CERTIFICATE");
    agent.wait_for_output("UnknownIssuer");
    agent.wait_for_output("its TLS certificate is rejected: check --root-certificate");
    wait_until(|| fetch_metric(&agent, "failing_validators") == 4);
}

#[test]
fn blocked_standard_error_does_not_stop_proofs() {
    let network = Network::start_with(ProofScheme::Token, |_| {});
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 1024]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let arguments = "provider run --provider 0 --key provider-0.key \
                     --slot-directory slots-0 --state-directory state-0";
    let spawn_agent = || {
        network.directory.spawn_configured(arguments, |command| {
            command.stderr(OwnedFd::from(writer.try_clone().unwrap()));
        })
    };
    let mut agent = spawn_agent();
    wait_until(|| {
        network.directory.try_command(STATUS_COMMAND).is_ok_and(|text| text.contains("3 confirmed"))
    });
    // A second daemon is refused, and must exit although it cannot print why.
    assert_eq!(spawn_agent().stop_with_signal(Signal::CONT).code(), Some(1));
    assert!(agent.stop_with_signal(Signal::TERM).success());
}

#[test]
fn status_reports_unknown_slashes_if_a_range_of_the_history_is_lost() {
    let network =
        Network::start_with(ProofScheme::Token, |config| config.parameters.period_rounds = 60);
    network.collect_slashes(0);
    let proxy = RewritingProxy::start(&network, &[0, 1, 2, 3]);
    proxy.set_rewrite(|request| match request.path.starts_with("/v1/slashes?") {
        true => (503, br#"{"code": "history_incomplete", "message": "lost"}"#.into()),
        false => request.forward(),
    });
    let command = format!("{STATUS_COMMAND} --genesis proxied.json");
    let status = network.directory.query_json(&command);
    assert_eq!(json!([status["slash_count"], status["owed_count"]]), json!([null, 3]));
    network.directory.assert_output(&command, "unknown, like the evictions");
}
