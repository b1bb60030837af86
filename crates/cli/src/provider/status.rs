//! `proofledger provider status`.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use proofledger_types::api::{CertifiedStatus, NodePhase};
use proofledger_types::{OpenChallenge, ProviderId, Round};
use serde_json::json;

use crate::output::{format_duration, print_fields, print_json};
use crate::query::QueryOptions;

const MAX_LISTED_CHALLENGES: usize = 20;

/// Show what a provider owes, what a certificate confirms, and its open challenges
///
/// The status is verified against the latest certificate of the validator that answers.
#[derive(Args)]
#[command(after_help = "Example:\n  proofledger provider status --provider 2")]
pub struct StatusArguments {
    /// The provider's identifier
    #[arg(long)]
    provider: ProviderId,
    #[command(flatten)]
    options: QueryOptions,
}

impl StatusArguments {
    pub async fn run(self) -> Result<()> {
        let (provider, client) = (self.provider, self.options.network.create_client()?);
        let CertifiedStatus { certified, statuses } =
            client.get_certified_status(&[provider]).await?;
        let checkpoint = certified.checkpoint;
        let status = statuses.first().map(|proof| &proof.status).with_context(|| {
            let count = checkpoint.provider_count;
            format!("provider {provider} is not registered; the network has {count} providers")
        })?;
        // Rounds advance ahead of certificates, so the certified round would overstate the time.
        let consensus = client.get_status().await?.consensus;
        let round = consensus.round.max(checkpoint.commit_round);
        let parameters = client.chain().parameters();
        let compute_time_left = |deadline_round: Round| match consensus.phase {
            NodePhase::Ready => {
                parameters.compute_min_duration(deadline_round.saturating_sub(round))
            }
            // This validator cannot know how far ahead the others are.
            _ => Duration::ZERO,
        };
        let deadline_round = parameters.get_deadline_round(checkpoint.period);
        let confirmed_count = status.proved.iter_ones().count();
        let due_count = status.owed_count as usize - confirmed_count;
        if self.options.json {
            return print_json(&json!({
                "provider": provider,
                "collateral": status.collateral,
                "period": checkpoint.period,
                "owed_count": status.owed_count,
                "confirmed_count": confirmed_count,
                "due_count": due_count,
                "deadline_round": deadline_round,
                "deadline_earliest_in_ms": compute_time_left(deadline_round).as_millis(),
                "open_challenges": status.open_challenges,
                "checkpoint": checkpoint.index,
                "checkpoint_round": checkpoint.round,
                "round": round,
            }));
        }
        let describe_deadline = |deadline_round| {
            let time_left = format_duration(compute_time_left(deadline_round));
            format!("round {deadline_round}, not before {time_left} from now")
        };
        let mut fields = vec![
            ("provider", provider.to_string()),
            ("certified at", format!("round {} (the current round is {round})", checkpoint.round)),
            ("collateral", status.collateral.to_string()),
            ("period", checkpoint.period.to_string()),
            ("deadline", describe_deadline(deadline_round)),
            ("proofs", format!("{confirmed_count} confirmed, {due_count} due")),
            ("open challenges", status.open_challenges.len().to_string()),
        ];
        fields.extend(status.open_challenges.iter().take(MAX_LISTED_CHALLENGES).map(|open| {
            let &OpenChallenge { challenge, slot, earliest_deadline_round, .. } = open;
            let deadline = describe_deadline(earliest_deadline_round);
            ("", format!("challenge {challenge} for slot {slot}: {deadline}"))
        }));
        print_fields(&fields)
    }
}
