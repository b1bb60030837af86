//! Drives validators through their public API, with loads and inputs that the simulator lacks.

mod abandoned_history;
mod admission;
mod attestations;
mod backfill;
mod certificate_pacing;
mod cluster;
mod conflicting_history_stall;
mod corruption;
mod durable_cluster;
mod epochs;
mod fetching;
mod floor_deadlock;
mod follower;
mod keys;
mod late_announcement;
mod overload;
mod peer_budget;
mod peer_messages;
mod promises;
mod readiness;
mod recovery;
mod restarts;
mod slow_link;
mod starvation;
mod submissions;
mod summary_pages;
