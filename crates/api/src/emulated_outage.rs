//! Makes the kernel drop the packets of clients, for test clusters.
//!
//! A firewall rule needs privileges, but any process may set a minimum time to live (TTL) on its
//! sockets. The kernel then drops packets with a lower one, without an answer.

use std::convert::Infallible;
use std::os::fd::AsFd;

use tokio::sync::watch;

use crate::connection::set_option;

/// The TTL with which a test's supervisor reaches the API during an outage.
pub const OUTAGE_BYPASS_TTL: u32 = 255;
/// Above the default of every operating system, and low enough for the supervisor's route.
const MIN_TTL_IN_OUTAGE: libc::c_int = 192;

/// Clones control the same server.
#[derive(Clone)]
pub struct EmulatedOutage {
    sender: watch::Sender<bool>,
    /// Has seen no change, so that a clone applies the current state unless there never was an outage.
    receiver: watch::Receiver<bool>,
}

impl Default for EmulatedOutage {
    fn default() -> Self {
        let (sender, receiver) = watch::channel(false);
        Self { sender, receiver }
    }
}

impl EmulatedOutage {
    pub fn set_active(&self, is_active: bool) {
        self.sender.send_if_modified(|state| std::mem::replace(state, is_active) != is_active);
    }

    /// Calls `apply` with each new state.
    pub(crate) async fn follow_changes(&self, apply: impl Fn(bool)) -> Infallible {
        let mut receiver = self.receiver.clone();
        loop {
            receiver.changed().await.expect("self holds a sender");
            apply(*receiver.borrow_and_update());
        }
    }
}

/// A connection inherits this setting from its listener.
pub(crate) fn set_packet_dropping(socket: impl AsFd, is_dropping: bool) {
    let min_ttl = if is_dropping { MIN_TTL_IN_OUTAGE } else { 0 };
    set_option(&socket, libc::IPPROTO_IP, libc::IP_MINTTL, min_ttl);
    // An IPv4 socket refuses this option.
    set_option(&socket, libc::IPPROTO_IPV6, libc::IPV6_MINHOPCOUNT, min_ttl);
}
