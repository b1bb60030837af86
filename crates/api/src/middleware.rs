//! The layers around a handler.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::Extension;
use axum::extract::{MatchedPath, Request, State};
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use proofledger_types::api::{CREDENTIAL_HEADER, PROTOCOL_VERSION_HEADER, STALE_HEADER};

use crate::connection::{ConnectionContext, ResponseGuard};
use crate::error::ErrorCode;
use crate::format::Format;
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

/// Refuses every request while the data directory may be a backup of an abandoned history.
pub async fn refuse_unconfirmed_history(
    State(state): State<SharedState>,
    request: Request,
    next: Next,
) -> Response {
    if state.context.sequencing.get_consensus_status().is_history_confirmed {
        return next.run(request).await;
    }
    let message = format!(
        "{} has not heard from more than 2/3 of stake since its start, so a recovery may \
         have abandoned its data; ask another validator",
        state.context.describe_node()
    );
    ErrorCode::NotReady.with_message(message).into_response()
}

/// The routes by which a daemon follows the chain and probes a validator.
const DAEMON_PATHS: [&str; 3] = ["/v1/certified-status", "/v1/certificates/latest", "/v1/status"];

/// Tells a daemon of a release before protocol version 5 to upgrade. It could not decode the binary
/// answer, and would report only that. It logs the message of `not_ready` while its probes get it too.
/// Release 0.3.0 probes in JSON, so those are recognized by their connection.
pub async fn refuse_outdated_daemon(
    State(state): State<SharedState>,
    Extension(connection): Extension<Arc<ConnectionContext>>,
    request: Request,
    next: Next,
) -> Response {
    let (config, headers) = (state.context.chain.latest_epoch().config(), request.headers());
    if config.has_epoch_identity
        && headers.contains_key(CREDENTIAL_HEADER)
        && !headers.contains_key(PROTOCOL_VERSION_HEADER)
        && DAEMON_PATHS.contains(&request.uri().path())
        && (matches!(Format::from_accept(headers), Format::Binary)
            || connection.is_outdated.load(Relaxed))
    {
        connection.is_outdated.store(true, Relaxed);
        let message = format!(
            "the network runs protocol version {}, which this client cannot decode: upgrade it to \
             proofledger {}, or its slots will be slashed. A client of that version sends the \
             header {PROTOCOL_VERSION_HEADER}",
            config.version,
            env!("CARGO_PKG_VERSION")
        );
        return ErrorCode::NotReady.with_message(message).into_response();
    }
    next.run(request).await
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
