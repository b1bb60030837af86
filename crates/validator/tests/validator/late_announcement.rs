//! Byzantine validators whose votes are needed choose which checkpoint is certified.

use std::sync::Arc;

use proofledger_consensus::{Block, Commit};
use proofledger_ledger::PayloadHeader;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use proofledger_validator::{
    BlockVote, CommitSource, Evaluator, EvaluatorEffect, EvaluatorInput, EvaluatorReport,
};

/// That certificate starts the proof window, and a provider's session needs a status to act.
#[test]
fn old_certificate_for_only_the_opening_of_a_period_publishes_statuses() {
    assert_statuses_published(Round(100), 1);
}

#[test]
fn old_certificate_for_only_the_first_checkpoint_publishes_statuses() {
    assert_statuses_published(Round(10), 0);
}

/// The commit of round 420 has the checkpoints of rounds 400 to 420.
#[test]
fn certificate_that_announces_challenges_publishes_its_statuses() {
    assert_statuses_published(Round(350), 1);
    assert_statuses_published(Round(400), 1);
}

fn assert_statuses_published(certified_round: Round, period: Period) {
    let (seed, author) = (TestnetSeed(1), ValidatorIndex(0));
    let keys = ValidatorKeys::from_seed(&seed.derive_validator_seed(author));
    let registry = seed.build_registry(1, 0, [ProviderId(0)]);
    let parameters = Parameters { period_rounds: 100, ..Parameters::default() };
    let genesis = seed.build_genesis(parameters, &[Stake(1)], &registry);
    let chain = Chain::new(genesis).unwrap();
    let epoch = chain.genesis_epoch();
    let mut evaluator = Evaluator::new(
        chain.clone_at_genesis().into(),
        registry.into(),
        Some(keys.bls_key.clone()),
    );
    let (mut votes, mut first_certificate) = (Vec::new(), None);
    for round in [20, 21].into_iter().chain((110..400).step_by(10)).chain([420]).map(Round) {
        let certificate = first_certificate.take().filter(|_| period > 0);
        let mut header = PayloadHeader { certificate, ..Default::default() };
        header.add_reveal(epoch, &keys.bls_key, round);
        let stream_header = StreamHeader { cleared_round: round, ..StreamHeader::default() };
        let payload = [header.encode(epoch.config()), encode(&stream_header)].concat().into();
        let block = Block::sign(epoch, &keys.signing_key, author, round, 0, &[], payload);
        let state = evaluator.commit_state();
        let (index, previous_digest) = (state.index() + 1, state.digest());
        let commit = Arc::new(Commit { index, previous_digest, blocks: vec![block.into()] });
        let input =
            EvaluatorInput::Commit(commit, Vec::new(), CommitSource::from_closed_round(round));
        for effect in evaluator.handle_input(input).unwrap() {
            if let EvaluatorEffect::Report(EvaluatorReport::Voted {
                vote, checkpoint_round, ..
            }) = effect
            {
                if checkpoint_round == certified_round {
                    votes.push(BlockVote { author, block_round: Round(400), vote });
                } else if vote.index == 1 {
                    let Vote { index, digest, share: signature } = vote;
                    first_certificate =
                        Some(Certificate { index, digest, signers: Bitmap(vec![1]), signature });
                }
            }
        }
    }
    let effects = evaluator.handle_input(EvaluatorInput::Votes(votes)).unwrap();
    let view = effects.into_iter().find_map(|effect| match effect {
        EvaluatorEffect::PublishView(view) => Some(view),
        _ => None,
    });
    let view = view.expect("no statuses were published");
    assert_eq!(view.certified.checkpoint.period, period);
    assert_eq!(view.certified.checkpoint.round, certified_round);
    view.statuses.prove_status(ProviderId(0)).unwrap().verify(&view.certified.checkpoint).unwrap();
}
