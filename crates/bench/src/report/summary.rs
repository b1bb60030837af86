//! The short text form of a report.

use std::fmt::{self, Display, Formatter};

use super::{ExtentCounts, LatencySummary, Report};
use crate::latency::INFINITE_MS;

const MAX_GENERATOR_LAG_MS: f64 = 100.0;

impl Display for LatencySummary {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let [p50, p99, max] = [self.p50, self.p99, self.max]
            .map(|latency| if latency == INFINITE_MS { f64::INFINITY } else { latency });
        write!(formatter, "p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms")
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { load, certificate_lag_rounds: lag, slashes, validator, .. } = self;
        let rows = [
            (
                "load",
                format!(
                    "{:.0}/s offered, {:.0}/s receipted, {} unanswered, {} challenges refused, {:.2} sends each",
                    load.offered_per_second,
                    load.receipted_per_second,
                    load.unanswered,
                    load.refused_challenges,
                    load.sends_per_submission
                ),
            ),
            ("receipt", load.receipt_latency_ms.to_string()),
            ("commit", load.commit_latency_ms.to_string()),
            ("confirmation", load.confirmation_latency_ms.to_string()),
            ("challenge", load.challenge_latency_ms.to_string()),
            (
                "rounds",
                format!(
                    "{:.1}/s, certificate lag p50 {}, max {}, {} postponed, {} paused",
                    load.rounds_per_second,
                    lag.p50,
                    lag.max,
                    self.postponed_rounds,
                    self.paused_rounds
                ),
            ),
            (
                "slashes",
                format!(
                    "{} expected, {} observed, {} late starts",
                    slashes.expected, slashes.observed, self.late_starts
                ),
            ),
            (
                "validator",
                format!(
                    "{:.2} cores, {:.0} MiB, {} connections, {:.2} MB/s sent, {:.1} s to catch up",
                    validator.cpu_cores_mean,
                    validator.rss_mib_max,
                    validator.connections_max,
                    validator.sent_bytes_per_second / 1e6,
                    self.catch_up_seconds_max
                ),
            ),
            (
                "generator",
                format!(
                    "{:.2} cores, lag p99 {:.1} ms",
                    load.generator_cpu_cores, load.generator_lag_p99_ms
                ),
            ),
        ];
        for (label, text) in rows {
            writeln!(formatter, "{label:13} {text}")?;
        }
        if let ExtentCounts { offered: offered @ 1.., filed, retrieved, missed } = load.extents {
            writeln!(
                formatter,
                "extents       {offered} offered, {filed} filed, {missed} missed, {retrieved} retrieved in {}",
                load.extent_latency_ms
            )?;
        }
        if !load.receipt_p99_by_client_region_ms.is_empty() {
            let p99s = &load.receipt_p99_by_client_region_ms;
            writeln!(formatter, "regions       receipt p99 {p99s:.0?} ms")?;
        }
        if load.generator_lag_p99_ms > MAX_GENERATOR_LAG_MS {
            writeln!(
                formatter,
                "warning       the generator lagged by over {MAX_GENERATOR_LAG_MS} ms at p99, \
                 which is part of every latency"
            )?;
        }
        for example in &self.violation_examples {
            writeln!(formatter, "violation     {example}")?;
        }
        for error in &self.errors {
            writeln!(formatter, "error         {error}")?;
        }
        write!(
            formatter,
            "workload {:?} {}",
            self.name,
            if self.passed { "passed" } else { "FAILED" }
        )
    }
}
