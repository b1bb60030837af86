//! Resumable server-sent event streams.

use std::io;

use futures::stream::{BoxStream, StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use proofledger_types::api::ChallengeInfo;
use proofledger_types::{ProviderId, Slash};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep_until};
use tokio_util::codec::{FramedRead, LinesCodec, LinesCodecError};
use tokio_util::io::StreamReader;

use crate::queries::join_providers;
use crate::{Client, ClientError};

const MAX_LINE_BYTES: usize = 16 << 10;
const RECONNECT_INTERVAL: std::time::Duration = std::time::Duration::from_millis(250);

struct Connection {
    validator: proofledger_types::ValidatorIndex,
    lines: BoxStream<'static, Result<String, LinesCodecError>>,
}

/// Events in ascending order of their identifiers. Each is one validator's claim.
pub struct EventStream<T> {
    client: Client,
    /// Ends with `?` or `&`.
    path_prefix: String,
    cursor: u64,
    get_identifier: fn(&T) -> u64,
    /// Identifiers are consecutive, so a gap shows that the validator omitted an event.
    is_dense: bool,
    connection: Option<Connection>,
    reconnect_at: Instant,
}

impl Client {
    /// Streams the open and new openings of up to 1,024 `providers`, from `sequence` number `cursor`.
    /// Each event is the first challenge of an opening that has its seed.
    pub fn stream_challenges(
        &self,
        providers: &[ProviderId],
        cursor: u64,
    ) -> EventStream<ChallengeInfo> {
        let path_prefix = format!("/v1/challenges/stream?providers={}&", join_providers(providers));
        let get_sequence = |info: &ChallengeInfo| info.terms.get_opening().sequence.unwrap_or(0);
        EventStream::new(self, path_prefix, cursor, get_sequence, false)
    }

    /// Streams every slash from `sequence` number `cursor`, without gaps or repetitions.
    pub fn stream_slashes(&self, cursor: u64) -> EventStream<Slash> {
        EventStream::new(self, "/v1/slashes/stream?".into(), cursor, |slash| slash.sequence, true)
    }
}

impl<T: DeserializeOwned> EventStream<T> {
    fn new(
        client: &Client,
        path_prefix: String,
        cursor: u64,
        get_identifier: fn(&T) -> u64,
        is_dense: bool,
    ) -> Self {
        let (client, connection, reconnect_at) = (client.clone(), None, Instant::now());
        Self { client, path_prefix, cursor, get_identifier, is_dense, connection, reconnect_at }
    }

    /// The cursor that resumes the stream after the last event received.
    pub fn cursor(&self) -> u64 {
        self.cursor
    }

    /// Waits for the next event, and reconnects as needed. It fails after `retry_timeout` without
    /// a connection, and may then be called again. Cancelling it loses no event.
    pub async fn receive_event(&mut self) -> Result<T, ClientError> {
        loop {
            let Some(Connection { validator, lines }) = &mut self.connection else {
                self.connection = Some(self.open_connection().await?);
                continue;
            };
            let validator = *validator;
            let cause = match lines.next().await {
                Some(Ok(line)) => {
                    match line.strip_prefix("data:").map(|data| self.accept_event(data)) {
                        Some(Ok(event)) => return Ok(event),
                        Some(Err(cause)) => cause,
                        None => continue,
                    }
                }
                Some(Err(error)) => error.to_string(),
                None => "the stream ended".into(),
            };
            self.client.shared.mark_failing(validator, &cause);
            self.connection = None;
        }
    }

    fn accept_event(&mut self, data: &str) -> Result<T, String> {
        let event = serde_json::from_str(data).map_err(|error| error.to_string())?;
        let identifier = (self.get_identifier)(&event);
        if identifier < self.cursor || self.is_dense && identifier > self.cursor {
            return Err(format!("event {identifier} at cursor {}", self.cursor));
        }
        self.cursor = identifier.saturating_add(1);
        Ok(event)
    }

    async fn open_connection(&mut self) -> Result<Connection, ClientError> {
        let path = &format!("{}cursor={}", self.path_prefix, self.cursor);
        let deadline = Instant::now() + self.client.shared.config.retry_timeout;
        loop {
            sleep_until(self.reconnect_at).await;
            self.reconnect_at = Instant::now() + RECONNECT_INTERVAL;
            let result = self.client.fetch_from_any(|endpoint| async move {
                let response = endpoint.open_response(path, "text/event-stream", None);
                let chunks = endpoint.apply_timeout(response).await?.into_data_stream();
                let reader = StreamReader::new(TryStreamExt::map_err(chunks, io::Error::other));
                let lines =
                    FramedRead::new(reader, LinesCodec::new_with_max_length(MAX_LINE_BYTES));
                Ok(Connection { validator: endpoint.validator, lines: StreamExt::boxed(lines) })
            });
            match result.await {
                Err(error) if !error.is_refusal() && Instant::now() < deadline => {}
                result => return result,
            }
        }
    }
}
