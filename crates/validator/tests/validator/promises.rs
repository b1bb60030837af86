//! A witness keeps its promises, and its blocks count, whatever authors do and across restarts.
//! Validator 0 is the witness among four running validators, and the tests act for the authors.

use std::ops::Range;
use std::time::Duration;

use proofledger_ledger::split_payload;
use proofledger_types::*;
use proofledger_validator::*;

use crate::durable_cluster::*;

const LABEL: Round = Round(14);
const DUE_ROUND: Round = Round(LABEL.0 + 16);
/// They hold 0.7% of stake.
const AUTHORS: Range<usize> = 4..32;
/// The authors whose largest prefixes fit in one label together.
const GROUP_SIZE: usize = 14;

fn build_parameters() -> Parameters {
    Parameters { signatures: SignatureMode::Simulated, period_rounds: 100, ..Parameters::default() }
}

fn build_stakes() -> Vec<Stake> {
    [vec![Stake(1000); AUTHORS.start], vec![Stake(1); AUTHORS.len()]].concat()
}

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start(build_parameters(), &build_stakes(), AUTHORS.start);
    cluster.run_until_round(LABEL - 1);
    cluster
}

fn build_fragment(round: Round, bytes: &[u8]) -> PrefixFragment {
    let start = PayloadPosition { round, offset: 0 };
    PrefixFragment { start, provider_count: 2, bytes: bytes.to_vec().into() }
}

impl Cluster {
    fn encode_proofs(&self, provider: u32, period: Period, proofs: Vec<SlotProof>) -> Vec<u8> {
        let provider = ProviderId(provider);
        let key = SEED.derive_provider_seed(provider).to_signing_key();
        encode(&SubmissionBody::Proofs { provider, period, proofs }.sign(&self.chain, &key))
    }

    /// Returns a submission of the smallest items. The ledger cannot judge those of a later period.
    fn encode_empty_proofs(&self, provider: u32, period: Period, count: usize) -> Vec<u8> {
        let proof = SlotProof { slot: SlotId(0), evidence: Evidence::Merkle(Vec::new()) };
        self.encode_proofs(provider, period, vec![proof; count])
    }

    /// Returns whether the witness acknowledges `bytes` as the prefix labelled `round`.
    fn request_promise(&mut self, author: usize, round: Round, bytes: &[u8]) -> bool {
        let fragment = build_fragment(round, bytes);
        let message =
            PeerMessage::Replication(ReplicationMessage::Fragment { fragment, sync_delay_ms: 0 });
        self.packets.push(Packet { epoch: EpochIndex(0), from: author, to: 0, message });
        self.run_step();
        self.packets.iter().filter(|packet| packet.to == author).any(
            |Packet { message, .. }| {
                matches!(message, PeerMessage::Replication(ReplicationMessage::Acknowledgement(_)))
            },
        )
    }

    /// Commits one block with `submissions` for each of `authors`, in the next round.
    fn commit_submissions(&mut self, authors: &[usize], submissions: &[u8]) {
        let round = self.get_consensus(0).own_round();
        let parents = self.run_until_round(round);
        for &author in authors {
            self.send_block(
                &self.sign_block(author, round + 1, 0, &parents, submissions),
                0..AUTHORS.start,
            );
        }
        self.run_until(|cluster| {
            cluster.get_consensus(0).commit_state().leader_round() > round + 2
        });
    }

    fn restart_witness(&mut self) {
        self.stop_validator(0);
        self.start_validator(0);
    }

    /// Runs until the witness has proposed `round`, and returns the submissions of that block.
    fn run_until_proposal(&mut self, round: Round) -> Vec<u8> {
        self.run_until(|cluster| cluster.get_consensus(0).own_round() == round);
        let block = self.get_consensus(0).get_latest_block(to_validator(0)).unwrap();
        split_payload(block.payload(), self.chain.genesis_epoch().limits()).unwrap().1.to_vec()
    }

    fn assert_receipt_of_due_round_holds(&mut self) {
        self.run_until_proposal(DUE_ROUND - 1);
        self.obtain_receipt(0);
        self.run_until_proposal(Round(130));
        for Validator { slashes, ignored_block_count, .. } in self.validators.iter().flatten() {
            assert_eq!((slashes.as_slice(), *ignored_block_count), (&[][..], 0));
        }
    }

    /// Logs a prefix for every author, and no release, as version 1 could.
    fn log_prefixes(&mut self, bytes: &[u8]) {
        let commands = AUTHORS.map(|author| {
            LogCommand::AppendFragment(to_validator(author), build_fragment(LABEL, bytes))
        });
        self.get_validator(0).writer.execute(commands.chain([LogCommand::Sync])).unwrap();
    }
}

#[test]
fn restart_does_not_revive_released_prefixes() {
    for (period, is_restarted) in [(0, false), (0, true), (9, false), (9, true)] {
        let mut cluster = start_cluster();
        let bytes = cluster.encode_empty_proofs(1, period, 1811);
        // Each commit frees the capacity of the label for the next group.
        for group in Vec::from_iter(AUTHORS).chunks(GROUP_SIZE) {
            assert!(group.iter().all(|&author| cluster.request_promise(author, LABEL, &bytes)));
            cluster.commit_submissions(group, &bytes);
        }
        if is_restarted {
            cluster.restart_witness();
        }
        cluster.assert_receipt_of_due_round_holds();
    }
}

#[test]
fn restart_keeps_only_the_open_prefix_of_a_reused_label() {
    let mut cluster = start_cluster();
    let [released, open] = [1, 2].map(|count| cluster.encode_empty_proofs(1, 9, count));
    assert!([4, 5].iter().all(|&author| cluster.request_promise(author, LABEL, &released)));
    cluster.commit_submissions(&[4, 5], &released);
    assert!(cluster.request_promise(4, LABEL, &open));
    cluster.restart_witness();
    assert_eq!(cluster.run_until_proposal(DUE_ROUND), open);
}

#[test]
fn log_without_releases_is_reduced_by_its_commits() {
    let mut cluster = start_cluster();
    let bytes = cluster.encode_empty_proofs(1, 9, 1811);
    cluster.log_prefixes(&bytes);
    cluster.commit_submissions(&Vec::from_iter(AUTHORS.skip(1)), &bytes);
    cluster.run_until_round(DUE_ROUND - 5);
    cluster.restart_witness();
    assert!(cluster.run_until_proposal(DUE_ROUND) == bytes);
}

#[test]
fn block_that_the_ledger_would_ignore_is_not_signed() {
    let mut cluster = start_cluster();
    cluster.log_prefixes(&cluster.encode_empty_proofs(1, 9, 1811));
    cluster.restart_witness();
    cluster.assert_receipt_of_due_round_holds();
}

#[test]
fn ignored_block_releases_no_promise() {
    let mut cluster = start_cluster();
    let bytes = cluster.encode_empty_proofs(1, 9, 1);
    assert!(cluster.request_promise(4, LABEL, &bytes));
    cluster.commit_submissions(&[4], &[&bytes[..], &[0xff]].concat());
    assert_eq!(cluster.get_validator(0).ignored_block_count, 1);
    assert_eq!(cluster.run_until_proposal(DUE_ROUND), bytes);
}

/// The evidence for a file of one chunk is the same for every seed, so it can be signed early. An
/// honest author may forward it then, and later admit it while its witnesses lag by a commit.
#[test]
fn block_from_before_the_obligation_releases_no_promise() {
    let file = [7; 100];
    let mut registry = SEED.build_registry(2, 1, [ProviderId(0)]);
    registry.slots[0].content =
        SlotContent { commitment: Digest::hash_bytes(&file), size_bytes: 100 };
    let parameters = Parameters {
        proof_scheme: ProofScheme::Merkle,
        merkle_sample_count: 1,
        ..build_parameters()
    };
    let mut cluster =
        Cluster::start_with_registry(parameters, registry, &build_stakes(), AUTHORS.start);
    let opening = ChunkOpening([&100_u64.to_le_bytes()[..], &file].concat());
    let proof = SlotProof { slot: SlotId(0), evidence: Evidence::Merkle(vec![opening]) };
    let bytes = cluster.encode_proofs(0, 1, vec![proof]);

    cluster.run_until_round(Round(98));
    assert!(cluster.request_promise(4, Round(102), &bytes));
    cluster.commit_submissions(&[4], &bytes);
    cluster.run_until_round(Round(220));
    let slashes = &cluster.get_validator(0).slashes;
    assert_eq!(Vec::from_iter(slashes.iter().map(|slash| slash.period)), [0]);
}

#[test]
fn block_below_the_label_releases_only_a_settled_prefix() {
    for (period, is_settled) in [(0, true), (9, false)] {
        let mut cluster = start_cluster();
        let bytes = cluster.encode_empty_proofs(1, period, 1);
        assert!(cluster.request_promise(4, LABEL + 1, &bytes));
        cluster.commit_submissions(&[4], &bytes);
        assert_eq!(cluster.request_promise(4, LABEL + 1, &bytes), is_settled);
    }
}

#[test]
fn fragment_that_cannot_be_forwarded_is_not_acknowledged() {
    let mut cluster = start_cluster();
    let valid = cluster.encode_empty_proofs(1, 9, 1);
    let key = SEED.derive_customer_seed(CustomerId(0)).to_signing_key();
    let challenge = crate::submissions::build_challenge(Round(50)).sign(&cluster.chain, &key);
    for (name, bytes) in [
        ("empty", Vec::new()),
        ("truncated", valid[..valid.len() - 1].to_vec()),
        ("malformed", [&valid[..], &[0xff], &valid].concat()),
        ("challenge", encode(&challenge)),
        ("unknown signer", cluster.encode_empty_proofs(2, 9, 1)),
    ] {
        assert!(!cluster.request_promise(4, LABEL, &bytes), "{name}");
    }
    assert!(cluster.request_promise(4, LABEL, &valid));
}

#[test]
fn submissions_that_can_never_count_are_not_forwarded() {
    let mut cluster = start_cluster();
    let [without_items, wrong_provider, invalid_evidence, pending] =
        [(0, 9, 0), (1, 0, 1), (0, 0, 1), (0, 9, 1)]
            .map(|(provider, period, count)| cluster.encode_empty_proofs(provider, period, count));
    let bytes = [without_items, wrong_provider, invalid_evidence, pending.clone()].concat();
    assert!(cluster.request_promise(4, LABEL, &bytes));
    assert_eq!(cluster.run_until_proposal(DUE_ROUND), pending);
}

/// Otherwise it could make the sequencer verify a whole prefix before every proposal.
#[test]
fn author_of_a_forged_submission_is_suspended() {
    let mut cluster = start_cluster();
    let mut bytes = cluster.encode_empty_proofs(1, 9, 1);
    *bytes.last_mut().unwrap() ^= 1;
    assert!(cluster.request_promise(4, LABEL, &bytes));
    assert!(cluster.run_until_proposal(DUE_ROUND).is_empty());
    assert!(!cluster.request_promise(4, DUE_ROUND, &bytes));
    assert!(cluster.request_promise(5, DUE_ROUND, &bytes));
}

#[test]
fn acknowledgement_waits_for_the_sync_of_its_fragment() {
    let mut cluster = start_cluster();
    let fragment = build_fragment(LABEL, &cluster.encode_empty_proofs(1, 9, 1));
    let message = ReplicationMessage::Fragment { fragment, sync_delay_ms: 0 };
    let now = cluster.now + Duration::from_millis(10);
    let sequencer = &mut cluster.get_validator(0).sequencer;
    let has_answer = |sequencer: &mut Sequencer<()>| {
        std::iter::from_fn(|| sequencer.poll_effect())
            .any(|effect| matches!(effect, Effect::Send { to, .. } if to == to_validator(4)))
    };
    sequencer.handle_message(
        now,
        to_validator(4),
        PeerMessage::Replication(message).into_envelope(EpochIndex(0)),
    );
    sequencer.advance(now, 0);
    assert!(!has_answer(sequencer));
    sequencer.handle_log_synced(now);
    assert!(has_answer(sequencer));
}

#[test]
fn prefix_from_a_recovery_answer_does_not_suspend_its_alleged_author() {
    let mut cluster = start_cluster();
    let bytes = cluster.encode_empty_proofs(1, 9, 1);
    cluster.restart_witness();
    let fragments = vec![(to_validator(5), build_fragment(LABEL, &bytes))];
    let message = PeerMessage::RecoveryAnswer(RecoveryAnswer { fragments, ..Default::default() });
    cluster.packets.push(Packet { epoch: EpochIndex(0), from: 4, to: 0, message });
    cluster.run_until_proposal(LABEL + 2);
    // The log does not record that the prefix was adopted.
    cluster.restart_witness();
    assert_eq!(cluster.run_until_proposal(DUE_ROUND), bytes);
    assert!(cluster.request_promise(5, DUE_ROUND, &bytes));
}
