//! Receives the heartbeats of sampled providers.

use axum::body::Bytes;
use axum::extract::State;
use axum::http::HeaderMap;
use proofledger_types::api::{
    Account, HEARTBEAT_PATH, HeartbeatRequest, HeartbeatResponse, MAX_HEARTBEAT_PROVIDERS,
};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::error::{ApiResult, check_size};
use crate::format::{Format, decode_binary, decode_json};
use crate::isolation::CURRENT_CONNECTION;
use crate::state::SharedState;

/// Enough for the most providers in indented JSON.
pub const MAX_BODY_BYTES: usize = 32 * MAX_HEARTBEAT_PROVIDERS;

pub fn build_routes() -> OpenApiRouter<SharedState> {
    OpenApiRouter::new().routes(routes!(post_heartbeats))
}

/// Show that the network serves these providers.
///
/// A provider counts if the connection has shown its credential, and its status has `is_heartbeat_required`.
#[utoipa::path(
    post, path = HEARTBEAT_PATH, tag = "submissions",
    request_body(content((HeartbeatRequest = "application/json"), ("application/vnd.proofledger.v1+borsh"))),
    responses((status = OK, body = HeartbeatResponse))
)]
async fn post_heartbeats(
    State(state): State<SharedState>,
    response_format: Format,
    headers: HeaderMap,
    body: Bytes,
) -> ApiResult {
    let HeartbeatRequest { providers, is_stopping } = match Format::from_content_type(&headers)? {
        Format::Json => decode_json(&body)?,
        Format::Binary => decode_binary(&mut &*body)?,
    };
    check_size(providers.len(), MAX_HEARTBEAT_PROVIDERS, "providers")?;
    let client = CURRENT_CONNECTION.get().get_client();
    let (mut providers, unauthenticated_providers): (Vec<_>, _) = providers
        .into_iter()
        .partition(|&provider| client.has_account(Account::Provider(provider)));
    let samples = state.context.ledger.read().heartbeat_samples().clone();
    providers.retain(|&provider| samples.contains(provider));
    state.context.sequencing.submit_heartbeats(&providers, is_stopping);
    Ok(response_format.encode_response(&HeartbeatResponse { unauthenticated_providers }))
}
