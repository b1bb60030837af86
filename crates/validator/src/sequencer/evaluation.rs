//! Hands commits and votes to the evaluator, and takes its reports.

use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::Commit;
use proofledger_types::{CommitIndex, Round};

use super::{Effect, Sequencer};
use crate::backlog::Unevaluated;
use crate::{CommitSource, CommitSummary, EvaluatorInput, EvaluatorReport, LogCommand};

impl<Ticket> Sequencer<Ticket> {
    pub fn handle_report(&mut self, now: Duration, report: EvaluatorReport) {
        match report {
            EvaluatorReport::Evaluated { index, ignored_blocks, commit_limit, clock } => {
                self.deadline_clock = clock;
                self.core.consensus.set_commit_limit(commit_limit);
                self.finish_evaluation(now, index, ignored_blocks);
            }
            EvaluatorReport::Handover(handover) => {
                self.handle_handover(now, self.core.own_index, handover)
            }
            report => self.outbox.handle_report(report, self.core.epoch.limits()),
        }
    }

    fn finish_evaluation(&mut self, now: Duration, index: CommitIndex, ignored_blocks: Vec<u32>) {
        let Unevaluated { commit, byte_count, .. } = self.evaluation.pop(now, index);
        if let Some(commit) = commit {
            let (digest, byte_count) = (commit.compute_digest(), byte_count as u64);
            self.append_summary(CommitSummary { index, digest, byte_count, ignored_blocks });
            if !self.core.epoch.config().uses_streams {
                let own_blocks =
                    commit.blocks.iter().filter(|block| block.author() == self.core.own_index);
                let own_rounds = own_blocks.map(|block| block.round());
                self.mempool.handle_evaluated_blocks(commit.leader().round(), own_rounds);
            }
        }
    }

    /// Hands a commit to the log and to the evaluator.
    pub(super) fn dispatch_commit(
        &mut self,
        now: Duration,
        commit: Arc<Commit>,
        source: CommitSource,
    ) {
        let byte_count = borsh::object_length(&commit).expect("a commit has an encoding");
        if let CommitSource::Replayed { .. } = source {
            self.log.add_bytes(byte_count);
        }
        let entry = Unevaluated {
            index: commit.index,
            commit: Some(commit.clone()),
            byte_count,
            queued_at: now,
            checkpoint_round: None,
        };
        self.track_evaluation(entry, commit.leader().round());
        self.effects.push_back(Effect::Log(LogCommand::AppendCommit(commit.clone())));
        self.forward_votes();
        self.effects.push_back(Effect::Evaluate(EvaluatorInput::Commit(commit, source)));
    }

    /// Adds `entry` to the backlog, with the consequences of its reaching `leader_round`.
    pub(super) fn track_evaluation(&mut self, mut entry: Unevaluated, leader_round: Round) {
        let parameters = self.core.epoch.parameters();
        let crossed_rounds = self.evaluation.leader_round() + 1..=leader_round;
        let regular_round = parameters.round_up_to_checkpoint(*crossed_rounds.start());
        let rounds = [regular_round, self.deadline_clock.period_deadline].into_iter();
        entry.checkpoint_round = rounds.filter(|round| crossed_rounds.contains(round)).min();
        self.evaluation.push(entry, leader_round);
    }

    pub(super) fn append_summary(&mut self, summary: CommitSummary) {
        self.log.add_bytes(size_of::<CommitSummary>());
        self.effects.push_back(Effect::Log(LogCommand::AppendSummary(summary)));
    }

    pub(super) fn forward_votes(&mut self) {
        if !self.core.new_votes.is_empty() {
            let votes = std::mem::take(&mut self.core.new_votes);
            self.effects.push_back(Effect::Evaluate(EvaluatorInput::Votes(votes)));
        }
    }
}
