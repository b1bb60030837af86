//! Reports progress, and warns while there is still time to act.

use std::collections::HashSet;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use proofledger_client::{Client, ProviderSession, SessionProgress, ValidatorFailure};
use proofledger_types::api::ProviderAccount;
use proofledger_types::{Amount, OpenChallenge, Parameters, ProtocolConfig, Round};

use crate::log_limit::LogLimit;
use crate::metrics::Metrics;
use crate::poll_timer::{create_report_backoff, wait_for_poll};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
const CHAIN_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Time for the first certified status to arrive.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn monitor_session(
    session: &ProviderSession,
    parameters: &Parameters,
    metrics: &Metrics,
) -> Infallible {
    let start_time = Instant::now();
    metrics.status_stale.set(1);
    let (mut next_warning_time, mut confirmed_period) = (start_time, None);
    let mut halt_detector = HaltDetector::default();
    loop {
        wait_for_poll(POLL_INTERVAL).await;
        let progress = session.get_progress();
        if let Some(progress @ SessionProgress { period, proved_count, .. }) = progress {
            update_gauges(metrics, parameters, &progress);
            halt_detector.report_halt(metrics, parameters, &progress);
            if proved_count == progress.owed_count
                && confirmed_period.replace(period) != Some(period)
            {
                tracing::info!(period, proved_count, "a certificate confirms every proof");
            }
        } else if start_time.elapsed() < STARTUP_TIMEOUT {
            continue;
        }
        let risk = describe_risk(parameters, progress.as_ref());
        let was_at_risk = metrics.deadline_at_risk.set(risk.is_some().into()) == 1;
        if let Some(risk) = risk.filter(|_| !was_at_risk || Instant::now() >= next_warning_time) {
            tracing::warn!("deadline at risk: {risk}");
            next_warning_time = Instant::now() + WARNING_INTERVAL;
        }
    }
}

/// Recognizes a chain whose newest certificate stays the newest. Its status is not stale.
#[derive(Default)]
struct HaltDetector {
    /// The newest certified round, and when it was first seen.
    head: Option<(Round, Instant)>,
    log_limit: LogLimit,
}

impl HaltDetector {
    fn report_halt(
        &mut self,
        metrics: &Metrics,
        parameters: &Parameters,
        progress: &SessionProgress,
    ) {
        let round = progress.certified_round;
        if self.head.take_if(|head| head.0 != round).is_some() && metrics.chain_halted.set(0) == 1 {
            tracing::info!("the chain has resumed at round {round}");
            self.log_limit = LogLimit::default();
        }
        let (_, seen_at) = self.head.get_or_insert((round, Instant::now()));
        let halt_duration = seen_at.elapsed().saturating_sub(progress.status_age);
        if halt_duration > compute_max_status_age(parameters) {
            metrics.chain_halted.set(1);
            if self.log_limit.admit_line("") {
                tracing::warn!(
                    "the chain has halted: validators answer, but have certified nothing after \
                     round {round} for {halt_duration:.0?}; keep the daemon running, and see \
                     `proofledger validators`"
                );
            }
        }
    }
}

/// While there is no current status, checks whether the genesis file is the cause.
pub async fn monitor_chain(client: &Client, metrics: &Metrics) -> Infallible {
    let (expected, log_limit) = (client.chain().id(), LogLimit::default());
    let mut backoff = create_report_backoff(CHAIN_CHECK_INTERVAL);
    loop {
        for validator in client.chain().latest_epoch().roster().iter_validators() {
            wait_for_poll(CHAIN_CHECK_INTERVAL).await;
            if metrics.status_stale.get() == 0 {
                metrics.wrong_chain.set(0);
                backoff.reset_delay();
                continue;
            }
            if let Ok(status) =
                client.with_first_choice(validator).with_limited_failover().get_status().await
            {
                let (validator, actual) = (status.validator, status.chain_id);
                metrics.wrong_chain.set((actual != expected).into());
                if actual != expected && log_limit.admit_line(&actual.to_string()) {
                    tracing::error!(
                        "the genesis file is of another chain: it describes chain {expected}, but \
                         validator {validator} runs chain {actual}; nothing is proved until \
                         --genesis is corrected"
                    );
                }
            }
            tokio::time::sleep(backoff.take_delay()).await;
        }
    }
}

/// Logs why validators fail. A cause that all of them share, such as a rejected TLS certificate, is
/// usually on the provider's side.
pub async fn monitor_validators(client: &Client, metrics: &Metrics) -> Infallible {
    let (log_limit, mut reported) = (LogLimit::default(), HashSet::new());
    loop {
        wait_for_poll(CHAIN_CHECK_INTERVAL).await;
        let mut failures = client.list_failures();
        failures.retain(|failure| failure.duration >= CHAIN_CHECK_INTERVAL);
        metrics.failing_validators.set(failures.len() as u64);
        let (failure_count, is_stale) = (failures.len(), metrics.status_stale.get() == 1);
        let current = failures.iter().map(|failure| (failure.validator, failure.cause.clone()));
        let previous = std::mem::replace(&mut reported, current.collect());
        for ValidatorFailure { validator, cause, .. } in failures {
            let advice = match cause.contains("peer certificate") {
                true => "; its TLS certificate is rejected: check --root-certificate and the clock",
                false => "",
            };
            let line = format!("validator {validator} fails: {cause}{advice}");
            if (is_stale || !previous.contains(&(validator, cause))) && log_limit.admit_line(&line)
            {
                tracing::warn!(failure_count, "{line}");
            }
        }
    }
}

/// Returns whether less than half of the response window is left at `round`.
pub fn is_challenge_at_risk(parameters: &Parameters, open: &OpenChallenge, round: Round) -> bool {
    open.earliest_deadline_round.saturating_sub(round) < parameters.response_window_rounds / 2
}

/// A provider's collateral, and what changes the part of it that covers slots.
#[derive(Clone, Copy, Default)]
pub struct Funds {
    pub collateral: Amount,
    pub pending_deposit: Amount,
    pub debt: Amount,
}

impl Funds {
    /// Takes `collateral` from a certified status. Only the uncertified `account` has the rest.
    pub fn new(collateral: Amount, account: &ProviderAccount) -> Self {
        // If a period has opened between the two, `account.collateral` has the deposit instead.
        let pending_deposit =
            account.pending_deposit.saturating_add(account.collateral.saturating_sub(collateral));
        Self { collateral, pending_deposit, debt: account.debt }
    }

    /// Returns the amount that covers slots when the next period opens.
    pub fn compute_cover(&self) -> Amount {
        self.collateral.saturating_add(self.pending_deposit).saturating_sub(self.debt)
    }
}

/// Returns a warning if one missed period would exhaust `funds` or release a slot.
pub fn describe_collateral_risk(
    config: &ProtocolConfig,
    funds: Funds,
    owed_count: u32,
) -> Option<String> {
    let (covered_count, owed_count) =
        (config.count_covered_slots(funds.compute_cover()), owed_count.into());
    let consequence = match (covered_count.checked_sub(owed_count), config.requires_collateral) {
        (Some(0), true) if owed_count > 0 => "the next slash releases a slot".to_owned(),
        (Some(spare_count), true) if spare_count < owed_count => {
            format!("slots are released after more than {spare_count} slashes")
        }
        (Some(_), _) => return None,
        (None, is_enforced) => format!(
            "without a deposit, {} of {owed_count} slots are released when {} starts",
            owed_count - covered_count,
            if is_enforced { "the next period" } else { "protocol version 2" }
        ),
    };
    let period_cost = config.compute_required_collateral(owed_count);
    let mut amount = funds.collateral.to_string();
    if funds.pending_deposit > 0 {
        amount += &format!(" plus a pending deposit of {}", funds.pending_deposit);
    }
    if funds.debt > 0 {
        amount += &format!(" less a debt of {}", funds.debt);
    }
    Some(format!(
        "collateral is low: {amount}, and one missed period costs {period_cost}; {consequence}"
    ))
}

fn is_stale(parameters: &Parameters, progress: &SessionProgress) -> bool {
    progress.status_age > compute_max_status_age(parameters)
}

fn compute_max_status_age(parameters: &Parameters) -> Duration {
    let stale_rounds = parameters.checkpoint_interval_rounds
        + parameters.response_window_rounds.min(parameters.period_rounds) / 2;
    parameters.compute_min_duration(stale_rounds)
}

fn update_gauges(metrics: &Metrics, parameters: &Parameters, progress: &SessionProgress) {
    metrics.status_stale.set(is_stale(parameters, progress).into());
    metrics.period.set(progress.period.into());
    metrics.owed_slots.set(progress.owed_count.into());
    metrics.proved_slots.set(progress.proved_count.into());
    metrics.open_challenges.set(progress.open_challenge_count.into());
    metrics.collateral.set(progress.collateral.0);
    metrics.deadline_earliest_seconds.set(compute_time_left(parameters, progress).as_secs());
    metrics.status_age_seconds.set(progress.status_age.as_secs());
}

fn compute_time_left(parameters: &Parameters, progress: &SessionProgress) -> Duration {
    let round_count = progress.deadline_round.saturating_sub(progress.certified_round);
    parameters.compute_min_duration(round_count).saturating_sub(progress.status_age)
}

fn describe_risk(parameters: &Parameters, progress: Option<&SessionProgress>) -> Option<String> {
    let Some(progress @ SessionProgress { period, owed_count, status_age, .. }) = progress else {
        let advice = "check that the validators are reachable and the provider is registered";
        return Some(format!("no certified status has arrived; {advice}"));
    };
    if is_stale(parameters, progress) {
        return Some(format!(
            "the newest certified status is {status_age:.0?} old, so challenges may be unknown; \
             check that the validators are reachable"
        ));
    }
    let due_count = owed_count.saturating_sub(progress.proved_count);
    let time_left = compute_time_left(parameters, progress);
    let late_rounds = parameters.period_rounds / 2;
    let is_late = time_left < parameters.compute_min_duration(late_rounds);
    (due_count > 0 && is_late).then(|| {
        format!(
            "{due_count} of {owed_count} proofs for period {period} are unconfirmed, \
             and the deadline can pass in {} s",
            time_left.as_secs()
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn describe_state(certified_round: u64, proved_count: u32, age_seconds: u64) -> Option<String> {
        let parameters = Parameters {
            min_round_interval_ms: 100,
            period_rounds: 36_000,
            response_window_rounds: 600,
            ..Default::default()
        };
        let progress = SessionProgress {
            generation: 0,
            period: 0,
            deadline_round: Round(36_000),
            certified_round: Round(certified_round),
            collateral: Amount(1),
            owed_count: 10,
            proved_count,
            open_challenge_count: 0,
            pending_count: 0,
            proof_start_round: None,
            status_age: Duration::from_secs(age_seconds),
        };
        describe_risk(&parameters, Some(&progress))
    }

    #[test]
    fn unconfirmed_proofs_are_a_risk_in_the_second_half_of_the_period() {
        assert_eq!(describe_state(17_000, 0, 1), None);
        assert_eq!(describe_state(35_000, 10, 1), None);
        let risk = describe_state(19_000, 7, 1).unwrap();
        assert!(risk.contains("3 of 10 proofs") && risk.contains("1699 s"), "{risk}");
    }

    #[test]
    fn stale_or_absent_status_is_a_risk_before_the_response_window_ends() {
        assert!(describe_state(100, 10, 40).unwrap().contains("40s old"));
        assert!(describe_risk(&Parameters::default(), None).is_some());
    }
}
