//! Waits for the outcomes of a request's batches.

use proofledger_types::api::SubmitOptions;
use proofledger_validator::BatchOutcome;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::config::to_duration;
use crate::state::ApiState;

/// Returns the outcome of each batch, or `Uncertified` if it has none when `submit_timeout_ms`,
/// which runs from `start`, expires without [restarting](SubmitOptions::restarts_timeout). It does not
/// restart during a shutdown.
pub(super) async fn wait_for_outcomes(
    state: &ApiState,
    receivers: Vec<oneshot::Receiver<BatchOutcome>>,
    options: SubmitOptions,
    start: Instant,
    shutdown: &CancellationToken,
) -> Vec<BatchOutcome> {
    let timeout = to_duration(state.config.submit_timeout_ms);
    let get_delay = || state.context.sequencing.get_consensus_status().get_evidence_delay();
    let (mut restart_count, mut may_restart) = (0, true);
    let mut outcomes = Vec::with_capacity(receivers.len());
    for mut receiver in receivers {
        outcomes.push(loop {
            let deadline = start + timeout * (restart_count + 1);
            if let Ok(outcome) = timeout_at(deadline, &mut receiver).await {
                break outcome.unwrap_or(BatchOutcome::Uncertified);
            }
            may_restart = may_restart
                && !shutdown.is_cancelled()
                && options.restarts_timeout(restart_count, get_delay());
            if !may_restart {
                break BatchOutcome::Uncertified;
            }
            restart_count += 1;
        });
    }
    outcomes
}
