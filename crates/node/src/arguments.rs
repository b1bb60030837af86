//! The command line of a node.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;

use crate::{Extension, NoExtension, NodeConfig, node};

#[derive(Debug, clap::Args)]
pub struct NodeArguments {
    /// The node configuration file
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    pub config: PathBuf,
    /// Follow the chain and serve queries, without being a validator. key_file must be no validator's,
    /// and validators with more than 2/3 of stake must list it in observer_keys
    #[arg(long)]
    pub observer: bool,
    /// For test clusters: read emulated faults from standard input, start after the first
    /// line and exit at the end
    #[arg(long)]
    pub control_stdin: bool,
}

impl NodeArguments {
    /// Runs a validator until SIGINT, SIGTERM or a fatal error.
    pub fn run(self) -> anyhow::Result<()> {
        self.run_extended::<NoExtension>()
    }

    pub fn run_extended<E: Extension>(self) -> anyhow::Result<()> {
        let config = NodeConfig::read_file(&self.config)?;
        let log_guard = config.log_format.start_logging()?;
        let outcome = node::run::<E>(&config, &self);
        let is_abandoned = matches!(outcome, Ok(node::Outcome::Abandoned));
        log_guard.finish_logging(outcome.map(drop))?;
        if is_abandoned { restart_process() } else { Ok(()) }
    }
}

/// Replaces this process with one that has the same arguments, which ends every thread and releases
/// the data directory. It returns only on failure.
fn restart_process() -> anyhow::Result<()> {
    let error = Command::new(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec();
    Err(error).context("cannot restart the node")
}
