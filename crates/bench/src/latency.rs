//! Latency distributions in which an unanswered request counts as infinitely slow.

use std::io::{self, Read, Write};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hdrhistogram::Histogram;

/// How the report writes an infinite latency.
pub(crate) const INFINITE_MS: f64 = 1e18;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct LatencyHistogram {
    finite_us: Histogram<u32>,
    infinite_count: u64,
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        let finite_us = Histogram::new(3).expect("three significant digits are supported");
        Self { finite_us, infinite_count: 0 }
    }
}

impl LatencyHistogram {
    /// Records a latency, where `None` is infinite.
    pub fn record_latency(&mut self, latency: Option<Duration>) {
        self.record_repeated(latency, 1);
    }

    pub fn record_repeated(&mut self, latency: Option<Duration>, sample_count: u32) {
        match latency.map(|latency| latency.as_micros() as u64) {
            Some(us) => self.finite_us.record_n(us, sample_count).expect("the histogram resizes"),
            None => self.infinite_count += u64::from(sample_count),
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.finite_us += &other.finite_us;
        self.infinite_count += other.infinite_count;
    }

    pub fn count_samples(&self) -> u64 {
        self.finite_us.len() + self.infinite_count
    }

    /// Returns the nearest-rank `quantile`, or 0 without samples.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        let rank = (quantile * self.count_samples() as f64).ceil() as u64;
        let mut cumulative_count = 0;
        for bucket in self.finite_us.iter_recorded() {
            cumulative_count += u64::from(bucket.count_at_value());
            if cumulative_count >= rank {
                return bucket.value_iterated_to() as f64 / 1e3;
            }
        }
        if rank == 0 { 0.0 } else { INFINITE_MS }
    }
}

impl BorshSerialize for LatencyHistogram {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let buckets = self.finite_us.iter_recorded();
        let counts: Vec<_> =
            buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect();
        (counts, self.infinite_count).serialize(writer)
    }
}

impl BorshDeserialize for LatencyHistogram {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (counts, infinite_count) = <(Vec<(u64, u32)>, u64)>::deserialize_reader(reader)?;
        let mut histogram = Self { infinite_count, ..Self::default() };
        for (value, count) in counts {
            histogram.finite_us.record_n(value, count).map_err(io::Error::other)?;
        }
        Ok(histogram)
    }
}
