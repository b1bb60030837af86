//! The lines that a node reads under `--control-stdin`.

use serde::Serialize;

/// What happens to the messages that a validator sends to one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct LinkCondition {
    pub delay_us: u64,
    pub jitter_us: u64,
    pub is_cut: bool,
}

/// A Byzantine behavior of the test binary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Behavior {
    Censor,
    Equivocate,
    Withhold,
    BadVotes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Control {
    /// One entry per validator.
    pub links: Vec<LinkCondition>,
    pub behaviors: Vec<Behavior>,
}
