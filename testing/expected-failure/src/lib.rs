//! The wrapper for the tests of docs/known-issues.md.
//!
//! Such a test asserts the right behavior, and its wrapper accepts only the panic of that assertion.
//! An asynchronous test calls `Runtime::block_on` inside the wrapper.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// Runs a deterministic `test`, which must panic with a message that contains `expected_message`. Any other
/// panic propagates.
#[track_caller]
pub fn expect_failure(expected_message: &str, test: impl FnOnce()) {
    let Err(payload) = catch_unwind(AssertUnwindSafe(test)) else {
        panic!(
            "the test no longer fails with {expected_message:?}: remove its wrapper and its known issue"
        );
    };
    let message = payload.downcast_ref::<String>().map(String::as_str);
    let message = message.or_else(|| payload.downcast_ref::<&str>().copied());
    if !message.is_some_and(|message| message.contains(expected_message)) {
        resume_unwind(payload);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expected_message_is_accepted() {
        expect_failure("is slashed", || panic!("the slot is slashed"));
        expect_failure("is slashed", || assert_eq!(1, 2, "slot {} is slashed", 7));
    }

    #[test]
    #[should_panic(expected = "the setup failed")]
    fn other_panic_propagates() {
        expect_failure("is slashed", || panic!("the setup failed"));
    }

    #[test]
    #[should_panic(expected = "no longer fails")]
    fn passing_test_is_reported() {
        expect_failure("is slashed", || {});
    }
}
