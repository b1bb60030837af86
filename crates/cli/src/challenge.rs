//! `proofledger challenge`.

mod batch;

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use proofledger_client::{Client, ClientError};
use proofledger_evidence::EvidenceFile;
use proofledger_types::api::Rejection;
use proofledger_types::{CustomerId, Obligation, Round, SlotId, files};

use crate::error::ErrorCode;
use crate::explain::report_verdict;
use crate::network::NetworkOptions;
use crate::output::format_duration;
use crate::query::{QueryOptions, describe_grace_end};
use crate::rows::read_slots;

/// File a retrieval challenge and follow it to its verified verdict
///
/// The verdict comes at the end of the response window, also if the provider answers at once. The
/// exit code is 0 for either verdict. After an interruption, continue with
/// `proofledger explain --challenge ID --wait`.
#[derive(Args)]
#[command(
    after_help = "Example:\n  proofledger challenge --customer 0 --key customer.key --slot 7"
)]
pub struct ChallengeArguments {
    /// The slot to challenge
    #[arg(long, required_unless_present = "from_csv")]
    slot: Option<SlotId>,
    /// Demand this 64 KiB extent of the slot's file, from 0, instead of a sample. It needs the slot's
    /// customer, and uses its extent_quota
    #[arg(long, value_name = "INDEX", conflicts_with = "from_csv")]
    extent: Option<u64>,
    /// Challenge each slot in the column `slot` of this file, and list the challenges and their verdicts
    #[arg(long, value_name = "FILE", conflicts_with_all = ["slot", "output"])]
    from_csv: Option<PathBuf>,
    /// Print that list as CSV
    #[arg(long, requires = "from_csv", conflicts_with_all = ["json", "slot"])]
    csv: bool,
    /// The customer whose quota the challenge uses
    #[arg(long)]
    customer: CustomerId,
    /// The customer's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Print the challenge's identifier and exit once it is committed
    #[arg(long)]
    no_wait: bool,
    /// Write the evidence of the verdict to this file
    #[arg(long, value_name = "FILE", conflicts_with = "no_wait")]
    output: Option<PathBuf>,
    #[command(flatten)]
    options: QueryOptions,
}

impl ChallengeArguments {
    pub async fn run(self) -> Result<()> {
        let (customer, slots) =
            (self.customer, self.from_csv.as_deref().map(read_slots).transpose()?);
        self.output.as_deref().map(EvidenceFile::check_output).transpose()?;
        let (client, status) = self.options.network.create_client_with_status().await?;
        if status.is_some_and(|status| status.ledger.grace_end_round.is_some()) {
            check_grace(&self.options.network).await?;
        }
        let key = files::read_key_file(&self.key)?.to_signing_key();
        if let Some(slots) = slots {
            return self.challenge_slots(&client, &key, slots).await;
        }
        let slot = self.slot.expect("clap requires the slot or the file");
        if fetch_maintenance_end(&client, slot).await.is_ok_and(|end| end.is_some()) {
            check_maintenance(&self.options.network, slot).await?;
        }
        let result = match self.extent {
            Some(index) => client.file_extent_challenge(customer, &key, slot, index).await,
            None => client.file_challenge(customer, &key, slot).await,
        };
        if self.extent.is_none()
            && matches!(result, Err(ClientError::Rejected(Rejection::QuotaExceeded)))
        {
            check_quota_start(&client, customer).await?;
        }
        let challenge = result.with_context(|| {
            format!(
                "no confirmed challenge of slot {slot} as customer {customer} with {}",
                self.key.display()
            )
        })?;
        if self.no_wait {
            return Ok(print_line!("{challenge}")?);
        }
        let parameters = client.chain().latest_epoch().parameters();
        print_diagnostic!(
            "Filed challenge {challenge} for slot {slot}. Its verdict takes at least {}.",
            format_duration(parameters.compute_min_duration(parameters.response_window_rounds))
        );
        let info = client.wait_for_verdict(Obligation::Response { challenge }).await?;
        let connection = self.options.network.connect_client(&client).await?;
        client.chain().check_history(&info.proof.certified.checkpoint)?;
        report_verdict(connection, info, Vec::new(), self.output, self.options.json).await
    }
}

/// Fails if more than 1/3 of stake reports a grace. A challenge would be retried until it expires.
async fn check_grace(network: &NetworkOptions) -> Result<()> {
    let fetch_round = async |client: Client| Ok(client.get_status().await?.ledger.grace_end_round);
    let Ok(Some(round)) = network.connect().await?.fetch_agreed(fetch_round).await else {
        return Ok(());
    };
    Err(ErrorCode::Rejected { reason: Rejection::InGrace }.attach_to(anyhow!(
        "no challenge was filed: the network is in the grace after a restart, until {}",
        describe_grace_end(round)
    )))
}

/// Returns the end of the maintenance of the provider of `slot`, unless that is near.
async fn fetch_maintenance_end(client: &Client, slot: SlotId) -> Result<Option<Round>> {
    let Some(provider) = client.get_slot(slot).await?.provider else { return Ok(None) };
    let Some(interval) = client.get_provider(provider).await?.lifecycle.maintenance else {
        return Ok(None);
    };
    let round = client.get_status().await?.ledger.commit_round;
    let lifetime_rounds = client.chain().latest_epoch().parameters().challenge_lifetime_rounds;
    Ok((interval.contains(round) && interval.contains(round + lifetime_rounds / 2))
        .then_some(interval.end_round))
}

/// Fails if more than 1/3 of stake reports such a maintenance.
async fn check_maintenance(network: &NetworkOptions, slot: SlotId) -> Result<()> {
    let fetch_round = async |client: Client| fetch_maintenance_end(&client, slot).await;
    let Ok(Some(round)) = network.connect().await?.fetch_agreed(fetch_round).await else {
        return Ok(());
    };
    Err(ErrorCode::Rejected { reason: Rejection::ProviderInMaintenance }.attach_to(anyhow!(
        "no challenge was filed: the provider of slot {slot} is in an announced maintenance until round {round}"
    )))
}

/// Fails if `customer` was registered in the open period, which validators report as an exhausted quota.
async fn check_quota_start(client: &Client, customer: CustomerId) -> Result<()> {
    let Ok(account) = client.get_customer(customer).await else { return Ok(()) };
    ensure!(
        account.remaining_count > 0 || account.filed_count >= account.challenge_quota,
        "no challenge was filed: customer {customer} was registered in period {}, and its \
         challenge_quota of {} starts with the next period; `proofledger quota --customer \
         {customer}` shows when",
        account.period,
        account.challenge_quota
    );
    Ok(())
}
