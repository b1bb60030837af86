//! Requests to one provider, whose URL and answers are foreign input.
//!
//! No redirect is followed, every answer has a limit, and a published URL reaches only public
//! addresses unless the network itself is private.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use http_body_util::BodyExt;
use hyper::StatusCode;
use parking_lot::Mutex;
use proofledger_types::api::ErrorBody;
use proofledger_types::compact::MAX_RUN_EXTENTS;
use proofledger_types::{ProviderId, SignedRetrievalRequest, retrieval_codes};
use tokio::time::{Instant, timeout_at};

use crate::connection::{ProviderConnection, ProviderTarget};
use crate::{Client, escape_foreign_text};

const MAX_ERROR_BYTES: usize = 4096;
/// Runs grow while they take less than this part of the timeout, and shrink above the second one.
const GROWTH_DIVISOR: u32 = 32;
const SHRINK_DIVISOR: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FailureKind {
    /// No connection came about.
    Unreachable,
    /// The server's TLS certificate is not accepted, which no retry changes.
    Untrusted,
    /// The provider serves other requests first.
    Busy,
    Expired,
    /// The provider cannot prove the run's first extent.
    Withheld,
    Other,
}

pub(super) struct Failure {
    pub kind: FailureKind,
    /// Safe for a terminal.
    pub message: String,
}

impl Failure {
    pub fn new(kind: FailureKind, message: impl std::fmt::Display) -> Self {
        Self { kind, message: escape_foreign_text(message) }
    }
}

pub(super) struct ProviderSource {
    pub provider: ProviderId,
    pub url: Option<String>,
    target: Option<ProviderTarget>,
    idle_connections: Mutex<Vec<ProviderConnection>>,
    /// The length of the next runs. It keeps requests far below the timeout on any link.
    max_run_extents: AtomicU64,
    pub delivered_at: Mutex<Option<Instant>>,
    /// The verified bytes of all files.
    pub delivered_bytes: AtomicU64,
    /// Until when files fail without an attempt, and why.
    outage: Mutex<Option<(Instant, String)>>,
}

impl ProviderSource {
    pub fn new(
        client: &Client,
        provider: ProviderId,
        url: Option<String>,
        must_be_public: bool,
    ) -> Self {
        let settings = &client.shared.connection_settings;
        Self {
            provider,
            target: url.as_ref().map(|url| ProviderTarget::new(settings, url, must_be_public)),
            url,
            idle_connections: Mutex::default(),
            max_run_extents: 1.into(),
            delivered_at: Mutex::default(),
            delivered_bytes: 0.into(),
            outage: Mutex::default(),
        }
    }

    pub fn get_max_run_extents(&self) -> u64 {
        self.max_run_extents.load(Relaxed)
    }

    /// Returns why a download should not even start.
    pub async fn find_obstacle(&self, timeout: Duration) -> Option<String> {
        let Some(target) = &self.target else {
            return Some(format!("provider {} has published no URL", self.provider));
        };
        let outage = self.outage.lock().clone().filter(|(end, _)| Instant::now() < *end);
        if outage.is_some() || self.delivered_at.lock().is_some() {
            return outage.map(|(_, cause)| cause);
        }
        let cause = tokio::time::timeout(timeout, target.find_defect()).await.ok()??;
        Some(self.describe_failure(&escape_foreign_text(cause)))
    }

    /// Keeps each further file of a manifest from waiting for a provider that is down.
    pub fn record_outage(&self, duration: Duration, cause: String) {
        *self.outage.lock() = Some((Instant::now() + duration, cause));
    }

    pub fn describe_failure(&self, message: &str) -> String {
        let url = escape_foreign_text(self.url.as_deref().unwrap_or_default());
        format!("provider {} at {url}: {message}", self.provider)
    }

    /// Fills `body` with at most `max_bytes`. After a failure, it has the start of the run's body.
    pub async fn fetch_run(
        &self,
        signed: &SignedRetrievalRequest,
        max_bytes: usize,
        timeout: Duration,
        body: &mut Vec<u8>,
    ) -> Result<(), Failure> {
        let started_at = Instant::now();
        let result = self.exchange(signed, max_bytes, started_at + timeout, body).await;
        let (extent_count, elapsed) = (signed.request.run.extent_count, started_at.elapsed());
        if elapsed > timeout / SHRINK_DIVISOR {
            self.max_run_extents.fetch_min(extent_count.div_ceil(2), Relaxed);
        } else if elapsed < timeout / GROWTH_DIVISOR && result.is_ok() {
            self.max_run_extents.fetch_max(MAX_RUN_EXTENTS.min(2 * extent_count), Relaxed);
        }
        result
    }

    async fn exchange(
        &self,
        signed: &SignedRetrievalRequest,
        max_bytes: usize,
        deadline: Instant,
        body: &mut Vec<u8>,
    ) -> Result<(), Failure> {
        let to_failure = |error: &dyn std::fmt::Display| Failure::new(FailureKind::Other, error);
        let target = self.target.as_ref().ok_or_else(|| to_failure(&"no URL"))?;
        let idle =
            std::iter::from_fn(|| self.idle_connections.lock().pop()).find(|it| it.is_open());
        let mut connection = match idle {
            Some(connection) => connection,
            None => (timeout_at(deadline, target.connect()).await)
                .unwrap_or_else(|_| Err("no connection within the timeout".into()))
                .map_err(|error| Failure::new(classify_connect_error(&*error), error))?,
        };
        let (mut status, mut error_body) = (StatusCode::OK, Vec::new());
        let receive = async {
            let (path, authorization) = (signed.request.format_path(), signed.format_header());
            let response = connection.send_request(target, &path, &authorization).await;
            let mut response = response.map_err(|error| to_failure(&error))?;
            status = response.status();
            let (buffer, max_bytes) = match status {
                StatusCode::OK => (body, max_bytes),
                _ => (&mut error_body, MAX_ERROR_BYTES),
            };
            while let Some(frame) = response.frame().await {
                let data =
                    frame.map_err(|error| to_failure(&error))?.into_data().unwrap_or_default();
                if buffer.len() + data.len() > max_bytes {
                    return Err(to_failure(&format!("its answer exceeds {max_bytes} bytes")));
                }
                buffer.extend_from_slice(&data);
            }
            Ok(())
        };
        let result = timeout_at(deadline, receive).await;
        let result = result.unwrap_or_else(|_| Err(to_failure(&"no answer within the timeout")));
        if result.is_ok() {
            self.idle_connections.lock().push(connection);
        }
        if status == StatusCode::OK { result } else { Err(parse_refusal(status, &error_body)) }
    }
}

fn classify_connect_error(error: &(dyn std::error::Error + 'static)) -> FailureKind {
    let cause = error.downcast_ref().and_then(std::io::Error::get_ref);
    match cause.and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => FailureKind::Untrusted,
        _ => FailureKind::Unreachable,
    }
}

fn parse_refusal(status: StatusCode, body: &[u8]) -> Failure {
    let Ok(ErrorBody { code, message }) = serde_json::from_slice(body) else {
        return Failure::new(FailureKind::Other, format!("it answered {status}"));
    };
    let kind = match code.as_str() {
        retrieval_codes::BUSY => FailureKind::Busy,
        retrieval_codes::EXPIRED => FailureKind::Expired,
        retrieval_codes::UNREADABLE => FailureKind::Withheld,
        _ => FailureKind::Other,
    };
    Failure::new(kind, format!("it answered {} with {message:?}", status.as_u16()))
}
