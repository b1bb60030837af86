//! The commands that show the committee's changes, and that operators run when they join or move.

use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use proofledger_client::{Client, escape_foreign_text};
use proofledger_directory::replace_file;
use proofledger_node::NodeConfig;
use proofledger_types::api::{CommitteeProposalStatus, PendingParameters, ProposalStatus};
use proofledger_types::{AddressRecord, ValidatorKeys, files};
use serde::Serialize;

use crate::keygen::{parse_api_url, parse_peer_address};
use crate::network::NetworkOptions;
use crate::operation::{describe_committee, describe_parameters, list_values};
use crate::output::{print_fields, print_json};
use crate::query::QueryOptions;

#[derive(Subcommand)]
pub enum CommitteeCommand {
    /// Show the pending changes of the committee and of the parameters, and what they wait for
    #[command(after_help = "Example:\n  proofledger proposals")]
    Proposals(QueryOptions),
    UpdateGenesis(UpdateGenesis),
    /// Commands for the operator of a validator
    #[command(subcommand)]
    Validator(ValidatorCommand),
}

/// Add the verified handovers and the validators' published addresses to the genesis file
///
/// The chain id stays the same. With the updated file, a program starts from the current committee, and
/// refuses whatever the keys of an earlier one sign as current. Distribute it after each change.
#[derive(Args)]
#[command(after_help = "Example:\n  proofledger update-genesis --genesis genesis.json")]
pub struct UpdateGenesis {
    /// Write this file, instead of replacing the genesis file
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkOptions,
}

#[derive(Subcommand)]
pub enum ValidatorCommand {
    SetAddress(SetAddress),
}

/// Sign the addresses at which others reach this validator; needs no network
///
/// A candidate runs it before its first start, and a member when it moves. The node publishes the
/// record when it starts or gets SIGHUP. Other validators and running daemons then follow by themselves.
#[derive(Args)]
#[command(after_help = "Example:
  proofledger validator set-address --peer-address east.example.org:7100 \\
      --api-url https://east.example.org:7200")]
pub struct SetAddress {
    /// The address at which other validators reach this one
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_peer_address)]
    peer_address: String,
    /// The URL at which clients reach this validator
    #[arg(long, value_name = "URL", value_parser = parse_api_url)]
    api_url: String,
    /// The node configuration file
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
}

impl CommitteeCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Proposals(options) => print_proposals(options).await,
            Self::UpdateGenesis(arguments) => arguments.run().await,
            Self::Validator(ValidatorCommand::SetAddress(arguments)) => arguments.run(),
        }
    }
}

/// Replaces `path` atomically, because a running process may read it at any time.
fn replace_json(path: &std::path::Path, value: &impl Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(value)? + "\n";
    replace_file(path, text.as_bytes()).with_context(|| format!("cannot write {}", path.display()))
}

impl UpdateGenesis {
    async fn run(self) -> Result<()> {
        let client = self.network.create_client()?;
        client
            .refresh_committee()
            .await
            .context("more than 1/3 of stake must answer; nothing was written")?;
        let (genesis, epoch) = (client.chain().export_genesis(), client.chain().latest_epoch());
        let path = self.output.as_deref().unwrap_or(self.network.genesis.path());
        replace_json(path, &genesis)?;
        print_diagnostic!(
            "Wrote {} with {} handovers and {} address records. Epoch {} has {} validators.",
            path.display(),
            genesis.handovers.len(),
            genesis.addresses.len(),
            epoch.index(),
            epoch.roster().size()
        );
        Ok(())
    }
}

impl SetAddress {
    fn run(self) -> Result<()> {
        let config = NodeConfig::read_file(&self.config)?;
        let chain = files::read_chain(&config.genesis_file).context("cannot use genesis_file")?;
        let seed = files::read_key_file(&config.key_file).context("cannot use key_file")?;
        let key = ValidatorKeys::from_seed(&seed).transport_seed.to_signing_key();
        // The record must follow the earlier ones even if the clock has gone back.
        let earlier = files::read_json::<AddressRecord>(&config.address_file).ok();
        let earlier = earlier.into_iter().chain(chain.address_book().get_record(&key.public_key()));
        let min_sequence = earlier.map(|record| record.sequence.saturating_add(1)).max();
        let sequence = (UNIX_EPOCH.elapsed()?.as_millis() as u64).max(min_sequence.unwrap_or(0));
        let record =
            AddressRecord::sign(chain.identity(), &key, sequence, self.peer_address, self.api_url);
        ensure_coded!(
            record.is_valid(chain.identity()),
            InvalidInput,
            "each address must have at most {} visible ASCII characters",
            proofledger_types::MAX_ADDRESS_BYTES
        );
        replace_json(&config.address_file, &record)?;
        print_diagnostic!(
            "Wrote {}. The node publishes it when it starts or gets SIGHUP.",
            config.address_file.display()
        );
        Ok(())
    }
}

async fn print_proposals(options: QueryOptions) -> Result<()> {
    let connection = options.network.connect().await?;
    // Readiness changes from block to block, so only the proposals themselves are compared.
    let fetch_terms = async |client: Client| {
        let ProposalStatus { committee, parameters } = client.get_proposals().await?;
        Ok((committee.map(|status| (status.proposal, status.first_period)), parameters))
    };
    let (committee, parameters) = connection.fetch_confirmed(fetch_terms).await?;
    let reported = connection.client.get_proposals().await?.committee;
    let committee = committee.map(|(proposal, first_period)| {
        let reported = reported.filter(|status| status.proposal == proposal);
        let (ready_candidates, wait) =
            reported.map(|it| (it.ready_candidates, it.wait)).unwrap_or_default();
        CommitteeProposalStatus { proposal, first_period, ready_candidates, wait }
    });
    if options.json {
        return print_json(&ProposalStatus { committee, parameters });
    }
    let (chain, mut fields) = (connection.client.chain(), Vec::new());
    if let Some(CommitteeProposalStatus { proposal, first_period, ready_candidates, wait }) =
        committee
    {
        fields.push((
            "committee",
            format!("changes when period {first_period} or a later one opens"),
        ));
        fields.extend(describe_committee(chain, &proposal));
        fields.extend(list_values(
            "ready",
            ready_candidates.iter().map(|id| format!("validator {id}")),
        ));
        fields.push((
            "waits because",
            wait.map_or("nothing else is needed".into(), escape_foreign_text),
        ));
    }
    if let Some(PendingParameters { proposal, first_period }) = parameters {
        fields.push(("parameters", format!("change when period {first_period} opens")));
        fields.extend(describe_parameters(&proposal));
    }
    if fields.is_empty() {
        Ok(print_line!("No proposal is pending.")?)
    } else {
        print_fields(&fields)
    }
}
