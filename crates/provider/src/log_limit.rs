//! A rate limit for log lines. An unmounted disk fails every slot at every retry.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const MAX_LINES_PER_WINDOW: usize = 20;
const WINDOW_DURATION: Duration = Duration::from_secs(30);

/// The start of the current window, and the lines in it.
#[derive(Default)]
pub struct LogLimit(Mutex<Option<(Instant, Vec<String>)>>);

impl LogLimit {
    /// Returns false if the current window is full or has `line` already.
    pub fn admit_line(&self, line: &str) -> bool {
        let mut window = self.0.lock();
        window.take_if(|(start_time, _)| start_time.elapsed() > WINDOW_DURATION);
        let (_, lines) = window.get_or_insert((Instant::now(), Vec::new()));
        if lines.len() > MAX_LINES_PER_WINDOW || lines.iter().any(|other| other == line) {
            return false;
        }
        lines.push(line.to_owned());
        if lines.len() > MAX_LINES_PER_WINDOW {
            tracing::warn!(
                "omitting similar lines for up to {WINDOW_DURATION:?}; the metrics count all"
            );
        }
        lines.len() <= MAX_LINES_PER_WINDOW
    }
}
