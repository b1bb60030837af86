//! Runs the steps of a restart for the validators that configuration files name.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use proofledger_migrate::commands::{
    BundleSources, OpenBundle, ValidatorFiles, export_directory, prepare_bundle,
};
use proofledger_migrate::{
    Confirmation, Network, PeriodEvidence, PeriodPosition, RestartRequest, VotedPeriod,
};
use proofledger_node::{NodeConfig, get_validator_files};
use proofledger_types::{Digest, RestartKind, ValidatorId, files};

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

fn load_validator(config: &NodeConfig, network: &Network) -> Result<ValidatorFiles> {
    let seed = files::read_key_file(&config.key_file).context("cannot use key_file")?;
    let chain = files::read_chain(&config.genesis_file).context("cannot use genesis_file")?;
    // The directory of a validator that has joined names it, even if the file lacks that handover.
    let stored = proofledger_node::read_directory_owner(config).ok();
    let stored = stored.filter(|&id| id != ValidatorId::NONE && chain.find_member(id).is_none());
    let id = chain.find_validator_id(&seed.to_signing_key().public_key()).or(stored).with_context(|| {
        let (key_file, genesis_file) = (config.key_file.display(), config.genesis_file.display());
        format!("the key in {key_file} belongs to no validator in {genesis_file}; if it has joined later, use a file from `proofledger update-genesis`")
    })?;
    Ok(get_validator_files(config, &network.chain, id))
}

/// Neither `export` nor `prepare` needs the key, without which there is no statement.
fn read_own_statement(config: &NodeConfig, network: &Network) -> Option<VotedPeriod> {
    load_validator(config, network).ok()?.read_voted_period()
}

impl Choices {
    fn to_request(
        &self,
        kind: RestartKind,
        known_generation: u32,
        statements: Vec<VotedPeriod>,
        certified: PeriodPosition,
    ) -> RestartRequest {
        RestartRequest {
            kind,
            requires_upgrade: kind == RestartKind::Migration,
            incarnation_id: Digest(rand::random()),
            generation: self.generation,
            known_generation,
            grace_rounds: self.grace_rounds,
            selected_operations: self.select_operation.clone(),
            periods: PeriodEvidence { statements, certified, is_lost: self.lost_periods },
        }
    }
}

impl Statement {
    fn to_confirmation(&self, config: &NodeConfig, network: &Network) -> Result<Confirmation> {
        let chain = files::read_chain(&config.genesis_file).context("cannot use genesis_file")?;
        Ok(Confirmation {
            checkpoint: self.checkpoint,
            abandoned_checkpoint: self.abandoned_checkpoint,
            certificates: self.held.certificates.clone(),
            known_generation: self.held.find_generation(&network.chain),
            known_period: self.held.find_period(&network.chain),
            known_epochs: vec![chain.latest_epoch().epoch_identity()],
            abandons_committee: self.abandons_committee,
        })
    }
}

pub fn run_export(kind: RestartKind, config_file: &Path, output_file: &Path) -> Result<()> {
    let config = NodeConfig::read_file(config_file)?;
    let network = load_network(&config)?;
    let voted_period = read_own_statement(&config, &network);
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
    let sources = BundleSources {
        data_directory: from.as_ref().unwrap_or(&config.data_directory),
        export_files: &exports,
        certificates: &held.certificates,
    };
    let network = load_network(&config)?;
    // The machine that prepares needs no key.
    let recorded_generation =
        load_validator(&config, &network).map_or(Ok(0), |validator| validator.read_generation())?;
    let known_generation = held.find_generation(&network.chain).max(recorded_generation);
    let statements = Vec::from_iter(read_own_statement(&config, &network));
    let request =
        choices.to_request(kind, known_generation, statements, held.find_period(&network.chain));
    let prepared = prepare_bundle(&network, &sources, request, output_file)?;
    print_prepared(&prepared)?;
    let base_index = prepared.base.status.checkpoint_index;
    let held_index = held.certificates.iter().map(|certificate| certificate.index).max();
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
    let validator = load_validator(&config, &network)?;
    let bundle = OpenBundle::new(&network, &validator, kind, bundle_file)?;
    print_base(&bundle.summarize_base(), bundle.manifest_digest())?;
    print_installation(
        kind,
        &validator,
        &bundle.apply(&statement.to_confirmation(&config, &network)?)?,
    )?;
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
    let network = load_network(&configs[0])?;
    let validators = configs.iter().map(|config| load_validator(config, &network));
    let validators = validators.collect::<Result<Vec<_>>>()?;
    let chain = files::read_chain(&configs[0].genesis_file).context("cannot use genesis_file")?;
    let committee = chain.latest_epoch().roster();
    let ids = validators.iter().map(|validator| validator.id);
    let stake = proofledger_types::StakeTally::from_validators(committee, ids).stake();
    ensure!(
        committee.is_quorum(stake),
        "these validators have stake {stake} of {}, but a restart needs more than 2/3. If the others \
         run elsewhere, use `proofledger {} export`, `prepare` and `apply`",
        committee.total_stake(),
        get_command_name(kind)
    );

    let scratch_directory = tempfile::tempdir()?;
    let confirmation = &statement.to_confirmation(&configs[0], &network)?;
    let mut known_generation = confirmation.known_generation;
    let (mut export_files, mut exported) = (Vec::new(), Vec::new());
    for (index, validator) in validators.iter().enumerate() {
        let path = scratch_directory.path().join(format!("{index}.export"));
        known_generation = validator.read_generation()?.max(known_generation);
        if let Some(summary) = export_directory(&network, &validator.data_directory, None, &path)? {
            known_generation = summary.generation.max(known_generation);
            export_files.push(path);
            exported.push((summary, &validator.data_directory));
        }
    }
    let newest =
        exported.iter().max_by_key(|(summary, _)| (summary.certified_index, summary.commit_index));
    let sources = BundleSources {
        data_directory: newest.context("every data directory is empty")?.1,
        export_files: &export_files,
        certificates: &confirmation.certificates,
    };
    let statements = validators.iter().filter_map(ValidatorFiles::read_voted_period).collect();
    let request = choices.to_request(kind, known_generation, statements, confirmation.known_period);
    let bundle_file = scratch_directory.path().join("bundle");
    print_prepared(&prepare_bundle(&network, &sources, request, &bundle_file)?)?;

    let open_bundle = |validator| OpenBundle::new(&network, validator, kind, &bundle_file);
    let describe_refusal =
        |validator: &ValidatorFiles| format!("validator {} refuses", validator.id);
    for validator in &validators {
        let result = open_bundle(validator)?.check_validator(confirmation);
        result.with_context(|| describe_refusal(validator))?;
    }
    for validator in &validators {
        let applied = open_bundle(validator)?.apply(confirmation);
        print_installation(
            kind,
            validator,
            &applied.with_context(|| describe_refusal(validator))?,
        )?;
    }
    print_diagnostic!("Next: start each validator with `proofledger node`.");
    Ok(())
}
