//! Finds the refunds of slashes. More than 1/3 of stake confirms them, and their absence.

use std::collections::VecDeque;

use anyhow::Result;
use proofledger_client::Client;
use proofledger_types::api::Refund;
use proofledger_types::{ProviderId, Slash};

use crate::connection::Connection;

/// Holds one page of refunds. It must be asked about slashes in ascending order.
pub struct RefundFinder<'a> {
    connection: &'a Connection,
    refunds: VecDeque<Refund>,
    /// The first slash that the fetched pages do not cover, if any.
    next_cursor: Option<u64>,
}

impl<'a> RefundFinder<'a> {
    pub fn new(connection: &'a Connection) -> Self {
        Self { connection, refunds: VecDeque::new(), next_cursor: Some(0) }
    }

    /// Returns the refund that names `slash_sequence`, whatever its provider and amount.
    pub async fn find_refund(&mut self, slash_sequence: u64) -> Result<Option<Refund>> {
        if self.next_cursor.is_some_and(|cursor| cursor <= slash_sequence) {
            let fetch = async |client: Client| {
                Ok(client.list_refunds().with_cursor(slash_sequence).fetch_page().await?)
            };
            let page = self.connection.fetch_confirmed(fetch).await?;
            (self.refunds, self.next_cursor) = (page.items.into(), page.next_cursor);
        }
        while self.refunds.pop_front_if(|refund| refund.slash_sequence < slash_sequence).is_some() {
        }
        Ok(self.refunds.pop_front_if(|refund| refund.slash_sequence == slash_sequence))
    }

    /// Returns the refund that gives `slash` back. After a failure that the connection allows, it finds
    /// no further one.
    pub async fn find_matching_refund(&mut self, slash: &Slash) -> Result<Option<Refund>> {
        let result = self.find_refund(slash.sequence).await;
        let Ok(refund) = result else {
            self.next_cursor = None;
            let consequence = format!("refunds are omitted from slash {} on", slash.sequence);
            return self.connection.omit_on_failure(result, &consequence).map(|_| None);
        };
        Ok(refund.filter(|refund| refund.matches_slash(slash)))
    }
}

/// Returns the refunds that give a slash of `provider` back.
pub async fn fetch_matching_refunds(
    connection: &Connection,
    provider: ProviderId,
) -> Result<Vec<Refund>> {
    let fetch = async |client: Client| {
        let mut refunds = VecDeque::from(client.list_refunds().fetch_all().await?);
        refunds.retain(|refund| refund.provider == provider);
        let mut matching = Vec::new();
        while let Some(first) = refunds.front() {
            let page = client
                .list_slashes(Some(provider))
                .with_cursor(first.slash_sequence)
                .fetch_page()
                .await?;
            let end = page.next_cursor.unwrap_or(u64::MAX);
            while let Some(refund) = refunds.pop_front_if(|refund| refund.slash_sequence < end) {
                let index =
                    page.items.binary_search_by_key(&refund.slash_sequence, |slash| slash.sequence);
                matching.extend(
                    index
                        .is_ok_and(|index| refund.matches_slash(&page.items[index]))
                        .then_some(refund),
                );
            }
        }
        Ok(matching)
    };
    let result = connection.fetch_confirmed(fetch).await;
    Ok(connection.omit_on_failure(result, "refunds are omitted")?.unwrap_or_default())
}
