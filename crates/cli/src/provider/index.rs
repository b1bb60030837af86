//! `proofledger provider index`.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use proofledger_provider::{TreeCache, get_slot_path};
use proofledger_types::{ProviderId, SlotContent, SlotId, SlotRecord};
use rayon::prelude::*;

use crate::output::Stdout;
use crate::rows::CsvRecord;

/// Hash a directory of files and print CSV rows for `genesis --slots` or `market assign --from-csv`
///
/// Either the files are named by slot identifier already, or --first-slot numbers them in order of
/// name and --link-directory receives a symbolic link to each, for `provider run` to serve. Names
/// that start with a dot are skipped.
#[derive(Args)]
#[command(after_help = "Examples:
  proofledger provider index /srv/slots --provider 2 > slots.csv
  proofledger provider index /data/new --provider 2 --first-slot 5000 \\
      --link-directory /srv/slots --state-directory provider-state > new-slots.csv")]
pub struct IndexArguments {
    /// The directory with the files
    directory: PathBuf,
    /// The provider that stores the files
    #[arg(long)]
    provider: ProviderId,
    /// The identifier of the first file; on a running network, the slot count from `status`
    #[arg(long, value_name = "SLOT", requires = "link_directory")]
    first_slot: Option<SlotId>,
    /// The slot directory in which to create the links
    #[arg(long, value_name = "DIRECTORY", requires = "first_slot")]
    link_directory: Option<PathBuf>,
    /// Also store the Merkle trees here, so that `provider run` need not read the files again
    #[arg(long, value_name = "DIRECTORY")]
    state_directory: Option<PathBuf>,
}

impl IndexArguments {
    pub fn run(self) -> Result<()> {
        let paths = list_files(&self.directory)
            .with_context(|| format!("cannot index {}", self.directory.display()))?;
        let numbered = paths.iter().zip(0..).map(|(path, index)| {
            let slot = self.choose_slot(path, index).with_context(|| format!("{path:?}"))?;
            Ok((slot, path))
        });
        let mut slots = numbered.collect::<Result<Vec<_>>>()?;
        slots.sort_unstable();
        let trees = self.state_directory.as_deref().map(TreeCache::open).transpose()?;
        let contents = slots.par_iter().map(|&(slot, path)| {
            self.index_file(slot, path, trees.as_ref()).with_context(|| format!("{path:?}"))
        });
        let contents: Vec<_> = contents.collect::<Result<_>>()?;

        let mut output = BufWriter::new(Stdout);
        writeln!(output, "{}", SlotRecord::COLUMNS.join(","))?;
        for ((slot, _), SlotContent { commitment, size_bytes }) in slots.iter().zip(contents) {
            writeln!(output, "{slot},{},{commitment},{size_bytes}", self.provider)?;
        }
        Ok(output.flush()?)
    }

    fn choose_slot(&self, path: &Path, index: u32) -> Result<SlotId> {
        if let Some(first_slot) = self.first_slot {
            return first_slot
                .0
                .checked_add(index)
                .map(SlotId)
                .context("--first-slot is too large");
        }
        let slot = path.file_name().and_then(|name| name.to_str()?.parse().ok());
        slot.filter(|&slot| get_slot_path(&self.directory, slot) == path).context(
            "the name is not a slot identifier; number the files with --first-slot and --link-directory",
        )
    }

    fn index_file(
        &self,
        slot: SlotId,
        path: &Path,
        trees: Option<&TreeCache>,
    ) -> Result<SlotContent> {
        ensure!(fs::metadata(path)?.is_file(), "not a regular file");
        let file = File::open(path)?;
        if let Some(directory) = &self.link_directory {
            link_file(&fs::canonicalize(path)?, directory, slot)?;
        }
        if let Some(trees) = trees {
            return trees.build_tree(slot, file, None);
        }
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(file)?;
        Ok(SlotContent { commitment: hasher.finalize().into(), size_bytes: hasher.count() })
    }
}

fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let names = fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name()));
    let mut names = names.collect::<Result<Vec<_>>>()?;
    names.retain(|name| !name.as_encoded_bytes().starts_with(b"."));
    ensure!(!names.is_empty(), "the directory has no files");
    names.sort_unstable();
    Ok(names.iter().map(|name| directory.join(name)).collect())
}

/// Succeeds if the link exists already, so that an interrupted run can be repeated.
fn link_file(target: &Path, directory: &Path, slot: SlotId) -> Result<()> {
    let link = get_slot_path(directory, slot);
    if fs::read_link(&link).is_ok_and(|existing| existing == target) {
        return Ok(());
    }
    fs::create_dir_all(directory)
        .and_then(|()| std::os::unix::fs::symlink(target, &link))
        .with_context(|| format!("cannot create the link {}", link.display()))
}
