//! Tracks which validators work, and how fast they answer.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use proofledger_types::ValidatorIndex;
use proofledger_types::api::{NodePhase, NodeStatus};
use tokio::time::sleep;

use crate::ClientError;
use crate::client::Shared;
use crate::policy::NetworkView;

const MONITOR_INTERVAL: Duration = Duration::from_millis(100);
/// A timer that fires later than this shows that the process is short of CPU.
const MAX_TIMER_LAG: Duration = Duration::from_millis(200);
const STARVATION_HOLD: Duration = Duration::from_secs(2);
/// A client with this many submissions per validator and monitor interval is a bulk sender.
const BULK_SUBMISSION_COUNT: u64 = 100;
/// A validator counts as overloaded for this long after it says so.
const OVERLOAD_HOLD: Duration = Duration::from_secs(1);
const MIN_PROBE_DELAY: Duration = Duration::from_millis(200);
const MAX_PROBE_DELAY: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct Health {
    /// A moving average of the time to a receipt.
    pub latency: Option<Duration>,
    /// When the first submission request since the last response was sent.
    silent_since: Option<Duration>,
    /// Doubles each time that the validator passes a probe and soon fails again.
    probe_delay: Duration,
    recovered_at: Duration,
    /// When one of its challenge identifiers was last audited. `None` until an audit succeeds.
    pub audited_at: Option<Duration>,
    /// When it last refused an item as overloaded.
    pub overloaded_at: Option<Duration>,
}

impl Health {
    /// Returns false once per `interval`, so that concurrent calls do not all start an audit.
    pub fn skip_audit(&mut self, now: Duration, interval: Duration) -> bool {
        let Some(audited_at) = &mut self.audited_at else { return false };
        let is_recent = now.saturating_sub(*audited_at) < interval;
        if !is_recent {
            *audited_at = now;
        }
        is_recent
    }

    pub fn record_request(&mut self, now: Duration) {
        self.silent_since.get_or_insert(now);
    }

    pub fn record_response(&mut self, receipt_latency: Option<Duration>) {
        self.silent_since = None;
        if let Some(sample) = receipt_latency {
            self.latency = Some((self.latency.unwrap_or(sample) * 7 + sample) / 8);
        }
    }
}

/// Returns the validators whose every submission would need a hedge, which the budget cannot cover.
/// They hold at most 1/3 of stake, because otherwise the whole network is slow.
fn select_outliers(
    view: &NetworkView,
    silent: Vec<ValidatorIndex>,
    latencies: &[(Duration, ValidatorIndex)],
) -> Vec<ValidatorIndex> {
    let slow = latencies
        .iter()
        .filter(|(latency, validator)| *latency > view.hedge_delay && !silent.contains(validator));
    let slow_or_silent = slow.map(|(_, validator)| validator).chain(&silent).copied().collect();
    [slow_or_silent, silent]
        .into_iter()
        .find(|validators| !view.exceeds_one_third(validators.iter().copied()))
        .unwrap_or_default()
}

impl Shared {
    /// Refills the hedge budget, detects congestion and finds silent validators.
    pub async fn monitor_validators(self: Arc<Self>) {
        let (mut starved_until, mut submission_count) = (Duration::ZERO, 0);
        loop {
            let due_at = self.get_time() + MONITOR_INTERVAL;
            sleep(MONITOR_INTERVAL).await;
            self.budget.deposit_time(MONITOR_INTERVAL);
            let (now, view) = (self.get_time(), self.view.load_full());
            let is_timer_late = now > due_at + MAX_TIMER_LAG;
            if is_timer_late {
                starved_until = now + STARVATION_HOLD;
            }
            let (mut latencies, mut silent, mut overloaded) = (Vec::new(), Vec::new(), Vec::new());
            for link in &self.links {
                let (health, validator) = (link.health.lock(), link.endpoint.validator);
                latencies.extend(health.latency.map(|latency| (latency, validator)));
                if health.silent_since.is_some_and(|since| now > since + view.hedge_delay) {
                    silent.push(validator);
                }
                if health.overloaded_at.is_some_and(|time| now < time + OVERLOAD_HOLD) {
                    overloaded.push(validator);
                }
            }
            // More than 1/3 of stake is silent only if the whole network is slow.
            let is_slow = now < starved_until || view.exceeds_one_third(silent.iter().copied());
            let outliers = select_outliers(&view, silent, &latencies);
            let previous_count =
                std::mem::replace(&mut submission_count, self.submission_count.load(Relaxed));
            let mean_count = (submission_count - previous_count) / self.links.len() as u64;
            self.update_view(|view| {
                view.is_bulk_sender = mean_count >= BULK_SUBMISSION_COUNT;
                view.update_latencies(latencies);
                view.session_count = self.session_count.load(Relaxed);
                view.is_congested |= is_slow;
                view.is_overloaded = view.exceeds_one_third(overloaded);
            });
            // After a late timer, answers may have arrived that are not yet read.
            for validator in outliers.into_iter().filter(|_| !is_timer_late) {
                self.mark_failing(validator, &"silent or slow");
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
            let mut health = link.health.lock();
            let is_repeated = self.get_time() < health.recovered_at + MAX_PROBE_DELAY;
            let delay = if is_repeated { 2 * health.probe_delay } else { Duration::ZERO };
            health.probe_delay = delay.clamp(MIN_PROBE_DELAY, MAX_PROBE_DELAY);
            health.probe_delay
        };
        loop {
            sleep(delay).await;
            let status = link.endpoint.fetch_value::<NodeStatus>("/v1/status", None).await;
            if status.is_ok_and(|status| status.consensus.phase == NodePhase::Ready) {
                break;
            }
            delay = (2 * delay).min(self.timing.poll_interval / 2).max(MIN_PROBE_DELAY);
        }
        let mut health = link.health.lock();
        (health.latency, health.silent_since, health.recovered_at) = (None, None, self.get_time());
        tracing::debug!(%validator, "using validator again");
        self.update_view(|view| view.set_failing(validator, false));
    }
}

#[cfg(test)]
mod tests {
    use proofledger_types::testnet::TestnetSeed;
    use proofledger_types::{Chain, Parameters, Registry};

    use super::*;

    #[test]
    fn slow_validators_are_outliers_only_up_to_a_third_of_stake() {
        let genesis =
            TestnetSeed(0).build_genesis(Parameters::default(), &[1; 7], &Registry::default());
        let view = NetworkView::new(Arc::new(Chain::new(genesis).unwrap()), &mut rand::rng());
        let list_outliers = |slow_count: u16| {
            let get_latency = |index| view.hedge_delay * if index < slow_count { 2 } else { 1 };
            let latencies: Vec<_> =
                (0..7).map(|index| (get_latency(index), ValidatorIndex(index))).collect();
            select_outliers(&view, vec![ValidatorIndex(6)], &latencies)
        };
        assert_eq!(list_outliers(1), [0, 6].map(ValidatorIndex));
        assert_eq!(list_outliers(2), [ValidatorIndex(6)]);
    }
}
