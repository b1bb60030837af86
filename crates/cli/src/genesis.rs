//! `proofledger genesis`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, ValueEnum};
use proofledger_types::{
    Chain, GENESIS_VERSION, Genesis, Parameters, ProofScheme, PublicKey, Registry, SignatureMode,
    SlotRecord, ValidatorEntry, files,
};

use crate::keygen::{parse_api_url, parse_peer_address};
use crate::parameters;
use crate::rows::{CsvRecord, parse_public_key};
use crate::table::read_table;

/// Found a network: write genesis.json and registry.bin
///
/// Every validator needs both files. Providers, customers and auditors need only genesis.json.
/// Identifiers in each CSV file count from 0 without gaps, in any row order.
#[derive(Args)]
#[command(after_help = "Example:
  proofledger genesis --name archive --proof-scheme merkle \\
      --validators *.public.json --market-public-key \"$(proofledger keygen market.key)\" \\
      --providers providers.csv --slots slots.csv --customers customers.csv \\
      --set slash_amount=500 --set eviction_miss_count=3")]
pub struct GenesisArguments {
    /// The name of the network
    #[arg(long)]
    name: String,
    /// The evidence that proofs and responses carry; it cannot be changed later
    #[arg(long)]
    proof_scheme: ProofSchemeArgument,
    /// The public files from `keygen --validator`; their order gives the validator indexes
    #[arg(long, value_name = "FILE", required = true, num_args = 1..)]
    validators: Vec<PathBuf>,
    /// The public key that signs market operations, as `keygen` prints it
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    market_public_key: PublicKey,
    /// CSV file with the columns provider, public_key, collateral
    #[arg(long, value_name = "FILE")]
    providers: Option<PathBuf>,
    /// CSV file with the columns slot, provider, commitment, size_bytes
    #[arg(long, value_name = "FILE", requires = "providers")]
    slots: Option<PathBuf>,
    /// CSV file with the columns customer, public_key, challenge_quota
    #[arg(long, value_name = "FILE")]
    customers: Option<PathBuf>,
    /// Set a genesis parameter; --help lists them
    #[arg(long = "set", value_name = "NAME=VALUE")]
    #[arg(long_help = parameters::format_help(&Parameters::default()))]
    assignments: Vec<String>,
    /// The directory for genesis.json and registry.bin
    #[arg(long, value_name = "DIRECTORY", default_value = ".")]
    output_directory: PathBuf,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum ProofSchemeArgument {
    /// Seed-chosen chunks of the real file, checked against its BLAKE3 digest (about 2 KB a chunk)
    Merkle,
    /// A 32-byte hash of public values. It shows that the provider is online, NOT that it holds the data
    Token,
}

impl From<ProofSchemeArgument> for ProofScheme {
    fn from(argument: ProofSchemeArgument) -> Self {
        match argument {
            ProofSchemeArgument::Merkle => Self::Merkle,
            ProofSchemeArgument::Token => Self::Token,
        }
    }
}

impl GenesisArguments {
    pub fn run(self) -> Result<()> {
        let genesis_file = self.output_directory.join("genesis.json");
        let registry_file = self.output_directory.join("registry.bin");
        ensure!(
            !genesis_file.exists(),
            "{} exists already; remove it or choose another --output-directory",
            genesis_file.display()
        );
        let defaults = Parameters { proof_scheme: self.proof_scheme.into(), ..Default::default() };
        let parameters = parameters::apply_assignments(defaults, &self.assignments)?;
        let validators =
            self.validators.iter().map(|path| read_validator(path)).collect::<Result<_>>()?;
        let registry = self.read_registry()?;
        let chain = Chain::new(Genesis {
            version: GENESIS_VERSION,
            name: self.name,
            parameters,
            validators,
            market_public_key: self.market_public_key,
            registry_digest: registry.compute_digest(),
        })?;
        std::fs::create_dir_all(&self.output_directory)
            .with_context(|| format!("cannot create {}", self.output_directory.display()))?;
        files::write_registry(&registry_file, &registry)?;
        files::write_json(&genesis_file, chain.genesis())?;
        print_diagnostic!("Wrote {} and {}.", genesis_file.display(), registry_file.display());
        print_warnings(&chain);
        print_summary(&chain, &registry)
    }

    fn read_registry(&self) -> Result<Registry> {
        let providers = read_records(self.providers.as_deref(), |_| Ok(()))?;
        let customers = read_records(self.customers.as_deref(), |_| Ok(()))?;
        let slots = read_records(self.slots.as_deref(), |&SlotRecord { provider, .. }| {
            let is_known = provider.to_usize() < providers.len();
            ensure!(is_known, "provider {provider} is not in the --providers file");
            Ok(())
        })?;
        Ok(Registry { providers, customers, slots })
    }
}

fn read_validator(path: &Path) -> Result<ValidatorEntry> {
    let entry: ValidatorEntry = files::read_json(path)
        .context("expected a .public.json file from `proofledger keygen --validator`")?;
    parse_peer_address(&entry.peer_address)
        .and(parse_api_url(&entry.api_url))
        .with_context(|| path.display().to_string())?;
    Ok(entry)
}

/// Returns the records of the CSV file at `path`, ordered by identifier.
fn read_records<T: CsvRecord>(
    path: Option<&Path>,
    check_record: impl Fn(&T) -> Result<()>,
) -> Result<Vec<T>> {
    let Some(path) = path else { return Ok(Vec::new()) };
    let column = T::COLUMNS[0];
    let mut rows = read_table(path, T::COLUMNS, |row| {
        let (identifier, record) = (row.parse_integer::<u32>(column)?, T::parse_row(row)?);
        check_record(&record)?;
        Ok((identifier, row.number as u32, record))
    })?;
    rows.sort_unstable_by_key(|&(identifier, row_number, _)| (identifier, row_number));
    let unexpected = rows.iter().enumerate().find(|(index, row)| row.0 as usize != *index);
    if let Some((index, &(identifier, row_number, _))) = unexpected {
        let location = format!("{}: row {row_number}", path.display());
        if (identifier as usize) < index {
            bail!("{location}: {column} {identifier} is already in row {}", rows[index - 1].1);
        }
        bail!(
            "{location}: found {column} {identifier}, but no row has {column} {index}; \
             identifiers count from 0 without gaps"
        );
    }
    Ok(rows.into_iter().map(|(_, _, record)| record).collect())
}

fn print_warnings(chain: &Chain) {
    if chain.parameters().proof_scheme == ProofScheme::Token {
        print_diagnostic!(
            "warning: under proof_scheme=token a provider that has lost its data can still prove"
        );
    }
    if chain.parameters().signatures == SignatureMode::Simulated {
        print_diagnostic!("warning: under signatures=simulated anyone can forge any signature");
    }
    let committee = chain.committee();
    for entry in &chain.genesis().validators {
        if !committee.is_quorum(committee.total_stake() - entry.stake) {
            print_diagnostic!(
                "warning: validator {:?} holds at least 1/3 of stake, so the network stops without it",
                entry.name
            );
        }
    }
}

fn print_summary(chain: &Chain, registry: &Registry) -> Result<()> {
    let Registry { providers, customers, slots } = registry;
    print_line!("chain id {}", chain.id())?;
    let (provider_count, customer_count) = (providers.len(), customers.len());
    print_line!("{provider_count} providers, {} slots, {customer_count} customers", slots.len())?;
    let total_stake = chain.committee().total_stake();
    for (index, ValidatorEntry { name, stake, .. }) in chain.genesis().validators.iter().enumerate()
    {
        print_line!("validator {index}: {name:?}, stake {stake} of {total_stake}")?;
    }
    Ok(())
}
