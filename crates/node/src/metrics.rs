//! The metrics that the node adds to those of the API.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use proofledger_storage::Storage;

pub(crate) fn build_registry(sent_bytes: Counter, storage: Arc<Storage>) -> Registry {
    let mut registry = Registry::default();
    registry.register("proofledger_peer_sent_bytes", "Bytes sent to validators", sent_bytes);
    registry.register_collector(Box::new(DiskMetrics(storage)));
    registry
}

struct DiskMetrics(Arc<Storage>);

impl fmt::Debug for DiskMetrics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DiskMetrics")
    }
}

impl Collector for DiskMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let mut encode_metric = |name, help, metric: &dyn EncodeMetric| {
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        };
        let written = ConstCounter::new(self.0.get_written_bytes());
        encode_metric("proofledger_disk_written_bytes", "Bytes written to disk.", &written)?;
        let used = ConstGauge::new(self.0.measure_used_bytes().map_err(|_| fmt::Error)?);
        encode_metric("proofledger_disk_used_bytes", "Size of the data directory.", &used)
    }
}
