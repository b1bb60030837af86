//! Which outage the committed blocks report, also across a change of the committee.

use proofledger_ledger::PauseRequest;
use proofledger_types::EpochIndex;
use proofledger_types::api::HEARTBEAT_TIMEOUT_ROUNDS;

use super::Follower;
use crate::outage_detector::DISCOVERY_ROUNDS;

impl Follower {
    /// Returns the strongest report of an outage that includes an honest validator's.
    ///
    /// Joiners know no provider, so early in an epoch the previous committee's stakes count too.
    pub fn find_reported_outage(&self) -> PauseRequest {
        let (epoch, leader_round) = (self.epoch(), self.consensus().commit_state().leader_round());
        let mut request = self.order().find_reported_outage(epoch, epoch.roster());
        if leader_round < epoch.descriptor().first_round + DISCOVERY_ROUNDS
            && let Some(index) = epoch.index().0.checked_sub(1)
            && let Some(previous) = self.chain().get_epoch(EpochIndex(index))
        {
            request = request.max(self.order().find_reported_outage(epoch, previous.roster()));
        }
        // No author of the closing commit's report need be a member any more.
        let (closing_round, closing_request) = self.closing_outage;
        if leader_round <= closing_round + HEARTBEAT_TIMEOUT_ROUNDS {
            request = request.max(closing_request);
        }
        request
    }
}
