//! Recent progress, for the explorer's chart and for the estimate of the deadline.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use proofledger_ledger::SharedLedger;
use proofledger_types::api::{LedgerStatus, Page, ProgressSample};

use crate::extract::PageQuery;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Two production periods.
const MAX_SAMPLES: usize = 7200;
/// The round rate is the median over this many intervals, so a stall does not distort it.
const RATE_INTERVAL_COUNT: usize = 60;

/// Samples of the ledger since this process started, in ascending order of commit time.
#[derive(Default)]
pub struct ProgressLog(Mutex<VecDeque<ProgressSample>>);

impl ProgressLog {
    pub async fn sample_ledger(self: Arc<Self>, ledger: SharedLedger) {
        loop {
            let status = ledger.read().get_status();
            self.record_status(&status);
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    fn record_status(&self, status: &LedgerStatus) {
        let LedgerStatus { commit_time_ms, commit_round, period, owed_count, proved_count, .. } =
            *status;
        let mut samples = self.0.lock();
        if commit_time_ms > samples.back().map_or(0, |last| last.commit_time_ms) {
            if samples.len() == MAX_SAMPLES {
                samples.pop_front();
            }
            samples.push_back(ProgressSample {
                commit_time_ms,
                commit_round,
                period,
                owed_count,
                proved_count,
            });
        }
    }

    pub fn list_samples(&self, query: PageQuery) -> Page<ProgressSample> {
        let samples = self.0.lock();
        let start = samples.partition_point(|sample| sample.commit_time_ms < query.cursor);
        Page {
            items: samples.range(start..).take(query.limit.0).copied().collect(),
            next_cursor: samples.get(start + query.limit.0).map(|sample| sample.commit_time_ms),
        }
    }

    /// Returns the time that `round_count` rounds take at the recent rate, or 0 without samples.
    pub fn estimate_duration_ms(&self, round_count: u64) -> u64 {
        let samples = self.0.lock();
        let intervals = samples.iter().zip(samples.iter().skip(1)).rev().take(RATE_INTERVAL_COUNT);
        let mut estimates: Vec<_> = intervals
            .filter_map(|(first, second)| {
                let elapsed_ms = second.commit_time_ms - first.commit_time_ms;
                let elapsed_rounds = second.commit_round.saturating_sub(first.commit_round);
                elapsed_ms.saturating_mul(round_count).checked_div(elapsed_rounds)
            })
            .collect();
        estimates.sort_unstable();
        estimates.get(estimates.len() / 2).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proofledger_types::Round;

    fn build_log(samples: impl IntoIterator<Item = (u64, u64)>) -> ProgressLog {
        let log = ProgressLog::default();
        for (commit_time_ms, commit_round) in samples {
            log.record_status(&LedgerStatus {
                commit_time_ms,
                commit_round: Round(commit_round),
                ..Default::default()
            });
        }
        log
    }

    #[test]
    fn a_stall_does_not_distort_the_estimate() {
        let log = build_log([(1000, 8), (2000, 16), (90_000, 17), (91_000, 25), (92_000, 33)]);
        assert_eq!(log.estimate_duration_ms(80), 10_000);
        assert_eq!(build_log([(1000, 8)]).estimate_duration_ms(80), 0);
    }

    #[test]
    fn only_the_newest_samples_are_kept() {
        let log = build_log((1..=MAX_SAMPLES as u64 + 5).map(|time| (time, time)));
        let page = log.list_samples(PageQuery { cursor: 0, limit: crate::extract::PageLimit(2) });
        assert_eq!((page.items[0].commit_time_ms, page.next_cursor), (6, Some(8)));
    }
}
