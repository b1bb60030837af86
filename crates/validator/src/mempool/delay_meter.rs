//! Estimates how long new evidence waits before it enters a fragment.

use std::collections::VecDeque;
use std::time::Duration;

use proofledger_types::QueueDelay;

use super::Signer;

/// The weight of a sample of the byte rate falls to 1/e in this time, and a wait for verification
/// counts for this long.
const MEMORY: Duration = Duration::from_secs(1);
/// The sample that the rate is based on before the queue has been busy.
const PRIOR_BYTES: f64 = 8192.0;
const PRIOR_SECONDS: f64 = 0.02;
/// The most waits for verification of which the median is taken.
const MAX_WAIT_COUNT: usize = 63;
/// The most waiting that one recent new item can explain. A signer can wait behind its own useless
/// requests at no cost, but it has only so many obligations.
const MAX_WAIT_PER_NEW_ITEM: Duration = Duration::from_millis(4);
/// New items explain a wait of at most this multiple of the time that their verification took. The
/// multiple covers their HTTP requests. Invalid requests and copies explain no wait.
const MAX_WAIT_PER_VERIFICATION_TIME: u32 = 2;
/// The weight of a verification time falls to 1/e in this time. It is long, so that a lasting
/// overload saturates even if other clients leave new evidence only 4% of a thread.
const VERIFICATION_MEMORY: Duration = Duration::from_secs(4);

struct VerificationWait {
    signer: Signer,
    duration: Duration,
    ended_at: Duration,
}

#[derive(Default)]
pub(super) struct DelayMeter {
    /// The decayed sums of the bytes and the seconds of the intervals that had a backlog.
    busy_bytes: f64,
    busy_seconds: f64,
    /// The decayed sum of the waits that new items of evidence explain. An item that waited less
    /// than saturation takes counts in part, so that prompt items explain no other's wait.
    explained_by_count: Duration,
    /// The same by the time that their verification took.
    explained_by_time: Duration,
    is_busy: bool,
    updated_at: Duration,
    /// When a batch last left the queue, or no evidence was queued.
    progressed_at: Duration,
    /// The latest waits for verification. Each signer has one at most, so that a client which waits
    /// behind its own requests does not set the median.
    verification_waits: VecDeque<VerificationWait>,
    delay: Duration,
}

impl DelayMeter {
    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// Records that `new_item_count` items waited for `duration`, and that verifying them took
    /// `verification_time`.
    pub fn record_verification(
        &mut self,
        now: Duration,
        signer: Signer,
        duration: Duration,
        new_item_count: usize,
        verification_time: Option<Duration>,
    ) {
        let weight = duration.div_duration_f64(QueueDelay::SATURATED.to_duration()).min(1.0);
        let item_limit = MAX_WAIT_PER_NEW_ITEM * new_item_count as u32;
        let time_limit =
            verification_time.map_or(item_limit, |time| time * MAX_WAIT_PER_VERIFICATION_TIME);
        self.explained_by_count += item_limit.mul_f64(weight);
        self.explained_by_time += item_limit.min(time_limit).mul_f64(weight);
        self.verification_waits.retain(|wait| wait.signer != signer);
        if self.verification_waits.len() == MAX_WAIT_COUNT {
            self.verification_waits.pop_front();
        }
        self.verification_waits.push_back(VerificationWait { signer, duration, ended_at: now });
    }

    /// Records that `taken_bytes` have left the queue. `has_backlog` says whether any batch remains,
    /// and `evidence_bytes` is the size of the new evidence in those batches.
    pub fn record_service(
        &mut self,
        now: Duration,
        taken_bytes: usize,
        has_backlog: bool,
        evidence_bytes: usize,
    ) {
        let interval = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        let compute_decay = |memory| (-interval.div_duration_f64(memory)).exp();
        let decay = compute_decay(MEMORY);
        (self.busy_bytes, self.busy_seconds) = (decay * self.busy_bytes, decay * self.busy_seconds);
        self.explained_by_count = self.explained_by_count.mul_f64(decay);
        self.explained_by_time = self.explained_by_time.mul_f64(compute_decay(VERIFICATION_MEMORY));
        // The interval in which a backlog begins was not busy, and the one in which it ends was.
        let was_busy = std::mem::replace(&mut self.is_busy, has_backlog);
        if was_busy || has_backlog {
            self.busy_bytes += taken_bytes as f64;
        }
        if was_busy {
            self.busy_seconds += (1.0 - decay) * MEMORY.as_secs_f64();
        }
        if !was_busy || taken_bytes > 0 || evidence_bytes == 0 {
            self.progressed_at = now;
        }
        let byte_rate = (PRIOR_BYTES + self.busy_bytes) / (PRIOR_SECONDS + self.busy_seconds);
        let service_time = Duration::from_secs_f64(evidence_bytes as f64 / byte_rate);
        let explained_wait = self.explained_by_count.min(self.explained_by_time);
        let verification_wait = self.find_median_wait(now).min(explained_wait);
        self.delay = service_time.max(now - self.progressed_at) + verification_wait;
    }

    fn find_median_wait(&mut self, now: Duration) -> Duration {
        let is_old = |wait: &mut VerificationWait| wait.ended_at + MEMORY <= now;
        while self.verification_waits.pop_front_if(is_old).is_some() {}
        let mut waits: Vec<_> = self.verification_waits.iter().map(|wait| wait.duration).collect();
        waits.sort_unstable();
        waits.get(waits.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }
}
