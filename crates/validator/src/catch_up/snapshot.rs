//! Fetches a snapshot: first its certified checkpoint, then the state whose digest that names.

use std::sync::Arc;

use proofledger_ledger::read_consensus_state;
use proofledger_types::{CertifiedCheckpoint, Chain, CommitIndex, Digest, EpochIndex, decode};

use super::BlobRequest;
use crate::sequence_state::SequenceState;
use crate::{BlobId, Snapshot};

/// The largest encoding of a checkpoint with its successors and their certificate.
const MAX_CERTIFIED_BYTES: u64 = 2 << 20;

#[derive(Default)]
pub(super) struct SnapshotFetch {
    /// The verified checkpoint whose state is being downloaded.
    certified: Option<CertifiedCheckpoint>,
    downloaded: Option<(Arc<Snapshot>, SequenceState)>,
}

impl SnapshotFetch {
    /// Returns the next blob. A download continues until `commit_index` has passed its snapshot.
    pub fn plan_blob(&mut self, commit_index: CommitIndex, is_needed: bool) -> Option<BlobRequest> {
        self.certified.take_if(|certified| certified.checkpoint.commit_index <= commit_index);
        match &self.certified {
            Some(CertifiedCheckpoint { checkpoint, .. }) => {
                Some((BlobId::Snapshot(checkpoint.index), checkpoint.snapshot?.byte_count))
            }
            None => (is_needed && self.downloaded.is_none())
                .then_some((BlobId::SnapshotCheckpoint, MAX_CERTIFIED_BYTES)),
        }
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
        let certified: CertifiedCheckpoint = decode(bytes).ok()?;
        certified
            .checkpoint
            .snapshot
            .filter(|_| certified.checkpoint.commit_index > commit_index)?;
        chain
            .find_certifying_epoch(certified.checkpoint.index)
            .verify_checkpoint(&certified)
            .ok()?;
        self.certified = Some(certified);
        Some(())
    }

    /// Returns `None` unless `bytes` are the certified state.
    pub fn handle_state(&mut self, chain: &Chain, bytes: Vec<u8>) -> Option<()> {
        let Some(certified) = self.certified.take() else { return Some(()) };
        certified
            .checkpoint
            .snapshot
            .filter(|summary| summary.state_digest == Digest::hash_bytes(&bytes))?;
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
