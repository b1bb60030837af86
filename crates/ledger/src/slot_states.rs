//! The provider, customer and file of each slot, and their Merkle roots per chunk.

use std::ops::Range;

use itertools::Itertools;
use proofledger_types::api::UnownedSlot;
use proofledger_types::{
    CheckpointRecord, CustomerId, Digest, Period, ProviderId, SLOTS_PER_CHUNK, SlotContent, SlotId,
    SlotState, build_state_tree,
};

use crate::Ledger;
use crate::parallel::map_items;

/// The chunks that a checkpoint hashes ahead of their period's close, in about 5 ms. So the close
/// rarely has any left, even after a start with 20 million slots.
const CHUNKS_PER_CHECKPOINT: usize = 64;
/// Fewer chunks are hashed on the calling thread.
const MIN_PARALLEL_CHUNKS: usize = 16;

type SlotAccounts = (Option<ProviderId>, Option<CustomerId>);

/// Returns the slots of chunk `index` that are below `slot_count`.
fn get_chunk_slots(index: usize, slot_count: u32) -> Range<u32> {
    let start = (index * SLOTS_PER_CHUNK) as u32;
    start..slot_count.min(start + SLOTS_PER_CHUNK as u32)
}

impl Ledger {
    pub(crate) fn get_slot_accounts(&self, slot: SlotId) -> SlotAccounts {
        (self.accounts.get_owner(slot), self.state.version5.slot_customers.get_customer(slot))
    }

    /// Returns those of the period before the open one, or in period 0 those of the registry.
    pub(crate) fn get_previous_accounts(&self, slot: SlotId) -> SlotAccounts {
        let previous_owner = self.state.market.previous_owners().get(&slot).copied();
        let provider = previous_owner.unwrap_or_else(|| self.accounts.get_owner(slot));
        (provider, self.state.version5.slot_customers.get_previous_customer(slot))
    }

    /// Lists in ascending order the slots whose provider or customer the last opening changed.
    pub(crate) fn list_changed_slots(&self) -> Vec<SlotId> {
        if !self.epoch.config().keeps_records {
            return Vec::new();
        }
        let owners = self.state.market.previous_owners().iter();
        let moved = owners.filter(|&(&slot, &owner)| owner != self.accounts.get_owner(slot));
        let mut slots = Vec::from_iter(moved.map(|(&slot, _)| slot));
        slots.extend(self.state.version5.slot_customers.iter_changed_slots());
        slots.sort();
        slots.dedup();
        slots
    }

    /// Returns the period before the open one, and the states in it of the slots of chunk `index` that
    /// exist now.
    pub fn list_previous_states(&self, index: usize) -> (Period, Vec<SlotState>) {
        let slots = get_chunk_slots(index, self.state.market.count_slots());
        let period = self.state.open_period.period.saturating_sub(1);
        (period, self.list_states(slots, Self::get_previous_accounts))
    }

    /// Iterates over the slots from `from` on, each with its state if nobody owes it in the open period.
    pub fn iter_unowned_slots(
        &self,
        from: SlotId,
    ) -> impl Iterator<Item = (SlotId, Option<UnownedSlot>)> {
        (from.0..self.state.market.count_slots()).map(SlotId).map(|slot| {
            let (provider, customer) = self.get_slot_accounts(slot);
            let describe_slot = || UnownedSlot {
                slot,
                content: self.state.market.get_content(slot),
                customer,
                last_provider: None,
                since_period: None,
                reason: None,
                offer: self.get_offer(slot),
            };
            (slot, provider.is_none().then(describe_slot))
        })
    }

    /// Iterates in ascending order, from `from` on, over the slots that `provider` owes or is offered.
    pub fn iter_assigned_contents(
        &self,
        provider: ProviderId,
        from: SlotId,
    ) -> impl Iterator<Item = (SlotId, SlotContent)> {
        let owed =
            self.accounts.get_account(provider).map_or(&[][..], |account| &account.owed_slots);
        let owed = owed[owed.partition_point(|&slot| slot < from)..].iter().copied();
        let offered = self.iter_offers(Some(provider), from).map(|offer| offer.slot);
        owed.merge(offered).dedup().map(|slot| (slot, self.state.market.get_content(slot)))
    }

    fn list_states(
        &self,
        slots: Range<u32>,
        get_accounts: fn(&Self, SlotId) -> SlotAccounts,
    ) -> Vec<SlotState> {
        let get_state = |slot| {
            let (provider, customer) = get_accounts(self, slot);
            let SlotContent { commitment, size_bytes } = self.state.market.get_content(slot);
            SlotState { provider, customer, commitment, size_bytes }
        };
        slots.map(SlotId).map(get_state).collect()
    }
}

/// The `states_root` of each chunk in the open period, as far as it is known. It is only a cache, so
/// snapshots omit it.
#[derive(Default)]
pub struct StatesRoots(Vec<Option<Digest>>);

impl StatesRoots {
    /// Adds the roots to the details of `record`, whose checkpoint has just closed, if it closes a
    /// period. Otherwise it hashes some chunks of the open period.
    pub fn update_record(&mut self, ledger: &Ledger, record: &mut CheckpointRecord) {
        if !ledger.epoch.config().keeps_records {
            return;
        }
        let open_count = ledger.state.open_period.slot_count();
        let Some(closed) = record.checkpoint.closed_period else {
            return self.hash_chunks(
                ledger,
                open_count,
                Ledger::get_slot_accounts,
                CHUNKS_PER_CHECKPOINT,
            );
        };
        self.hash_chunks(ledger, closed.slot_count, Ledger::get_previous_accounts, usize::MAX);
        record.details.add_states_roots(self.0.iter().flatten().copied());
        let first_new_slot = (closed.slot_count < open_count).then_some(SlotId(closed.slot_count));
        for slot in ledger.list_changed_slots().into_iter().chain(first_new_slot) {
            if let Some(root) = self.0.get_mut(slot.to_usize() / SLOTS_PER_CHUNK) {
                *root = None;
            }
        }
    }

    /// Computes up to `max_count` of the unknown roots of a period with `slot_count` slots.
    fn hash_chunks(
        &mut self,
        ledger: &Ledger,
        slot_count: u32,
        get_accounts: fn(&Ledger, SlotId) -> SlotAccounts,
        max_count: usize,
    ) {
        self.0.resize((slot_count as usize).div_ceil(SLOTS_PER_CHUNK), None);
        let unknown = (0..self.0.len()).filter(|&index| self.0[index].is_none());
        let indexes = Vec::from_iter(unknown.take(max_count));
        let roots = map_items(&indexes, indexes.len() >= MIN_PARALLEL_CHUNKS, |&index| {
            let states = ledger.list_states(get_chunk_slots(index, slot_count), get_accounts);
            build_state_tree(&states).root()
        });
        for (index, root) in indexes.into_iter().zip(roots) {
            self.0[index] = Some(root);
        }
    }
}
