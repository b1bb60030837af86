//! Agrees on a [`Cutoff`] during a planned recovery, and learns the earlier ones from the peers.
//!
//! `docs/recovery.md` has the argument.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::{Consensus, Cutoff};
use proofledger_types::api::RecoveryWait;
use proofledger_types::{Checkpoint, Digest, Epoch, MAX_VALIDATORS, Round, Stake, ValidatorIndex};

use crate::recovery::Recovery;
use crate::{CutoffReport, FatalError};

/// Only the cutoffs of this many latest recoveries are kept.
const MAX_CUTOFF_COUNT: usize = 16;
/// An unchanged request is repeated at this interval.
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// A proposal that this validator has not adopted after this time yields to an earlier adopted one.
const PROPOSAL_TIMEOUT_MS: u64 = 5000;
/// Reports that have been unchanged for this time are taken for the peers' current state.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Cutoffs {
    epoch: Arc<Epoch>,
    own_index: ValidatorIndex,
    /// In ascending order.
    adopted: Vec<Cutoff>,
    /// The own one under a plan. Without a plan, it is the peer's that a lost disk supports.
    proposal: Option<Cutoff>,
    /// The lowest time that this process has proposed.
    min_start_ms: u64,
    /// The time of the cutoff under which this process has completed a plan.
    completed_start_ms: Option<u64>,
    /// The latest report of each peer.
    reports: BTreeMap<ValidatorIndex, CutoffReport>,
    /// Whether each peer has sent any message. Its report, if it has a cutoff, is the first one.
    has_contact: Vec<bool>,
    /// The last checkpoint that each peer has offered as a snapshot or handover.
    offered_digests: BTreeMap<ValidatorIndex, Digest>,
    /// This validator holds data that a cutoff of more than 1/3 of stake abandons.
    has_conflict: bool,
    next_request_at: Duration,
    /// Since when no connection, reported proposal or adopted cutoff has changed.
    unchanged_since: Option<Duration>,
}

impl Cutoffs {
    pub fn new(epoch: Arc<Epoch>, own_index: ValidatorIndex) -> Self {
        Self {
            own_index,
            adopted: Vec::new(),
            proposal: None,
            min_start_ms: u64::MAX,
            completed_start_ms: None,
            reports: BTreeMap::new(),
            has_contact: vec![false; epoch.committee().size()],
            offered_digests: BTreeMap::new(),
            has_conflict: false,
            next_request_at: Duration::ZERO,
            unchanged_since: None,
            epoch,
        }
    }

    pub fn adopted(&self) -> &[Cutoff] {
        &self.adopted
    }

    /// Replaces the adopted cutoffs with stored ones, or with those of the previous epoch.
    pub fn restore_adopted(&mut self, adopted: Vec<Cutoff>, consensus: &mut Consensus) {
        consensus.set_cutoffs(adopted.clone());
        self.adopted = adopted;
    }

    /// A new connection can be from another process, with another disk or plan.
    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.reports.remove(&peer);
        self.unchanged_since = None;
        (self.has_contact[peer.to_usize()], self.next_request_at) = (false, Duration::ZERO);
    }

    pub fn record_completed_plan(&mut self) {
        self.completed_start_ms = self.adopted.last().map(|last| last.start_ms);
    }

    pub fn record_contact(&mut self, peer: ValidatorIndex) {
        self.has_contact[peer.to_usize()] = true;
    }

    /// Ignores a report that exceeds `MAX_CUTOFF_COUNT` or has more rounds than `MAX_VALIDATORS`.
    pub fn record_report(&mut self, peer: ValidatorIndex, report: CutoffReport) {
        let cutoffs = report.adopted.iter().chain(&report.proposal);
        let round_counts = cutoffs.map(|cutoff| cutoff.last_rounds.len());
        if report.adopted.len() <= MAX_CUTOFF_COUNT
            && report.adopted.is_sorted_by(|earlier, later| earlier < later)
            && round_counts.fold(report.held_rounds.len(), usize::max) <= MAX_VALIDATORS
        {
            let is_unchanged = self.reports.get(&peer).is_some_and(|previous| {
                (&previous.adopted, &previous.proposal) == (&report.adopted, &report.proposal)
            });
            self.unchanged_since = self.unchanged_since.filter(|_| is_unchanged);
            self.reports.insert(peer, report);
        }
    }

    pub fn build_report(&self, consensus: &Consensus, recovery: &Recovery) -> CutoffReport {
        CutoffReport {
            is_request: false,
            has_plan: recovery.needs_cutoff(),
            is_disk_lost: recovery.is_disk_lost(),
            is_plan_checked: recovery.is_plan_checked(),
            has_completed_plan: self
                .adopted
                .last()
                .is_some_and(|last| Some(last.start_ms) == self.completed_start_ms),
            adopted: self.adopted.clone(),
            proposal: self.proposal.clone().filter(|_| recovery.is_disk_lost()),
            held_rounds: consensus.list_held_rounds(),
            commit_time_ms: consensus.commit_state().time_ms(),
        }
    }

    /// Lets a lost disk without a plan support the latest proposal of a peer with one. Lost disks count
    /// toward the faulty third, so within the fault model their support cannot complete an agreement.
    pub fn update_support(
        &mut self,
        unix_time_ms: u64,
        consensus: &Consensus,
        recovery: &Recovery,
    ) {
        if recovery.needs_cutoff() {
            return;
        }
        let planners = self.reports.values().filter(|report| report.has_plan);
        let proposals = planners.filter_map(|report| report.proposal.as_ref()).filter(|&cutoff| {
            recovery.is_disk_lost()
                && Some(cutoff) > self.adopted.last()
                && cutoff.start_ms > consensus.commit_state().time_ms()
                && cutoff.start_ms <= self.compute_max_start_ms(unix_time_ms, consensus)
        });
        self.proposal = proposals.max().cloned();
    }

    /// Returns the time of a new proposal, which is also the latest that this validator supports.
    fn compute_max_start_ms(&self, unix_time_ms: u64, consensus: &Consensus) -> u64 {
        let start_times = self.adopted.iter().map(|cutoff| cutoff.start_ms);
        let past_times = start_times.chain([consensus.commit_state().time_ms()]);
        past_times.map(|time_ms| time_ms.saturating_add(1)).fold(unix_time_ms, u64::max)
    }

    /// Returns whether to ask every peer for its report now.
    pub fn take_due_request(&mut self, now: Duration, has_plan: bool) -> bool {
        let is_due = (has_plan || self.proposal.is_some() || self.has_conflict)
            && now >= self.next_request_at;
        if is_due {
            self.next_request_at = now + REQUEST_INTERVAL;
        }
        is_due
    }

    /// Adopts each cutoff that more than 1/3 of stake proposes or has adopted, unless it abandons
    /// own data. Returns whether there was one, and fails if that much intact stake, or a quorum, has continued from such a cutoff.
    /// `closing_checkpoint` is that of the latest known handover.
    pub fn adopt_supported(
        &mut self,
        now: Duration,
        consensus: &mut Consensus,
        recovery: &Recovery,
        closing_checkpoint: Option<&Checkpoint>,
    ) -> Result<bool, FatalError> {
        let is_stalled = now >= *self.unchanged_since.get_or_insert(now) + STALL_TIMEOUT;
        let own_report = self.build_report(consensus, recovery);
        let mut supporters = BTreeMap::<&Cutoff, Vec<_>>::new();
        // An excluded validator could complete the support of a different proposal at each participant.
        let reports = self.reports.iter().filter(|&(&peer, _)| !recovery.is_excluded(peer));
        for (&validator, report) in reports.chain([(&self.own_index, &own_report)]) {
            let proposal =
                report.proposal.iter().filter(|&cutoff| Some(cutoff) > report.adopted.last());
            for cutoff in report.adopted.iter().chain(proposal) {
                if !self.adopted.contains(cutoff) {
                    supporters.entry(cutoff).or_default().push((validator, report));
                }
            }
        }
        self.has_conflict = false;
        for (cutoff, mut supporters) in supporters {
            if !self.exceeds_one_third(supporters.iter().map(|&(validator, _)| validator)) {
                continue;
            }
            let is_proposed =
                supporters.iter().any(|(_, report)| report.proposal.as_ref() == Some(cutoff));
            supporters.retain(|(_, report)| report.commit_time_ms >= cutoff.start_ms);
            let is_in_use =
                self.exceeds_one_third(supporters.iter().map(|&(validator, _)| validator));
            // A cutoff has been replaced if its rounds were raised, or if it is unused and not the latest.
            let is_variant = |other: &Cutoff| {
                (other.start_ms, other.generation) == (cutoff.start_ms, cutoff.generation)
            };
            if self.adopted.iter().any(|other| is_variant(other) && other > cutoff) {
                continue;
            }
            // A proposal from which no commit has followed can abandon a surviving block.
            // If only this validator lacks that commit, the peers' reports restore the cutoff.
            let is_replaceable = |last: &Cutoff| {
                (is_proposed || last.generation == cutoff.generation)
                    && !is_in_use
                    && last.start_ms > own_report.commit_time_ms
            };
            // The proposers of a later time withdraw it if they adopt an earlier one first. Before a
            // stall, delayed reports look the same, and peers may complete their plans under `last`.
            let is_withdrawn = |last: &Cutoff| {
                is_stalled
                    && is_replaceable(last)
                    && !own_report.has_completed_plan
                    && !self.is_supported(last, recovery)
            };
            if !is_in_use
                && self.adopted.last().is_some_and(|last| cutoff < last && !is_withdrawn(last))
            {
                continue;
            }
            if consensus.holds_abandoned_data(cutoff)
                || closing_checkpoint
                    .is_some_and(|checkpoint| cutoff.abandons_checkpoint(checkpoint))
            {
                // A faulty validator can get lost disks to support a false cutoff.
                let intact = supporters.iter().filter(|(_, report)| !report.is_disk_lost);
                let user_stake =
                    supporters.iter().map(|&(user, _)| self.epoch.committee().get_stake(user));
                if self.exceeds_one_third(intact.map(|&(validator, _)| validator))
                    || self.epoch.committee().is_quorum(user_stake.sum())
                {
                    return Err(FatalError::AbandonedHistory { start_ms: cutoff.start_ms });
                }
                self.has_conflict = true;
                continue;
            }
            self.adopted.pop_if(|last| is_replaceable(last));
            self.adopted.retain(|earlier| !is_variant(earlier));
            self.adopted.push(cutoff.clone());
            self.adopted.sort();
        }
        self.adopted.drain(..self.adopted.len().saturating_sub(MAX_CUTOFF_COUNT));
        if self.adopted == own_report.adopted {
            return Ok(false);
        }
        consensus.set_cutoffs(self.adopted.clone());
        (self.next_request_at, self.unchanged_since) = (Duration::ZERO, None);
        Ok(true)
    }

    /// Returns whether this validator, and the peers that have adopted or propose the time of `cutoff`,
    /// exceed 1/3 of stake.
    fn is_supported(&self, cutoff: &Cutoff, recovery: &Recovery) -> bool {
        let reports = self.reports.iter().filter(|&(&peer, _)| !recovery.is_excluded(peer));
        let peers = reports.filter(|(_, report)| {
            let mut cutoffs = report.adopted.iter().chain(&report.proposal);
            cutoffs.any(|other| other.start_ms == cutoff.start_ms)
        });
        self.exceeds_one_third(peers.map(|(&peer, _)| peer).chain([self.own_index]))
    }

    /// Raises the own proposal to what `participants` hold and propose, and fails until all have adopted
    /// it. They are the peers that the plan does not exclude. `consensus` must hold their newest state,
    /// whose commit time is `surviving_time_ms`.
    pub fn poll_agreement(
        &mut self,
        unix_time_ms: u64,
        surviving_time_ms: u64,
        consensus: &Consensus,
        participants: &[ValidatorIndex],
    ) -> Result<(), RecoveryWait> {
        let commit_time_ms = consensus.commit_state().time_ms();
        let used_times = surviving_time_ms.saturating_add(1)..=commit_time_ms;
        if self.adopted.last().is_some_and(|cutoff| used_times.contains(&cutoff.start_ms)) {
            return Ok(());
        }
        let find_report = |&validator| match self.reports.get(&validator) {
            Some(report) => Ok((validator, report)),
            None => Err(RecoveryWait::Answer { validator }),
        };
        let reports = participants.iter().map(find_report).collect::<Result<Vec<_>, _>>()?;
        let supporters = reports.iter().filter(|(_, report)| report.is_disk_lost);
        // The quorum that advanced an abandoned history has more than 1/3 of stake with lost disks.
        // A published proposal is never withdrawn, because a faulty peer can complete its support.
        if self.proposal.is_none()
            && !self.exceeds_one_third(supporters.map(|&(peer, _)| peer).chain([self.own_index]))
        {
            let dissenter = reports.iter().find(|(_, report)| {
                let [own, other] = [&self.adopted, &report.adopted]
                    .map(|cutoffs| cutoffs.last().filter(|last| last.start_ms > commit_time_ms));
                own != other
            });
            return dissenter
                .map_or(Ok(()), |&(validator, _)| Err(RecoveryWait::Answer { validator }));
        }
        if let Some(&(validator, _)) =
            reports.iter().find(|(_, report)| report.has_plan && !report.is_plan_checked)
        {
            return Err(RecoveryWait::Answer { validator });
        }
        let proposal = self.build_proposal(unix_time_ms, consensus, &reports);
        self.min_start_ms = self.min_start_ms.min(proposal.start_ms);
        let pending = reports.iter().find(|(_, report)| {
            report.adopted.last() != Some(&proposal)
                || (report.has_plan && report.proposal.as_ref() != Some(&proposal))
        });
        let own_pending = (self.adopted.last() != Some(&proposal)).then_some(self.own_index);
        let pending = pending.map(|&(validator, _)| validator).or(own_pending);
        if self.proposal.as_ref() != Some(&proposal) {
            (self.proposal, self.next_request_at) = (Some(proposal), Duration::ZERO);
        }
        pending.map_or(Ok(()), |validator| Err(RecoveryWait::Answer { validator }))
    }

    /// Returns the highest round of an own block that this validator or one of `participants` has accepted,
    /// if all have reported and [`Self::poll_agreement`] requires a cutoff, which abandons any later one.
    pub fn find_surviving_round(
        &self,
        consensus: &Consensus,
        participants: &[ValidatorIndex],
    ) -> Option<Round> {
        let mut round = consensus.get_accepted_round(self.own_index);
        for peer in participants {
            round = round.max(*self.reports.get(peer)?.held_rounds.get(self.own_index.to_usize())?);
        }
        let lost = participants.iter().copied().filter(|peer| self.reports[peer].is_disk_lost);
        (self.proposal.is_some() || self.exceeds_one_third(lost.chain([self.own_index])))
            .then_some(round)
    }

    /// Returns the round through which the latest cutoff, if it is of this epoch, keeps own blocks valid.
    pub fn get_own_last_round(&self) -> Option<Round> {
        let cutoff = self.adopted.last().filter(|cutoff| cutoff.epoch == self.epoch.index())?;
        cutoff.last_rounds.get(self.own_index.to_usize()).copied()
    }

    /// A peer may already sign under an adopted cutoff of this recovery. One with a later time would
    /// abandon those blocks, so only the rounds can still rise, and nothing once a peer has resumed.
    fn build_proposal(
        &self,
        unix_time_ms: u64,
        consensus: &Consensus,
        reports: &[(ValidatorIndex, &CutoffReport)],
    ) -> Cutoff {
        let max_start_ms = self.compute_max_start_ms(unix_time_ms, consensus);
        let held_rounds = consensus.list_held_rounds();
        let peer_proposals = reports.iter().filter_map(|(_, report)| report.proposal.as_ref());
        let is_completed = |cutoff| {
            let mut resumed = reports.iter().filter(|(_, report)| report.has_completed_plan);
            resumed.any(|(_, report)| report.adopted.last() == Some(cutoff))
        };
        // An unused cutoff that no participant vouches for can be of an earlier recovery.
        let current = self.adopted.last().filter(|&cutoff| {
            let mut proposals = peer_proposals.clone().chain(&self.proposal);
            cutoff.epoch == self.epoch.index()
                && cutoff.start_ms > consensus.commit_state().time_ms()
                && (is_completed(cutoff)
                    || proposals.any(|other| other.start_ms == cutoff.start_ms))
        });
        if let Some(cutoff) = current.filter(|&cutoff| is_completed(cutoff)) {
            return cutoff.clone();
        }
        // A proposal after `max_start_ms` is from before a correction of the clock.
        let is_mergeable = |cutoff: &&Cutoff| match current {
            Some(current) => {
                (cutoff.start_ms, cutoff.generation) == (current.start_ms, current.generation)
            }
            None => cutoff.start_ms <= max_start_ms,
        };
        let last_generation = self.adopted.last().map_or(0, |last| last.generation);
        let earlier = self.proposal.as_ref().filter(is_mergeable);
        let mut proposal = earlier.max(current).cloned().unwrap_or_else(|| Cutoff {
            start_ms: max_start_ms,
            generation: last_generation.saturating_add(1),
            epoch: self.epoch.index(),
            last_rounds: held_rounds.clone(),
        });
        let mut round_lists = Vec::new();
        // A validator that has adopted the proposal may already hold blocks of the new history.
        round_lists.extend((self.adopted.last() != Some(&proposal)).then_some(&held_rounds));
        for (_, report) in reports {
            let is_adopted = report.adopted.last() == Some(&proposal);
            round_lists.extend((!is_adopted).then_some(&report.held_rounds));
        }
        for cutoff in peer_proposals.filter(is_mergeable) {
            proposal.start_ms = proposal.start_ms.max(cutoff.start_ms);
            // A peer can know more cutoffs, but a faulty one must not use up the generations.
            let max_generation = last_generation.saturating_add(MAX_CUTOFF_COUNT as u16);
            proposal.generation = cutoff.generation.min(max_generation).max(proposal.generation);
            round_lists.push(&cutoff.last_rounds);
        }
        // Peers that have adopted an earlier time keep it, and may leave too little stake for this one.
        if current.is_none() && unix_time_ms.saturating_sub(proposal.start_ms) > PROPOSAL_TIMEOUT_MS
        {
            let planners = reports.iter().filter(|(_, report)| report.has_plan);
            let adopted = planners.filter_map(|(_, report)| report.adopted.last());
            let start_times = adopted.map(|cutoff| cutoff.start_ms);
            let own_times = start_times.filter(|&start_ms| start_ms >= self.min_start_ms);
            proposal.start_ms = own_times.fold(proposal.start_ms, u64::min);
        }
        // A validator may sign any round above its own last block, where no abandoned one may stay
        // valid. Only a lost disk without a plan, or an excluded one, skips the claimed rounds.
        let mut max_rounds = vec![consensus.highest_round() + 1; held_rounds.len()];
        let signers = reports.iter().filter(|(_, report)| report.has_plan || !report.is_disk_lost);
        let signer_rounds = signers.map(|(signer, report)| (signer, &report.held_rounds));
        for (signer, rounds) in signer_rounds.chain([(&self.own_index, &held_rounds)]) {
            let max_round = &mut max_rounds[signer.to_usize()];
            *max_round = rounds.get(signer.to_usize()).copied().unwrap_or_default().min(*max_round);
        }
        for rounds in round_lists {
            let entries = proposal.last_rounds.iter_mut().zip(rounds).zip(&max_rounds);
            for ((last_round, &round), &max_round) in entries {
                *last_round = round.min(max_round).max(*last_round);
            }
        }
        // Nobody signs below the last leader again. No participant may still know an old block there.
        let min_round = consensus.commit_state().leader_round().saturating_sub(1);
        proposal.last_rounds.iter_mut().for_each(|round| *round = min_round.max(*round));
        proposal
    }

    /// Notes that `peer` offers `checkpoint` as a snapshot or handover, and returns whether to use it.
    ///
    /// One that a cutoff neither abandons nor confirms must be of the own last commit, or offered
    /// by more than 1/3 of stake. A lost disk may not know the cutoffs yet, so it requires the same until
    /// more than 1/3 of stake has made contact without such a cutoff.
    pub fn accept_checkpoint(
        &mut self,
        peer: ValidatorIndex,
        checkpoint: &Checkpoint,
        consensus: &Consensus,
        is_disk_lost: bool,
    ) -> bool {
        if self.adopted.iter().any(|cutoff| cutoff.abandons_checkpoint(checkpoint)) {
            return false;
        }
        let is_confirmed = |cutoffs: &[Cutoff]| {
            cutoffs.iter().all(|cutoff| cutoff.confirms_checkpoint(checkpoint))
        };
        let contacts = self.epoch.committee().iter_validators().filter(|peer| {
            self.has_contact[peer.to_usize()]
                && self.reports.get(peer).is_none_or(|report| is_confirmed(&report.adopted))
        });
        if is_confirmed(&self.adopted) && (!is_disk_lost || self.exceeds_one_third(contacts)) {
            return true;
        }
        let digest = checkpoint.compute_digest();
        self.offered_digests.insert(peer, digest);
        let senders = self.offered_digests.iter().filter(|&(_, &other)| other == digest);
        checkpoint.commit_digest == consensus.commit_state().digest()
            || self.exceeds_one_third(senders.map(|(&sender, _)| sender))
    }

    fn exceeds_one_third(&self, validators: impl Iterator<Item = ValidatorIndex>) -> bool {
        let committee = self.epoch.committee();
        let stake: Stake = validators.map(|validator| committee.get_stake(validator)).sum();
        committee.exceeds_one_third(stake)
    }
}
