//! A test chain, its data directory, and builders of what gets stored.

use std::fs;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use proofledger_consensus::{Block, BlockEnvelope, Commit};
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;
use proofledger_validator::{ArchiveCommand, CommitSummary, LogCommand, Snapshot};
use tempfile::TempDir;

use crate::error::Result;
use crate::{LogWriter, Storage};

pub const OWNER: ValidatorId = ValidatorId(0);
pub const VALIDATOR: ValidatorIndex = ValidatorIndex(0);
/// The smallest limit, which gives the smallest segments.
pub const MAX_LOG_BYTES: u64 = 256 << 10;
pub static CHAIN: LazyLock<Chain> = LazyLock::new(|| build_chain(SEED));
const SEED: TestnetSeed = TestnetSeed(1);
static KEYS: LazyLock<ValidatorKeys> =
    LazyLock::new(|| ValidatorKeys::from_seed(&SEED.derive_validator_seed(VALIDATOR)));

/// Builds a chain in which [`VALIDATOR`] alone is a quorum.
pub fn build_chain(seed: TestnetSeed) -> Chain {
    let parameters =
        Parameters { signatures: SignatureMode::Simulated, gc_depth: 5, ..Parameters::default() };
    Chain::new(seed.build_genesis(
        parameters,
        &[Stake(10), Stake(1), Stake(1)],
        &seed.build_registry(1, 1, []),
    ))
    .unwrap()
}

pub struct DataDirectory(TempDir);

impl DataDirectory {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn open_storage(&self) -> Result<(Arc<Storage>, LogWriter)> {
        Storage::open(self.path(), &CHAIN, OWNER, MAX_LOG_BYTES)
    }

    /// Returns the paths with `extension` in ascending order.
    pub fn list_files(&self, extension: &str) -> Vec<PathBuf> {
        let mut paths: Vec<_> =
            fs::read_dir(self.path()).unwrap().map(|entry| entry.unwrap().path()).collect();
        paths.retain(|path| path.extension().is_some_and(|actual| actual == extension));
        paths.sort();
        paths
    }

    /// Returns what a killed process would leave now.
    pub fn copy_files(&self) -> Self {
        let copy = Self::new();
        for entry in fs::read_dir(self.path()).unwrap().map(Result::unwrap) {
            fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
        }
        copy
    }
}

pub fn build_block(round: Round, author: u16, payload_bytes: usize) -> Arc<Block> {
    let payload = vec![round.0 as u8 | 1; payload_bytes].into();
    Arc::new(Block::sign(
        CHAIN.genesis_epoch(),
        &KEYS.signing_key,
        ValidatorIndex(author),
        round,
        0,
        &[],
        payload,
    ))
}

/// Builds the commands of `rounds`, each with a commit of the same index and a sync. A commit has
/// one block that was logged a round earlier, one that was never logged, and its leader.
pub fn build_log_commands(rounds: RangeInclusive<Round>, payload_bytes: usize) -> Vec<LogCommand> {
    let build_round = |round: Round| {
        let build = |round, author| build_block(round, author, payload_bytes);
        let blocks = vec![build(round - 1, 1), build(round - 1, 2), build(round, 0)];
        let commit = Commit {
            index: CommitIndex(round.0),
            previous_digest: Digest([round.0 as u8; 32]),
            blocks,
        };
        let (digest, byte_count) = (commit.compute_digest(), encode(&commit).len() as u64);
        let parent_digests = Some(vec![digest]);
        [
            LogCommand::AppendBlock(BlockEnvelope { block: build(round, 1), parent_digests }),
            LogCommand::AppendBlock(BlockEnvelope { block: build(round, 0), parent_digests: None }),
            LogCommand::AppendCommit(Arc::new(commit)),
            LogCommand::AppendSummary(CommitSummary {
                index: CommitIndex(round.0),
                digest,
                byte_count,
                ignored_blocks: vec![1],
            }),
            LogCommand::Sync,
        ]
    };
    Round::iter(rounds).flat_map(build_round).collect()
}

pub fn sign_certificate(checkpoint: &Checkpoint) -> Certificate {
    let Vote { index, digest, share } = Vote::sign(
        CHAIN.genesis_epoch(),
        &KEYS.bls_key,
        checkpoint.index,
        checkpoint.compute_digest(),
    );
    Certificate { index, digest, signers: Bitmap(vec![1]), signature: share }
}

pub fn build_snapshot(checkpoint: Checkpoint, byte_count: usize) -> Arc<Snapshot> {
    let bytes = (0..byte_count as u64)
        .map(|offset| ((offset + checkpoint.index.0) % 251) as u8)
        .collect::<Vec<_>>()
        .into();
    let certificate = sign_certificate(&checkpoint);
    let certified = CertifiedCheckpoint { checkpoint, successors: Vec::new(), certificate };
    Arc::new(Snapshot { certified, bytes })
}

/// Builds a snapshot whose checkpoint index, commit index and commit round are all `round`.
pub fn build_snapshot_at(round: Round, byte_count: usize) -> Arc<Snapshot> {
    build_snapshot(
        Checkpoint {
            index: CheckpointIndex(round.0),
            commit_index: CommitIndex(round.0),
            commit_round: round,
            ..Checkpoint::default()
        },
        byte_count,
    )
}

pub fn build_record_command(record: &CheckpointRecord) -> ArchiveCommand {
    ArchiveCommand::AddRecord(record.clone().into())
}

pub fn build_certificate_command(record: &CheckpointRecord) -> ArchiveCommand {
    ArchiveCommand::AddCertificate {
        certificate: sign_certificate(&record.checkpoint),
        timing: None,
    }
}

/// The shape of a generated history. Every third checkpoint closes a period, and those after the
/// first period are of protocol version 2.
pub struct Market {
    /// Each later period has one more.
    pub slot_count: u32,
    pub provider_count: u32,
    /// Every checkpoint but each fourth closes this many challenges.
    pub challenges_per_checkpoint: u64,
    /// One in this many obligations is missed.
    pub miss_interval: usize,
}

impl Market {
    pub fn build_records(&self, count: u64) -> Vec<CheckpointRecord> {
        let mut records = Vec::new();
        self.extend_records(&mut records, count);
        records
    }

    /// Appends records until there are `count`.
    pub fn extend_records(&self, records: &mut Vec<CheckpointRecord>, count: u64) {
        let slashes = records.iter().flat_map(|record| &record.slashes);
        let mut slashed: std::collections::HashSet<_> =
            slashes.map(|slash| (slash.slot, slash.period)).collect();
        for index in records.len() as u64 + 1..=count {
            let last = records.last();
            let previous = last.map(|record| record.checkpoint.clone()).unwrap_or_default();
            let mut slashes = last.map_or(Vec::new(), |record| self.slash_misses(record));
            slashes.retain(|slash| slashed.insert((slash.slot, slash.period)));
            for (slash, sequence) in slashes.iter_mut().zip(previous.slash_count..) {
                slash.sequence = sequence;
            }
            let closed_period = ClosedPeriod {
                period: previous.period,
                is_void: false,
                slot_count: self.slot_count + previous.period,
            };
            let challenge_count = self.challenges_per_checkpoint * u64::from(index % 4 != 0);
            let mut checkpoint = Checkpoint {
                chain_id: CHAIN.id(),
                index: CheckpointIndex(index),
                previous_digest: last.map_or(CHAIN.id(), |_| previous.compute_digest()),
                period: (index / 3) as Period,
                closed_period: Some(closed_period).filter(|_| index % 3 == 0),
                closed_challenge_start: previous.closed_challenge_end,
                closed_challenge_end: ChallengeId(
                    previous.closed_challenge_end.0 + challenge_count,
                ),
                slash_count: previous.slash_count + slashes.len() as u64,
                ..Checkpoint::default()
            };
            let missing = self.choose_misses(&checkpoint, previous.period);
            checkpoint.missing_proof_count = missing.slots.len() as u32;
            checkpoint.missed_challenge_count = missing.challenges.len() as u32;
            checkpoint.missing_root = missing.build_tree(&checkpoint).root();
            let mut record =
                CheckpointRecord { checkpoint, missing, slashes, ..Default::default() };
            if index > 3 {
                self.add_details(&mut record);
            }
            record.checkpoint.slashes_digest = record.checkpoint.hash_slashes(&record.slashes);
            records.push(record);
        }
    }

    /// Nobody owes the slot after every second missing one.
    fn add_details(&self, record: &mut CheckpointRecord) {
        let CheckpointRecord { checkpoint, missing, details, slashes, .. } = record;
        let slot_count = checkpoint.closed_period.map_or(0, |closed| closed.slot_count as usize);
        let mut unowed_slots = Bitmap::new(slot_count);
        for slot in missing.slots.iter().rev().skip(1).step_by(2) {
            unowed_slots.insert(slot.to_usize() + 1);
        }
        let challenges = checkpoint.closed_challenge_start.0..checkpoint.closed_challenge_end.0;
        *details = VerdictDetails::new(
            &unowed_slots,
            challenges.map(|challenge| self.get_slot(challenge)).collect(),
        );
        let details_root = Some(details.build_tree().root());
        checkpoint.extension = Some(CheckpointExtension { details_root, ..Default::default() });
        slashes.iter_mut().for_each(|slash| slash.time_ms = Some(checkpoint.index.0));
    }

    fn get_slot(&self, challenge: u64) -> SlotId {
        SlotId((challenge * 7919 % u64::from(self.slot_count)) as u32)
    }

    fn get_provider(&self, slot: SlotId) -> ProviderId {
        ProviderId(slot.0 % self.provider_count)
    }

    fn choose_misses(&self, checkpoint: &Checkpoint, period: Period) -> MissingSet {
        let slots = period..checkpoint.closed_period.map_or(0, |closed| closed.slot_count);
        let challenges = checkpoint.closed_challenge_start.0..checkpoint.closed_challenge_end.0;
        let build_miss = |challenge: u64| {
            let slot = self.get_slot(challenge);
            MissedChallenge {
                challenge: ChallengeId(challenge),
                slot,
                period,
                provider: self.get_provider(slot),
                first_challenge: None,
            }
        };
        MissingSet {
            slots: slots.step_by(self.miss_interval).map(SlotId).collect(),
            challenges: challenges.step_by(self.miss_interval).map(build_miss).collect(),
        }
    }

    fn slash_misses(
        &self,
        CheckpointRecord { checkpoint, missing, .. }: &CheckpointRecord,
    ) -> Vec<Slash> {
        let proofs = missing.slots.iter().map(|&slot| (slot, checkpoint.period - 1, None));
        let responses =
            missing.challenges.iter().map(|miss| (miss.slot, miss.period, Some(miss.challenge)));
        let build_slash = |(slot, period, challenge)| {
            let (provider, checkpoint) = (self.get_provider(slot), checkpoint.index);
            Slash {
                sequence: 0,
                slot,
                period,
                provider,
                amount: Amount(100),
                challenge,
                checkpoint,
                time_ms: None,
            }
        };
        proofs.chain(responses).map(build_slash).collect()
    }
}

/// Asserts that `is_corrupt` holds after a bit flip or a truncation at any offset of a file.
pub fn assert_damage_is_detected(path: &Path, is_corrupt: impl Fn() -> bool) {
    assert!(!is_corrupt());
    let file = fs::File::options().write(true).open(path).unwrap();
    let bytes = fs::read(path).unwrap();
    for (&byte, offset) in bytes.iter().zip(0..) {
        file.write_all_at(&[byte ^ 1 << (offset % 8)], offset).unwrap();
        assert!(is_corrupt(), "bit flip at offset {offset}");
        file.write_all_at(&[byte], offset).unwrap();
    }
    for length in (0..bytes.len() as u64).rev() {
        file.set_len(length).unwrap();
        assert!(is_corrupt(), "truncation to {length} bytes");
    }
}
