//! The confirming provider session. `policy::Session` decides, and the submodules do its I/O.

mod challenge_feed;
mod driver;
mod fetch;
mod heartbeats;
mod keys;
mod load_queue;
mod offers;
mod scheduled;
mod status_queue;
mod timers;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use proofledger_types::api::Account;
use proofledger_types::{
    CertifiedSubmission, Evidence, Period, ProviderId, SigningKey, SlotId, Statement, ValidatorId,
};
use tokio::time::{sleep, timeout};

pub(crate) use self::driver::Driver;
pub(crate) use self::fetch::ChunkCache;
pub(crate) use self::heartbeats::Heartbeats;
pub(crate) use self::offers::MAX_ACCEPTANCE_THREADS;
pub use self::scheduled::{EvidenceRequest, EvidenceScheduler};
pub(crate) use self::timers::SessionTimers;
use crate::client::Shared;
use crate::policy::Session;
use crate::{Client, PendingOffer, SessionEvent, SessionProgress};

/// Why there is no evidence for an obligation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    /// The session abandons the obligation without an event, unless it has already sent evidence.
    #[error("the provider declined the obligation")]
    Declined,
    /// The session reports the message and retries until the deadline.
    #[error("{0}")]
    Failed(String),
}

/// Calls the evidence source, and turns its panic into a failure. The panic hook prints the message.
fn catch_panic<T>(call: impl FnOnce() -> Result<T, EvidenceError>) -> Result<T, EvidenceError> {
    let result = catch_unwind(AssertUnwindSafe(call));
    result.unwrap_or_else(|_| Err(EvidenceError::Failed("the evidence source panicked".into())))
}

/// Builds proofs and responses.
pub trait EvidenceSource: Send + Sync {
    /// It can be called again for the same obligation. `statement` may come from an invented challenge, but
    /// `slot` and `statement.content` are authentic.
    fn build_evidence(
        &self,
        provider: ProviderId,
        slot: SlotId,
        statement: &Statement,
    ) -> Result<Evidence, EvidenceError>;

    /// Builds the evidence that accepts an offer of `slot`, which the provider then owes. After an
    /// error the offer stays pending, and the session asks again within a poll interval.
    fn build_acceptance(
        &self,
        provider: ProviderId,
        slot: SlotId,
        statement: &Statement,
    ) -> Result<Evidence, EvidenceError> {
        self.build_evidence(provider, slot, statement)
    }

    /// Returns whether `build_evidence` must run on the blocking thread pool.
    fn is_blocking(&self) -> bool {
        true
    }

    /// Returns the scheduler that replaces `build_evidence`. Implement [`EvidenceScheduler`]
    /// instead of this method.
    fn as_scheduler(&self) -> Option<&dyn EvidenceScheduler> {
        None
    }
}

/// The evidence of the `token` scheme.
#[derive(Clone, Copy, Debug)]
pub struct TokenEvidence;

impl EvidenceSource for TokenEvidence {
    fn build_evidence(
        &self,
        _: ProviderId,
        _: SlotId,
        statement: &Statement,
    ) -> Result<Evidence, EvidenceError> {
        Ok(Evidence::Token(statement.compute_token()))
    }

    fn is_blocking(&self) -> bool {
        false
    }
}

/// Receives the events of sessions.
pub trait SessionObserver: Send + Sync {
    /// Called on runtime threads, possibly concurrently. It may call the session but not block.
    fn handle_event(&self, provider: ProviderId, event: SessionEvent);

    /// Receives a verified certified receipt, before the confirmations of the obligations that
    /// it covers. The conditions of `handle_event` apply.
    fn handle_certified_receipt(&self, _provider: ProviderId, _certified: &CertifiedSubmission) {}
}

impl<F: Fn(ProviderId, SessionEvent) + Send + Sync> SessionObserver for F {
    fn handle_event(&self, provider: ProviderId, event: SessionEvent) {
        self(provider, event);
    }
}

#[derive(Clone)]
pub struct SessionConfig {
    pub provider: ProviderId,
    /// The provider's current key.
    pub key: SigningKey,
    /// The key of a coming rotation. The session switches to it when the ledger does.
    pub next_key: Option<SigningKey>,
    pub evidence: Arc<dyn EvidenceSource>,
    pub observer: Arc<dyn SessionObserver>,
    /// The validator that is used while it works. `None` is the client's first choice, or else a
    /// draw among the validators with the lowest pings.
    pub first_choice: Option<ValidatorId>,
    /// The most proofs under one signature, from 1 to 4,096. Submissions are also split at 32 KiB.
    pub proofs_per_submission: usize,
    /// Prove every owed slot in every period.
    pub prove_automatically: bool,
    /// Send the automatic proofs at the provider's own offset, at most a twelfth into a period. They are
    /// built when it opens in any case.
    pub spread_proofs: bool,
}

impl SessionConfig {
    pub fn new(
        provider: ProviderId,
        key: SigningKey,
        evidence: Arc<dyn EvidenceSource>,
        observer: Arc<dyn SessionObserver>,
    ) -> Self {
        Self {
            provider,
            key,
            next_key: None,
            evidence,
            observer,
            first_choice: None,
            proofs_per_submission: 256,
            prove_automatically: true,
            spread_proofs: true,
        }
    }
}

/// Proves, answers challenges and accepts offers for one provider, until its last clone is dropped.
#[derive(Clone)]
#[must_use = "a session stops when it is dropped"]
pub struct ProviderSession(Arc<Driver>);

impl Client {
    /// Starts a session. It needs no task of its own, so one client can run 400,000.
    ///
    /// # Panics
    /// If `config.first_choice` is not in genesis.
    pub fn start_session(&self, config: SessionConfig) -> ProviderSession {
        self.shared.add_account(Account::Provider(config.provider), &config.key);
        if !self.shared.view.load().clock.is_synced() {
            self.shared.request_sync();
        }
        let mut client = self.with_limited_failover();
        if let Some(validator) = config.first_choice.or(self.first_choice) {
            client = client.with_first_choice(validator);
        }
        client.salt = rand::random();
        let driver = Driver::new(client, config);
        driver.update_session(|_, _| ());
        ProviderSession(driver)
    }
}

impl ProviderSession {
    /// Starts the proofs for `slots`, as soon as `period` is open. Each one that is not declined
    /// ends with `Confirmed`, `TooLate` or `Rejected`.
    pub fn submit_proofs(&self, period: Period, slots: &[SlotId]) {
        self.0.update_session(|session, context| {
            session.handle_proof_request(context, period, slots)
        });
    }

    /// Prepares a planned stop. It sends the proofs that the session has deferred, and waits for their
    /// confirmation for at most `retry_timeout`. Then it tells the validators that the end of its
    /// heartbeats is no outage. Returns whether no deferred proof is left unconfirmed.
    ///
    /// The session goes on proving and answering until it is dropped.
    pub async fn close(&self) -> bool {
        let Shared { config, timing, .. } = &*self.0.client.shared;
        self.0.update_session(|session, _| session.set_spreading(false));
        let wait_for_proofs = async {
            while self.0.read_session(|session, _| session.has_deferred_proofs()) {
                sleep(timing.round_interval).await;
            }
        };
        let is_confirmed = timeout(config.retry_timeout, wait_for_proofs).await.is_ok();
        self.0.stop_heartbeats().await;
        is_confirmed
    }

    /// Returns the certified offers to the provider, each with the reason why it is not owed yet.
    pub fn list_offers(&self) -> Vec<PendingOffer> {
        self.0.list_offers()
    }

    /// Returns the validator that the session asks first.
    pub fn get_validator(&self) -> ValidatorId {
        self.0.read_session(|session, context| session.route().get_preferred(context.view))
    }

    /// Returns `None` until the first status is verified.
    pub fn get_progress(&self) -> Option<SessionProgress> {
        self.0.read_session(Session::get_progress)
    }
}

/// What the sessions of a client share per validator.
#[derive(Default)]
pub(crate) struct SessionLinks {
    status_queue: status_queue::StatusQueue,
    load_queue: load_queue::LoadQueue,
    challenge_feed: challenge_feed::ChallengeFeed,
}
