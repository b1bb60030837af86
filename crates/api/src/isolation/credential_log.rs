//! Tells the first use of a credential from its replays.
//!
//! A credential can be read on the way, but its reader can only show it after its owner, and cannot
//! sign a later one. So an account belongs to whoever first showed its latest credential.

use std::collections::HashMap;

use proofledger_types::api::{Account, CREDENTIAL_LIFETIME, Credential};

use super::client::ClientId;
use super::usage::ConnectionId;

/// Who may use the credentials of an account.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CredentialScope {
    Address(ClientId),
    Connection(ConnectionId),
    Nobody,
}

impl CredentialScope {
    /// Returns whether it includes the connection `id`, which comes from `address`.
    pub fn contains(self, id: ConnectionId, address: ClientId) -> bool {
        self == Self::Connection(id) || self == Self::Address(address)
    }
}

/// Returns whether `credential` is no later than one of `recorded_time`. If no clock could accept both,
/// the recorded one dates from a step of this validator's clock, and must not lock its account out.
fn is_outdated(credential: &Credential, recorded_time: u64) -> bool {
    let lead_seconds = recorded_time.checked_sub(credential.unix_time_seconds);
    lead_seconds.is_some_and(|seconds| seconds <= 2 * CREDENTIAL_LIFETIME.as_secs())
}

/// Has at most two entries per registered account, because only valid credentials are recorded.
#[derive(Default)]
pub struct CredentialLog {
    /// The time of each account's latest credential, and the scope of its first use.
    latest: HashMap<Account, (u64, CredentialScope)>,
    latest_handshake_times: HashMap<Account, u64>,
}

impl CredentialLog {
    /// Returns the scope of the account, unless `credential` is later than all that were recorded.
    pub fn find_scope(&self, credential: &Credential) -> Option<CredentialScope> {
        let &(time, scope) = self.latest.get(&credential.account)?;
        is_outdated(credential, time).then_some(scope)
    }

    /// Records a valid `credential`. Returns whether it is the latest, and so has set `scope`.
    pub fn record_credential(&mut self, credential: &Credential, scope: CredentialScope) -> bool {
        let is_latest = self.find_scope(credential).is_none();
        if is_latest {
            self.latest.insert(credential.account, (credential.unix_time_seconds, scope));
        }
        is_latest
    }

    /// The holder of a replaced key may have dated its credentials ahead of the owner's.
    pub fn remove_account(&mut self, account: Account) {
        self.latest.remove(&account);
        self.latest_handshake_times.remove(&account);
    }

    /// Records a valid handshake `credential`. Returns whether it is later than all earlier ones.
    pub fn record_handshake(&mut self, credential: &Credential) -> bool {
        let time = self.latest_handshake_times.entry(credential.account).or_default();
        let is_latest = !is_outdated(credential, *time);
        if is_latest {
            *time = credential.unix_time_seconds;
        }
        is_latest
    }
}

#[test]
fn credential_from_a_clock_step_outdates_no_later_one() {
    use proofledger_types::{ProviderId, Signature};

    let (mut log, account) = (CredentialLog::default(), Account::Provider(ProviderId(0)));
    let is_latest = [90_000, 90_000, 89_000, 3600, 3600, 3601].map(|unix_time_seconds| {
        log.record_handshake(&Credential {
            account,
            unix_time_seconds,
            signature: Signature([0; 64]),
        })
    });
    assert_eq!(is_latest, [true, false, false, true, false, true]);
}
