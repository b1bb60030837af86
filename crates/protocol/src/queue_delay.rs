//! The load that a validator reports about itself.

use std::time::Duration;

use macro_rules_attribute::apply;

/// How long new evidence waits at a validator before it enters a fragment, in units of 10 ms.
#[apply(wire_type)]
#[derive(Copy, Default, PartialOrd, Ord)]
pub struct QueueDelay(pub u8);

impl QueueDelay {
    /// A validator that reports at least this is saturated.
    pub const SATURATED: Self = Self(30);
    /// A validator that reports less than this is idle.
    pub const BUSY: Self = Self(10);
    /// It stands for any longer delay too.
    pub const MAX: Self = Self(u8::MAX);

    /// Rounds down, and saturates at 2.55 s.
    pub fn from_duration(delay: Duration) -> Self {
        Self((delay.as_millis() / 10).try_into().unwrap_or(u8::MAX))
    }

    pub const fn to_duration(self) -> Duration {
        Duration::from_millis(10 * self.0 as u64)
    }
}
