//! What a censor does to its clients.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::Uri;
use proofledger_api::{SUBMIT_PATH, Sequencing};
use proofledger_types::api::{ConsensusStatus, PeerStatus};
use proofledger_types::{ProviderId, ValidatorId};
use proofledger_validator::{Batch, BatchOutcome, Congestion};
use tokio::sync::oneshot;

use crate::Byzantine;

pub struct CensoringSequencer {
    pub byzantine: Arc<Byzantine>,
    pub inner: Arc<dyn Sequencing>,
}

impl Sequencing for CensoringSequencer {
    /// Drops the batches and reports them as certified, so that admission signs a receipt for them.
    fn submit_batches(&self, batches: Vec<(Batch, oneshot::Sender<BatchOutcome>)>) {
        if !self.byzantine.get_behaviors().censor {
            return self.inner.submit_batches(batches);
        }
        for (_, ticket) in batches {
            let outcome = BatchOutcome::Certified { fragment: Arc::default(), leaf_index: 0 };
            ticket.send(outcome).expect("the receiver is alive");
        }
    }

    fn submit_heartbeats(&self, providers: &[ProviderId], is_stopping: bool) {
        self.inner.submit_heartbeats(providers, is_stopping);
    }

    fn get_congestion(&self) -> Congestion {
        self.inner.get_congestion()
    }

    fn get_consensus_status(&self) -> ConsensusStatus {
        self.inner.get_consensus_status()
    }

    fn get_peer_statuses(&self) -> Vec<PeerStatus> {
        self.inner.get_peer_statuses()
    }

    fn get_next_leaders(&self) -> Vec<ValidatorId> {
        self.inner.get_next_leaders()
    }
}

/// Moves the cursor of every challenge list and stream past all challenges.
pub async fn hide_open_challenges(
    State(byzantine): State<Arc<Byzantine>>,
    mut request: Request,
) -> Request {
    let path = request.uri().path();
    if ["/challenges", "/challenges/stream", "/openings/stream"]
        .iter()
        .any(|end| path.ends_with(end))
        && byzantine.get_behaviors().censor
    {
        let mut pairs = request.uri().query().unwrap_or_default().split('&');
        let providers = pairs.find(|pair| pair.starts_with("providers=")).unwrap_or_default();
        let uri = format!("{path}?cursor={}&{providers}", u64::MAX / 2);
        *request.uri_mut() = uri.parse().expect("every part comes from a valid URI");
        request.headers_mut().remove("last-event-id");
    }
    request
}

/// Answers with only the plain receipt. A certified one for a dropped batch would be invalid, so the
/// whole client would avoid the censor at once, without any timeout.
pub async fn omit_certified_receipts(
    State(byzantine): State<Arc<Byzantine>>,
    mut request: Request,
) -> Request {
    if request.uri().path() == SUBMIT_PATH && byzantine.get_behaviors().censor {
        *request.uri_mut() = Uri::from_static(SUBMIT_PATH);
    }
    request
}
