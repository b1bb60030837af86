//! How large each kind of answer may be, and how slowly it may arrive.

use std::time::Duration;

use proofledger_types::Submission;
use proofledger_types::api::MAX_PAGE_ITEMS;
use proofledger_types::compact::EXTENT_BYTES;

/// The memory of all response bodies that a client is receiving.
pub(crate) const MAX_OPEN_RESPONSE_BYTES: usize = 128 << 20;
/// The memory of all lists that a client is collecting.
pub(crate) const MAX_OPEN_LIST_BYTES: usize = 1 << 30;
/// A page, a verdict, a certificate with its hash chain, or the metrics.
pub(crate) const MAX_DOCUMENT_BYTES: usize = 16 << 20;
/// What the API serves by default, and room for its estimate of the length.
const MAX_STATUS_BYTES: usize = 33 << 20;
/// A `SlotInfo` in the binary encoding, with room for later fields.
const MAX_SLOT_BYTES: usize = 128;
const MAX_RECORD_BYTES: usize = 64 << 10;
/// Each so many bytes of an answer extend its timeout by a second.
const MIN_BYTES_PER_SECOND: f64 = 4096.0;

/// Returns the largest body of the answer to a GET request for `path`.
pub(crate) fn get_max_response_bytes(path: &str, is_binary: bool) -> usize {
    let (route, query) = path.split_once('?').unwrap_or((path, ""));
    let parse_limit = |pair: &str| pair.strip_prefix("limit=")?.parse::<u16>().ok();
    match Vec::from_iter(route.split('/').skip(2))[..] {
        ["certified-status"] | ["providers", _, "certified-offers"] => MAX_STATUS_BYTES,
        ["providers", _, "slots"] if is_binary => {
            let item_count =
                query.split('&').find_map(parse_limit).map_or(MAX_PAGE_ITEMS, usize::from);
            (1 << 10) + MAX_SLOT_BYTES * item_count
        }
        ["challenges", _, "extent"] => 3 * EXTENT_BYTES as usize,
        ["deposits" | "load" | "status" | "leaders"]
        | ["certificates", "latest"]
        | ["providers" | "customers" | "slots" | "challenges" | "keys", _] => MAX_RECORD_BYTES,
        _ => MAX_DOCUMENT_BYTES,
    }
}

/// Returns the largest body of the answer to `submissions`. Each can have a certified receipt of its
/// own, with a Merkle path and a signature of each of `validator_count` validators.
pub(crate) fn compute_max_receipt_bytes(
    submissions: &[&Submission],
    validator_count: usize,
) -> usize {
    const ITEM_BYTES: usize = 64;
    let receipt_bytes = 2048 + 64 * validator_count;
    let measure = |entry: &&Submission| receipt_bytes + ITEM_BYTES * entry.body.count_items();
    ((4 << 10) + submissions.iter().map(measure).sum::<usize>()).min(MAX_DOCUMENT_BYTES)
}

/// Returns the time by which `byte_count` received bytes extend a timeout.
pub(crate) fn compute_transfer_time(byte_count: usize) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND)
}
