//! These are unit tests so that the exhaustive ones can open the log without syncing it.

mod damage;
mod directory;
mod extents;
mod fixtures;
mod fragments;
mod history;
mod latency;
mod log;
mod records;
mod snapshots;
