//! Runs a workload against real validator processes: offers an open-loop load through the client
//! SDK, injects faults, records the history and checks it against every promise.
//!
//! `run` drives the phases. `load`, `faults`, `monitor` and `collect` fill a `history`, of which
//! `check` and `report` are pure functions. docs/reference/benchmarking.md is the user's manual.

mod arguments;
mod check;
mod collect;
mod daemons;
mod faults;
mod file_limit;
mod foreign_network;
mod history;
mod latency;
mod load;
mod market;
mod measurements;
mod monitor;
mod proxy;
mod random;
mod replacement;
mod report;
mod run;
mod samples;
mod scenario;
mod slot_files;
mod supervisor;
mod upgrade;
mod workload;

pub use arguments::BenchArguments;
pub use check::{SlashCause, Violations};
pub use report::{Outcome, Report};
pub use run::{RunOptions, run_workload};
pub use slot_files::SlotFiles;
pub use supervisor::Progress;
pub use workload::Workload;
