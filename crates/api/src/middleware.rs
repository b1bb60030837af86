//! The limits and measurements around a handler.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Instant;

use axum::Extension;
use axum::body::{Bytes, HttpBody, to_bytes};
use axum::extract::{MatchedPath, Request, State};
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use proofledger_types::api::STALE_HEADER;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use crate::error::ApiResult;
use crate::isolation::Resource;
use crate::server::{ConnectionContext, REFUSAL_TIMEOUT};
use crate::state::{ApiState, SharedState};

/// The memory of a request and its response, beside their bodies.
const REQUEST_OVERHEAD_BYTES: usize = 2 << 10;

/// Applies [`limit_and_measure_request`] to the requests of the router.
pub async fn limit_routed_request(
    State(state): State<SharedState>,
    Extension(connection): Extension<Arc<ConnectionContext>>,
    request: Request,
    next: Next,
) -> Response {
    // The label is the route's pattern, so clients cannot create time series.
    let route = request.extensions().get().map_or("unknown", MatchedPath::as_str).to_owned();
    limit_and_measure_request(&state, &connection, Resource::QueryBytes, route.into(), async || {
        Ok(next.run(request).await)
    })
    .await
}

/// The extension of a response that no later commit can change.
#[derive(Clone)]
struct FinalAnswer;

pub fn mark_final(mut response: Response) -> Response {
    response.extensions_mut().insert(FinalAnswer);
    response
}

/// Adds [`STALE_HEADER`] to the answers of a validator that is not ready, except final ones.
pub async fn mark_stale(
    State(state): State<SharedState>,
    request: Request,
    next: Next,
) -> Response {
    let initial_reason = state.describe_staleness();
    let mut response = next.run(request).await;
    if response.extensions().get::<FinalAnswer>().is_none()
        && let Some(reason) = initial_reason.or_else(|| state.describe_staleness())
    {
        let value = reason.try_into().unwrap_or(HeaderValue::from_static("not ready"));
        response.headers_mut().insert(STALE_HEADER, value);
    }
    response
}

/// Calls `handler` within the client's limits, and holds `resource` until the response is written.
pub async fn limit_and_measure_request(
    state: &ApiState,
    connection: &ConnectionContext,
    resource: Resource,
    route: Cow<'static, str>,
    handler: impl AsyncFnOnce() -> ApiResult,
) -> Response {
    let (start, resources) = (Instant::now(), &connection.resources);
    let result: ApiResult = async {
        let mut reservation = resources.reserve_resource(resource, REQUEST_OVERHEAD_BYTES)?;
        let response = match resources.get_client().admit_request(&state.config, start) {
            Ok(()) => handler().await.into_response(),
            Err(refusal) => refusal.into_response(),
        };
        // An event stream has no length, and a limit of its own.
        let Some(byte_count) = response.body().size_hint().exact() else { return Ok(response) };
        reservation.raise_amount(REQUEST_OVERHEAD_BYTES + byte_count as usize)?;
        Ok(attach_guard(response, reservation).await)
    }
    .await;
    let response = match result {
        Ok(response) => response,
        Err(refusal) => {
            let permit = acquire_refusal_permit(connection).await;
            if permit.is_none() {
                resources.closed.cancel();
            }
            attach_guard(refusal.into_response(), permit).await
        }
    };
    state.metrics.record_request(route, response.status(), start.elapsed());
    response
}

/// Returns `None` if the client does not read its refusals. It waits, because all requests of a
/// burst run before the task that writes to the connection.
async fn acquire_refusal_permit(connection: &ConnectionContext) -> Option<OwnedSemaphorePermit> {
    let permits = connection.refusal_permits.clone();
    if let Ok(permit) = permits.clone().try_acquire_owned() {
        return Some(permit);
    }
    let _queue_permit = connection.refusal_queue_permits.try_acquire().ok()?;
    // Boxed, so that the future of an admitted request does not carry the timer.
    Box::pin(timeout(REFUSAL_TIMEOUT, permits.acquire_owned())).await.ok()?.ok()
}

/// Produces pages no faster than the client reads them. A gateway asks for thousands at once,
/// and building them all would only get most of them refused at `max_buffered_bytes_per_client`.
pub async fn queue_page(
    Extension(connection): Extension<Arc<ConnectionContext>>,
    request: Request,
    next: Next,
) -> ApiResult {
    let permit = connection.page_permits.clone().acquire_owned().await;
    Ok(attach_guard(next.run(request).await, permit).await)
}

/// Keeps `guard` until the last byte is written, which is long after hyper drops the body.
async fn attach_guard(response: Response, guard: impl Send + 'static) -> Response {
    let (parts, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.expect("the body is in memory");
    Response::from_parts(parts, Bytes::from_owner(GuardedBytes { bytes, _guard: guard }).into())
}

struct GuardedBytes<Guard> {
    bytes: Bytes,
    _guard: Guard,
}

impl<Guard> AsRef<[u8]> for GuardedBytes<Guard> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
