//! Applies what catch-up fetched, fetches missing fragments, and answers the same requests of peers.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::Commit;
use proofledger_types::{CheckpointIndex, CommitIndex, EpochIndex, ValidatorId};
use tracing::info;

use super::epoch_core::EpochCore;
use super::fork_check::ForkCheck;
use super::{Follower, FragmentCache};
use crate::backlog::{MAX_UNEVALUATED_COMMITS, Unevaluated};
use crate::catch_up::LocalIndexes;
use crate::peer_budget::cost;
use crate::sequence_state::SequenceState;
use crate::{
    CatchUpRequest, CatchUpResponse, CommitSource, Effect, EvaluatorInput, FatalError,
    FragmentRequest, FragmentResponse, HistoryGap, LogCommand, PeerMessage, Snapshot,
};

/// The DAG is behind when an honest validator has proposed this many rounds above it.
const BEHIND_ROUNDS: u64 = 5;
/// The ledger is behind when this many commits await evaluation.
const BEHIND_COMMITS: usize = 20;

/// What catch-up has applied to consensus. Pass it to [`Follower::log_fetched`].
#[must_use]
pub(crate) enum Fetched {
    Commit { commit: Arc<Commit>, ignored_blocks: Vec<u32> },
    Snapshot { snapshot: Arc<Snapshot>, later_epoch: Option<EpochIndex> },
}

impl Follower {
    pub fn set_own_snapshot(&mut self, bytes: crate::SnapshotBytes) {
        self.core.catch_up.set_own_snapshot(bytes);
    }

    fn get_local_indexes(&self) -> LocalIndexes {
        let committed = self.core.consensus.commit_state().index();
        let complete = self.core.assembler.get_first_index().map_or(committed, |index| index - 1);
        LocalIndexes { committed, complete }
    }

    pub fn get_network_commit_index(&self) -> CommitIndex {
        self.core.catch_up.network_commit_index()
    }

    pub fn count_missing_records(&self) -> u64 {
        self.core.catch_up.count_missing_records()
    }

    pub fn set_lost_history_ranges(&mut self, ranges: Vec<RangeInclusive<CheckpointIndex>>) {
        self.core.catch_up.set_lost_ranges(ranges);
    }

    /// Returns the bytes that await evaluation. A node outside the committee gets no fragment before its
    /// commit, so a few commits always wait for a round trip and then reach the evaluator together.
    /// Those do not count, because the fetch window bounds their fragments.
    pub(super) fn count_backlog_bytes(&self) -> usize {
        match self.core.own_index.is_some() || self.evaluation.len() >= MAX_UNEVALUATED_COMMITS {
            true => self.evaluation.byte_count(),
            false => 0,
        }
    }

    /// Returns whether catch-up has work before the next tick.
    pub fn has_catch_up_work(&self) -> bool {
        self.core.catch_up.has_work()
    }

    fn is_dag_behind(&self) -> bool {
        let round = self.core.consensus.highest_round() + BEHIND_ROUNDS;
        self.has_network_reached(round)
            || self.config.chain.latest_epoch().descriptor().first_round > round
    }

    /// Returns whether the DAG or the ledger is so far behind that an own block would be of no use.
    pub fn is_behind(&self) -> bool {
        self.evaluation.len() >= BEHIND_COMMITS || self.is_dag_behind()
    }

    /// Returns whether the node is catching up. That ends with the evaluation of the commit that was
    /// the last one when the node stopped being behind.
    ///
    /// An observer sends no recovery query, so only the blocks of a quorum show how far the network is.
    pub fn update_catch_up_target(&mut self, is_observer: bool) -> bool {
        let is_informed = self.core.epoch.committee().is_quorum(self.core.block_senders.stake());
        let is_behind = self.is_behind() || is_observer && !is_informed;
        let commit_index = self.core.consensus.commit_state().index();
        self.catch_up_target = (!is_behind).then(|| self.catch_up_target.unwrap_or(commit_index));
        self.catch_up_target.is_none_or(|index| !self.evaluation.is_evaluated(index))
    }

    /// Makes the node count as catching up until every commit so far is evaluated.
    pub fn restart_catch_up(&mut self) {
        self.catch_up_target = None;
    }

    pub fn handle_catch_up_response(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        response: CatchUpResponse,
    ) {
        self.fork_check.handle_response(peer, &response);
        let EpochCore { epoch, serving_epoch, assembler, catch_up, .. } = &mut self.core;
        match response {
            CatchUpResponse::Fragments(response) => {
                if let Some(index) = epoch.find_index(peer) {
                    assembler.handle_response(now, index, response);
                }
            }
            _ if let Some(index) = serving_epoch.find_index(peer) => {
                catch_up.handle_response(now, index, response)
            }
            _ => {}
        }
    }

    pub fn send_catch_up_requests(&mut self, now: Duration) {
        let (indexes, is_behind) =
            (self.get_local_indexes(), self.is_dag_behind() || self.is_superseded());
        let needs_snapshot = !self.is_live() || self.is_committee_gone();
        for (peer, request) in
            self.core.catch_up.plan_requests(now, indexes, is_behind, needs_snapshot)
        {
            let peer = self.core.serving_epoch.get_id(peer);
            self.send_to_peer(peer, PeerMessage::CatchUpRequest(request));
        }
    }

    /// Passes the backfilled history to the archive.
    pub fn archive_backfill(&mut self) {
        if self.log.has_synced(self.snapshot_sync_number) {
            self.effects.extend(self.core.catch_up.take_history().into_iter().map(Effect::Archive));
        }
    }

    pub fn handle_archive_synced(&mut self) {
        self.core.catch_up.handle_history_synced();
    }

    pub fn set_archive_bytes(&mut self, byte_count: usize) {
        self.archive_bytes = byte_count;
    }

    /// Call it while the node is ready. The records of a catch-up that has just ended count as
    /// missing until the archive has synced them.
    pub fn sync_replayed_history(&mut self, was_ready: bool) {
        let index = self.certified_index;
        let record_count = index.saturating_sub(std::mem::replace(&mut self.archived_index, index));
        if !was_ready && record_count > 0 {
            self.core.catch_up.request_history_sync(record_count);
        }
    }

    /// Applies a downloaded snapshot or commit to consensus, if there is one that can be. A
    /// snapshot holds back the commits, so that the evaluator becomes idle. It does not wait for
    /// the commits that lack fragments, because peers may have pruned those.
    pub fn apply_fetched(&mut self, now: Duration) -> Result<Option<Fetched>, FatalError> {
        let LocalIndexes { committed, complete } = self.get_local_indexes();
        let limits = *self.core.epoch.limits();
        if self.evaluation.evaluating_bytes().max(self.log.count_bytes()).max(self.archive_bytes)
            >= limits.catch_up_backlog_bytes
        {
            return Ok(None);
        }
        let snapshot_epoch = self.core.catch_up.get_snapshot_epoch(complete);
        if snapshot_epoch.is_none() {
            self.fork_check.cancel_query();
        }
        if let Some(epoch) = snapshot_epoch {
            if (epoch == self.core.epoch.index() || self.can_leave_epoch())
                && self.check_for_fork(now)?
                && let Some((snapshot, state)) = self.core.catch_up.take_snapshot(complete)
            {
                return self.apply_snapshot(now, snapshot, state).map(Some);
            }
        } else if self.evaluation.byte_count() < limits.get_fetch_window_bytes()
            && self.is_live()
            && !self.core.consensus.is_at_commit_limit()
            && let Some((commit, ignored_blocks)) = self.core.catch_up.take_commit(committed)
        {
            if commit.previous_digest != self.core.consensus.commit_state().digest() {
                return Err(FatalError::ForkedCommit(commit.index));
            }
            self.core.consensus.apply_commit(now, &commit);
            return Ok(Some(Fetched::Commit { commit, ignored_blocks }));
        }
        Ok(None)
    }

    /// Consensus may be ahead of the snapshot. It then keeps its state and its later commits.
    fn apply_snapshot(
        &mut self,
        now: Duration,
        snapshot: Arc<Snapshot>,
        SequenceState { commits, payloads }: SequenceState,
    ) -> Result<Fetched, FatalError> {
        let (index, byte_count) = (commits.index(), snapshot.bytes.count_bytes());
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
        Ok(Fetched::Snapshot { snapshot, later_epoch })
    }

    /// Passes `fetched` to the log and the evaluator.
    pub fn log_fetched(&mut self, now: Duration, fetched: Fetched, cache: &impl FragmentCache) {
        match fetched {
            Fetched::Commit { commit, ignored_blocks } => {
                self.dispatch_commit(now, commit, CommitSource::Replayed { ignored_blocks }, cache);
            }
            Fetched::Snapshot { snapshot, later_epoch } => {
                self.log_snapshot(snapshot, later_epoch);
                self.dispatch_complete_commits(now, cache);
            }
        }
    }

    fn log_snapshot(&mut self, snapshot: Arc<Snapshot>, later_epoch: Option<EpochIndex>) {
        let checkpoint = &snapshot.certified.checkpoint;
        let gap = HistoryGap {
            first_index: checkpoint.index.min(self.certified_index + 1),
            last_index: checkpoint.index,
            last_digest: checkpoint.compute_digest(),
        };
        self.core.catch_up.add_history_gap(gap, checkpoint);
        self.archived_index = checkpoint.index;
        self.fork_check = ForkCheck::new(Some(checkpoint));
        self.effects.push_back(Effect::Log(LogCommand::InstallSnapshot(snapshot.clone())));
        self.effects.extend(later_epoch.map(LogCommand::StartEpoch).map(Effect::Log));
        self.snapshot_sync_number = self.log.request_sync();
        self.effects.push_back(Effect::Evaluate(EvaluatorInput::Snapshot(snapshot)));
    }

    /// Dispatches the commits that have become complete, and requests the missing fragments.
    pub fn advance_assembler(&mut self, now: Duration, cache: &impl FragmentCache) {
        self.dispatch_complete_commits(now, cache);
        // Fetched blocks overtake fetched fragments, and on a full downlink would starve them.
        self.core.consensus.set_fetching_suspended(self.get_local_indexes().is_payload_behind());
        let EpochCore { assembler, catch_up, consensus, .. } = &mut self.core;
        let (round_trip, evaluating_bytes) =
            (catch_up.get_round_trip(now), self.evaluation.evaluating_bytes());
        consensus.set_round_trip(round_trip);
        let requests = assembler.plan_requests(now, round_trip, evaluating_bytes, |digest| {
            cache.get_fragment(digest).cloned()
        });
        for (peer, request) in requests {
            self.send_message(
                peer,
                PeerMessage::CatchUpRequest(CatchUpRequest::Fragments(request)),
            );
        }
    }

    pub fn answer_request(
        &mut self,
        peer: ValidatorId,
        request: CatchUpRequest,
        cache: &impl FragmentCache,
    ) {
        self.charge_answer(peer, cost::estimate_answer_bytes(self.core.epoch.limits(), &request));
        if let CatchUpRequest::Fragments(request) = &request
            && let Some(response) = self.answer_from_memory(request, cache)
        {
            let response = CatchUpResponse::Fragments(response);
            return self.send_to_peer(peer, PeerMessage::CatchUpResponse(response));
        }
        self.effects.push_back(Effect::Serve { peer, request });
    }

    /// Returns `None` if the log can give a better answer.
    fn answer_from_memory(
        &self,
        request: &FragmentRequest,
        cache: &impl FragmentCache,
    ) -> Option<FragmentResponse> {
        let EpochCore { epoch, assembler, recent_payloads, .. } = &self.core;
        let recent = recent_payloads.get_payload(request.commit);
        let ordered = recent.into_iter().flatten().chain(assembler.iter_fragments(request.commit));
        let ordered: HashMap<_, _> =
            ordered.map(|fragment| (fragment.digest(), fragment)).collect();
        let response = request.build_response(epoch.limits(), |digest| {
            ordered.get(digest).copied().or_else(|| cache.get_fragment(digest)).cloned()
        });
        let is_logged = recent.is_none() && request.commit <= self.get_local_indexes().complete;
        (response.fragments.len() == request.fragments.len() || !is_logged).then_some(response)
    }
}
