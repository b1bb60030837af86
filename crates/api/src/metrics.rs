//! Prometheus metrics.

use std::borrow::Cow;
use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use axum::http::StatusCode;
use prometheus_client::encoding::text::{encode, encode_registry};
use prometheus_client::encoding::{EncodeLabelSet, EncodeLabelValue, LabelValueEncoder};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use proofledger_types::api::{ItemResult, NodePhase, NodeStatus, Rejection, SubmitResponse};
use proofledger_types::{QueueDelay, StakeTally};
use rustix::time::{ClockId, clock_gettime};

use crate::isolation::ConnectionMetrics;
use crate::state::ApiState;
use crate::tls::ServerCertificate;

const RECEIPT_BUCKETS_SECONDS: [f64; 12] =
    [0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.6, 0.8, 1.0, 2.0, 4.0, 8.0];

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct RequestLabels {
    route: Cow<'static, str>,
    status: u16,
}

/// The `reason` of a rejected item, or else its `status`, as the JSON encoding spells it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct ResultLabel(ItemResult);

impl ResultLabel {
    fn new(result: &ItemResult) -> Self {
        Self(match *result {
            ItemResult::Filed { .. } => ItemResult::Filed { challenge: Default::default() },
            result => result,
        })
    }
}

impl EncodeLabelValue for ResultLabel {
    fn encode(&self, encoder: &mut LabelValueEncoder) -> fmt::Result {
        let json = serde_json::json!(self.0);
        json["reason"].as_str().or(json["status"].as_str()).encode(encoder)
    }
}

pub struct Metrics {
    registry: Registry,
    request_durations: Family<RequestLabels, Histogram>,
    item_counts: Family<[(&'static str, ResultLabel); 1], Counter>,
    receipt_latencies: Histogram,
    pub connections: ConnectionMetrics,
    /// The server sets it if it uses TLS.
    pub certificate: OnceLock<Arc<ServerCertificate>>,
}

impl Metrics {
    pub fn new(mut registry: Registry) -> Self {
        let request_durations: Family<_, _> =
            Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.000_625, 4.0, 8)));
        let item_counts = Family::default();
        let receipt_latencies = Histogram::new(RECEIPT_BUCKETS_SECONDS);
        let prefixed = registry.sub_registry_with_prefix("proofledger");
        prefixed.register(
            "http_request_duration_seconds",
            "Time from the request headers to the response headers",
            request_durations.clone(),
        );
        prefixed.register("submitted_items", "Submitted items by result", item_counts.clone());
        prefixed.register(
            "receipt_latency_seconds",
            "Time from the end of a request body to its signed receipt",
            receipt_latencies.clone(),
        );
        let connections = ConnectionMetrics::default();
        prefixed.register(
            "connections",
            "Open client connections",
            connections.open_connections.clone(),
        );
        prefixed.register(
            "tls_key_exchanges",
            "TLS handshakes that were begun",
            connections.key_exchanges.clone(),
        );
        prefixed.register(
            "refused_tls_handshakes",
            "TLS handshakes that were refused before their key exchange",
            connections.refused_handshakes.clone(),
        );
        prefixed.register(
            "refused_provider_handshakes",
            "Those of providers that were refused for lack of capacity, which requests a pause",
            connections.refused_provider_handshakes.clone(),
        );
        prefixed.register(
            "displaced_connections",
            "Connections closed to keep a client, or all of them, within a limit",
            connections.displaced_connections.clone(),
        );
        let certificate = OnceLock::new();
        Self {
            registry,
            request_durations,
            item_counts,
            receipt_latencies,
            connections,
            certificate,
        }
    }

    pub fn record_request(&self, route: Cow<'static, str>, status: StatusCode, duration: Duration) {
        let labels = RequestLabels { route, status: status.as_u16() };
        self.request_durations.get_or_create(&labels).observe(duration.as_secs_f64());
    }

    pub fn count_overloaded_items(&self) -> u64 {
        let label = ResultLabel(ItemResult::Rejected { reason: Rejection::Overloaded });
        self.item_counts.get(&[("result", label)]).map_or(0, |counter| counter.get())
    }

    pub fn record_submission(&self, response: &SubmitResponse, latency: Duration) {
        let have_same_label =
            |left: &_, right: &_| ResultLabel::new(left) == ResultLabel::new(right);
        for results in response.results.chunk_by(have_same_label) {
            let labels = [("result", ResultLabel::new(&results[0]))];
            self.item_counts.get_or_create(&labels).inc_by(results.len() as u64);
        }
        if response.receipt.is_some() {
            self.receipt_latencies.observe(latency.as_secs_f64());
        }
    }
}

/// Returns every metric in the OpenMetrics text format.
pub fn render_metrics(state: &ApiState) -> String {
    let mut readings = Registry::default();
    register_process_usage(&mut readings);
    register_status(readings.sub_registry_with_prefix("proofledger"), state);
    if let Some(expiry) = state.metrics.certificate.get().and_then(|it| it.get_expiry_time()) {
        readings.register(
            "proofledger_tls_certificate_expiry_timestamp_seconds",
            "Unix time at which the TLS certificate in use expires",
            ConstGauge::new(expiry.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()),
        );
    }
    let mut text = String::new();
    encode_registry(&mut text, &state.metrics.registry)
        .and_then(|()| encode(&mut text, &readings))
        .expect("a String accepts every write");
    text
}

fn register_status(registry: &mut Registry, state: &ApiState) {
    let NodeStatus { validator, consensus, ledger, certified_checkpoint_index, protocol, .. } =
        state.get_node_status();
    let upgrade_stake = protocol.as_ref().map_or(0, |status| status.supporting_stake.0);
    let upgrade = protocol.and_then(|status| status.scheduled_upgrade);
    let upgrade_period = upgrade.map_or(0, |upgrade| upgrade.first_period.into());
    let epoch = state.context.ledger.read().epoch().clone();
    let committee = epoch.roster();
    let peers = state.context.sequencing.get_peer_statuses();
    let connected = peers.iter().filter(|peer| peer.is_connected).map(|peer| peer.validator);
    let connected = connected.chain([validator]);
    let largest_stake = connected.clone().map(|each| committee.get_stake(each).0).max();
    let connected_stake = StakeTally::from_validators(committee, connected).stake();
    let equivocator_count = peers.iter().filter(|peer| peer.has_equivocated).count() as u64;
    let saturated = peers.iter().filter(|peer| peer.queue_delay >= Some(QueueDelay::SATURATED));
    let saturated_stake =
        StakeTally::from_validators(committee, saturated.map(|peer| peer.validator)).stake();
    let heartbeats = consensus.heartbeats;
    for (name, help, value) in [
        (
            "ready",
            "1 while /health/ready succeeds",
            (consensus.phase == NodePhase::Ready && consensus.backfill_checkpoint_count == 0)
                .into(),
        ),
        ("epoch", "Epoch of the ledger", epoch.index().0.into()),
        ("protocol_version", "Protocol version of that epoch", epoch.config().version.into()),
        ("round", "Highest round of an accepted block", consensus.round.0),
        ("commit_index", "Last ordered commit", consensus.commit_index.0),
        ("network_commit_index", "Target of a catch-up", consensus.network_commit_index.0),
        ("evaluated_commit_index", "Last evaluated commit", ledger.commit_index.0),
        ("checkpoint_index", "Last checkpoint", ledger.checkpoint_index.0),
        ("certified_checkpoint_index", "Last certified checkpoint", certified_checkpoint_index.0),
        ("settled_checkpoint_index", "Last settled checkpoint", ledger.settled_checkpoint_index.0),
        ("backfill_checkpoints", "Checkpoints to backfill", consensus.backfill_checkpoint_count),
        ("period", "Open period", ledger.period.into()),
        ("deadline_round", "Deadline of the open period", ledger.deadline_round.0),
        ("postponed_rounds", "Rounds by which deadlines have moved", ledger.postponed_rounds),
        ("closed_round", "Round through which deadlines have closed", ledger.closed_round.0),
        (
            "saturated_rounds",
            "Rounds by which pauses have moved challenges",
            ledger.saturated_rounds,
        ),
        ("paused", "1 while deadlines are paused", ledger.is_paused.into()),
        ("in_grace", "1 during the grace after a restart", ledger.grace_end_round.is_some().into()),
        ("heartbeat_sample_size", "Weight of a whole sample", heartbeats.sample_size.into()),
        ("heartbeat_weight", "Sampled weight with a recent heartbeat", heartbeats.weight.into()),
        (
            "expected_heartbeat_weight",
            "Sampled weight that has sent heartbeats and has not stopped",
            heartbeats.expected_weight.into(),
        ),
        ("heartbeat_outage", "1 while an outage requests a pause", heartbeats.is_outage.into()),
        ("owed_proofs", "Proofs owed in the open period", ledger.owed_count.into()),
        ("counted_proofs", "Proofs counted in the open period", ledger.proved_count.into()),
        ("connected_stake", "Stake of this validator and its connected peers", connected_stake.0),
        ("largest_connected_stake", "Largest stake of one of those", largest_stake.unwrap_or(0)),
        ("committee_stake", "Stake of all validators", committee.total_stake().0),
        ("upgrade_stake", "Stake that supports the next protocol version", upgrade_stake),
        ("upgrade_period", "First period of the scheduled version, or 0", upgrade_period),
        ("equivocating_validators", "Validators with two blocks in one round", equivocator_count),
        ("saturated_stake", "Stake that reports a queue delay of 0.3 s or more", saturated_stake.0),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    registry.register(
        "queue_delay_seconds",
        "Time that new evidence waits at this validator before it is sent",
        ConstGauge::new(consensus.queue_delay.to_duration().as_secs_f64()),
    );
    registry.register(
        "stall_delay_seconds",
        "Time by which a log sync or an evaluation is late, or 0 below 0.3 s",
        ConstGauge::new(consensus.stall_delay.to_duration().as_secs_f64()),
    );
    registry.register(
        "challenges",
        "Committed challenges",
        ConstCounter::new(ledger.challenge_count),
    );
    registry.register("slashes", "Executed slashes", ConstCounter::new(ledger.slash_count));
}

fn register_process_usage(registry: &mut Registry) {
    let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    registry.register(
        "process_cpu_seconds",
        "User and system CPU time",
        ConstCounter::new(cpu_time.as_secs_f64()),
    );
    if let Some(byte_count) = read_resident_bytes() {
        registry.register(
            "process_resident_memory_bytes",
            "Resident memory",
            ConstGauge::new(byte_count),
        );
    }
}

fn read_resident_bytes() -> Option<u64> {
    let page_counts = std::fs::read_to_string("/proc/self/statm").ok()?;
    let resident_page_count: u64 = page_counts.split(' ').nth(1)?.parse().ok()?;
    Some(resident_page_count * rustix::param::page_size() as u64)
}
