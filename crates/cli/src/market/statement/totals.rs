//! The sums of a statement. A period costs time for each account and each unproved slot, not for each slot.

use std::ops::Range;

use anyhow::{Context, Result};
use proofledger_types::api::{Refund, SlotGroup};
use proofledger_types::{
    CustomerId, Event, EventBody, MarketOperation, Period, ProviderId, Slash, SlotId, SlotState,
};
use serde::Serialize;

use crate::listing::{ListWriter, list_fields};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Grouping {
    Provider,
    Customer,
}

/// A provider's or a customer's identifier plus 1, or 0 for none.
type AccountIndex = u32;

#[derive(Clone, Copy, Default, PartialEq, Serialize)]
struct SlotTotals {
    owed_slot_periods: u64,
    proved_slot_periods: u64,
    missing_slot_periods: u64,
    proved_byte_periods: u128,
    slash_count: u64,
    slashed_amount: u128,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize)]
struct PaymentTotals {
    refund_count: u64,
    refunded_amount: u128,
    withdrawn_amount: u128,
}

#[derive(Clone, Default)]
struct Account {
    /// Its slots in the current period, and their size.
    slot_count: u64,
    byte_count: u128,
    slots: SlotTotals,
    payments: PaymentTotals,
}

pub struct Statement {
    grouping: Grouping,
    periods: Range<Period>,
    accounts: Vec<Account>,
    /// The account of each slot in the current period.
    owners: Vec<AccountIndex>,
    sizes: Vec<u64>,
    /// Each change of a slot's customer with its period and the previous account, for the slashes.
    customer_changes: Vec<(SlotId, Period, AccountIndex)>,
}

impl Statement {
    pub fn new(grouping: Grouping, periods: Range<Period>) -> Self {
        let (accounts, owners, sizes, customer_changes) = Default::default();
        Self { grouping, periods, accounts, owners, sizes, customer_changes }
    }

    fn select_account(
        &self,
        provider: Option<ProviderId>,
        customer: Option<CustomerId>,
    ) -> AccountIndex {
        match self.grouping {
            Grouping::Provider => provider.map_or(0, |provider| provider.0 + 1),
            Grouping::Customer => customer.map_or(0, |customer| customer.0 + 1),
        }
    }

    fn edit_account(&mut self, index: AccountIndex) -> &mut Account {
        let index = index as usize;
        self.accounts.resize(self.accounts.len().max(index + 1), Account::default());
        &mut self.accounts[index]
    }

    fn add_slot(&mut self, owner: AccountIndex, size_bytes: u64) {
        self.owners.push(owner);
        self.sizes.push(size_bytes);
        let account = self.edit_account(owner);
        account.slot_count += 1;
        account.byte_count += u128::from(size_bytes);
    }

    /// Appends slots with their `states` in the first period.
    pub fn add_slots(&mut self, states: &[SlotState]) {
        for state in states {
            self.add_slot(self.select_account(state.provider, state.customer), state.size_bytes);
        }
    }

    /// Appends `slot` without an account, if it is the next one.
    pub fn add_new_slot(&mut self, slot: SlotId, size_bytes: u64) {
        if slot.to_usize() == self.sizes.len() {
            self.add_slot(0, size_bytes);
        }
    }

    /// Applies the next event. It ignores one that precedes the first period.
    pub fn add_event(&mut self, event: &Event) -> Result<()> {
        if event.period < self.periods.start {
            return Ok(());
        }
        let is_by_provider = self.grouping == Grouping::Provider;
        match event.body {
            // The first period's states have the changes of its opening.
            EventBody::SlotChanged(change) if event.period > self.periods.start => {
                let (slot, owner) =
                    (change.slot, self.select_account(change.provider, change.customer));
                let size = self
                    .sizes
                    .get(slot.to_usize())
                    .with_context(|| format!("no event creates slot {slot}"));
                let (size, previous) = (
                    u128::from(*size?),
                    std::mem::replace(&mut self.owners[slot.to_usize()], owner),
                );
                let account = self.edit_account(previous);
                (account.slot_count, account.byte_count) =
                    (account.slot_count - 1, account.byte_count - size);
                let account = self.edit_account(owner);
                (account.slot_count, account.byte_count) =
                    (account.slot_count + 1, account.byte_count + size);
                if !is_by_provider && previous != owner {
                    self.customer_changes.push((slot, event.period, previous));
                }
            }
            EventBody::Withdrawal { provider, amount, .. } if is_by_provider => {
                self.edit_account(provider.0 + 1).payments.withdrawn_amount += u128::from(amount.0);
            }
            _ => {}
        }
        if let Some(refund) = Refund::from_event(event).filter(|_| is_by_provider) {
            let payments = &mut self.edit_account(refund.provider.0 + 1).payments;
            payments.refund_count += 1;
            payments.refunded_amount += u128::from(refund.amount.0);
        }
        if let Some(MarketOperation::AssignSlot { slot, record }) = event.get_applied_operation() {
            self.add_new_slot(*slot, record.content.size_bytes);
        }
        Ok(())
    }

    /// Adds the next period, after all its events.
    pub fn add_period(&mut self, groups: &[SlotGroup], slot_count: u32) {
        for Account { slot_count, byte_count, slots, .. } in &mut self.accounts {
            slots.owed_slot_periods += *slot_count;
            slots.proved_slot_periods += *slot_count;
            slots.proved_byte_periods += *byte_count;
        }
        let missing =
            groups.iter().flat_map(SlotGroup::iter_missing_slots).map(|slot| (slot, true));
        // A slot that is created in a period exists from the next one.
        let new_slots = (slot_count..self.sizes.len() as u32).map(SlotId);
        let unowed = groups.iter().flat_map(SlotGroup::iter_unowed_slots).chain(new_slots);
        for (slot, is_missing) in missing.chain(unowed.map(|slot| (slot, false))) {
            let totals = &mut self.accounts[self.owners[slot.to_usize()] as usize].slots;
            totals.proved_slot_periods -= 1;
            totals.proved_byte_periods -= u128::from(self.sizes[slot.to_usize()]);
            totals.missing_slot_periods += u64::from(is_missing);
            totals.owed_slot_periods -= u64::from(!is_missing);
        }
    }

    /// Adds those of `slashes` that are of the periods, after all periods.
    pub fn add_slashes(&mut self, slashes: &[Slash]) {
        if !self.customer_changes.is_sorted() {
            self.customer_changes.sort_unstable();
        }
        for slash in slashes {
            if !self.periods.contains(&slash.period) {
                continue;
            }
            let changes = &self.customer_changes;
            let index = changes
                .partition_point(|&(slot, period, _)| (slot, period) <= (slash.slot, slash.period));
            let owner = match (self.grouping, changes.get(index)) {
                (Grouping::Provider, _) => slash.provider.0 + 1,
                (Grouping::Customer, Some(&(slot, _, previous))) if slot == slash.slot => previous,
                (Grouping::Customer, _) => self.owners[slash.slot.to_usize()],
            };
            let totals = &mut self.edit_account(owner).slots;
            totals.slash_count += 1;
            totals.slashed_amount += u128::from(slash.amount.0);
        }
    }

    pub fn write_rows(self, mut writer: ListWriter) -> Result<()> {
        let accounts = (0_u32..)
            .zip(self.accounts)
            .filter(|(_, account)| (account.slots, account.payments) != Default::default());
        let rows = accounts.map(|(index, Account { slots, payments, .. })| {
            (index.checked_sub(1), slots, payments)
        });
        match self.grouping {
            Grouping::Provider => writer.write_items(&Vec::from_iter(
                rows.map(|(provider, slots, payments)| ProviderRow { provider, slots, payments }),
            )),
            Grouping::Customer => writer.write_items(&Vec::from_iter(
                rows.map(|(customer, slots, _)| CustomerRow { customer, slots }),
            )),
        }
    }
}

#[derive(Serialize, derive_more::Deref)]
struct ProviderRow {
    provider: Option<u32>,
    #[deref]
    #[serde(flatten)]
    slots: SlotTotals,
    #[serde(flatten)]
    payments: PaymentTotals,
}

#[derive(Serialize, derive_more::Deref)]
struct CustomerRow {
    customer: Option<u32>,
    #[deref]
    #[serde(flatten)]
    slots: SlotTotals,
}

list_fields!(ProviderRow: provider, owed_slot_periods, proved_slot_periods, missing_slot_periods,
    proved_byte_periods, slash_count, slashed_amount;
    refund_count = |row: &Self| row.payments.refund_count;
    refunded_amount = |row: &Self| row.payments.refunded_amount;
    withdrawn_amount = |row: &Self| row.payments.withdrawn_amount);
list_fields!(CustomerRow: customer, owed_slot_periods, proved_slot_periods, missing_slot_periods,
    proved_byte_periods, slash_count, slashed_amount);
