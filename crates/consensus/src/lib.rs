//! Mysticeti-style DAG consensus over opaque payloads.

mod block;
mod commit;
mod message;

pub use block::{Block, BlockEnvelope, BlockError, BlockHeader, BlockRef, MAX_PAYLOAD_BYTES};
pub use commit::Commit;
pub use message::{BlockQuery, Event, Message};
