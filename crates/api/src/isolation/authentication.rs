//! Assigns a connection to the provider or customer whose credential it shows.

use std::time::SystemTime;

use axum::http::HeaderMap;
use proofledger_types::api::{Account, CREDENTIAL_HEADER, Credential};

use crate::ApiContext;
use crate::server::ConnectionContext;

/// A credential that does not verify leaves the connection as it is. It is no error, because the
/// cause may be this validator's clock or an outdated ledger.
pub fn authenticate_connection(
    context: &ApiContext,
    connection: &ConnectionContext,
    headers: &HeaderMap,
) -> Option<()> {
    let header = headers.get(CREDENTIAL_HEADER)?.as_bytes();
    let mut accepted = connection.credential.lock();
    if *accepted == header {
        return Some(());
    }
    let credential = Credential::from_header(header)?;
    let (public_key, weight) = match credential.account {
        Account::Provider(provider) => {
            let account = context.ledger.read().get_provider(provider)?;
            (account.public_key, account.owed_count)
        }
        Account::Customer(customer) => (context.ledger.read().get_customer_key(customer)?, 1),
    };
    let validator = context.chain.latest_epoch().get_member(context.validator).id;
    credential.is_valid(&context.chain, validator, public_key, SystemTime::now()).then(|| {
        connection.resources.set_account(credential.account, weight);
        *accepted = header.to_vec();
    })
}
