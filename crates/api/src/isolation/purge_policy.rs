//! Makes the allocator return freed buffers to the kernel while a client holds much memory.
//!
//! The node's allocator keeps freed memory resident for many seconds, and does not reuse all of it.
//! A client that keeps replacing its buffers would thus occupy several times what it holds at once.
//! Returning every buffer at once costs page faults, so a node without such a client does not.

use std::ffi::c_long;
use std::time::{Duration, Instant};

use libmimalloc_sys::{mi_option_arena_purge_immediate_size, mi_option_get, mi_option_set};

/// Under pressure, a freed range of this size or more is returned at once.
const PURGED_RANGE_KIB: c_long = 128;
/// The pressure ends this long after the last high usage.
const PRESSURE_DURATION: Duration = Duration::from_secs(5);

/// Holds the end of the pressure, and the value of the option before it.
#[derive(Default)]
pub(super) struct PurgePolicy(Option<(Instant, c_long)>);

impl PurgePolicy {
    #[cfg(test)]
    pub fn is_purging(&self) -> bool {
        self.0.is_some()
    }

    /// Records a change of some client's memory. `get_now` is called only around a pressure.
    pub fn record_usage(&mut self, is_high: bool, get_now: impl FnOnce() -> Instant) {
        if is_high {
            let usual_kib =
                self.0.map_or_else(|| replace_purged_range(PURGED_RANGE_KIB), |(_, kib)| kib);
            self.0 = Some((get_now() + PRESSURE_DURATION, usual_kib));
        } else if let Some((_, usual_kib)) = self.0.take_if(|(ends_at, _)| *ends_at <= get_now()) {
            replace_purged_range(usual_kib);
        }
    }
}

/// Returns the previous size.
#[expect(unsafe_code, reason = "mimalloc has no safe interface to its options")]
fn replace_purged_range(size_kib: c_long) -> c_long {
    // SAFETY: the value of an option is an atomic integer, and every size is valid.
    unsafe {
        let previous_kib = mi_option_get(mi_option_arena_purge_immediate_size);
        mi_option_set(mi_option_arena_purge_immediate_size, size_kib);
        previous_kib
    }
}

#[test]
fn the_pressure_ends_five_seconds_after_the_last_high_usage() {
    let (mut policy, start) = (PurgePolicy::default(), Instant::now());
    let usages = [(0, false), (1, true), (3, true), (7, false), (8, false)];
    let are_purging = usages.map(|(seconds, is_high)| {
        policy.record_usage(is_high, || start + Duration::from_secs(seconds));
        policy.is_purging()
    });
    assert_eq!(are_purging, [false, true, true, true, false]);
}
