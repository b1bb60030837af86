//! Matches the rows of an `assign` file with the slots that exist, so that it can be applied again.
//!
//! A row with a record has the slot of that record. Of the others, the n-th copy of one content at one
//! provider for one customer has the n-th such slot. A slot without a customer can be any row's, and a row
//! without a customer can have any slot.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::Client;
use proofledger_types::api::{ContentQuery, MAX_CONTENTS_PER_REQUEST, SlotInfo};
use proofledger_types::{CustomerId, MarketOperation, ProofScheme, SlotId, SlotRecord};

use super::journal::RowRecords;
use super::request::Request;
use crate::connection::Connection;
use crate::rows::{COPY_NUMBER_COLUMN, SlotDetails};

const CONCURRENT_QUERIES: usize = 8;

/// A slot that a provider is offered, or owes in the next period.
#[derive(Clone, Copy, PartialEq)]
struct ExistingSlot {
    slot: SlotId,
    /// In the next period.
    customer: Option<CustomerId>,
    is_compact: bool,
}

/// Returns at least the slots with the provider and the content of one of `records`.
async fn fetch_slots(
    connection: &Connection,
    records: impl Iterator<Item = SlotRecord>,
) -> Result<HashMap<SlotRecord, Vec<ExistingSlot>>> {
    let queries = BTreeSet::from_iter(
        records.map(|record| ContentQuery::new(record.provider, &record.content)),
    );
    let queries = Vec::from_iter(queries);
    let answers = queries.chunks(MAX_CONTENTS_PER_REQUEST).map(|queries| {
        connection.fetch_agreed(async move |client: Client| {
            let mut matches = Vec::new();
            for info in client.list_slot_matches(queries).fetch_all().await? {
                let SlotInfo { slot, content, next_customer: customer, .. } = info;
                let existing = ExistingSlot {
                    slot,
                    customer,
                    is_compact: info.proof_scheme == Some(ProofScheme::Compact),
                };
                let keeper = info.provider.filter(|_| info.next_provider == info.provider);
                let providers = keeper.into_iter().chain(info.offer.map(|offer| offer.provider));
                matches
                    .extend(providers.map(|provider| (SlotRecord { provider, content }, existing)));
            }
            Ok(matches)
        })
    });
    let mut answers = stream::iter(answers).buffer_unordered(CONCURRENT_QUERIES);
    let mut slots = HashMap::<_, Vec<_>>::new();
    while let Some(matches) =
        answers.try_next().await.context("cannot list the providers' slots")?
    {
        matches
            .into_iter()
            .for_each(|(record, existing)| slots.entry(record).or_default().push(existing));
    }
    Ok(slots)
}

/// The slot that fulfills a row, and its customer.
pub type SlotMatch = (SlotId, Option<CustomerId>);

/// Returns the slot of each pending CSV row without an identifier that has one, by row index.
pub async fn match_existing_slots(
    connection: &Connection,
    request: &Request,
    (records, is_pending): (&RowRecords, &[bool]),
    slot_count: u32,
) -> Result<BTreeMap<usize, SlotMatch>> {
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
    let iter_records = |record: SlotRecord, details: &SlotDetails| {
        [record].into_iter().chain(details.other_compact.clone()).chain(details.earlier_scheme)
    };
    let contents = copies.iter().flat_map(|(&record, rows)| {
        rows.iter().flat_map(move |(_, details)| iter_records(record, details))
    });
    let assigned = fetch_slots(connection, contents).await?;
    let get_customer = |index: usize| request.rows[index].customer;
    let get_recorded_slot =
        |index: usize| Some(SlotId(records.get(&request.rows[index].key)?.value?));

    let mut existing_slots = BTreeMap::new();
    for (record, mut rows) in copies {
        let mut unclaimed = BTreeMap::new();
        let alternatives = rows.iter().flat_map(|(_, details)| {
            // Nobody can accept a `compact` offer with a commitment of the earlier scheme.
            let other_compact = details.other_compact.iter().map(|&record| (Some(record), true));
            other_compact.chain([(details.earlier_scheme, false)])
        });
        for (record, allows_compact) in
            HashSet::<_>::from_iter(alternatives.chain([(Some(record), true)]))
        {
            let slots = record.and_then(|record| assigned.get(&record)).into_iter().flatten();
            for existing in slots.filter(|existing| allows_compact || !existing.is_compact) {
                unclaimed.insert(existing.slot, existing.customer);
            }
        }
        for slot in rows.iter().filter_map(|&(index, _)| get_recorded_slot(index)) {
            unclaimed.remove(&slot);
        }
        // The rows without a customer get what the others leave.
        rows.sort_by_key(|&(index, details)| {
            (get_customer(index).is_none(), get_customer(index), details.copy_number)
        });
        for rows in rows.chunk_by(|left, right| get_customer(left.0) == get_customer(right.0)) {
            let customer = get_customer(rows[0].0);
            let is_eligible =
                |owner: Option<_>| customer.is_none() || owner.is_none_or(|_| owner == customer);
            let eligible = unclaimed.iter().filter(|(_, owner)| is_eligible(**owner));
            let mut slots = BTreeMap::from_iter(eligible.map(|(&slot, &owner)| (slot, owner)));
            // Setting a customer does not change this order, so a copy keeps its number.
            let recorded_slots = rows.iter().filter_map(|&(index, _)| get_recorded_slot(index));
            let mut numbered_slots = Vec::from_iter(slots.keys().copied().chain(recorded_slots));
            numbered_slots.sort_unstable();
            let (mut copy_number, mut next_new_number) = (0, numbered_slots.len() + 1);
            let (mut matches, mut unmatched_indexes) = (Vec::new(), Vec::new());
            for (position, &(index, details)) in rows.iter().enumerate() {
                copy_number = details.copy_number.max(copy_number + 1);
                // After a gap, each repetition of the row would get another slot.
                ensure_coded!(
                    !is_pending[index] || copy_number <= next_new_number,
                    InvalidInput,
                    "{}{COPY_NUMBER_COLUMN} is {copy_number}, but the next copy of this content at \
                     provider {} is number {next_new_number}",
                    request.format_position(&request.rows[index]),
                    record.provider
                );
                next_new_number = next_new_number.max(copy_number + 1);
                let numbered_slot = numbered_slots.get(copy_number - 1);
                let Some(slot) = numbered_slot.filter(|_| get_recorded_slot(index).is_none())
                else {
                    continue;
                };
                // If the file has all earlier copies too, any assignment of the slots is right.
                match (copy_number > position + 1).then(|| slots.remove_entry(slot)).flatten() {
                    Some(slot_match) => matches.push((index, slot_match)),
                    None => unmatched_indexes.push(index),
                }
            }
            let mut slots = Vec::from_iter(slots);
            slots.sort_by_key(|&(_, owner)| customer.is_some() && owner.is_none());
            matches.extend(unmatched_indexes.into_iter().zip(slots));
            for (index, slot_match) in matches {
                unclaimed.remove(&slot_match.0);
                existing_slots.extend(is_pending[index].then_some((index, slot_match)));
            }
        }
    }
    Ok(existing_slots)
}
