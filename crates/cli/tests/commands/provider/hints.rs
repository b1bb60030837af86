//! Names, inodes, catalog records and earlier hashes that point to the wrong file.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use proofledger_client::Client;
use proofledger_types::*;
use rustix::process::Signal;

use super::disks::{start_agent, start_network_of_files};
use super::{CHALLENGE_COMMAND, fetch_metric};
use crate::harness::{WorkingDirectory, assert_contains, wait_until};
use crate::network::Network;
use crate::rewriting_proxy::{Request, RewritingProxy};

pub const LARGE_BYTES: usize = 400_000;
const INDEX_COMMAND: &str = "provider index slots-0 intact --provider 0 --state-directory state-0";

pub fn generate_file(seed: u32, size_bytes: usize) -> Vec<u8> {
    let words =
        (0..size_bytes.div_ceil(32) as u32).map(|index| [seed, index].map(u32::to_le_bytes));
    words.flat_map(|word| Digest::hash_bytes(word.as_flattened()).0).take(size_bytes).collect()
}

/// Every such file has the same mtime, as the files of one archive do.
pub fn write_archived_file(directory: &WorkingDirectory, name: &str, contents: &[u8]) {
    directory.write_file(name, contents);
    let file = fs::File::options().write(true).open(directory.get_path(name)).unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
}

/// Runs `provider index --all` with the faults, and compares each row with its file.
pub fn assert_index_is_true(directory: &WorkingDirectory, scheme: ProofScheme) {
    let mut command = directory.build_command(&format!("{INDEX_COMMAND} --all"));
    let output = command.env("LD_PRELOAD", directory.get_path("faults.so")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let rows: Vec<_> = csv::Reader::from_reader(&output.stdout[..]).into_records().collect();
    assert!(!rows.is_empty());
    for row in rows.into_iter().map(Result::unwrap) {
        let content = scheme.compute_content(fs::File::open(directory.get_path(&row[4])).unwrap());
        assert_eq!(row[2], content.unwrap().commitment.to_string(), "commitment of {}", &row[4]);
    }
}

pub fn format_offer(scheme: ProofScheme, contents: &[u8], size_error: u64) -> String {
    let SlotContent { commitment, size_bytes } =
        scheme.compute_content(std::io::Cursor::new(contents)).unwrap();
    let size_bytes = size_bytes + size_error;
    format!("market assign --provider 0 --commitment {commitment} --size-bytes {size_bytes}")
}

/// Challenges `slots`, and asserts that the ledger counts a response to each. Unlike a verdict, that
/// does not wait for the end of the response window.
pub fn wait_for_responses(network: &Network, slots: &[u32]) -> Vec<ChallengeId> {
    let directory = &network.directory;
    let file_challenge = |slot| {
        let output = directory.run_command(&format!("{CHALLENGE_COMMAND} --slot {slot} --no-wait"));
        ChallengeId(output.trim().parse().unwrap())
    };
    let challenges = Vec::from_iter(slots.iter().map(file_challenge));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _guard = runtime.enter();
    let chain = files::read_chain(&directory.get_path("genesis.json")).unwrap();
    let client = Client::new(chain.into(), Default::default()).unwrap();
    for &challenge in &challenges {
        // The ledger forgets a challenge shortly after its deadline.
        wait_until(|| match runtime.block_on(client.get_challenge(challenge)) {
            Ok(info) => info.is_answered,
            Err(_) => {
                assert_verdict_is_answered(network, challenge);
                true
            }
        });
    }
    challenges
}

pub fn assert_verdict_is_answered(network: &Network, challenge: ChallengeId) {
    let command = format!("explain --challenge {challenge} --wait --output /dev/null");
    assert_eq!(network.directory.query_json(&command)["verdict"], "answered", "{challenge}");
}

/// Slot `n` has the file `names[n]`. The first period does not end.
fn start_network(scheme: ProofScheme, names: &[&str], size_bytes: usize) -> Network {
    let files = (0..).zip(names).map(|(slot, name)| {
        (ProviderId(0), format!("slots-0/{name}"), generate_file(slot, size_bytes))
    });
    let network = start_network_of_files(files, scheme, |parameters| {
        (parameters.period_rounds, parameters.response_window_rounds) = (36_000, 400);
    });
    fs::create_dir(network.directory.get_path("intact")).unwrap();
    network
}

fn rename_file(directory: &WorkingDirectory, from: &str, to: &str) {
    fs::rename(directory.get_path(from), directory.get_path(to)).unwrap();
}

#[test]
fn moved_files_with_equal_inodes_sizes_and_times_are_proved_and_indexed() {
    for size_bytes in [20_000, LARGE_BYTES] {
        let names = ["faulty-old/0.tar", "faulty-old/1.tar"];
        let network = start_network(ProofScheme::Compact, &names, size_bytes);
        let directory = &network.directory;
        let write_files = |name: &str| {
            for slot in 0..2 {
                let contents = generate_file(slot, size_bytes);
                write_archived_file(directory, &format!("{name}/{slot}.tar"), &contents);
            }
        };
        directory.write_file("equal-inodes", "");
        write_files("slots-0/faulty-old");
        assert_index_is_true(directory, ProofScheme::Compact);
        let mut agent = start_agent(&network);
        agent.wait_for_output("confirms every proof");
        write_files("intact/faulty-new");
        fs::remove_dir_all(directory.get_path("slots-0/faulty-old")).unwrap();
        wait_for_responses(&network, &[0]);
        assert_index_is_true(directory, ProofScheme::Compact);
    }
}

/// The daemon of protocol version 3 wrote such a record for a file with a reused inode.
#[test]
fn record_with_the_commitment_of_another_file_misleads_neither_index_nor_the_daemon() {
    let network = start_network(ProofScheme::Compact, &["a", "b"], LARGE_BYTES);
    let (directory, catalog) = (&network.directory, "state-0/files-v1.jsonl");
    directory.run_command(INDEX_COMMAND);
    let mut agent = start_agent(&network);
    agent.wait_for_output("confirms every proof");
    agent.stop_with_signal(Signal::TERM);
    let digests = [0, 1].map(|slot| Digest::hash_bytes(&generate_file(slot, LARGE_BYTES)));
    let records = String::from_utf8(directory.read_file(catalog)).unwrap();
    let false_records = records.replace(&digests[0].to_string(), &digests[1].to_string());
    let false_records = false_records.replace(",\"is_hashed\":true", "");
    directory.write_file(catalog, &false_records);
    assert_index_is_true(directory, ProofScheme::Compact);

    // Without a fingerprint, only a hash of the file that seems to serve slot 1 finds slot 0.
    let mut lines: Vec<_> = false_records.lines().map(|line| format!("{line}\n")).collect();
    lines.sort_by_key(|line| line.contains("slots-0/a"));
    directory.write_file(catalog, lines.concat());
    for name in ["state-0/trees-v1", "state-0/summaries-v1"] {
        fs::remove_dir_all(directory.get_path(name)).unwrap();
    }
    let _agent = start_agent(&network);
    wait_for_responses(&network, &[0]);
}

#[test]
fn offer_with_a_wrong_size_hides_no_owed_file() {
    let network = start_network(ProofScheme::Compact, &["old"], LARGE_BYTES);
    let directory = &network.directory;
    let mut agent = start_agent(&network);
    agent.wait_for_output("confirms every proof");
    directory.run_command(&format_offer(ProofScheme::Compact, &generate_file(0, LARGE_BYTES), 1));
    agent.wait_for_output("expected 400001");
    rename_file(directory, "slots-0/old", "slots-0/new");
    wait_for_responses(&network, &[0]);
}

#[test]
fn moved_file_that_is_named_by_another_slot_is_found() {
    let network = start_network(ProofScheme::Compact, &["old/1", "old/2"], LARGE_BYTES);
    let directory = &network.directory;
    directory.run_command(&format!("{INDEX_COMMAND} --first-slot 0 --proof-scheme merkle"));
    let mut agent = start_agent(&network);
    agent.wait_for_output("confirms every proof");
    rename_file(directory, "slots-0/old", "slots-0/new");
    wait_for_responses(&network, &[0]);
}

/// Under `compact`, the second of these faults hits the second pass over the file.
#[test]
fn wrong_read_during_the_first_hash_hides_no_file() {
    let cases = [
        (ProofScheme::Merkle, "wrong-read"),
        (ProofScheme::Compact, "wrong-read"),
        (ProofScheme::Compact, "wrong-second-read"),
    ];
    for (scheme, fault) in cases {
        let network = start_network(scheme, &["faulty.tar"], LARGE_BYTES);
        network.directory.write_file(fault, "");
        start_agent(&network).wait_for_output("confirms every proof period=0");
        assert!(!network.directory.get_path(fault).exists(), "the fault was not injected");
    }
}

#[test]
fn offer_is_accepted_only_while_a_link_leads_to_its_file() {
    let network = start_network(ProofScheme::Compact, &["owed"], 1000);
    let directory = &network.directory;
    let links = [
        ("slots-0/absolute", directory.get_path("outside/1")),
        ("slots-0/relative", "../outside/2".into()),
        ("slots-0/directory", "../outside/directory".into()),
    ];
    let create_links = || {
        links.iter().for_each(|(name, target)| symlink(target, directory.get_path(name)).unwrap());
    };
    let files = [(1, "outside/1"), (2, "outside/2"), (3, "outside/directory/3")];
    files.iter().for_each(|&(seed, name)| directory.write_file(name, generate_file(seed, 1000)));
    create_links();
    directory.write_file("offers.csv", directory.run_command(INDEX_COMMAND));
    links.iter().for_each(|(name, _)| fs::remove_file(directory.get_path(name)).unwrap());
    let agent = start_agent(&network);
    directory.run_command("market assign --from-csv offers.csv");
    let fetch_counts =
        || ["offers_without_file", "accepted_offers"].map(|it| fetch_metric(&agent, it));
    wait_until(|| fetch_counts().iter().sum::<u64>() == 3);
    assert_eq!(fetch_counts(), [3, 0]);
    create_links();
    wait_until(|| fetch_counts() == [0, 3]);
}

#[test]
fn accepted_offer_keeps_its_tree_and_is_scrubbed() {
    let network = start_network(ProofScheme::Compact, &["owed"], 1000);
    let directory = &network.directory;
    directory.write_file("intact/new", generate_file(1, LARGE_BYTES));
    directory.write_file("offer.csv", directory.run_command(INDEX_COMMAND));
    directory.write_file("intact/unassigned", generate_file(2, LARGE_BYTES));
    directory.run_command(INDEX_COMMAND);
    directory.run_command("market assign --from-csv offer.csv");
    let mut agent = start_agent(&network);
    agent.wait_for_output("accepted, and owed");
    agent.stop_with_signal(Signal::TERM);

    rename_file(directory, "intact/new", "intact/renamed");
    fs::remove_file(directory.get_path("intact/unassigned")).unwrap();
    let _agent = start_agent(&network);
    let catalog = "state-0/files-v1.jsonl";
    wait_until(|| !String::from_utf8(directory.read_file(catalog)).unwrap().contains("unassigned"));
    let count_files = |name| fs::read_dir(directory.get_path(name)).unwrap().count();
    assert_eq!(["state-0/trees-v1", "state-0/summaries-v1"].map(count_files), [2, 1]);

    let command = "provider scrub --provider 0 --slot-directory slots-0";
    directory.assert_error(command, "1 slot has no intact file");
    directory
        .assert_output(&format!("{command} --slot-directory intact"), "2 of 2 slots are intact");
}

#[test]
fn lost_trees_are_rebuilt_after_a_restart_before_any_request() {
    let network = start_network(ProofScheme::Compact, &["proved"], LARGE_BYTES);
    let (directory, contents) = (&network.directory, generate_file(1, LARGE_BYTES));
    directory.write_file("slots-0/accepted", &contents);
    directory.run_command(&format_offer(ProofScheme::Compact, &contents, 0));
    let mut agent = start_agent(&network);
    agent.wait_for_output("accepted, and owed");
    agent.wait_for_output("confirms every proof");
    agent.stop_with_signal(Signal::TERM);
    rename_file(directory, "state-0", "lost");
    let agent = start_agent(&network);
    wait_until(|| fetch_metric(&agent, "tree_summaries") == 2);
}

#[test]
fn endless_list_of_owed_slots_is_refused_at_the_certified_count() {
    let network = start_network(ProofScheme::Compact, &["file"], 1000);
    // The most pages that one download of the list has requested.
    let (proxy, page_count) = (RewritingProxy::start(&network, &[0]), Arc::new(AtomicU64::new(0)));
    let counter = page_count.clone();
    proxy.set_rewrite(move |request| {
        let Some((prefix, suffix)) = request.path.split_once("cursor=") else {
            return request.forward();
        };
        let cursor: u64 = suffix.split('&').next().unwrap().parse().unwrap();
        counter.fetch_max(cursor + 1, Relaxed);
        let path = format!("{prefix}cursor=0&limit=10");
        let (_, body) = Request { path, is_binary: false, ..request.clone() }.forward();
        let mut page: api::Page<api::SlotInfo> = serde_json::from_slice(&body).unwrap();
        page.next_cursor = Some(cursor + 1);
        (200, if request.is_binary { encode(&page) } else { serde_json::to_vec(&page).unwrap() })
    });
    let command =
        "provider scrub --provider 0 --slot-directory slots-0 --genesis proxied.json --validator 0";
    wait_until(|| {
        network.directory.assert_output(command, "1 of 1 slots are intact");
        page_count.load(Relaxed) > 0
    });
    assert!(page_count.load(Relaxed) <= 2, "{page_count:?} pages");
}

/// Slot 0 has moved, but its challenge is open. Validator 0 gives it the content of slot 1.
#[test]
fn scrub_is_not_misled_about_the_content_of_a_challenged_slot() {
    let network = Network::start_with(ProofScheme::Token, |config| {
        (config.parameters.period_rounds, config.parameters.response_window_rounds) = (40, 2400);
    });
    let directory = &network.directory;
    directory.run_command(&format!("{CHALLENGE_COMMAND} --slot 0 --no-wait"));
    rename_file(directory, "slots-0/0", "slots-1/moved");
    directory.run_command("market move --slot 0 --provider 1");
    let _agent = network.start_agent(1, "");
    wait_until(|| directory.run_command("provider slots --provider 0 --json").lines().count() == 2);
    let (proxy, lie_count) = (RewritingProxy::start(&network, &[0]), Arc::new(AtomicU64::new(0)));
    let counter = lie_count.clone();
    proxy.set_rewrite(move |request| {
        let (code, body) = request.forward();
        if request.path != "/v1/slots/0" {
            return (code, body);
        }
        counter.fetch_add(1, Relaxed);
        let (_, body) = Request { path: "/v1/slots/1".into(), ..request.clone() }.forward();
        let info = api::SlotInfo { slot: SlotId(0), ..serde_json::from_slice(&body).unwrap() };
        (code, serde_json::to_vec(&info).unwrap())
    });
    let command =
        "provider scrub --provider 0 --slot-directory slots-0 --genesis proxied.json --validator 0";
    // The command prefers validator 0 only if that is among the first to be current.
    wait_until(|| {
        directory.assert_error(command, "1 slot has no intact file");
        lie_count.load(Relaxed) > 0
    });
}

#[test]
fn scrub_is_not_misled_by_a_certificate_from_before_an_acceptance() {
    let network = start_network(ProofScheme::Compact, &["owed"], 1000);
    let (directory, contents) = (&network.directory, generate_file(1, 1000));
    let (proxy, old_answer) = (RewritingProxy::start(&network, &[0]), OnceLock::new());
    proxy.set_rewrite(move |request| match request.path.ends_with("certified-offers") {
        true => old_answer.get_or_init(|| request.forward()).clone(),
        false => request.forward(),
    });
    let command =
        "provider scrub --provider 0 --slot-directory slots-0 --genesis proxied.json --validator 0";
    directory.assert_output(command, "1 of 1 slots are intact");
    directory.write_file("intact/new", &contents);
    directory.run_command(&format_offer(ProofScheme::Compact, &contents, 0));
    start_agent(&network).wait_for_output("accepted, and owed");
    directory.assert_error(command, "1 slot has no intact file");
}

#[test]
fn scrub_reports_a_compact_slot_with_a_merkle_commitment() {
    let files = std::iter::once((ProviderId(0), "slots-0/file".into(), generate_file(0, 1000)));
    let network = Network::start_with_files(ProofScheme::Merkle, files, |config| {
        config.parameters = config.parameters.clone().with_scheme(ProofScheme::Compact);
    });
    let command = "provider scrub --provider 0 --slot-directory slots-0";
    let output = network.directory.build_command(command).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert_contains(str::from_utf8(&output.stdout).unwrap(), "is this file's `merkle` one");
}

#[test]
fn compact_trees_are_readable_only_by_their_owner() {
    let network = start_network(ProofScheme::Compact, &["file"], LARGE_BYTES);
    network.directory.run_command(INDEX_COMMAND);
    let list = |name| fs::read_dir(network.directory.get_path(name)).unwrap();
    let entries = list("state-0/trees-v1").chain(list("state-0/summaries-v1"));
    let paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    let list_modes = || {
        Vec::from_iter(
            paths.iter().map(|path| path.metadata().unwrap().permissions().mode() & 0o777),
        )
    };
    assert_eq!(list_modes(), [0o600; 2]);
    for path in &paths {
        fs::set_permissions(path, fs::Permissions::from_mode(0o644)).unwrap();
    }
    let _agent = start_agent(&network);
    wait_until(|| list_modes() == [0o600; 2]);
}
