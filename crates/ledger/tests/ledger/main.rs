//! Tests of the ledger through its public API.

mod certifier;
mod challenges;
mod collateral;
mod harness;
mod invalid_blocks;
mod market;
mod model;
mod offers;
mod openings;
mod periods;
mod postponement;
mod randomized;
mod scale;
mod seeds;
mod slashing;
mod snapshots;
mod upgrades;
mod version_1;
