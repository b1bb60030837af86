//! Signs the credentials that each request shows.
//!
//! Every request names one account. A gateway adds the credentials of its other accounts in turn,
//! and a validator gives it the sum of their shares. Each costs a signature check, so they come
//! slowly until a validator refuses a request.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use hyper::header::HeaderValue;
use indexmap::IndexMap;
use parking_lot::Mutex;
use proofledger_types::api::{
    Account, CREDENTIAL_LIFETIME, Credential, MAX_CREDENTIALS_PER_REQUEST,
};
use proofledger_types::{Chain, SigningKey, ValidatorIndex};

/// Without refusals, one of this many requests shows a further credential.
const REQUESTS_PER_FURTHER_CREDENTIAL: usize = 32;

#[derive(Default)]
struct ValidatorState {
    first_header: Option<(Instant, HeaderValue)>,
    request_count: usize,
    further_count: usize,
    /// The further credentials to show at the highest rate.
    urgent_count: usize,
}

#[derive(Default)]
struct State {
    /// The providers, or the customers if there is no provider. A connection is in only one pool.
    keys: IndexMap<Account, SigningKey>,
    validators: HashMap<ValidatorIndex, ValidatorState>,
}

pub(crate) struct Credentials {
    chain: Arc<Chain>,
    state: Mutex<State>,
}

impl Credentials {
    pub fn new(chain: Arc<Chain>) -> Self {
        Self { chain, state: Mutex::default() }
    }

    /// Records that the client acts for `account`.
    pub fn add_account(&self, account: Account, key: &SigningKey) {
        let mut state = self.state.lock();
        match (state.keys.first(), account) {
            (Some((Account::Provider(_), _)), Account::Customer(_)) => return,
            (Some((Account::Customer(_), _)), Account::Provider(_)) => *state = State::default(),
            _ => {}
        }
        state.keys.entry(account).or_insert_with(|| key.clone());
    }

    /// Records that `validator` has refused a request because of the client's share.
    pub fn record_refusal(&self, validator: ValidatorIndex) {
        let State { keys, validators } = &mut *self.state.lock();
        validators.entry(validator).or_default().urgent_count = keys.len().saturating_sub(1);
    }

    /// Returns the handshake credential of a new connection to `validator`.
    pub fn build_protocol_name(&self, validator: ValidatorIndex) -> Option<Vec<u8>> {
        let (state, now) = (self.state.lock(), SystemTime::now());
        let (&account, key) = state.keys.first()?;
        let id = self.chain.latest_epoch().get_member(validator).id;
        Some(Credential::sign_for_handshake(&self.chain, id, account, key, now).to_protocol_name())
    }

    /// Returns the credential headers of the next request to `validator`.
    pub fn build_headers(&self, validator: ValidatorIndex) -> Vec<HeaderValue> {
        let State { keys, validators } = &mut *self.state.lock();
        let Some(further_key_count) = keys.len().checked_sub(1) else { return Vec::new() };
        let sign_header = |index: usize| -> HeaderValue {
            let (&account, key) = keys.get_index(index).expect("the index is below the length");
            let id = self.chain.latest_epoch().get_member(validator).id;
            let credential = Credential::sign(&self.chain, id, account, key, SystemTime::now());
            credential.to_header().try_into().expect("hexadecimal is a valid header")
        };
        let state = validators.entry(validator).or_default();
        state.first_header.take_if(|(signed_at, _)| signed_at.elapsed() >= CREDENTIAL_LIFETIME / 4);
        let (_, first_header) =
            state.first_header.get_or_insert_with(|| (Instant::now(), sign_header(0)));
        let mut headers = vec![first_header.clone()];

        state.request_count += 1;
        let urgent_count = state.urgent_count.min(MAX_CREDENTIALS_PER_REQUEST - 1);
        state.urgent_count -= urgent_count;
        let is_due = state.request_count.is_multiple_of(REQUESTS_PER_FURTHER_CREDENTIAL);
        for _ in 0..urgent_count.max(is_due.into()).min(further_key_count) {
            headers.push(sign_header(1 + state.further_count % further_key_count));
            state.further_count += 1;
        }
        headers
    }
}

#[cfg(test)]
mod tests {
    use proofledger_types::testnet::TestnetSeed;
    use proofledger_types::{CustomerId, Parameters, ProviderId, Stake};

    use super::*;

    #[test]
    fn a_gateway_shows_its_providers_slowly_and_all_after_a_refusal() {
        let (seed, validator) = (TestnetSeed(1), ValidatorIndex(0));
        let registry = seed.build_registry(1, 1, []);
        let genesis = seed.build_genesis(Parameters::default(), &[Stake(1)], &registry);
        let credentials = Credentials::new(Chain::new(genesis).unwrap().into());
        let key = seed.derive_market_seed().to_signing_key();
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
