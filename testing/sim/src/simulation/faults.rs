//! Starts and ends the faults of the schedule.

use std::time::Duration;

use proofledger_types::{ProtocolVersion, Roster, Round, StakeTally, ValidatorId, encode};
use proofledger_validator::{EpochTag, PeerMessage, RecoveryAnswer, Store};
use tracing::info;

use super::host::Host;
use super::process::Input;
use super::{Event, Simulation};
use crate::disk::Disk;
use crate::network::HostId;
use crate::violation::Checked;
use crate::{Attack, Counter, Direction, DiskFault, Fault, FaultKind, Steal, Trigger};

/// A fault starts this many rounds after its `round` even if its trigger has not occurred.
const TRIGGER_TIMEOUT_ROUNDS: u64 = 15;
const MAX_DEFERRAL_ROUNDS: u64 = 2000;
const FAST_CLOCK_RATE: u32 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FaultState {
    Waiting,
    Triggered,
    Active,
    Ended,
}

/// The combined effect of the active benign faults on one host.
#[derive(Clone, Copy, Default)]
pub struct Impairments {
    is_down: bool,
    pub is_paused: bool,
    pub loses_blocks: bool,
    pub send_delay: Duration,
    pub link_bytes_per_second: Option<u64>,
    sync_delay: Duration,
    pub max_sync_stall: Duration,
    evaluation_delay: Duration,
    pub steal: Option<Steal>,
    pub socket_write_time: Duration,
}

impl<'a> Simulation<'a> {
    pub(super) fn iter_active_faults(&self) -> impl Iterator<Item = &'a Fault> {
        let faults = self.schedule.faults.iter().zip(&self.fault_states);
        faults.filter(|&(_, &state)| state == FaultState::Active).map(|(fault, _)| fault)
    }

    pub(super) fn trigger_round_faults(&mut self, round: Round) {
        for (index, fault) in self.schedule.faults.iter().enumerate() {
            let (validators, age_rounds) = match &fault.kind {
                FaultKind::Crash(DiskFault::Rollback { age_rounds }) => {
                    (&fault.validators, *age_rounds)
                }
                FaultKind::Restart(plan) => (&plan.restored_backups, plan.backup_age_rounds),
                _ => continue,
            };
            if round + age_rounds >= self.fault_rounds[index]
                && self.fault_states[index] == FaultState::Waiting
            {
                for &validator in validators {
                    let disk = &self.hosts[HostId::from(validator).to_usize()].disk;
                    self.backups.entry((index, validator)).or_insert_with(|| disk.take_backup());
                }
            }
        }
        self.trigger_matching(|fault, _| fault.trigger == Trigger::RoundStart);
        let count = self.trigger_matching(|_, start| round >= start + TRIGGER_TIMEOUT_ROUNDS);
        self.checker.report.counters.add(Counter::TriggerTimeouts, count);
    }

    pub(super) fn trigger_faults(&mut self, validator: ValidatorId, trigger: Trigger) {
        self.trigger_matching(|fault, _| {
            fault.trigger == trigger && fault.validators.contains(&validator)
        });
    }

    /// Returns the number of triggered faults.
    fn trigger_matching(&mut self, is_match: impl Fn(&Fault, Round) -> bool) -> u64 {
        let (round, mut count) = (self.checker.blocks.get_round(), 0);
        for (index, fault) in self.schedule.faults.iter().enumerate() {
            if self.fault_states[index] == FaultState::Waiting
                && round >= self.fault_rounds[index]
                && is_match(fault, self.fault_rounds[index])
            {
                self.fault_states[index] = FaultState::Triggered;
                self.events.push(self.now + fault.delay, Event::StartFault(index));
                count += 1;
            }
        }
        count
    }

    pub(super) fn start_fault(&mut self, index: usize) -> Checked {
        let fault = &self.schedule.faults[index];
        let must_defer = match fault.kind {
            FaultKind::Crash(DiskFault::Wipe) => {
                self.is_restarting() || self.must_defer_wipe(&fault.validators)
            }
            FaultKind::Crash(DiskFault::Rollback { .. }) | FaultKind::Restart(_) => {
                self.is_restarting()
            }
            _ => false,
        };
        let is_fatal = matches!(fault.kind, FaultKind::Crash(disk) if disk != DiskFault::PowerCut || fault.duration.is_none());
        if must_defer || is_fatal && self.has_candidate(&fault.validators) {
            let round = self.checker.blocks.get_round();
            ensure!(
                Liveness,
                round < self.fault_rounds[index] + MAX_DEFERRAL_ROUNDS,
                "a recovery has not ended by round {round}"
            );
            self.events.push(
                self.now + self.chain.genesis_epoch().parameters().min_round_interval(),
                Event::StartFault(index),
            );
            return Ok(());
        }
        info!(?fault.kind, ?fault.validators, round = self.checker.blocks.get_round().0, "a fault starts");
        self.increment_counter(Counter::Faults);
        self.fault_states[index] = FaultState::Active;
        if let FaultKind::Restart(_) = fault.kind {
            return self.start_restart(index);
        }
        if let Some(duration) = fault.duration {
            self.events.push(self.now + duration, Event::EndFault(index));
        }
        match fault.kind {
            FaultKind::Crash(disk_fault) => {
                for &validator in &fault.validators {
                    self.crash_validator(index, validator, disk_fault)?;
                }
            }
            FaultKind::Partition { is_detected: true, .. } => {
                for (from, to) in self.iter_links().filter(|&(from, to)| is_cut_by(fault, from, to))
                {
                    self.schedule_disconnection(from, to);
                    self.schedule_disconnection(to, from);
                }
            }
            FaultKind::Byzantine(Attack::Coalition(ref strategy)) => {
                for &member in &fault.validators {
                    self.crash_validator(index, member, DiskFault::PowerCut)?;
                }
                self.start_coalition(&fault.validators, strategy.clone());
            }
            FaultKind::Reconnect => self.reset_connections(&fault.validators),
            _ => {}
        }
        self.apply_active_faults()
    }

    pub(super) fn end_fault(&mut self, index: usize) -> Checked {
        let fault = &self.schedule.faults[index];
        info!(?fault.kind, ?fault.validators, round = self.checker.blocks.get_round().0, "a fault ends");
        self.fault_states[index] = FaultState::Ended;
        self.checker.report.fault_end_times.push(self.now);
        if let FaultKind::Byzantine(Attack::Coalition(_)) = fault.kind {
            self.stop_coalition()?;
        }
        // Messages between honest validators are lost only with their connection.
        if let FaultKind::Byzantine(Attack::Fork { audience, is_isolated: true }) = &fault.kind {
            self.reset_connections(audience);
        }
        self.apply_active_faults()
    }

    /// A validator that lost its disk counts as faulty until it has recovered, history included.
    fn must_defer_wipe(&self, targets: &[ValidatorId]) -> bool {
        let rosters = self.schedule.list_rosters();
        let replaced_count = self
            .chain
            .iter_epochs()
            .zip(self.chain.iter_epochs().skip(1))
            .filter(|(it, next)| !it.has_committee_of(next))
            .count();
        // Those that have not crossed the last boundary may still need its committee.
        rosters[replaced_count.saturating_sub(1)..].iter().any(|it| self.breaks_quorum(it, targets))
    }

    /// Returns whether a proposal still has to add one of `validators`. The market would replace a
    /// candidate that is gone or has lost its disk, and the clients here do not.
    fn has_candidate(&self, validators: &[ValidatorId]) -> bool {
        let mut proposed = self.schedule.later_committees.iter().flatten();
        proposed.any(|(id, _)| validators.contains(id) && self.chain.find_member(*id).is_none())
    }

    fn breaks_quorum(&self, committee: &Roster, targets: &[ValidatorId]) -> bool {
        let others = committee.iter_validators().filter(|&validator| {
            !targets.contains(&validator) && !self.schedule.is_always_faulty(validator)
        });
        let (recovering, correct): (Vec<_>, Vec<_>) = others.partition(|&validator| {
            // One that has left has no peer from which it could fetch the rest.
            self.is_recovering(validator)
                || self.is_backfilling(validator) && !self.has_left(validator)
        });
        !recovering.is_empty()
            && !committee.is_quorum(StakeTally::from_validators(committee, correct).stake())
    }

    fn has_left(&self, validator: ValidatorId) -> bool {
        self.chain.find_member(validator).is_some()
            && !self.chain.latest_epoch().roster().contains(validator)
    }

    /// Returns whether `validator` has lost its disk, or will because it has missed a manifest.
    pub(super) fn is_recovering(&self, validator: ValidatorId) -> bool {
        let disk = &self.hosts[HostId::from(validator).to_usize()].disk;
        matches!(disk.read_signing_floor(), Ok(None))
            && !self.has_left(validator)
            && self.chain.find_member(validator).is_some()
            || self
                .restarts
                .final_incarnation
                .is_some_and(|it| it != disk.get_incarnation(&self.chain))
    }

    /// Returns whether `validator` can have lost records that it has not fetched again.
    pub(super) fn is_backfilling(&self, validator: ValidatorId) -> bool {
        let disk = self.hosts[HostId::from(validator).to_usize()].disk.get_state();
        (self.schedule.loses_disk(validator) || self.incarnations.current.generation > 0)
            && disk.needs_backfill(&self.restarts.lost_ranges)
    }

    pub(super) fn crash_validator(
        &mut self,
        fault_index: usize,
        validator: ValidatorId,
        disk_fault: DiskFault,
    ) -> Checked {
        self.stop_process(validator.into())?;
        self.close_connections(validator.into());
        let Host { disk, applied_disk, .. } = &mut self.hosts[HostId::from(validator).to_usize()];
        if disk_fault != DiskFault::PowerCut {
            // The operator may apply the last bundle to the empty directory.
            let reapplied = applied_disk.as_deref().filter(|_| self.restarts.draw_bool(0.5));
            let backup = self.backups.remove(&(fault_index, validator));
            *disk = backup.or(reapplied.map(Disk::clone_as_lost)).unwrap_or_default();
        }
        if let DiskFault::Rollback { .. } = disk_fault {
            for checker in self.incarnations.unselected.values_mut().chain([&mut self.checker]) {
                checker.blocks.record_rollback(&checker.chain, validator);
            }
        }
        disk.cut_power(&mut self.random)
    }

    /// A second instance shares the connections of the first.
    pub(super) fn close_connections(&mut self, HostId { validator, is_fork }: HostId) {
        if !is_fork {
            self.reset_connections(&[validator]);
            for peer in self.schedule.iter_hosts() {
                self.schedule_disconnection(peer, validator);
            }
        }
    }

    fn reset_connections(&mut self, validators: &[ValidatorId]) {
        for (from, to) in self.iter_links().filter(|(from, _)| validators.contains(from)) {
            self.network.get_link(from, to).connection = None;
        }
    }

    fn iter_links(&self) -> impl Iterator<Item = (ValidatorId, ValidatorId)> + use<> {
        let validators = self.schedule.iter_hosts();
        let pairs =
            validators.clone().flat_map(move |from| validators.clone().map(move |to| (from, to)));
        pairs.filter(|(from, to)| from != to)
    }

    /// Brings every host and link into the state that the active faults prescribe.
    pub(super) fn apply_active_faults(&mut self) -> Checked {
        for id in self.schedule.iter_hosts().flat_map(HostId::list_instances) {
            self.configure_host(id)?;
        }
        for (from, to) in self.iter_links() {
            let is_cut = self.iter_active_faults().any(|fault| is_cut_by(fault, from, to));
            self.set_link_cut(from, to, is_cut);
            if self.network.get_link(from, to).connection.is_none() {
                self.schedule_connection(from, to);
            }
        }
        self.record_health();
        Ok(())
    }

    fn configure_host(&mut self, id: HostId) -> Checked {
        let (mut impairments, mut attacks) = (Impairments::default(), Vec::new());
        let mut max_version = self.schedule.get_last_version();
        for fault in
            self.iter_active_faults().filter(|fault| fault.validators.contains(&id.validator))
        {
            match fault.kind {
                FaultKind::Crash(_) | FaultKind::Byzantine(Attack::Coalition(_)) => {
                    impairments.is_down = true
                }
                FaultKind::OldBinary(version) => max_version = version.min(max_version),
                FaultKind::Pause => impairments.is_paused = true,
                FaultKind::LostBlocks => impairments.loses_blocks = true,
                FaultKind::SlowLinks(delay) => impairments.send_delay += delay,
                FaultKind::LimitedLinks(rate) => impairments.link_bytes_per_second = Some(rate),
                FaultKind::SlowDisk(delay) => impairments.sync_delay += delay,
                FaultKind::UnevenDisk(delay) => impairments.max_sync_stall += delay,
                FaultKind::CpuSteal(steal) => impairments.steal = Some(steal),
                FaultKind::SlowSockets(time) => impairments.socket_write_time += time,
                FaultKind::SlowEvaluator(delay) => impairments.evaluation_delay += delay,
                FaultKind::Byzantine(ref attack) => attacks.push(attack.clone()),
                FaultKind::Partition { .. }
                | FaultKind::ApiOutage { .. }
                | FaultKind::Reconnect
                | FaultKind::Restart(_)
                | FaultKind::SplitVotes => {}
            }
        }
        impairments.is_down |= self.get_host(id.validator).is_held;
        impairments.is_down |=
            id.is_fork && !attacks.iter().any(|attack| matches!(attack, Attack::Fork { .. }));
        let clock_rate = if attacks.contains(&Attack::FastClock) { FAST_CLOCK_RATE } else { 1 };
        if self.get_host(id).config.max_protocol_version != max_version {
            self.replace_binary(id, max_version)?;
        }
        let host = self.get_host(id);
        host.impairments = impairments;
        host.attacker.set_attacks(attacks);
        match host.process {
            _ if impairments.is_down || host.has_stopped => self.stop_process(id)?,
            None if id.is_fork => self.start_fork(id)?,
            None => self.start_process(id)?,
            Some(_) => {}
        }
        if let Some(process) = &mut self.hosts[id.to_usize()].process {
            process.clock.set_rate(self.now, clock_rate);
            process.evaluations.fault_delay = impairments.evaluation_delay;
            process.log_syncs.fault_delay = impairments.sync_delay;
            self.schedule_wake(id, self.now);
        }
        Ok(())
    }

    fn replace_binary(&mut self, id: HostId, max_version: ProtocolVersion) -> Checked {
        if self.get_host(id).process.is_some() {
            self.stop_process(id)?;
            self.close_connections(id);
        }
        let host = &mut self.hosts[id.to_usize()];
        (host.config.max_protocol_version, host.has_stopped) = (max_version, host.is_abandoning);
        host.disk.cut_power(&mut self.random)
    }

    /// Starts a second instance from a copy of the disk. Forged answers let it skip recovery.
    fn start_fork(&mut self, id: HostId) -> Checked {
        self.get_host(id).disk = self.get_host(id.validator).disk.take_backup();
        self.start_process(id)?;
        let Some(process) = &self.get_host(id).process else { return Ok(()) };
        let epoch = EpochTag::new(process.sequencer.epoch());
        let answer =
            encode(&PeerMessage::RecoveryAnswer(RecoveryAnswer::default()).into_envelope(epoch));
        for peer in self.schedule.iter_hosts().filter(|&peer| peer != id.validator) {
            self.push_input(id, Input::Connected(peer));
            self.push_input(id, Input::Message(peer, answer.as_slice().into()));
        }
        Ok(())
    }
}

fn is_cut_by(fault: &Fault, from: ValidatorId, to: ValidatorId) -> bool {
    let FaultKind::Partition { direction, .. } = fault.kind else { return false };
    match (fault.validators.contains(&from), fault.validators.contains(&to)) {
        (true, false) => direction != Direction::Inbound,
        (false, true) => direction != Direction::Outbound,
        _ => false,
    }
}
