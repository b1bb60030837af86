//! Makes the allocator return freed memory to the kernel at once during a long catch-up.
//!
//! A replay frees hundreds of megabytes a second, and what the allocator keeps of them adds half to
//! the node's memory. Returning them costs page faults, so a ready node does not.

use std::ffi::c_long;

use libmimalloc_sys::{mi_option_get, mi_option_purge_delay, mi_option_set};
use proofledger_types::api::NodePhase;

/// A shorter catch-up ends before the allocator has kept much.
const MIN_MISSING_COMMITS: u64 = 1000;

#[derive(Default)]
pub(crate) struct ReplayPurging {
    /// The purge delay before the catch-up, while that lasts.
    usual_delay_ms: Option<c_long>,
}

impl ReplayPurging {
    pub fn record_progress(&mut self, phase: NodePhase, missing_commit_count: u64) {
        if missing_commit_count >= MIN_MISSING_COMMITS {
            self.usual_delay_ms.get_or_insert_with(|| replace_purge_delay(0));
        } else if let Some(delay_ms) = self.usual_delay_ms.take_if(|_| phase == NodePhase::Ready) {
            replace_purge_delay(delay_ms);
        }
    }
}

/// Returns the previous delay.
#[expect(unsafe_code, reason = "mimalloc has no safe interface to its options")]
fn replace_purge_delay(delay_ms: c_long) -> c_long {
    // SAFETY: the value of an option is an atomic integer, and every delay is valid.
    unsafe {
        let previous_ms = mi_option_get(mi_option_purge_delay);
        mi_option_set(mi_option_purge_delay, delay_ms);
        previous_ms
    }
}

#[test]
fn memory_is_purged_at_once_from_a_long_gap_until_the_node_is_ready() {
    use NodePhase::{CatchingUp, Ready};
    let mut purging = ReplayPurging::default();
    replace_purge_delay(77);
    for (phase, missing_commit_count, expected_ms) in [
        (CatchingUp, 999, 77),
        (CatchingUp, 5000, 0),
        (CatchingUp, 1000, 0),
        (CatchingUp, 0, 0),
        (Ready, 0, 77),
    ] {
        purging.record_progress(phase, missing_commit_count);
        let delay_ms = replace_purge_delay(expected_ms);
        assert_eq!(delay_ms, expected_ms, "{missing_commit_count} commits are missing");
    }
}
