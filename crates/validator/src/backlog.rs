//! The commits and snapshots that are not evaluated yet, for backpressure.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::Commit;
use proofledger_types::{CommitIndex, Fragment, Round};

/// No block is proposed while this many commits await evaluation.
pub(crate) const MAX_UNEVALUATED_COMMITS: usize = 12;

/// A commit or snapshot that the evaluator has not finished.
pub(crate) struct Unevaluated {
    pub index: CommitIndex,
    /// `None` for a snapshot.
    pub commit: Option<Arc<Commit>>,
    /// The length of its encoding.
    pub byte_count: usize,
    /// The size of the fragments that it orders, including the missing ones.
    pub payload_bytes: usize,
    /// Empty until the evaluator has been given them.
    pub fragments: Vec<Arc<Fragment>>,
    pub leader_round: Round,
    pub settled_round: Round,
    pub queued_at: Duration,
    /// When the evaluator was given it.
    pub started_at: Duration,
    /// The first checkpoint round that it crosses.
    pub checkpoint_round: Option<Round>,
}

impl Unevaluated {
    fn count_bytes(&self) -> usize {
        self.byte_count + self.payload_bytes
    }
}

pub(crate) struct EvaluationBacklog {
    /// The entries that the evaluator has been given.
    evaluating: VecDeque<Unevaluated>,
    /// The later commits, of which the first lacks a fragment.
    waiting: VecDeque<Unevaluated>,
    evaluating_bytes: usize,
    waiting_bytes: usize,
    /// The leader round of the newest entry that has been added.
    leader_round: Round,
}

impl EvaluationBacklog {
    pub fn new(leader_round: Round) -> Self {
        Self {
            evaluating: VecDeque::new(),
            waiting: VecDeque::new(),
            evaluating_bytes: 0,
            waiting_bytes: 0,
            leader_round,
        }
    }

    pub fn leader_round(&self) -> Round {
        self.leader_round
    }

    /// Adds a commit that waits for [`Self::start_commit`].
    pub fn push_commit(&mut self, entry: Unevaluated) {
        self.leader_round = entry.leader_round;
        self.waiting_bytes += entry.count_bytes();
        self.waiting.push_back(entry);
    }

    /// Notes that the evaluator has been given the oldest waiting commit.
    pub fn start_commit(&mut self, now: Duration, fragments: Vec<Arc<Fragment>>) {
        let entry = self.waiting.pop_front().expect("the assembler holds the same commits");
        self.waiting_bytes -= entry.count_bytes();
        self.start_entry(Unevaluated { fragments, started_at: now, ..entry });
    }

    /// Notes that the evaluator has been given a snapshot, and drops the commits that it covers.
    pub fn start_snapshot(&mut self, entry: Unevaluated) {
        while let Some(covered) = self.waiting.pop_front_if(|commit| commit.index <= entry.index) {
            self.waiting_bytes -= covered.count_bytes();
        }
        self.leader_round = self.leader_round.max(entry.leader_round);
        self.start_entry(entry);
    }

    fn start_entry(&mut self, entry: Unevaluated) {
        self.evaluating_bytes += entry.count_bytes();
        self.evaluating.push_back(entry);
    }

    pub fn pop(&mut self, index: CommitIndex) -> Unevaluated {
        let entry = self.evaluating.pop_front().filter(|entry| entry.index == index);
        let entry = entry.expect("the evaluator reports each input once, in order");
        self.evaluating_bytes -= entry.count_bytes();
        entry
    }

    fn iter_entries(&self) -> impl Iterator<Item = &Unevaluated> {
        self.evaluating.iter().chain(&self.waiting)
    }

    pub fn is_evaluated(&self, index: CommitIndex) -> bool {
        self.iter_entries().next().is_none_or(|entry| entry.index > index)
    }

    /// Includes the commits that wait for fragments.
    pub fn len(&self) -> usize {
        self.evaluating.len() + self.waiting.len()
    }

    /// Returns whether the evaluator has finished everything that it has been given.
    pub fn is_evaluator_idle(&self) -> bool {
        self.evaluating.is_empty()
    }

    /// Includes the commits that wait for fragments, with the size of those fragments.
    pub fn byte_count(&self) -> usize {
        self.evaluating_bytes + self.waiting_bytes
    }

    pub fn evaluating_bytes(&self) -> usize {
        self.evaluating_bytes
    }

    /// Returns how long the oldest entry has waited.
    pub fn get_delay(&self, now: Duration) -> Duration {
        self.iter_entries().next().map_or(Duration::ZERO, |entry| now - entry.queued_at)
    }

    /// Returns [`Self::get_delay`], or zero while the evaluator only waits for fragments, which a
    /// faulty author can cause.
    pub fn get_evaluator_delay(&self, now: Duration) -> Duration {
        self.evaluating.front().map_or(Duration::ZERO, |entry| now - entry.queued_at)
    }

    /// Returns the round of the oldest checkpoint that is committed but has no own vote yet.
    pub fn get_oldest_checkpoint_round(&self) -> Option<Round> {
        self.iter_entries().find_map(|entry| entry.checkpoint_round)
    }
}
