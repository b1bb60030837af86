//! One call per endpoint. A result is one validator's claim unless the call says that it verifies.

use proofledger_types::api::{
    CertifiedStatus, ChallengeInfo, CheckpointInfo, ClosedChallenge, CustomerAccount, NodeStatus,
    PeerStatus, ProviderAccount, SlotHistoryEntry, SlotInfo, VerdictInfo,
};
use proofledger_types::{
    CertifiedCheckpoint, ChallengeId, Checkpoint, CheckpointIndex, CustomerId, MissedChallenge,
    Obligation, Period, ProviderId, Slash, SlotId, StakeTally, ValidatorId, Verdict,
};
use serde::de::DeserializeOwned;

use crate::endpoint::Endpoint;
use crate::{Client, ClientError, Pager};

pub(crate) fn join_providers(providers: &[ProviderId]) -> String {
    providers.iter().map(ToString::to_string).collect::<Vec<_>>().join(",")
}

impl Endpoint {
    /// Checks the statuses against the checkpoint, which the caller must authenticate.
    pub async fn fetch_statuses(
        &self,
        providers: &[ProviderId],
    ) -> Result<CertifiedStatus, ClientError> {
        let path = format!("/v1/certified-status?providers={}", join_providers(providers));
        let answer: CertifiedStatus = self.fetch_binary(&path).await?;
        let checkpoint = &answer.certified.checkpoint;
        let expected = providers.iter().filter(|provider| provider.0 < checkpoint.provider_count);
        if !expected.eq(answer.statuses.iter().map(|proof| &proof.status.provider)) {
            return Err(self.to_invalid_response("the statuses are not of the requested providers"));
        }
        let verified = answer.statuses.iter().try_for_each(|proof| proof.verify(checkpoint));
        verified.map_err(|error| self.to_invalid_response(error))?;
        Ok(answer)
    }
}

impl Client {
    pub(crate) async fn fetch_path<T: DeserializeOwned>(
        &self,
        path: &str,
    ) -> Result<T, ClientError> {
        self.fetch_from_any(|endpoint| endpoint.fetch_json(path)).await
    }

    pub async fn get_status(&self) -> Result<NodeStatus, ClientError> {
        self.fetch_path("/v1/status").await
    }

    pub async fn get_validators(&self) -> Result<Vec<PeerStatus>, ClientError> {
        self.fetch_path("/v1/validators").await
    }

    /// Returns the first-ranked validator of each upcoming round.
    pub async fn get_leaders(&self) -> Result<Vec<ValidatorId>, ClientError> {
        self.fetch_path("/v1/leaders").await
    }

    /// Returns the metrics in the Prometheus text format.
    pub async fn get_metrics(&self) -> Result<String, ClientError> {
        let bytes = self.fetch_from_any(|endpoint| endpoint.fetch_bytes("/metrics", "*/*")).await?;
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    }

    pub async fn get_provider(&self, provider: ProviderId) -> Result<ProviderAccount, ClientError> {
        self.fetch_path(&format!("/v1/providers/{provider}")).await
    }

    pub async fn get_customer(&self, customer: CustomerId) -> Result<CustomerAccount, ClientError> {
        self.fetch_path(&format!("/v1/customers/{customer}")).await
    }

    pub async fn get_slot(&self, slot: SlotId) -> Result<SlotInfo, ClientError> {
        self.fetch_path(&format!("/v1/slots/{slot}")).await
    }

    pub async fn get_challenge(
        &self,
        challenge: ChallengeId,
    ) -> Result<ChallengeInfo, ClientError> {
        self.fetch_path(&format!("/v1/challenges/{challenge}")).await
    }

    /// Returns verified statuses of up to 1,024 distinct providers. They may be stale.
    pub async fn get_certified_status(
        &self,
        providers: &[ProviderId],
    ) -> Result<CertifiedStatus, ClientError> {
        self.fetch_from_any(|endpoint| async move {
            let answer = endpoint.fetch_statuses(providers).await?;
            self.shared.verify_certificate(endpoint, &answer.certified).await.map(|()| answer)
        })
        .await
    }

    async fn fetch_certificate(
        &self,
        path: &str,
        is_expected: impl Fn(&Checkpoint) -> bool + Copy,
    ) -> Result<CertifiedCheckpoint, ClientError> {
        self.fetch_from_any(|endpoint| async move {
            let certified: CertifiedCheckpoint = endpoint.fetch_json(path).await?;
            if !is_expected(&certified.checkpoint) {
                let index = certified.checkpoint.index;
                return Err(endpoint.to_invalid_response(format!("checkpoint {index} for {path}")));
            }
            self.shared.verify_certificate(endpoint, &certified).await.map(|()| certified)
        })
        .await
    }

    /// Returns checkpoint `index`, verified.
    pub async fn get_certificate(
        &self,
        index: CheckpointIndex,
    ) -> Result<CertifiedCheckpoint, ClientError> {
        let path = format!("/v1/certificates/{index}");
        self.fetch_certificate(&path, |checkpoint| checkpoint.index == index).await
    }

    /// Returns a verified checkpoint that one validator claims to be the newest.
    pub async fn get_latest_certificate(&self) -> Result<CertifiedCheckpoint, ClientError> {
        self.fetch_certificate("/v1/certificates/latest", |_| true).await
    }

    /// Returns the checkpoint that closes `period`, verified.
    pub async fn get_period_certificate(
        &self,
        period: Period,
    ) -> Result<CertifiedCheckpoint, ClientError> {
        self.fetch_certificate(&format!("/v1/periods/{period}/certificate"), |checkpoint| {
            checkpoint.closed_period.is_some_and(|closed| closed.period == period)
        })
        .await
    }

    /// Returns the verdict on `obligation`. All but its `slash` field is verified.
    ///
    /// If the proof omits an answered challenge's slot or a slot's state, further validators are asked until
    /// more than 1/3 of stake has omitted it.
    pub async fn get_verdict(&self, obligation: Obligation) -> Result<VerdictInfo, ClientError> {
        let mut info = self.fetch_verdict(obligation).await?;
        let committee = self.chain().latest_epoch().roster();
        let mut asked = StakeTally::new(committee);
        for validator in committee.iter_validators() {
            let lacks_slot =
                info.verdict == Verdict::Answered && info.proof.find_challenged_slot().is_none();
            if !(lacks_slot || info.proof.lacks_slot_state())
                || committee.exceeds_one_third(asked.stake())
            {
                break;
            }
            if let Ok(other) = self.with_validator(validator).fetch_verdict(obligation).await {
                info = other;
                asked.insert(committee, validator);
            }
        }
        Ok(info)
    }

    pub(crate) async fn fetch_verdict(
        &self,
        obligation: Obligation,
    ) -> Result<VerdictInfo, ClientError> {
        let path = &match obligation {
            Obligation::Proof { slot, period } => {
                format!("/v1/periods/{period}/slots/{slot}/verdict")
            }
            Obligation::Response { challenge } => format!("/v1/challenges/{challenge}/verdict"),
        };
        self.fetch_from_any(|endpoint| async move {
            let info: VerdictInfo = endpoint.fetch_binary(path).await?;
            self.shared.verify_certificate(endpoint, &info.proof.certified).await?;
            let verdict = info.proof.verify_path();
            let verdict = verdict.map_err(|error| endpoint.to_invalid_response(error))?;
            if (info.proof.obligation, info.verdict) != (obligation, verdict) {
                let message = format!("the proof does not support its verdict on {obligation}");
                return Err(endpoint.to_invalid_response(message));
            }
            Ok(info)
        })
        .await
    }

    pub fn list_providers(&self) -> Pager<ProviderAccount> {
        Pager::new(self, "/v1/providers?".into())
    }

    /// Lists the slots that `provider` owes in the open period.
    pub fn list_owed_slots(&self, provider: ProviderId, unproved_only: bool) -> Pager<SlotInfo> {
        Pager::new(self, format!("/v1/providers/{provider}/slots?unproved={unproved_only}&"))
    }

    pub fn list_open_challenges(&self, provider: ProviderId) -> Pager<ChallengeInfo> {
        Pager::new(self, format!("/v1/providers/{provider}/challenges?"))
    }

    /// Lists the verdict and slash of `slot` in each certified period. A cursor is a period.
    pub fn list_slot_history(&self, slot: SlotId) -> Pager<SlotHistoryEntry> {
        Pager::new(self, format!("/v1/slots/{slot}/history?"))
    }

    /// Lists the recent challenges whose verdict is certified: all, or those of `slot` and `customer`.
    pub fn list_challenges(
        &self,
        slot: Option<SlotId>,
        customer: Option<CustomerId>,
    ) -> Pager<ClosedChallenge> {
        let slot = slot.map(|slot| format!("slot={slot}&")).unwrap_or_default();
        let customer = customer.map(|customer| format!("customer={customer}&")).unwrap_or_default();
        Pager::new(self, format!("/v1/challenges?{slot}{customer}")).with_empty_pages()
    }

    pub fn list_checkpoints(&self) -> Pager<CheckpointInfo> {
        Pager::new(self, "/v1/checkpoints?".into()).with_binary_encoding()
    }

    pub fn list_missing_slots(&self, period: Period) -> Pager<SlotId> {
        Pager::new(self, format!("/v1/periods/{period}/missing?")).with_binary_encoding()
    }

    pub fn list_missed_challenges(&self) -> Pager<MissedChallenge> {
        Pager::new(self, "/v1/missed-challenges?".into()).with_binary_encoding()
    }

    pub fn list_slashes(&self, provider: Option<ProviderId>) -> Pager<Slash> {
        let filter = provider.map(|provider| format!("provider={provider}&")).unwrap_or_default();
        Pager::new(self, format!("/v1/slashes?{filter}")).with_binary_encoding()
    }
}
