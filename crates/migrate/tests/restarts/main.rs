//! Restarts of validators that run in lockstep on real directories, and of the stored networks.

#[path = "../../../validator/tests/validator/durable_cluster.rs"]
mod durable_cluster;

mod earlier_versions;
mod files;
mod harness;
mod known_issues;
mod lost_period;
mod migration;
mod recovery;
