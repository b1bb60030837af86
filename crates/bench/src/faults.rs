//! Fires and undoes the faults of a workload.
//!
//! Every machine of a run follows the whole schedule, and applies it to its own validators only.
//! The state of a process is derived from all active faults, so faults can overlap in any way.

pub(crate) mod conditions;
mod state;
#[cfg(test)]
mod tests;
pub(crate) mod victims;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use proofledger_devnet::{Devnet, ValidatorProcess};
use proofledger_types::api::NodePhase;
use proofledger_types::{CommitIndex, Round, ValidatorId};

use conditions::Conditions;
pub(crate) use state::{FaultSnapshot, FaultState};
pub(crate) use victims::LeaderSource;
use victims::Victims;

use crate::history::FaultRecord;
use crate::monitor::Monitor;
use crate::replacement::{Replacement, plan_replacements};
use crate::scenario::Scenario;
use crate::workload::{Fault, FaultKind};

const BYZANTINE_BINARY_NAME: &str = "proofledger-byzantine";
/// After the last verdict, a stopped validator is awaited only if it returns within this time.
const MAX_RESTART_WAIT: Duration = Duration::from_secs(60);

pub(crate) struct FaultInjector {
    scenario: Arc<Scenario>,
    monitor: Arc<Monitor>,
    devnet: Option<Devnet>,
    leader_source: LeaderSource,
    schedule: Vec<ScheduledFault>,
    replacements: Vec<Replacement>,
    /// The validators that run because of the committee, unless a fault stops them.
    needed_validators: BTreeSet<ValidatorId>,
    /// Validators whose fault has ended, with the time and the network's commit index at the end.
    catching_up: BTreeMap<ValidatorId, (Instant, CommitIndex)>,
    record: FaultRecord,
}

struct ScheduledFault {
    fault: Fault,
    /// `None` until `next_leaders` are selected.
    victims: Option<Victims>,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    AwaitingBackup,
    Pending,
    Active { undo_at: Option<Instant> },
    Ended,
}

impl FaultInjector {
    /// Starts the local validators, if there are any.
    pub fn start(
        scenario: Arc<Scenario>,
        monitor: Arc<Monitor>,
        devnet: Option<Devnet>,
        binary: &Path,
        leader_source: LeaderSource,
    ) -> Result<Self> {
        let committee = monitor.client.chain().latest_epoch().roster();
        let (replacements, needed_validators) = (plan_replacements(&scenario), BTreeSet::new());
        let schedule =
            scenario.workload.faults.iter().enumerate().map(|(index, fault)| ScheduledFault {
                fault: fault.clone(),
                victims: match replacements.iter().find(|it| it.fault_index == index) {
                    Some(it) => {
                        Some(Victims { validators: it.victims.clone(), providers: Vec::new() })
                    }
                    None => victims::select_fixed_victims(&scenario, committee, index),
                },
                stage: if fault.age_seconds.is_some() {
                    Stage::AwaitingBackup
                } else {
                    Stage::Pending
                },
            });
        let (schedule, catching_up, record) =
            (schedule.collect(), BTreeMap::new(), FaultRecord::default());
        let mut injector = Self {
            scenario,
            monitor,
            devnet,
            leader_source,
            schedule,
            replacements,
            needed_validators,
            catching_up,
            record,
        };
        injector.assign_byzantine_binary(&binary.with_file_name(BYZANTINE_BINARY_NAME))?;
        injector.apply_conditions()?;
        Ok(injector)
    }

    pub fn record(&self) -> &FaultRecord {
        &self.record
    }

    /// Applies what is due. `load_start` is the origin of `at_second`.
    pub async fn advance(&mut self, load_start: Option<Instant>) -> Result<()> {
        self.devnet.as_mut().map_or(Ok(()), Devnet::check_processes)?;
        let Some(load_start) = load_start else { return Ok(()) };
        let (now, round) = (Instant::now(), self.monitor.get_round());
        let elapsed = now - load_start;
        for index in 0..self.schedule.len() {
            let ScheduledFault { fault, stage, .. } = &self.schedule[index];
            let time_left = convert_seconds(fault.at_second).saturating_sub(elapsed)
                + self
                    .scenario
                    .workload
                    .get_min_duration(fault.at_round.unwrap_or(Round(0)).saturating_sub(round));
            match *stage {
                Stage::AwaitingBackup if time_left <= convert_seconds(fault.age_seconds) => {
                    self.change_stage(index, Stage::Pending, elapsed).await?;
                }
                Stage::Pending if time_left.is_zero() => {
                    let undo_at = fault
                        .duration_seconds
                        .map(|seconds| now + Duration::from_secs_f64(seconds));
                    self.change_stage(index, Stage::Active { undo_at }, elapsed).await?;
                }
                Stage::Active { undo_at: Some(undo_at) } if undo_at <= now => {
                    self.change_stage(index, Stage::Ended, elapsed).await?;
                }
                _ => {}
            }
        }
        if !self.replacements.is_empty() && self.list_needed_validators() != self.needed_validators
        {
            self.apply_conditions()?;
        }
        self.update_record();
        Ok(())
    }

    /// Returns the members, the successors whose fault has fired, and the victims that no certificate of
    /// their successors has released yet.
    fn list_needed_validators(&self) -> BTreeSet<ValidatorId> {
        let chain = self.monitor.client.chain();
        let certified_index = self.monitor.get_head().map(|head| head.certified_checkpoint_index);
        let epoch = chain.find_certifying_epoch(certified_index.unwrap_or_default());
        let later_epochs = chain.iter_epochs().filter(|later| later.index() >= epoch.index());
        let fired = self
            .replacements
            .iter()
            .filter(|it| self.monitor.faults.get_fire_time(it.fault_index).is_some());
        let candidates = fired
            .flat_map(|it| &it.successors)
            .map(|&(id, _)| id)
            .filter(|&id| chain.find_member(id).is_none());
        later_epochs.flat_map(|epoch| epoch.roster().iter_validators()).chain(candidates).collect()
    }

    /// Cancels the faults that have not fired.
    pub fn cancel_pending_faults(&mut self) {
        for scheduled in &mut self.schedule {
            if !matches!(scheduled.stage, Stage::Active { .. }) {
                scheduled.stage = Stage::Ended;
            }
        }
    }

    /// Returns the honest validators that run and are not cut off, or `None` while one more is
    /// due to return.
    pub fn list_final_validators(&self) -> Option<Vec<ValidatorId>> {
        let is_undo_awaited = |scheduled: &ScheduledFault| {
            let Stage::Active { undo_at: Some(undo_at) } = scheduled.stage else { return false };
            let kind = scheduled.fault.kind;
            kind == FaultKind::Partition
                || (kind.disconnects_victims() && undo_at < Instant::now() + MAX_RESTART_WAIT)
        };
        if self.schedule.iter().any(is_undo_awaited) {
            return None;
        }
        let committee = self.monitor.client.chain().latest_epoch().roster();
        let mut validators =
            get_conditions(&self.schedule).find_largest_component(committee, |_| true);
        validators.retain(|&validator| self.monitor.faults.is_honest(validator));
        Some(validators)
    }

    /// If the victims of a Byzantine fault are not known in advance, every validator runs the test
    /// binary, which is honest until it is given a behavior.
    fn assign_byzantine_binary(&mut self, binary: &Path) -> Result<()> {
        for scheduled in
            self.schedule.iter().filter(|scheduled| scheduled.fault.kind.is_byzantine())
        {
            for process in iter_processes(&mut self.devnet) {
                if scheduled
                    .victims
                    .as_ref()
                    .is_none_or(|victims| victims.contains(process.index()))
                {
                    ensure!(
                        binary.exists(),
                        "a Byzantine fault needs {}; build it with `cargo build --workspace`",
                        binary.display()
                    );
                    process.set_binary(binary.to_owned());
                }
            }
        }
        Ok(())
    }

    async fn change_stage(&mut self, index: usize, stage: Stage, elapsed: Duration) -> Result<()> {
        let scheduled = &mut self.schedule[index];
        if scheduled.victims.is_none() {
            let workload = &self.scenario.workload;
            scheduled.victims =
                self.leader_source.select_leaders(&self.monitor, workload, &scheduled.fault).await;
        }
        // Without an answer from a validator, the next call asks for the leaders again.
        let Some(victims) = &scheduled.victims else { return Ok(()) };
        scheduled.stage = stage;
        let (kind, backup_name) = (scheduled.fault.kind, index.to_string());
        let action = match stage {
            Stage::Active { .. } => "fired",
            Stage::Ended => "undid",
            _ => "copied the data for",
        };
        let (seconds, round) = (elapsed.as_secs_f64(), self.monitor.get_round());
        self.record
            .events
            .push(format!("{action} {kind} on {victims} in round {round}, at {seconds:.1} s"));
        let victims = victims.clone();
        if let Stage::Active { .. } = stage {
            self.record.fired_count += 1;
            self.monitor.faults.record_firing(index);
        }
        if stage == Stage::Ended {
            self.monitor.faults.record_undo(index);
        }
        if stage == Stage::Ended && kind.disconnects_victims() {
            let commit_index =
                self.monitor.get_head().map_or(CommitIndex(0), |head| head.ledger.commit_index);
            let entries =
                victims.validators.iter().map(|&victim| (victim, (Instant::now(), commit_index)));
            self.catching_up.extend(entries);
        }
        // This kills the victims and records the loss of a quorum, before any slow deletion.
        self.apply_conditions()?;
        for process in
            iter_processes(&mut self.devnet).filter(|process| victims.contains(process.index()))
        {
            match (stage, kind) {
                (Stage::Pending, _) => process.back_up_data(&backup_name)?,
                (Stage::Active { .. }, FaultKind::Rollback) => {
                    process.roll_back_data(&backup_name)?
                }
                (Stage::Active { .. }, FaultKind::Wipe) => process.wipe_data()?,
                _ => {}
            }
        }
        Ok(())
    }

    fn apply_conditions(&mut self) -> Result<()> {
        let byzantine_faults =
            self.schedule.iter().filter(|scheduled| scheduled.fault.kind.is_byzantine());
        let victims = byzantine_faults.flat_map(|scheduled| &scheduled.victims);
        self.record.byzantine_validators =
            victims.flat_map(|victims| &victims.validators).copied().collect();
        self.needed_validators = self.list_needed_validators();
        let successor_count: usize = self.replacements.iter().map(|it| it.successors.len()).sum();
        let validator_count = self.scenario.workload.count_validators() + successor_count;
        let conditions = get_conditions(&self.schedule);
        self.monitor.faults.publish_conditions(&conditions, &self.record.byzantine_validators);

        let committee = self.monitor.client.chain().latest_epoch().roster();
        let mut running_victims: BTreeSet<_> = iter_processes(&mut self.devnet)
            .filter(|process| process.get_pid().is_some() && conditions.is_killed(process.index()))
            .map(|process| process.index())
            .collect();
        for process in iter_processes(&mut self.devnet) {
            let validator = process.index();
            if running_victims.remove(&validator) {
                conditions.record_kill(
                    &mut self.record,
                    committee,
                    self.monitor.get_round(),
                    &running_victims,
                    |validator| !self.catching_up.contains_key(&validator),
                );
            }
            process.set_control(conditions.build_control(
                &self.scenario.emulated_network,
                validator_count,
                validator,
            ))?;
            process.set_cpu_fraction(conditions.get_cpu_fraction(validator))?;
            if conditions.is_killed(validator) || !self.needed_validators.contains(&validator) {
                process.kill()?;
            } else {
                process.start()?;
                if conditions.is_paused(validator) { process.pause() } else { process.resume() }?;
            }
        }
        Ok(())
    }

    fn update_record(&mut self) {
        let (monitor, record) = (&self.monitor, &mut self.record);
        self.catching_up.retain(|&validator, &mut (since, commit_index)| {
            let has_caught_up = monitor.get_status(validator, since).is_some_and(|status| {
                status.consensus.phase == NodePhase::Ready
                    && status.ledger.commit_index > commit_index
            });
            if has_caught_up {
                record.catch_up_seconds_max =
                    record.catch_up_seconds_max.max(since.elapsed().as_secs_f64());
            }
            !has_caught_up
        });
        let (committee, round) =
            (monitor.client.chain().latest_epoch().roster(), monitor.get_round());
        get_conditions(&self.schedule).record_spans(record, committee, round, |validator| {
            !self.catching_up.contains_key(&validator)
        });
    }
}

fn convert_seconds(seconds: Option<f64>) -> Duration {
    Duration::from_secs_f64(seconds.unwrap_or(0.0))
}

fn iter_processes(devnet: &mut Option<Devnet>) -> impl Iterator<Item = &mut ValidatorProcess> {
    devnet.iter_mut().flat_map(Devnet::validators_mut)
}

fn get_conditions(schedule: &[ScheduledFault]) -> Conditions<'_> {
    let active =
        schedule.iter().filter(|scheduled| matches!(scheduled.stage, Stage::Active { .. }));
    Conditions(
        active
            .filter_map(|scheduled| Some((&scheduled.fault, scheduled.victims.as_ref()?)))
            .collect(),
    )
}
