//! Creates files and directories that survive a power loss.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::persist_file;

/// Makes the entry of the file or directory at `path` durable.
///
/// A mount point has its entry on another file system, and a parent without read permission cannot
/// be opened for a sync. Both were set up by an administrator, and are left alone.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    let metadata = fs::metadata(path)?;
    let parent = if metadata.is_dir() { path.join("..") } else { path.with_file_name(".") };
    match File::open(parent) {
        Ok(parent) if parent.metadata()?.dev() == metadata.dev() => parent.sync_all(),
        Err(error) if error.kind() != ErrorKind::PermissionDenied => Err(error),
        _ => Ok(()),
    }
}

/// Creates the directory at `path` and its missing ancestors, if any, and makes them durable.
pub fn create_directory(path: &Path) -> io::Result<()> {
    let is_missing = |ancestor: &&Path| !ancestor.as_os_str().is_empty() && !ancestor.exists();
    let missing_count = path.ancestors().take_while(is_missing).count();
    fs::create_dir_all(path)?;
    // An interrupted earlier call may have created `path` without the sync.
    path.ancestors().take(missing_count.max(1)).try_for_each(sync_parent_directory)
}

/// Replaces the file at `path` atomically and durably, and keeps its owner and mode. Only one process
/// may write `path` at a time.
pub fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let partial_path = path.with_added_extension("partial");
    let mut file = File::create(&partial_path)?;
    file.write_all(contents)?;
    persist_file(&file, &partial_path, path, true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_is_created_with_its_ancestors_and_may_exist() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("first/second");
        for _ in 0..2 {
            create_directory(&path).unwrap();
            assert!(path.is_dir());
        }
    }

    /// Like squashfs, the file system of `/proc/self/fd` has no sync operation.
    #[test]
    fn parent_on_another_file_system_is_not_synced() {
        assert!(File::open("/proc/self/fd").unwrap().sync_all().is_err());
        let file = tempfile::tempfile().unwrap();
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(&file);
        sync_parent_directory(Path::new(&format!("/proc/self/fd/{descriptor}"))).unwrap();
    }

    #[test]
    fn replacement_leaves_only_the_new_contents() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("state.json");
        for contents in ["a long first version", "second"] {
            replace_file(&path, contents.as_bytes()).unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), contents);
        }
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
    }
}
