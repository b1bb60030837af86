//! The author's flow control toward the evaluators.
//!
//! Every validator evaluates what all authors send, so the authors together can admit many times what
//! an evaluator takes. The receive windows bound that backlog only in bytes. This window bounds it in
//! time, so that it stays in the mempools, where copies are dropped and `queue_delay` shows it.

use std::time::Duration;

use super::window::WINDOW_INCREMENT_BYTES;

/// The time from the dispatch of a commit to the end of its evaluation, above which windows shrink.
const TARGET_DELAY: Duration = Duration::from_millis(600);
/// About the time from the opening of a fragment to its commit.
const ORDERING_TIME: Duration = Duration::from_millis(600);

/// The state of the own evaluator when it has finished a commit.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct EvaluatorLoad {
    /// The time since the evaluator was given that commit.
    pub delay: Duration,
    /// The size of the later commits that it has been given.
    pub backlog_bytes: usize,
}

impl EvaluatorLoad {
    pub(super) fn is_late(self) -> bool {
        self.delay > TARGET_DELAY
    }
}

/// Limits the bytes of the own fragments that are not evaluated yet.
#[derive(Default)]
pub(super) struct EvaluationWindow {
    /// `None` while the evaluator keeps up, so that a rise of the load waits for no slow start.
    limit_bytes: Option<usize>,
}

impl EvaluationWindow {
    pub fn count_free_bytes(&self, flight_bytes: usize) -> usize {
        self.limit_bytes.map_or(usize::MAX, |limit| limit.saturating_sub(flight_bytes))
    }

    /// Records the evaluation of an own fragment that raised the unevaluated bytes to `flight_bytes`.
    ///
    /// The limit is at least half of an equal share of the backlog among `author_count` authors.
    /// Otherwise authors that ignore this window would take the whole capacity.
    pub fn resize_limit(&mut self, load: EvaluatorLoad, flight_bytes: usize, author_count: usize) {
        let gain = (ORDERING_TIME + TARGET_DELAY).div_duration_f64(ORDERING_TIME + load.delay);
        let target_bytes = WINDOW_INCREMENT_BYTES as usize + (gain * flight_bytes as f64) as usize;
        self.limit_bytes = match load.is_late() {
            true => Some(target_bytes.max(load.backlog_bytes / (2 * author_count))),
            false => self.limit_bytes.map(|limit| limit.max(target_bytes)),
        };
    }

    /// Removes the limit if the evaluator keeps up. Call it while the mempool has no backlog.
    pub fn try_remove_limit(&mut self, load: EvaluatorLoad) {
        self.limit_bytes.take_if(|_| !load.is_late());
    }
}
