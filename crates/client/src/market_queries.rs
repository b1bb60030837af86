//! Queries for offers, registered keys and deposits.

use proofledger_types::api::{
    CertifiedOffers, DepositQuery, DepositState, KeyRegistration, ProviderAccount,
};
use proofledger_types::{ListedKey, Offer, ProviderId, PublicKey, Roster};

use crate::policy::CheckpointPosition;
use crate::{Client, ClientError, Pager};

impl Client {
    /// Lists the offers to `provider`, or all offers, as one validator reports them.
    pub fn list_offers(&self, provider: Option<ProviderId>) -> Pager<Offer> {
        let filter = provider.map(|provider| format!("provider={provider}&")).unwrap_or_default();
        Pager::new(self, format!("/v1/offers?{filter}"))
    }

    /// Returns all offers to `provider`, verified. They may be stale.
    pub async fn get_certified_offers(
        &self,
        provider: ProviderId,
    ) -> Result<CertifiedOffers, ClientError> {
        self.fetch_certified_offers(provider, CheckpointPosition::default()).await
    }

    /// Refuses a checkpoint older than `min_position`.
    pub(crate) async fn fetch_certified_offers(
        &self,
        provider: ProviderId,
        min_position: CheckpointPosition,
    ) -> Result<CertifiedOffers, ClientError> {
        let path = &format!("/v1/providers/{provider}/certified-offers");
        self.fetch_from_any(|endpoint| async move {
            let answer: CertifiedOffers = endpoint.fetch_binary(path).await?;
            if answer.proof.status.provider != provider {
                return Err(endpoint.to_invalid_response("the status is of another provider"));
            }
            let position = CheckpointPosition::from(&answer.certified.checkpoint);
            if position < min_position {
                let (index, min_index) = (position.index, min_position.index);
                let cause = format!("it is of checkpoint {index}, but {min_index} is certified");
                return Err(ClientError::InvalidList(cause));
            }
            self.shared.verify_certificate(endpoint, &answer.certified).await?;
            let verified = answer.verify_contents();
            verified.map(|()| answer).map_err(|error| endpoint.to_invalid_response(error))
        })
        .await
    }

    /// Returns whether each of 1 to 64 `deposits` is credited, as one validator reports it.
    pub async fn find_deposits(
        &self,
        deposits: &[DepositQuery],
    ) -> Result<Vec<DepositState>, ClientError> {
        let items = deposits.iter().map(|DepositQuery { reference, provider, amount }| {
            format!("{reference}:{provider}:{amount}")
        });
        let path = &format!("/v1/deposits?deposits={}", Vec::from_iter(items).join(","));
        self.fetch_from_any(|endpoint| async move {
            let states: Vec<DepositState> = endpoint.fetch_json(path).await?;
            let (expected, actual) = (deposits.len(), states.len());
            (actual == expected).then_some(states).ok_or_else(|| {
                endpoint.to_invalid_response(format!("{actual} states for {expected} deposits"))
            })
        })
        .await
    }

    /// Returns the current key of `provider`, which more than 1/3 of stake confirms.
    pub async fn get_provider_key(&self, provider: ProviderId) -> Result<PublicKey, ClientError> {
        Ok(self.get_current_key(provider).await?.public_key)
    }

    /// Is [`Self::get_provider_key`] with the key's position in the provider's list.
    pub async fn get_current_key(&self, provider: ProviderId) -> Result<ListedKey, ClientError> {
        let path = &format!("/v1/providers/{provider}");
        self.fetch_agreed(Roster::exceeds_one_third, |endpoint| async move {
            Ok(endpoint.fetch_json::<ProviderAccount>(path).await?.get_current_key())
        })
        .await
    }

    /// Returns the provider and the customer that have `public_key`. More than 1/3 of stake confirms
    /// them, or their absence.
    pub async fn find_key(&self, public_key: PublicKey) -> Result<KeyRegistration, ClientError> {
        let path = &format!("/v1/keys/{public_key}");
        self.fetch_agreed(Roster::exceeds_one_third, |endpoint| endpoint.fetch_json(path)).await
    }
}
