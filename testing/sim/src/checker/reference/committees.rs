//! The reference ledger's rules for proposals of a committee or of parameters. The clients send only valid ones.

use std::collections::BTreeMap;

use proofledger_types::{Member, ParameterProposal, Period, Round, Stake, ValidatorId};

use super::ReferenceLedger;

const RUNNING_ROUNDS: u64 = 20;

#[derive(Clone, Default)]
pub struct Committees {
    /// The pending members, and their first period.
    pub proposal: Option<(Vec<Member>, Period)>,
    /// The pending parameters, and their first period.
    pub parameters: Option<(ParameterProposal, Period)>,
    /// The leader round and the ready candidates of each member's last counted block.
    pub reports: BTreeMap<ValidatorId, (Round, Vec<ValidatorId>)>,
    /// The proposals that have taken effect, including that of an epoch that has just closed.
    pub change_count: u32,
}

impl ReferenceLedger {
    pub(super) fn propose_committee(&mut self, members: Vec<Member>) {
        self.committees.proposal = Some((members, self.find_first_period(0)));
        self.committees.reports.clear();
    }

    pub(super) fn propose_parameters(&mut self, proposal: ParameterProposal) {
        let notice_end = self.period + 1 + self.epoch.parameters().get_unbonding_periods();
        self.committees.parameters = Some((proposal, self.find_first_period(notice_end)));
    }

    /// Returns whether a proposal that is valid for the parameters of `epoch` stays valid.
    pub fn accepts_parameters(&self) -> bool {
        self.committees.parameters.is_none() && self.upgrades.next_epoch.is_none()
    }

    /// Returns the proposal with which `period` opens, if there is one.
    pub(super) fn find_due_parameters(&self, period: Period) -> Option<ParameterProposal> {
        let (proposal, first_period) = self.committees.parameters?;
        (first_period <= period).then_some(proposal)
    }

    /// Iterates over the validators that the pending proposal adds.
    pub fn iter_candidates(&self) -> impl Iterator<Item = ValidatorId> {
        let members = self.committees.proposal.iter().flat_map(|(members, _)| members);
        members.map(|member| member.id).filter(|&id| !self.epoch.roster().contains(id))
    }

    pub fn is_ready(&self, candidate: ValidatorId) -> bool {
        let current = self.epoch.roster();
        let reporters = current
            .iter_validators()
            .filter(|&it| self.get_report(it).is_some_and(|ready| ready.contains(&candidate)));
        current.exceeds_one_third(reporters.map(|it| current.get_stake(it)).sum())
    }

    fn get_report(&self, member: ValidatorId) -> Option<&Vec<ValidatorId>> {
        let (round, ready) = self.committees.reports.get(&member)?;
        (self.last_commit.2 < *round + RUNNING_ROUNDS).then_some(ready)
    }

    /// Returns the members with which `period` would open now, if they differ from the current ones.
    pub(super) fn find_due_committee(&self, period: Period) -> Option<&Vec<Member>> {
        let (members, first_period) = self.committees.proposal.as_ref()?;
        let current = self.epoch.roster();
        let is_running =
            |member: &&Member| !current.contains(member.id) || self.get_report(member.id).is_some();
        let running_stake: Stake = members.iter().filter(is_running).map(|it| it.entry.stake).sum();
        let total_stake: Stake = members.iter().map(|it| it.entry.stake).sum();
        let are_ready = self.iter_candidates().all(|id| self.is_ready(id));
        (*first_period <= period && are_ready && running_stake * 3 > total_stake * 2)
            .then_some(members)
    }
}
