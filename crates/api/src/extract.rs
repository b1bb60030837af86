//! Request parameters whose rejections are [`ApiError`]s.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use itertools::Itertools;
use proofledger_types::ProviderId;
use proofledger_types::api::{MAX_PAGE_ITEMS, MAX_PROVIDERS_PER_REQUEST};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use utoipa::{IntoParams, ToSchema};

use crate::error::{ApiError, ApiResult};

macro_rules! wrap_extractor {
    ($name:ident) => {
        pub struct $name<T>(pub T);

        impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for $name<T> {
            type Rejection = ApiError;

            async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
                Ok(Self(axum::extract::$name::from_request_parts(parts, state).await?.0))
            }
        }
    };
}

wrap_extractor!(Path);
wrap_extractor!(Query);

#[derive(Clone, Copy, Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageQuery {
    /// The lowest identifier to return: the `next_cursor` of the previous page.
    pub cursor: u64,
    #[param(inline)]
    pub limit: PageLimit,
}

/// The most items to return.
#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(try_from = "usize")]
#[schema(minimum = 1, maximum = 10000, default = 1000)]
pub struct PageLimit(pub usize);

impl Default for PageLimit {
    fn default() -> Self {
        Self(1000)
    }
}

impl TryFrom<usize> for PageLimit {
    type Error = String;

    fn try_from(limit: usize) -> Result<Self, String> {
        match limit {
            1..=MAX_PAGE_ITEMS => Ok(Self(limit)),
            _ => Err(format!("{limit} is not from 1 to {MAX_PAGE_ITEMS}")),
        }
    }
}

/// From 1 to 1024 distinct provider identifiers, separated by commas.
#[derive(Deserialize, ToSchema)]
#[serde(try_from = "String")]
#[schema(value_type = String, pattern = "^[0-9]+(,[0-9]+)*$", example = "1,2")]
pub struct ProviderList(pub Vec<ProviderId>);

impl TryFrom<String> for ProviderList {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        parse_providers(&text).map(Self)
    }
}

fn parse_providers(text: &str) -> Result<Vec<ProviderId>, String> {
    let providers: Vec<ProviderId> = text
        .split(',')
        .map(|item| item.parse().map_err(|_| format!("{item:?} is not a provider identifier")))
        .try_collect()?;
    if providers.len() > MAX_PROVIDERS_PER_REQUEST {
        let count = providers.len();
        return Err(format!("{count} providers exceed the limit of {MAX_PROVIDERS_PER_REQUEST}"));
    }
    // Repeating the largest provider would make a response 1,024 times as large as its status.
    match providers.iter().sorted_unstable().tuple_windows().find(|(left, right)| left == right) {
        Some((provider, _)) => Err(format!("provider {provider} is listed twice")),
        None => Ok(providers),
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::hash_set;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn distinct_providers_are_parsed_in_order(providers in hash_set(any::<u32>(), 1..50)) {
            let expected = providers.iter().copied().map(ProviderId).collect();
            prop_assert_eq!(parse_providers(&providers.iter().join(",")), Ok(expected));
        }

        #[test]
        fn an_accepted_list_has_one_distinct_provider_per_item(text in "[0-3,x -]{0,8}") {
            if let Ok(providers) = parse_providers(&text) {
                prop_assert_eq!(providers.iter().unique().count(), text.split(',').count());
            }
        }
    }
}
