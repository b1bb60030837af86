//! The keys of the market.

use macro_rules_attribute::apply;
use proofledger_protocol::wire_type;

use crate::{Authority, ListedKey};

/// `GET /v1/authority`.
#[apply(wire_type)]
pub struct AuthorityStatus {
    pub authority: Authority,
    /// The `sequence` of the next authority operation.
    pub next_sequence: u64,
    /// The market's signing keys. The last is the current one.
    pub market_keys: Vec<ListedKey>,
}
