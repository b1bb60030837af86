//! Assembles the router and, from the same handlers, the OpenAPI document.

mod archive;
mod committee;
mod deposits;
mod explorer;
mod extents;
mod heartbeats;
mod history;
mod lifecycle;
mod market;
mod node;
mod offers;
mod open_challenges;
mod outcomes;
mod records;
mod streams;
mod submit;

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, Method, Uri, header};
use axum::middleware::{from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use prometheus_client::registry::Registry;
use proofledger_types::api::{BINARY_CONTENT_TYPE, ErrorBody, HEARTBEAT_PATH};
use tokio::sync::Notify;
use tower_service::Service;
use utoipa::OpenApi;
use utoipa::openapi::path::Operation;
use utoipa::openapi::{self, Content, Ref, RefOr, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;

pub use self::submit::SUBMIT_PATH;
use self::submit::post_submissions;
use crate::connection::ConnectionContext;
use crate::error::{ApiError, ApiResult, ErrorCode};
use crate::format::JSON_CONTENT_TYPE;
use crate::middleware::{
    RouteLabel, label_route, mark_stale, refuse_outdated_daemon, refuse_unconfirmed_history,
};
use crate::state::{ApiState, SharedState};
use crate::{ApiConfig, ApiContext, EmulatedOutage};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "proofledger",
        version = "1",
        description = "The client API of a validator. Byte strings are hexadecimal in JSON."
    ),
    components(schemas(ErrorBody))
)]
struct BaseDocument;

/// The handlers that [`crate::serve`] calls.
pub struct Api {
    /// The host may add layers to it.
    pub router: Router,
    /// Whether submissions pass through `router`, which they otherwise skip.
    pub routes_submissions: bool,
    /// Notifying it makes the server read its TLS files again.
    pub tls_reload_requests: Arc<Notify>,
    /// For test clusters.
    pub emulated_outage: EmulatedOutage,
    pub(crate) state: SharedState,
}

impl Api {
    /// Returns the counter of providers' TLS handshakes that were refused for lack of capacity.
    pub fn get_refused_provider_handshakes(&self) -> prometheus_client::metrics::counter::Counter {
        self.state.metrics.connections.refused_provider_handshakes.clone()
    }

    /// `/metrics` serves `metrics` beside the API's own. This spawns tasks that live as long as the
    /// result, so call it inside a Tokio runtime.
    pub fn new(context: ApiContext, config: &ApiConfig, metrics: Registry) -> Self {
        let state = Arc::new(ApiState::new(context, config.clone(), metrics));
        Self {
            router: build_router(state.clone()),
            routes_submissions: false,
            tls_reload_requests: Arc::default(),
            emulated_outage: EmulatedOutage::default(),
            state,
        }
    }

    pub(crate) async fn answer_request(
        &self,
        connection: Arc<ConnectionContext>,
        mut request: Request,
    ) -> Response {
        request.extensions_mut().insert(connection);
        // Most requests are submissions, so they skip the router (journal/api-request-cost.md).
        if !self.routes_submissions && is_submission(request.method(), request.uri()) {
            let result = post_submissions(State(self.state.clone()), request).await;
            return (Extension(RouteLabel(SUBMIT_PATH.into())), result).into_response();
        }
        let Ok(response) = self.router.clone().call(request).await;
        response
    }
}

/// Only a submission and a heartbeat have a body. They share one limit on memory, so that a heartbeat
/// passes only where evidence does.
pub fn has_body(method: &Method, uri: &Uri) -> bool {
    method == Method::POST && [SUBMIT_PATH, HEARTBEAT_PATH].contains(&uri.path())
}

pub fn get_max_body_bytes(uri: &Uri, headers: &HeaderMap) -> ApiResult<usize> {
    match uri.path() {
        HEARTBEAT_PATH => Ok(heartbeats::MAX_BODY_BYTES),
        _ => submit::get_max_body_bytes(headers),
    }
}

fn is_submission(method: &Method, uri: &Uri) -> bool {
    method == Method::POST && uri.path() == SUBMIT_PATH
}

fn build_router(state: SharedState) -> Router {
    let (router, document) = OpenApiRouter::with_openapi(BaseDocument::openapi())
        .merge(archive::build_routes())
        .merge(market::build_routes())
        .merge(deposits::build_routes())
        .merge(lifecycle::build_routes())
        .merge(offers::build_routes())
        .merge(open_challenges::build_routes())
        .merge(history::build_routes())
        .merge(extents::build_routes())
        .merge(records::build_routes())
        .merge(streams::build_routes())
        .route_layer(from_fn_with_state(state.clone(), refuse_unconfirmed_history))
        .merge(submit::build_routes())
        .merge(heartbeats::build_routes())
        .merge(node::build_routes())
        .merge(committee::build_routes())
        .split_for_parts();
    let document = ([(header::CONTENT_TYPE, JSON_CONTENT_TYPE)], render_document(document));
    router
        .route_layer(from_fn_with_state(state.clone(), mark_stale))
        .route_layer(from_fn_with_state(state.clone(), committee::add_committee_tag))
        .route_layer(from_fn_with_state(state.clone(), refuse_outdated_daemon))
        .route("/v1/openapi.json", get(document))
        .merge(explorer::build_routes())
        .fallback(reject_path)
        .method_not_allowed_fallback(reject_method)
        .layer(from_fn(label_route))
        .with_state(state)
}

async fn reject_path(uri: Uri) -> ApiError {
    ErrorCode::NotFound
        .with_message(format_args!("{} is not an endpoint; see /v1/openapi.json", uri.path()))
}

async fn reject_method(method: Method, uri: Uri) -> ApiError {
    ErrorCode::MethodNotAllowed.with_message(format_args!("{} does not allow {method}", uri.path()))
}

fn render_document(mut document: openapi::OpenApi) -> Bytes {
    // utoipa copies the package's license, even an empty one.
    document.info.license = None;
    for item in document.paths.paths.values_mut() {
        item.get.iter_mut().chain(&mut item.post).for_each(add_common_content);
    }
    (document.to_pretty_json().expect("every key of the document is a string") + "\n").into()
}

/// Adds the error response, and the binary encoding beside each JSON body that has one.
fn add_common_content(operation: &mut Operation) {
    let responses = &mut operation.responses.responses;
    if let Some(RefOr::T(response)) = responses.get_mut("200")
        && response.content.contains_key(JSON_CONTENT_TYPE)
        && operation.operation_id.as_deref() != Some("get_genesis")
    {
        response.content.insert(BINARY_CONTENT_TYPE.to_owned(), Content::default().into());
    }
    let error = ResponseBuilder::new()
        .description("An error")
        .content(JSON_CONTENT_TYPE, Content::new(Some(Ref::from_schema_name("ErrorBody"))));
    responses.insert("default".to_owned(), error.into());
}
