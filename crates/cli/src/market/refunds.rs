//! `market refund`. The ledger keeps no slashes, so the provider and the amount come from a certificate.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow, bail, ensure};
use clap::Args;
use proofledger_query::iter_recoveries;
use proofledger_types::{
    Amount, Chain, Checkpoint, MAX_REASON_BYTES, MarketOperation, Period, ProviderId, Slash, SlotId,
};

use super::OperationOptions;
use super::request::{Request, RequestRow};
use crate::connection::Connection;
use crate::refunds::RefundFinder;
use crate::slashes::fetch_slashes;
use crate::table::Row;

/// A row has these values until its slash is fetched, unless it states the expected ones.
const UNSTATED_PROVIDER: ProviderId = ProviderId(u32::MAX);
const UNSTATED_AMOUNT: Amount = Amount::MAX;

#[derive(Args)]
pub struct RefundSlash {
    /// The sequence number of the slash, as `proofledger slashes` prints it
    #[arg(long, value_name = "SEQUENCE")]
    slash: u64,
    /// Refuse unless the slash is of this provider
    #[arg(long)]
    provider: Option<u32>,
    /// Refuse unless the slash is for this slot. It is required for a slash that follows a recovery
    #[arg(long)]
    slot: Option<SlotId>,
    /// Refuse unless the slash is for this period. It is required for a slash that follows a recovery
    #[arg(long)]
    period: Option<Period>,
    /// Why it is refunded. The text is public and permanent
    #[arg(long, value_name = "TEXT", value_parser = parse_reason)]
    reason: Option<String>,
}

/// What a refund states about the miss. A slot and a period identify a slash in every history.
#[derive(Clone, Copy, Default)]
pub struct StatedMiss {
    slot: Option<SlotId>,
    period: Option<Period>,
}

impl StatedMiss {
    /// Fails if `slash` is for another miss, or may be. `chain` must know the epoch that lists it.
    fn check_slash(self, chain: &Chain, slash: &Slash) -> Result<()> {
        let Slash { sequence, slot, period, .. } = *slash;
        ensure!(
            self.slot.is_none_or(|it| it == slot) && self.period.is_none_or(|it| it == period),
            "slash {sequence} is for slot {slot} in period {period}, which is not the stated slot or \
             period; find the number with `proofledger slashes`"
        );
        let recovery = iter_recoveries(chain).find(|(_, closing)| sequence >= closing.slash_count);
        if let Some((generation, _)) = recovery.filter(|_| self.slot.and(self.period).is_none()) {
            bail!(
                "the recovery to generation {generation} may have discarded another slash {sequence}, \
                 so state its slot and period, with --slot and --period or in columns of those names"
            );
        }
        Ok(())
    }
}

fn parse_reason(text: &str) -> Result<String> {
    ensure!(
        text.len() <= MAX_REASON_BYTES,
        "it has {} bytes, but the limit is {MAX_REASON_BYTES}",
        text.len()
    );
    ensure!(
        !text.contains(char::REPLACEMENT_CHARACTER),
        "it is not valid UTF-8; save the file in that encoding"
    );
    Ok(text.into())
}

fn build_operation(
    slash_sequence: u64,
    provider: Option<u32>,
    amount: Option<Amount>,
    reason: Option<String>,
) -> MarketOperation {
    MarketOperation::RefundSlash {
        slash_sequence,
        provider: provider.map_or(UNSTATED_PROVIDER, ProviderId),
        amount: amount.unwrap_or(UNSTATED_AMOUNT),
        reason: reason.unwrap_or_default(),
    }
}

/// Returns the index of each of `rows` that is a refund, by the sequence number of its slash.
fn index_refunds(rows: &[RequestRow]) -> Result<BTreeMap<u64, usize>> {
    let mut indexes = BTreeMap::new();
    for (index, row) in rows.iter().enumerate() {
        if let MarketOperation::RefundSlash { slash_sequence, .. } = row.operation
            && let Some(first) = indexes.insert(slash_sequence, index)
        {
            let [first, second] =
                [first, index].map(|index| rows[index].number.unwrap_or_default());
            bail!("rows {first} and {second} both name slash {slash_sequence}");
        }
    }
    Ok(indexes)
}

impl OperationOptions for RefundSlash {
    const COLUMNS: &[&str] = &["slash"];
    const RESULT_COLUMNS: &[&str] = &["slash", "provider", "amount"];

    fn build_row(&self) -> RequestRow {
        let operation = build_operation(self.slash, self.provider, None, self.reason.clone());
        let stated_miss = StatedMiss { slot: self.slot, period: self.period };
        RequestRow { stated_miss, ..RequestRow::new(operation) }
    }

    fn parse_row(row: &Row, _: &[&str]) -> Result<RequestRow> {
        let reason =
            row.has_value("reason").then(|| row.parse_field("reason", parse_reason)).transpose()?;
        let provider =
            row.has_value("provider").then(|| row.parse_integer("provider")).transpose()?;
        let amount = row.has_value("amount").then(|| row.parse_integer("amount")).transpose()?;
        let operation = build_operation(row.parse_integer("slash")?, provider, amount, reason);
        let slot =
            row.has_value("slot").then(|| row.parse_integer("slot").map(SlotId)).transpose()?;
        let period = row.has_value("period").then(|| row.parse_integer("period")).transpose()?;
        let stated_miss = StatedMiss { slot, period };
        Ok(RequestRow { stated_miss, ..RequestRow::from_csv(row, operation, true) })
    }

    async fn complete_rows(connection: &Connection, rows: &mut Vec<RequestRow>) -> Result<()> {
        let indexes = index_refunds(rows)?;
        let sequences = Vec::from_iter(indexes.keys().copied());
        for slash in fetch_slashes(connection, &sequences, &Checkpoint::default()).await? {
            let row = &mut rows[indexes[&slash.sequence]];
            let position = row.number.map(|number| format!("row {number}: ")).unwrap_or_default();
            (row.stated_miss.check_slash(connection.client.chain(), &slash))
                .map_err(|error| anyhow!("{position}{error}"))?;
            if let MarketOperation::RefundSlash { provider, amount, .. } = &mut row.operation {
                ensure!(
                    [UNSTATED_PROVIDER, slash.provider].contains(provider)
                        && [UNSTATED_AMOUNT, slash.amount].contains(amount),
                    "{position}slash {} took {} from provider {}, which is not the stated provider or amount; \
                     a refund returns a whole slash, so check the number with `proofledger slashes`",
                    slash.sequence,
                    slash.amount,
                    slash.provider
                );
                (*provider, *amount) = (slash.provider, slash.amount);
            }
        }
        Ok(())
    }
}

/// Validators list a refund only once it is certified. If `request` has refunds, this makes the later
/// answers of `connection` include every refund that is committed now.
pub async fn wait_for_committed_refunds(
    connection: &mut Connection,
    request: &Request,
) -> Result<()> {
    if index_refunds(&request.rows)?.is_empty() {
        return Ok(());
    }
    let index = connection.wait_for_certificate().await?;
    ensure_coded!(
        connection.stale_reason.is_none(),
        Unavailable,
        "the earlier refunds are unknown, because {}; run the same command again",
        connection.stale_reason.as_deref().unwrap_or_default()
    );
    connection.require_checkpoint(index);
    Ok(())
}

/// Returns the indexes of the pending rows whose slash another command has refunded. Fails if such a
/// refund has another provider or amount, because the ledger then allows no correct one.
pub async fn find_refunded_rows(
    connection: &Connection,
    request: &Request,
    is_pending: &[bool],
) -> Result<Vec<usize>> {
    let (mut finder, mut refunded) = (RefundFinder::new(connection), Vec::new());
    for (slash_sequence, index) in index_refunds(&request.rows)? {
        let row = &request.rows[index];
        if let MarketOperation::RefundSlash { provider, amount, .. } = row.operation
            && is_pending[index]
            && let Some(refund) = finder.find_refund(slash_sequence).await?
        {
            ensure_coded!(
                (refund.provider, refund.amount) == (provider, amount),
                InvalidInput,
                "{}slash {slash_sequence} took {amount} from provider {provider}, but event {} has \
                 refunded {} to provider {} for it; use `proofledger market add-collateral` instead",
                request.format_position(row),
                refund.event_sequence,
                refund.amount,
                refund.provider
            );
            refunded.push(index);
        }
    }
    Ok(refunded)
}
