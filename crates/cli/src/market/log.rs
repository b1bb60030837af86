//! `proofledger market log`.

use std::fmt::Write;

use anyhow::Result;
use clap::Args;
use proofledger_client::{Client, Pager};
use proofledger_types::api::format_time;
use proofledger_types::{
    Checkpoint, CustomerId, Event, EventBody, EventSubject, OperationEvent, ProviderId, SlotId,
};
use serde_json::{Value, json};

use crate::certified_log::{LogBounds, LogListing, LogOptions, LogReader, ProofReader};
use crate::connection::Connection;
use crate::listing::{ListItem, format_cell};
use crate::network::NetworkOptions;

/// List, export or follow the events: operations, changes to slots and withdrawals; needs no key
///
/// Certificates prove that no event is altered or omitted. An event has the period that was open when it
/// happened, which for a slot's change is the first with the new provider and customer. Sequence numbers
/// have no gaps, so a job resumes with --cursor set to the last sequence that it processed, plus 1.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger market log --slot 7
  proofledger market log --first-period 700 --csv > events.csv
  proofledger market log --follow --json")]
pub struct LogArguments {
    /// Only the events that name this provider
    #[arg(long)]
    provider: Option<ProviderId>,
    /// Only the events that name this customer
    #[arg(long)]
    customer: Option<CustomerId>,
    /// Only the events that name this slot
    #[arg(long)]
    slot: Option<SlotId>,
    /// Only the events that name a slot in the column `slot` of this file
    #[arg(long, value_name = "FILE", conflicts_with = "slot")]
    from_csv: Option<std::path::PathBuf>,
    #[command(flatten)]
    log: LogOptions,
}

struct EventListing<'a> {
    log: &'a LogOptions,
    /// A selected event names all of these, of which the first is the rarest.
    subjects: Vec<EventSubject>,
    /// It also names one of these.
    slots: Option<std::collections::BTreeSet<EventSubject>>,
}

impl LogArguments {
    pub async fn run(&self, network: &NetworkOptions) -> Result<()> {
        let subjects = [
            self.slot.map(EventSubject::Slot),
            self.provider.map(EventSubject::Provider),
            self.customer.map(EventSubject::Customer),
        ];
        let slots = self.from_csv.as_deref().map(crate::rows::read_slots).transpose()?;
        let listing = EventListing {
            log: &self.log,
            subjects: subjects.into_iter().flatten().collect(),
            slots: slots.map(|slots| slots.into_iter().map(EventSubject::Slot).collect()),
        };
        self.log.print_log(&listing, network).await
    }
}

impl LogListing for EventListing<'_> {
    type Entry = Event;
    type Row = Event;

    fn has_filter(&self) -> bool {
        !self.subjects.is_empty()
    }

    fn is_selected(&self, event: &Event) -> bool {
        let named = event.list_subjects();
        self.log.periods.contains(event.period)
            && self.subjects.iter().all(|subject| named.contains(subject))
            && self
                .slots
                .as_ref()
                .is_none_or(|slots| named.iter().any(|subject| slots.contains(subject)))
    }

    fn find_first_sequence(opening: &Checkpoint) -> u64 {
        opening.get_event_range().start
    }

    async fn find_bounds(&self, connection: &mut Connection) -> Result<LogBounds<Event>> {
        let (head, last_period) = (connection.fetch_head().await?, self.log.periods.get_last());
        if let Some(period) = last_period.filter(|&period| period >= head.period) {
            print_diagnostic!("warning: period {period} has not closed, so more events may follow");
        }
        let is_past_end = move |event: &Event| last_period.is_some_and(|last| event.period > last);
        Ok(LogBounds { head, is_past_end: Box::new(is_past_end) })
    }

    fn create_reader(
        connection: &Connection,
        cursor: u64,
        _: &Checkpoint,
    ) -> impl LogReader<Entry = Event> {
        ProofReader::new(connection, cursor)
    }

    fn create_pager(&self, client: &Client) -> Pager<Event> {
        client.list_events(self.subjects.first().copied())
    }

    fn create_row_builder(_: &Connection) -> impl AsyncFnMut(Vec<Event>) -> Result<Vec<Event>> {
        async |events| Ok(events)
    }
}

/// Returns the name and the fields of the variant that `value` encodes.
fn split_variant(value: Value) -> (String, Value) {
    match value {
        Value::Object(variants) => {
            variants.into_iter().next().expect("an enumeration has a variant")
        }
        name => (format_cell(name), json!({})),
    }
}

/// Returns JSON in printable ASCII, which no terminal or spreadsheet interprets.
fn format_ascii(fields: &Value) -> String {
    let mut text = String::new();
    for unit in fields.to_string().encode_utf16() {
        match unit {
            0x20..0x7f => text.push(unit as u8 as char),
            _ => write!(text, "\\u{unit:04x}").expect("a String accepts every write"),
        }
    }
    text
}

impl ListItem for Event {
    const COLUMNS: &[&str] = &[
        "sequence",
        "period",
        "time",
        "kind",
        "result",
        "signer",
        "key_index",
        "operation_sequence",
        "slot",
        "provider",
        "customer",
        "amount",
        "details",
    ];

    fn format_cells(&self) -> Vec<String> {
        let (mut signer, mut signature) = (String::new(), Value::Null);
        let (kind, fields, result, operation_sequence) = match &self.body {
            EventBody::Operation(event) => {
                let OperationEvent { sequence, signed, rejection } = &**event;
                (signer, signature) = split_variant(json!(signed));
                let (kind, fields) = split_variant(signature["operation"].take());
                (kind, fields, rejection.map_or("applied".into(), format_cell), Some(*sequence))
            }
            body => {
                let (kind, fields) = split_variant(json!(body));
                let reason = format_cell(&fields["reason"]);
                (kind, fields, reason, None)
            }
        };
        let find_field = |name: &str| {
            let candidates = [
                &fields[name],
                &fields["record"][name],
                &fields["account"][name],
                &signature[name],
            ];
            candidates.into_iter().find(|value| !value.is_null())
        };
        vec![
            self.sequence.to_string(),
            self.period.to_string(),
            format_cell(self.time_ms.map(format_time)),
            kind,
            result,
            signer,
            format_cell(&signature["key_index"]),
            format_cell(operation_sequence),
            format_cell(find_field("slot")),
            format_cell(find_field("provider")),
            format_cell(find_field("customer")),
            format_cell(find_field("amount").or_else(|| find_field("collateral"))),
            format_ascii(&fields),
        ]
    }
}
