//! `proofledger migrate` and `proofledger recover`, which share their steps.

mod certificates;
mod report;
mod steps;

use std::path::PathBuf;

use anyhow::{Result, bail};
use clap::{Args, Subcommand};
use proofledger_types::{CheckpointIndex, Digest, RestartKind};

use self::certificates::HeldCertificates;

/// Move a stopped network of an earlier release to the latest protocol version, and lose nothing
///
/// Stop every node first. Each operator runs `export`, any one runs `prepare`, and each runs `apply`
/// and starts its node. Without a subcommand, all steps run here for each --config.
#[derive(Args)]
#[command(
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    after_help = "Examples:
  proofledger migrate export --output north.export
  proofledger migrate prepare --output bundle *.export
  proofledger migrate apply bundle && proofledger node
  proofledger migrate --config validator-*/node.toml"
)]
pub struct MigrateArguments {
    #[command(subcommand)]
    step: Option<Step<NoOptions, NoOptions>>,
    /// The node configuration files of all validators, if their directories are on this machine
    #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
    config: Vec<PathBuf>,
    #[command(flatten)]
    choices: Choices,
}

/// Continue a halted chain from the newest surviving state, after too many disks were lost
///
/// Use it only when the validators with intact disks hold no more than 2/3 of stake. Otherwise `node`
/// recovers an empty data directory by itself. Stop every node first. Each survivor runs `export`, one
/// of them runs `prepare`, and every operator runs `apply` and starts its node. Without a subcommand,
/// all steps run here for each --config.
#[derive(Args)]
#[command(
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    after_help = "Examples:
  proofledger recover export --output north.export
  proofledger recover prepare --output bundle *.export
  proofledger recover apply bundle --certificate latest.json --checkpoint 5120 && proofledger node
  proofledger recover --config validator-*/node.toml --checkpoint 5120"
)]
pub struct RecoverArguments {
    #[command(subcommand)]
    step: Option<Step<CertificateOptions, ConfirmationOptions>>,
    /// The node configuration files of all validators, if their directories are on this machine
    #[arg(long, value_name = "FILE", num_args = 1.., required_unless_present = "from")]
    config: Vec<PathBuf>,
    #[command(flatten)]
    choices: Choices,
    #[command(flatten)]
    confirmation: ConfirmationOptions,
    /// The form of earlier releases, which only gets an explanation.
    #[arg(long, hide = true)]
    from: Option<PathBuf>,
    #[arg(long, hide = true, requires = "from", num_args = 1..)]
    exclude: Vec<String>,
    #[arg(long, hide = true, requires = "from")]
    discard_unevaluated: bool,
}

#[derive(Subcommand)]
enum Step<PrepareOptions: Args, ApplyOptions: Args> {
    /// Write what this validator holds beyond its newest certificate to a file. It changes nothing
    Export {
        #[command(flatten)]
        node: NodeOptions,
        /// The file to write. It holds no secret
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Derive the restart from one data directory and the exports, and write it to a bundle
    Prepare {
        #[command(flatten)]
        node: NodeOptions,
        /// The data directory of the validator with the newest certified checkpoint, or a copy of it
        /// [default: data_directory of --config]
        #[arg(long, value_name = "DIRECTORY")]
        from: Option<PathBuf>,
        /// The bundle to write. It holds no secret
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        choices: Choices,
        #[command(flatten)]
        options: PrepareOptions,
        /// The exports of the other validators
        #[arg(value_name = "EXPORT")]
        exports: Vec<PathBuf>,
    },
    /// Check the bundle against this validator's data, and install it. There is no way back
    Apply {
        /// The file that `prepare` wrote
        bundle: PathBuf,
        #[command(flatten)]
        node: NodeOptions,
        #[command(flatten)]
        options: ApplyOptions,
    },
}

#[derive(Args)]
struct NodeOptions {
    /// The node configuration file
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    config: PathBuf,
}

// What the operator who prepares a bundle can choose.
#[derive(Args)]
struct Choices {
    /// The rounds in which no deadline passes and no challenge is filed, so that providers can upgrade
    /// and reconnect. `market end-grace` ends them early [default: unlimited if a recovery may have
    /// lost a period, 24 periods if the protocol version changes, otherwise one response window]
    #[arg(long, value_name = "ROUNDS")]
    grace_rounds: Option<u64>,
    /// The number of the restart. Raise it if validators have applied different bundles [default: the
    /// next]
    #[arg(long, value_name = "NUMBER")]
    generation: Option<u32>,
    /// The market's choice among unordered operations that share a sequence number. It may be repeated
    #[arg(long, value_name = "DIGEST")]
    select_operation: Vec<Digest>,
    /// For a recovery: the lost history may have closed the base's period, although the records beside
    /// the keys deny it. Pass it if a volume that holds a key was restored from an image
    #[arg(long)]
    lost_periods: bool,
}

#[derive(Args)]
struct NoOptions {}

#[derive(Args)]
struct CertificateOptions {
    /// Certificates, verdicts or evidence files that the continued history must contain
    #[arg(long, value_name = "FILE", num_args = 1..)]
    certificate: Vec<PathBuf>,
}

#[derive(Args)]
struct ConfirmationOptions {
    /// Confirm the last checkpoint of the bundle. Without this, the command only reports it and fails
    #[arg(long, value_name = "INDEX")]
    checkpoint: Option<CheckpointIndex>,
    /// Give up this signed checkpoint, and each earlier one, although the bundle lacks it
    #[arg(long, value_name = "INDEX")]
    abandon_checkpoint: Option<CheckpointIndex>,
    /// Give up the committee changes that the bundle lacks. Every client that knows one must be reset
    /// before the market ends the grace
    #[arg(long)]
    abandon_committee: bool,
    #[command(flatten)]
    certificates: CertificateOptions,
}

/// What an operator states with the options that only `recover` has.
#[derive(Default)]
struct Statement {
    checkpoint: Option<CheckpointIndex>,
    abandoned_checkpoint: Option<CheckpointIndex>,
    abandons_committee: bool,
    held: HeldCertificates,
}

/// Those options, as far as a step takes them.
trait StepOptions: Args {
    fn read_statement(&self) -> Result<Statement>;
}

impl StepOptions for NoOptions {
    fn read_statement(&self) -> Result<Statement> {
        Ok(Statement::default())
    }
}

impl StepOptions for CertificateOptions {
    fn read_statement(&self) -> Result<Statement> {
        let held = HeldCertificates::read_files(&self.certificate)?;
        Ok(Statement { held, ..Statement::default() })
    }
}

impl StepOptions for ConfirmationOptions {
    fn read_statement(&self) -> Result<Statement> {
        Ok(Statement {
            checkpoint: self.checkpoint,
            abandoned_checkpoint: self.abandon_checkpoint,
            abandons_committee: self.abandon_committee,
            ..self.certificates.read_statement()?
        })
    }
}

impl<PrepareOptions: StepOptions, ApplyOptions: StepOptions> Step<PrepareOptions, ApplyOptions> {
    fn run(self, kind: RestartKind) -> Result<()> {
        match self {
            Self::Export { node, output } => steps::run_export(kind, &node.config, &output),
            Self::Prepare { node, from, output, choices, options, exports } => {
                let held = options.read_statement()?.held;
                let sources = steps::SourceOptions { from, exports, held };
                steps::run_prepare(kind, &node.config, sources, &choices, &output)
            }
            Self::Apply { bundle, node, options } => {
                steps::run_apply(kind, &node.config, &bundle, &options.read_statement()?)
            }
        }
    }
}

impl MigrateArguments {
    pub fn run(self) -> Result<()> {
        let kind = RestartKind::Migration;
        match self.step {
            Some(step) => step.run(kind),
            None => steps::run_all(kind, &self.config, self.choices, &Statement::default()),
        }
    }
}

impl RecoverArguments {
    pub fn run(self) -> Result<()> {
        let kind = RestartKind::Recovery;
        match self.step {
            Some(step) => step.run(kind),
            None if self.from.is_some() => bail!(
                "`recover --from` has been replaced. Stop every node, and then run:
  proofledger recover export --output NAME.export             (each survivor)
  proofledger recover prepare --output bundle *.export        (the survivor with the newest checkpoint)
  proofledger recover apply bundle --checkpoint INDEX         (every operator, also the survivors)
  proofledger node
docs/guides/recovery.md describes each step"
            ),
            None => {
                let statement = self.confirmation.read_statement()?;
                steps::run_all(kind, &self.config, self.choices, &statement)
            }
        }
    }
}
