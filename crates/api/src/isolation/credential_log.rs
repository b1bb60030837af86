//! Tells the first use of a credential from its replays.
//!
//! A credential can be read on the way, but its reader can only show it after its owner, and cannot
//! sign a later one. So an account belongs to whoever first showed its latest credential.

use std::collections::HashMap;

use proofledger_types::api::{Account, Credential};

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
        (credential.unix_time_seconds <= time).then_some(scope)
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
        let is_latest = credential.unix_time_seconds > *time;
        *time = credential.unix_time_seconds.max(*time);
        is_latest
    }
}
