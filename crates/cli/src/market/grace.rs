//! `proofledger market end-grace`.

use anyhow::{Context, Result};
use proofledger_client::Client;
use proofledger_types::MarketOperation;
use serde_json::json;

use super::MarketArguments;

impl MarketArguments {
    pub(super) async fn end_grace(&self) -> Result<()> {
        let mut session = self.open_session().await?;
        // Daemons that know the same committee refuse the same restart, and would be slashed.
        session.connection.fetch_head().await.context("the grace was not ended")?;
        // The operation is applied anyway, because one validator's status can be wrong.
        let fetch =
            async |client: Client| Ok(client.get_status().await?.ledger.grace_end_round.is_some());
        let had_grace = session.connection.fetch_agreed(fetch).await?;
        session.apply_operation(MarketOperation::EndGrace).await?;
        let sequence = session.journal.get_newest_run().first_sequence;
        session.report_success(&if self.json {
            format!("{:#}", json!({ "sequence": sequence }))
        } else if had_grace {
            "The grace has ended, so deadlines pass and challenges are filed.".into()
        } else {
            "The network was not in a grace, so deadlines pass and challenges are filed as before."
                .into()
        })
    }
}
