//! An honest validator that also supports the test-only protocol version.

use clap::Parser;
use proofledger_node::{Extension, NodeArguments};
use proofledger_types::{ProtocolVersion, TEST_PROTOCOL_VERSION};
use proofledger_validator::Config;

/// Stands in for a later release of the proofledger validator, for upgrade tests only
#[derive(Parser)]
enum Command {
    /// Run the validator
    Node(NodeArguments),
}

struct NextVersion;

impl Extension for NextVersion {
    const MAX_PROTOCOL_VERSION: ProtocolVersion = TEST_PROTOCOL_VERSION;

    fn new(_: &Config) -> Self {
        Self
    }
}

fn main() -> anyhow::Result<()> {
    let Command::Node(arguments) = Command::parse();
    arguments.run_extended::<NextVersion>()
}
