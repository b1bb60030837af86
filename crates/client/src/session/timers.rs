//! One timer wheel for all sessions of a client.

use std::collections::BTreeMap;
use std::sync::{Arc, Once, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Driver;
use crate::client::Shared;
use crate::local_delay::wait_for_local_delay;

/// The resolution.
const TICK_MS: u64 = 10;
const MAX_IDLE_DURATION: Duration = Duration::from_secs(60);
const SESSIONS_PER_TASK: usize = 256;

pub(super) type Tick = u64;

/// Returns the first tick after `time`.
pub(super) fn get_next_tick(time: Duration) -> Tick {
    u64::try_from(time.as_millis()).unwrap_or(u64::MAX) / TICK_MS + 1
}

/// An entry is not removed when its session is rescheduled: the session ignores it when it fires.
pub(crate) struct SessionTimers {
    wheel: Mutex<BTreeMap<Tick, Vec<Weak<Driver>>>>,
    /// Notified when an entry becomes the first.
    earlier_entry: Notify,
    started: Once,
}

impl Default for SessionTimers {
    fn default() -> Self {
        Self { wheel: Mutex::default(), earlier_entry: Notify::new(), started: Once::new() }
    }
}

impl Shared {
    pub(super) fn schedule_timeout(self: &Arc<Self>, tick: Tick, driver: Weak<Driver>) {
        let mut wheel = self.timers.wheel.lock();
        if wheel.keys().next().is_none_or(|&first_tick| tick < first_tick) {
            self.timers.earlier_entry.notify_one();
        }
        wheel.entry(tick).or_default().push(driver);
        drop(wheel);
        self.timers.started.call_once(|| self.spawn_task(self.clone().run_timers()));
    }

    /// Skips the ticks without an entry, which would be most of the CPU time of an idle client.
    async fn skip_empty_ticks(&self) {
        let max_tick = get_next_tick(self.get_time() + MAX_IDLE_DURATION);
        let first_tick = self.timers.wheel.lock().keys().next().map_or(max_tick, |&tick| tick);
        let idle_end = Duration::from_millis((first_tick.min(max_tick) - 1) * TICK_MS);
        if let Some(duration) = idle_end.checked_sub(self.get_time()) {
            // No timeout is due before `idle_end`, so none needs the local delay.
            self.view.load().record_input_time(idle_end);
            let _ = tokio::time::timeout(duration, self.timers.earlier_entry.notified()).await;
            self.view.load().record_input_time(idle_end.min(self.get_time()));
        }
    }

    async fn run_timers(self: Arc<Self>) {
        loop {
            self.skip_empty_ticks().await;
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
