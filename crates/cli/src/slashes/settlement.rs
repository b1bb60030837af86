//! A miss is slashed after its certificate, and a later certificate lists the slash.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use proofledger_client::Client;
use proofledger_types::api::LedgerStatus;
use proofledger_types::{Checkpoint, CheckpointIndex, Period};
use tokio::time::{Instant, sleep};

use super::fetch_slashes;
use crate::connection::{Connection, compute_poll_delay};
use crate::periods::fetch_closing_checkpoint;

/// The wait ends if no new certificate appears for this long, plus four checkpoint intervals.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns a certified checkpoint that covers the slashes for all misses up to checkpoint `index`.
/// Later agreed answers of `connection` include them.
pub async fn wait_for_slashes(
    connection: &mut Connection,
    index: CheckpointIndex,
) -> Result<Checkpoint> {
    let parameters = connection.client.chain().latest_epoch().parameters();
    let interval = parameters.compute_min_duration(parameters.checkpoint_interval_rounds);
    let timeout = match connection.stale_reason {
        Some(_) => Duration::ZERO,
        None => PROGRESS_TIMEOUT + 4 * interval,
    };
    let newest = RefCell::new((Checkpoint::default(), Instant::now()));
    // No certificate shows that a checkpoint is settled, so more than 1/3 of stake must say so.
    let wait_for_validator = async |client: Client| {
        let (mut slash_count, started_at) = (None, Instant::now());
        loop {
            let LedgerStatus { settled_checkpoint_index, slash_count: executed_count, .. } =
                client.get_status().await?.ledger;
            slash_count =
                slash_count.or((settled_checkpoint_index >= index).then_some(executed_count));
            let latest = client.get_latest_certificate().await?.checkpoint;
            let is_covered = slash_count.is_some_and(|count| count <= latest.slash_count);
            if latest.index > newest.borrow().0.index {
                newest.replace((latest, Instant::now()));
            }
            if is_covered {
                return Ok(());
            }
            ensure!(newest.borrow().1.elapsed() < timeout, "no further checkpoint is certified");
            sleep(compute_poll_delay(&client, started_at)).await;
        }
    };
    let result = connection.fetch_agreed(wait_for_validator).await;
    result.with_context(|| {
        format!("the misses up to checkpoint {index} may not all be slashed yet")
    })?;
    let (head, _) = newest.into_inner();
    connection.require_checkpoint(head.index);
    Ok(head)
}

/// Like [`wait_for_slashes`], but returns the authenticated `head` at once if it lists a slash for a later
/// miss. Slashes follow the order of their misses, so that proves that none is pending.
pub async fn settle_misses(
    connection: &mut Connection,
    index: CheckpointIndex,
    head: &Checkpoint,
) -> Result<Checkpoint> {
    if let Some(last) = head.slash_count.checked_sub(1).filter(|_| index < head.index)
        && let Ok(slashes) = fetch_slashes(connection, &[last], head).await
        && slashes[0].checkpoint > index
    {
        connection.require_checkpoint(head.index);
        return Ok(head.clone());
    }
    let later = wait_for_slashes(connection, index).await?;
    Ok(std::cmp::max_by_key(head.clone(), later, |checkpoint| checkpoint.index))
}

/// Returns a certified checkpoint that covers the slashes of `period`, and the index of one after which
/// none of its certified misses is listed. It warns if more slashes may follow.
pub async fn wait_for_period(
    connection: &mut Connection,
    period: Period,
) -> Result<(Checkpoint, CheckpointIndex)> {
    let head = connection.fetch_head().await?;
    if head.period <= period {
        print_diagnostic!("warning: period {period} has not closed, so more slashes may follow");
        return Ok((head, CheckpointIndex::MAX));
    }
    let last_miss_index = find_last_miss_index(connection, period, &head).await?;
    if last_miss_index.is_none() {
        print_diagnostic!(
            "warning: challenges of period {period} are still open, so more slashes may follow"
        );
    }
    let settled = settle_misses(connection, last_miss_index.unwrap_or(head.index), &head).await;
    let head = connection.omit_on_failure(settled, "later slashes are omitted")?.unwrap_or(head);
    Ok((head, last_miss_index.unwrap_or(CheckpointIndex::MAX)))
}

/// Returns a checkpoint after which no obligation of `period` closes, unless one is open at `head`.
pub async fn find_last_miss_index(
    connection: &Connection,
    period: Period,
    head: &Checkpoint,
) -> Result<Option<CheckpointIndex>> {
    let mut challenge_count = None;
    for closed_period in period..head.period {
        let checkpoint = fetch_closing_checkpoint(connection, closed_period).await?;
        if checkpoint.closed_challenge_end.0
            >= *challenge_count.get_or_insert(checkpoint.challenge_count)
        {
            return Ok(Some(checkpoint.index));
        }
    }
    Ok(challenge_count.filter(|&count| head.closed_challenge_end.0 >= count).map(|_| head.index))
}
