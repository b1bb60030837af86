//! Background I/O in steps with pauses, which leaves the disk mostly idle for log syncs, also when
//! other validators share it.
//!
//! The steps and pauses of one file are limited. Otherwise saving a large snapshot would take longer
//! than the interval between snapshots, and the archive's full queue would stop the evaluator.

use std::time::{Duration, Instant};

const MAX_STEP_COUNT: u64 = 128;
const PAUSE_RATIO: u32 = 8;
const MAX_PAUSE: Duration = Duration::from_millis(100);
const MAX_TOTAL_PAUSE: Duration = Duration::from_secs(2);

/// The steps in which one file is written or removed.
pub struct Pacing {
    pub step_bytes: u64,
    pub step_count: u64,
    max_pause: Duration,
}

impl Pacing {
    pub fn new(file_bytes: u64, unit_bytes: u64) -> Self {
        let step_bytes = file_bytes.div_ceil(MAX_STEP_COUNT).max(1).next_multiple_of(unit_bytes);
        let step_count = file_bytes.div_ceil(step_bytes).max(1);
        let max_pause = MAX_PAUSE.min(MAX_TOTAL_PAUSE / step_count as u32);
        Self { step_bytes, step_count, max_pause }
    }

    /// Runs `step`, then pauses for a multiple of its duration.
    pub fn run_step<T>(&self, step: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let output = step();
        crate::progress::record_archive_step();
        std::thread::sleep(self.max_pause.min(start.elapsed() * PAUSE_RATIO));
        output
    }
}

#[test]
fn steps_cover_a_file_of_any_size_within_the_limits() {
    const UNIT_BYTES: u64 = 256 << 10;
    for file_bytes in [0, 1, UNIT_BYTES, 32 << 20, (32 << 20) + 1, 216_000_000, 1 << 40] {
        let Pacing { step_bytes, step_count, max_pause } = Pacing::new(file_bytes, UNIT_BYTES);
        assert!(step_bytes.is_multiple_of(UNIT_BYTES) && step_bytes * step_count >= file_bytes);
        assert!(step_count <= MAX_STEP_COUNT && max_pause * step_count as u32 <= MAX_TOTAL_PAUSE);
        assert_eq!(step_bytes == UNIT_BYTES, file_bytes <= 32 << 20, "file_bytes {file_bytes}");
    }
}
