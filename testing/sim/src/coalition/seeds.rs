//! The coalition against the seed chain.

use proofledger_consensus::Consensus;
use proofledger_types::{Round, ValidatorId, ValidatorKeys, sign_reveal};

use super::Coalition;

impl Coalition {
    /// Signs every round up to that of `state`, as soon as the other parents are a quorum.
    pub(super) fn send_blocks_without_first_rank(&mut self, state: &Consensus, adds_reveals: bool) {
        self.send_fragments(state);
        let first_round = self.dag.round.max(state.commit_state().leader_round()) + 1;
        for round in Round::iter(first_round..=state.own_round()) {
            let leader = state.commit_state().get_first_leader(&self.dag.epoch, round - 1);
            if self.dag.round + 1 == round && !self.members.contains(&ValidatorId(leader.0)) {
                self.dag.factory.remove_citable(round - 1, ValidatorId(leader.0));
            }
            for author in self.members.clone() {
                let vote = self
                    .dag
                    .newest_vote
                    .map(|vote| self.sign_vote(author, vote.index, vote.digest));
                let reveal = adds_reveals.then(|| {
                    let keys = ValidatorKeys::from_seed(&self.seed.derive_validator_seed(author));
                    sign_reveal(&self.dag.epoch, &keys.bls_key, round)
                });
                self.dag.factory.next_votes = vote.into_iter().chain(reveal).collect();
                let Some(envelope) = self.sign_block(round, author, &[]) else { continue };
                self.dag.round = round;
                self.dag.factory.add_citable(envelope.block.reference());
                for to in self.recipients.clone() {
                    self.send_block(to, envelope.clone());
                }
            }
        }
    }
}
