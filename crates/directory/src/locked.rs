//! A lock on a directory, through which its files are reached.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Linux resolves a path below an entry of this directory from that descriptor, as `openat` does.
const DESCRIPTOR_DIRECTORY: &str = "/proc/self/fd";

/// A directory that this process has locked.
#[derive(Debug)]
pub struct LockedDirectory {
    file: File,
    path: PathBuf,
    /// The absolute path at which the directory was found.
    location: PathBuf,
    device_and_inode: (u64, u64),
}

impl LockedDirectory {
    /// Locks the directory at `location`. Fails with [`ErrorKind::WouldBlock`] if it is locked.
    pub fn try_lock(location: &Path) -> io::Result<Self> {
        Self::open(location, |file| Ok(file.try_lock()?))
    }

    /// Like [`Self::try_lock`], for a process that only reads. Any number of those share the lock.
    pub fn try_lock_shared(location: &Path) -> io::Result<Self> {
        Self::open(location, |file| Ok(file.try_lock_shared()?))
    }

    /// Waits for the lock on the directory at `location`.
    pub fn lock(location: &Path) -> io::Result<Self> {
        Self::open(location, File::lock)
    }

    fn open(location: &Path, lock_file: impl FnOnce(&File) -> io::Result<()>) -> io::Result<Self> {
        let file = File::open(location.join("."))?;
        lock_file(&file)?;
        let metadata = file.metadata()?;
        let directory = Self {
            path: Path::new(DESCRIPTOR_DIRECTORY).join(file.as_raw_fd().to_string()),
            location: std::path::absolute(location)?,
            device_and_inode: (metadata.dev(), metadata.ino()),
            file,
        };
        if !directory.path.exists() {
            let message = format!("{DESCRIPTOR_DIRECTORY} is not available; mount /proc");
            return Err(io::Error::other(message));
        }
        directory.verify_location()?;
        Ok(directory)
    }

    /// A path that names the locked directory wherever it moves, and whatever is mounted over it.
    /// It is valid only in this process and while `self` exists. Show it with
    /// [`resolve_display_path`].
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The path at which the directory was locked, for messages.
    pub fn location(&self) -> &Path {
        &self.location
    }

    /// The open directory.
    pub fn file(&self) -> &File {
        &self.file
    }

    /// Fails if [`Self::location`] no longer names this directory, so that the next process would not
    /// find what this one writes. Call it before each write that something will depend on.
    pub fn verify_location(&self) -> io::Result<()> {
        let cause = match fs::metadata(&self.location) {
            Ok(metadata) if (metadata.dev(), metadata.ino()) == self.device_and_inode => {
                return Ok(());
            }
            Ok(_) => "was replaced, or a volume was mounted over it,",
            Err(error) => match error.kind() {
                ErrorKind::NotFound | ErrorKind::NotADirectory => "was renamed or removed",
                // A relative path can be usable below an ancestor that this user cannot search.
                ErrorKind::PermissionDenied => return Ok(()),
                _ => return Err(error),
            },
        };
        Err(io::Error::other(format!(
            "the directory {cause} while it was in use; nothing was written to what is at this \
             path now, so put the intended directory there and start again"
        )))
    }

    /// Makes the creation, renaming and removal of the directory's entries durable.
    pub fn sync_entries(&self) -> io::Result<()> {
        self.file.sync_all()
    }
}

impl Drop for LockedDirectory {
    fn drop(&mut self) {
        // Closing does not release the lock while a forked child has a copy of the descriptor.
        let _ = self.file.unlock();
    }
}

/// Replaces a leading [`LockedDirectory::path`] with the name that users know. Call it while that
/// directory is still locked. Any other path is returned unchanged.
pub fn resolve_display_path(path: &Path) -> PathBuf {
    let resolve_path = || {
        let mut components = path.strip_prefix(DESCRIPTOR_DIRECTORY).ok()?.components();
        let link = Path::new(DESCRIPTOR_DIRECTORY).join(components.next()?);
        Some(fs::read_link(link).ok()?.components().chain(components).collect())
    };
    resolve_path().unwrap_or_else(|| path.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lock_new_directory() -> (tempfile::TempDir, PathBuf, LockedDirectory) {
        let root = tempfile::tempdir().unwrap();
        let location = root.path().canonicalize().unwrap().join("data");
        fs::create_dir(&location).unwrap();
        let directory = LockedDirectory::try_lock(&location).unwrap();
        (root, location, directory)
    }

    #[test]
    fn second_lock_is_refused_until_the_first_ends() {
        let (_root, location, directory) = lock_new_directory();
        assert_eq!(LockedDirectory::try_lock(&location).unwrap_err().kind(), ErrorKind::WouldBlock);
        drop(directory);
        LockedDirectory::try_lock(&location).unwrap();
    }

    #[test]
    fn writes_follow_the_locked_directory_and_its_replacement_is_reported() {
        let (root, location, directory) = lock_new_directory();
        directory.verify_location().unwrap();
        fs::rename(&location, root.path().join("moved")).unwrap();
        assert!(directory.verify_location().unwrap_err().to_string().contains("renamed"));
        fs::create_dir(&location).unwrap();
        assert!(directory.verify_location().unwrap_err().to_string().contains("replaced"));

        fs::write(directory.path().join("file"), "contents").unwrap();
        assert!(root.path().join("moved/file").exists());
        assert_eq!(fs::read_dir(&location).unwrap().count(), 0);
    }

    #[test]
    fn display_path_has_no_descriptor() {
        let (_root, location, directory) = lock_new_directory();
        assert_eq!(resolve_display_path(directory.path()).as_os_str(), location);
        assert_eq!(resolve_display_path(&directory.path().join("a/b")), location.join("a/b"));
        assert_eq!(resolve_display_path(Path::new("data/a")), Path::new("data/a"));
    }
}
