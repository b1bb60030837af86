//! Fetches a snapshot: first its certified checkpoint with the list of its segments, then each segment.
//!
//! Segments that the own last snapshot or an abandoned download has are not fetched again.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofledger_ledger::{
    Segment, SegmentRef, SnapshotBytes, read_consensus_state, summarize_segments,
};
use proofledger_types::{
    CertifiedCheckpoint, Chain, CheckpointIndex, CommitIndex, EpochIndex, Limits, decode,
};

use super::BlobRequest;
use crate::sequence_state::SequenceState;
use crate::{BlobId, Snapshot};

/// The largest encoding of a checkpoint with its successors, their certificate and its list of segments.
const MAX_CERTIFIED_BYTES: u64 = 16 << 20;
/// The most segments that are downloaded at once.
const MAX_PARALLEL_SEGMENTS: usize = 8;
/// The same, if they fit in one chunk together.
const MAX_PARALLEL_SMALL_SEGMENTS: usize = 32;

/// A replay of fewer bytes is too short to be worth a snapshot install and its backfill.
const MIN_SKIPPED_BYTES: u64 = 32 << 20;

#[derive(Default)]
pub(super) struct SnapshotFetch {
    /// The size of the segments that the last verified checkpoint needed, or 0.
    state_bytes: u64,
    /// A moving average of the size of the fragments that a commit orders.
    mean_payload_bytes: u64,
    /// The verified checkpoint whose state is being downloaded.
    certified: Option<CertifiedCheckpoint>,
    /// The segments of the last verified checkpoint.
    listed: Vec<SegmentRef>,
    /// Those of them that are downloaded or were known.
    fetched: BTreeMap<SegmentRef, Segment>,
    /// The others, by position.
    missing: BTreeMap<u32, SegmentRef>,
    /// The segments that have arrived since that checkpoint. Each lets one more be in flight.
    arrived_count: usize,
    own_snapshot: SnapshotBytes,
    is_checkpoint_new: bool,
    /// What an honest validator had when the search for a checkpoint began. A faulty peer could
    /// otherwise prolong the catch-up with older snapshots.
    min_commit_index: Option<CommitIndex>,
    downloaded: Option<(Arc<Snapshot>, SequenceState)>,
}

impl SnapshotFetch {
    pub fn record_payload(&mut self, byte_count: usize) {
        self.mean_payload_bytes = (3 * self.mean_payload_bytes + byte_count as u64) / 4;
    }

    /// Returns whether the fragments of `commit_count` commits are much larger than a snapshot. Until
    /// a checkpoint has shown its size, a snapshot counts as small.
    pub fn is_smaller_than_replay(&self, commit_count: u64) -> bool {
        let replay_bytes = commit_count.saturating_mul(self.mean_payload_bytes);
        replay_bytes >= MIN_SKIPPED_BYTES.max(2 * self.state_bytes)
    }

    pub fn set_own_snapshot(&mut self, bytes: SnapshotBytes) {
        self.own_snapshot = bytes;
    }

    pub fn inherit_own_snapshot(&mut self, previous: Self) {
        self.own_snapshot = previous.own_snapshot;
    }

    /// Returns the next blobs. A download starts only if `is_needed` holds once its size is known,
    /// and continues until `commit_index` has passed its snapshot. A complete one is then dropped too.
    pub fn plan_blobs(
        &mut self,
        limits: &Limits,
        commit_index: CommitIndex,
        is_needed: bool,
    ) -> Vec<BlobRequest> {
        let is_declined = std::mem::take(&mut self.is_checkpoint_new) && !is_needed;
        self.certified
            .take_if(|certified| is_declined || certified.checkpoint.commit_index <= commit_index);
        self.downloaded.take_if(|(_, state)| state.commits.index() <= commit_index);
        match &self.certified {
            Some(CertifiedCheckpoint { checkpoint, .. }) => {
                let mut total_bytes = 0;
                let small = self.missing.values().take(MAX_PARALLEL_SMALL_SEGMENTS);
                let small = small.take_while(|segment| {
                    total_bytes += segment.byte_count;
                    total_bytes <= limits.blob_chunk_bytes as u64
                });
                let max_count = small.count().max(MAX_PARALLEL_SEGMENTS);
                let missing = self.missing.iter().take(max_count.min(1 + self.arrived_count));
                let to_blob = |position| BlobId::Segment(checkpoint.index, position);
                missing
                    .map(|(&position, segment)| (to_blob(position), segment.byte_count))
                    .collect()
            }
            None if is_needed && self.downloaded.is_none() => {
                vec![(BlobId::SnapshotCheckpoint, MAX_CERTIFIED_BYTES)]
            }
            None => {
                self.fetched.clear();
                Vec::new()
            }
        }
    }

    /// Notes the snapshot that more than 1/3 of stake claims, while one `is_needed`.
    pub fn set_claimed_index(&mut self, commit_index: CommitIndex, is_needed: bool) {
        self.min_commit_index = is_needed.then(|| self.min_commit_index.unwrap_or(commit_index));
    }

    /// Starts over, because the peers may have replaced the snapshot with a newer one.
    pub fn forget_checkpoint(&mut self) {
        self.certified = None;
    }

    /// Returns `None` unless `bytes` are a certified snapshot checkpoint after `commit_index`.
    pub fn handle_checkpoint(
        &mut self,
        chain: &Chain,
        bytes: &[u8],
        commit_index: CommitIndex,
    ) -> Option<()> {
        let (certified, listed): (CertifiedCheckpoint, Vec<SegmentRef>) = decode(bytes).ok()?;
        (certified.checkpoint.commit_index > commit_index).then_some(())?;
        (certified.checkpoint.snapshot == Some(summarize_segments(&listed))).then_some(())?;
        (Some(certified.checkpoint.commit_index) >= self.min_commit_index).then_some(())?;
        chain.check_current_committee(&certified.checkpoint).ok()?;
        // Only the latest generation is served, and it begins with the snapshot of its manifest.
        let incarnation = chain.latest_epoch().epoch_identity().get_incarnation();
        (certified.checkpoint.get_incarnation() == incarnation).then_some(())?;
        chain
            .find_certifying_epoch(certified.checkpoint.index)
            .verify_checkpoint(&certified)
            .ok()?;
        self.start_download(certified, listed);
        self.finish_download(chain)
    }

    fn start_download(&mut self, certified: CertifiedCheckpoint, listed: Vec<SegmentRef>) {
        let mut known = std::mem::take(&mut self.fetched);
        known.extend(
            self.own_snapshot.0.iter().map(|segment| (segment.reference(), segment.clone())),
        );
        self.missing.clear();
        for (position, &reference) in (0..).zip(&listed) {
            match known.get(&reference) {
                Some(segment) => drop(self.fetched.insert(reference, segment.clone())),
                None => drop(self.missing.insert(position, reference)),
            }
        }
        self.state_bytes = self.missing.values().map(|segment| segment.byte_count).sum();
        (self.certified, self.listed) = (Some(certified), listed);
        (self.is_checkpoint_new, self.arrived_count) = (true, 0);
    }

    /// Returns `None` unless `bytes` are the segment at `position` of snapshot `index`.
    pub fn handle_segment(
        &mut self,
        chain: &Chain,
        (index, position): (CheckpointIndex, u32),
        bytes: Vec<u8>,
    ) -> Option<()> {
        let is_current = self.certified.as_ref().is_some_and(|each| each.checkpoint.index == index);
        let Some(&expected) = self.missing.get(&position).filter(|_| is_current) else {
            return Some(());
        };
        let segment =
            Some(Segment::new(bytes)).filter(|segment| segment.reference() == expected)?;
        self.missing.remove(&position);
        self.fetched.insert(expected, segment);
        self.arrived_count += 1;
        self.finish_download(chain)
    }

    pub fn is_downloaded(&self) -> bool {
        self.downloaded.is_some()
    }

    /// Joins the segments, if none is missing.
    fn finish_download(&mut self, chain: &Chain) -> Option<()> {
        let Some(certified) = self.certified.take_if(|_| self.missing.is_empty()) else {
            return Some(());
        };
        let fetched = std::mem::take(&mut self.fetched);
        let bytes =
            SnapshotBytes(self.listed.iter().map(|segment| fetched[segment].clone()).collect());
        let epoch = chain.find_certifying_epoch(certified.checkpoint.index);
        let state = SequenceState::decode(epoch, &read_consensus_state(&bytes)?).ok()?;
        self.downloaded = Some((Arc::new(Snapshot { certified, bytes }), state));
        Some(())
    }

    pub fn get_downloaded_epoch(&self, commit_index: CommitIndex) -> Option<EpochIndex> {
        let (snapshot, state) = self.downloaded.as_ref()?;
        (state.commits.index() > commit_index).then(|| snapshot.certified.checkpoint.get_epoch())
    }

    pub fn take_snapshot(
        &mut self,
        commit_index: CommitIndex,
    ) -> Option<(Arc<Snapshot>, SequenceState)> {
        self.downloaded.take().filter(|(_, state)| state.commits.index() > commit_index)
    }
}

#[test]
fn snapshot_is_preferred_if_the_skipped_fragments_are_twice_its_size() {
    let mut fetch = SnapshotFetch::default();
    assert!(!fetch.is_smaller_than_replay(u64::MAX), "no commit has had a fragment");
    (0..12).for_each(|_| fetch.record_payload(4 << 20));
    for (state_bytes, commit_count, expected) in
        [(0, 7, false), (0, 9, true), (30 << 20, 14, false), (30 << 20, 16, true)]
    {
        fetch.state_bytes = state_bytes;
        assert_eq!(fetch.is_smaller_than_replay(commit_count), expected, "{commit_count} commits");
    }
}

#[test]
fn snapshot_checkpoint_needs_the_certificate_of_a_quorum() {
    use proofledger_types::testnet::TestnetSeed;
    use proofledger_types::*;

    let seed = TestnetSeed(0);
    let genesis = seed.build_genesis(Parameters::default(), &[Stake(1); 4], &Registry::default());
    let chain = Chain::new(genesis).unwrap();
    let (epoch, listed) = (chain.genesis_epoch(), vec![Segment::new(vec![1]).reference()]);
    let checkpoint = Checkpoint {
        chain_id: chain.id(),
        index: CheckpointIndex(1),
        commit_index: CommitIndex(10),
        snapshot: Some(summarize_segments(&listed)),
        ..Checkpoint::default()
    };
    let (index, digest) = (checkpoint.index, checkpoint.compute_digest());
    for (signer_count, is_accepted) in [(2, false), (3, true)] {
        let signers = (0..signer_count).map(ValidatorIndex);
        let shares = Vec::from_iter(signers.clone().map(|signer| {
            let keys = ValidatorKeys::from_seed(&seed.derive_validator_seed(signer));
            Vote::sign(epoch, &keys.bls_key, index, digest).share
        }));
        let certified = CertifiedCheckpoint {
            checkpoint: checkpoint.clone(),
            successors: Vec::new(),
            certificate: Certificate {
                index,
                digest,
                signers: StakeTally::from_validators(epoch.committee(), signers).into_bitmap(),
                signature: epoch.aggregate_shares(&shares).unwrap(),
            },
        };
        let handle_list = |listed: &[SegmentRef]| {
            let bytes = encode(&(&certified, listed));
            SnapshotFetch::default().handle_checkpoint(&chain, &bytes, CommitIndex(0)).is_some()
        };
        assert_eq!(handle_list(&listed), is_accepted, "{signer_count} signers");
        assert!(!handle_list(&[Segment::new(vec![2]).reference()]));
    }
}

#[cfg(test)]
mod tests;
