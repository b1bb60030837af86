//! Chooses a validator that runs the chain of the genesis file and is current.

use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow, bail};
use futures::stream::{FuturesUnordered, Stream, StreamExt};
use proofledger_client::{Client, ClientError};
use proofledger_types::api::{NodePhase, NodeStatus};
use proofledger_types::{CertifiedCheckpoint, Chain, StakeTally, ValidatorIndex};
use tokio::time::{Instant, sleep, timeout_at};

use crate::network::NetworkOptions;
use crate::output::format_duration;

/// For how long a stale answer waits for a current one.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
/// A commit is stale after this long, plus four checkpoint intervals. It allows for clock skew.
const MAX_COMMIT_AGE: Duration = Duration::from_secs(30);

pub struct Connection {
    /// Asks the most advanced validator first. Use it for answers that cannot change.
    pub client: Client,
    /// Refuses the answers that validators mark as stale, unless `stale_reason` is set.
    pub current_client: Client,
    /// The status of the chosen validator.
    pub status: NodeStatus,
    /// Set, and printed as a warning, if the chosen validator is not current.
    pub stale_reason: Option<String>,
}

impl NetworkOptions {
    pub async fn connect(&self) -> Result<Connection> {
        let client = self.create_client()?;
        let (validator, status) = choose_validator(&client).await?;
        let mut connection = Connection::new(client.with_first_choice(validator), status);
        if connection.stale_reason.is_none() {
            connection.current_client = connection.client.refuse_stale_answers();
        }
        Ok(connection)
    }

    /// An operator who asks about one validator must not get the answer of another.
    pub async fn connect_pinned(&self) -> Result<Connection> {
        let Some(validator) = self.validator else { return self.connect().await };
        let client = self.create_client()?.with_validator(validator);
        let status = client.get_status().await?;
        check_chain(client.chain(), validator, &status)?;
        let mut connection = Connection::new(client, status);
        // The binary status lacks the cause, which a refused stale answer carries.
        if let Some(reason) = &mut connection.stale_reason
            && let Err(ClientError::Api { message, .. }) =
                connection.client.refuse_stale_answers().get_status().await
        {
            *reason = format!("{reason}: {message}");
        }
        Ok(connection)
    }

    /// Like [`Self::connect`], for a command that retries while no validator is reachable.
    pub async fn create_checked_client(&self) -> Result<Client> {
        match self.connect().await {
            Err(error) if error.is::<ClientError>() => self.create_client(),
            result => Ok(result?.client),
        }
    }
}

impl Connection {
    fn new(client: Client, status: NodeStatus) -> Self {
        let stale_reason = describe_staleness(client.chain(), &status);
        stale_reason.iter().for_each(|reason| warn_stale(reason));
        Self { current_client: client.clone(), client, status, stale_reason }
    }

    /// Returns the newest certificate, and warns if it is old.
    pub async fn get_latest_certificate(&self) -> Result<CertifiedCheckpoint> {
        let (certified, stale_reason) = find_latest_certificate(&self.current_client).await?;
        if let Some(reason) = stale_reason.filter(|_| self.stale_reason.is_none()) {
            warn_stale(&reason);
        }
        Ok(certified)
    }
}

pub fn warn_stale(reason: &str) {
    print_diagnostic!("warning: the answer may be stale: {reason}");
}

/// Returns the newest certificate, and a reason if it is stale. Its time is signed, so this does
/// not rely on what a validator says about itself.
pub async fn find_latest_certificate(
    client: &Client,
) -> Result<(CertifiedCheckpoint, Option<String>)> {
    let describe = |certified: &CertifiedCheckpoint| {
        let age = describe_excessive_age(client.chain(), certified.checkpoint.commit_time_ms)?;
        Some(format!("the newest certificate {age}"))
    };
    let mut newest = client.get_latest_certificate().await?;
    let answers = ask_all(client, async |client| client.get_latest_certificate().await);
    let mut answers = std::pin::pin!(answers.take_until(sleep(SURVEY_TIMEOUT)));
    while describe(&newest).is_some()
        && let Some((_, certified)) = answers.next().await
    {
        newest = std::cmp::max_by_key(newest, certified, |certified| certified.checkpoint.index);
    }
    let stale_reason = describe(&newest);
    Ok((newest, stale_reason))
}

/// Returns a current validator, or else the most advanced one.
async fn choose_validator(client: &Client) -> Result<(ValidatorIndex, NodeStatus)> {
    let (chain, committee) = (client.chain(), client.chain().latest_epoch().committee());
    let is_current = |status: &NodeStatus| describe_staleness(chain, status).is_none();
    let first = client.get_status().await?;
    if first.chain_id == chain.id() && committee.contains(first.validator) && is_current(&first) {
        return Ok((first.validator, first));
    }
    let mut best: Result<(_, NodeStatus)> = Err(anyhow!("no validator answers GET /v1/status"));
    let mut other_chain = StakeTally::new(committee);
    let mut answers = std::pin::pin!(ask_all(client, async |client| client.get_status().await));
    let deadline = Instant::now() + SURVEY_TIMEOUT;
    loop {
        let answer = match best.is_ok() || committee.exceeds_one_third(other_chain.stake()) {
            true => timeout_at(deadline, answers.next()).await.ok().flatten(),
            false => answers.next().await,
        };
        let Some((validator, status)) = answer else { return best };
        let is_newest = !best
            .as_ref()
            .is_ok_and(|best| best.1.ledger.commit_index >= status.ledger.commit_index);
        match check_chain(chain, validator, &status) {
            Ok(()) if is_current(&status) => return Ok((validator, status)),
            Ok(()) if is_newest => best = Ok((validator, status)),
            Ok(()) => {}
            Err(error) => {
                other_chain.insert(committee, validator);
                best = best.or(Err(error));
            }
        }
    }
}

/// Yields the successful answers as they arrive. No request is sent before the first poll.
fn ask_all<T, F: Future<Output = Result<T, ClientError>>>(
    client: &Client,
    fetch: impl Fn(Client) -> F,
) -> impl Stream<Item = (ValidatorIndex, T)> {
    let requests = client.chain().latest_epoch().committee().iter_validators().map(|validator| {
        let request = fetch(client.with_validator(validator));
        async move { Some((validator, request.await.ok()?)) }
    });
    requests.collect::<FuturesUnordered<_>>().filter_map(std::future::ready)
}

fn check_chain(chain: &Chain, validator: ValidatorIndex, status: &NodeStatus) -> Result<()> {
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

fn describe_staleness(chain: &Chain, status: &NodeStatus) -> Option<String> {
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
