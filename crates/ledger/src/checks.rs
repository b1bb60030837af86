//! The validity of items. Admission and execution share these rules.

use std::sync::Arc;

use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{
    ChallengeId, ChallengeRequest, Epoch, Evidence, KeyIndex, MarketOperation, Obligation, Period,
    ProviderId, PublicKey, Round, SlotId, Statement, SubmissionBody, open_claims,
};

use crate::Ledger;
use crate::challenges::Target;
use crate::operation_sizes::check_operation_size;

/// The state of one item, apart from its signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ItemCheck {
    /// A proof or response counts in any later commit up to and including the first that closes
    /// `deadline_round`, whatever else is ordered. Its deadline can still move later.
    ///
    /// A challenge, for which this is its `expiry_round`, or a market operation can still be
    /// rejected because of the items ordered before it.
    Admissible { deadline_round: Round },
    /// The item has been counted, or is rejected.
    Decided(ItemResult),
}

impl ItemCheck {
    pub fn from_rejection(reason: Rejection) -> Self {
        reject(reason)
    }

    pub fn is_admissible(self) -> bool {
        matches!(self, Self::Admissible { .. })
    }
}

pub fn require(condition: bool, rejection: Rejection) -> Result<(), Rejection> {
    if condition { Ok(()) } else { Err(rejection) }
}

/// The state of an item if its evidence is valid, and the statement that the evidence must prove.
pub type AssumedCheck = (ItemCheck, Option<Statement>);

fn reject(reason: Rejection) -> ItemCheck {
    ItemCheck::Decided(ItemResult::Rejected { reason })
}

/// The checks of some items, before the verification of their evidence.
#[must_use]
pub struct PendingChecks<'a> {
    epoch: Arc<Epoch>,
    /// The result of `compact` evidence that is invalid under `epoch`.
    invalid_compact_reason: Rejection,
    checks: Vec<ItemCheck>,
    /// The index in `checks` of each item whose result depends on its evidence.
    claims: Vec<(usize, Statement, &'a Evidence)>,
}

impl PendingChecks<'_> {
    /// Returns the check of each item, in order. A statement never changes, so this needs no lock.
    pub fn verify_evidence(self) -> Vec<ItemCheck> {
        self.find_forged_evidence().0
    }

    /// Also returns the ascending indexes of the items that are valid but for the signature of their
    /// key proof.
    pub fn find_forged_evidence(mut self) -> (Vec<ItemCheck>, Vec<usize>) {
        let claims = self.claims.iter().map(|&(_, statement, evidence)| (statement, evidence));
        let mut opened = open_claims(self.epoch.config(), claims);
        let forged = opened.verify_key_signatures().into_iter().map(|index| self.claims[index].0);
        let (forged, results) = (forged.collect(), opened.results);
        for (&(index, _, evidence), _) in
            self.claims.iter().zip(results).filter(|(_, is_valid)| !is_valid)
        {
            self.checks[index] = reject(match evidence {
                Evidence::Compact(_) => self.invalid_compact_reason,
                _ => Rejection::InvalidEvidence,
            });
        }
        (self.checks, forged)
    }
}

/// One obligation, as the ledger knows it.
struct ObligationState {
    statement: Statement,
    owner: ProviderId,
    is_counted: bool,
    /// A lower bound on the deadline, or `None` if the deadline has passed.
    deadline_round: Option<Round>,
}

impl ObligationState {
    fn check_submitter(&self, provider: ProviderId) -> Result<AssumedCheck, Rejection> {
        let check = match self.deadline_round {
            _ if self.is_counted => ItemCheck::Decided(ItemResult::Receipted),
            Some(deadline_round) => ItemCheck::Admissible { deadline_round },
            None => return Err(Rejection::TooLate),
        };
        require(provider == self.owner, Rejection::WrongProvider)?;
        Ok((check, Some(self.statement)))
    }
}

impl Ledger {
    /// Checks item `item_index` of `body` for inclusion in a later commit. For many items, use
    /// [`Self::prepare_checks`].
    pub fn check_item(&self, body: &SubmissionBody, item_index: usize) -> ItemCheck {
        let mut pending = self.create_pending_checks();
        self.append_check(&mut pending, body, item_index);
        pending.verify_evidence()[0]
    }

    /// Is [`Self::check_item`] for an item whose evidence has passed an earlier check.
    pub fn recheck_item(&self, body: &SubmissionBody, item_index: usize) -> ItemCheck {
        self.assume_evidence(body, item_index).0
    }

    /// Does the part of [`Self::check_item`] that reads the ledger, for every item of `bodies`.
    pub fn prepare_checks<'a>(
        &self,
        bodies: impl IntoIterator<Item = &'a SubmissionBody, IntoIter: Clone>,
    ) -> PendingChecks<'a> {
        let (bodies, mut pending) = (bodies.into_iter(), self.create_pending_checks());
        bodies.clone().for_each(|body| self.prefetch_checks(body));
        for body in bodies {
            (0..body.count_items()).for_each(|index| self.append_check(&mut pending, body, index));
        }
        pending
    }

    fn create_pending_checks<'a>(&self) -> PendingChecks<'a> {
        // The open period of a closed epoch belongs to its successor, which may accept further forms of evidence.
        let invalid_compact_reason =
            match self.is_closed() && !self.epoch.config().requires_tuple_leaf {
                true => Rejection::NotReady,
                false => Rejection::InvalidEvidence,
            };
        PendingChecks {
            epoch: self.epoch.clone(),
            invalid_compact_reason,
            checks: Vec::new(),
            claims: Vec::new(),
        }
    }

    fn append_check<'a>(
        &self,
        pending: &mut PendingChecks<'a>,
        body: &'a SubmissionBody,
        item_index: usize,
    ) {
        let (check, statement) = self.assume_evidence(body, item_index);
        if let Some((statement, evidence)) = statement.zip(body.get_evidence(item_index)) {
            pending.claims.push((pending.checks.len(), statement, evidence));
        }
        pending.checks.push(check);
    }

    /// Checks item `item_index` of `body`, apart from its evidence.
    pub(crate) fn assume_evidence(&self, body: &SubmissionBody, item_index: usize) -> AssumedCheck {
        let without_evidence = |check| (check, None);
        let result = match *body {
            SubmissionBody::Proofs { provider, period, ref proofs } => {
                match proofs
                    .get(item_index)
                    .filter(|_| proofs.len() <= self.epoch.config().max_proofs_per_submission)
                {
                    Some(proof) => self.check_proof(provider, period, proof.slot),
                    None => Err(Rejection::InvalidProofCount),
                }
            }
            SubmissionBody::Response { provider, challenge, .. } => {
                self.check_response(provider, challenge)
            }
            SubmissionBody::Challenge { .. }
            | SubmissionBody::Challenges { .. }
            | SubmissionBody::ExtentChallenge { .. } => {
                let request = body.get_challenge(item_index).ok_or(Rejection::InvalidProofCount);
                request.and_then(|request| self.check_challenge(request)).map(without_evidence)
            }
            SubmissionBody::Market { sequence, ref operation } => {
                self.check_market_operation(sequence, operation).map(without_evidence)
            }
            SubmissionBody::Provider(ref operation) => {
                self.check_provider_operation(operation).map(without_evidence)
            }
            SubmissionBody::Authority(ref operation) => {
                self.check_authority_operation(operation).map(without_evidence)
            }
            SubmissionBody::Acceptances { provider, period, ref acceptances } => {
                let acceptance = acceptances.get(item_index).ok_or(Rejection::InvalidProofCount);
                acceptance
                    .and_then(|acceptance| self.check_acceptance(provider, period, acceptance))
            }
        };
        let (check, statement) = result.unwrap_or_else(|reason| (reject(reason), None));
        (self.limit_to_epoch(check), statement)
    }

    /// Returns the key that must verify the signature of `body` by the key at `signing_index`, or
    /// `None` if it has and needs none. After an error, a fragment that holds the submission is ignored.
    pub fn find_required_key(
        &self,
        body: &SubmissionBody,
        signing_index: Option<KeyIndex>,
    ) -> Result<Option<PublicKey>, Rejection> {
        self.check_kind(body)?;
        if let Some(key_index) = signing_index {
            let key = body.get_key_owner().and_then(|owner| self.get_key(owner, key_index));
            Ok(Some(key.ok_or(Rejection::UnknownSigner)?.public_key))
        } else {
            require(body.is_self_authenticating(), Rejection::InvalidSignature).map(|()| None)
        }
    }

    /// Returns whether a proof of tuples for `period` is valid without a leaf.
    pub(crate) fn omits_tuple_leaf(&self, period: Period) -> bool {
        !self.epoch.config().requires_tuple_leaf || period < self.state.version6.first_leaf_period
    }

    fn check_proof(
        &self,
        provider: ProviderId,
        period: Period,
        slot: SlotId,
    ) -> Result<AssumedCheck, Rejection> {
        let open_period = &self.state.open_period;
        require(period <= open_period.period, Rejection::FuturePeriod)?;
        let current_owner = self.accounts.get_owner(slot);
        let (period_state, owner) = if period == open_period.period {
            (open_period, current_owner)
        } else {
            let previous = self.state.previous_period.as_ref().filter(|previous| {
                previous.period == period && previous.proved.contains(slot.to_usize())
            });
            let owner = self.state.market.previous_owners().get(&slot).unwrap_or(&current_owner);
            (previous.ok_or(Rejection::TooLate)?, *owner)
        };
        let obligation = ObligationState {
            owner: owner.ok_or(Rejection::UnknownSlot)?,
            statement: Statement {
                omits_tuple_leaf: self.omits_tuple_leaf(period),
                ..Statement::new(
                    Obligation::Proof { slot, period },
                    period_state.seed,
                    self.state.market.get_content(slot),
                    self.epoch.get_slot_scheme(slot),
                )
            },
            is_counted: period_state.proved.contains(slot.to_usize()),
            deadline_round: self.get_proof_deadline(),
        };
        obligation.check_submitter(provider)
    }

    fn check_response(
        &self,
        provider: ProviderId,
        id: ChallengeId,
    ) -> Result<AssumedCheck, Rejection> {
        let challenges = &self.state.challenges;
        require(id < challenges.get_next_id(), Rejection::UnknownChallenge)?;
        let challenge = challenges.get_challenge(id).ok_or(Rejection::TooLate)?;
        // The rejection is not final: a witness that is behind must still forward the response.
        require(challenge.terms.is_seeded(), Rejection::UnknownChallenge)?;
        let content = self.state.market.get_content(challenge.terms.slot);
        let obligation = ObligationState {
            owner: challenge.provider,
            statement: challenge
                .terms
                .to_statement(content, self.epoch.get_slot_scheme(challenge.terms.slot)),
            is_counted: challenge.is_answered,
            deadline_round: self.get_response_deadline(&challenge),
        };
        obligation.check_submitter(provider)
    }

    fn check_challenge(&self, request: ChallengeRequest) -> Result<ItemCheck, Rejection> {
        if let Some(challenge) = self.state.challenges.find_request(request) {
            return Ok(ItemCheck::Decided(ItemResult::Filed { challenge }));
        }
        self.check_request(request, self.state.commit.leader_round + 1)?;
        Ok(ItemCheck::Admissible { deadline_round: request.expiry_round })
    }

    /// Checks a new `request` for a commit at `leader_round`, and returns who must answer it.
    pub(crate) fn check_request(
        &self,
        request: ChallengeRequest,
        leader_round: Round,
    ) -> Result<ProviderId, Rejection> {
        let state = &self.state;
        let quota = self.get_quota(request.customer).ok_or(Rejection::UnknownSigner)?;
        let rounds_left =
            request.expiry_round.checked_sub(leader_round).ok_or(Rejection::TooLate)?;
        require(!self.is_in_grace(leader_round), Rejection::InGrace)?;
        let lifetime_rounds = self.epoch.parameters().challenge_lifetime_rounds;
        require(rounds_left <= lifetime_rounds, Rejection::ExpiryTooFar)?;
        let provider = self.accounts.get_owner(request.slot).ok_or(Rejection::UnknownSlot)?;
        require(!self.is_waived(request.slot), Rejection::UnknownSlot)?;
        if let Some(extent_index) = request.extent_index {
            self.check_extent_rights(request, extent_index)?;
        } else {
            let filed_count = state.open_period.challenge_counts.get(request.customer.to_usize());
            let has_quota = filed_count.is_some_and(|&count| count < quota.challenge_quota);
            require(has_quota, Rejection::QuotaExceeded)?;
        }
        require(!self.is_in_maintenance(provider, leader_round), Rejection::ProviderInMaintenance)?;
        let (config, filer) =
            (self.epoch.config(), (request.customer, state.market.count_customers()));
        let has_capacity = state.challenges.has_capacity(config, &self.accounts, filer, provider);
        require(has_capacity && self.accepts_opening(request, provider), Rejection::LimitExceeded)?;
        let is_limited = config.limits_provider_openings
            && !self.has_provider_capacity(request, provider, leader_round);
        require(!is_limited, Rejection::LimitExceeded)?;
        Ok(provider)
    }

    fn has_provider_capacity(
        &self,
        request: ChallengeRequest,
        provider: ProviderId,
        leader_round: Round,
    ) -> bool {
        if request.extent_index.is_some() {
            return self.has_extent_capacity(request, provider, leader_round);
        }
        let state = &self.state;
        let target = Target { slot: request.slot, period: state.open_period.period, provider };
        let filer = (request.customer, state.market.count_customers());
        let (config, indexes) =
            (self.epoch.config(), (&self.accounts, &state.seeds, &state.version5.filing_times));
        state.challenges.has_provider_capacity(config, indexes, filer, target, leader_round)
    }

    fn check_market_operation(
        &self,
        sequence: u64,
        operation: &MarketOperation,
    ) -> Result<ItemCheck, Rejection> {
        if let Some(result) = self.state.market.find_result(sequence, operation) {
            return Ok(ItemCheck::Decided(result));
        }
        check_operation_size(operation)?;
        match self.check_new_operation(sequence, operation) {
            Err(reason) if !reason.uses_sequence() => Err(reason),
            // A later period or version can allow the operation while its sequence is unused.
            Err(_) if !self.epoch.config().records_rejections => Err(Rejection::Undecided),
            // The commit decides, and a rejection then uses the sequence.
            _ => Ok(ItemCheck::Admissible { deadline_round: self.get_status().deadline_round }),
        }
    }

    pub(crate) fn check_new_operation(
        &self,
        sequence: u64,
        operation: &MarketOperation,
    ) -> Result<(), Rejection> {
        let (config, market) = (self.epoch.config(), &self.state.market);
        let deposits = &self.state.version5.deposits;
        if config.ignores_oversized_operations {
            check_operation_size(operation)?;
        }
        market.check_operation(config, &self.accounts, deposits, sequence, operation)?;
        // Version 5 checks the amount of a refund first.
        check_operation_size(operation)?;
        match *operation {
            MarketOperation::SetSlotCustomer { customer, ref slots } => {
                self.check_slot_customer(customer, slots)
            }
            MarketOperation::SetQuota { customer, .. } => self.check_customer(customer),
            MarketOperation::RefundSlash { slash_sequence, .. } => {
                self.check_refund(slash_sequence)
            }
            MarketOperation::RotateKey(ref rotation) => self.check_rotation(rotation),
            _ => self.check_schedule(operation),
        }
    }
}
