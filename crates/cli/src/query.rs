//! The commands that only read from the network.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use futures::{StreamExt, TryStreamExt, stream};
use proofledger_client::Client;
use proofledger_evidence::verify_checkpoint;
use proofledger_types::api::{HeartbeatStatus, NodePhase, NodeStatus, RecoveryWait, SlotInfo};
use proofledger_types::{CheckpointIndex, Offer, OfferOrigin, Period, QueueDelay, SlotId};

use crate::connection::fetch_own_status;
use crate::listing::ListFormat;
use crate::market::describe_protocol;
use crate::missing::MissingArguments;
use crate::network::NetworkOptions;
use crate::output::{format_count, format_duration, print_fields, print_json};
use crate::rows::read_slots;
use crate::validators::{ValidatorsArguments, print_restart_votes};

#[derive(Args)]
pub struct QueryOptions {
    /// Print JSON
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub network: NetworkOptions,
}

#[derive(Subcommand)]
pub enum QueryCommand {
    /// Show the round, the open period and its deadline
    ///
    /// With --validator, only that validator is asked.
    #[command(after_help = "Example:\n  proofledger status --validator 2")]
    Status(QueryOptions),
    /// List the validators with their stake and health, as one of them sees it
    ///
    /// With --validator, only that validator is asked.
    #[command(
        after_help = "Examples:\n  proofledger validators\n  proofledger validators --evidence 2 > proof.json"
    )]
    Validators(ValidatorsArguments),
    /// Show a slot's provider, customer, content and proof in the open period
    #[command(after_help = "Example:\n  proofledger slot 7")]
    Slot {
        /// The slot's identifier
        #[arg(required_unless_present = "from_csv")]
        slot: Option<SlotId>,
        /// List each slot in the column `slot` of this file
        #[arg(long, value_name = "FILE", conflicts_with = "slot")]
        from_csv: Option<PathBuf>,
        /// Print that list as CSV
        #[arg(long, requires = "from_csv", conflicts_with_all = ["json", "slot"])]
        csv: bool,
        #[command(flatten)]
        options: QueryOptions,
    },
    Missing(MissingArguments),
    /// Fetch and verify a certificate; by default the latest
    #[command(
        after_help = "Example:\n  proofledger certificate --period 3 --json > certificate.json"
    )]
    Certificate {
        /// The certificate that closes this period
        #[arg(long)]
        period: Option<Period>,
        /// The certificate of this checkpoint
        #[arg(long, value_name = "INDEX", conflicts_with = "period")]
        checkpoint: Option<CheckpointIndex>,
        #[command(flatten)]
        options: QueryOptions,
    },
}

impl QueryCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Status(options) => print_status(options).await,
            Self::Validators(arguments) => arguments.run().await,
            Self::Slot { slot: Some(slot), options, .. } => print_slot(slot, options).await,
            Self::Slot { from_csv, csv, options, .. } => {
                let slots = read_slots(&from_csv.expect("clap requires the slot or the file"))?;
                print_slots(slots, ListFormat { json: options.json, csv }, &options.network).await
            }
            Self::Missing(arguments) => arguments.run().await,
            Self::Certificate { period, checkpoint, options } => {
                print_certificate(period, checkpoint, options).await
            }
        }
    }
}

#[derive(serde::Serialize)]
pub struct StateDocument<T> {
    #[serde(flatten)]
    pub state: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stale_reason: Option<String>,
}

pub fn print_state(stale_reason: Option<String>, fields: &[(&str, String)]) -> Result<()> {
    print_fields(&[stale_reason.map(|reason| ("STALE", reason)).as_slice(), fields].concat())
}

pub fn describe_grace_end(end_round: proofledger_types::Round) -> String {
    match proofledger_types::is_unlimited_grace(end_round.0) {
        true => "`proofledger market end-grace`".into(),
        false => format!("round {end_round} or `proofledger market end-grace`"),
    }
}

pub fn describe_deadline(status: &NodeStatus) -> String {
    if let Some(round) = status.ledger.grace_end_round {
        let end = describe_grace_end(round);
        return format!("the end of a whole window after the grace, which lasts until {end}");
    }
    let round = match (status.ledger.deadline_round, status.ledger.postponed_rounds) {
        (round, 0) => round.to_string(),
        (round, postponed_rounds) => format!("{round} (postponed by {postponed_rounds})"),
    };
    if status.consensus.phase != NodePhase::Ready {
        return format!("round {round}: the time is unknown");
    }
    format!(
        "round {round}: not before {} from now, estimated in {}",
        format_duration(Duration::from_millis(status.deadline_earliest_in_ms)),
        format_duration(Duration::from_millis(status.deadline_estimated_in_ms))
    )
}

fn describe_load(status: &NodeStatus) -> String {
    let queue_delay = status.consensus.get_evidence_delay();
    let HeartbeatStatus { weight, expected_weight, is_outage, .. } = status.consensus.heartbeats;
    format!(
        "evidence waits {} ms here{}; heartbeats have weight {weight} of {expected_weight} expected{}; \
         deadlines {}have been paused for {} rounds in total",
        queue_delay.to_duration().as_millis(),
        if queue_delay >= QueueDelay::SATURATED { " (SATURATED)" } else { "" },
        if is_outage { " (OUTAGE)" } else { "" },
        if status.ledger.is_paused { "are PAUSED, and " } else { "" },
        status.ledger.saturated_rounds
    )
}

async fn print_status(options: QueryOptions) -> Result<()> {
    // An operator who asks about one validator must not get the answer of another.
    let (status, stale_reason) = match options.network.validator {
        Some(validator) => fetch_own_status(&options.network.create_client()?, validator).await?,
        None => {
            let connection = options.network.connect().await?;
            (connection.fetch_status().await?, connection.stale_reason)
        }
    };
    if options.json {
        return print_json(&StateDocument { state: &status, stale_reason });
    }
    let NodeStatus { consensus, ledger, .. } = &status;
    let market = format!(
        "{}, {}, {}",
        format_count(ledger.provider_count, "provider", "providers"),
        format_count(ledger.slot_count, "slot", "slots"),
        format_count(ledger.customer_count, "customer", "customers")
    );
    let (filed_count, closed_count) = (ledger.challenge_count, ledger.closed_challenge_count);
    print_state(
        stale_reason,
        &[
            ("chain id", status.chain_id.to_string()),
            ("validator", format!("{} ({:?})", status.validator, consensus.phase)),
            ("protocol", status.protocol.as_ref().map_or("version 1".into(), describe_protocol)),
            ("round", consensus.round.to_string()),
            ("evaluated commit", ledger.commit_index.to_string()),
            ("certified checkpoint", status.certified_checkpoint_index.to_string()),
            ("period", ledger.period.to_string()),
            ("deadline", describe_deadline(&status)),
            ("load", describe_load(&status)),
            ("refused items", format!("{} as overloaded", status.overloaded_item_count)),
            ("proofs", format!("{} of {}", ledger.proved_count, ledger.owed_count)),
            ("challenges", format!("{filed_count} filed, {closed_count} closed")),
            ("slashes", ledger.slash_count.to_string()),
            ("market", market),
            ("market sequence", ledger.market_sequence.to_string()),
        ],
    )?;
    if let Some(RecoveryWait::RestartVotes { .. }) = consensus.recovery_wait {
        let client = options.network.create_client()?.with_validator(status.validator);
        print_restart_votes(&client).await?;
    }
    Ok(())
}

async fn print_slots(
    slots: Vec<SlotId>,
    format: ListFormat,
    network: &NetworkOptions,
) -> Result<()> {
    const CONCURRENT_QUERY_COUNT: usize = 32;
    let (connection, mut writer) = (network.connect().await?, format.start_list());
    let fetch_slot =
        |slot| connection.fetch_confirmed(async move |client| Ok(client.get_slot(slot).await?));
    // If the highest slot exists, all do.
    if let Some(&slot) = slots.iter().max() {
        fetch_slot(slot).await?;
    }
    writer.write_items::<SlotInfo>(&[])?;
    let mut answers = stream::iter(slots).map(fetch_slot).buffered(CONCURRENT_QUERY_COUNT);
    while let Some(info) = answers.try_next().await? {
        writer.write_items(&[info])?;
    }
    Ok(())
}

async fn print_slot(slot: SlotId, options: QueryOptions) -> Result<()> {
    let connection = options.network.connect().await?;
    let info = connection.fetch_confirmed(async |client| Ok(client.get_slot(slot).await?)).await?;
    let stale_reason = connection.stale_reason;
    if options.json {
        return print_json(&StateDocument { state: &info, stale_reason });
    }
    let proof = match (info.provider, info.is_proved) {
        (None, _) => "not owed",
        (Some(_), true) => "counted",
        (Some(_), false) => "due",
    };
    print_state(
        stale_reason,
        &[
            ("slot", info.slot.to_string()),
            ("commitment", info.content.commitment.to_string()),
            ("size", format!("{} bytes", info.content.size_bytes)),
            ("period", info.period.to_string()),
            ("provider", format_account(info.provider)),
            ("proof", proof.into()),
            ("provider in the next period", format_account(info.next_provider)),
            ("customer", format_account(info.customer)),
            ("customer in the next period", format_account(info.next_customer)),
            ("offer", info.offer.map_or("none".into(), describe_offer)),
        ],
    )
}

fn format_account(identifier: Option<impl ToString>) -> String {
    identifier.map_or("none".into(), |identifier| identifier.to_string())
}

fn describe_offer(Offer { provider, origin, is_accepted, .. }: Offer) -> String {
    let state = if is_accepted { "accepted" } else { "pending acceptance" };
    let cause = match origin {
        OfferOrigin::Market => "",
        OfferOrigin::InsufficientCollateral => {
            ", from which it was released for lack of collateral"
        }
    };
    format!("{state} by provider {provider}{cause}")
}

async fn print_certificate(
    period: Option<Period>,
    checkpoint: Option<CheckpointIndex>,
    options: QueryOptions,
) -> Result<()> {
    let connection = options.network.connect().await?;
    let client = &connection.client;
    let certified = match (period, checkpoint) {
        (Some(period), _) => {
            let fetch = async |client: Client| Ok(client.get_period_certificate(period).await?);
            connection.fetch_verified(fetch).await?
        }
        (None, Some(index)) => {
            connection
                .fetch_verified(async |client| Ok(client.get_certificate(index).await?))
                .await?
        }
        (None, None) => connection
            .fetch_latest_certificate()
            .await?
            .context("no checkpoint is certified yet")?,
    };
    if options.json {
        return print_json(&certified);
    }
    for finding in verify_checkpoint(client.chain(), certified)? {
        print_line!("{}", finding.describe(client.chain()))?;
    }
    Ok(())
}
