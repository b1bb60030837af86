//! Plays the market and the live validators: signs each round's submissions, fragments, votes and blocks.

use std::ops::Range;
use std::sync::Arc;

use proofledger_bench::SlotFiles;
use proofledger_consensus::{Block, CommitState};
use proofledger_ledger::PayloadHeader;
use proofledger_types::api::ChallengeInfo;
use proofledger_types::{
    Bitmap, Certificate, Chain, CustomerId, Digest, Fragment, FragmentBody, FragmentEpoch,
    Obligation, OrderedSubmission, Period, ProofScheme, ProviderId, Registry, Round, SigningKey,
    SlotId, SlotProof, SlotRecord, Statement, StreamHeader, SubmissionBody, ValidatorIndex,
    ValidatorKeys, Vote, encode,
};
use rayon::prelude::*;

use crate::scenario::{CUSTOMER_COUNT, SEED, Scenario, derive_keys, iter_zipf};

/// Nine tenths of the proofs arrive in this many rounds (five minutes), or half the period if less.
const STAMPEDE_ROUNDS: u64 = 3000;
const DEADLINE_MARGIN_ROUNDS: u64 = 20;
const CHALLENGE_EXPIRY_ROUNDS: u64 = 150;
/// An author opens one fragment on each tick.
const TICKS_PER_ROUND: usize = 5;

/// What the authors learn from evaluation.
#[derive(Default)]
pub struct Feedback {
    pub challenges: Vec<ChallengeInfo>,
    /// One validator's votes, whose checkpoints every author signs.
    pub votes: Vec<Vote>,
    pub certificate: Option<Certificate>,
    pub second_period_seed: Option<Digest>,
}

#[derive(Default)]
pub struct SignedRounds {
    /// The blocks of each round.
    pub blocks: Vec<Vec<Arc<Block>>>,
    pub fragments: Vec<Arc<Fragment>>,
}

pub struct Authors {
    scenario: Scenario,
    chain: Arc<Chain>,
    registry: Arc<Registry>,
    validator_keys: Vec<(ValidatorIndex, ValidatorKeys)>,
    files: SlotFiles,
    /// The first round with proofs of the second period, and its seed.
    second_period: Option<(Round, Digest)>,
    customer_keys: Vec<SigningKey>,
    challenged_slots: Box<dyn Iterator<Item = u32> + Send + Sync>,
    pub last_blocks: Vec<Arc<Block>>,
    pub submission_count: usize,
}

pub fn is_offline(provider: ProviderId) -> bool {
    provider.0 % 33 == 32
}

impl Authors {
    pub fn new(
        scenario: Scenario,
        chain: Arc<Chain>,
        registry: Arc<Registry>,
        files: SlotFiles,
    ) -> Self {
        let authors = scenario.get_authors().map(ValidatorIndex);
        let customers =
            (0..CUSTOMER_COUNT).map(|index| SEED.derive_customer_seed(CustomerId(index)));
        Self {
            scenario,
            chain,
            registry,
            validator_keys: authors.map(|author| (author, derive_keys(author))).collect(),
            files,
            second_period: None,
            customer_keys: customers.map(|seed| seed.to_signing_key()).collect(),
            challenged_slots: Box::new(iter_zipf(scenario.slots, 1.0)),
            last_blocks: Vec::new(),
            submission_count: 0,
        }
    }

    /// Signs every author's block of each of `rounds`. It cites all blocks of the round before, and
    /// votes for their fragments.
    pub fn sign_rounds(&mut self, rounds: &[Round], feedback: &Feedback) -> SignedRounds {
        if let Some(seed) = feedback.second_period_seed {
            self.second_period.get_or_insert((rounds[0], seed));
        }
        let mut openings = feedback.challenges.chunks(feedback.challenges.len() / rounds.len() + 1);
        let build_bodies = |&round: &Round| {
            let mut bodies = self.build_challenges(round);
            bodies.par_extend(self.iter_proofs(round));
            let openings = openings.next().unwrap_or_default().par_iter();
            bodies.par_extend(openings.filter_map(|info| self.build_response(info)));
            self.submission_count += bodies.len();
            (round, bodies)
        };
        let bodies: Vec<_> = rounds.iter().map(build_bodies).collect();
        let sign_payloads = |(round, bodies): (Round, Vec<_>)| {
            let feedback = if round == rounds[0] { feedback } else { &Feedback::default() };
            let payloads = self.validator_keys.par_iter().enumerate().map(|(position, author)| {
                let own_bodies = bodies.iter().skip(position).step_by(self.validator_keys.len());
                let fragments = self.build_fragments(author.0, round, own_bodies);
                (self.sign_payload(author, round, feedback, &fragments), fragments)
            });
            (round, payloads.unzip())
        };
        let payloads: Vec<(_, (_, Vec<_>))> = bodies.into_par_iter().map(sign_payloads).collect();
        let mut signed = SignedRounds::default();
        for (round, (payloads, fragments)) in payloads {
            signed.blocks.push(self.sign_blocks(round, payloads));
            signed.fragments.extend(fragments.into_iter().flatten());
        }
        signed
    }

    fn sign_blocks(&mut self, round: Round, payloads: Vec<Vec<u8>>) -> Vec<Arc<Block>> {
        let timestamp_ms = round.0 * self.chain.genesis_epoch().parameters().min_round_interval_ms;
        let parents: Vec<_> = self.last_blocks.iter().map(|block| block.reference()).collect();
        let blocks = self.validator_keys.iter().zip(payloads).map(|((author, keys), payload)| {
            let (key, payload) = (&keys.signing_key, payload.into());
            Arc::new(Block::sign(
                self.chain.genesis_epoch(),
                key,
                *author,
                round,
                timestamp_ms,
                &parents,
                payload,
            ))
        });
        self.last_blocks = blocks.collect();
        self.last_blocks.clone()
    }

    fn sign_payload(
        &self,
        (author, keys): &(ValidatorIndex, ValidatorKeys),
        round: Round,
        feedback: &Feedback,
        fragments: &[Arc<Fragment>],
    ) -> Vec<u8> {
        let sign_vote = |vote: &Vote| {
            Vote::sign(self.chain.genesis_epoch(), &keys.bls_key, vote.index, vote.digest)
        };
        let votes = feedback.votes.iter().map(sign_vote).collect();
        let mut header = PayloadHeader {
            votes,
            certificate: feedback.certificate.clone(),
            ..Default::default()
        };
        let epoch = self.chain.genesis_epoch();
        if CommitState::new(epoch).get_first_leader(epoch, round) == *author {
            header.add_reveal(epoch, &keys.bls_key, round);
        }
        let stream_header = StreamHeader {
            fragments: fragments.iter().map(|fragment| fragment.reference()).collect(),
            held_parents: Bitmap(vec![u8::MAX; epoch.committee().size().div_ceil(8)]),
            cleared_round: round + epoch.config().clearing_lookahead_rounds,
            ..StreamHeader::default()
        };
        encode(&(header, stream_header))
    }

    fn build_fragments<'a>(
        &self,
        author: ValidatorIndex,
        round: Round,
        bodies: impl Iterator<Item = &'a SubmissionBody>,
    ) -> Vec<Arc<Fragment>> {
        let encode_submission = |body: &SubmissionBody| {
            let key = body.get_customer().map(|customer| &self.customer_keys[customer.to_usize()]);
            let signature = key.map(|key| body.clone().sign(&self.chain, key).signature);
            encode(&OrderedSubmission { body: body.clone(), signature, key_index: 0 }).into()
        };
        let submissions: Vec<_> = bodies.map(encode_submission).collect();
        let chunks = submissions.chunks(submissions.len().div_ceil(TICKS_PER_ROUND).max(1));
        let epoch = FragmentEpoch::new(self.chain.genesis_epoch());
        let build_fragment = |chunk: &[_]| {
            let body = FragmentBody {
                epoch,
                author,
                round,
                submissions: chunk.to_vec(),
                ..Default::default()
            };
            Arc::new(Fragment::new(body))
        };
        chunks.map(build_fragment).collect()
    }

    fn build_challenges(&mut self, round: Round) -> Vec<SubmissionBody> {
        let slots = self.challenged_slots.by_ref().take(self.scenario.challenges_per_round);
        let build_challenge = |(slot, nonce)| SubmissionBody::Challenge {
            customer: CustomerId((nonce % u64::from(CUSTOMER_COUNT)) as u32),
            slot: SlotId(slot),
            nonce,
            expiry_round: round + CHALLENGE_EXPIRY_ROUNDS,
        };
        slots.zip(self.submission_count as u64..).map(build_challenge).collect()
    }

    /// Returns the number of slots whose proofs are due by `round`.
    fn count_due_slots(&self, round: Round) -> u64 {
        let slot_count = u64::from(self.scenario.slots.get());
        let stampede_rounds = STAMPEDE_ROUNDS.min(self.scenario.period_rounds / 2);
        let early_rounds = self.scenario.period_rounds - DEADLINE_MARGIN_ROUNDS - stampede_rounds;
        let early_count = slot_count / 10;
        let elapsed_rounds = round.0.saturating_sub(early_rounds).min(stampede_rounds);
        early_count * round.0.min(early_rounds) / early_rounds
            + (slot_count - early_count) * elapsed_rounds / stampede_rounds
    }

    /// Returns the period, its seed and the positions of the slots that are proved in `round`. The
    /// second period starts at the rate at which the first one ends.
    fn list_due_slots(&self, round: Round) -> (Period, Digest, Range<u64>) {
        let Some((first_round, seed)) = self.second_period else {
            return (
                0,
                self.chain.id(),
                self.count_due_slots(round - 1)..self.count_due_slots(round),
            );
        };
        let peak_round = Round(self.scenario.period_rounds - DEADLINE_MARGIN_ROUNDS);
        let count = self.count_due_slots(peak_round) - self.count_due_slots(peak_round - 1);
        let start = count * (round - first_round);
        (1, seed, start..(start + count).min(self.scenario.slots.get().into()))
    }

    fn iter_proofs(&self, round: Round) -> impl ParallelIterator<Item = SubmissionBody> {
        /// A prime above any slot count, so that multiplying by it permutes the slots.
        const STRIDE: u64 = 2_654_435_761;
        let (period, seed, positions) = self.list_due_slots(round);
        positions.into_par_iter().filter_map(move |position| {
            let slot = SlotId((position * STRIDE % self.registry.slots.len() as u64) as u32);
            let SlotRecord { provider, content } = self.registry.slots[slot.to_usize()];
            (!is_offline(provider)).then(|| {
                let obligation = Obligation::Proof { slot, period };
                let statement = Statement::new(obligation, seed, content, ProofScheme::Compact);
                let evidence = self.files.build_evidence(slot, &statement);
                SubmissionBody::Proofs {
                    provider,
                    period,
                    proofs: vec![SlotProof { slot, evidence }],
                }
            })
        })
    }

    fn build_response(&self, info: &ChallengeInfo) -> Option<SubmissionBody> {
        let ChallengeInfo { terms, content, provider, .. } = *info;
        (!is_offline(provider)).then(|| {
            let statement = terms.to_statement(content, ProofScheme::Compact);
            let evidence = self.files.build_evidence(terms.slot, &statement);
            SubmissionBody::Response { provider, challenge: terms.challenge, evidence }
        })
    }
}
