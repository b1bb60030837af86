//! Tests of the ledger through its public API.

mod certifier;
mod challenges;
mod closure;
mod collateral;
mod compact;
mod fragments;
mod harness;
mod invalid_blocks;
mod market;
mod model;
mod offers;
mod openings;
mod overload;
mod pause;
mod periods;
mod postponement;
mod provider_limit;
mod randomized;
mod releases;
mod scale;
mod seed_schedule;
mod seeds;
mod slashing;
mod snapshots;
mod upgrades;
mod version_1;
