//! The events alone must give the reference ledger's owners and market operations.

use std::collections::BTreeMap;

use proofledger_types::*;

use super::ReferenceLedger;
use crate::violation::Checked;

/// What a reader of the events knows.
#[derive(Clone)]
pub struct EventLog {
    event_count: u64,
    operation_count: usize,
    owners: BTreeMap<SlotId, ProviderId>,
}

impl EventLog {
    pub fn new(registry: &Registry) -> Self {
        let owners = (0..).map(SlotId).zip(registry.slots.iter().map(|record| record.provider));
        Self { event_count: 0, operation_count: 0, owners: owners.collect() }
    }
}

impl ReferenceLedger {
    /// Call it after the reference ledger has reached the checkpoint of `record`.
    pub(super) fn check_events(&mut self, record: &CheckpointRecord) -> Checked {
        let (log, index) = (&mut self.event_log, record.checkpoint.index);
        for event in &record.events {
            ensure!(
                Verdict,
                event.sequence == log.event_count,
                "{event:?} follows {} events",
                log.event_count
            );
            log.event_count += 1;
            match &event.body {
                EventBody::SlotChanged(change) => {
                    let previous = log.owners.remove(&change.slot);
                    log.owners.extend(change.provider.map(|provider| (change.slot, provider)));
                    let is_change = previous == change.previous_provider
                        && (previous != change.provider
                            || change.previous_customer != change.customer)
                        && change.customer == self.slots[change.slot.to_usize()].customer;
                    ensure!(
                        Verdict,
                        is_change && event.period == self.period,
                        "{event:?} follows the owner {previous:?}"
                    );
                }
                EventBody::Operation(logged) => {
                    let SignedOperation::Market { operation, .. } = &logged.signed else {
                        continue;
                    };
                    let expected = self.used_operations.get(&logged.sequence);
                    ensure!(
                        Verdict,
                        expected == Some(operation),
                        "{event:?} must have {expected:?}"
                    );
                    log.operation_count += 1;
                }
                EventBody::Withdrawal { .. } => {}
            }
        }
        let actual = (self.event_log.owners.clone(), self.event_log.operation_count);
        let expected = (self.iter_owed_slots().collect(), self.used_operations.len());
        ensure!(
            Verdict,
            actual == expected,
            "the events up to checkpoint {index} give the owners and the operation count {actual:?}, \
             expected {expected:?}"
        );
        Ok(())
    }
}
