//! When to propose, in which round, and with which parents.

use std::time::Duration;

use proofledger_protocol::{Epoch, Round, Stake, StakeTally, ValidatorIndex};

use crate::BlockRef;
use crate::credit::{Credit, CreditPlan};
use crate::dag::Node;
use crate::view::View;

/// A validator that is more rounds than this behind jumps to the head, even if commits stall.
const MAX_BACKFILL_ROUNDS: u64 = 20;
/// The number of consecutive undecided rounds from which the leader timeout grows.
const STALL_ROUNDS: u64 = 8;
const ROUNDS_PER_DOUBLING: u64 = 3;
const MAX_DOUBLINGS: u64 = 6;
/// The leader timeouts for which a quorum without equivocators is awaited. A block that cites one
/// is accepted only after fetches, so with a single timeout it would make its peers cite one too.
const CITABLE_QUORUM_TIMEOUTS: u32 = 4;
/// The minimum of that wait, because a short leader timeout makes no fetch faster.
const MIN_CITABLE_QUORUM_WAIT: Duration = Duration::from_secs(1);
/// A block with an overdraft needs fetches too, so the first shared credit takes as many timeouts.
const EXTRA_OVERDRAFT_TIMEOUTS: f64 = (CITABLE_QUORUM_TIMEOUTS - 1) as f64;
/// From this many uncommitted rounds, the round interval doubles every
/// `ROUNDS_PER_INTERVAL_DOUBLING` rounds, so the DAG grows with the logarithm of a stall's duration.
const MAX_FULL_SPEED_ROUNDS: u64 = 32;
const ROUNDS_PER_INTERVAL_DOUBLING: u64 = 8;
/// No quorum builds this far above its last leader: the interval there is 2^28 times its minimum.
pub(crate) const MAX_UNCOMMITTED_ROUNDS: u64 = 256;

/// The upper limit of [`get_securing_distance`].
pub const MAX_SECURING_ROUNDS: u64 = 20;

/// Returns for how many rounds a validator's later blocks must descend from its block. Releases
/// before protocol version 3 sign a receipt once a quorum's blocks within that distance cite it.
pub fn get_securing_distance(epoch: &Epoch) -> u64 {
    (epoch.parameters().gc_depth - 1).min(MAX_SECURING_ROUNDS)
}

pub(crate) struct Pacemaker {
    leader_timeout: Duration,
    signing_floor: Round,
    /// The round and time of the latest proposal since the start.
    last_proposal: Option<(Round, Duration)>,
    /// For each author, the highest round that a proposal has cited.
    cited_rounds: Vec<Round>,
    credit: Credit,
}

impl Pacemaker {
    pub fn new(validator_count: usize, leader_timeout: Duration) -> Self {
        let (cited_rounds, credit) = (vec![Round(0); validator_count], Credit::default());
        Self { leader_timeout, signing_floor: Round(0), last_proposal: None, cited_rounds, credit }
    }

    pub fn raise_signing_floor(&mut self, round: Round) {
        self.signing_floor = self.signing_floor.max(round);
    }

    /// Returns the round of the next block, if its parent quorum exists, and the time until which
    /// the block must wait unless more blocks arrive.
    pub fn plan_proposal(&self, now: Duration, view: &View) -> Option<(Round, Duration)> {
        let (round, paced_time) = self.pace_round(view)?;
        if now < paced_time || round == view.epoch.descriptor().first_round {
            return Some((round, paced_time));
        }
        let timeout_factor = compute_timeout_factor(view);
        let plan = &self.credit.get_plan(view, round, timeout_factor);
        // Each further leader timeout of waiting for cheaper parents adds one shared credit.
        let timeout_count =
            plan.overdraft_ratio + EXTRA_OVERDRAFT_TIMEOUTS * plan.overdraft_ratio.min(1.0);
        let credit_time =
            view.dag.get_quorum_time(round - 1)? + self.leader_timeout.mul_f64(timeout_count);
        if view.epoch.committee().is_quorum(view.dag.get_author_stake(round)) {
            return Some((round, credit_time));
        }
        let timeout = self.leader_timeout * timeout_factor;
        let wait = ParentWait { view, plan, now, round: round - 1, timeout };
        let deadline = wait.wait_for_leader().or_else(|| wait.wait_for_votes());
        let factor = (CITABLE_QUORUM_TIMEOUTS * timeout_factor).min(1 << MAX_DOUBLINGS);
        let timeout = MIN_CITABLE_QUORUM_WAIT.max(self.leader_timeout * factor);
        let wait = ParentWait { timeout, ..wait };
        let deadline = deadline.or_else(|| wait.wait_for_citable_quorum()).unwrap_or(now);
        Some((round, deadline.max(credit_time)))
    }

    /// Like [`Self::plan_proposal`], but without the waits for the leader, for votes and for credit.
    pub fn pace_round(&self, view: &View) -> Option<(Round, Duration)> {
        let round = self.select_round(view, view.own_index?);
        if round == view.epoch.descriptor().first_round {
            return Some((round, Duration::ZERO));
        }
        let quorum_time = view.dag.get_quorum_time(round - 1)?;
        let excess_rounds = round.saturating_sub(view.state.leader_round() + MAX_FULL_SPEED_ROUNDS);
        let slowdown =
            2_u32.saturating_pow(excess_rounds.div_ceil(ROUNDS_PER_INTERVAL_DOUBLING) as u32);
        let (committee, stake) = (view.epoch.committee(), view.dag.get_author_stake(round));
        if committee.is_quorum(stake) || (slowdown == 1 && committee.exceeds_one_third(stake)) {
            return Some((round, Duration::ZERO));
        }
        // Both starting points are no earlier than the first honest block of the previous round.
        let interval_start = match self.last_proposal {
            Some((last_round, proposed_at)) if last_round + 1 == round => proposed_at,
            _ => quorum_time,
        };
        Some((round, interval_start + slowdown * view.epoch.parameters().min_round_interval()))
    }

    /// Round k is passed over only if round k - 1 is decided, because its blocks are the votes
    /// and precommits that the two rounds below it need.
    fn select_round(&self, view: &View, own_index: ValidatorIndex) -> Round {
        let (head_round, leader_round) = (view.dag.quorum_round() + 1, view.state.leader_round());
        let mut last_round = view.get_own_round();
        // Receipts rely on each own block descending from those within the securing distance. The
        // signing floor after a disk loss covers that distance, so a recovered validator never waits.
        if last_round > view.dag.get_accepted_round(own_index) {
            last_round += get_securing_distance(&view.epoch);
        }
        let last_round = last_round.max(self.signing_floor);
        let round =
            last_round.max(leader_round).saturating_add(1).max(head_round.min(leader_round + 2));
        if head_round.saturating_sub(round) > MAX_BACKFILL_ROUNDS { head_round } else { round }
    }

    /// Returns the parents of a proposal for `round` in author order: the newest block of each
    /// author that the credit covers, unless an earlier proposal cites it.
    pub fn select_parents<'a>(&self, view: &'a View, round: Round) -> Vec<&'a Node> {
        let committee = view.epoch.committee();
        let lowest_round = round.saturating_sub(view.epoch.parameters().gc_depth);
        let plan = self.credit.get_plan(view, round, compute_timeout_factor(view));
        let newest_blocks = committee.iter_validators().filter_map(|author| {
            let first_round = lowest_round.max(self.cited_rounds[author.to_usize()] + 1);
            let last_round = view.dag.get_accepted_round(author).min(round - 1);
            Round::iter(first_round..=last_round)
                .rev()
                .find_map(|round| plan.find_covered(view, round, author))
        });
        let (excluded, mut parents): (Vec<_>, Vec<_>) =
            newest_blocks.partition(|parent| view.is_excluded(parent.reference.author));
        let is_strong = |parent: &&Node| parent.reference.round + 1 == round;
        let get_stake = |parent: &Node| committee.get_stake(parent.reference.author);
        let mut stake: Stake = parents.iter().copied().filter(is_strong).map(get_stake).sum();
        for parent in excluded.into_iter().filter(is_strong) {
            if !committee.is_quorum(stake) {
                stake += get_stake(parent);
                parents.push(parent);
            }
        }
        parents.sort_unstable_by_key(|parent| parent.reference.author);
        parents
    }

    pub fn record_proposal(
        &mut self,
        now: Duration,
        view: &View,
        round: Round,
        parents: &[BlockRef],
    ) {
        let plan = self.credit.get_plan(view, round, compute_timeout_factor(view));
        self.credit.record_proposal(&plan);
        for parent in parents {
            self.cited_rounds[parent.author.to_usize()] = parent.round;
        }
        self.last_proposal = Some((round, now));
    }
}

/// A decided round shows that the timeout suffices, so a stall below it is due to faulty
/// leaders, which a longer timeout would help. Its leader may be faulty too, hence the slow growth.
fn compute_timeout_factor(view: &View) -> u32 {
    let count_rounds_above = |round| view.dag.quorum_round().saturating_sub(round);
    let fast_doublings =
        count_rounds_above(view.get_decided_round() + STALL_ROUNDS) / ROUNDS_PER_DOUBLING;
    let slow_doublings = count_rounds_above(view.state.leader_round() + MAX_FULL_SPEED_ROUNDS)
        / ROUNDS_PER_INTERVAL_DOUBLING;
    1 << fast_doublings.max(slow_doublings).min(MAX_DOUBLINGS)
}

/// Decides whether to wait for more blocks of `round`, which already has a quorum. Each wait is
/// returned as the time at which it ends.
struct ParentWait<'a> {
    view: &'a View,
    plan: &'a CreditPlan,
    now: Duration,
    round: Round,
    timeout: Duration,
}

impl ParentWait<'_> {
    /// Returns until when a block by `author` is expected. The timeout runs from the quorum of the
    /// first round that `author` has not delivered, so a silent or lagging author costs one
    /// timeout in total, not one for each round that it leads.
    fn get_deadline(&self, author: ValidatorIndex) -> Option<Duration> {
        let next_round = self.view.dag.get_accepted_round(author) + 1;
        let deadline = self.view.dag.get_quorum_time(next_round)? + self.timeout;
        let is_usable = self.view.get_peer(author).is_connected && !self.view.is_excluded(author);
        (is_usable && next_round <= self.round && self.now < deadline).then_some(deadline)
    }

    fn find_citable(&self, author: ValidatorIndex) -> Option<&Node> {
        let node = self.plan.find_covered(self.view, self.round, author);
        node.filter(|_| !self.view.is_excluded(author))
    }

    /// Waits for the best-ranked validator whose block is present or expected.
    fn wait_for_leader(&self) -> Option<Duration> {
        let ranking = self.view.state.iter_ranking(&self.view.epoch, self.round);
        let mut absent = ranking.take_while(|&leader| self.find_citable(leader).is_none());
        absent.find_map(|leader| self.get_deadline(leader))
    }

    /// Waits while the expected blocks can spare the proposal from citing an equivocator.
    fn wait_for_citable_quorum(&self) -> Option<Duration> {
        let committee = self.view.epoch.committee();
        let citable =
            committee.iter_validators().filter(|&author| self.find_citable(author).is_some());
        if committee.is_quorum(StakeTally::from_validators(committee, citable).stake()) {
            return None;
        }
        committee.iter_validators().filter_map(|author| self.get_deadline(author)).min()
    }

    /// Waits while the expected blocks can complete a quorum of votes, without equivocators, for
    /// the best rank of the previous round that can still get one.
    fn wait_for_votes(&self) -> Option<Duration> {
        let committee = self.view.epoch.committee();
        let (mut voters, mut expected_stake, mut deadline) = (Vec::new(), Stake(0), Duration::MAX);
        for author in committee.iter_validators() {
            voters.extend(self.find_citable(author));
            if let Some(author_deadline) = self.get_deadline(author) {
                expected_stake += committee.get_stake(author);
                deadline = deadline.min(author_deadline);
            }
        }
        let leader_round = self.round - 1;
        let vote_stake = (self.view.state.iter_ranking(&self.view.epoch, leader_round))
            .filter(|&leader| self.view.dag.find_first(leader_round, leader).is_some())
            .map(|leader| {
                let votes = voters.iter().filter(|voter| voter.has_strong_parent(leader));
                votes.map(|voter| committee.get_stake(voter.reference.author)).sum::<Stake>()
            })
            .find(|vote_stake| committee.is_quorum(vote_stake + expected_stake))?;
        (!committee.is_quorum(vote_stake)).then_some(deadline)
    }
}
