//! What to send to which validator, and when. Nothing here reads a clock or does I/O: `now` is
//! monotonic time, at least [`START_TIME`].

mod backoff;
mod batch;
mod chain_clock;
mod clock_sync;
mod common_delay;
mod delivery;
mod download_rates;
mod event;
mod heartbeats;
mod offers;
mod openings;
mod route;
mod sender;
mod session;
mod slow_validators;
mod status_poller;
#[cfg(test)]
mod tests;
mod timing;
mod view;
mod walk;

use std::time::Duration;

pub use backoff::{Backoff, add_jitter};
pub use batch::{Answer, Attempt, Batch, Job, MAX_BATCH_BYTES};
pub use chain_clock::CheckpointPosition;
pub use clock_sync::ClockSync;
pub use delivery::{Delivery, is_conclusive, select_worst_result};
pub use download_rates::DownloadRates;
pub use event::{SessionEvent, SessionProgress};
pub use heartbeats::HeartbeatSchedule;
pub use offers::{OfferState, OfferTracker, PendingOffer};
pub use openings::{OpeningVerifier, StreamedOpening};
pub use route::Route;
pub use session::{Action, BuildOutcome, Session};
pub use timing::Timing;
pub use view::{NetworkView, Targets};

/// The first value of `now`. It leaves room for the commit times of earlier checkpoints.
pub const START_TIME: Duration = Duration::from_secs(1 << 32);

/// The inputs of every decision that are shared by all sessions.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub now: Duration,
    pub view: &'a NetworkView,
}
