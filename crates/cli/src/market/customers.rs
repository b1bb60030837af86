//! `market set-customer` and `market set-quota`, and the customers of the slots that `assign` creates.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, bail, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::Client;
use proofledger_types::{CustomerId, MAX_SLOTS_PER_OPERATION, MarketOperation, SlotId};

use super::OperationOptions;
use super::journal::PlannedOperation;
use super::request::{Request, RequestRow};
use super::session::OPERATIONS_PER_BATCH;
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

    /// Merges the rows of one customer into few operations.
    async fn complete_rows(connection: &Connection, rows: &mut Vec<RequestRow>) -> Result<()> {
        let status = connection.fetch_status().await?.ledger;
        let (mut groups, mut first_rows) = (BTreeMap::<_, Vec<_>>::new(), HashMap::new());
        for row in rows.iter() {
            let (MarketOperation::SetSlotCustomer { customer, slots }, Some(number)) =
                (&row.operation, row.number)
            else {
                return Ok(());
            };
            let (slot, count) = (slots[0], status.slot_count);
            ensure!(
                slot.0 < count,
                "row {number}: slot {slot} does not exist; the slot count is {count}"
            );
            let (first_customer, first_number) =
                *first_rows.entry(slot).or_insert((*customer, number));
            ensure!(
                first_customer == *customer,
                "rows {first_number} and {number} give slot {slot} different customers"
            );
            groups.entry(*customer).or_default().push((slot, number));
        }
        rows.clear();
        for (customer, entries) in groups {
            for part in entries.chunks(MAX_SLOTS_PER_OPERATION) {
                let (slots, merged_numbers): (_, Vec<_>) = part.iter().copied().unzip();
                let operation = MarketOperation::SetSlotCustomer { customer, slots };
                let row = RequestRow::build_row(operation, Some(merged_numbers[0]), true);
                rows.push(RequestRow { merged_numbers, ..row });
            }
        }
        Ok(())
    }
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

/// `has_identifier` is false for a row without `extent_quota`, which the ledger then supplies.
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

    async fn complete_rows(connection: &Connection, rows: &mut Vec<RequestRow>) -> Result<()> {
        let mut first_numbers = HashMap::new();
        for row in rows.iter() {
            if let (MarketOperation::SetQuota { customer, .. }, Some(number)) =
                (&row.operation, row.number)
                && let Some(first) = first_numbers.insert(*customer, number)
            {
                bail!("rows {first} and {number} both name customer {customer}");
            }
        }
        let fill_row = async |row: &mut RequestRow| {
            if let MarketOperation::SetQuota { customer, ref mut extent_quota, .. } = row.operation
            {
                let fetch =
                    async |client: Client| Ok(client.get_customer(customer).await?.next_quota);
                *extent_quota =
                    connection.fetch_agreed(fetch).await?.map_or(0, |quota| quota.extent_quota);
            }
            Ok(())
        };
        let incomplete = rows.iter_mut().filter(|row| !row.has_identifier);
        stream::iter(incomplete)
            .map(fill_row)
            .buffer_unordered(CONCURRENT_QUERIES)
            .try_collect()
            .await
    }
}

/// Returns the operations, without sequence numbers, that give each of `slots` the customer of its row.
fn plan_customers(
    request: &Request,
    slots: impl IntoIterator<Item = (usize, SlotId)>,
) -> Vec<PlannedOperation> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (row_index, slot) in slots {
        if let Some(customer) = request.rows[row_index].customer {
            groups.entry(customer).or_default().push((row_index, slot));
        }
    }
    let parts = groups.iter().flat_map(|(&customer, entries)| {
        entries.chunks(MAX_SLOTS_PER_OPERATION).map(move |part| (customer, part))
    });
    let plan_part = |(customer, part): (_, &[(usize, SlotId)])| {
        let (row_index, slots) = (part[0].0, part.iter().map(|&(_, slot)| slot).collect());
        let (row_number, row_digest) =
            (request.rows[row_index].number, request.rows[row_index].digest);
        let operation = MarketOperation::SetSlotCustomer { customer: Some(customer), slots };
        PlannedOperation { operation, sequence: 0, row_number, row_index, row_digest }
    };
    parts.map(plan_part).collect()
}

/// Splits `plan` into steps, and adds the operations that set the customers of its new slots and of
/// `earlier_slots`, each with the index of its row. All are numbered from `first_sequence`.
///
/// A slot's customer is signed only in the step after its creation. Until that is applied, another
/// command could take the slot's identifier.
pub fn add_customer_steps(
    request: &Request,
    plan: Vec<PlannedOperation>,
    earlier_slots: impl IntoIterator<Item = (usize, SlotId)>,
    first_sequence: u64,
) -> Vec<Vec<PlannedOperation>> {
    if request.rows.iter().all(|row| row.customer.is_none()) {
        return vec![plan];
    }
    let mut steps = vec![plan_customers(request, earlier_slots)];
    // A step is one batch unless its slots have more than about 1,000 customers.
    for creations in plan.chunks(OPERATIONS_PER_BATCH / 4 * 3) {
        steps.last_mut().expect("there is a step").extend_from_slice(creations);
        let slots = creations.iter().filter_map(|planned| match planned.operation {
            MarketOperation::AssignSlot { slot, .. } => Some((planned.row_index, slot)),
            _ => None,
        });
        steps.push(plan_customers(request, slots));
    }
    for (planned, sequence) in steps.iter_mut().flatten().zip(first_sequence..) {
        planned.sequence = sequence;
    }
    steps
}
