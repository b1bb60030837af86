//! Decides where the summary of a tuple tree must be stored. Building that tree again can take longer
//! than a period, so unlike other trees it is no cache.
//!
//! A summary is *protected* if neither the loss of the state directory, nor that of one file system other
//! than its file's, destroys all of its synced copies. Every function here that takes a path blocks.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Error, Result, anyhow};
use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_directory::sync_parent_directory;
use proofledger_types::ProofScheme;

use crate::content_key::ContentKey;
use crate::disk::{Job, WirePath, report_progress};
use crate::prover::COPY_DIRECTORY;
use crate::summary::Summary;
use crate::trees::{SUMMARY_DIRECTORY, TreeStore};

#[derive(Clone, Copy, PartialEq)]
pub enum Location {
    /// The `COPY_DIRECTORY` of the slot directory with this index.
    SlotDirectory(usize),
    /// See [`StoreNearbySummary`].
    Nearby,
    State,
}

/// The state of one attempt to protect a summary. The caller stores it at each of
/// [`Self::take_location`], and passes the result to [`Self::record_result`].
pub struct Protection {
    file_device: u64,
    /// The last one is next.
    remaining_locations: Vec<Location>,
    stored_devices: HashSet<u64>,
    has_copy: bool,
    first_error: Option<Error>,
}

impl Protection {
    /// The file is in, or linked from, the slot directory `own_index` of `directory_count`.
    pub fn new(file_device: u64, own_index: usize, directory_count: usize) -> Self {
        let indexes = (own_index..directory_count).chain(0..own_index);
        let mut locations = Vec::from_iter(indexes.map(Location::SlotDirectory));
        let position = directory_count.min(1);
        locations.splice(position..position, [Location::Nearby, Location::State]);
        locations.reverse();
        let (stored_devices, has_copy, first_error) = Default::default();
        Self { file_device, remaining_locations: locations, stored_devices, has_copy, first_error }
    }

    fn is_protected(&self) -> bool {
        self.has_copy
            && (self.stored_devices.len() > 1 || self.stored_devices.contains(&self.file_device))
    }

    pub fn take_location(&mut self) -> Option<Location> {
        self.remaining_locations.pop().filter(|_| !self.is_protected())
    }

    /// `result` has the device on which the summary is synced.
    pub fn record_result(&mut self, location: Location, result: Result<u64>) {
        match result {
            Ok(device) => {
                self.stored_devices.insert(device);
                self.has_copy |= location != Location::State;
            }
            Err(error) => drop(self.first_error.get_or_insert(error)),
        }
    }

    pub fn finish(self) -> Result<()> {
        if self.is_protected() {
            return Ok(());
        }
        let cause = self.first_error.map(|error| format!(" ({error:#})")).unwrap_or_default();
        Err(anyhow!(
            "cannot store the summary of the tuple tree on the file's own file system{cause}, nor on \
             two others; make the file's directory writable, or add a writable slot directory that is \
             not on the file system of the state directory"
        ))
    }
}

/// Returns the first of `slot_directories` that contains `file`, or else the first one.
pub fn find_directory_index(slot_directories: &[impl AsRef<Path>], file: &Path) -> usize {
    slot_directories.iter().position(|root| file.starts_with(root)).unwrap_or(0)
}

/// Follows links.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ReadDevice;

impl Job for ReadDevice {
    type Output = u64;

    fn run(self, path: &Arc<Path>) -> Result<u64> {
        Ok(fs::metadata(path).inspect(|_| report_progress())?.dev())
    }
}

/// Creates `directory`, but no parent: a slot directory that has been removed must stay absent.
pub fn create_copy_directory(directory: &Path) -> Result<()> {
    // On a frozen file system, `mkdir` blocks even if the directory exists.
    if directory.is_dir() {
        return Ok(());
    }
    match fs::create_dir(directory) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => {
            Err(error).with_context(|| format!("cannot create {}", directory.display()))
        }
        _ => Ok(()),
    }
}

/// Its path is the state directory or a `COPY_DIRECTORY`. Returns the device of the summary.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct StoreSyncedSummary(pub Arc<Summary>);

impl Job for StoreSyncedSummary {
    type Output = u64;

    fn run(self, directory: &Arc<Path>) -> Result<u64> {
        let (scheme, store) = (ProofScheme::Compact, TreeStore::new(directory));
        create_copy_directory(directory)?;
        store.write_summary(scheme, &self.0)?;
        let sync = || {
            for key in store.choose_names(scheme, &self.0) {
                let path = store.get_summary_path(key);
                File::open(&path)?.sync_all()?;
                report_progress();
                sync_parent_directory(&path)?;
            }
            let summary_directory = directory.join(SUMMARY_DIRECTORY);
            for path in [&*summary_directory, directory] {
                report_progress();
                sync_parent_directory(path)?;
            }
            summary_directory.metadata().map(|metadata| metadata.dev())
        };
        sync().with_context(|| format!("cannot sync {}", directory.display()))
    }
}

/// Returns the directories above `file` that are on its file system, innermost first.
fn list_nearby_directories(file: &Path) -> Result<Vec<PathBuf>> {
    let file = fs::canonicalize(file)?;
    let device = file.metadata()?.dev();
    let has_device = |path: &&Path| {
        report_progress();
        path.metadata().is_ok_and(|metadata| metadata.dev() == device)
    };
    Ok(file.ancestors().skip(1).take_while(has_device).map(Into::into).collect())
}

/// Stores the summary on the file system of `file`: in the outermost writable directory above it that
/// is within `slot_directory`, or else in its own directory. Returns the device.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct StoreNearbySummary {
    pub file: WirePath,
    pub slot_directory: Option<WirePath>,
    pub summary: Arc<Summary>,
}

impl Job for StoreNearbySummary {
    type Output = u64;

    fn run(self, _: &Arc<Path>) -> Result<u64> {
        let mut result = Err(anyhow!("{} is a mount point", self.file.display()));
        for (depth, directory) in list_nearby_directories(&self.file)?.iter().enumerate().rev() {
            let is_inside = self.slot_directory.iter().any(|it| directory.starts_with(&it.0));
            if result.is_err() && (depth == 0 || is_inside) {
                let path = directory.join(COPY_DIRECTORY).into();
                result = StoreSyncedSummary(self.summary.clone()).run(&path);
            }
        }
        result
    }
}

/// Returns each possible `COPY_DIRECTORY` above its path on the same file system. It touches none of
/// them, so it hangs only if opening the file would.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FindNearbyCopies;

impl Job for FindNearbyCopies {
    type Output = Vec<WirePath>;

    fn run(self, file: &Arc<Path>) -> Result<Self::Output> {
        let paths = list_nearby_directories(file)?.into_iter().map(|it| it.join(COPY_DIRECTORY));
        Ok(paths.map(|path| WirePath(path.into())).collect())
    }
}

/// Removes the summaries above a deleted file.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RemoveNearbySummary(pub WirePath, pub ContentKey);

impl Job for RemoveNearbySummary {
    type Output = ();

    fn run(self, _: &Arc<Path>) -> Result<()> {
        let Self(file, key) = self;
        for directory in file.ancestors().skip(1) {
            // Few of the directories have a copy.
            let store = TreeStore::new(&directory.join(COPY_DIRECTORY));
            let _ = fs::remove_file(store.get_summary_path(key));
            report_progress();
        }
        Ok(())
    }
}

/// Protects `summary` of `file` within one job, as a command does. `slot_directories` are absolute.
pub fn protect_summary(
    file: &WirePath,
    summary: Arc<Summary>,
    state: Option<&TreeStore>,
    slot_directories: &[WirePath],
) -> Result<()> {
    let roots = Vec::from_iter(slot_directories.iter().map(|root| &*root.0));
    let own_index = find_directory_index(&roots, file);
    let mut protection = Protection::new(ReadDevice.run(file)?, own_index, roots.len());
    while let Some(location) = protection.take_location() {
        let job = StoreSyncedSummary(summary.clone());
        let result = match (location, state) {
            (Location::SlotDirectory(index), _) => {
                job.run(&roots[index].join(COPY_DIRECTORY).into())
            }
            (Location::Nearby, _) => {
                let slot_directory = slot_directories.get(own_index).cloned();
                StoreNearbySummary { file: file.clone(), slot_directory, summary: job.0 }.run(file)
            }
            (Location::State, Some(state)) => job.run(&state.state_directory),
            (Location::State, None) => continue,
        };
        protection.record_result(location, result);
    }
    protection.finish()
}

/// Each of four locations fails or is on one of three devices, of which 0 has the file.
#[test]
fn summary_counts_as_protected_exactly_if_it_survives_every_single_loss() {
    let locations =
        [Location::SlotDirectory(0), Location::SlotDirectory(1), Location::Nearby, Location::State];
    for case in 0..256 {
        let find_device = |location| {
            let index = locations.iter().position(|&other| other == location).unwrap();
            Some(case >> (2 * index) & 3).filter(|&device| device < 3)
        };
        let survives_losses = |used: &[Location]| {
            let stored = Vec::from_iter(used.iter().filter_map(|&it| Some((it, find_device(it)?))));
            stored.iter().any(|&(location, _)| location != Location::State)
                && [1, 2].iter().all(|lost| stored.iter().any(|(_, device)| device != lost))
        };
        let (mut protection, mut used) = (Protection::new(0, 1, 2), Vec::new());
        while let Some(location) = protection.take_location() {
            used.push(location);
            protection.record_result(location, find_device(location).context("read-only"));
        }
        assert_eq!(survives_losses(&used), survives_losses(&locations), "case {case}");
        assert_eq!(protection.finish().is_ok(), survives_losses(&used), "case {case}");
    }
}
