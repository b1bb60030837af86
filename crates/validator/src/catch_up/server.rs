//! Answers a peer's catch-up requests from disk.

use std::ops::Range;

use proofledger_types::{CheckpointIndex, CommitIndex, Limits, ValidatorId, encode};

use super::customers::{MAX_CUSTOMER_COUNT, hash_customers};
use crate::{
    BlobId, BlobRange, CatchUpRequest, CatchUpResponse, CommitSummary, CustomerResponse,
    MAX_PEER_MESSAGE_BYTES, PeerMessage, Store, StoreResult, SummaryPage,
};

/// The summaries of a page that has more than one.
const MAX_PAGE_BYTES: usize = 1 << 20;
/// It leaves room for the other fields of the message.
const MAX_SUMMARY_BYTES: usize = MAX_PEER_MESSAGE_BYTES - 1024;

/// Builds the answer to `request`. It reads the disk, so it belongs off the sequencer's thread.
pub fn serve_request(
    store: &impl Store,
    peer: ValidatorId,
    request: &CatchUpRequest,
    limits: &Limits,
) -> StoreResult<PeerMessage> {
    let response = match *request {
        CatchUpRequest::Summaries { start } => {
            let snapshot = store.read_snapshot_checkpoint()?;
            let snapshot_commit_index =
                snapshot.map_or(CommitIndex(0), |certified| certified.checkpoint.commit_index);
            CatchUpResponse::Summaries(SummaryPage {
                summaries: read_summary_page(store, limits, start)?,
                last_commit_index: store.get_last_summary_index().max(snapshot_commit_index),
                snapshot_commit_index,
            })
        }
        CatchUpRequest::Chunk { blob, offset } => {
            let bytes = read_chunk(store, peer, limits, blob, offset)?;
            CatchUpResponse::Chunk { blob, offset, bytes }
        }
        CatchUpRequest::Customers(request) => {
            let end = request.first.0.checked_add(request.count.into());
            let customers = match end.filter(|_| request.count <= MAX_CUSTOMER_COUNT) {
                Some(end) => store.read_customers(request.first.0..end)?,
                None => None,
            };
            let digest = customers.as_deref().map(hash_customers);
            let customers = customers.filter(|_| request.needs_values).unwrap_or_default();
            CatchUpResponse::Customers(CustomerResponse { request, digest, customers })
        }
        CatchUpRequest::Fragments(ref request) => {
            CatchUpResponse::Fragments(request.read_response(store, limits)?)
        }
    };
    Ok(PeerMessage::CatchUpResponse(response))
}

/// Returns the summaries from `start` that fit in a page. One that fits in no message is treated as
/// pruned, so that the peer skips its commit with a snapshot.
fn read_summary_page(
    store: &impl Store,
    limits: &Limits,
    start: CommitIndex,
) -> StoreResult<Vec<CommitSummary>> {
    let (mut summaries, mut byte_count) = (Vec::new(), 0);
    for index in CommitIndex::iter(start..CommitIndex::MAX).take(limits.catch_up_items) {
        let Some(summary) = store.read_summaries(index, 1)?.pop() else { break };
        byte_count += borsh::object_length(&summary).expect("a summary has an encoding");
        if byte_count > if summaries.is_empty() { MAX_SUMMARY_BYTES } else { MAX_PAGE_BYTES } {
            break;
        }
        summaries.push(summary);
    }
    Ok(summaries)
}

fn read_chunk(
    store: &impl Store,
    peer: ValidatorId,
    limits: &Limits,
    blob: BlobId,
    offset: u64,
) -> StoreResult<Option<Vec<u8>>> {
    match blob {
        BlobId::Segment(index, position) => read_items(limits, 0, 1, offset, |_| {
            let bytes = store.read_snapshot_segment(index, position)?;
            Ok(bytes.inspect(|_| store.set_snapshot_pin(peer, Some(index))))
        }),
        BlobId::SnapshotCheckpoint => read_items(limits, 0, 1, offset, |_| {
            let Some(certified) = store.read_snapshot_checkpoint()? else { return Ok(None) };
            let index = certified.checkpoint.index;
            // The request for the state follows a round trip later, which may outlast the snapshot.
            store.set_snapshot_pin(peer, Some(index));
            Ok(store.list_snapshot_segments(index).map(|segments| encode(&(certified, segments))))
        }),
        BlobId::Commits { start, count } => read_items(limits, start.0, count, offset, |index| {
            store.read_commit(CommitIndex(index))
        }),
        BlobId::Checkpoints { start, count } => {
            read_items(limits, start.0, count, offset, |index| {
                Ok(store.read_checkpoint(CheckpointIndex(index))?.as_ref().map(encode))
            })
        }
        BlobId::Records { start, count } => {
            read_ranges(limits, start.0, count, offset, |index, offsets| {
                store.read_record_bytes(CheckpointIndex(index), offsets)
            })
        }
    }
}

/// Is [`read_ranges`] for items that are read whole.
fn read_items(
    limits: &Limits,
    start: u64,
    count: u32,
    offset: u64,
    read_item: impl Fn(u64) -> StoreResult<Option<Vec<u8>>>,
) -> StoreResult<Option<Vec<u8>>> {
    read_ranges(limits, start, count, offset, |index, offsets| {
        Ok(read_item(index)?.map(|item| BlobRange::new(item, offsets)))
    })
}

/// Returns the chunk at `offset` of `count` concatenated items. It reads at most one item more than
/// a chunk holds, whatever the request says.
fn read_ranges(
    limits: &Limits,
    start: u64,
    count: u32,
    offset: u64,
    read_range: impl Fn(u64, Range<u64>) -> StoreResult<Option<BlobRange>>,
) -> StoreResult<Option<Vec<u8>>> {
    let (chunk_bytes, mut position, mut bytes) = (limits.blob_chunk_bytes as u64, 0, Vec::new());
    let end = offset.saturating_add(chunk_bytes);
    for index in (start..u64::MAX).take(limits.catch_up_items.min(count as usize)) {
        if position >= chunk_bytes {
            return Ok(None);
        }
        let offsets = offset.saturating_sub(position)..end - position;
        let Some(range) = read_range(index, offsets)? else { return Ok(None) };
        position += range.blob_length;
        bytes.extend(range.bytes);
    }
    Ok(Some(bytes))
}
