//! The indexes of the event log.

use proofledger_types::api::{Page, Refund};
use proofledger_types::{
    CheckpointRecord, Event, EventBody, EventSubject, Period, SLOTS_PER_CHUNK, SlotChange,
};

use super::logs::{LogCursor, collect_entries};
use super::schema::*;
use super::view::{Sequence, View};
use super::{History, HistoryWriter, Result};

/// A row of this many subjects fits in 8 KiB.
const SUBJECTS_PER_ROW: usize = 500;

/// Returns the kind and the bucket of `subject` in [`EVENT_SUBJECTS`], and its identifier. Slots
/// share buckets, because one record can name millions of them.
fn locate_subject(subject: EventSubject) -> ((u32, u64), u64) {
    let (kind, identifier, bucket_size): (_, u64, _) = match subject {
        EventSubject::Provider(provider) => (0, provider.0.into(), 1),
        EventSubject::Customer(customer) => (1, customer.0.into(), 1),
        EventSubject::Slot(slot) => (2, slot.0.into(), 1024),
    };
    ((kind, identifier / bucket_size), identifier)
}

/// Returns the key of `event` in [`SLOT_CHANGES`], and its item there.
fn locate_change(event: &Event) -> Option<((u32, Period), (u64, SlotChange))> {
    let EventBody::SlotChanged(change) = event.body else { return None };
    Some(((change.slot.0 / SLOTS_PER_CHUNK as u32, event.period), (event.sequence, change)))
}

impl HistoryWriter<'_> {
    pub(super) fn insert_events(&self, record: &CheckpointRecord) -> Result<()> {
        let events = &record.events;
        if events.is_empty() {
            return Ok(());
        }
        self.insert_entries(&record.checkpoint, events)?;

        let mut items = Vec::new();
        for event in events {
            let subjects = event.list_subjects().into_iter().map(locate_subject);
            items.extend(subjects.map(|(bucket, identifier)| (bucket, event.sequence, identifier)));
        }
        items.sort_unstable();
        let mut subjects = EVENT_SUBJECTS.open_mut(&self.transaction)?;
        for mut bucket in items.chunk_by(|left, right| left.0 == right.0) {
            while let Some(&((kind, bucket_index), last, _)) =
                bucket.get(SUBJECTS_PER_ROW - 1).or(bucket.last())
            {
                // The subjects of one event stay in one row, because its sequence number is the key.
                let (row, rest) = bucket.split_at(bucket.partition_point(|item| item.1 <= last));
                let row = row.iter().map(|&(_, sequence, identifier)| (identifier, sequence));
                subjects.insert_row((kind, bucket_index, last), &row.collect())?;
                bucket = rest;
            }
        }

        let mut refunds = REFUNDS.open_mut(&self.transaction)?;
        for refund in events.iter().filter_map(Refund::from_event) {
            refunds.insert_row(refund.slash_sequence, &refund)?;
        }

        // One record has all changes of a period, in ascending order of slot.
        let mut rows = SLOT_CHANGES.open_mut(&self.transaction)?;
        let mut changes = events.iter().filter_map(locate_change).peekable();
        while let Some(&(key, _)) = changes.peek() {
            let row = std::iter::from_fn(|| Some(changes.next_if(|change| change.0 == key)?.1));
            rows.insert_row(key, &row.collect())?;
        }
        Ok(())
    }

    /// Removes the events from `start`, the first of a record, on.
    pub(super) fn remove_events(&self, start: u64) -> Result<()> {
        let mut subjects = EVENT_SUBJECTS.open_mut(&self.transaction)?;
        let mut changes = SLOT_CHANGES.open_mut(&self.transaction)?;
        let mut refunds = REFUNDS.open_mut(&self.transaction)?;
        self.remove_entries(start, |row: &[Event]| {
            for event in row {
                for ((kind, bucket), _) in event.list_subjects().into_iter().map(locate_subject) {
                    subjects.remove_row((kind, bucket, event.sequence))?;
                }
                locate_change(event).map(|(key, _)| changes.remove_row(key)).transpose()?;
                Refund::from_event(event)
                    .map(|refund| refunds.remove_row(refund.slash_sequence))
                    .transpose()?;
            }
            Ok(())
        })
    }
}

impl History {
    /// Lists events by sequence number: all of them, or those that name `subject`.
    pub fn list_events(
        &self,
        subject: Option<EventSubject>,
        cursor: LogCursor,
        limit: usize,
    ) -> Result<Page<Event>> {
        let view = self.begin_read()?;
        match subject {
            Some(subject) => view.list_subject_events(subject, cursor, limit),
            None => view.list_entries(cursor, limit),
        }
    }

    /// Returns the certified ones of the applied refunds of `slash_sequences`.
    pub fn read_refunds(&self, slash_sequences: &[u64]) -> Result<Vec<Refund>> {
        let view = self.begin_read()?;
        let (table, mut refunds) = (REFUNDS.open(&view.transaction)?, Vec::new());
        let certified = view.get_coverage_until(Sequence::Events, u64::MAX)?;
        for &slash_sequence in slash_sequences {
            match table.find_value(slash_sequence)? {
                Some(refund) => {
                    refunds.extend((refund.event_sequence < certified.end).then_some(refund))
                }
                // Its event is in a gap, if there is one, or else is not stored yet.
                None => view.get_coverage(Sequence::Events, 0)?.gap.map_or(Ok(()), Err)?,
            }
        }
        Ok(refunds)
    }

    /// Returns the sequence number from which the events have `period` or a later one. If that period
    /// has not opened, it is the number of certified events.
    pub fn find_first_event(&self, period: Period) -> Result<u64> {
        let (view, Some(previous_period)) = (self.begin_read()?, period.checked_sub(1)) else {
            return Ok(0);
        };
        let headers = HEADERS.open(&view.transaction)?;
        let closing_index = view.find_closing_index(previous_period)?;
        let Some(index) = closing_index.or(view.get_certified_index()) else { return Ok(0) };
        let mut sequences = headers.get_value(index)?.checkpoint.get_event_range();
        while !sequences.is_empty() {
            let middle = sequences.start.midpoint(sequences.end);
            match view.read_entries::<Event>(middle..middle + 1)?[0].period < period {
                true => sequences.start = middle + 1,
                false => sequences.end = middle,
            }
        }
        Ok(sequences.start)
    }
}

impl View {
    fn list_subject_events(
        &self,
        subject: EventSubject,
        cursor: LogCursor,
        limit: usize,
    ) -> Result<Page<Event>> {
        let (cursor, bounds) = self.locate_cursor(Sequence::Events, cursor)?;
        let ((kind, bucket), identifier) = locate_subject(subject);
        let (subjects, rows) =
            (EVENT_SUBJECTS.open(&self.transaction)?, EVENTS.open(&self.transaction)?);
        let items = cursor.iter_items(&subjects, |last| (kind, bucket, last), |item| item.1)?;
        let items = items.filter(|item| item.as_ref().map_or(true, |item| item.0 == identifier));
        let mut row = Vec::<Event>::new();
        let events = items.map(|item| {
            let (_, sequence) = item?;
            let find_event = |row: &[Event]| {
                row.get(usize::try_from(sequence.checked_sub(row.first()?.sequence)?).ok()?)
                    .cloned()
            };
            if let Some(event) = find_event(&row) {
                return Ok(event);
            }
            row = rows.get_next_row(sequence)?.1;
            find_event(&row).ok_or_else(|| EVENTS.report_corruption(sequence))
        });
        collect_entries(events, bounds, limit)
    }
}
