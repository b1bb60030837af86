//! Finds the validators whose certified receipts take longer than those of the others.
//!
//! A validator that lacks CPU time, or has slow links to its peers, answers pings and reports no queue.
//! Only receipts of the same time are compared, so a slow quorum or a stop of the client blames nobody.
//! While validators have queues, their capacity is needed, so none is avoided.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use proofledger_types::{MAX_VALIDATORS, ValidatorId};

use super::view::get_meter_index;

const WINDOW: Duration = Duration::from_millis(500);
/// Fewer receipts in a window show only how long each waited for its fragment.
const MIN_RECEIPT_COUNT: u32 = 4;
/// A validator is slow if its mean exceeds the lower quartile of the means by this, in two consecutive windows.
const MARGIN: Duration = Duration::from_millis(80);
const AVOIDANCE_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
struct Window {
    end: Duration,
    /// The sum of the latencies, and their number.
    totals: BTreeMap<ValidatorId, (Duration, u32)>,
    /// The validators that reported a queue.
    queued: BTreeSet<ValidatorId>,
    /// The validators that were over the margin in the previous window.
    previously_late: BTreeSet<ValidatorId>,
}

pub(super) struct SlowValidators {
    window: Mutex<Window>,
    /// In nanoseconds.
    avoided_until: [AtomicU64; MAX_VALIDATORS],
}

impl Default for SlowValidators {
    fn default() -> Self {
        Self { window: Mutex::default(), avoided_until: std::array::from_fn(|_| 0.into()) }
    }
}

impl SlowValidators {
    pub fn contains(&self, now: Duration, validator: ValidatorId) -> bool {
        now < Duration::from_nanos(self.avoided_until[get_meter_index(validator)].load(Relaxed))
    }

    /// `latency` excludes the ping and the reported queue, which the choice of a validator already considers.
    pub fn record_receipt(
        &self,
        now: Duration,
        validator: ValidatorId,
        latency: Duration,
        has_queue: bool,
    ) {
        let mut window = self.window.lock();
        if now >= window.end {
            let mut totals = std::mem::take(&mut window.totals);
            if 4 * std::mem::take(&mut window.queued).len() > totals.len() {
                self.avoided_until.iter().for_each(|time| time.store(0, Relaxed));
                totals.clear();
            }
            let late = find_late_validators(&totals);
            let end_ns = (now + AVOIDANCE_DURATION).as_nanos() as u64;
            for &slow in late.intersection(&window.previously_late) {
                self.avoided_until[get_meter_index(slow)].store(end_ns, Relaxed);
            }
            (window.previously_late, window.end) = (late, now + WINDOW);
        }
        window.queued.extend(has_queue.then_some(validator));
        let (sum, count) = window.totals.entry(validator).or_default();
        (*sum, *count) = (*sum + latency, *count + 1);
    }
}

fn find_late_validators(totals: &BTreeMap<ValidatorId, (Duration, u32)>) -> BTreeSet<ValidatorId> {
    let measured = totals.iter().filter(|(_, (_, count))| *count >= MIN_RECEIPT_COUNT);
    let mut means = Vec::from_iter(measured.map(|(&id, &(sum, count))| (sum / count, id)));
    means.sort_unstable();
    let max_mean = means.get(means.len() / 4).map_or(Duration::MAX, |quartile| quartile.0 + MARGIN);
    means.into_iter().filter(|&(mean, _)| mean > max_mean).map(|(_, id)| id).collect()
}

#[test]
fn only_a_validator_that_stays_slower_than_the_others_is_avoided() {
    type GetLatency = fn(u64, u16) -> u64;
    // Each case gives the milliseconds of a receipt by its time and validator, and the slow validators.
    let cases: [(GetLatency, &[u16]); 5] = [
        (|_, id| 200 + 10 * u64::from(id), &[]),
        (|_, id| if id % 3 == 0 { 300 } else { 200 }, &[0, 3, 6]),
        (|time_ms, _| if time_ms < 1230 { 200 } else { 900 }, &[]),
        (|time_ms, id| if id == 1 && (1000..1500).contains(&time_ms) { 900 } else { 200 }, &[]),
        (|_, id| if id == 0 { 10 } else { 200 }, &[]),
    ];
    for (index, (get_latency_ms, expected)) in cases.into_iter().enumerate() {
        let (slow, to_time) = (SlowValidators::default(), Duration::from_millis);
        for (time_ms, id) in (0..3000).step_by(10).zip((0..8).cycle()) {
            let latency = to_time(get_latency_ms(time_ms, id));
            slow.record_receipt(to_time(time_ms), ValidatorId(id), latency, false);
        }
        let list_slow =
            |now| Vec::from_iter((0..8).filter(|&id| slow.contains(now, ValidatorId(id))));
        assert_eq!(list_slow(to_time(3000)), expected, "case {index}");
        assert!(list_slow(to_time(3000) + AVOIDANCE_DURATION).is_empty());
        for (time_ms, id) in (3000..4010).step_by(10).zip((0..8).cycle()) {
            let latency = to_time(get_latency_ms(time_ms, id));
            slow.record_receipt(to_time(time_ms), ValidatorId(id), latency, id > 4);
        }
        assert!(list_slow(to_time(4010)).is_empty(), "case {index} with queues");
    }
}
