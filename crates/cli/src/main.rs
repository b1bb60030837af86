//! The `proofledger` command line.

#[macro_use]
mod output;

mod genesis;
mod keygen;
mod parameters;
mod rows;
mod table;
mod verify;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A validator network that certifies missing storage proofs and slashes their providers.
#[derive(Parser)]
#[command(
    version,
    max_term_width = 100,
    after_help = "Start with `proofledger demo`. `proofledger COMMAND --help` shows examples.

Exit codes: 0 success, 1 failure, 2 invalid arguments."
)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Keygen(keygen::KeygenArguments),
    Genesis(genesis::GenesisArguments),
    /// Create the data directory of a validator of a new network
    Init {
        /// The node configuration file
        #[arg(long, value_name = "FILE", default_value = "node.toml")]
        config: std::path::PathBuf,
    },
    /// Run a validator
    Node(proofledger_node::NodeArguments),
    Verify(verify::VerifyArguments),
    Bench(proofledger_bench::BenchArguments),
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Keygen(arguments) => arguments.run()?,
        Command::Genesis(arguments) => arguments.run()?,
        Command::Init { config } => {
            proofledger_node::initialize(&proofledger_node::NodeConfig::read_file(&config)?)?
        }
        Command::Node(arguments) => arguments.run()?,
        Command::Verify(arguments) => arguments.run()?,
        Command::Bench(arguments) => return Ok(arguments.run()),
    }
    Ok(ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    match run_command(Arguments::parse().command) {
        Ok(exit_code) => exit_code,
        Err(_) if output::is_pipe_closed() => ExitCode::from(output::CLOSED_PIPE_EXIT_CODE),
        Err(error) => {
            print_diagnostic!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
