//! The command line of a node.

use std::path::PathBuf;

use crate::{Extension, NoExtension, NodeConfig, node};

#[derive(Debug, clap::Args)]
pub struct NodeArguments {
    /// The node configuration file
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    pub config: PathBuf,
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
        log_guard.finish_logging(node::run::<E>(&config, self.control_stdin))
    }
}
