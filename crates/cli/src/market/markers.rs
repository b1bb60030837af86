//! A *marker* is a deposit of 0 whose reference states a fact, so that a command with another journal
//! can look that fact up. It is signed only after the operations that make the fact true, so a
//! recovery that discards any of those discards it too.

use anyhow::Result;
use borsh::BorshSerialize;
use proofledger_types::api::{DepositQuery, DepositState};
use proofledger_types::{Amount, Digest, MarketOperation, ProviderId};

use super::journal::PlannedOperation;
use super::payments::fetch_states;
use super::request::Request;
use crate::connection::Connection;

pub fn build_marker(tag: &'static str, fact: &impl BorshSerialize) -> DepositQuery {
    DepositQuery {
        reference: Digest::hash_value(tag, fact),
        provider: ProviderId(0),
        amount: Amount(0),
    }
}

/// Returns the operations for those of `markers` that the ledger lacks.
pub async fn plan_markers(
    connection: &Connection,
    markers: &[DepositQuery],
) -> Result<Vec<PlannedOperation>> {
    let states = fetch_states(connection, markers).await?;
    let missing = markers.iter().zip(states).filter(|&(_, state)| state == DepositState::Unused);
    let plan_marker = |(&DepositQuery { reference, provider, amount }, _)| {
        PlannedOperation::new(MarketOperation::Deposit { provider, amount, reference })
    };
    Ok(missing.map(plan_marker).collect())
}

/// Returns the marker that says that every row of `request` has had a slot, if that is an `assign` whose
/// repetition must create none.
pub fn build_completion_marker(request: &Request) -> Option<DepositQuery> {
    let name = &request.source.idempotency_key;
    let is_assignment =
        matches!(request.rows.first()?.operation, MarketOperation::AssignSlot { .. });
    (request.source.has_orders || is_assignment && name.is_some()).then(|| {
        build_marker("proofledger/v6/completed-assignment", &(name, request.source.keys_digest))
    })
}
