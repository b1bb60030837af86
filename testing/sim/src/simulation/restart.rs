//! The operators of a restart: they stop every validator, and repeat `export`, `prepare` and `apply`
//! until a correct quorum accepts the bundle.

mod derivation;
mod replay;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use proofledger_types::{Incarnation, RestartKind, StakeTally, ValidatorId};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tracing::info;

use super::{Event, Simulation};
use crate::disk::{CheckpointRanges, Disk};
use crate::network::HostId;
use crate::time::draw_delay;
use crate::violation::Checked;
use crate::{Counter, DiskFault, FaultKind, Random, RestartPlan};
use derivation::Derivation;
use replay::Recording;

/// Selects the random stream of the operators.
const RESTART_STREAM: u64 = 1 << 61;
/// A restart that is called off is tried again after this many rounds' time.
const RETRY_ROUNDS: u32 = 20;
const MAX_CANCELLATION_COUNT: u32 = 200;
const MAX_CLOCK_OFFSET_MS: u64 = 100_000_000;

pub enum RestartEvent {
    Stop,
    Prepare,
    /// The validator starts, with the result of `apply` if there is one.
    Start(ValidatorId, Option<Rc<Disk>>),
    Finish,
    Replay,
}

pub struct Restarts<'a> {
    random: Random,
    operation: Option<Operation<'a>>,
    /// The generation of the last bundle.
    generation: u32,
    /// That of the last bundle that a correct quorum has accepted.
    pub final_incarnation: Option<Incarnation>,
    /// What `recover apply` has printed for `lost_history_ranges`.
    pub lost_ranges: CheckpointRanges,
    pub recording: Option<Recording>,
}

/// The restart that is in progress.
struct Operation<'a> {
    fault_index: usize,
    plan: &'a RestartPlan,
    kind: RestartKind,
    /// The longest duration of one step.
    step_time: Duration,
    bundle_count: u32,
    cancellation_count: u32,
    /// A validator has applied a bundle, so the old epoch may have no quorum left.
    is_irreversible: bool,
    /// The validators that have lost data. Too many have for any to start without a manifest.
    damaged: BTreeSet<ValidatorId>,
}

impl Restarts<'_> {
    pub fn new(schedule: &crate::Schedule) -> Self {
        Self {
            random: Random::seed_from_u64(schedule.seed ^ RESTART_STREAM),
            operation: None,
            generation: 0,
            final_incarnation: None,
            lost_ranges: Vec::new(),
            recording: schedule.has_restart().then(Recording::default),
        }
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }
}

impl<'a> Simulation<'a> {
    /// Returns whether a restart has begun, and its manifest has no certificate yet or is not applied everywhere.
    pub(super) fn is_restarting(&self) -> bool {
        self.restarts.operation.is_some()
            || self.restarts.final_incarnation.is_some_and(|it| it != self.incarnations.current)
    }

    pub(super) fn start_restart(&mut self, fault_index: usize) -> Checked {
        let fault = &self.schedule.faults[fault_index];
        let FaultKind::Restart(plan) = &fault.kind else { unreachable!("the fault is a restart") };
        let interval = self.schedule.parameters.min_round_interval();
        self.restarts.operation = Some(Operation {
            fault_index,
            plan,
            kind: plan.kind,
            // Every request of a client has arrived by then.
            step_time: fault.duration.expect("a restart has a duration").max(2 * interval),
            bundle_count: 0,
            cancellation_count: 0,
            is_irreversible: false,
            damaged: plan.lost_disks.iter().chain(&plan.restored_backups).copied().collect(),
        });
        self.stop_network()?;
        for &validator in &plan.lost_disks {
            self.get_host(validator).disk = Disk::default();
        }
        for &validator in &plan.restored_backups {
            let mut disk = self.backups.remove(&(fault_index, validator)).unwrap_or_default();
            disk.cut_power(&mut self.random)?;
            self.get_host(validator).disk = disk;
        }
        Ok(())
    }

    pub(super) fn handle_restart_event(&mut self, event: RestartEvent) -> Checked {
        match event {
            RestartEvent::Stop => self.stop_network(),
            RestartEvent::Prepare => self.prepare_restart(),
            RestartEvent::Start(validator, disk) => self.release_validator(validator, disk),
            RestartEvent::Finish => {
                let operation = self.restarts.operation.take().expect("a restart is in progress");
                self.end_fault(operation.fault_index)
            }
            RestartEvent::Replay => self.replay_recording(),
        }
    }

    fn get_operation(&mut self) -> &mut Operation<'a> {
        self.restarts.operation.as_mut().expect("a restart is in progress")
    }

    fn schedule_step(&mut self, delay: Duration, event: RestartEvent) {
        self.events.push(self.now + delay, Event::Restart(event));
    }

    fn list_validators(&self) -> Vec<ValidatorId> {
        self.schedule.iter_hosts().collect()
    }

    fn is_quorum(&self, validators: impl IntoIterator<Item = ValidatorId>) -> bool {
        let committee = self.chain.genesis_epoch().roster();
        committee.is_quorum(StakeTally::from_validators(committee, validators).stake())
    }

    fn stop_network(&mut self) -> Checked {
        let Operation { fault_index, step_time, .. } = *self.get_operation();
        for validator in self.list_validators() {
            self.get_host(validator).is_held = true;
            self.crash_validator(fault_index, validator, DiskFault::PowerCut)?;
        }
        self.schedule_step(step_time, RestartEvent::Prepare);
        self.apply_active_faults()
    }

    fn release_validator(&mut self, validator: ValidatorId, disk: Option<Rc<Disk>>) -> Checked {
        let plan = self.get_operation().plan;
        let host = &mut self.hosts[HostId::from(validator).to_usize()];
        host.is_held = false;
        host.clock_offset_ms = self.restarts.random.random_range(0..MAX_CLOCK_OFFSET_MS);
        if let Some(disk) = disk {
            info!(%validator, "applied a bundle");
            (host.disk, host.has_stopped, host.is_abandoning) = (Disk::clone(&disk), false, false);
            host.applied_disk = Some(disk).filter(|_| plan.has_key_records);
        }
        self.apply_active_faults()
    }

    /// Returns the validators that count toward a quorum under the fault model.
    fn list_correct_validators(&self, kind: RestartKind) -> Vec<ValidatorId> {
        let mut validators = self.list_validators();
        validators.retain(|&validator| {
            let disk = &self.hosts[HostId::from(validator).to_usize()].disk;
            !self.schedule.is_always_faulty(validator)
                && (kind == RestartKind::Recovery
                    || disk.is_intact_in(&self.chain, self.incarnations.current)
                        && !self.is_backfilling(validator))
        });
        validators
    }

    fn prepare_restart(&mut self) -> Checked {
        let Operation { kind, plan, bundle_count, .. } = *self.get_operation();
        let correct = self.list_correct_validators(kind);
        let exporters =
            if bundle_count == 0 { plan.exporters.clone() } else { self.list_validators() };
        let derivation = match self.is_quorum(correct.clone()) {
            true => self.derive_restart(kind, &exporters)?,
            false => None,
        };
        let Some(derivation) = derivation else { return self.cancel_migration() };
        self.get_operation().bundle_count += 1;
        let accepts = |validator: &ValidatorId| derivation.accepting.contains(validator);
        let signers = Vec::from_iter(correct.into_iter().filter(accepts));
        let is_accepted = self.is_quorum(signers.clone());
        ensure!(
            Liveness,
            is_accepted || bundle_count == 0,
            "a bundle with every export is refused: {:?}",
            derivation.refusals
        );
        match is_accepted && !(plan.has_split_votes && bundle_count == 0) {
            true => self.apply_final_bundle(&derivation, signers),
            false => self.apply_failing_bundle(&derivation),
        }
    }

    /// Starts the validators on their old data, as the errors of `migrate` ask. If some have applied
    /// a bundle already, only `recover` is left.
    fn cancel_migration(&mut self) -> Checked {
        let operation = self.get_operation();
        if operation.is_irreversible {
            operation.kind = RestartKind::Recovery;
            return self.prepare_restart();
        }
        operation.cancellation_count += 1;
        let count = operation.cancellation_count;
        ensure!(
            Liveness,
            count < MAX_CANCELLATION_COUNT,
            "a migration is called off {count} times"
        );
        self.increment_counter(Counter::CancelledMigrations);
        for validator in self.list_validators() {
            self.release_validator(validator, None)?;
        }
        let delay = self.schedule.parameters.min_round_interval() * RETRY_ROUNDS * count;
        self.schedule_step(delay, RestartEvent::Stop);
        Ok(())
    }

    /// Less than a quorum applies the bundle, and some of the others continue the old epoch.
    fn apply_failing_bundle(&mut self, derivation: &Derivation) -> Checked {
        let (mut validators, mut signers) = (self.list_validators(), Vec::new());
        validators.shuffle(&mut self.restarts.random);
        for validator in validators {
            let applies = derivation.accepting.contains(&validator)
                && self.restarts.draw_bool(0.7)
                && !self.is_quorum(signers.iter().copied().chain([validator]));
            if applies {
                signers.push(validator);
                self.get_operation().is_irreversible = true;
                self.schedule_start(validator, Some(derivation));
            } else if !self.get_operation().damaged.contains(&validator)
                && self.restarts.draw_bool(0.7)
            {
                self.schedule_start(validator, None);
            }
        }
        self.increment_counter(Counter::FailedBundles);
        let delay = 2 * self.get_operation().step_time;
        self.schedule_step(delay, RestartEvent::Stop);
        Ok(())
    }

    /// `signers` are the correct validators that accept the bundle. They are a quorum.
    fn apply_final_bundle(
        &mut self,
        derivation: &Derivation,
        mut signers: Vec<ValidatorId>,
    ) -> Checked {
        let Operation { plan, step_time, fault_index, .. } = *self.get_operation();
        for absent in &plan.absent {
            if self.is_quorum(signers.iter().copied().filter(|signer| signer != absent)) {
                signers.retain(|signer| signer != absent);
            }
        }
        let rival = self.derive_rival(derivation)?;
        for validator in self.list_validators() {
            // A Byzantine validator ignores a refusal.
            let may_apply =
                derivation.accepting.contains(&validator) || !self.schedule.is_honest(validator);
            let is_damaged = self.get_operation().damaged.contains(&validator);
            let applied = match self.restarts.random.random_range(0..4) {
                _ if signers.contains(&validator) => Some(derivation),
                0 if may_apply => Some(&rival),
                1 if may_apply && !plan.absent.contains(&validator) => Some(derivation),
                _ => None,
            };
            if applied.is_none() && is_damaged {
                self.get_host(validator).disk = Disk::default();
            }
            self.schedule_start(validator, applied);
        }
        if derivation.inputs.restart.kind == RestartKind::Recovery {
            let source_disk = self.build_applied_disk(derivation.source, derivation);
            self.restarts.lost_ranges = source_disk.list_missing_ranges();
        }
        self.restarts.final_incarnation = Some(derivation.inputs.restart.incarnation);
        let round = derivation.manifest.pending.record.checkpoint.round;
        let round = round.min(self.checker.blocks.get_round());
        let later = self.schedule.faults.iter().zip(&mut self.fault_rounds).skip(fault_index + 1);
        later.take_while(|(fault, _)| fault.follows_restart).for_each(|(_, start)| *start = round);
        self.schedule_step(step_time, RestartEvent::Finish);
        Ok(())
    }

    fn schedule_start(&mut self, validator: ValidatorId, applied: Option<&Derivation>) {
        let disk = applied.map(|it| Rc::new(self.build_applied_disk(validator, it)));
        let step_time = self.get_operation().step_time;
        let delay = draw_delay(&mut self.restarts.random, step_time);
        self.schedule_step(delay, RestartEvent::Start(validator, disk));
    }
}
