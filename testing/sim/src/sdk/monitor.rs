//! The SDK's background tasks: pings, synchronizations of its clock and probes of failing validators.

use std::collections::BTreeMap;
use std::time::Duration;

use proofledger_client::policy::ClockSync;
use proofledger_types::ValidatorId;
use proofledger_types::api::{ItemResult, Rejection};

use super::{ApiRequest, ApiResponse, Call, Purpose, SdkClient};

/// The SDK's shortest delay, which lets a censor return soonest.
const PROBE_DELAY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Monitor {
    has_pinged: bool,
    next_sync_at: Duration,
    sync: ClockSync,
    probe_times: BTreeMap<ValidatorId, Duration>,
}

impl SdkClient {
    pub(super) fn monitor_validators(&mut self) {
        let (now, validators) = (self.now, self.view.committee().iter_validators());
        if !std::mem::replace(&mut self.monitor.has_pinged, true) {
            for validator in validators {
                self.start_call(validator, Purpose::Ping, ApiRequest::Load);
            }
        }
        if self.monitor.sync.needs_round(&self.view) && now >= self.monitor.next_sync_at {
            let (targets, pause) = self.monitor.sync.start_round(&self.view);
            self.monitor.next_sync_at = now + pause;
            for validator in targets {
                self.start_call(validator, Purpose::Sync, ApiRequest::LatestCertificate);
            }
        }
        let due_probes = self.monitor.probe_times.extract_if(.., |_, time| *time <= now);
        for (validator, _) in Vec::from_iter(due_probes) {
            self.start_call(validator, Purpose::Probe, ApiRequest::Readiness);
        }
    }

    /// Records what `response` shows about its validator and about the chain.
    pub(super) fn record_health(&mut self, call: &Call, response: &ApiResponse) {
        let (&Call { validator, sent_at, ref purpose }, now) = (call, self.now);
        match response {
            ApiResponse::Results(answer) => {
                let not_ready = ItemResult::Rejected { reason: Rejection::NotReady };
                if answer.response.results.contains(&not_ready) {
                    self.set_failing(validator, true);
                }
            }
            ApiResponse::Load(_) => {
                if let Purpose::Ping = purpose {
                    self.view.record_ping(validator, now - sent_at);
                }
            }
            ApiResponse::CertifiedStatus(answer) => {
                self.view.observe_checkpoint(now, &answer.checkpoint);
                if let Purpose::Sync = purpose
                    && let Some(started_at) =
                        self.monitor.sync.record_answer(&self.view, validator, sent_at)
                {
                    self.view.clock.complete_sync(started_at);
                }
            }
            ApiResponse::Ready => {
                self.view.record_ping(validator, now - sent_at);
                self.set_failing(validator, false);
            }
            ApiResponse::HeartbeatAccepted => {}
            ApiResponse::Failure if matches!(purpose, Purpose::Heartbeat) => {}
            ApiResponse::Failure => {
                if let Purpose::Probe = purpose {
                    self.monitor.probe_times.insert(validator, now + PROBE_DELAY);
                }
                self.set_failing(validator, true);
            }
        }
    }

    pub(super) fn set_failing(&mut self, validator: ValidatorId, is_failing: bool) {
        if self.view.set_failing(validator, is_failing) && is_failing {
            self.monitor.probe_times.insert(validator, self.now + PROBE_DELAY);
            self.providers.iter_mut().for_each(|provider| provider.timeout_at = self.now);
        }
    }
}
