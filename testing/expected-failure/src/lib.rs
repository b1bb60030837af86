//! Wrappers for the tests of docs/known-issues.md.
//!
//! Such a test asserts the right behavior, and its wrapper accepts only the panic of that assertion.
//! An asynchronous test calls `Runtime::block_on` inside the wrapper.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// Runs a deterministic `test`, which must panic with a message that contains `expected_message`.
#[track_caller]
pub fn expect_failure(expected_message: &str, test: impl FnOnce()) {
    assert!(
        catch_failure(expected_message, test),
        "the test no longer fails with {expected_message:?}: remove its wrapper and its known issue"
    );
}

/// Like [`expect_failure`], for a `test` whose failure depends on timing, so that it may also pass.
pub fn allow_failure(expected_message: &str, test: impl FnOnce()) {
    if !catch_failure(expected_message, test) {
        eprintln!("the known failure {expected_message:?} did not occur in this run");
    }
}

/// Returns whether `test` panics with `expected_message`. Any other panic propagates.
fn catch_failure(expected_message: &str, test: impl FnOnce()) -> bool {
    let Err(payload) = catch_unwind(AssertUnwindSafe(test)) else { return false };
    let message = payload.downcast_ref::<String>().map(String::as_str);
    let message = message.or_else(|| payload.downcast_ref::<&str>().copied());
    if !message.is_some_and(|message| message.contains(expected_message)) {
        resume_unwind(payload);
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expected_message_is_accepted() {
        expect_failure("is slashed", || panic!("the slot is slashed"));
        expect_failure("is slashed", || assert_eq!(1, 2, "slot {} is slashed", 7));
        allow_failure("is slashed", || panic!("the slot is slashed"));
        allow_failure("is slashed", || {});
    }

    #[test]
    #[should_panic(expected = "the setup failed")]
    fn other_panic_propagates() {
        allow_failure("is slashed", || panic!("the setup failed"));
    }

    #[test]
    #[should_panic(expected = "no longer fails")]
    fn passing_test_is_reported() {
        expect_failure("is slashed", || {});
    }
}
