//! What all sessions of one client know about the network.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use foldhash::quality::FixedState;
use parking_lot::Mutex;
use proofledger_types::{
    Chain, Checkpoint, Epoch, MAX_VALIDATORS, ProtocolConfig, QueueDelay, Roster, Round, Stake,
    UnsupportedVersion, ValidatorId,
};
use rand::{Rng, RngExt};
use smallvec::SmallVec;

use super::chain_clock::{ChainClock, CheckpointPosition};
use super::common_delay::CommonDelay;
use super::route::NEARBY_MARGIN;
use super::slow_validators::SlowValidators;
use super::{Attempt, Backoff, DownloadRates, Timing};

/// The validators in a sample, per account of the client. All of them are faulty with a probability
/// below 1/81.
const SAMPLE_SIZE_PER_ACCOUNT: usize = 4;
const STAKE_ORDER_COUNT: usize = 256;
/// The shortest timeout for a receipt.
pub(super) const MIN_TIMEOUT: Duration = Duration::from_millis(350);
/// The latency that is assumed before the first receipt, unless pings suggest a higher one.
const INITIAL_LATENCY: Duration = Duration::from_millis(200);
const LATENCY_WINDOW: Duration = Duration::from_secs(1);
/// A commit follows a certified receipt by about this many rounds.
const COMMIT_ROUNDS: u32 = 4;

/// The validators of one send or query.
pub type Targets = SmallVec<[ValidatorId; 4]>;

/// The lowest sample of the last two windows that had any. Slow validators cannot raise it while a
/// fast one is in use, and it follows a slowdown of all of them, or of the client itself.
#[derive(Clone, Copy, Debug, Default)]
struct WindowedMinimum {
    minimums: [Option<Duration>; 2],
    window_end: Duration,
}

impl WindowedMinimum {
    fn record_sample(&mut self, now: Duration, sample: Duration) {
        if now >= self.window_end {
            (self.minimums, self.window_end) = ([None, self.minimums[0]], now + LATENCY_WINDOW);
        }
        self.minimums[0] = Some(self.minimums[0].map_or(sample, |minimum| minimum.min(sample)));
    }

    fn get_minimum(&self) -> Option<Duration> {
        self.minimums.into_iter().flatten().min()
    }
}

#[derive(Debug, Default)]
struct Latencies {
    certified_receipt: WindowedMinimum,
    commit: WindowedMinimum,
    common_delay: CommonDelay,
}

#[derive(Clone)]
pub struct NetworkView {
    pub chain: Arc<Chain>,
    /// An epoch with the committee that the fields below describe. `chain` may know a later one.
    epoch: Arc<Epoch>,
    pub timing: Timing,
    pub clock: ChainClock,
    pub session_count: u32,
    /// The providers or customers that the client acts for.
    pub account_count: usize,
    /// According to the newest certified checkpoint.
    pub unsupported_version: Option<UnsupportedVersion>,
    /// The deadline of the period that is open at that checkpoint.
    pub period_deadline: Round,
    /// When any validator last reported its newest checkpoint.
    pub last_status_at: Duration,
    /// The lowest round-trip time to each validator that has answered, in ascending order.
    pub(super) pings: Arc<Vec<(Duration, ValidatorId)>>,
    initial_latency: Duration,
    /// Shared with the clones, because every answer updates it.
    latencies: Arc<Mutex<Latencies>>,
    /// In nanoseconds, and shared with the clones.
    input_time: Arc<AtomicU64>,
    /// Per validator and value of `Attempt::expects_certified_receipt`, the time in nanoseconds of the
    /// oldest proof that waits in the host. Shared with the clones.
    backlog_times: Arc<[[AtomicU64; 2]; MAX_VALIDATORS]>,
    /// Shared with the clones.
    pub download_rates: Arc<DownloadRates>,
    /// Shared with the clones.
    pub(super) slow_validators: Arc<SlowValidators>,
    /// By identifier.
    is_failing: Arc<Vec<bool>>,
    stake_orders: Arc<[Vec<ValidatorId>]>,
    jitter_seed: u64,
}

impl NetworkView {
    pub fn new(chain: Arc<Chain>, rng: &mut impl Rng) -> Self {
        let timing = Timing::new(chain.latest_epoch().parameters());
        let epoch = chain.latest_epoch().clone();
        let stake_orders = draw_stake_orders(epoch.roster(), rng);
        let jitter_seed = FixedState::default().hash_one(&stake_orders);
        Self {
            stake_orders,
            epoch,
            chain,
            timing,
            clock: ChainClock::new(timing),
            session_count: 0,
            account_count: 0,
            jitter_seed,
            unsupported_version: None,
            period_deadline: Round(0),
            last_status_at: Duration::ZERO,
            pings: Arc::default(),
            initial_latency: INITIAL_LATENCY,
            latencies: Arc::default(),
            input_time: Arc::new(u64::MAX.into()),
            backlog_times: Arc::new(std::array::from_fn(|_| [u64::MAX; 2].map(AtomicU64::new))),
            download_rates: Arc::default(),
            slow_validators: Arc::default(),
            is_failing: Arc::default(),
        }
    }

    pub fn epoch(&self) -> &Arc<Epoch> {
        &self.epoch
    }

    pub fn committee(&self) -> &Roster {
        self.epoch.roster()
    }

    /// Takes the latest committee of the chain, and returns an epoch with the previous one. A validator
    /// that has left then counts as failing, and as no stake.
    pub fn update_committee(&mut self, rng: &mut impl Rng) -> Arc<Epoch> {
        let previous = std::mem::replace(&mut self.epoch, self.chain.latest_epoch().clone());
        if !previous.has_committee_of(&self.epoch) {
            self.stake_orders = draw_stake_orders(self.epoch.roster(), rng);
            Arc::make_mut(&mut self.pings).retain(|entry| self.epoch.roster().contains(entry.1));
        }
        previous
    }

    pub fn config(&self) -> &ProtocolConfig {
        self.chain.latest_epoch().config()
    }

    /// Records the newest certified checkpoint of one validator.
    pub fn observe_checkpoint(&mut self, now: Duration, checkpoint: &Checkpoint) {
        self.last_status_at = now;
        if CheckpointPosition::from(checkpoint) > self.clock.head {
            self.unsupported_version = checkpoint.find_unsupported_version();
            self.period_deadline = checkpoint.get_deadline_round(&self.config().parameters);
        }
        self.clock.observe_checkpoint(now, checkpoint.into());
    }

    /// Records that the host has handled every answer that would have arrived by `time` if the host
    /// had no queue of its own. A host without one need not call this.
    pub fn record_input_time(&self, time: Duration) {
        self.input_time.store(time.as_nanos() as u64, Relaxed);
    }

    /// Returns the time with which timeouts are compared. It is behind `now` if the host lacks CPU.
    pub(super) fn get_input_time(&self, now: Duration) -> Duration {
        now.min(Duration::from_nanos(self.input_time.load(Relaxed)))
    }

    /// Records the `oldest` proof that the host has not yet sent to `validator`, among those with this
    /// `expects_certified_receipt`. A host that sends each attempt at once need not call this.
    pub fn record_backlog(
        &self,
        validator: ValidatorId,
        expects_certified_receipt: bool,
        oldest: Option<&Attempt>,
    ) {
        let time = oldest.map_or(u64::MAX, |attempt| attempt.sent_at.as_nanos() as u64);
        self.backlog_times[get_meter_index(validator)][usize::from(expects_certified_receipt)]
            .store(time, Relaxed);
    }

    /// Returns how long the oldest proof for `validator` has waited in the host.
    pub(super) fn get_backlog_delay(&self, now: Duration, validator: ValidatorId) -> QueueDelay {
        let [first, second] = &self.backlog_times[get_meter_index(validator)];
        let oldest = Duration::from_nanos(first.load(Relaxed).min(second.load(Relaxed)));
        QueueDelay::from_duration(self.get_input_time(now).saturating_sub(oldest))
    }

    /// Returns whether the newest checkpoint was already old when a validator last served one.
    pub fn is_certificate_late(&self) -> bool {
        self.last_status_at > self.clock.head_date + self.timing.max_lag
    }

    /// Returns from when certificates count as stalled, unless a newer one arrives.
    pub(super) fn get_stall_time(&self) -> Duration {
        let window = self.timing.get_min_duration(self.config().parameters.response_window_rounds);
        self.clock.head_date + (window / 2).max(4 * self.timing.checkpoint_interval)
    }

    /// Returns whether a later checkpoint may be hidden. The client then walks through the committee.
    pub(super) fn is_head_overdue(&self) -> bool {
        self.last_status_at > self.clock.get_current_time(self.clock.head) + self.timing.max_lag
    }

    pub fn record_ping(&mut self, validator: ValidatorId, round_trip_time: Duration) {
        if !self.committee().contains(validator) {
            return;
        }
        let ping = self.get_ping(validator).unwrap_or(Duration::MAX).min(round_trip_time);
        let pings = Arc::make_mut(&mut self.pings);
        pings.retain(|entry| entry.1 != validator);
        pings.push((ping, validator));
        // This also sorts `pings`. A certified receipt takes about a round trip to a quorum.
        let committee = self.epoch.roster();
        let quorum_ping = committee.find_threshold(pings, Roster::is_quorum);
        // In a sample, a few faulty validators can be the slowest, so their influence is bounded.
        let sampled_ping = pings[(pings.len() - 1) * 2 / 3].0.min(MIN_TIMEOUT);
        let quorum_ping = quorum_ping.unwrap_or(sampled_ping);
        self.initial_latency = quorum_ping.max(INITIAL_LATENCY);
    }

    /// Returns whether a ping is so low that no other validator could be preferred for its own.
    pub fn has_nearest_validator(&self) -> bool {
        self.pings.first().is_some_and(|lowest| lowest.0 <= NEARBY_MARGIN)
    }

    /// Iterates over the validators that have a ping and are not nearby, nearest first.
    pub fn iter_distant(&self) -> impl Iterator<Item = ValidatorId> {
        let max_ping = self.pings.first().map_or(Duration::ZERO, |lowest| lowest.0 + NEARBY_MARGIN);
        self.pings.iter().filter(move |entry| entry.0 > max_ping).map(|entry| entry.1)
    }

    /// Forgets the pings to `validator`, which has moved.
    pub fn remove_ping(&mut self, validator: ValidatorId) {
        Arc::make_mut(&mut self.pings).retain(|entry| entry.1 != validator);
    }

    pub fn get_ping(&self, validator: ValidatorId) -> Option<Duration> {
        self.pings.iter().find(|entry| entry.1 == validator).map(|entry| entry.0)
    }

    /// Records the time to a certified receipt, or else to a result that needs no more than a commit.
    pub fn record_latency(&self, now: Duration, latency: Duration, is_certified: bool) {
        let Latencies { certified_receipt, commit, .. } = &mut *self.latencies.lock();
        if is_certified { certified_receipt } else { commit }.record_sample(now, latency);
    }

    /// Records how long a small request took on a connection that was already open.
    pub fn record_query_latency(&self, now: Duration, validator: ValidatorId, latency: Duration) {
        let network = (self.committee(), &self.timing);
        self.latencies.lock().common_delay.record_sample(now, network, validator, latency);
    }

    /// Returns the [delay](super::common_delay) that includes an honest validator's, or zero.
    pub(super) fn get_common_delay(&self) -> Duration {
        self.latencies.lock().common_delay.get_delay()
    }

    /// Returns how long a validator may take for a certified receipt, or else for a commit.
    pub fn get_timeout(&self, is_certified: bool) -> Duration {
        let latencies = self.latencies.lock();
        let mut latency = latencies.certified_receipt.get_minimum().unwrap_or(self.initial_latency);
        if !is_certified {
            let expected = latency + self.clock.round_duration * COMMIT_ROUNDS;
            latency = latencies.commit.get_minimum().unwrap_or_default().max(expected);
        }
        let timeout =
            latency * 3 / 2 + Duration::from_millis(50) + latencies.common_delay.get_delay();
        timeout.min(self.timing.poll_interval).max(MIN_TIMEOUT)
    }

    /// Returns how long a validator may leave a query unanswered before another one is asked.
    pub fn get_hedge_delay(&self) -> Duration {
        (2 * self.get_timeout(true)).min(self.timing.poll_interval).max(MIN_TIMEOUT)
    }

    pub fn is_failing(&self, validator: ValidatorId) -> bool {
        self.is_failing.get(validator.to_usize()) == Some(&true)
            || !self.committee().contains(validator)
    }

    /// Returns whether the flag changed.
    pub fn set_failing(&mut self, validator: ValidatorId, is_failing: bool) -> bool {
        let flags = Arc::make_mut(&mut self.is_failing);
        flags.resize(flags.len().max(validator.to_usize() + 1), false);
        std::mem::replace(&mut flags[validator.to_usize()], is_failing) != is_failing
    }

    /// Returns all validators in a stake-weighted random order that `salt` selects.
    pub fn get_stake_order(&self, salt: u32) -> &[ValidatorId] {
        &self.stake_orders[salt as usize % STAKE_ORDER_COUNT]
    }

    /// Returns the order in which the client's walks visit the validators.
    pub fn get_contact_order(&self) -> &[ValidatorId] {
        self.get_stake_order(0)
    }

    /// Returns the order of the client's pings. It ignores stake, because all uplinks are alike.
    pub fn list_ping_order(&self) -> Vec<ValidatorId> {
        let mut order = self.get_contact_order().to_vec();
        order.sort_by_key(|validator| FixedState::with_seed(self.jitter_seed).hash_one(validator));
        order
    }

    /// Returns how many validators the client asks at once, unless evidence is near its deadline. So the
    /// connections of all clients together grow with the accounts, and not with the committee.
    pub fn get_sample_size(&self) -> usize {
        (SAMPLE_SIZE_PER_ACCOUNT * self.account_count.max(1)).min(self.committee().size())
    }

    /// Returns the delay of `backoff` after `delay_count` earlier ones. Its jitter depends on `key`,
    /// `delay_count` and the client.
    pub fn get_delay(&self, backoff: Backoff, delay_count: u32, key: impl Hash) -> Duration {
        let entropy = FixedState::with_seed(self.jitter_seed).hash_one((delay_count, key));
        backoff.get_delay(delay_count, entropy)
    }

    /// Sums the stake of `validators`, which must be distinct.
    pub fn sum_stake(&self, validators: impl IntoIterator<Item = ValidatorId>) -> Stake {
        let committee = self.committee();
        validators.into_iter().map(|validator| committee.get_stake(validator)).sum()
    }

    /// Returns whether `validators`, which must be distinct, include an honest one.
    pub fn exceeds_one_third(&self, validators: impl IntoIterator<Item = ValidatorId>) -> bool {
        self.committee().exceeds_one_third(self.sum_stake(validators))
    }

    /// Takes at most `limit` of `candidates`, and stops once their stake `is_enough`.
    pub fn select_targets(
        &self,
        candidates: impl Iterator<Item = ValidatorId>,
        limit: usize,
        is_enough: impl Fn(&Roster, Stake) -> bool,
    ) -> Targets {
        let committee = self.committee();
        let (mut targets, mut stake) = (Targets::new(), Stake(0));
        for validator in candidates.take(limit) {
            targets.push(validator);
            stake += committee.get_stake(validator);
            if is_enough(committee, stake) {
                break;
            }
        }
        targets
    }
}

/// Returns the entry of `validator` in a table of [`MAX_VALIDATORS`] estimates. After that many have
/// joined, two members can share one, which affects only the choice of a validator.
pub(super) fn get_meter_index(validator: ValidatorId) -> usize {
    validator.to_usize() % MAX_VALIDATORS
}

fn draw_stake_orders(committee: &Roster, rng: &mut impl Rng) -> Arc<[Vec<ValidatorId>]> {
    (0..STAKE_ORDER_COUNT).map(|_| shuffle_by_stake(committee, rng)).collect()
}

/// Weighted, because Byzantine validators with less than 1/3 of stake can be the most numerous.
fn shuffle_by_stake(committee: &Roster, rng: &mut impl Rng) -> Vec<ValidatorId> {
    let mut order: Vec<_> = committee.iter_validators().collect();
    order.sort_by_cached_key(|&validator| {
        let exponential = rng.random::<f64>().ln().abs();
        (exponential / committee.get_stake(validator).0 as f64).to_bits()
    });
    order
}
