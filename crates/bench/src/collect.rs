//! Fetches the certified history from the validators at the end of a run.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use proofledger_client::{Client, ClientError, Pager};
use proofledger_types::api::{
    CheckpointInfo, MAX_PAGE_ITEMS, MAX_PROVIDERS_PER_REQUEST, NodePhase,
};
use proofledger_types::{Checkpoint, CheckpointIndex, ValidatorId};
use tokio::sync::Semaphore;

use crate::history::{Balance, LedgerHistory, LedgerRecord};
use crate::monitor::{Monitor, wait_until};
use crate::samples::SharedSamples;
use crate::scenario::Scenario;

/// How long a running validator may take to reach the last checkpoint after the last undo.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds the memory for responses and histories that are not yet compared.
const MAX_CONCURRENT_FETCHES: usize = 12;
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Fetches every balance and the certified checkpoints from the validator behind `client`. The
/// newest checkpoint that this sees becomes the end of the compared history.
pub(crate) async fn fetch_certified_state(
    client: Client,
    scenario: Arc<Scenario>,
) -> Result<LedgerRecord> {
    let mut record = LedgerRecord::default();
    let providers: Vec<_> = scenario.market.iter_providers().collect();
    let requests = providers.chunks(MAX_PROVIDERS_PER_REQUEST).map(Vec::from).map(|chunk| {
        let client = client.clone();
        async move { retry_request(|| client.get_certified_status(&chunk)).await }
    });
    let requests: Vec<_> = requests.collect();
    let mut responses = futures::stream::iter(requests).buffered(MAX_CONCURRENT_FETCHES);
    while let Some(response) = responses.next().await {
        let response = response.context("cannot fetch the balances")?;
        let slash_count = response.certified.checkpoint.slash_count;
        let balances = response
            .statuses
            .iter()
            .map(|proof| Balance { collateral: proof.status.collateral, slash_count });
        record.balances.extend(balances);
        let newest = record.certified_checkpoints.first();
        if newest.is_none_or(|newest| newest.checkpoint.index < response.certified.checkpoint.index)
        {
            record.certified_checkpoints = vec![response.certified];
        }
    }
    for period in 0..scenario.workload.get_end_period() {
        let certified = retry_request(|| client.get_period_certificate(period)).await;
        record.certified_checkpoints.push(
            certified
                .with_context(|| format!("cannot fetch the certificate of period {period}"))?,
        );
    }
    Ok(record)
}

/// Adds the history of each of `validators` to `record`, and returns it with the fetch errors.
pub(crate) async fn fetch_histories(
    monitor: Arc<Monitor>,
    validators: Vec<ValidatorId>,
    mut record: LedgerRecord,
    samples: SharedSamples,
) -> (LedgerRecord, Vec<String>) {
    let last = record.certified_checkpoints[0].checkpoint.clone();
    let (monitor, last, permits) = (&monitor, &last, &Semaphore::new(MAX_CONCURRENT_FETCHES));
    let fetches = validators.into_iter().map(|validator| async move {
        let result = async {
            wait_for_checkpoint(monitor, validator, last.index).await?;
            let _permit = permits.acquire().await?;
            tokio::spawn(fetch_history(monitor.client.with_validator(validator), last.clone()))
                .await?
        };
        (validator, result.await)
    });
    let mut fetches: FuturesUnordered<_> = fetches.collect();
    let mut errors = Vec::new();
    while let Some((validator, result)) = fetches.next().await {
        let (history, infos) = match result {
            Ok(fetched) => fetched,
            Err(error) => {
                errors.push(format!("validator {validator} did not serve its history: {error:#}"));
                record.lagging_validators.push(validator);
                continue;
            }
        };
        samples.lock().add_checkpoints(validator, infos);
        match record.versions.iter_mut().find(|(version, _)| *version == history) {
            Some((_, holders)) => holders.push(validator),
            None => record.versions.push((history, vec![validator])),
        }
    }
    record.versions.sort_by_key(|(_, holders)| std::cmp::Reverse(holders.len()));
    (record, errors)
}

async fn wait_for_checkpoint(
    monitor: &Monitor,
    validator: ValidatorId,
    index: CheckpointIndex,
) -> Result<()> {
    let since = Instant::now();
    let catch_up = wait_until(|| {
        monitor.get_status(validator, since).is_some_and(|status| {
            status.consensus.phase == NodePhase::Ready
                && status.consensus.backfill_checkpoint_count == 0
                && status.certified_checkpoint_index >= index
        })
    });
    tokio::time::timeout(CATCH_UP_TIMEOUT, catch_up).await.with_context(|| {
        if let Some(error) = monitor.get_status_error(validator) {
            return format!(
                "it is not ready at checkpoint {index}; its status request fails: {error}"
            );
        }
        let status = monitor
            .get_status(validator, since)
            .map(|status| (status.certified_checkpoint_index, status.consensus));
        format!(
            "it is not ready at checkpoint {index}; its last checkpoint and status are {status:?}"
        )
    })
}

async fn fetch_history(
    client: Client,
    last: Checkpoint,
) -> Result<(LedgerHistory, Vec<CheckpointInfo>)> {
    let infos =
        fetch_while(client.list_checkpoints(), |info| info.checkpoint.index <= last.index).await?;
    let mut history = LedgerHistory {
        checkpoints: infos.iter().map(|info| info.checkpoint.clone()).collect(),
        missing_slots: Vec::new(),
        missed_challenges: fetch_while(client.list_missed_challenges(), |miss| {
            miss.challenge < last.closed_challenge_end
        })
        .await?,
        slashes: fetch_while(client.list_slashes(None), |slash| slash.sequence < last.slash_count)
            .await?,
    };
    for period in 0..last.period {
        history.missing_slots.push(fetch_while(client.list_missing_slots(period), |_| true).await?);
    }
    Ok((history, infos))
}

/// Repeats a request to one validator, which may refuse it while it is busy.
async fn retry_request<T, F: Future<Output = Result<T, ClientError>>>(
    send: impl Fn() -> F,
) -> Result<T, ClientError> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match send().await {
            Err(error)
                if !matches!(error, ClientError::InvalidResponse { .. })
                    && Instant::now() < deadline =>
            {
                tokio::time::sleep(RETRY_INTERVAL).await
            }
            result => return result,
        }
    }
}

/// Fetches the prefix of a list that is still growing.
async fn fetch_while<T: BorshDeserialize + serde::de::DeserializeOwned>(
    pager: Pager<T>,
    is_included: impl Fn(&T) -> bool,
) -> Result<Vec<T>> {
    let (mut pager, mut items) = (pager.with_limit(MAX_PAGE_ITEMS), Vec::new());
    loop {
        let page = retry_request(|| pager.fetch_page()).await?;
        let is_page_included = page.items.iter().all(&is_included);
        items.extend(page.items.into_iter().take_while(&is_included));
        match page.next_cursor.filter(|_| is_page_included) {
            Some(cursor) => pager = pager.with_cursor(cursor),
            None => return Ok(items),
        }
    }
}
