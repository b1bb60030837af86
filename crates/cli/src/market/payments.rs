//! Deposits that have the identity of their payment. The ledger records which of them are credited,
//! so any file may be repeated, edited or split, on any machine.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::time::Instant;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use proofledger_client::Client;
use proofledger_types::api::{DepositQuery, DepositState, MAX_DEPOSITS_PER_REQUEST};
use proofledger_types::{Digest, MarketOperation};

use self::counts::PaymentCount;
use super::journal::{
    Journal, OperationKind, PlannedOperation, RowKey, RowRecord, Run, Source, index_records,
};
use super::plan::plan_operations;
use super::request::{Request, RequestRow};
use super::results::{Outcome, RowResult};
use super::send_window::SendWindow;
use super::session::{MarketState, Plan, Session, StalePlan};
use crate::connection::Connection;
use crate::error::ErrorCode;

mod counts;
mod earlier_releases;

pub const REFERENCE_COLUMN: &str = "deposit_reference";
const REUSED_NAME: &str = "--idempotency-key has been used for other operations. Keep every row that \
                           is credited under a name unchanged, and use a new name for other payments";

struct ContinuedRun {
    run: Run,
    /// The payments that are credited under its name.
    records: Vec<RowRecord>,
    /// How many of those the request lacks.
    absent_count: u64,
    /// It lacks none, or all payments have references. Otherwise its other rows may be their corrections, or the name was
    /// reused, and equal rows would go unpaid.
    has_rows: bool,
}

fn build_query(row: &RequestRow, reference: Digest) -> DepositQuery {
    let MarketOperation::AddCollateral { provider, amount } = row.operation else {
        unreachable!("every row of a payment request is `AddCollateral`")
    };
    DepositQuery { reference, provider, amount }
}

pub fn get_deposit(planned: &PlannedOperation) -> Option<DepositQuery> {
    match planned.operation {
        MarketOperation::Deposit { provider, amount, reference } => {
            Some(DepositQuery { reference, provider, amount })
        }
        _ => None,
    }
}

/// Returns the deposit of a row without a reference that follows `equal_row_count` equal ones.
fn build_named_query(
    row: &RequestRow,
    name: Option<&String>,
    equal_row_count: u64,
) -> DepositQuery {
    let DepositQuery { provider, amount, .. } = build_query(row, Digest::default());
    let identity = (name, provider, amount, equal_row_count);
    build_query(row, Digest::hash_value("proofledger/v5/named-payment", &identity))
}

/// Returns the deposit of each row. Two rows have one reference only if they state one payment.
fn identify_payments(request: &Request) -> Result<Vec<DepositQuery>> {
    let mut equal_row_counts = HashMap::<Digest, u64>::new();
    let mut first_rows = HashMap::<Digest, &RequestRow>::new();
    let mut deposits = Vec::with_capacity(request.rows.len());
    for row in &request.rows {
        let position = || request.format_position(row);
        let reference = match (&row.reference, &request.source.idempotency_key) {
            (Some(reference), _) => {
                if let Entry::Occupied(entry) = first_rows.entry(reference.digest) {
                    let first = entry.get();
                    let first_text = first.reference.as_ref().map(|first| &first.text);
                    ensure_coded!(
                        (&first.operation, first_text) == (&row.operation, Some(&reference.text)),
                        ConflictingDeposit,
                        "{}{REFERENCE_COLUMN} {:?} is that of row {} too, which has another \
                         provider, amount or spelling; case, white space and leading zeros do not \
                         tell references apart",
                        position(),
                        reference.text,
                        first.number.unwrap_or_default()
                    );
                }
                if request.is_selected(row) {
                    first_rows.entry(reference.digest).or_insert(row);
                }
                reference.digest
            }
            (None, name) => {
                ensure_coded!(
                    name.is_some() || !request.is_selected(row),
                    MissingReference,
                    "{}the deposit has no {REFERENCE_COLUMN}, so it cannot be told from its own \
                     repetition. Either give every row a unique {REFERENCE_COLUMN}, such as the \
                     identifier of its payment, or name the file with --idempotency-key NAME and \
                     repeat that name whenever you run it again",
                    position()
                );
                let count = equal_row_counts.entry(row.digest).or_default();
                build_named_query(row, name.as_ref(), std::mem::replace(count, *count + 1))
                    .reference
            }
        };
        deposits.push(build_query(row, reference));
    }
    Ok(deposits)
}

/// Returns the state of each of `deposits`, which more than 1/3 of stake confirms.
pub async fn fetch_states(
    connection: &Connection,
    deposits: &[DepositQuery],
) -> Result<Vec<DepositState>> {
    // The requests are about as long as the operations, so a slow uplink needs a small window too.
    let (mut states, mut window) = (Vec::with_capacity(deposits.len()), SendWindow::default());
    while states.len() < deposits.len() {
        let (unasked, started_at) = (&deposits[states.len()..], Instant::now());
        let chunks =
            unasked[..window.operation_count.min(unasked.len())].chunks(MAX_DEPOSITS_PER_REQUEST);
        let answers = try_join_all(chunks.map(|chunk| {
            connection.fetch_agreed(async |client: Client| Ok(client.find_deposits(chunk).await?))
        }));
        states.extend(
            answers.await.context("cannot look up the references of the deposits")?.concat(),
        );
        window = window.adjust_to_latency(started_at.elapsed());
    }
    Ok(states)
}

impl Session {
    /// Credits the rows of `request` that the ledger has not credited.
    pub async fn apply_payments(
        &mut self,
        request: &Request,
        state: &MarketState,
    ) -> Result<Vec<RowResult>> {
        let deposits = identify_payments(request).context("nothing was applied")?;
        let planned = self.plan_payments(request, &deposits, state).await;
        let (operations, markers) = planned.context(self.describe_progress())?;
        // The markers count credited rows, so they are signed after those.
        for operations in [operations, markers] {
            self.apply_plan(request, Plan { operations, ..Plan::default() }, None).await?;
        }
        let mut applied_keys = self.applied_keys.clone();
        let rows = request.rows.iter().zip(deposits).filter(|(row, _)| request.is_selected(row));
        let results =
            rows.map(|(row, deposit)| match applied_keys.remove(&deposit.reference.into()) {
                true => RowResult::new(row, Outcome::Applied),
                false => RowResult::new(row, Outcome::AppliedEarlier),
            });
        Ok(results.collect())
    }

    /// Returns the state of each of `deposits`, also under the references of earlier releases.
    async fn fetch_payment_states(
        &mut self,
        request: &Request,
        deposits: &[DepositQuery],
    ) -> Result<Vec<DepositState>> {
        let mut states = fetch_states(&self.connection, deposits).await?;
        self.mark_earlier_credits(request, &mut states).await?;
        Ok(states)
    }

    /// Starts the run of `request`. Returns the operations for the rows that are not credited, and the
    /// markers that follow them.
    async fn plan_payments(
        &mut self,
        request: &Request,
        deposits: &[DepositQuery],
        state: &MarketState,
    ) -> Result<(Vec<PlannedOperation>, Vec<PlannedOperation>)> {
        let states = self.fetch_payment_states(request, deposits).await?;
        let (mut pending_indexes, mut credited_indexes) = (Vec::new(), Vec::new());
        let mut references = HashSet::new();
        for (index, row) in request.rows.iter().enumerate() {
            let indexes = match states[index] {
                DepositState::Credited => &mut credited_indexes,
                _ if !request.is_selected(row) => continue,
                state => {
                    ensure_coded!(
                        state == DepositState::Unused,
                        ConflictingDeposit,
                        "{}an earlier deposit has the reference {:?}, but another provider or \
                         amount; restore those, or give this payment a reference of its own",
                        request.format_position(row),
                        row.reference.as_ref().map_or("", |reference| &reference.text)
                    );
                    &mut pending_indexes
                }
            };
            indexes.extend(references.insert(deposits[index].reference).then_some(index));
        }
        let get_key = |index: usize| RowKey::from(deposits[index].reference);
        let credited_keys = Vec::from_iter(credited_indexes.iter().copied().map(get_key));
        let continued = self.continue_named_run(request, &states, &credited_keys).await?;
        let count_rows = |indexes: &[usize], has_reference| {
            let rows = indexes.iter().map(|&index| &request.rows[index]);
            rows.filter(|row| row.reference.is_some() == has_reference).count() as u64
        };
        if !pending_indexes.is_empty() {
            ensure_coded!(continued.has_rows, IdempotencyKeyReused, "{REUSED_NAME}");
            self.check_added_references(request, &pending_indexes).await?;
        }
        let mut markers = Vec::new();
        for (name, has_reference) in
            request.source.idempotency_key.iter().cycle().zip([false, true])
        {
            let credited =
                PaymentCount { has_reference, count: count_rows(&credited_indexes, has_reference) };
            // Only a row without a reference can be one that has lost its reference.
            let is_checked = match has_reference {
                true => count_rows(&pending_indexes, false) > 0,
                false => !pending_indexes.is_empty(),
            };
            if is_checked && credited.is_exceeded(&self.connection, name).await? {
                // Another command may have credited the missing rows since they were looked up.
                anyhow::ensure!(
                    self.fetch_payment_states(request, deposits).await? == states,
                    StalePlan
                );
                return Err(ErrorCode::IdempotencyKeyReused.attach_to(anyhow::anyhow!(REUSED_NAME)));
            }
            let has_absent_rows = has_reference && continued.has_rows;
            let absent_count = if has_absent_rows { continued.absent_count } else { 0 };
            let count = credited.count + absent_count + count_rows(&pending_indexes, has_reference);
            markers.extend(
                PaymentCount { count, ..credited }.plan_markers(&self.connection, name).await?,
            );
        }
        let choose_reference = |index: usize| deposits[index].reference;
        let mut plan =
            plan_operations(&self.connection, request, &pending_indexes, state, choose_reference)
                .await?;
        plan.iter_mut().for_each(|planned| planned.records[0].key = get_key(planned.row_index));

        self.journal.push_run(continued.run);
        // Without records, this run does not replace the one whose rows the request lacks.
        if continued.has_rows {
            self.journal.append_records(&continued.records)?;
            let mut records = index_records(&continued.records);
            let new_keys = credited_keys.into_iter().filter(|key| !records.contains_key(key));
            let observed = new_keys.map(|key| RowRecord::new(key, None)).collect();
            self.record_observations(observed, &mut records).await?;
        }
        Ok((plan, markers))
    }

    /// Returns the run for `request`, which continues the journal's run with its name.
    async fn continue_named_run(
        &mut self,
        request: &Request,
        states: &[DepositState],
        credited_keys: &[RowKey],
    ) -> Result<ContinuedRun> {
        let has_only_references = has_only_references(request);
        let run = Run { has_only_references, ..Run::new(request.source.clone()) };
        let mut continued =
            ContinuedRun { run, records: Vec::new(), absent_count: 0, has_rows: true };
        let Some(earlier) = find_named_run(&self.journal, request).cloned() else {
            return Ok(continued);
        };
        continued.run.first_sequence = earlier.first_sequence;
        let needs_no_rows = earlier.has_only_references && has_only_references;
        match earlier.source.kind {
            OperationKind::Payment if earlier.record_file.is_some() => {
                let records = self.load_records(&earlier).await?;
                let credited_keys = HashSet::<_>::from_iter(credited_keys);
                let absent = records.iter().filter(|it| !credited_keys.contains(&it.key));
                continued.absent_count = absent.count() as u64;
                continued.has_rows = continued.absent_count == 0 || needs_no_rows;
                continued.records = records;
            }
            OperationKind::Payment if needs_no_rows => {}
            OperationKind::Payment => {
                continued.has_rows = self.has_rows_of_release_5(request, &earlier, states).await?;
            }
            OperationKind::Deposit => {}
            OperationKind::Creation | OperationKind::Update => continued.has_rows = false,
        }
        Ok(continued)
    }

    /// Fails if a row of `pending_indexes` may have been credited before it got its reference: under
    /// the request's name, or under a name that the journal has for the request's path.
    async fn check_added_references(
        &self,
        request: &Request,
        pending_indexes: &[usize],
    ) -> Result<()> {
        let Source { idempotency_key, path, .. } = &request.source;
        let path_runs = self.journal.state.runs.iter().filter(|run| {
            let is_named_file =
                run.source.kind == OperationKind::Payment && !run.has_only_references;
            is_named_file && path.is_some() && &run.source.path == path && run.has_results()
        });
        let path_names =
            path_runs.filter_map(|run| Some((run.source.idempotency_key.as_ref()?, Some(run))));
        // These rows account for the first credits of their provider and amount.
        let mut equal_row_counts = HashMap::<Digest, u64>::new();
        for row in
            request.rows.iter().filter(|it| it.reference.is_none() || !request.is_selected(it))
        {
            *equal_row_counts.entry(row.digest).or_default() += 1;
        }
        let mut digests = HashSet::new();
        let rows = pending_indexes.iter().map(|&index| &request.rows[index]);
        let rows = Vec::from_iter(
            rows.filter(|row| row.reference.is_some() && digests.insert(row.digest)),
        );
        for (name, run) in idempotency_key.iter().map(|name| (name, None)).chain(path_names) {
            // A path can have many names, whose records save nearly all lookups.
            let records = run
                .filter(|run| run.record_file.is_some())
                .map(|run| self.journal.read_records(run));
            let records = records.transpose()?.as_deref().map(index_records);
            let deposits = rows.iter().map(|&row| {
                let count = equal_row_counts.get(&row.digest).copied().unwrap_or(0);
                (row, build_named_query(row, Some(name), count))
            });
            let (rows, deposits): (Vec<_>, Vec<_>) = deposits
                .filter(|(_, it)| {
                    records.as_ref().is_none_or(|all| all.contains_key(&it.reference.into()))
                })
                .unzip();
            for (row, state) in rows.iter().zip(fetch_states(&self.connection, &deposits).await?) {
                ensure_coded!(
                    state == DepositState::Unused,
                    AmbiguousRepetition,
                    "{}a deposit with this provider and amount was credited without a \
                     {REFERENCE_COLUMN}, under --idempotency-key {name:?}. If it is the same \
                     payment, remove its reference and use that name. If it is a new one, use \
                     another file name, and do not use that name",
                    request.format_position(row)
                );
            }
        }
        Ok(())
    }
}

fn has_only_references(request: &Request) -> bool {
    request.rows.iter().all(|row| row.reference.is_some())
}

/// Returns the newest run that has applied anything under the name of `request`.
fn find_named_run<'a>(journal: &'a Journal, request: &Request) -> Option<&'a Run> {
    let name = request.source.idempotency_key.as_ref()?;
    let mut runs = journal.state.runs.iter().rev();
    runs.find(|run| run.source.idempotency_key.as_ref() == Some(name) && run.has_results())
}

#[cfg(test)]
mod tests {
    use proofledger_types::{Amount, ProviderId};

    use super::*;

    /// Ledgers keep references for ever, so another derivation would pay every row again.
    #[test]
    fn reference_of_a_named_row_is_stable() {
        let operation =
            MarketOperation::AddCollateral { provider: ProviderId(1), amount: Amount(2) };
        let request = Request::new(vec![RequestRow::new(operation)], None, Some("name".into()));
        assert_eq!(
            identify_payments(&request).unwrap()[0].reference.to_string(),
            "a9a5cdba9c618e70bc6e1a78a752c5f71b17ec7f59459a2145529b36b8b12b47"
        );
    }
}
