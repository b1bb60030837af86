//! Builds and signs the own blocks.

use std::time::Duration;

use proofledger_ledger::is_well_formed;
use proofledger_types::api::NodePhase;
use proofledger_types::{Round, encode};
use tracing::error;

use super::Proposer;
use crate::follower::Follower;

impl<Ticket> Proposer<Ticket> {
    pub(super) fn propose_block(
        &mut self,
        follower: &mut Follower,
        now: Duration,
        unix_time_ms: u64,
        round: Round,
        phase: NodePhase,
    ) {
        self.detect_outage(follower, round);
        let Some(payload) = self.build_payload(follower, now, round) else {
            return follower.skip_proposal_rounds(round);
        };
        let block =
            follower.add_proposal(now, &self.config.keys.signing_key, unix_time_ms, payload);
        self.pacing.record_proposal(now);
        self.mempool.record_block(phase.admits_evidence());
        self.recovery.record_proposal(block.reference());
        self.handle_block(&block);
        self.join_tick_to_proposal(follower, now);
        self.start_signature_check(follower, round);
    }

    /// Returns the payload of the own block at `round`, or `None` if that block would not count. The
    /// caller must then skip `round`: promises bind only a block that is signed, and the batches
    /// are queued again like those of any block that is never committed.
    fn build_payload(
        &mut self,
        follower: &Follower,
        now: Duration,
        round: Round,
    ) -> Option<Vec<u8>> {
        let is_supporting = !self.must_withhold_support(follower, round);
        let (epoch, mut header) = (&self.epoch, self.outbox.take_header(round));
        if is_supporting {
            header.announce_version(self.config.max_protocol_version, epoch.config());
        }
        if follower.consensus().commit_state().get_first_leader(epoch, round) == self.own_index {
            header.add_reveal(epoch, &self.config.keys.bls_key, round);
        }
        header.is_pause_requested = self.is_pause_requested();
        let mut payload = header.encode(epoch.config());
        if follower.is_closed() {
            // This block is never ordered. It only helps the peers to decide the closing leader.
        } else if epoch.config().uses_streams {
            payload.extend(encode(&self.build_stream_header(follower, now, round)));
        } else {
            self.append_submissions(now, round, &mut payload)?;
        }
        Some(payload)
    }

    /// Fills a block of protocol version 1 or 2.
    fn append_submissions(
        &mut self,
        now: Duration,
        round: Round,
        payload: &mut Vec<u8>,
    ) -> Option<()> {
        let forwarded = self.prefixes.take_due_submissions(round, &self.admission);
        let item_count = forwarded.iter().map(|submission| submission.body.count_items()).sum();
        self.mempool.fill_payload(now, round, payload, item_count);
        payload.extend(forwarded.iter().flat_map(encode));
        if payload.len() > self.epoch.config().max_payload_bytes
            || !is_well_formed(payload, self.epoch.config())
        {
            error!(
                round = round.0,
                byte_count = payload.len(),
                forwarded_item_count = item_count,
                "skipping a round, because the own payload is malformed or exceeds a block limit"
            );
            return None;
        }
        Some(())
    }
}
