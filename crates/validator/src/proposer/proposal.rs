//! Builds and signs the own blocks.

use std::time::Duration;

use proofledger_ledger::PayloadHeader;
use proofledger_types::api::NodePhase;
use proofledger_types::{Round, encode};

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
        self.start_tick(now);
        self.open_fragments(follower, now, true);
        let payload = self.build_payload(follower, now, round);
        let block =
            follower.add_proposal(now, &self.config.keys.signing_key, unix_time_ms, payload);
        self.pacing.record_proposal(now);
        self.mempool.record_block(phase.admits_evidence());
        self.recovery.record_proposal(block.reference());
        self.handle_block(&block);
        self.start_signature_check(follower, round);
    }

    /// Returns the payload of the own block at `round`.
    fn build_payload(&mut self, follower: &Follower, now: Duration, round: Round) -> Vec<u8> {
        let ready_candidates = self.list_ready_candidates(follower, now);
        let is_withheld = self.must_withhold_support(follower, round);
        let (epoch, mut header) = (&self.epoch, self.outbox.take_header(round));
        header.announce_version(self.config.max_protocol_version, epoch.config());
        header.is_support_withheld = is_withheld && header.supported_version.is_some();
        if follower.consensus().commit_state().get_first_leader(epoch, round) == self.own_index {
            header.add_reveal(epoch, &self.config.keys.bls_key, round);
        }
        header.pause_request = self.get_pause_request();
        header.ready_candidates = ready_candidates;
        // A block after the close is never ordered. It only helps the peers to decide the closing leader.
        let stream_header = match follower.is_closed() {
            true => Vec::new(),
            false => encode(&self.build_stream_header(follower, round)),
        };
        let (epoch, key) = (&self.epoch, &self.config.keys.signing_key);
        let used_bytes = header.encode(epoch.config()).len() + stream_header.len();
        let free_bytes = epoch.config().max_payload_bytes.saturating_sub(used_bytes);
        let batches = &mut self.outbox.unendorsed;
        let batches = batches
            .drain(..batches.len().min(PayloadHeader::count_fitting_endorsements(free_bytes)));
        header.endorsements = batches.map(|batch| epoch.sign_endorsement(key, &batch)).collect();
        [header.encode(epoch.config()), stream_header].concat()
    }
}
