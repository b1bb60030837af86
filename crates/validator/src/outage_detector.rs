//! Decides whether providers are cut off through no fault of their own (journal/outage-evidence.md).
//!
//! Silence alone proves nothing, because a cheater is silent too. There is an outage if a provider is
//! cut off and somebody whom it does not control sees the same fault: this validator, the other
//! validators, or most other providers.
//!
//! Everything expires by rounds, as deadlines do. So slow rounds cause no pause by themselves.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_ledger::HeartbeatSamples;
use proofledger_types::api::{HEARTBEAT_TIMEOUT_ROUNDS, HeartbeatStatus};
use proofledger_types::{ProtocolConfig, ProviderId, Round};
use tracing::{info, warn};

/// The least rounds between two writes of the history, which a provider can change at will.
const SAVE_INTERVAL_ROUNDS: u64 = 10;

/// The rounds after its start in which a validator without a history takes over an outage. The
/// others detect one that began before that start within two timeouts.
const ADOPTION_ROUNDS: u64 = 3 * HEARTBEAT_TIMEOUT_ROUNDS;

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
    probe_scope: ProbeScope,
    probe_success_round: Option<Round>,
    has_last_probe_failed: bool,
    refusal_round: Option<Round>,
    /// That of the first own block since the start.
    start_round: Option<Round>,
    /// The start has restored a provider.
    has_history: bool,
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
            probe_scope: history.probe_scope,
            has_history: !history.providers.is_empty(),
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

    /// Returns whether the validator has just joined or lost its disk, so that in `round` it may miss
    /// nobody only because the outage began before its start.
    pub fn lacks_history(&self, round: Round) -> bool {
        let start_round = self.start_round.unwrap_or(round);
        // At genesis, nobody knows more.
        !self.has_history
            && start_round > HEARTBEAT_TIMEOUT_ROUNDS
            && round <= start_round + ADOPTION_ROUNDS
    }

    /// Takes the word of other validators for an outage, and continues as after a restart in it: each
    /// sampled provider that has not been heard was running.
    pub fn adopt_outage(&mut self, is_witnessed: bool) {
        for &provider in self.samples.current.iter().chain(&self.samples.previous) {
            let assumed = LastHeartbeat { round: None, is_stopping: false };
            self.heartbeats.entry(provider).or_insert(assumed);
        }
        if is_witnessed {
            self.probe_scope = ProbeScope::AllProviders;
        }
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
        let is_limited =
            !config.has_witnessed_outages || self.probe_scope == ProbeScope::UnknownProviders;
        if is_limited && self.has_last_probe_failed && is_expired(self.probe_success_round) {
            self.probe_scope = ProbeScope::NoProvider;
        }
    }

    /// Returns whether probes fail in `round`, while a provider that they speak for is silent.
    fn has_probe_evidence(&self, round: Round) -> bool {
        let sample_size = self.samples.current.len() as u32;
        // A stopped provider may have started again, so it is not known to be unaffected.
        let unaffected_weight = match self.probe_scope {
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
        let index = usize::from(2 * known_weights[0] <= known_weights[1]);
        let lost_weight =
            self.sum_weights(|it| !it.is_stopping && !is_recent(it.round, round))[index];
        let running_weight = self.sum_weights(|it| !it.is_stopping)[index];
        // Stopped providers witness nothing, but a small one must not become a majority beside them.
        (2 * lost_weight > running_weight && 4 * lost_weight > known_weights[index])
            .then_some("most sampled providers have become silent")
    }

    /// Updates the status for the own block of `round`.
    pub fn observe_round(&mut self, config: &ProtocolConfig, round: Round) {
        self.expire_silence(config, round);
        let weight = self.find_max_weight(|it| it.is_served(round));
        let expected_weight = self.find_max_weight(|it| !it.is_stopping);
        let evidence = self.find_evidence(round);
        // Providers can cause the other evidence, and a firewall causes probes that never succeed.
        self.is_witnessed = config.has_witnessed_outages
            && evidence.is_some()
            && self.probe_scope == ProbeScope::AllProviders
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
        let history = OutageHistory { providers, probe_scope: self.probe_scope };
        (history != self.saved_history).then(|| {
            self.next_save_round = round + SAVE_INTERVAL_ROUNDS;
            self.saved_history = history.clone();
            history
        })
    }
}

#[cfg(test)]
mod tests;
