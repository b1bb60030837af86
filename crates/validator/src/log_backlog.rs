//! The log writes that are not yet durable, and when to sync them.

use std::collections::VecDeque;
use std::time::Duration;

use proofledger_types::{Limits, Round};

/// The writes that one sync covers.
#[derive(Default)]
pub(crate) struct SyncGroup {
    byte_count: usize,
    block_count: usize,
    requested_at: Duration,
    pub has_proposal: bool,
    /// The leader round of the last commit before the sync.
    pub leader_round: Round,
}

/// Log writes that are not yet durable.
#[derive(Default)]
pub(crate) struct LogBacklog {
    requested: VecDeque<SyncGroup>,
    /// The writes since the last requested sync.
    open: SyncGroup,
    last_sync_at: Duration,
    last_finished_at: Duration,
    /// The time that a sync takes however little it writes.
    sync_latency: Duration,
    /// The bytes and the duration of the last finished sync.
    last_sync: (usize, Duration),
    finished_count: u64,
}

impl LogBacklog {
    /// Without own blocks, the log is synced at this interval so that peers can fetch its commits.
    const IDLE_SYNC_INTERVAL: Duration = Duration::from_millis(400);
    /// Peers cannot cause syncs more often than this.
    const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(5);

    pub fn add_bytes(&mut self, byte_count: usize) {
        self.open.byte_count += byte_count;
    }

    pub fn add_block(&mut self) {
        self.open.block_count += 1;
    }

    pub fn count_blocks(&self) -> usize {
        self.requested.iter().chain([&self.open]).map(|group| group.block_count).sum()
    }

    /// Notes that the next sync covers an own block.
    pub fn add_proposal(&mut self) {
        self.open.has_proposal = true;
    }

    pub fn count_bytes(&self) -> usize {
        self.requested.iter().chain([&self.open]).map(|group| group.byte_count).sum()
    }

    /// Returns when to request a sync. One that is running finishes first, so that the next covers
    /// all that has arrived meanwhile.
    pub fn get_sync_time(&self, limits: &Limits) -> Option<Duration> {
        let earliest = self.last_sync_at + Self::MIN_SYNC_INTERVAL;
        let latest = self.last_sync_at + Self::IDLE_SYNC_INTERVAL;
        match self.open.byte_count {
            _ if self.is_syncing() => None,
            _ if self.open.has_proposal => Some(Duration::ZERO),
            0 => None,
            byte_count if byte_count >= limits.dirty_log_bytes => Some(earliest),
            _ => Some(latest),
        }
    }

    /// Returns the number of the sync, from 1.
    pub fn start_sync(&mut self, now: Duration, leader_round: Round) -> u64 {
        self.requested.push_back(SyncGroup {
            leader_round,
            requested_at: now,
            ..std::mem::take(&mut self.open)
        });
        self.last_sync_at = now;
        self.count_started_syncs()
    }

    /// The next sync, which covers every write so far, has this number plus 1.
    pub fn count_started_syncs(&self) -> u64 {
        self.finished_count + self.requested.len() as u64
    }

    /// Makes a sync due within the idle interval, and returns its number.
    pub fn request_sync(&mut self) -> u64 {
        self.add_bytes(1);
        self.count_started_syncs() + 1
    }

    pub fn is_syncing(&self) -> bool {
        !self.requested.is_empty()
    }

    /// Returns how long the oldest requested sync has waited.
    pub fn get_delay(&self, now: Duration) -> Duration {
        self.requested.front().map_or(Duration::ZERO, |group| now - group.requested_at)
    }

    /// The number of syncs that have completed.
    pub fn finished_count(&self) -> u64 {
        self.finished_count
    }

    pub fn has_synced(&self, sync_number: u64) -> bool {
        self.finished_count >= sync_number
    }

    /// Drops the proposal that awaits a sync, because its epoch is over.
    pub fn cancel_completions(&mut self) {
        for group in self.requested.iter_mut().chain([&mut self.open]) {
            let SyncGroup { byte_count, block_count, requested_at, .. } = *group;
            *group = SyncGroup { byte_count, block_count, requested_at, ..SyncGroup::default() };
        }
    }

    /// Returns the part of an acknowledgement's wait, for the running sync and for its own, that
    /// fewer bytes would save.
    pub fn queue_delay(&self) -> Duration {
        2 * (self.last_sync.1 - self.sync_latency)
    }

    /// The latency is the whole time of a sync of up to `max_small_bytes`. Of a larger one, which can
    /// show a queue, it is at least the time that the rate of the previous sync does not explain.
    pub fn finish_sync(&mut self, now: Duration, max_small_bytes: usize) -> SyncGroup {
        self.finished_count += 1;
        let group = self.requested.pop_front().expect("the host reports each sync once");
        let started_at = std::mem::replace(&mut self.last_finished_at, now).max(group.requested_at);
        let duration = now.saturating_sub(started_at);
        let (last_bytes, last_duration) =
            std::mem::replace(&mut self.last_sync, (group.byte_count, duration));
        let transfer_time = match group.byte_count <= max_small_bytes {
            true => Duration::ZERO,
            false => last_duration.mul_f64(group.byte_count as f64 / last_bytes.max(1) as f64),
        };
        self.sync_latency =
            self.sync_latency.clamp(duration.saturating_sub(transfer_time), duration);
        group
    }
}

#[test]
fn queue_delay_shows_a_lack_of_bandwidth_but_no_latency() {
    // Each case has the kilobytes and milliseconds of its syncs, and the expected delay after the last.
    for (syncs, expected_ms) in [
        ([(500, 5), (500, 355), (35_000, 355)], 10),
        ([(10, 350), (35_000, 350), (35_000, 350)], 0),
        ([(10, 1), (500, 50), (5000, 500)], 998),
        ([(10, 350), (500, 5), (5000, 50)], 90),
    ] {
        let (mut log, mut now) = (LogBacklog::default(), Duration::ZERO);
        for (kilobytes, duration_ms) in syncs {
            log.add_bytes(1000 * kilobytes);
            log.start_sync(now, Round(0));
            now += Duration::from_millis(duration_ms);
            log.finish_sync(now, 100_000);
        }
        assert_eq!(log.queue_delay(), Duration::from_millis(expected_ms), "{syncs:?}");
    }
}
