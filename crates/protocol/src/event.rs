//! The certified record of operations, of changes to slots, and of withdrawals.

use macro_rules_attribute::apply;

use crate::{
    Account, Amount, AuthorityAction, Checkpoint, CustomerId, Digest, LogEntry, MarketOperation,
    Period, ProviderAction, ProviderId, PublicKey, Rejection, SlotId,
};

/// One entry of the event log, which exists from protocol version 5.
#[apply(wire_type)]
pub struct Event {
    /// The number of earlier events.
    pub sequence: u64,
    /// The open period. What the opening of a period causes has that period.
    pub period: Period,
    /// Unix time of the commit. It is null for the events of genesis and of a migration.
    pub time_ms: Option<u64>,
    pub body: EventBody,
}

#[apply(wire_type)]
#[serde(rename_all = "snake_case")]
pub enum EventBody {
    Operation(Box<OperationEvent>),
    SlotChanged(SlotChange),
    /// The total has risen by `amount`. The collateral has paid all of that but `added_debt`.
    Withdrawal {
        provider: ProviderId,
        amount: Amount,
        withdrawn_total: Amount,
        added_debt: Amount,
    },
}

/// An operation that has used its sequence number.
#[apply(wire_type)]
pub struct OperationEvent {
    /// The sequence number of its signer.
    pub sequence: u64,
    pub signed: SignedOperation,
    /// Null if the operation was applied.
    pub rejection: Option<Rejection>,
}

/// An operation and who signed it.
#[apply(wire_type)]
#[serde(rename_all = "snake_case")]
pub enum SignedOperation {
    Market {
        key_index: u8,
        operation: MarketOperation,
    },
    /// `signers` has the key of each signature, in ascending order and without repetitions.
    Authority {
        signers: Vec<PublicKey>,
        operation: AuthorityAction,
    },
    /// A list of slots has only those whose notice the operation has added or removed.
    Provider {
        provider: ProviderId,
        key_index: u8,
        operation: ProviderAction,
    },
}

/// A slot whose provider or customer differs from the period before the event's.
#[apply(wire_type)]
#[derive(Copy)]
pub struct SlotChange {
    pub slot: SlotId,
    pub provider: Option<ProviderId>,
    pub customer: Option<CustomerId>,
    pub previous_provider: Option<ProviderId>,
    pub previous_customer: Option<CustomerId>,
    pub reason: SlotChangeReason,
}

#[apply(wire_type)]
#[derive(Copy, derive_more::Display)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum SlotChangeReason {
    /// The new provider accepted an offer.
    Accepted,
    /// The market released the slot.
    Released,
    /// The provider missed `eviction_miss_count` consecutive proofs.
    Evicted,
    InsufficientCollateral,
    /// The provider scheduled the release, and its notice has ended.
    NoticeEnded,
    /// Only the customer differs.
    CustomerChanged,
    /// The change happened before protocol version 5. The previous provider is that of the registry.
    Migrated,
}

/// What an event is about. Validators index events by these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EventSubject {
    Provider(ProviderId),
    Customer(CustomerId),
    Slot(SlotId),
}

impl Event {
    /// Returns everything that the event names, in ascending order and without repetitions.
    pub fn list_subjects(&self) -> Vec<EventSubject> {
        use EventSubject::*;
        let mut subjects = match &self.body {
            EventBody::Operation(event) => match &event.signed {
                SignedOperation::Market { operation, .. } => operation.list_subjects(),
                SignedOperation::Authority { operation, .. } => match operation {
                    AuthorityAction::SetWithdrawnTotal { totals } => {
                        totals.iter().map(|total| Provider(total.provider)).collect()
                    }
                    _ => Vec::new(),
                },
                SignedOperation::Provider { provider, operation, .. } => {
                    let slots = operation.get_slots().unwrap_or_default().iter().copied();
                    slots.map(Slot).chain([Provider(*provider)]).collect()
                }
            },
            EventBody::SlotChanged(change) => {
                let providers = [change.provider, change.previous_provider].into_iter().flatten();
                let customers = [change.customer, change.previous_customer].into_iter().flatten();
                let accounts = providers.map(Provider).chain(customers.map(Customer));
                accounts.chain([Slot(change.slot)]).collect()
            }
            &EventBody::Withdrawal { provider, .. } => vec![Provider(provider)],
        };
        subjects.sort_unstable();
        subjects.dedup();
        subjects
    }

    /// Returns the market operation that the event shows as applied.
    pub fn get_applied_operation(&self) -> Option<&MarketOperation> {
        let EventBody::Operation(event) = &self.body else { return None };
        match &**event {
            OperationEvent {
                signed: SignedOperation::Market { operation, .. },
                rejection: None,
                ..
            } => Some(operation),
            _ => None,
        }
    }
}

impl MarketOperation {
    fn list_subjects(&self) -> Vec<EventSubject> {
        use EventSubject::*;
        match *self {
            Self::RegisterProvider { provider, .. }
            | Self::AddCollateral { provider, .. }
            | Self::RefundSlash { provider, .. }
            | Self::Deposit { provider, .. } => vec![Provider(provider)],
            Self::RegisterCustomer { customer, .. } | Self::SetQuota { customer, .. } => {
                vec![Customer(customer)]
            }
            Self::AssignSlot { slot, record } => vec![Provider(record.provider), Slot(slot)],
            Self::MoveSlot { slot, provider } => vec![Provider(provider), Slot(slot)],
            Self::ReleaseSlot { slot } => vec![Slot(slot)],
            Self::SetSlotCustomer { customer, ref slots } => {
                slots.iter().copied().map(Slot).chain(customer.map(Customer)).collect()
            }
            Self::RotateKey(ref rotation) => vec![match rotation.account {
                Account::Provider(provider) => Provider(provider),
                Account::Customer(customer) => Customer(customer),
            }],
            Self::ScheduleUpgrade { .. }
            | Self::CancelUpgrade
            | Self::AdoptCompactScheme(_)
            | Self::EndGrace => Vec::new(),
        }
    }
}

impl LogEntry for Event {
    fn get_sequence(&self) -> u64 {
        self.sequence
    }

    fn count_entries(checkpoint: &Checkpoint) -> u64 {
        checkpoint.get_logs().map_or(0, |logs| logs.event_count)
    }

    fn get_root(checkpoint: &Checkpoint) -> Option<Digest> {
        Some(checkpoint.get_logs()?.events_digest)
    }

    fn get_earlier_digest(checkpoint: &Checkpoint) -> Option<Digest> {
        Some(checkpoint.get_logs()?.earlier.events)
    }
}
