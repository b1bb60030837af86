//! Downloads blobs in chunks, each from one peer, and prefers the peers that answer fastest.

mod snapshot_source;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use proofledger_types::{Committee, ValidatorIndex, encode};

use super::{BlobRequest, Link, draw_by_stake};
use crate::{BlobId, CatchUpRequest};
use snapshot_source::SnapshotSource;

/// A chunk is due within this time plus the peer's latency and two round trips of the link.
const CHUNK_TIMEOUT: Duration = Duration::from_millis(1500);
/// The limit of that timeout without the round trips.
const MAX_CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout doubles with each consecutive timeout of a reachable peer, up to this many times.
const MAX_TIMEOUT_DOUBLINGS: u32 = 5;
/// A peer that failed gets no request for this long.
const RETRY_DELAY: Duration = Duration::from_millis(300);
/// The latency assumed for a peer that has not answered anything.
const UNKNOWN_LATENCY: Duration = Duration::from_millis(500);
/// The further small blobs that one peer serves at once.
const EXTRA_SMALL_BLOBS: usize = 3;
/// A peer counts as unresponsive after this many consecutive timeouts.
const UNRESPONSIVE_TIMEOUT_COUNT: u32 = 2;

#[derive(Clone, Default)]
struct Peer {
    is_connected: bool,
    /// The duration of its last answer, plus a charge for each failure since.
    latency: Option<Duration>,
    /// A charge for each false or broken-off answer. Later answers do not reset it.
    penalty: Duration,
    /// The chunks that have timed out since its last answer.
    timeout_count: u32,
    /// The backoff that its last timeout causes once it shows that it is reachable. A partition or a
    /// silent peer says nothing about the rate of the downlink.
    pending_doubling_count: u32,
    retry_at: Duration,
}

impl Peer {
    fn get_latency(&self) -> Duration {
        self.latency.unwrap_or(UNKNOWN_LATENCY)
    }
}

struct Download {
    peer: ValidatorIndex,
    bytes: Vec<u8>,
    max_bytes: u64,
    started_at: Duration,
    /// The highest `Downloader::doubling_count` since `started_at`.
    doubling_count: u32,
    /// When each of the chunks that follow `bytes` was requested.
    request_times: VecDeque<Duration>,
}

pub(super) struct Downloader {
    committee: Committee,
    chunk_bytes: usize,
    peers: Vec<Peer>,
    downloads: BTreeMap<BlobId, Download>,
    snapshot_source: SnapshotSource,
    has_snapshot_failed: bool,
    /// The backoff of new downloads. On a slow downlink every peer times out, and each abandoned
    /// answer still takes its share of that link from the next one.
    doubling_count: u32,
}

impl Downloader {
    pub fn new(committee: &Committee, chunk_bytes: usize) -> Self {
        let peers = vec![Peer::default(); committee.size()];
        let snapshot_source = SnapshotSource::new(committee);
        Self {
            committee: committee.clone(),
            chunk_bytes,
            peers,
            downloads: BTreeMap::new(),
            snapshot_source,
            has_snapshot_failed: false,
            doubling_count: 0,
        }
    }

    /// Any change of a connection loses the requests that were in flight on it.
    pub fn set_connected(&mut self, peer: ValidatorIndex, is_connected: bool) {
        self.peers[peer.to_usize()].is_connected = is_connected;
        while let Some((&blob, _)) =
            self.downloads.iter().find(|(_, download)| download.peer == peer)
        {
            self.fail_download(Duration::ZERO, blob);
        }
    }

    pub fn iter_connected_peers(&self) -> impl Iterator<Item = ValidatorIndex> {
        let peers = self.peers.iter().zip(0..).filter(|(peer, _)| peer.is_connected);
        peers.map(|(_, index)| ValidatorIndex(index))
    }

    /// Iterates over the connected peers, except those whose last requests have all timed out.
    pub fn iter_responsive_peers(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.iter_connected_peers()
            .filter(|peer| self.peers[peer.to_usize()].timeout_count < UNRESPONSIVE_TIMEOUT_COUNT)
    }

    pub fn is_downloading(&self, blob: BlobId) -> bool {
        self.downloads.contains_key(&blob)
    }

    /// Records that `peer` has answered a summary request, which overtakes its chunks.
    pub fn record_round_trip(&mut self, peer: ValidatorIndex, round_trip: Duration) {
        let peer = &mut self.peers[peer.to_usize()];
        peer.latency.get_or_insert(round_trip);
        let doubling_count = std::mem::take(&mut peer.pending_doubling_count);
        self.doubling_count = self.doubling_count.max(doubling_count);
        // The retry has started before this answer.
        for download in self.downloads.values_mut() {
            download.doubling_count = download.doubling_count.max(doubling_count);
        }
    }

    /// Records that a complete blob from `peer` failed verification.
    pub fn penalize_peer(&mut self, now: Duration, peer: ValidatorIndex) {
        let peer = &mut self.peers[peer.to_usize()];
        peer.penalty += CHUNK_TIMEOUT;
        peer.retry_at = now + RETRY_DELAY;
    }

    /// Call it after a verified snapshot, which replaces the commits that honest peers refused.
    pub fn reset_latencies(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.latency = None);
    }

    /// Records a segment from `peer`, with its size if it passed verification.
    pub fn record_segment(&mut self, peer: ValidatorIndex, byte_count: Option<usize>) {
        match byte_count {
            Some(count) => self.snapshot_source.chunk_count += 1 + count / self.chunk_bytes,
            None => self.has_snapshot_failed |= self.snapshot_source.peer == Some(peer),
        }
    }

    /// Returns the segment that the peer which has named the snapshot is sending.
    fn find_source_download(&self) -> Option<(&BlobId, &Download)> {
        self.downloads.iter().find(|(blob, download)| {
            matches!(blob, BlobId::Segment(..)) && self.snapshot_source.peer == Some(download.peer)
        })
    }

    /// Returns whether a snapshot download has failed since the last call.
    pub fn take_snapshot_failure(&mut self) -> bool {
        std::mem::take(&mut self.has_snapshot_failed)
    }

    /// Returns whether a chunk is later than a fast link would deliver it.
    pub fn has_late_chunk(&self, now: Duration) -> bool {
        let mut times =
            self.downloads.values().filter_map(|download| download.request_times.front());
        times.any(|&requested_at| now >= requested_at + CHUNK_TIMEOUT)
    }

    fn fail_download(&mut self, now: Duration, blob: BlobId) {
        let download = self.abort_download(blob);
        let peer = &mut self.peers[download.peer.to_usize()];
        peer.latency = Some(peer.get_latency() + CHUNK_TIMEOUT);
        self.penalize_peer(now, download.peer);
    }

    /// Honest peers prune, so a refusal is charged only the time that it wasted. A full timeout
    /// would soon rank them after faulty peers that answer slowly.
    fn record_refusal(&mut self, now: Duration, blob: BlobId) {
        let Download { peer, bytes, started_at, .. } = self.abort_download(blob);
        let peer = &mut self.peers[peer.to_usize()];
        let charged = if bytes.is_empty() {
            peer.latency.get_or_insert(UNKNOWN_LATENCY)
        } else {
            &mut peer.penalty
        };
        *charged += RETRY_DELAY.max(now - started_at);
        peer.retry_at = now + RETRY_DELAY;
    }

    fn abort_download(&mut self, blob: BlobId) -> Download {
        let download = self.downloads.remove(&blob).expect("the caller found the download");
        self.has_snapshot_failed |=
            matches!(blob, BlobId::Segment(..)) && self.snapshot_source.peer == Some(download.peer);
        download
    }

    /// Returns the whole blob when `chunk` is its last. A chunk that was not requested is ignored.
    pub fn handle_chunk(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        blob: BlobId,
        offset: u64,
        chunk: Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        self.peers[peer.to_usize()].timeout_count = 0;
        let download = self.downloads.get_mut(&blob)?;
        if (download.peer, download.bytes.len() as u64) != (peer, offset) {
            return None;
        }
        let requested_at = download.request_times.pop_front()?;
        let max_length = (download.max_bytes - offset).min(self.chunk_bytes as u64);
        let Some(chunk) = chunk else {
            self.record_refusal(now, blob);
            return None;
        };
        if chunk.len() as u64 > max_length {
            self.fail_download(now, blob);
            return None;
        }
        self.peers[peer.to_usize()].latency = Some(now - requested_at);
        // The next lower timeout would have been twice as long as this answer needed.
        if 4 * (now - requested_at) < CHUNK_TIMEOUT * (1 << self.doubling_count) {
            self.doubling_count = self.doubling_count.saturating_sub(1);
        }
        let is_last = chunk.len() < self.chunk_bytes;
        match offset {
            0 => download.bytes = chunk,
            _ => download.bytes.extend(chunk),
        }
        is_last.then(|| self.downloads.remove(&blob))?.map(|download| download.bytes)
    }

    /// Makes the downloads match `blobs`, most urgent first, and returns the requests to send. A
    /// peer serves one chunk at a time, plus `link.extra_chunks`.
    pub fn plan_requests(
        &mut self,
        now: Duration,
        link: Link,
        blobs: &[BlobRequest],
        can_serve: impl Fn(ValidatorIndex, BlobId) -> bool,
    ) -> Vec<(ValidatorIndex, CatchUpRequest)> {
        self.downloads.retain(|blob, _| blobs.iter().any(|(needed, _)| needed == blob));
        let mut requests = Vec::new();
        for &(blob, max_bytes) in blobs {
            let link = self.widen_link(link, blob, max_bytes);
            let download = self.downloads.get(&blob);
            if let Some(download) = download.filter(|download| self.is_overdue(now, link, download))
            {
                let peer = &mut self.peers[download.peer.to_usize()];
                peer.timeout_count += 1;
                peer.pending_doubling_count =
                    MAX_TIMEOUT_DOUBLINGS.min(download.doubling_count + 1);
                self.fail_download(now, blob);
            } else if self.abandon_slow_snapshot(now, link, blob) {
                self.fail_download(now, blob);
            }
            if !self.downloads.contains_key(&blob)
                && let Some(peer) =
                    self.choose_source(now, link, blob, |peer| can_serve(peer, blob))
            {
                self.downloads.insert(
                    blob,
                    Download {
                        peer,
                        bytes: Vec::new(),
                        max_bytes,
                        started_at: now,
                        doubling_count: self.doubling_count,
                        request_times: VecDeque::new(),
                    },
                );
            }
            while let Some(request) = self.open_request(now, link, blob) {
                requests.push(request);
            }
        }
        requests
    }

    /// Lets a peer serve several small blobs of the history or a snapshot at once, unless chunks have timed out.
    fn widen_link(&self, link: Link, blob: BlobId, max_bytes: u64) -> Link {
        let max_small_bytes = match blob {
            BlobId::Checkpoints { .. } | BlobId::Records { .. } => self.chunk_bytes / 2,
            // The size of a segment is exact. Together they take no longer than half a chunk.
            BlobId::Segment(..) => self.chunk_bytes / (2 * (1 + EXTRA_SMALL_BLOBS)),
            BlobId::Commits { .. } | BlobId::SnapshotCheckpoint => return link,
        };
        let is_small = max_bytes <= max_small_bytes as u64 && self.doubling_count == 0;
        Link {
            extra_chunks: link.extra_chunks + if is_small { EXTRA_SMALL_BLOBS } else { 0 },
            ..link
        }
    }

    /// Returns the request for the next chunk of `blob`, if there is one and its peer has capacity.
    fn open_request(
        &mut self,
        now: Duration,
        link: Link,
        blob: BlobId,
    ) -> Option<(ValidatorIndex, CatchUpRequest)> {
        let peer = self.downloads.get(&blob)?.peer;
        let has_capacity = self.count_open_requests(peer) <= link.extra_chunks;
        let download = self.downloads.get_mut(&blob)?;
        let offset =
            (download.bytes.len() + download.request_times.len() * self.chunk_bytes) as u64;
        (has_capacity && offset <= download.max_bytes).then(|| {
            download.request_times.push_back(now);
            (peer, CatchUpRequest::Chunk { blob, offset })
        })
    }

    fn count_open_requests(&self, peer: ValidatorIndex) -> usize {
        self.iter_downloads(peer).map(|download| download.request_times.len()).sum()
    }

    fn iter_downloads(&self, peer: ValidatorIndex) -> impl Iterator<Item = &Download> {
        self.downloads.values().filter(move |download| download.peer == peer)
    }

    fn is_overdue(&self, now: Duration, link: Link, download: &Download) -> bool {
        let latency = self.peers[download.peer.to_usize()].get_latency();
        let backoff = CHUNK_TIMEOUT * (1 << download.doubling_count);
        let timeout =
            (CHUNK_TIMEOUT + latency).min(MAX_CHUNK_TIMEOUT).max(backoff) + 2 * link.round_trip;
        download.request_times.front().is_some_and(|&requested_at| now >= requested_at + timeout)
    }

    /// Returns whether `blob` is the source's segment of a snapshot whose segments arrive too slowly.
    fn abandon_slow_snapshot(&mut self, now: Duration, link: Link, blob: BlobId) -> bool {
        let Some((_, download)) = self.find_source_download().filter(|found| *found.0 == blob)
        else {
            return false;
        };
        let chunk_count =
            self.snapshot_source.chunk_count + download.bytes.len() / self.chunk_bytes;
        let started_at = self.snapshot_source.started_at.unwrap_or(download.started_at);
        let elapsed = (now - started_at).saturating_sub(MAX_CHUNK_TIMEOUT + 2 * link.round_trip);
        self.snapshot_source.abandon_if_slow(now, link, elapsed, chunk_count)
    }

    fn choose_source(
        &mut self,
        now: Duration,
        link: Link,
        blob: BlobId,
        can_serve: impl Fn(ValidatorIndex) -> bool,
    ) -> Option<ValidatorIndex> {
        let is_source_idle =
            matches!(blob, BlobId::Segment(..)) && self.find_source_download().is_none();
        // `retry_at` is ignored, because honest peers keep refusing the pruned commits.
        let is_available =
            |peer: ValidatorIndex| self.peers[peer.to_usize()].is_connected && can_serve(peer);
        match (blob, self.snapshot_source.peer) {
            (BlobId::SnapshotCheckpoint, previous) => {
                let peer = match previous {
                    Some(_) => self.snapshot_source.draw_peer(now, is_available),
                    None => self.choose_peer(now, link, &can_serve),
                };
                (self.snapshot_source.started_at, self.snapshot_source.chunk_count) = (None, 0);
                Some(*self.snapshot_source.peer.insert(peer?))
            }
            // Only the source must have the snapshot, so it always gets one of the segments.
            (_, Some(peer)) if is_source_idle => {
                self.snapshot_source.started_at.get_or_insert(now);
                self.has_snapshot_failed |= !is_available(peer);
                is_available(peer).then_some(peer)
            }
            _ => self.choose_peer(now, link, can_serve),
        }
    }

    /// Returns the best peer with capacity, unless waiting for a much better busy one is faster. Blobs are
    /// applied in order, so one slow peer would otherwise hold back all the others.
    ///
    /// During a backoff the peer is drawn by stake, because faulty peers can all rank first, and each
    /// would then double the timeout.
    fn choose_peer(
        &self,
        now: Duration,
        link: Link,
        can_serve: impl Fn(ValidatorIndex) -> bool,
    ) -> Option<ValidatorIndex> {
        let get_cost = |index: ValidatorIndex| {
            let peer = &self.peers[index.to_usize()];
            peer.get_latency() + peer.penalty
        };
        let iter_candidates = || self.iter_connected_peers().filter(|&peer| can_serve(peer));
        let max_cost =
            iter_candidates().map(get_cost).min()? + UNKNOWN_LATENCY.max(link.round_trip);
        // A download between two chunks still occupies its peer.
        let get_load = |peer| self.count_open_requests(peer).max(self.iter_downloads(peer).count());
        let is_available = |peer: ValidatorIndex| {
            self.peers[peer.to_usize()].retry_at <= now && get_load(peer) <= link.extra_chunks
        };
        let draw_peer = || {
            let seed = encode(&(now.as_nanos(), self.downloads.len()));
            draw_by_stake(&self.committee, &seed, |index| {
                let Peer { is_connected, timeout_count, .. } = self.peers[index.to_usize()];
                is_connected && timeout_count == 0 && can_serve(index) && is_available(index)
            })
        };
        (self.doubling_count > 0).then(draw_peer).flatten().or_else(|| {
            iter_candidates()
                .filter(|&peer| get_cost(peer) <= max_cost && is_available(peer))
                .min_by_key(|&peer| (get_load(peer), get_cost(peer)))
        })
    }
}
