//! Plays the market and the live validators: signs each round's submissions, votes and blocks.

use std::sync::Arc;

use proofledger_consensus::{Block, CommitState};
use proofledger_ledger::PayloadHeader;
use proofledger_types::api::ChallengeInfo;
use proofledger_types::{
    Certificate, Chain, CustomerId, Evidence, Obligation, ProofScheme, ProviderId, Registry, Round,
    SigningKey, SlotId, SlotProof, SlotRecord, Statement, SubmissionBody, ValidatorIndex,
    ValidatorKeys, Vote, encode,
};
use rayon::prelude::*;

use crate::scenario::{CUSTOMER_COUNT, SEED, Scenario, derive_keys, iter_zipf};

/// Nine tenths of the proofs arrive in this many rounds (five minutes), or half the period if less.
const STAMPEDE_ROUNDS: u64 = 3000;
const DEADLINE_MARGIN_ROUNDS: u64 = 20;
const CHALLENGE_EXPIRY_ROUNDS: u64 = 150;

/// What the authors learn from evaluation.
#[derive(Default)]
pub struct Feedback {
    pub challenges: Vec<ChallengeInfo>,
    /// One validator's votes, whose checkpoints every author signs.
    pub votes: Vec<Vote>,
    pub certificate: Option<Certificate>,
}

pub struct Authors {
    scenario: Scenario,
    chain: Arc<Chain>,
    registry: Arc<Registry>,
    validator_keys: Vec<(ValidatorIndex, ValidatorKeys)>,
    provider_keys: Vec<SigningKey>,
    customer_keys: Vec<SigningKey>,
    challenged_slots: Box<dyn Iterator<Item = u32> + Send + Sync>,
    pub last_blocks: Vec<Arc<Block>>,
    pub submission_count: usize,
}

pub fn is_offline(provider: ProviderId) -> bool {
    provider.0 % 33 == 32
}

impl Authors {
    pub fn new(scenario: Scenario, chain: Arc<Chain>, registry: Arc<Registry>) -> Self {
        let authors = scenario.get_authors().map(ValidatorIndex);
        let providers =
            (0..scenario.providers.get()).map(|index| SEED.derive_provider_seed(ProviderId(index)));
        let customers =
            (0..CUSTOMER_COUNT).map(|index| SEED.derive_customer_seed(CustomerId(index)));
        Self {
            scenario,
            chain,
            registry,
            validator_keys: authors.map(|author| (author, derive_keys(author))).collect(),
            provider_keys: providers.map(|seed| seed.to_signing_key()).collect(),
            customer_keys: customers.map(|seed| seed.to_signing_key()).collect(),
            challenged_slots: Box::new(iter_zipf(scenario.slots, 1.0)),
            last_blocks: Vec::new(),
            submission_count: 0,
        }
    }

    /// Signs every author's block of each of `rounds`. It cites all blocks of the round before.
    pub fn sign_rounds(&mut self, rounds: &[Round], feedback: &Feedback) -> Vec<Vec<Arc<Block>>> {
        let mut challenges =
            feedback.challenges.chunks(feedback.challenges.len() / rounds.len() + 1);
        let build_bodies = |&round: &Round| {
            let mut bodies = self.build_challenges(round);
            bodies.extend(self.iter_proofs(round));
            bodies.extend(challenges.next().into_iter().flatten().filter_map(build_response));
            self.submission_count += bodies.len();
            (round, bodies)
        };
        let bodies: Vec<_> = rounds.iter().map(build_bodies).collect();
        let sign_payloads = |(round, bodies): (Round, Vec<_>)| {
            let feedback = if round == rounds[0] { feedback } else { &Feedback::default() };
            let payloads = self.validator_keys.par_iter().enumerate().map(|(position, author)| {
                let own_bodies = bodies.iter().skip(position).step_by(self.validator_keys.len());
                self.sign_payload(author, round, feedback, own_bodies)
            });
            (round, payloads.collect())
        };
        let payloads: Vec<_> = bodies.into_par_iter().map(sign_payloads).collect();
        payloads.into_iter().map(|(round, payloads)| self.sign_blocks(round, payloads)).collect()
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

    fn sign_payload<'a>(
        &self,
        (author, keys): &(ValidatorIndex, ValidatorKeys),
        round: Round,
        feedback: &Feedback,
        bodies: impl Iterator<Item = &'a SubmissionBody>,
    ) -> Vec<u8> {
        let sign_vote = |vote: &Vote| {
            Vote::sign(self.chain.genesis_epoch(), &keys.bls_key, vote.index, vote.digest)
        };
        let votes = feedback.votes.iter().map(sign_vote).collect();
        let mut header = PayloadHeader { votes, certificate: feedback.certificate.clone() };
        let epoch = self.chain.genesis_epoch();
        if CommitState::new(epoch).get_first_leader(epoch, round) == *author {
            header.add_reveal(epoch, &keys.bls_key, round);
        }
        let mut payload = encode(&header);
        for body in bodies {
            let key = match body {
                SubmissionBody::Proofs { provider, .. }
                | SubmissionBody::Response { provider, .. } => {
                    &self.provider_keys[provider.to_usize()]
                }
                SubmissionBody::Challenge { customer, .. }
                | SubmissionBody::Challenges { customer, .. } => {
                    &self.customer_keys[customer.to_usize()]
                }
                SubmissionBody::Market { .. } | SubmissionBody::Acceptances { .. } => {
                    unreachable!("the registry does not change")
                }
            };
            payload.extend(encode(&body.clone().sign(&self.chain, key)));
        }
        payload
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

    fn iter_proofs(&self, round: Round) -> impl Iterator<Item = SubmissionBody> {
        /// A prime above any slot count, so that multiplying by it permutes the slots.
        const STRIDE: u64 = 2_654_435_761;
        (self.count_due_slots(round - 1)..self.count_due_slots(round)).filter_map(|position| {
            let slot = SlotId((position * STRIDE % self.registry.slots.len() as u64) as u32);
            let SlotRecord { provider, content } = self.registry.slots[slot.to_usize()];
            let obligation = Obligation::Proof { slot, period: 0 };
            let token = Statement::new(obligation, self.chain.id(), content, ProofScheme::Token)
                .compute_token();
            let proofs = vec![SlotProof { slot, evidence: Evidence::Token(token) }];
            (!is_offline(provider)).then_some(SubmissionBody::Proofs {
                provider,
                period: 0,
                proofs,
            })
        })
    }
}

fn build_response(info: &ChallengeInfo) -> Option<SubmissionBody> {
    let ChallengeInfo { terms, content, provider, .. } = *info;
    let challenge = terms.challenge;
    let statement = terms.to_statement(content, ProofScheme::Token);
    let evidence = Evidence::Token(statement.compute_token());
    (!is_offline(provider)).then_some(SubmissionBody::Response { provider, challenge, evidence })
}
