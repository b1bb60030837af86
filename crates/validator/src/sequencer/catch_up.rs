//! Applies what catch-up fetched, fetches missing fragments, and answers the same requests of peers.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::ValidatorIndex;
use proofledger_types::api::NodePhase;
use tracing::info;

use super::epoch_core::EpochCore;
use super::{Effect, Sequencer};
use crate::backlog::Unevaluated;
use crate::catch_up::LocalIndexes;
use crate::sequence_state::SequenceState;
use crate::{
    CatchUpRequest, CatchUpResponse, CommitSource, EvaluatorInput, FatalError, FragmentRequest,
    FragmentResponse, HistoryGap, LogCommand, PeerMessage, Snapshot,
};

impl<Ticket> Sequencer<Ticket> {
    fn get_local_indexes(&self) -> LocalIndexes {
        let committed = self.core.consensus.commit_state().index();
        let complete = self.core.assembler.get_first_index().map_or(committed, |index| index - 1);
        LocalIndexes { committed, complete }
    }

    pub(super) fn advance_catch_up(&mut self, now: Duration) -> Result<(), FatalError> {
        if self.log.has_synced(self.snapshot_sync_number) {
            self.effects.extend(self.core.catch_up.take_history().into_iter().map(Effect::Archive));
        }
        let start_index = self.core.consensus.commit_state().index();
        while self.apply_fetched(now)? {}
        if self.core.consensus.commit_state().index() > start_index {
            self.advance_consensus(now);
        }
        let (indexes, is_behind) =
            (self.get_local_indexes(), self.is_dag_behind() || self.is_superseded());
        for (peer, request) in self.core.catch_up.plan_requests(now, indexes, is_behind) {
            self.send_message(peer, PeerMessage::CatchUpRequest(request));
        }
        Ok(())
    }

    /// At the end of a catch-up, its records count as missing until the archive has synced them.
    pub(super) fn sync_replayed_history(&mut self, was_ready: bool) {
        if self.phase == NodePhase::Ready {
            let index = self.outbox.certified_index();
            let record_count =
                index.saturating_sub(std::mem::replace(&mut self.archived_index, index));
            if !was_ready && record_count > 0 {
                self.core.catch_up.request_history_sync(record_count);
            }
        }
    }

    /// Applies a downloaded snapshot or commit, and returns whether there was one that could be. A
    /// snapshot holds back the commits, so that the evaluator becomes idle. It does not wait for
    /// the commits that lack fragments, because peers may have pruned those.
    fn apply_fetched(&mut self, now: Duration) -> Result<bool, FatalError> {
        let LocalIndexes { committed, complete } = self.get_local_indexes();
        let limits = *self.core.epoch.limits();
        if self.evaluation.evaluating_bytes().max(self.log.count_bytes()).max(self.archive_bytes)
            >= limits.catch_up_backlog_bytes
        {
            return Ok(false);
        }
        if let Some(epoch) = self.core.catch_up.get_snapshot_epoch(complete) {
            if (epoch == self.core.epoch.index() || self.can_leave_epoch())
                && let Some((snapshot, state)) = self.core.catch_up.take_snapshot(complete)
            {
                self.install_snapshot(now, snapshot, state)?;
                return Ok(true);
            }
        } else if self.evaluation.byte_count() < limits.get_fetch_window_bytes()
            && !self.core.consensus.is_at_commit_limit()
            && let Some((commit, ignored_blocks)) = self.core.catch_up.take_commit(committed)
        {
            if commit.previous_digest != self.core.consensus.commit_state().digest() {
                return Err(FatalError::ForkedCommit(commit.index));
            }
            self.core.consensus.apply_commit(now, &commit);
            self.check_fetched_own_blocks(now);
            self.dispatch_commit(now, commit, CommitSource::Replayed { ignored_blocks });
            return Ok(true);
        }
        Ok(false)
    }

    /// Consensus may be ahead of the snapshot. It then keeps its state and its later commits.
    fn install_snapshot(
        &mut self,
        now: Duration,
        snapshot: Arc<Snapshot>,
        SequenceState { commits, payloads }: SequenceState,
    ) -> Result<(), FatalError> {
        let (index, byte_count) = (commits.index(), snapshot.bytes.len());
        info!(commit_index = index.0, byte_count, "installing a snapshot");
        self.evaluation.start_snapshot(Unevaluated {
            index,
            commit: None,
            byte_count,
            payload_bytes: 0,
            fragments: Vec::new(),
            leader_round: commits.leader_round(),
            settled_round: payloads.settled_round(),
            queued_at: now,
            started_at: now,
            checkpoint_round: None,
        });
        self.core.assembler.discard_through(index);
        let checkpoint = &snapshot.certified.checkpoint;
        let later_epoch =
            Some(checkpoint.get_epoch()).filter(|&epoch| epoch > self.core.epoch.index());
        if index > self.core.consensus.commit_state().index() {
            match later_epoch {
                Some(epoch) => self.replace_core(now, epoch, commits)?,
                None => self.core.consensus.install_state(now, commits),
            }
            self.core.order = payloads;
        }
        self.check_fetched_own_blocks(now);
        let gap = HistoryGap {
            // An abandoned history can have more checkpoints than the snapshot.
            first_index: checkpoint.index.min(self.outbox.certified_index() + 1),
            last_index: checkpoint.index,
            last_digest: checkpoint.compute_digest(),
        };
        self.core.catch_up.add_history_gap(gap, checkpoint);
        self.archived_index = checkpoint.index;
        self.effects.push_back(Effect::Log(LogCommand::InstallSnapshot(snapshot.clone())));
        self.effects.extend(later_epoch.map(LogCommand::StartEpoch).map(Effect::Log));
        self.snapshot_sync_number = self.log.request_sync();
        self.effects.push_back(Effect::Evaluate(EvaluatorInput::Snapshot(snapshot)));
        self.dispatch_complete_commits(now);
        Ok(())
    }

    /// Dispatches the commits that have become complete, and requests the missing fragments.
    pub(super) fn advance_assembler(&mut self, now: Duration) {
        self.dispatch_complete_commits(now);
        // Fetched blocks overtake fetched fragments, and on a full downlink would starve them.
        self.core.consensus.set_fetching_suspended(self.get_local_indexes().is_payload_behind());
        let EpochCore { assembler, witness, catch_up, consensus, .. } = &mut self.core;
        let (round_trip, evaluating_bytes) =
            (catch_up.get_round_trip(now), self.evaluation.evaluating_bytes());
        consensus.set_round_trip(round_trip);
        let requests = assembler.plan_requests(now, round_trip, evaluating_bytes, |digest| {
            witness.get_fragment(digest).cloned()
        });
        for (peer, request) in requests {
            self.send_message(
                peer,
                PeerMessage::CatchUpRequest(CatchUpRequest::Fragments(request)),
            );
        }
    }

    pub(super) fn answer_request(&mut self, peer: ValidatorIndex, request: CatchUpRequest) {
        if let CatchUpRequest::Fragments(request) = &request
            && let Some(response) = self.answer_from_memory(request)
        {
            let response = CatchUpResponse::Fragments(response);
            return self.send_message(peer, PeerMessage::CatchUpResponse(response));
        }
        self.effects.push_back(Effect::Serve { peer, request });
    }

    /// Returns `None` if the log can give a better answer.
    fn answer_from_memory(&self, request: &FragmentRequest) -> Option<FragmentResponse> {
        let EpochCore { epoch, assembler, witness, recent_payloads, .. } = &self.core;
        let recent = recent_payloads.get_payload(request.commit);
        let ordered = recent.into_iter().flatten().chain(assembler.iter_fragments(request.commit));
        let ordered: HashMap<_, _> =
            ordered.map(|fragment| (fragment.digest(), fragment)).collect();
        let response = request.build_response(epoch.limits(), |digest| {
            ordered.get(digest).copied().or_else(|| witness.get_fragment(digest)).cloned()
        });
        let is_logged = recent.is_none() && request.commit <= self.get_local_indexes().complete;
        (response.fragments.len() == request.fragments.len() || !is_logged).then_some(response)
    }
}
