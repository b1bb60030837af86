//! Paces the answers to peers that catch up, so that they use only the spare capacity of the uplink.
//!
//! Own fragments and acknowledgements share that link, and a quorum may need them. So the rate of
//! these *bulk* answers yields to a queue that is too short to shrink a congestion window.

use std::collections::VecDeque;
use std::time::Duration;

use proofledger_types::{CommitIndex, Epoch};

use crate::backlog::MAX_UNEVALUATED_COMMITS;
use crate::{CatchUpRequest, PeerMessage};

/// Each peer gets one bulk answer in this time, whatever the rate. So catch-up ends even beside an
/// overload, and no request times out for the pacing alone.
const MAX_BULK_INTERVAL: Duration = Duration::from_secs(1);
/// A peer's requests wait only while it owes this much, so small answers follow each other at once.
const MAX_DEBT_BYTES: usize = 64 << 10;
/// An increase starts from half of the rate of the payload, or from this rate for each validator.
/// With 100, that is a fifth of the gigabit for which the receive windows are sized.
const INITIAL_RATE_PER_VALIDATOR: f64 = 250e3;
/// The rate falls while the queue of the uplink is longer.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(20);
/// The times in which the rate grows and falls by a factor of e. A queue shows after 0.7 s, in which
/// this growth adds about 100 ms to it.
const GROWTH_TIME: Duration = Duration::from_secs(5);
const DECAY_TIME: Duration = Duration::from_millis(500);
/// The rate stays above this fraction of the initial one, so that it recovers within seconds.
const MIN_FACTOR: f64 = 0.25;

/// A peer that the quorum may need asks for a commit's fragments within this time, also in a retry.
const RECENT_COMMIT_TIME: Duration = Duration::from_secs(2);

/// The own commits whose fragments are not bulk, with the times at which they were first seen. Slow
/// rounds make large commits, so their number alone would not bound the bytes.
#[derive(Default)]
pub(super) struct RecentCommits {
    commits: VecDeque<(Duration, CommitIndex)>,
    /// The last commit that is no longer recent.
    last_old_index: CommitIndex,
}

impl RecentCommits {
    pub fn observe_commit(&mut self, now: Duration, index: CommitIndex) {
        if index > self.commits.back().map_or(self.last_old_index, |&(_, last)| last) {
            self.commits.push_back((now, index));
        }
        // A peer that is further behind signs no block.
        let min_index = index.saturating_sub(MAX_UNEVALUATED_COMMITS as u64 + 1);
        self.last_old_index = self.last_old_index.max(min_index);
        while let Some((_, old_index)) =
            self.commits.pop_front_if(|(time, _)| *time + RECENT_COMMIT_TIME <= now)
        {
            self.last_old_index = self.last_old_index.max(old_index);
        }
    }

    /// Returns whether `message` asks for stored data on behalf of a peer that is catching up.
    pub fn is_bulk_request(&self, message: &PeerMessage) -> bool {
        match message {
            PeerMessage::CatchUpRequest(CatchUpRequest::Chunk { .. }) => true,
            PeerMessage::CatchUpRequest(CatchUpRequest::Fragments(request)) => {
                request.commit <= self.last_old_index
            }
            _ => false,
        }
    }
}

/// The bytes of a peer's bulk answers that the rate has not paid for.
#[derive(Clone, Copy, Default)]
pub(super) struct BulkDebt {
    byte_count: usize,
    forgiven_at: Duration,
}

impl BulkDebt {
    pub fn count_bytes(&self, now: Duration) -> usize {
        if now < self.forgiven_at { self.byte_count } else { 0 }
    }

    pub fn allows_answer(&self, now: Duration) -> bool {
        self.count_bytes(now) < MAX_DEBT_BYTES
    }

    pub fn add_answer(&mut self, now: Duration, byte_count: usize) {
        let byte_count = self.count_bytes(now) + byte_count;
        *self = Self { byte_count, forgiven_at: now + MAX_BULK_INTERVAL };
    }

    /// Replaces the estimate of the last answer's size.
    pub fn correct_answer(&mut self, estimated_bytes: usize, byte_count: usize) {
        let excess_bytes = estimated_bytes.saturating_sub(byte_count);
        self.byte_count = self.byte_count.saturating_sub(excess_bytes);
    }
}

/// The rate of all bulk answers together.
pub(super) struct BulkRate {
    min_initial_rate: f64,
    /// The size of the ordered fragments. Their weight falls to 1/e in `GROWTH_TIME`.
    payload_bytes: f64,
    /// The rate as a multiple of the initial one.
    factor: f64,
}

impl BulkRate {
    pub fn new(epoch: &Epoch) -> Self {
        let min_initial_rate = INITIAL_RATE_PER_VALIDATOR * epoch.committee().size() as f64;
        Self { min_initial_rate, payload_bytes: 0.0, factor: 1.0 }
    }

    pub fn record_payload(&mut self, byte_count: usize) {
        self.payload_bytes += byte_count as f64;
    }

    /// Divides the bytes of `elapsed` equally among `debts`, and adapts the rate. `queue_delay` is
    /// that of the uplink, or `None` while no own fragment uses it, which cancels every debt.
    pub fn repay_debts(
        &mut self,
        elapsed: Duration,
        queue_delay: Option<Duration>,
        mut debts: Vec<&mut BulkDebt>,
    ) {
        self.payload_bytes *= (-elapsed.div_duration_f64(GROWTH_TIME)).exp();
        let payload_rate = self.payload_bytes / GROWTH_TIME.as_secs_f64();
        let rate = self.factor * self.min_initial_rate.max(payload_rate / 2.0);
        // The host has not run for longer, so the link's capacity of that time is gone.
        let elapsed = elapsed.min(DECAY_TIME / 4);
        let mut pool = match queue_delay {
            Some(_) => (rate * elapsed.as_secs_f64()) as usize,
            None => usize::MAX,
        };
        debts.sort_by_key(|debt| std::cmp::Reverse(debt.byte_count));
        while let Some(debt) = debts.pop() {
            let byte_count = debt.byte_count.min(pool / (debts.len() + 1));
            debt.byte_count -= byte_count;
            pool -= byte_count;
        }
        let (is_queued, is_used_up) = (queue_delay > Some(MAX_QUEUE_DELAY), pool == 0);
        // A rate that is not used up has not been tested, so it returns to the initial one.
        let exponent = match is_used_up || self.factor < 1.0 {
            _ if is_queued => -elapsed.div_duration_f64(DECAY_TIME),
            true => elapsed.div_duration_f64(GROWTH_TIME),
            false => -elapsed.div_duration_f64(GROWTH_TIME),
        };
        self.factor = (self.factor * exponent.exp()).max(MIN_FACTOR);
    }
}

#[cfg(test)]
mod tests {
    use proofledger_types::testnet::TestnetSeed;
    use proofledger_types::{Chain, Parameters, Registry, Stake};

    use super::*;

    const STEP: Duration = Duration::from_millis(10);
    const ANSWER_BYTES: usize = 500_000;

    /// Serves 32 peers for 20 s through an uplink with `spare_rate`, whose queue shows 0.7 s late.
    /// Returns the mean rate, the longest queue, and the fewest answers to one peer.
    fn run_uplink(spare_rate: f64) -> (f64, Duration, usize) {
        let genesis = TestnetSeed(0).build_genesis(
            Parameters::default(),
            &[Stake(1); 100],
            &Registry::default(),
        );
        let mut rate = BulkRate::new(Chain::new(genesis).unwrap().genesis_epoch());
        let (mut debts, mut answer_counts) = ([BulkDebt::default(); 32], [0; 32]);
        let (mut queued_bytes, mut delays) = (0.0, vec![Duration::ZERO; 70]);
        for step in 0..2000 {
            // The peers return within a second.
            for (debt, count) in debts.iter_mut().zip(&mut answer_counts).take(1 + step / 3) {
                if debt.allows_answer(STEP * step as u32) {
                    debt.add_answer(STEP * step as u32, ANSWER_BYTES);
                    (*count, queued_bytes) = (*count + 1, queued_bytes + ANSWER_BYTES as f64);
                }
            }
            queued_bytes = (queued_bytes - spare_rate * STEP.as_secs_f64()).max(0.0);
            delays.push(Duration::from_secs_f64(queued_bytes / 125e6));
            let standing_delay = delays[step + 1..step + 51].iter().copied().min();
            rate.repay_debts(STEP, standing_delay, debts.iter_mut().collect());
        }
        let byte_count = answer_counts.iter().sum::<usize>() * ANSWER_BYTES;
        let max_delay = delays.into_iter().max().unwrap();
        (byte_count as f64 / 20.0, max_delay, answer_counts.into_iter().min().unwrap())
    }

    #[test]
    fn bulk_answers_use_most_of_the_spare_capacity_with_a_short_queue() {
        for spare_rate in [30e6, 85e6] {
            let (mean_rate, max_delay, _) = run_uplink(spare_rate);
            assert!(mean_rate > 0.5 * spare_rate, "{mean_rate} of {spare_rate} bytes per second");
            assert!(max_delay.as_millis() < 200, "the queue reached {max_delay:?}");
        }
    }

    #[test]
    fn commit_is_recent_for_twelve_further_commits_and_two_seconds() {
        for (interval_ms, expected_index) in [(100, 87), (500, 96), (5000, 99)] {
            let mut recent = RecentCommits::default();
            for index in 1..=100 {
                recent
                    .observe_commit(Duration::from_millis(index * interval_ms), CommitIndex(index));
            }
            assert_eq!(recent.last_old_index, expected_index, "commits of {interval_ms} ms");
        }
    }

    #[test]
    fn each_peer_gets_one_answer_a_second_without_spare_capacity() {
        let (mean_rate, _, min_answer_count) = run_uplink(0.0);
        assert!(min_answer_count >= 19 && mean_rate < 18e6, "{min_answer_count}, {mean_rate}");
    }
}
