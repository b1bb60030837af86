//! The heartbeats by which sampled providers show a validator that the network serves them.

use std::time::Duration;

use macro_rules_attribute::apply;
use proofledger_protocol::wire_type;

use crate::{Parameters, ProviderId};

pub const HEARTBEAT_PATH: &str = "/v1/heartbeats";
/// The most entries of [`HeartbeatRequest::providers`].
pub const MAX_HEARTBEAT_PROVIDERS: usize = 2048;
/// A validator counts a heartbeat for this many rounds.
pub const HEARTBEAT_TIMEOUT_ROUNDS: u64 = 40;
/// Shedding cannot lower this traffic, so it is the least that leaves a late heartbeat any time.
const HEARTBEATS_PER_TIMEOUT: u32 = 2;

/// Returns the least duration of [`HEARTBEAT_TIMEOUT_ROUNDS`].
pub fn compute_heartbeat_timeout(parameters: &Parameters) -> Duration {
    Duration::from_millis(parameters.min_round_interval_ms.saturating_mul(HEARTBEAT_TIMEOUT_ROUNDS))
}

/// Returns the time between two heartbeats to one validator.
pub fn compute_heartbeat_interval(parameters: &Parameters) -> Duration {
    compute_heartbeat_timeout(parameters) / HEARTBEATS_PER_TIMEOUT
}

/// `POST /v1/heartbeats`. The connection's credentials authenticate it.
#[apply(wire_type)]
#[derive(Default)]
pub struct HeartbeatRequest {
    /// The providers whose status has `is_heartbeat_required`, and that the network serves.
    pub providers: Vec<ProviderId>,
    /// The providers shut down on purpose, so their silence until their next heartbeat is no outage.
    #[serde(default)]
    pub is_stopping: bool,
}

#[apply(wire_type)]
#[derive(Default)]
pub struct HeartbeatResponse {
    /// The providers that were ignored, because the connection has not shown their credentials.
    pub unauthenticated_providers: Vec<ProviderId>,
}

/// What a validator knew of the heartbeats when it signed its last block. A provider's weight is the
/// number of its entries in a sample.
#[apply(wire_type)]
#[derive(Copy, Default)]
pub struct HeartbeatStatus {
    pub sample_size: u32,
    /// That of the providers with a recent heartbeat.
    pub weight: u32,
    /// That of the providers which have sent heartbeats, and have not stopped on purpose.
    pub expected_weight: u32,
    /// The validator requests a pause because heartbeats are missing.
    pub is_outage: bool,
}
