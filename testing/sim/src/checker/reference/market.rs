//! The reference ledger's rules for market operations.

use proofledger_types::*;

use super::{ItemKey, ReferenceLedger};

#[derive(Clone)]
pub struct Slot {
    pub content: SlotContent,
    pub owner: Option<ProviderId>,
    /// The owner that a market operation has set for the next period.
    pub next_owner: Option<Option<ProviderId>>,
    pub customer: Option<CustomerId>,
    pub next_customer: Option<CustomerId>,
    pub is_proved: bool,
    pub consecutive_miss_count: u32,
}

impl Slot {
    pub fn new(content: SlotContent, owner: Option<ProviderId>) -> Self {
        Self {
            content,
            owner,
            next_owner: None,
            customer: None,
            next_customer: None,
            is_proved: false,
            consecutive_miss_count: 0,
        }
    }

    /// Returns the slot as it starts with another owner.
    pub fn transfer(&self, owner: Option<ProviderId>) -> Self {
        Self {
            customer: self.customer,
            next_customer: self.next_customer,
            ..Self::new(self.content, owner)
        }
    }

    pub fn get_state(&self) -> SlotState {
        let SlotContent { commitment, size_bytes } = self.content;
        SlotState { provider: self.owner, customer: self.customer, commitment, size_bytes }
    }
}

impl ReferenceLedger {
    /// Judges the `operation` that has the next sequence number.
    pub(super) fn judge_operation(&mut self, operation: MarketOperation) {
        // A restart can have abandoned the slot.
        if let MarketOperation::SetSlotCustomer { slots, .. } = &operation
            && slots.iter().any(|slot| slot.0 >= self.count_slots())
        {
            return;
        }
        // The other operations that simulated clients get rejected exceed a limit or name a version.
        let uses_sequence_if_rejected = operation != MarketOperation::CancelUpgrade;
        let is_applied = self.apply_operation(operation.clone());
        if is_applied {
            self.effective_items.insert(ItemKey::from_operation(self.market_sequence, &operation));
        }
        if is_applied || uses_sequence_if_rejected {
            self.used_operations.insert(self.market_sequence, operation);
            self.market_sequence += 1;
        }
    }

    /// Returns false if `operation` is rejected.
    fn apply_operation(&mut self, operation: MarketOperation) -> bool {
        match operation {
            MarketOperation::RegisterProvider { record, .. } => {
                self.provider_keys.push(record.public_key);
                self.market.add_account(record.collateral);
            }
            MarketOperation::RegisterCustomer { record, .. } => {
                self.customer_keys.push(record.public_key)
            }
            MarketOperation::AddCollateral { provider, amount } => {
                self.market.add_deposit(provider, amount)
            }
            MarketOperation::RefundSlash { slash_sequence, provider, amount, .. } => {
                self.market.refunded_slashes.insert(slash_sequence);
                self.market.add_deposit(provider, amount)
            }
            MarketOperation::RotateKey(rotation) => {
                self.append_key(KeyOwner::Account(rotation.account), rotation.public_key)
            }
            MarketOperation::AssignSlot { slot, record } => {
                self.slots.push(Slot::new(record.content, None));
                if !self.assign_slot(slot, Some(record.provider)) {
                    self.slots.pop();
                    return false;
                }
            }
            MarketOperation::ScheduleUpgrade { protocol_version, first_period } => {
                let request = ScheduledUpgrade { protocol_version, first_period };
                return self.apply_schedule(Some(request));
            }
            MarketOperation::SetSlotCustomer { customer, slots } => {
                slots.iter().for_each(|slot| self.slots[slot.to_usize()].next_customer = customer)
            }
            MarketOperation::SetQuota { customer, extent_quota, .. } => {
                self.next_extent_quotas.insert(customer, extent_quota);
            }
            MarketOperation::AdoptCompactScheme(_)
            | MarketOperation::Deposit { .. }
            | MarketOperation::EndGrace => {
                unreachable!("no simulated client sends it")
            }
            MarketOperation::CancelUpgrade => return self.apply_schedule(None),
            MarketOperation::MoveSlot { slot, provider } => {
                return self.assign_slot(slot, Some(provider));
            }
            MarketOperation::ReleaseSlot { slot } => {
                if let Some(slots) = &mut self.waived_slots {
                    slots.insert(slot);
                }
                return self.assign_slot(slot, None);
            }
        }
        true
    }
}
