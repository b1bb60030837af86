//! Logs the steps of a sample of the fragments, for `tools/timeline`.
//!
//! It is off by default, because it adds about 200 log lines a second at the peak load. Turn it on
//! with `RUST_LOG=info,timeline=trace` to find where a receipt's time goes (journal/time-breakdown.md).

use proofledger_types::Digest;

/// Every validator selects the same fragment in 256, because it selects by digest.
pub(super) fn is_sampled(digest: &Digest) -> bool {
    digest.0[31] == 0
}

/// Logs that the fragment with `digest` has passed `step`, with further `tracing` fields.
macro_rules! trace_step {
    ($step:literal, $digest:expr $(, $($field:tt)+)?) => {
        if $crate::streams::timeline::is_sampled(&$digest) {
            tracing::trace!(target: "timeline", id = ?$digest, $($($field)+,)? $step);
        }
    };
}

pub(super) use trace_step;
