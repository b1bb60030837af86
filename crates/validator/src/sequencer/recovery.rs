//! Connects recovery to the peers, the witness and the log.

use std::time::Duration;

use proofledger_consensus::Message;
use proofledger_types::{Round, ValidatorIndex};

use super::{Effect, Sequencer};
use crate::{LogCommand, PayloadPosition, PeerMessage, PrefixFragment, RecoveryAnswer};

/// The limit on the fragments in the answers of all peers together. Each gets an equal share.
const MAX_ANSWERED_FRAGMENT_BYTES: usize = 4 << 20;

type AuthoredFragment = (ValidatorIndex, PrefixFragment);

impl<Ticket> Sequencer<Ticket> {
    pub(super) fn send_recovery_query(&mut self, peer: ValidatorIndex) {
        if self.core.is_connected[peer.to_usize()] && self.core.recovery.needs_answer(peer) {
            self.send_message(peer, PeerMessage::RecoveryQuery);
        }
    }

    pub(super) fn answer_recovery_query(&mut self, peer: ValidatorIndex) {
        // Each validator starts at itself, so that truncated answers differ in what they omit.
        let mut prefixes: Vec<_> = self.core.witness.iter_prefixes().collect();
        prefixes.sort_by_key(|&(author, ..)| author < self.core.own_index);
        // Forwarding omits the submissions of unknown providers, so `provider_count` is not needed.
        let fragments = prefixes.into_iter().map(|(author, round, bytes)| {
            let start = PayloadPosition { round, offset: 0 };
            (author, PrefixFragment { start, provider_count: 0, bytes: bytes.to_vec().into() })
        });
        let answer = RecoveryAnswer {
            disk_state: self.core.recovery.disk_state(),
            round: self.core.consensus.highest_round().max(self.core.consensus.own_round()),
            commit_index: self.core.consensus.commit_state().index(),
            latest_block: self.core.consensus.get_latest_block(peer).cloned(),
            fragments: self.limit_fragments(fragments),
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
        if let Some(block) =
            answer.latest_block.take_if(|block| self.core.recovery.is_forgotten(block))
        {
            self.observe_own_round(now, block.round());
            self.core.consensus.handle_message(now, peer, Message::Block(block.into()));
        }
        answer.fragments = self.limit_fragments(answer.fragments);
        self.core.recovery.record_answer(peer, answer);
    }

    /// Returns the first `fragments` that have a valid author and fit in one answer.
    fn limit_fragments(
        &self,
        fragments: impl IntoIterator<Item = AuthoredFragment>,
    ) -> Vec<AuthoredFragment> {
        let committee = self.core.epoch.committee();
        let (mut limited, mut byte_count) = (Vec::new(), 0);
        limited.extend(fragments.into_iter().take_while(|(author, fragment)| {
            byte_count += size_of::<AuthoredFragment>() + fragment.bytes.len();
            committee.contains(*author)
                && byte_count <= MAX_ANSWERED_FRAGMENT_BYTES / committee.size()
        }));
        limited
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
    pub(super) fn advance_recovery(&mut self, now: Duration) -> bool {
        if self.is_superseded() {
            return false;
        }
        for peer in self.core.recovery.take_due_queries(now) {
            self.send_recovery_query(peer);
        }
        if !self.core.recovery.is_active() {
            return false;
        }
        let needs_stored_floor = self.core.recovery.is_disk_lost();
        let Some(floor) = self.core.recovery.poll_signing_floor(
            now,
            &self.core.consensus,
            &self.core.is_connected,
        ) else {
            return false;
        };
        self.core.consensus.set_signing_floor(floor);
        for (author, fragment) in self.core.recovery.take_fragments() {
            self.adopt_promise(author, fragment);
        }
        self.core.witness.mark_labels_as_adopted(&self.core.consensus);
        if needs_stored_floor {
            self.store_signing_floor(now, Some(floor));
        }
        true
    }

    /// A stalled network causes no other sync.
    fn store_signing_floor(&mut self, now: Duration, floor: Option<Round>) {
        self.effects.push_back(Effect::Log(LogCommand::SetSigningFloor(floor)));
        self.start_sync(now, false);
    }

    /// Takes over a peer's promise to forward `prefix`. This validator may have made the same
    /// promise and lost it in a rollback that no block reveals.
    fn adopt_promise(&mut self, author: ValidatorIndex, prefix: PrefixFragment) {
        let round = prefix.start.round;
        let held = self.core.witness.get_prefix(author, round);
        let Some(suffix) = prefix.bytes.strip_prefix(held) else { return };
        let start = PayloadPosition { round, offset: held.len() as u32 };
        let fragment = PrefixFragment { start, bytes: prefix.bytes.slice_ref(suffix), ..prefix };
        if self.core.witness.add_fragment(&self.core.consensus, author, &fragment).is_some() {
            self.log.add_bytes(fragment.bytes.len());
            self.effects.push_back(Effect::Log(LogCommand::AppendFragment(author, fragment)));
        }
    }
}
