//! Worker processes, and the launcher process that forks them.
//!
//! A new process closes the descriptors that it inherits, and closing a hung file hangs too. The
//! launcher starts before any file is opened, and opens none.
//!
//! A frame is a length and that many bytes. A worker sends its process id, and then answers each
//! job with empty frames for progress and one frame for the result.

use std::cell::Cell;
use std::ffi::OsStr;
use std::io::{Error, ErrorKind, Read, Result, Seek, SeekFrom, Write, stdin};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use procfs::process::Process;
use proofledger_types::encode;
use rustix::net::{SendFlags, send};
use rustix::process::{self, Pid, Signal, WaitOptions};
use sendfd::{RecvWithFd, SendWithFd};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};

use super::latency::MountLatency;

/// The least time between two reports of progress.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(10);

/// Blocking work on one path. It may be killed at any point and repeated.
pub trait Job: BorshSerialize + BorshDeserialize + Send + Sync + 'static {
    type Output: BorshSerialize + BorshDeserialize + Send;

    fn run(self, path: &Arc<Path>) -> anyhow::Result<Self::Output>;
}

/// A path in a job or its output. It need not be UTF-8.
#[derive(Clone, Debug, PartialEq, Eq, derive_more::Deref)]
pub struct WirePath(pub Arc<Path>);

impl BorshSerialize for WirePath {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        self.as_os_str().as_bytes().serialize(writer)
    }
}

impl BorshDeserialize for WirePath {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        Ok(Self(Path::new(OsStr::from_bytes(&Vec::deserialize_reader(reader)?)).into()))
    }
}

thread_local! {
    /// In a worker, whose standard input is its socket: when it last reported progress.
    static REPORTED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Restarts the timeout of the current job. Call it when a system call has returned.
pub fn report_progress() {
    if REPORTED_AT.get().is_some_and(|time| time.elapsed() > PROGRESS_INTERVAL) {
        // A broken socket shows when the result is sent.
        let _ = rustix::io::write(stdin(), &0u32.to_le_bytes());
        REPORTED_AT.set(Some(Instant::now()));
    }
}

/// Reports progress after each read.
pub struct ProgressReader<R>(pub R);

impl<R: Read> Read for ProgressReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> Result<usize> {
        self.0.read(buffer).inspect(|_| report_progress())
    }
}

impl<R: Seek> Seek for ProgressReader<R> {
    fn seek(&mut self, position: SeekFrom) -> Result<u64> {
        self.0.seek(position)
    }
}

/// The body of the launcher. It forks one worker for each socket that arrives on standard input.
/// Fails if the process has another thread, whose locks a fork would copy.
#[expect(unsafe_code, reason = "a fork costs a tenth of the time and memory of an exec")]
pub fn serve_workers() -> Result<()> {
    // The test harness has a second thread, which only waits for this one.
    if std::fs::read_dir("/proc/self/task")?.count() > 1 + usize::from(cfg!(test)) {
        return Err(Error::other("serve_workers needs a process without other threads"));
    }
    let (requests, mut descriptors) = (UnixStream::from(rustix::io::dup(stdin())?), [0]);
    while requests.recv_with_fd(&mut [0], &mut descriptors)? == (1, 1) {
        // SAFETY: the descriptor has just been received, so nothing else owns it.
        let socket = unsafe { UnixStream::from_raw_fd(descriptors[0]) };
        while let Ok(Some(_)) = process::wait(WaitOptions::NOHANG) {}
        // SAFETY: no other thread can hold a lock. If the fork fails, the socket is just closed.
        if unsafe { libc::fork() == 0 && libc::dup2(socket.as_raw_fd(), 0) == 0 } {
            drop(requests);
            std::process::exit(serve_jobs(socket).is_err().into());
        }
    }
    Ok(())
}

fn serve_jobs(mut socket: UnixStream) -> Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    socket.write_all(&std::process::id().to_le_bytes())?;
    loop {
        let (name, path, job) = <(String, WirePath, Vec<u8>)>::deserialize_reader(&mut stdin())?;
        REPORTED_AT.set(Some(Instant::now()));
        socket.write_all(&encode(&crate::jobs::run_named_job(&name, &path.0, &job)?))?;
    }
}

/// The launcher and its workers end when this is dropped.
pub struct Launcher {
    build_command: fn() -> Command,
    socket: Mutex<UnixStream>,
}

impl Launcher {
    /// The process of `build_command` calls [`serve_workers`].
    pub fn start(build_command: fn() -> Command) -> Result<Self> {
        Ok(Self { build_command, socket: spawn_launcher(build_command())?.into() })
    }

    /// Replaces a launcher that has died.
    pub async fn fork_worker(self: Arc<Self>) -> Result<Worker> {
        let (socket, remote) = UnixStream::pair()?;
        {
            let mut launcher = self.socket.lock();
            let send_request = |to: &UnixStream| to.send_with_fd(&[0], &[remote.as_raw_fd()]);
            match send_request(&launcher) {
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::BrokenPipe | ErrorKind::ConnectionReset
                    ) =>
                {
                    *launcher = spawn_launcher((self.build_command)())?;
                    send_request(&launcher)?
                }
                result => result?,
            };
        }
        drop(remote);
        socket.set_nonblocking(true)?;
        let mut socket = BufReader::new(tokio::net::UnixStream::from_std(socket)?);
        let pid = Pid::from_raw(socket.read_i32_le().await?).ok_or(ErrorKind::InvalidData)?;
        Ok(Worker { socket, pid, is_busy: false })
    }
}

fn spawn_launcher(mut command: Command) -> Result<UnixStream> {
    let (socket, remote) = UnixStream::pair()?;
    command.stdin(OwnedFd::from(remote)).stdout(Stdio::null()).stderr(Stdio::null());
    // Signals from the terminal are for the parent.
    let result = tokio::process::Command::from(command).process_group(0).spawn().map(|_| socket);
    result.map_err(|error| Error::other(format!("cannot start the disk workers: {error}")))
}

pub struct Worker {
    socket: BufReader<tokio::net::UnixStream>,
    pid: Pid,
    /// Whether its last call has not returned.
    pub is_busy: bool,
}

impl Worker {
    pub fn is_alive(&self) -> bool {
        send(self.socket.get_ref(), &[], SendFlags::NOSIGNAL) != Err(rustix::io::Errno::PIPE)
    }

    /// Fails with `BrokenPipe` if the worker has died, and with `TimedOut` if it is silent for `limit`,
    /// and not merely waiting for a CPU or behind other calls on `mount`.
    pub async fn run_job<J: Job>(
        &mut self,
        path: &Arc<Path>,
        job: &J,
        limit: Duration,
        mount: &MountLatency,
        record_latency: impl Fn(Duration),
    ) -> Result<J::Output> {
        self.is_busy = true;
        let request = (std::any::type_name::<J>(), WirePath(path.clone()), encode(job));
        let describe_exit = |_| Error::new(ErrorKind::BrokenPipe, "the worker has exited");
        self.socket.write_all(&encode(&request)).await.map_err(describe_exit)?;
        let mut frame = Vec::new();
        while frame.is_empty() {
            let started_at = tokio::time::Instant::now();
            let mut deadline = started_at + limit;
            while tokio::time::timeout_at(deadline, self.socket.fill_buf()).await.is_err() {
                // A kill would leave the read in the queue, and add that of the next worker.
                let progress = mount.find_queue_progress(started_at);
                if let Some(time) = progress.filter(|time| time.elapsed() < limit) {
                    deadline = time + limit;
                    continue;
                }
                let stat = Process::new(self.pid.as_raw_pid()).and_then(|it| it.stat());
                let is_runnable = stat.is_ok_and(|stat| stat.state == 'R');
                if !is_runnable && rustix::io::ioctl_fionread(self.socket.get_ref())? == 0 {
                    return Err(Error::new(ErrorKind::TimedOut, "a read hangs"));
                }
                deadline = tokio::time::Instant::now() + limit;
            }
            let length = self.socket.read_u32_le().await;
            frame = vec![0; length.map_err(describe_exit)? as usize];
            record_latency(started_at.elapsed());
        }
        self.socket.read_exact(&mut frame).await.map_err(describe_exit)?;
        self.is_busy = false;
        borsh::from_slice::<std::result::Result<_, String>>(&frame)?.map_err(Error::other)
    }

    /// Completes when the process has exited. A dead block device, or a FUSE server that has taken
    /// the request, delays that indefinitely.
    pub async fn kill(mut self) {
        // The process id of a worker that has exited may belong to another process by now.
        if self.is_alive() {
            let _ = process::kill_process(self.pid, Signal::KILL);
        }
        drop(self.socket.shutdown().await);
        self.wait_for_exit().await;
    }

    /// The worker exits by itself once it is dropped.
    pub async fn wait_for_exit(&mut self) {
        let _ = tokio::io::copy(&mut self.socket, &mut tokio::io::sink()).await;
    }
}

#[cfg(test)]
mod tests;
