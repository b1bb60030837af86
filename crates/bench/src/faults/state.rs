//! What the load generator's threads need to know about the faults.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::Mutex;
use proofledger_types::{ProviderId, ValidatorIndex};

use super::Conditions;

pub(crate) struct FaultState {
    is_byzantine: Vec<AtomicBool>,
    is_offline: Vec<AtomicBool>,
    is_byzantine_fault_active: AtomicBool,
    /// By index of the fault in the workload.
    fire_times: Mutex<BTreeMap<usize, Instant>>,
}

impl FaultState {
    pub fn new(validator_count: usize, provider_count: usize) -> Self {
        let create_flags = |count| (0..count).map(|_| AtomicBool::new(false)).collect();
        Self {
            is_byzantine: create_flags(validator_count),
            is_offline: create_flags(provider_count),
            is_byzantine_fault_active: false.into(),
            fire_times: Mutex::default(),
        }
    }

    /// A victim of a Byzantine fault is not honest, before the fault and after it too.
    pub fn is_honest(&self, validator: ValidatorIndex) -> bool {
        !self.is_byzantine[validator.to_usize()].load(Relaxed)
    }

    pub fn is_offline(&self, provider: ProviderId) -> bool {
        self.is_offline[provider.to_usize()].load(Relaxed)
    }

    pub fn is_byzantine_fault_active(&self) -> bool {
        self.is_byzantine_fault_active.load(Relaxed)
    }

    pub fn get_fire_time(&self, fault_index: usize) -> Option<Instant> {
        self.fire_times.lock().get(&fault_index).copied()
    }

    pub(super) fn record_firing(&self, fault_index: usize) {
        self.fire_times.lock().insert(fault_index, Instant::now());
    }

    pub(super) fn publish_conditions(
        &self,
        conditions: &Conditions,
        byzantine_validators: &BTreeSet<ValidatorIndex>,
    ) {
        for validator in byzantine_validators {
            self.is_byzantine[validator.to_usize()].store(true, Relaxed);
        }
        let offline_providers: BTreeSet<_> = conditions.iter_offline_providers().collect();
        for (is_offline, index) in self.is_offline.iter().zip(0..) {
            is_offline.store(offline_providers.contains(&ProviderId(index)), Relaxed);
        }
        self.is_byzantine_fault_active.store(conditions.is_byzantine(), Relaxed);
    }
}
