//! Finds out how far the network had come when a command started, without trusting a validator or
//! a clock.
//!
//! A commit needs blocks of a later round from a quorum, and a certificate needs a quorum that has
//! evaluated its checkpoint. Any other quorum shares an honest validator with that one. So the
//! highest round and checkpoint that a quorum reports bound everything that any validator had
//! committed or certified before. A validator that reports too much only delays that quorum.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::stream::{self, StreamExt};
use proofledger_client::Client;
use proofledger_types::api::{NodePhase, NodeStatus};
use proofledger_types::{Chain, CheckpointIndex, Roster, Round, ValidatorId};
use tokio::time::{Instant, sleep, timeout_at};

const TIMEOUT_ROUNDS: u64 = 10;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(40);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// For how long a survey tries to reach a read barrier.
#[derive(Clone, Copy)]
pub struct SurveyTimeouts {
    /// While no quorum with current data directories answers.
    without_quorum: Duration,
    /// While a quorum answers, but reports that its rounds have stalled.
    without_progress: Duration,
    /// `TIMEOUT_ROUNDS` are added. It exceeds the limit of one request.
    total: Duration,
}

impl SurveyTimeouts {
    /// For a command that can continue with a warning.
    pub const QUERY: Self = Self::from_seconds(2, 2, 11);
    /// For a command that fails without a barrier. Rounds of several seconds look like a stall.
    pub const SIGNATURE: Self = Self::from_seconds(6, 40, 40);

    const fn from_seconds(without_quorum: u64, without_progress: u64, total: u64) -> Self {
        Self {
            without_quorum: Duration::from_secs(without_quorum),
            without_progress: Duration::from_secs(without_progress),
            total: Duration::from_secs(total),
        }
    }
}

/// Returns the delay before the next poll of one validator. It grows, so that waiting commands do
/// not load a network that is in trouble.
pub fn compute_poll_delay(client: &Client, started_at: Instant) -> Duration {
    let round_interval = client.chain().latest_epoch().parameters().min_round_interval();
    round_interval.max(MIN_POLL_INTERVAL).max(started_at.elapsed() / 2).min(MAX_POLL_INTERVAL)
}

/// What a validator must have reached for its answers to be current.
#[derive(Clone, Copy, Default)]
pub struct ReadBarrier {
    round: Round,
    pub checkpoint_index: CheckpointIndex,
    pub market_sequence: u64,
}

impl ReadBarrier {
    pub fn is_passed(&self, status: &NodeStatus) -> bool {
        status.ledger.commit_round >= self.round
            && status.certified_checkpoint_index >= self.checkpoint_index
            && status.ledger.market_sequence >= self.market_sequence
    }
}

#[derive(Default)]
pub struct Survey {
    /// The last status of each validator that answered for the right chain. It is never empty.
    pub statuses: BTreeMap<ValidatorId, NodeStatus>,
    /// Set if more than 1/3 of stake has passed it. Otherwise every validator has been waited for.
    pub barrier: Option<ReadBarrier>,
    /// The first status of each validator whose data directory is current.
    reports: BTreeMap<ValidatorId, NodeStatus>,
    errors: BTreeMap<ValidatorId, anyhow::Error>,
}

impl Survey {
    pub async fn run(client: &Client, timeouts: SurveyTimeouts) -> Result<Self> {
        let (epoch, started_at) = (client.chain().latest_epoch(), Instant::now());
        let committee = epoch.roster();
        let deadline =
            started_at + timeouts.total + epoch.parameters().compute_min_duration(TIMEOUT_ROUNDS);
        let mut answers = stream::select_all(committee.iter_validators().map(|validator| {
            Box::pin(stream::unfold(Duration::ZERO, move |delay| async move {
                sleep(delay).await;
                let answer = fetch_status(client, validator).await;
                Some(((validator, answer), compute_poll_delay(client, started_at)))
            }))
        }));
        let mut survey = Self::default();
        while let Ok(Some((validator, answer))) = timeout_at(deadline, answers.next()).await {
            survey.record_answer(validator, answer);
            let barrier = survey.compute_barrier(committee);
            survey.barrier = barrier.filter(|barrier| {
                committee.exceeds_one_third(
                    survey.sum_stake(committee, |status| barrier.is_passed(status)),
                )
            });
            let is_complete = committee.iter_validators().all(|validator| {
                survey.statuses.contains_key(&validator) || survey.errors.contains_key(&validator)
            });
            let ready_stake =
                survey.sum_stake(committee, |status| status.consensus.phase == NodePhase::Ready);
            let timeout = match barrier {
                _ if survey.statuses.is_empty() => Duration::ZERO,
                None => timeouts.without_quorum,
                Some(_) if !committee.exceeds_one_third(ready_stake) => timeouts.without_progress,
                Some(_) => Duration::MAX,
            };
            if survey.barrier.is_some() || is_complete && started_at.elapsed() >= timeout {
                break;
            }
        }
        if survey.statuses.is_empty() {
            return Err(select_error(survey.errors.into_values()));
        }
        Ok(survey)
    }

    fn record_answer(&mut self, validator: ValidatorId, answer: Result<NodeStatus>) {
        match answer {
            Ok(status) => {
                if matches!(status.consensus.phase, NodePhase::Ready | NodePhase::Isolated) {
                    self.reports.entry(validator).or_insert_with(|| status.clone());
                }
                self.statuses.insert(validator, status);
            }
            Err(error) => drop(self.errors.insert(validator, error)),
        }
    }

    fn compute_barrier(&self, committee: &Roster) -> Option<ReadBarrier> {
        let find_bound = |get_value: fn(&NodeStatus) -> u64| {
            let values = self.reports.iter().map(|(&index, status)| (get_value(status), index));
            committee.find_threshold(&mut Vec::from_iter(values), Roster::is_quorum)
        };
        Some(ReadBarrier {
            round: Round(find_bound(|status| status.consensus.round.0)?),
            checkpoint_index: CheckpointIndex(find_bound(|status| {
                status.ledger.checkpoint_index.0
            })?),
            market_sequence: 0,
        })
    }

    fn sum_stake(
        &self,
        committee: &Roster,
        is_counted: impl Fn(&NodeStatus) -> bool,
    ) -> proofledger_types::Stake {
        let statuses = self.statuses.values().filter(|status| is_counted(status));
        statuses.map(|status| committee.get_stake(status.validator)).sum()
    }
}

/// Prefers an error that names another chain to one of a validator that is down.
pub fn select_error(errors: impl Iterator<Item = anyhow::Error>) -> anyhow::Error {
    let error = errors.min_by_key(|error| error.is::<proofledger_client::ClientError>());
    error.unwrap_or_else(|| anyhow::anyhow!("no validator answers GET /v1/status"))
}

/// Fails if `validator` runs another chain.
pub async fn fetch_status(client: &Client, validator: ValidatorId) -> Result<NodeStatus> {
    let status = client.with_validator(validator).get_status().await?;
    check_chain(client.chain(), validator, &status)?;
    Ok(NodeStatus { validator, ..status })
}

fn check_chain(chain: &Chain, validator: ValidatorId, status: &NodeStatus) -> Result<()> {
    let (expected, actual) = (chain.id(), status.chain_id);
    if actual != expected {
        let url = &chain.get_addresses(validator).api_url;
        bail!(
            "the genesis file is of another chain: it describes chain {expected}, but validator \
             {validator} at {url} runs chain {actual}; set --genesis or PROOFLEDGER_GENESIS"
        );
    }
    Ok(())
}
