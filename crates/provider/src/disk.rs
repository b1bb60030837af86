//! Runs disk jobs so that a file that hangs costs no other.
//!
//! A thread cannot leave a hung call, but a process can be killed. So every job runs in a `worker`
//! process, which is killed when a call times out. The caller then repeats the job with a longer
//! timeout, in another lane of the `scheduler`.

mod latency;
mod mounts;
mod queue;
mod scheduler;
mod worker;

pub use self::scheduler::{Demand, Lease, Scheduler};
pub use self::worker::{Job, ProgressReader, WirePath, Worker, report_progress, serve_workers};
