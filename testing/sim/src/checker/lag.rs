//! Checks that certificates complete within ten rounds, and that deadlines do not wait without a cause.

use std::collections::{BTreeMap, BTreeSet};

use proofledger_types::{
    Checkpoint, CheckpointIndex, CommitIndex, EpochIndex, Roster, Round, StakeTally, ValidatorId,
};

use crate::violation::Checked;
use crate::{CheckedLimit, Counter, Report};

const MAX_LAG_ROUNDS: u64 = 10;
/// The longest delay of a close after the restart of a validator that the quorum needs.
const MAX_CLOSE_DELAY_ROUNDS: u64 = 40;
/// After a fault or saturation, the queued evidence has this many rounds to be ordered.
const DRAIN_ROUNDS: u64 = 128;

/// The state of the cluster, from the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// An honest quorum is connected and nothing splits votes: lag counts from the deadline.
    Synchronous,
    /// An honest quorum is connected: lag counts from the close.
    Adversarial,
    /// Nothing is promised.
    NoQuorum,
}

#[derive(Clone, Default)]
pub struct LagChecker {
    /// The worst health during each round.
    health: BTreeMap<(EpochIndex, Round), Health>,
    /// The honest validators that have each commit, and the round when they became a quorum.
    closes: BTreeMap<CommitIndex, (StakeTally, Option<Round>)>,
    certified_rounds: BTreeMap<CheckpointIndex, (EpochIndex, Round)>,
    /// The leader rounds that ordered delayed evidence of an honest author that held the close back.
    backlog_rounds: BTreeSet<(EpochIndex, Round)>,
}

impl LagChecker {
    pub fn record_health(&mut self, epoch: EpochIndex, round: Round, health: Health) {
        let worst = self.health.entry((epoch, round)).or_insert(health);
        *worst = health.max(*worst);
    }

    pub fn record_commit(
        &mut self,
        committee: &Roster,
        validator: ValidatorId,
        index: CommitIndex,
        round: Round,
    ) {
        let (tally, closed_round) =
            self.closes.entry(index).or_insert_with(|| (StakeTally::new(committee), None));
        tally.insert(committee, validator);
        if committee.is_quorum(tally.stake()) {
            closed_round.get_or_insert(round);
        }
    }

    pub fn record_backlog(&mut self, epoch: EpochIndex, leader_round: Round) {
        self.backlog_rounds.insert((epoch, leader_round));
    }

    pub fn record_certificate(
        &mut self,
        index: CheckpointIndex,
        certified_round: (EpochIndex, Round),
    ) {
        let earliest = self.certified_rounds.entry(index).or_insert(certified_round);
        *earliest = certified_round.min(*earliest);
    }

    /// Forgets what `manifest` abandons. Its epoch had reached `last_round` at the stop.
    pub fn restart_history(&mut self, manifest: &Checkpoint, last_round: Round) {
        let epoch = manifest.get_epoch();
        self.health.retain(|&(each, _), _| each <= epoch);
        self.backlog_rounds.retain(|&(each, _)| each <= epoch);
        self.closes.split_off(&(manifest.commit_index + 1));
        let abandoned = self.certified_rounds.split_off(&manifest.index).into_values();
        self.record_certificate(manifest.index, abandoned.fold((epoch, last_round), Ord::min));
    }

    /// Checks that `checkpoint` closes recent deadlines if the cluster has been healthy for a while.
    /// They wait for the backlog of a validator that the quorum needs, but only while that is ordered.
    fn check_closure(&self, checkpoint: &Checkpoint, saturated_round: Option<Round>) -> Checked {
        let (epoch, round) = (checkpoint.get_epoch(), checkpoint.round);
        let start_round = round.saturating_sub(DRAIN_ROUNDS);
        let mut recent = self.health.range((epoch, start_round)..=(epoch, round));
        let is_healthy = recent.all(|(_, &health)| health == Health::Synchronous)
            && saturated_round.is_none_or(|saturated_round| saturated_round < start_round);
        let closed_round = checkpoint.get_closed_round();
        let min_round = round.saturating_sub(MAX_CLOSE_DELAY_ROUNDS);
        let mut backlog_rounds = self.backlog_rounds.range((epoch, min_round)..=(epoch, round));
        ensure!(
            CertificateLag,
            !is_healthy || closed_round >= min_round || backlog_rounds.next().is_some(),
            "the checkpoint of round {round} has closed_round {closed_round}, expected at most \
             {MAX_CLOSE_DELAY_ROUNDS} rounds less in a healthy cluster"
        );
        Ok(())
    }

    /// Checks every checkpoint of a run that ended in `last_round`.
    pub fn check_records(&self, report: &mut Report, last_round: Round) -> Checked {
        let (mut saturated_rounds, mut saturated_round) = (0, None);
        for checkpoint in report.records.iter().map(|record| &record.checkpoint) {
            if checkpoint.get_saturated_rounds() > saturated_rounds {
                saturated_rounds = checkpoint.get_saturated_rounds();
                saturated_round = Some(checkpoint.round);
            }
            // It is derived and certified while no round passes.
            if checkpoint.get_restart().is_some() {
                continue;
            }
            self.check_closure(checkpoint, saturated_round)?;
            // Rounds step back at a boundary, so a later epoch's certificate could hide a late one.
            let covering_rounds =
                self.certified_rounds.range(checkpoint.index..).map(|(_, &key)| key);
            let certified_round = covering_rounds.min().map(|(_, round)| round);
            report.certified_rounds.extend(certified_round.map(|round| (checkpoint.round, round)));
            let end_round = certified_round.unwrap_or(last_round);
            // A fault that begins when the certificate is already late exempts nothing.
            let find_worst_health = |start_round: Round| {
                let last_round = end_round.min(start_round + MAX_LAG_ROUNDS).max(checkpoint.round);
                let epoch = checkpoint.get_epoch();
                self.health
                    .range((epoch, checkpoint.round)..=(epoch, last_round))
                    .map(|(_, &health)| health)
                    .max()
            };
            let closed_round = self.closes.get(&checkpoint.commit_index).and_then(|close| close.1);
            let health = match find_worst_health(checkpoint.round) {
                Some(Health::Adversarial) => find_worst_health(closed_round.unwrap_or(end_round)),
                health => health,
            };
            let (counter, start_round) = match (health, self.closes.get(&checkpoint.commit_index)) {
                (Some(Health::Synchronous), _) => {
                    (Counter::LagChecksFromDeadline, checkpoint.round)
                }
                (Some(Health::Adversarial), Some(&(_, Some(round)))) => {
                    (Counter::LagChecksFromClose, round)
                }
                _ => (Counter::LagExemptions, end_round),
            };
            report.counters.add(counter, 1);
            let lag_ratio =
                end_round.0.saturating_sub(start_round.0) as f64 / MAX_LAG_ROUNDS as f64;
            report.limit_usage.record_ratio(CheckedLimit::CertificateLag, lag_ratio);
            ensure!(
                CertificateLag,
                end_round <= start_round + MAX_LAG_ROUNDS,
                "the checkpoint of round {} was uncertified until round {end_round}, expected at most \
                 {MAX_LAG_ROUNDS} rounds after round {start_round} under health {health:?}",
                checkpoint.round
            );
        }
        Ok(())
    }
}
