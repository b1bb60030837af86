//! The small JSON files of the state directory. Workers read and write them, so that a hung disk
//! blocks no thread of the daemon.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use crate::disk::Job;
use crate::metrics::Metrics;
use crate::state_directory::StateDirectory;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ReadStateFile;

impl Job for ReadStateFile {
    type Output = Vec<u8>;

    fn run(self, path: &Arc<Path>) -> Result<Vec<u8>> {
        Ok(fs::read(path)?)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct WriteStateFile(String);

impl Job for WriteStateFile {
    type Output = ();

    fn run(self, path: &Arc<Path>) -> Result<()> {
        Ok(fs::write(path, self.0)?)
    }
}

pub struct StateFile {
    directory: Arc<StateDirectory>,
    name: &'static str,
    /// The newest contents. A task writes them after the previous write has ended.
    contents: watch::Sender<String>,
}

impl StateFile {
    pub fn new(directory: &Arc<StateDirectory>, name: &'static str, metrics: &Metrics) -> Self {
        let (contents, mut receiver) = watch::channel(String::new());
        let file = Self { directory: directory.clone(), name, contents };
        let (directory, metrics) = (directory.clone(), metrics.clone());
        tokio::spawn(async move {
            while receiver.changed().await.is_ok() {
                let job = WriteStateFile(receiver.borrow_and_update().clone());
                let result = directory.run_job(name, job).await;
                let path = directory.location.join(name);
                let describe_failure = || format!("cannot write: {}", path.display());
                metrics.report_state_result(result.with_context(describe_failure));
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
