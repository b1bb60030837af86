//! The offers in `proofledger provider status`.

use std::path::Path;

use anyhow::Result;
use proofledger_client::{Client, OfferState};
use proofledger_provider::{Funds, OfferReasons, format_slots};
use proofledger_types::api::CertifiedOffers;
use proofledger_types::{CheckpointIndex, Offer, OfferOrigin, ProviderStatus, SlotContent};
use serde::Serialize;

use crate::connection::{Connection, check_checkpoint_index};

const MAX_LISTED_OFFERS: usize = 20;

#[derive(Serialize)]
pub struct ExplainedOffer {
    #[serde(flatten)]
    offer: Offer,
    /// Why the slot is not owed yet.
    reason: String,
}

/// Returns the certified offers, with the reasons that the daemon has stored in `state_directory`.
pub async fn fetch_offers(
    connection: &Connection,
    status: &ProviderStatus,
    min_index: CheckpointIndex,
    funds: Funds,
    state_directory: Option<&Path>,
) -> Result<Vec<ExplainedOffer>> {
    if status.offers.is_none() {
        return Ok(Vec::new());
    }
    let fetch = async |client: Client| {
        let answer = client.get_certified_offers(status.provider).await?;
        check_checkpoint_index(&answer.certified.checkpoint, min_index).map(|()| answer)
    };
    let CertifiedOffers { proof, offers, .. } = connection.fetch_verified(fetch).await?;
    let client = &connection.client;
    let cover = funds.compute_cover().saturating_sub(proof.status.lifecycle.get_requested_amount());
    let covered_count = client.chain().latest_epoch().config().count_covered_slots(cover);
    let accepted_count = offers.iter().filter(|offer| offer.is_accepted).count() as u64;
    let is_covered = covered_count > u64::from(proof.status.owed_count) + accepted_count;
    let stored = state_directory.map(|path| OfferReasons::read_file(path, client.chain().id()));
    let mut reasons = stored.unwrap_or_default().reasons;
    let explain_offer = |offer: Offer| {
        let SlotContent { commitment, size_bytes } = offer.content;
        let reason = match reasons.remove(&offer.sequence) {
            _ if offer.is_accepted => OfferState::Accepted.to_string(),
            _ if !is_covered => OfferState::InsufficientCollateral.to_string(),
            Some(reason) => reason,
            None => format!(
                "a running daemon accepts it once it holds a file of {size_bytes} bytes with \
                 commitment {commitment}"
            ),
        };
        ExplainedOffer { offer, reason }
    };
    Ok(offers.into_iter().map(explain_offer).collect())
}

pub fn list_offer_fields(offers: &[ExplainedOffer]) -> Vec<(&'static str, String)> {
    let pending: Vec<_> = offers.iter().filter(|entry| !entry.offer.is_accepted).collect();
    let accepted_count = offers.len() - pending.len();
    let mut fields =
        vec![("offers", format!("{} pending, {accepted_count} accepted", pending.len()))];
    let listed = pending.iter().take(MAX_LISTED_OFFERS);
    fields.extend(listed.map(|entry| ("", format!("slot {}: {}", entry.offer.slot, entry.reason))));
    let released: Vec<_> = offers
        .iter()
        .filter(|entry| entry.offer.origin == OfferOrigin::InsufficientCollateral)
        .map(|entry| entry.offer.slot)
        .collect();
    if !released.is_empty() {
        let slots = format_slots(released.iter());
        fields.push(("released slots", format!("{slots}, for lack of collateral")));
    }
    fields
}
