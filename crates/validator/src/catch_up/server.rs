//! Answers a peer's catch-up requests from disk.

use proofledger_types::{CheckpointIndex, CommitIndex, Limits, ValidatorIndex, encode};

use crate::{
    BlobId, CatchUpRequest, CatchUpResponse, PeerMessage, Store, StoreResult, SummaryPage,
};

/// Builds the answer to `request`. It reads the disk, so it belongs off the sequencer's thread.
pub fn serve_request(
    store: &impl Store,
    peer: ValidatorIndex,
    request: &CatchUpRequest,
    limits: &Limits,
) -> StoreResult<PeerMessage> {
    let response = match *request {
        CatchUpRequest::Summaries { start } => {
            let snapshot = store.read_snapshot_checkpoint()?;
            let snapshot_commit_index =
                snapshot.map_or(CommitIndex(0), |certified| certified.checkpoint.commit_index);
            CatchUpResponse::Summaries(SummaryPage {
                summaries: store.read_summaries(start, limits.catch_up_items)?,
                last_commit_index: store.get_last_summary_index().max(snapshot_commit_index),
                snapshot_commit_index,
            })
        }
        CatchUpRequest::Chunk { blob, offset } => {
            let bytes = read_chunk(store, limits, blob, offset)?;
            if let BlobId::Snapshot(index) = blob {
                let has_more = bytes.as_ref().map(Vec::len) == Some(limits.blob_chunk_bytes);
                store.set_snapshot_pin(peer, has_more.then_some(index));
            }
            CatchUpResponse::Chunk { blob, offset, bytes }
        }
        CatchUpRequest::Fragments(ref request) => {
            CatchUpResponse::Fragments(request.read_response(store, limits)?)
        }
    };
    Ok(PeerMessage::CatchUpResponse(response))
}

fn read_chunk(
    store: &impl Store,
    limits: &Limits,
    blob: BlobId,
    offset: u64,
) -> StoreResult<Option<Vec<u8>>> {
    match blob {
        BlobId::Snapshot(index) => {
            store.read_snapshot_bytes(index, offset, limits.blob_chunk_bytes)
        }
        BlobId::SnapshotCheckpoint => read_items(limits, 0, 1, offset, |_| {
            Ok(store.read_snapshot_checkpoint()?.as_ref().map(encode))
        }),
        BlobId::Commits { start, count } => read_items(limits, start.0, count, offset, |index| {
            store.read_commit(CommitIndex(index))
        }),
        BlobId::Checkpoints { start, count } => {
            read_items(limits, start.0, count, offset, |index| {
                Ok(store.read_checkpoint(CheckpointIndex(index))?.as_ref().map(encode))
            })
        }
        BlobId::Records { start, count } => read_items(limits, start.0, count, offset, |index| {
            Ok(store.read_record(CheckpointIndex(index))?.as_ref().map(encode))
        }),
    }
}

/// Returns the chunk at `offset` of `count` concatenated items. It reads at most one item more than
/// a chunk holds, whatever the request says.
fn read_items(
    limits: &Limits,
    start: u64,
    count: u32,
    offset: u64,
    read_item: impl Fn(u64) -> StoreResult<Option<Vec<u8>>>,
) -> StoreResult<Option<Vec<u8>>> {
    let mut bytes = Vec::new();
    for index in (start..u64::MAX).take(limits.catch_up_items.min(count as usize)) {
        match read_item(index)? {
            Some(item) if bytes.len() < limits.blob_chunk_bytes => bytes.extend(item),
            _ => return Ok(None),
        }
    }
    bytes.drain(..offset.min(bytes.len() as u64) as usize);
    bytes.truncate(limits.blob_chunk_bytes);
    Ok(Some(bytes))
}
