//! Decides how long a fragment or a promise may wait for a write that happens anyway.
//!
//! Writes are a large part of a large committee's CPU time, and every validator writes its block to every
//! peer in each round. So a message waits for that write, unless a receipt would miss its target.
//! The plan follows the least round trips and no measured delay, so a delay causes no further writes.

use std::cmp::Reverse;
use std::time::Duration;

use proofledger_types::{Bitmap, Committee, Epoch, ValidatorIndex};

/// Shorter ticks cost more syncs and messages, and do not lower the p99 of a receipt.
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(20);
/// The longest wait at the author, and again at the witness. It is above the usual round, so that a
/// block normally comes first.
pub(super) const MAX_DELAY: Duration = Duration::from_millis(150);
/// This many bytes wait no longer. Larger bursts to all peers would delay blocks on the uplink.
pub(super) const MAX_WAITING_BYTES: usize = 16 << 10;
/// The part of the receipt target that is left to syncs, jitter, verification and the client.
const RECEIPT_MARGIN: Duration = Duration::from_millis(40);
/// A witness that is up to this much farther than the nearest quorum can be needed too.
const SPARE_DISTANCE: Duration = Duration::from_millis(15);
/// The share of stake that is needed, if it is near enough. The excess over a quorum covers those that are late.
const NEEDED_PERCENT: u128 = 80;

/// The local settings that trade the latency of receipts against CPU time.
#[derive(Clone, Copy, Debug)]
pub struct Batching {
    /// The time from a submission to its certified receipt that waits may use up.
    pub receipt_target: Duration,
    /// A message waits at most this long for each validator, so a small committee, whose writes are
    /// cheap, sends at every tick.
    pub delay_per_validator: Duration,
}

impl Default for Batching {
    fn default() -> Self {
        Self {
            receipt_target: Duration::from_millis(300),
            delay_per_validator: Duration::from_micros(1500),
        }
    }
}

pub(crate) fn get_tick_interval(epoch: &Epoch) -> Duration {
    MAX_TICK_INTERVAL.min(epoch.parameters().min_round_interval() / 2)
}

/// The waits that an author allows at one tick.
#[derive(Default)]
pub(super) struct Plan {
    tick_interval: Duration,
    max_delay: Duration,
    /// The time from an admission to the arrival of the needed promises.
    promise_time: Duration,
    /// The witnesses that are hurried. Without a responsive quorum there are none.
    needed: Bitmap,
    /// The round trip of the farthest of them.
    needed_round_trip: Option<Duration>,
}

/// The latest times for one fragment and one witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Deadlines {
    pub write_at: Duration,
    /// The time of the witness's answer, if the fragment reached it at once.
    pub answer_at: Duration,
}

impl Plan {
    /// `round_trips` are those of the witnesses that promise.
    pub fn new(
        batching: Batching,
        committee: &Committee,
        tick_interval: Duration,
        mut round_trips: Vec<(Duration, ValidatorIndex)>,
    ) -> Self {
        let quorum_time = committee.find_threshold(&mut round_trips, Committee::is_quorum);
        // Near witnesses need not hurry for a target that the quorum cannot meet.
        let promise_time = (batching.receipt_target.saturating_sub(RECEIPT_MARGIN))
            .max(quorum_time.unwrap_or_default());
        round_trips.retain(|&(time, _)| quorum_time.is_some_and(|it| time <= it + SPARE_DISTANCE));
        let get_stake = |witness| u128::from(committee.get_stake(witness).0);
        // A witness costs one write per slack, so this is the stake that each write gains.
        round_trips.sort_by_cached_key(|&(round_trip, witness)| {
            let slack = promise_time.saturating_sub(round_trip).max(tick_interval);
            Reverse(get_stake(witness) * slack.as_millis())
        });
        let (mut needed, mut needed_round_trip) = (Bitmap::new(committee.size()), None);
        let mut missing_stake =
            (u128::from(committee.total_stake().0) * NEEDED_PERCENT).div_ceil(100);
        for (round_trip, witness) in round_trips {
            if missing_stake > 0 {
                missing_stake = missing_stake.saturating_sub(get_stake(witness));
                needed.insert(witness.to_usize());
                needed_round_trip = needed_round_trip.max(Some(round_trip));
            }
        }
        let max_delay = MAX_DELAY.min(batching.delay_per_validator * committee.size() as u32);
        Self { tick_interval, max_delay, promise_time, needed, needed_round_trip }
    }

    /// Returns the least time between two reads of the sockets, because a wake-up costs more than the
    /// message that causes it. An author whose receipts have little slack reads twice as often.
    pub fn get_input_interval(&self) -> Duration {
        let slack = self.promise_time.saturating_sub(self.needed_round_trip.unwrap_or_default());
        let interval = (slack / 4).clamp(self.tick_interval / 4, self.tick_interval / 2);
        interval.mul_f64(self.max_delay.div_duration_f64(MAX_DELAY))
    }

    pub fn is_needed(&self, witness: ValidatorIndex) -> bool {
        self.needed.contains(witness.to_usize())
    }

    /// Returns whether the tick at `now` is the last one before `deadline`.
    pub fn is_due(&self, now: Duration, deadline: Duration) -> bool {
        now + self.tick_interval > deadline
    }

    /// Returns the deadlines for what was admitted at `admitted_at`. `round_trip` is that of the
    /// witness, or `None` if its promise is not needed.
    pub fn compute_deadlines(
        &self,
        admitted_at: Duration,
        round_trip: Option<Duration>,
    ) -> Deadlines {
        let slack = round_trip.map_or(2 * MAX_DELAY, |time| self.promise_time.saturating_sub(time));
        // The witness needs one tick.
        let author_delay = slack.saturating_sub(self.tick_interval).min(self.max_delay);
        Deadlines { write_at: admitted_at + author_delay, answer_at: admitted_at + slack }
    }

    /// Returns when to open a fragment for what was admitted at `admitted_at`.
    pub fn compute_opening_time(&self, admitted_at: Duration, has_evidence: bool) -> Duration {
        let round_trip = self.needed_round_trip.filter(|_| has_evidence);
        self.compute_deadlines(admitted_at, round_trip).write_at
    }

    /// Returns the `promise_within_ms` of a fragment that is written at `now`. It is a multiple of
    /// 10, so that most witnesses get the same bytes.
    pub fn compute_answer_delay_ms(&self, now: Duration, answer_at: Duration) -> u16 {
        (answer_at.saturating_sub(now).min(self.max_delay).as_millis() / 10 * 10) as u16
    }
}

#[cfg(test)]
mod tests {
    use proofledger_types::Stake;

    use super::*;

    /// Returns the plan of 100 validators, which have each of `round_trips_ms` 20 times.
    fn build_plan(round_trips_ms: &[u64], receipt_target_ms: u64) -> Plan {
        let round_trips = round_trips_ms.repeat(20).into_iter().map(Duration::from_millis);
        let round_trips = round_trips.zip((0..).map(ValidatorIndex)).collect();
        let receipt_target = Duration::from_millis(receipt_target_ms);
        let batching = Batching { receipt_target, ..Batching::default() };
        let committee = Committee::new(vec![Stake(1); 100]);
        Plan::new(batching, &committee, Duration::from_millis(20), round_trips)
    }

    #[test]
    fn only_the_needed_witnesses_are_hurried_and_only_as_much_as_the_target_requires() {
        let (frankfurt, tokyo) = ([0, 13, 91, 123, 233], [0, 143, 164, 233, 243]);
        // Each case has the responsive regions, the target, one witness and its two expected waits.
        for case @ (round_trips_ms, target_ms, round_trip_ms, expected_ms) in [
            (&frankfurt[..], 300, 13, [150, 90]),
            (&frankfurt, 300, 123, [117, 20]),
            (&frankfurt, 300, 233, [150, 150]),
            (&frankfurt, 1, 13, [90, 20]),
            (&frankfurt, 1, 123, [0, 0]),
            (&[0, 13, 91, 233], 300, 233, [7, 20]),
            (&[0, 13, 91], 300, 91, [150, 150]),
            (&tokyo, 300, 143, [97, 20]),
            (&tokyo, 300, 233, [7, 20]),
            (&tokyo, 300, 243, [150, 150]),
            (&[0, 143, 164, 243], 300, 243, [0, 10]),
        ] {
            let plan = build_plan(round_trips_ms, target_ms);
            let index = round_trips_ms.iter().position(|&each| each == round_trip_ms).unwrap();
            let is_needed = plan.is_needed(ValidatorIndex(index as u16));
            let round_trip = is_needed.then_some(Duration::from_millis(round_trip_ms));
            let Deadlines { write_at, answer_at } =
                plan.compute_deadlines(Duration::ZERO, round_trip);
            let answer_ms = plan.compute_answer_delay_ms(write_at, answer_at);
            assert_eq!([write_at.as_millis() as u16, answer_ms], expected_ms, "{case:?}");
        }
    }

    #[test]
    fn of_the_distant_witnesses_only_the_largest_are_hurried() {
        let stakes = (1..=100).map(|rank| Stake((1e6 * f64::from(rank).powf(-0.7)) as u64));
        let committee = Committee::new(stakes.collect());
        let round_trips = [233, 243, 164, 143, 0].repeat(20).into_iter().map(Duration::from_millis);
        let round_trips = round_trips.zip((0..).map(ValidatorIndex)).collect();
        let plan = Plan::new(Batching::default(), &committee, MAX_TICK_INTERVAL, round_trips);
        let needed = committee.iter_validators().filter(|&witness| plan.is_needed(witness));
        let stake: Stake = needed.clone().map(|witness| committee.get_stake(witness)).sum();
        assert!(5 * stake.0 >= 4 * committee.total_stake().0);
        let distant = Vec::from_iter(needed.map(|witness| witness.0).filter(|index| index % 5 < 2));
        assert_eq!(distant, [0, 1, 5, 6, 10, 11, 15, 20]);
    }

    #[test]
    fn input_interval_follows_the_slack_and_the_size_of_the_committee() {
        let (frankfurt, tokyo) = ([0, 13, 91, 123, 233], [0, 143, 164, 243]);
        let plans = [build_plan(&frankfurt, 300), build_plan(&tokyo, 300), build_plan(&tokyo, 350)];
        assert_eq!(plans.map(|plan| plan.get_input_interval().as_millis()), [10, 5, 10]);
        let committee = Committee::new(vec![Stake(1); 4]);
        let plan = Plan::new(Batching::default(), &committee, MAX_TICK_INTERVAL, Vec::new());
        assert_eq!(plan.get_input_interval(), Duration::from_micros(400));
    }
}
