//! Why a file was not stored.

use std::io;
use std::ops::Range;
use std::path::PathBuf;

use proofledger_types::{Account, CustomerId, Digest, ProofScheme, PublicKey, Round, SlotId};

use super::ExtentChallenge;
use crate::ClientError;

#[derive(Debug, thiserror::Error)]
pub enum RetrievalError {
    /// The validators gave no answer.
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("cannot write {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("{} exists, and may have other content", path.display())]
    OutputExists { path: PathBuf },
    #[error("{account} has key {expected}, not {actual}")]
    WrongKey { account: Account, expected: PublicKey, actual: PublicKey },
    #[error(
        "slot {slot} is not stored for customer {customer}; the market can change that with `market set-customer`"
    )]
    WrongCustomer { slot: SlotId, customer: CustomerId },
    #[error("the permission for slot {slot} {cause}; ask the customer for a new one")]
    InvalidPermission { slot: SlotId, cause: PermissionFault },
    #[error(
        "mask_key is not that of slot {slot}: either the key is wrong, or the slot has another file"
    )]
    WrongMaskKey { slot: SlotId },
    #[error("slot {slot} has commitment {actual}, expected {expected}")]
    WrongCommitment { slot: SlotId, expected: Digest, actual: Digest },
    #[error(
        "a part of slot {slot} needs the file's keyed commitment, as `proofledger commitment` has printed it; or download all of it"
    )]
    UncheckedMaskKey { slot: SlotId },
    #[error(
        "a part of slot {slot} that reaches its end needs the file's size_bytes, as `proofledger commitment` has printed it"
    )]
    UncheckedSize { slot: SlotId },
    #[error(
        "slot {slot} has {actual} bytes, but the file has size_bytes {expected}; keep your copy, and have the marketplace replace the slot"
    )]
    WrongSize { slot: SlotId, expected: u64, actual: u64 },
    #[error(
        "slot {slot} has a tuple commitment, so a part of it needs the tuple commitment that you have computed from the file; or download all of it"
    )]
    UncheckedTupleCommitment { slot: SlotId },
    /// The file is stored.
    #[error(
        "{} is complete and intact, but the commitment of slot {slot} is not that file's, so its proofs show nothing; keep the file, and have the marketplace replace the slot",
        path.display()
    )]
    ForgedCommitment { slot: SlotId, path: PathBuf },
    #[error("slot {slot} has the scheme {scheme:?}, but only compact slots can be retrieved")]
    UnsupportedScheme { slot: SlotId, scheme: ProofScheme },
    #[error("the range at offset {offset}{} exceeds the file, which has {size_bytes} bytes",
        length.map(|length| format!(" with length {length}")).unwrap_or_default())]
    InvalidRange { offset: u64, length: Option<u64>, size_bytes: u64 },
    #[error("no provider owes slot {slot} in the open period")]
    NoProvider { slot: SlotId },
    /// The verified bytes are kept for the next attempt.
    #[error("{} bytes of slot {slot} are missing, from offset {}: {cause}",
        missing_ranges.iter().map(|range| range.end - range.start).sum::<u64>(),
        missing_ranges.first().map_or(0, |range| range.start))]
    Incomplete {
        slot: SlotId,
        /// Offsets in the slot's file, in ascending order.
        missing_ranges: Vec<Range<u64>>,
        cause: String,
        challenges: Vec<ExtentChallenge>,
    },
}

#[derive(Debug, thiserror::Error)]
pub enum PermissionFault {
    #[error("names another slot")]
    OtherSlot,
    #[error("has expired at round {0}")]
    Expired(Round),
    #[error("is not signed with the customer's current key for this chain")]
    InvalidSignature,
}
