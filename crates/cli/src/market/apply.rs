//! Checks, signs and submits market operations.
//!
//! A rejected operation does not consume its sequence number, so operations signed after it would
//! stay valid, and any validator could apply them later. The whole input is therefore checked
//! first, and each batch is signed only when the previous one has been applied.

use anyhow::{Context, Result, bail, ensure};
use proofledger_client::{Client, ClientError, MarketStatus};
use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{MarketOperation, ProviderId, SigningKey, SlotId, SubmissionBody, files};
use serde_json::json;

use super::preconditions::{check_new_keys, check_offers};
use super::{AssignedContents, Input, MarketArguments, OperationOptions};
use crate::output::print_json;
use crate::table::read_table;

/// This many operations fit one request, which a validator orders as a whole.
const OPERATIONS_PER_BATCH: usize = 2048;

struct ParsedRow {
    operation: MarketOperation,
    number: u64,
    has_slot: bool,
}

pub(super) struct PlannedOperation {
    pub operation: MarketOperation,
    sequence: u64,
    /// The CSV row, if any.
    pub row_number: Option<u64>,
}

impl MarketArguments {
    pub(super) fn read_key(&self, client: &Client) -> Result<SigningKey> {
        let seed = files::read_key_file(&self.key).context("cannot read the market key (--key)")?;
        let key = seed.to_signing_key();
        let (expected, actual) = (client.chain().genesis().market_public_key, key.public_key());
        let path = self.key.display();
        ensure!(
            actual == expected,
            "{path} has public key {actual}, but the market's is {expected}"
        );
        Ok(key)
    }

    pub(super) async fn apply_input(&self, input: &Input<impl OperationOptions>) -> Result<()> {
        let client = self.network.create_checked_client().await?;
        let key = self.read_key(&client)?;

        let status = client.get_market_status().await.context(
            "nothing was applied, because validators with more than 2/3 of stake must report the \
             same market sequence; `proofledger validators` shows which ones answer",
        )?;
        let plan = plan_operations(&client, input, status).await?;
        let assigns_slots = plan.first().is_some_and(|first| get_assigned_slot(first).is_some());
        // Verifying a certificate follows the handovers up to the active protocol version.
        let makes_offers = assigns_slots && {
            drop(client.get_latest_certificate().await);
            client.chain().latest_epoch().config().requires_acceptance
        };
        check_new_keys(&client, &plan).await.context("nothing was applied")?;
        if makes_offers {
            check_offers(&client, &plan).await.context("nothing was applied")?;
        } else if assigns_slots && let Ok(Some(upgrade)) = client.get_scheduled_upgrade().await {
            print_diagnostic!(
                "warning: protocol version {} is scheduled for period {}; an assignment or move in \
                 the period before it starts becomes an offer, which the provider must accept",
                upgrade.protocol_version,
                upgrade.first_period
            );
        }
        for batch in plan.chunks(OPERATIONS_PER_BATCH) {
            apply_batch(&client, &key, batch).await?;
        }
        if self.json {
            let (first, last) = (plan.first(), plan.last());
            return print_json(&json!({
                "applied_count": plan.len(),
                "needs_acceptance": makes_offers,
                "first_sequence": first.map(|planned| planned.sequence),
                "last_operation": last.map(|planned| &planned.operation),
            }));
        }
        let summary = match &plan[..] {
            [planned] => describe_operation(&planned.operation),
            _ => format!("Applied {} operations", plan.len()),
        };
        let effect = match makes_offers {
            true => describe_pending_offers(&client, &plan).await,
            false => "with effect from the next period".into(),
        };
        Ok(print_line!("{summary}, {effect}.")?)
    }
}

/// Returns the slot and the provider of an `assign_slot` or `move_slot`.
pub(super) fn get_assigned_slot(planned: &PlannedOperation) -> Option<(SlotId, ProviderId)> {
    match planned.operation {
        MarketOperation::AssignSlot { slot, record } => Some((slot, record.provider)),
        MarketOperation::MoveSlot { slot, provider } => Some((slot, provider)),
        _ => None,
    }
}

async fn describe_pending_offers(client: &Client, plan: &[PlannedOperation]) -> String {
    let mut interim = "its present provider, if any, owes it".to_owned();
    if let [planned] = plan
        && let Some((slot, provider)) = get_assigned_slot(planned)
        && let Ok(info) = client.get_slot(slot).await
    {
        if [info.provider, info.next_provider] == [Some(provider); 2] {
            return "which owes it already; any offer of it is withdrawn".into();
        }
        interim =
            info.provider.map_or("nobody owes it".into(), |id| format!("provider {id} owes it"));
    }
    format!(
        "pending acceptance. A provider owes a slot from the period after it accepts it; until then \
         {interim}. `proofledger market offers` lists the pending offers"
    )
}

async fn plan_operations<T: OperationOptions>(
    client: &Client,
    input: &Input<T>,
    mut status: MarketStatus,
) -> Result<Vec<PlannedOperation>> {
    let Some(path) = &input.from_csv else {
        let options = input.options.as_ref().expect("clap requires the options or the file");
        return Ok(vec![plan_operation(options.build_operation(&status), None, &mut status)?]);
    };
    let plan_rows = async {
        let rows = read_table(path, T::COLUMNS, |row| {
            if row.number < input.first_row.unwrap_or(0) {
                return Ok(None);
            }
            let (number, has_slot) = (row.number, row.has_value("slot"));
            Ok(Some(ParsedRow { operation: T::parse_row(row)?, number, has_slot }))
        })?;
        let rows = number_new_slots(client, rows.into_iter().flatten(), status.slot_count).await?;
        let plan = rows.into_iter().map(|ParsedRow { operation, number, .. }| {
            plan_operation(operation, Some(number), &mut status)
                .with_context(|| format!("{}: row {number}", path.display()))
        });
        plan.collect::<Result<_>>()
    };
    plan_rows.await.context("nothing was applied")
}

/// Gives each new slot without an identifier the next one, or omits it if its provider has a slot
/// for that content. So a file can be applied again.
async fn number_new_slots(
    client: &Client,
    rows: impl Iterator<Item = ParsedRow>,
    slot_count: u32,
) -> Result<Vec<ParsedRow>> {
    let (rows, mut assigned) = (Vec::from_iter(rows), AssignedContents::new(client, slot_count));
    let providers = rows.iter().filter_map(|row| match &row.operation {
        MarketOperation::AssignSlot { record, .. } if !row.has_slot => Some(record.provider),
        _ => None,
    });
    assigned.fetch_providers(providers.collect()).await?;
    let (mut kept_rows, mut next_slot, mut skipped_count) = (Vec::new(), slot_count, 0);
    for mut row in rows {
        if let MarketOperation::AssignSlot { slot, record } = &mut row.operation {
            if !row.has_slot {
                if assigned.match_slot(record).await? {
                    skipped_count += 1;
                    continue;
                }
                slot.0 = next_slot;
            }
            next_slot += 1;
        }
        kept_rows.push(row);
    }
    if skipped_count > 0 {
        print_diagnostic!(
            "Skipping {skipped_count} rows whose provider has a slot for that content"
        );
    }
    Ok(kept_rows)
}

/// Checks the identifiers in `operation` against `status`, then advances `status` past it.
fn plan_operation(
    operation: MarketOperation,
    row_number: Option<u64>,
    status: &mut MarketStatus,
) -> Result<PlannedOperation> {
    let MarketStatus { provider_count, customer_count, slot_count, market_sequence } = status;
    match operation {
        MarketOperation::RegisterProvider { provider, .. } => {
            allocate_identifier("provider", provider.0, provider_count)
        }
        MarketOperation::RegisterCustomer { customer, .. } => {
            allocate_identifier("customer", customer.0, customer_count)
        }
        MarketOperation::AddCollateral { provider, .. } => {
            check_identifier("provider", provider.0, *provider_count)
        }
        MarketOperation::AssignSlot { slot, record } => allocate_identifier(
            "slot", slot.0, slot_count,
        )
        .and(check_identifier("provider", record.provider.0, *provider_count)),
        MarketOperation::MoveSlot { slot, provider } => check_identifier(
            "slot",
            slot.0,
            *slot_count,
        )
        .and(check_identifier("provider", provider.0, *provider_count)),
        MarketOperation::ReleaseSlot { slot } => check_identifier("slot", slot.0, *slot_count),
        MarketOperation::ScheduleUpgrade { .. }
        | MarketOperation::CancelUpgrade
        | MarketOperation::AdoptCompactScheme(_) => Ok(()),
    }?;
    *market_sequence += 1;
    Ok(PlannedOperation { operation, sequence: *market_sequence - 1, row_number })
}

fn check_identifier(kind: &str, identifier: u32, count: u32) -> Result<()> {
    ensure!(identifier < count, "{kind} {identifier} does not exist; the {kind} count is {count}");
    Ok(())
}

fn allocate_identifier(kind: &str, identifier: u32, count: &mut u32) -> Result<()> {
    ensure!(identifier == *count, "{kind} is {identifier}, but the next unused one is {count}");
    *count += 1;
    Ok(())
}

async fn apply_batch(client: &Client, key: &SigningKey, batch: &[PlannedOperation]) -> Result<()> {
    if batch[0].row_number.is_some() {
        print_diagnostic!(
            "Applying {} operations from {}",
            batch.len(),
            format_position(&batch[0])
        );
    }
    let submissions = batch.iter().map(|&PlannedOperation { ref operation, sequence, .. }| {
        SubmissionBody::Market { sequence, operation: operation.clone() }.sign(client.chain(), key)
    });
    let (planned, error) = match client.submit(submissions.collect()).await {
        Err(error) => (&batch[0], error),
        Ok(outcomes) => {
            let rejection = batch.iter().zip(outcomes).find_map(|(planned, outcome)| {
                let ItemResult::Rejected { reason } = outcome.result else { return None };
                Some((planned, outcome.validator, reason))
            });
            let Some((planned, validator, reason)) = rejection else { return Ok(()) };
            if reason == Rejection::DuplicateKey {
                // The first lookup asked a validator that was behind.
                let client = client.with_first_choice(validator);
                check_new_keys(&client, std::slice::from_ref(planned)).await?;
            }
            (planned, ClientError::Rejected(reason))
        }
    };
    let position = format_position(planned);
    let later_rows = match batch.last().filter(|last| last.sequence > planned.sequence) {
        Some(last) => format!(
            ". The later operations up to {} are signed, so each may be applied until another \
             operation uses its sequence number",
            format_position(last)
        ),
        None => String::new(),
    };
    match client.classify_market_error(planned.sequence, error).await {
        ClientError::Rejected(reason) => {
            bail!("the operation at {position} was rejected: {reason}{later_rows}")
        }
        error => bail!("at {position}, {error}{later_rows}"),
    }
}

fn format_position(&PlannedOperation { sequence, row_number, .. }: &PlannedOperation) -> String {
    match row_number {
        Some(row_number) => format!("row {row_number} (sequence {sequence})"),
        None => format!("sequence {sequence}"),
    }
}

fn describe_operation(operation: &MarketOperation) -> String {
    use MarketOperation::*;
    match operation {
        RegisterProvider { provider, .. } => format!("Registered provider {provider}"),
        RegisterCustomer { customer, .. } => format!("Registered customer {customer}"),
        AddCollateral { provider, amount } => {
            format!("Added {amount} to the collateral of provider {provider}")
        }
        AssignSlot { slot, record } => {
            format!("Assigned slot {slot} to provider {}", record.provider)
        }
        MoveSlot { slot, provider } => format!("Moved slot {slot} to provider {provider}"),
        ReleaseSlot { slot } => format!("Released slot {slot}"),
        ScheduleUpgrade { protocol_version, .. } => format!("Scheduled version {protocol_version}"),
        CancelUpgrade => "Cancelled the upgrade".into(),
        AdoptCompactScheme(_) => "Scheduled the compact scheme".into(),
    }
}
