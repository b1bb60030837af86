//! Hands commits and votes to the evaluator, and takes its reports.

use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::Commit;
use proofledger_types::{CommitIndex, Fragment, Round, ValidatorIndex, Vote};

use super::epoch_core::EpochCore;
use super::{Follower, FragmentCache};
use crate::backlog::Unevaluated;
use crate::streams::{CompleteCommit, EvaluatedFragment, EvaluatedPayload, EvaluatorLoad};
use crate::{
    BlockVote, CommitSource, CommitSummary, DeadlineClock, Effect, EvaluatorInput, EvaluatorReport,
    LogCommand,
};

impl Follower {
    /// Takes the fields of [`EvaluatorReport::Evaluated`].
    pub fn finish_evaluation(
        &mut self,
        now: Duration,
        index: CommitIndex,
        ignored_blocks: Vec<u32>,
        commit_limit: Round,
        clock: DeadlineClock,
    ) -> EvaluatedPayload {
        self.deadline_clock.advance(clock);
        self.core.consensus.set_commit_limit(commit_limit);
        let Unevaluated {
            commit,
            byte_count,
            fragments,
            leader_round,
            settled_round,
            started_at,
            ..
        } = self.evaluation.pop(index);
        // The indexes of `ignored_blocks` continue from the blocks into the fragments.
        let first_index = commit.as_ref().map_or(0, |commit| commit.blocks.len() as u32);
        let fragments = fragments.into_iter().zip(first_index..).map(|(fragment, index)| {
            EvaluatedFragment { fragment, is_ignored: ignored_blocks.binary_search(&index).is_ok() }
        });
        let backlog_bytes = self.evaluation.evaluating_bytes();
        let load = EvaluatorLoad { delay: now - started_at, backlog_bytes };
        let payload =
            EvaluatedPayload { leader_round, settled_round, fragments: fragments.collect(), load };
        if let Some(commit) = commit {
            let (digest, byte_count) = (commit.compute_digest(), byte_count as u64);
            self.append_summary(CommitSummary { index, digest, byte_count, ignored_blocks });
        }
        payload
    }

    /// Notes the checkpoint that `report` shows to be certified, if any.
    pub fn record_certificate(&mut self, report: &EvaluatorReport) {
        self.certified_index = self.certified_index.max(report.get_certified_index());
        if let EvaluatorReport::Certified(certificate) = report {
            self.fork_check.record_certificate(certificate);
        }
    }

    /// Logs a commit, and hands it to the evaluator once its fragments are complete.
    pub(super) fn dispatch_commit(
        &mut self,
        now: Duration,
        commit: Arc<Commit>,
        source: CommitSource,
        cache: &impl FragmentCache,
    ) {
        if let CommitSource::Replayed { .. } = source {
            self.log.add_bytes(count_commit_bytes(&commit));
        }
        self.effects.push_back(Effect::Log(LogCommand::AppendCommit(commit.clone())));
        self.queue_commit(now, commit, source, cache);
        self.dispatch_complete_commits(now, cache);
    }

    /// Adds a logged commit to the backlog and to the assembler.
    pub(super) fn queue_commit(
        &mut self,
        now: Duration,
        commit: Arc<Commit>,
        source: CommitSource,
        cache: &impl FragmentCache,
    ) {
        let EpochCore { epoch, order, assembler, catch_up, budgets, .. } = &mut self.core;
        let (payload, leader_round) = (order.apply_commit(epoch, &commit), commit.leader().round());
        catch_up.record_payload(payload.count_bytes());
        if let CommitSource::Decided { .. } = source {
            budgets.record_payload(payload.count_bytes());
        }
        let crossed_rounds = self.evaluation.leader_round() + 1..=leader_round;
        let regular_round = epoch.parameters().round_up_to_checkpoint(*crossed_rounds.start());
        let rounds = [regular_round, self.deadline_clock.period_deadline].into_iter();
        self.evaluation.push_commit(Unevaluated {
            index: commit.index,
            commit: Some(commit.clone()),
            byte_count: count_commit_bytes(&commit),
            payload_bytes: payload.count_bytes(),
            fragments: Vec::new(),
            leader_round,
            settled_round: order.settled_round(),
            queued_at: now,
            started_at: now,
            checkpoint_round: rounds.filter(|round| crossed_rounds.contains(round)).min(),
        });
        assembler
            .push_commit(commit, source, &payload, |digest| cache.get_fragment(digest).cloned());
    }

    pub(super) fn dispatch_complete_commits(&mut self, now: Duration, cache: &impl FragmentCache) {
        while let Some(CompleteCommit { commit, fragments, source }) =
            self.core.assembler.poll_complete(|digest| cache.get_fragment(digest).cloned())
        {
            self.append_payload(&commit, &fragments, &source, cache);
            self.evaluation.start_commit(now, fragments.clone());
            self.forward_votes();
            let is_verified = |fragment: &Arc<_>| cache.is_verified(fragment);
            let source = match source {
                CommitSource::Decided { closed_round, .. } => CommitSource::Decided {
                    closed_round,
                    verified_fragments: fragments.iter().map(is_verified).collect(),
                },
                replayed => replayed,
            };
            let input = EvaluatorInput::Commit(commit, fragments, source);
            self.effects.push_back(Effect::Evaluate(input));
        }
    }

    fn append_payload(
        &mut self,
        commit: &Commit,
        fragments: &[Arc<Fragment>],
        source: &CommitSource,
        cache: &impl FragmentCache,
    ) {
        let EpochCore { epoch, recent_payloads, .. } = &mut self.core;
        let references = fragments.iter().map(|fragment| fragment.reference());
        let fetched = references.filter(|entry| cache.get_fragment(&entry.digest).is_none());
        self.log.add_bytes(fetched.map(|entry| entry.byte_count as usize).sum());
        let (index, leader_round) = (commit.index, commit.leader().round());
        // Peers have evaluated a commit that catch-up fetched, so they will not ask for it.
        if let CommitSource::Decided { .. } = source {
            recent_payloads.push_payload(epoch.limits(), index, leader_round, fragments.to_vec());
        }
        self.effects.push_back(Effect::Log(LogCommand::AppendPayload(index, fragments.to_vec())));
    }

    pub(super) fn append_summary(&mut self, summary: CommitSummary) {
        self.log.add_bytes(size_of::<CommitSummary>());
        self.effects.push_back(Effect::Log(LogCommand::AppendSummary(summary)));
    }

    /// Takes votes that `author` has sent outside a block.
    pub fn handle_direct_votes(&mut self, author: ValidatorIndex, votes: &[Vote]) {
        let block_round = self.core.consensus.highest_round();
        let votes = votes.iter().take(self.core.epoch.limits().block_votes);
        self.core.new_votes.extend(votes.map(|&vote| BlockVote { author, block_round, vote }));
        self.forward_votes();
    }

    /// Hands the votes and the endorsements of new blocks to the evaluator.
    pub(super) fn forward_votes(&mut self) {
        if !self.core.new_endorsements.is_empty() {
            let endorsements = std::mem::take(&mut self.core.new_endorsements);
            self.effects.push_back(Effect::Evaluate(EvaluatorInput::Endorsements(endorsements)));
        }
        if !self.core.new_votes.is_empty() {
            let votes = std::mem::take(&mut self.core.new_votes);
            self.effects.push_back(Effect::Evaluate(EvaluatorInput::Votes(votes)));
        }
    }
}

fn count_commit_bytes(commit: &Commit) -> usize {
    borsh::object_length(commit).expect("a commit has an encoding")
}
