//! Ends the node when any of its threads ends, and at SIGINT or SIGTERM.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, anyhow};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// The queue holds at most one result per thread.
pub(crate) struct Supervisor {
    result_sender: UnboundedSender<anyhow::Result<()>>,
    results: UnboundedReceiver<anyhow::Result<()>>,
    is_started: Arc<AtomicBool>,
}

impl Supervisor {
    /// Handles SIGINT and SIGTERM from now on. Until [`Self::mark_started`] they exit the process at
    /// once, because a restore can take minutes, and the next start repeats what it has not synced.
    pub fn new() -> anyhow::Result<Self> {
        let (result_sender, results) = unbounded_channel();
        let is_started = Arc::new(AtomicBool::new(false));
        let supervisor = Self { result_sender, results, is_started: is_started.clone() };
        // The API's runtime may have no thread but the one that restores.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let mut interrupt = runtime.block_on(async { signal(SignalKind::interrupt()) })?;
        let mut terminate = runtime.block_on(async { signal(SignalKind::terminate()) })?;
        supervisor.spawn_thread("signals", move || {
            runtime.block_on(async {
                tokio::select! {
                    _ = interrupt.recv() => {}
                    _ = terminate.recv() => {}
                }
            });
            if !is_started.load(Ordering::SeqCst) {
                std::process::exit(0);
            }
            Ok(())
        })?;
        Ok(supervisor)
    }

    pub fn mark_started(&self) {
        self.is_started.store(true, Ordering::SeqCst);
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
        self.results.recv().await.expect("the supervisor holds a sender")
    }
}
