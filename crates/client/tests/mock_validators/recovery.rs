//! Validators that continue from an earlier state. The first one keeps serving the abandoned history.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use parking_lot::Mutex;
use proofledger_client::*;
use proofledger_types::api::*;
use proofledger_types::merkle::{MerkleTree, hash_leaf};
use proofledger_types::*;

use crate::network::*;
use crate::session::build_status;

const CLOSING_INDEX: CheckpointIndex = CheckpointIndex(5);

/// A history that adds a checkpoint every millisecond, or stays before `CLOSING_INDEX`.
#[derive(Clone, Copy)]
struct History {
    /// The `slash_amount` of epoch 1, if the history has that epoch.
    slash_amount: Option<Amount>,
    start_time_ms: u64,
    period_seed: Digest,
}

impl History {
    fn build_handover(&self, request: &Request) -> Option<Handover> {
        let mut next_epoch = request.chain.genesis_epoch().descriptor().clone();
        (next_epoch.index, next_epoch.first_checkpoint) = (EpochIndex(1), CLOSING_INDEX + 1);
        next_epoch.parameters.slash_amount = self.slash_amount?;
        let next_digest = Some(next_epoch.compute_digest());
        let extension = Some(CheckpointExtension { next_epoch: next_digest, ..Default::default() });
        let closing = Checkpoint {
            index: CLOSING_INDEX,
            commit_time_ms: self.start_time_ms,
            extension,
            ..Checkpoint::default()
        };
        Some(Handover { certified: request.certify_checkpoint(closing), next_epoch })
    }

    fn answer_request(&self, request: &Request, elapsed_ms: u64) -> Response {
        let status = build_status(0, &BTreeSet::new());
        let tree = MerkleTree::new(vec![hash_leaf(&status)]);
        let epoch = EpochIndex(self.slash_amount.is_some().into());
        let latest = Checkpoint {
            index: self.slash_amount.map_or(CheckpointIndex(1), |_| CLOSING_INDEX + 1 + elapsed_ms),
            commit_time_ms: self.start_time_ms + elapsed_ms,
            period_seed: self.period_seed,
            provider_count: 1,
            challenge_count: 1,
            provider_root: tree.root(),
            extension: Some(CheckpointExtension { epoch, ..Default::default() }),
            ..Checkpoint::default()
        };
        match request.uri.path().split('/').collect::<Vec<_>>()[2..] {
            ["certificates", "latest"] => encode_response(&request.certify_checkpoint(latest)),
            ["certificates", _] => match self.build_handover(request) {
                Some(handover) => encode_response(&handover.certified),
                None => Response::Error(404, "not_certified"),
            },
            ["handovers"] => {
                let is_first = request.get_parameter("cursor") == "0";
                let items = Vec::from_iter(self.build_handover(request).filter(|_| is_first));
                encode_response(&Page { items, next_cursor: None })
            }
            ["certified-status"] => encode_response(&CertifiedStatus {
                certified: request.certify_checkpoint(latest),
                statuses: vec![StatusProof { path: tree.get_path(0), status }],
            }),
            ["providers", _, "slots"] => {
                let items = vec![build_slot_info(SlotId(0))];
                encode_response(&Page { items, next_cursor: None })
            }
            ["status"] => request.answer_status(0),
            ["challenges", "stream"] => Response::IdleStream,
            _ => Response::Error(503, "overloaded"),
        }
    }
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

/// `slash_amounts` has those of the abandoned and of the recovered history.
async fn assert_session_follows(slash_amounts: [Option<u64>; 2], time_shift_ms: i64) {
    let [abandoned, recovered] = [0, 1].map(|index| History {
        slash_amount: slash_amounts[index].map(Amount),
        start_time_ms: (1u64 << 40).saturating_add_signed(index as i64 * time_shift_ms),
        period_seed: Digest([index as u8; 32]),
    });
    let (recovered_at, started_at) = (Arc::new(OnceLock::new()), Instant::now());
    let script_recovered_at = recovered_at.clone();
    let parameters = Parameters {
        min_round_interval_ms: 10,
        response_window_rounds: 100,
        ..Parameters::default()
    };
    let genesis_amount = parameters.slash_amount;
    let network = Network::start_with_parameters(parameters, None, move |request| {
        let (history, time) = match script_recovered_at.get() {
            None => (abandoned, Instant::now()),
            Some(&time) if request.validator == FIRST => (abandoned, time),
            Some(_) => (recovered, Instant::now()),
        };
        history.answer_request(request, (time - started_at).as_millis() as u64)
    })
    .await;
    let client = network.create_client(ClientConfig::default());
    let evidence = Arc::new(RecordingEvidence(client.chain().clone(), Mutex::default()));
    let (key, observer) = (derive_client_key(), Arc::new(|_, _| ()));
    let config = SessionConfig::new(ProviderId(0), key, evidence.clone(), observer);
    let _session = client.start_session(config);
    for current in [abandoned, recovered] {
        let expected = (current.period_seed, current.slash_amount.unwrap_or(genesis_amount));
        wait_until(async || evidence.1.lock().contains(&expected)).await;
        // The comparison that the first handover starts must not be the one that finds the recovery.
        let closing_path = format!("/v1/certificates/{CLOSING_INDEX}");
        let is_compared = async || network.list_requests(&closing_path).len() >= 2;
        if recovered_at.get().is_none() && abandoned.slash_amount.is_some() {
            wait_until(is_compared).await;
        }
        recovered_at.get_or_init(Instant::now);
    }
}

#[tokio::test]
async fn session_leaves_an_epoch_that_a_recovery_has_undone() {
    assert_session_follows([Some(7), None], 60_000).await;
}

#[tokio::test]
async fn session_takes_the_epoch_that_has_replaced_an_undone_one() {
    assert_session_follows([Some(7), Some(8)], 60_000).await;
}

#[tokio::test]
async fn session_follows_a_recovery_whose_clocks_are_behind_the_abandoned_commits() {
    assert_session_follows([None, None], -3_600_000).await;
    assert_session_follows([Some(7), Some(8)], -3_600_000).await;
}

#[tokio::test]
async fn client_without_a_session_leaves_an_epoch_that_a_recovery_has_undone() {
    let period_seed = Digest::default();
    let abandoned = History { slash_amount: Some(Amount(7)), start_time_ms: 0, period_seed };
    let history = Arc::new(Mutex::new(abandoned));
    let script_history = history.clone();
    let (_, client) =
        Network::start(move |request| script_history.lock().answer_request(request, 0)).await;
    client.get_latest_certificate().await.unwrap();
    assert_eq!(client.chain().latest_epoch().index(), EpochIndex(1));
    *history.lock() = History { slash_amount: None, start_time_ms: 60_000, period_seed };
    client.get_latest_certificate().await.unwrap();
    wait_until(async || client.chain().latest_epoch().index() == EpochIndex(0)).await;
}
