//! `proofledger provider drain`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;

use super::scrub::ScrubArguments;
use crate::output::format_count;

/// Check that a directory can be deleted, because every needed file has an intact copy elsewhere
///
/// Reads the copies in the slot directories in full, and adds them to the daemon's catalog, so that
/// it finds them at once under any name. It also stores the summaries of tuple slots beside the
/// copies, so run it as the daemon's user. Prints each slot that still needs the directory, and then
/// exits with code 1. It neither copies nor deletes a file, and may run beside the daemon.
#[derive(Args)]
#[command(after_help = "Example:
  proofledger provider drain /srv/old-disk --provider 2 --slot-directory /srv/new-disk \\
      --state-directory provider-state && rm -r /srv/old-disk/*")]
#[command(mut_arg("state_directory", |it| it.required(true).help("As for `provider run`")))]
pub struct DrainArguments {
    /// The directory to delete or to unmount. Links into it and hard links of its files are no copies
    directory: PathBuf,
    #[command(flatten)]
    scrub: ScrubArguments,
}

impl DrainArguments {
    pub async fn run(self) -> Result<()> {
        let fault_count = self.scrub.check_slots(Some(&self.directory)).await?;
        ensure!(
            fault_count == 0,
            "keep {}: {} no intact file outside it, or no protected summary; \
             copy the files into a writable slot directory, and run this again",
            self.directory.display(),
            format_count(fault_count, "slot has", "slots have")
        );
        Ok(())
    }
}
