//! Prometheus metrics.

use std::sync::{Arc, OnceLock};

use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::{MetricType, counter::Counter, gauge};
use prometheus_client::registry::Registry;

use crate::log_limit::LogLimit;

type Gauge = gauge::Gauge<u64, std::sync::atomic::AtomicU64>;

/// It has no sample until it is set. An alert on its increase would take an initial 0 for a value.
#[derive(Clone, Debug, Default)]
pub struct LazyGauge(Arc<OnceLock<Gauge>>);

impl LazyGauge {
    /// Returns the previous value, or 0.
    pub fn set(&self, value: u64) -> u64 {
        let gauge = self.0.get().cloned().unwrap_or_default();
        let previous = gauge.set(value);
        self.0.get_or_init(|| gauge);
        previous
    }
}

impl EncodeMetric for LazyGauge {
    fn encode(&self, encoder: MetricEncoder) -> std::fmt::Result {
        self.0.get().map_or(Ok(()), |gauge| gauge.encode(encoder))
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

macro_rules! define_metrics {
    ($($name:ident: $kind:ty = $help:literal,)*) => {
        /// Clones share their values.
        #[derive(Clone, Default)]
        pub struct Metrics {
            $(#[doc = $help] pub $name: $kind,)*
            state_log_limit: Arc<LogLimit>,
        }

        impl Metrics {
            pub fn build_registry(&self) -> Registry {
                let mut registry = Registry::with_prefix("proofledger_provider");
                $(registry.register(stringify!($name), $help, self.$name.clone());)*
                registry
            }
        }
    };
}

define_metrics! {
    period: Gauge = "The open period",
    owed_slots: Gauge = "Proofs owed in the open period",
    proved_slots: Gauge = "Proofs of the open period that a certificate shows as counted",
    open_challenges: Gauge = "Challenges without a counted response",
    collateral: Gauge = "Certified collateral",
    pending_deposit: Gauge = "Collateral that is added when the next period opens",
    debt: LazyGauge = "What slashes could not take; that much collateral covers no slot",
    deadline_earliest_seconds: Gauge = "The period's deadline cannot pass sooner than this",
    status_age_seconds: Gauge = "The age of the newest certified status",
    deadline_at_risk: Gauge = "1 while a deadline is at risk; the log names the cause",
    status_stale: Gauge = "1 while the gauges of the certified status are old or unset",
    chain_halted: Gauge = "1 while validators answer but certify no new checkpoint",
    failing_validators: Gauge = "Validators that the daemon avoids; the log names the causes",
    wrong_chain: Gauge = "1 while the validators run another chain than the genesis file's",
    unsupported_version: Gauge = "The scheduled or active protocol version that this release lacks, or 0",
    unsupported_version_period: Gauge = "The period that needs that version, or 0",
    challenges_at_risk: Gauge = "Open challenges with less than half of the response window left",
    collateral_low: Gauge = "1 while one missed period would exhaust the collateral or release a slot",
    slashes: Gauge = "The provider's slashes since genesis",
    slashed_amount: Gauge = "The collateral that those slashes took",
    recently_slashed: Gauge = "1 if there is a slash for the open period or one of the two before it",
    evicted_slots: LazyGauge = "Slots that the provider has lost by eviction",
    released_slots: Gauge = "Slots that were released for lack of collateral, and are offered again",
    pending_offers: Gauge = "Offered slots that are not accepted yet",
    offers_without_file: Gauge = "Pending offers whose file is not found, or has another size or digest",
    offers_without_collateral: Gauge = "Pending offers that the collateral does not cover",
    declined_offers: Gauge = "Pending offers that exceed --max-slots or --max-slots-per-file, or whose summary cannot be protected",
    accepted_offers: Gauge = "Accepted slots that are owed from the next period",
    unavailable_files: Gauge = "Owed files that are not found, damaged or unreadable",
    unprotected_summaries: Gauge = "Files of tuple slots whose summary one loss of a disk or directory would destroy",
    disk_workers: Gauge = "Worker processes, including those that were killed and cannot exit",
    queued_disk_tasks: Gauge = "Disk tasks that wait for a worker",
    stalled_disk_tasks: Gauge = "Workers that repeat a job after a timeout, or were killed and cannot exit",
    failed_probes: Gauge = "Paths whose last call timed out",
    tree_summaries: Gauge = "Files above 256 KiB that can be sampled without the state directory",
    longest_disk_call_seconds: Gauge = "The longest time for which the calls on one path have timed out",
    retrieval_connections: Gauge = "Connections that have sent an authorized request for a download",
    retrieval_bytes: Counter = "Bytes that the retrieval server has sent",
    retrieval_refusals: Counter = "Requests for downloads that were refused or failed",
    disk_timeouts: Counter = "Calls that timed out, each of which cost a worker",
    hashed_bytes: Counter = "Bytes of slot files that were read to build trees",
    state_errors: Counter = "Failed reads and writes in the state directory",
    confirmed_proofs: Counter = "Proofs that a certificate shows as counted",
    confirmed_responses: Counter = "Responses that a certificate shows as counted",
    missed_obligations: Counter = "Proofs and responses certified as missing",
    rejected_obligations: Counter = "Proofs and responses that validators refused",
    evidence_failures: Counter = "Attempts that found a slot file unreadable or damaged",
    receipts: Counter = "Verified receipts",
    certified_receipts: Counter = "Verified certified receipts",
    lost_receipts: Counter = "Receipts that could not be stored",
}

impl Metrics {
    /// Counts and logs a failure in the state directory. Proving continues without it.
    pub fn report_state_result(&self, result: anyhow::Result<()>) {
        let Err(error) = result else { return };
        self.state_errors.inc();
        let message = format!("{error:#}");
        if self.state_log_limit.admit_line(message.split(": ").next().unwrap_or_default()) {
            tracing::error!("{message}; check the disk of the state directory");
        }
    }
}

#[test]
fn gauges_of_past_losses_have_no_sample_until_they_are_known() {
    let metrics = Metrics::default();
    let list_samples = || {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &metrics.build_registry()).unwrap();
        let samples = text.lines().filter_map(|line| line.strip_prefix("proofledger_provider_"));
        let is_lazy = |line: &&str| line.starts_with("debt ") || line.starts_with("evicted_slots ");
        Vec::from_iter(samples.filter(is_lazy).map(String::from))
    };
    assert_eq!(list_samples(), [""; 0]);
    _ = (metrics.debt.set(0), metrics.evicted_slots.set(1));
    assert_eq!(list_samples(), ["debt 0", "evicted_slots 1"]);
}
