//! Real worker processes for unit tests.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::disk::{Job, Scheduler, serve_workers};

pub fn start_scheduler(slot_directories: &[PathBuf]) -> Arc<Scheduler> {
    let build_command = || {
        let mut command = Command::new("/proc/self/exe");
        command
            .args(["--exact", "test_support::run_launcher", "--ignored"])
            .env("IS_LAUNCHER", "1");
        command
    };
    Scheduler::start(build_command, slot_directories).unwrap()
}

#[test]
#[ignore = "the launcher process of other tests"]
fn run_launcher() {
    if std::env::var_os("IS_LAUNCHER").is_some() {
        serve_workers().unwrap();
    }
}

/// Hangs while the file that it names exists, and then returns the worker's process id.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct WaitForRemoval(pub String);

impl Job for WaitForRemoval {
    type Output = u32;

    fn run(self, _: &Arc<Path>) -> anyhow::Result<u32> {
        while Path::new(&self.0).exists() {
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(std::process::id())
    }
}

/// Computes for this many milliseconds without reporting progress.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct UseProcessor(pub u64);

impl Job for UseProcessor {
    type Output = ();

    fn run(self, _: &Arc<Path>) -> anyhow::Result<()> {
        let started_at = std::time::Instant::now();
        while started_at.elapsed() < Duration::from_millis(self.0) {}
        Ok(())
    }
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let wait = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait).await.expect("the condition stays false");
}
