//! Connects recovery to the peers and the log.

use std::time::Duration;

use proofledger_consensus::{Commit, Consensus, Message, get_securing_distance};
use proofledger_types::api::RecoveryWait;
use proofledger_types::{
    Checkpoint, CommitIndex, EpochIndex, FragmentRef, Round, ValidatorIndex, decode,
};
use tracing::info;

use super::Proposer;
use crate::catch_up::draw_by_stake;
use crate::follower::Follower;
use crate::{
    CatchUpRequest, CutoffReport, DiskState, Evaluator, FatalError, FragmentRequest,
    FragmentResponse, LogCommand, PayloadOrder, PeerMessage, RecoveryAnswer, RecoveryObstacle,
    Store,
};

/// The assembler counts its requests from 0.
pub(crate) const UNCOMMITTED_REQUEST_ID: u64 = u64::MAX;

impl<Ticket> Proposer<Ticket> {
    /// Returns why the chain cannot continue if `store`, which [`crate::restore`] has just turned into
    /// this sequencer and `evaluator`, is all that has survived.
    pub fn find_recovery_obstacle(
        &self,
        follower: &Follower,
        evaluator: &Evaluator,
        store: &impl Store,
    ) -> Result<Option<RecoveryObstacle>, FatalError> {
        let (epoch, consensus) = (&self.epoch, follower.consensus());
        let reached_epoch = EpochIndex(epoch.index().0 + u32::from(evaluator.is_closed()));
        if follower.chain().latest_epoch().index() > reached_epoch {
            return Ok(Some(RecoveryObstacle::UnreachedHandover(EpochIndex(reached_epoch.0 + 1))));
        }
        if evaluator.is_closed() {
            return Ok(None);
        }
        let state = consensus.commit_state();
        let mut commits = Vec::new();
        for index in CommitIndex::iter(evaluator.commit_state().index() + 1..=state.index()) {
            commits.push(decode(&store.read_commit(index)?.unwrap_or_default())?);
        }
        if let Some((index, _)) =
            self.find_missing_fragments(follower, evaluator.payload_order(), commits)
        {
            return Ok(Some(RecoveryObstacle::MissingFragments(index)));
        }
        let expired_round = state.leader_round().saturating_sub(get_securing_distance(epoch));
        Ok(epoch.committee().iter_validators().find_map(|author| {
            let round = consensus.get_latest_block(author)?.round();
            let is_orphan = round > consensus.get_accepted_round(author).max(expired_round);
            is_orphan.then_some(RecoveryObstacle::OrphanBlock { author, round })
        }))
    }

    /// Returns the first commit that orders fragments which the witness lacks, with those. `commits`
    /// follow `order`. The uncommitted blocks count as one more, because their votes can order fragments.
    fn find_missing_fragments(
        &self,
        follower: &Follower,
        order: &PayloadOrder,
        mut commits: Vec<Commit>,
    ) -> Option<(CommitIndex, Vec<FragmentRef>)> {
        let (Self { epoch, witness, .. }, consensus) = (self, follower.consensus());
        let (state, blocks) = (consensus.commit_state(), consensus.list_uncommitted_blocks());
        if !blocks.is_empty() {
            commits.push(Commit {
                index: state.index() + 1,
                previous_digest: state.digest(),
                blocks,
            });
        }
        let mut order = order.clone();
        commits.iter().find_map(|commit| {
            let mut missing =
                Vec::from_iter(order.apply_commit(epoch, commit).iter_fragments().copied());
            missing.retain(|listed| witness.get_fragment(&listed.digest).is_none());
            (!missing.is_empty()).then_some((commit.index, missing))
        })
    }

    /// While no quorum runs, no commit makes the assembler fetch what the uncommitted blocks order.
    /// `recover` refuses a directory without those fragments, although another survivor may hold them.
    fn request_uncommitted_fragments(&mut self, follower: &mut Follower, now: Duration) {
        let Self { epoch, own_index, recovery, .. } = &*self;
        if epoch.config().uses_streams
            && matches!(
                recovery.wait(),
                Some(RecoveryWait::Quorum { .. } | RecoveryWait::Operator { .. })
            )
            && let Some((commit, fragments)) =
                self.find_missing_fragments(follower, follower.order(), Vec::new())
            && let Some(peer) =
                draw_by_stake(epoch.committee(), &now.as_nanos().to_le_bytes(), |peer| {
                    peer != *own_index
                        && follower.is_connected(peer)
                        && !recovery.is_peer_lost(peer)
                })
        {
            self.requested_fragments.clone_from(&fragments);
            let request = FragmentRequest { id: UNCOMMITTED_REQUEST_ID, commit, fragments };
            follower.send_message(
                peer,
                PeerMessage::CatchUpRequest(CatchUpRequest::Fragments(request)),
            );
        }
    }

    pub fn record_contact(&mut self, peer: ValidatorIndex) {
        self.cutoffs.record_contact(peer);
    }

    pub fn is_excluded(&self, peer: ValidatorIndex) -> bool {
        self.recovery.is_excluded(peer)
    }

    /// Returns whether to use the `checkpoint` that `peer` offers as a snapshot or handover.
    pub fn accept_checkpoint(
        &mut self,
        consensus: &Consensus,
        peer: ValidatorIndex,
        checkpoint: &Checkpoint,
    ) -> bool {
        self.cutoffs.accept_checkpoint(peer, checkpoint, consensus, self.recovery.is_disk_lost())
    }

    pub fn hold_uncommitted_fragments(
        &mut self,
        follower: &mut Follower,
        response: FragmentResponse,
    ) {
        if self.requested_fragments.is_empty() {
            return;
        }
        for fragment in response.fragments.into_iter().take(FragmentRequest::MAX_FRAGMENTS) {
            if self.requested_fragments.contains(&fragment.reference())
                && self.witness.hold_fetched(&fragment)
            {
                let byte_count = fragment.count_bytes();
                let command = LogCommand::AppendStreamFragment { fragment, is_promised: false };
                follower.append_to_log(command, byte_count);
                follower.request_sync();
            }
        }
    }

    pub(super) fn send_recovery_query(&mut self, follower: &mut Follower, peer: ValidatorIndex) {
        if follower.is_connected(peer) && self.recovery.needs_answer(peer) {
            follower.send_message(peer, PeerMessage::RecoveryQuery);
        }
    }

    pub fn answer_recovery_query(&mut self, follower: &mut Follower, peer: ValidatorIndex) {
        self.send_adopted_cutoffs(follower, peer);
        // A lost disk knows its own round only from a peer, and the parents of that block may be lost.
        let own_round = match self.recovery.is_disk_lost() {
            true => Round(0),
            false => follower.consensus().own_round(),
        };
        let answer = RecoveryAnswer {
            disk_state: self.recovery.disk_state(),
            round: follower.consensus().highest_round().max(own_round),
            commit_index: follower.consensus().commit_state().index(),
            latest_block: follower.consensus().get_latest_block(peer).cloned(),
            fragments: Vec::new(),
        };
        follower.send_message(peer, PeerMessage::RecoveryAnswer(answer));
    }

    pub fn handle_recovery_answer(
        &mut self,
        follower: &mut Follower,
        now: Duration,
        peer: ValidatorIndex,
        mut answer: RecoveryAnswer,
    ) {
        if !self.recovery.needs_answer(peer) {
            return;
        }
        if let Some(block) = answer.latest_block.take_if(|block| {
            !follower.consensus().is_abandoned(block) && self.recovery.is_forgotten(block)
        }) {
            self.observe_own_round(follower, now, block.round());
            follower.handle_consensus_message(now, peer, Message::Block(block.into()));
        }
        self.recovery.record_answer(peer, answer);
    }

    pub(super) fn send_adopted_cutoffs(&mut self, follower: &mut Follower, peer: ValidatorIndex) {
        if !self.cutoffs.adopted().is_empty() {
            follower.send_message(peer, self.build_cutoff_message(follower, false));
        }
    }

    fn build_cutoff_message(&self, follower: &Follower, is_request: bool) -> PeerMessage {
        let report = self.cutoffs.build_report(follower.consensus(), &self.recovery);
        PeerMessage::Cutoffs(Box::new(CutoffReport { is_request, ..report }))
    }

    pub fn handle_cutoff_report(
        &mut self,
        follower: &mut Follower,
        now: Duration,
        peer: ValidatorIndex,
        report: CutoffReport,
    ) {
        let is_request = report.is_request;
        self.cutoffs.record_report(peer, report);
        self.adopt_cutoffs(follower, now);
        if is_request {
            follower.send_message(peer, self.build_cutoff_message(follower, false));
        }
    }

    fn adopt_cutoffs(&mut self, follower: &mut Follower, now: Duration) {
        let Self { cutoffs, recovery, .. } = self;
        let handover = follower.chain().iter_handovers().next_back();
        let closing_checkpoint = handover.map(|handover| handover.certified.checkpoint.clone());
        let consensus = follower.consensus_mut();
        match cutoffs.adopt_supported(now, consensus, recovery, closing_checkpoint.as_ref()) {
            Ok(false) => {}
            Ok(true) => {
                info!(cutoff = ?cutoffs.adopted().last(), "adopted the cutoff of a recovery");
                recovery.forget_abandoned_rounds(consensus);
                follower.append_to_log(LogCommand::SaveCutoffs(cutoffs.adopted().to_vec()), 0);
                follower.request_sync();
                follower.broadcast_message(self.build_cutoff_message(follower, false));
                self.promise_surviving_fragments();
                follower.forget_network_state();
            }
            Err(error) => follower.stop_process(error),
        }
    }

    /// Marks the disk as stale if consensus has received an own block that it lacked. The mark must
    /// precede that block in the log, or after another restart the disk would look current.
    pub fn check_own_blocks(&mut self, follower: &mut Follower, now: Duration) {
        if self.recovery.is_active() {
            self.observe_own_round(follower, now, follower.consensus().own_round());
        }
    }

    fn observe_own_round(&mut self, follower: &mut Follower, now: Duration, round: Round) {
        if self.recovery.observe_own_round(round) {
            self.store_signing_floor(follower, now, None);
        }
    }

    /// Returns whether recovery ended in this call.
    pub(super) fn advance_recovery(
        &mut self,
        follower: &mut Follower,
        now: Duration,
        unix_time_ms: u64,
    ) -> bool {
        self.cutoffs.update_support(unix_time_ms, follower.consensus(), &self.recovery);
        if self.cutoffs.take_due_request(now, self.recovery.needs_cutoff()) {
            self.adopt_cutoffs(follower, now);
            follower.broadcast_message(self.build_cutoff_message(follower, true));
        }
        let handover = follower.chain().iter_handovers().nth(self.epoch.index().to_usize());
        let closing_index = handover.map(|handover| handover.certified.checkpoint.commit_index);
        if closing_index.is_some() && !self.recovery.is_active() {
            return false;
        }
        if let Some(peers) = self.recovery.take_due_queries(now) {
            peers.into_iter().for_each(|peer| self.send_recovery_query(follower, peer));
            self.request_uncommitted_fragments(follower, now);
        }
        if let Some(index) = closing_index {
            self.recovery.check_closing_commit(now, follower.consensus(), index);
            return false;
        }
        if !self.recovery.is_active() {
            return false;
        }
        let needs_stored_floor = self.recovery.needs_stored_floor();
        let has_imported_data = needs_stored_floor && self.recovery.disk_state() != DiskState::Lost;
        let (Self { cutoffs, recovery, .. }, consensus) = (&mut *self, follower.consensus());
        if recovery.needs_cutoff() {
            let participants = recovery.list_participants();
            recovery.set_surviving_round(cutoffs.find_surviving_round(consensus, &participants));
        }
        let floor = self.recovery.poll_signing_floor(
            now,
            follower.consensus(),
            self.witness.promises.settled_round(),
            follower.get_incomplete_index(),
            |peer| follower.is_connected(peer),
            |participants, surviving_time_ms| {
                self.cutoffs.poll_agreement(
                    unix_time_ms,
                    surviving_time_ms,
                    follower.consensus(),
                    participants,
                )
            },
        );
        if let Some(plan) = self.recovery.take_changed_plan() {
            follower.append_to_log(LogCommand::SavePlan(plan), 0);
            follower.start_sync(now);
        }
        let Some(mut floor) = floor else { return false };
        if has_imported_data {
            // A cutoff that was agreed without this plan can keep own blocks valid that the copy lacks.
            floor = floor.max(self.cutoffs.get_own_last_round().unwrap_or_default());
        }
        follower.skip_proposal_rounds(floor);
        if self.recovery.has_completed_plan() {
            follower.consensus_mut().abandon_unknown_blocks();
            self.cutoffs.record_completed_plan();
        }
        if has_imported_data {
            self.promise_surviving_fragments();
        }
        if needs_stored_floor {
            self.store_signing_floor(follower, now, Some(floor));
        }
        true
    }

    /// After `recover`, takes over the promises that only the lost disks may have made. A survivor holds
    /// a fragment without one if it was starting or behind when that arrived.
    fn promise_surviving_fragments(&mut self) {
        self.witness.defer_held_fragments();
        self.are_promises_due = true;
    }

    /// A stalled network causes no other sync.
    fn store_signing_floor(
        &mut self,
        follower: &mut Follower,
        now: Duration,
        floor: Option<Round>,
    ) {
        follower.append_to_log(LogCommand::SetSigningFloor(floor), 0);
        follower.start_sync(now);
    }
}
