//! Whole checkpoint records, from which a client builds an archive of the history.

use axum::extract::State;
use axum::middleware::from_fn;
use proofledger_storage::{History, HistoryError};
use proofledger_types::api::{BINARY_CONTENT_TYPE, RECORD_CHUNK_BYTES};
use proofledger_types::encode;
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
        let bytes = encode_records(history, cursor)?;
        if bytes.is_empty() {
            let message = format!("this validator has no certificate for checkpoint {cursor} yet");
            return Err(ErrorCode::NotCertified.with_message(message));
        }
        let rest = bytes.get(offset..).unwrap_or_default();
        Ok(Format::Binary.encode_response(&rest[..rest.len().min(RECORD_CHUNK_BYTES)].to_vec()))
    });
    response.await
}

/// Returns the records from `cursor` that fit in less than one chunk, and at least the first.
fn encode_records(history: &History, cursor: u64) -> Result<Vec<u8>, HistoryError> {
    let mut bytes = Vec::new();
    for info in history.list_checkpoints(cursor, MAX_RECORD_COUNT)?.items {
        let Some(record) = history.read_record(info.checkpoint.index)? else { break };
        let entry = encode(&(record, info.certificate));
        if !bytes.is_empty() && bytes.len() + entry.len() >= RECORD_CHUNK_BYTES {
            break;
        }
        bytes.extend(entry);
    }
    Ok(bytes)
}
