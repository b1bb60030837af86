//! A model of the ledger as one provider sees it. Every query is a function of a round.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;

use crate::policy::{Answer, Batch, Job, StreamedOpening};

/// A submission that arrives in round `r` is ordered by the leader of round `r + 2`.
pub const ORDERING_ROUNDS: u64 = 2;
/// The leader of round `r` is committed in round `r + 2`.
pub const COMMIT_ROUNDS: u64 = 2;
pub const CERTIFICATE_ROUNDS: u64 = 3;
/// A challenge is filed this many rounds before it gets its seed.
const SEEDING_ROUNDS: u64 = 7;
const OWED_SLOT_COUNT: u32 = 6;

pub struct ChainModel {
    pub parameters: Parameters,
    /// The postponement of the first deadline, and so of all.
    pub postponed_rounds: u64,
    /// How far saturation moves each period's deadline beyond that.
    pub overload_rounds: u64,
    /// When each round starts.
    pub round_times: Vec<Duration>,
    /// The commit time of each leader round.
    pub commit_times_ms: Vec<u64>,
    /// The leader round that seeds each challenge, in ascending order.
    pub challenge_rounds: Vec<Round>,
    /// The leader round at which each fulfilled obligation was counted.
    pub counted_rounds: BTreeMap<Obligation, Round>,
}

pub fn build_batch(job: Job) -> Arc<Batch> {
    let (provider, evidence) = (ProviderId(0), Evidence::Token(job.statement.compute_token()));
    let body = match job.statement.obligation {
        Obligation::Proof { slot, period } => {
            SubmissionBody::Proofs { provider, period, proofs: vec![SlotProof { slot, evidence }] }
        }
        Obligation::Response { challenge } => {
            SubmissionBody::Response { provider, challenge, evidence }
        }
    };
    Batch::new(Submission { body, signature: Signature([0; 64]) }, [job].into())
}

pub fn build_proof_batch() -> Arc<Batch> {
    let slot = SlotId(0);
    let statement = Statement {
        obligation: Obligation::Proof { slot, period: 0 },
        seed: Digest::default(),
        content: TestnetSeed(0).derive_slot_content(slot),
        scheme: ProofScheme::Token,
        shared_slot: None,
        extent_index: None,
        omits_tuple_leaf: false,
    };
    build_batch(Job { slot, statement, version: 0 })
}

/// Returns a plain receipt's answer, with a certified receipt for the `round` and `due_round` in
/// `rounds`. The host verifies signatures and paths, so it has none.
pub fn build_receipt_answer(batch: &Batch, rounds: Option<(Round, Round)>) -> Answer {
    let certified = rounds.map(|(round, due_round)| {
        let body = FragmentBody { round, due_round, ..FragmentBody::default() };
        let certified_receipt = CertifiedReceipt {
            header: body.build_header(&body.build_tree()),
            submission_paths: Vec::new(),
            signers: Bitmap::default(),
            signatures: Vec::new(),
        };
        let submission = batch.submission.clone().into();
        Arc::new(CertifiedSubmission { submission, certified_receipt })
    });
    Answer { results: [ItemResult::Receipted].into(), certified, ..Answer::default() }
}

/// The provider gains one slot and loses another in each period.
pub fn list_owed_slots(period: Period) -> Arc<[OwedSlot]> {
    let slots = (period..period + OWED_SLOT_COUNT).map(SlotId);
    slots.map(|slot| OwedSlot { slot, content: TestnetSeed(0).derive_slot_content(slot) }).collect()
}

/// Returns the endorsed opening of provider 0 with `terms`.
pub fn build_streamed_opening(terms: OpenChallenge) -> StreamedOpening {
    let content = TestnetSeed(0).derive_slot_content(terms.slot);
    let opening = SeededOpening::new(ProviderId(0), content, terms);
    StreamedOpening { opening, endorsed_generation: Some(0), byte_count: 500 }
}

fn get_period_seed(period: Period) -> Digest {
    Digest([period as u8; 32])
}

impl ChainModel {
    pub fn get_round(&self, time: Duration) -> Round {
        Round(self.round_times.partition_point(|&start| start <= time).saturating_sub(1) as u64)
    }

    pub fn get_period(&self, round: Round) -> Period {
        let period_rounds = self.parameters.period_rounds + self.overload_rounds;
        (round.saturating_sub(self.postponed_rounds) / period_rounds) as Period
    }

    pub fn get_period_deadline(&self, period: Period) -> Round {
        let overload_rounds = u64::from(period + 1) * self.overload_rounds;
        self.parameters.get_deadline_round(period) + self.postponed_rounds + overload_rounds
    }

    /// Returns the deadline of the open period as the commit of `round` leaves it.
    pub fn get_current_deadline(&self, round: Round) -> Round {
        let deadline = self.get_period_deadline(self.get_period(round));
        (round + self.overload_rounds).clamp(deadline - self.overload_rounds, deadline)
    }

    fn get_opening_round(&self, period: Period) -> Round {
        period.checked_sub(1).map_or(Round(0), |previous| self.get_period_deadline(previous))
    }

    pub fn get_terms(&self, challenge: ChallengeId) -> Option<OpenChallenge> {
        let round = *self.challenge_rounds.get(challenge.to_usize())?;
        let slot = SlotId(self.get_period(round - 1) + challenge.0 as u32 % OWED_SLOT_COUNT);
        let earliest_deadline_round = round + self.parameters.response_window_rounds;
        let seed = Digest([round.0 as u8 | 1; 32]);
        let terms = OpenChallenge {
            challenge,
            slot,
            seed,
            earliest_deadline_round,
            opening: None,
            timing: Some(ChallengeTiming { seeded_round: Some(round), announcement: None }),
            extent_index: None,
        };
        Some(OpenChallenge { opening: Some(terms.get_opening()), ..terms })
    }

    pub fn iter_challenges(&self) -> impl Iterator<Item = ChallengeId> + use<> {
        (0..self.challenge_rounds.len() as u64).map(ChallengeId)
    }

    pub fn get_deadline(&self, obligation: Obligation) -> Round {
        let parameters = &self.parameters;
        match obligation {
            Obligation::Proof { period, .. } => self.get_period_deadline(period),
            Obligation::Response { challenge } => {
                let covering =
                    parameters.round_up_to_checkpoint(self.challenge_rounds[challenge.to_usize()]);
                let announced = covering + CERTIFICATE_ROUNDS + 1;
                parameters.round_up_to_checkpoint(announced + parameters.response_window_rounds)
            }
        }
    }

    /// Like [`Self::get_deadline`], also for an invented challenge.
    pub fn get_final_deadline(&self, obligation: Obligation) -> Round {
        match obligation {
            Obligation::Response { challenge } if self.get_terms(challenge).is_none() => {
                Round(u64::MAX / 2)
            }
            _ => self.get_deadline(obligation),
        }
    }

    /// Returns the `due_round` of an honest fragment of `round`, if there is time for a promise.
    pub fn find_due_round(&self, obligation: Obligation, round: Round) -> Option<Round> {
        let deadline = match obligation {
            Obligation::Proof { .. } => {
                self.get_deadline(obligation).min(self.get_current_deadline(round))
            }
            Obligation::Response { challenge } => {
                self.get_terms(challenge)?.earliest_deadline_round
            }
        };
        let is_new = !self.counted_rounds.contains_key(&obligation);
        (is_new && deadline >= round + 48).then(|| deadline.min(round + 64))
    }

    fn is_counted(&self, obligation: Obligation, round: Round) -> bool {
        self.counted_rounds.get(&obligation).is_some_and(|&counted| counted <= round)
    }

    /// Returns the result that an honest validator gives for an item that arrives in `round`.
    pub fn submit_item(&mut self, job: &Job, round: Round) -> ItemResult {
        let Statement { obligation, seed, content, shared_slot, .. } = job.statement;
        let (created_round, expected) = match obligation {
            Obligation::Proof { slot, period } => (
                Round(u64::from(period) * self.parameters.period_rounds),
                (slot, get_period_seed(period)),
            ),
            Obligation::Response { challenge } => match self.get_terms(challenge) {
                Some(terms) => {
                    (self.challenge_rounds[challenge.to_usize()], (terms.slot, terms.seed))
                }
                None => return ItemResult::Rejected { reason: Rejection::UnknownChallenge },
            },
        };
        let reason = if round < created_round + COMMIT_ROUNDS {
            Rejection::UnknownChallenge
        } else if (content, seed) != (TestnetSeed(0).derive_slot_content(expected.0), expected.1)
            || shared_slot.is_some() != matches!(obligation, Obligation::Response { .. })
        {
            Rejection::InvalidEvidence
        } else if round + ORDERING_ROUNDS <= self.get_deadline(obligation) {
            self.counted_rounds.entry(obligation).or_insert(round + ORDERING_ROUNDS);
            return ItemResult::Receipted;
        } else if self.counted_rounds.contains_key(&obligation) {
            return ItemResult::Receipted;
        } else {
            Rejection::TooLate
        };
        ItemResult::Rejected { reason }
    }

    /// Returns the newest checkpoint that is certified in `current_round`.
    pub fn build_checkpoint(&self, current_round: Round) -> Checkpoint {
        let interval = self.parameters.checkpoint_interval_rounds;
        let index = (current_round.saturating_sub(CERTIFICATE_ROUNDS) / interval).max(1);
        let round = index * interval;
        let is_closed =
            |&challenge: &_| self.get_deadline(Obligation::Response { challenge }) <= round;
        let scheduled_round = self.parameters.get_deadline_round(self.get_period(Round(round)));
        let postponed_rounds = self.get_current_deadline(Round(round)).0 - scheduled_round.0;
        Checkpoint {
            index: CheckpointIndex(index),
            round: Round(round),
            commit_round: Round(round),
            commit_time_ms: self.commit_times_ms[round as usize],
            period: self.get_period(Round(round)),
            period_seed: get_period_seed(self.get_period(Round(round))),
            challenge_count: self
                .challenge_rounds
                .partition_point(|&other| other <= round + SEEDING_ROUNDS)
                as u64,
            closed_challenge_end: ChallengeId(
                self.iter_challenges().take_while(is_closed).count() as u64
            ),
            extension: Some(CheckpointExtension {
                timing: Some(CheckpointTiming {
                    closed_round: Round(round),
                    period_opened_round: self.get_opening_round(self.get_period(Round(round))),
                    ..CheckpointTiming::default()
                }),
                postponed_rounds: postponed_rounds.min(round),
                opening_count: self.challenge_rounds.partition_point(|&other| other <= round)
                    as u64,
                ..CheckpointExtension::default()
            }),
            ..Checkpoint::default()
        }
    }

    pub fn build_status(&self, checkpoint: &Checkpoint) -> ProviderStatus {
        let Checkpoint { period, round, .. } = *checkpoint;
        let owed_slots = list_owed_slots(period);
        let mut proved = Bitmap::new(owed_slots.len());
        for (index, &OwedSlot { slot, .. }) in owed_slots.iter().enumerate() {
            if self.is_counted(Obligation::Proof { slot, period }, round) {
                proved.insert(index);
            }
        }
        let open_challenges = (checkpoint.closed_challenge_end.0..checkpoint.challenge_count)
            .map(ChallengeId)
            .filter(|&challenge| !self.is_counted(Obligation::Response { challenge }, round))
            .filter_map(|challenge| {
                let mut terms = self.get_terms(challenge)?;
                if round < self.challenge_rounds[challenge.to_usize()] {
                    (terms.seed, terms.opening.as_mut()?.sequence) = Default::default();
                }
                Some(terms)
            });
        ProviderStatus {
            offers: None,
            registered_key: None,
            is_heartbeat_required: false,
            lifecycle: Default::default(),
            provider: ProviderId(0),
            collateral: Amount(0),
            owed_count: OWED_SLOT_COUNT,
            owed_digest: hash_owed_slots(&owed_slots),
            proved,
            open_challenges: open_challenges.collect(),
        }
    }

    pub fn get_verdict(&self, obligation: Obligation) -> Verdict {
        if self.counted_rounds.contains_key(&obligation) {
            Verdict::NotMissing
        } else {
            Verdict::Missing
        }
    }
}
