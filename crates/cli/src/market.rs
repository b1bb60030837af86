//! `proofledger market`.

mod apply;
mod assigned;
mod authority;
mod batch;
mod created;
mod customers;
mod existing_slots;
mod grace;
mod journal;
mod log;
mod markers;
mod operation_log;
mod payments;
mod plan;
mod preconditions;
mod proposals;
mod reference;
mod refunds;
mod request;
mod results;
mod rotation;
mod runs;
mod scheme;
mod send_window;
mod session;
mod statement;
mod upgrade;

use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use proofledger_types::{
    Amount, CustomerId, CustomerRecord, Digest, MarketOperation, ProofScheme, ProviderId,
    ProviderRecord, PublicKey, SlotContent, SlotId, SlotRecord,
};

pub use self::assigned::{AssignedContents, find_first_compact_slot};
use self::customers::CUSTOMER_COLUMN;
use self::payments::REFERENCE_COLUMN;
use self::reference::{DepositReference, parse_reference};
use self::request::RequestRow;
use self::upgrade::ScheduleUpgrade;
pub use self::upgrade::describe_protocol;
use crate::connection::Connection;
use crate::listing::ListOptions;
use crate::network::NetworkOptions;
use crate::rows::{
    CsvRecord, check_slot_size, list_commitment_columns, parse_public_key, parse_slot_details,
    parse_slot_row,
};
use crate::table::Row;

/// Change the market's providers, customers, collateral and slots
///
/// Operations are signed with the market key and take effect when the next period opens.
/// `assign` and `move` make an offer, which takes effect only after its provider has accepted it.
/// With --from-csv, every row is checked before the first one is signed.
///
/// After any failure or interruption, run the same command again. It applies only what is missing.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger market register-provider --public-key \"$(proofledger keygen new.key)\" --collateral 5000
  proofledger market add-collateral --provider 2 --amount 1000 --reference INV-2027-0042
  proofledger market assign --from-csv new-slots.csv --csv > assigned-slots.csv
  proofledger market schedule-upgrade --protocol-version 6 --first-period 900
  proofledger market move --slot 7 --provider 2 --key secrets/market.key")]
pub struct MarketArguments {
    #[command(subcommand)]
    command: MarketCommand,
    /// The market's key file
    #[arg(long, value_name = "FILE", env = "PROOFLEDGER_MARKET_KEY", global = true)]
    #[arg(default_value = "market.key")]
    key: PathBuf,
    /// Where commands record what they sign, in order to resume [default: the key file's path
    /// with `.journal` appended]
    #[arg(long, value_name = "DIRECTORY", env = "PROOFLEDGER_MARKET_JOURNAL", global = true)]
    journal_directory: Option<PathBuf>,
    /// A name for this command, such as `payouts-2027-01`. All commands with one name apply their
    /// operations once in total. A deposit file needs one unless every row has a deposit_reference
    #[arg(long, value_name = "TEXT", global = true, value_parser = journal::parse_idempotency_key)]
    idempotency_key: Option<String>,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    network: NetworkOptions,
}

#[derive(Subcommand)]
enum MarketCommand {
    /// Register a provider (CSV columns: provider, public_key, collateral)
    RegisterProvider(Input<RegisterProvider>),
    /// Register a customer (CSV columns: customer, public_key, challenge_quota)
    RegisterCustomer(Input<RegisterCustomer>),
    /// Add to a provider's collateral (CSV columns: provider, amount, deposit_reference)
    AddCollateral(Input<AddCollateral>),
    /// Offer a new slot to a provider (CSV columns: provider, commitment, size_bytes; optionally slot,
    /// copy_number, slot_customer)
    Assign(Input<AssignSlot>),
    /// Offer a slot to another provider (CSV columns: slot, provider)
    Move(Input<MoveSlot>),
    /// End all obligations for a slot, and withdraw its offer (CSV column: slot)
    Release(Input<ReleaseSlot>),
    /// Set or remove the customer of a slot (CSV columns: slot, customer; `none` removes it)
    SetCustomer(Input<customers::SetCustomer>),
    /// Replace a customer's quotas (CSV columns: customer, challenge_quota; optionally extent_quota)
    SetQuota(Input<customers::SetQuota>),
    /// Give the amount of a slash back to its provider, once (CSV columns: slash; optionally reason, provider,
    /// amount, slot, period)
    Refund(Input<refunds::RefundSlash>),
    /// List the offers that wait for their acceptance or for the next period; needs no key
    Offers {
        /// List only the offers to this provider
        #[arg(long)]
        provider: Option<ProviderId>,
        #[command(flatten)]
        list: ListOptions,
    },
    Log(log::LogArguments),
    Statement(statement::StatementArguments),
    /// Schedule or reschedule the next protocol version
    ScheduleUpgrade(ScheduleUpgrade),
    /// Cancel the scheduled protocol version, at any time before it starts
    CancelUpgrade,
    /// Make `compact` the scheme of new slots, on a network that was founded with another one
    AdoptCompact(scheme::AdoptCompact),
    /// Let deadlines pass again after `migrate` or `recover`, once the providers are ready
    EndGrace,
    /// Give a provider or customer the new key that its `key-rotation` file requests, at once
    RotateKey {
        file: PathBuf,
    },
    #[command(flatten)]
    Authority(authority::AuthorityCommand),
    #[command(flatten)]
    Proposal(proposals::ProposalCommand),
}

impl MarketArguments {
    pub async fn run(self) -> Result<()> {
        match &self.command {
            MarketCommand::RegisterProvider(input) => self.apply_input(input).await,
            MarketCommand::RegisterCustomer(input) => self.apply_input(input).await,
            MarketCommand::AddCollateral(input) => self.apply_input(input).await,
            MarketCommand::Assign(input) => self.apply_input(input).await,
            MarketCommand::Move(input) => self.apply_input(input).await,
            MarketCommand::Release(input) => self.apply_input(input).await,
            MarketCommand::SetCustomer(input) => self.apply_input(input).await,
            MarketCommand::SetQuota(input) => self.apply_input(input).await,
            MarketCommand::Refund(input) => self.apply_input(input).await,
            MarketCommand::Offers { provider, list } => {
                let connection = self.network.connect().await?;
                list.print_list(&connection, |client| client.list_offers(*provider)).await
            }
            MarketCommand::Log(arguments) => arguments.run(&self.network).await,
            MarketCommand::Statement(arguments) => arguments.run(&self.network).await,
            MarketCommand::ScheduleUpgrade(options) => self.change_schedule(Some(options)).await,
            MarketCommand::AdoptCompact(options) => self.adopt_compact(options).await,
            MarketCommand::EndGrace => self.end_grace().await,
            MarketCommand::RotateKey { file } => self.rotate_key(file).await,
            MarketCommand::Proposal(command) => self.run_proposal_command(command).await,
            MarketCommand::Authority(command) => self.run_authority_command(command).await,
            MarketCommand::CancelUpgrade => self.change_schedule(None).await,
        }
    }
}

// Either the options of one operation, or a CSV file.
#[derive(Args)]
struct Input<T: OperationOptions> {
    #[command(flatten)]
    options: Option<T>,
    /// Apply one operation per row of this file, in place of the options above
    #[arg(long, value_name = "FILE", conflicts_with = T::group_id().expect("derived"))]
    from_csv: Option<PathBuf>,
    /// Skip the rows before this one. Resuming does not need it
    #[arg(long, value_name = "ROW", requires = "from_csv")]
    first_row: Option<u64>,
    /// Print the result of each row as CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

/// The two ways to state one kind of operation.
trait OperationOptions: Args {
    const COLUMNS: &[&str];
    /// The fields that the result of a row has beside `row` and `result`.
    const RESULT_COLUMNS: &[&str];

    /// A new provider, customer or slot has the identifier 0, which the plan replaces.
    fn build_row(&self) -> RequestRow;

    fn parse_row(row: &Row, commitment_columns: &[&str]) -> Result<RequestRow>;

    /// Checks the selected `rows` against each other, and adds what only the network knows.
    async fn complete_rows(_connection: &Connection, _rows: &mut Vec<RequestRow>) -> Result<()> {
        Ok(())
    }
}

#[derive(Args)]
struct RegisterProvider {
    /// The provider's public key, as `keygen` prints it
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    public_key: PublicKey,
    /// The initial collateral
    #[arg(long, value_name = "AMOUNT")]
    collateral: Amount,
}

impl OperationOptions for RegisterProvider {
    const COLUMNS: &[&str] = ProviderRecord::COLUMNS;
    const RESULT_COLUMNS: &[&str] = &["provider"];

    fn build_row(&self) -> RequestRow {
        let record = ProviderRecord { public_key: self.public_key, collateral: self.collateral };
        RequestRow::new(MarketOperation::RegisterProvider { provider: ProviderId(0), record })
    }

    fn parse_row(row: &Row, _: &[&str]) -> Result<RequestRow> {
        let provider = ProviderId(row.parse_integer("provider")?);
        Ok(RequestRow::from_csv(
            row,
            MarketOperation::RegisterProvider { provider, record: CsvRecord::parse_row(row)? },
            true,
        ))
    }
}

#[derive(Args)]
struct RegisterCustomer {
    /// The customer's public key, as `keygen` prints it
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    public_key: PublicKey,
    /// The most challenges per period
    #[arg(long, value_name = "COUNT")]
    challenge_quota: u32,
}

impl OperationOptions for RegisterCustomer {
    const COLUMNS: &[&str] = CustomerRecord::COLUMNS;
    const RESULT_COLUMNS: &[&str] = &["customer"];

    fn build_row(&self) -> RequestRow {
        let Self { public_key, challenge_quota } = *self;
        let record = CustomerRecord { public_key, challenge_quota };
        RequestRow::new(MarketOperation::RegisterCustomer { customer: CustomerId(0), record })
    }

    fn parse_row(row: &Row, _: &[&str]) -> Result<RequestRow> {
        let customer = CustomerId(row.parse_integer("customer")?);
        Ok(RequestRow::from_csv(
            row,
            MarketOperation::RegisterCustomer { customer, record: CsvRecord::parse_row(row)? },
            true,
        ))
    }
}

#[derive(Args)]
struct AddCollateral {
    /// The provider that receives the deposit
    #[arg(long)]
    provider: ProviderId,
    /// The amount to add
    #[arg(long)]
    amount: Amount,
    /// The identifier of the payment, such as an invoice number. The ledger credits it once
    #[arg(long, value_name = "TEXT", value_parser = parse_reference)]
    reference: Option<DepositReference>,
}

impl OperationOptions for AddCollateral {
    const COLUMNS: &[&str] = &["provider", "amount"];
    const RESULT_COLUMNS: &[&str] = &["provider", "amount"];

    fn build_row(&self) -> RequestRow {
        let operation =
            MarketOperation::AddCollateral { provider: self.provider, amount: self.amount };
        RequestRow { reference: self.reference.clone(), ..RequestRow::new(operation) }
    }

    fn parse_row(row: &Row, _: &[&str]) -> Result<RequestRow> {
        let provider = ProviderId(row.parse_integer("provider")?);
        let operation =
            MarketOperation::AddCollateral { provider, amount: row.parse_integer("amount")? };
        let reference = row
            .has_value(REFERENCE_COLUMN)
            .then(|| row.parse_field(REFERENCE_COLUMN, parse_reference));
        Ok(RequestRow {
            reference: reference.transpose()?,
            ..RequestRow::from_csv(row, operation, true)
        })
    }
}

#[derive(Args)]
struct AssignSlot {
    /// The provider that stores the file
    #[arg(long)]
    provider: ProviderId,
    /// The commitment of the file, as `proofledger commitment` prints it
    #[arg(long, value_name = "HEX")]
    commitment: Digest,
    /// The size of the file
    #[arg(long, value_name = "BYTES", value_parser = |text: &str| check_slot_size(text.parse()?))]
    size_bytes: u64,
    /// The customer for whom the file is stored
    #[arg(long)]
    customer: Option<CustomerId>,
}

impl OperationOptions for AssignSlot {
    const COLUMNS: &[&str] = SlotRecord::COLUMNS.split_at(1).1;
    const RESULT_COLUMNS: &[&str] = &["slot", "provider", "needs_acceptance"];

    fn build_row(&self) -> RequestRow {
        let Self { provider, commitment, size_bytes, customer } = *self;
        let record = SlotRecord { provider, content: SlotContent { commitment, size_bytes } };
        RequestRow::new(MarketOperation::AssignSlot { slot: SlotId(0), record })
            .with_customer(customer)
    }

    fn parse_row(row: &Row, commitment_columns: &[&str]) -> Result<RequestRow> {
        let slot = SlotId(if row.has_value("slot") { row.parse_integer("slot")? } else { 0 });
        let build_row = |columns| -> Result<_> {
            let operation =
                MarketOperation::AssignSlot { slot, record: parse_slot_row(row, columns)? };
            Ok(RequestRow::from_csv(row, operation, row.has_value("slot")))
        };
        let mut request_row = build_row(commitment_columns)?;
        // The row stays the same one when the network's scheme selects another of its commitments.
        let latest_columns = list_commitment_columns(ProofScheme::Compact);
        request_row.digest =
            build_row(latest_columns).map_or(request_row.digest, |latest| latest.digest);
        request_row.slot_details = Some(Box::new(parse_slot_details(row, commitment_columns)?));
        anyhow::ensure!(
            row.has_column(CUSTOMER_COLUMN) || row.parse_integer::<u32>("customer").is_err(),
            "the column customer has a number; rename it to {CUSTOMER_COLUMN} if that is the customer's \
             identifier, and otherwise to another name"
        );
        let customer = row.has_value(CUSTOMER_COLUMN).then(|| row.parse_integer(CUSTOMER_COLUMN));
        let request_row = request_row.with_customer(customer.transpose()?.map(CustomerId));
        Ok(request_row.with_details(parse_slot_details(row, latest_columns)?.compute_digest()))
    }
}

#[derive(Args)]
struct MoveSlot {
    /// The slot to move; it may have been released or evicted
    #[arg(long)]
    slot: SlotId,
    /// The new provider, which accepts once it has the file; the present one withdraws an offer
    #[arg(long)]
    provider: ProviderId,
}

impl OperationOptions for MoveSlot {
    const COLUMNS: &[&str] = &["slot", "provider"];
    const RESULT_COLUMNS: &[&str] = &["slot", "provider", "needs_acceptance"];

    fn build_row(&self) -> RequestRow {
        RequestRow::new(MarketOperation::MoveSlot { slot: self.slot, provider: self.provider })
    }

    fn parse_row(row: &Row, _: &[&str]) -> Result<RequestRow> {
        let slot = SlotId(row.parse_integer("slot")?);
        Ok(RequestRow::from_csv(
            row,
            MarketOperation::MoveSlot {
                slot,
                provider: ProviderId(row.parse_integer("provider")?),
            },
            true,
        ))
    }

    async fn complete_rows(_: &Connection, rows: &mut Vec<RequestRow>) -> Result<()> {
        let mut first_rows = HashMap::new();
        for row in rows.iter() {
            if let (MarketOperation::MoveSlot { slot, provider }, Some(number)) =
                (&row.operation, row.number)
            {
                let (first_provider, first_number) =
                    *first_rows.entry(slot).or_insert((provider, number));
                anyhow::ensure!(
                    first_provider == provider,
                    "rows {first_number} and {number} give slot {slot} different providers; delete one"
                );
            }
        }
        Ok(())
    }
}

#[derive(Args)]
struct ReleaseSlot {
    /// The slot to release
    #[arg(long)]
    slot: SlotId,
}

impl OperationOptions for ReleaseSlot {
    const COLUMNS: &[&str] = &["slot"];
    const RESULT_COLUMNS: &[&str] = &["slot"];

    fn build_row(&self) -> RequestRow {
        RequestRow::new(MarketOperation::ReleaseSlot { slot: self.slot })
    }

    fn parse_row(row: &Row, _: &[&str]) -> Result<RequestRow> {
        Ok(RequestRow::from_csv(
            row,
            MarketOperation::ReleaseSlot { slot: SlotId(row.parse_integer("slot")?) },
            true,
        ))
    }
}
