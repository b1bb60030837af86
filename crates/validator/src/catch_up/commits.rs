//! Fetches the commits whose summaries more than 1/3 of stake attests.
//!
//! Attestation also works when certification is waiting for this very validator.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use proofledger_consensus::Commit;
use proofledger_types::{CommitIndex, Digest, Epoch, ValidatorIndex};

use super::{BlobRequest, Link, MAX_PROBE_DEPTH, decode_items, measure_blob};
use crate::{BlobId, CommitSummary};

/// No further summary is requested while the attested ones name this many ignored blocks.
const MAX_ATTESTED_IGNORED_BLOCKS: usize = 1 << 20;

/// Consecutive commits that form one blob.
struct CommitRange {
    request: BlobRequest,
    summaries: VecDeque<CommitSummary>,
    /// Empty until downloaded, then in step with `summaries`.
    commits: VecDeque<Commit>,
}

pub(super) struct CommitFetch {
    epoch: Arc<Epoch>,
    /// The hashes of each validator's summaries for the commits that a probe can cover. A summary
    /// itself can have any size, so it is kept only once it is attested.
    attestations: Vec<BTreeMap<CommitIndex, Digest>>,
    ranges: VecDeque<CommitRange>,
    /// The attested summaries that follow `ranges`.
    attested: VecDeque<CommitSummary>,
    /// The first commit that is neither attested nor applied.
    next_index: CommitIndex,
}

impl CommitFetch {
    pub fn new(epoch: Arc<Epoch>) -> Self {
        let attestations = vec![BTreeMap::new(); epoch.committee().size()];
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
        let max_count = link.get_probe_depth() * self.epoch.limits().catch_up_items;
        let ignored_counts = self.attested.iter().map(|summary| summary.ignored_blocks.len());
        (self.attested.len() <= max_count
            && ignored_counts.sum::<usize>() < MAX_ATTESTED_IGNORED_BLOCKS)
            .then_some(self.next_index)
    }

    /// A page can be shorter than requested, so the pages of one probe need not be consecutive.
    pub fn add_attestation(&mut self, peer: ValidatorIndex, summaries: Vec<CommitSummary>) {
        let (committee, max_count) = (self.epoch.committee(), self.epoch.limits().catch_up_items);
        let probed = self.next_index..self.next_index + (MAX_PROBE_DEPTH * max_count) as u64;
        let summaries = summaries.into_iter().take(max_count);
        for summary in summaries.filter(|summary| probed.contains(&summary.index)) {
            let hash = Digest::hash_value("proofledger/catch-up/summary", &summary);
            self.attestations[peer.to_usize()].insert(summary.index, hash);
            let attesters = committee.iter_validators().filter(|other| {
                self.attestations[other.to_usize()].get(&summary.index) == Some(&hash)
            });
            let stakes = attesters.map(|other| committee.get_stake(other));
            if summary.index == self.next_index && committee.exceeds_one_third(stakes.sum()) {
                self.attested.push_back(summary);
                self.next_index += 1;
            }
        }
        let hashes = &mut self.attestations[peer.to_usize()];
        *hashes = hashes.split_off(&self.next_index);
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
    use proofledger_types::{Parameters, Registry, Stake};

    use super::*;

    fn build_fetch(stakes: &[Stake]) -> (CommitFetch, Link) {
        let genesis =
            TestnetSeed(0).build_genesis(Parameters::default(), stakes, &Registry::default());
        let epoch = proofledger_types::Chain::new(genesis).unwrap().genesis_epoch().clone();
        (CommitFetch::new(epoch.clone()), Link::new(Duration::ZERO, epoch.limits()))
    }

    fn build_page(indexes: std::ops::Range<u64>, ignored_count: u32) -> Vec<CommitSummary> {
        let summaries = indexes.map(|index| CommitSummary {
            index: CommitIndex(index),
            digest: Digest::default(),
            byte_count: 100,
            ignored_blocks: (0..ignored_count).collect(),
        });
        summaries.collect()
    }

    #[test]
    fn short_page_is_attested_although_a_later_page_of_its_probe_has_followed() {
        let (mut fetch, link) = build_fetch(&[Stake(1); 4]);
        for (peer, ignored_count, expected_start) in [(1, 7, 1), (2, 8, 1), (3, 7, 21)] {
            fetch.add_attestation(ValidatorIndex(peer), build_page(1..21, ignored_count));
            fetch.add_attestation(ValidatorIndex(peer), build_page(513..533, ignored_count));
            assert_eq!(fetch.get_probe_start(link), Some(CommitIndex(expected_start)));
        }
    }

    #[test]
    fn attested_summaries_are_limited_in_bytes() {
        let (mut fetch, link) = build_fetch(&[Stake(1)]);
        while let Some(CommitIndex(start)) = fetch.get_probe_start(link) {
            fetch.add_attestation(ValidatorIndex(0), build_page(start..start + 1, 1 << 16));
        }
        assert_eq!(fetch.attested.len() << 16, MAX_ATTESTED_IGNORED_BLOCKS);
    }

    #[test]
    fn trimmed_range_omits_the_commits_that_a_snapshot_covers() {
        let (mut fetch, link) = build_fetch(&[Stake(1)]);
        fetch.add_attestation(ValidatorIndex(0), build_page(1..11, 0));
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
