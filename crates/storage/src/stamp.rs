//! A file that holds its own creation time, which no copy of the directory keeps.
//!
//! A running node replaces it regularly, so even a backup that is written over the existing files does
//! not match. A doubtful case counts as no copy, because all validators could meet it at once.

use std::fs::{self, File};
use std::time::{Duration, UNIX_EPOCH};

use crate::Storage;
use crate::directory::{Directory, PARTIAL_EXTENSION};
use crate::error::{Result, access_path};
use crate::record_file::{RecordFile, RecordWriter};

/// The `f_type` of ext4, XFS, Btrfs, ZFS, F2FS, tmpfs and OverlayFS. Others can invent or round a
/// creation time, which may then change at the next mount.
const STABLE_FILE_SYSTEMS: [u32; 7] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1, 0xf2f5_2010, 0x0102_1994, 0x794c_7630];

/// The name of the file in a data directory.
pub const STAMP_FILE: &str = "creation.stamp";

/// Returns `None` unless the file system keeps that time across mounts.
fn read_creation_time(file: &File) -> Option<u128> {
    let file_system = rustix::fs::fstatfs(file).ok()?.f_type as u32;
    let time = file.metadata().ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
    (STABLE_FILE_SYSTEMS.contains(&file_system) && time > Duration::ZERO).then_some(time.as_nanos())
}

/// The directory entry needs no sync, because the previous file stays valid until it is durable.
pub fn write_stamp(directory: &Directory) -> Result<()> {
    let path = directory.path().join(STAMP_FILE);
    let partial_path = path.with_added_extension(PARTIAL_EXTENSION);
    let file = access_path(&partial_path, || File::create(&partial_path))?;
    let mut writer = RecordWriter::open(partial_path.clone(), 0, 0)?;
    writer.append_record(&read_creation_time(&file))?;
    writer.flush_buffer()?;
    access_path(&path, || file.sync_all().and_then(|()| fs::rename(partial_path, &path)))
}

/// Returns false if the stamp is missing, as in the directory of an earlier release.
pub fn is_copy(directory: &Directory) -> bool {
    let compare_times = || {
        let file = RecordFile::open(directory.path().join(STAMP_FILE), 0).ok()?;
        let stated: Option<u128> = file.read_record(0).ok()?.0;
        Some(stated? != file.access_file(|file| Ok(read_creation_time(file))).ok()??)
    };
    compare_times().unwrap_or(false)
}

impl Storage {
    /// Returns whether the files are a copy of those that a node has last stamped.
    pub fn is_copy(&self) -> bool {
        is_copy(&self.directory)
    }

    /// Makes these files the original, and every earlier state of them a copy once it is restored.
    pub fn write_stamp(&self) -> Result<()> {
        write_stamp(&self.directory)
    }
}
