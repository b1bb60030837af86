//! Marks validators as failing, and probes them until they work again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use proofledger_types::ValidatorIndex;
use proofledger_types::api::{NodePhase, NodeStatus};
use tokio::time::sleep;

use crate::ClientError;
use crate::client::Shared;
use crate::policy::Health;

const MONITOR_INTERVAL: Duration = Duration::from_millis(100);
/// A timer that fires later than this shows that the process is short of CPU.
const MAX_TIMER_LAG: Duration = Duration::from_millis(200);
const STARVATION_HOLD: Duration = Duration::from_secs(2);
/// A client with this many submissions per validator and monitor interval is a bulk sender.
const BULK_SUBMISSION_COUNT: u64 = 100;
const MIN_PROBE_DELAY: Duration = Duration::from_millis(200);
const MAX_PROBE_DELAY: Duration = Duration::from_secs(10);

/// The past probes and audits of one validator.
#[derive(Debug, Default)]
pub(crate) struct CheckHistory {
    /// Doubles each time that the validator passes a probe and soon fails again.
    probe_delay: Duration,
    recovered_at: Duration,
    /// It has delayed requests that wait for a commit, so its status alone cannot clear it.
    needs_trial: bool,
    /// When one of its challenge identifiers was last audited. `None` until an audit succeeds.
    pub audited_at: Option<Duration>,
}

impl CheckHistory {
    /// Returns false once per `interval`, so that concurrent calls do not all start an audit.
    pub fn skip_audit(&mut self, now: Duration, interval: Duration) -> bool {
        let Some(audited_at) = &mut self.audited_at else { return false };
        let is_recent = now.saturating_sub(*audited_at) < interval;
        if !is_recent {
            *audited_at = now;
        }
        is_recent
    }
}

impl Shared {
    /// Refills the hedge budget, detects congestion and finds silent validators.
    pub async fn monitor_validators(self: Arc<Self>) {
        let (mut starved_until, mut submission_count) = (Duration::ZERO, 0);
        loop {
            let due_at = self.get_time() + MONITOR_INTERVAL;
            sleep(MONITOR_INTERVAL).await;
            self.budget.deposit_time(MONITOR_INTERVAL);
            let now = self.get_time();
            let is_timer_late = now > due_at + MAX_TIMER_LAG;
            if is_timer_late {
                starved_until = now + STARVATION_HOLD;
            }
            let previous_count =
                std::mem::replace(&mut submission_count, self.submission_count.load(Relaxed));
            let mean_count = (submission_count - previous_count) / self.links.len() as u64;
            let outliers = self.update_view(|view| {
                view.is_bulk_sender = mean_count >= BULK_SUBMISSION_COUNT;
                view.session_count = self.session_count.load(Relaxed);
                let healths = self.links.iter().map(|link| link.health.lock());
                let outliers = view.update_health(now, healths);
                view.is_congested |= now < starved_until;
                outliers
            });
            // After a late timer, answers may have arrived that are not yet read.
            for validator in outliers.into_iter().filter(|_| !is_timer_late) {
                self.mark_failing(validator, &"silent or slow");
            }
            let healths = self.links.iter().map(|link| link.commit_health.lock());
            let outliers = self.view.load().find_commit_outliers(now, healths);
            for validator in outliers.into_iter().filter(|_| !is_timer_late) {
                self.get_link(validator).checks.lock().needs_trial = true;
                self.mark_failing(validator, &"its submissions are not committed");
            }
        }
    }

    pub fn record_error(self: &Arc<Self>, validator: ValidatorIndex, error: &ClientError) {
        if error.is_validator_failure() {
            self.mark_failing(validator, error);
        }
    }

    /// Makes `validator` the last choice of every call and session until a probe succeeds.
    pub fn mark_failing(
        self: &Arc<Self>,
        validator: ValidatorIndex,
        cause: &dyn std::fmt::Display,
    ) {
        if !self.view.load().is_failing(validator)
            && self.update_view(|view| view.set_failing(validator, true))
        {
            tracing::debug!(%validator, %cause, "avoiding validator");
            self.spawn_task(self.clone().probe_validator(validator));
        }
    }

    async fn probe_validator(self: Arc<Self>, validator: ValidatorIndex) {
        let link = self.get_link(validator);
        self.wake_subscribers(validator);
        let mut delay = {
            let mut checks = link.checks.lock();
            let is_repeated = self.get_time() < checks.recovered_at + MAX_PROBE_DELAY;
            let delay = if is_repeated { 2 * checks.probe_delay } else { Duration::ZERO };
            checks.probe_delay = delay.clamp(MIN_PROBE_DELAY, MAX_PROBE_DELAY);
            checks.probe_delay
        };
        loop {
            sleep(delay).await;
            let status = link.endpoint.fetch_json::<NodeStatus>("/v1/status").await;
            let needs_trial = link.checks.lock().needs_trial;
            if status.is_ok_and(|status| status.consensus.phase == NodePhase::Ready)
                && (!needs_trial || self.run_trial(validator).await)
            {
                break;
            }
            delay = (2 * delay).min(self.timing.poll_interval / 2).max(MIN_PROBE_DELAY);
        }
        link.health.lock().latency = None;
        let mut checks = link.checks.lock();
        if std::mem::take(&mut checks.needs_trial) {
            // The requests from before the trial may stay unanswered until their timeout.
            *link.commit_health.lock() = Health::default();
        }
        checks.recovered_at = self.get_time();
        drop(checks);
        tracing::debug!(%validator, "using validator again");
        self.update_view(|view| view.set_failing(validator, false));
    }
}
