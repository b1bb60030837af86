//! A seeded deterministic simulator. It runs the validator's protocol code on virtual time, a
//! virtual network and in-memory disks, and checks every promise. See `docs/reference/testing.md`.
//!
//! A [`Schedule`] describes one run completely, and [`run_schedule`] executes it.

#[macro_use]
mod violation;

mod allocator;
mod byzantine;
mod checker;
mod clients;
mod coalition;
mod disk;
mod generator;
mod network;
mod report;
mod schedule;
mod sdk;
mod simulation;
mod slots;
mod time;

use rand::seq::IndexedRandom;

pub use coalition::{
    Audience, Clearing, FragmentDefect, Listing, Move, Occasion, ParentSelection, Promising,
    Strategy, StreamStrategy, Voting,
};
pub use generator::{FIRST_COMMITTEE_SEED, FIRST_PARAMETER_SEED, generate_schedule};
pub use report::{CheckedLimit, Counter, Counters, LimitUsage, Report, TimedRequest};
pub use schedule::*;
pub use simulation::run_schedule;
pub use violation::{Property, Violation};

/// A generator whose output is the same on every platform.
type Random = rand::rngs::Xoshiro256PlusPlus;

fn choose_item<T: Copy>(items: &[T], random: &mut Random) -> T {
    *items.choose(random).expect("items is not empty")
}
