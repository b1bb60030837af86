//! Samples whether the client's kernel acknowledges the written bytes in time.
//!
//! That does not depend on the client's process: bytes that wait for the receive window, because the
//! client does not read, give no sample.

use std::time::Duration;

use tokio::time::Instant;

use super::socket::SendProgress;

/// Bytes are late if they are unacknowledged after the connection's lowest round trip plus this time,
/// which is a saturated queue and a delayed acknowledgement.
const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(500);
/// A path that has been congested since the handshake shows no lower round trip.
const MAX_BASE_ROUND_TRIP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct DeliveryProbe {
    written_bytes: u64,
    /// The start of the current sample, and `written_bytes` at that time.
    sample: Option<(Instant, u64)>,
    /// The result of the last measurement.
    progress: SendProgress,
}

impl DeliveryProbe {
    /// Returns when [`Self::take_sample`] is due.
    pub fn get_deadline(&self) -> Option<Instant> {
        let round_trip = self.progress.min_round_trip.min(MAX_BASE_ROUND_TRIP);
        self.sample.map(|(started_at, _)| started_at + round_trip + MAX_ACKNOWLEDGEMENT_DELAY)
    }

    /// With `is_sampled`, starts a sample if there is none and some bytes may be unacknowledged.
    pub fn record_output(&mut self, byte_count: usize, is_sampled: bool, now: Instant) {
        self.written_bytes += byte_count as u64;
        if is_sampled && self.written_bytes > self.progress.acknowledged_bytes {
            self.sample.get_or_insert((now, self.written_bytes));
        }
    }

    /// Ends a sample that is due, and returns whether its bytes are late.
    pub fn take_sample(
        &mut self,
        now: Instant,
        measure_progress: impl FnOnce() -> Option<SendProgress>,
    ) -> Option<bool> {
        self.get_deadline().filter(|&deadline| deadline <= now)?;
        let (sample, progress) = (self.sample.take()?, measure_progress());
        let unmeasured = SendProgress { acknowledged_bytes: self.written_bytes, ..self.progress };
        let previous = std::mem::replace(&mut self.progress, progress.unwrap_or(unmeasured));
        let is_late = progress?.acknowledged_bytes < sample.1;
        let has_waited_for_reader = self.progress.window_wait > previous.window_wait;
        (!is_late || !has_waited_for_reader).then_some(is_late)
    }
}

#[test]
fn bytes_are_late_unless_they_are_acknowledged_or_wait_for_the_reader() {
    let (mut probe, mut now) = (DeliveryProbe::default(), Instant::now());
    let min_round_trip = Duration::from_millis(200);
    probe.record_output(100, false, now);
    assert_eq!(probe.get_deadline(), None);
    for (byte_count, acknowledged_bytes, window_wait_ms, expected) in [
        (100, 200, 0, Some(false)),
        (0, 200, 0, None),
        (100, 299, 0, Some(true)),
        (0, 299, 0, Some(true)),
        (0, 299, 1, None),
        (0, 300, 2, Some(false)),
    ] {
        probe.record_output(byte_count, true, now);
        assert_eq!(probe.take_sample(now, || unreachable!("the sample is not due")), None);
        now += min_round_trip + MAX_ACKNOWLEDGEMENT_DELAY;
        let window_wait = Duration::from_millis(window_wait_ms);
        let progress = SendProgress { acknowledged_bytes, min_round_trip, window_wait };
        assert_eq!(probe.take_sample(now, || Some(progress)), expected, "{acknowledged_bytes}");
    }
}
