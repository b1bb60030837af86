//! Tests of the public API of the consensus crate.

mod acceptance;
mod builder;
mod cluster;
mod commit_rule;
mod credit;
mod equivocation;
mod fetching;
mod fixture;
mod incarnations;
mod model;
mod network;
mod observer;
mod proposing;
mod ranking;
mod reputation;
mod validity;
mod withholding;
