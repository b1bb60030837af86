//! Requests to one provider, whose URL and answers are foreign input.
//!
//! No redirect is followed, every answer has a limit, and a published URL reaches only public
//! addresses unless the network itself is private.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use http_body_util::BodyExt;
use hyper::StatusCode;
use parking_lot::Mutex;
use proofledger_types::api::ErrorBody;
use proofledger_types::compact::{EXTENT_BYTES, MAX_RUN_EXTENTS};
use proofledger_types::{ProviderId, SignedRetrievalRequest, retrieval_codes};
use tokio::time::{Instant, timeout};

use super::progress::ProgressMeter;
use crate::connection::{ProviderConnection, ProviderTarget};
use crate::{Client, escape_foreign_text};

const MAX_ERROR_BYTES: usize = 4096;
const SILENCE_MESSAGE: &str = "no answer within the timeout";
/// Runs grow while they take less than this part of the timeout, and shrink above the second one.
const GROWTH_DIVISOR: u32 = 32;
pub(super) const SHRINK_DIVISOR: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FailureKind {
    /// The server's TLS certificate is not accepted, which no retry changes.
    Untrusted,
    /// The provider, a proxy or the link serves other requests first.
    Busy,
    /// The provider has tried for long to read this file.
    Hung,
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

/// The provider has delivered only this many bytes per second, for a whole timeout.
#[derive(Clone, Copy)]
pub(super) struct Stall(f64);

pub(super) struct ProviderSource {
    pub provider: ProviderId,
    pub url: Option<String>,
    target: Option<ProviderTarget>,
    idle_connections: Mutex<Vec<ProviderConnection>>,
    /// The length of the next runs. It keeps requests far below the timeout on any link.
    max_run_extents: AtomicU64,
    timeout: Duration,
    meter: Mutex<ProgressMeter>,
    /// The message of the last failure of any file, unless an extent has arrived since.
    last_failure: Mutex<Option<String>>,
    has_delivered: AtomicBool,
    /// Each running request holds a clone.
    request_token: Arc<()>,
}

impl ProviderSource {
    pub fn new(
        client: &Client,
        provider: ProviderId,
        url: Option<String>,
        must_be_public: bool,
        timeout: Duration,
    ) -> Self {
        let settings = &client.shared.connection_settings;
        Self {
            provider,
            target: url.as_ref().map(|url| ProviderTarget::new(settings, url, must_be_public)),
            url,
            idle_connections: Mutex::default(),
            max_run_extents: 1.into(),
            timeout,
            meter: ProgressMeter::new(timeout, Instant::now()).into(),
            last_failure: Mutex::default(),
            has_delivered: false.into(),
            request_token: Arc::default(),
        }
    }

    pub fn get_max_run_extents(&self) -> u64 {
        self.max_run_extents.load(Relaxed)
    }

    /// Returns why a download should not even start.
    pub async fn find_obstacle(&self) -> Option<String> {
        let Some(target) = &self.target else {
            return Some(format!("provider {} has published no URL", self.provider));
        };
        if self.has_delivered.load(Relaxed) {
            return None;
        }
        let cause = timeout(self.timeout, target.find_defect()).await.ok()??;
        Some(self.describe_failure(&escape_foreign_text(cause)))
    }

    /// Returns the time for which this process has waited for the provider. All its timeouts use this clock.
    pub fn get_waited_duration(&self) -> Duration {
        self.meter.lock().get_waited_duration()
    }

    /// Returns the rate of one extent per timeout, below which a provider delivers nothing.
    fn get_silent_rate(&self) -> f64 {
        EXTENT_BYTES as f64 / self.timeout.as_secs_f64()
    }

    /// Fails if the provider is silent, or delivers fewer bytes per second than `min_rate`.
    pub fn check_progress(&self, min_rate: f64) -> Result<(), Stall> {
        let rate = self.meter.lock().measure_rate(Instant::now());
        rate.filter(|&rate| rate < min_rate.max(self.get_silent_rate()))
            .map_or(Ok(()), |it| Err(Stall(it)))
    }

    /// Returns the cause of `stall`, and whether the provider still delivers.
    pub fn describe_stall(&self, Stall(rate): Stall) -> (String, bool) {
        let is_slow = rate >= self.get_silent_rate();
        let message = match self.last_failure.lock().clone() {
            _ if is_slow => format!("it delivers only {rate:.0} bytes a second"),
            message => message.unwrap_or_else(|| SILENCE_MESSAGE.into()),
        };
        (self.describe_failure(&message), is_slow)
    }

    /// Runs `future` as a wait for the provider, until it ends or `check` fails.
    pub async fn wait_for<T, E>(
        &self,
        future: impl Future<Output = T>,
        get_link_share: impl Fn() -> f64,
        check: impl Fn() -> Result<(), E>,
    ) -> Result<T, E> {
        let (mut future, tick) = (std::pin::pin!(future), self.meter.lock().get_tick());
        loop {
            check()?;
            let started_at = Instant::now();
            let output = timeout(tick, &mut future).await;
            self.meter.lock().record_wait(started_at, Instant::now(), get_link_share());
            if let Ok(output) = output {
                return Ok(output);
            }
        }
    }

    /// Records the result of a request whose body had `body_bytes`. An answer that settles an extent counts
    /// as a whole one, also if that is short or refused, so lost files do not stall the intact ones.
    pub fn record_result(&self, body_bytes: usize, failure: Option<&Failure>) {
        *self.last_failure.lock() = failure.map(|failure| failure.message.clone());
        self.has_delivered.fetch_or(failure.is_none(), Relaxed);
        let useful_bytes = match failure.map(|failure| failure.kind) {
            None => EXTENT_BYTES.max(body_bytes as u64),
            Some(FailureKind::Withheld | FailureKind::Hung) => EXTENT_BYTES,
            Some(_) => 0,
        };
        self.meter.lock().correct_bytes(body_bytes as u64, useful_bytes);
    }

    pub fn describe_failure(&self, message: &str) -> String {
        let url = escape_foreign_text(self.url.as_deref().unwrap_or_default());
        format!("provider {} at {url}: {message}", self.provider)
    }

    /// Fills `body` with at most `max_bytes`. After a failure, it has the start of the run's body. The request
    /// has no limit of its own while bytes arrive, because it may share a slow link.
    pub async fn fetch_run(
        &self,
        signed: &SignedRetrievalRequest,
        max_bytes: usize,
        min_rate: f64,
        count_all_requests: impl Fn() -> usize,
        body: &mut Vec<u8>,
    ) -> Result<Result<(), Failure>, Stall> {
        let (timeout, started_at) = (self.timeout, self.get_waited_duration());
        // A connection that has worked gets half, which leaves time for a new one if a router has dropped it.
        let expires_at = Mutex::new(started_at + timeout);
        let record_bytes = |byte_count: usize| {
            self.meter.lock().record_bytes(byte_count as u64);
            *expires_at.lock() = self.get_waited_duration() + timeout / 2;
        };
        let check = || match self.check_progress(min_rate) {
            Ok(()) if self.get_waited_duration() >= *expires_at.lock() => Err(None),
            result => result.map_err(Some),
        };
        let request_token = self.request_token.clone();
        let get_link_share = || {
            let own_count = Arc::strong_count(&request_token) - 1;
            own_count as f64 / count_all_requests().max(own_count) as f64
        };
        let result = match self
            .wait_for(self.exchange(signed, max_bytes, record_bytes, body), get_link_share, check)
            .await
        {
            // The daemon waits this long only for a file that hangs.
            Ok(Err(Failure { kind: FailureKind::Busy, message }))
                if self.get_waited_duration() - started_at > timeout / SHRINK_DIVISOR =>
            {
                Err(Failure { kind: FailureKind::Hung, message })
            }
            Ok(result) => result,
            Err(Some(stall)) => return Err(stall),
            Err(None) => {
                self.idle_connections.lock().clear();
                Err(Failure::new(FailureKind::Busy, SILENCE_MESSAGE))
            }
        };
        let (extent_count, elapsed) =
            (signed.request.run.extent_count, self.get_waited_duration() - started_at);
        if elapsed > timeout / SHRINK_DIVISOR {
            self.max_run_extents.fetch_min(extent_count.div_ceil(2), Relaxed);
        } else if elapsed < timeout / GROWTH_DIVISOR && result.is_ok() {
            self.max_run_extents.fetch_max(MAX_RUN_EXTENTS.min(2 * extent_count), Relaxed);
        }
        Ok(result)
    }

    async fn exchange(
        &self,
        signed: &SignedRetrievalRequest,
        max_bytes: usize,
        record_bytes: impl Fn(usize),
        body: &mut Vec<u8>,
    ) -> Result<(), Failure> {
        let to_failure = |error: &dyn std::fmt::Display| Failure::new(FailureKind::Other, error);
        let target = self.target.as_ref().ok_or_else(|| to_failure(&"no URL"))?;
        let idle =
            std::iter::from_fn(|| self.idle_connections.lock().pop()).find(|it| it.is_open());
        let mut connection = match idle {
            Some(connection) => {
                record_bytes(0);
                connection
            }
            None => (target.connect().await)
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
                if status == StatusCode::OK {
                    record_bytes(data.len());
                }
            }
            Ok(())
        };
        let result = receive.await;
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
        _ => FailureKind::Other,
    }
}

fn parse_refusal(status: StatusCode, body: &[u8]) -> Failure {
    let Ok(ErrorBody { code, message }) = serde_json::from_slice(body) else {
        let is_busy =
            matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE);
        let kind = if is_busy { FailureKind::Busy } else { FailureKind::Other };
        return Failure::new(kind, format!("it answered {status}"));
    };
    let kind = match code.as_str() {
        retrieval_codes::BUSY => FailureKind::Busy,
        _ if status == StatusCode::TOO_MANY_REQUESTS => FailureKind::Busy,
        retrieval_codes::EXPIRED => FailureKind::Expired,
        retrieval_codes::UNREADABLE => FailureKind::Withheld,
        _ => FailureKind::Other,
    };
    Failure::new(kind, format!("it answered {} with {message:?}", status.as_u16()))
}
