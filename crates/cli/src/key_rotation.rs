//! `proofledger key-rotation`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{ArgGroup, Args, value_parser};
use proofledger_client::Client;
use proofledger_types::{Account, CustomerId, KeyIndex, KeyRotation, ProviderId, PublicKey, files};

use crate::connection::Connection;
use crate::network::NetworkOptions;
use crate::operation::create_document;

/// Write the signed request of a provider or customer for a new key
///
/// Send the file to the market, which applies it with `proofledger market rotate-key`. It holds no
/// secret. A provider first restarts its daemon with --next-key, so that it follows the rotation.
#[derive(Args)]
#[command(group = ArgGroup::new("account").required(true))]
#[command(after_help = "Example:
  proofledger keygen new.key
  proofledger key-rotation --provider 2 --key provider.key --new-key new.key --output rotation.json")]
pub struct KeyRotationArguments {
    /// The provider whose key is replaced
    #[arg(long, group = "account")]
    provider: Option<ProviderId>,
    /// The customer whose key is replaced
    #[arg(long, group = "account")]
    customer: Option<CustomerId>,
    /// The current key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The new key file
    #[arg(long, value_name = "FILE")]
    new_key: PathBuf,
    /// The file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The number of the account's rotations, including this one. With it, no validator is asked
    #[arg(long, value_name = "INDEX", value_parser = value_parser!(KeyIndex).range(1..))]
    key_index: Option<KeyIndex>,
    #[command(flatten)]
    network: NetworkOptions,
}

/// Returns the current key of `account` and its index, which more than 1/3 of stake confirms.
pub async fn fetch_current_key(
    connection: &Connection,
    account: Account,
) -> Result<(PublicKey, KeyIndex)> {
    let fetch = async |client: Client| {
        Ok(match account {
            Account::Provider(provider) => {
                let key = client.get_provider(provider).await?.get_current_key();
                (key.public_key, key.key_index)
            }
            Account::Customer(customer) => {
                let account = client.get_customer(customer).await?;
                (account.public_key, account.key_index)
            }
        })
    };
    connection
        .fetch_agreed(fetch)
        .await
        .with_context(|| format!("cannot read the key of {account}"))
}

impl KeyRotationArguments {
    pub async fn run(self) -> Result<()> {
        let account = self.provider.map(Account::Provider).or(self.customer.map(Account::Customer));
        let account = account.expect("clap requires one of the options");
        let key = files::read_key_file(&self.key)?.to_signing_key();
        let new_key = files::read_key_file(&self.new_key)?.to_signing_key();
        let (public_key, new_public_key) = (key.public_key(), new_key.public_key());
        ensure_coded!(
            public_key != new_public_key,
            InvalidInput,
            "--key and --new-key hold the same key"
        );
        let key_index = match self.key_index {
            Some(key_index) => key_index,
            None => {
                let (current, index) =
                    fetch_current_key(&self.network.connect().await?, account).await?;
                let path = self.key.display();
                ensure_coded!(
                    current == public_key,
                    InvalidInput,
                    "{path} has public key {public_key}, but the current key of {account} is {current}"
                );
                index
                    .checked_add(1)
                    .with_context(|| format!("{account} has used all its 256 keys"))?
            }
        };
        let chain = self.network.genesis.read_chain()?;
        let rotation = KeyRotation::sign(chain.identity(), account, key_index, &key, &new_key);
        create_document(&self.output, &chain, &rotation)?;
        Ok(print_line!(
            "Wrote {}, which gives {account} the key {new_public_key} once the market applies it.",
            self.output.display()
        )?)
    }
}
