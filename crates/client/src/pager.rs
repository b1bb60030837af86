//! Paged lists.

use std::marker::PhantomData;

use borsh::BorshDeserialize;
use proofledger_types::api::{MAX_PAGE_ITEMS, Page};
use serde::de::DeserializeOwned;

use crate::endpoint::Endpoint;
use crate::{Client, ClientError};

/// A scan of all retained challenges has 32 pages.
const MAX_EMPTY_PAGES: usize = 1024;

/// A query for a list. Its items are one validator's claim.
#[derive(Clone)]
pub struct Pager<T> {
    client: Client,
    /// Ends with `?` or `&`.
    path_prefix: String,
    cursor: u64,
    limit: usize,
    is_binary: bool,
    is_scan: bool,
    item_type: PhantomData<fn() -> T>,
}

impl<T: BorshDeserialize + DeserializeOwned> Pager<T> {
    pub(crate) fn new(client: &Client, path_prefix: String) -> Self {
        let client = client.clone();
        Self {
            client,
            path_prefix,
            cursor: 0,
            limit: MAX_PAGE_ITEMS,
            is_binary: false,
            is_scan: false,
            item_type: PhantomData,
        }
    }

    /// For long lists of certified items, which only a protocol version can change.
    pub(crate) fn with_binary_encoding(self) -> Self {
        Self { is_binary: true, ..self }
    }

    /// For a filtered scan, in which a page before the last can be empty.
    pub(crate) fn with_empty_pages(self) -> Self {
        Self { is_scan: true, ..self }
    }

    /// Starts the list at `cursor`, which is an identifier or an earlier page's `next_cursor`.
    pub fn with_cursor(self, cursor: u64) -> Self {
        Self { cursor, ..self }
    }

    /// Sets the page size, from 1 to 10,000, which is the default.
    pub fn with_limit(self, limit: usize) -> Self {
        Self { limit, ..self }
    }

    pub async fn fetch_page(&self) -> Result<Page<T>, ClientError> {
        self.client.fetch_from_any(|endpoint| self.fetch_page_from(endpoint, self.cursor)).await
    }

    /// Returns the items of every page, all from one validator. It fails over from a list that is
    /// slow or has no end. All unfinished lists of a client together may fill 1 GiB.
    pub async fn fetch_all(&self) -> Result<Vec<T>, ClientError> {
        self.client.fetch_from_any(|endpoint| self.collect_pages(endpoint, usize::MAX)).await
    }

    async fn fetch_page_from(
        &self,
        endpoint: &Endpoint,
        cursor: u64,
    ) -> Result<Page<T>, ClientError> {
        let path = format!("{}cursor={cursor}&limit={}", self.path_prefix, self.limit);
        let page: Page<T> = match self.is_binary {
            true => endpoint.fetch_binary(&path).await?,
            false => endpoint.fetch_json(&path).await?,
        };
        let (count, next_cursor) = (page.items.len(), page.next_cursor);
        let is_stuck = |next| next <= cursor || (count == 0 && !self.is_scan);
        if count > self.limit || next_cursor.is_some_and(is_stuck) {
            let message = format!("{count} items and next_cursor {next_cursor:?} for {path}");
            return Err(endpoint.to_invalid_response(message));
        }
        Ok(page)
    }

    pub(crate) async fn collect_pages(
        &self,
        endpoint: &Endpoint,
        max_count: usize,
    ) -> Result<Vec<T>, ClientError> {
        let (mut items, mut next_cursor) = (Vec::new(), Some(self.cursor));
        let (budget, mut empty_page_count) = (&endpoint.downloads.lists, 0);
        let mut reservation = budget.create_reservation(endpoint.validator);
        while let Some(cursor) = next_cursor {
            let page = reservation.run_until_evicted(self.fetch_page_from(endpoint, cursor)).await;
            let page = page.ok_or_else(|| endpoint.to_eviction_error(budget))??;
            empty_page_count += usize::from(page.items.is_empty());
            items.extend(page.items);
            reservation.set_size(size_of_val(&items[..]));
            next_cursor = page.next_cursor;
            if empty_page_count > MAX_EMPTY_PAGES {
                let message = format!("it has more than {MAX_EMPTY_PAGES} empty pages");
                return Err(ClientError::InvalidList(message));
            }
            if items.len() > max_count {
                return Err(ClientError::InvalidList(format!(
                    "it has more than {max_count} items"
                )));
            }
        }
        Ok(items)
    }
}
