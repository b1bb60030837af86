//! The small JSON files of the state directory. Workers read and write them, so that a hung disk
//! blocks no thread of the daemon.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_directory::replace_file;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use crate::disk::Job;
use crate::metrics::Metrics;
use crate::poll_timer::wait_for_poll;
use crate::state_directory::StateDirectory;

/// How often a file is compared with its contents, because a write can fail and a file can be deleted.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ReadStateFile;

impl Job for ReadStateFile {
    type Output = Vec<u8>;

    fn run(self, path: &Arc<Path>) -> Result<Vec<u8>> {
        Ok(fs::read(path)?)
    }
}

/// Replaces the file atomically and durably, unless it has these contents.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct WriteStateFile(String);

impl Job for WriteStateFile {
    type Output = ();

    fn run(self, path: &Arc<Path>) -> Result<()> {
        if !fs::read(path).is_ok_and(|stored| stored == self.0.as_bytes()) {
            replace_file(path, self.0.as_bytes())?;
        }
        Ok(())
    }
}

pub struct StateFile {
    directory: Arc<StateDirectory>,
    name: &'static str,
    /// The newest contents. A task keeps the file equal to them.
    contents: watch::Sender<String>,
}

impl StateFile {
    pub fn new(directory: &Arc<StateDirectory>, name: &'static str, metrics: &Metrics) -> Self {
        let (contents, mut receiver) = watch::channel(String::new());
        let file = Self { directory: directory.clone(), name, contents };
        let (directory, metrics) = (directory.clone(), metrics.clone());
        tokio::spawn(async move {
            let mut change = receiver.changed().await;
            while change.is_ok() {
                let job = WriteStateFile(receiver.borrow_and_update().clone());
                let result = directory.run_job(name, job).await;
                let path = directory.location.join(name);
                let describe_failure = || format!("cannot write: {}", path.display());
                metrics.report_state_result(result.with_context(describe_failure));
                change = tokio::select! {
                    change = receiver.changed() => change,
                    () = wait_for_poll(CHECK_INTERVAL) => Ok(()),
                };
            }
        });
        file
    }

    /// Returns `None` if the file is absent or damaged.
    pub async fn read_value<T: DeserializeOwned>(&self) -> Option<T> {
        let bytes = self.directory.run_job(self.name, ReadStateFile).await.ok()?;
        serde_json::from_slice(&bytes).ok()
    }

    /// Starts a write, unless `value` is the last one given.
    pub fn write_value(&self, value: &impl Serialize) {
        let text = serde_json::to_string_pretty(value).expect("the keys are strings") + "\n";
        self.contents.send_if_modified(|last| std::mem::replace(last, text) != *last);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state_directory::StateLock;
    use crate::test_support::{start_scheduler, wait_until};

    #[tokio::test]
    async fn value_is_stored_after_a_failed_write_and_in_a_recreated_directory() {
        let (root, metrics) = (tempfile::tempdir().unwrap(), Metrics::default());
        let directory = StateDirectory::new(&start_scheduler(&[]), &root.path().join("state"));
        let (lock, path) = (StateLock::new(&directory, &metrics), directory.location.join("file"));
        let holder = lock.acquire_lock().await.unwrap();
        let is_stored = || fs::read_to_string(&path).is_ok_and(|text| text == "7\n");
        let file = StateFile::new(&directory, "file", &metrics);
        let check = async {
            // No file can replace a directory.
            fs::create_dir(&path).unwrap();
            file.write_value(&7);
            wait_until(|| metrics.state_errors.get() > 0).await;
            fs::remove_dir(&path).unwrap();
            wait_until(is_stored).await;
            fs::remove_dir_all(&directory.location).unwrap();
            wait_until(is_stored).await;
        };
        tokio::select! {
            () = check => {}
            result = lock.hold_lock(holder) => panic!("{result:?}"),
        }
    }
}
