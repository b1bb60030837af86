//! Samples the metrics and the peer list of every validator.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use proofledger_types::ValidatorIndex;

use crate::monitor::{Monitor, create_staggered_timer};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// The counters restart from zero with the process.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ResourceSample {
    /// From the start of the load.
    pub seconds: f64,
    pub cpu_seconds: f64,
    pub sent_bytes: f64,
    pub written_bytes: f64,
    pub resident_bytes: f64,
    pub stored_bytes: f64,
}

#[derive(Clone, Default)]
pub(crate) struct Samples {
    /// By validator.
    pub resources: Vec<Vec<ResourceSample>>,
    /// Collected throughout the run, because a validator forgets them when it restarts.
    pub equivocators: BTreeSet<ValidatorIndex>,
}

/// Starts to sample until the runtime ends.
pub(crate) fn start_sampling(
    monitor: &Arc<Monitor>,
    load_start: Instant,
    samples: &Arc<Mutex<Samples>>,
) {
    let committee = monitor.client.chain().committee();
    samples.lock().resources = vec![Vec::new(); committee.size()];
    for validator in committee.iter_validators() {
        let gap = SAMPLE_INTERVAL / committee.size() as u32;
        let mut timer = create_staggered_timer(validator, committee.size(), gap);
        let (monitor, samples) = (monitor.clone(), samples.clone());
        tokio::spawn(async move {
            let client = monitor.client.with_validator(validator);
            loop {
                timer.tick().await;
                let (metrics, peers) = tokio::join!(client.get_metrics(), client.get_validators());
                let sample =
                    metrics.ok().and_then(|text| parse_sample(&text, load_start.elapsed()));
                let mut samples = samples.lock();
                samples.resources[validator.to_usize()].extend(sample);
                if monitor.faults.is_honest(validator) {
                    let accused = peers.iter().flatten().filter(|peer| peer.has_equivocated);
                    samples.equivocators.extend(accused.map(|peer| peer.validator));
                }
            }
        });
    }
}

fn parse_sample(metrics: &str, elapsed: Duration) -> Option<ResourceSample> {
    let find_value = |name: &str| {
        metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    };
    Some(ResourceSample {
        seconds: elapsed.as_secs_f64(),
        cpu_seconds: find_value("process_cpu_seconds_total")?,
        sent_bytes: find_value("proofledger_peer_sent_bytes_total")?,
        written_bytes: find_value("proofledger_disk_written_bytes_total")?,
        resident_bytes: find_value("process_resident_memory_bytes")?,
        stored_bytes: find_value("proofledger_disk_used_bytes")?,
    })
}
