//! Reaches an honest validator within a known time, with few connections at once.
//!
//! A *walk* cycles through one order of the committee, a sample at a time, and pauses after each in
//! proportion to its stake. Consecutive validators with more than 1/3 of stake include an honest one. So
//! the walk asks one in every interval of its [`Pace`], whenever that begins and whatever was answered.
//! Each validator gets one request per three such intervals, whatever the size of the committee.

use std::time::Duration;

use proofledger_types::ValidatorId;

use super::{NetworkView, Targets};

#[derive(Clone, Copy, Debug)]
pub(super) enum Pace {
    /// A quarter of a poll interval. It looks for any validator that works, for one cycle only.
    Sweep,
    /// One poll interval, while the newest checkpoint may be hidden.
    Proof,
    /// Two poll intervals, which is half a response window. An honest validator has had nothing newer,
    /// or none has answered.
    Outage,
}

impl Pace {
    /// Returns the longest pause after a request to `targets`.
    pub fn get_pause(self, view: &NetworkView, targets: &[ValidatorId]) -> Duration {
        self.get_share(view, targets).min(view.timing.poll_interval / 2)
    }

    /// Returns the time that a cycle has for `targets`.
    fn get_share(self, view: &NetworkView, targets: &[ValidatorId]) -> Duration {
        let poll_count = match self {
            Self::Sweep => 0.25,
            Self::Proof => 1.0,
            Self::Outage => 2.0,
        };
        let stake = view.sum_stake(targets.iter().copied());
        let fraction = stake.0 as f64 / view.committee().total_stake().0 as f64;
        view.timing.poll_interval.mul_f64(3.0 * poll_count * fraction)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Walk {
    /// The index in the client's order of the next validator to ask.
    next_index: usize,
}

impl Walk {
    pub fn take_sample(&mut self, view: &NetworkView) -> Targets {
        self.take_until(view, |_| false)
    }

    /// Returns a sample, or as few of its validators as the longest pause needs at `pace`.
    pub fn take_step(&mut self, view: &NetworkView, pace: Pace) -> Targets {
        let max_pause = view.timing.poll_interval / 2;
        self.take_until(view, |targets| pace.get_share(view, targets) >= max_pause)
    }

    fn take_until(&mut self, view: &NetworkView, is_enough: impl Fn(&Targets) -> bool) -> Targets {
        let (order, mut targets) = (view.get_contact_order(), Targets::new());
        while targets.len() < view.get_sample_size() && !is_enough(&targets) {
            targets.push(order[self.next_index % order.len()]);
            self.next_index = (self.next_index + 1) % order.len();
        }
        targets
    }
}
