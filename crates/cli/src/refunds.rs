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

    /// Returns the refund that gives `slash` back. After a failure it warns, and finds no further one,
    /// because the slashes are worth printing without.
    pub async fn find_matching_refund(&mut self, slash: &Slash) -> Option<Refund> {
        let refund = self.find_refund(slash.sequence).await.unwrap_or_else(|error| {
            print_diagnostic!(
                "warning: refunds are omitted from slash {} on: {error:#}",
                slash.sequence
            );
            self.next_cursor = None;
            None
        });
        refund.filter(|refund| refund.matches_slash(slash))
    }
}

/// Returns the refunds that give a slash of `provider` back. After a failure it warns, and returns none.
pub async fn fetch_matching_refunds(connection: &Connection, provider: ProviderId) -> Vec<Refund> {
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
    connection.fetch_confirmed(fetch).await.unwrap_or_else(|error| {
        print_diagnostic!("warning: refunds are omitted: {error:#}");
        Vec::new()
    })
}
