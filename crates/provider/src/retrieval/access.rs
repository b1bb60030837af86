//! Decides whether a signed request may be served.
//!
//! The checks that need no validator come first. A stranger can then cause lookups only of an owed slot
//! and of that slot's customer, which are cached and count toward the server's rate.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use proofledger_client::{Client, ClientError};
use proofledger_types::compact::{MAX_RUN_EXTENTS, count_extents};
use proofledger_types::{
    Account, CustomerId, OwedSlot, ProofScheme, ProviderId, PublicKey, Requester, RetrievalRequest,
    Round, SignedRetrievalRequest, SlotId,
};
use tokio::sync::{OnceCell, watch};
use tokio::time::{Instant, sleep, timeout};

use super::handler::Refusal;
use super::replays::{Freshness, ReplayFilter};
use crate::observer::OpenPeriod;

/// A rotated key, or a former customer, keeps its access for at most this long, plus the 2 s in which
/// a validator that is cut off does not yet mark its answers as stale.
const CACHE_LIFETIME: Duration = Duration::from_secs(3);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Shares each lookup among the requests of one [`CACHE_LIFETIME`].
struct LookupCache<K, V>(Mutex<(Instant, Lookups<K, V>)>);

type Lookups<K, V> = HashMap<K, Arc<OnceCell<V>>>;

impl<K: Hash + Eq, V: Copy> LookupCache<K, V> {
    fn new() -> Self {
        Self(Mutex::new((Instant::now(), HashMap::new())))
    }

    async fn get_or_fetch(
        &self,
        key: K,
        wait_for_uplink: impl Future<Output = ()>,
        fetch: impl Future<Output = Result<V, ClientError>>,
    ) -> Result<V, Refusal> {
        let cell = {
            let mut state = self.0.lock();
            if state.0.elapsed() > CACHE_LIFETIME {
                *state = (Instant::now(), HashMap::new());
            }
            state.1.entry(key).or_default().clone()
        };
        let lookup = cell.get_or_try_init(|| async {
            wait_for_uplink.await;
            fetch.await
        });
        limit_lookup(lookup).await.copied()
    }
}

async fn limit_lookup<T>(
    lookup: impl Future<Output = Result<T, ClientError>>,
) -> Result<T, Refusal> {
    match timeout(LOOKUP_TIMEOUT, lookup).await {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(error)) if error.is_not_found() => Err(Refusal::Forbidden("the account is unknown")),
        _ => Err(Refusal::Busy("the provider has no answer from the validators")),
    }
}

pub(super) struct AccessControl {
    client: Client,
    provider: ProviderId,
    periods: watch::Receiver<Option<OpenPeriod>>,
    generation: Mutex<Arc<GenerationState>>,
    customers: LookupCache<SlotId, Option<CustomerId>>,
    keys: LookupCache<Account, PublicKey>,
}

/// What depends on rounds, which a recovery can set back.
#[derive(Default)]
struct GenerationState {
    generation: u32,
    /// A request that was signed by this round may have been served before this state existed.
    start_round: OnceLock<Round>,
    replays: Mutex<ReplayFilter>,
}

impl AccessControl {
    pub fn new(
        client: &Client,
        provider: ProviderId,
        periods: watch::Receiver<Option<OpenPeriod>>,
    ) -> Self {
        Self {
            client: client.clone(),
            provider,
            periods,
            generation: Mutex::default(),
            customers: LookupCache::new(),
            keys: LookupCache::new(),
        }
    }

    /// Returns the state of the current generation, with its `start_round` and a recent round.
    async fn load_state(&self) -> Result<(Arc<GenerationState>, Round, Round), ClientError> {
        loop {
            let generation = self.client.get_generation();
            let round = self.client.get_recent_round(Round(0)).await?;
            let mut state = self.generation.lock();
            if generation == self.client.get_generation() {
                if state.generation != generation {
                    *state = Arc::new(GenerationState { generation, ..Default::default() });
                }
                return Ok((state.clone(), *state.start_round.get_or_init(|| round), round));
            }
        }
    }

    pub async fn record_start_round(&self) {
        while self.load_state().await.is_err() {
            sleep(RETRY_DELAY).await;
        }
    }

    /// Returns the slot of `signed`, which is then used up. Each lookup calls `wait_for_uplink` first.
    pub async fn authorize_request<F: Future<Output = ()>>(
        &self,
        signed: &SignedRetrievalRequest,
        wait_for_uplink: impl Fn() -> F,
    ) -> Result<OwedSlot, Refusal> {
        let (Self { client, .. }, request) = (self, &signed.request);
        let RetrievalRequest { requester, slot, expiry_round, nonce, .. } = *request;
        let owed = self.find_slot(request)?;
        let (state, start_round, round) = limit_lookup(self.load_state()).await?;
        let signing_round = self.check_expiry(request, start_round, round)?;

        let customer = requester.get_customer();
        let fetch_customer = async { Ok(client.get_slot_terms(slot).await?.customer) };
        if self.customers.get_or_fetch(slot, wait_for_uplink(), fetch_customer).await?
            != Some(customer)
        {
            return Err(Refusal::Forbidden("the slot is not stored for this customer"));
        }
        let get_key = |account| {
            self.keys.get_or_fetch(account, wait_for_uplink(), client.get_account_key(account))
        };
        let (identity, signer) = (client.chain().identity(), requester.get_signer());
        if let Requester::Grantee(permission) = requester {
            if permission.slot != slot || permission.expiry_round <= round {
                return Err(Refusal::Forbidden(
                    "the permission has expired, or is for another slot",
                ));
            }
            if !permission.verify_signature(identity, get_key(Account::Customer(customer)).await?) {
                return Err(Refusal::Forbidden("the permission is not signed by the customer"));
            }
        }
        if !signed.verify_signature(identity, get_key(signer).await?) {
            return Err(Refusal::Forbidden("the request is not signed with the current key"));
        }
        // So the `start_round` of any later process covers this request.
        limit_lookup(client.get_recent_round(signing_round)).await?;
        match state.replays.lock().insert_request(round, signer, (expiry_round, nonce)) {
            Freshness::New => Ok(owed),
            Freshness::Replayed => Err(Refusal::Replayed),
            Freshness::Forgotten => Err(Refusal::Expired),
        }
    }

    fn find_slot(&self, request: &RetrievalRequest) -> Result<OwedSlot, Refusal> {
        let &RetrievalRequest { provider, slot, run, .. } = request;
        if provider != self.provider {
            return Err(Refusal::Forbidden("the request is for another provider"));
        }
        let periods = self.periods.borrow();
        let (_, owed_slots) = periods.as_ref().ok_or(Refusal::Busy("the provider is starting"))?;
        let index = owed_slots.binary_search_by_key(&slot, |owed| owed.slot);
        let owed = owed_slots
            [index.map_err(|_| Refusal::NotFound("the provider does not owe the slot"))?];
        if self.client.chain().latest_epoch().get_slot_scheme(slot) != ProofScheme::Compact {
            return Err(Refusal::NotFound("only compact slots have extents"));
        }
        if !run.is_valid(owed.content.size_bytes) {
            return Err(Refusal::InvalidRequest(format!(
                "extent_count must be a power of two of at most {MAX_RUN_EXTENTS} that divides \
                 first_extent, and may be less only at the end of the slot's {} extents",
                count_extents(owed.content.size_bytes)
            )));
        }
        Ok(owed)
    }

    /// Returns the round in which `request` counts as signed.
    fn check_expiry(
        &self,
        request: &RetrievalRequest,
        start_round: Round,
        round: Round,
    ) -> Result<Round, Refusal> {
        let parameters = self.client.chain().latest_epoch().parameters();
        let lifetime_rounds = RetrievalRequest::compute_lifetime_rounds(parameters);
        if request.expiry_round <= round
            || request.expiry_round <= start_round.saturating_add(lifetime_rounds)
        {
            return Err(Refusal::Expired);
        }
        let max_round = round.saturating_add(lifetime_rounds.saturating_mul(2));
        if request.expiry_round > max_round {
            return Err(Refusal::InvalidRequest(format!(
                "expiry_round must be at most {max_round}"
            )));
        }
        Ok(Round(request.expiry_round.0 - lifetime_rounds))
    }
}
