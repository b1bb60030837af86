//! The steps of `migrate` and `recover`, on files.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use proofledger_directory::{create_directory, replace_file};
use proofledger_ledger::Shortfall;
use proofledger_storage::{HistoryError, Replacement, StoppedDirectory, StorageError};
use proofledger_types::{
    Certificate, CheckpointIndex, CommitIndex, Digest, Handover, RestartKind, Roster, ValidatorId,
    files,
};
use proofledger_validator::ArchiveCommand;
use serde::{Deserialize, Serialize};

use crate::history::{import_history, list_gaps, write_history};
use crate::record_stream::{BUNDLE, EXPORT, RecordReader, RecordWriter};
use crate::{
    Base, BaseSummary, Bundle, BundleBuilder, ChainKnowledge, Confirmation, Export, HeldEvidence,
    Manifest, Network, ReplayedLog, RestartError, RestartRequest, SyncedPosition, VotedPeriod,
    read_voted_period,
};

/// How far a data directory reaches.
#[derive(Clone, Debug)]
pub struct ExportSummary {
    pub validator: ValidatorId,
    pub protocol_version: u32,
    /// The highest one that the directory knows.
    pub generation: u32,
    pub certified_index: CheckpointIndex,
    pub commit_index: CommitIndex,
    /// Why parts of the directory were left out.
    pub damage: Vec<String>,
}

/// Opens the directory at `path`, and replays it. Returns `None` if it is missing or empty.
fn replay_directory(
    network: &Network,
    path: &Path,
    list_certificates: impl FnOnce(&StoppedDirectory) -> Result<Vec<Certificate>>,
) -> Result<Option<ReplayedLog>> {
    let replay = || {
        if !path.try_exists()? {
            return Ok(None);
        }
        let directory = StoppedDirectory::open(path, &network.chain)?;
        if directory.get_owner().is_none() {
            return Ok(None);
        }
        let contents = directory.read_contents(&network.chain)?;
        anyhow::Ok(Some(ReplayedLog::new(network, contents, &list_certificates(&directory)?)?))
    };
    replay().with_context(|| format!("cannot read the data directory {}", path.display()))
}

/// Writes `voted_period` and the export of `data_directory` to `output_file`, unless both are absent.
/// Returns `None` if the directory is missing or empty. Nothing in the directory changes.
pub fn export_directory(
    network: &Network,
    data_directory: &Path,
    voted_period: Option<VotedPeriod>,
    output_file: &Path,
) -> Result<Option<ExportSummary>> {
    ensure!(
        !output_file.exists() || RecordReader::open(output_file, EXPORT).is_ok(),
        "{} exists and is not an export, so it is not replaced",
        output_file.display()
    );
    let log = replay_directory(network, data_directory, |_| Ok(Vec::new()))?;
    if log.is_some() || voted_period.is_some() {
        let mut writer = RecordWriter::create(output_file, EXPORT)?;
        writer.append_record(&(voted_period, log.as_ref().map(|log| &log.export)))?;
        writer.finish()?;
    }
    let Some(log) = log else { return Ok(None) };
    let Export { validator, certified, commit_index, .. } = log.export;
    Ok(Some(ExportSummary {
        validator,
        protocol_version: log.replayer.epoch().config().version,
        generation: log.generation,
        certified_index: certified.map(|certified| certified.checkpoint.index).unwrap_or_default(),
        commit_index,
        damage: log.damage,
    }))
}

/// The files from which a bundle is prepared.
pub struct BundleSources<'a> {
    pub data_directory: &'a Path,
    pub export_files: &'a [PathBuf],
    /// Its certificates can authenticate commits of `data_directory` that no export decides.
    pub held: &'a HeldEvidence,
    /// The validators whose key records are on this machine.
    pub validators: &'a [ValidatorFiles],
}

pub struct PreparedBundle {
    pub base: BaseSummary,
    pub manifest_digest: Digest,
    pub shortfalls: Vec<Shortfall>,
    /// Each exporting validator with the last commit that it claims to hold.
    pub claimed_commits: Vec<(ValidatorId, CommitIndex)>,
    /// Those validators have more than 2/3 of stake.
    pub has_quorum: bool,
    /// The committee that must certify the manifest.
    pub roster: Roster,
    /// Why parts of the directory were left out.
    pub damage: Vec<String>,
    /// The checkpoints whose records the bundle of a recovery lacks.
    pub lost_ranges: Vec<RangeInclusive<CheckpointIndex>>,
}

/// Derives a restart, and writes its inputs to `output_file`. No data directory changes.
pub fn prepare_bundle(
    network: &Network,
    sources: &BundleSources,
    mut request: RestartRequest,
    output_file: &Path,
) -> Result<PreparedBundle> {
    ensure!(
        !output_file.exists(),
        "{} exists, and some validators may have applied it; choose another --output",
        output_file.display()
    );
    let mut writer = RecordWriter::create(output_file, BUNDLE)?;
    let scratch_directory = tempfile::tempdir_in(output_file.with_file_name("."))?;
    let (mut history, mut kept_paths) = (None, Vec::new());
    let log = replay_directory(network, sources.data_directory, |directory| {
        kept_paths = directory.list_abandoned_paths()?;
        let mut certificates = sources.held.certificates.clone();
        if request.kind == RestartKind::Recovery {
            let copy = history.insert(directory.open_history_copy(scratch_directory.path())?);
            certificates.extend(copy.list_last_certificates()?);
        }
        Ok(certificates)
    })?;
    let log = log.with_context(|| format!("{} holds no data", sources.data_directory.display()))?;
    if !kept_paths.is_empty() && log.export.commit_index == CommitIndex::default() {
        bail!(
            "{} holds no commit, because its node has moved the data of an abandoned history. If no \
             validator has a later one, prepare with --from and the newest of {}",
            sources.data_directory.display(),
            Vec::from_iter(kept_paths.iter().map(|path| path.to_string_lossy())).join(", ")
        );
    }
    let damage = log.damage.clone();
    let mut builder = BundleBuilder::new(network.clone(), log)?;
    for path in sources.export_files {
        let (statement, export): (Option<VotedPeriod>, Option<Export>) =
            RecordReader::open(path, EXPORT)?.read_record()?;
        request.periods.statements.extend(statement);
        let Some(export) = export else { continue };
        builder.add_export(export).with_context(|| format!("cannot use {}", path.display()))?;
    }
    let handovers = [&network.chain.genesis().handovers[..], builder.handovers()];
    let known =
        ChainKnowledge::collect(&network.chain, sources.validators, &handovers, sources.held)?;
    builder.set_knowledge(known);
    let claimed_commits = Vec::from_iter(builder.claimed_commits().clone());
    let (bundle, base) = builder.finish(request)?;
    let epoch = base.epoch();
    let exporters =
        claimed_commits.iter().filter_map(|&(id, _)| epoch.find_member(|member| member.id == id));
    let stake = exporters.map(|index| epoch.committee().get_stake(index)).sum();
    let (has_quorum, summary) = (epoch.committee().is_quorum(stake), base.summarize());
    let roster = epoch.roster().clone();
    let manifest = base.close_epoch();
    let manifest_digest = manifest.compute_digest();

    writer.append_record(&(&bundle, manifest_digest))?;
    let mut lost_ranges = Vec::new();
    // The replay yields the records after the snapshot.
    if let Some(history) = history {
        let snapshot = bundle.snapshot.map(|(certified, _)| certified.checkpoint);
        let last_index = snapshot.as_ref().map(|checkpoint| checkpoint.index).unwrap_or_default();
        write_history(&mut writer, &history, last_index)?;
        snapshot.into_iter().for_each(|checkpoint| history.set_snapshot_checkpoint(checkpoint));
        lost_ranges = list_gaps(&history)?;
    }
    writer.finish()?;
    let shortfalls = manifest.shortfalls;
    Ok(PreparedBundle {
        base: summary,
        manifest_digest,
        shortfalls,
        claimed_commits,
        has_quorum,
        roster,
        damage,
        lost_ranges,
    })
}

/// The validator that applies a bundle.
pub struct ValidatorFiles {
    pub id: ValidatorId,
    pub data_directory: PathBuf,
    /// The [`AppliedManifest`]. It is beside the key, where it outlives the data directory.
    pub record_file: PathBuf,
}

/// The last manifest that a validator's key may have voted for.
#[derive(Serialize, Deserialize)]
struct AppliedManifest {
    generation: u32,
    manifest_digest: Digest,
}

impl ValidatorFiles {
    fn read_record(&self) -> Result<Option<AppliedManifest>> {
        Ok(self.record_file.exists().then(|| files::read_json(&self.record_file)).transpose()?)
    }

    /// Returns the path of the [`VotedPeriod`] record, which is beside the key too.
    pub fn get_period_file(&self) -> PathBuf {
        self.record_file.with_extension("period")
    }

    /// Returns the path of the [`SyncedPosition`] record, which is beside the key too.
    pub fn get_position_file(&self) -> PathBuf {
        self.record_file.with_extension("position")
    }

    /// Returns whether the validator has synced more than a directory that ends at `position`.
    pub fn is_stale_position(&self, position: SyncedPosition) -> bool {
        SyncedPosition::read_record(&self.get_position_file(), self.id) > Some(position)
    }

    pub fn read_voted_period(&self) -> Option<VotedPeriod> {
        read_voted_period(&self.get_period_file())
    }

    /// Returns the generation of the last manifest that the record beside the key names, or 0.
    pub fn read_generation(&self) -> Result<u32> {
        Ok(self.read_record()?.map_or(0, |record| record.generation))
    }
}

/// How [`OpenBundle::apply`] has left the data directory.
#[derive(Debug, PartialEq, Eq)]
pub enum Installation {
    /// It had the manifest already.
    Unchanged,
    /// `lost_ranges` are the checkpoints whose records its history lacks.
    Replaced { is_disk_lost: bool, lost_ranges: Vec<RangeInclusive<CheckpointIndex>> },
}

pub struct AppliedBundle {
    pub installation: Installation,
    /// Why the record beside the key could not be written.
    pub record_error: Option<std::io::Error>,
}

/// A bundle whose base has been derived, and the locked directory of one validator.
pub struct OpenBundle<'a> {
    validator: &'a ValidatorFiles,
    network: &'a Network,
    reader: RecordReader,
    directory: StoppedDirectory,
    log: ReplayedLog,
    base: Base,
    /// Those of the bundle, which can continue beyond the base.
    handovers: Vec<Handover>,
    stated_digest: Digest,
}

/// Returns the unverified handovers of the bundle at `path`.
pub fn read_bundle_handovers(path: &Path) -> Result<Vec<Handover>> {
    let (bundle, _): (Bundle, Digest) = RecordReader::open(path, BUNDLE)?.read_record()?;
    Ok(bundle.handovers)
}

impl<'a> OpenBundle<'a> {
    /// Reads the bundle at `path`, which must be of `kind`, and repeats its derivation.
    pub fn new(
        network: &'a Network,
        validator: &'a ValidatorFiles,
        kind: RestartKind,
        path: &Path,
    ) -> Result<Self> {
        let mut reader = RecordReader::open(path, BUNDLE)?;
        let (bundle, stated_digest): (Bundle, Digest) = reader.read_record()?;
        let actual = bundle.restart.kind;
        ensure!(actual == kind, "{} is the bundle of a {actual}, not of a {kind}", path.display());
        let describe_failure =
            || format!("cannot read the data directory {}", validator.data_directory.display());
        let open_directory = || {
            create_directory(&validator.data_directory)?;
            let directory = StoppedDirectory::open(&validator.data_directory, &network.chain)?;
            let id = validator.id;
            let owner =
                directory.get_owner().filter(|&owner| owner != ValidatorId::NONE).unwrap_or(id);
            ensure!(owner == id, "it belongs to validator {owner}, but this is validator {id}");
            Ok(directory)
        };
        let directory = open_directory().with_context(describe_failure)?;
        let base = Base::new(network, &bundle)
            .with_context(|| format!("cannot use {}", path.display()))?;
        // The bundle and the log each take the memory of a snapshot interval.
        let handovers = bundle.handovers.clone();
        drop(bundle);
        let replay_log = || {
            let contents = directory.read_contents(&network.chain)?;
            let position = contents.log_position;
            let mut log = ReplayedLog::new(network, contents, &[])?;
            log.is_intact &= position.is_none_or(|position| {
                let position = SyncedPosition { generation: log.generation, log: position };
                !validator.is_stale_position(position)
            });
            anyhow::Ok(log)
        };
        let log = replay_log().with_context(describe_failure)?;
        Ok(Self { validator, network, reader, directory, log, base, handovers, stated_digest })
    }

    pub fn summarize_base(&self) -> BaseSummary {
        self.base.summarize()
    }

    pub fn manifest_digest(&self) -> Digest {
        self.stated_digest
    }

    fn is_installed(&self) -> bool {
        let certified = self.log.export.handovers.iter().map(|entry| &entry.certified.checkpoint);
        let mut checkpoints = certified.chain(self.directory.applied_checkpoint());
        checkpoints.any(|checkpoint| checkpoint.compute_digest() == self.stated_digest)
    }

    /// Fails if the validator must not vote for the manifest. Returns whether it has applied the
    /// manifest to an earlier directory, and may have signed after it.
    pub fn check_validator(&self, confirmation: &Confirmation) -> Result<bool> {
        if self.is_installed() {
            return Ok(false);
        }
        let actual = self.base.summarize().restart.incarnation.generation;
        if let Some(record) = self.validator.read_record()? {
            if record.manifest_digest == self.stated_digest && self.log.generation < actual {
                return Ok(true);
            }
            let known = record.generation.max(self.log.generation);
            ensure!(actual > known, RestartError::UsedGeneration { actual, known });
        }
        // A validator that is late can have a genesis file with this very manifest.
        let listed = &self.network.chain.genesis().handovers;
        let is_other = |handover: &&Handover| {
            handover.certified.checkpoint.compute_digest() != self.stated_digest
        };
        let listed = &listed[..listed.iter().take_while(is_other).count()];
        let handovers = [listed, &self.log.export.handovers, &self.handovers];
        let (chain, validators) = (&self.network.chain, std::slice::from_ref(self.validator));
        let known = ChainKnowledge::collect(chain, validators, &handovers, &confirmation.held)?;
        let confirmation = Confirmation { known, ..confirmation.clone() };
        self.base.check_log(&self.log, &confirmation)?;
        self.base.check_voted_period(self.validator.id, self.validator.read_voted_period())?;
        Ok(false)
    }

    /// Replaces the data of the directory, unless the validator must refuse. After an interruption
    /// the directory has either its old data or all of the new.
    pub fn apply(self, confirmation: &Confirmation) -> Result<AppliedBundle> {
        let is_disk_lost = self.check_validator(confirmation)?;
        let (validator, manifest_digest) = (self.validator, self.stated_digest);
        let generation = self.base.summarize().restart.incarnation.generation;
        let installation = match self.is_installed() {
            true => Installation::Unchanged,
            false => self.replace_data(confirmation, is_disk_lost)?,
        };
        // The record follows the data. Before it, a crash would leave a disk that seems lost.
        let mut record_error = None;
        if validator.read_generation()? < generation {
            let record = serde_json::to_vec(&AppliedManifest { generation, manifest_digest })?;
            record_error = replace_file(&validator.record_file, &record).err();
        }
        Ok(AppliedBundle { installation, record_error })
    }

    fn replace_data(self, confirmation: &Confirmation, is_disk_lost: bool) -> Result<Installation> {
        let Self {
            validator,
            network,
            mut reader,
            directory,
            log,
            base,
            stated_digest: stated,
            ..
        } = self;
        let (last_index, kind) = (base.get_checkpoint_index(), base.summarize().restart.kind);
        let mut manifest = base.close_epoch();
        let derived = manifest.compute_digest();
        ensure!(derived == stated, RestartError::WrongResult { stated, derived });

        let replacement = directory.stage_replacement(&network.chain, validator.id, last_index)?;
        let storage = replacement.storage();
        // A crash loses the end of the history, and the bundle's replay can start after that.
        let mut commands = log.replayer.archive_commands;
        commands.retain(|command| match command {
            ArchiveCommand::AddRecord(record) => record.checkpoint.index <= last_index,
            ArchiveCommand::AddCertificate { certificate, .. } => certificate.index <= last_index,
            ArchiveCommand::AddChallengeCustomers { first, .. } => {
                *first < manifest.pending.record.checkpoint.closed_challenge_start
            }
            ArchiveCommand::AddExtent(extent) => {
                extent.challenge.0 < manifest.pending.record.checkpoint.challenge_count
            }
            _ => false,
        });
        commands.append(&mut manifest.archive_commands);
        commands.push(ArchiveCommand::AddRecord(manifest.pending.record.clone().into()));
        let complete_history = || {
            storage.archive(commands)?;
            storage.history().set_snapshot_checkpoint(manifest.pending.record.checkpoint.clone());
            if kind == RestartKind::Recovery {
                import_history(&mut reader, storage, &manifest.chain)?;
            }
            list_gaps(storage.history())
        };
        let lost_ranges = complete_history().map_err(|error| match error.downcast_ref() {
            Some(StorageError::History { cause: HistoryError::Fork(_), .. }) => {
                RestartError::ConflictingHistory.into()
            }
            _ => error,
        })?;
        if !is_disk_lost {
            check_history(&replacement, &manifest, kind, confirmation)?;
        }
        let handovers = manifest.chain.iter_handovers().cloned();
        replacement.install(handovers, &manifest.pending, is_disk_lost)?;
        Ok(Installation::Replaced { is_disk_lost, lost_ranges })
    }
}

/// Checks the certificates that [`Base::check_log`] cannot: those in the own history, and those of
/// `confirmation` that precede the bundle's snapshot.
fn check_history(
    replacement: &Replacement,
    manifest: &Manifest,
    kind: RestartKind,
    confirmation: &Confirmation,
) -> Result<()> {
    let base = manifest.pending.record.checkpoint.index - 1;
    let index = replacement.last_certificate_index();
    if index > base {
        ensure!(kind == RestartKind::Recovery, RestartError::OmittedCheckpoint { index, base });
        confirmation.check_abandonment(index, base)?;
    }
    for certificate in &confirmation.held.certificates {
        let stored = replacement.storage().history().read_checkpoint(certificate.index)?;
        if stored.is_none_or(|(checkpoint, _)| checkpoint.compute_digest() != certificate.digest) {
            confirmation.check_abandonment(certificate.index, base)?;
        }
    }
    Ok(())
}
