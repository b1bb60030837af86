//! One timer wheel for all sessions of a client.

use std::collections::BTreeMap;
use std::sync::{Arc, Once, Weak};
use std::time::Duration;

use parking_lot::Mutex;

use super::Driver;
use crate::client::Shared;
use crate::local_delay::wait_for_local_delay;

/// The resolution.
const TICK_MS: u64 = 10;
const SESSIONS_PER_TASK: usize = 256;

pub(super) type Tick = u64;

/// Returns the first tick after `time`.
pub(super) fn get_next_tick(time: Duration) -> Tick {
    u64::try_from(time.as_millis()).unwrap_or(u64::MAX) / TICK_MS + 1
}

/// An entry is not removed when its session is rescheduled: the session ignores it when it fires.
pub(crate) struct SessionTimers {
    wheel: Mutex<BTreeMap<Tick, Vec<Weak<Driver>>>>,
    started: Once,
}

impl Default for SessionTimers {
    fn default() -> Self {
        Self { wheel: Mutex::default(), started: Once::new() }
    }
}

impl Shared {
    pub(super) fn schedule_timeout(self: &Arc<Self>, tick: Tick, driver: Weak<Driver>) {
        self.timers.wheel.lock().entry(tick).or_default().push(driver);
        self.timers.started.call_once(|| self.spawn_task(self.clone().run_timers()));
    }

    async fn run_timers(self: Arc<Self>) {
        loop {
            let next_tick = get_next_tick(self.get_time());
            let next_time = Duration::from_millis(next_tick * TICK_MS);
            tokio::time::sleep(next_time.saturating_sub(self.get_time())).await;
            let input_time = self.get_time();
            wait_for_local_delay().await;
            self.view.load().record_input_time(input_time);
            let expired_ticks = ..get_next_tick(input_time);
            let expired: Vec<_> =
                self.timers.wheel.lock().extract_if(expired_ticks, |_, _| true).collect();
            for (tick, drivers) in expired {
                for chunk in drivers.chunks(SESSIONS_PER_TASK) {
                    let drivers: Vec<_> = chunk.iter().filter_map(Weak::upgrade).collect();
                    self.spawn_task(async move {
                        drivers.iter().for_each(|driver| driver.handle_tick(tick));
                    });
                }
            }
        }
    }
}
