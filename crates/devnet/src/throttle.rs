//! Lets a process run for only a share of the time.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

const CYCLE: Duration = Duration::from_millis(100);

/// Alternates SIGSTOP and SIGCONT. Dropping it leaves the process running.
pub(crate) struct Throttle {
    pub cpu_fraction: f64,
    stop_sender: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Throttle {
    /// `pid` must be a child that has not been reaped, and `cpu_fraction` from 0 to 1.
    pub fn start(pid: Pid, cpu_fraction: f64) -> io::Result<Self> {
        // Unlike `pid`, the descriptor never names another process.
        let process = pidfd_open(pid, PidfdFlags::empty())?;
        let (stop_sender, stop_receiver) = mpsc::channel();
        let running_time = CYCLE.mul_f64(cpu_fraction);
        let thread = thread::Builder::new().name("throttle".into()).spawn(move || {
            let phases = [(Signal::CONT, running_time), (Signal::STOP, CYCLE - running_time)];
            for (signal, duration) in phases.into_iter().cycle() {
                // The owner of the process detects its exit.
                _ = pidfd_send_signal(&process, signal);
                if stop_receiver.recv_timeout(duration) != Err(RecvTimeoutError::Timeout) {
                    break;
                }
            }
            _ = pidfd_send_signal(&process, Signal::CONT);
        })?;
        Ok(Self { cpu_fraction, stop_sender, thread: Some(thread) })
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        _ = self.stop_sender.send(());
        _ = self.thread.take().map(JoinHandle::join);
    }
}

#[test]
fn throttled_process_stops_in_each_cycle_and_runs_after_the_drop() {
    use std::process::{Command, Stdio};

    use rustix::process::{WaitId, WaitIdOptions, waitid};

    let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    let pid = Pid::from_child(&child);
    let throttle = Throttle::start(pid, 0.5).unwrap();
    // The kernel reports each stop once, so the second call needs a SIGCONT and another SIGSTOP.
    for _ in 0..2 {
        assert!(waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED).unwrap().unwrap().stopped());
    }
    drop(throttle);
    assert!(child.wait().unwrap().success());
}
