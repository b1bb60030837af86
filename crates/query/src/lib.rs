//! Connects to the validators, and finds out which of them are current.
//!
//! A query of the SDK returns one validator's claim unless a certificate proves it. A [`Connection`] returns what
//! a certificate of the current generation proves, or what more than 1/3 of stake answers after a read barrier.
//! The commands, the daemon and the Python package use it.

mod agreement;
mod answers;
mod certificates;
mod log_reader;
mod slash_reader;
mod survey;
mod transfers;
mod verdicts;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use proofledger_client::Client;
pub use proofledger_client::iter_recoveries;
use proofledger_types::api::{LedgerStatus, NodePhase, NodeStatus};
use proofledger_types::{
    CertifiedCheckpoint, Chain, Checkpoint, CheckpointIndex, Digest, Roster, Round, ValidatorId,
};
use rand::seq::SliceRandom;
use serde_json::json;

pub use self::certificates::check_checkpoint_index;
pub use self::log_reader::{LogReader, ProofReader, find_replaced_entries};
pub use self::slash_reader::{CertifiedSlashReader, UnlinkedCheckpoint, fetch_slashes};
use self::survey::SurveyTimeouts;
use self::survey::{ReadBarrier, Report, Survey};
pub use self::survey::{compute_poll_delay, fetch_status, select_error};
pub use self::verdicts::{AbsentSlot, wait_for_verdict};

/// A commit is stale after this long, plus four checkpoint intervals. It allows for clock skew.
const MAX_COMMIT_AGE: Duration = Duration::from_secs(30);

pub struct Connection {
    /// Asks the chosen validator first. Use it for answers that cannot change.
    pub client: Client,
    /// Refuses the answers that validators mark as stale, unless `stale_reason` is set.
    pub current_client: Client,
    /// Set unless answers include all that was committed or certified before the connection.
    pub stale_reason: Option<String>,
    /// It requires nothing if `stale_reason` is set.
    barrier: ReadBarrier,
    /// The validators to ask, best first.
    validators: Vec<ValidatorId>,
    /// The last report of each validator.
    statuses: Mutex<BTreeMap<ValidatorId, Report>>,
    /// The generation that all answers are of.
    generation: u32,
    /// Set if the user has allowed stale and unconfirmed answers. It reports the first unconfirmed one.
    report_warning: Option<fn(&str)>,
    has_warned: AtomicBool,
}

/// Too little stake is current, or gives the same answer.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(String);

impl Connection {
    /// Returns a connection that can be stale, and whose [`Self::fetch_confirmed`] can return one
    /// validator's claim. Nothing may be deleted, paid or granted because of its answers.
    pub async fn open_allowing_stale(
        client: &Client,
        first_choice: Option<ValidatorId>,
        report_warning: fn(&str),
    ) -> Result<Self> {
        Self::open(client, first_choice, SurveyTimeouts::QUERY, Some(report_warning)).await
    }

    /// Chooses `first_choice` if that is current, or else a current or the most advanced validator.
    async fn open(
        client: &Client,
        first_choice: Option<ValidatorId>,
        timeouts: SurveyTimeouts,
        report_warning: Option<fn(&str)>,
    ) -> Result<Self> {
        // The answers can show that the genesis file lacks the current committee.
        let survey = client.repeat_until_current(|_| false, || Survey::run(client, timeouts));
        let Survey { statuses, barrier, .. } = survey.await?;
        let chain = client.chain();
        let mut validators = Vec::from_iter(statuses.keys().copied());
        validators.shuffle(&mut rand::rng());
        let silent =
            chain.latest_epoch().roster().iter_validators().filter(|id| !statuses.contains_key(id));
        validators.extend(silent.filter(|_| barrier.is_some()));
        validators.sort_by_key(|&validator| {
            let rank = statuses.get(&validator).map(|report| match barrier {
                Some(barrier) => u64::from(barrier.is_passed(report)),
                None => report.status.ledger.commit_index.0,
            });
            (Reverse(rank), Some(validator) != first_choice)
        });
        let (client, status) =
            (client.with_first_choice(validators[0]), &statuses[&validators[0]].status);
        let stale_reason = barrier.is_none().then(|| {
            describe_staleness(chain, status).unwrap_or_else(|| {
                "validators with more than 2/3 of stake do not confirm that it is current".into()
            })
        });
        Ok(Self {
            current_client: barrier.map_or(client.clone(), |_| client.refuse_stale_answers()),
            generation: client.get_generation(),
            client,
            stale_reason,
            barrier: barrier.unwrap_or_default(),
            validators,
            statuses: statuses.into(),
            report_warning,
            has_warned: false.into(),
        })
    }

    /// Fails with [`Unavailable`] unless the connection is current.
    pub async fn open_current(client: &Client, first_choice: Option<ValidatorId>) -> Result<Self> {
        Self::open(client, first_choice, SurveyTimeouts::SIGNATURE, None).await?.require_barrier()
    }

    /// Is [`Self::open_current`] for a caller that tries again. It gives up sooner without a quorum.
    pub async fn try_open_current(
        client: &Client,
        first_choice: Option<ValidatorId>,
    ) -> Result<Self> {
        Self::open(client, first_choice, SurveyTimeouts::ATTEMPT, None).await?.require_barrier()
    }

    fn require_barrier(self) -> Result<Self> {
        if let Some(reason) = self.stale_reason {
            bail!(Unavailable(format!(
                "validators with more than 2/3 of stake must be current, but {reason}; `proofledger \
             validators` shows which ones answer"
            )));
        }
        Ok(self)
    }

    /// Returns a connection like this one with a new read barrier, in the same history.
    pub async fn reopen(&self) -> Result<Self> {
        let connection = match self.report_warning {
            Some(report) => Self::open_allowing_stale(&self.client, None, report).await?,
            None => Self::open_current(&self.client, None).await?,
        };
        self.check_generation().map(|()| connection)
    }

    /// Passes on a failure to fetch a part of an answer, unless the connection allows stale answers. It
    /// then warns of the `consequence`, and returns `None`.
    pub fn omit_on_failure<T>(&self, result: Result<T>, consequence: &str) -> Result<Option<T>> {
        match (result, self.report_warning) {
            (Err(error), Some(report_warning)) => {
                report_warning(&format!("{consequence}: {error:#}"));
                Ok(None)
            }
            (result, _) => result.map(Some),
        }
    }

    /// Returns a round that is at least that of every commit before the connection, or 0 if it is stale.
    pub fn get_min_round(&self) -> Round {
        self.barrier.round
    }

    /// Fails once the client has seen a recovery since the connection. Its answers would mix two histories.
    fn check_generation(&self) -> Result<()> {
        match iter_recoveries(self.client.chain()).find(|recovery| recovery.0 > self.generation) {
            Some((generation, _)) => bail!(Unavailable(format!(
                "the validators have recovered to generation {generation} during the query; repeat it"
            ))),
            None => Ok(()),
        }
    }

    /// Makes later agreed answers include the market operations below `sequence`.
    pub fn require_market_sequence(&mut self, sequence: u64) {
        self.barrier.market_sequence = sequence;
    }

    /// Makes later agreed answers include the certified checkpoint `index`, if they are current.
    pub fn require_checkpoint(&mut self, index: CheckpointIndex) {
        if self.stale_reason.is_none() {
            self.barrier.checkpoint_index = self.barrier.checkpoint_index.max(index);
        }
    }

    /// Returns a status whose ledger, protocol and certified checkpoint are confirmed, except for `commit_digest`.
    pub async fn fetch_status(&self) -> Result<NodeStatus> {
        let select_fields = |status: &NodeStatus| {
            let ledger = LedgerStatus { commit_digest: Digest::default(), ..status.ledger };
            let index = status.certified_checkpoint_index;
            json!({"ledger": ledger, "protocol": status.protocol, "certified_index": index})
        };
        self.fetch_counts_by(select_fields, async |client| Ok(client.get_status().await?)).await
    }

    fn lock_statuses(&self) -> MutexGuard<'_, BTreeMap<ValidatorId, Report>> {
        self.statuses.lock().expect("no holder of the statuses panics")
    }

    /// Returns a certificate that is at least as new as any that a reachable honest validator had
    /// before the connection, or `None` if none had one.
    pub async fn fetch_latest_certificate(&self) -> Result<Option<CertifiedCheckpoint>> {
        let committee = self.client.chain().latest_epoch().roster();
        let mut claims: Vec<_> = (self.lock_statuses().values())
            .filter(|report| self.barrier.has_generation_of(report))
            .map(|Report { status, .. }| {
                (Reverse(status.certified_checkpoint_index), status.validator)
            })
            .collect();
        let threshold = committee.find_threshold(&mut claims, Roster::exceeds_one_third);
        let Reverse(agreed_index) = threshold.unwrap_or_default();
        // Without a read barrier, a single honest validator may be ahead of the others.
        claims.retain(|claim| self.stale_reason.is_some() && claim.0.0 > agreed_index);
        claims.sort_unstable();
        for (Reverse(index), validator) in claims {
            if let Ok(certified) =
                self.client.with_validator(validator).get_certificate(index).await
            {
                return Ok(Some(certified));
            }
        }
        if agreed_index == 0 {
            return Ok(None);
        }
        let fetch = async |client: Client| Ok(client.get_certificate(agreed_index).await?);
        Ok(Some(self.fetch_verified(fetch).await.context("cannot fetch the newest certificate")?))
    }

    /// Returns the checkpoint of [`Self::fetch_latest_certificate`]. The default stands for genesis.
    pub async fn fetch_head(&self) -> Result<Checkpoint> {
        let certified = self.fetch_latest_certificate().await?;
        Ok(certified.map(|certified| certified.checkpoint).unwrap_or_default())
    }
}

pub fn describe_staleness(chain: &Chain, status: &NodeStatus) -> Option<String> {
    let NodeStatus { validator, consensus, ledger, .. } = status;
    if consensus.phase != NodePhase::Ready {
        let (phase, index) = (consensus.phase, ledger.commit_index);
        return Some(format!("validator {validator} is not ready ({phase:?}, at commit {index})"));
    }
    let age = describe_excessive_age(chain, ledger.commit_time_ms)?;
    Some(format!("the last commit of validator {validator} {age}"))
}

fn describe_excessive_age(chain: &Chain, commit_time_ms: u64) -> Option<String> {
    let parameters = chain.latest_epoch().parameters();
    let interval = parameters.compute_min_duration(parameters.checkpoint_interval_rounds);
    let age = SystemTime::UNIX_EPOCH
        .elapsed()
        .ok()?
        .checked_sub(Duration::from_millis(commit_time_ms))?;
    // The time is 0 before the first commit.
    (commit_time_ms > 0 && age > MAX_COMMIT_AGE + 4 * interval)
        .then(|| format!("is {} old by this machine's clock", format_duration(age)))
}

/// Formats `duration`, rounded down to seconds.
pub fn format_duration(duration: Duration) -> String {
    match duration.as_secs() {
        seconds @ ..120 => format!("{seconds} s"),
        seconds => format!("{} min {} s", seconds / 60, seconds % 60),
    }
}

#[test]
fn only_an_old_commit_is_stale() {
    let seed = proofledger_types::testnet::TestnetSeed(1);
    let chain =
        Chain::new(seed.build_genesis(Default::default(), &[1.into()], &Default::default()))
            .unwrap();
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    for (time_ms, is_stale) in [(0, false), (now_ms - 600_000, true), (now_ms + 600_000, false)] {
        assert_eq!(describe_excessive_age(&chain, time_ms).is_some(), is_stale, "{time_ms}");
    }
}
