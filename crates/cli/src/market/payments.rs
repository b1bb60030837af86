//! Deposits that have the identity of their payment. The ledger records which of them are credited,
//! so any file may be repeated, edited or split, on any machine.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Instant;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use proofledger_client::Client;
use proofledger_types::api::{DepositQuery, DepositState, MAX_DEPOSITS_PER_REQUEST};
use proofledger_types::{Digest, MarketOperation};

use super::journal::{Journal, OperationKind, PlannedOperation, Run, Source};
use super::plan::plan_operations;
use super::request::{Request, RequestRow};
use super::results::{Outcome, RowResult};
use super::send_window::SendWindow;
use super::session::Session;
use crate::connection::Connection;

mod earlier_releases;

pub const REFERENCE_COLUMN: &str = "deposit_reference";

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
    pub async fn apply_payments(&mut self, request: &Request) -> Result<Vec<RowResult>> {
        let deposits = identify_payments(request).context("nothing was applied")?;
        let has_batch = !self.journal.state.batch.is_empty();
        self.settle_batch(|journal, next_sequence| {
            owns_batch(request, &deposits, journal, next_sequence)
        })
        .await?;
        let planned = self.plan_payments(request, &deposits).await;
        let (plan, credited_count) = planned.context(match has_batch {
            true => "nothing more was signed",
            false => "nothing was applied",
        })?;
        let earlier_run = find_named_run(&self.journal, request);
        let first_sequence = earlier_run.and_then(|run| run.first_sequence);
        self.journal.push_run(Run {
            credited_count,
            first_sequence,
            has_only_references: has_only_references(request),
            ..Run::new(request.source.clone())
        });
        self.duplicate_indexes.clear();
        self.apply_plan(&plan, None).await?;

        let mut outcomes = vec![Outcome::AppliedEarlier; deposits.len()];
        plan.iter().for_each(|planned| outcomes[planned.row_index] = Outcome::Applied);
        self.duplicate_indexes.iter().for_each(|&index| outcomes[index] = Outcome::AppliedEarlier);
        let rows = request.rows.iter().zip(outcomes).filter(|(row, _)| request.is_selected(row));
        Ok(rows.map(|(row, outcome)| RowResult::new(row, outcome)).collect())
    }

    /// Returns the operations for the rows that are not credited, and the count of credited payments.
    async fn plan_payments(
        &mut self,
        request: &Request,
        deposits: &[DepositQuery],
    ) -> Result<(Vec<PlannedOperation>, usize)> {
        // A deposit that is credited after this takes a sequence number of the plan, which then fails.
        let state = self.fetch_state().await?;
        let mut states = fetch_states(&self.connection, deposits).await?;
        self.mark_earlier_credits(request, &mut states, state.status.market_sequence).await?;
        let (mut pending_indexes, mut references) = (Vec::new(), HashSet::new());
        let mut credited_count = 0;
        for (index, row) in request.rows.iter().enumerate() {
            match states[index] {
                DepositState::Credited => credited_count += 1,
                _ if !request.is_selected(row) => {}
                state => {
                    ensure_coded!(
                        state == DepositState::Unused,
                        ConflictingDeposit,
                        "{}an earlier deposit has the reference {:?}, but another provider or \
                         amount; restore those, or give this payment a reference of its own",
                        request.format_position(row),
                        row.reference.as_ref().map_or("", |reference| &reference.text)
                    );
                    let is_first = references.insert(deposits[index].reference);
                    pending_indexes.extend(is_first.then_some(index));
                }
            }
        }
        if !pending_indexes.is_empty() {
            self.check_name(request, credited_count).await?;
            self.check_added_references(request, &pending_indexes).await?;
        }
        let choose_reference = |index: usize| deposits[index].reference;
        let plan =
            plan_operations(&self.connection, request, &pending_indexes, &state, choose_reference);
        Ok((plan.await?, credited_count))
    }

    /// Fails if the request lacks a payment that was credited under its name. Then its other rows may
    /// be corrections of that payment, or the name was reused, and equal rows would go unpaid.
    async fn check_name(&mut self, request: &Request, credited_count: usize) -> Result<()> {
        let Some(run) = find_named_run(&self.journal, request) else { return Ok(()) };
        let expected_count = match run.source.kind {
            OperationKind::Payment if run.has_only_references && has_only_references(request) => {
                return Ok(());
            }
            OperationKind::Payment => run.credited_count + run.count_applied_rows(),
            OperationKind::Deposit => return Ok(()),
            OperationKind::Creation | OperationKind::Update => usize::MAX,
        };
        if credited_count >= expected_count {
            return Ok(());
        }
        // `recover` discards the latest operations, which must then be applied again.
        let last_deposit = run.last_applied.as_ref().and_then(get_deposit);
        let states = fetch_states(&self.connection, last_deposit.as_slice()).await?;
        ensure_coded!(
            states == [DepositState::Unused],
            IdempotencyKeyReused,
            "--idempotency-key has been used for other operations. Keep every row that is credited \
             under a name unchanged, and use a new name for other payments"
        );
        Ok(())
    }

    /// Fails if a row of `pending_indexes` may have been credited before it got its reference: under
    /// the request's name, or under a name that the journal has for the request's path.
    async fn check_added_references(
        &self,
        request: &Request,
        pending_indexes: &[usize],
    ) -> Result<()> {
        let Source { idempotency_key, path, .. } = &request.source;
        let path_run = self.journal.state.runs.iter().rfind(|run| {
            let is_named_file =
                run.source.kind == OperationKind::Payment && !run.has_only_references;
            is_named_file
                && path.is_some()
                && &run.source.path == path
                && run.last_applied.is_some()
        });
        let path_name = path_run.and_then(|run| run.source.idempotency_key.as_ref());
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
        for name in BTreeSet::from_iter(idempotency_key.iter().chain(path_name)) {
            let deposits = Vec::from_iter(rows.iter().map(|row| {
                let count = equal_row_counts.get(&row.digest).copied().unwrap_or(0);
                build_named_query(row, Some(name), count)
            }));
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
    runs.find(|run| run.source.idempotency_key.as_ref() == Some(name) && run.last_applied.is_some())
}

/// Returns whether the journal's batch consists of `deposits` that `request` applies. It may skip
/// those below `next_sequence`, which a resubmission cannot apply.
fn owns_batch(
    request: &Request,
    deposits: &[DepositQuery],
    journal: &Journal,
    next_sequence: u64,
) -> bool {
    let rows = HashMap::<_, _>::from_iter(deposits.iter().zip(&request.rows));
    journal.state.batch.iter().all(|planned| {
        let row = get_deposit(planned).and_then(|deposit| rows.get(&deposit));
        row.is_some_and(|row| planned.sequence < next_sequence || request.is_selected(row))
    })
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
