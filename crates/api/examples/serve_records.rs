//! Serves a generated history through the real storage and API, to time the commands that read it.
//!
//! `serve_records DIRECTORY SLOTS PROVIDERS PERIODS CHECKPOINTS_PER_PERIOD` writes `genesis.json` to the
//! directory, and runs until it is killed. In each period 0.2% of the slots change their provider, in
//! every chunk, and 0.1% miss their proof. In period 3, 3% miss. Every checkpoint lists a slash.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use proofledger_api::{Api, ApiConfig, ApiContext, Sequencing, serve};
use proofledger_ledger::{Executor, OrderedCommit, SharedLedger};
use proofledger_storage::History;
use proofledger_types::api::{ConsensusStatus, NodePhase, PeerStatus};
use proofledger_types::merkle::{MerkleTree, hash_leaf};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use proofledger_validator::{Admission, Batch, BatchOutcome};
use tokio::sync::oneshot;

const SEED: TestnetSeed = TestnetSeed(1);
const CUSTOMER_COUNT: u32 = 2000;
const STRIDE: usize = 1000;

struct IdleSequencer;

impl Sequencing for IdleSequencer {
    fn submit_batches(&self, _: Vec<(Batch, oneshot::Sender<BatchOutcome>)>) {}

    fn submit_heartbeats(&self, _: &[ProviderId], _: bool) {}

    fn get_congestion(&self) -> proofledger_validator::Congestion {
        proofledger_validator::Congestion::None
    }

    fn get_consensus_status(&self) -> ConsensusStatus {
        ConsensusStatus {
            phase: NodePhase::Ready,
            is_history_confirmed: true,
            ..Default::default()
        }
    }

    fn get_peer_statuses(&self) -> Vec<PeerStatus> {
        Vec::new()
    }

    fn get_next_leaders(&self) -> Vec<ValidatorId> {
        Vec::new()
    }
}

struct Generator<'a> {
    chain: &'a Chain,
    registry: &'a Registry,
    period_count: Period,
    states: Vec<SlotState>,
    trees: Vec<MerkleTree>,
    /// The last one.
    checkpoint: Checkpoint,
    unreported_slashes: Vec<(SlotId, Period, ProviderId, CheckpointIndex)>,
}

impl Generator<'_> {
    /// The last closed period has the states of the registry, which the served ledger has too.
    fn compute_state(&self, slot: usize, period: Period) -> SlotState {
        let SlotRecord { provider, content } = self.registry.slots[slot];
        let is_final = period + 1 >= self.period_count;
        let shift = u32::from(!is_final && slot % STRIDE == period as usize % STRIDE);
        SlotState {
            provider: Some(ProviderId((provider.0 + shift) % self.registry.providers.len() as u32)),
            customer: Some(CustomerId(slot as u32 % CUSTOMER_COUNT)).filter(|_| !is_final),
            commitment: content.commitment,
            size_bytes: content.size_bytes,
        }
    }

    fn close_period(&mut self, record: &mut CheckpointRecord) {
        let (period, slot_count) = (self.checkpoint.period, self.states.len());
        let stride = if period == 3 { 33 } else { STRIDE };
        let slots = (7 * period as usize % stride..slot_count).step_by(stride);
        let misses = slots.map(|slot| (SlotId(slot as u32), self.states[slot].provider.unwrap()));
        let (misses, index) = (Vec::from_iter(misses), record.checkpoint.index);
        self.unreported_slashes
            .extend(misses.iter().map(|&(slot, provider)| (slot, period, provider, index)));
        record.missing.slots = misses.iter().map(|&(slot, _)| slot).collect();
        record.details = VerdictDetails::new(&Bitmap::new(slot_count), Vec::new());
        record.details.add_missing_providers(misses.into_iter());
        record.details.add_states_roots(self.trees.iter().map(MerkleTree::root));
        record.checkpoint.period += 1;
        record.checkpoint.closed_period =
            Some(ClosedPeriod { period, is_void: false, slot_count: slot_count as u32 });

        let offsets = [period, period + 1].map(|period| period as usize % STRIDE);
        let mut slots = Vec::from_iter(
            offsets.into_iter().flat_map(|offset| (offset..slot_count).step_by(STRIDE)),
        );
        slots.sort_unstable();
        if period + 2 == self.period_count {
            slots = (0..slot_count).collect();
        }
        for slot in slots {
            let state = self.compute_state(slot, period + 1);
            let previous = std::mem::replace(&mut self.states[slot], state);
            if previous != state {
                self.trees[slot / SLOTS_PER_CHUNK]
                    .set_leaf(slot % SLOTS_PER_CHUNK, hash_leaf(&state));
                let body = EventBody::SlotChanged(SlotChange {
                    slot: SlotId(slot as u32),
                    provider: state.provider,
                    customer: state.customer,
                    previous_provider: previous.provider,
                    previous_customer: previous.customer,
                    reason: SlotChangeReason::Accepted,
                });
                let sequence = Event::count_entries(&self.checkpoint) + record.events.len() as u64;
                record.events.push(Event { sequence, period: period + 1, time_ms: Some(0), body });
            }
        }
    }

    /// The slashes of a period are spread over the `remaining_count` checkpoints up to the next close.
    fn build_record(&mut self, remaining_count: usize) -> CheckpointRecord {
        let previous = self.checkpoint.clone();
        let mut record = CheckpointRecord::default();
        (record.checkpoint.index, record.checkpoint.period) = (previous.index + 1, previous.period);
        let slash_count = self.unreported_slashes.len().div_ceil(remaining_count);
        let slashes = self.unreported_slashes.drain(..slash_count).zip(previous.slash_count..);
        record.slashes.extend(slashes.map(|((slot, period, provider, checkpoint), sequence)| {
            let (amount, challenge, time_ms) = (Amount(100), None, Some(0));
            Slash { sequence, slot, period, provider, amount, challenge, checkpoint, time_ms }
        }));
        if remaining_count == 1 {
            self.close_period(&mut record);
        }
        let CheckpointRecord { checkpoint, missing, details, slashes, events } = &mut record;
        let event_count = Event::count_entries(&previous) + events.len() as u64;
        checkpoint.chain_id = self.chain.id();
        checkpoint.previous_digest = previous.compute_digest();
        checkpoint.slash_count = previous.slash_count + slashes.len() as u64;
        checkpoint.slashes_digest = build_log_tree(slashes).root();
        checkpoint.missing_proof_count = missing.slots.len() as u32;
        checkpoint.missing_root = missing.build_tree(checkpoint).root();
        checkpoint.extension = Some(CheckpointExtension {
            protocol_version: LATEST_PROTOCOL_VERSION,
            details_root: Some(details.build_tree().root()),
            identity: self.chain.genesis_epoch().get_stated_identity(),
            logs: Some(CheckpointLogs::new(
                events,
                event_count,
                previous.compute_running_digests(),
            )),
            ..Default::default()
        });
        self.checkpoint = checkpoint.clone();
        record
    }
}

fn write_history(
    history: &History,
    chain: &Chain,
    registry: &Registry,
    (period_count, checkpoint_count): (Period, usize),
) {
    let (states, trees, checkpoint, unreported_slashes) = Default::default();
    let mut generator =
        Generator { chain, registry, period_count, states, trees, checkpoint, unreported_slashes };
    generator.states =
        (0..registry.slots.len()).map(|slot| generator.compute_state(slot, 0)).collect();
    generator.trees = generator.states.chunks(SLOTS_PER_CHUNK).map(build_state_tree).collect();
    let key = ValidatorKeys::from_seed(&SEED.derive_validator_seed(ValidatorId(0))).bls_key;
    for _ in 0..period_count {
        let mut writer = history.begin_write().unwrap();
        for remaining_count in (1..=checkpoint_count).rev() {
            let (record, started_at) = (generator.build_record(remaining_count), Instant::now());
            writer.insert_record(&record).unwrap();
            if record.events.len() == registry.slots.len() {
                println!(
                    "stored {} events of one record in {:?}",
                    record.events.len(),
                    started_at.elapsed()
                );
            }
            if remaining_count % 30 == 1 {
                let (index, digest) = (record.checkpoint.index, record.checkpoint.compute_digest());
                let signature = Vote::sign(chain.genesis_epoch(), &key, index, digest).share;
                writer
                    .insert_certificate(&Certificate {
                        index,
                        digest,
                        signers: Bitmap(vec![1]),
                        signature,
                    })
                    .unwrap();
            }
        }
        writer.commit_durably().unwrap();
    }
}

/// Returns a ledger in which `period` is open and every slot has its registry's provider. Under the rules
/// of version 1, an unannounced period closes without a miss.
fn build_ledger(genesis: &Genesis, registry: Arc<Registry>, period: Period) -> SharedLedger {
    let chain = Chain::new(Genesis { version: 1, ..genesis.clone() }).unwrap();
    let mut executor = Executor::new(chain.genesis_epoch().clone(), registry);
    let leader_round = genesis.parameters.get_deadline_round(period - 1);
    executor
        .execute_commit(&OrderedCommit { leader_round, ..Default::default() }, None, Vec::new)
        .unwrap();
    executor.ledger().clone()
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> std::io::Result<()> {
    let directory = PathBuf::from(std::env::args().nth(1).expect("a directory"));
    let counts =
        Vec::from_iter(std::env::args().skip(2).map(|text| text.parse::<u32>().expect("a count")));
    let [slot_count, provider_count, period_count, checkpoint_count] = counts[..] else {
        panic!("expected the counts of slots, providers, periods and checkpoints per period");
    };
    let providers = (0..slot_count).map(|slot| ProviderId(slot % provider_count));
    let registry = Arc::new(SEED.build_registry(provider_count, CUSTOMER_COUNT, providers));
    let parameters = Parameters {
        period_rounds: 100,
        checkpoint_interval_rounds: 100,
        response_window_rounds: 100,
        eviction_miss_count: 0,
        ..Parameters::default()
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let mut genesis = SEED.build_genesis(parameters, &[Stake(1)], &registry);
    genesis.validators[0].api_url = format!("http://{}", listener.local_addr()?);
    let chain = Arc::new(Chain::new(genesis.clone()).unwrap());

    let history = Arc::new(History::open(&directory.join("history.redb")).unwrap());
    if history.get_latest_checkpoint().unwrap().is_none() {
        write_history(&history, &chain, &registry, (period_count, checkpoint_count as usize));
    }
    let ledger = build_ledger(&genesis, registry, period_count);
    let key = ValidatorKeys::from_seed(&SEED.derive_validator_seed(ValidatorId(0))).signing_key;
    let context = ApiContext {
        public_key: key.public_key(),
        admission: Admission::new(chain.genesis_epoch().clone(), key, ledger.clone()),
        chain,
        ledger,
        history,
        sequencing: Arc::new(IdleSequencer),
        feeds: Arc::default(),
    };
    let config = ApiConfig::default();
    let api = Api::new(context, &config, Default::default());
    files::write_json(&directory.join("genesis.json"), &genesis).unwrap();
    println!("serving {}", genesis.validators[0].api_url);
    serve(listener, api, &config, std::future::pending()).await
}
