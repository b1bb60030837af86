//! The references of credited deposits.

use axum::extract::State;
use itertools::Itertools;
use proofledger_types::api::{DepositQuery, DepositState, MAX_DEPOSITS_PER_REQUEST};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::error::ApiResult;
use crate::extract::Query;
use crate::format::Format;
use crate::state::SharedState;

pub fn build_routes() -> OpenApiRouter<SharedState> {
    OpenApiRouter::new().routes(routes!(find_deposits))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct DepositsQuery {
    #[param(inline)]
    deposits: DepositList,
}

/// From 1 to 64 deposits, separated by commas, each as `reference:provider:amount`.
#[derive(Deserialize, ToSchema)]
#[serde(try_from = "String")]
#[schema(value_type = String)]
struct DepositList(Vec<DepositQuery>);

impl TryFrom<String> for DepositList {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let count = text.split(',').count();
        if count > MAX_DEPOSITS_PER_REQUEST {
            return Err(format!("{count} deposits exceed the limit of {MAX_DEPOSITS_PER_REQUEST}"));
        }
        let parse_item = |item| {
            parse_deposit(item).ok_or_else(|| format!("{item:?} is not reference:provider:amount"))
        };
        text.split(',').map(parse_item).try_collect().map(Self)
    }
}

fn parse_deposit(text: &str) -> Option<DepositQuery> {
    let (reference, provider, amount) = text.split(':').collect_tuple()?;
    Some(DepositQuery {
        reference: reference.parse().ok()?,
        provider: provider.parse().ok()?,
        amount: amount.parse().ok()?,
    })
}

/// Get whether each deposit is credited, in request order.
#[utoipa::path(
    get, path = "/v1/deposits", tag = "market",
    params(DepositsQuery), responses((status = OK, body = Vec<DepositState>))
)]
async fn find_deposits(
    State(state): State<SharedState>,
    Query(DepositsQuery { deposits: DepositList(deposits) }): Query<DepositsQuery>,
    format: Format,
) -> ApiResult {
    state.check_caught_up()?;
    let ledger = state.context.ledger.read();
    let states = deposits.into_iter().map(|deposit| ledger.find_deposit(deposit)).collect_vec();
    Ok(format.encode_response(&states))
}
