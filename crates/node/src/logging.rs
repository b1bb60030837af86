//! The log of a node or a provider daemon, which a blocked standard error must not stop.

use std::io::IsTerminal;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

use crate::LogFormat;

/// Further lines are dropped.
const MAX_QUEUED_LOG_LINES: usize = 16_384;
/// A blocked standard error or output delays the exit by at most this long.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

/// Keeps the thread that writes the log running.
pub struct LogGuard {
    exit_sender: Sender<i32>,
    _flush_guard: WorkerGuard,
}

impl LogFormat {
    /// Sends the process's log to standard error, filtered by `RUST_LOG`. Call it once, before
    /// other threads can use up a task limit.
    pub fn start_logging(self) -> anyhow::Result<LogGuard> {
        let filter =
            EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env()?;
        let (exit_sender, exit_codes) = mpsc::channel();
        std::thread::Builder::new().name("exit".into()).spawn(move || {
            let exit_code = exit_codes.recv().unwrap_or(1);
            std::thread::sleep(EXIT_TIMEOUT);
            std::process::exit(exit_code)
        })?;
        let (writer, _flush_guard) = NonBlockingBuilder::default()
            .buffered_lines_limit(MAX_QUEUED_LOG_LINES)
            .finish(std::io::stderr());
        let subscriber = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(writer)
            // Reporting a failed write would panic on the same closed pipe.
            .log_internal_errors(false);
        match self {
            LogFormat::Text => subscriber.with_ansi(std::io::stderr().is_terminal()).init(),
            LogFormat::Json => subscriber.json().init(),
        }
        Ok(LogGuard { exit_sender, _flush_guard })
    }
}

impl LogGuard {
    /// Flushes the log and returns `result`. The process exits with the code of `result` after
    /// `EXIT_TIMEOUT`, even if printing it blocks.
    pub fn finish_logging(self, result: anyhow::Result<()>) -> anyhow::Result<()> {
        self.exit_sender.send(result.is_err().into())?;
        result
    }
}
