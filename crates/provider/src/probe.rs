//! Finds out which files hang, in a child process.
//!
//! A thread cannot leave a hung call, but the exit of its process ends every killable wait: a hard
//! NFS mount, a lease, a queued FUSE request. So a hung file costs the daemon no thread.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use proofledger_types::CHUNK_BYTES;
use serde::{Deserialize, Serialize};

use crate::slot_files::MAX_SHORT_READ_BYTES;

const POLL_INTERVAL: Duration = Duration::from_millis(2);
const THREAD_STACK_BYTES: usize = 128 << 10;
/// No probe starts while this many threads of earlier ones are in uninterruptible calls.
const MAX_UNKILLABLE_THREADS: usize = 8192;

/// A file or directory, and the chunks to read if it is a large file.
pub type ProbeTarget = (Arc<Path>, Vec<u64>);

#[derive(Serialize, Deserialize)]
struct ProbeRequest {
    targets: Vec<(OsString, Vec<u64>)>,
    /// The probe ends when no call has returned for this long.
    timeout: Duration,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum ProbeOutcome {
    NotStarted,
    Blocked {
        thread_id: i32,
    },
    /// Every call returned, possibly with an error.
    Returned,
}

/// The body of a probe process, which must exit when this returns.
pub fn serve_probe() -> Result<()> {
    static HAS_PROGRESS: AtomicBool = AtomicBool::new(false);
    let ProbeRequest { targets, timeout } = serde_json::from_reader(io::stdin().lock())?;
    let outcomes = Arc::new(Mutex::new(vec![ProbeOutcome::NotStarted; targets.len()]));
    for (index, (path, offsets)) in targets.into_iter().enumerate() {
        let outcomes = outcomes.clone();
        let probe_target = move || {
            let thread_id = rustix::thread::gettid().as_raw_nonzero().get();
            outcomes.lock()[index] = ProbeOutcome::Blocked { thread_id };
            let record_progress = || HAS_PROGRESS.store(true, Relaxed);
            record_progress();
            let _ = read_target(path.as_ref(), &offsets, record_progress);
            outcomes.lock()[index] = ProbeOutcome::Returned;
        };
        if std::thread::Builder::new().stack_size(THREAD_STACK_BYTES).spawn(probe_target).is_err() {
            break;
        }
    }
    // Counting polls leaves out the time in which this process did not run.
    let mut idle_duration = Duration::ZERO;
    while idle_duration < timeout
        && outcomes.lock().iter().any(|&outcome| outcome != ProbeOutcome::Returned)
    {
        std::thread::sleep(POLL_INTERVAL);
        let has_progress = HAS_PROGRESS.swap(false, Relaxed);
        idle_duration = if has_progress { Duration::ZERO } else { idle_duration + POLL_INTERVAL };
    }
    let line = serde_json::to_string(&*outcomes.lock())?;
    Ok(writeln!(io::stdout(), "{line}")?)
}

fn read_target(path: &Path, offsets: &[u64], record_progress: impl Fn()) -> io::Result<()> {
    let metadata = fs::metadata(path)?;
    record_progress();
    if metadata.is_dir() {
        fs::read_dir(path)?.next();
    } else if metadata.is_file() {
        let mut file = File::open(path)?;
        let (offsets, length) = match metadata.len() {
            size_bytes @ ..=MAX_SHORT_READ_BYTES => (&[0][..], size_bytes),
            _ => (offsets, CHUNK_BYTES),
        };
        let mut buffer = [0; 16 << 10];
        for &offset in offsets {
            record_progress();
            file.seek(SeekFrom::Start(offset))?;
            let mut reader = (&file).take(length);
            while reader.read(&mut buffer)? > 0 {
                record_progress();
            }
        }
    }
    Ok(())
}

/// Starts probe processes.
pub struct ProbeLauncher {
    build_command: fn() -> Command,
    /// The processes that have not exited. Each has a thread in `blocked_threads`, or is exiting.
    children: Mutex<Vec<Child>>,
    /// Per file, the `/proc` entries of the threads that its last probe left blocked.
    blocked_threads: Mutex<HashMap<Arc<Path>, Vec<PathBuf>>>,
}

impl ProbeLauncher {
    pub fn new(build_command: fn() -> Command) -> Self {
        Self { build_command, children: Mutex::default(), blocked_threads: Mutex::default() }
    }

    /// Returns for each target whether all its calls returned.
    pub fn probe_targets(&self, targets: &[ProbeTarget], timeout: Duration) -> Result<Vec<bool>> {
        self.children.lock().retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        let indexes = self.select_targets(targets)?;
        let mut results = vec![false; targets.len()];
        if indexes.is_empty() {
            std::thread::sleep(timeout);
            return Ok(results);
        }
        let selected = indexes.iter().map(|&index| &targets[index]);
        let selected = selected.map(|(path, offsets)| (path.as_os_str().into(), offsets.clone()));
        let request = ProbeRequest { targets: selected.collect(), timeout };
        let mut command = (self.build_command)();
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut child = command.spawn().context("cannot start a probe process")?;
        let (outcomes, process_id) = (exchange_messages(&mut child, &request), child.id());
        self.children.lock().push(child);
        let mut blocked_threads = self.blocked_threads.lock();
        for (index, outcome) in indexes.into_iter().zip(outcomes?) {
            results[index] = outcome == ProbeOutcome::Returned;
            if let ProbeOutcome::Blocked { thread_id } = outcome {
                let threads = blocked_threads.entry(targets[index].0.clone()).or_default();
                threads.push(format!("/proc/{process_id}/task/{thread_id}").into());
            }
        }
        Ok(results)
    }

    /// Returns the indexes of the targets in which no thread of an earlier probe is blocked.
    fn select_targets(&self, targets: &[ProbeTarget]) -> Result<Vec<usize>> {
        let is_blocked = |threads: &Vec<PathBuf>| threads.iter().any(|thread| thread.exists());
        let count_threads = |map: &HashMap<_, Vec<_>>| map.values().map(Vec::len).sum::<usize>();
        let mut blocked_threads = self.blocked_threads.lock();
        if count_threads(&blocked_threads) >= MAX_UNKILLABLE_THREADS {
            blocked_threads.retain(|_, threads| is_blocked(threads));
            let count = count_threads(&blocked_threads);
            ensure!(count < MAX_UNKILLABLE_THREADS, "{count} probe threads cannot be killed");
        }
        let indexes = (0..targets.len())
            .filter(|&index| !blocked_threads.get(&targets[index].0).is_some_and(is_blocked));
        Ok(indexes.collect())
    }
}

/// Reads one line, because the pipe of a process with an unkillable thread stays open.
fn exchange_messages(child: &mut Child, request: &ProbeRequest) -> Result<Vec<ProbeOutcome>> {
    child.stdin.take().expect("stdin is a pipe").write_all(&serde_json::to_vec(request)?)?;
    let mut line = String::new();
    BufReader::new(child.stdout.take().expect("stdout is a pipe")).read_line(&mut line)?;
    serde_json::from_str(&line).context("the probe process gave no result")
}
