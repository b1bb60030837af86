//! The options that select periods.

use std::ops::{Range, RangeInclusive};

use anyhow::Result;
use clap::Args;
use proofledger_client::Client;
use proofledger_types::{Checkpoint, Period};

use crate::connection::Connection;

#[derive(Args, Clone, Copy)]
pub struct PeriodOptions {
    /// Only this period
    #[arg(long, conflicts_with_all = ["first_period", "last_period"])]
    period: Option<Period>,
    /// Only this period and later ones
    #[arg(long, value_name = "PERIOD")]
    first_period: Option<Period>,
    /// Only this period and earlier ones
    #[arg(long, value_name = "PERIOD")]
    last_period: Option<Period>,
}

impl PeriodOptions {
    pub fn get_single(&self) -> Option<Period> {
        self.period
    }

    pub fn get_first(&self) -> Period {
        self.period.or(self.first_period).unwrap_or(0)
    }

    pub fn get_last(&self) -> Option<Period> {
        self.period.or(self.last_period)
    }

    pub fn contains(&self, period: Period) -> bool {
        period >= self.get_first() && self.get_last().is_none_or(|last| period <= last)
    }

    /// Fails if the range is empty.
    pub fn get_range(&self) -> Result<RangeInclusive<Period>> {
        let (first, last) = (self.get_first(), self.get_last().unwrap_or(Period::MAX));
        ensure_coded!(
            first <= last,
            InvalidInput,
            "--first-period {first} is after --last-period {last}"
        );
        Ok(first..=last)
    }

    /// Returns the selected periods, by default up to the last that `head` has closed. Fails unless
    /// `head` has closed them all, so that a part cannot pass for the whole.
    pub fn get_closed_range(&self, head: &Checkpoint) -> Result<Range<Period>> {
        let (first, open_period) = (*self.get_range()?.start(), head.period);
        let last = self.get_last().unwrap_or(first.max(open_period.saturating_sub(1)));
        ensure_coded!(
            last < open_period,
            InvalidInput,
            "period {last} has not closed; the open period is {open_period}"
        );
        Ok(first..last + 1)
    }
}

/// `period` must be closed.
pub async fn fetch_closing_checkpoint(
    connection: &Connection,
    period: Period,
) -> Result<Checkpoint> {
    let fetch = async |client: Client| Ok(client.get_period_certificate(period).await?.checkpoint);
    connection.fetch_verified(fetch).await
}

/// Returns the checkpoint that opened `period`. The default stands for genesis.
pub async fn fetch_opening_checkpoint(
    connection: &Connection,
    period: Period,
) -> Result<Checkpoint> {
    match period.checked_sub(1) {
        Some(previous) => fetch_closing_checkpoint(connection, previous).await,
        None => Ok(Checkpoint::default()),
    }
}
