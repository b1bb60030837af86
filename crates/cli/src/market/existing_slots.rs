//! Matches the rows of an `assign` file with the slots that exist, so that it can be applied again.
//!
//! The n-th copy of one content at one provider has the n-th slot with that content.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result};
use proofledger_types::{MarketOperation, SlotId, SlotRecord};

use super::assigned::{AssignedContents, find_first_compact_slot};
use super::request::Request;
use crate::connection::Connection;
use crate::rows::{COPY_NUMBER_COLUMN, SlotDetails};

/// Returns the slot of each pending CSV row without an identifier that has one, by row index.
pub async fn match_existing_slots(
    connection: &Connection,
    request: &Request,
    is_pending: &[bool],
    slot_count: u32,
) -> Result<BTreeMap<usize, SlotId>> {
    // Rows that are applied or skipped count too, so that a second copy gets its own slot.
    let mut copies = HashMap::<SlotRecord, Vec<(usize, &SlotDetails)>>::new();
    for (index, row) in request.rows.iter().enumerate() {
        if let (MarketOperation::AssignSlot { slot, record }, Some(details)) =
            (&row.operation, &row.slot_details)
            && (!row.has_identifier || details.is_replacement && slot.0 < slot_count)
        {
            copies.entry(*record).or_default().push((index, details));
        }
    }
    copies.retain(|_, rows| rows.iter().any(|&(index, _)| is_pending[index]));
    if copies.is_empty() {
        return Ok(BTreeMap::new());
    }
    let providers = BTreeSet::from_iter(copies.keys().map(|record| record.provider));
    let all_details = || copies.values().flatten().map(|&(_, details)| details);
    let compact =
        HashSet::<_>::from_iter(all_details().filter_map(|details| details.other_compact));
    let earlier =
        HashSet::<_>::from_iter(all_details().filter_map(|details| details.earlier_scheme));
    let fetch_slots = async |client| {
        // Nobody can accept a `compact` offer with a commitment of the earlier scheme.
        let earlier_end = match earlier.is_empty() {
            true => SlotId(0),
            false => find_first_compact_slot(&client, slot_count).await?,
        };
        AssignedContents::fetch_slots(&client, &providers, |slot, record| {
            copies.contains_key(record)
                || compact.contains(record)
                || slot < earlier_end && earlier.contains(record)
        })
        .await
    };
    let assigned = connection.fetch_agreed(fetch_slots).await;
    let assigned = assigned.context("cannot list the providers' slots")?;

    let mut existing_slots = BTreeMap::new();
    for (record, mut rows) in copies {
        let others =
            rows.iter().flat_map(|(_, details)| [details.other_compact, details.earlier_scheme]);
        let records = HashSet::<_>::from_iter(others.flatten().chain([record]));
        let mut slots =
            Vec::from_iter(records.iter().flat_map(|record| assigned.iter_slots(record)));
        slots.sort_unstable();
        rows.sort_by_key(|(_, details)| details.copy_number);
        let (mut copy_number, mut next_new_number) = (0, slots.len() + 1);
        for (index, details) in rows {
            copy_number = details.copy_number.max(copy_number + 1);
            if let Some(&slot) = slots.get(copy_number - 1) {
                existing_slots.extend(is_pending[index].then_some((index, slot)));
                continue;
            }
            // After a gap, each repetition of the row would get another slot.
            ensure_coded!(
                !is_pending[index] || copy_number <= next_new_number,
                InvalidInput,
                "{}{COPY_NUMBER_COLUMN} is {copy_number}, but the next copy of this content at \
                 provider {} is number {next_new_number}",
                request.format_position(&request.rows[index]),
                record.provider
            );
            next_new_number = copy_number + 1;
        }
    }
    Ok(existing_slots)
}
