//! The `proofledger` command line.

#[macro_use]
mod output;
#[macro_use]
mod error;

mod certified_log;
mod challenge;
mod commitment;
mod committee;
mod completions;
mod connection;
mod customer;
mod demo;
mod devnet;
mod explain;
mod genesis;
mod history;
mod init;
mod key_rotation;
mod keygen;
mod listing;
mod market;
mod missing;
mod network;
mod node;
mod operation;
mod parameters;
mod periods;
mod permit;
mod provider;
mod query;
mod refunds;
mod report;
mod restart;
mod retrieve;
mod rows;
mod slashes;
mod slots;
mod table;
mod unmask;
mod validators;
mod verify;
mod withdrawals;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::error::ErrorCode;
use crate::network::run_async;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A validator network that certifies missing storage proofs and slashes their providers.
#[derive(Parser)]
#[command(
    version,
    max_term_width = 100,
    after_help = "Start with `proofledger demo`. `proofledger COMMAND --help` shows examples.

Exit codes: 0 success, 1 failure, 2 invalid arguments, 3 not proved (`verify`)."
)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a small market on a local network, and show who is slashed and why (about 40 seconds)
    Demo,
    Devnet(devnet::DevnetArguments),
    Keygen(keygen::KeygenArguments),
    PublicKey(keygen::PublicKeyArguments),
    KeyRotation(key_rotation::KeyRotationArguments),
    Genesis(genesis::GenesisArguments),
    Commitment(commitment::CommitmentArguments),
    Unmask(unmask::UnmaskArguments),
    Init(init::InitArguments),
    Node(node::NodeArguments),
    Migrate(restart::MigrateArguments),
    Recover(restart::RecoverArguments),
    #[command(subcommand)]
    Provider(provider::ProviderCommand),
    Market(market::MarketArguments),
    #[command(subcommand)]
    Operation(operation::OperationCommand),
    Withdrawals(withdrawals::WithdrawalsArguments),
    Challenge(challenge::ChallengeArguments),
    Retrieve(retrieve::RetrieveArguments),
    Permit(permit::PermitArguments),
    Explain(explain::ExplainArguments),
    History(history::HistoryArguments),
    Report(report::ReportArguments),
    Verify(verify::VerifyArguments),
    Slots(slots::SlotsArguments),
    Slashes(slashes::SlashesArguments),
    #[command(flatten)]
    Query(query::QueryCommand),
    #[command(flatten)]
    Committee(committee::CommitteeCommand),
    #[command(flatten)]
    Customer(customer::CustomerCommand),
    Bench(proofledger_bench::BenchArguments),
    Completions(completions::CompletionsArguments),
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo => demo::run_demo(),
        Command::Devnet(arguments) => run_async(arguments.run()),
        Command::Keygen(arguments) => arguments.run(),
        Command::PublicKey(arguments) => arguments.run(),
        Command::KeyRotation(arguments) => run_async(arguments.run()),
        Command::Genesis(arguments) => arguments.run(),
        Command::Commitment(arguments) => arguments.run(),
        Command::Unmask(arguments) => arguments.run(),
        Command::Init(arguments) => arguments.run(),
        Command::Node(arguments) => arguments.run(),
        Command::Migrate(arguments) => arguments.run(),
        Command::Recover(arguments) => arguments.run(),
        Command::Provider(command) => command.run(),
        Command::Market(arguments) => run_async(arguments.run()),
        Command::Operation(command) => run_async(command.run()),
        Command::Withdrawals(arguments) => run_async(arguments.run()),
        Command::Challenge(arguments) => run_async(arguments.run()),
        Command::Retrieve(arguments) => retrieve::run_download_command(arguments.run()),
        Command::Permit(arguments) => run_async(arguments.run()),
        Command::Explain(arguments) => run_async(arguments.run()),
        Command::History(arguments) => run_async(arguments.run()),
        Command::Report(arguments) => run_async(arguments.run()),
        Command::Slots(arguments) => run_async(arguments.run()),
        Command::Verify(arguments) => return arguments.run(),
        Command::Slashes(arguments) => run_async(arguments.run()),
        Command::Query(command) => run_async(command.run()),
        Command::Committee(command) => run_async(command.run()),
        Command::Customer(command) => run_async(command.run()),
        Command::Completions(arguments) => arguments.run(),
        Command::Bench(arguments) => return Ok(arguments.run()),
    }?;
    Ok(ExitCode::SUCCESS)
}

/// A node frees and allocates megabytes at each commit. Returning them to the kernel at once costs
/// 4% of its CPU in page faults.
#[expect(unsafe_code, reason = "mimalloc has no safe interface to its options")]
fn delay_memory_purges() {
    const PURGE_DELAY_MS: std::ffi::c_long = 10_000;
    // SAFETY: the call is not thread-safe, and no other thread exists yet.
    unsafe {
        libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, PURGE_DELAY_MS)
    }
}

fn main() -> ExitCode {
    delay_memory_purges();
    // Invalid arguments have no parsed form.
    let mut options = std::env::args_os().take_while(|argument| argument != "--");
    let is_json = options.any(|argument| argument == "--json");
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) if is_json && error.use_stderr() => {
            let text = error.to_string();
            ErrorCode::InvalidArguments.print_json(text.trim_start_matches("error: "));
            return ExitCode::from(2);
        }
        Err(error) => error.exit(),
    };
    match run_command(arguments.command) {
        Ok(exit_code) => exit_code,
        Err(_) if output::is_pipe_closed() => ExitCode::from(output::CLOSED_PIPE_EXIT_CODE),
        Err(error) => {
            match is_json {
                true => ErrorCode::classify_error(&error).print_json(&format!("{error:#}")),
                false => print_diagnostic!("error: {error:#}"),
            }
            ExitCode::FAILURE
        }
    }
}

#[test]
fn argument_definitions_are_consistent() {
    <Arguments as clap::CommandFactory>::command().debug_assert();
}
