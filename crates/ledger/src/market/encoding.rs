//! The market in a snapshot.
//!
//! Format 5 leaves the added slots, the owners and the offers empty where the earlier formats have them,
//! and appends them in encodings that are smaller and that snapshots can share.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{Bitmap, ProviderId, SlotId};

use super::{AddedSlots, Market, SlotOwners};
use crate::accounts::Accounts;
use crate::offers::OfferTable;
use crate::packing::{append_records, read_records};
use crate::segment_writer::{PartCache, SegmentWriter, append_items, split_range};
use crate::segments::SegmentReader;

const EMPTY_LIST: u32 = 0;
/// The items that one retained operation counts for. The first and the last part change with each one.
const OPERATION_ITEM_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct MarketParts {
    providers: PartCache,
    customers: PartCache,
    /// The last one has the key `next_sequence - 1`.
    pub operations: PartCache,
    /// By slot, like `previous_owners`.
    pub owners: PartCache,
    pub previous_owners: PartCache,
}

/// The owner of every slot, from which [`Accounts`] are built.
pub type OwnerList = Vec<Option<ProviderId>>;

fn pack_owner((slot, owner): (SlotId, Option<ProviderId>)) -> [u64; 2] {
    [slot.0.into(), owner.map_or(0, |owner| u64::from(owner.0) + 1)]
}

fn unpack_owner([slot, owner]: [u64; 2]) -> (SlotId, Option<ProviderId>) {
    (SlotId(slot as u32), owner.checked_sub(1).map(|id| ProviderId(id as u32)))
}

/// Reads the owners that [`Market::append_owners`] has written.
fn read_owners(
    reader: &mut SegmentReader,
    mut add_owner: impl FnMut((SlotId, Option<ProviderId>)),
) -> io::Result<()> {
    for _ in 0..u32::deserialize_reader(reader)? {
        read_records(reader, unpack_owner)?.into_iter().for_each(&mut add_owner);
    }
    Ok(())
}

impl Market {
    /// Appends the fields that `BorshDeserialize` reads.
    pub fn append_encoding(
        &self,
        accounts: &Accounts,
        writer: &mut SegmentWriter,
    ) -> io::Result<()> {
        writer.append_list(&self.parts.providers, &self.added_providers, 1);
        writer.append_list(&self.parts.customers, &self.added_customers, 1);
        if writer.is_segmented() {
            [EMPTY_LIST; 3].serialize(writer)?;
        } else {
            self.added_slots.append_encoding(writer);
            let slots = || self.reassigned_slots.iter_ones().map(|index| SlotId(index as u32));
            (slots().count() as u32).serialize(writer)?;
            append_items(&mut writer.pending, slots().map(|slot| (slot, accounts.get_owner(slot))));
            self.previous_owners.serialize(writer)?;
        }
        (&self.pending_owners, &self.pending_deposits, &self.miss_counts).serialize(writer)?;
        let operation_count = self.recent_operations.len();
        (self.next_sequence, operation_count as u32).serialize(writer)?;
        let first_key = self.next_sequence - operation_count as u64;
        let ranges =
            split_range(first_key..self.next_sequence, writer.get_span(OPERATION_ITEM_COUNT));
        writer.append_parts(&self.parts.operations, ranges, |keys, bytes| {
            let indexes = (keys.start - first_key) as usize..(keys.end - first_key) as usize;
            append_items(bytes, self.recent_operations.range(indexes));
        });
        Ok(())
    }

    /// Appends what format 5 has left empty.
    pub fn append_slots(&self, accounts: &Accounts, writer: &mut SegmentWriter) {
        self.added_slots.append_encoding(writer);
        self.append_owners(writer, &self.parts.owners, |first, last| {
            let slots =
                (first.0..=last.0).filter(|&slot| self.reassigned_slots.contains(slot as usize));
            slots.map(|slot| pack_owner((SlotId(slot), accounts.get_owner(SlotId(slot))))).collect()
        });
        self.append_owners(writer, &self.parts.previous_owners, |first, last| {
            let entries = self.previous_owners.range(first..=last);
            entries.map(|(&slot, &owner)| pack_owner((slot, owner))).collect()
        });
        self.offers.append_packed(writer, self.count_slots());
    }

    /// Appends the number of parts, and for each the records that `list_records` returns for its slots.
    fn append_owners(
        &self,
        writer: &mut SegmentWriter,
        cache: &PartCache,
        list_records: impl Fn(SlotId, SlotId) -> Vec<[u64; 2]> + Sync,
    ) {
        let (slot_count, span) = (u64::from(self.count_slots()), writer.get_span(1));
        writer.pending.extend((slot_count.div_ceil(span) as u32).to_le_bytes());
        writer.append_parts(cache, split_range(0..slot_count, span), |range, bytes| {
            let records = list_records(SlotId(range.start as u32), SlotId((range.end - 1) as u32));
            append_records(bytes, records.len(), |index| records[index]);
        });
    }

    /// Reads what [`Self::append_slots`] has written.
    pub(crate) fn read_slots(&mut self, reader: &mut SegmentReader) -> io::Result<OwnerList> {
        self.added_slots = AddedSlots::read_shared(reader)?;
        let (mut owners, mut previous_owners) = (self.take_owners(), Vec::new());
        read_owners(reader, |entry| self.restore_owner(&mut owners, entry))?;
        read_owners(reader, |entry| previous_owners.push(entry))?;
        self.previous_owners = SlotOwners::from_iter(previous_owners);
        self.offers = OfferTable::read_packed(reader, |slot| self.get_content(slot))?;
        Ok(owners)
    }

    /// Returns the owners of a market that is new, or that `BorshDeserialize` has just read.
    pub fn take_owners(&mut self) -> OwnerList {
        let slots = (0..self.count_slots()).map(SlotId);
        let mut owners = Vec::from_iter(slots.map(|slot| self.get_registry_owner(slot)));
        self.reassigned_slots = Bitmap::new(owners.len());
        for entry in std::mem::take(&mut self.decoded_owners) {
            self.restore_owner(&mut owners, entry);
        }
        owners
    }

    fn restore_owner(
        &mut self,
        owners: &mut OwnerList,
        (slot, owner): (SlotId, Option<ProviderId>),
    ) {
        self.reassigned_slots.insert(slot.to_usize());
        owners[slot.to_usize()] = owner;
    }
}
