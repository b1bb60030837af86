//! Applies a request exactly once, however often its command is interrupted and repeated.

use std::cell::Cell;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use proofledger_client::{Client, MarketStatus};
use proofledger_types::api::{ItemResult, NodeStatus};
use proofledger_types::{
    CompactAdoption, ProofScheme, ProtocolVersion, ScheduledUpgrade, SigningKey, ValidatorIndex,
    files,
};

use super::MarketArguments;
use super::batch::format_position;
use super::journal::{Journal, PlannedOperation, Run};
use super::plan::plan_operations;
use super::request::Request;
use super::send_window::SendWindow;
use crate::connection::{Connection, SurveyTimeouts};
use crate::output::is_pipe_closed;

/// This many operations fit one request, which a validator orders as a whole.
pub(super) const OPERATIONS_PER_BATCH: usize = 2048;

pub struct Session {
    /// It is current, so that nothing is signed for an old state.
    pub connection: Connection,
    pub key: SigningKey,
    pub journal: Journal,
    pub send_window: Cell<SendWindow>,
    idempotency_key: Option<String>,
}

/// What decides the next operations.
#[derive(PartialEq)]
pub struct MarketState {
    pub status: MarketStatus,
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
        let (expected, actual) = (client.chain().genesis().market_public_key, key.public_key());
        let path = self.key.display();
        ensure!(
            actual == expected,
            "{path} has public key {actual}, but the market's is {expected}"
        );
        let directory = self.journal_directory.clone().unwrap_or_else(|| {
            let key_path: PathBuf = self.key.canonicalize().unwrap_or_else(|_| self.key.clone());
            key_path.with_added_extension("journal")
        });
        let journal = Journal::open(&directory, client.chain().id())?;
        let connection = Session::connect(&client, self.network.validator).await;
        let connection = connection.context(match journal.state.batch.is_empty() {
            true => "nothing was applied",
            false => "nothing was sent, and the result of the previous command is still unknown",
        })?;
        Ok(Session {
            connection,
            key,
            journal,
            send_window: Cell::default(),
            idempotency_key: self.idempotency_key.clone(),
        })
    }
}

impl Session {
    pub async fn connect(
        client: &Client,
        first_choice: Option<ValidatorIndex>,
    ) -> Result<Connection> {
        let connection = Connection::open(client, first_choice, SurveyTimeouts::SIGNATURE).await?;
        let Some(reason) = &connection.stale_reason else { return Ok(connection) };
        bail!(
            "validators with more than 2/3 of stake must be current, but {reason}; `proofledger \
             validators` shows which ones answer"
        )
    }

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
                version: protocol.map_or(1, |protocol| protocol.version),
                proof_scheme: scheme.unwrap_or(genesis.parameters.proof_scheme),
                scheduled_upgrade: protocol.and_then(|protocol| protocol.scheduled_upgrade),
                compact_adoption: protocol.and_then(|protocol| protocol.compact_adoption),
            })
        };
        self.connection.fetch_agreed(fetch).await.context("cannot read the market's state")
    }

    /// Applies the rows of `request` that no earlier command has applied. Its run is then the
    /// journal's newest. Call [`Self::report_success`] last.
    pub async fn apply_request(&mut self, mut request: Request) -> Result<()> {
        request.source.idempotency_key = self.idempotency_key.clone();
        self.settle_batch(&request).await?;
        let state = self.fetch_state().await?;
        let next_sequence = state.status.market_sequence;
        // `recover` can discard applied operations.
        self.journal.state.runs.retain(|run| run.first_sequence < Some(next_sequence));
        request.start_run(&mut self.journal).context("nothing was applied")?;
        self.check_run(next_sequence).await?;
        let run = self.journal.get_newest_run();
        let applied_count = run.count_applied_rows();
        let plan = plan_operations(&self.connection, &request, run, state).await;
        let plan = plan.with_context(|| match applied_count {
            0 => "nothing was applied".into(),
            count => format!("{count} rows are applied, and nothing more was signed"),
        })?;
        if let Some(last) = &run.last_applied {
            let position = format_position(last);
            if run.is_reported && plan.is_empty() && self.idempotency_key.is_none() {
                return Err(report_repeated_file(&format!("up to {position}")));
            }
            print_diagnostic!(
                "Resuming an earlier command, which has applied {applied_count} operations, up to \
                 {position}"
            );
        }
        run.is_reported &= plan.is_empty();
        for batch in plan.chunks(OPERATIONS_PER_BATCH) {
            self.journal.state.batch = batch.to_vec();
            self.journal.write_state().context("the next operations were not signed")?;
            report_batch(batch);
            self.apply_batch(false).await?;
        }
        self.report_duplicates()
    }

    /// Fails if the ledger had credited every row of a file without a name, as the journal would.
    fn report_duplicates(&mut self) -> Result<()> {
        let run = self.journal.get_newest_run();
        let (duplicate_count, applied_count) = (run.duplicate_count, run.count_applied_rows());
        if duplicate_count == 0 {
            return Ok(());
        } else if duplicate_count == applied_count && self.idempotency_key.is_none() {
            self.journal.record_report()?;
            return Err(report_repeated_file("with another journal"));
        }
        print_diagnostic!(
            "A command with another journal had applied {duplicate_count} of these {applied_count} \
             deposits, which were not paid again"
        );
        Ok(())
    }

    /// Restarts the newest run, or fails, if the chain no longer contains its last operation.
    async fn check_run(&mut self, next_sequence: u64) -> Result<()> {
        let Some(last) = self.journal.get_newest_run().last_applied.clone() else { return Ok(()) };
        if last.sequence < next_sequence
            && (!self.is_retained(&last, next_sequence) || self.is_applied(&last).await?)
        {
            return Ok(());
        }
        let (path, run) = (self.journal.path.clone(), self.journal.get_newest_run());
        ensure!(
            run.count_applied_rows() == 1,
            "nothing was applied: an earlier command has applied this file up to {}, which the chain \
             no longer contains, as after `recover`; find the missing rows from the balances, and \
             save them under another name. {} has the record",
            format_position(&last),
            path.display()
        );
        *run = Run::new(run.source.clone());
        Ok(())
    }

    /// Validators recognize an applied operation only while they retain it.
    fn is_retained(&self, planned: &PlannedOperation, next_sequence: u64) -> bool {
        let config = self.connection.client.chain().latest_epoch().config();
        let distance = next_sequence.checked_sub(planned.sequence);
        distance.is_some_and(|distance| distance <= config.retained_operation_count as u64)
    }

    /// Completes the batch that an interrupted command has left if it is of `request`, and cancels
    /// it otherwise.
    async fn settle_batch(&mut self, request: &Request) -> Result<()> {
        let Some(first) = self.journal.state.batch.first().cloned() else { return Ok(()) };
        let next_sequence = self.fetch_state().await?.status.market_sequence;
        let follows_gap = first.sequence > next_sequence;
        if follows_gap {
            self.skip_discarded_sequences(next_sequence..first.sequence).await?;
        }
        ensure!(
            follows_gap || self.is_retained(&first, next_sequence),
            "an interrupted command has signed operations from {}, whose results validators no \
             longer know, because their market sequence is {next_sequence}; compare the balances \
             with {}, and delete that file",
            format_position(&first),
            self.journal.path.display()
        );
        if !follows_gap && request.owns_batch(&self.journal, next_sequence) {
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

fn report_repeated_file(detail: &str) -> anyhow::Error {
    anyhow!(
        "nothing was applied, because an earlier command has applied all of this file, {detail}; to \
         deposit the same amounts again, add a new --idempotency-key"
    )
}

fn report_batch(batch: &[PlannedOperation]) {
    if batch[0].row_number.is_some() {
        print_diagnostic!(
            "Applying {} operations from {}",
            batch.len(),
            format_position(&batch[0])
        );
    }
}
