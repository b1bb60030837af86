//! The pending changes of the committee and of the parameters, and when they close the epoch.
//! `docs/design/epochs.md` has the argument.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::api::{
    CommitteeProposalStatus, PendingParameters, ProposalStatus, ProposalWait, Rejection,
};
use proofledger_types::{
    Amount, AuthorityAction, AuthorityOperation, CommitteeProposal, Epoch, EpochDescriptor, Member,
    Period, ProposalKind, Roster, Round, Stake, ValidatorId, ValidatorIndex,
};

use crate::Ledger;
use crate::checks::require;

/// A member without a committed block in this many rounds may have stopped.
const RUNNING_ROUNDS: u64 = 20;

#[derive(BorshSerialize, BorshDeserialize)]
struct PendingCommittee {
    proposal: Arc<CommitteeProposal>,
    first_period: Period,
    /// For the last committed block of each member, the leader round of its commit and the candidates
    /// that it reports as ready.
    reports: BTreeMap<ValidatorIndex, (Round, Vec<ValidatorId>)>,
}

/// The proposals that take effect when a period opens.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DueProposals {
    pub changes_committee: bool,
    pub changes_parameters: bool,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Proposals {
    committee: Option<PendingCommittee>,
    parameters: Option<PendingParameters>,
    /// What the closing checkpoint has applied, until the next epoch starts.
    pub closing: DueProposals,
    /// The former members. Their identifiers and keys are never used again.
    retired: Vec<Member>,
}

impl Proposals {
    /// Changes the successor of a closed epoch.
    pub fn apply_closing(&self, descriptor: &mut EpochDescriptor) {
        if let Some(pending) = self.committee.as_ref().filter(|_| self.closing.changes_committee) {
            descriptor.validators.clone_from(&pending.proposal.validators);
        }
        if let Some(pending) = self.parameters.filter(|_| self.closing.changes_parameters) {
            descriptor.parameters = pending.proposal.apply_to(&descriptor.parameters);
        }
    }

    /// Keeps the proposals that the close of `previous` has not applied.
    pub fn start_epoch(&mut self, previous: &Epoch) {
        let closing = std::mem::take(&mut self.closing);
        self.parameters.take_if(|_| closing.changes_parameters);
        if let Some(applied) = self.committee.take_if(|_| closing.changes_committee) {
            self.retired.extend(applied.proposal.iter_leaving(previous).cloned());
        }
        // After a restart, an earlier report shows nothing about who runs.
        self.committee.iter_mut().for_each(|pending| pending.reports.clear());
    }
}

impl Ledger {
    /// Returns the pending committee proposal. The result changes its address when it is replaced.
    pub fn get_committee_proposal(&self) -> Option<&Arc<CommitteeProposal>> {
        Some(&self.state.version5.proposals.committee.as_ref()?.proposal)
    }

    pub fn get_proposal_status(&self) -> ProposalStatus {
        let Proposals { committee, parameters, .. } = &self.state.version5.proposals;
        let committee = committee.as_ref().map(|pending| {
            let candidates = pending.proposal.iter_candidates(&self.epoch).map(|member| member.id);
            CommitteeProposalStatus {
                proposal: (*pending.proposal).clone(),
                first_period: pending.first_period,
                ready_candidates: candidates.filter(|&id| self.is_ready(pending, id)).collect(),
                wait: self.find_wait(pending),
            }
        });
        ProposalStatus { committee, parameters: *parameters }
    }

    /// Checks that a quorum of the committee has signed `operation`, if that is a proposal.
    pub(crate) fn check_validator_approvals(
        &self,
        operation: &AuthorityOperation,
    ) -> Result<(), Rejection> {
        let Some(digest) = operation.operation.get_approving_committee() else { return Ok(()) };
        let has_quorum = self.epoch.roster().is_quorum(self.epoch.sum_approving_stake(operation));
        // The approving committee can be one that takes over later.
        require(digest == self.epoch.epoch_identity().committee_digest, Rejection::UnknownKey)?;
        require(has_quorum, Rejection::MissingApproval)
    }

    /// Checks `action` if it changes a proposal.
    pub(crate) fn check_proposal(&self, action: &AuthorityAction) -> Result<(), Rejection> {
        let Proposals { committee, parameters, retired, .. } = &self.state.version5.proposals;
        let result = match action {
            AuthorityAction::ProposeCommittee(proposal) => proposal.validate(&self.epoch, retired),
            AuthorityAction::ProposeParameters(proposal) => {
                proposal.validate(self.epoch.parameters())
            }
            AuthorityAction::CancelProposal { kind } => {
                let is_pending = match kind {
                    ProposalKind::Committee => committee.is_some(),
                    ProposalKind::Parameters => parameters.is_some(),
                };
                return require(is_pending, Rejection::NoPendingProposal);
            }
            _ => Ok(()),
        };
        result.or(Err(Rejection::InvalidProposal))
    }

    /// Applies `action` if it changes a proposal. It has passed [`Self::check_proposal`].
    pub(crate) fn update_proposals(&mut self, action: &AuthorityAction) {
        let first_period = self.compute_min_first_period();
        // A provider that requests its collateral when it sees the proposal gets it back in time.
        let notice_end = (self.state.open_period.period + 1)
            .saturating_add(self.epoch.parameters().get_unbonding_periods());
        let Proposals { committee, parameters, .. } = &mut self.state.version5.proposals;
        match *action {
            AuthorityAction::ProposeCommittee(ref proposal) => {
                let (proposal, reports) = (Arc::new(proposal.clone()), BTreeMap::new());
                *committee = Some(PendingCommittee { proposal, first_period, reports });
            }
            AuthorityAction::ProposeParameters(proposal) => {
                let first_period = first_period.max(notice_end);
                *parameters = Some(PendingParameters { proposal, first_period });
            }
            AuthorityAction::CancelProposal { kind: ProposalKind::Committee } => *committee = None,
            AuthorityAction::CancelProposal { kind: ProposalKind::Parameters } => {
                *parameters = None
            }
            _ => {}
        }
    }

    /// Records the author and the ready candidates of each block that counts in the commit at
    /// `leader_round`.
    pub(crate) fn record_readiness<'a>(
        &mut self,
        leader_round: Round,
        blocks: impl Iterator<Item = (ValidatorIndex, &'a [ValidatorId])>,
    ) {
        let Some(PendingCommittee { proposal, reports, .. }) =
            &mut self.state.version5.proposals.committee
        else {
            return;
        };
        let candidates =
            Vec::from_iter(proposal.iter_candidates(&self.epoch).map(|member| member.id));
        for (author, reported) in blocks {
            let ready = candidates.iter().copied().filter(|id| reported.contains(id));
            reports.insert(author, (leader_round, ready.collect()));
        }
    }

    /// Iterates over the members with a recently committed block, and the candidates that it reports.
    fn iter_running<'a>(
        &self,
        pending: &'a PendingCommittee,
    ) -> impl Iterator<Item = (ValidatorId, &'a Vec<ValidatorId>)> {
        let leader_round = self.state.commit.leader_round;
        let recent =
            pending.reports.iter().filter(move |(_, it)| leader_round < it.0 + RUNNING_ROUNDS);
        recent.map(|(&author, (_, ready))| (self.epoch.get_id(author), ready))
    }

    fn is_ready(&self, pending: &PendingCommittee, candidate: ValidatorId) -> bool {
        let roster = self.epoch.roster();
        let reporters = self.iter_running(pending).filter(|(_, ready)| ready.contains(&candidate));
        roster.exceeds_one_third(reporters.map(|(member, _)| roster.get_stake(member)).sum())
    }

    fn find_wait(&self, pending: &PendingCommittee) -> Option<ProposalWait> {
        if self.get_supported_version().is_some() {
            return Some(ProposalWait::Upgrade);
        }
        let candidates = pending.proposal.iter_candidates(&self.epoch).map(|member| member.id);
        if let Some(validator) = candidates.clone().find(|&id| !self.is_ready(pending, id)) {
            return Some(ProposalWait::Candidate { validator });
        }
        let members = pending.proposal.validators.iter();
        let next = Roster::from_members(members.map(|member| (member.id, member.entry.stake)));
        let running = self.iter_running(pending).map(|(member, _)| member).chain(candidates);
        let running_stake: Stake = running.map(|id| next.get_stake(id)).sum();
        (!next.is_quorum(running_stake))
            .then_some(ProposalWait::Quorum { running_stake, total_stake: next.total_stake() })
    }

    /// Returns whether a proposal can take effect when the open period closes, ready or not.
    pub(crate) fn has_imminent_proposal(&self) -> bool {
        let Proposals { committee, parameters, .. } = &self.state.version5.proposals;
        let periods =
            [committee.as_ref().map(|it| it.first_period), parameters.map(|it| it.first_period)];
        periods.into_iter().flatten().any(|period| period <= self.state.open_period.period + 1)
    }

    /// Returns the proposals that take effect if the open period closes in this commit.
    pub(crate) fn find_due_proposals(&self) -> DueProposals {
        let Proposals { committee, parameters, .. } = &self.state.version5.proposals;
        let next_period = self.state.open_period.period + 1;
        let is_due =
            |it: &PendingCommittee| it.first_period <= next_period && self.find_wait(it).is_none();
        DueProposals {
            changes_committee: committee.as_ref().is_some_and(is_due),
            changes_parameters: parameters.is_some_and(|it| it.first_period <= next_period),
        }
    }

    /// Returns the amount that must cover each slot. The opening that ends an epoch takes the greater
    /// of both epochs' values, because the next epoch slashes the period that it opens.
    pub(crate) fn get_covering_slash_amount(&self) -> Amount {
        let (proposals, current) =
            (&self.state.version5.proposals, self.epoch.parameters().slash_amount);
        let closing = proposals.parameters.filter(|_| proposals.closing.changes_parameters);
        closing
            .and_then(|pending| pending.proposal.slash_amount)
            .map_or(current, |next| next.max(current))
    }
}
