//! The layers around a handler.

use std::borrow::Cow;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{MatchedPath, Request, State};
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::Response;
use proofledger_types::api::STALE_HEADER;

use crate::connection::{ConnectionContext, ResponseGuard};
use crate::state::SharedState;

/// The response extension with the `route` of the request metrics.
#[derive(Clone)]
pub struct RouteLabel(pub Cow<'static, str>);

impl Default for RouteLabel {
    fn default() -> Self {
        Self("unknown".into())
    }
}

/// The label is the route's pattern, so clients cannot create time series.
pub async fn label_route(route: Option<MatchedPath>, request: Request, next: Next) -> Response {
    let mut response = next.run(request).await;
    if let Some(route) = route {
        response.extensions_mut().insert(RouteLabel(route.as_str().to_owned().into()));
    }
    response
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

/// Produces pages no faster than the client reads them. A gateway asks for thousands at once,
/// and building them all would only get most of them refused at `max_buffered_bytes_per_client`.
pub async fn queue_page(
    Extension(connection): Extension<Arc<ConnectionContext>>,
    request: Request,
    next: Next,
) -> Response {
    let permit = connection.page_permits.clone().acquire_owned().await;
    let mut response = next.run(request).await;
    response.extensions_mut().insert(ResponseGuard(Arc::new(permit)));
    response
}
