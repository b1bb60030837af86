//! Validators that restart the chain from a manifest. The first one keeps serving the earlier history.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use proofledger_client::*;
use proofledger_types::api::*;
use proofledger_types::merkle::{MerkleTree, hash_leaf};
use proofledger_types::*;

use crate::network::*;
use crate::session::build_status;

/// An epoch after genesis.
#[derive(Clone, Copy)]
struct Step {
    /// Present if a restart begins the epoch.
    generation: Option<u32>,
    slash_amount: u64,
}

const fn plan_handover(slash_amount: u64) -> Step {
    Step { generation: None, slash_amount }
}

const fn plan_restart(generation: u32, slash_amount: u64) -> Step {
    Step { generation: Some(generation), slash_amount }
}

/// Epoch `i` closes with checkpoint `5 * (i + 1)`, and the last adds one every millisecond.
#[derive(Clone, Default)]
struct History {
    steps: Vec<Step>,
    start_time_ms: u64,
    period_seed: Digest,
    /// The newest checkpoint is the last manifest.
    is_waiting: bool,
}

impl History {
    fn build_checkpoint(&self, epoch: &Epoch, index: u64, provider_root: Digest) -> Checkpoint {
        let extension = CheckpointExtension {
            epoch: epoch.index(),
            protocol_version: epoch.config().version,
            identity: epoch.get_stated_identity(),
            ..Default::default()
        };
        Checkpoint {
            index: CheckpointIndex(index),
            commit_time_ms: self.start_time_ms + index,
            period_seed: self.period_seed,
            provider_count: 1,
            challenge_count: 1,
            provider_root,
            extension: Some(extension),
            ..Checkpoint::default()
        }
    }

    fn build_chain(&self, request: &Request, provider_root: Digest) -> Chain {
        let chain = request.chain.clone_at_genesis();
        for (&Step { generation, slash_amount }, index) in self.steps.iter().zip(1..) {
            let (epoch, closing_index) = (chain.latest_epoch(), 5 * u64::from(index));
            let mut closing = self.build_checkpoint(epoch, closing_index, provider_root);
            let (mut next_epoch, extension) =
                (epoch.descriptor().clone(), closing.extension.as_mut().unwrap());
            (next_epoch.index, next_epoch.first_checkpoint) =
                (EpochIndex(index), closing.index + 1);
            next_epoch.parameters.slash_amount = Amount(slash_amount);
            if let Some(generation) = generation {
                let incarnation =
                    Incarnation { generation, incarnation_id: Digest([slash_amount as u8; 32]) };
                extension.restart = Some(Restart { kind: RestartKind::Recovery, incarnation });
                (extension.identity, extension.protocol_version) =
                    (Some(epoch.epoch_identity()), LATEST_PROTOCOL_VERSION);
                (next_epoch.incarnation, next_epoch.protocol_version) =
                    (Some(incarnation), LATEST_PROTOCOL_VERSION);
            }
            extension.next_epoch = Some(next_epoch.compute_digest());
            let certified = request.certify_checkpoint(closing);
            chain.add_handover(&Handover { certified, next_epoch }).unwrap();
        }
        chain
    }

    fn answer_request(&self, request: &Request, elapsed_ms: u64) -> Response {
        let status = build_status(0, &BTreeSet::new());
        let tree = MerkleTree::new(vec![hash_leaf(&status)]);
        let build_latest = || {
            let chain = self.build_chain(request, tree.root());
            let latest = self.build_checkpoint(chain.latest_epoch(), 100 + elapsed_ms, tree.root());
            let manifest = chain.iter_handovers().next_back().filter(|_| self.is_waiting);
            manifest.map_or_else(|| request.certify_checkpoint(latest), |it| it.certified.clone())
        };
        match request.uri.path().split('/').collect::<Vec<_>>()[2..] {
            ["certificates", "latest"] => encode_response(&build_latest()),
            // One at a time, so that a restart can be on a later page.
            ["handovers"] => {
                let chain = self.build_chain(request, tree.root());
                let handover =
                    chain.iter_handovers().nth(request.get_parameter("cursor").parse().unwrap());
                encode_response(&Page {
                    items: Vec::from_iter(handover.cloned()),
                    next_cursor: None,
                })
            }
            ["certified-status"] => encode_response(&CertifiedStatus {
                certified: build_latest(),
                statuses: vec![StatusProof { path: tree.get_path(0), status }],
            }),
            ["providers", _, "slots"] => {
                let items = vec![build_slot_info(SlotId(0))];
                encode_response(&Page { items, next_cursor: None })
            }
            ["status"] => request.answer_status(0),
            ["submissions"] if is_market_request(request) => {
                request.answer_items(ItemResult::Applied)
            }
            ["challenges", "stream"] => Response::IdleStream,
            _ => Response::Error(503, "overloaded"),
        }
    }
}

fn is_market_request(request: &Request) -> bool {
    matches!(request.submissions[0].body, SubmissionBody::Market { .. })
}

/// Records the seed of each proof, with the epoch's `slash_amount` at that time.
struct RecordingEvidence(Arc<Chain>, Mutex<Vec<(Digest, Amount)>>);

impl EvidenceSource for RecordingEvidence {
    fn build_evidence(
        &self,
        provider: ProviderId,
        slot: SlotId,
        statement: &Statement,
    ) -> Result<Evidence, EvidenceError> {
        if let Obligation::Proof { .. } = statement.obligation {
            self.1.lock().push((statement.seed, self.0.latest_epoch().parameters().slash_amount));
        }
        TokenEvidence.build_evidence(provider, slot, statement)
    }
}

struct RestartingNetwork {
    network: Arc<Network>,
    client: Client,
    /// The later history, and when the earlier one stopped.
    restart: Arc<Mutex<Option<(History, Instant)>>>,
}

impl RestartingNetwork {
    async fn start(version: ProtocolVersion, steps: &[Step]) -> Self {
        let earlier =
            History { steps: steps.to_vec(), start_time_ms: 1 << 40, ..Default::default() };
        let (restart, started_at) =
            (Arc::<Mutex<Option<(History, Instant)>>>::default(), Instant::now());
        let parameters = Parameters {
            min_round_interval_ms: 10,
            response_window_rounds: 100,
            ..Parameters::default()
        };
        let genesis = SEED.build_genesis(parameters, &[Stake(1); 4], &Registry::default());
        let script_restart = restart.clone();
        let network =
            Network::start_with_genesis(Genesis { version, ..genesis }, None, move |request| {
                let (history, elapsed) = match script_restart.lock().clone() {
                    None => (earlier.clone(), started_at.elapsed()),
                    Some((_, time)) if request.validator == FIRST => {
                        (earlier.clone(), time - started_at)
                    }
                    Some((later, time)) => (later, time.elapsed()),
                };
                history.answer_request(request, elapsed.as_millis() as u64)
            })
            .await;
        Self { client: network.create_client(ClientConfig::default()), network, restart }
    }

    fn restart_chain(&self, later: History) {
        *self.restart.lock() = Some((later, Instant::now()));
    }

    fn start_session(&self) -> (ProviderSession, Arc<RecordingEvidence>) {
        let evidence = Arc::new(RecordingEvidence(self.client.chain().clone(), Mutex::default()));
        let (key, observer) = (derive_client_key(), Arc::new(|_, _| ()));
        let config = SessionConfig::new(ProviderId(0), key, evidence.clone(), observer);
        (self.client.start_session(config), evidence)
    }
}

/// The later history has a lower index, and the same period and seed unless it says otherwise.
async fn assert_session_follows(earlier_steps: &[Step], later: History) {
    let network = RestartingNetwork::start(LATEST_PROTOCOL_VERSION, earlier_steps).await;
    let (session, evidence) = network.start_session();
    wait_until(async || !evidence.1.lock().is_empty()).await;
    let last_step = later.steps[later.steps.len() - 1];
    let expected = (later.period_seed, Amount(last_step.slash_amount));
    let generation = later.steps.iter().filter_map(|step| step.generation).max();
    network.restart_chain(later);
    wait_until(async || evidence.1.lock().contains(&expected)).await;
    assert_eq!(session.get_progress().map(|progress| progress.generation), generation);
}

fn build_history(steps: &[Step]) -> History {
    History { steps: steps.to_vec(), start_time_ms: (1 << 40) + 60_000, ..Default::default() }
}

#[tokio::test]
async fn session_proves_again_after_a_restart_in_its_epoch() {
    assert_session_follows(&[], build_history(&[plan_restart(1, 8)])).await;
    let later = History { is_waiting: true, ..build_history(&[plan_restart(1, 8)]) };
    assert_session_follows(&[], later).await;
}

#[tokio::test]
async fn session_leaves_the_epochs_that_a_restart_has_abandoned() {
    let earlier = [plan_handover(6), plan_handover(7)];
    assert_session_follows(&earlier, build_history(&[plan_restart(1, 8)])).await;
    let steps = [plan_handover(5), plan_restart(1, 8), plan_handover(9)];
    assert_session_follows(&earlier, build_history(&steps)).await;
    assert_session_follows(&[plan_restart(1, 7)], build_history(&[plan_restart(2, 8)])).await;
}

#[tokio::test]
async fn session_follows_a_restart_whose_clocks_are_behind_the_abandoned_commits() {
    let (start_time_ms, period_seed) = ((1 << 40) - 3_600_000, Digest([1; 32]));
    let later = History { start_time_ms, period_seed, ..build_history(&[plan_restart(1, 8)]) };
    assert_session_follows(&[plan_handover(7)], later).await;
}

#[tokio::test]
async fn client_without_a_session_leaves_the_epochs_that_a_restart_has_abandoned() {
    let earlier = [plan_handover(6), plan_handover(7)];
    let network = RestartingNetwork::start(LATEST_PROTOCOL_VERSION, &earlier).await;
    let client = network.client.with_validator(ValidatorId(1));
    let fetch_epoch = async || {
        client.get_latest_certificate().await.unwrap();
        let epoch = client.chain().latest_epoch();
        (epoch.index(), epoch.parameters().slash_amount)
    };
    assert_eq!(fetch_epoch().await, (EpochIndex(2), Amount(7)));
    network.restart_chain(build_history(&[plan_restart(1, 8)]));
    assert_eq!(fetch_epoch().await, (EpochIndex(1), Amount(8)));
}

/// The validators always report sequence 0, as if the restart had abandoned the first operation.
#[tokio::test]
async fn client_with_a_session_forgets_its_market_sequence_at_a_restart() {
    let network = RestartingNetwork::start(LATEST_PROTOCOL_VERSION, &[]).await;
    let (session, evidence) = network.start_session();
    wait_until(async || !evidence.1.lock().is_empty()).await;
    let (key, operation) = (derive_client_key(), MarketOperation::ReleaseSlot { slot: SlotId(0) });
    let apply_operation = || network.client.apply_market_operation(&key, operation.clone());
    assert_eq!(apply_operation().await.unwrap(), 0);
    network.restart_chain(build_history(&[plan_restart(1, 8)]));
    wait_until(async || session.get_progress().is_some_and(|it| it.generation == 1)).await;
    assert_eq!(apply_operation().await.unwrap(), 0);
}

#[tokio::test]
async fn client_refuses_an_abandoned_checkpoint_that_it_has_verified_before() {
    let network = RestartingNetwork::start(LATEST_PROTOCOL_VERSION, &[]).await;
    network.restart_chain(build_history(&[plan_restart(1, 8)]));
    let fetch_latest = async |index| {
        network.client.with_validator(ValidatorId(index)).get_latest_certificate().await
    };
    fetch_latest(0).await.unwrap();
    assert_eq!(fetch_latest(1).await.unwrap().checkpoint.get_incarnation().generation, 1);
    let error = fetch_latest(0).await.unwrap_err();
    assert!(error.to_string().contains("abandoned"), "{error}");
}

#[tokio::test]
async fn client_refuses_a_second_incarnation_of_its_generation() {
    let network = RestartingNetwork::start(LATEST_PROTOCOL_VERSION, &[plan_restart(1, 7)]).await;
    network.client.get_latest_certificate().await.unwrap();
    network.restart_chain(build_history(&[plan_restart(1, 8)]));
    network.client.with_validator(ValidatorId(1)).get_latest_certificate().await.unwrap_err();
    assert_eq!(network.client.chain().latest_epoch().parameters().slash_amount, Amount(7));
}

#[tokio::test]
async fn session_waits_on_an_earlier_version_until_the_migration() {
    let network = RestartingNetwork::start(4, &[]).await;
    assert_eq!(network.client.get_outdated_version(), None, "genesis may be long past");
    let (_session, evidence) = network.start_session();
    wait_until(async || network.network.list_requests("/v1/certified-status").len() >= 3).await;
    assert_eq!(network.client.get_outdated_version(), Some(4));
    assert_eq!(*evidence.1.lock(), []);

    network.restart_chain(build_history(&[plan_restart(1, 8)]));
    wait_until(async || !evidence.1.lock().is_empty()).await;
    assert_eq!(network.client.get_outdated_version(), None);
}
