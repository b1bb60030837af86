//! The event log. A checkpoint takes all new events, so a snapshot holds only their count.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    Event, EventBody, MarketOperation, OperationEvent, Rejection, SignedOperation, SlotChange,
    SlotChangeReason, SlotId,
};

use crate::Ledger;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct EventLog {
    event_count: u64,
    /// The events since the last checkpoint.
    #[borsh(skip)]
    unreported: Vec<Event>,
    /// Why slots lose their provider in the opening that is in progress, unless the market released them.
    #[borsh(skip)]
    release_reasons: BTreeMap<SlotId, SlotChangeReason>,
}

impl EventLog {
    pub fn event_count(&self) -> u64 {
        self.event_count
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.unreported)
    }
}

/// Returns the event of a market operation that has used `sequence`, and that key `key_index` signed.
pub fn describe_operation(
    (sequence, key_index): (u64, u8),
    operation: &MarketOperation,
    rejection: Option<Rejection>,
) -> EventBody {
    let signed = SignedOperation::Market { key_index, operation: operation.clone() };
    EventBody::Operation(Box::new(OperationEvent { sequence, signed, rejection }))
}

impl Ledger {
    /// Appends an event with the open period and the time of the last commit, if the version has events.
    pub(crate) fn emit_event(&mut self, body: EventBody) {
        if self.epoch.config().keeps_records {
            let commit = &self.state.commit;
            self.append_event((commit.index > 0).then_some(commit.time_ms), body);
        }
    }

    pub(crate) fn emit_operation(
        &mut self,
        sequence: u64,
        signed: SignedOperation,
        rejection: Option<Rejection>,
    ) {
        self.emit_event(EventBody::Operation(Box::new(OperationEvent {
            sequence,
            signed,
            rejection,
        })));
    }

    fn append_event(&mut self, time_ms: Option<u64>, body: EventBody) {
        let (period, log) = (self.state.open_period.period, &mut self.state.version5.events);
        log.unreported.push(Event { sequence: log.event_count, period, time_ms, body });
        log.event_count += 1;
    }

    /// States the `reason` of those `slots` that have no provider after the opening that is in
    /// progress. A later call replaces it.
    pub(crate) fn set_release_reason(
        &mut self,
        slots: impl IntoIterator<Item = SlotId>,
        reason: SlotChangeReason,
    ) {
        if self.epoch.config().keeps_records {
            let entries = slots.into_iter().map(|slot| (slot, reason));
            self.state.version5.events.release_reasons.extend(entries);
        }
    }

    /// Logs the slots that differ from the previous period, in ascending order. It ends an opening.
    pub(crate) fn emit_slot_changes(&mut self) {
        let reasons = std::mem::take(&mut self.state.version5.events.release_reasons);
        for slot in self.list_changed_slots() {
            let (provider, customer) = self.get_slot_accounts(slot);
            let (previous_provider, previous_customer) = self.get_previous_accounts(slot);
            let reason = match provider {
                _ if provider == previous_provider => SlotChangeReason::CustomerChanged,
                Some(_) => SlotChangeReason::Accepted,
                None => reasons.get(&slot).copied().unwrap_or(SlotChangeReason::Released),
            };
            self.emit_event(EventBody::SlotChanged(SlotChange {
                slot,
                provider,
                customer,
                previous_provider,
                previous_customer,
                reason,
            }));
        }
    }

    /// Starts the log of a state from before protocol version 5, with the operations that it retains
    /// and the owners that differ from the registry.
    pub(crate) fn emit_migrated_events(&mut self) {
        let market = &self.state.market;
        let operations = market.iter_recent_operations().map(|(sequence, operation, rejection)| {
            describe_operation((sequence, 0), operation, rejection)
        });
        let changes = (0..market.count_slots()).map(SlotId).filter_map(|slot| {
            let (provider, previous_provider) =
                (self.accounts.get_owner(slot), market.get_registry_owner(slot));
            (provider != previous_provider).then_some(EventBody::SlotChanged(SlotChange {
                slot,
                provider,
                customer: None,
                previous_provider,
                previous_customer: None,
                reason: SlotChangeReason::Migrated,
            }))
        });
        for body in Vec::from_iter(operations.chain(changes)) {
            self.append_event(None, body);
        }
    }
}
