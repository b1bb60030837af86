//! Closes the challenge stream of a session that keeps changing its validator.
//!
//! While the validators' uplinks are full, every one of them looks faulty. Each new stream then repeats
//! the open challenges, in ten times the bytes that a status needs for them, and keeps the uplinks full.
//! No guarantee needs the stream while certificates arrive, so it is the load that a session sheds.

use std::time::Duration;

use crate::policy::Context;

/// The budget gains one change in this many poll intervals.
const POLLS_PER_CHANGE: u32 = 4;
/// The changes that a full budget admits at once.
const BURST_COUNT: u32 = 2;

#[derive(Debug, Default)]
pub(super) struct StreamBudget {
    full_at: Duration,
    /// The open stream has sent an event. Leaving a validator that is down is free.
    pub has_event: bool,
}

impl StreamBudget {
    /// Records that the session leaves the source of its stream.
    pub fn record_change(&mut self, Context { now, view }: Context) {
        if std::mem::take(&mut self.has_event) {
            self.full_at = self.full_at.max(now) + view.timing.poll_interval * POLLS_PER_CHANGE;
        }
    }

    /// Returns the time from which the session may open a stream.
    pub fn get_opening_time(&self, Context { view, .. }: Context) -> Duration {
        self.full_at.saturating_sub(view.timing.poll_interval * POLLS_PER_CHANGE * BURST_COUNT)
    }
}
