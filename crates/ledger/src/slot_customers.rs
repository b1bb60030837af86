//! The customer of each slot in the previous, the open and the next period.

use std::collections::BTreeMap;
use std::mem::{replace, take};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{CustomerId, Rejection, SLOTS_PER_CHUNK, SlotId};

use crate::Ledger;
use crate::checks::require;
use crate::segment_writer::{PartCache, SegmentWriter};

/// A sentinel, because an `Option` would add 4 bytes to every slot.
const NO_CUSTOMER: CustomerId = CustomerId(u32::MAX);

/// The customers of [`SLOTS_PER_CHUNK`] consecutive slots. It ends with the last that was ever set.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct CustomerChunk(Vec<CustomerId>);

impl CustomerChunk {
    fn get_customer(&self, offset: usize) -> Option<CustomerId> {
        self.0.get(offset).copied().filter(|&customer| customer != NO_CUSTOMER)
    }
}

/// Chunks are copied on write, so any number of changes takes at most 12 bytes per slot.
#[derive(Default, BorshDeserialize)]
pub struct SlotCustomers {
    current: Vec<CustomerChunk>,
    /// The chunks that the next opening replaces, by index.
    next: BTreeMap<u32, CustomerChunk>,
    /// The chunks that the last opening replaced, by index.
    previous: BTreeMap<u32, CustomerChunk>,
    /// Those of `current`, `next` and `previous`, by index.
    #[borsh(skip)]
    parts: [PartCache; 3],
}

fn split_slot(slot: SlotId) -> (u32, usize) {
    (slot.0 / SLOTS_PER_CHUNK as u32, slot.to_usize() % SLOTS_PER_CHUNK)
}

impl SlotCustomers {
    pub fn append_encoding(&self, writer: &mut SegmentWriter) {
        writer.append_list(&self.parts[0], &self.current, SLOTS_PER_CHUNK);
        writer.append_map(&self.parts[1], &self.next, SLOTS_PER_CHUNK);
        writer.append_map(&self.parts[2], &self.previous, SLOTS_PER_CHUNK);
    }

    pub fn get_customer(&self, slot: SlotId) -> Option<CustomerId> {
        let (index, offset) = split_slot(slot);
        self.current.get(index as usize)?.get_customer(offset)
    }

    pub fn get_next_customer(&self, slot: SlotId) -> Option<CustomerId> {
        self.find_customer(&self.next, slot)
    }

    pub fn get_previous_customer(&self, slot: SlotId) -> Option<CustomerId> {
        self.find_customer(&self.previous, slot)
    }

    fn find_customer(
        &self,
        replacements: &BTreeMap<u32, CustomerChunk>,
        slot: SlotId,
    ) -> Option<CustomerId> {
        let (index, offset) = split_slot(slot);
        replacements.get(&index).or(self.current.get(index as usize))?.get_customer(offset)
    }

    pub fn schedule_customer(&mut self, slot: SlotId, customer: Option<CustomerId>) {
        let (index, offset) = split_slot(slot);
        self.parts[1].invalidate(index);
        let copy_chunk = || self.current.get(index as usize).cloned().unwrap_or_default();
        let CustomerChunk(customers) = self.next.entry(index).or_insert_with(copy_chunk);
        customers.resize(customers.len().max(offset + 1), NO_CUSTOMER);
        customers[offset] = customer.unwrap_or(NO_CUSTOMER);
    }

    /// Makes the scheduled customers effective, between two periods.
    pub fn apply_schedule(&mut self) {
        self.previous = take(&mut self.next);
        self.parts[1..].iter_mut().for_each(PartCache::clear);
        for (&index, chunk) in &mut self.previous {
            self.parts[0].invalidate(index);
            let index = index as usize;
            self.current.resize_with(self.current.len().max(index + 1), CustomerChunk::default);
            chunk.0.shrink_to_fit();
            *chunk = replace(&mut self.current[index], take(chunk));
        }
    }

    /// Iterates in ascending order over the slots whose customer the last opening changed.
    pub fn iter_changed_slots(&self) -> impl Iterator<Item = SlotId> {
        self.previous.iter().flat_map(|(&index, previous)| {
            let current = &self.current[index as usize];
            (0..current.0.len())
                .filter(|&offset| current.get_customer(offset) != previous.get_customer(offset))
                .map(move |offset| SlotId(index * SLOTS_PER_CHUNK as u32 + offset as u32))
        })
    }
}

impl Ledger {
    pub(crate) fn check_customer(&self, customer: CustomerId) -> Result<(), Rejection> {
        require(customer.0 < self.state.market.count_customers(), Rejection::UnknownCustomer)
    }

    pub(crate) fn check_slot_customer(
        &self,
        customer: Option<CustomerId>,
        slots: &[SlotId],
    ) -> Result<(), Rejection> {
        customer.map_or(Ok(()), |customer| self.check_customer(customer))?;
        let slot_count = self.state.market.count_slots();
        require(slots.iter().all(|slot| slot.0 < slot_count), Rejection::UnknownSlot)
    }
}
