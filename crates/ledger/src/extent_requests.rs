//! The conditions that only a challenge of an extent has.

use proofledger_types::api::{ChallengeInfo, PublishedExtent, Rejection};
use proofledger_types::compact::{ExtentProof, count_extents};
use proofledger_types::{ChallengeId, ChallengeRequest, ProofScheme, ProviderId, Round};

use crate::Ledger;
use crate::checks::require;

impl Ledger {
    /// Returns `proof` with what it proves, if `challenge` is a retained extent challenge.
    pub fn describe_extent(
        &self,
        challenge: ChallengeId,
        proof: &ExtentProof,
    ) -> Option<PublishedExtent> {
        let ChallengeInfo { terms, content, .. } = self.get_challenge(challenge)?;
        let (slot, extent_index) = (terms.slot, terms.extent_index?);
        Some(PublishedExtent { challenge, slot, content, extent_index, proof: proof.clone() })
    }

    /// Checks that the customer of `request` may challenge extent `extent_index` in the open period.
    /// The slot must exist.
    pub(crate) fn check_extent_rights(
        &self,
        ChallengeRequest { customer, slot, .. }: ChallengeRequest,
        extent_index: u64,
    ) -> Result<(), Rejection> {
        // The evidence of another scheme would publish the file's bytes.
        let is_compact = self.epoch.get_slot_scheme(slot) == ProofScheme::Compact;
        let extent_count = count_extents(self.state.market.get_content(slot).size_bytes);
        require(is_compact && extent_index < extent_count, Rejection::InvalidExtent)?;
        let slot_customer = self.state.version5.slot_customers.get_customer(slot);
        require(slot_customer == Some(customer), Rejection::WrongCustomer)?;
        require(
            self.epoch.parameters().get_provider_extent_limit() > 0,
            Rejection::ExtentsDisabled,
        )?;
        require(self.count_remaining_extents(customer) > 0, Rejection::QuotaExceeded)
    }

    /// Returns whether the limits on extents let the commit at `leader_round` file `request`.
    pub(crate) fn has_extent_capacity(
        &self,
        request: ChallengeRequest,
        provider: ProviderId,
        leader_round: Round,
    ) -> bool {
        let (parameters, extents) = (self.epoch.parameters(), &self.state.challenges.extents);
        let filer = self.state.version5.quotas.find_extent_filer(request.customer);
        filer.is_some_and(|filer| extents.has_capacity(parameters, provider, filer, leader_round))
    }
}
