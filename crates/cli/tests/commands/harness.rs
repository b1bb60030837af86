//! Runs commands in a temporary directory.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::{NamedTempFile, TempDir};

pub const BINARY: &str = env!("CARGO_BIN_EXE_proofledger");
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

pub struct WorkingDirectory {
    directory: TempDir,
}

impl WorkingDirectory {
    pub fn new() -> Self {
        Self { directory: TempDir::new().unwrap() }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        let path = self.get_path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }

    pub fn read_file(&self, name: &str) -> Vec<u8> {
        fs::read(self.get_path(name)).unwrap()
    }

    /// `arguments` is split at whitespace.
    pub fn build_command(&self, arguments: &str) -> Command {
        self.build_program_command(BINARY, arguments)
    }

    fn build_program_command(&self, program: &str, arguments: &str) -> Command {
        let mut command = Command::new(program);
        command
            .args(arguments.split_whitespace())
            .current_dir(&self.directory)
            .stdin(Stdio::null());
        command.env_clear().env("TMPDIR", self.directory.path());
        command
    }

    /// Returns standard output for exit code 0, and standard error for exit code 1.
    pub fn try_command(&self, arguments: &str) -> Result<String, String> {
        let output = self.build_command(arguments).output().unwrap();
        match output.status.code() {
            Some(0) => Ok(String::from_utf8(output.stdout).unwrap()),
            Some(1) => Err(String::from_utf8(output.stderr).unwrap()),
            _ => panic!("`{arguments}` gave {output:?}"),
        }
    }

    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> String {
        self.try_command(arguments).expect(arguments)
    }

    #[track_caller]
    pub fn query_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{arguments} --json"))).unwrap()
    }

    /// Returns the last line of standard error of a command that fails under `--json`.
    #[track_caller]
    pub fn query_error(&self, arguments: &str) -> Value {
        let output = self.build_command(&format!("{arguments} --json")).output().unwrap();
        assert!(!output.status.success() && output.stdout.is_empty(), "`{arguments}`: {output:?}");
        let text = String::from_utf8(output.stderr).unwrap();
        serde_json::from_str(text.lines().last().unwrap()).expect(&text)
    }

    #[track_caller]
    pub fn assert_output(&self, arguments: &str, expected: &str) {
        assert_contains(&self.run_command(arguments), expected);
    }

    #[track_caller]
    pub fn assert_error(&self, arguments: &str, expected: &str) {
        assert_contains(&self.try_command(arguments).expect_err(arguments), expected);
    }

    pub fn spawn_command(&self, arguments: &str) -> Process {
        self.spawn_configured(arguments, |_| {})
    }

    pub fn spawn_configured(
        &self,
        arguments: &str,
        configure: impl FnOnce(&mut Command),
    ) -> Process {
        self.spawn_program(BINARY, arguments, configure)
    }

    pub fn spawn_program(
        &self,
        program: &str,
        arguments: &str,
        configure: impl FnOnce(&mut Command),
    ) -> Process {
        let log = NamedTempFile::new().unwrap();
        let open_log = || File::options().append(true).open(&log).unwrap();
        let mut command = self.build_program_command(program, arguments);
        configure(command.stdout(open_log()).stderr(open_log()));
        Process { child: command.spawn().unwrap(), log }
    }
}

/// A background command. It is killed when dropped, and its output is shown if the test fails.
pub struct Process {
    child: Child,
    log: NamedTempFile,
}

impl Process {
    pub fn get_pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    pub fn read_output(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    #[track_caller]
    pub fn wait_for_output(&mut self, expected: &str) -> String {
        wait_until(|| {
            self.child.try_wait().unwrap().is_some() || self.read_output().contains(expected)
        });
        let output = self.read_output();
        assert_contains(&output, expected);
        output
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    #[track_caller]
    pub fn stop_with_signal(&mut self, signal: Signal) -> ExitStatus {
        self.send_signal(signal);
        wait_until(|| self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
        if std::thread::panicking() {
            eprintln!("output of process {}:\n{}", self.child.id(), self.read_output());
        }
    }
}

#[track_caller]
pub fn wait_until(condition: impl FnMut() -> bool) {
    poll_condition(Duration::from_millis(100), condition);
}

#[track_caller]
pub fn poll_condition(interval: Duration, mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < WAIT_TIMEOUT, "timeout after {WAIT_TIMEOUT:?}");
        std::thread::sleep(interval);
    }
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}
