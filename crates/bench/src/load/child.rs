//! The further processes of a generator whose clients exceed one process's limit on open files.
//!
//! A child offers the load of one shard. It injects no faults and decides no phase: it reads the
//! parent's commands from its standard input, and exits when that ends. It writes its state and, last,
//! its record to its standard output.

use std::io::{BufReader, Write, stdin, stdout};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{self, Stdio};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use proofledger_types::Chain;

use super::{Generator, GeneratorState, Shard};
use crate::faults::FaultSnapshot;
use crate::file_limit::raise_file_limit;
use crate::history::ObligationRecord;
use crate::measurements::Measurements;
use crate::monitor::{CONDITION_INTERVAL, Monitor};
use crate::scenario::Scenario;
use crate::workload::Workload;

/// Longer than the parent's, because every child polls.
const POLL_GAP: Duration = Duration::from_millis(50);

/// The first input of a child.
#[derive(BorshSerialize, BorshDeserialize)]
struct Assignment {
    workload_text: String,
    hosts: Vec<String>,
    emulates_delay: bool,
    /// The binary encoding lacks the addresses.
    genesis_json: String,
    shard: Shard,
    thread_count: Option<usize>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum Command {
    SetFaults(FaultSnapshot),
    StartLoad,
    Finish,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Output {
    State(GeneratorState),
    Record(ObligationRecord, Box<Measurements>),
}

/// Dropping it kills the process.
pub(crate) struct ChildGenerator {
    shard: Shard,
    process: process::Child,
    pub(super) commands: mpsc::Sender<Command>,
    /// `None` until the child has started its sessions.
    state: Arc<Mutex<Option<GeneratorState>>>,
    reader: Option<JoinHandle<std::io::Result<(ObligationRecord, Measurements)>>>,
}

impl ChildGenerator {
    /// Returns once every child has started its sessions.
    pub fn start_all(
        binary: &Path,
        scenario: &Scenario,
        chain: &Chain,
        shards: impl Iterator<Item = Shard>,
        thread_count: Option<usize>,
    ) -> Result<Vec<Self>> {
        let start_child = |shard| {
            let assignment = Assignment {
                workload_text: scenario.workload.text.clone(),
                hosts: scenario.hosts().to_vec(),
                emulates_delay: scenario.emulated_network.has_delay(),
                genesis_json: serde_json::to_string(chain.genesis())?,
                shard,
                thread_count,
            };
            Self::start(binary, assignment)
        };
        let children = shards.map(start_child).collect::<Result<Vec<_>>>()?;
        for child in &children {
            while child.get_state()?.is_none() {
                thread::sleep(CONDITION_INTERVAL);
            }
        }
        Ok(children)
    }

    fn start(binary: &Path, assignment: Assignment) -> Result<Self> {
        let mut process = process::Command::new(binary)
            .args(["bench", "-", "--child-generator"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            // The parent handles the terminal's SIGINT.
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot run {}", binary.display()))?;
        let (mut input, output) =
            process.stdin.take().zip(process.stdout.take()).expect("both are pipes");
        let (shard, (commands, receiver)) = (assignment.shard, mpsc::channel::<Command>());
        // The reader reports the exit of the child, which is the only cause of a write error.
        thread::spawn(move || {
            input.write_all(&borsh::to_vec(&assignment)?)?;
            receiver.iter().try_for_each(|command| input.write_all(&borsh::to_vec(&command)?))
        });
        let state = Arc::new(Mutex::new(None));
        let (reported_state, mut output) = (state.clone(), BufReader::new(output));
        let reader = thread::spawn(move || {
            loop {
                match Output::deserialize_reader(&mut output)? {
                    Output::State(state) => *reported_state.lock() = Some(state),
                    Output::Record(obligations, measurements) => {
                        return Ok((obligations, *measurements));
                    }
                }
            }
        });
        Ok(Self { shard, process, commands, state, reader: Some(reader) })
    }

    /// Fails if the process has exited.
    pub(super) fn get_state(&self) -> Result<Option<GeneratorState>> {
        if self.reader.as_ref().is_none_or(JoinHandle::is_finished) {
            bail!("the generator process of shard {} has exited", self.shard);
        }
        Ok(*self.state.lock())
    }

    /// Waits for the answer to [`Command::Finish`].
    pub(super) fn receive_record(mut self) -> Result<(ObligationRecord, Measurements)> {
        let result = self
            .reader
            .take()
            .expect("only this takes it")
            .join()
            .expect("the reader does not panic");
        result.map_err(|_| anyhow!("the generator process of shard {} gave no record", self.shard))
    }
}

impl Drop for ChildGenerator {
    fn drop(&mut self) {
        // Both calls succeed for a child that has already exited.
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// The main function of a child.
pub(crate) fn run_child_generator() -> Result<()> {
    raise_file_limit()?;
    let assignment =
        Assignment::deserialize_reader(&mut stdin()).context("invalid standard input")?;
    let mut scenario = Scenario::new(Workload::parse(&assignment.workload_text)?);
    scenario.set_hosts(assignment.hosts)?;
    if !assignment.emulates_delay {
        scenario.emulated_network.remove_delays();
    }
    // Otherwise the first proof would wait for them.
    scenario.get_files();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let _runtime_guard = runtime.enter();
    let monitor = Monitor::connect(
        &scenario,
        Arc::new(Chain::new(serde_json::from_str(&assignment.genesis_json)?)?),
        POLL_GAP,
    )?;
    let generator = Generator::start(
        scenario.into(),
        monitor.clone(),
        assignment.shard,
        assignment.thread_count,
        Vec::new(),
    )?;

    let (sender, commands) = mpsc::channel();
    thread::spawn(move || {
        while Command::deserialize_reader(&mut stdin())
            .is_ok_and(|command| sender.send(command).is_ok())
        {}
    });
    let mut reported_state = None;
    loop {
        let state = generator.get_state()?;
        if reported_state.replace(state) != Some(state) {
            write_output(&Output::State(state))?;
        }
        match commands.recv_timeout(POLL_GAP) {
            Ok(Command::SetFaults(snapshot)) => monitor.faults.apply_snapshot(snapshot),
            Ok(Command::StartLoad) => _ = generator.start_load(),
            Ok(Command::Finish) => break,
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            // The parent has exited, so nobody reads a record or an error.
            Err(mpsc::RecvTimeoutError::Disconnected) => process::exit(1),
        }
    }
    let (obligations, measurements, _) = generator.finish();
    write_output(&Output::Record(obligations, measurements.into()))
}

fn write_output(output: &Output) -> Result<()> {
    stdout().write_all(&borsh::to_vec(output)?)?;
    Ok(stdout().flush()?)
}
