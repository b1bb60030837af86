//! Random histories with stalls, late certificates, replays, market operations and invalid blocks.

use proofledger_ledger::{CommitOutput, ItemCheck};
use proofledger_types::*;
use rand::prelude::*;
use rand::rngs::ChaCha8Rng;

use crate::harness::*;
use crate::model::{Model, ModelRecord};

const SEED_COUNT: u64 = 60;
const COMMIT_COUNT: usize = 150;

struct History {
    rng: ChaCha8Rng,
    harness: Harness,
    earlier_bodies: Vec<SubmissionBody>,
}

struct RandomCommit {
    round: Round,
    payloads: Vec<Vec<u8>>,
    /// The submissions of the valid block.
    bodies: Vec<SubmissionBody>,
    /// The index of its certificate, or 0.
    certified_index: CheckpointIndex,
    reveal: Option<BlsSignature>,
    output: CommitOutput,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let parameters = Parameters {
            period_rounds: rng.random_range(8..50),
            response_window_rounds: rng.random_range(4..60),
            checkpoint_interval_rounds: rng.random_range(1..12),
            snapshot_interval_checkpoints: 1,
            challenge_lifetime_rounds: rng.random_range(8..40),
            eviction_miss_count: rng.random_range(0..4),
            ..build_parameters()
        };
        let mut registry =
            SEED.build_registry(3, 2, (0..20).map(|_| ProviderId(rng.random_range(0..3))));
        registry.providers[0].collateral = Amount(1050);
        registry.customers[1].challenge_quota = 1;
        Self { rng, harness: Harness::new(parameters, registry), earlier_bodies: Vec::new() }
    }

    fn generate_operation(&mut self, slot: SlotId, provider: ProviderId) -> MarketOperation {
        let status = self.harness.get_status();
        let new_slot = SlotId(status.slot_count + self.rng.random_range(0..2));
        let record = SlotRecord { provider, content: SEED.derive_slot_content(new_slot) };
        match self.rng.random_range(0..10) {
            0 if self.rng.random_ratio(1, 4) => MarketOperation::RegisterProvider {
                provider,
                record: self.harness.registry.providers[1],
            },
            0 => build_provider_registration(provider.0),
            1 => build_customer_registration(self.rng.random_range(0..=status.customer_count)),
            2 => MarketOperation::AddCollateral {
                provider,
                amount: Amount(self.rng.random_range(0..300)),
            },
            3 => MarketOperation::AssignSlot { slot: new_slot, record },
            4 => MarketOperation::ReleaseSlot { slot },
            _ => MarketOperation::MoveSlot { slot, provider },
        }
    }

    fn generate_body(&mut self) -> Option<SubmissionBody> {
        let (rng, status) = (&mut self.rng, self.harness.get_status());
        let slots = [(); 4].map(|()| rng.random_range(0..=status.slot_count));
        let (slot, provider) = (SlotId(slots[0]), rng.random_range(0..=status.provider_count));
        let body = match rng.random_range(0..12) {
            10.. => {
                let offer = self.harness.read_ledger().iter_offers(None, SlotId(0)).choose(rng)?;
                self.harness.build_acceptance(offer.slot.0)
            }
            0..4 => self.harness.build_proofs(&slots),
            4..6 => SubmissionBody::Challenge {
                customer: CustomerId(rng.random_range(0..status.customer_count)),
                // Few slots get most challenges, so that openings have several.
                slot: if rng.random() { SlotId(slot.0 % 3) } else { slot },
                nonce: rng.random_range(0..2),
                expiry_round: status.commit_round + rng.random_range(0..30),
            },
            6 => {
                let id = status.challenge_count.checked_sub(rng.random_range(1..25))?;
                self.harness.read_ledger().get_challenge(ChallengeId(id))?;
                self.harness.build_response(id)
            }
            7 => self.earlier_bodies.iter().rev().take(100).choose(rng)?.clone(),
            _ => SubmissionBody::Market {
                sequence: status.market_sequence + rng.random_range(0..2),
                operation: self.generate_operation(slot, ProviderId(provider)),
            },
        };
        self.earlier_bodies.push(body.clone());
        match self.rng.random_range(0..12) {
            0 => None,
            1 => Some(forge_evidence(body)),
            2 => Some(replace_provider(body, provider % status.provider_count)),
            _ => Some(body),
        }
    }

    fn generate_bodies(&mut self) -> Vec<SubmissionBody> {
        (0..self.rng.random_range(0..10)).filter_map(|_| self.generate_body()).collect()
    }

    fn generate_round(&mut self) -> Round {
        let max_gap = match self.rng.random_range(0..100) {
            0 => 400,
            1..6 => 60,
            _ => 2,
        };
        self.harness.get_status().commit_round + self.rng.random_range(1..=max_gap)
    }

    /// Commits random blocks, with `last_bodies` ordered after all their submissions.
    fn commit_blocks(&mut self, round: Round, last_bodies: Vec<SubmissionBody>) -> RandomCommit {
        let newest_index = self.harness.records.len() as u64;
        let certified_index = match self.rng.random_range(0..8) {
            lag @ 0..3 => newest_index.saturating_sub(lag / 2),
            _ => 0,
        };
        let bodies = [self.generate_bodies(), last_bodies].concat();
        let certificate = (certified_index > 0)
            .then(|| self.harness.certify_checkpoint(CheckpointIndex(certified_index)));
        let mut payloads = vec![self.harness.build_payload(certificate, &bodies)];
        if self.rng.random_ratio(1, 10) {
            let ignored_bodies = self.generate_bodies();
            let mut payload = self.harness.build_payload(None, &ignored_bodies);
            *payload.last_mut().unwrap() ^= 1;
            payloads.push(payload);
        }
        self.harness.is_revealing = self.rng.random_ratio(4, 5);
        let reveal = self.harness.is_revealing.then(|| self.harness.sign_reveal(round).share);
        let output = self.harness.commit_payloads(round, &payloads);
        RandomCommit {
            round,
            payloads,
            reveal,
            bodies,
            certified_index: CheckpointIndex(certified_index),
            output,
        }
    }

    fn commit_next_round(&mut self) -> RandomCommit {
        let round = self.generate_round();
        self.commit_blocks(round, Vec::new())
    }
}

fn summarize_record(
    parameters: &Parameters,
    CheckpointRecord { checkpoint, missing, details, slashes }: CheckpointRecord,
) -> ModelRecord {
    ModelRecord {
        round: checkpoint.round,
        closed_period: checkpoint.closed_period,
        deadline_round: checkpoint.get_deadline_round(parameters),
        challenge_count: checkpoint.challenge_count,
        closed_challenges: (checkpoint.closed_challenge_start.0..checkpoint.closed_challenge_end.0)
            .collect(),
        missing,
        details,
        slashes,
        provider_root: checkpoint.provider_root,
    }
}

fn assert_queries_match(harness: &Harness, statuses: &[ProviderStatus]) {
    let ledger = harness.read_ledger();
    for expected in statuses {
        let account = ledger.get_provider(expected.provider).unwrap();
        assert_eq!(
            (account.collateral, account.owed_count),
            (expected.collateral, expected.owed_count)
        );
        assert_eq!(account.proved_count as usize, expected.proved.iter_ones().count());
        let slots = ledger.iter_owed_slots(expected.provider, SlotId(0)).enumerate();
        let proved_indexes = slots.filter_map(|(index, info)| info.is_proved.then_some(index));
        assert!(proved_indexes.eq(expected.proved.iter_ones()));
        let challenges = ledger.iter_open_challenges(expected.provider, ChallengeId(0));
        assert_eq!(challenges.map(|info| info.terms).collect::<Vec<_>>(), expected.open_challenges);
        let mut seeded = expected.open_challenges.clone();
        seeded.retain(OpenChallenge::is_seeded);
        seeded.sort_by_key(|terms| terms.get_opening().sequence);
        assert!(
            ledger.iter_seeded_challenges(expected.provider, 0).map(|info| info.terms).eq(seeded)
        );
    }
    let owed_count: u32 = statuses.iter().map(|status| status.owed_count).sum();
    assert_eq!(ledger.get_status().owed_count, owed_count);
}

#[test]
fn ledger_agrees_with_the_naive_model() {
    let (mut eviction_count, mut challenge_slash_count) = (0, 0);
    let (mut acceptance_count, mut release_count) = (0, 0);
    for seed in 0..SEED_COUNT {
        let mut history = History::new(seed);
        let mut model = Model::new(&history.harness.chain, &history.harness.registry);
        for _ in 0..COMMIT_COUNT {
            let (commit, record_count) = (history.commit_next_round(), model.records.len());
            model.reveals.extend(commit.reveal);
            model.apply_commit(commit.round, &commit.bodies, commit.certified_index);
            if let Some(view) = &commit.output.status_view {
                assert_eq!(view.get_offers(ProviderId(0)), model.list_offers(ProviderId(0)));
            }
            let parameters = history.harness.chain.genesis_epoch().parameters();
            let records = commit.output.records.into_iter();
            let records: Vec<_> =
                records.map(|record| summarize_record(parameters, record)).collect();
            assert_eq!(records, model.records[record_count..], "seed {seed}");
            assert_queries_match(&history.harness, &model.list_statuses());
        }
        let slashes = model.records.iter().flat_map(|record| &record.slashes);
        challenge_slash_count += slashes.filter(|slash| slash.challenge.is_some()).count();
        eviction_count += model.eviction_count;
        acceptance_count += model.acceptance_count;
        release_count += model.release_count;
    }
    assert!(acceptance_count > 100 && release_count > 100, "the histories must have offers");
    assert!(eviction_count > 100 && challenge_slash_count > 100, "the histories must be eventful");
}

#[test]
fn replay_from_any_snapshot_equals_the_uninterrupted_run() {
    for seed in 0..SEED_COUNT {
        let mut history = History::new(seed);
        let commits: Vec<_> = (0..COMMIT_COUNT).map(|_| history.commit_next_round()).collect();
        for (start, RandomCommit { output, .. }) in commits.iter().enumerate() {
            let Some(bytes) = &output.snapshot else { continue };
            let mut replica = history.harness.start_replica();
            replica.install_snapshot(&output.records.last().unwrap().checkpoint, bytes).unwrap();
            for RandomCommit { round, payloads, reveal, output, .. } in
                commits[start + 1..].iter().take(25)
            {
                replica.is_revealing = reveal.is_some();
                let replayed =
                    replica.execute_commit(*round, payloads, Some(&output.ignored_blocks)).unwrap();
                // The records include the digests of the later snapshots.
                assert_eq!(replayed.records, output.records, "seed {seed}, start {start}");
                assert_eq!(
                    replayed.new_challenges, output.new_challenges,
                    "seed {seed}, start {start}"
                );
            }
        }
    }
}

/// Early receipts rest on this.
#[test]
fn admissible_item_counts_up_to_its_closing_commit_whatever_else_is_ordered() {
    for seed in 0..SEED_COUNT {
        let mut history = History::new(seed);
        let (mut delayed, mut receipted) = (Vec::new(), Vec::new());
        for _ in 0..COMMIT_COUNT {
            if let Some(body) =
                history.generate_body().filter(|body| body.get_obligation(0).is_some())
                && let ItemCheck::Admissible { deadline_round } = history.harness.check_item(&body)
            {
                delayed.push((body, deadline_round));
            }
            let round = history.generate_round();
            let is_due = |(_, deadline_round): &mut (_, Round)| {
                round >= *deadline_round || history.rng.random_ratio(1, 30)
            };
            let due: Vec<_> = delayed.extract_if(.., is_due).map(|(body, _)| body).collect();
            receipted.extend(due.iter().filter_map(|body| body.get_obligation(0)));
            history.commit_blocks(round, due);
        }
        assert!(!receipted.is_empty(), "seed {seed}");
        for CheckpointRecord { checkpoint, missing, .. } in &history.harness.records {
            for chunk in missing.iter_chunks(checkpoint) {
                let broken = receipted.iter().find(|&&obligation| {
                    checkpoint.find_chunk_index(obligation).is_some() && chunk.contains(obligation)
                });
                assert_eq!(broken, None, "seed {seed}");
            }
        }
    }
}
