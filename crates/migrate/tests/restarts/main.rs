//! Restarts of validators that run in lockstep on real directories, and of the stored networks.

#[path = "../../../validator/tests/validator/durable_cluster.rs"]
mod durable_cluster;

mod earlier_versions;
mod files;
mod harness;
mod migration;
mod recovery;
mod witnesses;
