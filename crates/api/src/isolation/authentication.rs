//! Assigns a connection to the providers or customers whose credentials it shows.

use std::time::{Instant, SystemTime};

use axum::http::HeaderMap;
use proofledger_types::Domain;
use proofledger_types::api::{
    Account, CONNECTION_SCOPE, CREDENTIAL_HEADER, CREDENTIAL_SCOPE_HEADER, Credential,
    MAX_CREDENTIALS_PER_REQUEST,
};

use super::Connection;
use super::client::ClientId;
use super::handshakes::HandshakeRefusal;
use crate::ApiContext;

#[derive(Default)]
pub struct Authenticator {
    /// The last valid first credential.
    accepted_header: Vec<u8>,
    /// The credentials read in the current poll of the connection's task. Further ones are ignored,
    /// because header compression lets one read repeat a credential thousands of times.
    check_count: usize,
    /// The credentials of the last poll that wait for a turn, each with whether it was the first of
    /// its request. A handshake may run without a turn, so it checks only one.
    deferred: Vec<(Box<[u8]>, bool)>,
    /// The last request has restricted its credentials to this connection.
    is_exclusive: bool,
}

impl Authenticator {
    pub fn start_poll(&mut self, context: &ApiContext, connection: &Connection) {
        self.check_count = 0;
        for (header, is_first) in std::mem::take(&mut self.deferred) {
            self.check_credential(context, connection, &header, is_first);
        }
    }

    /// The first credential names the client, and the others add their accounts' shares to it. A
    /// credential that is replayed or does not verify is ignored. It is no error, because the cause may be this
    /// validator's clock or an outdated ledger.
    pub fn read_credentials(
        &mut self,
        context: &ApiContext,
        connection: &Connection,
        headers: &HeaderMap,
    ) {
        self.is_exclusive =
            headers.get(CREDENTIAL_SCOPE_HEADER).is_some_and(|scope| scope == CONNECTION_SCOPE);
        for (index, header) in headers.get_all(CREDENTIAL_HEADER).iter().enumerate() {
            if self.accepted_header == header.as_bytes() && connection.is_authenticated() {
                continue;
            }
            if self.check_count == MAX_CREDENTIALS_PER_REQUEST {
                return;
            }
            self.check_count += 1;
            match self.check_count > 1 && connection.get_handshake_client().is_some() {
                true => self.deferred.push((header.as_bytes().into(), index == 0)),
                false => self.check_credential(context, connection, header.as_bytes(), index == 0),
            }
        }
    }

    fn check_credential(
        &mut self,
        context: &ApiContext,
        connection: &Connection,
        header: &[u8],
        is_first: bool,
    ) {
        let Some(credential) = Credential::from_header(header) else { return };
        let account = credential.account;
        let pool_index = ClientId::Account(account).get_pool_index();
        if !is_first && connection.get_client().id.get_pool_index() != pool_index {
            return;
        }
        let is_verified = match connection.is_in_scope(&credential) {
            Some(false) => return,
            Some(true) => !is_first && connection.has_account(account),
            None => false,
        };
        let Some(weight) = find_weight(context, Domain::Credential, &credential, is_verified)
        else {
            return;
        };
        connection.claim_account(&credential, self.is_exclusive, is_first);
        if is_first {
            connection.set_account(account, weight);
            self.accepted_header = header.to_vec();
        } else {
            connection.add_account(account, weight);
        }
    }
}

/// Queues a handshake for its key exchange, under the first handshake credential among the
/// `protocol_names` of its `ClientHello`.
pub fn queue_handshake<'a>(
    context: &ApiContext,
    connection: &Connection,
    mut protocol_names: impl Iterator<Item = &'a [u8]>,
) -> Result<(), HandshakeRefusal> {
    let (credential, now) =
        (protocol_names.find_map(Credential::from_protocol_name), Instant::now());
    if let Some(credential) = &credential {
        // The signature check would be half of the cost of a refusal.
        connection.check_handshake_room(credential.account, now)?;
    }
    let credential = credential.filter(|credential| {
        find_weight(context, Domain::HandshakeCredential, credential, false).is_some()
    });
    connection.end_client_hello(credential, now)
}

/// Returns the weight of the account, if `is_verified` or if `credential` is valid.
fn find_weight(
    context: &ApiContext,
    domain: Domain,
    credential: &Credential,
    is_verified: bool,
) -> Option<u32> {
    let (public_key, weight) = match credential.account {
        Account::Provider(provider) => {
            let account = context.ledger.read().get_provider(provider)?;
            (account.public_key, account.owed_count)
        }
        Account::Customer(customer) => {
            (context.ledger.read().get_customer(customer)?.public_key, 1)
        }
    };
    (is_verified
        || credential.is_valid(
            domain,
            &context.chain,
            context.get_own_id(),
            public_key,
            SystemTime::now(),
        ))
    .then_some(weight)
}
