//! Whether an own block announces the next protocol version.
//!
//! The ledger notices a stopped supporter only after 10 rounds of commits. The newest blocks show
//! it sooner, while own blocks can still reach the commit that would close the epoch.

use proofledger_ledger::UpgradeObstacle;
use proofledger_types::{Round, StakeTally};
use tracing::warn;

use super::{Sequencer, extract_votes};

/// A validator whose newest block is this many rounds below an own proposal may have stopped.
const STALE_BLOCK_ROUNDS: u64 = 3;

impl<Ticket> Sequencer<Ticket> {
    /// Returns whether the own block at `round` must not announce the next version.
    pub(super) fn must_withhold_support(&self, round: Round) -> bool {
        self.deadline_clock.upgrade_obstacle.is_some()
            || self.deadline_clock.is_upgrade_near && self.needs_stale_supporter(round)
    }

    /// A validator that has withheld its support counts as no supporter, so the result holds until
    /// the stale ones return or expire.
    fn needs_stale_supporter(&self, round: Round) -> bool {
        let (epoch, own_index) = (&self.core.epoch, self.core.own_index);
        let (committee, config) = (epoch.committee(), epoch.config());
        let supporting_blocks = committee
            .iter_validators()
            .filter_map(|author| self.core.consensus.get_latest_block(author))
            .filter(|block| round < block.round() + config.support_lifetime_rounds)
            .filter(|block| {
                extract_votes(block, epoch.limits())
                    .any(|entry| entry.vote.get_announced_version() > Some(config.version))
            });
        let (stale, live): (Vec<_>, Vec<_>) = supporting_blocks.partition(|block| {
            block.author() != own_index && block.round() + STALE_BLOCK_ROUNDS <= round
        });
        let live_authors = live.iter().map(|block| block.author());
        let live_stake =
            StakeTally::from_validators(committee, live_authors.clone().chain([own_index])).stake();
        let is_needed = !stale.is_empty() && !committee.is_quorum(live_stake);
        if is_needed && { live_authors }.any(|author| author == own_index) {
            let obstacle = UpgradeObstacle::StoppedSupporters;
            warn!("withholding support for the scheduled upgrade: {obstacle}");
        }
        is_needed
    }
}
