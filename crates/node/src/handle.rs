//! How other threads reach the sequencer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender, TrySendError};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use proofledger_api::Sequencing;
use proofledger_transport::{LinkConditions, Waker};
use proofledger_types::api::{ConsensusStatus, NodePhase, PeerStatus, Rejection};
use proofledger_types::{Handover, ProviderId, ValidatorId};
use proofledger_validator::{ApiObservation, Batch, BatchOutcome, Congestion, EvaluatorReport};
use tokio::sync::oneshot;

use crate::watchdog::Heartbeats;
use crate::workers::ServedRequest;

/// Past this many requests that the sequencer has not seen, new ones are refused.
const MAX_QUEUED_REQUESTS: usize = 4096;

pub(crate) type Ticket = oneshot::Sender<BatchOutcome>;

/// The result of work that the sequencer handed out, which bounds the queue of these.
pub(crate) enum Completion {
    LogSynced,
    ArchiveSynced,
    /// Asks for a sync of all log commands so far, and for a reply after it. There is one at a time.
    LogSyncRequest(Sender<()>),
    Reports(Vec<EvaluatorReport>),
    Served(ServedRequest),
    Links(Vec<LinkConditions>),
    /// Those from genesis on, out of a file or from a validator's API.
    Handovers(Vec<Handover>),
    /// A checkpoint that the latest committee has certified.
    Certified(proofledger_types::CheckpointIndex),
    /// At most two per heartbeat interval.
    Api(ApiObservation),
}

/// What the sequencer publishes for the API.
#[derive(Default)]
pub(crate) struct PublishedStatus {
    pub consensus: ConsensusStatus,
    pub peers: Vec<PeerStatus>,
    pub leaders: Vec<ValidatorId>,
    /// When the sequencer last found this to be its status.
    pub published_at: Option<Instant>,
}

/// After a pause of the process, the API can answer before the sequencer has noticed it.
const MAX_READY_STATUS_AGE: Duration = Duration::from_secs(2);

pub(crate) struct SequencerHandle {
    completions: Sender<Completion>,
    batches: SyncSender<Vec<(Batch, Ticket)>>,
    waker: Arc<Waker>,
    pub status: RwLock<PublishedStatus>,
    /// The sampled providers whose heartbeats the sequencer has not seen, each with `is_stopping`.
    pub provider_heartbeats: Mutex<BTreeMap<ProviderId, bool>>,
    pub congestion: RwLock<Congestion>,
    pub is_starved: AtomicBool,
    /// The node is connected to a quorum of the latest committee that it knows.
    pub has_connected_committee: AtomicBool,
    pub heartbeats: Heartbeats,
}

pub(crate) struct SequencerInbox {
    pub completions: Receiver<Completion>,
    pub batches: Receiver<Vec<(Batch, Ticket)>>,
}

impl SequencerHandle {
    pub fn new(waker: Arc<Waker>) -> (Arc<Self>, SequencerInbox) {
        let (completion_sender, completions) = mpsc::channel();
        let (batch_sender, batches) = mpsc::sync_channel(MAX_QUEUED_REQUESTS);
        let handle = Self {
            completions: completion_sender,
            batches: batch_sender,
            waker,
            status: RwLock::default(),
            provider_heartbeats: Mutex::default(),
            congestion: RwLock::default(),
            is_starved: false.into(),
            has_connected_committee: false.into(),
            heartbeats: Heartbeats::default(),
        };
        (Arc::new(handle), SequencerInbox { completions, batches })
    }

    pub fn send_completion(&self, completion: Completion) {
        // The queue closes only when the sequencer has stopped, which ends the process.
        let _ = self.completions.send(completion);
        self.wake_sequencer();
    }

    fn wake_sequencer(&self) {
        self.waker.wake().expect("an eventfd accepts every write");
    }
}

impl Sequencing for SequencerHandle {
    /// It wakes nobody: a batch is needed only for the next fragment or block, and the sequencer
    /// empties the queue before it builds one.
    fn submit_batches(&self, batches: Vec<(Batch, Ticket)>) {
        if let Err(TrySendError::Full(batches) | TrySendError::Disconnected(batches)) =
            self.batches.try_send(batches)
        {
            for (_, ticket) in batches {
                let _ = ticket.send(BatchOutcome::Refused(Rejection::Overloaded));
            }
        }
    }

    fn submit_heartbeats(&self, providers: &[ProviderId], is_stopping: bool) {
        let heartbeats = providers.iter().map(|&provider| (provider, is_stopping));
        self.provider_heartbeats.lock().extend(heartbeats);
    }

    fn get_congestion(&self) -> Congestion {
        *self.congestion.read()
    }

    fn get_consensus_status(&self) -> ConsensusStatus {
        let PublishedStatus { mut consensus, published_at, .. } = *self.status.read();
        if consensus.phase == NodePhase::Ready
            && published_at.is_some_and(|time| time.elapsed() > MAX_READY_STATUS_AGE)
        {
            consensus.phase = NodePhase::Isolated;
        }
        consensus
    }

    fn get_peer_statuses(&self) -> Vec<PeerStatus> {
        self.status.read().peers.clone()
    }

    fn get_next_leaders(&self) -> Vec<ValidatorId> {
        self.status.read().leaders.clone()
    }
}
