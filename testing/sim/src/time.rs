//! Virtual time. An instant is the [`Duration`] since the start of the run.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;

use crate::Random;

/// Draws a duration from zero to `maximum`, in whole microseconds.
pub fn draw_delay(random: &mut Random, maximum: Duration) -> Duration {
    Duration::from_micros(random.random_range(0..=maximum.as_micros() as u64))
}

/// Returns the time that `byte_count` bytes take at a rate, which is unlimited with `None`.
pub fn compute_service_time(byte_count: usize, bytes_per_second: Option<u64>) -> Duration {
    Duration::from_nanos(
        bytes_per_second.map_or(0, |rate| byte_count as u64 * 1_000_000_000 / rate),
    )
}

/// Future events, ordered by time and then by insertion.
pub struct EventQueue<Event> {
    events: BTreeMap<(Duration, u64), Event>,
    push_count: u64,
}

impl<Event> EventQueue<Event> {
    pub fn new() -> Self {
        Self { events: BTreeMap::new(), push_count: 0 }
    }

    pub fn push(&mut self, time: Duration, event: Event) {
        self.push_count += 1;
        self.events.insert((time, self.push_count), event);
    }

    pub fn pop(&mut self) -> Option<(Duration, Event)> {
        self.events.pop_first().map(|((time, _), event)| (time, event))
    }
}

/// The queue of a worker thread, which completes one job at a time.
pub struct WorkQueue<Job> {
    /// Each job with its service time.
    jobs: VecDeque<(Duration, Job)>,
    first_job_start: Duration,
    /// Extends every job that takes any time, including those that are already queued.
    pub fault_delay: Duration,
}

impl<Job> WorkQueue<Job> {
    pub fn new() -> Self {
        Self { jobs: VecDeque::new(), first_job_start: Duration::ZERO, fault_delay: Duration::ZERO }
    }

    pub fn push(&mut self, now: Duration, service_time: Duration, job: Job) {
        if self.jobs.is_empty() {
            self.first_job_start = now;
        }
        self.jobs.push_back((service_time, job));
    }

    pub fn pop_completed(&mut self, now: Duration) -> Option<Job> {
        self.get_next_completion().filter(|&completion| completion <= now)?;
        self.first_job_start = now;
        self.jobs.pop_front().map(|(_, job)| job)
    }

    pub fn get_next_completion(&self) -> Option<Duration> {
        let &(service_time, _) = self.jobs.front()?;
        Some(
            self.first_job_start
                + service_time
                + self.fault_delay * u32::from(!service_time.is_zero()),
        )
    }
}

/// The monotonic clock of one process. It reads zero when the process starts.
pub struct Clock {
    rate: u32,
    /// The virtual time and the reading at the last change of `rate`.
    origin: (Duration, Duration),
}

impl Clock {
    pub fn new(now: Duration) -> Self {
        Self { rate: 1, origin: (now, Duration::ZERO) }
    }

    pub fn set_rate(&mut self, now: Duration, rate: u32) {
        *self = Self { rate, origin: (now, self.to_local(now)) };
    }

    pub fn to_local(&self, now: Duration) -> Duration {
        self.origin.1 + (now - self.origin.0) * self.rate
    }

    pub fn to_virtual(&self, reading: Duration) -> Duration {
        self.origin.0 + reading.saturating_sub(self.origin.1) / self.rate
    }
}
