//! The mount table, which unlike `stat` cannot hang.

use std::collections::HashMap;
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Component, Path, PathBuf};

/// The identifier of the topmost mount at each mount point.
#[derive(Debug, Default, PartialEq)]
pub struct MountTable(pub HashMap<PathBuf, i32>);

impl MountTable {
    pub fn read_table() -> Option<Self> {
        Some(Self::parse_table(&std::fs::read("/proc/self/mountinfo").ok()?))
    }

    /// The `procfs` crate decodes no escape, and refuses a table that is not UTF-8.
    fn parse_table(mountinfo: &[u8]) -> Self {
        let parse_line = |line: &[u8]| {
            let mut fields = line.split(|&byte| byte == b' ');
            let mount_id = str::from_utf8(fields.next()?).ok()?.parse().ok()?;
            Some((decode_mount_point(fields.nth(3)?), mount_id))
        };
        Self(mountinfo.split(|&byte| byte == b'\n').filter_map(parse_line).collect())
    }

    /// Returns the mounts at `path` and its ancestors, innermost first. It follows no link.
    pub fn list_mounts(&self, path: &Path) -> Vec<i32> {
        let mut resolved = PathBuf::with_capacity(path.as_os_str().len());
        for component in path.components() {
            match component {
                Component::ParentDir => drop(resolved.pop()),
                _ => resolved.push(component),
            }
        }
        // Hashing every ancestor would take time that is quadratic in the depth.
        let max_length = self.0.keys().map(|point| point.as_os_str().len()).max().unwrap_or(0);
        let ancestors = resolved.ancestors().filter(|it| it.as_os_str().len() <= max_length);
        ancestors.filter_map(|ancestor| self.0.get(ancestor).copied()).collect()
    }

    pub fn find_mount(&self, path: &Path) -> i32 {
        self.list_mounts(path).first().copied().unwrap_or(0)
    }
}

/// The kernel writes a space, a tab, a newline and a backslash as a backslash and three octal digits.
fn decode_mount_point(mut field: &[u8]) -> PathBuf {
    let mut bytes = Vec::with_capacity(field.len());
    loop {
        let byte;
        (byte, field) = match field {
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', rest @ ..] => {
                ((high - b'0') << 6 | (middle - b'0') << 3 | (low - b'0'), rest)
            }
            [byte, rest @ ..] => (*byte, rest),
            [] => return OsString::from_vec(bytes).into(),
        };
        bytes.push(byte);
    }
}

#[test]
fn mount_points_with_escapes_or_invalid_utf8_are_told_apart() {
    let table = MountTable::parse_table(
        b"1 0 8:1 / / rw - ext4 /dev/sda1 rw\n\
          2 1 0:2 / /srv/Disk\\0401 rw shared:1 - fuse my\\040disk rw\n\
          3 1 0:3 /a\\040b /srv/Disk\\0402 rw - tmpfs  rw\n\
          4 1 0:4 / /srv/donn\xe9es rw - tmpfs \xff rw\n\
          5 1 0:5 / /srv/a\\011b\\012c\\134040\r rw - tmpfs tmpfs rw\n",
    );
    let paths: [&[u8]; 5] = [
        b"/srv/Disk/0",
        b"/srv/Disk 1/0",
        b"/srv/Disk 2/0",
        b"/srv/donn\xe9es/0",
        b"/srv/a\tb\nc\\040\r/0",
    ];
    let mount_ids = paths.map(|path| table.find_mount(OsString::from_vec(path.into()).as_ref()));
    assert_eq!(mount_ids, [1, 2, 3, 4, 5]);
}
