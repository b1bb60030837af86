//! Windows on a modelled uplink: one FIFO queue that all peers share.

use super::*;

const TICK: Duration = Duration::from_millis(20);

/// Its time of arrival and its `synced_offset`.
type Acknowledgement = (Duration, u64);

struct Uplink {
    /// Each peer's window, round trip and next acknowledgements.
    peers: Vec<(Window, Duration, VecDeque<Acknowledgement>)>,
    bytes_per_second: f64,
    now: Duration,
    free_at: Duration,
}

impl Uplink {
    fn new(round_trips_ms: &[u64], megabits_per_second: f64) -> Self {
        let connect = |&round_trip_ms| {
            let (mut window, round_trip) = (Window::new(), Duration::from_millis(round_trip_ms));
            window.acknowledge_offsets(Duration::ZERO, TICK, 0, u64::MAX);
            assert!(window.try_ping(Duration::ZERO));
            window.record_pong(round_trip);
            (window, round_trip, VecDeque::new())
        };
        let peers = round_trips_ms.iter().map(connect).collect();
        let (now, free_at) = Default::default();
        Self { peers, bytes_per_second: megabits_per_second * 125e3, now, free_at }
    }

    /// Offers each peer `byte_count` bytes in each of `tick_count` ticks. Returns the bytes that
    /// were sent, and the longest queue.
    fn run_ticks(&mut self, tick_count: u32, byte_count: u64) -> (u64, Duration) {
        let (mut total_bytes, mut max_queue) = (0, Duration::ZERO);
        for _ in 0..tick_count {
            self.now += TICK;
            self.free_at = self.free_at.max(self.now);
            max_queue = max_queue.max(self.free_at - self.now);
            for (window, round_trip, returns) in &mut self.peers {
                while let Some((time, offset)) = returns.pop_front_if(|(time, _)| *time <= self.now)
                {
                    window.acknowledge_offsets(time, TICK, offset, u64::MAX);
                }
                let size = window.count_free_bytes().min(byte_count);
                let Some(offset) = window.try_send(self.now, 0, size as u32) else { continue };
                self.free_at += Duration::from_secs_f64(size as f64 / self.bytes_per_second);
                returns.push_back((self.free_at + *round_trip + TICK / 2, offset + size));
                total_bytes += size;
            }
        }
        (total_bytes, max_queue)
    }
}

#[test]
fn overloaded_link_is_full_and_its_queue_stays_near_the_target() {
    for megabits_per_second in [40.0, 100.0, 1000.0] {
        let mut uplink = Uplink::new(&[2, 15, 90, 160, 240].repeat(20), megabits_per_second);
        uplink.run_ticks(500, u64::MAX);
        let (byte_count, max_queue) = uplink.run_ticks(500, u64::MAX);
        let utilization = byte_count as f64 / (10.0 * uplink.bytes_per_second);
        assert!(utilization > 0.95, "{utilization} at {megabits_per_second} Mbit/s");
        assert!(
            max_queue < 2 * TARGET_QUEUE_DELAY,
            "{max_queue:?} at {megabits_per_second} Mbit/s"
        );
    }
}

#[test]
fn window_of_a_link_that_slows_down_shrinks() {
    let mut uplink = Uplink::new(&[100; 10], 1000.0);
    uplink.run_ticks(500, u64::MAX);
    uplink.bytes_per_second /= 50.0;
    uplink.run_ticks(1500, 8000);
    let (_, max_queue) = uplink.run_ticks(500, 8000);
    assert!(max_queue < 2 * TARGET_QUEUE_DELAY, "{max_queue:?}");
}

#[test]
fn slow_acknowledgement_while_idle_does_not_throttle_the_next_burst() {
    let mut uplink = Uplink::new(&[240], 1000.0);
    uplink.free_at = Duration::from_millis(500);
    uplink.run_ticks(50, 100);
    assert_eq!(uplink.run_ticks(12, 5000).0, 60_000);
}

#[test]
fn fragment_may_exceed_the_congestion_window_but_not_the_receive_window() {
    let (mut window, now) = (Window::new(), Duration::ZERO);
    assert_eq!(window.try_send(now, 0, 1), None);
    window.acknowledge_offsets(now, TICK, 0, 500_000);
    assert_eq!(window.try_send(now, 0, 500_001), None);
    assert_eq!(window.try_send(now, 7, 400_000), Some(0));
    assert_eq!(window.try_send(now, 8, 1), None);
    assert_eq!(window.acknowledge_offsets(now, TICK, u64::MAX, 0), [7]);
    assert_eq!(window.try_send(now, 8, 1), Some(400_000));
}

#[test]
fn round_trip_follows_a_longer_route_and_ignores_unsolicited_pongs() {
    let (mut window, _, _) = Uplink::new(&[10], 1.0).peers.remove(0);
    let round_trips = Vec::from_iter((1..=10).map(|index| {
        let now = 2 * index * PING_INTERVAL;
        window.record_pong(now);
        assert!(window.try_ping(now) && !window.try_ping(now + PING_INTERVAL));
        window.record_pong(now + Duration::from_millis(400));
        window.get_round_trip().unwrap().as_millis()
    }));
    assert_eq!(round_trips[8..], [10, 400]);
}
