//! Makes a file durable at a start, whatever the page cache holds.
//!
//! Linux marks the pages of a failed sync as clean and keeps them, so a later sync succeeds without
//! writing them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{Advice, fadvise};

/// Syncs the file at `path`, and makes later reads show what is on the disk.
pub fn sync_and_evict(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    // The caller reports the error of the sync.
    file.sync_data().inspect_err(|_| drop(rewrite_file(path)))?;
    Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
}

/// Marks every page as dirty again, so that the next sync writes it or fails too.
fn rewrite_file(path: &Path) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let (mut buffer, mut offset) = (vec![0; 1 << 20], 0);
    while let byte_count @ 1.. = file.read_at(&mut buffer, offset)? {
        file.write_all_at(&buffer[..byte_count], offset)?;
        offset += byte_count as u64;
    }
    Ok(())
}

#[test]
fn rewrite_modifies_the_file_and_keeps_its_contents() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let contents = Vec::from_iter((0..3 << 19).map(|index| (index % 251) as u8));
    std::fs::write(&file, &contents).unwrap();
    file.as_file().set_modified(std::time::UNIX_EPOCH).unwrap();
    rewrite_file(file.path()).unwrap();
    assert!(file.as_file().metadata().unwrap().modified().unwrap() > std::time::UNIX_EPOCH);
    assert!(std::fs::read(&file).unwrap() == contents);
}
