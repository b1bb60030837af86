//! Ends the node when any of its threads ends.

use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Context, anyhow};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// The queue holds at most one result per thread.
pub(crate) struct Supervisor {
    result_sender: UnboundedSender<anyhow::Result<()>>,
    results: UnboundedReceiver<anyhow::Result<()>>,
}

impl Supervisor {
    pub fn new() -> Self {
        let (result_sender, results) = unbounded_channel();
        Self { result_sender, results }
    }

    /// The result of `work` is reported before its queues close, so the first result is the cause.
    pub fn spawn_thread(
        &self,
        name: &'static str,
        mut work: impl FnMut() -> anyhow::Result<()> + Send + 'static,
    ) -> anyhow::Result<()> {
        let result_sender = self.result_sender.clone();
        std::thread::Builder::new().name(name.into()).spawn(move || {
            let result =
                catch_unwind(AssertUnwindSafe(&mut work)).unwrap_or_else(|_| Err(anyhow!("panic")));
            result_sender
                .send(result.with_context(|| format!("the node stopped in its {name} thread")))
        })?;
        Ok(())
    }

    /// Waits for SIGINT, SIGTERM or the end of a thread.
    pub async fn wait_for_exit(&mut self) -> anyhow::Result<()> {
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            Some(result) = self.results.recv() => result,
            result = tokio::signal::ctrl_c() => Ok(result?),
            _ = terminate.recv() => Ok(()),
        }
    }
}
