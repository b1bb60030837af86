//! Fetches the commits whose summaries more than 1/3 of stake attests.
//!
//! Attestation also works when certification is waiting for this very validator.

use std::collections::VecDeque;
use std::sync::Arc;

use proofledger_consensus::Commit;
use proofledger_types::{CommitIndex, Epoch, ValidatorIndex};

use super::{BlobRequest, Link, MAX_PROBE_DEPTH, decode_items, measure_blob};
use crate::{BlobId, CommitSummary};

/// A summary page extends the previous ones of its peer only while they name fewer ignored blocks.
const MAX_RETAINED_IGNORED_BLOCKS: usize = 1 << 18;

/// Consecutive commits that form one blob.
struct CommitRange {
    request: BlobRequest,
    summaries: VecDeque<CommitSummary>,
    /// Empty until downloaded, then in step with `summaries`.
    commits: VecDeque<Commit>,
}

pub(super) struct CommitFetch {
    epoch: Arc<Epoch>,
    /// The summaries in the last consecutive summary pages of each validator.
    attestations: Vec<Vec<CommitSummary>>,
    ranges: VecDeque<CommitRange>,
    /// The attested summaries that follow `ranges`.
    attested: VecDeque<CommitSummary>,
    /// The first commit that is neither attested nor applied.
    next_index: CommitIndex,
}

impl CommitFetch {
    pub fn new(epoch: Arc<Epoch>) -> Self {
        let attestations = vec![Vec::new(); epoch.committee().size()];
        Self {
            epoch,
            attestations,
            ranges: VecDeque::new(),
            attested: VecDeque::new(),
            next_index: CommitIndex(1),
        }
    }

    /// Returns the first commit to ask about, or `None` while enough are attested.
    pub fn get_probe_start(&self, link: Link) -> Option<CommitIndex> {
        (self.attested.len() <= link.get_probe_depth() * self.epoch.limits().catch_up_items)
            .then_some(self.next_index)
    }

    pub fn add_attestation(&mut self, peer: ValidatorIndex, summaries: Vec<CommitSummary>) {
        let max_count = self.epoch.limits().catch_up_items;
        if !(1..=max_count).contains(&summaries.len()) {
            return;
        }
        let retained = &mut self.attestations[peer.to_usize()];
        retained.retain(|summary| summary.index >= self.next_index);
        let ignored_count: usize =
            retained.iter().map(|summary| summary.ignored_blocks.len()).sum();
        if retained.last().map(|last| last.index) != summaries[0].index.checked_sub(1)
            || retained.len() + summaries.len() > MAX_PROBE_DEPTH * max_count
            || ignored_count >= MAX_RETAINED_IGNORED_BLOCKS
        {
            retained.clear();
        }
        retained.extend(summaries);
        let committee = self.epoch.committee();
        while let Some(summary) = self.find_summary(peer) {
            let attesters = committee
                .iter_validators()
                .filter(|&other| self.find_summary(other) == Some(summary));
            if !committee.exceeds_one_third(attesters.map(|other| committee.get_stake(other)).sum())
            {
                break;
            }
            self.attested.push_back(summary.clone());
            self.next_index += 1;
        }
    }

    /// Returns what `validator` attests for commit `next_index`.
    fn find_summary(&self, validator: ValidatorIndex) -> Option<&CommitSummary> {
        let summaries = &self.attestations[validator.to_usize()];
        let offset = self.next_index.checked_sub(summaries.first()?.index)?;
        summaries.get(offset as usize).filter(|summary| summary.index == self.next_index)
    }

    /// Forgets the commits that the validator has obtained in any way.
    pub fn discard_through(&mut self, commit_index: CommitIndex) {
        let is_needed = |summary: &CommitSummary| summary.index > commit_index;
        self.ranges.retain(|range| range.summaries.back().is_some_and(is_needed));
        self.attested.drain(..self.attested.partition_point(|summary| !is_needed(summary)));
        self.next_index = self.next_index.max(commit_index + 1);
    }

    /// Stops requesting the commits through `commit_index`, which peers may have pruned. It restarts
    /// the download of the first range, if that range has any.
    pub fn trim_first_range(&mut self, commit_index: CommitIndex) {
        let Some(range) = self.ranges.front_mut().filter(|range| range.commits.is_empty()) else {
            return;
        };
        range.summaries.retain(|summary| summary.index > commit_index);
        let (start, count) = (range.summaries[0].index, range.summaries.len() as u32);
        let byte_count = range.summaries.iter().map(|summary| summary.byte_count).sum();
        range.request = (BlobId::Commits { start, count }, byte_count);
    }

    pub fn plan_blobs(&mut self, link: Link) -> impl Iterator<Item = BlobRequest> {
        let limits = self.epoch.limits();
        while self.ranges.len() < limits.catch_up_ranges + link.extra_chunks
            && let Some(start) = self.attested.front().map(|summary| summary.index)
        {
            let (count, byte_count) =
                measure_blob(limits, self.attested.iter().map(|summary| summary.byte_count));
            self.ranges.push_back(CommitRange {
                request: (BlobId::Commits { start, count }, byte_count),
                summaries: self.attested.drain(..count as usize).collect(),
                commits: VecDeque::new(),
            });
        }
        self.ranges.iter().filter(|range| range.commits.is_empty()).map(|range| range.request)
    }

    /// Returns `None` if `bytes` are not the attested commits.
    pub fn handle_blob(&mut self, blob: BlobId, bytes: &[u8]) -> Option<()> {
        let Some(range) = self.ranges.iter_mut().find(|range| range.request.0 == blob) else {
            return Some(());
        };
        let commits: Vec<Commit> = decode_items(bytes, range.summaries.len())?;
        let digests = range.summaries.iter().map(|summary| summary.digest);
        commits
            .iter()
            .map(Commit::compute_digest)
            .eq(digests)
            .then(|| range.commits = commits.into())
    }

    pub fn has_downloaded_commit(&self) -> bool {
        self.ranges.front().is_some_and(|range| !range.commits.is_empty())
    }

    /// Returns commit `commit_index + 1` and its ignored blocks, if it has been downloaded.
    pub fn take_commit(&mut self, commit_index: CommitIndex) -> Option<(Arc<Commit>, Vec<u32>)> {
        loop {
            let range = self.ranges.front_mut()?;
            let (commit, summary) = (range.commits.pop_front()?, range.summaries.pop_front()?);
            if range.summaries.is_empty() {
                self.ranges.pop_front();
            }
            if summary.index > commit_index {
                return Some((Arc::new(commit), summary.ignored_blocks));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use proofledger_types::testnet::TestnetSeed;
    use proofledger_types::{Digest, Parameters, Registry, Stake};

    use super::*;

    #[test]
    fn trimmed_range_omits_the_commits_that_a_snapshot_covers() {
        let genesis =
            TestnetSeed(0).build_genesis(Parameters::default(), &[Stake(1)], &Registry::default());
        let mut fetch = CommitFetch::new(
            proofledger_types::Chain::new(genesis).unwrap().genesis_epoch().clone(),
        );
        let link = Link::new(Duration::ZERO, fetch.epoch.limits());
        let summaries = (1..=10).map(|index| CommitSummary {
            index: CommitIndex(index),
            digest: Digest::default(),
            byte_count: 100,
            ignored_blocks: Vec::new(),
        });
        fetch.add_attestation(ValidatorIndex(0), summaries.collect());
        assert!(
            fetch
                .plan_blobs(link)
                .eq([(BlobId::Commits { start: CommitIndex(1), count: 10 }, 1000)])
        );
        fetch.discard_through(CommitIndex(7));
        fetch.trim_first_range(CommitIndex(7));
        assert!(
            fetch.plan_blobs(link).eq([(BlobId::Commits { start: CommitIndex(8), count: 3 }, 300)])
        );
    }
}
