//! Upgrades of the binary and of the protocol version.

mod earlier_releases;
mod random_restarts;
mod rolling;
pub mod stored_network;
mod version_5;

use std::sync::mpsc::{TryRecvError, channel};

use proofledger_types::{Period, Slash};

use crate::harness::{WorkingDirectory, wait_until};

/// Runs `steps` while one customer thread per slot of `slots` files challenges without a pause.
fn run_under_load<T>(directory: &WorkingDirectory, slots: &[u32], steps: impl FnOnce() -> T) -> T {
    std::thread::scope(|scope| {
        let start_customer = |slot| {
            let (sender, receiver) = channel::<()>();
            let command =
                format!("challenge --customer 0 --key customer.key --no-wait --slot {slot}");
            scope.spawn(move || {
                while receiver.try_recv() == Err(TryRecvError::Empty) {
                    directory.try_command(&command).expect(&command);
                }
            });
            sender
        };
        let _senders: Vec<_> = slots.iter().map(start_customer).collect();
        steps()
    })
}

/// Returns the open period, once `validator` is ready in `version`.
fn wait_for_version(directory: &WorkingDirectory, validator: u16, version: u32) -> Period {
    let mut period = None;
    wait_until(|| {
        let output = directory.try_command(&format!("status --json --validator {validator}"));
        let status: serde_json::Value =
            output.map_or_else(|_| ().into(), |text| text.parse().unwrap());
        period = status["ledger"]["period"].as_u64();
        status["protocol"]["version"] == version && status["consensus"]["phase"] == "ready"
    });
    period.unwrap() as Period
}

/// Returns all slashes, once `slot` has one for `period`.
fn wait_for_slash(directory: &WorkingDirectory, slot: u32, period: Period) -> Vec<Slash> {
    let mut slashes: Vec<Slash> = Vec::new();
    wait_until(|| {
        let lines = directory.run_command("slashes --json");
        slashes = lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        slashes.iter().any(|slash| (slash.slot.0, slash.period) == (slot, period))
    });
    slashes
}
