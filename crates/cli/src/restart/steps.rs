//! Runs the steps of a restart for the validators that configuration files name.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use proofledger_migrate::commands::{
    BundleSources, OpenBundle, ValidatorFiles, export_directory, prepare_bundle,
    read_bundle_handovers,
};
use proofledger_migrate::{Confirmation, Network, PeriodEvidence, RestartRequest};
use proofledger_node::{NodeConfig, get_validator_files};
use proofledger_types::{Digest, RestartKind, StakeTally, ValidatorId, files};

use super::certificates::HeldCertificates;
use super::report::{
    get_command_name, print_base, print_export, print_installation, print_prepared,
};
use super::{Choices, Statement};

/// The inputs that `prepare` is given.
pub struct SourceOptions {
    pub from: Option<PathBuf>,
    pub exports: Vec<PathBuf>,
    pub held: HeldCertificates,
}

fn load_network(config: &NodeConfig) -> Result<Network> {
    let chain = files::read_chain(&config.genesis_file).context("cannot use genesis_file")?;
    let registry =
        files::read_registry(&config.registry_file, &chain).context("cannot use registry_file")?;
    Ok(Network { chain: chain.clone_at_genesis().into(), registry: registry.into() })
}

/// Returns the files of the validator whose key `config` names, which votes for `bundle_file`.
fn load_validator(
    config: &NodeConfig,
    network: &Network,
    bundle_file: &Path,
) -> Result<ValidatorFiles> {
    let seed = files::read_key_file(&config.key_file).context("cannot use key_file")?;
    let public_key = seed.to_signing_key().public_key();
    let mut id = network.chain.find_validator_id(&public_key);
    if id.is_none() {
        let chain = network.chain.clone_at_genesis();
        chain.add_handovers(&read_bundle_handovers(bundle_file)?)?;
        id = chain.find_validator_id(&public_key);
    }
    let id = id.with_context(|| {
        format!(
            "the key in {} belongs to no validator of the bundle's history. A candidate needs no \
             bundle, so start its node",
            config.key_file.display()
        )
    })?;
    Ok(get_validator_files(config, &network.chain, id))
}

/// Neither `export` nor `prepare` needs the key or the validator's identifier.
fn locate_files(config: &NodeConfig, network: &Network) -> ValidatorFiles {
    get_validator_files(config, &network.chain, ValidatorId::NONE)
}

impl Choices {
    fn to_request(
        &self,
        kind: RestartKind,
        known_generation: u32,
        validators: &[ValidatorFiles],
    ) -> RestartRequest {
        let statements = validators.iter().filter_map(ValidatorFiles::read_voted_period).collect();
        RestartRequest {
            kind,
            requires_upgrade: kind == RestartKind::Migration,
            incarnation_id: Digest(rand::random()),
            generation: self.generation,
            known_generation,
            grace_rounds: self.grace_rounds,
            selected_operations: self.select_operation.clone(),
            periods: PeriodEvidence { statements, is_lost: self.lost_periods },
        }
    }
}

impl Statement {
    fn to_confirmation(&self) -> Confirmation {
        Confirmation {
            checkpoint: self.checkpoint,
            abandoned_checkpoint: self.abandoned_checkpoint,
            held: self.held.evidence.clone(),
            abandons_committee: self.abandons_committee,
            ..Confirmation::default()
        }
    }
}

pub fn run_export(kind: RestartKind, config_file: &Path, output_file: &Path) -> Result<()> {
    let config = NodeConfig::read_file(config_file)?;
    let network = load_network(&config)?;
    let voted_period = locate_files(&config, &network).read_voted_period();
    let summary = export_directory(&network, &config.data_directory, voted_period, output_file)?;
    let directory = config.data_directory.display();
    match (summary, voted_period) {
        (Some(summary), _) => print_export(&summary)?,
        (None, Some(_)) => print_diagnostic!(
            "{directory} holds no data, so the export has only the last period that the key has voted in."
        ),
        (None, None) => anyhow::bail!("{directory} holds no data, so there is nothing to export"),
    }
    print_diagnostic!(
        "Next: send {} to the operator who runs `proofledger {} prepare`, and keep the node stopped.",
        output_file.display(),
        get_command_name(kind)
    );
    Ok(())
}

pub(super) fn run_prepare(
    kind: RestartKind,
    config_file: &Path,
    SourceOptions { from, exports, held }: SourceOptions,
    choices: &Choices,
    output_file: &Path,
) -> Result<()> {
    let config = NodeConfig::read_file(config_file)?;
    let network = load_network(&config)?;
    let sources = BundleSources {
        data_directory: from.as_ref().unwrap_or(&config.data_directory),
        export_files: &exports,
        held: &held.evidence,
        validators: &[locate_files(&config, &network)],
    };
    let request = choices.to_request(kind, 0, sources.validators);
    let prepared = prepare_bundle(&network, &sources, request, output_file)?;
    print_prepared(&prepared)?;
    let base_index = prepared.base.status.checkpoint_index;
    let held_index = held.evidence.certificates.iter().map(|certificate| certificate.index).max();
    if let Some(index) = held_index.filter(|&index| index > base_index) {
        print_diagnostic!(
            "warning: --certificate names checkpoint {index}, which the bundle lacks, so `apply` will refuse it. \
             Look for a newer data directory."
        );
    }
    let mut command = format!("{} apply {}", get_command_name(kind), output_file.display());
    if kind == RestartKind::Recovery {
        command += &format!(" --checkpoint {base_index}");
    }
    // Without them, a validator that has lost its disk cannot know what the bundle abandons.
    let mut files = "the bundle";
    if !held.paths.is_empty() {
        let paths = Vec::from_iter(held.paths.iter().map(|path| path.to_string_lossy()));
        command +=
            &format!(" --certificate {}", shlex::try_join(paths.iter().map(|path| &**path))?);
        files = "the bundle and the certificates";
    }
    print_diagnostic!("Next: send {files} to every operator, who runs `proofledger {command}`.");
    Ok(())
}

pub(super) fn run_apply(
    kind: RestartKind,
    config_file: &Path,
    bundle_file: &Path,
    statement: &Statement,
) -> Result<()> {
    let config = NodeConfig::read_file(config_file)?;
    let network = load_network(&config)?;
    let validator = load_validator(&config, &network, bundle_file)?;
    let bundle = OpenBundle::new(&network, &validator, kind, bundle_file)?;
    print_base(&bundle.summarize_base(), bundle.manifest_digest())?;
    print_installation(kind, &validator, &bundle.apply(&statement.to_confirmation())?)?;
    print_diagnostic!("Next: proofledger node --config {}", config_file.display());
    Ok(())
}

/// Exports, prepares and applies for the validators of `config_files`. No directory changes unless
/// every one of them accepts the bundle.
pub(super) fn run_all(
    kind: RestartKind,
    config_files: &[PathBuf],
    choices: Choices,
    statement: &Statement,
) -> Result<()> {
    let configs = config_files.iter().map(|path| NodeConfig::read_file(path));
    let configs = configs.collect::<Result<Vec<_>>>()?;
    let networks = configs.iter().map(load_network).collect::<Result<Vec<_>>>()?;
    let network = &networks[0];
    let located = Vec::from_iter(configs.iter().map(|config| locate_files(config, network)));

    let scratch_directory = tempfile::tempdir()?;
    let (mut export_files, mut exported, mut known_generation) = (Vec::new(), Vec::new(), 0);
    for (index, ValidatorFiles { data_directory, .. }) in located.iter().enumerate() {
        let path = scratch_directory.path().join(format!("{index}.export"));
        if let Some(summary) = export_directory(network, data_directory, None, &path)? {
            known_generation = summary.generation.max(known_generation);
            export_files.push(path);
            exported.push((summary, data_directory));
        }
    }
    let newest = exported.iter().max_by_key(|(summary, _)| {
        (summary.certified_index, summary.commit_index, summary.damage.is_empty())
    });
    let mut held = statement.held.evidence.clone();
    held.handovers.extend(networks.iter().map(|other| other.chain.genesis().handovers.clone()));
    let sources = BundleSources {
        data_directory: newest.context("every data directory is empty")?.1,
        export_files: &export_files,
        held: &held,
        validators: &located,
    };
    let request = choices.to_request(kind, known_generation, &located);
    let bundle_file = scratch_directory.path().join("bundle");
    let prepared = prepare_bundle(network, &sources, request, &bundle_file)?;

    let validators = configs.iter().map(|config| load_validator(config, network, &bundle_file));
    let validators = validators.collect::<Result<Vec<_>>>()?;
    let (committee, ids) = (&prepared.roster, validators.iter().map(|validator| validator.id));
    let stake = StakeTally::from_validators(committee, ids).stake();
    ensure!(
        committee.is_quorum(stake),
        "these validators have stake {stake} of {}, but a restart needs more than 2/3. If the others \
         run elsewhere, use `proofledger {} export`, `prepare` and `apply`",
        committee.total_stake(),
        get_command_name(kind)
    );
    print_prepared(&prepared)?;

    let confirmation = &statement.to_confirmation();
    let describe_refusal =
        |validator: &ValidatorFiles| format!("validator {} refuses", validator.id);
    for (validator, network) in validators.iter().zip(&networks) {
        let bundle = OpenBundle::new(network, validator, kind, &bundle_file)?;
        bundle.check_validator(confirmation).with_context(|| describe_refusal(validator))?;
    }
    for (validator, network) in validators.iter().zip(&networks) {
        let applied = OpenBundle::new(network, validator, kind, &bundle_file)?.apply(confirmation);
        print_installation(
            kind,
            validator,
            &applied.with_context(|| describe_refusal(validator))?,
        )?;
    }
    print_diagnostic!("Next: start each validator with `proofledger node`.");
    Ok(())
}
