//! The identifiers that the journal's commands have created.
//!
//! `recover` can discard a provider, customer or slot that the market's records still name. If its
//! identifier went to another one, a later deposit, move or release would reach that one instead.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use anyhow::{Result, bail};
use proofledger_types::{Digest, MarketOperation};
use serde::{Deserialize, Serialize};

use super::journal::{PlannedOperation, extend_hash_chain};
use super::request::Request;

/// The oldest batches beyond this count are forgotten.
const MAX_BATCH_COUNT: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
enum IdentifierKind {
    #[display("provider")]
    Provider,
    #[display("customer")]
    Customer,
    #[display("slot")]
    Slot,
}

fn get_created_identifier(planned: &PlannedOperation) -> Option<(IdentifierKind, u32)> {
    use MarketOperation::*;
    match planned.operation {
        RegisterProvider { provider, .. } => Some((IdentifierKind::Provider, provider.0)),
        RegisterCustomer { customer, .. } => Some((IdentifierKind::Customer, customer.0)),
        AssignSlot { slot, .. } => Some((IdentifierKind::Slot, slot.0)),
        _ => None,
    }
}

fn hash_operations<'a>(operations: impl Iterator<Item = &'a PlannedOperation>) -> Digest {
    let hash_operation = |planned: &PlannedOperation| {
        Digest::hash_value("proofledger/v5/creation", &planned.operation)
    };
    operations.map(hash_operation).fold(Digest::default(), extend_hash_chain)
}

/// The consecutive identifiers that one batch has created.
#[derive(Serialize, Deserialize)]
struct CreatedRange {
    kind: IdentifierKind,
    identifiers: Range<u32>,
    /// The hash chain over their operations.
    digest: Digest,
}

#[derive(Default, Serialize, Deserialize)]
pub struct CreatedIdentifiers(VecDeque<CreatedRange>);

impl CreatedIdentifiers {
    /// Records the creations among the `applied` operations of a batch, which has only one kind of them.
    pub fn record_batch<'a>(
        &mut self,
        applied: impl Iterator<Item = &'a PlannedOperation> + Clone,
    ) {
        let creations = applied.filter(|planned| get_created_identifier(planned).is_some());
        let mut identifiers = creations.clone().filter_map(get_created_identifier);
        let Some((kind, first)) = identifiers.next() else { return };
        let end = identifiers.last().map_or(first, |(_, last)| last) + 1;
        // The ledger has no gaps, so whatever precedes `end` exists again.
        self.0.retain(|range| {
            range.kind != kind || !(first + 1..=end).contains(&range.identifiers.end)
        });
        self.0.drain(..(self.0.len() + 1).saturating_sub(MAX_BATCH_COUNT));
        let digest = hash_operations(creations);
        self.0.push_back(CreatedRange { kind, identifiers: first..end, digest });
    }

    /// Fails if `plan` chooses a recorded identifier for a row that states none, unless it repeats the
    /// whole batch that has created that identifier.
    pub fn check_plan(&self, request: &Request, plan: &[PlannedOperation]) -> Result<()> {
        let Some((kind, first)) = plan.iter().find_map(get_created_identifier) else {
            return Ok(());
        };
        let mut lost =
            self.0.iter().filter(|it| it.kind == kind && it.identifiers.end > first).peekable();
        if lost.peek().is_none() {
            return Ok(());
        }
        let creations = plan.iter().filter_map(|it| Some((get_created_identifier(it)?.1, it)));
        let creations = HashMap::<_, _>::from_iter(creations);
        for CreatedRange { identifiers, digest, .. } in lost {
            let planned = identifiers.clone().filter_map(|id| Some((id, *creations.get(&id)?)));
            let is_chosen = |(_, planned): &(u32, &PlannedOperation)| {
                let row = &request.rows[planned.row_index];
                !row.has_identifier || row.operation != planned.operation
            };
            if let Some((identifier, chosen)) = planned.clone().find(is_chosen)
                && hash_operations(planned.map(|(_, planned)| planned)) != *digest
            {
                bail!(
                    "{}{kind} {identifier} was given to another {kind}, which the chain no longer \
                     contains, as after `recover`. Repeat the lost commands first, in their order, or \
                     state each identifier in the column `{kind}` of a file for --from-csv",
                    request.format_position(&request.rows[chosen.row_index])
                );
            }
        }
        Ok(())
    }
}
