//! What `migrate` and `recover` read from a data directory, and the directory that they leave.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;

use proofledger_consensus::Commit;
use proofledger_migrate::Manifest;
use proofledger_storage::DirectoryContents;
use proofledger_types::{
    Certificate, Chain, CheckpointIndex, CheckpointRecord, Handover, Incarnation, Round,
    ValidatorId,
};
use proofledger_validator::{ArchiveCommand, LoggedFragment, Snapshot, Store, StoreResult};

use super::Disk;

pub type CheckpointRanges = Vec<RangeInclusive<CheckpointIndex>>;

impl Disk {
    /// Returns the disk of a validator that has moved an abandoned history aside.
    pub fn from_handovers(handovers: Vec<Handover>) -> Self {
        Self { handovers: handovers.into_iter().map(Arc::new).collect(), ..Self::default() }
    }

    /// Returns the incarnation of the applied manifest, or of a later handover.
    pub fn get_incarnation(&self, chain: &Chain) -> Incarnation {
        let applied =
            self.pending_restart.as_ref().map(|it| it.record.checkpoint.get_incarnation());
        let known = self.handovers.last().and_then(|handover| handover.next_epoch.incarnation);
        applied.max(known).unwrap_or(Incarnation::from_chain_id(chain.id()))
    }

    pub fn iter_commits(&self) -> impl Iterator<Item = &Arc<Commit>> {
        self.commits.values()
    }

    pub fn iter_records(&self) -> impl Iterator<Item = &Arc<CheckpointRecord>> {
        self.records.values()
    }

    /// Returns the handover that certifies the applied manifest.
    fn find_manifest(&self) -> Option<&Handover> {
        let closing = &self.pending_restart.as_ref()?.record.checkpoint;
        self.handovers.iter().map(Arc::as_ref).find(|it| it.certified.checkpoint == *closing)
    }

    /// Returns the files with the validator's last state, which precede a manifest without a certificate.
    pub fn get_state(&self) -> &Self {
        self.kept
            .as_deref()
            .filter(|_| self.find_manifest().is_none())
            .map_or(self, Self::get_state)
    }

    /// Returns the incarnation of the data that `export` reads.
    pub fn get_state_incarnation(&self, chain: &Chain) -> Incarnation {
        self.get_state().get_incarnation(chain)
    }

    /// Returns whether the last state is neither lost nor stale, and belongs to `incarnation`.
    pub fn is_intact_in(&self, chain: &Chain, incarnation: Incarnation) -> bool {
        self.get_state().signing_floor.is_some() && self.get_state_incarnation(chain) == incarnation
    }

    pub fn list_certificates(&self) -> Vec<Certificate> {
        self.get_state().certificates.values().cloned().collect()
    }

    pub fn read_contents(
        &self,
        chain: &Chain,
        validator: ValidatorId,
    ) -> StoreResult<DirectoryContents> {
        let state = self.get_state();
        let snapshot = state.snapshot.as_deref().cloned().or_else(|| {
            let certified = state.find_manifest()?.certified.clone();
            Some(Snapshot {
                certified,
                bytes: state.pending_restart.as_ref()?.snapshot_bytes.clone(),
            })
        });
        let checkpoint = snapshot.as_ref().map(|snapshot| &snapshot.certified.checkpoint);
        let (index, round) =
            checkpoint.map(|it| (it.commit_index, it.commit_round)).unwrap_or_default();
        let config = chain.genesis_epoch().config();
        let min_round = round.saturating_sub(2 * config.parameters.gc_depth + 100);
        let commits = Vec::from_iter(state.commits.range(index + 1..).map(|(_, it)| it.clone()));
        let mut fragments = BTreeMap::new();
        let mut add_fragment = |logged: LoggedFragment| {
            let is_promised = logged.is_promised;
            fragments.entry(logged.fragment.digest()).or_insert(logged).is_promised |= is_promised;
        };
        for commit in &commits {
            for fragment in state.read_payload(commit.index, |_| true)?.unwrap_or_default() {
                add_fragment(LoggedFragment { fragment, is_promised: false });
            }
        }
        state.scan_stream_fragments(min_round, add_fragment)?;
        Ok(DirectoryContents {
            validator,
            is_intact: state.signing_floor.is_some(),
            applied_generation: (self.pending_restart.as_ref())
                .map_or(0, |it| it.record.checkpoint.get_incarnation().generation),
            handovers: state.read_handovers()?,
            snapshot,
            commits,
            blocks: state.read_blocks(min_round)?,
            fragments: fragments.into_values().collect(),
            ..DirectoryContents::default()
        })
    }

    /// Returns the directory after `apply`. It has the own history up to the base, that of the
    /// `imported` disk, and the `records` that the replays yield.
    pub fn apply_manifest(
        &self,
        manifest: &Manifest,
        imported: Option<&Self>,
        records: impl Iterator<Item = Arc<CheckpointRecord>>,
    ) -> Self {
        let mut disk = Self {
            pending_restart: Some(Arc::new(manifest.pending.clone())),
            kept: Some(Rc::new(self.clone())),
            signing_floor: Some(Round(0)),
            ..Self::from_handovers(manifest.chain.iter_handovers().cloned().collect())
        };
        let closing_index = manifest.pending.record.checkpoint.index;
        for source in [self].into_iter().chain(imported).map(Self::get_state) {
            disk.records.extend(source.records.range(..closing_index).map(clone_entry));
            disk.certificates.extend(source.certificates.range(..closing_index).map(clone_entry));
        }
        disk.records.extend(records.map(|record| (record.checkpoint.index, record)));
        for command in &manifest.archive_commands {
            if let ArchiveCommand::AddCertificate { certificate, .. } = command {
                disk.certificates.entry(certificate.index).or_insert(certificate.clone());
            }
        }
        disk
    }

    /// Returns this result of `apply` as it is when the validator has applied the same bundle before.
    pub fn clone_as_lost(&self) -> Self {
        Self { signing_floor: None, kept: Some(Rc::default()), ..self.clone() }
    }

    /// Returns the checkpoints whose records the history lacks, or that no certificate below a gap covers.
    pub fn list_missing_ranges(&self) -> CheckpointRanges {
        let gaps = self.read_history_gaps().expect("the disk is in memory");
        let ranges = gaps.into_iter().map(|gap| {
            let is_uncovered = |index: &CheckpointIndex| {
                self.records.contains_key(index) && !self.certificates.contains_key(index)
            };
            let earlier = (1..gap.first_index.0).rev().map(CheckpointIndex);
            earlier.take_while(is_uncovered).last().unwrap_or(gap.first_index)..=gap.last_index
        });
        ranges.collect()
    }

    /// Returns whether the history lacks a record up to `last_index` that is not in `lost_ranges`.
    pub fn lacks_record(
        &self,
        last_index: CheckpointIndex,
        lost_ranges: &CheckpointRanges,
    ) -> bool {
        CheckpointIndex::iter(CheckpointIndex(1)..=last_index).any(|index| {
            !self.records.contains_key(&index) && !lost_ranges.iter().any(|it| it.contains(&index))
        })
    }

    /// Returns whether the history lacks a record before the snapshot that is not in `lost_ranges`.
    pub fn needs_backfill(&self, lost_ranges: &CheckpointRanges) -> bool {
        self.get_base_checkpoint().is_some_and(|base| self.lacks_record(base.index, lost_ranges))
    }
}

fn clone_entry<Key: Copy, Value: Clone>((key, value): (&Key, &Value)) -> (Key, Value) {
    (*key, value.clone())
}
