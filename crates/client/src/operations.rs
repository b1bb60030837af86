//! The operations of the market's authority and of providers.

use proofledger_types::api::{AuthorityStatus, ItemResult, ProviderAccount, Rejection, SlotInfo};
use proofledger_types::{
    Account, AuthorityOperation, KeyOwner, ProviderAction, ProviderId, ProviderOperation, Roster,
    SigningKey, Submission, SubmissionBody,
};
use tokio::time::{Instant, sleep};

use crate::{Client, ClientError, Pager};

impl Client {
    /// Returns the market's authority and signing keys, as one validator reports them.
    pub async fn get_authority(&self) -> Result<AuthorityStatus, ClientError> {
        self.fetch_path("/v1/authority").await
    }

    /// Lists the slots with a scheduled release: all, or those of `provider`.
    pub fn list_releases(&self, provider: Option<ProviderId>) -> Pager<SlotInfo> {
        let filter = provider.map(|provider| format!("provider={provider}&")).unwrap_or_default();
        Pager::new(self, format!("/v1/releases?{filter}"))
    }

    /// Applies the signed `operation`, at most once however often it is called. More than 1/3 of stake
    /// confirms the result. After [`ClientError::UnknownResult`], it may be applied until it expires.
    pub async fn apply_authority_operation(
        &self,
        operation: AuthorityOperation,
    ) -> Result<(), ClientError> {
        let AuthorityOperation { sequence, expiry_period, .. } = operation;
        self.deliver_expiring(operation.into(), sequence, expiry_period).await
    }

    /// Applies `action` for `provider`, whose current key is `key`, and returns its sequence number.
    /// After [`ClientError::UnknownResult`], it may be applied until the next period closes.
    pub async fn apply_provider_operation(
        &self,
        provider: ProviderId,
        key: &SigningKey,
        action: ProviderAction,
    ) -> Result<u64, ClientError> {
        self.check_key(KeyOwner::Account(Account::Provider(provider)), key).await?;
        let (path, deadline) = (
            &format!("/v1/providers/{provider}"),
            Instant::now() + self.shared.config.retry_timeout,
        );
        loop {
            // With an old sequence number, the operation could pass for an identical predecessor.
            let terms = self.fetch_agreed(Roster::is_quorum, |endpoint| async move {
                let account: ProviderAccount = endpoint.fetch_json(path).await?;
                Ok((account.next_sequence, account.period, account.remaining_operation_count))
            });
            let error = match terms.await {
                Ok((_, _, 0)) => return Err(ClientError::Rejected(Rejection::TooManyOperations)),
                Ok((sequence, period, _)) => {
                    let (expiry_period, operation) = (period.saturating_add(1), action.clone());
                    let operation =
                        ProviderOperation { provider, sequence, expiry_period, operation };
                    let submission = SubmissionBody::Provider(operation).sign(self.chain(), key);
                    match self.deliver_expiring(submission, sequence, expiry_period).await {
                        Err(
                            error @ ClientError::Rejected(
                                Rejection::SequenceUsed | Rejection::TooLate,
                            ),
                        ) => error,
                        result => return result.map(|()| sequence),
                    }
                }
                Err(error) if error.is_not_found() => return Err(error),
                Err(error) => error,
            };
            if Instant::now() >= deadline {
                return Err(error);
            }
            sleep(self.shared.timing.query_interval).await;
        }
    }

    /// Returns [`ClientError::Rejected`] only for a final rejection.
    async fn deliver_expiring(
        &self,
        submission: Submission,
        sequence: u64,
        expiry_period: u32,
    ) -> Result<(), ClientError> {
        let cause = match self.submit(vec![submission]).await.map(|outcomes| outcomes[0].result) {
            Ok(ItemResult::Rejected { reason }) if reason.is_retryable() => reason.to_string(),
            Ok(ItemResult::Rejected { reason }) => return Err(ClientError::Rejected(reason)),
            Ok(_) => return Ok(()),
            Err(error @ ClientError::InvalidArgument(_)) => return Err(error),
            Err(error) => error.to_string(),
        };
        let instruction = format!(
            "the operation may be applied until period {expiry_period} closes, unless another one uses \
             sequence {sequence} first"
        );
        Err(ClientError::UnknownResult { cause, instruction })
    }
}
