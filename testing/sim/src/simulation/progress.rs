//! Decides what the active faults allow the checkers to expect, and when a run is over.

use std::mem::replace;
use std::time::Duration;

use proofledger_consensus::get_securing_distance;
use proofledger_types::{
    CheckpointIndex, EpochIndex, Limits, Period, Round, StakeTally, ValidatorId,
};

use super::faults::FaultState;
use super::process::Process;
use super::{Event, Simulation};
use crate::byzantine::FLOOD_LEAD_ROUNDS;
use crate::checker::Health;
use crate::network::HostId;
use crate::violation::Checked;
use crate::{Attack, CheckedLimit, Fault, FaultKind};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// The time allowed for the next commit, in addition to `STALL_TIMEOUT_ROUNDS`. It covers the
/// validator's fixed timeouts: a dead connection, a start and repeated requests.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const STALL_TIMEOUT_ROUNDS: u32 = 20;
/// The time allowed for catching up after the last fault.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(60);
/// A leader timeout of this many block delays lets every honest leader get its votes.
const SYNCHRONOUS_TIMEOUT_DELAYS: u32 = 3;
/// The uncommitted rounds from which the leader timeout grows.
const TIMEOUT_GROWTH_ROUNDS: u64 = 8;

/// The rounds allowed for ordering the market's request for an upgrade.
const SCHEDULING_ROUNDS: u64 = 100;

#[derive(Default)]
pub struct Progress {
    /// The last committed leader round, and when it was reached or a temporary fault was active.
    last_advance: (Round, Duration),
    /// The round by which the load and every temporary fault had ended, and its time.
    target: Option<(Round, Duration)>,
    /// The number of checkpoints at that time.
    target_record_count: usize,
    /// The latest epoch, and the leader round at which it started or a temporary fault was active,
    /// less the rounds that overload had added by then.
    upgrade_start: (EpochIndex, Round),
    /// The open period, and the leader round at which it opened or a temporary fault was active.
    period_start: (Period, Round),
    /// When the last leader was still within `period_rounds` of that round.
    period_due_at: Duration,
    /// The number of faults that had ended at the last check.
    ended_fault_count: usize,
    pub is_finished: bool,
}

impl Progress {
    /// Rounds and periods can step back at a restart.
    pub fn restart_timeouts(&mut self, now: Duration) {
        let ended_fault_count = self.ended_fault_count;
        // The next check sets the rounds, because no period and no epoch has these numbers.
        let (upgrade_start, period_start) =
            ((EpochIndex(u32::MAX), Round(0)), (Period::MAX, Round(0)));
        let last_advance = (Round(0), now);
        *self = Self {
            last_advance,
            upgrade_start,
            period_start,
            period_due_at: now,
            ended_fault_count,
            ..Self::default()
        };
    }
}

impl Simulation<'_> {
    pub(super) fn check_progress(&mut self) -> Checked {
        self.events.push(self.now + CHECK_INTERVAL, Event::CheckProgress);
        self.record_health();
        let (round, leader_round) = (self.checker.blocks.get_round(), self.checker.leader_round);
        let has_temporary_fault = self.iter_active_faults().any(|fault| fault.duration.is_some());
        let is_stall_excused = self
            .iter_active_faults()
            .any(|fault| fault.kind == FaultKind::SplitVotes)
            || (has_temporary_fault
                && !self
                    .has_unaffected_quorum(|process| !self.is_recovering(process.id.validator)));
        let round_time = self
            .chain
            .genesis_epoch()
            .parameters()
            .min_round_interval()
            .max(self.schedule.delays.compute_block_delay())
            .max(self.schedule.leader_timeout);
        // A leader timeout that is too short must first double, which takes uncommitted rounds.
        let timeout =
            match self.is_leader_timeout_short() && round > leader_round + TIMEOUT_GROWTH_ROUNDS {
                true => LIVENESS_TIMEOUT,
                false => LIVENESS_TIMEOUT.min(STALL_TIMEOUT + STALL_TIMEOUT_ROUNDS * round_time),
            };
        if is_stall_excused || leader_round > self.progress.last_advance.0 {
            self.progress.last_advance = (leader_round, self.now);
        }
        ensure!(
            Liveness,
            self.is_within_timeout(
                CheckedLimit::CommitTimeout,
                self.progress.last_advance.1,
                timeout
            ),
            "no commit followed leader round {leader_round} for {timeout:?}; the round is {round}"
        );
        self.check_upgrade_progress(has_temporary_fault)?;
        // A fault can start and end between two checks.
        let ended_count =
            self.fault_states.iter().filter(|state| matches!(state, FaultState::Ended)).count();
        let has_fault_ended =
            replace(&mut self.progress.ended_fault_count, ended_count) < ended_count;
        self.check_period_progress(has_temporary_fault || has_fault_ended)?;
        let has_started =
            |state: &FaultState| matches!(state, FaultState::Active | FaultState::Ended);
        if !has_temporary_fault
            && self.fault_states.iter().all(has_started)
            && !self.is_restarting()
            && self.is_load_settled()
            && self.progress.target.is_none()
        {
            self.progress.target = Some((round, self.now));
            self.progress.target_record_count = self.checker.report.records.len();
        }
        let is_recovering =
            self.iter_honest_processes().any(|process| self.is_recovering(process.id.validator));
        let Some((target_round, target_time)) = &mut self.progress.target else { return Ok(()) };
        // A recovery lasts for a number of rounds, however slow they are.
        let epoch = self.chain.latest_epoch();
        let config = epoch.config();
        let promise_rounds = config.max_promise_rounds + config.clearing_lookahead_rounds;
        let recovery_rounds = get_securing_distance(epoch) + promise_rounds;
        if is_recovering && round < *target_round + recovery_rounds {
            *target_time = self.now;
        }
        let (target_round, target_time) = (*target_round, *target_time);
        let lagging = self.iter_honest_processes().find_map(|process| {
            let deficit = self.find_deficit(process, target_round)?;
            Some((process.id.validator, deficit, process.sequencer.get_status()))
        });
        self.progress.is_finished =
            lagging.is_none() && !self.hosts.iter().any(|host| host.is_abandoning);
        let timeout = self.compute_catch_up_timeout();
        ensure!(
            Liveness,
            self.is_within_timeout(CheckedLimit::CatchUpTimeout, target_time, timeout),
            "{lagging:?} did not catch up with round {target_round} in {timeout:?}"
        );
        Ok(())
    }

    /// Also records which part of `timeout` has passed since `start`.
    fn is_within_timeout(
        &mut self,
        limit: CheckedLimit,
        start: Duration,
        timeout: Duration,
    ) -> bool {
        let elapsed = self.now - start;
        self.checker.report.limit_usage.record_ratio(limit, elapsed.div_duration_f64(timeout));
        elapsed < timeout
    }

    /// Checks that no deadline is postponed indefinitely once no temporary fault is active.
    fn check_period_progress(&mut self, has_temporary_fault: bool) -> Checked {
        let (period, leader_round) = (self.checker.ledger.period, self.checker.leader_round);
        if has_temporary_fault || self.progress.period_start.0 != period {
            self.progress.period_start = (period, leader_round);
        }
        let due_round = self.progress.period_start.1.max(self.checker.ledger.grace_end_round)
            + self.schedule.parameters.period_rounds;
        if Some(leader_round) <= self.checker.ledger.get_announced_deadline().max(Some(due_round)) {
            self.progress.period_due_at = self.now;
        }
        ensure!(
            Liveness,
            self.is_within_timeout(
                CheckedLimit::PeriodTimeout,
                self.progress.period_due_at,
                LIVENESS_TIMEOUT
            ),
            "period {period} is open at leader round {leader_round}, {LIVENESS_TIMEOUT:?} after it was due"
        );
        Ok(())
    }

    /// Checks that the next upgrade happens once no temporary fault is active.
    fn check_upgrade_progress(&mut self, has_temporary_fault: bool) -> Checked {
        let epoch = self.chain.latest_epoch();
        let leader_round =
            self.checker.leader_round.saturating_sub(self.checker.ledger.overload_rounds);
        if has_temporary_fault || self.progress.upgrade_start.0 != epoch.index() {
            self.progress.upgrade_start = (epoch.index(), leader_round);
        }
        // A candidate first catches up.
        let attempt_count = 1
            + u64::from(!self.schedule.later_committees.is_empty())
            + u64::from(self.schedule.load.cancellation_lead_rounds.is_some());
        let attempt_rounds = SCHEDULING_ROUNDS
            + epoch.config().upgrade_notice_rounds
            + 2 * epoch.parameters().period_rounds;
        let start_round = self.progress.upgrade_start.1.max(self.checker.ledger.grace_end_round);
        if self.checker.ledger.count_changes() == self.schedule.count_changes()
            || leader_round <= start_round + attempt_count * attempt_rounds
        {
            return Ok(());
        }
        let attack_indexes = self.list_candidate_attacks();
        ensure!(
            Liveness,
            !attack_indexes.is_empty(),
            "epoch {} has not ended by leader round {leader_round}",
            epoch.index()
        );
        // A Byzantine candidate can delay its own proposal for ever. The market would replace it, and
        // the clients here do not, so it starts to behave and must then join in time.
        self.progress.upgrade_start.1 = leader_round;
        attack_indexes.into_iter().try_for_each(|index| self.end_fault(index))
    }

    /// Lists the active attacks by candidates, unless the proposal also waits for an honest one.
    fn list_candidate_attacks(&self) -> Vec<usize> {
        let ledger = &self.checker.ledger;
        if ledger.iter_candidates().any(|id| self.schedule.is_honest(id) && !ledger.is_ready(id)) {
            return Vec::new();
        }
        let faults = self.schedule.faults.iter().enumerate().filter(|&(index, fault)| {
            self.fault_states[index] == FaultState::Active
                && matches!(fault.kind, FaultKind::Byzantine(_))
                && ledger.iter_candidates().any(|id| fault.validators.contains(&id))
        });
        faults.map(|(index, _)| index).collect()
    }

    /// Adds the requests that a lowered limit causes.
    fn compute_catch_up_timeout(&self) -> Duration {
        let [batch_count, default_count] = [self.schedule.limits, Limits::default()]
            .map(|limits| self.progress.target_record_count / limits.backfill_checkpoints);
        // A batch takes two round trips.
        let delay_count = 4 * (batch_count - default_count) as u32;
        LIVENESS_TIMEOUT + delay_count * self.schedule.delays.compute_block_delay()
    }

    /// Returns whether the last deadline is old enough for the next record to hold its slashes.
    fn is_load_settled(&self) -> bool {
        let (records, period_count) =
            (&self.checker.report.records, self.clients.load.period_count);
        let closing =
            records.get(records.partition_point(|record| record.checkpoint.period < period_count));
        let epoch = self.chain.latest_epoch();
        self.checker.ledger.count_changes() == self.schedule.count_changes()
            && self.checker.blocks.get_epoch() == epoch.index()
            && closing
                .is_some_and(|record| self.checker.leader_round >= record.checkpoint.round + 4)
    }

    /// Returns why `process` has not caught up with `target_round`.
    fn find_deficit(&self, process: &Process, target_round: Round) -> Option<&'static str> {
        let records = &self.checker.report.records;
        let target_index =
            records.partition_point(|record| record.checkpoint.round < target_round) + 1;
        let disk = &self.hosts[process.id.to_usize()].disk;
        let is_member = self.chain.latest_epoch().roster().contains(process.id.validator);
        if !is_member && self.chain.find_member(process.id.validator).is_some() {
            return Some("a former member that does not say that it has left");
        }
        let conditions = [
            (
                process.sequencer.epoch().epoch_identity()
                    == self.chain.latest_epoch().epoch_identity(),
                "an earlier epoch",
            ),
            (process.is_ready() || !is_member, "not ready"),
            (
                records
                    .last()
                    .is_some_and(|last| last.checkpoint.get_closed_round() >= target_round),
                "a deadline that has not passed",
            ),
            (
                process.sequencer.consensus().own_round() > target_round || !is_member,
                "no new own block",
            ),
            (process.requests.are_resolved(target_round), "an unresolved request"),
            (
                disk.has_certified_history(
                    CheckpointIndex(target_index as u64),
                    &self.restarts.lost_ranges,
                ),
                "incomplete history",
            ),
        ];
        conditions.into_iter().find_map(|(is_met, deficit)| (!is_met).then_some(deficit))
    }

    fn iter_honest_processes(&self) -> impl Iterator<Item = &Process> {
        let honest =
            self.schedule.iter_hosts().filter(|&validator| self.schedule.is_honest(validator));
        honest.filter_map(|validator| {
            self.hosts[HostId::from(validator).to_usize()].process.as_deref()
        })
    }

    fn has_unaffected_quorum(&self, is_counted: impl Fn(&&Process) -> bool) -> bool {
        let committee = self.chain.latest_epoch().roster();
        let unaffected = (self.iter_honest_processes().filter(is_counted))
            .filter(|process| !self.is_outdated(process.id))
            .map(|process| process.id.validator)
            .filter(|&validator| {
                !self.iter_active_faults().any(|fault| is_affected(fault, validator))
            });
        committee.is_quorum(StakeTally::from_validators(committee, unaffected).stake())
    }

    fn is_leader_timeout_short(&self) -> bool {
        self.schedule.leader_timeout
            < SYNCHRONOUS_TIMEOUT_DELAYS * self.schedule.delays.compute_block_delay()
    }

    pub(super) fn record_health(&mut self) {
        let health = if !self
            .has_unaffected_quorum(|process| process.is_ready() && self.now >= process.lossy_until)
        {
            Health::NoQuorum
        } else if self.is_leader_timeout_short()
            || self.now < self.network.congested_until
            || self.iter_honest_processes().any(|process| self.now < process.lossy_until)
            || self.iter_active_faults().any(can_split_votes)
        {
            Health::Adversarial
        } else {
            Health::Synchronous
        };
        let (epoch, round) = (self.checker.blocks.get_epoch(), self.checker.blocks.get_round());
        self.checker.lag.record_health(epoch, round, health);
        // Conflicting blocks that were signed ahead split the votes of their rounds, even after the
        // attack ends.
        if self
            .iter_active_faults()
            .any(|fault| matches!(fault.kind, FaultKind::Byzantine(Attack::Flood { .. })))
        {
            for conflict_round in Round::iter(round..round + FLOOD_LEAD_ROUNDS) {
                self.checker.lag.record_health(epoch, conflict_round, Health::Adversarial);
            }
        }
    }
}

fn is_affected(fault: &Fault, validator: ValidatorId) -> bool {
    match &fault.kind {
        FaultKind::SplitVotes | FaultKind::Reconnect | FaultKind::OldBinary(_) => false,
        FaultKind::Byzantine(Attack::Fork { audience, is_isolated }) => {
            *is_isolated && audience.contains(&validator)
        }
        _ => fault.validators.contains(&validator),
    }
}

fn can_split_votes(fault: &Fault) -> bool {
    use FaultKind::*;
    matches!(
        fault.kind,
        Byzantine(_)
            | SplitVotes
            | LostBlocks
            | SlowLinks(_)
            | LimitedLinks(_)
            | SlowDisk(_)
            | UnevenDisk(_)
            | SlowEvaluator(_)
            | CpuSteal(_)
            | SlowSockets(_)
    )
}
