//! Connects direct acknowledgements to the log, the peers and the waiting clients.

use std::time::Duration;

use proofledger_consensus::Commit;
use proofledger_ledger::is_well_formed;
use proofledger_types::{Round, ValidatorIndex, encode};
use tracing::error;

use super::{Effect, Sequencer};
use crate::{
    Batch, BatchOutcome, LogCommand, PayloadPosition, PeerMessage, PrefixFragment,
    ReplicationMessage,
};

/// A mean evaluation delay above this shows a lack of CPU, which more messages would only worsen.
const OVERLOAD_DELAY: Duration = Duration::from_millis(150);
/// No fragment is sent for this long after a lack of CPU.
const OVERLOAD_PAUSE: Duration = Duration::from_secs(2);

impl<Ticket> Sequencer<Ticket> {
    /// Returns whether a batch can be sent before the next own block. If not, a host may hold new
    /// batches until it calls [`Self::advance`] for another reason.
    pub fn is_replicating(&self) -> bool {
        self.core.replicator.has_routes()
    }

    /// Schedules `batch` for the witnesses, and returns its end in the next own block.
    pub(super) fn replicate_batch(
        &mut self,
        now: Duration,
        batch: &Batch,
    ) -> Option<PayloadPosition> {
        if batch.waits_for_commit() {
            return None;
        }
        let round = self.core.consensus.own_round() + 1;
        let limits = self.core.epoch.limits();
        self.core.replicator.append_bytes(now, limits, round, &batch.bytes, batch.provider_count)
    }

    /// Returns the payload of the own block at `round`, or `None` if that block would not count. The
    /// caller must then skip `round`: promises bind only a block that is signed, and the batches
    /// are queued again like those of any block that is never committed.
    pub(super) fn build_payload(&mut self, round: Round) -> Option<Vec<u8>> {
        let (epoch, mut header) = (&self.core.epoch, self.outbox.take_header(round));
        header.announce_version(self.config.max_protocol_version, epoch.config());
        if self.core.consensus.commit_state().get_first_leader(epoch, round) == self.core.own_index
        {
            header.add_reveal(epoch, &self.config.keys.bls_key, round);
        }
        let mut payload = encode(&header);
        if self.is_closed() {
            // This block is never ordered. It only helps the peers to decide the closing leader.
            return Some(payload);
        }
        let forwarded = self.core.witness.take_due_submissions(round);
        let item_count = forwarded.iter().map(|submission| submission.body.count_items()).sum();
        self.mempool.fill_payload(round, &mut payload, item_count);
        payload.extend(forwarded.iter().flat_map(encode));
        if payload.len() > self.core.epoch.config().max_payload_bytes
            || !is_well_formed(&payload, self.core.epoch.limits())
        {
            error!(
                round = round.0,
                byte_count = payload.len(),
                forwarded_item_count = item_count,
                "skipping a round, because the own payload is malformed or exceeds a block limit"
            );
            return None;
        }
        Some(payload)
    }

    /// Ends the promises that `commit` fulfills. Each release precedes, in the log, the fragments
    /// that reuse its capacity, so a restart never finds more promises than a block can hold.
    pub(super) fn release_promises(&mut self, commit: &Commit, ignored_blocks: &[u32]) {
        for (author, label) in self.core.witness.release_evaluated(commit, ignored_blocks) {
            let release = LogCommand::AppendFragment(author, PrefixFragment::new_release(label));
            self.effects.push_back(Effect::Log(release));
        }
    }

    pub(super) fn update_routes(&mut self, now: Duration) {
        if self.evaluation.mean_delay() > OVERLOAD_DELAY {
            self.core.planner.pause_until(now + OVERLOAD_PAUSE);
        }
        let (committee, round_duration) =
            (self.core.epoch.committee(), self.pacing.round_duration());
        self.core.replicator.set_routes(self.core.planner.plan_routes(
            now,
            committee,
            round_duration,
        ));
    }

    /// Sends the fragments that are due at `due_time`.
    pub(super) fn send_fragments(&mut self, now: Duration, due_time: Duration) {
        for (witness, message) in self.core.replicator.take_due_fragments(due_time) {
            self.core.planner.record_fragment(now, witness);
            self.send_replication(now, witness, message);
        }
    }

    /// Sends everything that can share a socket write with the own block.
    pub(super) fn accompany_broadcast(&mut self, now: Duration) {
        self.send_fragments(now, Duration::MAX);
        for peer in self.core.planner.take_due_pings(now) {
            self.send_replication(now, peer, ReplicationMessage::Ping);
        }
    }

    pub(super) fn send_replication(
        &mut self,
        now: Duration,
        to: ValidatorIndex,
        message: ReplicationMessage,
    ) {
        match to == self.core.own_index {
            true => self.handle_replication(now, to, message),
            false => self.send_message(to, PeerMessage::Replication(message)),
        }
    }

    pub(super) fn handle_replication(
        &mut self,
        now: Duration,
        from: ValidatorIndex,
        message: ReplicationMessage,
    ) {
        match message {
            ReplicationMessage::Ping => self.send_replication(now, from, ReplicationMessage::Pong),
            ReplicationMessage::Pong => self.core.planner.record_pong(now, from),
            ReplicationMessage::Fragment { fragment, sync_delay_ms } => {
                if !self.core.recovery.is_active()
                    && !self.is_backlog_full()
                    && let Some(acknowledgement) =
                        self.core.witness.add_fragment(&self.core.consensus, from, &fragment)
                {
                    self.log.add_bytes(fragment.bytes.len());
                    let due_at = now + Duration::from_millis(sync_delay_ms.into());
                    self.log.add_acknowledgement(from, acknowledgement, due_at);
                    self.effects.push_back(Effect::Log(LogCommand::AppendFragment(from, fragment)));
                }
            }
            ReplicationMessage::Acknowledgement(acknowledgement) => {
                self.core.planner.record_acknowledgement(from);
                if let Some(end) = self.core.replicator.count_acknowledgement(
                    self.core.epoch.committee(),
                    from,
                    acknowledgement,
                ) {
                    let by_round = end.round + self.core.epoch.config().promise_rounds;
                    let tickets = self.mempool.take_acknowledged(end, by_round);
                    self.resolve_tickets(tickets, BatchOutcome::Secured);
                }
            }
        }
    }
}
