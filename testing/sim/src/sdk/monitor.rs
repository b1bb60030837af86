//! The SDK's background tasks: surveys, health checks and probes of failing validators.

use std::collections::BTreeMap;
use std::time::Duration;

use proofledger_client::policy::Health;
use proofledger_types::ValidatorIndex;
use proofledger_types::api::{ItemResult, Rejection};

use super::{ApiRequest, ApiResponse, Call, NOT_READY, Purpose, SdkClient};

const MONITOR_INTERVAL: Duration = Duration::from_millis(100);
/// The SDK's shortest delay, which lets a censor return soonest.
const PROBE_DELAY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Monitor {
    healths: Vec<Health>,
    next_check_at: Duration,
    next_survey_at: Duration,
    /// The validators that have answered each incomplete survey, by its start time.
    surveys: BTreeMap<Duration, Vec<ValidatorIndex>>,
    probe_times: BTreeMap<ValidatorIndex, Duration>,
}

impl Monitor {
    pub fn new(validator_count: usize) -> Self {
        Self { healths: vec![Health::default(); validator_count], ..Self::default() }
    }
}

impl SdkClient {
    pub(super) fn monitor_validators(&mut self) {
        let now = self.now;
        if now >= self.monitor.next_check_at {
            self.monitor.next_check_at = now + MONITOR_INTERVAL;
            self.budget.deposit_time(MONITOR_INTERVAL);
            for outlier in self.view.update_health(now, &self.monitor.healths) {
                self.set_failing(outlier, true);
            }
        }
        if self.load.is_budget_exhausted {
            self.budget.withdraw_sends(usize::MAX, true);
        }
        if self.view.clock.is_survey_needed && now >= self.monitor.next_survey_at {
            self.monitor.next_survey_at = now + self.view.timing.max_lag / 2;
            self.monitor.surveys.insert(now, Vec::new());
            for validator in self.view.chain.genesis_epoch().committee().iter_validators() {
                self.start_call(validator, Purpose::Survey, ApiRequest::CertifiedStatus);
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
        let health = &mut self.monitor.healths[validator.to_usize()];
        match response {
            ApiResponse::Results(results) => {
                let receipt_count =
                    results.iter().filter(|&&result| result == ItemResult::Receipted).count();
                health.record_response(now, sent_at, receipt_count > 0);
                self.budget.deposit_results(receipt_count);
                if results.contains(&ItemResult::Rejected { reason: Rejection::Overloaded }) {
                    health.record_overload(now);
                }
                if results.contains(&NOT_READY) {
                    self.set_failing(validator, true);
                }
            }
            ApiResponse::CertifiedStatus(answer) => {
                self.view.observe_checkpoint(now, &answer.checkpoint);
                if let Purpose::Survey = purpose
                    && let Some(responders) = self.monitor.surveys.get_mut(&sent_at)
                {
                    responders.push(validator);
                    if self.view.exceeds_one_third(responders.iter().copied()) {
                        self.monitor.surveys.remove(&sent_at);
                        self.view.clock.complete_survey(sent_at);
                    }
                }
            }
            ApiResponse::Ready => {
                health.latency = None;
                self.set_failing(validator, false);
            }
            ApiResponse::Failure => {
                match purpose {
                    Purpose::Submit(..) => health.record_response(now, sent_at, false),
                    Purpose::Probe => {
                        _ = self.monitor.probe_times.insert(validator, now + PROBE_DELAY)
                    }
                    Purpose::Status(_) | Purpose::Survey => {}
                }
                self.set_failing(validator, true);
            }
        }
    }

    fn set_failing(&mut self, validator: ValidatorIndex, is_failing: bool) {
        if self.view.set_failing(validator, is_failing) && is_failing {
            self.monitor.probe_times.insert(validator, self.now + PROBE_DELAY);
            self.providers.iter_mut().for_each(|provider| provider.timeout_at = self.now);
        }
    }
}
