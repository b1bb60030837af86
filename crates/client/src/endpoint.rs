//! The HTTP/2 connection to one validator.

use std::error::Error;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::header::{ACCEPT, CONTENT_TYPE};
use hyper::{Method, Request};
use hyper_util::client::legacy::Client as HttpClient;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use proofledger_types::api::{
    BINARY_CONTENT_TYPE, CREDENTIAL_HEADER, CertifiedResponse, ErrorBody, LoadTable, STALE_HEADER,
    SubmitOptions,
};
use proofledger_types::{DecodeError, MAX_VALIDATORS, ValidatorIndex};
use serde::de::DeserializeOwned;

use crate::connector::{ConnectionSettings, Connector};
use crate::credentials::Credentials;
use crate::{ClientError, escape_foreign_text};

/// Extends `request_timeout` for the evidence of sessions, which fail over by their own timers. Ending
/// a request that waits at an overloaded validator would only add its retry to the load.
const SESSION_TIMEOUT_FACTOR: u32 = 6;
/// The longest list of open challenges in a certified status fits.
const MAX_RESPONSE_BYTES: usize = 16 << 20;
const MAX_ERROR_BYTES: usize = 8 << 10;
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;

#[derive(Clone)]
pub(crate) struct Endpoint {
    pub validator: ValidatorIndex,
    base_url: String,
    request_timeout: Duration,
    refuses_stale_answers: bool,
    credentials: Arc<Credentials>,
    /// Holds one connection, which it opens on demand.
    http: HttpClient<Connector, Full<Bytes>>,
}

impl Endpoint {
    pub fn new(
        validator: ValidatorIndex,
        api_url: &str,
        settings: ConnectionSettings,
        credentials: Arc<Credentials>,
        request_timeout: Duration,
    ) -> Self {
        let http = HttpClient::builder(TokioExecutor::new())
            .timer(TokioTimer::new())
            .http2_only(true)
            .http2_initial_stream_window_size(STREAM_WINDOW_BYTES)
            .http2_initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .http2_keep_alive_interval(request_timeout)
            .http2_keep_alive_timeout(request_timeout)
            .build(Connector { settings, credentials: credentials.clone(), validator });
        Self {
            validator,
            base_url: api_url.trim_end_matches('/').into(),
            request_timeout,
            refuses_stale_answers: false,
            credentials,
            http,
        }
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
    ) -> Result<Incoming, ClientError> {
        let mut builder =
            Request::builder().uri(format!("{}{path}", self.base_url)).header(ACCEPT, accept);
        for credential in self.credentials.build_headers(self.validator) {
            builder = builder.header(CREDENTIAL_HEADER, credential);
        }
        if body.is_some() {
            builder = builder.method(Method::POST).header(CONTENT_TYPE, BINARY_CONTENT_TYPE);
        }
        let request = builder.body(Full::new(body.unwrap_or_default()));
        let request = request.map_err(|error| self.to_transport_error(&error))?;
        let response = self.http.request(request).await;
        let (head, body) = response.map_err(|error| self.to_transport_error(&error))?.into_parts();
        if let Some(reason) = head.headers.get(STALE_HEADER).filter(|_| self.refuses_stale_answers)
        {
            let message = escape_foreign_text(reason.to_str().unwrap_or("stale"));
            let code = "not_ready".into();
            return Err(ClientError::Api { validator: self.validator, status: 503, code, message });
        }
        if head.status.is_success() {
            return Ok(body);
        }
        let bytes = self.read_body(body, MAX_ERROR_BYTES).await?;
        let ErrorBody { code, message } = serde_json::from_slice(&bytes).map_err(|_| {
            self.to_invalid_response(format!("status {} without an error body", head.status))
        })?;
        if matches!(&code[..], "client_limit" | "overloaded") {
            self.credentials.record_refusal(self.validator);
        }
        let [code, message] = [code, message].map(escape_foreign_text);
        let (validator, status) = (self.validator, head.status.as_u16());
        Err(ClientError::Api { validator, status, code, message })
    }

    async fn read_body(&self, body: Incoming, limit: usize) -> Result<Bytes, ClientError> {
        let collected = Limited::new(body, limit).collect().await;
        Ok(collected.map_err(|error| self.to_transport_error(&*error))?.to_bytes())
    }

    /// Fails `future` after `request_timeout`.
    pub async fn apply_timeout<T>(
        &self,
        future: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let (subject, timeout) = ("response", self.request_timeout);
        let result = tokio::time::timeout(timeout, future).await;
        result.map_err(|_| self.to_transport_error(&ClientError::Timeout { subject, timeout }))?
    }

    pub async fn fetch_bytes(
        &self,
        path: &str,
        accept: &'static str,
        body: Option<Bytes>,
    ) -> Result<Bytes, ClientError> {
        self.apply_timeout(async {
            let response = self.open_response(path, accept, body).await?;
            self.read_body(response, MAX_RESPONSE_BYTES).await
        })
        .await
    }

    /// Ignores the fields that a later release has added.
    pub async fn fetch_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        serde_json::from_slice(&self.fetch_bytes(path, "application/json", None).await?)
            .map_err(|error| self.to_invalid_response(error))
    }

    /// For frequent or large answers. It ignores the bytes that a later release has appended.
    pub async fn fetch_binary<T: BorshDeserialize>(
        &self,
        path: &str,
        body: Option<Bytes>,
    ) -> Result<T, ClientError> {
        let bytes = self.fetch_bytes(path, BINARY_CONTENT_TYPE, body).await?;
        T::deserialize(&mut &bytes[..])
            .map_err(|error| self.to_invalid_response(DecodeError::from(error)))
    }

    pub async fn post_submissions(
        &self,
        body: Bytes,
        options: SubmitOptions,
    ) -> Result<CertifiedResponse, ClientError> {
        let path = match (options.certified, options.is_delayed) {
            (false, _) => "/v1/submissions",
            (true, false) => "/v1/submissions?certified=true",
            (true, true) => "/v1/submissions?certified=true&is_delayed=true",
        };
        let factor = if options.certified { SESSION_TIMEOUT_FACTOR } else { 1 };
        let endpoint = Self { request_timeout: self.request_timeout * factor, ..self.clone() };
        let bytes = endpoint.fetch_bytes(path, BINARY_CONTENT_TYPE, Some(body)).await?;
        CertifiedResponse::decode_answer(&bytes).map_err(|error| self.to_invalid_response(error))
    }

    pub async fn fetch_load_table(&self) -> Result<LoadTable, ClientError> {
        let mut table: LoadTable = self.fetch_binary("/v1/load", None).await?;
        table.queue_delays.truncate(MAX_VALIDATORS);
        table.queue_delays.shrink_to_fit();
        Ok(table)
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
        ClientError::Transport { validator: self.validator, url: self.base_url.clone(), message }
    }
}
