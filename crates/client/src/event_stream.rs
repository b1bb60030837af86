//! Resumable server-sent event streams.

use std::io;
use std::mem::take;
use std::time::Duration;

use futures::stream::{BoxStream, StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use proofledger_types::api::{BINARY_EVENTS_CONTENT_TYPE, ChallengeInfo, ErrorBody, OpeningEvent};
use proofledger_types::{ProviderId, Slash};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep_until};
use tokio_util::codec::{FramedRead, LinesCodec, LinesCodecError};
use tokio_util::io::StreamReader;

use crate::local_delay::await_answer;
use crate::policy::{Backoff, OpeningVerifier, StreamedOpening};
use crate::queries::join_providers;
use crate::{Client, ClientError};

/// The longest event has these bytes, and one endorsement per validator. Padding would fill a slow link.
const MAX_EVENT_BYTES: usize = 4 << 10;
const ENDORSEMENT_JSON_BYTES: usize = 132;
const MAX_OTHER_LINE_BYTES: usize = 128;
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(250);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(4);
/// A stream without a line, even a comment, for this many times `request_timeout` has failed.
const IDLE_TIMEOUT_FACTOR: u32 = 3;
/// The lines without an event that a stream may send at its start, per second and per event.
const MAX_OTHER_LINES: u64 = 8;

struct Connection {
    validator: proofledger_types::ValidatorId,
    lines: BoxStream<'static, Result<String, LinesCodecError>>,
    opened_at: Instant,
    received_at: Instant,
    event_count: u64,
    other_line_count: u64,
    /// The bytes of the lines since the last event was taken.
    byte_count: usize,
    /// It has exceeded a limit on its lines.
    is_flooding: bool,
}

impl Connection {
    /// Returns the data of the next event, or why the stream has failed.
    async fn receive_data(&mut self, idle_timeout: Duration) -> Result<String, String> {
        loop {
            let timeout = idle_timeout.saturating_sub(self.received_at.elapsed());
            let line = await_answer(timeout, self.lines.next()).await;
            let line = line.ok_or_else(|| format!("the stream was silent for {idle_timeout:?}"))?;
            self.is_flooding = matches!(line, Some(Err(LinesCodecError::MaxLineLengthExceeded)));
            let mut line = line.ok_or("the stream ended")?.map_err(|error| error.to_string())?;
            self.received_at = Instant::now();
            self.byte_count += line.len();
            if line.starts_with("data:") {
                self.event_count += 1;
                line.drain(.."data:".len());
                return Ok(line);
            }
            self.other_line_count += 1;
            let allowance = 1 + self.opened_at.elapsed().as_secs() + self.event_count;
            if line.len() > MAX_OTHER_LINE_BYTES {
                self.is_flooding = true;
                return Err(format!("a line without data has {} bytes", line.len()));
            }
            if self.other_line_count > MAX_OTHER_LINES * allowance {
                self.is_flooding = true;
                return Err(format!("the stream has {} lines without data", self.other_line_count));
            }
        }
    }
}

/// Decodes and verifies the data of one event. It also gets the stream's bytes since the previous event.
type EventParser<T> = Box<dyn FnMut(&str, usize) -> Result<T, String> + Send + Sync>;

fn parse_json<T: DeserializeOwned>(data: &str) -> Result<T, String> {
    serde_json::from_str(data).map_err(|error| error.to_string())
}

/// Events in ascending order of their identifiers, from one validator at a time.
pub struct EventStream<T> {
    client: Client,
    /// Ends with `?` or `&`.
    path_prefix: String,
    accept: &'static str,
    cursor: u64,
    parse_event: EventParser<T>,
    get_identifier: fn(&T) -> u64,
    /// Identifiers are consecutive, so a gap shows that the validator omitted an event.
    is_dense: bool,
    connection: Option<Connection>,
    reconnect_at: Instant,
    backoff: Backoff,
    /// Called when a validator has sent what no honest one sends.
    pub(crate) on_abort: Option<Box<dyn Fn() + Send + Sync>>,
}

impl Client {
    /// Streams the open and new openings of up to 1,024 `providers`, from `sequence` number `cursor`.
    /// Each event is the first challenge of an opening that has its seed, and is one validator's claim.
    pub fn stream_challenges(
        &self,
        providers: &[ProviderId],
        cursor: u64,
    ) -> EventStream<ChallengeInfo> {
        let path_prefix = format!("/v1/challenges/stream?providers={}&", join_providers(providers));
        let get_sequence = |info: &ChallengeInfo| info.terms.get_opening().sequence.unwrap_or(0);
        EventStream::new(
            self,
            path_prefix,
            cursor,
            Box::new(|data, _| parse_json(data)),
            get_sequence,
            false,
        )
    }

    /// Streams the same openings about two rounds later, and verifies their endorsements.
    pub fn stream_openings(
        &self,
        providers: &[ProviderId],
        cursor: u64,
    ) -> EventStream<StreamedOpening> {
        let path_prefix = format!("/v1/openings/stream?providers={}&", join_providers(providers));
        let (chain, mut verifier) = (self.shared.chain.clone(), OpeningVerifier::default());
        let parse = move |data: &str, byte_count| {
            let event = OpeningEvent::from_data(data).map_err(|error| error.to_string())?;
            verifier.verify_event(chain.latest_epoch(), event, byte_count)
        };
        let get_sequence = |streamed: &StreamedOpening| streamed.opening.get_sequence();
        let stream =
            EventStream::new(self, path_prefix, cursor, Box::new(parse), get_sequence, false);
        EventStream { accept: BINARY_EVENTS_CONTENT_TYPE, ..stream }
    }

    /// Streams every slash from `sequence` number `cursor`, without gaps or repetitions.
    pub fn stream_slashes(&self, cursor: u64) -> EventStream<Slash> {
        EventStream::new(
            self,
            "/v1/slashes/stream?".into(),
            cursor,
            Box::new(|data, _| parse_json(data)),
            |slash: &Slash| slash.sequence,
            true,
        )
    }
}

impl<T> EventStream<T> {
    fn new(
        client: &Client,
        path_prefix: String,
        cursor: u64,
        parse_event: EventParser<T>,
        get_identifier: fn(&T) -> u64,
        is_dense: bool,
    ) -> Self {
        let (client, connection, reconnect_at) = (client.clone(), None, Instant::now());
        let max_delay = MAX_RECONNECT_DELAY.min(client.shared.timing.poll_interval / 4);
        let backoff = Backoff::new(MIN_RECONNECT_DELAY, max_delay);
        Self {
            client,
            path_prefix,
            accept: "text/event-stream",
            cursor,
            parse_event,
            get_identifier,
            is_dense,
            connection,
            reconnect_at,
            backoff,
            on_abort: None,
        }
    }

    /// The cursor that resumes the stream after the last event received.
    pub fn cursor(&self) -> u64 {
        self.cursor
    }

    /// Waits for the next event, and reconnects as needed. It fails after `retry_timeout` without
    /// a connection, and may then be called again. Cancelling it loses no event.
    pub async fn receive_event(&mut self) -> Result<T, ClientError> {
        loop {
            let Some(connection) = &mut self.connection else {
                self.connection = Some(self.open_connection().await?);
                continue;
            };
            let (validator, opened_at) = (connection.validator, connection.opened_at);
            let request_timeout = self.client.shared.config.request_timeout;
            let data = connection.receive_data(request_timeout * IDLE_TIMEOUT_FACTOR).await;
            let (is_flooding, byte_count) =
                (connection.is_flooding, take(&mut connection.byte_count));
            let cause = match data.map(|data| (self.accept_event(&data, byte_count), data)) {
                Ok((Ok(event), _)) => return Ok(event),
                // An honest validator ends a stream with an error body, and finishes other requests.
                Ok((Err(cause), data)) if parse_json::<ErrorBody>(&data).is_err() => {
                    self.abort_connection(&cause);
                    cause
                }
                Err(cause) if is_flooding => {
                    self.abort_connection(&cause);
                    cause
                }
                Ok((Err(cause), _)) | Err(cause) => cause,
            };
            if opened_at.elapsed() > request_timeout {
                self.backoff.reset_delay();
            }
            self.client.shared.mark_failing(validator, &cause);
            self.connection = None;
        }
    }

    /// Avoids the stream's validator, and closes the sockets to it. Only resetting the stream would let
    /// all that it has already written occupy a slow link, which can be a whole HTTP/2 window.
    pub(crate) fn abort_connection(&mut self, cause: &dyn std::fmt::Display) {
        if let Some(Connection { validator, .. }) = self.connection.take() {
            self.client.shared.mark_failing(validator, cause);
            self.client.shared.get_link(validator).endpoint.pool.close_connections();
            if let Some(on_abort) = &self.on_abort {
                on_abort();
            }
        }
    }

    fn accept_event(&mut self, data: &str, byte_count: usize) -> Result<T, String> {
        let event = (self.parse_event)(data, byte_count)?;
        let identifier = (self.get_identifier)(&event);
        if identifier < self.cursor || self.is_dense && identifier > self.cursor {
            return Err(format!("event {identifier} at cursor {}", self.cursor));
        }
        self.cursor = identifier.saturating_add(1);
        Ok(event)
    }

    async fn open_connection(&mut self) -> Result<Connection, ClientError> {
        let path = &format!("{}cursor={}", self.path_prefix, self.cursor);
        let accept = self.accept;
        let deadline = Instant::now() + self.client.shared.config.retry_timeout;
        loop {
            sleep_until(self.reconnect_at).await;
            self.reconnect_at = Instant::now() + self.backoff.take_delay();
            let validator_count = self.client.chain().latest_epoch().committee().size();
            let max_line_bytes = MAX_EVENT_BYTES + ENDORSEMENT_JSON_BYTES * validator_count;
            let result = self.client.fetch_from_any(|endpoint| async move {
                // A stream ends only when its client leaves the validator.
                let endpoint = endpoint.for_single_request();
                let response = endpoint.open_response(path, accept, None);
                let chunks = endpoint.apply_timeout(response).await?.into_data_stream();
                let (validator, downloads) = (endpoint.validator, endpoint.downloads.clone());
                let chunks =
                    chunks.inspect_ok(move |chunk| downloads.record_bytes(validator, chunk.len()));
                let reader = StreamReader::new(TryStreamExt::map_err(chunks, io::Error::other));
                let lines =
                    FramedRead::new(reader, LinesCodec::new_with_max_length(max_line_bytes));
                Ok(Connection {
                    validator,
                    lines: StreamExt::boxed(lines),
                    opened_at: Instant::now(),
                    received_at: Instant::now(),
                    event_count: 0,
                    other_line_count: 0,
                    byte_count: 0,
                    is_flooding: false,
                })
            });
            match result.await {
                Err(error) if !error.is_refusal() && Instant::now() < deadline => {}
                result => return result,
            }
        }
    }
}
