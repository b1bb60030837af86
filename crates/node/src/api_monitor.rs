//! Tells the sequencer whether new clients get into the validators' APIs (docs/design/mempool.md#outages).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use proofledger_client::ApiProbe;
use proofledger_types::api::compute_heartbeat_timeout;
use proofledger_types::{Chain, PublicKey, Roster, Stake, ValidatorId};
use proofledger_validator::ApiObservation;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, timeout};

/// One failed round of probes then requests no pause.
const PROBE_ROUNDS_PER_TIMEOUT: u32 = 4;
/// The validators that are probed in each interval while none fails. Byzantine ones that still answer
/// delay the detection of an outage by an interval with a probability of about 1/27.
const SAMPLE_SIZE: usize = 3;
/// Enough for three round trips around the world, however short the rounds are.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Reports an observation in each heartbeat interval. It never completes.
pub(crate) async fn monitor_apis(
    chain: Arc<Chain>,
    public_key: PublicKey,
    refused_provider_handshakes: Counter,
    report: impl Fn(ApiObservation),
) {
    let parameters = chain.latest_epoch().parameters();
    let period = compute_heartbeat_timeout(parameters) / PROBE_ROUNDS_PER_TIMEOUT;
    let probe = ApiProbe::new(parameters);
    let (probe, book_owner) = (Arc::new(probe), chain.clone());
    let is_reachable = move |validator| {
        let addresses = book_owner.get_addresses(validator);
        let probe = probe.clone();
        async move { probe.is_reachable(validator, &addresses).await }
    };
    let mut prober = CommitteeProber::new(ValidatorId::NONE, period, is_reachable);
    let mut refused_count = 0;
    let report_refusals = repeat_every(period, async || {
        let count = refused_provider_handshakes.get();
        if std::mem::replace(&mut refused_count, count) != count {
            report(ApiObservation::ProviderRefused);
        }
    });
    let report_probes = repeat_every(period, async || {
        let epoch = chain.latest_epoch();
        if let Some(own_index) = epoch.find_validator(&public_key)
            && epoch.config().heartbeat_sample_size > 0
        {
            prober.own_id = epoch.get_id(own_index);
            report(match prober.probe_committee(&list_stakes(epoch.roster())).await {
                true => ApiObservation::ProbeSucceeded,
                false => ApiObservation::ProbeFailed,
            });
        }
    });
    tokio::join!(report_refusals, report_probes);
}

async fn repeat_every(period: Duration, mut step: impl AsyncFnMut()) {
    let mut ticks = interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        step().await;
    }
}

fn list_stakes(roster: &Roster) -> Vec<(ValidatorId, Stake)> {
    roster.iter_validators().map(|validator| (validator, roster.get_stake(validator))).collect()
}

struct CommitteeProber<F> {
    own_id: ValidatorId,
    period: Duration,
    is_reachable: F,
    /// The validators that have answered the last probe of the whole committee.
    reached: Arc<Mutex<BTreeSet<ValidatorId>>>,
}

impl<F: Fn(ValidatorId) -> P, P: Future<Output = bool> + Send + 'static> CommitteeProber<F> {
    fn new(own_id: ValidatorId, period: Duration, is_reachable: F) -> Self {
        Self { own_id, period, is_reachable, reached: Arc::default() }
    }

    /// Returns whether the answers include that of another honest validator, or the failures can all be
    /// Byzantine. The own answer proves nothing, because its packets may never leave the machine.
    fn has_enough_answers(&self, stakes: &[(ValidatorId, Stake)]) -> bool {
        let reached = self.reached.lock();
        let sum_stake = |is_counted: &dyn Fn(&ValidatorId) -> bool| -> u128 {
            stakes.iter().filter(|(id, _)| is_counted(id)).map(|it| u128::from(it.1.0)).sum()
        };
        let total_stake = sum_stake(&|_| true);
        3 * sum_stake(&|id| reached.contains(id) && *id != self.own_id) > total_stake
            || 3 * sum_stake(&|id| !reached.contains(id)) <= total_stake
    }

    /// Returns whether a sample, by stake, of the validators in `reached` still answers.
    async fn probe_sample(&self, stakes: &[(ValidatorId, Stake)]) -> bool {
        let candidates =
            Vec::from_iter(stakes.iter().filter(|(id, _)| self.reached.lock().contains(id)));
        let sample = candidates.sample_weighted(&mut rand::rng(), SAMPLE_SIZE, |it| it.1.0 as f64);
        let probes = sample.expect("stakes are finite").map(|it| (self.is_reachable)(it.0));
        timeout(self.period, join_all(probes)).await.is_ok_and(|results| !results.contains(&false))
    }

    /// A sample can only confirm the last result. So a failure is exact, and the cost of a success does
    /// not grow with the committee.
    async fn probe_committee(&mut self, stakes: &[(ValidatorId, Stake)]) -> bool {
        if self.has_enough_answers(stakes) && self.probe_sample(stakes).await {
            return true;
        }
        self.reached = Arc::default();
        let probe_timeout = (2 * self.period).max(MIN_PROBE_TIMEOUT);
        let mut probes = JoinSet::from_iter(stakes.iter().map(|&(validator, _)| {
            let (probe, reached) = ((self.is_reachable)(validator), self.reached.clone());
            async move {
                if timeout(probe_timeout, probe).await == Ok(true) {
                    reached.lock().insert(validator);
                }
            }
        }));
        while !self.has_enough_answers(stakes) && probes.join_next().await.is_some() {}
        // Later answers still enter the samples, so that the fastest validators do not fill them.
        probes.detach_all();
        self.has_enough_answers(stakes)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Returns the result and the number of probes in each interval, in which the validators of one
    /// entry of `silent_ranges` do not answer. The prober is validator 0.
    async fn run_intervals(stakes: &[u64], silent_ranges: &[Range<u32>]) -> Vec<(bool, usize)> {
        let stakes =
            Vec::from_iter((0..).zip(stakes).map(|(id, &it)| (ValidatorId(id), Stake(it))));
        let (silent, probe_count) = (Mutex::new(0..0), Mutex::new(0));
        let is_reachable = |validator: ValidatorId| {
            *probe_count.lock() += 1;
            let is_silent = silent.lock().contains(&u32::from(validator.0));
            async move { !is_silent || std::future::pending().await }
        };
        let period = Duration::from_secs(1);
        let (mut prober, mut results) =
            (CommitteeProber::new(ValidatorId(0), period, is_reachable), Vec::new());
        for range in silent_ranges {
            *silent.lock() = range.clone();
            let is_success = prober.probe_committee(&stakes).await;
            results.push((is_success, std::mem::take(&mut *probe_count.lock())));
            tokio::time::sleep(period).await;
        }
        results
    }

    #[tokio::test(start_paused = true)]
    async fn probe_fails_only_without_an_honest_answer_and_with_an_honest_failure() {
        for (stakes, silent, expected) in [
            (&[1, 1, 1, 1][..], 3..4, true),
            (&[1, 1, 1, 1], 0..2, true),
            (&[1, 1, 1, 1], 2..4, false),
            (&[1, 1, 1, 1], 0..3, false),
            (&[40, 15, 15, 30], 3..4, true),
            (&[4, 1, 1], 1..3, true),
            (&[1], 0..0, true),
            (&[1], 0..1, false),
        ] {
            let results = run_intervals(stakes, std::slice::from_ref(&silent)).await;
            assert_eq!(results[0].0, expected, "{stakes:?} without {silent:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn whole_committee_is_probed_only_after_a_change_or_a_failure() {
        let results = run_intervals(&[1; 100], &[0..33, 0..33, 0..33, 0..100, 0..100, 0..0, 0..0]);
        let expected =
            [(true, 100), (true, 3), (true, 3), (false, 103), (false, 100), (true, 100), (true, 3)];
        assert_eq!(results.await, expected);
    }
}
