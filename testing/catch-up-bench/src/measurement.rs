//! Starts the absent validator's process and watches it reach the generated state.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use procfs::process::Process;
use proofledger_client::Client;
use proofledger_devnet::ValidatorProcess;
use proofledger_types::{CheckpointIndex, encode};

use crate::generator::GeneratedHistory;

const POLL_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, clap::Args)]
pub struct Limits {
    /// Kill the node and fail if its peak resident memory exceeds this
    #[arg(long, default_value_t = 512)]
    max_memory_mib: u64,
    /// Fail if one measurement takes longer than this
    #[arg(long, default_value_t = 600)]
    timeout_seconds: u64,
}

pub struct Observer {
    /// Pinned to the absent validator.
    pub client: Client,
    pub expected: GeneratedHistory,
    pub limits: Limits,
}

impl Observer {
    /// Starts `node`, and prints when it had the expected ledger and when also the whole history.
    pub async fn measure_start(&self, name: &str, node: &mut ValidatorProcess) -> Result<()> {
        let Limits { max_memory_mib, timeout_seconds } = self.limits;
        let started_at = Instant::now();
        node.start()?;
        let process = Process::new(node.get_pid().context("the node is not running")? as i32)?;
        let mut ledger_time = None;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let status = self.client.get_status().await;
            let elapsed = started_at.elapsed();
            node.check_exit()?;
            let memory_mib = process.status()?.vmhwm.unwrap_or(0) / 1024;
            ensure!(
                memory_mib <= max_memory_mib,
                "{name}: the node used {memory_mib} MiB, but --max-memory-mib is {max_memory_mib}"
            );
            ensure!(
                elapsed.as_secs() < timeout_seconds,
                "{name}: timed out with status {status:?}; the log ends:\n{}",
                node.read_log_tail()
            );
            // `expected` was decoded from a file, so it lacks the fields that only JSON has.
            let expected = encode(&self.expected.ledger);
            let Some(status) = status.ok().filter(|status| encode(&status.ledger) == expected)
            else {
                continue;
            };
            let ledger_time = *ledger_time.get_or_insert(elapsed);
            if status.consensus.backfill_checkpoint_count == 0 && self.check_history().await? {
                let times = process.stat()?;
                let cpu_seconds =
                    (times.utime + times.stime) as f64 / procfs::ticks_per_second() as f64;
                println!(
                    "{name}: ledger after {ledger_time:.1?}, history after {elapsed:.1?}, \
                     {cpu_seconds:.1} s of CPU, peak memory {memory_mib} MiB"
                );
                return Ok(());
            }
        }
    }

    /// Returns whether the node serves the first and the last settled checkpoint, and fails if the
    /// last differs. Through the hash chain, it covers every verdict and every state digest.
    async fn check_history(&self) -> Result<bool> {
        let expected = &self.expected.settled_checkpoint;
        let Ok(last) = self.client.get_certificate(expected.index).await else { return Ok(false) };
        ensure!(last.checkpoint == *expected, "the node has {last:?}, expected {expected:?}");
        Ok(self.client.get_certificate(CheckpointIndex(1)).await.is_ok())
    }
}
