//! Measures round trips, and picks the fewest messages that reach the receipt target.

use std::cmp::Reverse;
use std::time::Duration;

use proofledger_types::{Committee, Stake, ValidatorIndex};

const PING_INTERVAL: Duration = Duration::from_secs(5);
/// The interval until a connection has [`SAMPLE_COUNT`] samples.
const FIRST_PING_INTERVAL: Duration = Duration::from_millis(500);
/// A round trip is the least of this many samples, which removes queueing delay.
const SAMPLE_COUNT: usize = 3;
/// The target is at least this far above the quorum round trip, so that messages can be batched.
const MIN_TARGET_SLACK: Duration = Duration::from_millis(30);
/// Witnesses are added until they are a quorum without this share of the total stake.
const SPARE_STAKE_DIVISOR: u64 = 12;
/// A witness that acknowledges nothing for this long is replaced until its next ping.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1000);

/// How a witness is served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub witness: ValidatorIndex,
    /// The target minus the round trip: how long the sender and the witness may wait in total.
    pub slack: Duration,
}

#[derive(Clone, Default)]
struct Link {
    samples: Vec<Duration>,
    ping_sent_at: Option<Duration>,
    next_ping_at: Duration,
    /// When the first fragment since the last acknowledgement was sent.
    unacknowledged_since: Option<Duration>,
}

pub(crate) struct Planner {
    own_index: ValidatorIndex,
    receipt_target: Duration,
    /// `None` while disconnected.
    links: Vec<Option<Link>>,
    paused_until: Duration,
}

impl Planner {
    pub fn new(committee: &Committee, own_index: ValidatorIndex, receipt_target: Duration) -> Self {
        Self {
            own_index,
            receipt_target,
            links: vec![None; committee.size()],
            paused_until: Duration::ZERO,
        }
    }

    /// Plans no route before `time`.
    pub fn pause_until(&mut self, time: Duration) {
        self.paused_until = time;
    }

    pub fn set_connected(&mut self, peer: ValidatorIndex, is_connected: bool) {
        self.links[peer.to_usize()] = is_connected.then(Link::default);
    }

    /// Returns the peers to ping now.
    pub fn take_due_pings(&mut self, now: Duration) -> Vec<ValidatorIndex> {
        let links = self.links.iter_mut().zip(0..);
        let due = links.filter_map(|(link, index)| {
            let link = link
                .as_mut()
                .filter(|link| link.ping_sent_at.is_none() && now >= link.next_ping_at)?;
            link.ping_sent_at = Some(now);
            Some(ValidatorIndex(index))
        });
        due.collect()
    }

    pub fn record_pong(&mut self, now: Duration, peer: ValidatorIndex) {
        if let Some(link) = &mut self.links[peer.to_usize()]
            && let Some(sent_at) = link.ping_sent_at.take()
        {
            link.samples.insert(0, now - sent_at);
            link.samples.truncate(SAMPLE_COUNT);
            let is_measured = link.samples.len() == SAMPLE_COUNT;
            link.next_ping_at = now + if is_measured { PING_INTERVAL } else { FIRST_PING_INTERVAL };
            link.unacknowledged_since = None;
        }
    }

    pub fn record_fragment(&mut self, now: Duration, peer: ValidatorIndex) {
        if let Some(link) = &mut self.links[peer.to_usize()] {
            link.unacknowledged_since.get_or_insert(now);
        }
    }

    pub fn record_acknowledgement(&mut self, peer: ValidatorIndex) {
        if let Some(link) = &mut self.links[peer.to_usize()] {
            link.unacknowledged_since = None;
        }
    }

    /// Returns the witnesses, this validator among them. There are none if the DAG, whose receipts
    /// take up to two `round_duration`s more than the quorum round trip, meets the target.
    pub fn plan_routes(
        &self,
        now: Duration,
        committee: &Committee,
        round_duration: Duration,
    ) -> Vec<Route> {
        let mut round_trips: Vec<_> = committee
            .iter_validators()
            .filter_map(|peer| Some((self.get_round_trip(now, peer)?, peer)))
            .collect();
        let Some(quorum_round_trip) =
            committee.find_threshold(&mut round_trips, Committee::is_quorum)
        else {
            return Vec::new();
        };
        let target = self.receipt_target.max(quorum_round_trip + MIN_TARGET_SLACK);
        if now < self.paused_until || quorum_round_trip + 2 * round_duration <= target {
            return Vec::new();
        }
        let mut routes: Vec<_> = round_trips
            .into_iter()
            .map(|(round_trip, witness)| Route {
                witness,
                slack: target.saturating_sub(round_trip),
            })
            .filter(|route| route.slack >= MIN_TARGET_SLACK / 2)
            .collect();
        // The number of messages to a witness falls with its slack, down to one per block.
        routes.sort_by_key(|&Route { witness, slack }| {
            let stake_per_message = u128::from(committee.get_stake(witness).0)
                * slack.min(2 * round_duration).as_micros();
            Reverse((witness == self.own_index, stake_per_message))
        });
        let (mut stake, spare_stake) = (Stake(0), committee.total_stake() / SPARE_STAKE_DIVISOR);
        routes.retain(|route| {
            let is_needed = !committee.is_quorum(stake.saturating_sub(spare_stake));
            stake += committee.get_stake(route.witness);
            is_needed
        });
        routes
    }

    fn get_round_trip(&self, now: Duration, peer: ValidatorIndex) -> Option<Duration> {
        if peer == self.own_index {
            return Some(Duration::ZERO);
        }
        let link = self.links[peer.to_usize()].as_ref()?;
        let is_responsive =
            link.unacknowledged_since.is_none_or(|since| now < since + SILENCE_TIMEOUT);
        link.samples.iter().min().copied().filter(|_| is_responsive)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_DURATION: Duration = Duration::from_millis(60);

    /// Returns a planner for validator 0, whose peers have the given round trips.
    fn build_planner(committee: &Committee, round_trips_ms: &[u64]) -> Planner {
        let mut planner = Planner::new(committee, ValidatorIndex(0), Duration::from_millis(250));
        for (peer, &round_trip_ms) in committee.iter_validators().skip(1).zip(round_trips_ms) {
            planner.set_connected(peer, true);
            assert_eq!(planner.take_due_pings(Duration::ZERO), [peer]);
            planner.record_pong(Duration::from_millis(round_trip_ms), peer);
        }
        planner
    }

    fn list_slacks(planner: &Planner, now: Duration, committee: &Committee) -> Vec<(u16, u128)> {
        let routes = planner.plan_routes(now, committee, ROUND_DURATION);
        routes.iter().map(|route| (route.witness.0, route.slack.as_millis())).collect()
    }

    #[test]
    fn near_quorum_needs_no_witness() {
        let committee = Committee::new(vec![Stake(1); 4]);
        let planner = build_planner(&committee, &[10, 130, 240]);
        assert_eq!(list_slacks(&planner, Duration::ZERO, &committee), []);
    }

    #[test]
    fn distant_quorum_uses_the_largest_stakes_and_replaces_a_silent_witness() {
        let committee = Committee::new(vec![Stake(30), Stake(25), Stake(25), Stake(10), Stake(10)]);
        let mut planner = build_planner(&committee, &[100, 240, 240, 250]);
        assert_eq!(
            list_slacks(&planner, Duration::ZERO, &committee),
            [(0, 270), (1, 170), (2, 30)]
        );
        planner.record_fragment(Duration::ZERO, ValidatorIndex(2));
        let expected = [(0, 280), (1, 180), (3, 40), (4, 30)];
        assert_eq!(list_slacks(&planner, SILENCE_TIMEOUT, &committee), expected);
    }
}
