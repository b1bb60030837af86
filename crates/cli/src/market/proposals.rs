//! The `proofledger market` commands that propose another committee or other parameters.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use clap::{ArgGroup, Args, Subcommand, ValueEnum};
use futures::StreamExt;
use proofledger_client::Client;
use proofledger_types::{
    Amount, AuthorityAction, Chain, CommitteeProposal, Member, ParameterProposal, ProposalKind,
    ProviderId, Stake, ValidatorId,
};

use super::MarketArguments;
use crate::error::ErrorCode;
use crate::genesis::read_validators;
use crate::operation::AuthorityOptions;

/// The uncovered providers that a warning names.
const MAX_LISTED_PROVIDERS: usize = 20;
const MAX_CONCURRENT_QUERIES: usize = 32;

#[derive(Subcommand)]
pub enum ProposalCommand {
    ProposeCommittee(ProposeCommittee),
    ProposeParameters(ProposeParameters),
    /// Withdraw the pending proposal of one kind; needs no validator's signature
    #[command(after_help = "Example:\n  proofledger market cancel-proposal committee")]
    CancelProposal {
        kind: Kind,
        #[command(flatten)]
        options: AuthorityOptions,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Kind {
    Committee,
    Parameters,
}

/// Propose that validators join, leave or change their stake
///
/// The market's authority and validators with more than 2/3 of stake must sign. The change takes effect
/// with a period, two periods later at the earliest, once every new validator has caught up. It replaces
/// any pending committee proposal. Validators with less than 1/3 of stake can leave at a time.
#[derive(Args)]
#[command(group = ArgGroup::new("changes").required(true).multiple(true))]
#[command(after_help = "Example:
  proofledger market propose-committee --add east.public.json --remove 2 --unsigned proposal.json
  proofledger operation sign proposal.json --key validator.key   # each validator, and the market
  proofledger operation submit proposal.json")]
pub struct ProposeCommittee {
    /// The .public.json file of a new validator, from `keygen --validator`; may be repeated
    #[arg(long, value_name = "FILE", group = "changes")]
    add: Vec<PathBuf>,
    /// A validator that leaves; may be repeated
    #[arg(long, value_name = "ID", group = "changes")]
    remove: Vec<ValidatorId>,
    /// The new stake of a validator that stays; may be repeated
    #[arg(long, value_name = "ID=STAKE", group = "changes", value_parser = parse_stake)]
    set_stake: Vec<(ValidatorId, Stake)>,
    #[command(flatten)]
    options: AuthorityOptions,
}

/// Propose another slash_amount, eviction_miss_count or provider_extent_limit
///
/// The market's authority and validators with more than 2/3 of stake must sign. The change takes effect
/// after unbonding_periods, so that providers can leave first. slash_amount can at most double.
#[derive(Args)]
#[command(after_help = "Example:
  proofledger market propose-parameters --set slash_amount=150 --unsigned proposal.json")]
pub struct ProposeParameters {
    /// A parameter and its new value; may be repeated
    #[arg(long = "set", value_name = "NAME=VALUE", required = true)]
    settings: Vec<String>,
    #[command(flatten)]
    options: AuthorityOptions,
}

fn parse_stake(text: &str) -> Result<(ValidatorId, Stake)> {
    let (id, stake) = text.split_once('=').context("expected ID=STAKE")?;
    Ok((
        id.trim().parse().context("invalid ID")?,
        Stake(stake.trim().parse().context("invalid STAKE")?),
    ))
}

impl ProposeCommittee {
    fn build_proposal(&self, chain: &Chain) -> Result<CommitteeProposal> {
        let (epoch, retired) = (chain.latest_epoch(), chain.list_retired_members());
        let named = Vec::from_iter(self.remove.iter().chain(self.set_stake.iter().map(|it| &it.0)));
        for (index, &&id) in named.iter().enumerate() {
            if !epoch.roster().contains(id) {
                bail!(
                    "validator {id} is not in the current committee; `proofledger validators` lists it"
                );
            } else if named[..index].contains(&&id) {
                bail!("--remove and --set-stake name validator {id} more than once");
            }
        }
        let mut validators = epoch.members().to_vec();
        validators.retain(|member| !self.remove.contains(&member.id));
        for &(id, stake) in &self.set_stake {
            validators.iter_mut().filter(|it| it.id == id).for_each(|it| it.entry.stake = stake);
        }
        let ids = (epoch.get_next_validator_id(&retired).0..u16::MAX).map(ValidatorId);
        validators
            .extend(ids.zip(read_validators(&self.add)?).map(|(id, entry)| Member { id, entry }));
        // No signature covers an address, and each candidate publishes its own.
        for Member { entry, .. } in &mut validators {
            (entry.peer_address, entry.api_url) = Default::default();
        }
        let proposal = CommitteeProposal {
            committee_digest: epoch.epoch_identity().committee_digest,
            validators,
        };
        proposal.validate(epoch, &retired)?;
        Ok(proposal)
    }
}

impl ProposeParameters {
    fn build_proposal(&self, chain: &Chain) -> Result<ParameterProposal> {
        let epoch = chain.latest_epoch();
        let committee_digest = epoch.epoch_identity().committee_digest;
        let mut proposal = ParameterProposal { committee_digest, ..ParameterProposal::default() };
        for setting in &self.settings {
            let (name, value) = setting
                .split_once('=')
                .with_context(|| format!("--set is {setting:?}, expected NAME=VALUE"))?;
            let (name, value) = (name.trim(), value.trim());
            let describe_value =
                || format!("{name} is {value:?}, expected a whole number in its range");
            let is_repeated = match name {
                "slash_amount" => proposal
                    .slash_amount
                    .replace(Amount(value.parse().with_context(describe_value)?))
                    .is_some(),
                "eviction_miss_count" => proposal
                    .eviction_miss_count
                    .replace(value.parse().with_context(describe_value)?)
                    .is_some(),
                "provider_extent_limit" => proposal
                    .provider_extent_limit
                    .replace(value.parse().with_context(describe_value)?)
                    .is_some(),
                _ => bail!(
                    "{name:?} cannot change; only slash_amount, eviction_miss_count and \
                     provider_extent_limit can"
                ),
            };
            anyhow::ensure!(!is_repeated, "--set names {name} more than once");
        }
        proposal.validate(epoch.parameters())?;
        Ok(proposal)
    }
}

/// Warns if the committee of `proposal` halts when one of its validators fails.
fn warn_about_dominant_validators(proposal: &CommitteeProposal) {
    let total: Stake = proposal.validators.iter().map(|member| member.entry.stake).sum();
    for Member { id, entry } in proposal.validators.iter().filter(|it| it.entry.stake * 3 >= total)
    {
        print_diagnostic!(
            "warning: validator {id} would hold {} of {total} stake, so the network would halt without it",
            entry.stake
        );
    }
}

/// Warns of the providers whose collateral does not cover their slots at `slash_amount`.
async fn warn_about_uncovered_providers(client: &Client, slash_amount: Amount) -> Result<()> {
    let providers = (0..client.get_status().await?.ledger.provider_count).map(ProviderId);
    let mut statuses = futures::stream::iter(providers)
        .map(|provider| async move { anyhow::Ok((provider, client.get_provider(provider).await?)) })
        .buffered(MAX_CONCURRENT_QUERIES);
    let mut uncovered = Vec::new();
    while let Some((provider, info)) = statuses.next().await.transpose()? {
        if info.collateral < slash_amount.saturating_mul(info.owed_count.into()) {
            uncovered.push(provider.to_string());
        }
    }
    if !uncovered.is_empty() {
        let (count, listed) =
            (uncovered.len(), &uncovered[..uncovered.len().min(MAX_LISTED_PROVIDERS)]);
        print_diagnostic!(
            "warning: the collateral of {count} providers does not cover all their slots at slash_amount \
             {slash_amount}, so they lose slots unless they add some. The first are {}",
            listed.join(", ")
        );
    }
    Ok(())
}

impl MarketArguments {
    pub(super) async fn run_proposal_command(&self, command: &ProposalCommand) -> Result<()> {
        let state = self.fetch_authority_state().await?;
        let client = &state.connection.client;
        client.refresh_committee().await.context("cannot read the current committee")?;
        let to_invalid_input = |error| ErrorCode::InvalidInput.attach_to(error);
        let (action, options) = match command {
            ProposalCommand::ProposeCommittee(arguments) => {
                let proposal =
                    arguments.build_proposal(client.chain()).map_err(to_invalid_input)?;
                warn_about_dominant_validators(&proposal);
                (AuthorityAction::ProposeCommittee(proposal), &arguments.options)
            }
            ProposalCommand::ProposeParameters(arguments) => {
                let proposal =
                    arguments.build_proposal(client.chain()).map_err(to_invalid_input)?;
                let current = client.chain().latest_epoch().parameters().slash_amount;
                if let Some(amount) = proposal.slash_amount.filter(|&amount| amount > current) {
                    warn_about_uncovered_providers(client, amount).await?;
                }
                (AuthorityAction::ProposeParameters(proposal), &arguments.options)
            }
            ProposalCommand::CancelProposal { kind, options } => {
                let kind = match kind {
                    Kind::Committee => ProposalKind::Committee,
                    Kind::Parameters => ProposalKind::Parameters,
                };
                (AuthorityAction::CancelProposal { kind }, options)
            }
        };
        state.issue_action(action, options, (&self.key, None), self.json).await
    }
}
