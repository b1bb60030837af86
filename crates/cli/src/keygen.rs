//! `proofledger keygen` and `proofledger public-key`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use clap::builder::TypedValueParser;
use proofledger_types::{SecretSeed, Stake, ValidatorKeys, files};
use serde_json::json;

use crate::output::print_json;

/// Create a secret key file and print its public key
///
/// Providers, customers and the market need only KEY_FILE. With --validator, a second file is
/// written with the extension .public.json. It holds the validator's public keys, proof of
/// possession and addresses: send it to the founder, or to the market if the network runs. Never send KEY_FILE.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger keygen provider.key
  proofledger keygen north.key --validator north --stake 100 \\
      --peer-address north.example.org:7100 --api-url http://north.example.org:7200")]
pub struct KeygenArguments {
    /// The secret key file to create; an existing file is never overwritten
    key_file: PathBuf,
    /// Create the keys of a validator with this name
    #[arg(long, value_name = "NAME", requires_all = ["peer_address", "api_url"])]
    validator: Option<String>,
    /// The address at which other validators reach this one
    #[arg(long, value_name = "HOST:PORT", requires = "validator", value_parser = parse_peer_address)]
    peer_address: Option<String>,
    /// The URL at which clients reach this validator
    #[arg(long, value_name = "URL", requires = "validator", value_parser = parse_api_url)]
    api_url: Option<String>,
    /// The voting weight that the operators agreed on
    #[arg(long, requires = "validator", default_value_t = Stake(100))]
    #[arg(value_parser = clap::value_parser!(u64).range(1..).map(Stake))]
    stake: Stake,
}

impl KeygenArguments {
    pub fn run(self) -> Result<()> {
        let public_file = self.key_file.with_extension("public.json");
        for path in
            [&self.key_file].into_iter().chain(self.validator.as_ref().and(Some(&public_file)))
        {
            ensure!(!path.exists(), "{} exists already; choose another KEY_FILE", path.display());
        }
        let seed = SecretSeed::generate();
        files::write_key_file(&self.key_file, &seed)?;
        print_diagnostic!("Wrote {}. Keep it secret and back it up.", self.key_file.display());
        if let (Some(name), Some(peer_address), Some(api_url)) =
            (self.validator, self.peer_address, self.api_url)
        {
            let mut entry = ValidatorKeys::from_seed(&seed).build_entry(name, self.stake);
            (entry.peer_address, entry.api_url) = (peer_address, api_url);
            files::write_json(&public_file, &entry)?;
            print_diagnostic!(
                "Wrote {}. Send it to the founder, or to the market.",
                public_file.display()
            );
        }
        Ok(print_line!("{}", seed.to_signing_key().public_key())?)
    }
}

/// Print the public key of an existing secret key file
///
/// The output is what `keygen` printed, for the key of a provider, a customer, the market or a
/// validator.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger public-key provider.key
  proofledger public-key validator.key --json")]
pub struct PublicKeyArguments {
    /// The secret key file to read
    key_file: PathBuf,
    /// Print JSON, with the further keys that a validator has in its public file and in genesis
    #[arg(long)]
    json: bool,
}

impl PublicKeyArguments {
    pub fn run(self) -> Result<()> {
        let seed = files::read_key_file(&self.key_file)
            .context("cannot read KEY_FILE as a secret key file from `proofledger keygen`")?;
        if !self.json {
            return Ok(print_line!("{}", seed.to_signing_key().public_key())?);
        }
        let entry = ValidatorKeys::from_seed(&seed).build_entry(String::new(), Stake(0));
        print_json(&json!({
            "public_key": entry.public_key,
            "transport_public_key": entry.transport_public_key,
            "bls_public_key": entry.bls_public_key,
            "bls_proof_of_possession": entry.bls_proof_of_possession,
        }))
    }
}

pub fn parse_peer_address(text: &str) -> Result<String> {
    let is_valid = text.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok_and(|port| port > 0)
    });
    ensure!(is_valid, "peer_address is {text:?}, expected HOST:PORT");
    Ok(text.to_owned())
}

pub fn parse_api_url(text: &str) -> Result<String> {
    let is_valid =
        matches!(text.split_once("://"), Some(("http" | "https", host)) if !host.is_empty());
    ensure!(is_valid, "api_url is {text:?}, expected http://HOST:PORT or https://HOST:PORT");
    Ok(text.trim_end_matches('/').to_owned())
}
