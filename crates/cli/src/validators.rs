//! `proofledger validators`.

use anyhow::Result;
use clap::Args;
use futures::stream::{FuturesUnordered, StreamExt};
use proofledger_client::Client;
use proofledger_evidence::EquivocationFile;
use proofledger_types::api::PeerStatus;
use proofledger_types::{Chain, ValidatorEntry, ValidatorId};
use serde_json::json;

use crate::connection::fetch_own_status;
use crate::output::print_json;
use crate::query::QueryOptions;

#[derive(Args)]
pub struct ValidatorsArguments {
    /// Print the proof that this validator has signed two blocks for one round, for `verify`
    #[arg(long, value_name = "ID")]
    evidence: Option<ValidatorId>,
    #[command(flatten)]
    options: QueryOptions,
}

impl ValidatorsArguments {
    pub async fn run(self) -> Result<()> {
        let Self { evidence, options } = self;
        let client = match options.network.validator {
            Some(validator) => {
                let client = options.network.create_client()?.with_validator(validator);
                fetch_own_status(&client, validator).await.map(|_| client)?
            }
            None => options.network.connect_for_diagnosis().await?.current_client,
        };
        match evidence {
            Some(validator) => print_json(&fetch_evidence(&client, validator).await?),
            None => print_validators(&client, options.json).await,
        }
    }
}

/// Returns the peers that a validator lists, each with its entry in a verified epoch.
async fn fetch_peers(client: &Client) -> Result<Vec<(PeerStatus, &ValidatorEntry)>> {
    let peers = client.repeat_until_current(|_| false, || client.get_validators()).await?;
    let find_entry =
        |peer: PeerStatus| Some((peer, &client.chain().find_member(peer.validator)?.entry));
    Ok(peers.into_iter().filter_map(find_entry).collect())
}

pub async fn print_restart_votes(client: &Client) -> Result<()> {
    print_line!("\nvalidator  stake       generation  manifest          name")?;
    for (peer, ValidatorEntry { name, stake, .. }) in fetch_peers(client).await? {
        let (generation, manifest) = match peer.restart_vote {
            Some(vote) => (vote.generation.to_string(), vote.checkpoint_digest.to_string()),
            None if peer.is_connected => ("-".into(), "not applied".into()),
            None => ("-".into(), "disconnected".into()),
        };
        let (validator, name) = (peer.validator, name.escape_debug());
        print_line!("{validator:<9}  {stake:<10}  {generation:<10}  {manifest:<16.16}  {name}")?;
    }
    Ok(())
}

async fn print_validators(client: &Client, is_json: bool) -> Result<()> {
    let peers = fetch_peers(client).await?;
    if !is_json {
        print_line!("validator  stake       round       health        name")?;
    }
    for (peer, ValidatorEntry { name, stake, .. }) in peers {
        let PeerStatus { validator, round, .. } = peer;
        if is_json {
            let (mut row, api_url) = (json!(peer), client.chain().get_addresses(validator).api_url);
            (row["name"], row["stake"], row["api_url"]) =
                (json!(name), json!(stake), json!(api_url));
            print_line!("{row}")?;
        } else {
            let health = match (peer.has_equivocated, peer.is_connected) {
                (true, _) => "EQUIVOCATED",
                (false, true) => "connected",
                (false, false) => "disconnected",
            };
            let name = name.escape_debug();
            print_line!("{validator:<9}  {stake:<10}  {round:<10}  {health:<12}  {name}")?;
        }
    }
    Ok(())
}

/// Asks every member, because only some may have seen both blocks, and returns the first valid proof.
async fn fetch_evidence(client: &Client, accused: ValidatorId) -> Result<EquivocationFile> {
    // The proof is verified, so one validator's answer is enough.
    _ = client.refresh_committee().await;
    let chain: &Chain = client.chain();
    let members = chain.latest_epoch().roster().iter_validators();
    let mut answers: FuturesUnordered<_> = members
        .map(|id| async move { client.with_validator(id).get_equivocations().await })
        .collect();
    while let Some(answer) = answers.next().await {
        let listed = answer.into_iter().flatten().find(|evidence| evidence.validator == accused);
        if let Some(file) = listed.and_then(|evidence| EquivocationFile::new(chain, evidence)) {
            return Ok(file);
        }
    }
    let error =
        anyhow::anyhow!("no validator that answers holds a proof against validator {accused}");
    Err(crate::error::ErrorCode::NotFound.attach_to(error))
}
