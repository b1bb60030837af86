//! A migration loses nothing that was confirmed, whoever prepares it.

use std::collections::BTreeSet;
use std::sync::Arc;

use proofledger_consensus::{Block, BlockEnvelope, Commit};
use proofledger_ledger::PayloadHeader;
use proofledger_migrate::{
    Base, BundleBuilder, Confirmation, Export, RestartError, RestartRequest, hash_operation,
};
use proofledger_types::RestartKind::{Migration, Recovery};
use proofledger_types::*;
use rayon::prelude::*;

use crate::harness::*;

fn build_deposit(amount: u64) -> MarketOperation {
    let reference = Digest([amount as u8; 32]);
    MarketOperation::Deposit { provider: ProviderId(1), amount: Amount(amount), reference }
}

impl Cluster {
    fn get_deposited_amount(&mut self, index: usize) -> Amount {
        let initial_amount = self.registry.providers[1].collateral;
        let ledger = self.get_validator(index).evaluator.ledger().read();
        let account = ledger.get_provider(ProviderId(1)).unwrap();
        account.collateral + account.pending_deposit - initial_amount
    }

    /// Drops every block from now on, and waits until no validator can sign or commit another.
    fn halt_rounds(&mut self) {
        self.drops_blocks = true;
        self.run_with_timeout(1, |_| false);
    }
}

#[test]
fn receipt_before_migration_prevents_slash() {
    let run_case = |step_count: usize| {
        let mut cluster = start_cluster();
        cluster.obtain_receipt(3);
        (0..step_count).for_each(|_| cluster.run_step());
        cluster.stop_all();
        // The validator that gave the receipt takes no part.
        let bundle = cluster.prepare(Migration, &[0, 1, 2]).unwrap();
        cluster.restart_with(&bundle, &[0, 1, 2]);
        assert!(!cluster.is_proof_missing(0, 0) && cluster.is_proof_missing(0, 1));
        bundle.prepared.base.item_count
    };
    let unordered_counts: BTreeSet<_> = (0..14).into_par_iter().map(run_case).collect();
    assert_eq!(unordered_counts, [0, 1].into());
}

/// Validator 2 stops early, so the commit needs the blocks of validator 3, whose last ones are lost.
#[test]
fn migration_keeps_a_deposit_that_only_an_absent_validator_committed() {
    let run_case = |step_count: usize| {
        let mut cluster = start_cluster();
        cluster.stop_validator(2);
        cluster.run_until_round(Round(45));
        cluster.submit(0, cluster.sign_operation(0, build_deposit(7)));
        (0..step_count).for_each(|_| cluster.run_step());
        for _ in 0..5 {
            cluster.packets.retain(|packet| packet.from != 3);
            cluster.run_step();
        }
        if [0, 1, 3].map(|index| cluster.get_ledger_status(index).market_sequence) != [0, 0, 1] {
            return false;
        }
        cluster.stop_all();
        let bundle = cluster.prepare(Migration, &[0, 1, 2]).unwrap();
        assert_eq!(bundle.prepared.base.operation_count, 1);
        assert_refusal(cluster.apply(&bundle, 3), "this validator holds commit");
        let complete = cluster.prepare(Migration, &[0, 1, 2, 3]).unwrap();
        assert_eq!(complete.prepared.base.operation_count, 0, "the commit rule must decide it");

        cluster.restart_with(&bundle, &[0, 1, 2]);
        assert_eq!(cluster.get_deposited_amount(2), Amount(7));
        true
    };
    assert!((4..24).into_par_iter().filter(|&step_count| run_case(step_count)).count() > 0);
}

#[test]
fn apply_refuses_a_bundle_without_its_promised_evidence() {
    let mut cluster = start_cluster();
    cluster.halt_rounds();
    cluster.stop_validator(0);
    cluster.obtain_receipt(1);
    cluster.stop_all();
    let incomplete = cluster.prepare(Migration, &[0]).unwrap();
    for index in 1..4 {
        assert_refusal(cluster.apply(&incomplete, index), "such as the evidence for");
    }
    cluster.drops_blocks = false;
    cluster.restart_with(&cluster.prepare(Migration, &[0, 2]).unwrap(), &[0, 1, 2, 3]);
    assert!(!cluster.is_proof_missing(0, 0));
}

#[test]
fn operations_that_share_a_sequence_wait_for_the_choice_of_the_market() {
    let mut cluster = start_cluster();
    cluster.halt_rounds();
    let rivals = [7, 9].map(|amount| cluster.sign_operation(0, build_deposit(amount)));
    // Only validator 1 holds the first, and only 2 and 3 hold the second.
    for (author, witness, submission) in [(0, 1, &rivals[0]), (2, 3, &rivals[1])] {
        cluster.submit(author, submission.clone());
        for _ in 0..20 {
            cluster.packets.retain(|packet| packet.from / 2 == packet.to / 2);
            cluster.run_step();
        }
        assert_eq!(cluster.get_ledger_status(witness).market_sequence, 0);
    }
    cluster.stop_all();
    cluster.drops_blocks = false;
    let one_sided = cluster.prepare(Migration, &[0, 1]).unwrap();
    assert_refusal(cluster.apply(&one_sided, 3), r#""amount":9"#);

    let digest = hash_operation(&rivals[1].body);
    assert_refusal(cluster.prepare(Migration, &[0, 1, 2, 3]), &digest.to_string());
    let prepare_with = |digest| {
        let directories = [0, 1, 2, 3].map(|index| cluster.get_directory(index));
        let request =
            RestartRequest { selected_operations: vec![digest], ..build_request(Migration) };
        cluster.prepare_from(&directories, request)
    };
    let bundle = prepare_with(digest).unwrap();
    assert_refusal(prepare_with(Digest::default()), "several operations with sequence 0");
    cluster.restart_with(&bundle, &[0, 1, 2, 3]);
    assert_eq!(cluster.get_deposited_amount(1), Amount(9));
}

/// Continues the DAG of `export` for ten rounds. The key of validator `get_signer(author)` signs.
fn extend_dag(cluster: &Cluster, export: &mut Export, get_signer: fn(usize) -> usize) {
    let (epoch, mut round) = (cluster.chain.genesis_epoch(), Round(0));
    export.blocks.iter().for_each(|envelope| round = envelope.block.round().max(round));
    let payload = PayloadHeader::default().encode(epoch.config());
    for round in Round::iter(round..round + 10) {
        let parents = export.blocks.iter().map(|envelope| envelope.block.reference());
        let mut parents = Vec::from_iter(parents.filter(|parent| parent.round == round - 1));
        parents.sort();
        parents.dedup_by_key(|parent| parent.author);
        for author in 0..4 {
            let (key, author) =
                (cluster.build_config(get_signer(author)).keys, to_validator(author));
            if export.blocks.iter().all(|known| {
                (known.block.round(), known.block.author()) != (round, ValidatorIndex(author.0))
            }) {
                let payload = payload.clone().into();
                let block = Block::sign(
                    epoch,
                    &key.signing_key,
                    ValidatorIndex(author.0),
                    round,
                    0,
                    &parents,
                    payload,
                );
                let parent_digests = Some(parents.iter().map(|parent| parent.digest).collect());
                export.blocks.push(BlockEnvelope { block: Arc::new(block), parent_digests });
            }
        }
    }
}

#[test]
fn forged_commit_in_an_export_is_ignored() {
    let mut cluster = start_cluster();
    cluster.stop_all();
    let derive_with = |forge: &dyn Fn(&mut Export)| {
        let mut builder = BundleBuilder::new(cluster.get_network(), cluster.replay_log(0)).unwrap();
        let mut export = cluster.replay_log(3).export;
        forge(&mut export);
        builder.add_export(export)?;
        builder.finish(build_request(Migration))
    };
    let get_commit_index =
        |forge: &dyn Fn(&mut Export)| derive_with(forge).unwrap().1.summarize().status.commit_index;
    let expected = get_commit_index(&|_| {});
    assert_eq!(get_commit_index(&|export| export.commit_index = CommitIndex::MAX), expected);
    assert!(get_commit_index(&|export| extend_dag(&cluster, export, |_| 3)) <= expected + 1);
    // With the keys of all validators, the same blocks decide commits.
    assert!(
        get_commit_index(&|export| extend_dag(&cluster, export, |author| author)) > expected + 5
    );
    let forged =
        derive_with(&|export| export.certified.as_mut().unwrap().checkpoint.commit_index += 1);
    assert!(matches!(forged, Err(RestartError::Verification(_))));

    // A bundle cannot hold a commit that its certificate does not cover, or replace one.
    let (bundle, _) = derive_with(&|_| {}).unwrap();
    let last = bundle.commits.last().unwrap();
    let (index, previous_digest) = (last.index + 1, last.compute_digest());
    let mut forgeries = [bundle.clone(), bundle.clone(), bundle.clone()];
    forgeries[0]
        .commits
        .push(Commit { index, previous_digest, blocks: last.blocks.clone() }.into());
    Arc::make_mut(forgeries[1].commits.last_mut().unwrap()).blocks.remove(0);
    forgeries[2].certified = None;
    for forgery in forgeries {
        assert!(Base::new(&cluster.get_network(), &forgery).is_err());
    }
}

#[test]
fn validator_without_its_disk_vouches_for_no_migration_and_joins_later() {
    let mut cluster = start_cluster();
    cluster.run_with_load(Round(120));
    cluster.stop_all();
    cluster.erase_disk(3);
    let bundle = cluster.prepare(Migration, &[0, 1, 2]).unwrap();
    assert_refusal(cluster.apply(&bundle, 3), "empty or stale");
    cluster.start_validator(3);
    cluster.stop_validator(3);
    assert_refusal(cluster.apply(&bundle, 3), "empty or stale");
    (0..3).for_each(|index| _ = cluster.apply(&bundle, index).unwrap());
    cluster.assert_chain_continues(&bundle, &[0, 1, 2, 3]);
}

#[test]
fn validator_that_was_behind_signs_the_migration_and_fetches_the_history() {
    let mut cluster = start_cluster();
    cluster.stop_validator(3);
    cluster.run_with_load(Round(250));
    cluster.stop_all();
    assert_refusal(cluster.prepare(Migration, &[3, 0, 1]), "from the directory of validator 0");
    let outdated = cluster.prepare(Migration, &[3]).unwrap();
    assert_refusal(cluster.apply(&outdated, 0), "this validator holds commit");
    cluster.restart_with(&cluster.prepare(Migration, &[0, 1, 3]).unwrap(), &[0, 1, 3]);
}

#[test]
fn each_generation_is_applied_once() {
    let mut cluster = start_cluster();
    cluster.stop_all();
    let [first, rival] = [(); 2].map(|()| cluster.prepare(Migration, &[0, 1, 2, 3]).unwrap());
    let backup = cluster.take_backup(0);
    cluster.apply(&first, 0).unwrap();
    assert_refusal(cluster.apply(&rival, 0), "prepare a bundle with --generation 2");
    let prepare_generation = |generation| {
        let request = RestartRequest { generation, ..build_request(Migration) };
        cluster.prepare_from(&[cluster.get_directory(0)], request)
    };
    assert_refusal(prepare_generation(Some(1)), "is not above generation 1");
    assert_refusal(prepare_generation(Some(u32::MAX)), "at most 1024");
    let second = prepare_generation(None).unwrap();
    assert_eq!(second.prepared.base.restart.incarnation.generation, 2);

    // The record beside the key outlives the directory.
    cluster.restore_backup(0, backup);
    std::fs::copy(
        first.get_path().with_file_name("0.json"),
        rival.get_path().with_file_name("0.json"),
    )
    .unwrap();
    assert_refusal(cluster.apply(&rival, 0), "prepare a bundle with --generation 2");
}

/// The market schedules a version, and the validators stop at each step around the end of the epoch.
#[test]
fn restart_at_any_step_of_a_handover_continues_or_names_the_remedy() {
    let run_case = |step_count: usize| {
        let mut cluster = start_cluster();
        let protocol_version = TEST_PROTOCOL_VERSION;
        let operation = MarketOperation::ScheduleUpgrade { protocol_version, first_period: 0 };
        cluster.submit_and_wait(1, cluster.sign_operation(0, operation));
        cluster.run_until(|cluster| {
            let status = cluster.get_ledger_status(0);
            status.period == 1 && status.commit_round + 2 >= status.deadline_round
        });
        (0..step_count).for_each(|_| cluster.run_step());
        cluster.stop_all();
        match cluster.prepare(Migration, &[0, 1, 2, 3]) {
            Ok(bundle) => {
                cluster.restart_with(&bundle, &[0, 1, 2, 3]);
                Some(bundle.prepared.base.protocol_version)
            }
            refusal => {
                assert_refusal(refusal, "no export holds its handover");
                let bundle = cluster.prepare(Recovery, &[0, 1, 2, 3]).unwrap();
                let abandoned_checkpoint = Some(bundle.get_base().checkpoint_index + 1);
                let confirmation = Confirmation { abandoned_checkpoint, ..bundle.confirm_base() };
                (0..4).for_each(|index| {
                    _ = cluster.apply_with(&bundle, index, &confirmation).unwrap()
                });
                cluster.assert_chain_continues(&bundle, &[0, 1, 2, 3]);
                None
            }
        }
    };
    let outcomes: BTreeSet<_> = (0..16).into_par_iter().map(run_case).collect();
    assert_eq!(outcomes, [None, Some(LATEST_PROTOCOL_VERSION), Some(TEST_PROTOCOL_VERSION)].into());
}
