//! `proofledger node`.

use anyhow::Result;
use clap::Args;
use proofledger_node::{NodeConfig, check_config};

/// Run a validator until SIGINT or SIGTERM
#[derive(Args)]
#[group(skip)]
#[command(after_help = "Examples:
  proofledger node --config node.toml --check
  proofledger node --config node.toml")]
pub struct NodeArguments {
    #[command(flatten)]
    node: proofledger_node::NodeArguments,
    /// Check the configuration and the files that it names, and exit. It changes nothing, and may
    /// run beside the node. Run it as the node's user
    #[arg(long, conflicts_with = "control_stdin")]
    check: bool,
}

impl NodeArguments {
    pub fn run(self) -> Result<()> {
        if !self.check {
            return self.node.run();
        }
        let report = check_config(&NodeConfig::read_file(&self.node.config)?, self.node.observer)?;
        for (name, value) in &report.facts {
            print_line!("{name:10}{value}")?;
        }
        for warning in &report.warnings {
            print_diagnostic!("warning: {warning}");
        }
        Ok(print_line!("{} is usable.", self.node.config.display())?)
    }
}
