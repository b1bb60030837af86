//! Keeps one client's traffic from taking another's memory, connections or CPU time.
//!
//! Providers, customers and anonymous addresses are three pools with equal shares. Within a pool,
//! each client has a minimum, and the rest follows their weights. A client may use whatever the others leave.
//! For CPU time, connections that have yet to send a request are two more pools: those with the first
//! use of a handshake credential, and the others.

mod authentication;
mod client;
mod cpu_scheduler;
mod credential_log;
mod fair_queue;
mod handshakes;
mod input_gate;
mod purge_policy;
mod resources;
mod revocation;
mod sequencer_throttle;
mod usage;
mod verification_meter;
mod work_queue;

pub use authentication::{Authenticator, queue_handshake};
pub use client::Client;
pub use cpu_scheduler::{CURRENT_CONNECTION, CpuScheduler};
pub use resources::{Connection, ConnectionMetrics, Reservation, Resource, ResourceTable};
pub use revocation::revoke_replaced_keys;
pub use sequencer_throttle::SequencerThrottle;
pub use work_queue::WorkQueue;
