//! Connects to the validators, and finds out which of them are current.
//!
//! A query of the SDK returns one validator's claim unless a certificate proves it. A [`Connection`] returns what
//! more than 1/3 of stake answers after a read barrier. The commands and the Python package use it.

mod agreement;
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
use proofledger_types::api::{NodePhase, NodeStatus};
use proofledger_types::{
    CertifiedCheckpoint, Chain, Checkpoint, CheckpointIndex, Roster, ValidatorId,
};
use rand::seq::SliceRandom;

pub use self::certificates::check_checkpoint_index;
pub use self::log_reader::{LogReader, ProofReader, find_replaced_entries, iter_recoveries};
pub use self::slash_reader::{CertifiedSlashReader, UnlinkedCheckpoint, fetch_slashes};
use self::survey::{ReadBarrier, Survey};
pub use self::survey::{SurveyTimeouts, compute_poll_delay, fetch_status, select_error};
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
    /// The last status of each validator.
    statuses: Mutex<BTreeMap<ValidatorId, NodeStatus>>,
    /// Reports the first answer that is returned without agreement.
    report_warning: fn(&str),
    has_warned: AtomicBool,
}

/// Too little stake is current, or gives the same answer.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(String);

impl Connection {
    /// Chooses `first_choice` if that is current, or else a current or the most advanced validator.
    pub async fn open(
        client: &Client,
        first_choice: Option<ValidatorId>,
        timeouts: SurveyTimeouts,
        report_warning: fn(&str),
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
            let rank = statuses.get(&validator).map(|status| match barrier {
                Some(barrier) => u64::from(barrier.is_passed(status)),
                None => status.ledger.commit_index.0,
            });
            (Reverse(rank), Some(validator) != first_choice)
        });
        let (client, status) = (client.with_first_choice(validators[0]), &statuses[&validators[0]]);
        let stale_reason = barrier.is_none().then(|| {
            describe_staleness(chain, status).unwrap_or_else(|| {
                "validators with more than 2/3 of stake do not confirm that it is current".into()
            })
        });
        Ok(Self {
            current_client: barrier.map_or(client.clone(), |_| client.refuse_stale_answers()),
            client,
            stale_reason,
            barrier: barrier.unwrap_or_default(),
            validators,
            statuses: statuses.into(),
            report_warning,
            has_warned: false.into(),
        })
    }

    /// Fails unless the connection is current.
    pub async fn open_current(
        client: &Client,
        first_choice: Option<ValidatorId>,
        report_warning: fn(&str),
    ) -> Result<Self> {
        let connection =
            Self::open(client, first_choice, SurveyTimeouts::SIGNATURE, report_warning).await?;
        if let Some(reason) = connection.stale_reason {
            bail!(Unavailable(format!(
                "validators with more than 2/3 of stake must be current, but {reason}; `proofledger \
             validators` shows which ones answer"
            )));
        }
        Ok(connection)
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

    /// Returns a status whose ledger, protocol and certified checkpoint are confirmed.
    pub async fn fetch_status(&self) -> Result<NodeStatus> {
        let is_equal = |first: &NodeStatus, second: &NodeStatus| {
            (&first.ledger, &first.protocol, first.certified_checkpoint_index)
                == (&second.ledger, &second.protocol, second.certified_checkpoint_index)
        };
        self.fetch_confirmed_by(is_equal, async |client| Ok(client.get_status().await?)).await
    }

    fn lock_statuses(&self) -> MutexGuard<'_, BTreeMap<ValidatorId, NodeStatus>> {
        self.statuses.lock().expect("no holder of the statuses panics")
    }

    /// Returns a certificate that is at least as new as any that a reachable honest validator had
    /// before the connection, or `None` if none had one.
    pub async fn fetch_latest_certificate(&self) -> Result<Option<CertifiedCheckpoint>> {
        let committee = self.client.chain().latest_epoch().roster();
        let mut claims: Vec<_> = (self.lock_statuses().values())
            .map(|status| (Reverse(status.certified_checkpoint_index), status.validator))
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
