//! Server-sent events.

use std::convert::Infallible;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::{HeaderMap, HeaderName, header};
use axum::response::IntoResponse;
use futures::{StreamExt, stream};
use itertools::Itertools;
use proofledger_types::Slash;
use proofledger_types::api::{BINARY_EVENTS_CONTENT_TYPE, ChallengeInfo, OpeningEvent};
use proofledger_validator::CertifiedView;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::connection::{ConnectionContext, attach_guard};
use crate::error::{ApiResult, ErrorCode};
use crate::extract::{ProviderList, Query};
use crate::isolation::{CURRENT_CONNECTION, Reservation, Resource};
use crate::state::SharedState;
use crate::subscriptions::{SUBSCRIPTION_BYTES_PER_PROVIDER, Subscription};

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(4);
const KEEP_ALIVE_COMMENT: &[u8] = b":\n\n";
/// Bounds the time on the server's thread, and the memory that a stalled consumer holds.
const MAX_EVENTS_PER_CHUNK: usize = 128;
/// The memory of an unsent chunk, beside its bytes.
const CHUNK_OVERHEAD_BYTES: usize = 512;

pub fn build_routes() -> OpenApiRouter<SharedState> {
    OpenApiRouter::new()
        .routes(routes!(stream_challenges))
        .routes(routes!(stream_openings))
        .routes(routes!(stream_slashes))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ChallengeStreamQuery {
    #[param(inline)]
    providers: ProviderList,
    /// The lowest event `id` to send.
    #[serde(default)]
    cursor: u64,
}

/// Stream the first challenge of each seeded opening that some providers owe, then of each new one.
///
/// An event's `id` is `opening.sequence`, or `challenge` if it has no `opening`.
#[utoipa::path(
    get, path = "/v1/challenges/stream", tag = "streams",
    params(ChallengeStreamQuery, ("Last-Event-ID" = Option<u64>, Header, nullable = false)),
    responses((status = OK, body = ChallengeInfo, content_type = "text/event-stream"))
)]
async fn stream_challenges(
    State(state): State<SharedState>,
    Extension(connection): Extension<Arc<ConnectionContext>>,
    Query(query): Query<ChallengeStreamQuery>,
    headers: HeaderMap,
) -> ApiResult {
    state.check_caught_up()?;
    let cursor = choose_cursor(&headers, query.cursor)?;
    let source = ChallengeSource::new(&state, &connection, query.providers)?;
    start_stream(&connection, source, state, cursor).await
}

/// Stream the same openings, each with the proof of its terms.
///
/// An event's `id` is `opening.terms.opening.sequence`.
#[utoipa::path(
    get, path = "/v1/openings/stream", tag = "streams",
    params(ChallengeStreamQuery, ("Last-Event-ID" = Option<u64>, Header, nullable = false)),
    responses((status = OK, body = OpeningEvent, content_type = "text/event-stream"))
)]
async fn stream_openings(
    State(state): State<SharedState>,
    Extension(connection): Extension<Arc<ConnectionContext>>,
    Query(query): Query<ChallengeStreamQuery>,
    headers: HeaderMap,
) -> ApiResult {
    state.check_caught_up()?;
    let cursor = choose_cursor(&headers, query.cursor)?;
    let challenges = ChallengeSource::new(&state, &connection, query.providers)?;
    let is_binary = headers.get(header::ACCEPT).is_some_and(|it| it == BINARY_EVENTS_CONTENT_TYPE);
    let source = OpeningSource { challenges, is_binary, sent_batch: None, awaited_sequence: None };
    start_stream(&connection, source, state, cursor).await
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct SlashStreamQuery {
    /// The lowest `sequence` to send.
    cursor: u64,
}

/// Stream the certified slashes. An event's `id` is `sequence`.
#[utoipa::path(
    get, path = "/v1/slashes/stream", tag = "streams",
    params(SlashStreamQuery, ("Last-Event-ID" = Option<u64>, Header, nullable = false)),
    responses((status = OK, body = Slash, content_type = "text/event-stream"))
)]
async fn stream_slashes(
    State(state): State<SharedState>,
    Extension(connection): Extension<Arc<ConnectionContext>>,
    Query(query): Query<SlashStreamQuery>,
    headers: HeaderMap,
) -> ApiResult {
    state.check_caught_up()?;
    let cursor = choose_cursor(&headers, query.cursor)?;
    start_stream(&connection, SlashSource(state.clone()), state, cursor).await
}

/// `Last-Event-ID` overrides `query_cursor`, because a browser reconnects with the original URL.
fn choose_cursor(headers: &HeaderMap, query_cursor: u64) -> ApiResult<u64> {
    let Some(value) = headers.get("last-event-id") else { return Ok(query_cursor) };
    let last_id = value.to_str().ok().and_then(|text| text.parse::<u64>().ok());
    last_id.and_then(|id| id.checked_add(1)).ok_or_else(|| {
        ErrorCode::InvalidParameter
            .with_message(format_args!("Last-Event-ID {value:?} is not an event id"))
    })
}

/// A list that grows, with ascending identifiers.
trait EventSource: Send + Sync + 'static {
    type Event: Serialize;

    fn get_id(event: &Self::Event) -> u64;
    fn write_data(&self, chunk: &mut Vec<u8>, event: &Self::Event) {
        write_json(chunk, event);
    }
    /// Returns the first [`MAX_EVENTS_PER_CHUNK`] events from `cursor` on.
    fn read_events(
        &mut self,
        cursor: u64,
    ) -> impl Future<Output = ApiResult<Vec<Self::Event>>> + Send;
    /// Completes when events from `cursor` on may have appeared since the last read.
    fn wait_for_events(&self, cursor: u64) -> impl Future<Output = ()> + Send;
}

struct ChallengeSource {
    state: SharedState,
    subscription: Subscription,
    _reservation: Reservation,
}

impl ChallengeSource {
    fn new(
        state: &SharedState,
        connection: &ConnectionContext,
        ProviderList(providers): ProviderList,
    ) -> ApiResult<Self> {
        let byte_count = providers.len() * SUBSCRIPTION_BYTES_PER_PROVIDER;
        let _reservation =
            connection.resources.reserve_resource(Resource::QueryBytes, byte_count)?;
        let subscription = state.context.feeds.subscriptions.subscribe_providers(providers);
        Ok(Self { state: state.clone(), subscription, _reservation })
    }
}

impl EventSource for ChallengeSource {
    type Event = ChallengeInfo;

    fn get_id(info: &ChallengeInfo) -> u64 {
        info.terms.get_opening().sequence.expect("only seeded openings are streamed")
    }

    async fn read_events(&mut self, cursor: u64) -> ApiResult<Vec<ChallengeInfo>> {
        let ledger = self.state.context.ledger.read();
        let providers = self.subscription.providers.iter();
        let challenges = providers
            .map(|&provider| ledger.iter_seeded_challenges(provider, cursor))
            .kmerge_by(|left, right| Self::get_id(left) < Self::get_id(right));
        Ok(challenges.take(MAX_EVENTS_PER_CHUNK).collect())
    }

    async fn wait_for_events(&self, _: u64) {
        self.subscription.wait_for_change().await;
    }
}

/// Holds each opening back until the client can verify it: by its endorsements, or else by a status.
struct OpeningSource {
    challenges: ChallengeSource,
    is_binary: bool,
    /// The `first_sequence` of the batch whose endorsements were sent last.
    sent_batch: Option<u64>,
    /// The opening at which the last read stopped.
    awaited_sequence: Option<u64>,
}

fn is_certified(view: Option<&CertifiedView>, sequence: u64) -> bool {
    view.is_some_and(|view| sequence < view.certified.checkpoint.get_opening_count())
}

impl EventSource for OpeningSource {
    type Event = OpeningEvent;

    fn get_id(event: &OpeningEvent) -> u64 {
        event.opening.get_sequence()
    }

    fn write_data(&self, chunk: &mut Vec<u8>, event: &OpeningEvent) {
        match self.is_binary {
            true => chunk.extend_from_slice(event.to_binary_data().as_bytes()),
            false => write_json(chunk, event),
        }
    }

    async fn read_events(&mut self, cursor: u64) -> ApiResult<Vec<OpeningEvent>> {
        let infos = self.challenges.read_events(cursor).await?;
        let (feeds, mut events) = (&self.challenges.state.context.feeds, Vec::new());
        self.awaited_sequence = None;
        for opening in infos.iter().map(ChallengeInfo::to_seeded_opening) {
            let sequence = opening.get_sequence();
            if let Some((openings, path)) = feeds.find_endorsed(sequence) {
                let first_sequence = openings.endorsed.batch.first_sequence;
                let is_new = self.sent_batch.replace(first_sequence) != Some(first_sequence);
                let endorsed = is_new.then(|| openings.endorsed.clone());
                events.push(OpeningEvent { opening, path: Some(path), endorsed });
            } else if is_certified(feeds.get_certified_view().as_deref(), sequence) {
                events.push(OpeningEvent { opening, path: None, endorsed: None });
            } else {
                self.awaited_sequence = Some(sequence);
                break;
            }
        }
        Ok(events)
    }

    async fn wait_for_events(&self, cursor: u64) {
        let change = self.challenges.wait_for_events(cursor);
        let Some(sequence) = self.awaited_sequence else { return change.await };
        let mut view = self.challenges.state.context.feeds.watch_certified_view();
        tokio::select! {
            () = change => {}
            _ = view.wait_for(|view| is_certified(view.as_deref(), sequence)) => {}
        }
    }
}

struct SlashSource(SharedState);

impl EventSource for SlashSource {
    type Event = Slash;

    fn get_id(slash: &Slash) -> u64 {
        slash.sequence
    }

    async fn read_events(&mut self, cursor: u64) -> ApiResult<Vec<Slash>> {
        let history = self.0.context.history.clone();
        let list = move || Ok(history.list_slashes(None, cursor, MAX_EVENTS_PER_CHUNK)?.items);
        let query = self.0.list_queries.run_large_job(list, |slashes| size_of_val(&slashes[..]));
        self.0.await_history_query(query).await
    }

    async fn wait_for_events(&self, cursor: u64) {
        let mut history_head = self.0.history_head.clone();
        if history_head.wait_for(|head| head.slash_count > cursor).await.is_err() {
            std::future::pending().await
        }
    }
}

struct EventReader<Source> {
    source: Source,
    state: SharedState,
    /// The validator was not ready at the previous keep-alive, and no event has followed.
    was_stale: bool,
    cursor: u64,
    has_backlog: bool,
    _reservation: Reservation,
}

impl<Source: EventSource> EventReader<Source> {
    /// Returns the available events as one chunk, so that they cost one write.
    async fn read_chunk(&mut self) -> ApiResult<Vec<u8>> {
        let events = self.source.read_events(self.cursor).await?;
        self.has_backlog = events.len() == MAX_EVENTS_PER_CHUNK;
        let mut chunk = Vec::with_capacity(events.len() * 400);
        for event in &events {
            let id = Source::get_id(event);
            write_event(&mut chunk, format_args!("id: {id}"), |chunk| {
                self.source.write_data(chunk, event)
            });
            self.cursor = id + 1;
        }
        Ok(chunk)
    }

    /// Returns the next events, or a comment if there are none within the keep-alive interval.
    async fn wait_for_chunk(&mut self) -> ApiResult<Bytes> {
        let deadline = Instant::now() + KEEP_ALIVE_INTERVAL;
        loop {
            if self.has_backlog {
                tokio::task::yield_now().await;
            } else if timeout_at(deadline, self.source.wait_for_events(self.cursor)).await.is_err()
            {
                // Silence must mean that there is no event, not that this validator sees none.
                let readiness = self.state.check_ready();
                if std::mem::replace(&mut self.was_stale, readiness.is_err()) {
                    readiness?;
                }
                return Ok(Bytes::from_static(KEEP_ALIVE_COMMENT));
            }
            let chunk = self.read_chunk().await?;
            if !chunk.is_empty() {
                self.was_stale = false;
                return reserve_chunk(chunk);
            }
        }
    }
}

async fn start_stream(
    connection: &ConnectionContext,
    source: impl EventSource,
    state: SharedState,
    cursor: u64,
) -> ApiResult {
    let _reservation = connection.resources.reserve_resource(Resource::Streams, 1)?;
    let mut reader =
        EventReader { source, state, was_stale: false, cursor, has_backlog: false, _reservation };
    // The first read precedes the response headers, so that its error gets an HTTP status.
    let first_chunk = reserve_chunk([KEEP_ALIVE_COMMENT, &reader.read_chunk().await?].concat())?;
    let stream_state = (reader, connection.shutdown.clone());
    let later_chunks = stream::try_unfold(stream_state, |(mut reader, shutdown)| async move {
        let Some(chunk) = shutdown.run_until_cancelled(reader.wait_for_chunk()).await else {
            return Err(ErrorCode::NotReady.with_message("the validator is shutting down"));
        };
        Ok(Some((chunk?, (reader, shutdown))))
    });
    let later_chunks = later_chunks.map(|result| {
        result.unwrap_or_else(|error| {
            let mut chunk = Vec::new();
            write_event(&mut chunk, format_args!("event: error"), |chunk| {
                write_json(chunk, &error.into_body())
            });
            chunk.into()
        })
    });
    let chunks = stream::iter([first_chunk]).chain(later_chunks).map(Ok::<_, Infallible>);
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream"),
        (header::CACHE_CONTROL, "no-cache, no-transform"),
        // Without it, nginx holds events until its buffer is full.
        (HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    Ok((headers, Body::from_stream(chunks)).into_response())
}

/// Counts `chunk` as the client's memory until it is written.
fn reserve_chunk(chunk: Vec<u8>) -> ApiResult<Bytes> {
    let byte_count = chunk.capacity() + CHUNK_OVERHEAD_BYTES;
    let reservation =
        CURRENT_CONNECTION.get().reserve_resource(Resource::QueryBytes, byte_count)?;
    Ok(attach_guard(chunk, reservation))
}

fn write_event(
    chunk: &mut Vec<u8>,
    first_line: std::fmt::Arguments,
    write_data: impl FnOnce(&mut Vec<u8>),
) {
    write!(chunk, "{first_line}\ndata: ").expect("a Vec accepts every write");
    write_data(chunk);
    chunk.extend_from_slice(b"\n\n");
}

fn write_json(chunk: &mut Vec<u8>, data: &impl Serialize) {
    serde_json::to_writer(chunk, data).expect("every key of an event is a string");
}
