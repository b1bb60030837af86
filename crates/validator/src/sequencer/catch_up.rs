//! Applies what catch-up fetched.

use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::CommitState;
use tracing::info;

use super::{Effect, Sequencer};
use crate::backlog::Unevaluated;
use crate::catch_up::Fetched;
use crate::{
    CommitSource, EvaluatorInput, FatalError, HistoryGap, LogCommand, PeerMessage, Snapshot,
};

impl<Ticket> Sequencer<Ticket> {
    pub(super) fn advance_catch_up(&mut self, now: Duration) -> Result<(), FatalError> {
        if !self.is_archive_busy {
            self.effects.extend(self.core.catch_up.take_history().into_iter().map(Effect::Archive));
        }
        let start_index = self.core.consensus.commit_state().index();
        while self.count_backlog_bytes() < self.core.epoch.limits().catch_up_backlog_bytes
            && let Some(fetched) = self.poll_fetched()
        {
            match fetched {
                Fetched::Commit(commit, ignored_blocks) => {
                    self.core.consensus.apply_commit(now, &commit);
                    self.check_fetched_own_blocks(now);
                    self.dispatch_commit(now, commit, CommitSource::Replayed { ignored_blocks });
                }
                Fetched::Snapshot(snapshot) => self.install_snapshot(now, snapshot)?,
            }
        }
        if self.core.consensus.commit_state().index() > start_index {
            self.advance_consensus(now);
        }
        let (commit_index, is_behind) = (
            self.core.consensus.commit_state().index(),
            self.is_dag_behind() || self.is_superseded(),
        );
        for (peer, request) in self.core.catch_up.plan_requests(now, commit_index, is_behind) {
            self.send_message(peer, PeerMessage::CatchUpRequest(request));
        }
        Ok(())
    }

    /// A snapshot of a later epoch holds back the commits, so that the evaluator becomes idle.
    fn poll_fetched(&mut self) -> Option<Fetched> {
        let commit_index = self.core.consensus.commit_state().index();
        let is_applicable = match self.core.catch_up.get_snapshot_epoch(commit_index) {
            Some(epoch) => epoch == self.core.epoch.index() || self.can_leave_epoch(),
            None => !self.core.consensus.is_at_commit_limit(),
        };
        is_applicable.then(|| self.core.catch_up.poll_fetched(commit_index))?
    }

    fn install_snapshot(
        &mut self,
        now: Duration,
        (snapshot, state): (Arc<Snapshot>, CommitState),
    ) -> Result<(), FatalError> {
        info!(
            commit_index = state.index().0,
            byte_count = snapshot.bytes.len(),
            "installing a snapshot"
        );
        let entry = Unevaluated {
            index: state.index(),
            commit: None,
            byte_count: snapshot.bytes.len(),
            queued_at: now,
            checkpoint_round: None,
        };
        let (checkpoint, leader_round) = (&snapshot.certified.checkpoint, state.leader_round());
        let later_epoch =
            Some(checkpoint.get_epoch()).filter(|&epoch| epoch > self.core.epoch.index());
        match later_epoch {
            Some(epoch) => self.replace_core(now, epoch, state)?,
            None => self.core.consensus.install_state(now, state),
        }
        self.track_evaluation(entry, leader_round);
        self.check_fetched_own_blocks(now);
        self.core.catch_up.add_history_gap(HistoryGap {
            first_index: self.outbox.certified_index() + 1,
            last_index: checkpoint.index,
            last_digest: checkpoint.compute_digest(),
        });
        self.effects.push_back(Effect::Log(LogCommand::InstallSnapshot(snapshot.clone())));
        self.effects.extend(later_epoch.map(LogCommand::StartEpoch).map(Effect::Log));
        self.effects.push_back(Effect::Evaluate(EvaluatorInput::Snapshot(snapshot)));
        Ok(())
    }
}
