//! The metrics that the node adds to those of the API.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use proofledger_storage::Storage;

use crate::supervisor::Supervisor;

const DISK_USAGE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn build_registry(sent_bytes: Counter, storage: Arc<Storage>) -> Registry {
    let mut registry = Registry::default();
    registry.register("proofledger_peer_sent_bytes", "Bytes sent to validators", sent_bytes);
    registry.register_collector(Box::new(DiskMetrics(storage)));
    registry
}

/// Measures the data directory on its own thread, because a hung disk must not block the API's.
pub(crate) fn track_disk_usage(
    registry: &mut Registry,
    supervisor: &Supervisor,
    storage: Arc<Storage>,
) -> anyhow::Result<()> {
    let gauge: Gauge = Gauge::default();
    registry.register("proofledger_disk_used_bytes", "Size of the data directory", gauge.clone());
    let free: Gauge = Gauge::default();
    registry.register("proofledger_disk_free_bytes", "Free space of its volume", free.clone());
    supervisor.spawn_thread("disk-usage", move || {
        loop {
            if let Ok(byte_count) = storage.measure_used_bytes() {
                gauge.set(byte_count as i64);
            }
            if let Ok(byte_count) = storage.measure_free_bytes() {
                free.set(byte_count as i64);
            }
            std::thread::sleep(DISK_USAGE_INTERVAL);
        }
    })
}

struct DiskMetrics(Arc<Storage>);

impl fmt::Debug for DiskMetrics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DiskMetrics")
    }
}

impl Collector for DiskMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (name, help) = ("proofledger_disk_written_bytes", "Bytes written to disk.");
        let written = ConstCounter::new(self.0.get_written_bytes());
        written.encode(encoder.encode_descriptor(name, help, None, written.metric_type())?)
    }
}
