//! Evaluation fills the gaps on busy cores while it keeps up, and competes for them when it does not.
//!
//! A receipt does not wait for evaluation, so a low priority shortens receipts. But an evaluator that
//! starves slows the rounds, and holds the ledger's lock, which admission needs, while it waits for
//! a core. A thread cannot raise its priority again, so each priority has its own threads.

use std::time::{Duration, Instant};

use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

const NICE_INCREMENT: i32 = 10;
/// An input is late if it is finished this long after it was queued.
const MAX_DELAY: Duration = Duration::from_millis(300);
/// Evaluation keeps the normal priority for this long after a late input or a starved sequencer.
const NORMAL_PRIORITY_DURATION: Duration = Duration::from_secs(5);

pub(crate) struct EvaluationPriority {
    background_pool: ThreadPool,
    normal_until: Instant,
}

impl EvaluationPriority {
    /// Creates as many background threads as the global pool has.
    pub fn new() -> Result<Self, ThreadPoolBuildError> {
        Self::with_nice_call(rustix::process::nice)
    }

    fn with_nice_call(
        nice: fn(i32) -> rustix::io::Result<i32>,
    ) -> Result<Self, ThreadPoolBuildError> {
        let background_pool = ThreadPoolBuilder::new()
            .num_threads(rayon::current_num_threads())
            .thread_name(|_| "background".into())
            // Linux applies a nice value to the calling thread alone.
            .start_handler(move |thread_index| {
                // A seccomp filter can deny it, which costs only the latency of receipts.
                if let (Err(error), 0) = (nice(NICE_INCREMENT), thread_index) {
                    tracing::warn!(%error, "cannot lower the priority of evaluation");
                }
            })
            .build()?;
        Ok(Self { background_pool, normal_until: Instant::now() })
    }

    /// Gives the inputs of the next `NORMAL_PRIORITY_DURATION` the normal priority.
    pub fn restore_normal_priority(&mut self) {
        self.normal_until = Instant::now() + NORMAL_PRIORITY_DURATION;
    }

    /// Calls `evaluate` for an input that was queued at `queued_at`.
    pub fn run_input<T: Send>(
        &mut self,
        queued_at: Instant,
        evaluate: impl FnOnce() -> T + Send,
    ) -> T {
        let result = match queued_at < self.normal_until {
            true => evaluate(),
            false => self.background_pool.install(evaluate),
        };
        if queued_at.elapsed() >= MAX_DELAY {
            self.restore_normal_priority();
        }
        result
    }
}

#[test]
fn late_input_restores_the_normal_priority_for_a_while() {
    let read_nice_value = || rustix::process::nice(0).unwrap();
    let mut priority = EvaluationPriority::new().unwrap();
    let background_value = (read_nice_value() + NICE_INCREMENT).min(19);
    let queued_at = Instant::now();
    std::thread::sleep(MAX_DELAY);
    assert_eq!(priority.run_input(queued_at, read_nice_value), background_value);
    assert_eq!(priority.run_input(queued_at, read_nice_value), read_nice_value());
    let expired_at = Instant::now() + NORMAL_PRIORITY_DURATION;
    assert_eq!(priority.run_input(expired_at, read_nice_value), background_value);
}

#[test]
fn evaluation_keeps_the_normal_priority_if_the_nice_call_is_denied() {
    let read_nice_value = || rustix::process::nice(0).unwrap();
    let deny_call = |_| Err(rustix::io::Errno::PERM);
    let mut priority = EvaluationPriority::with_nice_call(deny_call).unwrap();
    assert_eq!(priority.run_input(Instant::now(), read_nice_value), read_nice_value());
}
