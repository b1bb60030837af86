//! The faults that a test cluster's supervisor sets through standard input.

use anyhow::Context;
use proofledger_api::EmulatedOutage;
use proofledger_storage::set_emulated_sync_delay;
use proofledger_transport::LinkConditions;
use serde::{Deserialize, Serialize};

use crate::Extension;

/// One line of JSON. It replaces the previous one.
///
/// The fields that earlier releases refuse are omitted at their defaults, because tests run those too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Control {
    /// The conditions of what this node sends, by peer index.
    pub links: Vec<LinkConditions>,
    /// Passed to [`Extension::set_behaviors`].
    pub behaviors: Vec<String>,
    /// Each sync of the data directory takes this much longer.
    #[serde(skip_serializing_if = "is_default")]
    pub sync_delay_us: u64,
    /// The kernel drops the packets of clients, unless they have [`crate::OUTAGE_BYPASS_TTL`].
    #[serde(skip_serializing_if = "is_default")]
    pub has_api_outage: bool,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Reads one line, and applies all but its links, which it returns. Returns `None` at end of input.
pub(crate) fn read_control(
    extension: &impl Extension,
    api_outage: &EmulatedOutage,
) -> anyhow::Result<Option<Vec<LinkConditions>>> {
    let Some(line) = std::io::stdin().lines().next() else { return Ok(None) };
    let control: Control =
        serde_json::from_str(&line?).context("invalid control line on standard input")?;
    extension.set_behaviors(&control.behaviors)?;
    set_emulated_sync_delay(control.sync_delay_us);
    api_outage.set_active(control.has_api_outage);
    Ok(Some(control.links))
}
