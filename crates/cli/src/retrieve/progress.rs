//! Shows the progress of downloads on standard error.

use std::convert::Infallible;
use std::io::{IsTerminal, Write, stderr};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use proofledger_client::{ChallengeResult, RetrievalEvent};
use proofledger_types::SlotId;

/// A terminal has one line that is rewritten, and a log gets a further line.
const TERMINAL_INTERVAL: Duration = Duration::from_millis(250);
const LOG_INTERVAL: Duration = Duration::from_secs(5);
const CLEAR_LINE: &str = "\r\x1b[K";

#[derive(Default)]
pub struct Progress {
    file_count: usize,
    finished_count: AtomicU64,
    /// Of the files that have started.
    size_bytes: AtomicU64,
    resumed_bytes: AtomicU64,
    received_bytes: AtomicU64,
    has_open_line: AtomicBool,
}

pub struct FileTracker<'a> {
    progress: &'a Progress,
    slot: SlotId,
}

impl Progress {
    pub fn new(file_count: usize) -> Self {
        Self { file_count, ..Self::default() }
    }

    pub fn track_file(&self, slot: SlotId) -> FileTracker<'_> {
        FileTracker { progress: self, slot }
    }

    pub fn finish_file(&self) {
        self.finished_count.fetch_add(1, Relaxed);
    }

    /// Call it before any other output.
    pub fn clear_line(&self) {
        if self.has_open_line.swap(false, Relaxed) {
            let _ = write!(stderr(), "{CLEAR_LINE}");
        }
    }

    pub async fn print_periodically(&self) -> Infallible {
        let (is_terminal, started_at) = (stderr().is_terminal(), Instant::now());
        loop {
            tokio::time::sleep(if is_terminal { TERMINAL_INTERVAL } else { LOG_INTERVAL }).await;
            let [size, resumed, received] =
                [&self.size_bytes, &self.resumed_bytes, &self.received_bytes]
                    .map(|count| count.load(Relaxed) as f64 / 1e6);
            let line = format!(
                "{} of {} files done, {:.1} of {size:.1} MB verified, {:.2} MB/s",
                self.finished_count.load(Relaxed),
                self.file_count,
                resumed + received,
                received / started_at.elapsed().as_secs_f64(),
            );
            self.has_open_line.store(is_terminal, Relaxed);
            let _ = match is_terminal {
                true => write!(stderr(), "{CLEAR_LINE}{line}"),
                false => writeln!(stderr(), "{line}"),
            };
        }
    }
}

impl FileTracker<'_> {
    pub fn handle_event(&self, event: RetrievalEvent) {
        let Self { progress, slot } = *self;
        match event {
            RetrievalEvent::Started { size_bytes, resumed_bytes } => {
                progress.size_bytes.fetch_add(size_bytes, Relaxed);
                progress.resumed_bytes.fetch_add(resumed_bytes, Relaxed);
            }
            RetrievalEvent::Verified { byte_count } => {
                progress.received_bytes.fetch_add(byte_count, Relaxed);
            }
            RetrievalEvent::Escalating { extent_count, cause } => {
                progress.clear_line();
                print_diagnostic!(
                    "Slot {slot} lacks {extent_count} of its extents, which become challenges: {cause}."
                );
            }
            RetrievalEvent::Challenge(it) => {
                let (challenge, extent_index) = (it.challenge, it.extent_index);
                let outcome = match it.result {
                    ChallengeResult::Open => "is filed",
                    ChallengeResult::Answered => "was answered",
                    ChallengeResult::Missing => "was MISSED",
                };
                progress.clear_line();
                print_diagnostic!(
                    "Challenge {challenge} for extent {extent_index} of slot {slot} {outcome}."
                );
            }
        }
    }
}
