//! Signs the credentials that each request shows.
//!
//! Every request names one account. A gateway adds the credentials of its other accounts in turn,
//! and a validator gives it the sum of their shares. Each costs a signature check, so they come
//! slowly until a validator refuses a request. A heartbeat shows those that its validator asks for.
//!
//! A validator honors a credential only on the connection that shows it first, so each connection
//! gets later ones.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use hyper::header::HeaderValue;
use indexmap::IndexMap;
use parking_lot::Mutex;
use proofledger_types::api::{
    Account, CREDENTIAL_LIFETIME, Credential, MAX_CREDENTIALS_PER_REQUEST,
};
use proofledger_types::{Chain, ProviderId, SigningKey, ValidatorId};

use crate::network_time::NetworkTime;

/// A credential can be dated this far ahead, so that it is later than one of the same second.
const MAX_LEAD: Duration = Duration::from_secs(2);
/// Without refusals, one of this many requests shows a further credential.
const REQUESTS_PER_FURTHER_CREDENTIAL: usize = 32;

/// The time of the last credential of one kind.
#[derive(Default)]
struct CredentialTime(Option<SystemTime>);

impl CredentialTime {
    /// Returns the time of the next credential. A validator compares whole seconds.
    fn advance(&mut self, now: SystemTime) -> SystemTime {
        let later = self.0.map_or(now, |time| time + Duration::from_secs(1));
        *self.0.insert(later.clamp(now, now + MAX_LEAD))
    }

    fn is_recent(&self, now: SystemTime) -> bool {
        self.0.is_some_and(|time| {
            (now - CREDENTIAL_LIFETIME / 4..=now + MAX_LEAD * 8).contains(&time)
        })
    }
}

#[derive(Default)]
struct ValidatorState {
    first_header: Option<HeaderValue>,
    first_time: CredentialTime,
    handshake_time: CredentialTime,
    request_count: usize,
    /// The index of the next one among the further accounts.
    further_index: usize,
    /// The further credentials to show at the highest rate.
    urgent_count: usize,
    /// The indexes of the further accounts whose credentials the validator has asked for.
    requested_indexes: Vec<usize>,
    /// The accounts whose current key the validator has refused, so that it is shown the other one.
    switched_accounts: HashSet<Account>,
}

/// The current key of an account, and the other one of a rotation.
struct AccountKeys {
    current: SigningKey,
    other: Option<SigningKey>,
}

impl AccountKeys {
    fn select_key(&self, is_switched: bool) -> &SigningKey {
        self.other.as_ref().filter(|_| is_switched).unwrap_or(&self.current)
    }
}

#[derive(Default)]
struct State {
    /// The providers, or the customers if there is no provider. A connection is in only one pool.
    keys: IndexMap<Account, AccountKeys>,
    validators: HashMap<ValidatorId, ValidatorState>,
}

pub(crate) struct Credentials {
    pub chain: Arc<Chain>,
    network_time: Arc<NetworkTime>,
    state: Mutex<State>,
}

impl Credentials {
    pub fn new(chain: Arc<Chain>, network_time: Arc<NetworkTime>) -> Self {
        Self { chain, network_time, state: Mutex::default() }
    }

    pub fn count_accounts(&self) -> usize {
        self.state.lock().keys.len()
    }

    pub fn has_provider(&self) -> bool {
        matches!(self.state.lock().keys.first(), Some((Account::Provider(_), _)))
    }

    /// Records that the client acts for `account`, whose current key is `key`.
    pub fn add_account(&self, account: Account, key: &SigningKey) {
        let mut state = self.state.lock();
        match (state.keys.first(), account) {
            (Some((Account::Provider(_), _)), Account::Customer(_)) => return,
            (Some((Account::Customer(_), _)), Account::Provider(_)) => *state = State::default(),
            _ => {}
        }
        let create_keys = || AccountKeys { current: key.clone(), other: None };
        if state.keys.get(&account).is_none_or(|it| it.current.public_key() != key.public_key())
            && let (index, Some(previous)) = state.keys.insert_full(account, create_keys())
        {
            state.keys[index].other = Some(previous.current);
            // Validators revoke the credentials of a replaced key.
            for validator in state.validators.values_mut() {
                validator.switched_accounts.remove(&account);
                match index {
                    0 => validator.first_header = None,
                    _ => validator.further_index = index - 1,
                }
            }
        }
    }

    /// Records that a rotation can make `key` the current key of `account`.
    pub fn add_next_key(&self, account: Account, key: &SigningKey) {
        let mut state = self.state.lock();
        let keys = state.keys.get_mut(&account);
        if let Some(keys) = keys.filter(|keys| keys.current.public_key() != key.public_key()) {
            keys.other = Some(key.clone());
        }
    }

    /// Records that `validator` has refused a request because of the client's share.
    pub fn record_refusal(&self, validator: ValidatorId) {
        let State { keys, validators } = &mut *self.state.lock();
        let state = validators.entry(validator).or_default();
        state.urgent_count = keys.len().saturating_sub(1);
        // Another connection may have shown a later credential.
        if state
            .first_time
            .0
            .is_some_and(|time| time + MAX_LEAD < self.network_time.get_credential_time())
        {
            state.first_header = None;
        }
    }

    /// Makes the next request to `validator` show new credentials of the first of `providers`, and
    /// returns those. The ones among `refused` get their other key, at this validator alone.
    pub fn request_credentials(
        &self,
        validator: ValidatorId,
        providers: &[ProviderId],
        refused: &[Account],
    ) -> Vec<Account> {
        let State { keys, validators } = &mut *self.state.lock();
        let state = validators.entry(validator).or_default();
        let indexes = providers.iter().filter_map(|&id| keys.get_index_of(&Account::Provider(id)));
        state.requested_indexes = indexes.collect();
        let first_index = state.requested_indexes.contains(&0).then_some(0);
        state.first_header.take_if(|_| first_index.is_some());
        state.requested_indexes.retain(|&index| index > 0);
        state.requested_indexes.truncate(MAX_CREDENTIALS_PER_REQUEST - 1);
        let indexes = first_index.iter().chain(&state.requested_indexes);
        let accounts = Vec::from_iter(indexes.filter_map(|&index| Some(*keys.get_index(index)?.0)));
        for account in accounts.iter().filter(|account| refused.contains(account)) {
            if !state.switched_accounts.remove(account) {
                state.switched_accounts.insert(*account);
            }
        }
        accounts
    }

    /// Records a new connection to `validator`, and returns its handshake credential.
    pub fn start_connection(&self, validator: ValidatorId) -> Option<Vec<u8>> {
        let State { keys, validators } = &mut *self.state.lock();
        let ((&account, key), state) = (keys.first()?, validators.entry(validator).or_default());
        (state.first_header, state.further_index) = (None, 0);
        let key = key.select_key(state.switched_accounts.contains(&account));
        let now = state.handshake_time.advance(self.network_time.get_credential_time());
        Some(
            Credential::sign_for_handshake(&self.chain, validator, account, key, now)
                .to_protocol_name(),
        )
    }

    /// Returns the credential headers of the next request to `validator`.
    pub fn build_headers(&self, validator: ValidatorId) -> Vec<HeaderValue> {
        let State { keys, validators } = &mut *self.state.lock();
        let Some(further_key_count) = keys.len().checked_sub(1) else { return Vec::new() };
        let (state, now) =
            (validators.entry(validator).or_default(), self.network_time.get_credential_time());
        let sign_header = |index: usize, time| -> HeaderValue {
            let (&account, key) = keys.get_index(index).expect("the index is below the length");
            let key = key.select_key(state.switched_accounts.contains(&account));
            let credential = Credential::sign(&self.chain, validator, account, key, time);
            credential.to_header().try_into().expect("hexadecimal is a valid header")
        };
        state.first_header.take_if(|_| !state.first_time.is_recent(now));
        let first_header =
            state.first_header.get_or_insert_with(|| sign_header(0, state.first_time.advance(now)));
        let mut headers = vec![first_header.clone()];

        if !state.requested_indexes.is_empty() {
            headers.extend(state.requested_indexes.drain(..).map(|index| sign_header(index, now)));
            return headers;
        }
        state.request_count += 1;
        let urgent_count = state.urgent_count.min(MAX_CREDENTIALS_PER_REQUEST - 1);
        state.urgent_count -= urgent_count;
        let is_due = state.request_count.is_multiple_of(REQUESTS_PER_FURTHER_CREDENTIAL);
        for _ in 0..urgent_count.max(is_due.into()).min(further_key_count) {
            state.further_index = state.further_index % further_key_count + 1;
            headers.push(sign_header(state.further_index, now));
        }
        headers
    }
}

#[cfg(test)]
mod tests {
    use proofledger_types::testnet::TestnetSeed;
    use proofledger_types::{CustomerId, Parameters, Stake};

    use super::*;

    fn create_credentials() -> (Credentials, SigningKey, ValidatorId) {
        let seed = TestnetSeed(1);
        let registry = seed.build_registry(1, 1, []);
        let genesis = seed.build_genesis(Parameters::default(), &[Stake(1)], &registry);
        let credentials = Credentials::new(Chain::new(genesis).unwrap().into(), Arc::default());
        (credentials, seed.derive_market_seed().to_signing_key(), ValidatorId(0))
    }

    #[test]
    fn each_connection_gets_later_credentials_with_the_time_of_the_network() {
        let (credentials, key, validator) = create_credentials();
        credentials.add_account(Account::Provider(ProviderId(0)), &key);
        let get_request_time = || {
            let header = credentials.build_headers(validator).remove(0);
            Credential::from_header(header.as_bytes()).unwrap().unix_time_seconds
        };
        let [first, second] = [(); 2].map(|()| {
            let name = credentials.start_connection(validator).unwrap();
            (Credential::from_protocol_name(&name).unwrap().unix_time_seconds, get_request_time())
        });
        assert!(first.0 < second.0 && first.1 < second.1, "{first:?}, {second:?}");
        assert_eq!(get_request_time(), second.1);

        let network_seconds = second.1 - 7200;
        credentials.network_time.record_commit_time(network_seconds * 1000);
        assert!(get_request_time().abs_diff(network_seconds) < CREDENTIAL_LIFETIME.as_secs());
    }

    #[test]
    fn a_gateway_shows_its_providers_slowly_and_all_after_a_refusal() {
        let (credentials, key, validator) = create_credentials();
        let providers: Vec<_> = (0..31).map(|index| Account::Provider(ProviderId(index))).collect();
        let customer = Account::Customer(CustomerId(0));
        for &account in [&[customer], &providers[..], &[customer]].concat().iter() {
            credentials.add_account(account, &key);
        }
        let list_further_accounts = |request_count: usize| -> Vec<Account> {
            let requests = (0..request_count).map(|_| credentials.build_headers(validator));
            let accounts = requests.flat_map(|headers| {
                let mut accounts = (headers.into_iter())
                    .map(|header| Credential::from_header(header.as_bytes()).unwrap().account);
                assert_eq!(accounts.next(), Some(providers[0]));
                accounts
            });
            accounts.collect()
        };
        assert_eq!(list_further_accounts(64), providers[1..3]);
        credentials.record_refusal(validator);
        assert_eq!(list_further_accounts(2), [&providers[3..], &providers[1..3]].concat());
        assert_eq!(list_further_accounts(29), []);
    }
}
