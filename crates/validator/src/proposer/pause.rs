//! The validator's request to pause deadlines.

use proofledger_types::api::HeartbeatStatus;
use proofledger_types::{ProviderId, QueueDelay, Round};

use super::Proposer;
use crate::LogCommand;
use crate::follower::Follower;

impl<Ticket> Proposer<Ticket> {
    pub fn get_heartbeat_status(&self) -> HeartbeatStatus {
        self.outage_detector.status()
    }

    pub fn handle_heartbeat(
        &mut self,
        follower: &Follower,
        provider: ProviderId,
        is_stopping: bool,
    ) {
        let round = follower.consensus().highest_round();
        self.outage_detector.set_samples(&follower.deadline_clock().heartbeat_samples);
        self.outage_detector.record_heartbeat(round, provider, is_stopping);
    }

    /// Updates the outage detection for the own block of `round`.
    pub(super) fn detect_outage(&mut self, follower: &mut Follower, round: Round) {
        self.outage_detector.set_samples(&follower.deadline_clock().heartbeat_samples);
        self.outage_detector.observe_round(self.epoch.config(), round);
        if let Some(weight) = self.outage_detector.take_unsaved_weight(round) {
            follower.append_to_log(LogCommand::SaveHeartbeatWeight(weight), 0);
        }
    }

    pub(super) fn is_pause_requested(&self) -> bool {
        self.get_heartbeat_status().is_outage || self.get_queue_delay() >= QueueDelay::SATURATED
    }
}
