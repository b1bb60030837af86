//! Scheduled changes of the protocol version.

use proofledger_types::api::{NodeStatus, ProtocolStatus};
use proofledger_types::{
    CompactAdoption, ProtocolVersion, Roster, ScheduledUpgrade, UnsupportedVersion,
};
use tokio::time::{Instant, sleep};

use crate::client::Shared;
use crate::{Client, ClientError};

/// Sessions follow no earlier rules.
const MIN_SESSION_VERSION: ProtocolVersion = 5;

impl Shared {
    pub fn get_outdated_version(&self) -> Option<ProtocolVersion> {
        let version = self.chain.latest_epoch().config().version;
        (version < MIN_SESSION_VERSION && !self.view.load().last_status_at.is_zero())
            .then_some(version)
    }
}

impl Client {
    /// Returns the network's protocol version, if the newest certified checkpoint that a session has
    /// seen is of one that this SDK no longer runs. Sessions then wait for `proofledger migrate`.
    pub fn get_outdated_version(&self) -> Option<ProtocolVersion> {
        self.shared.get_outdated_version()
    }

    /// Returns the version that this SDK lacks, if the newest certified checkpoint that a session
    /// has seen schedules or runs one.
    pub fn get_unsupported_version(&self) -> Option<UnsupportedVersion> {
        self.shared.view.load().unsupported_version
    }

    /// Returns the schedule that more than 1/3 of stake reports after the last operation of
    /// [`Self::apply_market_operation`].
    pub async fn get_scheduled_upgrade(&self) -> Result<Option<ScheduledUpgrade>, ClientError> {
        self.fetch_schedule(|status| status.scheduled_upgrade).await
    }

    /// Is [`Self::get_scheduled_upgrade`] for the adoption of the `compact` scheme.
    pub async fn get_compact_adoption(&self) -> Result<Option<CompactAdoption>, ClientError> {
        self.fetch_schedule(|status| status.compact_adoption).await
    }

    async fn fetch_schedule<T: Clone + PartialEq + Send>(
        &self,
        select: fn(ProtocolStatus) -> Option<T>,
    ) -> Result<Option<T>, ClientError> {
        let min_sequence = *self.shared.next_market_sequence.lock().await;
        let timeout = self.shared.config.retry_timeout;
        let deadline = Instant::now() + timeout;
        while Instant::now() < deadline {
            let agreed = self.fetch_agreed(Roster::exceeds_one_third, |endpoint| async move {
                let NodeStatus { ledger, protocol, .. } = endpoint.fetch_json("/v1/status").await?;
                Ok((ledger.market_sequence, protocol.and_then(select)))
            });
            match agreed.await {
                Ok((sequence, schedule)) if sequence >= min_sequence => return Ok(schedule),
                _ => sleep(self.shared.timing.query_interval).await,
            }
        }
        Err(ClientError::Timeout { subject: "schedule from more than 1/3 of stake", timeout })
    }
}
