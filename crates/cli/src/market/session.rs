//! Applies a request exactly once, however often its command is interrupted and repeated.
//!
//! A plan is made for one market sequence number. If another operation takes one of its numbers, the
//! command settles its batch and starts again, exactly as its repetition would.

use std::cell::Cell;
use std::collections::HashSet;
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use proofledger_client::{Client, MarketStatus};
use proofledger_types::api::{NodeStatus, Rejection};
use proofledger_types::{
    CompactAdoption, Digest, MAX_SUBMIT_BYTES, MarketOperation, Period, ProofScheme,
    ProtocolVersion, PublicKey, ScheduledUpgrade, SigningKey, encode, files,
};

use super::MarketArguments;
use super::batch::format_position;
use super::customers::{fill_extent_quotas, merge_plan, plan_labels, review_labels};
use super::existing_slots::match_existing_slots;
use super::journal::{
    Journal, OperationKind, PlannedOperation, RowKey, RowRecord, RowRecords, RowState,
    find_directory, get_default_directory, has_journal, link_directory, register_directory,
};
use super::markers::{build_completion_marker, plan_markers};
use super::plan::plan_operations;
use super::refunds::{find_refunded_rows, wait_for_committed_refunds};
use super::request::{Request, RequestRow};
use super::results::{RowResult, collect_results};
use super::runs::ResumedRun;
use super::send_window::SendWindow;
use crate::connection::{Connection, open_current_connection};
use crate::error::ErrorCode;
use crate::output::{escape_lines, format_count, is_pipe_closed};

/// A batch fits one request, which a validator orders as a whole. Each waits for its commit.
pub(super) const OPERATIONS_PER_BATCH: usize = proofledger_types::MAX_SUBMIT_ITEMS;
/// A command fails after this many consecutive stale plans that have applied no row.
const MAX_STALE_PLAN_COUNT: u32 = 30;
/// The random delay before the next plan is at most this long, times the count of those plans.
const BACKOFF_STEP: Duration = Duration::from_millis(200);

pub struct Session {
    /// It is current, so that nothing is signed for an old state.
    pub connection: Connection,
    pub key: SigningKey,
    pub journal: Journal,
    pub send_window: Cell<SendWindow>,
    /// That of the plan's state, plus the operations of the plan that are applied.
    pub next_sequence: u64,
    /// The rows that this command has applied.
    pub applied_keys: HashSet<RowKey>,
    idempotency_key: Option<String>,
}

/// The state for which the plan was made has changed. The journal has no batch.
#[derive(Debug, thiserror::Error)]
#[error("other market operations keep taking its sequence numbers")]
pub struct StalePlan;

#[derive(Default)]
pub struct Plan {
    pub operations: Vec<PlannedOperation>,
    /// They set the customers of slots that exist.
    pub labels: Vec<PlannedOperation>,
}

/// What decides the next operations.
#[derive(PartialEq)]
pub struct MarketState {
    pub status: MarketStatus,
    /// The open one.
    pub period: Period,
    pub version: ProtocolVersion,
    /// The scheme of new slots.
    pub proof_scheme: ProofScheme,
    pub scheduled_upgrade: Option<ScheduledUpgrade>,
    pub compact_adoption: Option<CompactAdoption>,
}

impl MarketArguments {
    pub(super) async fn open_session(&self) -> Result<Session> {
        let client = self.network.create_client()?;
        let seed = files::read_key_file(&self.key).context("cannot read the market key (--key)")?;
        let key = seed.to_signing_key();
        let directory =
            self.journal_directory.clone().unwrap_or_else(|| get_default_directory(&self.key));
        let chain_id = client.chain().id();
        let open_journal = async || {
            let journal = Journal::open(&directory, chain_id)?;
            let connection = open_current_connection(&client, self.network.validator).await;
            let connection = connection.context(match journal.state.batch.is_empty() {
                true => "nothing was applied",
                false => {
                    "nothing was sent, and the result of the previous command is still unknown"
                }
            })?;
            let replaced_keys = self.check_market_key(&connection, &key).await?;
            anyhow::Ok((journal, connection, replaced_keys))
        };
        let (mut journal, mut connection, replaced_keys) = open_journal().await?;
        if self.journal_directory.is_none() {
            let has_operations =
                async |client: Client| Ok(client.get_status().await?.ledger.market_sequence > 0);
            if !has_journal(&directory, chain_id)
                && !replaced_keys.is_empty()
                && connection.fetch_agreed(has_operations).await?
            {
                drop(journal);
                link_earlier_journal(&directory, chain_id, &replaced_keys)?;
                (journal, connection, _) = open_journal().await?;
            }
            // Without this entry, the next key is refused until it is given a journal.
            _ = register_directory(&directory, chain_id, key.public_key());
        }
        Ok(Session {
            connection,
            key,
            journal,
            send_window: Cell::default(),
            next_sequence: 0,
            applied_keys: HashSet::new(),
            idempotency_key: self.idempotency_key.clone(),
        })
    }

    /// Fails unless `key` is the market's. Returns the keys that it has replaced, the oldest first.
    async fn check_market_key(
        &self,
        connection: &Connection,
        key: &SigningKey,
    ) -> Result<Vec<PublicKey>> {
        let fetch = async |client: Client| Ok(client.get_authority().await?.market_keys);
        let keys = connection.fetch_agreed(fetch).await.context("cannot read the market's key")?;
        let mut keys = Vec::from_iter(keys.iter().map(|listed| listed.public_key));
        let (expected, actual) = (keys.pop().context("the market has no key")?, key.public_key());
        ensure_coded!(
            actual == expected,
            InvalidInput,
            "{} has public key {actual}, {}but the market's is {expected}",
            self.key.display(),
            if keys.contains(&actual) { "which a rotation has replaced, " } else { "" }
        );
        Ok(keys)
    }
}

/// Links `directory` to the journal of one of `replaced_keys`. An empty journal would apply their named
/// and interrupted commands again, so it fails if it finds none.
fn link_earlier_journal(
    directory: &Path,
    chain_id: Digest,
    replaced_keys: &[PublicKey],
) -> Result<()> {
    let earlier = replaced_keys.iter().rev().find_map(|&key| find_directory(chain_id, key));
    let name = directory.display();
    let earlier = earlier.ok_or_else(|| {
        ErrorCode::AmbiguousRepetition.attach_to(anyhow!(
            "nothing was applied: this key has replaced another one, and {name} does not have the \
             journal of that key. Move the files of its journal there. If this operator has none, \
             run one command with --journal-directory {name}"
        ))
    })?;
    print_diagnostic!("Linking {name} to the replaced key's journal {}", earlier.display());
    link_directory(&earlier, directory)
}

impl Session {
    pub async fn fetch_state(&self) -> Result<MarketState> {
        let fetch = async |client: Client| {
            let NodeStatus { ledger, protocol, .. } = client.get_status().await?;
            let (protocol, genesis) = (protocol.as_ref(), client.chain().genesis());
            let scheme = protocol.and_then(|protocol| protocol.proof_scheme);
            Ok(MarketState {
                status: MarketStatus {
                    provider_count: ledger.provider_count,
                    customer_count: ledger.customer_count,
                    slot_count: ledger.slot_count,
                    market_sequence: ledger.market_sequence,
                },
                period: ledger.period,
                version: protocol.map_or(1, |protocol| protocol.version),
                proof_scheme: scheme.unwrap_or(genesis.parameters.proof_scheme),
                scheduled_upgrade: protocol.and_then(|protocol| protocol.scheduled_upgrade),
                compact_adoption: protocol.and_then(|protocol| protocol.compact_adoption),
            })
        };
        let state = self.connection.fetch_agreed(fetch).await;
        let state = state.context("cannot read the market's state")?;
        anyhow::ensure!(
            state.version >= proofledger_types::MIN_LIVE_PROTOCOL_VERSION,
            "the network runs protocol version {}, which this release does not support; see \
             `proofledger migrate`",
            state.version
        );
        Ok(state)
    }

    pub async fn apply_operation(&mut self, operation: MarketOperation) -> Result<()> {
        let request =
            Request::new(vec![RequestRow::new(operation)], None, self.idempotency_key.clone());
        self.apply_request(&request, None).await.map(drop)
    }

    /// Applies the rows of `request` that no earlier command has applied. Its run is then the
    /// journal's newest. Call [`Self::report_success`] last.
    ///
    /// `scheme` is the one for which the commitments of `request` were selected.
    pub async fn apply_request(
        &mut self,
        request: &Request,
        scheme: Option<ProofScheme>,
    ) -> Result<Vec<RowResult>> {
        let (mut stale_count, mut applied_count) = (0, 0);
        let error = loop {
            let result = match self.fetch_plan_state().await {
                Ok(state) if request.source.kind == OperationKind::Payment => {
                    self.apply_payments(request, &state).await
                }
                Ok(state) => self.apply_rows(request, &state, scheme).await,
                Err(error) => return Err(error),
            };
            match result {
                Ok(results) => return Ok(results),
                Err(error) if !error.is::<StalePlan>() => break error,
                Err(_) => {}
            }
            stale_count = if self.applied_keys.len() > applied_count { 1 } else { stale_count + 1 };
            applied_count = self.applied_keys.len();
            if stale_count == MAX_STALE_PLAN_COUNT {
                break ErrorCode::Rejected { reason: Rejection::SequenceUsed }.attach_to(anyhow!(
                    "the command was rejected after applying {}, because {StalePlan}; run the same \
                     command again",
                    format_count(applied_count, "row", "rows")
                ));
            }
            tokio::time::sleep((BACKOFF_STEP * stale_count).mul_f64(rand::random())).await;
            self.send_window.take();
            let connection = open_current_connection(&self.connection.client, None).await;
            self.connection = connection.context("the command is unfinished; run it again")?;
        };
        Err(self.report_unlabeled_slots(request, error))
    }

    /// Adds to the rejection `error` that slots exist without their customer, if any do.
    fn report_unlabeled_slots(&self, request: &Request, error: anyhow::Error) -> anyhow::Error {
        let code = ErrorCode::classify_error(&error);
        if !matches!(code, ErrorCode::Rejected { .. }) {
            return error;
        }
        let records = self.journal.read_newest_records().unwrap_or_default().into_values();
        let unlabeled = records.filter(|record| record.state == RowState::Unlabeled);
        let Some(slot) = unlabeled.filter_map(|record| record.value).min() else { return error };
        let code = if request.source.path.is_some() { code } else { ErrorCode::Incomplete };
        code.attach_to(anyhow!(
            "{error:#}. Slot {slot} and any later one of this command are created, and get their \
             customer only from that repetition"
        ))
    }

    /// Returns the state for the next plan, in which no signed operation can still apply.
    async fn fetch_plan_state(&mut self) -> Result<MarketState> {
        self.settle_interrupted_batch().await?;
        let state = self.fetch_state().await?;
        self.next_sequence = state.status.market_sequence;
        // What the plan reads must not be older than its sequence number.
        self.connection.require_market_sequence(self.next_sequence);
        Ok(state)
    }

    async fn apply_rows(
        &mut self,
        request: &Request,
        state: &MarketState,
        scheme: Option<ProofScheme>,
    ) -> Result<Vec<RowResult>> {
        let ResumedRun { mut records, created_slots, lacks_matches } =
            self.start_run(request).await.context(self.describe_progress())?;
        let review = review_labels(&self.connection, request, &records).await?;
        self.record_observations(review.records, &mut records).await?;
        if !review.restorations.is_empty() {
            let plan = Plan { labels: review.restorations, ..Plan::default() };
            self.apply_plan(request, plan, None).await?;
            return Err(StalePlan.into());
        }
        wait_for_committed_refunds(&mut self.connection, request).await?;
        let earlier_count = records.values().filter(|record| !record.is_matched).count();
        let planned = self.plan_rows(request, state, &records, &created_slots).await;
        let (mut plan, matches) = planned.with_context(|| match earlier_count {
            0 => "nothing was applied".into(),
            count => format!(
                "{} applied, and nothing more was signed",
                format_count(count, "row is", "rows are")
            ),
        })?;
        let marker = build_completion_marker(request);
        let missing_marker = plan_markers(&self.connection, marker.as_slice()).await?;
        let is_completed = marker.is_some() && missing_marker.is_empty();
        if let Some(first) = plan.operations.first()
            && (is_completed || lacks_matches && request.source.has_orders)
        {
            // Another command may have completed the rows since their slots were listed.
            anyhow::ensure!(self.fetch_state().await?.status == state.status, StalePlan);
            return Err(ErrorCode::AmbiguousRepetition.attach_to(anyhow!(
                "nothing was applied: {}an earlier command has completed this input, and this journal \
                 does not have the slot that it got, which may be moved or released. Use the journal \
                 of that command, or for a new order a new --idempotency-key",
                request.format_position(&request.rows[first.row_index])
            )));
        }
        let check = self.journal.state.created.check_plan(request, &plan.operations);
        check
            .map_err(|error| ErrorCode::InvalidInput.attach_to(error))
            .context("nothing was signed")?;
        plan.labels.extend(plan_labels(request, review.unlabeled));
        self.record_observations(matches, &mut records).await?;
        let run = self.journal.get_newest_run();
        if let Some(last) = run.last_applied.as_ref().filter(|_| self.applied_keys.is_empty()) {
            print_diagnostic!(
                "Resuming an earlier command, which has applied {earlier_count} operations, up to {}",
                format_position(last)
            );
        }
        run.is_reported &= plan.operations.is_empty() && plan.labels.is_empty();
        drop(records);
        self.apply_plan(request, plan, scheme).await?;
        let records = self.journal.read_newest_records()?;
        if request.rows.iter().all(|row| records.contains_key(&row.key)) {
            self.apply_plan(request, Plan { operations: missing_marker, ..Plan::default() }, None)
                .await?;
        }
        Ok(collect_results(request, &records, &self.applied_keys))
    }

    /// Returns the context of an error that precedes the signatures of a plan.
    pub fn describe_progress(&self) -> &'static str {
        match self.applied_keys.is_empty() {
            true => "nothing was applied",
            false => "some rows are applied, and nothing more was signed",
        }
    }

    /// Returns the plan for the rows without a result, and the records of those that need no operation.
    async fn plan_rows(
        &self,
        request: &Request,
        state: &MarketState,
        records: &RowRecords,
        created_slots: &HashSet<u32>,
    ) -> Result<(Plan, Vec<RowRecord>)> {
        let connection = &self.connection;
        let mut is_pending =
            Vec::from_iter(request.rows.iter().map(|row| match records.get(&row.key) {
                Some(record) => matches!(record.state, RowState::OverwroteQuota(_)),
                None => request.is_selected(row),
            }));
        for index in find_refunded_rows(connection, request, &is_pending).await? {
            is_pending[index] = false;
        }
        let (mut matches, mut unlabeled) = (Vec::new(), Vec::new());
        let slot_count = state.status.slot_count;
        for (index, (slot, customer)) in
            match_existing_slots(connection, request, (records, &is_pending), slot_count).await?
        {
            let row = &request.rows[index];
            let is_matched = !created_slots.contains(&slot.0);
            let record = RowRecord { is_matched, ..RowRecord::new(row.key, Some(slot.0)) };
            match customer.is_none() && row.customer.is_some() {
                true => unlabeled.push((index, record)),
                false => matches.push(record),
            }
            is_pending[index] = false;
        }
        let indexes = Vec::from_iter((0..is_pending.len()).filter(|&index| is_pending[index]));
        // Equal deposits of two machines must not pass for each other.
        let draw_reference = |_| Digest(rand::random());
        let mut operations =
            plan_operations(connection, request, &indexes, state, draw_reference).await?;
        fill_extent_quotas(connection, (request, records), &mut operations).await?;
        Ok((
            Plan { operations: merge_plan(operations), labels: plan_labels(request, unlabeled) },
            matches,
        ))
    }

    /// Adds `observed`, which queries and no operation have established, to the newest run and to `records`.
    pub async fn record_observations(
        &mut self,
        mut observed: Vec<RowRecord>,
        records: &mut RowRecords,
    ) -> Result<()> {
        if observed.is_empty() {
            return Ok(());
        }
        // The answers can include operations that followed the plan's state.
        let end_sequence = self.fetch_state().await?.status.market_sequence;
        for record in &mut observed {
            record.end_sequence = end_sequence;
            match record.state {
                RowState::Pending => records.remove(&record.key),
                _ => records.insert(record.key, *record),
            };
        }
        self.journal.append_records(&observed)
    }

    /// Applies `plan` in batches, as part of the journal's newest run.
    ///
    /// A slot's customer is signed only in a batch after its creation, because until then another
    /// command can take the slot's identifier.
    ///
    /// The ledger applies the rest of a batch whose first sequence numbers another command has taken.
    /// A creation also needs the next slot identifier, so it cannot apply once any other kind of
    /// operation has taken one of those numbers. Each batch of an `assign` file therefore starts with
    /// its creations, and ends with another kind. Two such files then never apply each other's rows.
    pub async fn apply_plan(
        &mut self,
        request: &Request,
        Plan { operations, mut labels }: Plan,
        scheme: Option<ProofScheme>,
    ) -> Result<()> {
        let mut operations = operations.into_iter();
        while operations.len() + labels.len() > 0 {
            let mut capacity = BatchCapacity::new(self.send_window.get());
            let mut tail = Vec::from_iter(labels.drain(..capacity.reserve_operations(&labels)));
            let has_rows = operations.as_slice().first().is_some_and(|planned| planned.is_row);
            if tail.is_empty() && has_rows && request.source.has_orders {
                tail.push(PlannedOperation::new(MarketOperation::CANCELLATION));
                capacity.reserve_operations(&tail);
            }
            let count = capacity.reserve_operations(operations.as_slice());
            let mut batch = Vec::from_iter(operations.by_ref().take(count));
            if let (Some(MarketOperation::AssignSlot { .. }), Some(scheme)) =
                (batch.first().map(|planned| &planned.operation), scheme)
            {
                self.check_scheme(scheme).await?;
            }
            let records = batch.iter().filter_map(|it| Some((it.row_index, *it.records.first()?)));
            labels.extend(plan_labels(request, records));
            batch.append(&mut tail);
            self.apply_batch(batch).await?;
        }
        Ok(())
    }

    /// Fails unless new slots have `scheme` for a whole further period, in which a batch commits.
    /// Nobody could accept a `compact` slot with a commitment of the earlier scheme.
    async fn check_scheme(&self, scheme: ProofScheme) -> Result<()> {
        if scheme == ProofScheme::Compact {
            return Ok(());
        }
        let MarketState { period, proof_scheme, compact_adoption, .. } = self.fetch_state().await?;
        let first_period = compact_adoption.map(|adoption| adoption.first_period);
        ensure_coded!(
            proof_scheme == scheme && first_period.is_none_or(|first| first > period + 1),
            AdoptionPending,
            "the remaining rows were not signed, because their slots could become `compact` ones, \
             which start by period {}; run the same command again then, with `compact` commitments",
            first_period.unwrap_or(period)
        );
        Ok(())
    }

    /// Prints `text`. Once that has succeeded and is recorded, the same options are a new operation.
    pub fn report_success(mut self, text: &str) -> Result<()> {
        let printed = print_line!("{text}").or_else(|error| {
            if is_pipe_closed() {
                return Err(error);
            }
            let text = escape_lines(text);
            writeln!(std::io::stderr(), "warning: cannot print the result ({error}): {text}")
        });
        let recorded = match printed {
            Ok(()) => self.journal.record_report(),
            Err(_) => self.journal.write_state(),
        };
        if let Err(error) = recorded {
            print_diagnostic!(
                "warning: {error:#}; the next command with the same input will only resume this one"
            );
        }
        Ok(printed?)
    }
}

/// What one request can still take.
struct BatchCapacity {
    operation_count: usize,
    byte_count: usize,
}

impl BatchCapacity {
    fn new(window: SendWindow) -> Self {
        const HEADER_BYTES: usize = 8;
        Self {
            operation_count: window.operation_count,
            byte_count: MAX_SUBMIT_BYTES - HEADER_BYTES,
        }
    }

    /// Takes as many operations from the start of `plan` as fit, and returns their count.
    fn reserve_operations(&mut self, plan: &[PlannedOperation]) -> usize {
        /// The sequence number, the signature and the tags.
        const ENVELOPE_BYTES: usize = 80;
        /// The SDK counts each item as at least this long, and splits what then exceeds a request.
        const MIN_ITEM_BYTES: usize = MAX_SUBMIT_BYTES / OPERATIONS_PER_BATCH;
        let fitting = plan.iter().take(self.operation_count).map_while(|planned| {
            let size = MIN_ITEM_BYTES.max(ENVELOPE_BYTES + encode(&planned.operation).len());
            self.byte_count.checked_sub(size).map(|rest| self.byte_count = rest)
        });
        let count = fitting.count();
        self.operation_count -= count;
        count
    }
}

#[test]
fn batch_of_short_operations_fits_one_request_of_the_sdk() {
    let mut window = SendWindow::default();
    window.operation_count = OPERATIONS_PER_BATCH;
    let plan = vec![PlannedOperation::new(MarketOperation::CANCELLATION); OPERATIONS_PER_BATCH];
    assert_eq!(BatchCapacity::new(window).reserve_operations(&plan), OPERATIONS_PER_BATCH - 1);
}
