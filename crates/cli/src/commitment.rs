//! `proofledger commitment`.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use proofledger_provider::read_cache_budget_bytes;
use proofledger_types::compact::{CommitmentKind, TUPLE_FILE_BYTES};
use proofledger_types::{ProofScheme, SlotContent};
use rayon::prelude::*;

use crate::genesis::{KEYED_COLUMN, ProofSchemeArgument, TUPLE_COLUMN};
use crate::output::Stdout;
use crate::retrieve::format_file_field;
use crate::rows::UNKEYED_COLUMN;

#[derive(Clone, Copy, ValueEnum)]
pub enum CommitmentKindArgument {
    /// It takes 2 passes over the file
    Keyed,
    /// For a file of 1 MiB to 8 GiB, proofs of a sixth of the size. It takes 23 passes, also at the
    /// provider, so choose it only if the marketplace asks for it. Other files get the keyed kind
    Tuple,
}

impl From<CommitmentKindArgument> for CommitmentKind {
    fn from(argument: CommitmentKindArgument) -> Self {
        match argument {
            CommitmentKindArgument::Tuple => Self::Tuple,
            CommitmentKindArgument::Keyed => Self::Keyed,
        }
    }
}

/// Rows are printed after each batch of this many files per thread.
const FILES_PER_THREAD: usize = 16;

/// Compute the commitment and size of files, as their owner
///
/// A proof shows only that the provider holds what the commitment stands for. So compute it yourself
/// before you hand a file over, and compare it with what `proofledger slot` shows. The output is CSV.
///
/// `commitment` is that of a new slot. If it is a tuple commitment, an earlier slot can have
/// `keyed_commitment` instead. One from before protocol version 4 has `unkeyed_commitment`.
/// A provider can pass the proofs of
/// an unkeyed one with only the masked file, which `proofledger unmask` turns back into yours with
/// `mask_key`. Keep that key private.
#[derive(Args)]
#[command(after_help = "Example:\n  proofledger commitment archive-*.tar > commitments.csv")]
pub struct CommitmentArguments {
    /// The files
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The scheme of the slot. `proofledger status` shows that of new slots
    #[arg(long, default_value = "compact")]
    proof_scheme: ProofSchemeArgument,
    /// The kind of `compact` commitment
    #[arg(long, default_value = "keyed")]
    commitment_kind: CommitmentKindArgument,
}

impl CommitmentArguments {
    pub fn run(self) -> Result<()> {
        let (scheme, kind) = (ProofScheme::from(self.proof_scheme), self.commitment_kind.into());
        let has_tuples = (scheme, kind) == (ProofScheme::Compact, CommitmentKind::Tuple);
        let mut writer = csv::Writer::from_writer(Stdout);
        let columns = ["commitment", "size_bytes", "file", "mask_key", UNKEYED_COLUMN];
        let tuple_columns = has_tuples.then_some([KEYED_COLUMN, TUPLE_COLUMN]);
        writer.write_record(columns.iter().chain(tuple_columns.iter().flatten()))?;
        let compute_content = |path: &PathBuf| {
            File::open(path)
                .and_then(|file| scheme.compute_content_and_header(kind, file))
                .with_context(|| format!("cannot read {}", path.display()))
        };
        let budget_bytes = if has_tuples { read_cache_budget_bytes() } else { u64::MAX };
        let mut remaining = &self.files[..];
        while !remaining.is_empty() {
            let paths;
            (paths, remaining) = remaining.split_at(count_batch_files(remaining, budget_bytes));
            let contents: Vec<_> = paths.par_iter().with_max_len(1).map(compute_content).collect();
            for (path, content) in paths.iter().zip(contents) {
                let (SlotContent { commitment, size_bytes }, header) = content?;
                let mask_key = header.map(|header| header.keys().mask_key());
                let unkeyed = header.map(|header| header.get_content().commitment);
                let keyed = header.map(|header| header.compute_keyed_content().commitment);
                let tuple = header.and_then(|it| Some(it.compute_tuple_content()?.commitment));
                writer.serialize((
                    commitment,
                    size_bytes,
                    format_file_field(path),
                    mask_key,
                    unkeyed,
                    has_tuples.then_some([keyed, tuple]).as_slice(),
                ))?;
            }
            writer.flush()?;
        }
        Ok(())
    }
}

/// Returns the size of the file at `path` if it has a tuple commitment, and otherwise 0.
fn read_tuple_bytes(path: &Path) -> u64 {
    let size_bytes = path.metadata().map(|metadata| metadata.len()).ok();
    size_bytes.filter(|size_bytes| TUPLE_FILE_BYTES.contains(size_bytes)).unwrap_or(0)
}

/// Returns how many of `paths` to read at once, at least one. The files with a tuple commitment among them
/// have at most `budget_bytes`, because they are read many times and must not evict each other.
fn count_batch_files(paths: &[PathBuf], budget_bytes: u64) -> usize {
    let mut total_bytes = 0;
    let is_within_budget = |path: &&PathBuf| {
        total_bytes += read_tuple_bytes(path);
        total_bytes <= budget_bytes
    };
    let candidates = paths.iter().take(FILES_PER_THREAD * rayon::current_num_threads());
    candidates.take_while(is_within_budget).count().max(1)
}
