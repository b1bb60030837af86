//! Gives a completely written file its final name.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use rustix::fs::{
    Advice, CWD, RenameFlags, XattrFlags, fadvise, fremovexattr, fsetxattr, getxattr, renameat_with,
};
use rustix::io::Errno;

use crate::sync_parent_directory;

const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;

/// Syncs `file` and renames it from `partial_path` to `path`. With `may_replace`, it takes over the
/// owner and mode of a file at `path`. Without it, such a file gives [`ErrorKind::AlreadyExists`].
pub fn persist_file(
    file: &File,
    partial_path: &Path,
    path: &Path,
    may_replace: bool,
) -> io::Result<()> {
    if may_replace {
        copy_owner_and_mode(path, file)?;
    }
    file.sync_all()?;
    let flags = if may_replace { RenameFlags::empty() } else { RenameFlags::NOREPLACE };
    match renameat_with(CWD, partial_path, CWD, path, flags) {
        // NFS and many FUSE file systems lack the flag. Linux has reported an existing `path` before.
        Err(Errno::INVAL) => fs::rename(partial_path, path)?,
        result => result?,
    }
    sync_parent_directory(path)
}

/// Gives `file` the owner, group, ACL and mode of the regular file at `path`, if there is one. Only root can
/// keep another owner. If the group cannot be kept, the new one gets the permissions of other users.
fn copy_owner_and_mode(path: &Path, file: &File) -> io::Result<()> {
    let expected = match fs::metadata(path) {
        Ok(metadata) if metadata.is_file() => metadata,
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
        _ => return Ok(()),
    };
    let (actual, mut mode) = (file.metadata()?, expected.mode() & 0o777);
    if actual.gid() != expected.gid() && fchown(file, None, Some(expected.gid())).is_err() {
        mode = mode & 0o707 | (mode & 0o7) << 3;
    }
    // With an ACL, the group's bits of the mode are its mask.
    let mut acl = vec![0; MAX_ATTRIBUTE_BYTES];
    match getxattr(path, ACL_ATTRIBUTE, &mut acl[..]) {
        Ok(length) => fsetxattr(file, ACL_ATTRIBUTE, &acl[..length], XattrFlags::empty())?,
        // The new file can have inherited one from its directory.
        Err(_) => _ = fremovexattr(file, ACL_ATTRIBUTE),
    }
    if file.metadata()?.mode() & 0o777 != mode {
        file.set_permissions(Permissions::from_mode(mode))?;
    }
    if actual.uid() != expected.uid() {
        let _ = fchown(file, Some(expected.uid()), None);
    }
    Ok(())
}

/// Syncs `file`, and makes later reads return what its disk has.
///
/// After a failed writeback, Linux reports the error once and keeps the unwritten pages in its cache. So
/// a successful sync alone does not show that the disk has what a read returns.
pub fn sync_and_drop_cache(file: &File) -> io::Result<()> {
    let result = file.sync_all();
    fadvise(file, 0, None, Advice::DontNeed)?;
    match result {
        // A read-only file system, such as squashfs, has no sync operation.
        Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replace_file;

    #[test]
    fn replacement_keeps_the_owner_and_the_mode() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("genesis.json");
        fs::write(&path, "old").unwrap();
        // Without root, the file stays the user's own.
        let _ = std::os::unix::fs::chown(&path, Some(1234), Some(5678));
        for mode in [0o600, 0o640, 0o666] {
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            let get_access = || fs::metadata(&path).map(|it| (it.uid(), it.gid(), it.mode()));
            let expected = get_access().unwrap();
            replace_file(&path, b"new").unwrap();
            assert_eq!(get_access().unwrap(), expected);
        }
    }

    #[test]
    fn replacement_keeps_the_acl() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("file");
        fs::write(&path, "old").unwrap();
        // Version 2, then the owner, user 1234, the group, the mask and the others.
        let mut expected = 2_u32.to_le_bytes().to_vec();
        for (tag, permissions, id) in
            [(1_u16, 6_u16, !0), (2, 4, 1234_u32), (4, 0, !0), (16, 4, !0), (32, 0, !0)]
        {
            expected.extend(
                [&tag.to_le_bytes()[..], &permissions.to_le_bytes(), &id.to_le_bytes()].concat(),
            );
        }
        rustix::fs::setxattr(&path, ACL_ATTRIBUTE, &expected, XattrFlags::empty()).unwrap();
        replace_file(&path, b"new").unwrap();
        let mut actual = [0; 64];
        let length = getxattr(&path, ACL_ATTRIBUTE, &mut actual[..]).unwrap();
        assert_eq!(actual[..length], expected);
    }

    #[test]
    fn existing_file_is_kept_unless_it_may_be_replaced() {
        let root = tempfile::tempdir().unwrap();
        let [partial_path, path] = ["partial", "file"].map(|name| root.path().join(name));
        let file = File::create(&partial_path).unwrap();
        fs::write(&path, "old").unwrap();
        let error = persist_file(&file, &partial_path, &path, false).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::AlreadyExists);
        assert_eq!(fs::read(&path).unwrap(), b"old");
    }
}
