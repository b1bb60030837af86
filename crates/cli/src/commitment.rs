//! `proofledger commitment`.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use proofledger_types::{ProofScheme, SlotContent};
use rayon::prelude::*;

use crate::genesis::ProofSchemeArgument;
use crate::output::{Stdout, format_path_field};

/// Rows are printed after each batch of this many files per thread.
const FILES_PER_THREAD: usize = 16;

/// Compute the commitment and size of files, as their owner
///
/// A proof shows only that the provider holds what the commitment stands for. So compute it yourself
/// before you hand a file over, and compare it with what `proofledger slot` shows. The output is CSV.
///
/// `unkeyed_commitment` is that of a `compact` slot from before protocol version 4. A provider can
/// pass its proofs with only the masked file, which `proofledger unmask` turns back into yours with
/// `mask_key`. Keep that key private.
#[derive(Args)]
#[command(after_help = "Example:\n  proofledger commitment archive-*.tar > commitments.csv")]
pub struct CommitmentArguments {
    /// The files; `compact` reads each one twice
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The scheme of the slot. `proofledger status` shows that of new slots
    #[arg(long, default_value = "compact")]
    proof_scheme: ProofSchemeArgument,
}

impl CommitmentArguments {
    pub fn run(self) -> Result<()> {
        let scheme = ProofScheme::from(self.proof_scheme);
        let mut writer = csv::Writer::from_writer(Stdout);
        writer.write_record([
            "commitment",
            "size_bytes",
            "file",
            "mask_key",
            crate::rows::UNKEYED_COLUMN,
        ])?;
        let compute_content = |path: &PathBuf| {
            File::open(path)
                .and_then(|file| scheme.compute_content_and_header(file))
                .with_context(|| format!("cannot read {}", path.display()))
        };
        for paths in self.files.chunks(FILES_PER_THREAD * rayon::current_num_threads()) {
            let contents: Vec<_> = paths.par_iter().with_max_len(1).map(compute_content).collect();
            for (path, content) in paths.iter().zip(contents) {
                let (SlotContent { commitment, size_bytes }, header) = content?;
                let mask_key = header.map(|header| header.keys().mask_key());
                let unkeyed = header.map(|header| header.get_content().commitment);
                writer.serialize((
                    commitment,
                    size_bytes,
                    format_path_field(path),
                    mask_key,
                    unkeyed,
                ))?;
            }
            writer.flush()?;
        }
        Ok(())
    }
}
