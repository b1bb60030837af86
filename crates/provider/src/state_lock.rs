//! Keeps a second daemon out of a state directory, without depending on its disk.

use std::fs::{self, File};
use std::io::{self, ErrorKind::*};
use std::path::Path;

use anyhow::{Error, Result};

use crate::directory::STATE_LOCK_NAME;
use crate::metrics::Metrics;

/// Blocks, and fails if the configuration is wrong. Returns `None` if the disk is full or faulty.
pub fn lock_state_directory(directory: &Path, metrics: &Metrics) -> Result<Option<File>> {
    let lock_file = || -> io::Result<File> {
        fs::create_dir_all(directory)?;
        let file = File::create(directory.join(STATE_LOCK_NAME))?;
        file.try_lock()?;
        Ok(file)
    };
    let message = format!("cannot use the state directory {}", directory.display());
    lock_file().map(Some).or_else(|cause| match cause.kind() {
        WouldBlock => Err(Error::msg("another `provider run` is using it").context(message)),
        PermissionDenied | NotADirectory | AlreadyExists | NotFound => {
            Err(Error::new(cause).context(message))
        }
        _ => {
            metrics.report_state_result(Err(Error::new(cause).context(message)));
            Ok(None)
        }
    })
}
