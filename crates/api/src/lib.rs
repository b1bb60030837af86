//! The client HTTP API of a validator, its metrics and its explorer page.
//!
//! The node fills an [`ApiContext`], builds an [`Api`] from it and passes that to [`serve`].
//! Request and response bodies are defined in `proofledger_types::api`.

mod acceptor;
mod config;
mod connection;
mod emulated_outage;
mod error;
mod extract;
mod feeds;
mod format;
mod isolation;
mod metrics;
mod middleware;
mod progress;
mod routes;
mod server;
mod state;
mod subscriptions;
mod tls;

use std::sync::Arc;

use proofledger_ledger::SharedLedger;
use proofledger_storage::History;
use proofledger_types::api::{ConsensusStatus, NodePhase, PeerStatus};
use proofledger_types::{Chain, ProviderId, PublicKey, ValidatorId};
use proofledger_validator::{Admission, Batch, BatchOutcome, Congestion};
use tokio::sync::oneshot;

pub use config::{ApiConfig, TlsConfig};
pub use emulated_outage::{EmulatedOutage, OUTAGE_BYPASS_TTL};
pub use feeds::{Feeds, Stall};
pub use routes::{Api, SUBMIT_PATH};
pub use server::serve;
pub use tls::{CertificateInfo, ServerCertificate, TlsFileError, inspect_certificate};

/// The API's view of the sequencer. The methods run on the server's thread and must not block.
pub trait Sequencing: Send + Sync {
    /// Queues the batches of one request. A dropped sender counts as [`BatchOutcome::Uncertified`].
    fn submit_batches(&self, batches: Vec<(Batch, oneshot::Sender<BatchOutcome>)>);
    /// Records the heartbeats of `providers`, which are authenticated members of a sample.
    fn submit_heartbeats(&self, providers: &[ProviderId], is_stopping: bool);
    fn get_congestion(&self) -> Congestion;
    fn get_consensus_status(&self) -> ConsensusStatus;
    fn get_peer_statuses(&self) -> Vec<PeerStatus>;
    /// Returns the first-ranked validator of each of the next rounds.
    fn get_next_leaders(&self) -> Vec<ValidatorId>;
}

/// The parts of the node that the API reads or drives.
pub struct ApiContext {
    pub chain: Arc<Chain>,
    /// The key with which the node signs blocks while it is a member.
    pub public_key: PublicKey,
    pub admission: Admission,
    pub ledger: SharedLedger,
    pub history: Arc<History>,
    pub sequencing: Arc<dyn Sequencing>,
    pub feeds: Arc<Feeds>,
}

impl ApiContext {
    /// Returns [`ValidatorId::NONE`] until a committee has included the node.
    fn get_own_id(&self) -> ValidatorId {
        self.chain.find_validator_id(&self.public_key).unwrap_or(ValidatorId::NONE)
    }

    /// Returns how error messages name the node.
    fn describe_node(&self) -> String {
        match self.get_own_id() {
            ValidatorId::NONE => "this node".into(),
            id => format!("validator {id}"),
        }
    }

    /// Returns the phase that decides which requests are refused.
    fn get_serving_phase(&self) -> NodePhase {
        match self.feeds.get_stall() {
            Some(stall) if stall.blocks_submissions => NodePhase::CatchingUp,
            _ => self.sequencing.get_consensus_status().phase,
        }
    }
}
