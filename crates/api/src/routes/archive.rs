//! Whole checkpoint records, from which a client builds an archive of the history.

use axum::extract::State;
use axum::middleware::from_fn;
use proofledger_storage::{History, HistoryError};
use proofledger_types::api::{BINARY_CONTENT_TYPE, RECORD_CHUNK_BYTES};
use proofledger_types::encode;
use proofledger_validator::BlobRange;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::history::query_page;
use crate::error::{ApiResult, ErrorCode};
use crate::extract::Query;
use crate::format::Format;
use crate::middleware::queue_page;
use crate::state::SharedState;

const MAX_RECORD_COUNT: usize = 1000;

pub fn build_routes() -> OpenApiRouter<SharedState> {
    OpenApiRouter::new().routes(routes!(get_record_chunk)).route_layer(from_fn(queue_page))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct ChunkQuery {
    /// The index of the first checkpoint.
    cursor: u64,
    /// The bytes to skip, if the previous chunk was full.
    #[serde(default)]
    offset: usize,
}

/// Get consecutive checkpoint records, each with its certificate if it has one.
///
/// The answer is always binary: a length and at most 2 MiB of their concatenated encodings. A full chunk
/// is part of a single record, which continues at the next `offset`.
#[utoipa::path(
    get, path = "/v1/records", tag = "history", params(ChunkQuery),
    responses((status = OK, body = Vec<u8>, content_type = BINARY_CONTENT_TYPE))
)]
async fn get_record_chunk(
    State(state): State<SharedState>,
    Query(ChunkQuery { cursor, offset }): Query<ChunkQuery>,
) -> ApiResult {
    let response = query_page(&state, move |history| {
        let Some(bytes) = read_chunk(history, cursor, offset as u64)? else {
            let message = format!("this validator has no certificate for checkpoint {cursor} yet");
            return Err(ErrorCode::NotCertified.with_message(message));
        };
        Ok(Format::Binary.encode_response(&bytes))
    });
    response.await
}

/// Returns the chunk at `offset` of the records from `cursor` that fit in less than one chunk, or else of
/// the first. Returns `None` if there is none.
fn read_chunk(
    history: &History,
    cursor: u64,
    offset: u64,
) -> Result<Option<Vec<u8>>, HistoryError> {
    let (chunk_bytes, mut position, mut bytes) = (RECORD_CHUNK_BYTES as u64, 0, Vec::new());
    let end = offset.saturating_add(chunk_bytes);
    let get_offsets = |position| offset.saturating_sub(position)..end.saturating_sub(position);
    for info in history.list_checkpoints(cursor, MAX_RECORD_COUNT)?.items {
        let record = history.read_record_bytes(info.checkpoint.index, get_offsets(position))?;
        let Some(record) = record else { break };
        let certificate_offset = position + record.blob_length;
        let certificate =
            BlobRange::new(encode(&info.certificate), get_offsets(certificate_offset));
        let entry_end = certificate_offset + certificate.blob_length;
        if position > 0 && entry_end >= chunk_bytes {
            break;
        }
        bytes.extend(record.bytes.into_iter().chain(certificate.bytes));
        position = entry_end;
    }
    Ok((position > 0).then_some(bytes))
}
