//! Disk work for commands: walks directories and reads many files, some of which may hang.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Error, Result, anyhow};
use proofledger_types::{Round, SlotId};

use crate::catalog::FileVersion;
use crate::directory::list_directory;
use crate::scheduler::{DiskScheduler, IoTimer, STALL_CHECK_INTERVAL, TaskClass, TaskCounts};

const MIN_ACTIVE_TASKS: usize = 8;
/// Waking the collector for each result would cost more than reading a small file.
const RESULT_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A regular file below a directory that was walked.
pub struct FoundFile {
    /// The path that the user knows.
    pub name: PathBuf,
    /// The slot whose identifier is the last component of `name`.
    pub slot: Option<SlotId>,
    /// The absolute path of the file, or of the target of its link.
    pub path: Arc<Path>,
    pub(crate) version: FileVersion,
}

#[derive(Default)]
pub struct DirectoryWalk {
    /// In order of name.
    pub files: Vec<FoundFile>,
    pub failures: Vec<(PathBuf, Error)>,
}

pub struct BatchRunner {
    /// The threads that hung files may hold.
    pub max_stalled_count: usize,
    /// A batch ends when all its running tasks have been blocked for this long.
    pub timeout: Duration,
}

impl BatchRunner {
    /// Returns the results in the order of `inputs`.
    pub fn run_tasks<I: Send + 'static, T: Send + 'static>(
        &self,
        inputs: impl Iterator<Item = (Arc<Path>, I)>,
        run_task: impl Fn(&Arc<Path>, I, &IoTimer) -> Result<T> + Send + Sync + 'static,
    ) -> Vec<Result<T>> {
        let active =
            std::thread::available_parallelism().map_or(1, usize::from).max(MIN_ACTIVE_TASKS);
        let limits = TaskCounts { running: active + self.max_stalled_count, active };
        let scheduler = DiskScheduler::new(limits, TaskCounts::default());
        let ((sender, receiver), run_task) = (mpsc::channel(), Arc::new(run_task));
        let tasks = inputs.enumerate().map(move |(index, (path, input))| {
            let (sender, run_task) = (sender.clone(), run_task.clone());
            (path.clone(), Round(0), move |timer: &IoTimer| {
                drop(sender.send((index, run_task(&path, input, timer))));
            })
        });
        let tasks: Vec<_> = tasks.collect();
        let mut results: Vec<_> = tasks.iter().map(|_| None).collect();
        scheduler.push_tasks(TaskClass::Short, tasks);
        let (mut checked_at, mut finished_count) = (Instant::now(), 0);
        while finished_count < results.len() {
            std::thread::sleep(RESULT_POLL_INTERVAL);
            for (index, result) in receiver.try_iter() {
                results[index] = Some(result);
                finished_count += 1;
            }
            if checked_at.elapsed() > STALL_CHECK_INTERVAL {
                checked_at = Instant::now();
                if scheduler.detect_stalls().blocked_duration > Some(self.timeout) {
                    break;
                }
            }
        }
        let fail =
            || Err(anyhow!("the file or its disk hangs: no answer within {:?}", self.timeout));
        results.into_iter().map(|result| result.unwrap_or_else(fail)).collect()
    }

    /// Follows links, and lists each directory once. Pipes, sockets and devices are skipped.
    pub fn walk_directories(&self, roots: &[PathBuf]) -> DirectoryWalk {
        let (mut walk, mut visited) = (DirectoryWalk::default(), HashSet::new());
        let mut directories = roots.to_vec();
        while !directories.is_empty() {
            directories.sort_unstable();
            let inputs = directories.iter().map(|name| (name.as_path().into(), ()));
            let listings = self.run_tasks(inputs, |path, (), timer| {
                let directory = timer.time_call(|| fs::canonicalize(path))?;
                Ok((list_directory(&directory, timer)?, directory))
            });
            let mut entries = Vec::new();
            for (name, listing) in directories.drain(..).zip(listings) {
                match listing.map(|(listed, directory)| (listed, visited.insert(directory))) {
                    Ok((listed, true)) => {
                        entries.extend(
                            listed.into_iter().map(|entry| (name.join(&entry.name), entry)),
                        );
                    }
                    Ok((_, false)) => {}
                    Err(error) => walk.failures.push((name, error)),
                }
            }
            let inputs = entries.iter().map(|(_, entry)| (entry.path.clone(), ()));
            let results = self
                .run_tasks(inputs, |path, (), timer| Ok(timer.time_call(|| fs::metadata(path))?));
            for ((name, entry), result) in entries.into_iter().zip(results) {
                match result {
                    Ok(metadata) if metadata.is_file() => {
                        let version = FileVersion::from(&metadata);
                        walk.files.push(FoundFile {
                            name,
                            slot: entry.slot,
                            path: entry.path,
                            version,
                        });
                    }
                    Ok(metadata) => directories.extend(metadata.is_dir().then_some(name)),
                    Err(error) => walk.failures.push((name, error)),
                }
            }
        }
        walk.files
            .sort_unstable_by(|left, right| left.name.as_os_str().cmp(right.name.as_os_str()));
        walk
    }
}
