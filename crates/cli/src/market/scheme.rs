//! `proofledger market adopt-compact`.

use anyhow::{Context, Result};
use clap::{Args, value_parser};
use proofledger_types::{CompactAdoption, MAX_SAMPLE_COUNT, MarketOperation, Period, ProofScheme};
use serde_json::json;

use super::MarketArguments;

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
        let mut session = self.open_session().await?;
        let operation = MarketOperation::AdoptCompactScheme(adoption);
        session.apply_operation(operation).await?;
        let state = session.fetch_state().await.ok();
        let state = state.filter(|state| {
            state.compact_adoption.is_some() || state.proof_scheme == ProofScheme::Compact
        });
        let state = state.context(
            "the operation was applied, but its period is unknown; see `proofledger status`",
        )?;
        let adoption = state.compact_adoption;
        let sequence = session.journal.get_newest_run().first_sequence;
        session.report_success(&match (self.json, adoption) {
            (true, _) => {
                format!("{:#}", json!({ "sequence": sequence, "compact_adoption": adoption }))
            }
            (false, None) => "New slots need `compact` commitments.".into(),
            (false, Some(adoption)) => format!(
                "Slots that are assigned in period {} or later need `compact` commitments. Earlier \
                 slots keep their scheme.",
                adoption.first_period
            ),
        })
    }
}
