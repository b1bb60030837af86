//! Emulated wide-area delay for benchmarks, which needs no privileges.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use proofledger_types::ValidatorId;
use serde::{Deserialize, Serialize};

use crate::Frame;

/// The emulated conditions of what one validator sends to one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkConditions {
    pub delay_us: u64,
    /// Each burst of messages gets a uniformly random extra delay of up to this much. Order is kept.
    pub jitter_us: u64,
    /// Messages are dropped silently.
    pub is_cut: bool,
}

/// Frames for one peer that are queued within this time share their jitter. Without emulation they
/// would share one write and one packet.
const BURST_DURATION: Duration = Duration::from_millis(1);

/// Frames that wait for their emulated delay. It holds what is sent during the longest delay.
#[derive(Default)]
pub(crate) struct DelayQueue {
    /// Keyed by due time and then by arrival number.
    frames: BTreeMap<(Instant, u64), (ValidatorId, Frame)>,
    arrival_count: u64,
    last_due_at: BTreeMap<ValidatorId, Instant>,
    /// For each peer, the start and the jitter of the latest burst.
    bursts: BTreeMap<ValidatorId, Option<(Instant, Duration)>>,
}

impl DelayQueue {
    pub fn push_frame(
        &mut self,
        peer: ValidatorId,
        frame: Frame,
        link: LinkConditions,
        extra_delay: Duration,
    ) {
        let (now, burst) = (Instant::now(), self.bursts.entry(peer).or_default());
        burst.take_if(|(started_at, _)| now >= *started_at + BURST_DURATION);
        let draw_jitter = || Duration::from_micros(rand::random_range(0..=link.jitter_us));
        let &mut (_, jitter) = burst.get_or_insert_with(|| (now, draw_jitter()));
        let delay = Duration::from_micros(link.delay_us) + jitter;
        let due_at = self.last_due_at.entry(peer).or_insert(now);
        *due_at = (now + delay + extra_delay).max(*due_at);
        self.arrival_count += 1;
        self.frames.insert((*due_at, self.arrival_count), (peer, frame));
    }

    pub fn pop_due_frame(&mut self, now: Instant) -> Option<(ValidatorId, Frame)> {
        self.frames.first_entry().filter(|entry| entry.key().0 <= now).map(|entry| entry.remove())
    }

    pub fn get_next_due_time(&self) -> Option<Instant> {
        self.frames.keys().next().map(|&(due_at, _)| due_at)
    }

    pub fn discard_frames(&mut self, peer: ValidatorId) {
        self.frames.retain(|_, (recipient, _)| *recipient != peer);
    }
}
