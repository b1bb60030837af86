//! The reference ledger's rules for market operations.

use proofledger_types::*;

use super::ReferenceLedger;

pub struct Slot {
    pub content: SlotContent,
    pub owner: Option<ProviderId>,
    /// The owner that a market operation has set for the next period.
    pub next_owner: Option<Option<ProviderId>>,
    pub is_proved: bool,
    pub consecutive_miss_count: u32,
}

impl Slot {
    pub fn new(content: SlotContent, owner: Option<ProviderId>) -> Self {
        Self { content, owner, next_owner: None, is_proved: false, consecutive_miss_count: 0 }
    }
}

impl ReferenceLedger {
    pub(super) fn apply_operation(&mut self, operation: MarketOperation) {
        let (slot, next_owner) = match operation {
            MarketOperation::RegisterProvider { record, .. } => {
                return self.provider_keys.push(record.public_key);
            }
            MarketOperation::RegisterCustomer { record, .. } => {
                return self.customer_keys.push(record.public_key);
            }
            MarketOperation::AddCollateral { .. } => return,
            MarketOperation::AssignSlot { slot, record } => {
                self.slots.push(Slot::new(record.content, None));
                (slot, Some(record.provider))
            }
            MarketOperation::MoveSlot { slot, provider } => (slot, Some(provider)),
            MarketOperation::ReleaseSlot { slot } => (slot, None),
            MarketOperation::ScheduleUpgrade { .. } | MarketOperation::CancelUpgrade => return,
        };
        self.slots[slot.to_usize()].next_owner = Some(next_owner);
    }
}
