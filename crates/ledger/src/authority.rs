//! The market's authority and its operations.

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use proofledger_types::api::{AuthorityStatus, Rejection};
use proofledger_types::{
    Authority, AuthorityAction, AuthorityOperation, KeyIndex, KeyOwner, MAX_WITHDRAWN_TOTALS,
    PublicKey, SignedOperation,
};

use crate::checks::require;
use crate::operation_log::{OperationLog, OperationTerms};
use crate::operation_sizes::check_action_size;
use crate::{ItemCheck, Ledger};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct AuthorityState {
    /// `None` stands for the market key of genesis alone.
    authority: Option<Authority>,
    log: OperationLog,
}

fn get_terms(operation: &AuthorityOperation) -> OperationTerms {
    let &AuthorityOperation { sequence, expiry_period, .. } = operation;
    OperationTerms { sequence, expiry_period, digest: operation.compute_digest() }
}

impl Ledger {
    pub fn get_authority_status(&self) -> AuthorityStatus {
        let version5 = &self.state.version5;
        AuthorityStatus {
            authority: self.get_authority(),
            next_sequence: version5.authority.log.get_next_sequence(version5.min_sequence),
            market_keys: self.list_keys(KeyOwner::Market),
        }
    }

    fn get_authority(&self) -> Authority {
        self.state.version5.authority.authority.clone().unwrap_or_else(|| Authority {
            threshold: 1,
            public_keys: vec![self.epoch.identity().market_public_key()],
        })
    }

    pub(crate) fn check_authority_operation(
        &self,
        operation: &AuthorityOperation,
    ) -> Result<ItemCheck, Rejection> {
        if let Some(result) = self.state.version5.authority.log.find_result(get_terms(operation)) {
            return Ok(ItemCheck::Decided(result));
        }
        check_action_size(&operation.operation)?;
        self.check_authorization(operation)?;
        // The commit checks the action, and a rejection then uses the sequence.
        Ok(ItemCheck::Admissible { deadline_round: self.get_period_deadline() })
    }

    /// Applies an `operation` whose signatures are valid, if it is authorized.
    pub(crate) fn apply_authority_operation(&mut self, operation: &AuthorityOperation) {
        let is_ignored = self.epoch.config().ignores_oversized_operations
            && check_action_size(&operation.operation).is_err();
        if is_ignored || self.check_authorization(operation).is_err() {
            return;
        }
        let rejection = self.check_action(&operation.operation).err();
        self.state.version5.authority.log.record_result(get_terms(operation), rejection);
        if rejection.is_none() {
            self.apply_action(&operation.operation);
        }
        let signers =
            operation.signatures.iter().map(|approval| approval.public_key).sorted().dedup();
        let signed = SignedOperation::Authority {
            signers: signers.collect(),
            operation: operation.operation.clone(),
        };
        self.emit_operation(operation.sequence, signed, rejection);
    }

    /// Anyone can remove signatures from a copy, so no rejection here may use the sequence number.
    fn check_authorization(&self, operation: &AuthorityOperation) -> Result<(), Rejection> {
        let (version5, open_period) = (&self.state.version5, self.state.open_period.period);
        let terms = get_terms(operation);
        version5.authority.log.check_terms(terms, version5.min_sequence, open_period)?;
        let authority = self.get_authority();
        let has_threshold = authority.count_approvals(operation) >= authority.threshold.into();
        require(has_threshold, Rejection::MissingApproval)?;
        self.check_validator_approvals(operation)?;
        self.check_cosigners(&authority, operation)
    }

    /// Checks for the signatures that `operation` needs beside the threshold of `authority`.
    fn check_cosigners(
        &self,
        authority: &Authority,
        operation: &AuthorityOperation,
    ) -> Result<(), Rejection> {
        let new_keys = operation.operation.list_new_keys(authority);
        require(
            new_keys.iter().all(|key| operation.is_approved_by(key)),
            Rejection::MissingApproval,
        )
    }

    fn check_action(&self, action: &AuthorityAction) -> Result<(), Rejection> {
        match action {
            AuthorityAction::SetAuthority(authority) => {
                require(authority.is_valid(), Rejection::InvalidAuthority)
            }
            AuthorityAction::RotateMarketKey { public_key } => {
                let keys = self.list_keys(KeyOwner::Market);
                require(keys.len() <= KeyIndex::MAX.into(), Rejection::LimitExceeded)?;
                let is_known = keys.iter().any(|key| key.public_key == *public_key)
                    || self.get_authority().public_keys.contains(public_key);
                require(!is_known, Rejection::DuplicateKey)?;
                require(public_key.is_valid(), Rejection::InvalidPublicKey)
            }
            AuthorityAction::SetWithdrawnTotal { totals } => {
                require(totals.len() <= MAX_WITHDRAWN_TOTALS, Rejection::LimitExceeded)?;
                let provider_count = self.state.market.count_providers();
                let are_known = totals.iter().all(|total| total.provider.0 < provider_count);
                require(are_known, Rejection::UnknownProvider)
            }
            AuthorityAction::ProposeCommittee(_)
            | AuthorityAction::ProposeParameters(_)
            | AuthorityAction::CancelProposal { .. } => self.check_proposal(action),
        }
    }

    fn apply_action(&mut self, action: &AuthorityAction) {
        match action {
            AuthorityAction::SetAuthority(authority) => {
                self.state.version5.authority.authority = Some(authority.clone());
            }
            &AuthorityAction::RotateMarketKey { public_key } => self.rotate_market_key(public_key),
            AuthorityAction::SetWithdrawnTotal { totals } => {
                totals.iter().for_each(|&total| self.schedule_withdrawn_total(total));
            }
            AuthorityAction::ProposeCommittee(_)
            | AuthorityAction::ProposeParameters(_)
            | AuthorityAction::CancelProposal { .. } => self.update_proposals(action),
        }
    }

    /// If the replaced key is in the authority, `public_key` replaces it there too. Otherwise the
    /// thief of a market that has never set an authority could undo the rotation.
    fn rotate_market_key(&mut self, public_key: PublicKey) {
        let replaced = self.get_current_key(KeyOwner::Market).expect("the market has a key");
        let mut authority = self.get_authority();
        for key in authority.public_keys.iter_mut().filter(|key| **key == replaced.public_key) {
            *key = public_key;
        }
        self.state.version5.authority.authority = Some(authority);
        self.append_key(KeyOwner::Market, public_key);
    }
}
