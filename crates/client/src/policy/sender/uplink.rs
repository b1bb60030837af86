//! Limits the bytes that a session has in flight to all validators together, copies included.
//!
//! A validator's window says nothing about the client's own link, and the queue of a slow link looks
//! like slow validators. So first sends take what the link delivers in a second, and copies half as
//! much. A faulty validator never answers, so time frees the room of a copy, but only at a fraction of
//! the link's rate. Copies therefore cannot fill the link, and nobody can stop them.
//!
//! Proofs take no room from responses, while responses take room from proofs.

use std::time::Duration;

use crate::policy::view::MIN_TIMEOUT;
use crate::policy::{Attempt, Batch};

/// The limit is what the link delivers in this time.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(1);
/// A link of 96 kbit/s needs 11 s for it. A fast link multiplies it with each round trip.
const INITIAL_LIMIT_BYTES: usize = 128 << 10;
const MIN_LIMIT_BYTES: usize = 32 << 10;
const MAX_LIMIT_BYTES: usize = 64 << 20;
/// Time frees the link's bytes of one second in this long, so copies take an eighth of a full link.
const COPY_DRAIN_TIME: Duration = Duration::from_secs(8);

/// A batch is not copied within this multiple of its own time on the link, which it shares with others.
const TRANSFER_TIME_FACTOR: f64 = 4.0;
/// A cold estimate would let each censor hold an extent for 7 s. Extents need 0.8 Mbit/s, and this is
/// four times their transfer at that rate.
const MAX_TRANSFER_TIME: Duration = Duration::from_millis(2500);
/// The timeout of every send covers the transfer of this many bytes.
const TIMEOUT_COVERED_BYTES: usize = 8 << 10;

/// Bytes that count against a limit.
#[derive(Clone, Copy, Debug, Default)]
struct Usage {
    total_bytes: usize,
    response_bytes: usize,
}

impl Usage {
    /// Returns the bytes with which `batch` competes.
    fn count_competing(self, batch: &Batch) -> usize {
        if batch.is_response() { self.response_bytes } else { self.total_bytes }
    }

    fn add_batch(&mut self, batch: &Batch) {
        self.total_bytes += batch.byte_count;
        self.response_bytes += if batch.is_response() { batch.byte_count } else { 0 };
    }

    fn remove_batch(&mut self, batch: &Batch) {
        let response_bytes = if batch.is_response() { batch.byte_count } else { 0 };
        self.total_bytes = self.total_bytes.saturating_sub(batch.byte_count);
        self.response_bytes = self.response_bytes.saturating_sub(response_bytes);
    }
}

#[derive(Debug)]
pub(super) struct Uplink {
    limit_bytes: usize,
    /// What the link delivers in [`MAX_QUEUE_TIME`]. Unlike the limit, it only follows receipts.
    measured_bytes: usize,
    /// Each batch counts once, from its send until its answer or the end of its backoff.
    flight: Usage,
    /// The copies at `copied_at`. Those of the fallback do not count.
    copies: Usage,
    copied_at: Duration,
    /// When a batch last left the queue, or the latest end of a backoff.
    active_until: Duration,
    receipted_at: Duration,
    /// The same for a [large](Batch::is_large) batch.
    pub large_receipted_at: Duration,
    /// The latest time at which a request with a receipt was sent.
    receipted_send_time: Duration,
}

impl Default for Uplink {
    fn default() -> Self {
        Self {
            limit_bytes: INITIAL_LIMIT_BYTES,
            measured_bytes: MIN_LIMIT_BYTES,
            flight: Usage::default(),
            copies: Usage::default(),
            copied_at: Duration::ZERO,
            active_until: Duration::ZERO,
            receipted_at: Duration::ZERO,
            large_receipted_at: Duration::ZERO,
            receipted_send_time: Duration::ZERO,
        }
    }
}

impl Uplink {
    /// A limit that refusals have lowered admits one more batch per timeout. Only a receipt raises it
    /// again, and the batch in flight may be at a validator that never answers.
    pub fn has_room(&self, now: Duration, batch: &Batch) -> bool {
        let flight_bytes = self.flight.count_competing(batch);
        let is_probe_due = flight_bytes < MIN_LIMIT_BYTES && now >= self.active_until + MIN_TIMEOUT;
        flight_bytes < self.limit_bytes || is_probe_due
    }

    #[cfg(test)]
    pub fn set_limit(&mut self, limit_bytes: usize) {
        (self.limit_bytes, self.measured_bytes) = (limit_bytes, limit_bytes);
    }

    pub fn count_flight_bytes(&self) -> usize {
        self.flight.total_bytes
    }

    pub fn set_in_flight(&mut self, batch: &Batch, is_in_flight: bool) {
        if is_in_flight { self.flight.add_batch(batch) } else { self.flight.remove_batch(batch) }
    }

    /// Returns the limit, whatever validators have refused.
    fn get_link_bytes(&self) -> usize {
        self.limit_bytes.max(MIN_LIMIT_BYTES)
    }

    fn get_copies(&self, now: Duration) -> Usage {
        let fraction = now.saturating_sub(self.copied_at).div_duration_f64(COPY_DRAIN_TIME);
        let drained_bytes = (fraction * self.measured_bytes as f64) as usize;
        Usage {
            total_bytes: self.copies.total_bytes.saturating_sub(drained_bytes),
            response_bytes: self.copies.response_bytes.saturating_sub(drained_bytes),
        }
    }

    pub fn has_copy_room(&self, now: Duration, batch: &Batch) -> bool {
        self.get_copies(now).count_competing(batch) < self.get_link_bytes() / 2
    }

    /// Returns how long the link alone can keep a send of `batch` from its answer.
    pub fn get_transfer_time(&self, batch: &Batch) -> Duration {
        let byte_count = batch.byte_count.saturating_sub(TIMEOUT_COVERED_BYTES);
        let factor = TRANSFER_TIME_FACTOR * byte_count as f64 / self.measured_bytes as f64;
        MAX_QUEUE_TIME.mul_f64(factor).min(MAX_TRANSFER_TIME)
    }

    pub fn record_copy(&mut self, now: Duration, batch: &Batch) {
        (self.copies, self.copied_at) = (self.get_copies(now), now);
        self.copies.add_batch(batch);
    }

    /// Frees the room of a copy whose answer, after `latency`, shows that the link had no queue.
    pub fn record_copy_answer(&mut self, batch: &Batch, latency: Duration) {
        if latency < MAX_QUEUE_TIME / 2 {
            self.copies.remove_batch(batch);
        }
    }

    /// Records that a batch leaves the queue, or ends its backoff, at `time`.
    pub fn defer_probe(&mut self, time: Duration) {
        self.active_until = self.active_until.max(time);
    }

    /// Returns how long the bytes in flight may delay a new request.
    pub fn get_queue_time(&self) -> Duration {
        2 * MAX_QUEUE_TIME.mul_f64(self.flight.total_bytes as f64 / self.get_link_bytes() as f64)
    }

    /// Records that the network refuses evidence. Repeated refusals leave room for one batch.
    pub fn record_refusal(&mut self) {
        self.limit_bytes = self.limit_bytes.min(self.flight.total_bytes).div_ceil(2).max(1);
    }

    /// Returns the time of the last receipt, unless a request that was sent after `sent_at` has one.
    /// Until then, the request of `sent_at` may only be waiting behind others.
    pub fn get_progress_time(&self, sent_at: Duration) -> Option<Duration> {
        (self.receipted_send_time <= sent_at).then_some(self.receipted_at)
    }

    /// Records a receipt for `attempt`. `latency` excludes the validator's own queue.
    pub fn record_receipt(
        &mut self,
        now: Duration,
        attempt: &Attempt,
        (latency, lowest_ping): (Duration, Duration),
    ) {
        let Attempt { flight_bytes, sent_at, .. } = *attempt;
        (self.receipted_at, self.receipted_send_time) =
            (now, self.receipted_send_time.max(sent_at));
        if attempt.batch.is_large() {
            self.large_receipted_at = now;
        }
        // A long path is no queue, and a new connection takes three round trips.
        let path_delay = 3 * lowest_ping.saturating_sub(MIN_TIMEOUT);
        let gain = (MAX_QUEUE_TIME + path_delay).div_duration_f64(latency).min(16.0);
        let sample =
            ((flight_bytes as f64 * gain) as usize).clamp(MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
        for estimate in [&mut self.limit_bytes, &mut self.measured_bytes] {
            if gain >= 1.0 {
                *estimate = sample.max(*estimate);
            } else if 2 * flight_bytes >= *estimate {
                *estimate = (7 * *estimate + sample) / 8;
            }
        }
    }
}

#[test]
fn limit_after_refusals_admits_one_more_batch_per_timeout() {
    let (mut uplink, batch) = (Uplink::default(), &*crate::policy::tests::build_proof_batch());
    uplink.record_refusal();
    uplink.flight.total_bytes = 100;
    assert!(!uplink.has_room(MIN_TIMEOUT / 2, batch));
    assert!(uplink.has_room(MIN_TIMEOUT, batch));
    uplink.flight.total_bytes = MIN_LIMIT_BYTES;
    assert!(!uplink.has_room(MIN_TIMEOUT, batch));
}

#[test]
fn long_round_trip_is_no_queue() {
    let (mut uplink, ping) = (Uplink::default(), Duration::from_secs(2));
    let attempt = Attempt {
        validator: proofledger_types::ValidatorId(0),
        batch: crate::policy::tests::build_proof_batch(),
        is_delayed: false,
        expects_certified_receipt: true,
        id: 0,
        sent_at: Duration::ZERO,
        flight_bytes: INITIAL_LIMIT_BYTES,
        is_budgeted_copy: false,
    };
    uplink.record_receipt(ping, &attempt, (ping, ping));
    assert!(uplink.limit_bytes >= 2 * INITIAL_LIMIT_BYTES, "{}", uplink.limit_bytes);
}
