//! Catch-up: fetches attested commits or a certified snapshot, and backfills the verdict history.

mod backfill;
mod commits;
mod customers;
mod downloader;
mod round_trips;
mod server;
mod snapshot;
mod snapshot_pins;

use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use proofledger_consensus::Commit;
use proofledger_types::{
    Chain, Checkpoint, CheckpointIndex, CommitIndex, Committee, Digest, Epoch, EpochIndex, Limits,
    Stake, ValidatorIndex,
};
use tracing::{debug, info};

use crate::backlog::MAX_UNEVALUATED_COMMITS;
use crate::sequence_state::SequenceState;
use crate::{
    ArchiveCommand, BlobId, CatchUpRequest, CatchUpResponse, FollowerConfig, HistoryGap, Snapshot,
    SummaryPage,
};
use backfill::Backfill;
use commits::CommitFetch;
pub(crate) use customers::MAX_CUSTOMER_COUNT;
use downloader::Downloader;
use round_trips::{EMPTY_PAGE_START, RoundTrips};
pub use server::serve_request;
use snapshot::SnapshotFetch;
pub use snapshot_pins::SnapshotPins;

/// The interval between summary requests for the same commits while the DAG is behind.
const BEHIND_PROBE_INTERVAL: Duration = Duration::from_millis(300);
/// Without a commit for this long, plus four round intervals, peers are asked whether they have any.
const COMMIT_STALL_TIMEOUT: Duration = Duration::from_secs(1);
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(2);
/// One more chunk is in flight for each such part of the round trip, which sustains 4 MiB/s.
const CHUNK_INTERVAL: Duration = Duration::from_millis(500);
/// The same for summary pages, which sustains 85 commits a second.
const SUMMARY_PAGE_INTERVAL: Duration = Duration::from_secs(6);
/// The most consecutive summary pages that one probe requests.
const MAX_PROBE_DEPTH: usize = 6;

/// How requests adapt to the distance from the network.
#[derive(Clone, Copy)]
struct Link {
    round_trip: Duration,
    /// The chunks in flight beyond those of a fast link.
    extra_chunks: usize,
}

impl Link {
    fn new(round_trip: Duration, limits: &Limits) -> Self {
        let chunk_count = (round_trip.as_millis() / CHUNK_INTERVAL.as_millis()) as usize;
        Self { round_trip, extra_chunks: chunk_count.min(limits.slow_link_chunks) }
    }

    fn get_probe_depth(self) -> usize {
        MAX_PROBE_DEPTH
            .min(1 + (self.round_trip.as_secs() / SUMMARY_PAGE_INTERVAL.as_secs()) as usize)
    }
}

/// How far the validator has come.
#[derive(Clone, Copy)]
pub(crate) struct LocalIndexes {
    /// The last commit that consensus has applied.
    pub committed: CommitIndex,
    /// The last commit that the evaluator has been given. Later ones wait for fragments.
    pub complete: CommitIndex,
}

impl LocalIndexes {
    /// Returns whether so many commits wait for fragments that no block can be proposed.
    pub fn is_payload_behind(self) -> bool {
        self.committed >= self.complete + MAX_UNEVALUATED_COMMITS as u64
    }
}

/// A blob that is needed, and the most bytes that it can have.
type BlobRequest = (BlobId, u64);

/// The unverified claims of a peer's last summary page.
#[derive(Clone, Copy, Default)]
struct PeerClaims {
    last_commit_index: CommitIndex,
    snapshot_commit_index: CommitIndex,
}

pub(crate) struct CatchUp {
    chain: Arc<Chain>,
    /// The epoch whose committee serves and attests.
    epoch: Arc<Epoch>,
    own_index: Option<ValidatorIndex>,
    snapshot_threshold_commits: u64,
    claims: Vec<PeerClaims>,
    /// The highest values that more than 1/3 of stake claims, so at least one honest validator.
    network: PeerClaims,
    round_trips: RoundTrips,
    downloader: Downloader,
    commits: CommitFetch,
    snapshot: SnapshotFetch,
    backfill: Backfill,
    /// The last complete commit, and when it was reached.
    progress: (CommitIndex, Duration),
    /// The commit index that follows the last probe, and when it was sent.
    last_probe: (CommitIndex, Duration),
    next_log_at: Duration,
    has_new_response: bool,
    /// A snapshot has failed, or has been installed and the next is already preferred. Peers may make
    /// snapshots faster than one downloads, so commits are fetched too.
    needs_commits_too: bool,
}

impl CatchUp {
    pub fn new(
        config: &FollowerConfig,
        epoch: Arc<Epoch>,
        own_index: Option<ValidatorIndex>,
        now: Duration,
    ) -> Self {
        let (validator_count, limits) = (epoch.committee().size(), *epoch.limits());
        Self {
            chain: config.chain.clone(),
            epoch: epoch.clone(),
            own_index,
            snapshot_threshold_commits: config.snapshot_threshold_commits,
            claims: vec![PeerClaims::default(); validator_count],
            network: PeerClaims::default(),
            round_trips: RoundTrips::new(validator_count),
            downloader: Downloader::new(epoch.committee(), limits.blob_chunk_bytes),
            commits: CommitFetch::new(epoch),
            snapshot: SnapshotFetch::default(),
            backfill: Backfill::new(limits),
            progress: (CommitIndex(0), now),
            last_probe: (CommitIndex(0), now),
            next_log_at: now,
            has_new_response: false,
            needs_commits_too: false,
        }
    }

    pub fn network_commit_index(&self) -> CommitIndex {
        self.network.last_commit_index
    }

    /// Returns the longest round trip that more than 1/3 of stake has recently shown, or 0.
    pub fn get_round_trip(&self, now: Duration) -> Duration {
        self.round_trips.get_recent(now)
    }

    /// Leaves out the records of the lost ranges.
    pub fn count_missing_records(&self) -> u64 {
        self.backfill.count_missing_records() - self.backfill.count_lost_records()
    }

    pub fn set_lost_ranges(&mut self, ranges: Vec<RangeInclusive<CheckpointIndex>>) {
        self.backfill.set_lost_ranges(ranges);
    }

    /// Returns whether [`Self::take_commit`] or [`Self::plan_requests`] is due before the next tick.
    pub fn has_work(&self) -> bool {
        self.has_new_response || self.commits.has_downloaded_commit()
    }

    pub fn set_connected(&mut self, peer: ValidatorIndex, is_connected: bool) {
        self.round_trips.forget_requests(peer);
        self.downloader.set_connected(peer, is_connected);
    }

    pub fn set_own_snapshot(&mut self, bytes: crate::SnapshotBytes) {
        self.snapshot.set_own_snapshot(bytes);
    }

    /// Notes the size of the fragments that the next commit orders.
    pub fn record_payload(&mut self, byte_count: usize) {
        self.snapshot.record_payload(byte_count);
    }

    pub fn add_history_gap(&mut self, gap: HistoryGap, latest_snapshot: &Checkpoint) {
        self.backfill.add_gap(gap, latest_snapshot.closed_challenge_end);
    }

    pub fn request_history_sync(&mut self, record_count: u64) {
        self.has_new_response = true;
        self.backfill.request_sync(record_count);
    }

    pub fn handle_history_synced(&mut self) {
        self.has_new_response = true;
        self.backfill.handle_synced();
    }

    /// Forgets the claims, commits and snapshot that peers have sent, which a restart may abandon.
    pub fn forget_network_state(&mut self) {
        self.claims.fill(PeerClaims::default());
        self.network = PeerClaims::default();
        self.commits = CommitFetch::new(self.epoch.clone());
        self.snapshot = SnapshotFetch::default();
    }

    pub fn inherit_backfill(&mut self, previous: Self) {
        self.snapshot.inherit_own_snapshot(previous.snapshot);
        self.backfill = previous.backfill;
        self.backfill.cancel_search();
    }

    /// Returns the epoch of the snapshot that [`Self::take_snapshot`] would return.
    pub fn get_snapshot_epoch(&self, commit_index: CommitIndex) -> Option<EpochIndex> {
        self.snapshot.get_downloaded_epoch(commit_index)
    }

    pub fn handle_response(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        response: CatchUpResponse,
    ) {
        self.has_new_response = true;
        let (blob, offset, chunk) = match response {
            CatchUpResponse::Summaries(page) => {
                return self.handle_summary_page(now, peer, page);
            }
            CatchUpResponse::Chunk { blob, offset, bytes } => (blob, offset, bytes),
            CatchUpResponse::Fragments(_) => return,
            CatchUpResponse::Customers(response) => {
                let mut fetches = self.backfill.iter_customer_fetches();
                if let Some(fetch) = fetches.find(|fetch| fetch.has_query(response.request)) {
                    fetch.handle_response(self.epoch.committee(), peer, response);
                }
                return;
            }
        };
        let is_refusal = chunk.is_none();
        let bytes = self.downloader.handle_chunk(now, peer, blob, offset, chunk);
        if (is_refusal || bytes.is_some()) && self.backfill.is_awaited(blob) {
            self.backfill.search.record_answer(peer);
        }
        let Some(bytes) = bytes else { return };
        let outcome = match blob {
            BlobId::Commits { .. } => self.commits.handle_blob(blob, &bytes),
            BlobId::SnapshotCheckpoint => {
                self.snapshot.handle_checkpoint(&self.chain, &bytes, self.progress.0)
            }
            BlobId::Segment(index, position) => {
                let byte_count = bytes.len();
                let outcome = self.snapshot.handle_segment(&self.chain, (index, position), bytes);
                self.downloader.record_segment(peer, outcome.map(|()| byte_count));
                if self.snapshot.is_downloaded() {
                    self.downloader.reset_latencies();
                }
                outcome
            }
            BlobId::Checkpoints { .. } | BlobId::Records { .. } => {
                self.backfill.handle_blob(&self.chain, (self.epoch.committee(), peer), blob, bytes)
            }
        };
        if outcome.is_none() {
            debug!(%peer, ?blob, "a peer sent data that failed verification");
            self.downloader.penalize_peer(now, peer);
        }
    }

    fn handle_summary_page(&mut self, now: Duration, peer: ValidatorIndex, page: SummaryPage) {
        let SummaryPage { last_commit_index, snapshot_commit_index, summaries } = page;
        self.claims[peer.to_usize()] = PeerClaims { last_commit_index, snapshot_commit_index };
        self.network = PeerClaims {
            last_commit_index: self.find_backed_claim(|claims| claims.last_commit_index),
            snapshot_commit_index: self.find_backed_claim(|claims| claims.snapshot_commit_index),
        };
        if let Some(round_trip) = self.round_trips.record_answer(now, self.epoch.committee(), peer)
        {
            self.downloader.record_round_trip(peer, round_trip);
        }
        self.commits.add_attestation(peer, summaries);
    }

    /// Returns the highest value that more than 1/3 of stake claims to have reached.
    fn find_backed_claim(&self, get_value: impl Fn(&PeerClaims) -> CommitIndex) -> CommitIndex {
        let committee = self.epoch.committee();
        let values = self.claims.iter().map(get_value).map(Reverse);
        let mut values: Vec<_> = values.zip(committee.iter_validators()).collect();
        committee.find_threshold(&mut values, Committee::exceeds_one_third).unwrap_or_default().0
    }

    /// Returns an authenticated snapshot that is ahead of `commit_index`.
    pub fn take_snapshot(
        &mut self,
        commit_index: CommitIndex,
    ) -> Option<(Arc<Snapshot>, SequenceState)> {
        self.needs_commits_too = true;
        self.snapshot.take_snapshot(commit_index)
    }

    /// Returns the attested commit after `commit_index`, and its ignored blocks.
    pub fn take_commit(&mut self, commit_index: CommitIndex) -> Option<(Arc<Commit>, Vec<u32>)> {
        self.commits.take_commit(commit_index)
    }

    /// Returns the backfilled history. Fetching pauses while too much of it awaits a sync.
    pub fn take_history(&mut self) -> Vec<ArchiveCommand> {
        self.backfill.take_commands()
    }

    /// Returns the requests to send. `is_behind` says that honest blocks are far above the DAG,
    /// and `needs_snapshot` that no commit can be applied.
    pub fn plan_requests(
        &mut self,
        now: Duration,
        indexes: LocalIndexes,
        is_behind: bool,
        needs_snapshot: bool,
    ) -> Vec<(ValidatorIndex, CatchUpRequest)> {
        let LocalIndexes { committed: commit_index, complete } = indexes;
        self.has_new_response = false;
        if complete != self.progress.0 {
            self.progress = (complete, now);
        }
        self.commits.discard_through(commit_index);
        if is_behind && self.network.last_commit_index > commit_index && now >= self.next_log_at {
            self.next_log_at = now + PROGRESS_LOG_INTERVAL;
            info!(
                commit_index = commit_index.0,
                network_commit_index = self.network.last_commit_index.0,
                "catching up"
            );
        }
        let link = Link::new(self.round_trips.network(), self.epoch.limits());
        let stall_timeout = COMMIT_STALL_TIMEOUT + 4 * self.epoch.parameters().min_round_interval();
        let is_stalled = now >= self.progress.1 + stall_timeout
            && (complete < commit_index || !self.commits.has_downloaded_commit());
        if is_stalled {
            self.commits.trim_first_range(commit_index);
        }

        // Commits or fragments that do not arrive have been pruned, so a stall also calls for a snapshot.
        let skipped_commits = self.network.snapshot_commit_index.saturating_sub(complete);
        let prefers_snapshot = needs_snapshot
            || skipped_commits >= self.snapshot_threshold_commits.max(1)
            || self.snapshot.is_smaller_than_replay(skipped_commits);
        let are_commits_overdue =
            is_stalled && now >= self.progress.1 + stall_timeout + 3 * link.round_trip;
        self.snapshot.set_claimed_index(self.network.snapshot_commit_index, prefers_snapshot);
        let is_snapshot_needed = prefers_snapshot || are_commits_overdue;
        let mut blobs = self.snapshot.plan_blobs(self.epoch.limits(), complete, is_snapshot_needed);
        self.needs_commits_too &= prefers_snapshot;
        if !needs_snapshot && (!prefers_snapshot || is_stalled || self.needs_commits_too) {
            blobs.extend(self.commits.plan_blobs(link));
        }
        for peer in self.backfill.apply_prefetched(&self.chain, self.epoch.committee()) {
            self.downloader.penalize_peer(now, peer);
        }
        self.finish_backfill_search(now, link.round_trip);
        let customer_requests = self.plan_customer_requests(now, link.round_trip);
        // Prefetching keeps every peer busy, so it yields to commits and snapshots.
        match blobs.is_empty() {
            true => blobs = self.backfill.plan_blobs(),
            false => blobs.extend(self.backfill.plan_blob()),
        }
        let awaited_blob = self.backfill.plan_blob().map(|(blob, _)| blob);
        let (claims, search) = (&self.claims, &self.backfill.search);
        let can_serve = |peer: ValidatorIndex, blob: BlobId| match blob {
            BlobId::Commits { start, count } => {
                claims[peer.to_usize()].last_commit_index >= start + u64::from(count) - 1
            }
            BlobId::SnapshotCheckpoint | BlobId::Segment(..) => {
                claims[peer.to_usize()].snapshot_commit_index > complete
            }
            BlobId::Checkpoints { .. } | BlobId::Records { .. } => {
                Some(blob) != awaited_blob || search.can_ask(now, peer)
            }
        };
        let has_late_chunk = self.downloader.has_late_chunk(now);
        let mut requests = self.downloader.plan_requests(now, link, &blobs, can_serve);
        for (peer, request) in &requests {
            if let CatchUpRequest::Chunk { blob, .. } = request
                && Some(*blob) == awaited_blob
            {
                self.backfill.search.record_request(now, *peer);
            }
        }
        requests.extend(customer_requests);
        if self.downloader.take_snapshot_failure() {
            self.snapshot.forget_checkpoint();
            self.needs_commits_too = true;
        }
        let is_payload_behind = indexes.is_payload_behind();
        let interval = match (is_payload_behind, is_behind) {
            // Summary pages overtake the fragments, without which further commits are of no use.
            (true, _) => COMMIT_STALL_TIMEOUT.max(link.round_trip),
            (false, true) => BEHIND_PROBE_INTERVAL,
            (false, false) => COMMIT_STALL_TIMEOUT,
        };
        let (last_end, last_probe_at) = self.last_probe;
        let is_probe_due = now >= last_probe_at + interval.max(link.round_trip / 8);
        match self.commits.get_probe_start(link).filter(|_| is_behind || is_stalled) {
            Some(start) if is_probe_due || start >= last_end => {
                self.last_probe = (start, now);
                for _ in 0..link.get_probe_depth() {
                    self.request_summary_pages(now, self.last_probe.0, &mut requests);
                    self.last_probe.0 += self.epoch.limits().catch_up_items as u64;
                }
            }
            // This only measures the round trip and refreshes the claims.
            // If the attested commits were pruned, only a new claim reveals the snapshot after them.
            // The same holds while the DAG is current and the fragments arrive too slowly.
            None if is_probe_due && (has_late_chunk || is_stalled || is_payload_behind) => {
                self.last_probe.1 = now;
                self.request_summary_pages(now, EMPTY_PAGE_START, &mut requests);
            }
            _ => {}
        }
        requests
    }

    fn plan_customer_requests(
        &mut self,
        now: Duration,
        round_trip: Duration,
    ) -> Vec<(ValidatorIndex, CatchUpRequest)> {
        let peers = Vec::from_iter(self.downloader.iter_connected_peers());
        let requests = Vec::from_iter(self.backfill.iter_customer_fetches().flat_map(|fetch| {
            fetch.plan_requests(now, round_trip, (self.epoch.committee(), self.own_index), &peers)
        }));
        while self.backfill.release_records() {
            self.has_new_response = true;
        }
        requests
            .into_iter()
            .map(|(peer, request)| (peer, CatchUpRequest::Customers(request)))
            .collect()
    }

    /// Ends the search for the backfill's blob once it has reached every responsive peer, and no
    /// answer is outstanding. Silent peers would cost a timeout in each batch.
    fn finish_backfill_search(&mut self, now: Duration, round_trip: Duration) {
        let (awaited, committee) = (self.backfill.plan_blob(), self.epoch.committee());
        let search = &mut self.backfill.search;
        if awaited.is_none_or(|(blob, _)| self.downloader.is_downloading(blob)) {
            return;
        }
        search.charge_last_peer(now, round_trip, committee);
        let has_quorum_answered = search.has_quorum_answered(committee, self.own_index);
        if search.has_started()
            && !self.downloader.iter_responsive_peers().any(|peer| search.can_ask(now, peer))
            && (has_quorum_answered || !search.include_skipped_peers())
        {
            self.backfill.finish_search(has_quorum_answered);
        }
    }

    /// Asks every peer to attest the commits from `start`.
    fn request_summary_pages(
        &mut self,
        now: Duration,
        start: CommitIndex,
        requests: &mut Vec<(ValidatorIndex, CatchUpRequest)>,
    ) {
        let page = start..start + self.epoch.limits().catch_up_items as u64;
        requests.extend(self.downloader.iter_connected_peers().filter_map(|peer| {
            let start = self.round_trips.open_request(now, peer, page.clone())?;
            Some((peer, CatchUpRequest::Summaries { start }))
        }));
    }
}

/// Decodes exactly `count` concatenated items.
fn decode_items<T: BorshDeserialize>(mut bytes: &[u8], count: usize) -> Option<Vec<T>> {
    let items: Option<_> = (0..count).map(|_| T::deserialize(&mut bytes).ok()).collect();
    items.filter(|_| bytes.is_empty())
}

/// Returns how many of the items with `byte_counts` form the next blob, and their total size: as
/// many as fit in one chunk, and at least one.
fn measure_blob(limits: &Limits, byte_counts: impl Iterator<Item = u64>) -> (u32, u64) {
    let (mut count, mut total) = (0, 0);
    for byte_count in byte_counts.take(limits.catch_up_items) {
        if count > 0 && total + byte_count >= limits.blob_chunk_bytes as u64 {
            break;
        }
        (count, total) = (count + 1, total + byte_count);
    }
    (count, total)
}

/// Draws one of the candidates with a probability that is proportional to its stake.
pub(crate) fn draw_by_stake(
    committee: &Committee,
    seed: &[u8],
    is_candidate: impl Fn(ValidatorIndex) -> bool,
) -> Option<ValidatorIndex> {
    let mut candidates = committee.iter_validators().filter(|&peer| is_candidate(peer));
    let total_stake: Stake = candidates.clone().map(|peer| committee.get_stake(peer)).sum();
    let digest = Digest::hash_bytes(seed);
    let random = u64::from_le_bytes(std::array::from_fn(|index| digest.0[index]));
    let (target, mut cumulative_stake) = (random.checked_rem(total_stake.0)?, Stake(0));
    candidates.find(|&peer| {
        cumulative_stake += committee.get_stake(peer);
        cumulative_stake > target
    })
}
