//! Reports slashes, collateral, evictions and challenges at risk.
//!
//! They come from the ledger and not from the session, so they cover the daemon's own outages.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use proofledger_client::{Client, ProviderSession, SessionProgress};
use proofledger_types::api::{CertifiedStatus, ProviderAccount};
use proofledger_types::{Amount, Checkpoint, Digest, ProviderId, ProviderStatus};
use serde::{Deserialize, Serialize};
use tracing::{debug, error, info, warn};

use crate::log_limit::LogLimit;
use crate::metrics::Metrics;
use crate::observer::Observer;
use crate::poll_timer::{create_report_backoff, wait_for_poll};
use crate::risk::{Funds, describe_collateral_risk, is_challenge_at_risk};
use crate::slashes::{SlashHistory, format_slots};
use crate::state_file::StateFile;

pub const ACCOUNT_FILE_NAME: &str = "account-v1.json";
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const DEPOSIT_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The least pause before a list of slashes, which may lag behind the status, is requested again.
const MIN_RECHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A status with more open challenges has over 100 KB.
const MAX_SMALL_CHALLENGE_COUNT: u32 = 1000;
const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// What has been reported. If the file is lost, old slashes are reported again.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct ReportedState {
    chain_id: Digest,
    provider: ProviderId,
    next_slash_sequence: u64,
    collateral: Amount,
}

pub struct AccountMonitor<'a> {
    client: &'a Client,
    observer: &'a Observer,
    metrics: &'a Metrics,
    history: SlashHistory,
    reported: ReportedState,
    state_file: StateFile,
    log_limit: LogLimit,
}

impl<'a> AccountMonitor<'a> {
    pub fn new(
        client: &'a Client,
        provider: ProviderId,
        state_file: StateFile,
        observer: &'a Observer,
        metrics: &'a Metrics,
    ) -> Self {
        let chain_id = client.chain().id();
        let reported =
            ReportedState { chain_id, provider, next_slash_sequence: 0, collateral: Amount(0) };
        let (history, log_limit) = Default::default();
        Self { client, observer, metrics, history, reported, state_file, log_limit }
    }

    /// A file that hangs counts as lost.
    async fn read_state(&mut self) {
        let read = self.state_file.read_value::<ReportedState>();
        if let Ok(Some(state)) = tokio::time::timeout(READ_TIMEOUT, read).await
            && (state.chain_id, state.provider) == (self.reported.chain_id, self.reported.provider)
        {
            self.reported = state;
        }
    }

    /// Queries only when the session's status shows a reason to. It asks the session's validator, to
    /// which it is connected. Repetitions go to the other validators in turn, because one can lie.
    pub async fn monitor_account(mut self, session: &ProviderSession) -> Infallible {
        self.read_state().await;
        let mut query_count = self.reported.provider.to_usize();
        let mut checked: Option<SessionProgress> = None;
        let (mut failed_round, mut pacer) = (None, LargeStatusPacer::default());
        let (mut checked_at, mut backoff) = (Instant::now(), create_report_backoff(CHECK_INTERVAL));
        let (mut collateral_changed_at, mut has_failed) = (checked_at, false);
        let (mut rotated_at, mut generation) = (checked_at, 0);
        loop {
            wait_for_poll(CHECK_INTERVAL).await;
            let Some(progress) = session.get_progress() else { continue };
            let parameters = self.client.chain().latest_epoch().parameters();
            let interval = parameters.compute_min_duration(parameters.response_window_rounds / 2);
            if !pacer.admit_check(Instant::now(), progress.open_challenge_count, interval) {
                continue;
            }
            // A pending deposit does not show in the status.
            let is_short = self.metrics.collateral_low.get()
                + self.metrics.offers_without_collateral.get()
                > 0;
            let awaits_deposit = is_short && checked_at.elapsed() > DEPOSIT_CHECK_INTERVAL;
            // Nothing shows that a list is complete, so it is requested again after doubling pauses.
            let awaits_slashes = rotated_at.elapsed()
                > MIN_RECHECK_INTERVAL
                    .max(rotated_at.saturating_duration_since(collateral_changed_at));
            let is_due = (awaits_deposit || awaits_slashes)
                && checked
                    .is_none_or(|checked| checked.certified_round != progress.certified_round);
            if !is_due && checked.is_some_and(|checked| !needs_check(&checked, &progress)) {
                continue;
            }
            if std::mem::replace(&mut generation, progress.generation) != progress.generation {
                // A restart from an earlier checkpoint voids the later slashes.
                (self.history, checked) = Default::default();
            }
            checked_at = Instant::now();
            if checked.is_none_or(|checked| checked.collateral != progress.collateral) {
                collateral_changed_at = checked_at;
            }
            let validator = if awaits_slashes || has_failed || progress.collateral == 0 {
                (query_count, rotated_at) = (query_count + 1, checked_at);
                let validators = self.client.chain().latest_epoch().roster().members();
                validators[query_count % validators.len()]
            } else {
                session.get_validator()
            };
            let client = self.client.with_first_choice(validator).with_limited_failover();
            let previous = self.reported;
            let result = self.check_account(&client, &progress).await;
            if self.reported != previous {
                self.state_file.write_value(&self.reported);
            }
            has_failed = result.is_err();
            if let Err(error) = result {
                debug!(%error, "cannot check the account");
                // A status that advances shows that the validators have time to answer.
                let round = session.get_progress().map(|progress| progress.certified_round);
                if std::mem::replace(&mut failed_round, round) != round {
                    backoff.reset_delay();
                }
                tokio::time::sleep(backoff.take_delay()).await;
            } else {
                checked = Some(progress);
            }
        }
    }

    async fn check_account(&mut self, client: &Client, progress: &SessionProgress) -> Result<()> {
        self.report_collateral(progress, &client.get_provider(self.reported.provider).await?);
        let CertifiedStatus { certified, statuses } =
            client.get_certified_status(&[self.reported.provider]).await?;
        let (checkpoint, min_round) = (certified.checkpoint, progress.certified_round);
        ensure!(checkpoint.commit_round >= min_round, "the status precedes round {min_round}");
        self.report_challenges(&checkpoint, &statuses.first().context("no status")?.status);
        self.report_slashes(client, &checkpoint).await?;
        self.report_evictions(client, &checkpoint).await
    }

    fn report_collateral(
        &mut self,
        &SessionProgress { collateral, owed_count, .. }: &SessionProgress,
        account: &ProviderAccount,
    ) {
        let previous = std::mem::replace(&mut self.reported.collateral, collateral);
        if collateral < previous {
            warn!("collateral fell by {}, from {previous} to {collateral}", previous - collateral);
        }
        let funds @ Funds { debt, .. } = Funds::new(collateral, account);
        let pending_deposit = account.pending_deposit;
        if self.metrics.pending_deposit.set(pending_deposit.0) < pending_deposit.0 {
            info!("a deposit of {pending_deposit} is pending until the next period opens");
        }
        if self.metrics.debt.set(debt.0) < debt.0 {
            warn!(
                "{debt} is a debt that slashes could not take; that much collateral covers no slot"
            );
        }
        let risk = describe_collateral_risk(
            self.client.chain().latest_epoch().config(),
            funds,
            owed_count,
        );
        self.metrics.collateral_low.set(risk.is_some().into());
        if let Some(risk) = risk.filter(|risk| self.log_limit.admit_line(risk)) {
            warn!("{risk}");
        }
    }

    fn report_challenges(&self, checkpoint: &Checkpoint, status: &ProviderStatus) {
        let (parameters, round) =
            (self.client.chain().latest_epoch().parameters(), checkpoint.commit_round);
        let mut at_risk = status
            .open_challenges
            .iter()
            .filter(|open| is_challenge_at_risk(parameters, open, round));
        let challenge_count = at_risk.clone().count();
        self.metrics.challenges_at_risk.set(challenge_count as u64);
        let Some(first) = at_risk.next() else { return };
        let line = format!(
            "challenge {} for slot {} is at risk: no response has counted, and its deadline can be round {}",
            first.challenge, first.slot, first.earliest_deadline_round
        );
        if self.log_limit.admit_line(&line) {
            warn!(challenge_count, round = round.0, "{line}");
        }
    }

    async fn report_slashes(&mut self, client: &Client, checkpoint: &Checkpoint) -> Result<()> {
        let Self { history, reported, metrics, observer, .. } = self;
        reported.next_slash_sequence = reported.next_slash_sequence.min(checkpoint.slash_count);
        let (mut count, mut amount, mut slots, mut periods) =
            (0, Amount(0), BTreeSet::new(), BTreeSet::new());
        let fetch =
            history.fetch_slashes(client, reported.provider, checkpoint.slash_count, |slash| {
                if slash.sequence >= reported.next_slash_sequence {
                    (count, amount) = (count + 1, amount.saturating_add(slash.amount));
                    slots.insert(slash.slot);
                    periods.insert(slash.period);
                    // The session counts the misses of the periods that it opened.
                    metrics
                        .missed_obligations
                        .inc_by((!observer.has_opened_period(slash.period)).into());
                }
            });
        let result = fetch.await;
        reported.next_slash_sequence =
            reported.next_slash_sequence.max(history.get_next_sequence());
        metrics.slashes.set(history.slash_count);
        metrics.slashed_amount.set(history.slashed_amount.0);
        metrics.recently_slashed.set(history.is_recently_slashed(checkpoint.period).into());
        if let (Some(first_period), Some(last_period)) = (periods.first(), periods.last()) {
            error!(
                first_period,
                last_period,
                "{count} slashes took {amount} of collateral, for slots {}; see `proofledger slashes --provider {}`",
                format_slots(slots.iter()),
                reported.provider
            );
        }
        Ok(result?)
    }

    async fn report_evictions(&mut self, client: &Client, checkpoint: &Checkpoint) -> Result<()> {
        let (period, provider) = (checkpoint.period, self.reported.provider);
        let owed_slots =
            self.observer.get_owed_slots(period).context("the owed slots are unknown")?;
        let evicted =
            self.history.update_evictions(client, provider, checkpoint, &owed_slots).await?;
        self.metrics.evicted_slots.set(self.history.evicted_slots.len() as u64);
        if !evicted.is_empty() {
            error!(
                "evicted after consecutive missing proofs: slots {}; only the marketplace can assign them again",
                format_slots(evicted.iter())
            );
        }
        Ok(())
    }
}

/// A check fetches the session's status again. A large one would take the link from its responses.
#[derive(Default)]
struct LargeStatusPacer {
    due_at: Option<Instant>,
}

impl LargeStatusPacer {
    /// While the status is large, returns true only after each `interval`.
    fn admit_check(&mut self, now: Instant, open_challenge_count: u32, interval: Duration) -> bool {
        let is_due = open_challenge_count <= MAX_SMALL_CHALLENGE_COUNT
            || now >= *self.due_at.get_or_insert(now + interval);
        self.due_at.take_if(|_| is_due);
        is_due
    }
}

/// At zero collateral, a slash changes nothing in the status.
fn needs_check(checked: &SessionProgress, current: &SessionProgress) -> bool {
    current.generation != checked.generation
        || current.certified_round != checked.certified_round
            && ((current.period, current.collateral) != (checked.period, checked.collateral)
                || current.collateral == 0
                || current.open_challenge_count + checked.open_challenge_count > 0)
}

#[test]
fn large_status_is_fetched_again_once_per_interval() {
    let (mut pacer, start, interval) =
        (LargeStatusPacer::default(), Instant::now(), Duration::from_secs(30));
    let admitted = [(0, 10), (1, 8000), (30, 8000), (31, 8000), (32, 8000), (33, 10)].map(
        |(seconds, count)| pacer.admit_check(start + Duration::from_secs(seconds), count, interval),
    );
    assert_eq!(admitted, [true, false, false, true, false, true]);
}
