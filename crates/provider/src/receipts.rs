//! The receipt logs: numbered segment files with one JSON receipt per line.

mod backlog;
mod overflow;

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use proofledger_types::{Obligation, Receipt};
use serde::Serialize;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use self::backlog::Backlog;
use self::overflow::OverflowWriter;
use crate::disk::{Job, Scheduler, report_progress};
use crate::metrics::Metrics;
use crate::state_directory::StateDirectory;

pub const RECEIPT_DIRECTORY: &str = "receipts-v1";
pub const CERTIFIED_RECEIPT_DIRECTORY: &str = "certified-receipts-v1";
/// The size limit is divided into this many segments.
const SEGMENT_COUNT: u64 = 16;
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct ReceiptQueue<T> {
    backlog: Arc<Mutex<Backlog<T>>>,
    /// Wakes the writer, which ends once this is dropped.
    changes: watch::Sender<()>,
}

impl<T: BorshSerialize> ReceiptQueue<T> {
    /// Never blocks, so that proving continues. Returns the number of receipts that were dropped.
    pub fn push_receipt(&self, receipt: Arc<T>, obligations: Vec<Obligation>) -> usize {
        let dropped_count = self.backlog.lock().push_receipt(receipt, obligations);
        self.changes.send_replace(());
        dropped_count
    }

    /// Records that a certificate shows `obligation` as counted.
    pub fn confirm_obligation(&self, obligation: Obligation) {
        self.backlog.lock().confirm_obligation(obligation);
    }
}

/// Returns a queue, and the task that stores its receipts in the log `name` until it is dropped. While
/// that stalls, one of `slot_directories` gets those that would otherwise be dropped.
pub fn start_receipt_writer<T: Serialize + BorshSerialize + Send + Sync + 'static>(
    scheduler: &Arc<Scheduler>,
    (directory, name): (&Arc<StateDirectory>, &'static str),
    slot_directories: &[PathBuf],
    max_bytes: u64,
    metrics: &Metrics,
) -> (ReceiptQueue<T>, JoinHandle<()>) {
    let (backlog, (changes, receiver)) = (Arc::new(Mutex::new(Backlog::new())), watch::channel(()));
    let queue = ReceiptQueue { backlog: backlog.clone(), changes };
    let overflow = OverflowWriter::new(scheduler, name, slot_directories, max_bytes);
    tokio::spawn(overflow.write_receipts(backlog.clone(), receiver.clone(), metrics.clone()));
    let write =
        write_receipts(directory.clone(), name, max_bytes, backlog, receiver, metrics.clone());
    (queue, tokio::spawn(write))
}

/// Runs until `changes` closes. A write that fails before then is repeated.
async fn write_receipts(
    directory: Arc<StateDirectory>,
    name: &str,
    max_bytes: u64,
    backlog: Arc<Mutex<Backlog<impl Serialize + BorshSerialize>>>,
    mut changes: watch::Receiver<()>,
    metrics: Metrics,
) {
    let message = format!("cannot store receipts in {}", directory.location.join(name).display());
    // The first job creates the directory, even without a receipt.
    let mut segment_number = None;
    loop {
        let is_closed = changes.has_changed().is_err();
        let receipts = backlog.lock().start_batch();
        let job = AppendReceipts { max_bytes, segment_number, lines: encode_lines(receipts) };
        match directory.run_job(name, job).await {
            Ok((next_number, skipped_count)) => {
                segment_number = next_number;
                metrics.lost_receipts.inc_by(skipped_count as u64);
                backlog.lock().remove_batch();
            }
            Err(error) => {
                segment_number = None;
                metrics.report_state_result(Err(error).with_context(|| message.clone()));
                if is_closed {
                    metrics.lost_receipts.inc_by(backlog.lock().count_receipts() as u64);
                    return;
                }
                drop(timeout(RETRY_DELAY, changes.wait_for(|()| false)).await);
            }
        }
        if changes.wait_for(|()| backlog.lock().count_receipts() > 0).await.is_err() {
            return;
        }
    }
}

fn encode_lines(receipts: Vec<Arc<impl Serialize>>) -> Vec<String> {
    let encode = |receipt: Arc<_>| serde_json::to_string(&*receipt).expect("the keys are strings");
    receipts.into_iter().map(encode).collect()
}

/// Its path is the directory of a log. Returns the next `segment_number`, and the number of skipped
/// lines. If it is repeated after a timeout, lines may be stored twice.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct AppendReceipts {
    max_bytes: u64,
    segment_number: Option<u64>,
    lines: Vec<String>,
}

impl Job for AppendReceipts {
    type Output = (Option<u64>, usize);

    fn run(self, directory: &Arc<Path>) -> Result<Self::Output> {
        let Self { max_bytes, segment_number, lines } = self;
        fs::create_dir_all(directory)?;
        let mut log = ReceiptLog { directory: directory.to_path_buf(), max_bytes, segment_number };
        let skipped_count = log.append_receipts(lines)?;
        Ok((log.segment_number, skipped_count))
    }
}

struct ReceiptLog {
    directory: PathBuf,
    max_bytes: u64,
    /// `None` at start and after a failed write.
    segment_number: Option<u64>,
}

impl ReceiptLog {
    /// Returns the number of receipts that were skipped because each alone exceeds `max_bytes`.
    fn append_receipts(&mut self, receipts: Vec<String>) -> io::Result<usize> {
        let (mut lines, mut skipped_count) = (String::new(), 0);
        for receipt in receipts {
            let line = receipt + "\n";
            if line.len() as u64 > self.max_bytes {
                skipped_count += 1;
                continue;
            }
            if !lines.is_empty()
                && (lines.len() + line.len()) as u64 > self.max_bytes / SEGMENT_COUNT
            {
                self.append_lines(&std::mem::take(&mut lines))?;
            }
            lines += &line;
        }
        if !lines.is_empty() {
            self.append_lines(&lines)?;
        }
        Ok(skipped_count)
    }

    fn get_segment_path(&self, number: u64) -> PathBuf {
        self.directory.join(format!("{number:010}.jsonl"))
    }

    /// Returns the current segment if it is at most `max_length` long. Nothing may follow a torn
    /// line, which a killed worker can leave.
    fn open_segment(&self, max_length: u64) -> Option<File> {
        let path = self.get_segment_path(self.segment_number?);
        let file = File::options().read(true).append(true).open(path).ok()?;
        let (length, mut last_byte) = (file.metadata().ok()?.len(), [0]);
        file.read_exact_at(&mut last_byte, length.checked_sub(1)?).ok()?;
        (length <= max_length && last_byte == *b"\n").then_some(file)
    }

    fn append_lines(&mut self, lines: &str) -> io::Result<()> {
        let segment_bytes = (self.max_bytes / SEGMENT_COUNT).max(lines.len() as u64);
        let mut segment = match self.open_segment(segment_bytes - lines.len() as u64) {
            Some(file) => file,
            None => self.create_segment(segment_bytes)?,
        };
        let length = segment.metadata()?.len();
        let result = segment.write_all(lines.as_bytes()).and_then(|()| segment.sync_data());
        // The retry writes these lines again.
        result.inspect(|()| report_progress()).inspect_err(|_| drop(segment.set_len(length)))
    }

    /// Deletes the oldest segments until `segment_bytes` more fit, then creates the next one.
    fn create_segment(&mut self, segment_bytes: u64) -> io::Result<File> {
        fs::create_dir_all(&self.directory)?;
        let segments = list_segments(&self.directory)?;
        let mut total_bytes = segment_bytes;
        for (_, path) in segments.iter().rev() {
            let size_bytes = path.metadata()?.len();
            total_bytes += size_bytes;
            // On a full disk, each attempt leaves an empty segment.
            if total_bytes > self.max_bytes || size_bytes == 0 {
                fs::remove_file(path)?;
            }
        }
        let number = segments.last().map_or(0, |(number, _)| number + 1);
        let segment = File::create_new(self.get_segment_path(number))?;
        self.segment_number = Some(number);
        File::open(&self.directory)?.sync_all()?;
        Ok(segment)
    }
}

/// Returns the number and path of each segment, oldest first.
fn list_segments(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut segments = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name();
        let number = name.to_str().and_then(|name| name.strip_suffix(".jsonl")?.parse().ok());
        segments.extend(number.map(|number| (number, entry.path())));
    }
    segments.sort();
    Ok(segments)
}

/// Returns the stored receipts that list `obligation`, without verifying them. The agent may be
/// running, so torn lines and segments that have just been deleted are skipped.
pub fn find_receipts(state_directory: &Path, obligation: Obligation) -> Result<Vec<Receipt>> {
    let directory = state_directory.join(RECEIPT_DIRECTORY);
    let pattern = serde_json::to_string(&obligation)?;
    let search_segments = || -> io::Result<Vec<Receipt>> {
        let mut receipts = Vec::new();
        for (_, path) in list_segments(&directory)? {
            let segment = match File::open(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                result => result?,
            };
            for line in BufReader::with_capacity(1 << 18, segment).split(b'\n') {
                let line = String::from_utf8(line?).unwrap_or_default();
                if line.contains(&pattern) {
                    receipts.extend(serde_json::from_str::<Receipt>(&line));
                }
            }
        }
        Ok(receipts)
    };
    search_segments().with_context(|| format!("cannot read receipts in {}", directory.display()))
}

#[cfg(test)]
mod tests;
