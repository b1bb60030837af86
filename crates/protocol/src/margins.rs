//! The margins before a deadline, in rounds. Each is the next smaller one plus the time of one step.
//!
//! Validators must agree on the first group, so a change of it needs a new protocol version.

/// Evidence that a validator admits this long before its deadline holds that deadline back.
pub const ADMISSION_ROUNDS: u64 = 20;
/// The time in which an author orders a promised fragment itself, before witnesses forward it.
pub const FORWARDING_DELAY_ROUNDS: u64 = 16;
/// A witness promises no earlier `due_round`, so that it can still have forwarded evidence admitted.
pub const WITNESS_PROMISE_ROUNDS: u64 = ADMISSION_ROUNDS + FORWARDING_DELAY_ROUNDS;
/// An author asks for no earlier `due_round`, because a witness may be 12 rounds further when it gets the fragment.
pub const AUTHOR_PROMISE_ROUNDS: u64 = WITNESS_PROMISE_ROUNDS + 12;
/// The latest `due_round`. It leaves one further forwarding delay.
pub const MAX_PROMISE_ROUNDS: u64 = AUTHOR_PROMISE_ROUNDS + FORWARDING_DELAY_ROUNDS;

/// How far an author's round may be ahead of what a session knows.
pub const SESSION_LAG_ROUNDS: u64 = 8;
/// From here on a session may get no certified receipt, so it copies overdue evidence to every validator.
pub const FALLBACK_ROUNDS: u64 = AUTHOR_PROMISE_ROUNDS + SESSION_LAG_ROUNDS;
/// Evidence is overdue after twice the time that an honest validator needs to order it.
pub const OVERDUE_AGE_ROUNDS: u64 = 2 * ADMISSION_ROUNDS;

const _: () = {
    assert!(
        ADMISSION_ROUNDS < WITNESS_PROMISE_ROUNDS && WITNESS_PROMISE_ROUNDS < AUTHOR_PROMISE_ROUNDS
    );
    assert!(AUTHOR_PROMISE_ROUNDS < FALLBACK_ROUNDS && FALLBACK_ROUNDS <= MAX_PROMISE_ROUNDS);
    // A copy that a lagging session sends at the fallback's start is still admitted in time.
    assert!(ADMISSION_ROUNDS + SESSION_LAG_ROUNDS < FALLBACK_ROUNDS);
    assert!(
        WITNESS_PROMISE_ROUNDS <= OVERDUE_AGE_ROUNDS && OVERDUE_AGE_ROUNDS < AUTHOR_PROMISE_ROUNDS
    );
};
