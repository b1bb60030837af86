//! Keeps a second daemon out of a state directory, without depending on its disk.

use std::fs::{self, File};
use std::io::ErrorKind::*;
use std::path::Path;

use anyhow::{Result, anyhow, bail};

use crate::directory::STATE_LOCK_NAME;
use crate::metrics::Metrics;

/// Blocks, and fails if the configuration is wrong. Returns `None` if the disk is full or faulty.
pub fn lock_state_directory(directory: &Path, metrics: &Metrics) -> Result<Option<File>> {
    let path = directory.join(STATE_LOCK_NAME);
    let file = fs::create_dir_all(directory).and_then(|()| File::create(path));
    let message = format!("cannot use the state directory {}", directory.display());
    match file.and_then(|file| Ok(file.try_lock().map(|()| file)?)).map_err(|it| (it.kind(), it)) {
        Ok(file) => return Ok(Some(file)),
        Err((WouldBlock, _)) => bail!("{message}: another `provider run` is using it"),
        Err((PermissionDenied | NotADirectory | AlreadyExists | NotFound, cause)) => {
            bail!("{message}: {cause}")
        }
        Err((_, cause)) => metrics.report_state_result(Err(anyhow!("{message}: {cause}"))),
    }
    Ok(None)
}
