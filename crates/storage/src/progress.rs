//! Lets a watchdog tell long archive work from a hung disk.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static STEP_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns the number of archive commands and paced I/O steps that this process has completed.
pub fn count_archive_steps() -> u64 {
    STEP_COUNT.load(Relaxed)
}

pub(crate) fn record_archive_step() {
    STEP_COUNT.fetch_add(1, Relaxed);
}
