//! Refuses a wrong key before anything is signed with it.
//!
//! No validator's answer to a signature by a wrong key is final, because a rotation can make that key
//! current. A submission that was never sent cannot take effect.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use proofledger_types::api::{AuthorityStatus, CustomerAccount, ProviderAccount, Rejection};
use proofledger_types::{Account, KeyIndex, KeyOwner, PublicKey, Roster, SigningKey};
use tokio::sync::OnceCell;

use crate::endpoint::Endpoint;
use crate::local_delay::await_answer;
use crate::{Client, ClientError};

/// The running checks, and those that have found no fault. It has one entry per key that the program uses.
pub(crate) type KeyChecks = Mutex<HashMap<(KeyOwner, PublicKey), Arc<OnceCell<KeyCheck>>>>;

/// `None` if too few validators have answered in time.
type KeyCheck = Option<Result<(), Rejection>>;

async fn fetch_current_key(
    endpoint: &Endpoint,
    owner: KeyOwner,
) -> Result<(PublicKey, KeyIndex), ClientError> {
    let listed = match owner {
        KeyOwner::Market => {
            let mut status: AuthorityStatus = endpoint.fetch_json("/v1/authority").await?;
            let key = status.market_keys.pop();
            key.ok_or_else(|| endpoint.to_invalid_response("market_keys is empty"))?
        }
        KeyOwner::Account(Account::Provider(provider)) => {
            let path = format!("/v1/providers/{provider}");
            endpoint.fetch_json::<ProviderAccount>(&path).await?.get_current_key()
        }
        KeyOwner::Account(Account::Customer(customer)) => {
            let path = format!("/v1/customers/{customer}");
            let account: CustomerAccount = endpoint.fetch_json(&path).await?;
            return Ok((account.public_key, account.key_index));
        }
    };
    Ok((listed.public_key, listed.key_index))
}

impl Client {
    /// Fails if a quorum reports another current key of `owner`. A key that passes is not checked again.
    pub(crate) async fn check_key(
        &self,
        owner: KeyOwner,
        key: &SigningKey,
    ) -> Result<(), ClientError> {
        let (checks, entry) = (&self.shared.key_checks, (owner, key.public_key()));
        let check = checks.lock().entry(entry).or_default().clone();
        let result = *check.get_or_init(|| self.compare_key(owner, entry.1)).await;
        if result != Some(Ok(())) {
            checks.lock().remove(&entry);
        }
        // Without an answer, the validators judge the submission.
        result.unwrap_or(Ok(())).map_err(ClientError::Rejected)
    }

    /// Only a difference needs the quorum.
    async fn compare_key(&self, owner: KeyOwner, public_key: PublicKey) -> KeyCheck {
        let timeout = 4 * self.shared.view.load().get_hedge_delay();
        let fetch = |endpoint| fetch_current_key(endpoint, owner);
        let (claimed_key, _) = await_answer(timeout, self.fetch_from_any(fetch)).await?.ok()?;
        if claimed_key == public_key {
            return Some(Ok(()));
        }
        let agreed = self.fetch_agreed(Roster::is_quorum, fetch);
        let (current_key, key_index) = await_answer(timeout, agreed).await?.ok()?;
        let reason =
            if key_index == 0 { Rejection::InvalidSignature } else { Rejection::UnauthorizedKey };
        Some(if current_key == public_key { Ok(()) } else { Err(reason) })
    }
}
