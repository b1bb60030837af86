//! Signs the credential that each request shows.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use hyper::header::HeaderValue;
use parking_lot::Mutex;
use proofledger_types::api::{Account, CREDENTIAL_LIFETIME, Credential};
use proofledger_types::{Chain, SigningKey, ValidatorIndex};

enum Signer {
    Unknown,
    One {
        account: Account,
        key: Box<SigningKey>,
        headers: HashMap<ValidatorIndex, (Instant, HeaderValue)>,
    },
    /// The share of one account would be too small, so the client keeps that of its address.
    Several,
}

pub(crate) struct Credentials {
    chain: Arc<Chain>,
    signer: Mutex<Signer>,
}

impl Credentials {
    pub fn new(chain: Arc<Chain>) -> Self {
        Self { chain, signer: Signer::Unknown.into() }
    }

    /// Records that the client acts for `account`.
    pub fn add_account(&self, account: Account, key: &SigningKey) {
        let mut signer = self.signer.lock();
        *signer = match *signer {
            Signer::Unknown => {
                Signer::One { account, key: key.clone().into(), headers: HashMap::new() }
            }
            Signer::One { account: known, .. } if known == account => return,
            _ => Signer::Several,
        };
    }

    pub fn get_header(&self, validator: ValidatorIndex) -> Option<HeaderValue> {
        let Signer::One { account, key, headers } = &mut *self.signer.lock() else { return None };
        let is_fresh =
            |(signed_at, _): &(Instant, _)| signed_at.elapsed() < CREDENTIAL_LIFETIME / 4;
        if !headers.get(&validator).is_some_and(is_fresh) {
            let id = self.chain.latest_epoch().get_member(validator).id;
            let credential = Credential::sign(&self.chain, id, *account, key, SystemTime::now());
            headers.insert(validator, (Instant::now(), credential.to_header().try_into().ok()?));
        }
        Some(headers[&validator].1.clone())
    }
}
