//! Offers and registered keys.

use axum::extract::State;
use axum::middleware::from_fn;
use proofledger_types::api::{CertifiedOffers, KeyRegistration, Page};
use proofledger_types::{Offer, ProviderId, PublicKey, SlotId};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::market::{estimate_status_bytes, find_provider, get_certified_view, scan_page};
use crate::error::{ApiResult, ErrorCode};
use crate::extract::{PageLimit, PageQuery, Path, Query};
use crate::format::Format;
use crate::middleware::queue_page;
use crate::state::SharedState;

pub fn build_routes() -> OpenApiRouter<SharedState> {
    OpenApiRouter::new()
        .routes(routes!(list_offers))
        .routes(routes!(get_certified_offers))
        .route_layer(from_fn(queue_page))
        .routes(routes!(get_key))
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct OfferQuery {
    /// List only the offers to this provider.
    provider: Option<ProviderId>,
    /// The lowest slot identifier to return.
    cursor: u64,
    #[param(inline)]
    limit: PageLimit,
}

/// List the offers that wait for their acceptance or for the next period.
#[utoipa::path(
    get, path = "/v1/offers", tag = "market",
    params(OfferQuery), responses((status = OK, body = Page<Offer>))
)]
async fn list_offers(
    State(state): State<SharedState>,
    Query(query): Query<OfferQuery>,
    format: Format,
) -> ApiResult {
    let OfferQuery { provider, cursor, limit } = query;
    provider.map(|provider| find_provider(&state, provider)).transpose()?;
    let page = scan_page(&state, PageQuery { cursor, limit }, |ledger, cursor| {
        let offers = ledger.iter_offers(provider, SlotId(cursor.try_into().unwrap_or(u32::MAX)));
        Box::new(offers.map(|offer| (offer.slot.0.into(), Some(offer))))
    });
    state.encode_large_response(format, page.await?).await
}

/// Get all offers to a provider, with its status at the newest certified checkpoint.
#[utoipa::path(
    get, path = "/v1/providers/{provider}/certified-offers", tag = "market",
    params(("provider" = ProviderId, Path)), responses((status = OK, body = CertifiedOffers))
)]
async fn get_certified_offers(
    State(state): State<SharedState>,
    Path(provider): Path<ProviderId>,
    format: Format,
) -> ApiResult {
    let length = get_certified_view(&state).map(|view| {
        estimate_status_bytes(&view, &[provider]) + size_of_val(view.statuses.get_offers(provider))
    })?;
    let job_state = state.clone();
    let build_offers = move || {
        let view = get_certified_view(&job_state)?;
        let proof = view.statuses.prove_status(provider).ok_or_else(|| {
            let index = view.certified.checkpoint.index;
            ErrorCode::NotFound.with_message(format_args!(
                "provider {provider} is not registered at checkpoint {index}"
            ))
        })?;
        let offers = view.statuses.get_offers(provider).to_vec();
        Ok(CertifiedOffers { certified: view.certified.clone(), proof, offers })
    };
    state.build_sized_response(format, length, build_offers).await
}

/// Get the provider and the customer that are registered with a public key.
#[utoipa::path(
    get, path = "/v1/keys/{public_key}", tag = "market",
    params(("public_key" = PublicKey, Path)), responses((status = OK, body = KeyRegistration))
)]
async fn get_key(
    State(state): State<SharedState>,
    Path(public_key): Path<PublicKey>,
    format: Format,
) -> ApiResult {
    state.check_caught_up()?;
    Ok(format.encode_response(&state.context.ledger.read().get_key_registration(public_key)))
}
