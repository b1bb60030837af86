//! The `proofledger market` commands that need the market's authority.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{ArgGroup, Args, Subcommand};
use proofledger_client::Client;
use proofledger_types::api::AuthorityStatus;
use proofledger_types::{
    Amount, Authority, AuthorityAction, MAX_AUTHORITY_KEYS, MAX_WITHDRAWN_TOTALS, ProviderId,
    PublicKey, WithdrawnTotal, files,
};
use serde_json::json;

use super::MarketArguments;
use super::journal::{Journal, get_default_directory, has_journal, link_directory};
use crate::operation::{AuthorityOptions, AuthorityState, list_values};
use crate::output::{print_fields, print_json};
use crate::rows::parse_public_key;
use crate::table::Table;
use crate::withdrawals::{fetch_lifecycles, read_payments};

#[derive(Subcommand)]
pub enum AuthorityCommand {
    /// Show the market's authority and its signing keys; needs no key
    Authority,
    SetAuthority(SetAuthority),
    RotateMarketKey(RotateMarketKey),
    SetWithdrawnTotal(SetWithdrawnTotal),
}

/// Replace the offline keys that can rotate the market key, and their threshold
///
/// Until then, the market key alone is the authority. Every key that joins must sign too.
#[derive(Args)]
#[command(after_help = "Example:
  proofledger market set-authority --threshold 2 --public-key HEX1 --public-key HEX2 \\
      --public-key HEX3 --cosign-key market.key --unsigned authority.json")]
pub struct SetAuthority {
    /// How many of the keys must sign an operation
    #[arg(long, value_name = "COUNT")]
    threshold: u8,
    /// A key of the new authority, as `keygen` prints it; may be repeated
    #[arg(long = "public-key", value_name = "HEX", required = true, value_parser = parse_public_key)]
    public_keys: Vec<PublicKey>,
    #[command(flatten)]
    options: AuthorityOptions,
}

/// Replace the key that signs market operations
///
/// The old key stops working at once. If it is in the authority, the new key replaces it there too.
/// Keep the old key file: a `recover` that discards the rotation makes that key current again.
#[derive(Args)]
#[command(group = ArgGroup::new("new").required(true))]
#[command(after_help = "Example:
  proofledger keygen new-market.key
  proofledger market rotate-market-key --new-key new-market.key
  export PROOFLEDGER_MARKET_KEY=new-market.key")]
pub struct RotateMarketKey {
    /// The new key file, which signs the operation too
    #[arg(long, value_name = "FILE", group = "new")]
    new_key: Option<PathBuf>,
    /// The new public key, if its file signs later
    #[arg(long, value_name = "HEX", group = "new", requires = "unsigned", value_parser = parse_public_key)]
    public_key: Option<PublicKey>,
    #[command(flatten)]
    options: AuthorityOptions,
}

/// Raise a provider's withdrawn total to what the market has paid, at the cost of its collateral
///
/// Use it after `recover` has discarded a paid withdrawal, or to pay out a provider that has lost its
/// key. It applies when the next period opens, keeps no reserve for slashes, and never lowers a total.
#[derive(Args)]
#[command(group = ArgGroup::new("totals").required(true))]
#[command(after_help = "Example:\n  proofledger market set-withdrawn-total --paid payments.csv")]
pub struct SetWithdrawnTotal {
    /// The provider
    #[arg(long, group = "totals", requires = "withdrawn_total")]
    provider: Option<ProviderId>,
    /// Its new total
    #[arg(long, value_name = "AMOUNT", requires = "provider")]
    withdrawn_total: Option<Amount>,
    /// Take one total from each row of this file (CSV columns: provider, withdrawn_total)
    #[arg(long, value_name = "FILE", group = "totals")]
    from_csv: Option<PathBuf>,
    /// Sum the payments of this file, as `withdrawals --paid` does (CSV columns: provider, amount)
    #[arg(long, value_name = "FILE", group = "totals")]
    paid: Option<PathBuf>,
    #[command(flatten)]
    options: AuthorityOptions,
}

impl MarketArguments {
    pub(super) async fn run_authority_command(&self, command: &AuthorityCommand) -> Result<()> {
        match command {
            AuthorityCommand::Authority => self.print_authority().await,
            AuthorityCommand::SetAuthority(arguments) => self.set_authority(arguments).await,
            AuthorityCommand::RotateMarketKey(arguments) => self.rotate_market_key(arguments).await,
            AuthorityCommand::SetWithdrawnTotal(arguments) => self.set_totals(arguments).await,
        }
    }

    pub(super) async fn fetch_authority_state(&self) -> Result<AuthorityState> {
        AuthorityState::fetch(&self.network.create_client()?, &self.network).await
    }

    /// Reports that a repeated command has nothing left to do.
    fn print_unchanged(&self, cause: &str) -> Result<()> {
        match self.json {
            true => print_json(&json!({ "operation": null })),
            false => Ok(print_line!("Nothing was sent, because {cause}.")?),
        }
    }

    async fn print_authority(&self) -> Result<()> {
        let fetch = async |client: Client| Ok(client.get_authority().await?);
        let status = self.network.connect().await?.fetch_confirmed(fetch).await?;
        if self.json {
            return print_json(&status);
        }
        let AuthorityStatus { authority, next_sequence, market_keys } = status;
        let (current, replaced) =
            market_keys.split_last().context("the answer has no market key")?;
        let mut fields = vec![("market key", current.public_key.to_string())];
        fields.extend(list_values("replaced keys", replaced.iter().map(|key| key.public_key)));
        let count = authority.public_keys.len();
        fields.push(("authority", format!("any {} of these {count} keys", authority.threshold)));
        fields.extend(list_values("", &authority.public_keys));
        if authority.threshold == 1 && authority.public_keys.contains(&current.public_key) {
            let text = "a thief of the market key could take the market for good; see `market set-authority`";
            fields.push(("", text.into()));
        }
        fields.push(("next sequence", next_sequence.to_string()));
        print_fields(&fields)
    }

    async fn set_authority(&self, arguments: &SetAuthority) -> Result<()> {
        let SetAuthority { threshold, ref public_keys, ref options } = *arguments;
        let authority = Authority { threshold, public_keys: public_keys.clone() };
        ensure_coded!(
            authority.is_valid(),
            InvalidInput,
            "--threshold is {threshold} with {} keys, but an authority needs 1 to {MAX_AUTHORITY_KEYS} \
             distinct keys, and a threshold from 1 to their number",
            public_keys.len()
        );
        let state = self.fetch_authority_state().await?;
        if state.status.authority == authority {
            return self.print_unchanged("that is the authority already");
        }
        let action = AuthorityAction::SetAuthority(authority);
        state.issue_action(action, options, (&self.key, None), self.json).await
    }

    async fn rotate_market_key(&self, arguments: &RotateMarketKey) -> Result<()> {
        let new_key = arguments.new_key.as_deref();
        let public_key = match new_key {
            Some(path) => files::read_key_file(path)?.to_signing_key().public_key(),
            None => arguments.public_key.expect("clap requires one of the options"),
        };
        let state = self.fetch_authority_state().await?;
        let AuthorityStatus { authority, market_keys, .. } = &state.status;
        if market_keys.last().is_some_and(|key| key.public_key == public_key) {
            return self.print_unchanged("that is the market key already");
        }
        ensure_coded!(
            !authority.public_keys.contains(&public_key)
                && market_keys.iter().all(|key| key.public_key != public_key),
            InvalidInput,
            "key {public_key} is in the authority or was a market key; create another with `proofledger keygen`"
        );
        if let Some(path) = new_key {
            self.share_journal(path, &state)?;
        }
        let action = AuthorityAction::RotateMarketKey { public_key };
        state.issue_action(action, &arguments.options, (&self.key, new_key), self.json).await
    }

    /// Links the default journal of `new_key` to that of the old key, so that interrupted and named
    /// commands still apply once. Without that link, the new key's first command finds it or is refused.
    fn share_journal(&self, new_key: &Path, state: &AuthorityState) -> Result<()> {
        let (journal, link) = (get_default_directory(&self.key), get_default_directory(new_key));
        let chain_id = state.connection.client.chain().id();
        if self.journal_directory.is_some() || has_journal(&link, chain_id) {
            return Ok(());
        }
        if !has_journal(&journal, chain_id) {
            let old_key =
                files::read_key_file(&self.key).map(|it| it.to_signing_key().public_key());
            let keys = state.status.market_keys.iter().map(|key| key.public_key);
            if !keys.eq(old_key) {
                return Ok(());
            }
            // The first market key has signed nothing here, so the new key is not refused for lack of its journal.
            Journal::open(&journal, chain_id)?.write_state()?;
        }
        link_directory(&journal, &link)
    }

    async fn set_totals(&self, arguments: &SetWithdrawnTotal) -> Result<()> {
        let mut totals = arguments.read_totals()?;
        let mut state = self.fetch_authority_state().await?;
        let providers = Vec::from_iter(totals.keys().copied());
        let lifecycles = fetch_lifecycles(&mut state.connection, Some(&providers)).await?;
        totals.retain(|provider, total| {
            *total > lifecycles.get(provider).map_or(Amount(0), |known| known.withdrawn_total)
        });
        if totals.is_empty() {
            return self.print_unchanged("no total is above the ledger's");
        }
        ensure_coded!(
            totals.len() <= MAX_WITHDRAWN_TOTALS,
            InvalidInput,
            "{} totals are above the ledger's, but one operation holds {MAX_WITHDRAWN_TOTALS}; split the file",
            totals.len()
        );
        let totals = totals
            .into_iter()
            .map(|(provider, withdrawn_total)| WithdrawnTotal { provider, withdrawn_total });
        let action = AuthorityAction::SetWithdrawnTotal { totals: totals.collect() };
        state.issue_action(action, &arguments.options, (&self.key, None), self.json).await
    }
}

impl SetWithdrawnTotal {
    fn read_totals(&self) -> Result<BTreeMap<ProviderId, Amount>> {
        if let Some(path) = &self.paid {
            return read_payments(path);
        }
        let mut totals = BTreeMap::from_iter(self.provider.zip(self.withdrawn_total));
        if let Some(path) = &self.from_csv {
            Table::read_file(path)?.parse_rows(&["provider", "withdrawn_total"], |row| {
                let provider = ProviderId(row.parse_integer("provider")?);
                let total = row.parse_integer("withdrawn_total")?;
                let earlier = *totals.entry(provider).or_insert(total);
                ensure_coded!(
                    earlier == total,
                    InvalidInput,
                    "provider {provider} has the total {earlier} in an earlier row"
                );
                Ok(())
            })?;
        }
        Ok(totals)
    }
}
