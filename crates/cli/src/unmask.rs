//! `proofledger unmask`.

use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use proofledger_types::Digest;
use proofledger_types::compact::{FileKeys, apply_mask};
use tempfile::NamedTempFile;

const BUFFER_BYTES: u64 = 1 << 20;

/// Restore a file from its masked leaves, as its owner
///
/// A provider that passes `compact` proofs holds the file or its masked leaves. This command turns
/// those leaves into the file, and checks the result against the key.
#[derive(Args)]
#[command(after_help = "Example:
  proofledger unmask survey.masked --mask-key 9f2c…41d7 --size-bytes 3000000 --output survey.tar.enc")]
pub struct UnmaskArguments {
    /// The masked leaves, concatenated in order
    #[arg(value_name = "FILE")]
    masked_file: PathBuf,
    /// As `proofledger commitment` printed it
    #[arg(long)]
    mask_key: Digest,
    /// The size of the original file
    #[arg(long)]
    size_bytes: u64,
    /// The file to create. It must not exist
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl UnmaskArguments {
    pub fn run(self) -> Result<()> {
        let Self { masked_file, mask_key, size_bytes, output } = &self;
        let read_error = || format!("cannot read {size_bytes} bytes of {}", masked_file.display());
        let write_error = || format!("cannot create {}", output.display());
        let mut masked = File::open(masked_file).with_context(read_error)?;
        let directory = output.parent().unwrap_or(Path::new(""));
        let mut restored = NamedTempFile::new_in(directory).with_context(write_error)?;
        for offset in (0..*size_bytes).step_by(BUFFER_BYTES as usize) {
            let mut bytes = vec![0; BUFFER_BYTES.min(size_bytes - offset) as usize];
            masked.read_exact(&mut bytes).with_context(read_error)?;
            apply_mask(*mask_key, offset, &mut bytes);
            restored.write_all(&bytes).with_context(write_error)?;
        }
        let (keys, _) = restored.reopen().and_then(FileKeys::derive).with_context(write_error)?;
        ensure!(
            keys.mask_key() == *mask_key,
            "{} does not hold the masked leaves of a file with this mask_key and size_bytes",
            masked_file.display()
        );
        proofledger_directory::persist_file(restored.as_file(), restored.path(), output, false)
            .with_context(write_error)
    }
}
