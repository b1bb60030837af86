//! The coalition at the end of an epoch, when the other validators are in different DAGs.

use std::sync::Arc;

use proofledger_consensus::BlockRef;
use proofledger_types::*;
use proofledger_validator::{EpochTag, PeerMessage, StreamMessage};
use rand::RngExt;

use super::{Coalition, EpochState};

impl Coalition {
    /// Makes `epoch` the one in which the next moves sign and send.
    pub fn select_epoch(&mut self, index: EpochIndex) {
        if index != self.dag.epoch.index() {
            let selected = self.other_dags.remove(&index).unwrap_or_else(|| {
                let epoch = self.chain.get_epoch(index).expect("a validator stored the handover");
                EpochState::new(epoch, self.dag.factory.clone_for_epoch(epoch.clone()))
            });
            let previous = std::mem::replace(&mut self.dag, selected);
            self.other_dags.insert(previous.epoch.index(), previous);
        }
    }

    /// Continues in the epoch that a manifest has just added to `chain`.
    pub fn follow_restart(&mut self, chain: Arc<Chain>) {
        let epoch = chain.latest_epoch();
        let dag = EpochState::new(epoch, self.dag.factory.clone_for_epoch(epoch.clone()));
        let previous = std::mem::replace(&mut self.dag, dag);
        self.other_dags.insert(previous.epoch.index(), previous);
        self.other_dags.split_off(&epoch.index());
        // The checkers would take the evidence for an abandoned seed as valid.
        self.evidence.clear();
        self.chain = chain;
    }

    pub fn is_uncited(&self, reference: BlockRef) -> bool {
        self.other_dags.values().chain([&self.dag]).any(|dag| dag.factory.is_uncited(reference))
    }

    pub(super) fn sign_vote(
        &self,
        member: ValidatorId,
        index: CheckpointIndex,
        digest: Digest,
    ) -> Vote {
        let keys = ValidatorKeys::from_seed(&self.seed.derive_validator_seed(member));
        Vote::sign(&self.dag.epoch, &keys.bls_key, index, digest)
    }

    /// Answers the first closing vote of `victim`, if it is the first recipient.
    pub(super) fn complete_certificate(&mut self, victim: ValidatorId) {
        let is_chosen = victim == self.recipients[0];
        let Some(vote) = self.dag.closing_vote.take_if(|_| is_chosen) else { return };
        for member in self.members.clone() {
            let message = PeerMessage::ClosingVote(self.sign_vote(member, vote.index, vote.digest));
            self.send_copies(member, victim, message, 1);
        }
    }

    fn find_handover(&self) -> Option<Handover> {
        self.chain.iter_handovers().nth(self.dag.epoch.index().to_usize()).cloned()
    }

    pub(super) fn relay_handover(&mut self, victim: ValidatorId) {
        if let Some(handover) = self.find_handover() {
            let member = self.choose_member();
            self.send_copies(member, victim, PeerMessage::Handovers(vec![handover]), 1);
        }
    }

    pub(super) fn forge_handover(&mut self, victim: ValidatorId) {
        let (member, epoch) = (self.choose_member(), self.dag.epoch.index());
        let Some(mut handover) = self.find_handover() else {
            let index = EpochIndex(epoch.0 + self.random.random_range(1..=2));
            let claimed = EpochTag { index, ..EpochTag::new(&self.dag.epoch) };
            let ping = PeerMessage::Stream(StreamMessage::Ping);
            return self.send_envelopes(member, victim, ping.into_envelope(claimed), 1);
        };
        let Handover { certified: CertifiedCheckpoint { checkpoint, certificate, .. }, next_epoch } =
            &mut handover;
        next_epoch.first_round += 1;
        // Each further edit passes one more of the victim's checks.
        let edit_count = self.random.random_range(0..3);
        if let Some(extension) = checkpoint.extension.as_mut().filter(|_| edit_count > 0) {
            extension.next_epoch = Some(next_epoch.compute_digest());
        }
        if edit_count > 1 {
            certificate.digest = checkpoint.compute_digest();
        }
        self.send_copies(member, victim, PeerMessage::Handovers(vec![handover]), 1);
    }
}
