//! `proofledger provider maintenance`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use proofledger_types::api::CertifiedStatus;
use proofledger_types::{
    Checkpoint, Maintenance, Parameters, ProviderAction, ProviderLifecycle, ProviderStatus, Round,
};
use rand::seq::IteratorRandom;
use serde_json::json;

use super::operations::{Signer, SignerOptions};
use crate::connection::open_current_connection;
use crate::output::{format_duration, print_json};

/// Announce a stop, and wait until the daemon can be stopped without a slash
///
/// During the interval no challenge is filed against the provider. Every proof is still owed, so keep
/// the daemon running until this command ends. It then prints when the daemon must be back. An interval
/// lasts at most one period, and the next can start 24 periods later. Repeating the command only waits
/// for the same interval.
#[derive(Args)]
#[command(after_help = "Example:
  proofledger provider maintenance --provider 2 --key provider.key --for 45m \\
      && systemctl stop proofledger-provider")]
pub struct MaintenanceArguments {
    /// The length of the interval, such as `45m` or `90s`
    #[arg(long = "for", value_name = "DURATION", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    signer: SignerOptions,
}

impl MaintenanceArguments {
    pub async fn run(self) -> Result<()> {
        let mut signer = self.signer.connect().await?;
        let (parameters, provider) = (signer.get_parameters().clone(), signer.account.provider);
        let round = signer.connection.fetch_status().await?.ledger.commit_round;
        if signer.account.lifecycle.maintenance.is_none_or(|last| last.end_round <= round) {
            self.schedule_interval(&mut signer, &parameters, round).await?;
        }
        let interval =
            signer.account.lifecycle.maintenance.context("the validators show no interval")?;
        let Maintenance { start_round, end_round } = interval;
        ensure_coded!(
            self.compute_round_count(&parameters) <= end_round - start_round,
            InvalidInput,
            "--for exceeds the {} that are announced already, until round {end_round}; an interval \
             cannot be extended",
            humantime::format_duration(parameters.compute_min_duration(end_round - start_round))
        );
        print_diagnostic!(
            "The interval is from round {start_round} to {end_round}. Keep the daemon running."
        );
        let checkpoint = wait_for_status(&signer, |checkpoint, status| {
            ensure!(
                checkpoint.commit_round < end_round,
                "the interval has ended before the daemon had proved and answered everything; do not stop it"
            );
            Ok(checkpoint.commit_round >= start_round && is_proved(status) && status.open_challenges.is_empty())
        })
        .await?;

        let (period, period_rounds) = (checkpoint.period + 1, parameters.period_rounds);
        let deadline_round = checkpoint.get_deadline_round(&parameters) + period_rounds;
        // The daemon gets the last quarter of the next period for its proofs.
        let return_round = end_round.min(deadline_round - period_rounds / 4);
        let connection = open_current_connection(&signer.connection.client, None).await?;
        let round = connection.fetch_status().await?.ledger.commit_round;
        ensure!(
            round < return_round,
            "the daemon had to be back by round {return_round}; do not stop it"
        );
        let time_left = parameters.compute_min_duration(return_round - round);
        if self.signer.options.json {
            return print_json(&json!({
                "provider": provider,
                "maintenance": interval,
                "return_round": return_round,
                "return_earliest_in_ms": time_left.as_millis(),
                "next_deadline_round": deadline_round,
            }));
        }
        Ok(print_line!(
            "The daemon can stop now. It must be back by round {return_round}, which is at least {} from \
             now. The proofs of period {period} are due by round {deadline_round}.",
            format_duration(time_left)
        )?)
    }

    fn compute_round_count(&self, parameters: &Parameters) -> u64 {
        let round_count =
            self.duration.as_millis().div_ceil(parameters.min_round_interval_ms.into());
        u64::try_from(round_count).unwrap_or(u64::MAX)
    }

    async fn schedule_interval(
        &self,
        signer: &mut Signer,
        parameters: &Parameters,
        round: Round,
    ) -> Result<()> {
        let &Parameters { period_rounds, challenge_lifetime_rounds: lead_rounds, .. } = parameters;
        let round_count = self.compute_round_count(parameters);
        ensure_coded!(
            (1..=period_rounds).contains(&round_count),
            InvalidInput,
            "--for must be above 0 and at most one period, which is {}",
            humantime::format_duration(parameters.compute_min_duration(period_rounds))
        );
        if let Some(last) = signer.account.lifecycle.maintenance {
            let wait_rounds =
                last.get_next_start_round(period_rounds).saturating_sub(round + lead_rounds + 1);
            ensure_coded!(
                wait_rounds == 0,
                InvalidInput,
                "the last interval began at round {}, so the next can be announced in {wait_rounds} rounds, \
                 or at least {}",
                last.start_round,
                format_duration(parameters.compute_min_duration(wait_rounds))
            );
        }
        // Otherwise the interval would pass while the daemon proves this period or the next one.
        let margin_rounds = (2 * lead_rounds).min(period_rounds / 4);
        print_diagnostic!("Waiting until a period is proved. Keep the daemon running.");
        wait_for_status(signer, |checkpoint, status| {
            let rounds_left =
                checkpoint.get_deadline_round(parameters).saturating_sub(checkpoint.commit_round);
            Ok(checkpoint.period >= signer.account.period
                && is_proved(status)
                && rounds_left > margin_rounds)
        })
        .await?;
        signer.apply_actions(vec![ProviderAction::ScheduleMaintenance { round_count }]).await
    }
}

fn is_proved(status: &ProviderStatus) -> bool {
    status.proved.iter_ones().count() == status.owed_count as usize
}

/// Returns the checkpoint of a certified status of the provider that satisfies `is_awaited`.
async fn wait_for_status(
    signer: &Signer,
    is_awaited: impl Fn(&Checkpoint, &ProviderStatus) -> Result<bool>,
) -> Result<Checkpoint> {
    let (client, parameters) = (&signer.connection.client, signer.get_parameters());
    loop {
        // Each query goes to another validator, because one can keep serving an old status.
        let validator =
            client.chain().latest_epoch().roster().iter_validators().choose(&mut rand::rng());
        let client = client.with_first_choice(validator.expect("a committee has a member"));
        let CertifiedStatus { certified, statuses } =
            client.get_certified_status(&[signer.account.provider]).await?;
        if let Some(proof) = statuses.first()
            && is_awaited(&certified.checkpoint, &proof.status)?
        {
            return Ok(certified.checkpoint);
        }
        tokio::time::sleep(parameters.compute_min_duration(parameters.checkpoint_interval_rounds))
            .await;
    }
}

/// Describes the interval of `lifecycle`, unless it has ended by `round`.
pub fn describe_maintenance(lifecycle: &ProviderLifecycle, round: Round) -> Option<String> {
    let Maintenance { start_round, end_round } =
        lifecycle.maintenance.filter(|it| round < it.end_round)?;
    Some(format!("no challenge is filed from round {start_round} to {end_round}"))
}
