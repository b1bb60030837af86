//! The evidence that a recovery has lost no period, without which it waives the slots that leave.

use proofledger_migrate::*;
use proofledger_types::RestartKind::Recovery;
use proofledger_types::*;
use tempfile::TempDir;

use crate::harness::*;

fn derive_key(index: u16) -> SigningKey {
    ValidatorKeys::from_seed(&SEED.derive_validator_seed(ValidatorId(index))).signing_key
}

fn build_position(period: Period) -> PeriodPosition {
    PeriodPosition { generation: 0, period }
}

fn build_checkpoint(period: Period) -> Checkpoint {
    Checkpoint { period, ..Checkpoint::default() }
}

impl Cluster {
    /// Returns a stopped cluster in period 1, in which the release of the unproved slot 0 is pending.
    pub fn stop_after_release() -> Self {
        let mut cluster = start_cluster();
        cluster.run_until(|cluster| cluster.get_ledger_status(0).commit_round > 110);
        let release = MarketOperation::ReleaseSlot { slot: SlotId(0) };
        cluster.submit_and_wait(1, cluster.sign_operation(0, release));
        cluster.run_until(|cluster| cluster.get_ledger_status(0).market_sequence == 1);
        assert_eq!(cluster.get_ledger_status(0).period, 1);
        cluster.stop_all();
        cluster
    }

    fn sign_period(&self, index: u16, period: Period) -> VotedPeriod {
        let (key, id) = (derive_key(index), to_id(index.into()));
        VotedPeriod::sign(self.chain.identity(), &key, id, build_position(period))
    }

    fn prepare_with(&self, periods: PeriodEvidence) -> BundleFile {
        let request = RestartRequest { periods, ..build_request(Recovery) };
        self.prepare_from(&[self.get_directory(0), self.get_directory(1)], request).unwrap()
    }

    /// Prepares a recovery with the statements of validators 0 to 2, and writes their records.
    fn prepare_with_statements(&self) -> BundleFile {
        let statements = Vec::from([0, 1, 2].map(|index| self.sign_period(index, 1)));
        let bundle = self.prepare_with(PeriodEvidence { statements, ..Default::default() });
        (0..3).for_each(|index| self.record_period(&bundle, index, 1));
        bundle
    }

    fn record_period(&self, bundle: &BundleFile, index: u16, period: Period) {
        let path = bundle.get_path().with_file_name(format!("{index}.period"));
        let mut writer = VotedPeriodWriter::new(path, derive_key(index));
        writer
            .record_vote(self.chain.genesis_epoch(), None, &build_checkpoint(period), true)
            .unwrap();
    }
}

#[test]
fn released_slot_is_owed_in_the_reopened_period_only_with_statements() {
    for has_statements in [true, false] {
        let mut cluster = Cluster::stop_after_release();
        (2..4).for_each(|index| cluster.erase_disk(index));
        let bundle = match has_statements {
            true => cluster.prepare_with_statements(),
            false => cluster.prepare_with(PeriodEvidence::default()),
        };
        cluster.restart_with(&bundle, &[0, 1, 2, 3]);
        assert_eq!(cluster.is_proof_missing(0, 1), has_statements);
    }
}

#[test]
fn statements_need_a_quorum_and_no_sign_of_a_later_period() {
    let cluster = Cluster::stop_after_release();
    let [first, second, third] = [0, 1, 2].map(|index| cluster.sign_period(index, 1));
    let count_statements = |statements: &[VotedPeriod], certified_period, is_lost| {
        let mut builder = BundleBuilder::new(cluster.get_network(), cluster.replay_log(0)).unwrap();
        let period = build_position(certified_period);
        builder.set_knowledge(ChainKnowledge { period, ..Default::default() });
        let periods = PeriodEvidence { statements: statements.to_vec(), is_lost };
        let request = RestartRequest { periods, ..build_request(Recovery) };
        builder.finish(request).unwrap().1.summarize().stating_validators.len()
    };
    assert_eq!(count_statements(&[first, second, third, first], 1, false), 3);
    assert_eq!(count_statements(&[first, second, third], 2, false), 0);
    assert_eq!(count_statements(&[first, second, third], 1, true), 0);
    assert_eq!(count_statements(&[first, second, third, cluster.sign_period(3, 2)], 1, false), 0);
    let forged = VotedPeriod { position: first.position, ..cluster.sign_period(1, 2) };
    for other in [first, forged, cluster.sign_period(1, 0)] {
        assert_eq!(count_statements(&[first, third, other], 1, false), 0);
    }
}

#[test]
fn bundle_cannot_count_statements_that_are_forged_or_of_a_later_period() {
    let cluster = Cluster::stop_after_release();
    let builder = BundleBuilder::new(cluster.get_network(), cluster.replay_log(0)).unwrap();
    let (mut bundle, _) = builder.finish(build_request(Recovery)).unwrap();
    let [first, second, third] = [0, 1, 2].map(|index| cluster.sign_period(index, 1));
    let forged = VotedPeriod { validator: second.validator, ..first };
    for (other, is_lost) in [(second, false), (forged, true), (cluster.sign_period(1, 2), true)] {
        bundle.voted_periods = vec![first, third, other];
        let base = Base::new(&cluster.get_network(), &bundle).unwrap();
        assert_eq!(base.may_have_lost_period(), is_lost);
    }
}

#[test]
fn apply_refuses_statements_that_the_own_record_or_a_certificate_contradicts() {
    let cluster = Cluster::stop_after_release();
    let bundle = cluster.prepare_with_statements();
    let checkpoint = Checkpoint { chain_id: cluster.chain.id(), ..build_checkpoint(2) };
    let certified =
        cluster.certify_checkpoint(Checkpoint { index: CheckpointIndex(90), ..checkpoint });
    let mut confirmation = bundle.confirm_with_certificates(vec![certified.certificate.clone()]);
    confirmation.abandoned_checkpoint = Some(CheckpointIndex::MAX);
    assert_refusal(cluster.apply_with(&bundle, 0, &confirmation), "shows no period");
    confirmation.held.checkpoints.push(certified);
    assert_refusal(cluster.apply_with(&bundle, 0, &confirmation), "never closed");
    for index in [0, 3] {
        cluster.record_period(&bundle, index, 2);
        assert_refusal(cluster.apply(&bundle, index.into()), "period 2 of generation 0");
    }
    std::fs::remove_file(bundle.get_path().with_file_name("1.period")).unwrap();
    assert_refusal(cluster.apply(&bundle, 1), "is missing or a copy");
}

/// The handover needs the vote, so the validator may never enter the next epoch.
#[test]
fn apply_refuses_a_base_before_a_committee_change_that_the_key_has_voted_for() {
    let cluster = Cluster::stop_after_release();
    let epoch = cluster.chain.genesis_epoch();
    let mut next_epoch = EpochDescriptor { index: EpochIndex(1), ..epoch.descriptor().clone() };
    next_epoch.validators[0].entry.stake = Stake(2);
    for grace_rounds in [Some(1000), None] {
        let request = RestartRequest { grace_rounds, ..build_request(Recovery) };
        let bundle =
            cluster.prepare_from(&[0, 1].map(|it| cluster.get_directory(it)), request).unwrap();
        let path = bundle.get_path().with_file_name("0.period");
        // The last vote is that of a restored backup, which does not know the change.
        for next_epoch in [None, Some(&next_epoch), None] {
            let mut writer = VotedPeriodWriter::new(path.clone(), derive_key(0));
            writer.record_vote(epoch, next_epoch, &build_checkpoint(2), true).unwrap();
        }
        std::fs::copy(&path, path.with_file_name("1.period")).unwrap();
        (0..2).for_each(|index| assert_refusal(cluster.apply(&bundle, index), "another committee"));
        let confirmation = Confirmation { abandons_committee: true, ..bundle.confirm_base() };
        let result = cluster.apply_with(&bundle, 0, &confirmation);
        assert_eq!(result.is_ok(), grace_rounds.is_none(), "{result:?}");
    }
}

#[test]
fn default_grace_is_unlimited_only_if_a_period_may_be_lost() {
    let cluster = Cluster::stop_after_release();
    for (statement_count, expected) in [(2, UNLIMITED_GRACE_ROUNDS), (3, 30)] {
        let statements = Vec::from_iter((0..statement_count).map(|it| cluster.sign_period(it, 1)));
        let periods = PeriodEvidence { statements, ..Default::default() };
        let request = RestartRequest { periods, grace_rounds: None, ..build_request(Recovery) };
        let bundle = cluster.prepare_from(&[cluster.get_directory(0)], request).unwrap();
        assert_eq!(bundle.prepared.base.grace_rounds, expected);
    }
}

#[test]
fn record_never_goes_back_and_its_copy_is_no_record() {
    let (cluster, directory) = (start_cluster(), TempDir::new().unwrap());
    let path = directory.path().join("key.period");
    let record_vote = |period, is_current| {
        let mut writer = VotedPeriodWriter::new(path.clone(), derive_key(0));
        let checkpoint = build_checkpoint(period);
        writer.record_vote(cluster.chain.genesis_epoch(), None, &checkpoint, is_current).unwrap();
        read_voted_period(&path).map(|statement| statement.position.period)
    };
    assert_eq!(record_vote(3, false), None);
    assert_eq!(record_vote(3, true), Some(3));
    let backup = std::fs::read(&path).unwrap();
    assert_eq!(record_vote(2, true), Some(3));
    assert_eq!(record_vote(4, false), Some(4));
    std::fs::write(&path, backup).unwrap();
    assert_eq!(record_vote(3, false), None);
    assert_eq!(record_vote(5, true), Some(5));
}
