//! The combined effect of the active faults.

use std::collections::BTreeMap;

use proofledger_devnet::{Control, LinkConditions};
use proofledger_types::{Committee, ProviderId, Stake, ValidatorIndex};

use super::victims::Victims;
use crate::workload::{Fault, FaultKind, NetworkSection};

pub(super) struct Conditions<'a>(pub Vec<(&'a Fault, &'a Victims)>);

impl Conditions<'_> {
    pub fn is_killed(&self, validator: ValidatorIndex) -> bool {
        self.iter_faults(validator).any(|(fault, _)| fault.kind.kills_process())
    }

    pub fn is_paused(&self, validator: ValidatorIndex) -> bool {
        self.iter_faults(validator).any(|(fault, _)| fault.kind == FaultKind::Pause)
    }

    /// Returns whether `validator` sends faulty blocks or votes. Those of a censor are correct.
    pub fn disrupts_consensus(&self, validator: ValidatorIndex) -> bool {
        self.iter_faults(validator)
            .any(|(fault, _)| fault.kind.is_byzantine() && fault.kind != FaultKind::Censor)
    }

    pub fn is_byzantine(&self) -> bool {
        self.0.iter().any(|(fault, _)| fault.kind.is_byzantine())
    }

    pub fn iter_offline_providers(&self) -> impl Iterator<Item = ProviderId> {
        self.0.iter().flat_map(|(_, victims)| &victims.providers).copied()
    }

    pub fn build_control(
        &self,
        network: &NetworkSection,
        committee: &Committee,
        sender: ValidatorIndex,
    ) -> Control {
        let added_delay_ms: f64 =
            self.iter_faults(sender).filter_map(|(fault, _)| fault.delay_ms).sum();
        let links = committee.iter_validators().map(|receiver| {
            let round_trip_ms =
                network.get_round_trip_ms(network.get_region(sender), network.get_region(receiver));
            LinkConditions {
                delay_us: ((round_trip_ms / 2.0 + added_delay_ms) * 1e3) as u64,
                jitter_us: (network.jitter_ms / 2.0 * 1e3) as u64,
                is_cut: self.iter_partitions().any(|(fault, victims)| {
                    victims.contains(sender) != victims.contains(receiver)
                        && (victims.contains(sender) || fault.one_way != Some(true))
                }),
            }
        });
        let kinds = self.iter_faults(sender).map(|(fault, _)| fault.kind);
        let behaviors = kinds.filter(|kind| kind.is_byzantine()).map(|kind| kind.to_string());
        Control { links: links.collect(), behaviors: behaviors.collect() }
    }

    /// Returns the set with the most stake among the running, available validators that can all
    /// send to each other.
    pub fn find_largest_component(
        &self,
        committee: &Committee,
        is_available: impl Fn(ValidatorIndex) -> bool,
    ) -> Vec<ValidatorIndex> {
        let mut components = BTreeMap::<Vec<bool>, Vec<_>>::new();
        for validator in committee.iter_validators() {
            if is_available(validator) && !self.is_killed(validator) && !self.is_paused(validator) {
                let sides = self.iter_partitions().map(|(_, victims)| victims.contains(validator));
                components.entry(sides.collect()).or_default().push(validator);
            }
        }
        components
            .into_values()
            .max_by_key(|members| sum_stake(committee, members))
            .unwrap_or_default()
    }

    fn iter_faults(&self, validator: ValidatorIndex) -> impl Iterator<Item = &(&Fault, &Victims)> {
        self.0.iter().filter(move |(_, victims)| victims.contains(validator))
    }

    fn iter_partitions(&self) -> impl Iterator<Item = &(&Fault, &Victims)> {
        self.0.iter().filter(|(fault, _)| fault.kind == FaultKind::Partition)
    }
}

pub(super) fn sum_stake(committee: &Committee, validators: &[ValidatorIndex]) -> Stake {
    validators.iter().map(|&validator| committee.get_stake(validator)).sum()
}
