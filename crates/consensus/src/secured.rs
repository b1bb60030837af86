//! Detects when an own block is certain to be ordered, before any commit orders it.

use std::collections::VecDeque;

use proofledger_protocol::{Committee, Epoch, Round, Stake, StakeTally};

use crate::dag::ResolvedBlock;
use crate::{Block, Event};

/// A block helps to secure only proposals at most this many rounds below it. That bounds how long
/// its author's later blocks must descend from it, and thus the wait after a disk loss.
pub const MAX_SECURING_ROUNDS: u64 = 20;

/// Returns the largest distance from a proposal to a block that helps to secure it. A leader that
/// is `gc_depth` rounds above the proposal could raise the floor over it.
pub fn get_securing_distance(epoch: &Epoch) -> u64 {
    (epoch.parameters().gc_depth - 1).min(MAX_SECURING_ROUNDS)
}

struct Proposal {
    round: Round,
    /// The authors that have a block that descends from the proposal.
    descendants: StakeTally,
    /// The highest round among the blocks that `descendants` counts.
    by_round: Round,
}

#[derive(Default)]
pub(crate) struct SecuredTracker {
    /// At most `gc_depth` unsecured proposals, each an ancestor of the next.
    proposals: VecDeque<Proposal>,
}

impl SecuredTracker {
    pub fn add_proposal(&mut self, epoch: &Epoch, proposal: &ResolvedBlock) {
        self.proposals.retain(|earlier| earlier.round <= proposal.own_ancestor_round);
        if self.proposals.len() as u64 == epoch.parameters().gc_depth {
            self.proposals.pop_front();
        }
        let descendants = StakeTally::new(epoch.committee());
        let round = proposal.envelope.block.round();
        self.proposals.push_back(Proposal { round, descendants, by_round: Round(0) });
    }

    /// Returns whether accepting `blocks` could secure a proposal.
    pub fn could_secure<'a>(
        &self,
        committee: &Committee,
        blocks: impl Iterator<Item = &'a Block> + Clone,
    ) -> bool {
        self.proposals.iter().any(|Proposal { round, descendants, .. }| {
            let stakes = (blocks.clone())
                .filter(|block| block.round() > *round && !descendants.contains(block.author()))
                .map(|block| committee.get_stake(block.author()));
            committee.is_quorum(stakes.fold(descendants.stake(), Stake::saturating_add))
        })
    }

    pub fn count_block(
        &mut self,
        epoch: &Epoch,
        resolved: &ResolvedBlock,
        events: &mut VecDeque<Event>,
    ) {
        let (committee, block) = (epoch.committee(), &resolved.envelope.block);
        self.proposals.retain_mut(|Proposal { round, descendants, by_round }| {
            if *round <= resolved.own_ancestor_round
                && block.round() - *round <= get_securing_distance(epoch)
                && descendants.insert(committee, block.author())
            {
                *by_round = block.round().max(*by_round);
            }
            let is_secured = committee.is_quorum(descendants.stake());
            if is_secured {
                events.push_back(Event::Secured { block_round: *round, by_round: *by_round });
            }
            !is_secured
        });
    }
}
