//! Worker processes, and the launcher process that forks them.
//!
//! A new process closes the descriptors that it inherits, and closing a hung file hangs too. The
//! launcher starts before any file is opened, and opens none.
//!
//! A frame is a length and that many bytes. A worker sends its process id, and then answers each
//! job with empty frames for progress and one frame for the result.

use std::cell::RefCell;
use std::io::{self, IoSlice, IoSliceMut, Read, Seek, SeekFrom, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use procfs::process::Process;
use proofledger_types::encode;
use rustix::io::Errno;
use rustix::net::{self, RecvAncillaryMessage, SendAncillaryMessage};
use rustix::process::{self, Pid, Signal, WaitOptions};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};

use crate::wire_path::WirePath;

/// The least time between two reports of progress.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(10);

/// Blocking work on one path. It may be killed at any point and repeated.
pub trait Job: BorshSerialize + BorshDeserialize {
    type Output: BorshSerialize + BorshDeserialize;

    fn run(self, path: &Arc<Path>) -> anyhow::Result<Self::Output>;
}

#[derive(Debug, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum JobError {
    #[error("a read hangs")]
    TimedOut,
    #[error("{message}")]
    Failed { message: String, is_not_found: bool },
}

impl From<anyhow::Error> for JobError {
    fn from(error: anyhow::Error) -> Self {
        let kind = error.downcast_ref().map(io::Error::kind);
        let is_not_found = kind == Some(io::ErrorKind::NotFound);
        Self::Failed { message: format!("{error:#}"), is_not_found }
    }
}

/// Runs the encoded `job`, and returns its encoded result.
pub fn run_encoded<J: Job>(path: &Arc<Path>, job: &[u8]) -> io::Result<Vec<u8>> {
    Ok(encode(&borsh::from_slice::<J>(job)?.run(path).map_err(JobError::from)))
}

thread_local! {
    /// In a worker: its socket, and when it last received a job or reported progress.
    static PROGRESS: RefCell<Option<(UnixStream, Instant)>> = const { RefCell::new(None) };
}

/// Restarts the timeout of the current job. Call it when a system call has returned.
pub fn report_progress() {
    PROGRESS.with_borrow_mut(|progress| {
        if let Some((socket, reported_at)) = progress
            && reported_at.elapsed() > PROGRESS_INTERVAL
        {
            // A broken socket shows when the result is sent.
            let _ = socket.write_all(&0u32.to_le_bytes());
            *reported_at = Instant::now();
        }
    });
}

/// Reports progress after each read.
pub struct ProgressReader<R>(pub R);

impl<R: Read> Read for ProgressReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|_| report_progress())
    }
}

impl<R: Seek> Seek for ProgressReader<R> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.0.seek(position)
    }
}

/// The body of the launcher. It forks one worker for each socket that arrives on standard input.
/// Fails if the process has another thread, whose locks a fork would copy.
#[expect(unsafe_code, reason = "a fork costs a tenth of the time and memory of an exec")]
pub fn serve_workers() -> io::Result<()> {
    // The test harness has a second thread, which only waits for this one.
    if std::fs::read_dir("/proc/self/task")?.count() > 1 + usize::from(cfg!(test)) {
        return Err(io::Error::other("serve_workers needs a process without other threads"));
    }
    loop {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut control, flags) =
            (net::RecvAncillaryBuffer::new(&mut space), net::RecvFlags::empty());
        net::recvmsg(io::stdin(), &mut [IoSliceMut::new(&mut [0])], &mut control, flags)?;
        let Some(RecvAncillaryMessage::ScmRights(mut sockets)) = control.drain().next() else {
            return Ok(());
        };
        let socket = sockets.next().ok_or(io::ErrorKind::InvalidData)?;
        while let Ok(Some(_)) = process::wait(WaitOptions::NOHANG) {}
        // SAFETY: no other thread can hold a lock. If the fork fails, the socket is just closed.
        if unsafe { libc::fork() } == 0 {
            std::process::exit(serve_jobs(socket.into()).is_err().into());
        }
    }
}

fn serve_jobs(socket: UnixStream) -> io::Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    PROGRESS.set(Some((socket.try_clone()?, Instant::now())));
    (&socket).write_all(&std::process::id().to_le_bytes())?;
    let mut reader = io::BufReader::new(&socket);
    loop {
        let (name, path, job): (String, WirePath, Vec<u8>) =
            BorshDeserialize::deserialize_reader(&mut reader)?;
        PROGRESS.with_borrow_mut(|progress| progress.as_mut().map(|it| it.1 = Instant::now()));
        (&socket).write_all(&encode(&crate::jobs::run_named_job(&name, &path.0, &job)?))?;
    }
}

pub struct Launcher {
    socket: UnixStream,
    build_command: fn() -> Command,
}

impl Launcher {
    /// The command calls [`serve_workers`]. The launcher and its workers end when this is dropped.
    pub fn start(build_command: fn() -> Command) -> io::Result<Self> {
        let ((socket, remote), mut command) = (UnixStream::pair()?, build_command());
        command.stdin(OwnedFd::from(remote)).stdout(Stdio::null()).stderr(Stdio::null());
        // Signals from the terminal are for the parent.
        tokio::process::Command::from(command).process_group(0).spawn()?;
        Ok(Self { socket, build_command })
    }

    /// Fails and starts another launcher if this one has died.
    pub async fn fork_worker(&mut self) -> io::Result<Worker> {
        let (socket, remote) = UnixStream::pair()?;
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut control, sockets) = (net::SendAncillaryBuffer::new(&mut space), [remote.as_fd()]);
        control.push(SendAncillaryMessage::ScmRights(&sockets));
        let (bytes, flags) = ([IoSlice::new(&[0])], net::SendFlags::NOSIGNAL);
        if net::sendmsg(&self.socket, &bytes, &mut control, flags) == Err(Errno::PIPE) {
            *self = Self::start(self.build_command)?;
        }
        drop(remote);
        socket.set_nonblocking(true)?;
        let mut socket = BufReader::new(tokio::net::UnixStream::from_std(socket)?);
        let pid = Pid::from_raw(socket.read_i32_le().await?).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Worker { socket, pid, call_path: None, mount_token: None })
    }
}

pub struct Worker {
    socket: BufReader<tokio::net::UnixStream>,
    pid: Pid,
    /// The path of the call that has not returned.
    pub call_path: Option<Arc<Path>>,
    /// Present while it is a reserved worker in use.
    pub mount_token: Option<Arc<()>>,
}

impl Worker {
    /// The job times out if the worker is silent for `limit`, and not merely waiting for a CPU.
    pub async fn run_job<J: Job>(
        &mut self,
        path: &Arc<Path>,
        job: &J,
        limit: Duration,
        mut record_progress: impl FnMut(),
    ) -> io::Result<Result<J::Output, JobError>> {
        self.call_path = Some(path.clone());
        let request = (std::any::type_name::<J>(), WirePath(path.clone()), encode(job));
        self.socket.write_all(&encode(&request)).await?;
        let mut frame = Vec::new();
        while frame.is_empty() {
            while tokio::time::timeout(limit, self.socket.fill_buf()).await.is_err() {
                let stat = Process::new(self.pid.as_raw_pid()).and_then(|it| it.stat());
                let is_runnable = stat.is_ok_and(|stat| stat.state == 'R');
                if !is_runnable && rustix::io::ioctl_fionread(self.socket.get_ref())? == 0 {
                    return Ok(Err(JobError::TimedOut));
                }
            }
            frame = vec![0; self.socket.read_u32_le().await? as usize];
            record_progress();
        }
        self.socket.read_exact(&mut frame).await?;
        self.call_path = None;
        borsh::from_slice(&frame)
    }

    /// Completes when the process has exited. A dead block device, or a FUSE server that has taken
    /// the request, delays that indefinitely.
    pub async fn kill(mut self) {
        // The process id of a worker that has exited may belong to another process by now.
        let result = net::send(self.socket.get_ref(), &[], net::SendFlags::NOSIGNAL);
        if result != Err(Errno::PIPE) {
            let _ = process::kill_process(self.pid, Signal::KILL);
        }
        let _ = tokio::io::copy(&mut self.socket, &mut tokio::io::sink()).await;
    }
}

#[cfg(test)]
mod tests;
