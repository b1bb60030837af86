//! The delay of small requests that validators with more than 1/3 of stake have in common.
//!
//! Faulty validators alone cannot cause it, so the links or the client are overloaded, and asking another
//! validator would only add load. A sample is the time to an answer on an open connection.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use proofledger_types::{Roster, ValidatorId};

use super::Timing;

/// A shorter delay can be a distance.
const MIN_DELAY: Duration = Duration::from_millis(500);
/// A sample counts for this many poll intervals.
const LIFETIME_POLLS: u32 = 2;

#[derive(Debug, Default)]
pub(super) struct CommonDelay {
    /// Per validator, its longest recent delay and when that expires. Packet loss spares most requests.
    samples: BTreeMap<ValidatorId, (Duration, Duration)>,
    delay: Duration,
}

impl CommonDelay {
    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    pub fn record_sample(
        &mut self,
        now: Duration,
        (committee, timing): (&Roster, &Timing),
        validator: ValidatorId,
        delay: Duration,
    ) {
        self.samples.retain(|_, &mut (_, expires_at)| now < expires_at);
        if delay >= MIN_DELAY {
            let new = (delay, now + timing.poll_interval * LIFETIME_POLLS);
            let sample = self.samples.entry(validator).or_default();
            *sample = new.max(*sample);
        }
        let samples = self.samples.iter().filter(|entry| committee.contains(*entry.0));
        let mut delays = Vec::from_iter(samples.map(|(&other, sample)| (Reverse(sample.0), other)));
        let common = committee.find_threshold(&mut delays, Roster::exceeds_one_third);
        self.delay = common.map_or(Duration::ZERO, |it| it.0.min(timing.poll_interval / 4));
    }
}
