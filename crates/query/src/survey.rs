//! Finds out how far the network had come when a command started, without trusting a validator or
//! a clock.
//!
//! A commit needs blocks of a later round from a quorum, and a certificate needs a quorum that has
//! evaluated its checkpoint. Any other quorum shares an honest validator with that one. So the
//! highest round and checkpoint that a quorum reports bound everything that any validator had
//! committed or certified before. A validator that reports too much only delays that quorum.
//!
//! Rounds compare only within one generation. A quorum has voted for each restart, so any other quorum
//! has an honest validator that knows it. The survey follows the handovers of each validator before it
//! counts its status, and starts again after a later generation or committee.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::stream::{self, StreamExt};
use proofledger_client::{Client, ClientError};
use proofledger_types::api::{NodePhase, NodeStatus};
use proofledger_types::{Chain, CheckpointIndex, EpochIndex, Roster, Round, ValidatorId};
use tokio::time::{Instant, sleep, timeout_at};

use crate::Unavailable;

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
    /// For a command that may continue with a stale answer.
    pub const QUERY: Self = Self::from_seconds(2, 2, 11);
    /// For a command that fails without a barrier. Rounds of several seconds look like a stall.
    pub const SIGNATURE: Self = Self::from_seconds(6, 40, 40);

    /// For a command that tries again by itself.
    pub const ATTEMPT: Self = Self::from_seconds(2, 40, 40);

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
    generation: Option<u32>,
    pub round: Round,
    pub checkpoint_index: CheckpointIndex,
    pub market_sequence: u64,
}

impl ReadBarrier {
    pub fn has_generation_of(&self, report: &Report) -> bool {
        self.generation.is_none_or(|expected| report.generation == Some(expected))
    }

    pub fn is_passed(&self, report @ Report { status, .. }: &Report) -> bool {
        self.has_generation_of(report)
            && status.ledger.commit_round >= self.round
            && status.certified_checkpoint_index >= self.checkpoint_index
            && status.ledger.market_sequence >= self.market_sequence
    }
}

/// What one validator claims.
#[derive(Clone)]
pub struct Report {
    pub status: NodeStatus,
    /// Unknown while the validator serves no certificate, as during a catch-up.
    generation: Option<u32>,
}

impl Report {
    /// Fails if `validator` runs another chain, or a generation that a restart has ended. `previous` is
    /// its last report, which saves a request.
    pub async fn fetch(
        client: &Client,
        validator: ValidatorId,
        previous: Option<&Self>,
    ) -> Result<Self> {
        let status = fetch_status(client, validator).await?;
        let get_epoch = |status: &NodeStatus| {
            status.protocol.as_ref().map(|protocol| protocol.epoch).unwrap_or_default()
        };
        let (epoch, previous) = (get_epoch(&status), previous.filter(|it| it.generation.is_some()));
        let generation = match previous {
            // Every restart begins an epoch.
            _ if epoch == EpochIndex(0) => Some(0),
            Some(previous) if get_epoch(&previous.status) == epoch => previous.generation,
            _ => match client.with_validator(validator).fetch_generation(epoch).await {
                Err(error @ ClientError::InvalidResponse { .. }) => bail!(error),
                result => result.ok(),
            },
        };
        let expected = client.get_generation();
        if let Some(actual) = generation.filter(|&actual| actual < expected) {
            bail!(Unavailable(format!(
                "validator {validator} is in generation {actual}, but a restart has begun \
                 generation {expected}"
            )));
        }
        Ok(Self { status, generation })
    }
}

#[derive(Default)]
pub struct Survey {
    /// The last report of each validator that answered for the right chain. It is never empty.
    pub statuses: BTreeMap<ValidatorId, Report>,
    /// Set if more than 1/3 of stake has passed it. Otherwise every validator has been waited for.
    pub barrier: Option<ReadBarrier>,
    /// The first status of each validator whose data directory is current.
    reports: BTreeMap<ValidatorId, NodeStatus>,
    errors: BTreeMap<ValidatorId, anyhow::Error>,
    generation: u32,
}

impl Survey {
    pub async fn run(client: &Client, timeouts: SurveyTimeouts) -> Result<Self> {
        loop {
            if let Some(survey) = Self::ask_committee(client, timeouts).await? {
                return Ok(survey);
            }
        }
    }

    /// Returns `None` once a handover has replaced the generation or the committee.
    async fn ask_committee(client: &Client, timeouts: SurveyTimeouts) -> Result<Option<Self>> {
        let (epoch, started_at) = (client.chain().latest_epoch(), Instant::now());
        let committee = epoch.roster();
        let deadline =
            started_at + timeouts.total + epoch.parameters().compute_min_duration(TIMEOUT_ROUNDS);
        let mut answers = stream::select_all(committee.iter_validators().map(|validator| {
            Box::pin(stream::unfold((Duration::ZERO, None), move |(delay, previous)| async move {
                sleep(delay).await;
                let answer = Report::fetch(client, validator, previous.as_ref()).await;
                let state = (compute_poll_delay(client, started_at), answer.as_ref().ok().cloned());
                Some(((validator, answer), state))
            }))
        }));
        let mut survey = Self { generation: epoch.epoch_identity().generation, ..Self::default() };
        while let Ok(Some((validator, answer))) = timeout_at(deadline, answers.next()).await {
            if client.get_generation() != survey.generation
                || !epoch.has_committee_of(client.chain().latest_epoch())
            {
                return Ok(None);
            }
            survey.record_answer(validator, answer);
            let barrier = survey.compute_barrier(committee);
            survey.barrier = barrier.filter(|barrier| {
                committee.exceeds_one_third(
                    survey.sum_stake(committee, |report| barrier.is_passed(report)),
                )
            });
            let is_complete = committee.iter_validators().all(|validator| {
                survey.statuses.contains_key(&validator) || survey.errors.contains_key(&validator)
            });
            let ready_stake =
                survey.sum_stake(committee, |it| it.status.consensus.phase == NodePhase::Ready);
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
        Ok(Some(survey))
    }

    fn record_answer(&mut self, validator: ValidatorId, answer: Result<Report>) {
        match answer {
            Ok(report) => {
                let Report { status, generation } = &report;
                if matches!(status.consensus.phase, NodePhase::Ready | NodePhase::Isolated)
                    && *generation == Some(self.generation)
                {
                    self.reports.entry(validator).or_insert_with(|| status.clone());
                }
                self.statuses.insert(validator, report);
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
            generation: Some(self.generation),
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
        is_counted: impl Fn(&Report) -> bool,
    ) -> proofledger_types::Stake {
        let reports = self.statuses.iter().filter(|(_, report)| is_counted(report));
        reports.map(|(&validator, _)| committee.get_stake(validator)).sum()
    }
}

/// Prefers an error that names another chain to one of a validator that is down.
pub fn select_error(errors: impl Iterator<Item = anyhow::Error>) -> anyhow::Error {
    let error = errors.min_by_key(|error| error.is::<ClientError>());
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
