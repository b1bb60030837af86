//! Shares the sequencer's time. It looks up every item of every batch, also of a copy or of one
//! that it refuses, and the server's threads can supply more items than one thread can look up.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::WorkQueue;
use crate::error::ApiResult;

/// All clients together get one item through in this time.
const ITEM_INTERVAL: Duration = Duration::from_micros(1);
/// A batch counts as this many items beside its own.
const ITEMS_PER_BATCH: usize = 8;
/// The items of this much time can pass at once.
const BURST_DURATION: Duration = Duration::from_millis(32);

pub struct SequencerThrottle {
    /// When the whole burst is available again (the generic cell rate algorithm).
    replenished_at: Arc<Mutex<Instant>>,
    waiters: WorkQueue,
}

impl SequencerThrottle {
    pub fn new() -> Self {
        let replenished_at = Arc::new(Instant::now().into());
        Self { replenished_at, waiters: WorkQueue::new("sequencer", 1) }
    }

    /// Returns at once below the rate. Above it, requests pass in fair order.
    pub async fn wait_for_turn(&self, batch_count: usize, item_count: usize) -> ApiResult<()> {
        let cost = ITEM_INTERVAL * (batch_count * ITEMS_PER_BATCH + item_count) as u32;
        {
            let (now, mut replenished_at) = (Instant::now(), self.replenished_at.lock());
            let next = now.max(*replenished_at) + cost;
            if next <= now + BURST_DURATION {
                *replenished_at = next;
                return Ok(());
            }
        }
        let replenished_at = self.replenished_at.clone();
        // The queue charges the sleep to the client, and serves nobody else meanwhile.
        let sleep_for_cost = move || {
            let (now, mut replenished_at) = (Instant::now(), replenished_at.lock());
            *replenished_at = now.max(*replenished_at) + cost;
            let duration = replenished_at.duration_since(now + BURST_DURATION);
            drop(replenished_at);
            std::thread::sleep(duration);
            Ok(())
        };
        self.waiters.run_job(sleep_for_cost).await
    }
}

#[tokio::test]
async fn a_flood_of_items_is_throttled_and_delays_only_its_client() {
    use futures::StreamExt;

    let table = super::ResourceTable::new(Default::default(), Default::default());
    let (throttle, started_at) = (SequencerThrottle::new(), Instant::now());
    let [flooder, other] = [1, 2].map(|host| table.add_connection([127, 0, 0, host].into()));
    let send_request = |connection: &Arc<super::Connection>, item_count| {
        super::CURRENT_CONNECTION.scope(connection.clone(), throttle.wait_for_turn(1, item_count))
    };
    // The flood needs 400 s, so the test ends long before it.
    let mut flood: futures::stream::FuturesUnordered<_> =
        (0..10_000).map(|_| send_request(&flooder, 40_000)).collect();
    for _ in 0..5 {
        flood.next().await.unwrap().unwrap();
    }
    assert!(started_at.elapsed() + BURST_DURATION >= ITEM_INTERVAL * 5 * 40_000);
    let request = send_request(&other, 40_000);
    tokio::time::timeout(Duration::from_secs(60), request).await.unwrap().unwrap();
}
