//! `proofledger market adopt-compact`.

use anyhow::{Context, Result};
use clap::{Args, value_parser};
use proofledger_types::{CompactAdoption, MAX_SAMPLE_COUNT, MarketOperation, Period};
use serde_json::json;

use super::MarketArguments;
use crate::output::print_json;

#[derive(Args)]
pub struct AdoptCompact {
    /// The first period whose new slots are `compact`. It is raised to at least two after the open one
    #[arg(long, value_name = "PERIOD", default_value_t = 0)]
    first_period: Period,
    /// The leaves that one proof or acceptance opens
    #[arg(long, value_name = "COUNT", default_value_t = 8)]
    #[arg(value_parser = value_parser!(u32).range(1..=MAX_SAMPLE_COUNT.into()))]
    proof_sample_count: u32,
    /// The leaves that one response opens
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    #[arg(value_parser = value_parser!(u32).range(1..=MAX_SAMPLE_COUNT.into()))]
    response_sample_count: u32,
}

impl MarketArguments {
    pub(super) async fn adopt_compact(&self, options: &AdoptCompact) -> Result<()> {
        let AdoptCompact { first_period, proof_sample_count, response_sample_count } = *options;
        let adoption = CompactAdoption { first_period, proof_sample_count, response_sample_count };
        let client = self.network.create_checked_client().await?;
        let operation = MarketOperation::AdoptCompactScheme(adoption);
        let sequence = client.apply_market_operation(&self.read_key(&client)?, operation).await?;
        let adoption = client.get_compact_adoption().await.ok().flatten().context(
            "the operation was applied, but its period is unknown; see `proofledger status`",
        )?;
        if self.json {
            return print_json(&json!({ "sequence": sequence, "compact_adoption": adoption }));
        }
        Ok(print_line!(
            "Slots that are assigned in period {} or later need `compact` commitments. Earlier slots \
             keep their scheme.",
            adoption.first_period
        )?)
    }
}
