//! Locked directories and durable files.
//!
//! A path can name another directory at any time, after a mount, a rename or a replacement. A
//! process that locks a directory and then writes by path would overwrite files that it has neither
//! locked nor read. [`LockedDirectory`] therefore reaches every file through the locked descriptor.

mod durable;
mod locked;
mod output;

pub use durable::{create_directory, replace_file, sync_parent_directory};
pub use locked::{LockedDirectory, resolve_display_path};
pub use output::{persist_file, sync_and_drop_cache};
