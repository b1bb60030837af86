//! What the handlers share.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::response::Response;
use borsh::BorshSerialize;
use prometheus_client::registry::Registry;
use proofledger_storage::History;
use proofledger_types::Checkpoint;
use proofledger_types::api::{NodePhase, NodeStatus, RecoveryWait};
use serde::Serialize;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};

use crate::error::{ApiResult, ErrorCode};
use crate::format::Format;
use crate::isolation::{CURRENT_CONNECTION, Resource, SequencerThrottle, WorkQueue};
use crate::metrics::Metrics;
use crate::progress::ProgressLog;
use crate::{ApiConfig, ApiContext};

/// The largest value, by the length of its binary encoding, that the server's thread turns into JSON.
const MAX_INLINE_JSON_SOURCE_BYTES: usize = 16 << 10;
/// The largest response of a known size that the server's thread builds.
const MAX_INLINE_RESPONSE_BYTES: usize = 64 << 10;
/// During a stall, a query of the history gets at most this time.
const STALLED_QUERY_TIMEOUT: Duration = Duration::from_secs(1);

pub type SharedState = Arc<ApiState>;

pub struct ApiState {
    pub context: ApiContext,
    pub config: ApiConfig,
    pub metrics: Metrics,
    pub progress: Arc<ProgressLog>,
    /// The last checkpoint that the history serves.
    pub history_head: watch::Receiver<Checkpoint>,
    pub point_queries: WorkQueue,
    pub list_queries: WorkQueue,
    pub large_submissions: WorkQueue,
    /// A job cannot be interrupted, so the longest ones have threads of their own.
    pub long_verifications: WorkQueue,
    pub sequencer_throttle: SequencerThrottle,
    /// Dropping the set aborts its tasks.
    _tasks: JoinSet<()>,
}

impl ApiState {
    pub fn new(context: ApiContext, config: ApiConfig, registry: Registry) -> Self {
        let progress = Arc::new(ProgressLog::default());
        let (head_sender, history_head) = watch::channel(Checkpoint::default());
        let history_changes = context.feeds.watch_history();
        let mut tasks = JoinSet::new();
        tasks.spawn(progress.clone().sample_ledger(context.ledger.clone()));
        tasks.spawn(track_history_head(context.history.clone(), history_changes, head_sender));
        tasks.spawn(context.feeds.subscriptions.clone().run_notifier());
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        // A node with more server threads than cores gets the pools of a larger machine.
        let server_thread_count = tokio::runtime::Handle::current().metrics().num_workers();
        let large_thread_count = core_count.max(server_thread_count).min(8);
        let long_thread_count = core_count.div_ceil(4).max(server_thread_count).min(4);
        Self {
            context,
            config,
            metrics: Metrics::new(registry),
            progress,
            history_head,
            point_queries: WorkQueue::new("point queries", 2),
            list_queries: WorkQueue::new("list queries", 1),
            large_submissions: WorkQueue::new("large submissions", large_thread_count),
            long_verifications: WorkQueue::new("long verifications", long_thread_count),
            sequencer_throttle: SequencerThrottle::new(),
            _tasks: tasks,
        }
    }

    pub fn get_node_status(&self) -> NodeStatus {
        let ApiContext { chain, ledger, sequencing, feeds, .. } = &self.context;
        let (ledger, protocol) = {
            let ledger = ledger.read();
            (ledger.get_status(), Some(ledger.get_protocol_status()))
        };
        let mut consensus = sequencing.get_consensus_status();
        if feeds.get_stall().is_some() {
            // A phase of its own would break the binary decoder of deployed clients.
            consensus.phase = NodePhase::CatchingUp;
        }
        let remaining_rounds = ledger.deadline_round.saturating_sub(consensus.round);
        let paced_ms = remaining_rounds
            .saturating_mul(chain.latest_epoch().parameters().min_round_interval_ms);
        NodeStatus {
            chain_id: chain.id(),
            validator: self.context.get_own_id(),
            consensus,
            ledger,
            certified_checkpoint_index: self.history_head.borrow().index,
            // A validator that is not ready cannot know how far ahead the others are.
            deadline_earliest_in_ms: if consensus.phase == NodePhase::Ready { paced_ms } else { 0 },
            deadline_estimated_in_ms: self
                .progress
                .estimate_duration_ms(remaining_rounds)
                .max(paced_ms),
            protocol,
            overloaded_item_count: self.metrics.count_overloaded_items(),
        }
    }

    /// Returns why the validator's state may be behind the network's, unless it is ready.
    pub fn describe_staleness(&self) -> Option<String> {
        let status = self.context.sequencing.get_consensus_status();
        let stall = self.context.feeds.get_stall();
        let stall = stall.map(|stall| format!("is stalled: {}", stall.cause));
        let membership = format!("is {}", status.membership);
        let cause = stall.as_deref().or(match status.phase {
            NodePhase::Ready => None,
            _ if matches!(status.recovery_wait, Some(RecoveryWait::RestartVotes { .. })) => {
                Some("is restarting the chain")
            }
            NodePhase::Starting => {
                Some("is asking its peers whether its data directory is current")
            }
            NodePhase::Standby => Some(&membership[..]),
            NodePhase::CatchingUp => Some("is catching up"),
            NodePhase::Recovering => Some("is recovering from an empty or stale data directory"),
            NodePhase::Isolated => {
                Some("is isolated: it has no connected quorum, or lags its peers")
            }
        })?;
        let wait = status.recovery_wait.map(|wait| format!(": {wait}")).unwrap_or_default();
        Some(format!(
            "{} {cause} (commit_index {}, network_commit_index {}){wait}",
            self.context.describe_node(),
            status.commit_index,
            status.network_commit_index
        ))
    }

    pub fn check_ready(&self) -> ApiResult<()> {
        self.describe_staleness()
            .map_or(Ok(()), |cause| Err(ErrorCode::NotReady.with_message(cause)))
    }

    /// Fails if the ledger and the end of the history may be those of an old or empty disk.
    pub fn check_caught_up(&self) -> ApiResult<()> {
        match self.context.get_serving_phase() {
            NodePhase::Ready | NodePhase::Isolated => Ok(()),
            _ => self.check_ready(),
        }
    }

    /// Fails if the history lacks the newest checkpoint of a catch-up, which can end before the archive
    /// thread has stored its records.
    pub fn check_history_stored(&self) -> ApiResult<()> {
        let declared_index = self.context.history.get_declared_index();
        match self.history_head.borrow().index {
            index if index >= declared_index => Ok(()),
            index => Err(ErrorCode::NotReady.with_message(format_args!(
                "{} is storing the checkpoints {} to {declared_index}",
                self.context.describe_node(),
                index + 1
            ))),
        }
    }

    /// Awaits a `query` of the history, but fails with `not_ready` if it is slow during a stall. On a
    /// hung disk it can wait for a read, or for a lock that the archive thread holds.
    pub async fn await_history_query<T>(
        &self,
        query: impl Future<Output = ApiResult<T>>,
    ) -> ApiResult<T> {
        let mut query = std::pin::pin!(query);
        loop {
            match tokio::time::timeout(STALLED_QUERY_TIMEOUT, &mut query).await {
                Ok(result) => return result,
                Err(_) if self.context.feeds.get_stall().is_some() => self.check_ready()?,
                Err(_) => {}
            }
        }
    }

    /// Encodes `value`, on another thread if it is large and `format` is JSON.
    pub async fn encode_large_response(
        &self,
        format: Format,
        value: impl BorshSerialize + Serialize + Send + 'static,
    ) -> ApiResult {
        let length = borsh::object_length(&value).unwrap_or_default();
        if format == Format::Binary || length <= MAX_INLINE_JSON_SOURCE_BYTES {
            return Ok(format.encode_response(&value));
        }
        // A value takes up to twice its binary length in memory.
        let reservation =
            CURRENT_CONNECTION.get().reserve_resource(Resource::QueryBytes, 2 * length)?;
        self.build_large_response(move || {
            let _reservation = reservation;
            Ok(format.encode_response(&value))
        })
        .await
    }

    /// Answers with the result of `build_value`, whose binary encoding has about `binary_length`
    /// bytes. A large one is reserved first, and is built on another thread.
    pub async fn build_sized_response<T: BorshSerialize + Serialize>(
        &self,
        format: Format,
        binary_length: usize,
        build_value: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult {
        let length = format.estimate_length(binary_length);
        if length <= MAX_INLINE_RESPONSE_BYTES {
            return Ok(format.encode_response(&build_value()?));
        }
        let reservation =
            CURRENT_CONNECTION.get().reserve_resource(Resource::QueryBytes, length)?;
        self.build_large_response(move || {
            let _reservation = reservation;
            Ok(format.encode_with_capacity(&build_value()?, length))
        })
        .await
    }

    pub async fn build_large_response(
        &self,
        job: impl FnOnce() -> ApiResult + Send + 'static,
    ) -> ApiResult {
        let count_bytes = |response: &Response| response.body().size_hint().lower() as usize;
        self.list_queries.run_large_job(job, count_bytes).await
    }
}

async fn track_history_head(
    history: Arc<History>,
    mut changes: watch::Receiver<()>,
    head: watch::Sender<Checkpoint>,
) {
    changes.mark_changed();
    while changes.changed().await.is_ok() {
        let history = history.clone();
        match spawn_blocking(move || history.get_latest_checkpoint()).await {
            Ok(Ok(Some(latest))) => head.send_modify(|head| *head = latest.checkpoint),
            Ok(Ok(None)) => {}
            Ok(Err(error)) => tracing::error!(%error, "cannot read the latest certificate"),
            Err(_) => return,
        }
    }
}
