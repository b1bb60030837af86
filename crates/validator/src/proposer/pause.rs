//! The validator's request to pause deadlines.

use std::time::Duration;

use proofledger_ledger::PauseRequest;
use proofledger_types::api::HeartbeatStatus;
use proofledger_types::{ProviderId, QueueDelay, Round};

use super::Proposer;
use crate::follower::Follower;
use crate::outage_detector::ChainPause;
use crate::{ApiObservation, Congestion, LogCommand};

/// New challenges are shed when evaluation is this late. A late own block is no sign of overload,
/// because any slow or stalled quorum causes it.
const MAX_EVALUATION_DELAY: Duration = Duration::from_millis(600);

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

    pub fn handle_api_observation(&mut self, follower: &Follower, observation: ApiObservation) {
        self.outage_detector.record_observation(follower.consensus().highest_round(), observation);
    }

    /// Updates the outage detection for the own block of `round`.
    pub(super) fn detect_outage(&mut self, follower: &mut Follower, round: Round) {
        self.outage_detector.set_samples(&follower.deadline_clock().heartbeat_samples);
        let pause = ChainPause {
            request: follower.find_reported_outage(),
            is_paused: follower.deadline_clock().congestion != Congestion::None,
        };
        self.outage_detector.observe_round(self.epoch.config(), round, pause);
        if let Some(history) = self.outage_detector.take_unsaved_history(round) {
            follower.append_to_log(LogCommand::SaveOutageHistory(history), 0);
        }
    }

    /// It also limits an idle validator, whose challenges would use the capacity that the clients'
    /// backlog needs.
    pub fn get_congestion(&self, follower: &Follower, now: Duration) -> Congestion {
        if self.mempool.queue_delay() >= QueueDelay::SATURATED
            || follower.evaluation().get_delay(now) > MAX_EVALUATION_DELAY
        {
            return Congestion::Saturated;
        }
        follower.deadline_clock().congestion
    }

    pub(super) fn get_pause_request(&self) -> PauseRequest {
        if self.outage_detector.is_witnessed() {
            PauseRequest::WitnessedOutage
        } else if self.get_heartbeat_status().is_outage {
            PauseRequest::Outage
        } else if self.get_queue_delay() >= QueueDelay::SATURATED {
            PauseRequest::Saturation
        } else {
            PauseRequest::None
        }
    }
}
