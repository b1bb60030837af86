//! Detects from missing heartbeats that this validator, or the network, serves too few providers.
//!
//! Heartbeats expire by rounds, as deadlines do. So slow rounds cause no pause by themselves.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofledger_ledger::HeartbeatSamples;
use proofledger_types::api::{HEARTBEAT_TIMEOUT_ROUNDS, HeartbeatStatus};
use proofledger_types::{ProtocolConfig, ProviderId, Round};
use tracing::{info, warn};

/// The least rounds between two writes of the expected weight, which a provider can change at will.
const SAVE_INTERVAL_ROUNDS: u64 = 10;

#[derive(Clone, Copy, PartialEq)]
enum LastHeartbeat {
    Received(Round),
    /// The provider has shut down on purpose.
    Stopping,
}

#[derive(Default)]
pub(crate) struct OutageDetector {
    samples: Arc<HeartbeatSamples>,
    /// Only of the members of `samples`.
    heartbeats: BTreeMap<ProviderId, LastHeartbeat>,
    /// The greatest weight that has had recent heartbeats or has stopped, at one time.
    peak_weight: u32,
    status: HeartbeatStatus,
    /// The first round of the current outage.
    outage_round: Option<Round>,
    saved_weight: u32,
    next_save_round: Round,
}

impl OutageDetector {
    /// After a start, the providers with the saved `expected_weight` are silent until they return.
    pub fn new(expected_weight: u32) -> Self {
        Self { peak_weight: expected_weight, saved_weight: expected_weight, ..Self::default() }
    }

    pub fn status(&self) -> HeartbeatStatus {
        self.status
    }

    pub fn set_samples(&mut self, samples: &Arc<HeartbeatSamples>) {
        if !Arc::ptr_eq(&self.samples, samples) {
            self.heartbeats.retain(|&provider, _| samples.contains(provider));
            self.samples = samples.clone();
            // Providers that have left the samples are not silent.
            if self.status.sample_size > 0 && !self.status.is_outage {
                self.peak_weight = self.peak_weight.min(self.sum_weight(|_| true));
            }
        }
    }

    pub fn record_heartbeat(&mut self, round: Round, provider: ProviderId, is_stopping: bool) {
        if self.samples.contains(provider) {
            let heartbeat =
                if is_stopping { LastHeartbeat::Stopping } else { LastHeartbeat::Received(round) };
            self.heartbeats.insert(provider, heartbeat);
        }
    }

    /// Returns the greater weight, over both samples, of the members whose heartbeat `is_counted`.
    fn sum_weight(&self, is_counted: impl Fn(LastHeartbeat) -> bool) -> u32 {
        let sum_sample = |sample: &[ProviderId]| {
            let heartbeats = sample.iter().filter_map(|provider| self.heartbeats.get(provider));
            heartbeats.filter(|&&heartbeat| is_counted(heartbeat)).count() as u32
        };
        sum_sample(&self.samples.current).max(sum_sample(&self.samples.previous))
    }

    /// Updates the status for the own block of `round`.
    ///
    /// There is an outage if less than half of the sample has recent heartbeats, and more than a
    /// quarter of it has become silent without stopping. If no heartbeat is recent, any silent weight suffices.
    pub fn observe_round(&mut self, config: &ProtocolConfig, round: Round) {
        let is_recent = |heartbeat| matches!(heartbeat, LastHeartbeat::Received(last) if round <= last + HEARTBEAT_TIMEOUT_ROUNDS);
        let (sample_size, weight) = (self.samples.current.len() as u32, self.sum_weight(is_recent));
        let explained_weight = self
            .sum_weight(|heartbeat| is_recent(heartbeat) || heartbeat == LastHeartbeat::Stopping);
        // By then the outage has used up the limit of the first deadline that it can endanger.
        let max_rounds = 2 * config.parameters.period_rounds + config.max_pause_rounds;
        if self.outage_round.is_some_and(|first| round >= first + max_rounds) {
            self.peak_weight = 0;
        }
        self.peak_weight = self.peak_weight.min(sample_size).max(explained_weight);
        let silent_weight = self.peak_weight - explained_weight;
        let min_silent_weight = if weight == 0 { 1 } else { sample_size / 4 + 1 };
        let is_outage = 2 * weight < sample_size && silent_weight >= min_silent_weight;
        let expected_weight = weight + silent_weight;
        match (self.status.is_outage, is_outage) {
            (false, true) => warn!(
                weight,
                expected_weight, "requesting a pause, because sampled providers send no heartbeats"
            ),
            (true, false) => info!(weight, "no longer requesting a pause for missing heartbeats"),
            _ => {}
        }
        self.outage_round = is_outage.then(|| self.outage_round.unwrap_or(round));
        self.status = HeartbeatStatus { sample_size, weight, expected_weight, is_outage };
    }

    /// Returns the weight to expect after a restart, if it must be saved with the own block of `round`.
    /// It includes stopped providers, because they may start again while the API is unreachable.
    pub fn take_unsaved_weight(&mut self, round: Round) -> Option<u32> {
        let weight = self.peak_weight;
        (weight != self.saved_weight && round >= self.next_save_round).then(|| {
            (self.saved_weight, self.next_save_round) = (weight, round + SAVE_INTERVAL_ROUNDS);
            weight
        })
    }
}

#[cfg(test)]
mod tests;
