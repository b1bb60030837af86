//! What the load generator's threads need to know about the faults.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use proofledger_types::{ProviderId, ValidatorId};
use tokio::sync::watch;

use super::Conditions;
use crate::workload::FaultKind;

/// A [`FaultState`] without its times, for another process.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FaultSnapshot {
    byzantine_validators: BTreeSet<ValidatorId>,
    offline_providers: BTreeSet<ProviderId>,
    hostile_providers: BTreeSet<ProviderId>,
    is_byzantine_fault_active: bool,
    fired_indexes: Vec<usize>,
    /// In the order of the undos.
    undone_indexes: Vec<usize>,
}

pub(crate) struct FaultState {
    snapshots: watch::Sender<FaultSnapshot>,
    is_byzantine: Vec<AtomicBool>,
    is_offline: Vec<AtomicBool>,
    is_hostile: Vec<AtomicBool>,
    is_byzantine_fault_active: AtomicBool,
    /// By index of the fault in the workload.
    fire_times: Mutex<BTreeMap<usize, Instant>>,
    /// The index of each fault that was undone, in the order of the times.
    undo_times: RwLock<Vec<(usize, Instant)>>,
}

impl FaultState {
    pub fn new(validator_count: usize, provider_count: usize) -> Self {
        let create_flags = |count| (0..count).map(|_| AtomicBool::new(false)).collect();
        Self {
            snapshots: watch::Sender::default(),
            is_byzantine: create_flags(validator_count),
            is_offline: create_flags(provider_count),
            is_hostile: create_flags(provider_count),
            undo_times: RwLock::default(),
            is_byzantine_fault_active: false.into(),
            fire_times: Mutex::default(),
        }
    }

    /// A victim of a Byzantine fault is not honest, before the fault and after it too.
    pub fn is_honest(&self, validator: ValidatorId) -> bool {
        !self.is_byzantine.get(validator.to_usize()).is_some_and(|flag| flag.load(Relaxed))
    }

    pub fn is_offline(&self, provider: ProviderId) -> bool {
        self.is_offline[provider.to_usize()].load(Relaxed)
    }

    pub fn is_hostile(&self, provider: ProviderId) -> bool {
        self.is_hostile[provider.to_usize()].load(Relaxed)
    }

    pub fn is_active(&self, fault_index: usize) -> bool {
        self.get_fire_time(fault_index).is_some()
            && self.undo_times.read().iter().all(|&(index, _)| index != fault_index)
    }

    /// Returns the time from the first undo after `due` to `answered_at`, where `None` is never.
    pub fn measure_recovery(&self, due: Instant, answered_at: Option<Instant>) -> Duration {
        let undo_times = self.undo_times.read();
        undo_times.iter().find(|&&(_, undone_at)| due < undone_at).map_or(
            Duration::ZERO,
            |&(_, undone_at)| {
                answered_at.map_or(Duration::MAX, |time| time.saturating_duration_since(undone_at))
            },
        )
    }

    pub fn list_undo_times(&self) -> Vec<Instant> {
        self.undo_times.read().iter().map(|&(_, undone_at)| undone_at).collect()
    }

    pub(crate) fn record_undo(&self, fault_index: usize) {
        self.undo_times.write().push((fault_index, Instant::now()));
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
        byzantine_validators: &BTreeSet<ValidatorId>,
    ) {
        let snapshot = FaultSnapshot {
            byzantine_validators: byzantine_validators.clone(),
            offline_providers: conditions.iter_providers(FaultKind::ProviderOutage).collect(),
            hostile_providers: conditions.iter_providers(FaultKind::HostileClients).collect(),
            is_byzantine_fault_active: conditions.is_byzantine(),
            fired_indexes: self.fire_times.lock().keys().copied().collect(),
            undone_indexes: self.undo_times.read().iter().map(|&(index, _)| index).collect(),
        };
        self.apply_snapshot(snapshot);
    }

    /// The firings and undos that are new in `snapshot` get the current time.
    pub fn apply_snapshot(&self, snapshot: FaultSnapshot) {
        for validator in &snapshot.byzantine_validators {
            self.is_byzantine[validator.to_usize()].store(true, Relaxed);
        }
        for (flags, victims) in [
            (&self.is_offline, &snapshot.offline_providers),
            (&self.is_hostile, &snapshot.hostile_providers),
        ] {
            for (flag, index) in flags.iter().zip(0..) {
                flag.store(victims.contains(&ProviderId(index)), Relaxed);
            }
        }
        self.is_byzantine_fault_active.store(snapshot.is_byzantine_fault_active, Relaxed);
        for &index in &snapshot.fired_indexes {
            self.fire_times.lock().entry(index).or_insert_with(Instant::now);
        }
        let known_count = self.undo_times.read().len();
        snapshot.undone_indexes.iter().skip(known_count).for_each(|&index| self.record_undo(index));
        self.snapshots.send_replace(snapshot);
    }

    pub fn subscribe_snapshots(&self) -> watch::Receiver<FaultSnapshot> {
        self.snapshots.subscribe()
    }
}
