//! What a leader can do to the seed chain, under real signatures.

use proofledger_ledger::{CommitOutput, OrderedCommit, PayloadHeader};
use proofledger_types::*;

use crate::harness::*;
use crate::version_1::start_in_version;

const CLOSING_ROUND: Round = Round(100);
/// A curve point whose order divides the cofactor. Adding it to a signature changes no pairing.
const TORSION_POINT: &str = "8ccd40884cb1834492efbd0149a414535890f30477f95351\
                             03082ff438ca13d7f7e36e2f1d15dd8ca30397f12170831a";

/// One version of the commit that opens period 1.
#[derive(Clone)]
struct Variant {
    leader: ValidatorIndex,
    is_first_rank: bool,
    header: PayloadHeader,
    bodies: Vec<SubmissionBody>,
}

fn start_harness() -> Harness {
    let parameters = Parameters { signatures: SignatureMode::Real, ..build_parameters() };
    let mut harness = Harness::new(parameters, build_registry());
    harness.announce_first_period();
    harness.commit_bodies(CLOSING_ROUND - 1, &[]);
    harness
}

impl Variant {
    fn from_votes(votes: &[Vote]) -> Self {
        let header = PayloadHeader { votes: votes.to_vec(), ..PayloadHeader::default() };
        Self { leader: LEADER, is_first_rank: true, header, bodies: Vec::new() }
    }

    /// Returns the seed of period 1, and whether the leader's block was ignored.
    fn execute_commit(&self, known_ignored_blocks: Option<&[u32]>) -> (Digest, bool) {
        let mut harness = start_harness();
        let submissions = harness.build_payload(None, &self.bodies);
        let mut header = self.header.clone();
        // In protocol version 5, the vote that an earlier version takes for the reveal is a field.
        let message = hash_reveal(harness.chain.latest_epoch(), CLOSING_ROUND);
        header.reveal =
            header.votes.iter().find(|vote| vote.digest == message).map(|vote| vote.share);
        let payload = [&harness.encode_header(&header), harness.skip_header(&submissions)].concat();
        let commit = OrderedCommit {
            index: harness.get_status().commit_index + 1,
            digest: Digest::hash_bytes(&payload),
            leader_round: CLOSING_ROUND,
            time_ms: payload.len() as u64,
            is_first_rank: self.is_first_rank,
            blocks: vec![(self.leader, &payload)],
            ..OrderedCommit::default()
        };
        let CommitOutput { ignored_blocks, .. } =
            harness.executor.execute_commit(&commit, known_ignored_blocks, Vec::new).unwrap();
        (harness.get_status().period_seed, !ignored_blocks.is_empty())
    }
}

#[test]
fn variants_of_a_leaders_block_give_the_same_samples() {
    let file: Vec<u8> = (0..1 << 20).map(|index| (index % 251) as u8).collect();
    let (outboard, root) = bao::encode::outboard(&file);
    let content = SlotContent { commitment: root.into(), size_bytes: file.len() as u64 };
    let open_samples = |variant: &Variant| {
        let (seed, is_ignored) = variant.execute_commit(None);
        assert!(!is_ignored);
        let obligation = Obligation::Proof { slot: SlotId(0), period: 1 };
        let [file, outboard] = [&file, &outboard].map(std::io::Cursor::new);
        Statement::new(obligation, seed, content, ProofScheme::Merkle)
            .open_chunks(&build_parameters(), file, outboard)
            .unwrap()
    };
    let harness = start_harness();
    let reveal = harness.sign_reveal(CLOSING_ROUND);
    let honest = Variant::from_votes(&[reveal]);
    let mut certifying = honest.clone();
    certifying.header.certificate = Some(harness.certify_checkpoint(CheckpointIndex(2)));
    let bodies = vec![build_challenge(0, 7, CLOSING_ROUND)];
    let variants = [
        certifying,
        Variant { bodies, ..honest.clone() },
        Variant::from_votes(&[harness.sign_reveal(CLOSING_ROUND + 1), reveal]),
        Variant::from_votes(&[reveal, Vote { share: BlsSignature([1; 48]), ..reveal }, reveal]),
    ];
    for (index, variant) in variants.iter().enumerate() {
        assert!(open_samples(variant) == open_samples(&honest), "variant {index}");
    }
    assert!(open_samples(&Variant::from_votes(&[])) != open_samples(&honest));
}

#[test]
fn every_alternative_to_revealing_gives_the_seed_of_withholding() {
    let harness = start_harness();
    let (epoch, reveal) = (harness.chain.latest_epoch(), harness.sign_reveal(CLOSING_ROUND));
    let (withheld_seed, _) = Variant::from_votes(&[]).execute_commit(None);

    let second_reveal = sign_reveal(epoch, &derive_bls_key(2), CLOSING_ROUND);
    let skipped = Variant {
        leader: ValidatorIndex(2),
        is_first_rank: false,
        ..Variant::from_votes(&[second_reveal])
    };
    let next_reveal = harness.sign_reveal(CLOSING_ROUND + 1);
    for variant in [skipped, Variant::from_votes(&[next_reveal])] {
        assert_eq!(variant.execute_commit(None), (withheld_seed, false));
    }

    let flip_flag = |flag: u8| {
        let mut share = reveal.share;
        share.0[0] ^= flag;
        share
    };
    let outside_subgroup = epoch.aggregate_shares(&[reveal.share, TORSION_POINT.parse().unwrap()]);
    let shares = [second_reveal.share, next_reveal.share, outside_subgroup.unwrap()];
    let invalid_reveals = (shares.into_iter().chain([0x20, 0x40, 0x80].map(flip_flag)))
        .map(|share| Variant::from_votes(&[Vote { share, ..reveal }, reveal]));
    let mut forging = Variant::from_votes(&[reveal]);
    let certificate = harness.certify_checkpoint(CheckpointIndex(2));
    forging.header.certificate = Some(Certificate { signature: reveal.share, ..certificate });
    for (index, variant) in invalid_reveals.chain([forging]).enumerate() {
        assert_eq!(variant.execute_commit(None), (withheld_seed, true), "variant {index}");
        assert_eq!(variant.execute_commit(Some(&[0])), (withheld_seed, true), "replay {index}");
    }
}

/// An invalid reveal never reaches a replay unignored. Here it shows that no pairing is computed.
#[test]
fn replay_does_not_verify_a_reveal() {
    let reveal =
        Vote { share: BlsSignature([1; 48]), ..start_harness().sign_reveal(CLOSING_ROUND) };
    let (_, is_ignored) = Variant::from_votes(&[reveal]).execute_commit(Some(&[]));
    assert!(!is_ignored);
}

#[test]
fn short_rounds_add_a_reveal_only_at_multiples_of_the_interval() {
    let compute_seed = |rounds: &[u64]| {
        let parameters = Parameters { min_round_interval_ms: 50, ..build_parameters() };
        let mut harness = Harness::new(parameters, build_registry());
        harness.announce_first_period();
        rounds.iter().for_each(|&round| _ = harness.commit_bodies(Round(round), &[]));
        harness.get_status().period_seed
    };
    assert_eq!(compute_seed(&[99, 100]), compute_seed(&[100]));
    assert_ne!(compute_seed(&[98, 100]), compute_seed(&[100]));
}

/// Returns a chain that left version 1 with period 1, at a commit of `closing_round` without a reveal.
pub fn upgrade_from_version_1(last_reveal_round: Round, closing_round: Round) -> Harness {
    let mut harness = start_in_version(1, build_parameters(), [7, 1, 1, 1], build_registry());
    let support = [harness.build_support_payload(2, &[])];
    harness.commit_payloads(Round(1), &support);
    let schedule = MarketOperation::ScheduleUpgrade { protocol_version: 2, first_period: 2 };
    harness.commit_bodies(Round(2), &harness.build_operations(&[schedule]));
    harness.commit_bodies(last_reveal_round, &[]);
    harness.is_revealing = false;
    harness.commit_payloads(closing_round, &support);
    harness.start_next_epoch();
    harness
}

#[test]
fn first_seed_after_an_upgrade_depends_on_reveals_and_not_on_the_closing_commit() {
    let compute_seed = |reveal_round, closing_round| {
        let harness = upgrade_from_version_1(Round(reveal_round), Round(closing_round));
        let seed = harness.get_status().period_seed;
        assert_eq!(harness.find_closing_record(1).checkpoint.period_seed, seed);
        seed
    };
    assert_eq!(compute_seed(199, 200), compute_seed(199, 201));
    assert_ne!(compute_seed(199, 200), compute_seed(198, 200));
}
