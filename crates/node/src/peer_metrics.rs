//! The metrics of the connections to other validators.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use proofledger_types::ValidatorId;
use proofledger_validator::PeerUsage;

type PerPeer<Metric> = Family<[(&'static str, u16); 1], Metric>;

#[derive(Clone, Default)]
pub(crate) struct PeerMetrics {
    cpu_seconds: PerPeer<Counter<f64, AtomicU64>>,
    throttled_seconds: PerPeer<Counter<f64, AtomicU64>>,
    dropped_messages: PerPeer<Counter>,
    duplicate_key: PerPeer<Gauge>,
}

impl PeerMetrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        let Self { cpu_seconds, throttled_seconds, dropped_messages, duplicate_key } =
            metrics.clone();
        let registry = registry.sub_registry_with_prefix("proofledger_peer");
        registry.register("cpu_seconds", "Estimated CPU time charged to a peer", cpu_seconds);
        registry.register("throttled_seconds", "Time a peer was over budget", throttled_seconds);
        registry.register("dropped_messages", "Messages dropped by a full queue", dropped_messages);
        registry.register("duplicate_key", "Two processes use a validator's key", duplicate_key);
        metrics
    }

    pub fn update_peer(&self, peer: ValidatorId, usage: PeerUsage, has_duplicate_key: bool) {
        let labels = [("peer", peer.0)];
        for (family, time) in
            [(&self.cpu_seconds, usage.cpu_time), (&self.throttled_seconds, usage.throttled_time)]
        {
            family.get_or_create(&labels).inner().store(time.as_secs_f64().to_bits(), Relaxed);
        }
        self.dropped_messages.get_or_create(&labels).inner().store(usage.dropped_count, Relaxed);
        self.duplicate_key.get_or_create(&labels).set(has_duplicate_key.into());
    }
}
