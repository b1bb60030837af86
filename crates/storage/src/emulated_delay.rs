//! Makes the syncs of this process slower, for test clusters.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

static SYNC_DELAY_US: AtomicU64 = AtomicU64::new(0);

/// Makes each sync that starts from now on take `delay_us` microseconds longer.
pub fn set_emulated_sync_delay(delay_us: u64) {
    SYNC_DELAY_US.store(delay_us, Relaxed);
}

/// Call it before each sync of a running validator.
pub(crate) fn delay_sync() {
    std::thread::sleep(Duration::from_micros(SYNC_DELAY_US.load(Relaxed)));
}
