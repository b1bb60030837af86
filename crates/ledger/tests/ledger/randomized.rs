//! Random histories with stalls, pauses, late certificates, replays, market operations and invalid blocks.

mod lifecycle;

use std::collections::BTreeMap;

use proofledger_ledger::{CommitOutput, ItemCheck};
use proofledger_types::*;
use rand::prelude::*;
use rand::rngs::ChaCha8Rng;

use crate::harness::*;
use crate::model::{Model, ModelCommit, ModelRecord};

const SEED_COUNT: u64 = 60;
const COMMIT_COUNT: usize = 150;

struct History {
    rng: ChaCha8Rng,
    harness: Harness,
    earlier_bodies: Vec<SubmissionBody>,
    /// Whether the authority uses `set_withdrawn_total`.
    sets_totals: bool,
    /// Whether it proposes parameters, so that epochs end.
    changes_parameters: bool,
}

struct RandomCommit {
    round: Round,
    payloads: Vec<Vec<u8>>,
    /// The submissions of the valid block, with the indexes of their keys.
    bodies: Vec<(SubmissionBody, KeyIndex)>,
    /// The index of its certificate, or 0.
    certified_index: CheckpointIndex,
    reveal: Option<BlsSignature>,
    streams: StreamState,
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
            max_pause_rounds: rng.random_bool(0.7).then(|| rng.random_range(0..200)),
            heartbeat_sample_size: rng.random_bool(0.8).then(|| rng.random_range(0..4)),
            exit_notice_periods: Some(rng.random_range(0..2)),
            unbonding_periods: Some(2),
            ..build_parameters()
        };
        let mut registry =
            SEED.build_registry(3, 2, (0..20).map(|_| ProviderId(rng.random_range(0..3))));
        registry.providers[0].collateral = Amount(1050);
        registry.customers[1].challenge_quota = 1;
        let harness = Harness::new(parameters, registry);
        let (sets_totals, changes_parameters) = (seed.is_multiple_of(2), false);
        Self { rng, harness, earlier_bodies: Vec::new(), sets_totals, changes_parameters }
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

    /// Changes each report in a few commits, so that pauses and backlogs start and end.
    fn vary_streams(&mut self) {
        let (rng, commit_round) = (&mut self.rng, self.harness.get_status().commit_round);
        let streams = &mut self.harness.streams;
        if rng.random_ratio(1, 4) {
            let max_stake = if rng.random_ratio(1, 8) { 10 } else { 3 };
            streams.saturated_stake = Stake(rng.random_range(0..=max_stake));
            (streams.is_delayed, streams.is_outage) = rng.random();
            let stalled_round = streams.max_settled_round.unwrap_or(commit_round);
            streams.max_settled_round = rng.random_ratio(1, 6).then_some(stalled_round);
        }
    }

    /// Returns challenges of many slots, or many responses, for a few commits.
    fn generate_burst(&mut self) -> Vec<SubmissionBody> {
        let status = self.harness.get_status();
        match self.rng.random_range(0..30) {
            0 => {
                let (slots, expiry_round) =
                    ((0..20).map(SlotId).collect(), status.commit_round + 8);
                let (customer, first_nonce) = (CustomerId(0), 100 * status.commit_round.0 + 2);
                vec![SubmissionBody::Challenges { customer, slots, first_nonce, expiry_round }]
            }
            1..4 => {
                let ledger = self.harness.read_ledger();
                let owed = ledger.iter_seeded_challenges(ProviderId(1), 0).take(8);
                owed.map(|info| self.harness.build_response(info.terms.challenge.0)).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Commits random blocks, with `last_bodies` ordered after all their submissions.
    fn commit_blocks(&mut self, round: Round, last_bodies: Vec<SubmissionBody>) -> RandomCommit {
        let newest_index = self.harness.records.len() as u64;
        let certified_index = match self.rng.random_range(0..8) {
            lag @ 0..3 => newest_index.saturating_sub(lag / 2),
            _ => 0,
        };
        let (lifecycle_bodies, burst) = (self.generate_lifecycle_bodies(), self.generate_burst());
        let bodies = [lifecycle_bodies, self.generate_bodies(), burst, last_bodies].concat();
        let key_indexes = Vec::from_iter(bodies.iter().map(|body| self.generate_key_index(body)));
        let certificate = (certified_index > 0)
            .then(|| self.harness.certify_checkpoint(CheckpointIndex(certified_index)));
        let mut payloads =
            vec![self.harness.sign_payload(certificate, bodies.iter().zip(key_indexes.clone()))];
        if self.rng.random_ratio(1, 10) {
            let mut ignored_bodies = self.generate_bodies();
            ignored_bodies.retain(|body| body.get_key_owner().is_some());
            let mut payload = self.harness.build_payload(None, &ignored_bodies);
            *payload.last_mut().unwrap() ^= 1;
            payloads.push(payload);
        }
        self.harness.is_revealing = self.rng.random_ratio(4, 5);
        let reveal = self.harness.is_revealing.then(|| self.harness.sign_reveal(round).share);
        self.vary_streams();
        let output = self.harness.commit_payloads(round, &payloads);
        if output.next_epoch.is_some() {
            self.harness.start_next_epoch();
        }
        RandomCommit {
            round,
            payloads,
            reveal,
            streams: self.harness.streams,
            bodies: bodies.into_iter().zip(key_indexes).collect(),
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
    CheckpointRecord { checkpoint, missing, details, slashes, .. }: CheckpointRecord,
) -> ModelRecord {
    ModelRecord {
        round: checkpoint.round,
        closed_round: checkpoint.get_closed_round(),
        saturated_rounds: checkpoint.get_saturated_rounds(),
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
            (account.collateral, account.owed_count, account.lifecycle),
            (expected.collateral, expected.owed_count, expected.lifecycle)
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
    let (mut limited_count, mut backlog_rounds) = (0, 0);
    let mut effect_counts = BTreeMap::<_, u32>::new();
    for seed in 0..2 * SEED_COUNT {
        let mut history = History { changes_parameters: seed >= SEED_COUNT, ..History::new(seed) };
        let mut model = Model::new(&history.harness.chain, &history.harness.registry);
        for _ in 0..COMMIT_COUNT {
            let (commit, record_count) = (history.commit_next_round(), model.records.len());
            let RandomCommit { round, ref bodies, certified_index, reveal, streams, .. } = commit;
            model.apply_commit(ModelCommit { round, bodies, certified_index, reveal, streams });
            if let Some(view) = &commit.output.status_view {
                assert_eq!(view.get_offers(ProviderId(0)), model.list_offers(ProviderId(0)));
            }
            let parameters = history.harness.chain.genesis_epoch().parameters();
            let records = commit.output.records.into_iter();
            let records: Vec<_> =
                records.map(|record| summarize_record(parameters, record)).collect();
            assert_eq!(records, model.records[record_count..], "seed {seed}");
            assert_queries_match(&history.harness, &model.list_statuses());
            let sequence = history.harness.read_ledger().get_authority_status().next_sequence;
            assert_eq!(sequence, model.lifecycle.authority_sequence, "seed {seed}");
        }
        for (rule, count) in &model.lifecycle.effect_counts {
            *effect_counts.entry(*rule).or_default() += count;
        }
        let slashes = model.records.iter().flat_map(|record| &record.slashes);
        challenge_slash_count += slashes.filter(|slash| slash.challenge.is_some()).count();
        eviction_count += model.eviction_count;
        acceptance_count += model.acceptance_count;
        release_count += model.release_count;
        limited_count += model.pause.limited_count;
        backlog_rounds += model.pause.backlog_fraction >> 16;
    }
    assert_eq!(
        effect_counts.values().filter(|&&count| count > 10).count(),
        12,
        "{effect_counts:?}"
    );
    assert!(limited_count > 20 && backlog_rounds > 20, "{limited_count}, {backlog_rounds}");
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
            for RandomCommit { round, payloads, reveal, streams, output, .. } in
                commits[start + 1..].iter().take(25)
            {
                (replica.is_revealing, replica.streams) = (reveal.is_some(), *streams);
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

/// An announced deadline, as one checkpoint shows it.
#[derive(Clone, Copy, Debug)]
struct Deadline {
    /// The announced round plus `max_pause_rounds`.
    latest_round: Round,
    /// The rounds outside a pause that it has yet to get.
    due_rounds: u64,
    has_paused: bool,
}

/// Calls `check` for every open deadline of the random histories at every checkpoint, with its
/// `closed_round` and whether it has closed the deadline with a miss, without one, or not at all.
fn observe_deadlines(mut check: impl FnMut(Deadline, Round, Option<bool>)) {
    for seed in 0..SEED_COUNT {
        let mut history = History::new(seed);
        let parameters = history.harness.chain.genesis_epoch().parameters().clone();
        let start_deadline = |round: Round, due_rounds| Deadline {
            latest_round: round + parameters.get_max_pause_rounds(),
            due_rounds,
            has_paused: false,
        };
        let (mut period, mut challenges) = (None, BTreeMap::<ChallengeId, Deadline>::new());
        let (mut pause_end_round, mut hold_end_round) = (Round(0), Round(0));
        let mut opening_index = Some(CheckpointIndex(1));
        for _ in 0..COMMIT_COUNT {
            let previous_round = history.harness.get_status().commit_round;
            let RandomCommit { round, streams, output, .. } = history.commit_next_round();
            if streams.saturated_stake > Stake(3) {
                hold_end_round = round + 96;
                let earned_round =
                    pause_end_round.max(previous_round) + 2 * (round - previous_round);
                pause_end_round = if streams.is_outage {
                    hold_end_round
                } else {
                    earned_round.min(hold_end_round)
                };
            }
            let deadlines = challenges.values_mut().map(|deadline| (deadline, pause_end_round));
            for (deadline, end_round) in deadlines.chain(period.as_mut().zip(Some(hold_end_round)))
            {
                let unpaused_rounds = round.saturating_sub(previous_round.max(end_round));
                deadline.due_rounds = deadline.due_rounds.saturating_sub(unpaused_rounds);
                deadline.has_paused |= previous_round < end_round;
            }
            // A delayed proof can use a part of a period's limit before its announcement.
            opening_index.take_if(|_| streams.is_delayed);
            for CheckpointRecord { checkpoint, missing, .. } in &output.records {
                let closed_round = checkpoint.get_closed_round();
                challenges.retain(|&id, &mut deadline| {
                    let is_missed = missing.challenges.iter().any(|miss| miss.challenge == id);
                    let is_closed = id < checkpoint.closed_challenge_end;
                    check(deadline, closed_round, is_closed.then_some(is_missed));
                    !is_closed
                });
                if let Some(deadline) = period {
                    let is_missed = checkpoint.closed_period.map(|_| !missing.slots.is_empty());
                    check(deadline, closed_round, is_missed);
                }
                if checkpoint.closed_period.is_some() {
                    (period, opening_index) = (None, Some(checkpoint.index));
                }
            }
            let (ledger, status) = (history.harness.read_ledger(), history.harness.get_status());
            if opening_index
                .take_if(|&mut index| index <= status.settled_checkpoint_index)
                .is_some()
            {
                period = Some(start_deadline(status.deadline_round, parameters.period_rounds / 4));
            }
            for id in (status.closed_challenge_count..status.challenge_count).map(ChallengeId) {
                if let Some(round) = ledger.get_challenge(id).unwrap().deadline_round {
                    let deadline = start_deadline(round, parameters.response_window_rounds);
                    challenges.entry(id).or_insert(deadline);
                }
            }
        }
    }
}

/// A challenge gets its window, and a period its last quarter.
#[test]
fn deadline_gets_its_unpaused_rounds() {
    let mut paused_count = 0;
    observe_deadlines(|deadline, closed_round, is_missed| {
        if is_missed == Some(true) && closed_round < deadline.latest_round {
            assert_eq!(deadline.due_rounds, 0, "{deadline:?} closed at {closed_round}");
            paused_count += u32::from(deadline.has_paused);
        }
    });
    assert!(paused_count > 100, "only {paused_count} deadlines were paused");
}

#[test]
fn pause_never_exceeds_limit() {
    let mut limited_count = 0;
    observe_deadlines(|deadline, closed_round, is_missed| {
        if closed_round >= deadline.latest_round {
            assert!(is_missed.is_some(), "{deadline:?} is open at {closed_round}");
            limited_count += u32::from(deadline.due_rounds > 0);
        }
    });
    assert!(limited_count > 100, "only {limited_count} deadlines reached the limit");
}
