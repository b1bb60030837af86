//! Offers of slots to providers, and their acceptance.

use macro_rules_attribute::apply;

use crate::{
    Amount, Digest, Epoch, Evidence, Obligation, Period, ProtocolConfig, ProviderId,
    ProviderStatus, SlotContent, SlotId, Statement,
};

/// What created an offer.
#[apply(wire_type)]
#[derive(Copy)]
#[serde(rename_all = "snake_case")]
pub enum OfferOrigin {
    /// An `assign_slot` or `move_slot` operation.
    Market,
    /// The ledger released the slot, because the collateral of the same provider did not cover it.
    InsufficientCollateral,
}

/// A slot that `provider` owes from the period after the one in which it accepts.
#[apply(wire_type)]
#[derive(Copy)]
pub struct Offer {
    pub slot: SlotId,
    pub content: SlotContent,
    pub provider: ProviderId,
    /// The number of earlier offers on the chain.
    pub sequence: u64,
    pub origin: OfferOrigin,
    /// An acceptance has counted in the open period.
    pub is_accepted: bool,
}

impl Offer {
    /// Returns the statement whose evidence accepts the offer in `period`, which is in `epoch`.
    pub fn to_statement(&self, epoch: &Epoch, period: Period) -> Statement {
        let terms = (epoch.chain_id(), self.provider, self.sequence);
        let seed = Digest::hash_value("proofledger/v2/offer-seed", &terms);
        let (obligation, scheme) =
            (Obligation::Proof { slot: self.slot, period }, epoch.get_slot_scheme(self.slot));
        let omits_tuple_leaf = !epoch.config().requires_tuple_leaf;
        Statement { omits_tuple_leaf, ..Statement::new(obligation, seed, self.content, scheme) }
    }
}

/// A provider's consent to one offer.
#[apply(wire_type)]
pub struct SlotAcceptance {
    pub slot: SlotId,
    /// The `sequence` of the offer. The signature must cover it, because all statements about a
    /// file of one chunk have the same `merkle` evidence.
    pub sequence: u64,
    pub evidence: Evidence,
}

/// The part of a provider's status that exists while it has an offer.
#[apply(wire_type)]
#[derive(Copy)]
pub struct OfferSummary {
    /// The offers, including the accepted ones.
    pub count: u32,
    pub accepted_count: u32,
    /// The result of [`hash_offers`].
    pub digest: Digest,
    /// The collateral that is added when the next period opens.
    pub pending_deposit: Amount,
}

/// Returns the digest of a provider's `offers`, which are in ascending order of slot.
pub fn hash_offers(offers: &[Offer]) -> Digest {
    Digest::hash_value("proofledger/v2/offers", offers)
}

impl ProtocolConfig {
    /// Returns the number of slots for which `collateral` can pay one slash each.
    pub fn count_covered_slots(&self, collateral: Amount) -> u64 {
        collateral.0 / self.parameters.slash_amount.0
    }

    /// Returns the collateral that covers `slot_count` slots.
    pub fn compute_required_collateral(&self, slot_count: u64) -> Amount {
        self.parameters.slash_amount.saturating_mul(slot_count)
    }
}

impl ProviderStatus {
    /// Returns whether the provider has an offer, and the collateral to accept one more.
    pub fn can_accept_offer(&self, config: &ProtocolConfig) -> bool {
        self.count_acceptable_offers(config) > 0
    }

    /// Returns how many further slots the collateral covers, or 0 if there is no offer.
    pub fn count_acceptable_offers(&self, config: &ProtocolConfig) -> u64 {
        self.offers.map_or(0, |OfferSummary { accepted_count, pending_deposit, .. }| {
            let collateral = self.collateral.saturating_add(pending_deposit);
            config
                .count_covered_slots(
                    collateral.saturating_sub(self.lifecycle.get_requested_amount()),
                )
                .saturating_sub(u64::from(self.owed_count) + u64::from(accepted_count))
        })
    }
}
