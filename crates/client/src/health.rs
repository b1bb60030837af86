//! Marks validators as failing, and probes them until they work again.

use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use proofledger_types::ValidatorId;
use proofledger_types::api::NodePhase;
use tokio::time::sleep;

use crate::client::Shared;
use crate::local_delay::wait_for_local_delay;
use crate::policy::{Backoff, add_jitter};
use crate::{Client, ClientError, escape_foreign_text};

const MIN_PROBE_DELAY: Duration = Duration::from_millis(200);
/// A validator that reports `ready` but serves nothing delays its clients for one timeout in this
/// time.
const MAX_PROBE_DELAY: Duration = Duration::from_secs(60);
/// A failure within this time of a passed probe multiplies the delay of the next probe, unless the
/// validator itself says that it is not ready.
const REPEATED_FAILURE_INTERVAL: Duration = Duration::from_secs(10);
/// The poll intervals between probes of a validator that refuses handshakes, while another one works.
/// The range is wide, because one storm refuses all clients within seconds.
const BUSY_PROBE_POLLS: Range<f64> = 4.0..20.0;
/// The probes per session and poll interval, whatever the size of the committee.
const PROBES_PER_POLL: u32 = 8;

/// A validator that the client avoids.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct ValidatorFailure {
    pub validator: ValidatorId,
    /// The last error, such as a refused connection or a rejected TLS certificate.
    pub cause: String,
    /// The time since the first error.
    pub duration: Duration,
}

/// The past probes and audits of one validator.
#[derive(Debug, Default)]
pub(crate) struct CheckHistory {
    /// The time of the first error and the last error, while it is failing.
    failure: Option<(Duration, String)>,
    probe_delay: Duration,
    recovered_at: Duration,
    /// When one of its challenge identifiers was last audited. `None` until an audit succeeds.
    pub audited_at: Option<Duration>,
    /// When it last accepted a submission of a call.
    pub accepted_at: Duration,
    /// It has answered `overloaded`, and is taken to refuse challenges until this time.
    pub refusing_until: Duration,
}

impl CheckHistory {
    /// Returns false once per `interval`, so that concurrent calls do not all start an audit.
    pub fn skip_audit(&mut self, now: Duration, interval: Duration) -> bool {
        let Some(audited_at) = &mut self.audited_at else { return false };
        let is_recent = now.saturating_sub(*audited_at) < interval;
        if !is_recent {
            *audited_at = now;
        }
        is_recent
    }
}

impl Client {
    /// Returns the validators that the client avoids, in index order. It learns of a failure only by
    /// a request, and most validators of a large committee get none.
    pub fn list_failures(&self) -> Vec<ValidatorFailure> {
        let members = self.shared.view.load().committee().iter_validators();
        let failures = members.filter_map(|validator| {
            let link = self.shared.get_link(validator);
            let (failed_at, cause) = link.checks.lock().failure.clone()?;
            let duration = self.shared.get_time() - failed_at;
            Some(ValidatorFailure { validator: link.endpoint.validator, cause, duration })
        });
        failures.collect()
    }
}

impl Shared {
    pub fn record_error(self: &Arc<Self>, validator: ValidatorId, error: &ClientError) {
        match error {
            ClientError::Api { .. } if error.is_validator_failure() => {
                self.mark_not_ready(validator, error)
            }
            _ if error.is_validator_failure() => self.mark_failing(validator, error),
            _ => {}
        }
    }

    /// Like [`Self::mark_failing`], for a condition that a probe detects.
    pub fn mark_not_ready(self: &Arc<Self>, validator: ValidatorId, cause: &dyn Display) {
        self.get_link(validator).checks.lock().probe_delay = Duration::ZERO;
        self.mark_failing(validator, cause);
    }

    /// Records an answer that suggests that `validator` works. Its next probe is then due.
    pub fn record_success(&self, validator: ValidatorId) {
        if self.view.load().is_failing(validator) {
            self.get_link(validator).probe_request.notify_waiters();
        }
    }

    /// Makes `validator` the last choice of every call and session until a probe succeeds, or
    /// a common fault ends in which it was unreachable.
    pub fn mark_failing(self: &Arc<Self>, validator: ValidatorId, cause: &dyn Display) {
        let mut checks = self.get_link(validator).checks.lock();
        if checks.failure.is_none() {
            let cause = escape_foreign_text(cause);
            tracing::debug!(%validator, %cause, "avoiding validator");
            let now = self.get_time();
            let is_repeated = now < checks.recovered_at + REPEATED_FAILURE_INTERVAL;
            let delay = if is_repeated { 4 * checks.probe_delay } else { Duration::ZERO };
            checks.probe_delay = delay.clamp(MIN_PROBE_DELAY, MAX_PROBE_DELAY);
            checks.failure = Some((now, cause));
            self.update_view(|view| view.set_failing(validator, true));
            self.spawn_task(self.clone().probe_validator(validator, checks.probe_delay));
        }
    }

    /// Marks `validator`, which a later copy has overtaken. Honest validators answer at the same
    /// commit, in any order, so one that has recently accepted a submission gets time to do so again.
    pub fn mark_failing_if_silent(self: &Arc<Self>, validator: ValidatorId) {
        const CAUSE: &str = "another validator answered a later copy";
        let (shared, overtaken_at) = (self.clone(), self.get_time());
        let accepted_at = self.get_link(validator).checks.lock().accepted_at;
        if accepted_at + REPEATED_FAILURE_INTERVAL < overtaken_at {
            return self.mark_failing(validator, &CAUSE);
        }
        self.spawn_task(async move {
            sleep(shared.view.load().get_timeout(true)).await;
            wait_for_local_delay().await;
            if shared.get_link(validator).checks.lock().accepted_at == accepted_at {
                shared.mark_failing(validator, &CAUSE);
            }
        });
    }

    /// While `validator` refuses handshakes, leaves them to the clients that have no other validator.
    async fn yield_handshakes(&self, validator: ValidatorId) {
        let end = self.get_time()
            + self.timing.poll_interval.mul_f64(rand::random_range(BUSY_PROBE_POLLS));
        let has_alternative = || {
            let view = self.view.load();
            view.committee().iter_validators().any(|other| !view.is_failing(other))
        };
        while self.get_link(validator).endpoint.pool.is_busy()
            && has_alternative()
            && self.get_time() < end
        {
            sleep(self.timing.poll_interval / 16).await;
        }
    }

    async fn probe_validator(self: Arc<Self>, validator: ValidatorId, first_delay: Duration) {
        let link = self.get_link(validator);
        self.wake_subscribers(validator);
        // A probe of each validator would be one more handshake at all of them, for every client.
        let wait_for_recovery = async {
            loop {
                self.connection_settings.dial_budget.wait_for_recovery(validator).await;
                if !link.endpoint.pool.is_busy() {
                    return link.checks.lock().probe_delay = Duration::ZERO;
                }
            }
        };
        tokio::select! {
            biased;
            () = wait_for_recovery => {}
            () = self.probe_until_ready(validator, first_delay) => {}
        }
        tracing::debug!(%validator, "using validator again");
        let mut checks = link.checks.lock();
        (checks.failure, checks.recovered_at) = (None, self.get_time());
        self.update_view(|view| view.set_failing(validator, false));
    }

    async fn probe_until_ready(&self, validator: ValidatorId, first_delay: Duration) {
        let link = self.get_link(validator);
        let endpoint = link.endpoint.for_background();
        let max_delay = (self.timing.poll_interval / 2).max(MIN_PROBE_DELAY);
        let (mut delay, mut backoff) =
            (add_jitter(first_delay), Backoff::new(2 * first_delay, max_delay));
        while self.view.load().committee().contains(validator) {
            // A requested probe needs no token, because it finds the connection open.
            let request = link.probe_request.notified();
            sleep(delay.min(MIN_PROBE_DELAY)).await;
            let wait_for_token = async {
                sleep(delay.saturating_sub(MIN_PROBE_DELAY)).await;
                self.yield_handshakes(validator).await;
                let session_count = self.session_count.load(Relaxed).max(1);
                let interval = self.timing.poll_interval / PROBES_PER_POLL / session_count;
                self.probe_budget.take_token(interval).await;
            };
            tokio::select! {
                () = request => {}
                () = wait_for_token => {}
            }
            let sent_at = self.get_time();
            let cause = match endpoint.fetch_consensus_status().await {
                Ok(status) if status.phase == NodePhase::Ready => {
                    self.record_ping(validator, sent_at);
                    break;
                }
                Ok(_) => format!("validator {validator} is not ready"),
                Err(error) => error.to_string(),
            };
            if let Some(failure) = &mut link.checks.lock().failure {
                failure.1 = cause;
            }
            delay = backoff.take_delay();
        }
    }
}
