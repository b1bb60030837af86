//! Applies a request exactly once, however often its command is interrupted and repeated.

use std::cell::Cell;

use anyhow::{Context, Result};
use proofledger_client::{Client, MarketStatus};
use proofledger_types::api::{DepositState, ItemResult, NodeStatus, Rejection};
use proofledger_types::{
    CompactAdoption, Digest, MAX_SUBMIT_BYTES, MarketOperation, Period, ProofScheme,
    ProtocolVersion, SEQUENCES_PER_GENERATION, ScheduledUpgrade, SigningKey, SlotId, encode, files,
};

use super::MarketArguments;
use super::batch::format_position;
use super::customers::add_customer_steps;
use super::existing_slots::match_existing_slots;
use super::journal::{Journal, PlannedOperation, Run, get_default_directory};
use super::payments::{fetch_states, get_deposit};
use super::plan::plan_operations;
use super::refunds::{find_refunded_rows, wait_for_committed_refunds};
use super::request::{Request, RequestRow};
use super::results::{RowResult, collect_results};
use super::send_window::SendWindow;
use crate::connection::{Connection, open_current_connection};
use crate::error::ErrorCode;
use crate::output::{format_count, is_pipe_closed};

/// A batch fits one request, which a validator orders as a whole. Each waits for its commit.
pub(super) const OPERATIONS_PER_BATCH: usize = proofledger_types::MAX_SUBMIT_ITEMS;

pub struct Session {
    /// It is current, so that nothing is signed for an old state.
    pub connection: Connection,
    pub key: SigningKey,
    pub journal: Journal,
    pub send_window: Cell<SendWindow>,
    /// The rows whose deposit another command credited first.
    pub duplicate_indexes: Vec<usize>,
    idempotency_key: Option<String>,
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
        let journal = Journal::open(&directory, client.chain().id())?;
        let connection = open_current_connection(&client, self.network.validator).await;
        let connection = connection.context(match journal.state.batch.is_empty() {
            true => "nothing was applied",
            false => "nothing was sent, and the result of the previous command is still unknown",
        })?;
        self.check_market_key(&connection, &key).await?;
        Ok(Session {
            connection,
            key,
            journal,
            send_window: Cell::default(),
            duplicate_indexes: Vec::new(),
            idempotency_key: self.idempotency_key.clone(),
        })
    }

    async fn check_market_key(&self, connection: &Connection, key: &SigningKey) -> Result<()> {
        let fetch = async |client: Client| Ok(client.get_authority().await?.market_keys);
        let keys = connection.fetch_agreed(fetch).await.context("cannot read the market's key")?;
        let (expected, actual) =
            (keys.last().context("the market has no key")?.public_key, key.public_key());
        let is_replaced = keys.iter().any(|listed| listed.public_key == actual);
        ensure_coded!(
            actual == expected,
            InvalidInput,
            "{} has public key {actual}, {}but the market's is {expected}",
            self.key.display(),
            if is_replaced { "which a rotation has replaced, " } else { "" }
        );
        Ok(())
    }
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
        self.settle_batch(|journal, next_sequence| request.owns_batch(journal, next_sequence))
            .await?;
        let state = self.fetch_state().await?;
        let next_sequence = state.status.market_sequence;
        // `recover` can discard applied operations.
        self.journal.state.runs.retain(|run| run.first_sequence < Some(next_sequence));
        request.start_run(&mut self.journal).context("nothing was applied")?;
        self.check_run(self.journal.state.runs.len() - 1, next_sequence).await?;
        wait_for_committed_refunds(&mut self.connection, request).await?;
        let (connection, run) = (&self.connection, self.journal.get_newest_run());
        let earlier_count = run.count_applied_rows();
        let mut is_pending =
            Vec::from_iter(request.rows.iter().map(|row| request.is_selected(row)));
        run.iter_applied_indexes().for_each(|index| is_pending[index] = false);
        let created =
            run.iter_applied_rows().filter_map(|(index, slot)| Some((index, SlotId(slot?))));
        let mut unlabeled_slots = Vec::from_iter(created.filter(|_| !run.is_reported));
        let build_plan = async {
            let refunded = find_refunded_rows(connection, request, &is_pending).await?;
            refunded.iter().for_each(|&index| is_pending[index] = false);
            let slot_count = state.status.slot_count;
            let existing = match_existing_slots(
                connection,
                request,
                &is_pending,
                slot_count,
                &mut unlabeled_slots,
            )
            .await?;
            let is_new = |index: &usize| is_pending[*index] && !existing.contains_key(index);
            let indexes = Vec::from_iter((0..is_pending.len()).filter(is_new));
            // Equal deposits of two machines must not pass for each other.
            let draw_reference = |_| Digest(rand::random());
            let plan =
                plan_operations(connection, request, &indexes, &state, draw_reference).await?;
            anyhow::Ok((plan, existing, refunded))
        };
        let (plan, existing_slots, refunded) =
            build_plan.await.with_context(|| match earlier_count {
                0 => "nothing was applied".into(),
                count => format!(
                    "{} applied, and nothing more was signed",
                    format_count(count, "row is", "rows are")
                ),
            })?;
        let check = self.journal.state.created.check_plan(request, &plan);
        check
            .map_err(|error| ErrorCode::InvalidInput.attach_to(error))
            .context("nothing was signed")?;
        let run = self.journal.get_newest_run();
        if let Some(last) = &run.last_applied {
            print_diagnostic!(
                "Resuming an earlier command, which has applied {earlier_count} operations, up to {}",
                format_position(last)
            );
        }
        run.is_reported &= plan.is_empty();
        for step in add_customer_steps(request, plan, unlabeled_slots, next_sequence) {
            self.apply_plan(&step, scheme).await?;
        }
        let run = self.journal.get_newest_run();
        Ok(collect_results(request, run, earlier_count, existing_slots, refunded))
    }

    /// Records, signs and applies `plan` in batches, as part of the journal's newest run.
    pub async fn apply_plan(
        &mut self,
        mut plan: &[PlannedOperation],
        scheme: Option<ProofScheme>,
    ) -> Result<()> {
        while let Some(batch) =
            plan.split_off(..count_batch_operations(plan)).filter(|batch| !batch.is_empty())
        {
            if let (MarketOperation::AssignSlot { .. }, Some(scheme)) =
                (&batch[batch.len() - 1].operation, scheme)
            {
                self.check_scheme(scheme).await?;
            }
            self.journal.state.batch = batch.to_vec();
            self.journal.write_state().context("the next operations were not signed")?;
            report_batch(batch);
            self.apply_batch(false).await?;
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

    /// Restarts the run at `run_index`, or fails, if the chain no longer contains its last operation.
    pub async fn check_run(&mut self, run_index: usize, next_sequence: u64) -> Result<()> {
        let Some(last) = self.journal.state.runs[run_index].last_applied.clone() else {
            return Ok(());
        };
        let is_in_chain = match get_deposit(&last) {
            _ if last.sequence >= next_sequence => false,
            Some(deposit) if precedes_recovery(&last, next_sequence) => {
                fetch_states(&self.connection, &[deposit]).await? != [DepositState::Unused]
            }
            _ => !self.is_retained(&last, next_sequence) || self.is_applied(&last).await?,
        };
        if is_in_chain {
            return Ok(());
        }
        let run = &mut self.journal.state.runs[run_index];
        ensure_coded!(
            run.count_applied_rows() == 1,
            AmbiguousRepetition,
            "nothing was applied: an earlier command has applied this file up to {}, which the chain \
             no longer contains, as after `recover`; find the missing rows, and save them under \
             another name. {} has the record",
            format_position(&last),
            self.journal.path.display()
        );
        *run = Run::new(run.source.clone());
        Ok(())
    }

    /// Validators recognize an applied operation only while they retain it.
    fn is_retained(&self, planned: &PlannedOperation, next_sequence: u64) -> bool {
        use MarketOperation::{AddCollateral, Deposit};
        let config = self.connection.client.chain().latest_epoch().config();
        let distance = match precedes_recovery(planned, next_sequence) {
            // A recovery skips sequence numbers, which leaves only a lower bound of the distance.
            // That must not decide whether money is paid again.
            true if matches!(planned.operation, AddCollateral { .. } | Deposit { .. }) => None,
            true => Some(next_sequence % SEQUENCES_PER_GENERATION),
            false => next_sequence.checked_sub(planned.sequence),
        };
        distance.is_some_and(|distance| distance <= config.retained_operation_count as u64)
    }

    /// Completes the batch that an interrupted command has left if `owns_batch` holds for the journal
    /// and the next sequence number, and cancels it otherwise.
    pub async fn settle_batch(&mut self, owns_batch: impl Fn(&Journal, u64) -> bool) -> Result<()> {
        let Some(first) = self.journal.state.batch.first().cloned() else { return Ok(()) };
        let next_sequence = self.fetch_state().await?.status.market_sequence;
        let follows_gap = first.sequence > next_sequence;
        if follows_gap {
            self.skip_discarded_sequences(next_sequence..first.sequence).await?;
        }
        if !follows_gap && !self.is_retained(&first, next_sequence) {
            return self.settle_old_batch(next_sequence).await;
        }
        if !follows_gap && owns_batch(&self.journal, next_sequence) {
            report_batch(&self.journal.state.batch);
            return self.apply_batch(true).await;
        }
        let context =
            "nothing of this command was signed, because an interrupted one is not settled";
        let results = self.cancel_batch().await.context(context)?;
        let applied_count = results.iter().filter(|&&result| result == ItemResult::Applied).count();
        print_diagnostic!(
            "warning: an interrupted command had signed {} operations from {}; {applied_count} of \
             them are applied, and the others are now cancelled",
            results.len(),
            format_position(&first)
        );
        Ok(())
    }

    /// Records the results of a batch whose sequence numbers were used too long ago for validators to
    /// retain them. That is possible only for deposits, by their references.
    async fn settle_old_batch(&mut self, next_sequence: u64) -> Result<()> {
        let batch = &self.journal.state.batch;
        let deposits = Vec::from_iter(batch.iter().filter_map(get_deposit));
        ensure_coded!(
            deposits.len() == batch.len(),
            UnknownResult,
            "an interrupted command has signed operations from {}, whose results validators no \
             longer know, because their market sequence is {next_sequence}; compare the ledger with \
             the `batch` in {}, and set that to []",
            format_position(&batch[0]),
            self.journal.path.display()
        );
        let states = fetch_states(&self.connection, &deposits).await?;
        let results = states.into_iter().map(|state| match state {
            DepositState::Credited => ItemResult::Applied,
            _ => ItemResult::Rejected { reason: Rejection::SequenceUsed },
        });
        self.record_results(&Vec::from_iter(results));
        self.journal.write_state()
    }

    /// Prints `text`. Once that is recorded, the same options are a new operation.
    pub fn report_success(mut self, text: &str) -> Result<()> {
        match print_line!("{text}") {
            Err(error) if is_pipe_closed() => return Err(error.into()),
            Err(error) => print_diagnostic!("warning: cannot print the result ({error}): {text}"),
            Ok(()) => {}
        }
        if let Err(error) = self.journal.record_report() {
            print_diagnostic!(
                "warning: {error:#}; the next command with the same input will only resume this one"
            );
        }
        Ok(())
    }
}

/// Returns how many operations from the start of `plan` fit one request.
fn count_batch_operations(plan: &[PlannedOperation]) -> usize {
    /// The sequence number, the signature and the tags.
    const ENVELOPE_BYTES: usize = 80;
    let sizes = plan.iter().take(OPERATIONS_PER_BATCH).scan(0, |byte_count, planned| {
        *byte_count += ENVELOPE_BYTES + encode(&planned.operation).len();
        Some(*byte_count)
    });
    sizes.take_while(|&byte_count| byte_count <= MAX_SUBMIT_BYTES).count()
}

fn precedes_recovery(planned: &PlannedOperation, next_sequence: u64) -> bool {
    planned.sequence / SEQUENCES_PER_GENERATION < next_sequence / SEQUENCES_PER_GENERATION
}

fn report_batch(batch: &[PlannedOperation]) {
    if batch[0].row_number.is_some() {
        print_diagnostic!(
            "Applying {} from {}",
            format_count(batch.len(), "operation", "operations"),
            format_position(&batch[0])
        );
    }
}
