//! The command line of a node.

use std::io::IsTerminal;
use std::path::PathBuf;

use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::MakeWriter;

use crate::{Extension, LogFormat, NoExtension, NodeConfig, node};

#[derive(Debug, clap::Args)]
pub struct NodeArguments {
    /// The node configuration file
    #[arg(long, value_name = "FILE", default_value = "node.toml")]
    pub config: PathBuf,
    /// For test clusters: read emulated link conditions from standard input, start after the first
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
        config.log_format.install_subscriber(std::io::stderr)?;
        node::run::<E>(&config, self.control_stdin)
    }
}

impl LogFormat {
    /// Sends the process's log through `writer` to standard error, filtered by `RUST_LOG`.
    /// Call it once.
    pub fn install_subscriber(
        self,
        writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static,
    ) -> anyhow::Result<()> {
        let filter =
            EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env()?;
        let subscriber = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(writer)
            // Reporting a failed write would panic on the same closed pipe.
            .log_internal_errors(false);
        match self {
            LogFormat::Text => subscriber.with_ansi(std::io::stderr().is_terminal()).init(),
            LogFormat::Json => subscriber.json().init(),
        }
        Ok(())
    }
}
