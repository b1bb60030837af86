//! The mount table, which unlike `stat` cannot hang.

use std::collections::HashMap;
use std::path::{Component, Path, PathBuf};

/// The identifier of the topmost mount at each mount point.
#[derive(Default, PartialEq)]
pub struct MountTable(pub HashMap<PathBuf, i32>);

impl MountTable {
    pub fn read_table() -> Option<Self> {
        let mounts = procfs::process::Process::myself().and_then(|it| it.mountinfo()).ok()?;
        Some(Self(mounts.into_iter().map(|mount| (mount.mount_point, mount.mnt_id)).collect()))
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
