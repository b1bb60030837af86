//! Whether the network serves a session, so that it may say so in a heartbeat.

use std::time::Duration;

use proofledger_types::api::compute_heartbeat_timeout;

use super::Session;
use crate::policy::Context;

impl Session {
    /// Returns whether the newest status says that the provider is in a heartbeat sample.
    pub fn is_heartbeat_required(&self) -> bool {
        self.certified.as_ref().is_some_and(|certified| certified.is_heartbeat_required)
    }

    /// Returns whether a heartbeat is required, and nothing that a deadline depends on has waited for
    /// the network for a heartbeat timeout.
    pub fn needs_heartbeat(&self, Context { now, view }: Context) -> bool {
        let Some(certified) = self.certified.as_ref().filter(|it| it.is_heartbeat_required) else {
            return false;
        };
        let parameters = &view.config().parameters;
        // A poll can come before the next checkpoint exists.
        let checkpoint_rounds = parameters.checkpoint_interval_rounds as f64;
        let next_checkpoint_at = view.clock.get_date(certified.position)
            + view.clock.round_duration.mul_f64(checkpoint_rounds);
        let status_wait = self.poller.unanswered_since().map(|time| time.max(next_checkpoint_at));
        // Until its last quarter, a period has time for its proofs without a pause.
        let rounds = view.clock.refine_estimate(self.sender.rounds);
        let (deadline_round, quarter_rounds) =
            (certified.progress.deadline_round, parameters.period_rounds.div_ceil(4));
        let last_quarter_at = rounds.get_time_before(&view.timing, deadline_round, quarter_rounds);
        let owed_slots_wait = (self.owed_failure_count > 0).then_some(last_quarter_at);
        let waits = [status_wait, owed_slots_wait, self.sender.get_oldest_wait(last_quarter_at)];
        let timeout = compute_heartbeat_timeout(parameters);
        waits.into_iter().flatten().all(|since| view.get_input_time(now) < since + timeout)
    }

    /// Returns since when a session that sends heartbeats needs a newer status to continue them.
    pub(super) fn get_heartbeat_poll_time(&self) -> Option<Duration> {
        self.poller.unanswered_since().filter(|_| self.is_heartbeat_required())
    }
}
