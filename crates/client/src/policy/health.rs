//! How fast each validator answers, and what that implies about the network.

use std::collections::VecDeque;
use std::ops::Deref;
use std::time::Duration;

use proofledger_types::{Stake, ValidatorIndex};

use super::NetworkView;

/// The latency that is assumed before the first receipt.
const INITIAL_LATENCY: Duration = Duration::from_millis(250);
const CONGESTED_LATENCY: Duration = Duration::from_secs(1);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// A validator counts as overloaded for this long after it says so.
const OVERLOAD_HOLD: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct Health {
    /// A moving average of the time to a receipt.
    pub latency: Option<Duration>,
    receipted_at: Duration,
    /// When each unanswered request was sent, oldest first. The host limits their number.
    request_times: VecDeque<Duration>,
    overloaded_until: Duration,
}

impl Health {
    /// Records a request for receipts. The host must call `record_response` when it ends.
    pub fn record_request(&mut self, now: Duration) {
        self.request_times.push_back(now);
    }

    /// Records the answer to, or the failure of, the request that was sent at `sent_at`.
    pub fn record_response(&mut self, now: Duration, sent_at: Duration, has_receipt: bool) {
        if let Some(index) = self.request_times.iter().position(|&time| time == sent_at) {
            self.request_times.remove(index);
        }
        if has_receipt {
            let sample = now.saturating_sub(sent_at);
            self.latency = Some((self.latency.unwrap_or(sample) * 7 + sample) / 8);
            self.receipted_at = now;
        }
    }

    /// Records that the validator refused an item as `overloaded`.
    pub fn record_overload(&mut self, now: Duration) {
        self.overloaded_until = now + OVERLOAD_HOLD;
    }

    /// Returns the age of the oldest unanswered request, or the latency if that is higher and was
    /// measured within `max_sample_age`.
    fn get_delay(&self, now: Duration, max_sample_age: Duration) -> Duration {
        let latency = self.latency.filter(|_| now < self.receipted_at + max_sample_age);
        let request_age = self.request_times.front().map(|&time| now.saturating_sub(time));
        latency.max(request_age).unwrap_or_default()
    }
}

impl NetworkView {
    /// Derives `hedge_delay`, `is_congested` and `is_overloaded` from `healths`, which is in index
    /// order. Returns the validators that are much slower than the rest, for the host to mark as
    /// failing. They hold at most 1/3 of stake.
    ///
    /// A client may have measured only Byzantine validators, so thresholds are fractions of the
    /// total stake, and a validator without a measurement counts as fast.
    pub fn update_health(
        &mut self,
        now: Duration,
        healths: impl IntoIterator<Item = impl Deref<Target = Health>>,
    ) -> Vec<ValidatorIndex> {
        let committee = self.chain.latest_epoch().committee();
        let congested_latency = CONGESTED_LATENCY.max(10 * self.timing.round_interval);
        let (mut latencies, mut delays) = (Vec::new(), Vec::new());
        let (mut overloaded_stake, mut slow_stake, mut fast_stake) = (Stake(0), Stake(0), Stake(0));
        for (validator, health) in committee.iter_validators().zip(healths) {
            let delay = health.get_delay(now, self.timing.poll_interval);
            let stake = committee.get_stake(validator);
            latencies.extend(health.latency.map(|latency| (latency, validator)));
            delays.push((delay, validator));
            if now < health.overloaded_until {
                overloaded_stake += stake;
            } else if delay > congested_latency {
                slow_stake += stake;
            } else if !self.is_failing(validator) {
                fast_stake += stake;
            }
        }
        let congested_stake = overloaded_stake + slow_stake;
        self.is_overloaded = committee.exceeds_one_third(overloaded_stake);
        self.is_congested =
            committee.exceeds_one_third(congested_stake) && congested_stake > fast_stake;

        // At least one honest validator is this slow.
        let honest_delay = self
            .find_quantile(&mut delays, |stake| committee.exceeds_one_third(stake))
            .unwrap_or_default();
        let measured_stake = self.sum_stake(latencies.iter().map(|&(_, validator)| validator));
        let median = self.find_quantile(&mut latencies, |stake| stake >= measured_stake - stake);
        let latency = median.unwrap_or(INITIAL_LATENCY).min(honest_delay.max(congested_latency));
        // A bulk sender's hedges would turn a pause of a few rounds into an overload.
        let min_delay = if self.is_bulk_sender { CONGESTED_LATENCY } else { Duration::ZERO };
        self.hedge_delay =
            (3 * latency).max(min_delay).min(self.timing.poll_interval).max(MIN_HEDGE_DELAY);

        let max_delay = self.hedge_delay.max(2 * honest_delay);
        delays.iter().filter(|(delay, _)| *delay > max_delay).map(|entry| entry.1).collect()
    }

    /// Like the result of [`Self::update_health`], for `healths` that record the requests that wait
    /// for a commit. A commit takes about four rounds, and up to twice as long as a receipt.
    pub fn find_commit_outliers(
        &self,
        now: Duration,
        healths: impl IntoIterator<Item = impl Deref<Target = Health>>,
    ) -> Vec<ValidatorIndex> {
        let committee = self.chain.latest_epoch().committee();
        let delays =
            healths.into_iter().map(|health| health.get_delay(now, self.timing.poll_interval));
        let mut delays: Vec<_> = delays.zip(committee.iter_validators()).collect();
        let honest_delay =
            self.find_quantile(&mut delays, |stake| committee.exceeds_one_third(stake));
        let max_delay = (self.hedge_delay * 3 / 2)
            .max(8 * self.timing.round_interval)
            .max(2 * honest_delay.unwrap_or_default());
        delays.iter().filter(|(delay, _)| *delay > max_delay).map(|entry| entry.1).collect()
    }

    /// Returns the highest duration for which the stake with at least that duration `is_enough`.
    fn find_quantile(
        &self,
        durations: &mut [(Duration, ValidatorIndex)],
        is_enough: impl Fn(Stake) -> bool,
    ) -> Option<Duration> {
        durations.sort_unstable();
        let mut stake = Stake(0);
        durations.iter().rev().find_map(|&(duration, validator)| {
            stake += self.chain.latest_epoch().committee().get_stake(validator);
            is_enough(stake).then_some(duration)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proofledger_types::testnet::TestnetSeed;
    use proofledger_types::{Chain, Parameters, Registry};

    use super::*;
    use crate::policy::START_TIME;

    /// Returns the view of 7 validators, of which the first have `healths`, and the outlier count.
    fn build_view(healths: &[Health]) -> (NetworkView, usize) {
        let genesis = TestnetSeed(0).build_genesis(
            Parameters::default(),
            &[Stake(1); 7],
            &Registry::default(),
        );
        let mut view = NetworkView::new(Arc::new(Chain::new(genesis).unwrap()), &mut rand::rng());
        let mut healths = healths.to_vec();
        healths.resize(7, Health::default());
        let outlier_count = view.update_health(START_TIME, &healths).len();
        (view, outlier_count)
    }

    fn build_slow_health(receipted_at: Duration) -> Health {
        let mut health = Health::default();
        health.record_response(receipted_at, receipted_at - Duration::from_secs(4), true);
        health
    }

    #[test]
    fn slow_minority_is_avoided_even_if_no_other_validator_was_measured() {
        let (view, outlier_count) = build_view(&vec![build_slow_health(START_TIME); 2]);
        assert_eq!((view.is_congested, view.hedge_delay.as_secs(), outlier_count), (false, 3, 2));
    }

    #[test]
    fn more_than_a_third_of_stake_raises_the_hedge_delay_and_has_no_outliers() {
        let (view, outlier_count) = build_view(&vec![build_slow_health(START_TIME); 3]);
        assert_eq!((view.is_congested, view.hedge_delay.as_secs(), outlier_count), (false, 12, 0));
    }

    #[test]
    fn slow_validator_cannot_hold_a_series_of_requests_for_most_of_a_period() {
        let (view, _) = build_view(&[build_slow_health(START_TIME)]);
        assert_eq!([2, 1000].map(|count| view.get_series_hedge_delay(count).as_secs()), [6, 225]);
    }

    #[test]
    fn congestion_needs_recent_evidence_from_a_majority() {
        let mut healths = vec![build_slow_health(START_TIME); 3];
        healths.push(build_slow_health(START_TIME - Duration::from_secs(60)));
        assert!(!build_view(&healths).0.is_congested);
        healths[3].record_overload(START_TIME);
        assert!(build_view(&healths).0.is_congested);
    }

    #[test]
    fn fast_answers_do_not_hide_an_unanswered_request() {
        let mut health = Health::default();
        health.record_request(START_TIME - Duration::from_secs(1));
        health.record_request(START_TIME);
        health.record_response(START_TIME, START_TIME, true);
        assert_eq!(build_view(&[health]).1, 1);
    }
}
