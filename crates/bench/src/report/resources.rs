//! The cost of a validator, from its sampled metrics.

use serde::Serialize;

use super::compute_ratio;
use crate::history::get_or_extend;
use crate::measurements::WINDOW_SECONDS;
use crate::samples::ResourceSample;

const BYTES_PER_MIB: f64 = (1 << 20) as f64;

#[derive(Clone, Debug, Serialize)]
pub struct ValidatorResources {
    pub cpu_cores_mean: f64,
    pub cpu_cores_max: f64,
    pub rss_mib_max: f64,
    pub connections_max: u64,
    pub sent_bytes_per_second: f64,
    pub disk_bytes_per_second: f64,
    pub rss_mib_max_by_5s: Vec<f64>,
    pub disk_mib_max_by_5s: Vec<f64>,
}

type SampleField = fn(&ResourceSample) -> f64;

pub(super) fn summarize_resources(
    samples: &[Vec<ResourceSample>],
    windows: &[(f64, f64)],
) -> ValidatorResources {
    let list_rates = |field: SampleField| -> Vec<_> {
        samples.iter().filter_map(|samples| compute_rate(samples, windows, field)).collect()
    };
    let compute_mean = |rates: &[f64]| compute_ratio(rates.iter().sum(), rates.len() as f64);
    let cpu_rates = list_rates(|sample| sample.cpu_seconds);
    let rss_mib_max_by_5s = list_maxima_mib(samples, |sample| sample.resident_bytes);
    ValidatorResources {
        cpu_cores_mean: compute_mean(&cpu_rates),
        cpu_cores_max: cpu_rates.into_iter().fold(0.0, f64::max),
        rss_mib_max: rss_mib_max_by_5s.iter().copied().fold(0.0, f64::max),
        connections_max: samples
            .iter()
            .flatten()
            .map(|sample| sample.connection_count)
            .max()
            .unwrap_or(0),
        sent_bytes_per_second: compute_mean(&list_rates(|sample| sample.sent_bytes)),
        disk_bytes_per_second: compute_mean(&list_rates(|sample| sample.written_bytes)),
        rss_mib_max_by_5s,
        disk_mib_max_by_5s: list_maxima_mib(samples, |sample| sample.stored_bytes),
    }
}

/// Returns the rate of one validator's counter within `windows`, if samples cover any part of them.
fn compute_rate(
    samples: &[ResourceSample],
    windows: &[(f64, f64)],
    counter: SampleField,
) -> Option<f64> {
    let (mut total_increase, mut covered_seconds) = (0.0, 0.0);
    for (before, after) in samples.iter().zip(samples.iter().skip(1)) {
        let has_restarted = counter(after) < counter(before);
        let increase = counter(after) - if has_restarted { 0.0 } else { counter(before) };
        for &(start, end) in windows {
            let overlap_seconds = end.min(after.seconds) - start.max(before.seconds);
            if overlap_seconds > 0.0 {
                total_increase += increase * overlap_seconds / (after.seconds - before.seconds);
                covered_seconds += overlap_seconds;
            }
        }
    }
    (covered_seconds > 0.0).then(|| compute_ratio(total_increase, covered_seconds))
}

fn list_maxima_mib(samples: &[Vec<ResourceSample>], gauge: SampleField) -> Vec<f64> {
    let mut maxima = Vec::new();
    for sample in samples.iter().flatten() {
        let maximum = get_or_extend(&mut maxima, (sample.seconds as u64 / WINDOW_SECONDS) as usize);
        *maximum = compute_ratio(gauge(sample), BYTES_PER_MIB).max(*maximum);
    }
    maxima
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_counts_only_the_window_and_survives_a_restart() {
        let samples = [(0.0, 0.0), (1.0, 50.0), (2.0, 52.0), (4.0, 4.0), (5.0, 90.0)].map(
            |(seconds, cpu_seconds)| ResourceSample { seconds, cpu_seconds, ..Default::default() },
        );
        assert_eq!(compute_rate(&samples, &[(1.5, 4.0)], |sample| sample.cpu_seconds), Some(2.0));
        assert_eq!(compute_rate(&samples, &[(6.0, 7.0)], |sample| sample.cpu_seconds), None);
    }
}
