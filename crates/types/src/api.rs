//! Request and response bodies of the HTTP API. Each type names its endpoint.
//!
//! Bodies are JSON, or the binary encoding when `Content-Type` (requests) or `Accept` (responses)
//! is [`BINARY_CONTENT_TYPE`].

mod authority;
mod credential;
mod explanation;
mod heartbeat;
mod history;
mod market;
mod node;
mod proposals;
mod records;
mod submit;

use macro_rules_attribute::apply;
use proofledger_protocol::wire_type;

pub use authority::*;
pub use credential::*;
pub use explanation::*;
pub use heartbeat::*;
pub use history::*;
pub use market::*;
pub use node::*;
pub use proposals::*;
pub use records::*;
pub use submit::*;

pub const BINARY_CONTENT_TYPE: &str = "application/vnd.proofledger.v1+borsh";
/// The response header that says why an answer may be behind the network's state.
pub const STALE_HEADER: &str = "proofledger-stale";
/// A response header with a number that changes with the committee and its published addresses. It is
/// absent while both are those of genesis.
pub const COMMITTEE_TAG_HEADER: &str = "proofledger-committee";
/// The largest `limit` of a paged request.
pub const MAX_PAGE_ITEMS: usize = 10_000;
/// The length of a full answer of `GET /v1/records`.
pub const RECORD_CHUNK_BYTES: usize = 2 << 20;

/// One page of a list. Paged endpoints take the query parameters `cursor` and `limit`.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
    utoipa::ToSchema,
)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The `cursor` of the next page, or `None` at the end of the list.
    pub next_cursor: Option<u64>,
}

/// The body, always JSON, of every response with a 4xx or 5xx status.
#[apply(wire_type)]
pub struct ErrorBody {
    /// A stable identifier, such as `not_found`.
    pub code: String,
    pub message: String,
}
