//! Execution of commits.

use std::iter::zip;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::{RwLock, RwLockWriteGuard};
use proofledger_types::api::{ChallengeInfo, PublishedExtent};
use proofledger_types::{
    Certificate, ChallengeId, Checkpoint, CheckpointIndex, CheckpointLogs, CheckpointRecord,
    CommitIndex, CustomerId, Digest, Epoch, EpochDescriptor, Fragment, Registry, Restart, Round,
    RunningDigests, Stake, ValidatorIndex,
};

use crate::checkpoint_log::CheckpointLog;
use crate::parallel::map_items;
use crate::payload::{Item, ParsedPayload, PayloadSource, parse_payloads};
use crate::prefetch::PREFETCH_GROUP_SIZE;
use crate::segments::SnapshotBytes;
use crate::signatures::{BlockSignatures, verify_blocks};
use crate::slot_states::StatesRoots;
use crate::snapshot::{decode_snapshot, encode_snapshot};
use crate::{Divergence, Ledger, SharedLedger, SnapshotError, StatusView};

/// Commits with fewer payload bytes are parsed on the calling thread.
const MIN_PARALLEL_BYTES: usize = 512 * 1024;
/// A thread parses about this many bytes at a time.
const PART_BYTES: usize = 128 * 1024;
/// Fewer new challenges are read on the calling thread.
const MIN_PARALLEL_CHALLENGES: usize = 2048;

/// One commit of the agreed order. Indexes are consecutive and leader rounds increase.
pub struct OrderedCommit<'a> {
    pub index: CommitIndex,
    pub digest: Digest,
    pub leader_round: Round,
    pub time_ms: u64,
    /// No validator that ranks before the leader in its round was skipped.
    pub is_first_rank: bool,
    /// The author and the payload of each block. The leader's is last.
    pub blocks: Vec<(ValidatorIndex, &'a [u8])>,
    /// The fragments that the commit orders. There are none before protocol version 3.
    pub fragments: &'a [Arc<Fragment>],
    /// For each of `fragments`, whether an honest validator has found its client signatures valid
    /// with [`crate::verify_fragment_signatures`]. A missing entry is false.
    pub verified_fragments: &'a [bool],
    /// The highest round that a quorum has cleared, or `Round::MAX` before protocol version 3.
    pub settled_round: Round,
    /// The stake that requests a pause. In protocol versions 3 and 4 it reports a long queue.
    pub saturated_stake: Stake,
    /// The part of `saturated_stake` that reports an outage, from protocol version 5 on.
    pub outage_stake: Stake,
    /// The part of `outage_stake` that witnesses the outage itself, from protocol version 6 on.
    pub witnessing_stake: Stake,
}

impl OrderedCommit<'_> {
    /// Iterates over the author of each block, then over that of each fragment.
    fn iter_authors(&self) -> impl Iterator<Item = ValidatorIndex> {
        let block_authors = self.blocks.iter().map(|&(author, _)| author);
        block_authors.chain(self.fragments.iter().map(|fragment| fragment.author))
    }
}

impl Default for OrderedCommit<'_> {
    fn default() -> Self {
        Self {
            index: CommitIndex(1),
            digest: Digest::default(),
            leader_round: Round(1),
            time_ms: 0,
            is_first_rank: true,
            blocks: Vec::new(),
            fragments: &[],
            verified_fragments: &[],
            settled_round: Round::MAX,
            saturated_stake: Stake(0),
            outage_stake: Stake(0),
            witnessing_stake: Stake(0),
        }
    }
}

/// The effects of one commit.
#[derive(Debug, Default)]
pub struct CommitOutput {
    /// The ascending indexes, in `OrderedCommit::blocks`, of the blocks that had no effect because
    /// of a malformed or oversized payload, or an invalid client signature, reveal or certificate.
    /// The indexes continue into `OrderedCommit::fragments`.
    pub ignored_blocks: Vec<u32>,
    /// The first challenge of each opening that the commit seeded, by `sequence`.
    pub new_challenges: Vec<ChallengeInfo>,
    /// The extents that the commit counted. No checkpoint covers their bytes.
    pub extents: Vec<PublishedExtent>,
    /// The valid certificates that each covered a new checkpoint, in ascending order.
    pub ordered_certificates: Vec<Certificate>,
    /// One record for each checkpoint round that the commit crossed.
    pub records: Vec<CheckpointRecord>,
    /// For each record that closes challenges with known customers, the first of those and their
    /// customers. No checkpoint covers them.
    pub challenge_customers: Vec<(ChallengeId, Vec<CustomerId>)>,
    /// The provider statuses at the last record.
    pub status_view: Option<Arc<StatusView>>,
    /// The provider statuses at the first record, whose certificate announces `new_challenges`.
    pub first_view: Option<Arc<StatusView>>,
    /// The provider statuses at the last record that opens a period or is the first, if any.
    pub opening_view: Option<(CheckpointIndex, Arc<StatusView>)>,
    /// The snapshot that the last record authenticates, if it has one.
    pub snapshot: Option<SnapshotBytes>,
    /// Present if the last record closes the epoch. That record always has a snapshot.
    pub next_epoch: Option<EpochDescriptor>,
}

/// The only writer of a [`Ledger`]. Signatures, evidence and trees are hashed outside the write
/// lock, because admission reads the ledger on the receipt path.
pub struct Executor {
    epoch: Arc<Epoch>,
    ledger: SharedLedger,
    log: CheckpointLog,
    status_view: Arc<StatusView>,
    states_roots: StatesRoots,
    /// Those of the next checkpoint. They follow from the last one, so snapshots omit them.
    running_digests: RunningDigests,
}

/// The blocks and then the fragments of one commit, with `None` for an ignored one.
type Payloads<'a> = Vec<Option<ParsedPayload<'a>>>;

impl Executor {
    /// Creates the state at genesis.
    pub fn new(epoch: Arc<Epoch>, registry: Arc<Registry>) -> Self {
        let mut ledger = Ledger::new(epoch.clone(), registry);
        let status_view = Arc::new(StatusView::new(&mut ledger));
        let log = CheckpointLog::new(&epoch);
        let (ledger, (states_roots, running_digests)) =
            (Arc::new(RwLock::new(ledger)), Default::default());
        Self { epoch, ledger, log, status_view, states_roots, running_digests }
    }

    pub fn ledger(&self) -> &SharedLedger {
        &self.ledger
    }

    /// Returns the successor of an epoch that has closed.
    pub fn get_next_epoch(&self) -> Option<EpochDescriptor> {
        self.ledger.read().get_next_epoch()
    }

    /// Migrates the state to `epoch`, whose descriptor must be [`Self::get_next_epoch`].
    pub fn start_epoch(&mut self, epoch: Arc<Epoch>) {
        self.ledger.write().start_epoch(epoch.clone());
        self.log.start_epoch(&epoch);
        self.epoch = epoch;
    }

    /// Applies the next commit. The epoch must not have closed.
    ///
    /// `known_ignored_blocks` is the authenticated `ignored_blocks` of an earlier execution of the
    /// same commit; with it, no client signature, reveal or certificate is verified.
    /// `encode_consensus_state` is called if the commit yields a snapshot.
    pub fn execute_commit(
        &mut self,
        commit: &OrderedCommit,
        known_ignored_blocks: Option<&[u32]>,
        encode_consensus_state: impl FnOnce() -> Vec<u8>,
    ) -> Result<CommitOutput, Divergence> {
        assert!(!self.ledger.read().is_closed(), "commit {} follows the close", commit.index);
        let is_replay = known_ignored_blocks.is_some();
        let mut payloads = self.parse_payloads(commit, is_replay);
        let invalid_blocks = known_ignored_blocks
            .map_or_else(|| self.find_invalid_signatures(commit, &payloads), <[u32]>::to_vec);
        for index in invalid_blocks {
            if let Some(payload) = payloads.get_mut(index as usize) {
                *payload = None;
            }
        }
        let reveal = self.ledger.read().find_reveal(commit);
        let blocks = &mut payloads[..commit.blocks.len()];
        if let (Some(reveal), Some(payload @ Some(_))) = (&reveal, blocks.last_mut())
            && !is_replay
            && !reveal.is_valid(&self.epoch)
        {
            *payload = None;
        }
        let ordered_certificates = self.order_certificates(commit, &mut payloads, is_replay)?;
        if let (Some(reveal), Some(Some(_))) = (&reveal, payloads[..commit.blocks.len()].last()) {
            self.ledger.write().state.seeds.add_reveal(reveal);
        }
        let ignored_blocks =
            (0..payloads.len() as u32).filter(|&index| payloads[index as usize].is_none());
        let mut output = CommitOutput {
            ignored_blocks: ignored_blocks.collect(),
            new_challenges: self.apply_payloads(commit, &payloads),
            extents: self.list_extents(&payloads),
            ordered_certificates,
            ..CommitOutput::default()
        };
        self.emit_checkpoints(&mut output, encode_consensus_state);
        output.next_epoch = self.get_next_epoch();
        Ok(output)
    }

    /// Closes the epoch after the last commit, without passing a deadline, and converts the state to
    /// the latest protocol version. Returns the closing record and its snapshot.
    pub fn close_for_restart(
        &mut self,
        restart: Restart,
        terms: crate::RestartTerms,
        consensus_state: &[u8],
    ) -> (CheckpointRecord, SnapshotBytes) {
        assert!(!self.ledger.read().is_closed(), "epoch {} has closed", self.epoch.index());
        let mut record = self.build_record(|ledger| ledger.close_for_restart(restart, terms));
        let bytes = encode_snapshot(&self.ledger.read(), &self.log, consensus_state);
        record.checkpoint.snapshot = Some(bytes.summarize(&record.checkpoint));
        self.append_checkpoint(&record.checkpoint);
        (record, bytes)
    }

    /// Replaces the state with the snapshot of `checkpoint`, which `epoch` has certified.
    /// Returns the consensus state and the provider statuses. An error leaves the state unchanged.
    pub fn install_snapshot(
        &mut self,
        epoch: Arc<Epoch>,
        checkpoint: &Checkpoint,
        bytes: &SnapshotBytes,
    ) -> Result<(Vec<u8>, Arc<StatusView>), SnapshotError> {
        let registry = self.ledger.read().state.market.registry.clone();
        let (mut ledger, log, consensus_state) =
            decode_snapshot(epoch.clone(), registry, checkpoint, bytes)?;
        let status_view = StatusView::new(&mut ledger);
        if status_view.root() != checkpoint.provider_root {
            return Err(SnapshotError::ProviderRootMismatch(checkpoint.index));
        }
        (self.epoch, self.log) = (epoch, log);
        self.append_checkpoint(checkpoint);
        self.states_roots = StatesRoots::default();
        self.status_view = Arc::new(status_view);
        // The swap frees the old state after the lock is released.
        std::mem::swap(&mut *self.ledger.write(), &mut ledger);
        Ok((consensus_state, self.status_view.clone()))
    }

    fn parse_payloads<'a>(&self, commit: &OrderedCommit<'a>, is_replay: bool) -> Payloads<'a> {
        let blocks = commit.blocks.iter().map(|&(_, payload)| PayloadSource::Block(payload));
        let fragments = commit.fragments.iter().map(|fragment| PayloadSource::Fragment(fragment));
        let sources = Vec::from_iter(blocks.chain(fragments));
        let byte_count: usize = sources.iter().map(PayloadSource::count_bytes).sum();
        let part_length = sources.len() / (byte_count / PART_BYTES).max(1);
        let parts = Vec::from_iter(sources.chunks(part_length.max(1)));
        let parse_part = |part: &&[_]| parse_payloads(&self.epoch, &self.ledger, part, is_replay);
        let parts = map_items(&parts, byte_count >= MIN_PARALLEL_BYTES, parse_part);
        parts.into_iter().flatten().collect()
    }

    /// Returns the indexes of the blocks that hold an invalid client signature or forged evidence.
    fn find_invalid_signatures(&self, commit: &OrderedCommit, payloads: &Payloads) -> Vec<u32> {
        let mut blocks: Vec<_> = zip(commit.iter_authors(), payloads)
            .map(|(author, payload)| BlockSignatures {
                signatures: payload.as_ref().map_or(&[], |payload| &payload.signatures),
                key_signatures: payload.as_ref().map_or(&[], |payload| &payload.key_signatures),
                approvals: payload.as_ref().map_or(&[], |payload| &payload.approvals),
                is_isolated: self.log.is_offender(author),
            })
            .collect();
        let fragments = zip(&mut blocks[commit.blocks.len()..], commit.verified_fragments);
        for (block, _) in fragments.filter(|&(_, &is_verified)| is_verified) {
            (block.signatures, block.key_signatures) = (&[], &[]);
            if self.epoch.config().attests_approvals {
                block.approvals = &[];
            }
        }
        let results = verify_blocks(&self.epoch, &blocks);
        (0..).zip(results).filter_map(|(index, is_valid)| (!is_valid).then_some(index)).collect()
    }

    /// Returns the certificates that count, ignores the blocks with an invalid one, and records the
    /// author of every ignored block as an offender.
    fn order_certificates(
        &mut self,
        commit: &OrderedCommit,
        payloads: &mut Payloads,
        is_replay: bool,
    ) -> Result<Vec<Certificate>, Divergence> {
        let mut ordered = Vec::new();
        for (author, payload) in commit.iter_authors().zip(payloads) {
            if let Some(certificate) = payload.as_mut().and_then(|parsed| parsed.certificate.take())
                && certificate.index > self.log.certified_index()
                && !self.log.is_suspended(&self.epoch, author, commit.leader_round)
            {
                if self.log.verify_certificate(&self.epoch, &certificate, is_replay)? {
                    self.log.mark_certified(certificate.index);
                    ordered.push(certificate);
                } else {
                    *payload = None;
                }
            }
            if payload.is_none() {
                self.log.record_offense(author, commit.leader_round);
            }
        }
        Ok(ordered)
    }

    /// Applies the items and the certificates of `commit`, and returns the new challenges.
    fn apply_payloads(&self, commit: &OrderedCommit, payloads: &Payloads) -> Vec<ChallengeInfo> {
        let mut ledger = self.ledger.write();
        let announcements =
            commit.blocks.iter().zip(payloads).filter_map(|(block, payload)| {
                Some((block.0, payload.as_ref()?.announced_version))
            });
        ledger.record_support(commit.leader_round, announcements);
        let reports = commit.blocks.iter().zip(payloads).filter_map(|(block, payload)| {
            Some((block.0, &payload.as_ref()?.ready_candidates[..]))
        });
        ledger.record_readiness(commit.leader_round, reports);
        let recoveries = commit.blocks.iter().zip(payloads).filter_map(|(block, payload)| {
            Some((block.0, payload.as_ref()?.announced_recovery_ms?))
        });
        ledger.record_recovery(commit, recoveries);
        let seeded =
            ledger.apply_commit(commit, payloads.iter().flatten(), self.log.certified_index());
        let ledger = RwLockWriteGuard::downgrade(ledger);
        let describe = |id| ledger.get_challenge(id).expect("a new challenge is retained");
        let groups = Vec::from_iter(seeded.chunks(PREFETCH_GROUP_SIZE));
        let describe_group = |group: &&[ChallengeId]| {
            group.iter().for_each(|&id| ledger.prefetch_challenge(id));
            Vec::from_iter(group.iter().copied().map(describe))
        };
        map_items(&groups, seeded.len() >= MIN_PARALLEL_CHALLENGES, describe_group).concat()
    }

    /// Lists the extents in `payloads`, which have all counted, without copies.
    fn list_extents(&self, payloads: &Payloads) -> Vec<PublishedExtent> {
        let items = payloads.iter().flatten().flat_map(|payload| &payload.items);
        let proofs = items.filter_map(|item| match item {
            Item::Response(challenge, Some(proof)) => Some((*challenge, proof)),
            _ => None,
        });
        let describe = |(challenge, proof)| self.ledger.read().describe_extent(challenge, proof);
        proofs.unique_by(|entry| entry.0).filter_map(describe).collect()
    }

    fn emit_checkpoints(
        &mut self,
        output: &mut CommitOutput,
        encode_consensus_state: impl FnOnce() -> Vec<u8>,
    ) {
        let snapshot_interval = self.epoch.parameters().snapshot_interval_checkpoints;
        let mut encode_consensus_state = Some(encode_consensus_state);
        let mut is_snapshot_due = false;
        let is_checkpoint_due = |ledger: &Ledger| ledger.is_checkpoint_due() && !ledger.is_closed();
        while is_checkpoint_due(&self.ledger.read()) {
            let mut record = self.build_record(Ledger::close_checkpoint_or_epoch);
            is_snapshot_due |= record.checkpoint.index.is_multiple_of(snapshot_interval);
            // Consensus state exists only between commits, so the commit's last checkpoint has it.
            let ledger = self.ledger.read();
            if (is_snapshot_due || ledger.is_closed())
                && !is_checkpoint_due(&ledger)
                && let Some(encode) = encode_consensus_state.take()
            {
                let bytes = encode_snapshot(&ledger, &self.log, &encode());
                record.checkpoint.snapshot = Some(bytes.summarize(&record.checkpoint));
                output.snapshot = Some(bytes);
            }
            if record.checkpoint.closed_period.is_some() || record.checkpoint.index == 1 {
                output.opening_view = Some((record.checkpoint.index, self.status_view.clone()));
            }
            let closed =
                record.checkpoint.closed_challenge_start..record.checkpoint.closed_challenge_end;
            output.challenge_customers.extend(ledger.state.challenges.list_customers(closed));
            drop(ledger);
            self.append_checkpoint(&record.checkpoint);
            output.records.push(record);
            output.first_view.get_or_insert_with(|| self.status_view.clone());
            output.status_view = Some(self.status_view.clone());
        }
    }

    fn append_checkpoint(&mut self, checkpoint: &Checkpoint) {
        self.log.append_digest(checkpoint.compute_digest());
        self.running_digests = checkpoint.compute_running_digests();
    }

    /// Computes the roots of the record that `close_checkpoint` returns.
    fn build_record(
        &mut self,
        close_checkpoint: impl FnOnce(&mut Ledger) -> CheckpointRecord,
    ) -> CheckpointRecord {
        let mut ledger = self.ledger.write();
        let mut record = close_checkpoint(&mut ledger);
        let changed_providers = ledger.accounts.take_changed();
        let ledger = RwLockWriteGuard::downgrade(ledger);
        self.status_view = Arc::new(self.status_view.build_successor(&ledger, &changed_providers));
        ledger.add_verdict_details(&mut record, &mut self.states_roots);
        let checkpoint = &mut record.checkpoint;
        checkpoint.previous_digest = self.log.get_last_digest();
        checkpoint.missing_root = record.missing.build_tree(checkpoint).root();
        checkpoint.slashes_digest = checkpoint.hash_slashes(&record.slashes);
        checkpoint.provider_root = self.status_view.root();
        if let Some(extension) =
            checkpoint.extension.as_mut().filter(|extension| extension.identity.is_some())
        {
            let event_count = ledger.state.version5.events.event_count();
            extension.logs =
                Some(CheckpointLogs::new(&record.events, event_count, self.running_digests));
        }
        record
    }
}
