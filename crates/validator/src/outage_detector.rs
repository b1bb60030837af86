//! Decides whether providers are cut off through no fault of their own (journal/outage-evidence.md).
//!
//! Silence alone proves nothing, because a cheater is silent too. There is an outage if a provider is
//! cut off and somebody whom it does not control sees the same fault: this validator, the other
//! validators, or most other providers.
//!
//! Everything expires by rounds, as deadlines do. So slow rounds cause no pause by themselves.

mod coverage;

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_ledger::HeartbeatSamples;
use proofledger_types::api::{HEARTBEAT_TIMEOUT_ROUNDS, HeartbeatStatus};
use proofledger_types::{ProtocolConfig, ProviderId, Round};
use tracing::{info, warn};

pub use self::coverage::Coverage;
pub(crate) use self::coverage::{ChainPause, DISCOVERY_ROUNDS};

/// The least rounds between two writes of the history, which a provider can change at will.
const SAVE_INTERVAL_ROUNDS: u64 = 10;

/// What the host has seen of new connections to the validators' APIs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ApiObservation {
    /// As a new client, the host has reached the API of an honest validator.
    ProbeSucceeded,
    ProbeFailed,
    /// This validator has refused a provider's TLS handshake for lack of capacity.
    ProviderRefused,
}

/// Which silent providers a failed probe speaks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum ProbeScope {
    /// No probe has succeeded yet. A provider that got in nevertheless is not behind that fault.
    #[default]
    UnknownProviders,
    AllProviders,
    /// Probes have failed for so long that this is the network's configuration.
    NoProvider,
}

/// What the detector keeps across a restart.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct OutageHistory {
    /// The sampled providers that have sent heartbeats, each with `is_stopping` of the last one.
    pub providers: BTreeMap<ProviderId, bool>,
    pub probe_scope: ProbeScope,
    /// It is stored in a second record, which release 0.5.0 lacks.
    #[borsh(skip)]
    pub coverage: Coverage,
}

#[derive(Clone, Copy)]
struct LastHeartbeat {
    /// `None` if it preceded the start.
    round: Option<Round>,
    is_stopping: bool,
}

impl LastHeartbeat {
    fn is_served(&self, round: Round) -> bool {
        !self.is_stopping && is_recent(self.round, round)
    }
}

#[derive(Default)]
pub(crate) struct OutageDetector {
    samples: Arc<HeartbeatSamples>,
    /// Only of the members of `samples`.
    heartbeats: BTreeMap<ProviderId, LastHeartbeat>,
    coverage: Coverage,
    /// The first round since which `coverage` has not been complete.
    discovery_round: Option<Round>,
    probe_scope: ProbeScope,
    probe_success_round: Option<Round>,
    has_last_probe_failed: bool,
    refusal_round: Option<Round>,
    /// That of the first own block since the start.
    start_round: Option<Round>,
    status: HeartbeatStatus,
    /// Whether the outage in `status` is witnessed, so that its pause has no limit.
    is_witnessed: bool,
    /// That of the last own block that reported a witnessed outage.
    witnessed_round: Round,
    saved_history: OutageHistory,
    next_save_round: Round,
}

fn is_recent(event_round: Option<Round>, round: Round) -> bool {
    event_round.is_some_and(|event_round| round <= event_round + HEARTBEAT_TIMEOUT_ROUNDS)
}

impl OutageDetector {
    /// After a start, the providers that were running are silent until they return.
    pub fn new(history: OutageHistory) -> Self {
        let restore = |(&id, &is_stopping)| (id, LastHeartbeat { round: None, is_stopping });
        Self {
            heartbeats: history.providers.iter().map(restore).collect(),
            coverage: history.coverage,
            probe_scope: history.probe_scope,
            saved_history: history,
            ..Self::default()
        }
    }

    pub fn status(&self) -> HeartbeatStatus {
        self.status
    }

    pub fn is_witnessed(&self) -> bool {
        self.is_witnessed
    }

    pub fn set_samples(&mut self, samples: &Arc<HeartbeatSamples>) {
        if !Arc::ptr_eq(&self.samples, samples) {
            self.heartbeats.retain(|&provider, _| samples.contains(provider));
            self.samples = samples.clone();
        }
    }

    pub fn record_heartbeat(&mut self, round: Round, provider: ProviderId, is_stopping: bool) {
        if self.samples.contains(provider) {
            self.heartbeats.insert(provider, LastHeartbeat { round: Some(round), is_stopping });
        }
    }

    pub fn record_observation(&mut self, round: Round, observation: ApiObservation) {
        match observation {
            ApiObservation::ProbeSucceeded => {
                (self.probe_success_round, self.has_last_probe_failed) = (Some(round), false);
                self.probe_scope = ProbeScope::AllProviders;
            }
            ApiObservation::ProbeFailed => self.has_last_probe_failed = true,
            ApiObservation::ProviderRefused => self.refusal_round = Some(round),
        }
    }

    /// Returns the weight in each sample of the members whose last heartbeat `is_counted`.
    fn sum_weights(&self, is_counted: impl Fn(&LastHeartbeat) -> bool) -> [u32; 2] {
        [&self.samples.current, &self.samples.previous].map(|sample| {
            let heartbeats = sample.iter().filter_map(|provider| self.heartbeats.get(provider));
            heartbeats.filter(|heartbeat| is_counted(heartbeat)).count() as u32
        })
    }

    /// Returns the greater of those weights, because new members take time to learn that they are sampled.
    fn find_max_weight(&self, is_counted: impl Fn(&LastHeartbeat) -> bool) -> u32 {
        let [current, previous] = self.sum_weights(is_counted);
        current.max(previous)
    }

    /// Forgets the silence that has used up the limit of the first deadline that it can endanger.
    /// A witnessed outage uses none of it.
    fn expire_silence(&mut self, config: &ProtocolConfig, round: Round) {
        let start_round = *self.start_round.get_or_insert(round);
        let max_rounds = 2 * config.parameters.period_rounds + config.max_pause_rounds;
        let witnessed_round = self.witnessed_round;
        let is_expired = |since: Option<Round>| {
            round >= since.unwrap_or(start_round).max(witnessed_round) + max_rounds
        };
        self.heartbeats.retain(|_, heartbeat| !is_expired(heartbeat.round));
        if self.coverage.is_inherited() && is_expired(self.discovery_round) {
            self.coverage = Coverage::Complete(round);
        }
        let is_limited =
            !config.has_witnessed_outages || self.probe_scope == ProbeScope::UnknownProviders;
        if is_limited && self.has_last_probe_failed && is_expired(self.probe_success_round) {
            self.probe_scope = ProbeScope::NoProvider;
        }
    }

    /// In an inherited outage, the other validators can attest that probes used to succeed.
    fn get_probe_scope(&self) -> ProbeScope {
        match self.coverage {
            Coverage::Inherited { is_witnessed: true } => ProbeScope::AllProviders,
            _ => self.probe_scope,
        }
    }

    /// Returns whether probes fail in `round`, while a provider that they speak for is silent.
    fn has_probe_evidence(&self, round: Round) -> bool {
        let sample_size = self.samples.current.len() as u32;
        // A stopped provider may have started again, so it is not known to be unaffected.
        let unaffected_weight = match self.get_probe_scope() {
            ProbeScope::UnknownProviders => self.find_max_weight(|_| true),
            ProbeScope::AllProviders => {
                let [current, previous] = self.sum_weights(|it| it.is_served(round));
                current.min(
                    sample_size - (self.samples.previous.len() as u32 - previous).min(sample_size),
                )
            }
            ProbeScope::NoProvider => sample_size,
        };
        // After a maintenance, only a heartbeat tells a firewall between validators from an outage.
        let is_awaiting_first_heartbeat =
            self.heartbeats.values().map(|it| it.round).max() == Some(None);
        self.has_last_probe_failed
            && !is_recent(self.probe_success_round.or(self.start_round), round)
            && (unaffected_weight < sample_size || is_awaiting_first_heartbeat)
    }

    /// Returns the evidence of an outage in `round`.
    fn find_evidence(&self, round: Round) -> Option<&'static str> {
        let sample_size = self.samples.current.len() as u32;
        if sample_size == 0 {
            return None;
        }
        if is_recent(self.refusal_round, round) {
            return Some("this validator lacks the capacity for providers' TLS handshakes");
        }
        if self.has_probe_evidence(round) {
            return Some("sampled providers are silent, and the validators' APIs are unreachable");
        }
        // New members take time to be heard, and those that are cut off never are. Until most have been, the
        // previous sample stands for the market.
        let known_weights = self.sum_weights(|_| true);
        let lost_weights = self.sum_weights(|it| !it.is_stopping && !is_recent(it.round, round));
        let running_weights = self.sum_weights(|it| !it.is_stopping);
        // Stopped providers witness nothing, but a small one must not become a majority beside them.
        let is_majority_lost = |index: usize, unheard_weight: u32| {
            let [known, lost, running] =
                [known_weights, lost_weights, running_weights].map(|it| it[index] + unheard_weight);
            2 * lost > running && 4 * lost > known
        };
        if is_majority_lost(usize::from(2 * known_weights[0] <= known_weights[1]), 0) {
            return Some("most sampled providers have become silent");
        }
        (self.coverage.is_inherited() && is_majority_lost(0, sample_size - known_weights[0]))
            .then_some("other validators reported an outage, and most sampled providers are silent")
    }

    /// Updates the status for the own block of `round`.
    pub fn observe_round(&mut self, config: &ProtocolConfig, round: Round, pause: ChainPause) {
        self.coverage = self.coverage.advance_to(config, round, pause, &mut self.discovery_round);
        self.expire_silence(config, round);
        let weight = self.find_max_weight(|it| it.is_served(round));
        let expected_weight = self.find_max_weight(|it| !it.is_stopping);
        let evidence = self.find_evidence(round);
        // Providers can cause the other evidence, and a firewall causes probes that never succeed.
        self.is_witnessed = config.has_witnessed_outages
            && evidence.is_some()
            && self.get_probe_scope() == ProbeScope::AllProviders
            && self.has_probe_evidence(round);
        if self.is_witnessed {
            self.witnessed_round = round;
        }
        match (self.status.is_outage, evidence) {
            (false, Some(cause)) => warn!(weight, expected_weight, "requesting a pause: {cause}"),
            (true, None) => info!(weight, "no longer requesting a pause for an outage"),
            _ => {}
        }
        let (sample_size, is_outage) = (self.samples.current.len() as u32, evidence.is_some());
        self.status = HeartbeatStatus { sample_size, weight, expected_weight, is_outage };
    }

    /// Returns the history, if it must be saved with the own block of `round`.
    pub fn take_unsaved_history(&mut self, round: Round) -> Option<OutageHistory> {
        if round < self.next_save_round {
            return None;
        }
        let providers = self.heartbeats.iter().map(|(&id, it)| (id, it.is_stopping)).collect();
        let history =
            OutageHistory { providers, probe_scope: self.probe_scope, coverage: self.coverage };
        (history != self.saved_history).then(|| {
            self.next_save_round = round + SAVE_INTERVAL_ROUNDS;
            self.saved_history = history.clone();
            history
        })
    }
}

#[cfg(test)]
mod tests;
