//! The times at which a process has no CPU: while its host runs others, and while it uses sockets.

use std::collections::BTreeSet;
use std::time::Duration;

use proofledger_types::ValidatorId;
use rand::RngExt;

use super::Simulation;
use crate::network::HostId;
use crate::{Counter, Random};

/// No stop and no run is longer than this multiple of its mean.
const MAX_MEAN_MULTIPLE: f64 = 4.0;

#[derive(Default)]
pub struct Cpu {
    /// The process takes no step before this time.
    busy_until: Duration,
    next_stop_at: Duration,
    /// The recipients of the current step's messages. Those for one peer share a socket write.
    pub written_peers: BTreeSet<ValidatorId>,
}

/// Draws from an exponential distribution, so that a few stops are much longer than most.
fn draw_duration(random: &mut Random, mean: Duration) -> Duration {
    mean.mul_f64((-(1.0 - random.random::<f64>()).ln()).min(MAX_MEAN_MULTIPLE))
}

impl Simulation<'_> {
    /// Returns the earliest time, from now on, at which the process of `id` can take a step.
    pub(super) fn find_run_time(&mut self, id: HostId) -> Duration {
        let host = &mut self.hosts[id.to_usize()];
        let cpu = &mut host.cpu;
        let Some(steal) = host.impairments.steal else {
            cpu.next_stop_at = self.now;
            return self.now.max(cpu.busy_until);
        };
        while cpu.next_stop_at <= self.now {
            let resume_at = cpu.next_stop_at + draw_duration(&mut self.random, steal.mean_stop);
            cpu.busy_until = cpu.busy_until.max(resume_at);
            cpu.next_stop_at = resume_at + draw_duration(&mut self.random, steal.mean_run);
        }
        self.now.max(cpu.busy_until)
    }

    /// Charges the process of `id` for the socket writes of the step that has just ended.
    pub(super) fn charge_socket_writes(&mut self, id: HostId) {
        let host = &mut self.hosts[id.to_usize()];
        let write_count = std::mem::take(&mut host.cpu.written_peers).len() as u32;
        host.cpu.busy_until = self.now + host.impairments.socket_write_time * write_count;
        self.checker.report.counters.add(Counter::SocketWrites, write_count.into());
    }
}
