//! Stores receipts in a slot directory while the state disk hangs or is full, before they are dropped.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshSerialize;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::backlog::Backlog;
use super::{AppendReceipts, RETRY_DELAY, encode_lines};
use crate::disk::Scheduler;
use crate::jobs::OpenDirectory;
use crate::log_limit::LogLimit;
use crate::metrics::Metrics;
use crate::prover::COPY_DIRECTORY;
use crate::state_directory::STATE_DEMAND;

/// A write to the state directory that takes less than this is only slow.
const MIN_STALL: Duration = Duration::from_secs(2);
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// After this long, the next slot directory is tried.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct OverflowWriter {
    scheduler: Arc<Scheduler>,
    /// The name of the log in the state directory.
    log_name: &'static str,
    /// The first is in use.
    slot_directories: Vec<PathBuf>,
    max_bytes: u64,
    segment_number: Option<u64>,
    log_limit: LogLimit,
}

impl OverflowWriter {
    pub fn new(
        scheduler: &Arc<Scheduler>,
        log_name: &'static str,
        slot_directories: &[PathBuf],
        max_bytes: u64,
    ) -> Self {
        Self {
            scheduler: scheduler.clone(),
            log_name,
            slot_directories: slot_directories.to_vec(),
            max_bytes,
            segment_number: None,
            log_limit: LogLimit::default(),
        }
    }

    /// Runs until `changes` closes.
    pub async fn write_receipts(
        mut self,
        backlog: Arc<Mutex<Backlog<impl Serialize + BorshSerialize>>>,
        mut changes: watch::Receiver<()>,
        metrics: Metrics,
    ) {
        let mut failure_count = 0;
        while !self.slot_directories.is_empty()
            && changes.has_changed().is_ok()
            && changes.wait_for(|()| backlog.lock().is_overflowing()).await.is_ok()
        {
            let (sequences, receipts): (Vec<_>, _) =
                backlog.lock().list_overflow(MIN_STALL).into_iter().unzip();
            if sequences.is_empty() {
                sleep(STALL_CHECK_INTERVAL).await;
            } else if let Ok(Ok(skipped_count)) =
                timeout(WRITE_TIMEOUT, self.append_lines(encode_lines(receipts))).await
            {
                metrics.lost_receipts.inc_by(skipped_count as u64);
                backlog.lock().record_overflow(sequences);
            } else {
                self.slot_directories.rotate_left(1);
                self.segment_number = None;
                failure_count += 1;
                if failure_count % self.slot_directories.len() == 0 {
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    /// Returns the number of lines that were skipped because each alone exceeds `max_bytes`.
    async fn append_lines(&mut self, lines: Vec<String>) -> io::Result<usize> {
        let root = self.slot_directories[0].as_path().into();
        // A slot directory that has been removed must not be created again.
        self.scheduler.run_job(&root, STATE_DEMAND, &OpenDirectory).await?;
        let directory: Arc<Path> = root.join(COPY_DIRECTORY).join(self.log_name).into();
        let job = AppendReceipts {
            max_bytes: self.max_bytes,
            segment_number: self.segment_number,
            lines,
        };
        let skipped_count;
        (self.segment_number, skipped_count) =
            self.scheduler.run_job(&directory, STATE_DEMAND, &job).await?;
        if self.log_limit.admit_line("") {
            tracing::warn!(
                "storing receipts in {}, because the state directory accepts none; check its disk",
                directory.display()
            );
        }
        Ok(skipped_count)
    }
}
