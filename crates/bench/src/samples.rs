//! Samples the metrics, the peer list and the new checkpoints of every validator.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use proofledger_types::api::{CertificateTiming, CheckpointInfo};
use proofledger_types::{Certificate, CheckpointIndex, Digest, Period, Round, ValidatorId, encode};

use crate::history::get_or_extend;
use crate::monitor::{Monitor, create_staggered_timer};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the cost of sampling a large committee.
const MIN_SAMPLE_GAP: Duration = Duration::from_millis(25);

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
    pub connection_count: u64,
}

/// The proofs of the open period, after the commit at `commit_round`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ProofCount {
    pub commit_round: Round,
    pub owed_count: u32,
    pub unproved_count: u32,
}

/// What is collected throughout the run, because a validator can forget it in a crash.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Samples {
    /// By validator.
    pub resources: Vec<Vec<ResourceSample>>,
    /// Validators of which an honest validator held two blocks for one round.
    pub equivocators: BTreeSet<ValidatorId>,
    /// Each distinct certificate that an honest validator served, by the digest of its encoding.
    pub certificates: BTreeMap<Digest, Certificate>,
    pub timings: BTreeMap<CheckpointIndex, BTreeMap<ValidatorId, CertificateTiming>>,
    /// The first sample of each distinct count, in ascending order of round.
    pub proof_counts: BTreeMap<Period, Vec<ProofCount>>,
}

pub(crate) type SharedSamples = Arc<Mutex<Samples>>;

impl Samples {
    pub fn add_checkpoints(&mut self, validator: ValidatorId, infos: Vec<CheckpointInfo>) {
        for CheckpointInfo { checkpoint, certificate, timing } in infos {
            if let Some(certificate) = certificate {
                self.certificates.insert(Digest::hash_bytes(&encode(&certificate)), certificate);
            }
            if let Some(timing) = timing {
                self.timings
                    .entry(checkpoint.index)
                    .or_default()
                    .entry(validator)
                    .or_insert(timing);
            }
        }
    }
}

/// Samples `validator` until the runtime ends.
pub(crate) async fn sample_validator(
    monitor: Arc<Monitor>,
    validator: ValidatorId,
    load_start: Instant,
    samples: SharedSamples,
) {
    let validator_count = monitor.client.chain().latest_epoch().roster().size();
    let gap = (SAMPLE_INTERVAL / validator_count as u32).max(MIN_SAMPLE_GAP);
    let mut timer = create_staggered_timer(validator, validator_count, gap);
    let (client, mut next_index) = (monitor.client.with_validator(validator), 1);
    loop {
        timer.tick().await;
        let pager = client.list_checkpoints().with_cursor(next_index);
        let (metrics, peers, page) =
            tokio::join!(client.get_metrics(), client.get_validators(), pager.fetch_page());
        let sample = metrics.ok().and_then(|text| parse_sample(&text, load_start.elapsed()));
        let mut samples = samples.lock();
        get_or_extend(&mut samples.resources, validator.to_usize()).extend(sample);
        let infos = page.map(|page| page.items).unwrap_or_default();
        next_index = infos.last().map_or(next_index, |info| info.checkpoint.index.0 + 1);
        if monitor.faults.is_honest(validator) {
            let accused = peers.iter().flatten().filter(|peer| peer.has_equivocated);
            samples.equivocators.extend(accused.map(|peer| peer.validator));
            samples.add_checkpoints(validator, infos);
        }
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
        connection_count: find_value("proofledger_connections")? as u64,
    })
}
