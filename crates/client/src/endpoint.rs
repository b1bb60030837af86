//! Requests to one validator, with their limits on time and size.

use std::error::Error;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Body;
use hyper::header::{ACCEPT, CONTENT_TYPE};
use hyper::{Method, Request};
use proofledger_types::api::{
    BINARY_CONTENT_TYPE, COMMITTEE_TAG_HEADER, CertifiedResponse, ConsensusStatus, ErrorBody,
    LoadTable, NodeStatus, PROTOCOL_VERSION_HEADER, STALE_HEADER, SubmitOptions,
};
use proofledger_types::{DecodeError, LATEST_PROTOCOL_VERSION, MAX_VALIDATORS, ValidatorId};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::byte_budget::ByteBudget;
use crate::committee::CommitteeTags;
use crate::connection::{ConnectionPool, ConnectionUse, DialPriority, ResponseBody};
use crate::downloads::Downloads;
use crate::local_delay::await_answer;
use crate::response_limits::{compute_transfer_time, get_max_response_bytes};
use crate::{ClientConfig, ClientError, escape_foreign_text};

/// Extends `request_timeout` for the evidence of sessions, which fail over by their own timers. Ending
/// a request that waits at an overloaded validator would only add its retry to the load.
const SESSION_TIMEOUT_FACTOR: u32 = 6;
/// A body up to this size is not charged to the budget of all open answers.
const MAX_UNCHARGED_BYTES: usize = 2 << 10;
const MAX_ERROR_BYTES: usize = 8 << 10;
/// Lets a session take over the connection of a ping.
const SHORT_IDLE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct Endpoint {
    pub validator: ValidatorId,
    request_timeout: Duration,
    refuses_stale_answers: bool,
    usage: ConnectionUse,
    pub downloads: Arc<Downloads>,
    tags: Arc<CommitteeTags>,
    pub pool: Arc<ConnectionPool>,
}

impl Endpoint {
    pub fn new(
        pool: Arc<ConnectionPool>,
        downloads: Arc<Downloads>,
        tags: Arc<CommitteeTags>,
        config: &ClientConfig,
    ) -> Self {
        Self {
            validator: pool.validator,
            request_timeout: config.request_timeout,
            refuses_stale_answers: false,
            usage: ConnectionUse {
                idle_timeout: config.idle_timeout,
                priority: DialPriority::Foreground,
            },
            downloads,
            tags,
            pool,
        }
    }

    /// Returns an endpoint for requests that no others follow. A connection that only they have used is
    /// closed soon.
    pub fn for_single_request(&self) -> Self {
        let idle_timeout = self.usage.idle_timeout.min(SHORT_IDLE_TIMEOUT);
        Self { usage: ConnectionUse { idle_timeout, ..self.usage }, ..self.clone() }
    }

    /// Is [`Self::for_single_request`] for requests on which no guarantee depends, such as pings.
    pub fn for_background(&self) -> Self {
        self.for_single_request().with_priority(DialPriority::Background)
    }

    pub fn with_priority(mut self, priority: DialPriority) -> Self {
        self.usage.priority = priority;
        self
    }

    /// Returns an endpoint that shares the connection, and fails on an answer marked as stale.
    pub fn refuse_stale_answers(&self) -> Self {
        Self { refuses_stale_answers: true, ..self.clone() }
    }

    /// Sends a GET request, or a POST request if there is a `body`, and returns the response body.
    pub async fn open_response(
        &self,
        path: &str,
        accept: &'static str,
        body: Option<Bytes>,
    ) -> Result<ResponseBody, ClientError> {
        let mut builder = (Request::builder().uri(path).header(ACCEPT, accept))
            .header(PROTOCOL_VERSION_HEADER, LATEST_PROTOCOL_VERSION);
        if body.is_some() {
            builder = builder.method(Method::POST).header(CONTENT_TYPE, BINARY_CONTENT_TYPE);
        }
        let request = builder.body(Full::new(body.unwrap_or_default()));
        let request = request.map_err(|error| self.to_transport_error(&error))?;
        let response = self.pool.send_request(request, self.usage).await;
        let (head, body) = response.map_err(|error| self.to_transport_error(&*error))?.into_parts();
        let tag = head.headers.get(COMMITTEE_TAG_HEADER).and_then(|tag| tag.to_str().ok());
        if let Some(tag) = tag.and_then(|tag| tag.parse().ok()) {
            self.tags.record_tag(self.validator, tag);
        }
        if let Some(reason) = head.headers.get(STALE_HEADER).filter(|_| self.refuses_stale_answers)
        {
            let message = escape_foreign_text(reason.to_str().unwrap_or("stale"));
            let code = "not_ready".into();
            return Err(ClientError::Api { validator: self.validator, status: 503, code, message });
        }
        if head.status.is_success() {
            return Ok(body);
        }
        let bytes = self.read_body(body, MAX_ERROR_BYTES, Instant::now(), |_| ()).await?;
        let ErrorBody { code, message } = serde_json::from_slice(&bytes).map_err(|_| {
            self.pool.record_proxy_error();
            self.to_invalid_response(format!("status {} without an error body", head.status))
        })?;
        if matches!(&code[..], "client_limit" | "overloaded") {
            self.pool.credentials.record_refusal(self.validator);
        }
        let [code, message] = [code, message].map(escape_foreign_text);
        let (validator, status) = (self.validator, head.status.as_u16());
        Err(ClientError::Api { validator, status, code, message })
    }

    /// Fails after `request_timeout` without a byte, and once the time since `sent_at` exceeds
    /// `request_timeout` plus the transfer time of the bytes so far. Both grow if many answers share the link.
    async fn read_body(
        &self,
        mut body: ResponseBody,
        max_bytes: usize,
        sent_at: Instant,
        record_bytes: impl Fn(usize),
    ) -> Result<Bytes, ClientError> {
        let budget = &self.downloads.responses;
        // Frames are copied, because a short one would keep a whole read buffer allocated.
        let (mut bytes, mut reservation) = (Vec::new(), budget.create_reservation(self.validator));
        let (mut factor, mut received_at) = (1, Instant::now());
        loop {
            factor = self.downloads.get_sharing_factor().max(factor);
            let allowed = (self.request_timeout + compute_transfer_time(bytes.len())) * factor;
            let max_gap = (self.request_timeout * factor).saturating_sub(received_at.elapsed());
            let timeout = allowed.saturating_sub(sent_at.elapsed()).min(max_gap);
            let frame = reservation.run_until_evicted(await_answer(timeout, body.frame())).await;
            let frame = frame.ok_or_else(|| self.to_eviction_error(budget))?;
            if frame.is_none() && self.downloads.get_sharing_factor() > factor {
                continue;
            }
            received_at = Instant::now();
            let Some(frame) = frame.ok_or_else(|| self.to_timeout_error())? else {
                return Ok(bytes.into());
            };
            let frame = frame.map_err(|error| self.to_transport_error(&error))?;
            let Ok(data) = frame.into_data() else { continue };
            // A flood of empty frames never lets the wait above expire.
            if data.is_empty() && timeout.is_zero() && !body.is_end_stream() {
                return Err(self.to_timeout_error());
            }
            let length = bytes.len() + data.len();
            if length > max_bytes {
                let message = format!("the response has more than {max_bytes} bytes");
                return Err(self.to_transport_error(&std::io::Error::other(message)));
            }
            if length > bytes.capacity() {
                bytes.reserve_exact((2 * bytes.len()).clamp(length, max_bytes) - bytes.len());
                if bytes.capacity() > MAX_UNCHARGED_BYTES {
                    reservation.set_size(bytes.capacity());
                }
            }
            bytes.extend_from_slice(&data);
            record_bytes(data.len());
        }
    }

    /// Fails `future` after `request_timeout`, plus the time that it waits inside the client.
    pub async fn apply_timeout<T>(
        &self,
        future: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        await_answer(self.request_timeout, future).await.ok_or_else(|| self.to_timeout_error())?
    }

    /// Sends a GET request.
    pub async fn fetch_bytes(
        &self,
        path: &str,
        accept: &'static str,
    ) -> Result<Bytes, ClientError> {
        let sent_at = Instant::now();
        let body = self.apply_timeout(self.open_response(path, accept, None)).await?;
        let record_bytes = |byte_count| self.downloads.record_bytes(self.validator, byte_count);
        let _answer = self.downloads.open_answer(self.validator);
        let max_bytes = get_max_response_bytes(path, accept == BINARY_CONTENT_TYPE);
        self.read_body(body, max_bytes, sent_at, record_bytes).await
    }

    /// Ignores the fields that a later release has added.
    pub async fn fetch_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        serde_json::from_slice(&self.fetch_bytes(path, "application/json").await?)
            .map_err(|error| self.to_invalid_response(error))
    }

    /// For frequent or large answers. It ignores the bytes that a later release has appended.
    pub async fn fetch_binary<T: BorshDeserialize>(&self, path: &str) -> Result<T, ClientError> {
        self.decode_binary(&self.fetch_bytes(path, BINARY_CONTENT_TYPE).await?)
    }

    fn decode_binary<T: BorshDeserialize>(&self, bytes: &[u8]) -> Result<T, ClientError> {
        T::deserialize(&mut &bytes[..])
            .map_err(|error| self.to_invalid_response(DecodeError::from(error)))
    }

    async fn post_bytes(
        &self,
        path: &str,
        body: Bytes,
        max_response_bytes: usize,
    ) -> Result<Bytes, ClientError> {
        let sent_at = Instant::now();
        let body =
            self.apply_timeout(self.open_response(path, BINARY_CONTENT_TYPE, Some(body))).await?;
        self.read_body(body, max_response_bytes, sent_at, |_| ()).await
    }

    pub async fn post_binary<T: BorshDeserialize>(
        &self,
        path: &str,
        body: Bytes,
        max_response_bytes: usize,
    ) -> Result<T, ClientError> {
        self.decode_binary(&self.post_bytes(path, body, max_response_bytes).await?)
    }

    pub async fn post_submissions(
        &self,
        body: Bytes,
        options: SubmitOptions,
        max_response_bytes: usize,
    ) -> Result<CertifiedResponse, ClientError> {
        let path = match (options.certified, options.is_delayed) {
            (false, _) => "/v1/submissions",
            (true, false) => "/v1/submissions?certified=true",
            (true, true) => "/v1/submissions?certified=true&is_delayed=true",
        };
        let factor = if options.certified { SESSION_TIMEOUT_FACTOR } else { 1 };
        let endpoint = Self { request_timeout: self.request_timeout * factor, ..self.clone() };
        let bytes = endpoint.post_bytes(path, body, max_response_bytes).await?;
        CertifiedResponse::decode_answer(&bytes).map_err(|error| self.to_invalid_response(error))
    }

    /// The binary encoding has a fifth of the size of the JSON.
    pub async fn fetch_consensus_status(&self) -> Result<ConsensusStatus, ClientError> {
        Ok(self.fetch_binary::<NodeStatus>("/v1/status").await?.consensus)
    }

    pub async fn fetch_load_table(&self) -> Result<LoadTable, ClientError> {
        let mut table: LoadTable = self.fetch_binary("/v1/load").await?;
        table.queue_delays.truncate(MAX_VALIDATORS);
        table.queue_delays.shrink_to_fit();
        Ok(table)
    }

    pub fn to_timeout_error(&self) -> ClientError {
        let (subject, timeout) = ("response", self.request_timeout);
        self.to_transport_error(&ClientError::Timeout { subject, timeout })
    }

    pub fn to_eviction_error(&self, budget: &ByteBudget) -> ClientError {
        let max_bytes = budget.max_bytes;
        self.to_invalid_response(format!(
            "unfinished answers exceed {max_bytes} bytes, and it holds the most"
        ))
    }

    pub fn to_invalid_response(&self, cause: impl Display) -> ClientError {
        ClientError::InvalidResponse {
            validator: self.validator,
            message: escape_foreign_text(cause),
        }
    }

    pub fn to_transport_error(&self, error: &(dyn Error + 'static)) -> ClientError {
        let causes = std::iter::successors(Some(error), |&error| error.source());
        let message = causes.map(ToString::to_string).collect::<Vec<_>>().join(": ");
        let message = escape_foreign_text(message);
        ClientError::Transport { validator: self.validator, url: self.pool.get_api_url(), message }
    }
}
