//! Applies what catch-up fetched.

use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::CommitState;
use tracing::info;

use super::{Effect, Sequencer};
use crate::backlog::Unevaluated;
use crate::catch_up::Fetched;
use crate::{CommitSource, EvaluatorInput, LogCommand, PeerMessage, Snapshot};

impl<Ticket> Sequencer<Ticket> {
    pub(super) fn advance_catch_up(&mut self, now: Duration) {
        if !self.is_archive_busy {
            self.effects.extend(self.catch_up.take_history().into_iter().map(Effect::Archive));
        }
        let start_index = self.consensus.commit_state().index();
        while self.count_backlog_bytes() < self.epoch.limits().catch_up_backlog_bytes
            && let Some(fetched) = self.catch_up.poll_fetched(self.consensus.commit_state().index())
        {
            match fetched {
                Fetched::Commit(commit, ignored_blocks) => {
                    self.consensus.apply_commit(now, &commit);
                    self.check_fetched_own_blocks(now);
                    self.dispatch_commit(now, commit, CommitSource::Replayed { ignored_blocks });
                }
                Fetched::Snapshot(snapshot) => self.install_snapshot(now, snapshot),
            }
        }
        if self.consensus.commit_state().index() > start_index {
            self.advance_consensus(now);
        }
        let (commit_index, is_behind) =
            (self.consensus.commit_state().index(), self.is_dag_behind());
        for (peer, request) in self.catch_up.plan_requests(now, commit_index, is_behind) {
            self.send_message(peer, PeerMessage::CatchUpRequest(request));
        }
    }

    fn install_snapshot(&mut self, now: Duration, (snapshot, state): (Arc<Snapshot>, CommitState)) {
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
            tickets: Vec::new(),
        };
        self.track_evaluation(entry, state.leader_round());
        self.consensus.install_state(now, state);
        self.check_fetched_own_blocks(now);
        self.catch_up
            .add_history_gap(self.outbox.certified_index() + 1, &snapshot.certified.checkpoint);
        self.effects.push_back(Effect::Log(LogCommand::InstallSnapshot(snapshot.clone())));
        self.effects.push_back(Effect::Evaluate(EvaluatorInput::Snapshot(snapshot)));
    }
}
