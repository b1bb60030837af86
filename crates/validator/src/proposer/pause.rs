//! The validator's request to pause deadlines.

use std::time::Duration;

use proofledger_ledger::PauseRequest;
use proofledger_types::api::HeartbeatStatus;
use proofledger_types::{EpochIndex, ProviderId, QueueDelay, Round, Stake};

use super::Proposer;
use crate::follower::Follower;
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
        if self.outage_detector.lacks_history(round) {
            self.adopt_outage(follower);
        }
        self.outage_detector.observe_round(self.epoch.config(), round);
        if let Some(history) = self.outage_detector.take_unsaved_history(round) {
            follower.append_to_log(LogCommand::SaveOutageHistory(history), 0);
        }
    }

    /// Takes over the outage that more than 1/3 of the stake of the members that were already in the
    /// previous epoch reports. The new members can hold so much stake that those alone cause no pause.
    fn adopt_outage(&mut self, follower: &Follower) {
        let previous_index = EpochIndex(self.epoch.index().0.saturating_sub(1));
        let previous = self.config.chain.get_epoch(previous_index).unwrap_or(&self.epoch).roster();
        let continuing = self.epoch.members().iter().filter(|member| previous.contains(member.id));
        let continuing_stake: Stake = continuing.map(|member| member.entry.stake).sum();
        let [is_reported, is_witnessed] = (follower.order().sum_outage_stakes(&self.epoch))
            .map(|stake| stake > continuing_stake / 3);
        if is_reported {
            self.outage_detector.adopt_outage(is_witnessed);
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
