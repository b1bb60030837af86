//! When a client sends heartbeats to which validator.
//!
//! Validators request a pause while they lack the heartbeats of a sample of providers. So heartbeats go
//! to every validator, also to those that the client avoids, and only for the sessions for which
//! [`Session::needs_heartbeat`](super::Session::needs_heartbeat) holds.

use std::collections::BTreeSet;
use std::time::Duration;

use proofledger_types::ValidatorId;
use proofledger_types::api::compute_heartbeat_interval;

use super::Context;

#[derive(Debug, Default)]
pub struct HeartbeatSchedule {
    due_at: Duration,
    /// The validators with an open request.
    awaited: BTreeSet<ValidatorId>,
}

impl HeartbeatSchedule {
    /// Returns when to call [`Self::start_round`].
    pub fn due_at(&self) -> Duration {
        self.due_at
    }

    /// Returns the validators that get one request for all `provider_count` providers that need a
    /// heartbeat. Call [`Self::handle_answer`] for each.
    pub fn start_round(&mut self, context: Context, provider_count: usize) -> Vec<ValidatorId> {
        let Context { now, view } = context;
        self.due_at = now + compute_heartbeat_interval(&view.config().parameters);
        let validators = view.committee().iter_validators();
        validators
            .filter(|&validator| provider_count > 0 && self.awaited.insert(validator))
            .collect()
    }

    /// Records that the request to `validator` has ended, with or without success.
    pub fn handle_answer(&mut self, validator: ValidatorId) {
        self.awaited.remove(&validator);
    }
}
