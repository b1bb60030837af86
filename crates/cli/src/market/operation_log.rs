//! Reads the market's operations from the certified event log, which decides whether they took effect.
//!
//! Each operation that has used a sequence number is an event, in ascending order of those numbers.
//! `recover` discards the latest events and skips their numbers, so no number has two operations.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result};
use proofledger_client::Client;
use proofledger_types::api::Rejection;
use proofledger_types::{
    Event, EventBody, LogEntry, MarketOperation, OperationEvent, SEQUENCES_PER_GENERATION,
    SignedOperation,
};

use crate::connection::Connection;

/// The events that one step of the search reads at first. Each further page is twice as long.
const PROBE_EVENT_COUNT: u64 = 64;

pub struct LoggedOperation {
    event_sequence: u64,
    pub sequence: u64,
    pub operation: MarketOperation,
    pub rejection: Option<Rejection>,
}

/// What the log says about a signed operation whose sequence number can no longer be used.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Settlement {
    Applied,
    Rejected(Rejection),
    /// Another operation has used its sequence number.
    Replaced,
    /// A recovery has skipped its sequence number.
    Discarded,
    /// Its sequence number was used before the first event, which a migration has written.
    Unlogged,
}

/// The operations with a range of sequence numbers.
pub struct LoggedRange {
    pub operations: BTreeMap<u64, LoggedOperation>,
    /// The sequence number of the log's first operation, unless one precedes the range.
    log_start: Option<u64>,
}

impl LoggedRange {
    pub fn settle_operation(&self, sequence: u64, operation: &MarketOperation) -> Settlement {
        match self.operations.get(&sequence) {
            Some(logged) if logged.operation != *operation => Settlement::Replaced,
            Some(logged) => logged.rejection.map_or(Settlement::Applied, Settlement::Rejected),
            None if self.log_start.is_some_and(|start| {
                sequence < start && get_generation(sequence) == get_generation(start)
            }) =>
            {
                Settlement::Unlogged
            }
            None => Settlement::Discarded,
        }
    }
}

pub fn get_generation(sequence: u64) -> u64 {
    sequence / SEQUENCES_PER_GENERATION
}

/// The log up to a certified checkpoint.
pub struct OperationLog<F> {
    /// Returns the first of the events with these sequence numbers, and any number of the next ones.
    fetch_events: F,
    event_count: u64,
}

/// Returns the log with every operation below `next_sequence`, which `connection` has reported.
pub async fn open_log(
    connection: &mut Connection,
    next_sequence: u64,
) -> Result<OperationLog<impl AsyncFn(Range<u64>) -> Result<Vec<Event>>>> {
    connection.require_market_sequence(next_sequence);
    let index = connection.wait_for_certificate().await?;
    let reason = connection.stale_reason.as_deref();
    ensure_coded!(
        reason.is_none(),
        Unavailable,
        "the event log is not current, because {}",
        reason.unwrap_or_default()
    );
    let connection = &*connection;
    let fetch = async |client: Client| Ok(client.get_certificate(index).await?.checkpoint);
    let head = connection.fetch_verified(fetch).await?;
    let generation = u64::from(head.get_incarnation().generation);
    ensure_coded!(
        generation >= get_generation(next_sequence),
        Unavailable,
        "the event log is of generation {generation}, which a recovery has ended"
    );
    let fetch_events = async move |sequences: Range<u64>| {
        let fetch = async |client: Client| {
            Ok(client.get_certified_entries::<Event>(sequences.clone()).await?.entries)
        };
        connection.fetch_verified(fetch).await.context("cannot read the event log")
    };
    Ok(OperationLog { fetch_events, event_count: Event::count_entries(&head) })
}

fn to_logged_operation(event: Event) -> Option<LoggedOperation> {
    let EventBody::Operation(body) = event.body else { return None };
    let OperationEvent { sequence, signed, rejection } = *body;
    let SignedOperation::Market { operation, .. } = signed else { return None };
    Some(LoggedOperation { event_sequence: event.sequence, sequence, operation, rejection })
}

impl<F: AsyncFn(Range<u64>) -> Result<Vec<Event>>> OperationLog<F> {
    /// Returns the market operations of the first page of `events` that has any. It has at least
    /// `page_size` events, if the validator sends that many.
    async fn read_page(
        &self,
        mut events: Range<u64>,
        mut page_size: u64,
    ) -> Result<Vec<LoggedOperation>> {
        while !events.is_empty() {
            let end = events.end.min(events.start.saturating_add(page_size));
            let page = (self.fetch_events)(events.start..end).await?;
            (events.start, page_size) =
                (events.start + page.len() as u64, page_size.saturating_mul(2));
            let operations = Vec::from_iter(page.into_iter().filter_map(to_logged_operation));
            if !operations.is_empty() {
                return Ok(operations);
            }
        }
        Ok(Vec::new())
    }

    /// Returns the last operation below `sequence`, and the first one from `sequence` on.
    ///
    /// It searches from the end in growing steps, because most operations in question are recent.
    async fn find_neighbors(&self, sequence: u64) -> Result<[Option<LoggedOperation>; 2]> {
        let (mut events, mut step) = (0..self.event_count, PROBE_EVENT_COUNT);
        let (mut previous, mut next) = (None, None);
        while !events.is_empty() {
            let probe = events.start.midpoint(events.end).min(events.end - 1);
            let probe = match events.end - events.start <= PROBE_EVENT_COUNT {
                true => events.start,
                false => probe.max(events.end.saturating_sub(step)),
            };
            step = step.saturating_mul(8);
            let mut page = self.read_page(probe..events.end, PROBE_EVENT_COUNT).await?;
            let later = page.split_off(page.partition_point(|it| it.sequence < sequence));
            match page.pop() {
                Some(last) => (events.start, previous) = (last.event_sequence + 1, Some(last)),
                None => events.end = probe,
            }
            if let Some(first) = later.into_iter().next() {
                (events.end, next) = (events.end.min(events.start.max(probe)), Some(first));
            }
        }
        Ok([previous, next])
    }

    pub async fn read_range(&self, sequences: Range<u64>) -> Result<LoggedRange> {
        let [previous, next] = self.find_neighbors(sequences.start).await?;
        let log_start = next.as_ref().filter(|_| previous.is_none()).map(|first| first.sequence);
        let (mut operations, mut page) = (BTreeMap::new(), Vec::from_iter(next));
        while let Some(&LoggedOperation { event_sequence, sequence, .. }) = page.last() {
            page.retain(|logged| logged.sequence < sequences.end);
            operations.extend(page.into_iter().map(|logged| (logged.sequence, logged)));
            let missing_count = sequences.end.saturating_sub(sequence + 1);
            if missing_count == 0 {
                break;
            }
            page = self.read_page(event_sequence + 1..self.event_count, missing_count).await?;
        }
        Ok(LoggedRange { operations, log_start })
    }

    /// Returns the sequence number after the last operation that the chain has kept of `generation`,
    /// or of an earlier one.
    pub async fn find_generation_end(&self, generation: u64) -> Result<u64> {
        let [last, _] = self.find_neighbors((generation + 1) * SEQUENCES_PER_GENERATION).await?;
        Ok(last.map_or(0, |last| last.sequence + 1))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use proofledger_types::{Amount, ProviderId, SlotId};
    use proptest::prelude::*;

    use super::*;

    fn build_operation(sequence: u64) -> MarketOperation {
        MarketOperation::ReleaseSlot { slot: SlotId(sequence as u32) }
    }

    fn build_event(event_sequence: usize, sequence: Option<u64>) -> Event {
        let (provider, amount) = (ProviderId(0), Amount(0));
        let other =
            EventBody::Withdrawal { provider, amount, withdrawn_total: amount, added_debt: amount };
        let body = sequence.map_or(other, |sequence| {
            let signed =
                SignedOperation::Market { key_index: 0, operation: build_operation(sequence) };
            EventBody::Operation(Box::new(OperationEvent { sequence, signed, rejection: None }))
        });
        Event { sequence: event_sequence as u64, period: 0, time_ms: None, body }
    }

    proptest! {
        /// The log starts at `first_sequence`, as after a migration, and has one recovery.
        #[test]
        fn search_agrees_with_a_scan(
            groups in prop::collection::vec((0..100_u64, 0..300_usize), 1..12),
            (first_sequence, recovery_index) in (0..20_u64, 1..12_usize),
            (generation, start, count) in (0..2_u64, 0..400_u64, 1..200_u64),
            max_page_size in 1..200_usize,
        ) {
            let (mut sequences, mut next_sequence) = (Vec::new(), first_sequence);
            for (index, (operation_count, other_count)) in groups.into_iter().enumerate() {
                if index == recovery_index {
                    next_sequence = SEQUENCES_PER_GENERATION;
                }
                let end = next_sequence + operation_count + u64::from(index == 0);
                sequences.extend((next_sequence..end).map(Some).chain(vec![None; other_count]));
                next_sequence = end;
            }
            let fetch_events = async |range: Range<u64>| {
                let indexes = (range.start as usize..range.end as usize).take(max_page_size);
                Ok(Vec::from_iter(indexes.map(|index| build_event(index, sequences[index]))))
            };
            let log = OperationLog { fetch_events, event_count: sequences.len() as u64 };
            let start = generation * SEQUENCES_PER_GENERATION + start;
            let range = log.read_range(start..start + count).now_or_never().unwrap().unwrap();
            for sequence in start..start + count {
                let expected = match sequences.contains(&Some(sequence)) {
                    true => Settlement::Applied,
                    false if sequence < first_sequence => Settlement::Unlogged,
                    false => Settlement::Discarded,
                };
                prop_assert_eq!(range.settle_operation(sequence, &build_operation(sequence)), expected);
            }
            let last = sequences.iter().flatten().filter(|&&it| get_generation(it) == 0).max();
            let end = log.find_generation_end(0).now_or_never().unwrap().unwrap();
            prop_assert_eq!(end, last.unwrap() + 1);
        }
    }
}
