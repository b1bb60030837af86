//! Tests a validator with a copy of a real submission before it is used again. One whose blocks are
//! not ordered, such as an equivocator, still reports `ready`.

use std::sync::Arc;
use std::time::Duration;

use proofledger_types::{Submission, ValidatorIndex};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::client::Shared;
use crate::submit_outcomes::is_final;
use crate::submit_queue::{Group, Outgoing, Recipient};

/// A validator passes without a trial if the client waits for no commit within this time.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// A new submission that waits for its commit.
#[derive(Clone)]
pub(crate) struct TrialSubmission {
    submission: Submission,
    /// Cancelled when the call that delivers the original ends.
    call_end: CancellationToken,
}

impl Shared {
    /// Passes `submission` to the waiting trials. The caller keeps the result until its call ends.
    pub fn offer_trial(&self, submission: &Submission) -> Option<DropGuard> {
        if self.trials.receiver_count() == 0 {
            return None;
        }
        let call_end = CancellationToken::new();
        let guard = call_end.clone().drop_guard();
        self.trials.send(TrialSubmission { submission: submission.clone(), call_end }).ok()?;
        Some(guard)
    }

    /// Returns whether `validator` gives a final result for a copy of the next submission, at most
    /// one hedge delay after the original has its result.
    pub async fn run_trial(self: &Arc<Self>, validator: ValidatorIndex) -> bool {
        let Ok(received) = timeout(IDLE_TIMEOUT, self.receive_trial()).await else { return true };
        let TrialSubmission { submission, call_end } = received;
        let group = Group::new(submission, true).expect("the original is within the limits");
        let (sender, mut replies) = mpsc::unbounded_channel();
        let outgoing = Outgoing { group, recipient: Recipient::Channel(sender) };
        self.enqueue_submission(validator, Arc::new(outgoing));
        let wait_for_deadline = async {
            call_end.cancelled().await;
            sleep(self.with_context(|context| context.view.hedge_delay)).await;
        };
        tokio::select! {
            Some((_, answer)) = replies.recv() => {
                answer.is_ok_and(|answer| answer.results.into_iter().all(is_final))
            }
            () = wait_for_deadline => false,
        }
    }

    async fn receive_trial(&self) -> TrialSubmission {
        let mut receiver = self.trials.subscribe();
        loop {
            // The only error is that a newer submission has replaced an unread one.
            if let Ok(trial) = receiver.recv().await {
                return trial;
            }
        }
    }
}
