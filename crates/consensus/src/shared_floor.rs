//! The floor that a quorum has reached, below which a block may have parents that nobody holds.
//!
//! The own floor would not do. A commit can rest on blocks that only this validator received, so
//! its peers may never reach that floor without its next block, which they then could not accept.
//! Of a quorum, more than 1/3 of stake is honest and attests its commits to the rest.

use std::cmp::Reverse;

use proofledger_protocol::{Committee, Epoch, Round, ValidatorIndex};

use crate::pacemaker::MAX_UNCOMMITTED_ROUNDS;

/// The floor is announced this often while it rises by `gc_depth`.
const ANNOUNCEMENTS_PER_GC_DEPTH: u64 = 6;

/// Returns the floor that a validator announces once it has synced the leader of `leader_round`.
pub(crate) fn compute_announced_floor(epoch: &Epoch, leader_round: Round) -> Round {
    let gc_depth = epoch.parameters().gc_depth;
    let floor = leader_round.saturating_sub(gc_depth);
    floor - floor % gc_depth.div_ceil(ANNOUNCEMENTS_PER_GC_DEPTH)
}

pub(crate) struct SharedFloor {
    /// The highest synced floor that each validator has announced.
    announced: Vec<Round>,
    quorum_floor: Round,
}

impl SharedFloor {
    pub fn new(committee: &Committee) -> Self {
        Self { announced: vec![Round(0); committee.size()], quorum_floor: Round(0) }
    }

    pub fn get_announced(&self, validator: ValidatorIndex) -> Round {
        self.announced[validator.to_usize()]
    }

    /// Returns whether `floor` is above the earlier announcements of `validator`.
    pub fn record_announcement(
        &mut self,
        committee: &Committee,
        validator: ValidatorIndex,
        floor: Round,
    ) -> bool {
        if floor <= self.get_announced(validator) {
            return false;
        }
        self.announced[validator.to_usize()] = floor;
        let floors = self.announced.iter().copied().map(Reverse);
        let mut floors: Vec<_> = floors.zip(committee.iter_validators()).collect();
        let threshold = committee.find_threshold(&mut floors, Committee::is_quorum);
        self.raise_floor(threshold.unwrap_or_default().0);
        true
    }

    /// Records that a quorum has reached `floor`.
    pub fn raise_floor(&mut self, floor: Round) {
        self.quorum_floor = self.quorum_floor.max(floor);
    }

    /// Even without announcements, the quorum that built on the last leader was at most
    /// [`MAX_UNCOMMITTED_ROUNDS`] behind it.
    pub fn get_floor(&self, own_floor: Round) -> Round {
        self.quorum_floor.clamp(own_floor.saturating_sub(MAX_UNCOMMITTED_ROUNDS), own_floor)
    }
}
