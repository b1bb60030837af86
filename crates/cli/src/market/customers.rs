//! `market set-customer` and `market set-quota`, and the customers of the slots that `assign` creates.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Result, bail, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::Client;
use proofledger_types::{CustomerId, MAX_SLOTS_PER_OPERATION, MarketOperation, SlotId};

use super::OperationOptions;
use super::journal::{PlannedOperation, RowRecord, RowRecords, RowState};
use super::operation_log::LoggedRange;
use super::request::{Request, RequestRow};
use crate::connection::Connection;
use crate::table::Row;

/// Files from before this column existed may have an unrelated one that is named `customer`.
pub const CUSTOMER_COLUMN: &str = "slot_customer";
const CONCURRENT_QUERIES: usize = 32;

/// A customer's identifier, or `none`.
#[derive(Clone, Copy)]
struct OptionalCustomer(Option<CustomerId>);

fn parse_customer(text: &str) -> Result<OptionalCustomer> {
    match text.eq_ignore_ascii_case("none") {
        true => Ok(OptionalCustomer(None)),
        false => Ok(OptionalCustomer(Some(text.parse()?))),
    }
}

#[derive(Args)]
pub struct SetCustomer {
    /// The slot
    #[arg(long)]
    slot: SlotId,
    /// Its customer from the next period, or `none`
    #[arg(long, value_parser = parse_customer)]
    customer: OptionalCustomer,
}

impl OperationOptions for SetCustomer {
    const COLUMNS: &[&str] = &["slot", "customer"];
    const RESULT_COLUMNS: &[&str] = &["slot", "customer"];

    fn build_row(&self) -> RequestRow {
        RequestRow::new(MarketOperation::SetSlotCustomer {
            customer: self.customer.0,
            slots: vec![self.slot],
        })
    }

    fn parse_row(row: &Row, _: &[&str]) -> Result<RequestRow> {
        let customer = match row.parse_field("customer", parse_customer) {
            Ok(OptionalCustomer(None)) => None,
            _ => Some(CustomerId(row.parse_integer("customer")?)),
        };
        let slots = vec![SlotId(row.parse_integer("slot")?)];
        Ok(RequestRow::from_csv(row, MarketOperation::SetSlotCustomer { customer, slots }, true))
    }

    async fn complete_rows(_: &Connection, rows: &mut Vec<RequestRow>) -> Result<()> {
        let mut first_rows = HashMap::new();
        for row in rows.iter() {
            if let (MarketOperation::SetSlotCustomer { customer, slots }, Some(number)) =
                (&row.operation, row.number)
            {
                let (first_customer, first_number) =
                    *first_rows.entry(slots[0]).or_insert((*customer, number));
                ensure!(
                    first_customer == *customer,
                    "rows {first_number} and {number} give slot {} different customers",
                    slots[0]
                );
            }
        }
        Ok(())
    }
}

/// Merges the `set_slot_customer` operations of one customer, which have one slot each, into few.
/// Returns those with the indexes of their `operations`.
pub fn merge_customer_operations<'a>(
    operations: impl Iterator<Item = &'a MarketOperation>,
) -> Vec<(MarketOperation, Vec<usize>)> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (index, operation) in operations.enumerate() {
        if let MarketOperation::SetSlotCustomer { customer, slots } = operation {
            groups.entry(*customer).or_default().push((slots[0], index));
        }
    }
    let merged = groups.iter().flat_map(|(&customer, entries)| {
        entries.chunks(MAX_SLOTS_PER_OPERATION).map(move |part| {
            let (slots, indexes) = part.iter().copied().unzip();
            (MarketOperation::SetSlotCustomer { customer, slots }, indexes)
        })
    });
    merged.collect()
}

/// Merges the operations of `plan` if they set customers.
pub fn merge_plan(plan: Vec<PlannedOperation>) -> Vec<PlannedOperation> {
    let groups = merge_customer_operations(plan.iter().map(|planned| &planned.operation));
    if groups.is_empty() {
        return plan;
    }
    let merge_group = |(operation, indexes): (_, Vec<usize>)| {
        let records = indexes.iter().map(|&index| plan[index].records[0]).collect();
        PlannedOperation { operation, records, ..plan[indexes[0]].clone() }
    };
    groups.into_iter().map(merge_group).collect()
}

#[derive(Args)]
pub struct SetQuota {
    /// The customer
    #[arg(long)]
    customer: CustomerId,
    /// The most challenges per period, from the next one
    #[arg(long, value_name = "COUNT")]
    challenge_quota: u32,
    /// The most extents that it may challenge per period [default: unchanged]
    #[arg(long, value_name = "COUNT")]
    extent_quota: Option<u32>,
}

impl SetQuota {
    fn build_operation(&self) -> MarketOperation {
        let Self { customer, challenge_quota, extent_quota } = *self;
        MarketOperation::SetQuota {
            customer,
            challenge_quota,
            extent_quota: extent_quota.unwrap_or(0),
        }
    }
}

/// `has_identifier` is false for a row without `extent_quota`, which its plan then takes from the ledger.
impl OperationOptions for SetQuota {
    const COLUMNS: &[&str] = &["customer", "challenge_quota"];
    const RESULT_COLUMNS: &[&str] = &["customer", "challenge_quota", "extent_quota"];

    fn build_row(&self) -> RequestRow {
        RequestRow::build_row(self.build_operation(), None, self.extent_quota.is_some())
    }

    fn parse_row(row: &Row, _: &[&str]) -> Result<RequestRow> {
        let options = Self {
            customer: CustomerId(row.parse_integer("customer")?),
            challenge_quota: row.parse_integer("challenge_quota")?,
            extent_quota: row
                .has_value("extent_quota")
                .then(|| row.parse_integer("extent_quota"))
                .transpose()?,
        };
        Ok(RequestRow::from_csv(row, options.build_operation(), options.extent_quota.is_some()))
    }

    async fn complete_rows(_: &Connection, rows: &mut Vec<RequestRow>) -> Result<()> {
        let mut first_numbers = HashMap::new();
        for row in rows.iter() {
            if let (MarketOperation::SetQuota { customer, .. }, Some(number)) =
                (&row.operation, row.number)
                && let Some(first) = first_numbers.insert(*customer, number)
            {
                bail!("rows {first} and {number} both name customer {customer}");
            }
        }
        Ok(())
    }
}

/// Gives each `set_quota` of `plan` whose row has no `extent_quota` the customer's present one.
pub async fn fill_extent_quotas(
    connection: &Connection,
    (request, records): (&Request, &RowRecords),
    plan: &mut [PlannedOperation],
) -> Result<()> {
    let fill_operation = async |planned: &mut PlannedOperation| {
        let row = &request.rows[planned.row_index];
        if let MarketOperation::SetQuota { customer, ref mut extent_quota, .. } = planned.operation
            && !row.has_identifier
        {
            let fetch = async |client: Client| Ok(client.get_customer(customer).await?.next_quota);
            let present = connection.fetch_agreed(fetch).await?.map_or(0, |it| it.extent_quota);
            *extent_quota = match records.get(&row.key) {
                Some(&RowRecord {
                    state: RowState::OverwroteQuota(overwritten), value, ..
                }) if value == Some(present) => overwritten,
                _ => present,
            };
            (planned.records[0].value, planned.is_conditional) = (Some(*extent_quota), true);
        }
        Ok(())
    };
    stream::iter(plan).map(fill_operation).buffer_unordered(CONCURRENT_QUERIES).try_collect().await
}

/// Returns the operations that give the slot of each record its customer, and then record it.
/// Each entry has the index of the record's row.
fn group_by_customer(
    request: &Request,
    entries: impl IntoIterator<Item = (Option<CustomerId>, usize, RowRecord)>,
) -> Vec<PlannedOperation> {
    let plan = entries.into_iter().map(|(customer, row_index, record)| {
        let slots = vec![SlotId(record.value.expect("the row has a slot"))];
        let planned = PlannedOperation::new(MarketOperation::SetSlotCustomer { customer, slots });
        let (row_number, records) = (request.rows[row_index].number, vec![record]);
        PlannedOperation { row_number, row_index, records, is_conditional: true, ..planned }
    });
    merge_plan(plan.collect())
}

/// Returns the operations that give the slot of each record, which has no customer, that of its row.
pub fn plan_labels(
    request: &Request,
    records: impl IntoIterator<Item = (usize, RowRecord)>,
) -> Vec<PlannedOperation> {
    let entries = records.into_iter().filter_map(|(index, record)| {
        let record = RowRecord { state: RowState::Complete, ..record };
        Some((Some(request.rows[index].customer?), index, record))
    });
    group_by_customer(request, entries)
}

/// What follows from the present customers of the slots whose rows are not complete.
#[derive(Default)]
pub struct LabelReview {
    /// The slots without a customer, with the index of their row.
    pub unlabeled: Vec<(usize, RowRecord)>,
    /// The new records of the rows whose slot has their customer, or another one.
    pub records: Vec<RowRecord>,
    /// They undo the customers that the rows have set for a stale plan.
    pub restorations: Vec<PlannedOperation>,
}

/// A concurrent command may have taken any slot with its content, also one that was meant for another
/// row. All incomplete rows with such a content are therefore matched again.
pub async fn review_labels(
    connection: &Connection,
    request: &Request,
    records: &RowRecords,
) -> Result<LabelReview> {
    let rows = request.rows.iter().enumerate().filter_map(|(index, row)| {
        let record = records.get(&row.key).filter(|record| record.state != RowState::Complete)?;
        Some((index, *record, SlotId(record.value?), row.customer?))
    });
    let fetch_customer = async |row @ (_, _, slot, _)| {
        let fetch = async |client: Client| Ok(client.get_slot(slot).await?.next_customer);
        anyhow::Ok((row, connection.fetch_agreed(fetch).await?))
    };
    let answers = stream::iter(rows).map(fetch_customer).buffered(CONCURRENT_QUERIES);
    let answers: Vec<_> = answers.try_collect().await?;
    let get_content = |index: usize| match request.rows[index].operation {
        MarketOperation::AssignSlot { record, .. } if !request.rows[index].has_identifier => {
            request.source.has_orders.then_some(record)
        }
        _ => None,
    };
    let taken = answers.iter().filter(|&&((_, record, _, customer), present)| {
        present.is_some_and(|other| other != customer)
            || matches!(record.state, RowState::OverwroteCustomer(_))
    });
    let taken_contents = HashSet::<_>::from_iter(taken.filter_map(|(row, _)| get_content(row.0)));
    let (mut review, mut restorations) = (LabelReview::default(), Vec::new());
    for &((index, record, _, customer), present) in &answers {
        let [complete, pending] =
            [RowState::Complete, RowState::Pending].map(|state| RowRecord { state, ..record });
        let is_in_doubt = get_content(index).is_some_and(|it| taken_contents.contains(&it));
        match (present, record.state) {
            (None, _) if is_in_doubt => review.records.push(pending),
            (None, _) => review.unlabeled.push((index, record)),
            (Some(other), _) if other != customer => review.records.push(pending),
            (_, RowState::OverwroteCustomer(other)) => {
                restorations.push((Some(other), index, pending))
            }
            (_, RowState::Contested) if is_in_doubt => restorations.push((None, index, pending)),
            _ => review.records.push(complete),
        }
    }
    review.restorations = group_by_customer(request, restorations);
    review.restorations.iter_mut().for_each(|planned| planned.is_conditional = false);
    Ok(review)
}

/// Marks the records of each conditional operation of `batch` that follows another command's change of
/// the same value. The ledger applies the rest of a request whose first sequence numbers are taken, so
/// the next plan must undo that.
pub fn mark_overwritten_values(batch: &mut [PlannedOperation], logged: &LoggedRange) {
    let (mut customers, mut quotas) = (HashMap::new(), HashMap::new());
    for planned in batch {
        let logged = logged.operations.get(&planned.sequence);
        let Some(logged) = logged.filter(|logged| logged.rejection.is_none()) else { continue };
        let is_own = logged.operation == planned.operation;
        match logged.operation {
            _ if is_own && !planned.is_conditional => {}
            MarketOperation::SetSlotCustomer { customer, ref slots } if is_own => {
                for (slot, record) in slots.iter().zip(&mut planned.records) {
                    if let Some(&Some(other)) = customers.get(slot).filter(|&&it| it != customer) {
                        record.state = RowState::OverwroteCustomer(other);
                    } else if !customers.is_empty() && !customers.contains_key(slot) {
                        record.state = RowState::Contested;
                    }
                }
            }
            MarketOperation::SetSlotCustomer { customer, ref slots } => {
                customers.extend(slots.iter().map(|&slot| (slot, customer)));
            }
            MarketOperation::SetQuota { customer, extent_quota, .. } if is_own => {
                if let Some(&other) = quotas.get(&customer).filter(|&&it| it != extent_quota) {
                    planned.records[0].state = RowState::OverwroteQuota(other);
                }
            }
            MarketOperation::SetQuota { customer, extent_quota, .. } => {
                quotas.insert(customer, extent_quota);
            }
            _ => {}
        }
    }
}
