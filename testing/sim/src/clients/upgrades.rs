//! The market operator's requests for new protocol versions and committees.

use proofledger_types::{
    AuthorityAction, AuthorityOperation, CommitteeProposal, MarketOperation, Member, Stake,
    SubmissionBody, ValidatorEntry, ValidatorId, ValidatorKeys,
};

use super::Clients;
use crate::checker::ReferenceLedger;

impl Clients {
    /// Requests the next version in every round until it is scheduled.
    pub(super) fn plan_upgrade(&mut self, ledger: &ReferenceLedger) {
        let upgrade_count = ledger.count_period_upgrades();
        if upgrade_count >= self.load.last_epoch.0 {
            return;
        }
        let is_due = |lead_rounds: &mut u64| {
            ledger.predict_epoch_end().is_some_and(|end| self.round + *lead_rounds >= end)
        };
        let operation =
            if ledger.upgrades.schedule.is_none() || upgrade_count > ledger.count_upgrades() {
                let protocol_version = self.chain.genesis().version + upgrade_count + 1;
                MarketOperation::ScheduleUpgrade { protocol_version, first_period: 0 }
            } else if self.load.cancellation_lead_rounds.take_if(is_due).is_some() {
                MarketOperation::CancelUpgrade
            } else {
                return;
            };
        let body = SubmissionBody::Market { sequence: ledger.market_sequence, operation };
        self.add_task(self.round, body, 1, Vec::new());
    }

    /// Proposes the next committee in every round until that is pending.
    pub(super) fn plan_committee(&mut self, ledger: &ReferenceLedger) {
        let committees = &ledger.committees;
        let Some(members) = self.later_committees.get(committees.change_count as usize) else {
            return;
        };
        if committees.proposal.is_some() || ledger.upgrades.next_epoch.is_some() {
            return;
        }
        let (epoch, seed) = (self.chain.latest_epoch(), self.seed);
        let build_member = |&(id, stake): &(ValidatorId, Stake)| {
            let entry = self.chain.find_member(id).map(|member| member.entry.clone());
            let build_entry = || {
                ValidatorKeys::from_seed(&seed.derive_validator_seed(id))
                    .build_entry(id.to_string(), stake)
            };
            Member { id, entry: ValidatorEntry { stake, ..entry.unwrap_or_else(build_entry) } }
        };
        let proposal = CommitteeProposal {
            committee_digest: epoch.epoch_identity().committee_digest,
            validators: members.iter().map(build_member).collect(),
        };
        let mut operation = AuthorityOperation {
            sequence: ledger.lifecycle.authority_sequence,
            expiry_period: ledger.period + 1,
            operation: AuthorityAction::ProposeCommittee(proposal),
            signatures: Vec::new(),
        };
        let keys = epoch
            .roster()
            .iter_validators()
            .map(|id| seed.derive_validator_seed(id).to_signing_key());
        for key in keys.chain(self.derive_authority_keys(ledger)) {
            operation.add_signature(self.chain.identity(), &key);
        }
        self.add_task(self.round, SubmissionBody::Authority(operation.into()), 1, Vec::new());
    }

    /// Extends the proofs to the period that `ledger` has just opened, up to the first period of
    /// the last epoch.
    pub(super) fn extend_load(&mut self, ledger: &ReferenceLedger) {
        if ledger.count_changes() < self.load.last_epoch.0 + self.later_committees.len() as u32 {
            self.load.period_count = self.load.period_count.max(ledger.period + 1);
        }
    }
}
