//! The derivation from the directories that the earlier releases wrote.

use std::fs::File;
use std::path::PathBuf;

use proofledger_consensus::Cutoff;
use proofledger_migrate::commands::*;
use proofledger_migrate::*;
use proofledger_storage::{DirectoryContents, StoppedDirectory, Storage};
use proofledger_types::RestartKind::{Migration, Recovery};
use proofledger_types::*;
use proofledger_validator::Store;
use tempfile::TempDir;

use crate::harness::build_request;

/// Extracts the network that `crates/cli/tests/commands/upgrade/stored_network.rs` describes.
fn extract_stored_network(version: u32) -> (TempDir, Network) {
    let root = tempfile::tempdir().unwrap();
    let file = File::open(format!("../cli/tests/commands/upgrade/version-{version}.tar.zst"));
    tar::Archive::new(zstd::Decoder::new(file.unwrap()).unwrap()).unpack(&root).unwrap();
    let chain = files::read_chain(&root.path().join("genesis.json")).unwrap();
    let registry = files::read_registry(&root.path().join("registry.bin"), &chain).unwrap();
    (root, Network { chain: chain.into(), registry: registry.into() })
}

fn read_stored_network(version: u32) -> (Network, [DirectoryContents; 4]) {
    let (root, network) = extract_stored_network(version);
    let contents = [0, 1, 2, 3].map(|index| {
        let path = root.path().join(format!("validator-{index}/data"));
        StoppedDirectory::open(&path, &network.chain)
            .unwrap()
            .read_contents(&network.chain)
            .unwrap()
    });
    (network, contents)
}

fn replay_contents(network: &Network, contents: &DirectoryContents) -> ReplayedLog {
    ReplayedLog::new(network, contents.clone(), &[]).unwrap()
}

/// Derives the base from the first of `directories`, and the exports of all.
fn derive_base(network: &Network, directories: &[&DirectoryContents], kind: RestartKind) -> Base {
    let mut logs = directories.iter().map(|contents| replay_contents(network, contents));
    let mut builder = BundleBuilder::new(network.clone(), logs.next().unwrap()).unwrap();
    logs.for_each(|log| builder.add_export(log.export).unwrap());
    let request = RestartRequest { grace_rounds: None, ..build_request(kind) };
    Base::new(network, &builder.finish(request).unwrap().0).unwrap()
}

#[test]
fn any_quorum_of_directories_keeps_the_receipted_proofs() {
    for version in 1..=4 {
        let (network, contents) = read_stored_network(version);
        for (first, kind) in (0..4).zip([Migration, Migration, Migration, Recovery]) {
            let quorum = [0, 1, 2].map(|offset| &contents[(first + offset) % 4]);
            let base = derive_base(&network, &quorum, kind);
            let BaseSummary { status, grace_rounds, .. } = base.summarize();
            let expected = if kind == Migration { 24 * 160 } else { UNLIMITED_GRACE_ROUNDS };
            assert_eq!((status.proved_count, grace_rounds), (7, expected), "version {version}");
            let checkpoint = Some(status.checkpoint_index);
            let confirmation = Confirmation { checkpoint, ..Confirmation::default() };
            for contents in quorum {
                base.check_log(&replay_contents(&network, contents), &confirmation).unwrap();
            }
        }
    }
}

/// No block holds those proofs, so only the logged prefixes of the witnesses do.
#[test]
fn witness_of_version_2_refuses_a_bundle_without_its_promised_prefixes() {
    let (network, contents) = read_stored_network(2);
    let stripped =
        contents.clone().map(|contents| DirectoryContents { prefixes: Vec::new(), ..contents });
    let base = derive_base(&network, &stripped.each_ref(), Migration);
    assert_eq!(base.summarize().status.proved_count, 5);
    let refusals = contents.iter().filter(|contents| {
        let result = base.check_log(&replay_contents(&network, contents), &Confirmation::default());
        matches!(result, Err(RestartError::OmittedSubmissions { .. }))
    });
    assert!(refusals.count() >= 2);
}

/// The other directories stand for backups of a history that a recovery of version 4 has abandoned.
#[test]
fn blocks_that_a_cutoff_abandons_decide_no_commit() {
    let (network, contents) = read_stored_network(4);
    let mut survivor = contents[0].clone();
    let certified = replay_contents(&network, &survivor).export.certified.unwrap().checkpoint;
    let last_round = certified.commit_round + 1;
    survivor.commits.retain(|commit| commit.index <= certified.commit_index);
    let (start_ms, last_rounds) = (certified.commit_time_ms + 60_000, vec![last_round; 4]);
    let directories = |survivor| [survivor, &contents[1], &contents[2]];
    let unfiltered = derive_base(&network, &directories(&survivor), Migration);
    assert!(unfiltered.summarize().status.commit_index > certified.commit_index);

    let cutoffs = vec![Cutoff { start_ms, generation: 1, epoch: EpochIndex(0), last_rounds }];
    let survivor = DirectoryContents { cutoffs, ..survivor.clone() };
    let base = derive_base(&network, &directories(&survivor), Migration);
    assert_eq!(base.summarize().status.commit_index, certified.commit_index);
    let result =
        unfiltered.check_log(&replay_contents(&network, &survivor), &Confirmation::default());
    assert!(matches!(result, Err(RestartError::ConflictingHistory)), "{result:?}");
}

#[test]
fn lost_disk_imports_the_history_that_an_earlier_release_stored() {
    for version in 1..=4 {
        let (root, network) = extract_stored_network(version);
        let [survivor, path] = ["validator-0/data", "bundle"].map(|name| root.path().join(name));
        let sources = BundleSources {
            data_directory: &survivor,
            export_files: &[],
            held: &Default::default(),
            validators: &[],
        };
        let base = prepare_bundle(&network, &sources, build_request(Recovery), &path).unwrap().base;
        let checkpoint = Some(base.status.checkpoint_index);
        let apply_bundle = |id, data_directory: PathBuf| {
            let record_file = data_directory.with_extension("json");
            let validator = ValidatorFiles { id, data_directory, record_file };
            let opened = OpenBundle::new(&network, &validator, Recovery, &path).unwrap();
            let applied = opened.apply(&Confirmation { checkpoint, ..Confirmation::default() });
            let expected = Installation::Replaced { is_disk_lost: false, lost_ranges: Vec::new() };
            assert_eq!(applied.unwrap().installation, expected, "version {version}");
            Storage::open(&validator.data_directory, &network.chain, id, 0).unwrap().0
        };
        let kept = apply_bundle(ValidatorId(0), survivor);
        let imported = apply_bundle(ValidatorId(1), root.path().join("empty"));
        for index in CheckpointIndex::iter(CheckpointIndex(1)..=base.status.checkpoint_index) {
            let expected = kept.read_record(index).unwrap();
            assert!(expected.is_some() && imported.read_record(index).unwrap() == expected);
            let has_certificate =
                |storage: &Storage| storage.read_checkpoint(index).unwrap().unwrap().1.is_some();
            assert_eq!(has_certificate(&imported), has_certificate(&kept), "checkpoint {index}");
        }
    }
}
