//! Runs disk jobs so that a file or a disk that hangs costs no other.
//!
//! A thread cannot leave a hung call, but a process can be killed. So every job runs in a `worker`
//! process, which the `scheduler` kills when a call times out. Linux cannot kill a process that waits
//! for a dead device, so `volumes` gives each disk a share of the workers that no other can take.

mod latency;
mod mounts;
mod scheduler;
mod volumes;
mod worker;

pub use self::scheduler::{Demand, Lease, Scheduler};
pub use self::volumes::{Class, VolumeId};
pub use self::worker::{Job, ProgressReader, WirePath, Worker, report_progress, serve_workers};
