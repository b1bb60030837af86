//! The connections to one validator.
//!
//! They are opened on demand and closed when idle, so a client is connected only to the validators
//! that it uses. HTTP/2 needs one connection, and HTTP/1.1 one per open request.

mod dial;
mod dial_budget;
mod established;
mod probe;
mod provider;
mod target;

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::combinators::BoxBody;
use http_body_util::{BodyExt, Full};
use hyper::{Request, Response};
use parking_lot::Mutex;
use proofledger_types::api::{CONNECTION_SCOPE, CREDENTIAL_HEADER, CREDENTIAL_SCOPE_HEADER};
use proofledger_types::{Addresses, ValidatorId};
use tokio::sync::Notify;
use tokio::time::Instant;

pub(crate) use self::dial::ConnectionSettings;
pub(crate) use self::dial_budget::DialPriority;
use self::established::{Connection, Lease, SendError};
pub use self::probe::ApiProbe;
pub(crate) use self::provider::{ProviderConnection, ProviderTarget};
use self::target::Target;
use crate::credentials::Credentials;
use crate::policy::Backoff;

/// Further requests wait until one of these is free.
const MAX_HTTP1_CONNECTIONS: usize = 64;
/// A request is given to this many connections, if each closes before it has sent the request.
const MAX_SEND_ATTEMPTS: u32 = 3;
const NOT_DIALED: &str = "not dialed yet, because more than 1/3 of stake is unreachable";

pub(crate) type ResponseBody = BoxBody<Bytes, hyper::Error>;
type ConnectionError = Arc<dyn Error + Send + Sync>;

fn create_error(message: impl Into<String>) -> ConnectionError {
    Box::<dyn Error + Send + Sync>::from(message.into()).into()
}

/// What a request means for the connection that it uses.
#[derive(Clone, Copy)]
pub(crate) struct ConnectionUse {
    /// The connection stays open for this long after the response body is dropped.
    pub idle_timeout: Duration,
    pub priority: DialPriority,
}

struct DialFailure {
    error: ConnectionError,
    retry_at: Instant,
}

struct PoolState {
    target: Arc<Target>,
    connections: Vec<Arc<Connection>>,
    is_dialing: bool,
    dial_count: u64,
    /// Present if the last dial has failed.
    failure: Option<DialFailure>,
    backoff: Backoff,
}

pub(crate) struct ConnectionPool {
    pub validator: ValidatorId,
    pub credentials: Arc<Credentials>,
    settings: ConnectionSettings,
    state: Mutex<PoolState>,
    signals: Arc<PoolSignals>,
}

/// What the connections report to their pool.
#[derive(Default)]
struct PoolSignals {
    /// Notified when a dial ends, and when an HTTP/1.1 connection becomes free.
    changed: Notify,
    received_bytes: AtomicU64,
    /// The server has broken off the last TLS handshake, as a validator does that has too many.
    is_busy: AtomicBool,
}

impl ConnectionPool {
    pub fn new(
        validator: ValidatorId,
        addresses: &Addresses,
        settings: ConnectionSettings,
        credentials: Arc<Credentials>,
    ) -> Arc<Self> {
        let state = Mutex::new(PoolState {
            target: Target::new(addresses, &settings.resolver).into(),
            connections: Vec::new(),
            is_dialing: false,
            dial_count: 0,
            failure: None,
            backoff: settings.dial_backoff,
        });
        Arc::new(Self { validator, credentials, settings, state, signals: Arc::default() })
    }

    pub fn get_api_url(&self) -> String {
        self.state.lock().target.api_url.clone()
    }

    /// Returns the `api_url`, with its restriction.
    pub fn get_addresses(&self) -> Addresses {
        let Target { api_url, must_be_public, .. } = &*self.state.lock().target;
        Addresses {
            api_url: api_url.clone(),
            must_be_public: *must_be_public,
            ..Addresses::default()
        }
    }

    /// Counts below HTTP, which delivers nothing until a frame of 16 KiB is complete.
    pub fn count_received_bytes(&self) -> u64 {
        self.signals.received_bytes.load(Relaxed)
    }

    pub fn has_connection(&self) -> bool {
        self.state.lock().connections.iter().any(|connection| connection.is_usable())
    }

    /// Returns whether the validator has refused the last TLS handshake.
    pub fn is_busy(&self) -> bool {
        self.signals.is_busy.load(Relaxed)
    }

    /// Sends later requests to the `api_url` of `addresses`. Returns whether that is a change.
    pub fn set_api_url(&self, addresses: &Addresses) -> bool {
        let (target, mut state) =
            (Target::new(addresses, &self.settings.resolver), self.state.lock());
        if state.target.has_addresses(addresses) {
            return false;
        }
        state.connections.drain(..).for_each(|connection| connection.retire());
        (state.target, state.is_dialing, state.failure) = (target.into(), false, None);
        state.backoff.reset_delay();
        self.settings.dial_budget.remove_failure(self.validator);
        self.signals.changed.notify_waiters();
        true
    }

    /// Closes every connection, which fails its open requests.
    pub fn close_connections(&self) {
        self.state.lock().connections.drain(..).for_each(|connection| connection.close());
        self.signals.changed.notify_waiters();
    }

    /// Records an error that is not the API's own, such as that of a load balancer without a backend.
    pub fn record_proxy_error(&self) {
        self.state.lock().connections.iter().for_each(|connection| connection.report_error());
    }

    /// Adds the validator's URL and the credentials to `request`, whose URI is a path.
    pub async fn send_request(
        self: &Arc<Self>,
        request: Request<Full<Bytes>>,
        usage: ConnectionUse,
    ) -> Result<Response<ResponseBody>, ConnectionError> {
        let mut attempt_count = 0;
        loop {
            let (lease, mut request) = (self.acquire_lease(usage).await?, request.clone());
            let credentials = self.credentials.build_headers(self.validator);
            // Several HTTP/1.1 connections share the credentials.
            if !credentials.is_empty() && lease.connection.is_multiplexed() {
                let scope = CONNECTION_SCOPE.try_into().expect("the scope is a valid header");
                request.headers_mut().insert(CREDENTIAL_SCOPE_HEADER, scope);
            }
            for credential in credentials {
                request.headers_mut().append(CREDENTIAL_HEADER, credential);
            }
            attempt_count += 1;
            match lease.connection.send_request(request).await {
                Ok(response) => return Ok(response.map(|body| lease.attach_to(body).boxed())),
                Err(SendError { is_unsent: true, .. }) if attempt_count < MAX_SEND_ATTEMPTS => {}
                Err(SendError { error, .. }) => return Err(error),
            }
        }
    }

    async fn acquire_lease(
        self: &Arc<Self>,
        usage: ConnectionUse,
    ) -> Result<Lease, ConnectionError> {
        let first_dial_count = self.state.lock().dial_count;
        loop {
            let changed = self.signals.changed.notified();
            if let Some(result) = self.try_acquire_lease(first_dial_count, usage) {
                return result;
            }
            changed.await;
        }
    }

    /// Returns `None` if the caller has to wait. It began after `first_dial_count` dials had ended.
    fn try_acquire_lease(
        self: &Arc<Self>,
        first_dial_count: u64,
        usage: ConnectionUse,
    ) -> Option<Result<Lease, ConnectionError>> {
        let mut state = self.state.lock();
        state.connections.retain(|connection| connection.is_usable());
        if let Some(lease) =
            state.connections.iter().find_map(|it| it.try_lease(usage.idle_timeout))
        {
            return Some(Ok(lease));
        }
        // The parts of a session retry independently, so only this backoff bounds their sum. A call
        // has one loop with a backoff of its own.
        if let Some(DialFailure { error, retry_at }) = &state.failure
            && (state.dial_count > first_dial_count
                || Instant::now() < *retry_at && self.credentials.has_provider())
        {
            return Some(Err(error.clone()));
        }
        if state.dial_count > first_dial_count + u64::from(MAX_SEND_ATTEMPTS)
            && state.connections.is_empty()
        {
            return Some(Err(create_error("the server closes each connection at once")));
        }
        if !state.is_dialing && state.connections.len() < MAX_HTTP1_CONNECTIONS {
            if let Some(DialFailure { error, .. }) = &state.failure
                && usage.priority == DialPriority::Background
                && self.is_busy()
                && !self.settings.admit_busy_dial()
            {
                return Some(Err(error.clone()));
            }
            let committee = self.credentials.chain.latest_epoch().roster();
            if self.credentials.has_provider()
                && !self.settings.dial_budget.admit_dial(committee, self.validator, usage.priority)
            {
                let last_error = state.failure.as_ref().map(|failure| failure.error.clone());
                return Some(Err(last_error.unwrap_or_else(|| create_error(NOT_DIALED))));
            }
            state.is_dialing = true;
            // It is a task, so that a cancelled request does not waste the validator's key exchange.
            tokio::spawn(self.clone().run_dial(state.target.clone(), usage.priority));
        }
        None
    }

    async fn run_dial(self: Arc<Self>, target: Arc<Target>, priority: DialPriority) {
        let get_credential = || self.credentials.start_connection(self.validator);
        let result = self.settings.dial_target(&target, get_credential, self.signals.clone()).await;
        let mut state = self.state.lock();
        if !Arc::ptr_eq(&state.target, &target) {
            return;
        }
        (state.is_dialing, state.dial_count) = (false, state.dial_count + 1);
        let committee = self.credentials.chain.latest_epoch().roster();
        self.settings.dial_budget.record_dial(committee, self.validator, priority, result.is_ok());
        match result {
            Ok(connection) => {
                state.connections.push(connection);
                state.backoff.reset_delay();
                state.failure = None;
            }
            Err(error) => {
                let retry_at = Instant::now() + state.backoff.take_delay();
                state.failure = Some(DialFailure { error, retry_at });
            }
        }
        self.signals.changed.notify_waiters();
    }
}
