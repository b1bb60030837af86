//! Chooses the *source*, which supplies a snapshot's checkpoint and keeps that snapshot.
//!
//! A faulty source can name a snapshot that no honest peer has any more, and withhold its segments. Each
//! attempt after the first is therefore drawn by stake: two in three are honest.

use std::time::Duration;

use proofledger_types::{Committee, ValidatorIndex};

use super::{Link, RETRY_DELAY};
use crate::catch_up::draw_by_stake;

/// The average time per chunk, without round trips, above which a download is first abandoned.
const INITIAL_CHUNK_TIME: Duration = Duration::from_millis(500);
/// That time applies again after this long without a download. Otherwise faulty peers would double it
/// in one catch-up after another.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct SnapshotSource {
    committee: Committee,
    /// The peer of the latest attempt.
    pub peer: Option<ValidatorIndex>,
    /// When that attempt requested its first segment.
    pub started_at: Option<Duration>,
    /// The chunks of the segments that it has verified, from any peer.
    pub chunk_count: usize,
    max_chunk_time: Duration,
    next_draw_at: Duration,
    /// When a download was last in progress.
    checked_at: Duration,
}

impl SnapshotSource {
    pub fn new(committee: &Committee) -> Self {
        Self {
            committee: committee.clone(),
            peer: None,
            started_at: None,
            chunk_count: 0,
            max_chunk_time: INITIAL_CHUNK_TIME,
            next_draw_at: Duration::ZERO,
            checked_at: Duration::ZERO,
        }
    }

    pub fn draw_peer(
        &mut self,
        now: Duration,
        is_available: impl Fn(ValidatorIndex) -> bool,
    ) -> Option<ValidatorIndex> {
        if now < self.next_draw_at {
            return None;
        }
        self.next_draw_at = now + RETRY_DELAY;
        draw_by_stake(&self.committee, &now.as_nanos().to_le_bytes(), is_available)
    }

    /// Returns whether `elapsed` is too long for `chunk_count` chunks. The limit then doubles,
    /// because the own link may be the cause.
    pub fn abandon_if_slow(
        &mut self,
        now: Duration,
        link: Link,
        elapsed: Duration,
        chunk_count: usize,
    ) -> bool {
        if now > std::mem::replace(&mut self.checked_at, now) + IDLE_TIMEOUT {
            self.max_chunk_time = INITIAL_CHUNK_TIME;
        }
        let chunk_time = self.max_chunk_time + link.round_trip / (1 + link.extra_chunks as u32);
        let is_slow = elapsed > chunk_time * chunk_count as u32;
        if is_slow {
            self.max_chunk_time *= 2;
        }
        is_slow
    }
}
