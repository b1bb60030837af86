//! The files and the process of one validator.

use std::fs::{self, File};
use std::io::Write;
use std::num::NonZeroUsize;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use proofledger_node::NodeConfig;
use proofledger_types::{ValidatorId, files};
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, getpriority_process, kill_process, setpriority_pgrp, waitid,
};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::placement::{Listeners, reserve_ports};
use crate::throttle::Throttle;
use crate::{Control, DevnetConfig, GENESIS_FILE_NAME, LinkConditions, REGISTRY_FILE_NAME};

const CONFIG_FILE_NAME: &str = "node.toml";
const LOG_TAIL_LINE_COUNT: usize = 20;
/// The kernel shares busy cores by thread, so the threads of many validators would starve the few
/// that run all clients. The validators' nice value rises by one for each this many after the first.
const VALIDATORS_PER_NICE_STEP: usize = 10;
/// A node raises the nice value of its evaluation by 10 more, and the kernel's limit is 19.
const MAX_NICE_INCREMENT: usize = 9;

/// A local validator. `start`, `kill`, `pause` and `resume` do nothing if it is already in the
/// requested state.
pub struct ValidatorProcess {
    directory: PathBuf,
    binary: PathBuf,
    listeners: Listeners,
    former_listeners: Vec<Listeners>,
    control: Control,
    cores: CpuSet,
    nice_value: i32,
    cpu_fraction: f64,
    running: Option<RunningProcess>,
}

struct RunningProcess {
    child: Child,
    is_paused: bool,
    sent_control: Option<Control>,
    throttle: Option<Throttle>,
}

impl ValidatorProcess {
    /// Creates one of `local_count` validators, which share the cores and the disk of this machine.
    pub(crate) fn create(
        config: &DevnetConfig,
        listeners: Listeners,
        local_count: usize,
    ) -> Result<Self> {
        let index = listeners.validator;
        let links = vec![LinkConditions::default(); config.stakes.len() + config.candidate_count];
        let process = Self {
            directory: config.directory.join(format!("validator-{index}")),
            binary: config.binary.clone(),
            listeners,
            former_listeners: Vec::new(),
            control: Control { links, ..Control::default() },
            cores: select_cores(config.core_limit)?,
            nice_value: getpriority_process(None)?
                + (local_count.saturating_sub(1) / VALIDATORS_PER_NICE_STEP).min(MAX_NICE_INCREMENT)
                    as i32,
            cpu_fraction: 1.0,
            running: None,
        };
        fs::create_dir_all(&process.directory)?;
        let key_file = process.directory.join("validator.key");
        files::write_key_file(&key_file, &config.seed.derive_validator_seed(index))?;

        let defaults = NodeConfig::default().share_cores(local_count);
        let mut settings = toml::Table::try_from(NodeConfig {
            genesis_file: config.directory.join(GENESIS_FILE_NAME),
            registry_file: config.directory.join(REGISTRY_FILE_NAME),
            key_file,
            data_directory: process.get_data_directory(),
            peer_listen_address: process.listeners.peer.address,
            api_listen_address: process.listeners.api.address,
            max_log_bytes: defaults.max_log_bytes / local_count as u64,
            ..defaults
        })?;
        settings.extend(config.node_settings.clone());
        fs::write(process.get_config_file(), settings.to_string())?;

        let status = process.spawn_command(&["init"])?.wait()?;
        ensure!(status.success(), "init of validator {index} failed:\n{}", process.read_log_tail());
        Ok(process)
    }

    pub fn index(&self) -> ValidatorId {
        self.listeners.validator
    }

    pub fn get_config_file(&self) -> PathBuf {
        self.directory.join(CONFIG_FILE_NAME)
    }

    /// Returns the file with the public keys of a candidate, which has stake 1.
    pub fn get_public_file(&self) -> PathBuf {
        self.directory.join("validator.public.json")
    }

    /// Runs `validator set-address`. The node publishes the record at its next start.
    pub fn publish_addresses(&self, peer_address: &str, api_url: &str) -> Result<()> {
        let arguments =
            ["validator", "set-address", "--peer-address", peer_address, "--api-url", api_url];
        let status = self.spawn_command(&arguments)?.wait()?;
        ensure!(
            status.success(),
            "set-address of validator {} failed:\n{}",
            self.index(),
            self.read_log_tail()
        );
        Ok(())
    }

    /// Makes the next start listen on other ports of the same host, and publish them.
    pub fn move_to_new_ports(&mut self) -> Result<()> {
        let ip = self.listeners.peer.address.ip();
        let listeners = reserve_ports(self.index().to_usize(), ip, [0, 0])?;
        let (peer, api) = (listeners.peer.address, listeners.api.address);
        let mut settings: toml::Table = fs::read_to_string(self.get_config_file())?.parse()?;
        settings.insert("peer_listen_address".into(), peer.to_string().into());
        settings.insert("api_listen_address".into(), api.to_string().into());
        fs::write(self.get_config_file(), settings.to_string())?;
        // The former ports stay reserved, so that no other process answers there.
        self.former_listeners.push(std::mem::replace(&mut self.listeners, listeners));
        self.publish_addresses(&peer.to_string(), &format!("http://{api}"))
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Returns the file that receives the output of every process of this validator.
    pub fn get_log_file(&self) -> PathBuf {
        self.directory.join("node.log")
    }

    /// Returns the process identifier, unless the validator is stopped.
    pub fn get_pid(&self) -> Option<u32> {
        self.running.as_ref().map(|running| running.child.id())
    }

    /// Sets the executable for later starts.
    pub fn set_binary(&mut self, binary: PathBuf) {
        self.binary = binary;
    }

    /// Sets the faults that the validator emulates itself. They persist across restarts.
    pub fn set_control(&mut self, control: Control) -> Result<()> {
        self.control = control;
        self.send_control()
    }

    /// Lets the process run for `cpu_fraction`, from 0 to 1, of each 100 ms. It persists across restarts.
    pub fn set_cpu_fraction(&mut self, cpu_fraction: f64) -> Result<()> {
        self.cpu_fraction = cpu_fraction;
        self.update_throttle()
    }

    pub fn start(&mut self) -> Result<()> {
        if self.running.is_none() {
            let child = self.spawn_command(&["node", "--control-stdin"])?;
            self.running = Some(RunningProcess {
                child,
                is_paused: false,
                sent_control: None,
                throttle: None,
            });
        }
        self.update_throttle()?;
        self.send_control()
    }

    /// Sends SIGKILL and waits for the exit. Fails if the process had already exited.
    pub fn kill(&mut self) -> Result<()> {
        let result = self.check_exit();
        self.running = None;
        result
    }

    /// Sends SIGSTOP and waits until every thread has stopped.
    pub fn pause(&mut self) -> Result<()> {
        self.check_exit()?;
        if let Some(running) = self.running.as_mut().filter(|running| !running.is_paused) {
            running.throttle = None;
            let pid = Pid::from_child(&running.child);
            kill_process(pid, Signal::STOP)?;
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(pid), options)?;
            running.is_paused = true;
        }
        Ok(())
    }

    /// Sends SIGCONT.
    pub fn resume(&mut self) -> Result<()> {
        if let Some(running) = self.running.as_mut().filter(|running| running.is_paused) {
            kill_process(Pid::from_child(&running.child), Signal::CONT)?;
            running.is_paused = false;
        }
        self.update_throttle()?;
        self.send_control()
    }

    /// Kills the process and deletes its data directory.
    pub fn wipe_data(&mut self) -> Result<()> {
        self.kill()?;
        let data_directory = self.get_data_directory();
        if data_directory.exists() {
            fs::remove_dir_all(data_directory)?;
        }
        Ok(())
    }

    /// Copies the data directory under `backup_name`. The process is paused meanwhile, so that the
    /// copy is a state that a crash could have left.
    pub fn back_up_data(&mut self, backup_name: &str) -> Result<()> {
        let was_paused = self.running.as_ref().is_some_and(|running| running.is_paused);
        self.pause()?;
        fs::create_dir_all(self.get_data_directory())?;
        copy_directory(&self.get_data_directory(), &self.get_backup_directory(backup_name))?;
        if was_paused { Ok(()) } else { self.resume() }
    }

    /// Kills the process and moves the copy named `backup_name` over its data directory.
    pub fn roll_back_data(&mut self, backup_name: &str) -> Result<()> {
        let backup_directory = self.get_backup_directory(backup_name);
        ensure!(backup_directory.exists(), "{} does not exist", backup_directory.display());
        self.wipe_data()?;
        Ok(fs::rename(backup_directory, self.get_data_directory())?)
    }

    /// Fails, with the end of the log, if the process has exited without being killed. The
    /// validator then counts as stopped.
    pub fn check_exit(&mut self) -> Result<()> {
        let Some(running) = &mut self.running else { return Ok(()) };
        let Some(status) = running.child.try_wait()? else { return Ok(()) };
        self.running = None;
        bail!(
            "validator {} exited ({status}); its log ends:\n{}",
            self.index(),
            self.read_log_tail()
        )
    }

    pub fn read_log_tail(&self) -> String {
        let log = fs::read_to_string(self.get_log_file()).unwrap_or_else(|error| error.to_string());
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    fn get_backup_directory(&self, backup_name: &str) -> PathBuf {
        self.directory.join(format!("backup-{backup_name}"))
    }

    /// When this process dies, a running child reads the end of its input and exits. A paused child
    /// cannot, but it leads a process group, and the kernel sends SIGHUP and SIGCONT to a stopped
    /// group that becomes orphaned.
    fn spawn_command(&self, arguments: &[&str]) -> Result<Child> {
        let log = File::options().create(true).append(true).open(self.get_log_file())?;
        let mut command = Command::new(&self.binary);
        command
            .args(arguments)
            .arg("--config")
            .arg(self.get_config_file())
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0);
        // A child inherits the affinity of the thread that spawns it.
        let own_cores = sched_getaffinity(None)?;
        sched_setaffinity(None, &self.cores)?;
        let child = command.spawn();
        sched_setaffinity(None, &own_cores)?;
        let child = child.with_context(|| format!("cannot run {}", self.binary.display()))?;
        setpriority_pgrp(Some(Pid::from_child(&child)), self.nice_value)?;
        Ok(child)
    }

    fn update_throttle(&mut self) -> Result<()> {
        let Some(running) = self.running.as_mut().filter(|running| !running.is_paused) else {
            return Ok(());
        };
        running.throttle.take_if(|throttle| throttle.cpu_fraction != self.cpu_fraction);
        if running.throttle.is_none() && self.cpu_fraction < 1.0 {
            let pid = Pid::from_child(&running.child);
            running.throttle = Some(Throttle::start(pid, self.cpu_fraction)?);
        }
        Ok(())
    }

    fn send_control(&mut self) -> Result<()> {
        // A paused process does not drain its pipe, so a write could block.
        let Some(running) = self.running.as_mut().filter(|running| !running.is_paused) else {
            return Ok(());
        };
        if running.sent_control.as_ref() == Some(&self.control) {
            return Ok(());
        }
        running.sent_control = Some(self.control.clone());
        let line = serde_json::to_string(&self.control)? + "\n";
        let input = running.child.stdin.as_mut().expect("standard input is a pipe");
        let result = input.write_all(line.as_bytes());
        result.with_context(|| {
            format!(
                "validator {} closed its input; its log ends:\n{}",
                self.index(),
                self.read_log_tail()
            )
        })
    }
}

impl Drop for RunningProcess {
    fn drop(&mut self) {
        // Both calls succeed for a child that has already exited.
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// Returns the last `core_limit` of the cores that this thread may use.
fn select_cores(core_limit: Option<NonZeroUsize>) -> Result<CpuSet> {
    let (allowed, mut selected) = (sched_getaffinity(None)?, CpuSet::new());
    let cores = (0..CpuSet::MAX_CPU).rev().filter(|&core| allowed.is_set(core));
    cores
        .take(core_limit.map_or(usize::MAX, NonZeroUsize::get))
        .for_each(|core| selected.set(core));
    Ok(selected)
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let errors = copy_dir::copy_dir(source, destination)?;
    ensure!(errors.is_empty(), "cannot copy {}: {errors:?}", source.display());
    Ok(())
}
