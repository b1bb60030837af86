//! The combined effect of the active faults.

use std::collections::{BTreeMap, BTreeSet};

use proofledger_devnet::{Control, LinkConditions};
use proofledger_types::{ProviderId, Roster, Round, Stake, ValidatorId};

use super::victims::Victims;
use crate::history::{FaultRecord, RoundSpan};
use crate::workload::{Fault, FaultKind, NetworkSection};

pub(crate) struct Conditions<'a>(pub Vec<(&'a Fault, &'a Victims)>);

impl Conditions<'_> {
    pub fn is_killed(&self, validator: ValidatorId) -> bool {
        self.iter_faults(validator).any(|(fault, _)| fault.kind.kills_process())
    }

    pub fn is_paused(&self, validator: ValidatorId) -> bool {
        self.has_fault(validator, FaultKind::Pause)
    }

    pub fn has_fault(&self, validator: ValidatorId, kind: FaultKind) -> bool {
        self.iter_faults(validator).any(|(fault, _)| fault.kind == kind)
    }

    /// Returns the lowest `cpu_fraction` of the faults of `validator`, or 1.
    pub fn get_cpu_fraction(&self, validator: ValidatorId) -> f64 {
        self.iter_faults(validator).filter_map(|(fault, _)| fault.cpu_fraction).fold(1.0, f64::min)
    }

    fn disrupts_consensus(&self, validator: ValidatorId) -> bool {
        self.iter_faults(validator).any(|(fault, _)| fault.kind.disrupts_consensus())
    }

    /// Opens or closes, at `round`, the spans in which the checker excuses a delay.
    pub fn record_spans(
        &self,
        record: &mut FaultRecord,
        committee: &Roster,
        round: Round,
        has_caught_up: impl Fn(ValidatorId) -> bool,
    ) {
        let connected = self.find_largest_component(committee, |validator| {
            has_caught_up(validator) && !self.disrupts_consensus(validator)
        });
        let has_quorum = committee.is_quorum(sum_stake(committee, &connected));
        let is_disrupted =
            committee.iter_validators().any(|validator| self.disrupts_consensus(validator));
        update_spans(&mut record.no_quorum_spans, !has_quorum, round);
        update_spans(&mut record.disruption_spans, is_disrupted, round);
        for validator in committee.iter_validators() {
            let spans = record.outage_spans.entry(validator).or_default();
            update_spans(spans, !connected.contains(&validator), round);
            let spans = record.api_outage_spans.entry(validator).or_default();
            update_spans(spans, self.has_fault(validator, FaultKind::ApiOutage), round);
        }
    }

    /// Opens the span without a quorum at `round`, if none is left beside `running_victims`. Victims are
    /// killed one after another, which can take many rounds on a busy machine.
    pub fn record_kill(
        &self,
        record: &mut FaultRecord,
        committee: &Roster,
        round: Round,
        running_victims: &BTreeSet<ValidatorId>,
        has_caught_up: impl Fn(ValidatorId) -> bool,
    ) {
        let other_faults = self.0.iter().copied().filter(|(fault, _)| !fault.kind.kills_process());
        let connected =
            Conditions(other_faults.collect()).find_largest_component(committee, |validator| {
                (!self.is_killed(validator) || running_victims.contains(&validator))
                    && has_caught_up(validator)
                    && !self.disrupts_consensus(validator)
            });
        if !committee.is_quorum(sum_stake(committee, &connected)) {
            update_spans(&mut record.no_quorum_spans, true, round);
        }
    }

    pub fn is_byzantine(&self) -> bool {
        self.0.iter().any(|(fault, _)| fault.kind.is_byzantine())
    }

    /// Iterates over the providers that a fault of `kind` hits.
    pub fn iter_providers(&self, kind: FaultKind) -> impl Iterator<Item = ProviderId> {
        let faults = self.0.iter().filter(move |(fault, _)| fault.kind == kind);
        faults.flat_map(|(_, victims)| &victims.providers).copied()
    }

    pub fn build_control(
        &self,
        network: &NetworkSection,
        validator_count: usize,
        sender: ValidatorId,
    ) -> Control {
        let sum_delays_ms = |kind| -> f64 {
            let faults = self.iter_faults(sender).filter(|(fault, _)| fault.kind == kind);
            faults.filter_map(|(fault, _)| fault.delay_ms).sum()
        };
        let added_delay_ms = sum_delays_ms(FaultKind::Slow);
        let links = (0..validator_count as u16).map(ValidatorId).map(|receiver| {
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
        Control {
            links: links.collect(),
            behaviors: behaviors.collect(),
            sync_delay_us: (sum_delays_ms(FaultKind::SlowDisk) * 1e3) as u64,
            has_api_outage: self.has_fault(sender, FaultKind::ApiOutage),
        }
    }

    /// Returns the set with the most stake among the running, available validators that can all
    /// send to each other.
    pub fn find_largest_component(
        &self,
        committee: &Roster,
        is_available: impl Fn(ValidatorId) -> bool,
    ) -> Vec<ValidatorId> {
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

    fn iter_faults(&self, validator: ValidatorId) -> impl Iterator<Item = &(&Fault, &Victims)> {
        self.0.iter().filter(move |(_, victims)| victims.contains(validator))
    }

    fn iter_partitions(&self) -> impl Iterator<Item = &(&Fault, &Victims)> {
        self.0.iter().filter(|(fault, _)| fault.kind == FaultKind::Partition)
    }
}

pub(super) fn sum_stake(committee: &Roster, validators: &[ValidatorId]) -> Stake {
    validators.iter().map(|&validator| committee.get_stake(validator)).sum()
}

/// Opens or closes the last of `spans`. An open span ends at `Round::MAX`.
fn update_spans(spans: &mut Vec<RoundSpan>, is_active: bool, round: Round) {
    match (spans.last_mut().filter(|span| span.last == Round::MAX), is_active) {
        (None, true) => spans.push(RoundSpan { first: round, last: Round::MAX }),
        (Some(open_span), false) => open_span.last = round,
        _ => {}
    }
}

/// One validator of seven sends bad votes, so the second of three kills ends the quorum.
#[test]
fn span_without_a_quorum_starts_at_the_kill_that_ends_the_quorum() {
    let text = "committee.validators = 7
        fault = [{ kind = 'bad_votes', validators = [0] }, { kind = 'kill', validators = [1, 2, 3] }]";
    let workload = crate::workload::Workload::parse(text).unwrap();
    let victims = [0..1, 1..4].map(|indexes| Victims {
        validators: indexes.map(ValidatorId).collect(),
        providers: Vec::new(),
    });
    let conditions = Conditions(workload.faults.iter().zip(&victims).collect());
    let (committee, mut record) = (Roster::from_stakes(vec![Stake(1); 7]), FaultRecord::default());
    for (victim, round) in [(1, 100), (2, 120), (3, 140)] {
        let running_victims = (victim + 1..4).map(ValidatorId).collect();
        conditions.record_kill(&mut record, &committee, Round(round), &running_victims, |_| true);
    }
    conditions.record_spans(&mut record, &committee, Round(160), |_| true);
    assert_eq!(Vec::from_iter(record.no_quorum_spans.iter().map(|span| span.first)), [120]);
}
