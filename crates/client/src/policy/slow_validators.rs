//! Finds the validators whose certified receipts take longer than those of the others.
//!
//! A validator that lacks CPU time, or has slow links to its peers, answers pings and reports no queue.
//! Only receipts of the same time are compared, so a slow quorum or a stop of the client blames nobody.
//! The others must carry the evidence of an avoided validator, which makes them slower. So at most a quarter
//! of the validators in use are avoided, and none while validators have queues.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use proofledger_types::{MAX_VALIDATORS, ValidatorId};

use super::view::get_meter_index;

const WINDOW: Duration = Duration::from_millis(500);
/// Fewer receipts in a window show only how long each waited for its fragment.
const MIN_RECEIPT_COUNT: u32 = 4;
/// A validator is slow if its mean exceeds that of three quarters of the validators by this, in two
/// consecutive windows.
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
        is_future(now, &self.avoided_until[get_meter_index(validator)])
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
            let avoided_count =
                self.avoided_until.iter().filter(|time| is_future(now, time)).count();
            let used_count = totals.keys().filter(|&&other| !self.contains(now, other)).count();
            let free_count = ((avoided_count + used_count) / 4).saturating_sub(avoided_count);
            let slow = late.intersection(&window.previously_late);
            for &slow in slow.filter(|&&other| !self.contains(now, other)).take(free_count) {
                self.avoided_until[get_meter_index(slow)].store(end_ns, Relaxed);
            }
            (window.previously_late, window.end) = (late, now + WINDOW);
        }
        window.queued.extend(has_queue.then_some(validator));
        let (sum, count) = window.totals.entry(validator).or_default();
        (*sum, *count) = (*sum + latency, *count + 1);
    }
}

fn is_future(now: Duration, time_ns: &AtomicU64) -> bool {
    now < Duration::from_nanos(time_ns.load(Relaxed))
}

fn find_late_validators(totals: &BTreeMap<ValidatorId, (Duration, u32)>) -> BTreeSet<ValidatorId> {
    let measured = totals.iter().filter(|(_, (_, count))| *count >= MIN_RECEIPT_COUNT);
    let mut means = Vec::from_iter(measured.map(|(&id, &(sum, count))| (sum / count, id)));
    means.sort_unstable();
    let upper_quartile = means.iter().nth_back(means.len() / 4);
    let max_mean = upper_quartile.map_or(Duration::MAX, |quartile| quartile.0 + MARGIN);
    means.into_iter().filter(|&(mean, _)| mean > max_mean).map(|(_, id)| id).collect()
}

#[test]
fn only_a_validator_that_stays_slower_than_the_others_is_avoided() {
    type GetLatency = fn(u64, u16) -> u64;
    // Each case gives the milliseconds of a receipt by its time and validator, and the slow validators.
    let cases: [(GetLatency, &[u16]); 6] = [
        (|_, id| 200 + 10 * u64::from(id), &[]),
        (|_, id| if id % 4 == 0 { 300 } else { 200 }, &[0, 4]),
        (|_, id| if id % 3 == 0 { 300 } else { 200 }, &[]),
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

/// The first validator that is not avoided gets the evidence of those that are, and so is the slowest.
#[test]
fn avoidance_ends_at_a_quarter_of_the_validators() {
    let slow = SlowValidators::default();
    let list_used =
        |now| Vec::from_iter((0..20).map(ValidatorId).filter(|&id| !slow.contains(now, id)));
    for now in (0..200).map(|step| step * Duration::from_millis(100)) {
        for (index, validator) in list_used(now).into_iter().enumerate() {
            let latency = Duration::from_millis(if index == 0 { 400 } else { 200 });
            slow.record_receipt(now, validator, latency, false);
        }
    }
    assert_eq!(list_used(Duration::from_secs(20)).len(), 15);
}
