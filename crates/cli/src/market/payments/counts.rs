//! How many rows are credited under a name, as the ledger records it.
//!
//! A row without a reference is identified by its provider and amount, so its correction looks like a
//! new payment. It shows only in that the file has fewer credited rows than its name. Each marker states
//! a lower bound of that count. The markers of a count are its hexadecimal prefixes,
//! so that about 100 lookups decide whether any recorded count exceeds a given one.

use std::collections::BTreeSet;

use anyhow::Result;
use proofledger_types::api::{DepositQuery, DepositState};

use super::fetch_states;
use crate::connection::Connection;
use crate::market::journal::PlannedOperation;
use crate::market::markers::{build_marker, plan_markers};

/// The offsets of the hexadecimal digits of a count. The ledger holds at most 2^24 references.
const DIGIT_OFFSETS: [u32; 7] = [0, 4, 8, 12, 16, 20, 24];

/// The credited payments of a named file that have a reference, or those that have none.
#[derive(Clone, Copy, PartialEq)]
pub struct PaymentCount {
    pub has_reference: bool,
    pub count: u64,
}

fn list_lower_bounds(count: u64) -> BTreeSet<u64> {
    let prefixes = DIGIT_OFFSETS.iter().map(|offset| count >> offset << offset);
    prefixes.filter(|&bound| bound > 0).collect()
}

/// Iterates over numbers above `count`, of which every larger count has one as a lower bound.
fn iter_larger_bounds(count: u64) -> impl Iterator<Item = u64> {
    DIGIT_OFFSETS.into_iter().flat_map(move |offset| {
        let prefix = count >> offset;
        (prefix + 1..=prefix | 0xf).map(move |larger| larger << offset)
    })
}

impl PaymentCount {
    fn build_marker(self, name: &str, bound: u64) -> DepositQuery {
        build_marker("proofledger/v6/payment-count", &(name, self.has_reference, bound))
    }

    /// Returns whether the ledger has a larger count for `name`.
    pub async fn is_exceeded(self, connection: &Connection, name: &str) -> Result<bool> {
        let markers = iter_larger_bounds(self.count).map(|bound| self.build_marker(name, bound));
        let states = fetch_states(connection, &Vec::from_iter(markers)).await?;
        Ok(states.contains(&DepositState::Credited))
    }

    /// Returns the markers of this count that the ledger lacks, the largest first.
    pub async fn plan_markers(
        self,
        connection: &Connection,
        name: &str,
    ) -> Result<Vec<PlannedOperation>> {
        let bounds = list_lower_bounds(self.count).into_iter().rev();
        let markers = Vec::from_iter(bounds.map(|bound| self.build_marker(name, bound)));
        plan_markers(connection, &markers).await
    }
}

#[test]
fn markers_show_exactly_whether_a_count_is_larger() {
    let counts = Vec::from_iter((0..300).chain([4095, 4096, 4097, 65_536, 66_000, 1 << 24]));
    for &recorded in &counts {
        let markers = list_lower_bounds(recorded);
        for &count in &counts {
            let is_found = iter_larger_bounds(count).any(|bound| markers.contains(&bound));
            assert_eq!(is_found, recorded > count, "recorded={recorded} count={count}");
        }
    }
}
