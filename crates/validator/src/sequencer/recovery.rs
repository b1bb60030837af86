//! Connects recovery to the peers and the log.

use std::time::Duration;

use proofledger_consensus::{Commit, Message, get_securing_distance};
use proofledger_types::api::RecoveryWait;
use proofledger_types::{CommitIndex, EpochIndex, FragmentRef, Round, ValidatorIndex, decode};
use tracing::info;

use super::{Effect, EpochCore, Sequencer};
use crate::catch_up::draw_by_stake;
use crate::{
    CatchUpRequest, CutoffReport, DiskState, Evaluator, FatalError, FragmentRequest,
    FragmentResponse, LogCommand, PayloadOrder, PeerMessage, RecoveryAnswer, RecoveryObstacle,
    Store,
};

/// The assembler counts its requests from 0.
const UNCOMMITTED_REQUEST_ID: u64 = u64::MAX;

impl<Ticket> Sequencer<Ticket> {
    /// Returns why the chain cannot continue if `store`, which [`crate::restore`] has just turned into
    /// this sequencer and `evaluator`, is all that has survived.
    pub fn find_recovery_obstacle(
        &self,
        evaluator: &Evaluator,
        store: &impl Store,
    ) -> Result<Option<RecoveryObstacle>, FatalError> {
        let EpochCore { epoch, consensus, .. } = &self.core;
        let reached_epoch = EpochIndex(epoch.index().0 + u32::from(evaluator.is_closed()));
        if self.config.chain.latest_epoch().index() > reached_epoch {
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
        if let Some((index, _)) = self.find_missing_fragments(evaluator.payload_order(), commits) {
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
        order: &PayloadOrder,
        mut commits: Vec<Commit>,
    ) -> Option<(CommitIndex, Vec<FragmentRef>)> {
        let EpochCore { epoch, consensus, witness, .. } = &self.core;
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
    fn request_uncommitted_fragments(&mut self, now: Duration) {
        let EpochCore { epoch, own_index, recovery, order, is_connected, .. } = &self.core;
        if epoch.config().uses_streams
            && matches!(
                recovery.wait(),
                Some(RecoveryWait::Quorum { .. } | RecoveryWait::Operator { .. })
            )
            && let Some((commit, fragments)) = self.find_missing_fragments(order, Vec::new())
            && let Some(peer) =
                draw_by_stake(epoch.committee(), &now.as_nanos().to_le_bytes(), |peer| {
                    peer != *own_index
                        && is_connected[peer.to_usize()]
                        && !recovery.is_peer_lost(peer)
                })
        {
            self.core.requested_fragments.clone_from(&fragments);
            let request = FragmentRequest { id: UNCOMMITTED_REQUEST_ID, commit, fragments };
            self.send_message(
                peer,
                PeerMessage::CatchUpRequest(CatchUpRequest::Fragments(request)),
            );
        }
    }

    pub(super) fn handle_fragment_response(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        response: FragmentResponse,
    ) {
        if response.request_id != UNCOMMITTED_REQUEST_ID {
            return self.core.assembler.handle_response(now, peer, response);
        }
        if self.core.requested_fragments.is_empty() {
            return;
        }
        for fragment in response.fragments.into_iter().take(FragmentRequest::MAX_FRAGMENTS) {
            if self.core.requested_fragments.contains(&fragment.reference())
                && self.core.witness.hold_fetched(&fragment)
            {
                self.log.add_bytes(fragment.count_bytes());
                let command = LogCommand::AppendStreamFragment { fragment, is_promised: false };
                self.effects.push_back(Effect::Log(command));
                self.log.request_sync();
            }
        }
    }

    pub(super) fn send_recovery_query(&mut self, peer: ValidatorIndex) {
        if self.core.is_connected[peer.to_usize()] && self.core.recovery.needs_answer(peer) {
            self.send_message(peer, PeerMessage::RecoveryQuery);
        }
    }

    pub(super) fn answer_recovery_query(&mut self, peer: ValidatorIndex) {
        self.send_adopted_cutoffs(peer);
        // A lost disk knows its own round only from a peer, and the parents of that block may be lost.
        let own_round = match self.core.recovery.is_disk_lost() {
            true => Round(0),
            false => self.core.consensus.own_round(),
        };
        let answer = RecoveryAnswer {
            disk_state: self.core.recovery.disk_state(),
            round: self.core.consensus.highest_round().max(own_round),
            commit_index: self.core.consensus.commit_state().index(),
            latest_block: self.core.consensus.get_latest_block(peer).cloned(),
            fragments: Vec::new(),
        };
        self.send_message(peer, PeerMessage::RecoveryAnswer(answer));
    }

    pub(super) fn handle_recovery_answer(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        mut answer: RecoveryAnswer,
    ) {
        if !self.core.recovery.needs_answer(peer) {
            return;
        }
        if let Some(block) = answer.latest_block.take_if(|block| {
            !self.core.consensus.is_abandoned(block) && self.core.recovery.is_forgotten(block)
        }) {
            self.observe_own_round(now, block.round());
            self.core.consensus.handle_message(now, peer, Message::Block(block.into()));
        }
        self.core.recovery.record_answer(peer, answer);
    }

    pub(super) fn send_adopted_cutoffs(&mut self, peer: ValidatorIndex) {
        if !self.core.cutoffs.adopted().is_empty() {
            self.send_message(peer, self.build_cutoff_message(false));
        }
    }

    fn build_cutoff_message(&self, is_request: bool) -> PeerMessage {
        let report = self.core.cutoffs.build_report(&self.core.consensus, &self.core.recovery);
        PeerMessage::Cutoffs(Box::new(CutoffReport { is_request, ..report }))
    }

    pub(super) fn handle_cutoff_report(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        report: CutoffReport,
    ) {
        let is_request = report.is_request;
        self.core.cutoffs.record_report(peer, report);
        self.adopt_cutoffs(now);
        if is_request {
            self.send_message(peer, self.build_cutoff_message(false));
        }
    }

    fn adopt_cutoffs(&mut self, now: Duration) {
        let EpochCore { cutoffs, consensus, recovery, .. } = &mut self.core;
        let handover = self.config.chain.iter_handovers().next_back();
        let closing_checkpoint = handover.map(|handover| &handover.certified.checkpoint);
        match cutoffs.adopt_supported(now, consensus, recovery, closing_checkpoint) {
            Ok(false) => {}
            Ok(true) => {
                info!(cutoff = ?cutoffs.adopted().last(), "adopted the cutoff of a recovery");
                recovery.forget_abandoned_rounds(consensus);
                self.effects
                    .push_back(Effect::Log(LogCommand::SaveCutoffs(cutoffs.adopted().to_vec())));
                self.log.request_sync();
                self.broadcast_message(self.build_cutoff_message(false));
                self.promise_surviving_fragments();
                self.core.catch_up.forget_network_state();
            }
            Err(error) => self.effects.push_back(Effect::Stop(error)),
        }
    }

    /// Marks the disk as stale if consensus has received an own block that it lacked. The mark must
    /// precede that block in the log, or after another restart the disk would look current.
    pub(super) fn check_fetched_own_blocks(&mut self, now: Duration) {
        if self.core.recovery.is_active() {
            self.observe_own_round(now, self.core.consensus.own_round());
        }
    }

    fn observe_own_round(&mut self, now: Duration, round: Round) {
        if self.core.recovery.observe_own_round(round) {
            self.store_signing_floor(now, None);
        }
    }

    /// Returns whether recovery ended in this call.
    pub(super) fn advance_recovery(&mut self, now: Duration, unix_time_ms: u64) -> bool {
        self.core.cutoffs.update_support(unix_time_ms, &self.core.consensus, &self.core.recovery);
        if self.core.cutoffs.take_due_request(now, self.core.recovery.needs_cutoff()) {
            self.adopt_cutoffs(now);
            self.broadcast_message(self.build_cutoff_message(true));
        }
        let handover = self.config.chain.iter_handovers().nth(self.core.epoch.index().to_usize());
        let closing_index = handover.map(|handover| handover.certified.checkpoint.commit_index);
        if closing_index.is_some() && !self.core.recovery.is_active() {
            return false;
        }
        if let Some(peers) = self.core.recovery.take_due_queries(now) {
            peers.into_iter().for_each(|peer| self.send_recovery_query(peer));
            self.request_uncommitted_fragments(now);
        }
        if let Some(index) = closing_index {
            self.core.recovery.check_closing_commit(now, &self.core.consensus, index);
            return false;
        }
        if !self.core.recovery.is_active() {
            return false;
        }
        let needs_stored_floor = self.core.recovery.needs_stored_floor();
        let has_imported_data =
            needs_stored_floor && self.core.recovery.disk_state() != DiskState::Lost;
        let EpochCore { consensus, cutoffs, recovery, .. } = &mut self.core;
        if recovery.needs_cutoff() {
            let participants = recovery.list_participants();
            recovery.set_surviving_round(cutoffs.find_surviving_round(consensus, &participants));
        }
        let floor = self.core.recovery.poll_signing_floor(
            now,
            &self.core.consensus,
            self.core.witness.promises.settled_round(),
            self.core.assembler.get_first_index(),
            &self.core.is_connected,
            |participants, surviving_time_ms| {
                self.core.cutoffs.poll_agreement(
                    unix_time_ms,
                    surviving_time_ms,
                    &self.core.consensus,
                    participants,
                )
            },
        );
        if let Some(plan) = self.core.recovery.take_changed_plan() {
            self.effects.push_back(Effect::Log(LogCommand::SavePlan(plan)));
            self.start_sync(now, false);
        }
        let Some(mut floor) = floor else { return false };
        if has_imported_data {
            // A cutoff that was agreed without this plan can keep own blocks valid that the copy lacks.
            floor = floor.max(self.core.cutoffs.get_own_last_round().unwrap_or_default());
        }
        self.core.consensus.set_signing_floor(floor);
        if self.core.recovery.has_completed_plan() {
            self.core.consensus.abandon_unknown_blocks();
            self.core.cutoffs.record_completed_plan();
        }
        if has_imported_data {
            self.promise_surviving_fragments();
        }
        if needs_stored_floor {
            self.store_signing_floor(now, Some(floor));
        }
        true
    }

    /// After `recover`, takes over the promises that only the lost disks may have made. A survivor holds
    /// a fragment without one if it was starting or behind when that arrived.
    fn promise_surviving_fragments(&mut self) {
        self.core.witness.defer_held_fragments();
        self.are_promises_due = true;
    }

    /// A stalled network causes no other sync.
    fn store_signing_floor(&mut self, now: Duration, floor: Option<Round>) {
        self.effects.push_back(Effect::Log(LogCommand::SetSigningFloor(floor)));
        self.start_sync(now, false);
    }
}
