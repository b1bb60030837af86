//! `proofledger provider index`.

mod links;

use std::collections::{HashMap, HashSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use proofledger_client::Client;
use proofledger_provider::{
    DirectoryEntry, FileSource, IndexReport, compute_tuple_contents, index_directories,
    link_slot_trees,
};
use proofledger_types::api::NodeStatus;
use proofledger_types::compact::{CommitmentKind, TUPLE_FILE_BYTES};
use proofledger_types::files::FileError;
use proofledger_types::{Digest, ProofScheme, ProviderId, SlotContent, SlotId, SlotRecord};
use serde_json::json;

use crate::commitment::CommitmentKindArgument;
use crate::genesis::{COMPACT_COLUMN, KEYED_COLUMN, ProofSchemeArgument, TUPLE_COLUMN};
use crate::market::{AssignedContents, find_first_compact_slot};
use crate::network::NetworkOptions;
use crate::output::{Stdout, format_count, format_path_field};
use crate::rows::{COPY_NUMBER_COLUMN, REPLACEMENT_COLUMN};

type ByPath<T> = HashMap<Arc<Path>, T>;

/// Hash files and print CSV rows for `genesis --slots` or `market assign --from-csv`
///
/// Directories are searched recursively, and names that start with a dot are skipped. On a running
/// network, a file that already has a slot is not listed. The slot column is empty, so that the
/// marketplace chooses the identifiers, unless every file is named by its slot's identifier.
#[derive(Args)]
#[command(after_help = "Example:
  proofledger provider index /srv/slots --provider 2 --state-directory provider-state > new-slots.csv")]
pub struct IndexArguments {
    /// The directories with the files
    #[arg(required = true, value_name = "DIRECTORY")]
    directories: Vec<PathBuf>,
    /// The provider that stores the files
    #[arg(long)]
    provider: ProviderId,
    /// The scheme of new slots, on which their commitments depend. A file whose slot has another
    /// scheme is listed [default: the network's; if that is unknown, all schemes]
    #[arg(long)]
    proof_scheme: Option<ProofSchemeArgument>,
    /// The kind of `compact` commitment. A tuple commitment counts only if the file's owner has computed
    /// the same one
    #[arg(long, default_value = "keyed")]
    commitment_kind: CommitmentKindArgument,
    /// Store each file's location and tree here, so that neither `provider run` nor a later
    /// `provider index` reads it again. Damaged trees are rebuilt
    #[arg(long, value_name = "DIRECTORY")]
    state_directory: Option<PathBuf>,
    /// List every file, also those that have a slot
    #[arg(long)]
    all: bool,
    /// Number the listed files from this identifier, in order of name
    #[arg(long, value_name = "SLOT")]
    first_slot: Option<SlotId>,
    /// Link the listed files into this directory, each under its identifier
    #[arg(long, value_name = "DIRECTORY", requires = "first_slot")]
    link_directory: Option<PathBuf>,
    /// Give up on a file when a read has not returned for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    read_timeout_seconds: u64,
    #[command(flatten)]
    network: NetworkOptions,
}

impl IndexArguments {
    pub async fn run(self) -> Result<()> {
        let (scheme, commitments) = self.fetch_schemes().await?;
        let build_source = || FileSource {
            directories: &self.directories,
            state_directory: self.state_directory.as_deref(),
            timeout: Duration::from_secs(self.read_timeout_seconds),
            build_launcher_command: super::build_launcher_command,
        };
        let IndexReport { mut files, unkeyed_commitments, mut failures, repaired_count } =
            index_directories(
                build_source(),
                scheme.unwrap_or(ProofScheme::Merkle),
                commitments.into_iter(),
            )
            .await?;
        // `genesis` takes the column of the founder's scheme and release.
        let mut compact_commitments = None;
        if scheme.is_none() {
            let report =
                index_directories(build_source(), ProofScheme::Compact, std::iter::empty()).await?;
            let commitments = compact_commitments
                .insert(pair_commitments(&report.files, &report.unkeyed_commitments));
            files.retain(|(file, _)| commitments.contains_key(&*file.path));
            if failures.is_empty() {
                failures = report.failures;
            }
        }
        if repaired_count > 0 {
            print_diagnostic!(
                "Rebuilt the absent or damaged trees of {}.",
                format_count(repaired_count, "file", "files")
            );
        }
        super::print_failures(&failures);
        let file_count = files.len();
        ensure!(file_count > 0, "found no files to index in {:?}", self.directories);
        let mut slot_counts = HashMap::new();
        let status =
            self.remove_assigned_files(&mut files, &unkeyed_commitments, &mut slot_counts).await;
        let slot_count = status.as_ref().map(|status| status.ledger.slot_count);
        if let (Some(indexed), None) = (scheme, self.proof_scheme)
            && let Some(current) = status.and_then(|status| status.protocol?.proof_scheme)
        {
            ensure!(
                indexed == current,
                "the files were indexed for {}, but new slots are {}; run the command again",
                json!(indexed),
                json!(current)
            );
        }
        // Without an answer, the protocol version and the kind of each existing slot are unknown, so
        // `genesis` or `market assign` chooses. Both options together replace unkeyed slots.
        let replaces_slots =
            self.all && self.proof_scheme.is_some() && self.network.create_client().is_ok();
        if scheme == Some(ProofScheme::Compact) && slot_count.is_none() && !replaces_slots {
            compact_commitments = Some(pair_commitments(&files, &unkeyed_commitments));
        }
        let listed_count = files.len();
        let mut tuple_commitments = HashMap::new();
        if CommitmentKind::from(self.commitment_kind) == CommitmentKind::Tuple {
            let find_keyed =
                |(file, content): &(DirectoryEntry, SlotContent)| match &compact_commitments {
                    Some(by_path) => {
                        Some(SlotContent { commitment: by_path[&*file.path][1], ..*content })
                    }
                    None => {
                        unkeyed_commitments.contains_key(&content.commitment).then_some(*content)
                    }
                };
            let failure_count = failures.len();
            tuple_commitments =
                index_tuples(build_source(), &mut files, find_keyed, &mut failures).await?;
            super::print_failures(&failures[failure_count..]);
        }
        // `market assign` must also count the slots that have a further copy's earlier kinds.
        let is_copy = |(file, content): &(DirectoryEntry, SlotContent)| {
            slot_counts.contains_key(content) && tuple_commitments.contains_key(&*file.path)
        };
        if files.iter().any(is_copy) && compact_commitments.is_none() {
            compact_commitments = Some(pair_commitments(&files, &unkeyed_commitments));
        }
        let slots = self.choose_slots(&mut files, slot_count, replaces_slots)?;
        if let Some(directory) = &self.link_directory {
            let targets = files.iter().map(|(file, _)| &**file.path);
            links::update_links(directory, &slots.iter().copied().zip(targets).collect())
                .with_context(|| format!("cannot create links in {}", directory.display()))?;
        }
        let numbered = slots.iter().copied().zip(files.iter().map(|(_, it)| it.commitment));
        if let Err(error) = link_slot_trees(build_source(), numbered.collect()).await {
            print_diagnostic!("warning: cannot link trees: {error:#}");
        }
        let commitments = (compact_commitments.as_ref(), &tuple_commitments);
        self.print_rows(&files, &slots, commitments, slot_counts)?;
        if scheme.is_none() {
            print_diagnostic!(
                "The network's scheme is unknown, so each file was indexed for all of them. \
                 --proof-scheme saves time and disk space."
            );
        }
        if listed_count < file_count {
            print_diagnostic!(
                "{} of {file_count} files have a slot already.",
                file_count - listed_count
            );
        }
        ensure!(
            failures.is_empty(),
            "{} not indexed",
            format_count(failures.len(), "path is", "paths are")
        );
        Ok(())
    }

    /// Returns the scheme of new slots, and the commitments of the provider's slots, which may have
    /// other schemes. `remove_assigned_files` reports a network that does not answer.
    async fn fetch_schemes(&self) -> Result<(Option<ProofScheme>, HashSet<Digest>)> {
        let get_scheme = |client: &Client| client.chain().latest_epoch().parameters().proof_scheme;
        let (mut scheme, mut commitments) =
            (self.network.create_client().as_ref().map(get_scheme).ok(), HashSet::new());
        // Only `compact` is certain to be the scheme still, because its adoption is irreversible.
        let is_final = scheme == Some(ProofScheme::Compact);
        if self.proof_scheme.is_none()
            && !(self.all && is_final)
            && let Ok(connection) = self.network.connect().await
            && let Ok(status) = connection.fetch_status().await
        {
            let current_scheme = status.protocol.and_then(|status| status.proof_scheme).or(scheme);
            if self.all {
                // After an adoption, `market assign` needs both commitments to recognize a file's slot.
                return Ok((scheme.filter(|_| scheme == current_scheme), commitments));
            }
            let list_commitments = async |client| {
                let end = find_first_compact_slot(&client, status.ledger.slot_count).await?;
                let (providers, is_earlier) = ([self.provider].into(), |slot, _: &_| slot < end);
                let assigned =
                    AssignedContents::fetch_slots(&client, &providers, is_earlier).await?;
                Ok(HashSet::from_iter(
                    assigned.iter_records().map(|record| record.content.commitment),
                ))
            };
            let result = connection.fetch_confirmed(list_commitments).await;
            // A new client knows only the genesis epoch, and certificates lag behind a new one.
            let genesis_scheme = scheme;
            scheme = current_scheme;
            commitments = match result {
                // Then no slot has another scheme.
                Err(_) if scheme == genesis_scheme => HashSet::new(),
                result => result.with_context(|| {
                    format!("cannot list the slots of provider {}", self.provider)
                })?,
            };
        } else if !is_final {
            scheme = None;
        }
        Ok((self.proof_scheme.map(Into::into).or(scheme), commitments))
    }

    /// Returns the network's status, unless there is no answer. `slot_counts` gets the number of slots
    /// for each content that has any.
    async fn remove_assigned_files(
        &self,
        files: &mut Vec<(DirectoryEntry, SlotContent)>,
        unkeyed_commitments: &HashMap<Digest, Digest>,
        slot_counts: &mut HashMap<SlotContent, usize>,
    ) -> Option<NodeStatus> {
        let find_unkeyed = |content: SlotContent| {
            Some(SlotContent {
                commitment: *unkeyed_commitments.get(&content.commitment)?,
                ..content
            })
        };
        let fetch = async {
            let connection = self.network.connect().await?;
            let status = connection.fetch_status().await?;
            let count_slots = async |client| {
                let providers = [self.provider].into();
                let assigned =
                    AssignedContents::fetch_slots(&client, &providers, |_, _| true).await?;
                let mut counts_by_salt = HashMap::<_, usize>::new();
                for record in assigned.iter_records() {
                    *counts_by_salt.entry(get_salt_and_size(record.content)).or_default() +=
                        assigned.iter_slots(record).count();
                }
                let counts = files.iter().map(|&(_, content)| {
                    // All kinds of commitment have one salt, so a file with a slot needs no tuple tree.
                    if TUPLE_FILE_BYTES.contains(&content.size_bytes)
                        && find_unkeyed(content).is_some()
                    {
                        return (
                            content,
                            counts_by_salt.get(&get_salt_and_size(content)).map_or(0, |it| *it),
                        );
                    }
                    let contents = [content].into_iter().chain(find_unkeyed(content));
                    let records =
                        contents.map(|content| SlotRecord { provider: self.provider, content });
                    (content, records.flat_map(|record| assigned.iter_slots(&record)).count())
                });
                Ok(HashMap::from_iter(counts.filter(|&(_, count)| count > 0)))
            };
            *slot_counts = connection.fetch_confirmed(count_slots).await?;
            let mut unmatched_counts = slot_counts.clone();
            files.retain(|(_, content)| {
                let count = unmatched_counts.get_mut(content).filter(|count| **count > 0);
                count.map(|count| *count -= 1).is_none()
            });
            Ok(status)
        };
        let warn = |error: &anyhow::Error| {
            // Before a network is founded, there is no genesis file.
            let is_before_founding =
                error.downcast_ref().is_some_and(|FileError { path, cause }| {
                    path == "genesis.json" && cause.kind() == ErrorKind::NotFound
                });
            if !is_before_founding {
                print_diagnostic!(
                    "warning: listing every file, also those that have a slot: {error:#}"
                );
            }
        };
        if self.all { None } else { fetch.await.inspect_err(warn).ok() }
    }

    /// Returns the identifiers of `files`, which it may reorder, or none.
    fn choose_slots(
        &self,
        files: &mut [(DirectoryEntry, SlotContent)],
        slot_count: Option<u32>,
        replaces_slots: bool,
    ) -> Result<Vec<SlotId>> {
        if let Some(SlotId(first)) = self.first_slot {
            let end = first.checked_add(files.len() as u32).context("--first-slot is too large")?;
            return Ok((first..end).map(SlotId).collect());
        }
        let mut slots: Vec<_> = files.iter().filter_map(|(file, _)| file.slot).collect();
        slots.sort_unstable();
        slots.dedup();
        let are_next = |count| slots.iter().zip(count..).all(|(slot, next)| slot.0 == next);
        if replaces_slots || slots.len() < files.len() || !slot_count.is_none_or(are_next) {
            return Ok(Vec::new());
        }
        files.sort_unstable_by_key(|(file, _)| file.slot);
        Ok(slots)
    }

    fn print_rows(
        &self,
        files: &[(DirectoryEntry, SlotContent)],
        slots: &[SlotId],
        (compact_commitments, tuple_commitments): (Option<&ByPath<[Digest; 2]>>, &ByPath<Digest>),
        mut slot_counts: HashMap<SlotContent, usize>,
    ) -> Result<()> {
        // Without its number, `market assign` would take a further copy for the one that has a slot.
        let has_copies = files.iter().any(|(_, content)| slot_counts.contains_key(content));
        let mut writer = csv::Writer::from_writer(Stdout);
        let columns = ["slot", "provider", "commitment", "size_bytes", "file"].into_iter();
        let compact_columns = compact_commitments.map(|_| [COMPACT_COLUMN, KEYED_COLUMN]);
        let replaces_slots =
            compact_commitments.is_some() && self.all && self.proof_scheme.is_some();
        let columns = columns.chain(compact_columns.into_iter().flatten());
        let columns = columns.chain(replaces_slots.then_some(REPLACEMENT_COLUMN));
        let columns = columns.chain(has_copies.then_some(COPY_NUMBER_COLUMN));
        let has_tuple_column = compact_commitments.is_some() && !tuple_commitments.is_empty();
        writer.write_record(columns.chain(has_tuple_column.then_some(TUPLE_COLUMN)))?;
        for (index, (file, content @ SlotContent { commitment, size_bytes })) in
            files.iter().enumerate()
        {
            let copy_number =
                slot_counts.entry(*content).and_modify(|count| *count += 1).or_insert(1);
            let name = format_path_field(&file.name);
            let compact = compact_commitments.map_or(&[][..], |by_path| &by_path[&*file.path]);
            let tuple = tuple_commitments.get(&*file.path);
            // The column has a digest instead if the scheme is unknown.
            let is_keyed = compact.last().is_none_or(|keyed| keyed == commitment);
            writer.serialize((
                slots.get(index),
                self.provider,
                tuple.filter(|_| is_keyed).unwrap_or(commitment),
                size_bytes,
                name,
                compact,
                replaces_slots.then_some(1).as_slice(),
                has_copies.then_some(*copy_number).as_slice(),
                has_tuple_column.then_some(tuple).as_slice(),
            ))?;
        }
        Ok(writer.flush()?)
    }
}

fn get_salt_and_size(content: SlotContent) -> ([u8; 16], u64) {
    (content.commitment.0.as_chunks().0[0], content.size_bytes)
}

/// Returns the tuple commitment of each of `files` that has a size with one, and for which `find_keyed`
/// returns a keyed content. It moves those that fail to `failures`.
async fn index_tuples(
    source: FileSource<'_>,
    files: &mut Vec<(DirectoryEntry, SlotContent)>,
    find_keyed: impl Fn(&(DirectoryEntry, SlotContent)) -> Option<SlotContent>,
    failures: &mut Vec<(DirectoryEntry, anyhow::Error)>,
) -> Result<ByPath<Digest>> {
    let eligible =
        files.iter().filter(|(_, content)| TUPLE_FILE_BYTES.contains(&content.size_bytes));
    let eligible = Vec::from_iter(eligible.filter_map(|item| Some((&item.0, find_keyed(item)?))));
    let results = compute_tuple_contents(source, &eligible).await?;
    let (mut commitments, mut failed_paths) = (ByPath::new(), HashSet::new());
    for ((file, _), result) in eligible.into_iter().zip(results) {
        match result {
            Ok(content) => drop(commitments.insert(file.path.0.clone(), content.commitment)),
            Err(error) => {
                failed_paths.insert(file.path.0.clone());
                failures.push((file.clone(), error));
            }
        }
    }
    files.retain(|(file, _)| !failed_paths.contains(&*file.path));
    Ok(commitments)
}

/// Returns the unkeyed and the keyed commitment of each of `files`, which are `compact`.
fn pair_commitments(
    files: &[(DirectoryEntry, SlotContent)],
    unkeyed_commitments: &HashMap<Digest, Digest>,
) -> ByPath<[Digest; 2]> {
    let build_entry = |(file, SlotContent { commitment, .. }): &(DirectoryEntry, SlotContent)| {
        let unkeyed = unkeyed_commitments.get(commitment).unwrap_or(commitment);
        (file.path.0.clone(), [*unkeyed, *commitment])
    };
    files.iter().map(build_entry).collect()
}
