//! The command line of `proofledger bench`.

use std::io::Write;
use std::net::IpAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use proofledger_devnet::{HostLayout, Placement};
use proofledger_types::files::{check_output, write_json};

use crate::daemons::write_daemon_files;
use crate::file_limit::{check_validator_capacity, count_generator_processes, raise_file_limit};
use crate::history::History;
use crate::load::{Shard, run_child_generator};
use crate::report::{Report, evaluate_history};
use crate::run::{RunOptions, run_generator, run_scenario, run_validators};
use crate::scenario::Scenario;
use crate::supervisor::Progress;
use crate::workload::Workload;

const BAD_INPUT_EXIT_CODE: u8 = 2;
/// One in this many status lines is printed.
const STATUS_LINE_STRIDE: usize = 5;

/// Run a workload on real validator processes, inject its faults and check every promise
#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  proofledger bench workloads/receipts.toml --report report.json

  On hosts a and b, with the load on a third machine:
  proofledger bench W.toml --hosts a,b --role validator --index 0     # on a
  proofledger bench W.toml --hosts a,b --role validator --index 1     # on b
  proofledger bench W.toml --hosts a,b --role generator --report report.json

Exit codes: 0 every check holds, 1 a check or the run failed, 2 invalid workload or arguments.")]
pub struct BenchArguments {
    /// The workload file (TOML)
    workload: PathBuf,
    /// Write the full report to this file (JSON)
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Keep the validators' data and logs in a new subdirectory of DIR [default: delete them]
    #[arg(long = "data-dir", value_name = "DIR", required_if_eq("role", "daemon-files"))]
    data_directory: Option<PathBuf>,
    /// Threads of the load generator [default: by the offered rate, at most one per core]
    #[arg(long = "threads", value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..))]
    thread_count: Option<u8>,
    /// Run as a further process of the generator, which writes its commands to standard input
    #[arg(long, hide = true)]
    child_generator: bool,
    #[command(flatten)]
    machines: MachineArguments,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Separate machines")]
struct MachineArguments {
    /// The part of the run that this machine does
    #[arg(long)]
    role: Option<Role>,
    /// The machines that run validators. Validator I runs on host I modulo their number
    #[arg(long, value_delimiter = ',', requires = "role")]
    #[arg(required_if_eq_any([("role", "validator"), ("role", "generator"), ("role", "daemon-files")]))]
    hosts: Vec<String>,
    /// Validator I listens on PORT + 2 I for peers, and on the next port for clients
    #[arg(long, value_name = "PORT", default_value_t = 7100, requires = "role")]
    base_port: u16,
    /// validator: the index of this machine in --hosts, from 0
    #[arg(long, required_if_eq("role", "validator"), requires = "role")]
    index: Option<usize>,
    /// validator: the address to listen on
    #[arg(long, value_name = "IP", default_value = "0.0.0.0", requires = "role")]
    listen_ip: IpAddr,
    /// validator: how long to serve the history after the last verdict
    #[arg(long, value_name = "SECONDS", default_value_t = 120, requires = "role")]
    linger_seconds: u32,
    /// generator: offer share K (from 0) of N of the load
    #[arg(long, value_name = "K/N", default_value = "0/1", requires = "role")]
    shard: Shard,
    /// generator: host only the clients of this entry of network.client_regions. --shard divides those
    #[arg(long, value_name = "REGION", requires = "role")]
    client_region: Option<usize>,
    /// Emulate neither network.round_trip_ms nor jitter_ms, because the real network has its own delays
    #[arg(long, requires = "role")]
    no_emulated_delay: bool,
    /// generator: the history file to write. check: the files of all generators
    #[arg(long = "history", value_name = "FILE", num_args = 1.., required_if_eq("role", "check"), requires = "role")]
    history_files: Vec<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Role {
    /// Run this machine's validators and apply their faults
    Validator,
    /// Offer load and record a history. A single generator also checks it
    Generator,
    /// Merge history files and check them
    Check,
    /// Write genesis, and the keys and slot files of market.daemons, to --data-dir
    DaemonFiles,
}

impl MachineArguments {
    fn get_shard(&self) -> Shard {
        Shard { region: self.client_region, ..self.shard }
    }
}

impl BenchArguments {
    /// Runs the command. It blocks, so call it outside any async runtime.
    pub fn run(self) -> ExitCode {
        let result = match self.child_generator {
            true => Ok(run_child_generator().map(|()| ExitCode::SUCCESS)),
            false => self.read_input().map(|scenario| self.run_role(scenario.into())),
        };
        let (error, exit_code) = match result {
            Ok(Ok(exit_code)) => return exit_code,
            Ok(Err(error)) => (error, ExitCode::FAILURE),
            Err(error) => (error, BAD_INPUT_EXIT_CODE.into()),
        };
        print_diagnostic(format_args!("error: {error:#}"));
        exit_code
    }

    fn read_input(&self) -> Result<Scenario> {
        let MachineArguments { role, hosts, index, history_files, .. } = &self.machines;
        let shard = self.machines.get_shard();
        if let Some(index) = *index {
            ensure!(
                index < hosts.len(),
                "--index is {index}, but --hosts has {} entries",
                hosts.len()
            );
        }
        if *role == Some(Role::Generator) {
            let file_counts = usize::from(shard != Shard::WHOLE)..=1;
            ensure!(
                file_counts.contains(&history_files.len()),
                "--shard {shard} needs one --history file"
            );
        }
        let describe_file = || format!("workload {}", self.workload.display());
        let text = std::fs::read_to_string(&self.workload).with_context(describe_file)?;
        let workload = Workload::parse(&text).with_context(describe_file)?;
        if let Some(region) = shard.region {
            ensure!(
                workload.network.iter_client_regions().any(|populated| populated == region),
                "--client-region is {region}, but network.client_regions gives it no weight"
            );
        }
        ensure!(
            workload.market.daemons == 0 || role.is_some(),
            "market.daemons is {}, so run this workload with tools/run-daemons.py",
            workload.market.daemons
        );
        let mut scenario = Scenario::new(workload);
        scenario.set_hosts(hosts.clone()).context("--hosts")?;
        if self.machines.no_emulated_delay {
            scenario.emulated_network.remove_delays();
        }
        if matches!(role, None | Some(Role::Validator)) {
            check_validator_capacity(&scenario, raise_file_limit()?)?;
        }
        if matches!(role, None | Some(Role::Generator)) {
            count_generator_processes(&scenario, shard, raise_file_limit()?)?;
        }
        // An unwritable report should fail now, and an old one must not outlive a failed run.
        if let Some(path) = &self.report {
            check_output::<ReportFields>(path, "a report")?;
            std::fs::File::create(path).with_context(|| format!("--report {}", path.display()))?;
        }
        Ok(scenario)
    }

    fn run_role(&self, scenario: Arc<Scenario>) -> Result<ExitCode> {
        let options = RunOptions {
            binary: std::env::current_exe()?,
            data_directory: self.data_directory.clone(),
            thread_count: self.thread_count.map(usize::from),
        };
        let mut status_count = 0;
        let print_progress = &mut |progress: Progress| {
            let is_status = matches!(progress, Progress::Status { .. });
            status_count += usize::from(is_status);
            if !is_status || status_count % STATUS_LINE_STRIDE == 0 {
                print_diagnostic(progress);
            }
        };
        let MachineArguments {
            role,
            ref hosts,
            base_port,
            index,
            listen_ip,
            linger_seconds,
            ref history_files,
            ..
        } = self.machines;
        let shard = self.machines.get_shard();
        let Some(role) = role else {
            return self.write_report(&run_scenario(&scenario, &options, print_progress)?.report);
        };
        let layout = HostLayout { hosts: hosts.clone(), base_port };
        let history = match role {
            Role::Validator => {
                let host_index = index.expect("clap requires --index for this role");
                let placement = Placement::Hosts { layout, host_index, listen_ip };
                let linger = Duration::from_secs(linger_seconds.into());
                run_validators(&scenario, &options, placement, linger, print_progress)?;
                return Ok(ExitCode::SUCCESS);
            }
            Role::Generator => {
                let history = run_generator(&scenario, &options, &layout, shard, print_progress)?;
                for path in history_files {
                    history
                        .write_file(path)
                        .with_context(|| format!("--history {}", path.display()))?;
                }
                if shard != Shard::WHOLE {
                    ensure!(history.errors.is_empty(), "{}", history.errors.join("\n"));
                    return Ok(ExitCode::SUCCESS);
                }
                history
            }
            Role::DaemonFiles => {
                let directory = self.data_directory.as_ref().expect("clap requires --data-dir");
                write_daemon_files(&scenario, &layout, directory)
                    .with_context(|| format!("--data-dir {}", directory.display()))?;
                return Ok(ExitCode::SUCCESS);
            }
            Role::Check => read_histories(&scenario, history_files)?,
        };
        self.write_report(&evaluate_history(&scenario, &history)?.report)
    }

    fn write_report(&self, report: &Report) -> Result<ExitCode> {
        if let Some(path) = &self.report {
            write_json(path, report)?;
        }
        writeln!(std::io::stdout(), "{report}")?;
        Ok(if report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn read_histories(scenario: &Scenario, paths: &[PathBuf]) -> Result<History> {
    let histories = paths.iter().map(|path| {
        History::read_file(path).with_context(|| format!("--history {}", path.display()))
    });
    History::merge_shards(histories.collect::<Result<_>>()?, scenario)
}

/// A closed standard error must not end the run, so a write error is ignored.
fn print_diagnostic(message: impl std::fmt::Display) {
    let _ = writeln!(std::io::stderr(), "{message}");
}

/// What tells a [`Report`] of any release from other files.
#[derive(serde::Deserialize)]
struct ReportFields {
    #[serde(rename = "passed")]
    _passed: bool,
}
