//! Windows on a modelled uplink: one FIFO queue that all peers share.

use super::*;

const TICK: Duration = Duration::from_millis(20);

/// Its time of arrival and its `synced_offset`.
type Acknowledgement = (Duration, u64);

fn acknowledge(window: &mut Window, now: Duration, synced_offset: u64, hold: Duration) {
    let (limit_offset, hold_us) = (u64::MAX, hold.as_micros() as u32);
    let answer = StreamAcknowledgement { synced_offset, limit_offset, hold_us, promises: vec![] };
    window.acknowledge_offsets(now, &answer);
}

struct Uplink {
    /// Each peer's window, round trip and next acknowledgements.
    peers: Vec<(Window, Duration, VecDeque<Acknowledgement>)>,
    bytes_per_second: f64,
    now: Duration,
    free_at: Duration,
    /// The time for which the witnesses hold a fragment, and report that.
    hold: Duration,
    /// The path delivers only at multiples of this time, and nobody reports that.
    run_interval: Duration,
}

impl Uplink {
    fn new(round_trips_ms: &[u64], megabits_per_second: f64) -> Self {
        let connect = |&round_trip_ms| {
            let (mut window, round_trip) = (Window::new(), Duration::from_millis(round_trip_ms));
            acknowledge(&mut window, Duration::ZERO, 0, Duration::ZERO);
            assert!(window.try_ping(Duration::ZERO));
            window.record_pong(round_trip);
            (window, round_trip, VecDeque::new())
        };
        let peers = round_trips_ms.iter().map(connect).collect();
        let (now, free_at) = Default::default();
        let (hold, run_interval) = (TICK / 2, Duration::from_nanos(1));
        let bytes_per_second = megabits_per_second * 125e3;
        Self { peers, bytes_per_second, now, free_at, hold, run_interval }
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
                    acknowledge(window, time, offset, self.hold);
                }
                let size = window.count_free_bytes().min(byte_count);
                let Some(offset) = window.try_send(self.now, 0, size as u32) else { continue };
                self.free_at += Duration::from_secs_f64(size as f64 / self.bytes_per_second);
                let arrival_ns = (self.free_at + *round_trip / 2).as_nanos();
                let read_ns = arrival_ns.next_multiple_of(self.run_interval.as_nanos());
                let read_at = Duration::from_nanos(read_ns as u64);
                returns.push_back((read_at + self.hold + *round_trip / 2, offset + size));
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
fn witness_that_holds_fragments_or_path_that_pauses_lowers_no_rate() {
    for (hold_ms, run_interval_ms) in [(2000, 1), (10, 200), (700, 400)] {
        let mut uplink = Uplink::new(&[15, 240], 1000.0);
        [uplink.hold, uplink.run_interval] = [hold_ms, run_interval_ms].map(Duration::from_millis);
        uplink.run_ticks(1000, 20_000);
        let (byte_count, _) = uplink.run_ticks(500, 20_000);
        assert_eq!(byte_count, 2 * 500 * 20_000, "{hold_ms} ms held, runs after {run_interval_ms}");
    }
}

#[test]
fn queue_delay_is_that_of_the_link_and_expires() {
    let mut uplink = Uplink::new(&[100], 40.0);
    uplink.hold = Duration::from_millis(700);
    let get_delay = |uplink: &Uplink| uplink.peers[0].0.get_queue_delay(uplink.now);
    uplink.run_ticks(100, 1000);
    assert!(get_delay(&uplink).unwrap() < Duration::from_millis(1));
    uplink.run_ticks(1000, u64::MAX);
    assert!(get_delay(&uplink).unwrap() > TARGET_QUEUE_DELAY / 2);
    uplink.now += Duration::from_secs(2);
    assert_eq!(get_delay(&uplink), None);
}

#[test]
fn fragment_may_exceed_the_congestion_window_but_not_the_receive_window() {
    let (mut window, now) = (Window::new(), Duration::ZERO);
    assert_eq!(window.try_send(now, 0, 1), None);
    let grant = StreamAcknowledgement { limit_offset: 500_000, ..Default::default() };
    window.acknowledge_offsets(now, &grant);
    assert_eq!(window.try_send(now, 0, 500_001), None);
    assert_eq!(window.try_send(now, 7, 400_000), Some(0));
    assert_eq!(window.try_send(now, 8, 1), None);
    let answer = StreamAcknowledgement { synced_offset: u64::MAX, ..Default::default() };
    assert_eq!(window.acknowledge_offsets(now, &answer), [7]);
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
