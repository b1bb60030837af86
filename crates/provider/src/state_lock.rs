//! Keeps a second daemon out of a state directory, without depending on its disk.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Error, Result};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::START_TIMEOUT;
use crate::metrics::Metrics;

/// The returned future holds the lock. If the disk hangs, the attempt continues in it, and it
/// completes if that attempt fails.
pub async fn lock_state_directory(
    directory: &Path,
    metrics: &Metrics,
) -> Result<impl Future<Output = Error> + use<>> {
    let (directory, metrics) = (directory.to_owned(), metrics.clone());
    let mut attempt = spawn_blocking(move || try_lock_directory(&directory, &metrics));
    let early_lock = match timeout(START_TIMEOUT, &mut attempt).await {
        Ok(result) => Some(result??),
        Err(_) => None,
    };
    Ok(async move {
        let result = match early_lock {
            Some(lock) => Ok(lock),
            None => attempt.await.unwrap_or_else(|error| Err(error.into())),
        };
        match result {
            Ok(_lock) => std::future::pending().await,
            Err(error) => error,
        }
    })
}

/// Fails if the configuration is wrong. Returns `None` if the disk is full or faulty.
fn try_lock_directory(directory: &Path, metrics: &Metrics) -> Result<Option<File>> {
    let lock_file = || -> io::Result<File> {
        fs::create_dir_all(directory)?;
        let file = File::create(directory.join("lock"))?;
        file.try_lock()?;
        Ok(file)
    };
    let cause = match lock_file() {
        Ok(file) => return Ok(Some(file)),
        Err(cause) => cause,
    };
    let message = format!("cannot use the state directory {}", directory.display());
    match cause.kind() {
        ErrorKind::WouldBlock => {
            Err(Error::msg("another `provider run` is using it").context(message))
        }
        ErrorKind::PermissionDenied
        | ErrorKind::NotADirectory
        | ErrorKind::AlreadyExists
        | ErrorKind::NotFound => Err(Error::new(cause).context(message)),
        _ => {
            metrics.report_state_result(Err(Error::new(cause).context(message)));
            Ok(None)
        }
    }
}
