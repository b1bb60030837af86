//! The link conditions that a test cluster's supervisor sets through standard input.

use anyhow::Context;
use proofledger_transport::LinkConditions;
use serde::{Deserialize, Serialize};

use crate::Extension;

/// One line of JSON. It replaces the previous one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Control {
    /// The conditions of what this node sends, by peer index.
    pub links: Vec<LinkConditions>,
    /// Passed to [`Extension::set_behaviors`].
    pub behaviors: Vec<String>,
}

/// Reads one line, applies its behaviors and returns its links. Returns `None` at end of input.
pub(crate) fn read_control(
    extension: &impl Extension,
) -> anyhow::Result<Option<Vec<LinkConditions>>> {
    let Some(line) = std::io::stdin().lines().next() else { return Ok(None) };
    let control: Control =
        serde_json::from_str(&line?).context("invalid control line on standard input")?;
    extension.set_behaviors(&control.behaviors)?;
    Ok(Some(control.links))
}
