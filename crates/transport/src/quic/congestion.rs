//! The congestion controllers of QUIC connections.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{BbrConfig, Controller, ControllerFactory, CubicConfig};

/// Packets are paced at 1.25 windows per round trip, so a small window delays each burst.
const INITIAL_WINDOW_BYTES: u64 = 512 << 10;
/// Up to one lost byte in this many is taken for random loss.
const TOLERATED_LOSS_DIVISOR: u64 = 50;
const MAX_TOLERATED_BURST_BYTES: u64 = 16 << 10;
/// A loss is taken for congestion if the round trip exceeds its minimum by this much.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub enum QuicCongestionControl {
    Cubic,
    Bbr,
    /// CUBIC that ignores up to 2% of loss while the path has no queue.
    LossTolerant,
}

impl QuicCongestionControl {
    pub(crate) fn from_environment() -> Option<Self> {
        Some(match std::env::var("PROOFLEDGER_QUIC").ok()?.as_str() {
            "cubic" => Self::Cubic,
            "bbr" => Self::Bbr,
            "loss-tolerant" => Self::LossTolerant,
            name => panic!("PROOFLEDGER_QUIC is {name:?}, expected cubic, bbr or loss-tolerant"),
        })
    }

    pub(super) fn create_factory(self) -> Arc<dyn ControllerFactory + Send + Sync> {
        match self {
            Self::Cubic => Arc::new(CubicConfig::default()),
            Self::Bbr => Arc::new(BbrConfig::default()),
            Self::LossTolerant => Arc::new(LossTolerantFactory),
        }
    }
}

struct LossTolerantFactory;

impl ControllerFactory for LossTolerantFactory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let mut config = CubicConfig::default();
        config.initial_window(INITIAL_WINDOW_BYTES);
        let cubic = Arc::new(config).build(now, mtu);
        Box::new(LossTolerantCubic {
            cubic,
            tolerated_bytes: MAX_TOLERATED_BURST_BYTES,
            has_queue: false,
        })
    }
}

struct LossTolerantCubic {
    cubic: Box<dyn Controller>,
    /// A token bucket that acknowledged bytes fill, and lost bytes drain.
    tolerated_bytes: u64,
    has_queue: bool,
}

impl Controller for LossTolerantCubic {
    fn on_ack(
        &mut self,
        now: Instant,
        sent_at: Instant,
        byte_count: u64,
        is_app_limited: bool,
        rtt: &RttEstimator,
    ) {
        self.tolerated_bytes = MAX_TOLERATED_BURST_BYTES
            .min(self.tolerated_bytes + byte_count.div_ceil(TOLERATED_LOSS_DIVISOR));
        self.has_queue = rtt.get() > rtt.min() + MAX_QUEUE_DELAY;
        self.cubic.on_ack(now, sent_at, byte_count, is_app_limited, rtt);
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent_at: Instant,
        is_persistent: bool,
        lost_bytes: u64,
    ) {
        if is_persistent || self.has_queue || lost_bytes > self.tolerated_bytes {
            self.cubic.on_congestion_event(now, sent_at, is_persistent, lost_bytes);
        }
        self.tolerated_bytes = self.tolerated_bytes.saturating_sub(lost_bytes);
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.cubic.on_mtu_update(mtu);
    }

    fn window(&self) -> u64 {
        self.cubic.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self { cubic: self.cubic.clone_box(), ..*self })
    }

    fn initial_window(&self) -> u64 {
        self.cubic.initial_window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
