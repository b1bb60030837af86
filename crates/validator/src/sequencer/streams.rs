//! Connects the sender and the witness to the peers, the log, the evaluator and the own blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use proofledger_consensus::{Block, BlockRef};
use proofledger_types::{Bitmap, FragmentRef, QueueDelay, Round, StreamHeader, ValidatorIndex};

use super::epoch_core::EpochCore;
use super::{Effect, Sequencer};
use crate::streams::{EvaluatedPayload, Progress, Tick, compute_pong_delay};
use crate::{
    EvaluatorInput, LogCommand, PeerMessage, PromiseCheck, StreamMessage, decode_stream_header,
};

/// Shorter ticks cost more syncs and messages, and do not lower the p99 of a receipt.
const STREAM_TICK_INTERVAL: Duration = Duration::from_millis(20);
/// The interval of an overloaded validator, which saves CPU time with larger fragments.
const SLOW_STREAM_TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A mean evaluation delay above this shows a lack of CPU.
const OVERLOAD_DELAY: Duration = Duration::from_millis(150);
/// A starved sequencer ticks with each own block, and after this interval without one. Its rounds
/// are shorter than this, so that each has one tick.
const STARVED_STREAM_TICK_INTERVAL: Duration = Duration::from_millis(500);

/// Each tick is one sync and then one write per peer, with its acknowledgement and a fragment.
#[derive(Default)]
pub(super) struct StreamClock {
    next_tick_at: Duration,
    /// The sends of the last tick wait for its sync.
    is_send_due: bool,
}

impl<Ticket> Sequencer<Ticket> {
    fn get_progress(&self) -> Progress {
        let consensus = &self.core.consensus;
        Progress {
            own_round: consensus.own_round(),
            highest_round: consensus.highest_round(),
            leader_round: consensus.commit_state().leader_round(),
            commit_limit: consensus.commit_limit(),
        }
    }

    fn get_stream_tick_interval(&self) -> Duration {
        if self.is_starved() {
            return STARVED_STREAM_TICK_INTERVAL;
        }
        let is_saturated = self.mempool.queue_delay() >= QueueDelay::SATURATED;
        match is_saturated || self.evaluation.mean_delay() > OVERLOAD_DELAY {
            true => SLOW_STREAM_TICK_INTERVAL,
            false => {
                STREAM_TICK_INTERVAL.min(self.core.epoch.parameters().min_round_interval() / 2)
            }
        }
    }

    pub(super) fn get_stream_timeout(&self) -> Option<Duration> {
        self.core.epoch.config().uses_streams.then_some(self.stream_clock.next_tick_at)
    }

    pub(super) fn advance_streams(&mut self, now: Duration) {
        if self.get_stream_timeout().is_none_or(|tick_at| now < tick_at) {
            return;
        }
        self.start_tick(now);
        // A slow disk delays the acknowledgements, but not the own fragments.
        if self.core.witness.needs_sync() && !self.log.is_syncing() {
            self.stream_clock.is_send_due = true;
            self.start_sync(now, false);
        } else {
            self.send_stream_messages(now, true);
        }
    }

    fn start_tick(&mut self, now: Duration) {
        self.stream_clock.next_tick_at = now + self.get_stream_tick_interval();
        self.core.witness.reopen_windows(now);
    }

    /// Lets a starved sequencer's tick share the sync and the writes of the own block.
    pub(super) fn join_tick_to_proposal(&mut self, now: Duration) {
        if self.is_starved() && self.core.epoch.config().uses_streams {
            self.start_tick(now);
            self.stream_clock.is_send_due = true;
        }
    }

    pub(super) fn handle_streams_synced(&mut self, now: Duration) {
        self.send_stream_messages(now, self.stream_clock.is_send_due);
    }

    fn send_stream_messages(&mut self, now: Duration, is_tick: bool) {
        if is_tick {
            self.stream_clock.is_send_due = false;
            let tick = Tick {
                now,
                interval: self.get_stream_tick_interval(),
                round_duration: self.pacing.round_duration(),
                progress: self.get_progress(),
            };
            for (peer, message) in self.core.sender.handle_tick(tick, &mut self.mempool) {
                self.send_stream_message(now, peer, message);
            }
        }
        for author in self.core.witness.take_due_pongs(now) {
            self.send_stream_message(now, author, StreamMessage::Pong);
        }
        for (author, acknowledgement) in
            self.core.witness.take_acknowledgements(self.log.finished_count())
        {
            self.send_stream_message(now, author, StreamMessage::Acknowledgement(acknowledgement));
        }
    }

    fn send_stream_message(&mut self, now: Duration, to: ValidatorIndex, message: StreamMessage) {
        match to == self.core.own_index {
            true => self.handle_stream_message(now, to, message),
            false => self.send_message(to, PeerMessage::Stream(message)),
        }
    }

    pub(super) fn handle_stream_message(
        &mut self,
        now: Duration,
        from: ValidatorIndex,
        message: StreamMessage,
    ) {
        match message {
            _ if !self.core.epoch.config().uses_streams => {}
            StreamMessage::Fragment { offset, fragment } => {
                let (progress, can_promise) =
                    (self.get_progress(), !self.core.recovery.is_active());
                let witness = &mut self.core.witness;
                if let Some(is_promised) =
                    witness.handle_fragment(progress, can_promise, from, offset, &fragment)
                {
                    if from != self.core.own_index {
                        self.mempool.hold_back_copies(progress.highest_round, &fragment);
                    }
                    self.log.add_bytes(fragment.reference().byte_count as usize);
                    let command = LogCommand::AppendStreamFragment { fragment, is_promised };
                    self.effects.push_back(Effect::Log(command));
                }
            }
            StreamMessage::Ping => match compute_pong_delay(self.log.sync_latency()) {
                Duration::ZERO => self.send_stream_message(now, from, StreamMessage::Pong),
                delay => self.core.witness.schedule_pong(from, now + delay),
            },
            StreamMessage::Pong => self.core.sender.handle_pong(now, from),
            StreamMessage::Acknowledgement(acknowledgement) => {
                let mempool = &mut self.mempool;
                self.core.sender.handle_acknowledgement(now, from, acknowledgement, mempool);
            }
        }
    }

    pub(super) fn handle_evaluated_payload(&mut self, evaluated: &EvaluatedPayload) {
        self.core.witness.handle_evaluated(evaluated);
        self.core.sender.handle_evaluated(evaluated, &mut self.mempool);
        self.are_promises_due = true;
    }

    /// Has the overdue promises verified, and ends or forwards those that are.
    pub(super) fn advance_promises(&mut self, now: Duration) {
        if !std::mem::take(&mut self.are_promises_due) || !self.core.epoch.config().uses_streams {
            return;
        }
        if !self.core.recovery.is_active() {
            let progress = self.get_progress();
            for fragment in self.core.witness.promise_deferred_fragments(progress) {
                self.log.add_bytes(fragment.count_bytes());
                let command = LogCommand::AppendStreamFragment { fragment, is_promised: true };
                self.effects.push_back(Effect::Log(command));
            }
        }
        let promises = &mut self.core.witness.promises;
        let batches =
            promises.take_forwarded_batches(|batches| self.mempool.retain_pending(batches));
        if let Some(fragments) = promises.take_overdue_fragments() {
            let check = PromiseCheck { admission: self.admission.clone(), fragments };
            self.effects.push_back(Effect::Evaluate(EvaluatorInput::CheckPromise(check)));
        }
        self.mempool.add_forwarded(now, self.core.consensus.own_round(), batches);
        if self.core.sender.is_stalled() {
            promises.cancel_suspensions();
        }
        let command = LogCommand::SetPromiseFloor(promises.get_promise_floor());
        self.effects.push_back(Effect::Log(command));
    }

    /// Has the client signatures verified that the own block after `round` will attest.
    pub(super) fn start_signature_check(&mut self, round: Round) {
        let EpochCore { attestations, consensus, witness, .. } = &mut self.core;
        let find_fragments = |block: BlockRef, list: &[FragmentRef]| {
            let fragments = list.iter().filter_map(|entry| witness.get_fragment(&entry.digest));
            witness.can_vote(block.round, block.author, list).then(|| fragments.cloned().collect())
        };
        let has_equivocated = |author| consensus.has_equivocated(author);
        if let Some(check) = attestations.take_check(round, has_equivocated, find_fragments) {
            self.effects.push_back(Effect::Evaluate(EvaluatorInput::CheckSignatures(check)));
        }
    }

    pub(super) fn build_stream_header(&mut self, now: Duration, round: Round) -> StreamHeader {
        let queue_delay = self.get_queue_delay();
        let EpochCore { epoch, consensus, order, witness, sender, attestations, .. } =
            &mut self.core;
        let no_votes = Bitmap::new(epoch.committee().size());
        let (mut held_parents, mut held_predecessors) = (no_votes.clone(), no_votes.clone());
        let mut add_vote = |votes: &mut Bitmap, block: &Block| {
            let list = decode_stream_header(block, epoch.config()).fragments;
            if witness.can_vote(block.round(), block.author(), &list) {
                votes.insert(block.author().to_usize());
                attestations.handle_vote(block.reference());
            }
        };
        for (parent, predecessor) in consensus.list_parents(round) {
            add_vote(&mut held_parents, parent);
            if let Some(predecessor) = predecessor {
                add_vote(&mut held_predecessors, predecessor);
            }
        }
        let mut held_committed = BTreeMap::new();
        for (listed_round, author, list) in order.iter_unordered() {
            if witness.can_vote(listed_round, author, list) {
                let votes = held_committed.entry(listed_round).or_insert_with(|| no_votes.clone());
                votes.insert(author.to_usize());
            }
        }
        let promised_limit = witness.promises.get_clearing_limit(round);
        StreamHeader {
            version: Default::default(),
            fragments: sender.take_listable(now, round),
            held_parents,
            held_predecessors,
            held_committed: held_committed.into_iter().collect(),
            cleared_round: promised_limit.min(self.mempool.get_clearing_limit()),
            queue_delay,
            attestations: attestations.take_attestations(round),
        }
    }
}
