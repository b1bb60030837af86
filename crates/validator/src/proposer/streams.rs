//! Connects the sender and the witness to the peers, the log, the evaluator and the own blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use proofledger_consensus::{Block, BlockRef};
use proofledger_types::{Bitmap, FragmentRef, Round, StreamHeader, ValidatorIndex};

use super::Proposer;
use crate::follower::Follower;
use crate::streams::{Arrival, Progress, Tick, get_tick_interval};
use crate::{
    EvaluatorInput, LogCommand, PeerMessage, PromiseCheck, StreamMessage, decode_stream_header,
};

/// Each tick is at most one sync, and then one write to each peer for which a message is due.
#[derive(Default)]
pub(super) struct StreamClock {
    pub next_tick_at: Duration,
    /// The sends of the last tick wait for its sync.
    is_send_due: bool,
}

fn get_progress(follower: &Follower) -> Progress {
    let consensus = follower.consensus();
    Progress {
        own_round: consensus.own_round(),
        highest_round: consensus.highest_round(),
        leader_round: consensus.commit_state().leader_round(),
        commit_limit: consensus.commit_limit(),
    }
}

impl<Ticket> Proposer<Ticket> {
    /// An own block counts as a tick too, so that no tick follows it with a fragment of a few milliseconds.
    pub(super) fn start_tick(&mut self, now: Duration) {
        self.stream_clock.next_tick_at = now + get_tick_interval(&self.epoch);
        self.witness.reopen_windows(now);
    }

    pub(super) fn advance_streams(&mut self, follower: &mut Follower, now: Duration) {
        if now < self.stream_clock.next_tick_at {
            return;
        }
        self.start_tick(now);
        // A slow disk delays the acknowledgements, but not the own fragments.
        if self.witness.needs_sync(self.stream_clock.next_tick_at, follower.log())
            && !follower.log().is_syncing()
        {
            self.stream_clock.is_send_due = true;
            follower.start_sync(now);
        } else {
            self.open_fragments(follower, now, false);
            self.write_messages(follower, now, false);
        }
    }

    /// If the sync `has_block`, that block is about to be written to every peer.
    pub fn handle_log_synced(&mut self, follower: &mut Follower, now: Duration, has_block: bool) {
        if self.stream_clock.is_send_due {
            self.open_fragments(follower, now, false);
        }
        self.write_messages(follower, now, has_block);
    }

    pub(super) fn open_fragments(
        &mut self,
        follower: &mut Follower,
        now: Duration,
        has_block: bool,
    ) {
        self.stream_clock.is_send_due &= has_block;
        // An author that is behind could not list a fragment, so its witnesses would forward it.
        if follower.is_behind() {
            return;
        }
        let tick = Tick {
            now,
            interval: get_tick_interval(&self.epoch),
            round_duration: self.pacing.round_duration(),
            progress: get_progress(follower),
            has_block,
        };
        self.sender.handle_tick(tick, &mut self.mempool);
        self.write_peer_messages(follower, now, self.own_index);
    }

    /// A peer that is written to anyway, or for which anything is due, gets all that waits for it.
    fn write_messages(&mut self, follower: &mut Follower, now: Duration, has_block: bool) {
        let next_tick_at = self.stream_clock.next_tick_at;
        for peer in self.sender.list_witnesses() {
            if has_block
                || peer == self.own_index
                || self.sender.is_write_due(now, peer)
                || self.witness.is_acknowledgement_due(next_tick_at, follower.log(), peer)
            {
                self.write_peer_messages(follower, now, peer);
            }
        }
    }

    fn write_peer_messages(
        &mut self,
        follower: &mut Follower,
        now: Duration,
        peer: ValidatorIndex,
    ) {
        let acknowledgement = self.witness.take_acknowledgement(now, follower.log(), peer);
        let messages = self.sender.take_messages(now, peer).into_iter();
        for message in messages.chain(acknowledgement.map(StreamMessage::Acknowledgement)) {
            self.send_stream_message(follower, now, peer, message);
        }
    }

    fn send_stream_message(
        &mut self,
        follower: &mut Follower,
        now: Duration,
        to: ValidatorIndex,
        message: StreamMessage,
    ) {
        match to == self.own_index {
            true => self.handle_stream_message(follower, now, to, message),
            false => follower.send_message(to, PeerMessage::Stream(message)),
        }
    }

    pub fn handle_stream_message(
        &mut self,
        follower: &mut Follower,
        now: Duration,
        from: ValidatorIndex,
        message: StreamMessage,
    ) {
        // An overdue tick shows a stop of this process, for which the message may have been unread.
        let arrived_at = now.min(self.stream_clock.next_tick_at);
        match message {
            StreamMessage::Fragment { offset, promise_within_ms, fragment } => {
                let (progress, can_promise) = (get_progress(follower), !self.recovery.is_active());
                let sync_number = follower.log().count_started_syncs() + 1;
                let arrival =
                    Arrival { arrived_at, sender: from, offset, promise_within_ms, sync_number };
                if let Some(is_promised) =
                    self.witness.handle_fragment(progress, can_promise, arrival, &fragment)
                {
                    if from != self.own_index {
                        self.mempool.hold_back_copies(progress.highest_round, &fragment);
                    }
                    let byte_count = fragment.reference().byte_count as usize;
                    let command = LogCommand::AppendStreamFragment { fragment, is_promised };
                    follower.append_to_log(command, byte_count);
                }
            }
            StreamMessage::Ping => {
                self.send_stream_message(follower, now, from, StreamMessage::Pong)
            }
            StreamMessage::Pong => self.sender.handle_pong(now, from),
            StreamMessage::Acknowledgement(mut acknowledgement) => {
                acknowledgement.add_hold_time(now - arrived_at);
                let mempool = &mut self.mempool;
                self.sender.handle_acknowledgement(now, from, acknowledgement, mempool);
            }
        }
    }

    /// Has the overdue promises verified, and ends or forwards those that are.
    pub(super) fn advance_promises(&mut self, follower: &mut Follower, now: Duration) {
        if !std::mem::take(&mut self.are_promises_due) {
            return;
        }
        let promises = &mut self.witness.promises;
        let batches =
            promises.take_forwarded_batches(|batches| self.mempool.retain_pending(batches));
        if let Some(fragments) = promises.take_overdue_fragments() {
            let check = PromiseCheck { admission: self.admission.clone(), fragments };
            follower.send_to_evaluator(EvaluatorInput::CheckPromise(check));
        }
        self.mempool.add_forwarded(now, follower.consensus().own_round(), batches);
        if self.sender.is_stalled() {
            promises.cancel_suspensions();
        }
        let command = LogCommand::SetPromiseFloor(promises.get_promise_floor());
        follower.append_to_log(command, 0);
    }

    /// Has the client signatures verified that the own block after `round` will attest.
    pub(super) fn start_signature_check(&mut self, follower: &mut Follower, round: Round) {
        let Self { attestations, witness, .. } = self;
        attestations.score_lists(round);
        let find_fragments = |block: BlockRef, list: &[FragmentRef]| {
            let fragments = list.iter().filter_map(|entry| witness.get_fragment(&entry.digest));
            witness.can_vote(block.round, block.author, list).then(|| fragments.cloned().collect())
        };
        let has_equivocated = |author| follower.consensus().has_equivocated(author);
        if let Some(check) = attestations.take_check(round, has_equivocated, find_fragments) {
            follower.send_to_evaluator(EvaluatorInput::CheckSignatures(check));
        }
    }

    pub(super) fn build_stream_header(
        &mut self,
        follower: &Follower,
        round: Round,
    ) -> StreamHeader {
        let queue_delay = self.get_queue_delay();
        let Self { epoch, witness, sender, attestations, mempool, .. } = self;
        let no_votes = Bitmap::new(epoch.committee().size());
        let (mut held_parents, mut held_predecessors) = (no_votes.clone(), no_votes.clone());
        let mut add_vote = |votes: &mut Bitmap, block: &Block| {
            let list = decode_stream_header(block, epoch.config()).fragments;
            if witness.can_vote(block.round(), block.author(), &list) {
                votes.insert(block.author().to_usize());
                attestations.handle_vote(block.reference());
            }
        };
        for (parent, predecessor) in follower.consensus().list_parents(round) {
            add_vote(&mut held_parents, parent);
            if let Some(predecessor) = predecessor {
                add_vote(&mut held_predecessors, predecessor);
            }
        }
        let mut held_committed = BTreeMap::new();
        for (listed_round, author, list) in follower.order().iter_unordered() {
            if witness.can_vote(listed_round, author, list) {
                let votes = held_committed.entry(listed_round).or_insert_with(|| no_votes.clone());
                votes.insert(author.to_usize());
            }
        }
        let promised_limit = witness.promises.get_clearing_limit(round);
        StreamHeader {
            version: Default::default(),
            fragments: sender.take_listable(round),
            held_parents,
            held_predecessors,
            held_committed: held_committed.into_iter().collect(),
            cleared_round: promised_limit.min(mempool.get_clearing_limit()),
            queue_delay,
            attestations: attestations.take_attestations(round),
        }
    }
}
