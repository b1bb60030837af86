//! `proofledger genesis`.

mod input;
mod market_checks;

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use proofledger_types::{
    Chain, Genesis, LATEST_PROTOCOL_VERSION, Parameters, ProofScheme, PublicKey, Registry,
    SignatureMode, SlotRecord, ValidatorEntry, files,
};

pub use self::input::read_validators;
use self::input::{Identifiers, read_records};
use self::market_checks::{
    check_unique_keys, warn_about_dominant_provider, warn_about_uncovered_slots,
};
use crate::output::format_count;
use crate::parameters;
use crate::rows::{
    COMPACT_COLUMNS, CsvRecord, list_commitment_columns, parse_public_key, parse_slot_row,
};

/// Before a network exists, `provider index` prints this column beside the BLAKE3 digest.
/// It has the unkeyed commitment, because release 0.3.0 reads it for a chain of protocol version 3.
pub const COMPACT_COLUMN: &str = "compact_commitment";
/// Printed beside [`COMPACT_COLUMN`], which it replaces.
pub const KEYED_COLUMN: &str = "keyed_commitment";
/// Replaces both. It is empty for a file without a tuple commitment.
pub const TUPLE_COLUMN: &str = "tuple_commitment";

/// Found a network: write genesis.json and registry.bin
///
/// Every validator needs both files. Providers, customers and auditors need only genesis.json.
/// Identifiers count from 0 without gaps, in any row order. Slots without one are numbered in row
/// order. Each option that names files takes several, or their concatenation.
#[derive(Args)]
#[command(after_help = "Example:
  proofledger keygen market.key
  proofledger genesis --name archive \\
      --validators *.public.json --market-public-key \"$(proofledger public-key market.key)\" \\
      --providers providers.csv --slots slots.csv --customers customers.csv \\
      --set slash_amount=500 --set eviction_miss_count=3")]
pub struct GenesisArguments {
    /// The name of the network
    #[arg(long)]
    name: String,
    /// The evidence that proofs and responses carry; a slot keeps its scheme [default: compact]
    #[arg(long)]
    proof_scheme: Option<ProofSchemeArgument>,
    /// The public files from `keygen --validator`; their order gives the validator indexes
    #[arg(long, value_name = "FILE", required = true, num_args = 1..)]
    validators: Vec<PathBuf>,
    /// The public key that signs market operations, as `keygen` prints it
    #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
    market_public_key: PublicKey,
    /// CSV files with the columns provider, public_key, collateral
    #[arg(long, value_name = "FILE", num_args = 1..)]
    providers: Vec<PathBuf>,
    /// CSV files from `provider index`: provider, commitment, size_bytes and optionally slot.
    /// Under `compact`, the first of tuple_commitment, keyed_commitment and compact_commitment
    /// that has a value replaces commitment
    #[arg(long, value_name = "FILE", num_args = 1.., requires = "providers")]
    slots: Vec<PathBuf>,
    /// CSV files with the columns customer, public_key, challenge_quota
    #[arg(long, value_name = "FILE", num_args = 1..)]
    customers: Vec<PathBuf>,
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
    /// Seed-chosen 32-byte leaves of the real file, masked (448 bytes a leaf for a 1.5 GB file)
    Compact,
    /// Seed-chosen chunks of the real file, checked against its BLAKE3 digest (about 2 KB a chunk)
    Merkle,
    /// A 32-byte hash of public values. It shows that the provider is online, NOT that it holds the data
    Token,
}

impl From<ProofSchemeArgument> for ProofScheme {
    fn from(argument: ProofSchemeArgument) -> Self {
        match argument {
            ProofSchemeArgument::Compact => Self::Compact,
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
        let scheme = self.proof_scheme.map_or(ProofScheme::Compact, Into::into);
        let defaults = Parameters::default().with_scheme(scheme);
        let parameters = parameters::apply_assignments(defaults, &self.assignments)?;
        let validators = read_validators(&self.validators)?;
        let registry = self.read_registry(parameters.proof_scheme)?;
        check_unique_keys("provider", registry.providers.iter().map(|record| record.public_key))?;
        check_unique_keys("customer", registry.customers.iter().map(|record| record.public_key))?;
        let chain = Chain::new(Genesis {
            version: LATEST_PROTOCOL_VERSION,
            name: self.name,
            parameters,
            validators,
            market_public_key: self.market_public_key,
            registry_digest: registry.compute_digest(),
            handovers: Vec::new(),
            addresses: Vec::new(),
            allow_private_addresses: false,
        })?;
        proofledger_directory::create_directory(&self.output_directory)
            .with_context(|| format!("cannot create {}", self.output_directory.display()))?;
        files::write_registry(&registry_file, &registry)?;
        files::write_json(&genesis_file, chain.genesis())?;
        print_diagnostic!("Wrote {} and {}.", genesis_file.display(), registry_file.display());
        print_warnings(&chain);
        warn_about_repeated_slots(&registry.slots);
        warn_about_dominant_provider(chain.genesis_epoch().config(), &registry);
        warn_about_uncovered_slots(chain.genesis_epoch().config(), &registry);
        print_summary(&chain, &registry)
    }

    fn read_registry(&self, scheme: ProofScheme) -> Result<Registry> {
        let providers =
            read_records(&self.providers, Identifiers::Required, &[], CsvRecord::parse_row)?;
        let customers =
            read_records(&self.customers, Identifiers::Required, &[], CsvRecord::parse_row)?;
        let mut unlabeled_count = 0;
        let commitment_columns = list_commitment_columns(scheme);
        let slots = read_records(&self.slots, Identifiers::Optional, commitment_columns, |row| {
            let record = parse_slot_row(row, commitment_columns)?;
            let (provider, is_known) =
                (record.provider, record.provider.to_usize() < providers.len());
            ensure!(is_known, "provider {provider} is not in the --providers file");
            unlabeled_count +=
                usize::from(!COMPACT_COLUMNS.iter().any(|column| row.has_value(column)));
            Ok(record)
        })?;
        // Nothing in a commitment shows its scheme, and under a wrong one every slot is slashed.
        ensure!(
            self.proof_scheme.is_some() || unlabeled_count == 0,
            "{unlabeled_count} slots have no {COMPACT_COLUMN}, so the scheme of their commitment is \
             unknown; pass --proof-scheme compact, or --proof-scheme merkle for BLAKE3 digests"
        );
        Ok(Registry { providers, customers, slots })
    }
}

fn print_warnings(chain: &Chain) {
    if chain.latest_epoch().parameters().proof_scheme == ProofScheme::Token {
        print_diagnostic!(
            "warning: under proof_scheme=token a provider that has lost its data can still prove"
        );
    }
    if chain.latest_epoch().parameters().signatures == SignatureMode::Simulated {
        print_diagnostic!("warning: under signatures=simulated anyone can forge any signature");
    }
    let committee = chain.latest_epoch().roster();
    for entry in &chain.genesis().validators {
        if !committee.is_quorum(committee.total_stake() - entry.stake) {
            print_diagnostic!(
                "warning: validator {:?} holds at least 1/3 of stake, so the network stops without it",
                entry.name
            );
        }
    }
}

/// Without a slot column, no other check detects a file that was given twice.
fn warn_about_repeated_slots(slots: &[SlotRecord]) {
    let mut contents = HashSet::with_capacity(slots.len());
    let mut repeated = slots
        .iter()
        .enumerate()
        .filter(|(_, record)| !contents.insert((record.provider, &record.content.commitment)));
    if let Some((slot, _)) = repeated.next() {
        print_diagnostic!(
            "warning: slot {slot} and {} later slots repeat the provider and commitment of an earlier slot; \
             each is slashed separately, so check that no --slots input is included twice",
            repeated.count()
        );
    }
}

fn print_summary(chain: &Chain, registry: &Registry) -> Result<()> {
    let Registry { providers, customers, slots } = registry;
    print_line!("chain id {}", chain.id())?;
    let (provider_count, customer_count) = (providers.len(), customers.len());
    print_line!(
        "{}, {}, {}",
        format_count(provider_count, "provider", "providers"),
        format_count(slots.len(), "slot", "slots"),
        format_count(customer_count, "customer", "customers")
    )?;
    let total_stake = chain.latest_epoch().roster().total_stake();
    for (index, ValidatorEntry { name, stake, .. }) in chain.genesis().validators.iter().enumerate()
    {
        print_line!("validator {index}: {name:?}, stake {stake} of {total_stake}")?;
    }
    Ok(())
}
