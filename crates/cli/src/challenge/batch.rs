//! `proofledger challenge --from-csv`.

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use proofledger_client::{Client, ClientError};
use proofledger_types::{ChallengeId, Obligation, Rejection, SigningKey, SlotId, Verdict};
use serde::Serialize;

use super::ChallengeArguments;
use crate::listing::{ListFormat, list_fields};

/// The SDK files concurrent challenges under one signature.
const CONCURRENT_FILING_COUNT: usize = 1024;
const CONCURRENT_VERDICT_COUNT: usize = 32;

#[derive(Serialize)]
struct ChallengeRow {
    slot: SlotId,
    challenge: Option<ChallengeId>,
    verdict: Option<Verdict>,
    /// Why no challenge was filed. It is `undecided` if one may still be.
    rejection: Option<Rejection>,
}

list_fields!(ChallengeRow: slot, challenge, verdict, rejection);

impl ChallengeArguments {
    /// Files all challenges before it waits for a verdict, so that their response windows overlap.
    pub(super) async fn challenge_slots(
        &self,
        client: &Client,
        key: &SigningKey,
        slots: Vec<SlotId>,
    ) -> Result<()> {
        let file_challenge = async |slot| {
            let result = client.file_challenge(self.customer, key, slot).await;
            let rejection = result.as_ref().err().map(|error| match *error {
                ClientError::Rejected(reason) => reason,
                _ => Rejection::Undecided,
            });
            ChallengeRow { slot, challenge: result.ok(), verdict: None, rejection }
        };
        let rows: Vec<_> = stream::iter(slots)
            .map(file_challenge)
            .buffered(CONCURRENT_FILING_COUNT)
            .collect()
            .await;
        let (row_count, failure_count) =
            (rows.len(), rows.iter().filter(|row| row.challenge.is_none()).count());
        let add_verdict = async |mut row: ChallengeRow| {
            if let Some(challenge) = row.challenge.filter(|_| !self.no_wait) {
                let info = client.wait_for_verdict(Obligation::Response { challenge }).await?;
                row.verdict = Some(info.verdict);
            }
            anyhow::Ok(row)
        };
        let mut writer = ListFormat { json: self.options.json, csv: self.csv }.start_list();
        writer.write_items::<ChallengeRow>(&[])?;
        let mut rows = stream::iter(rows).map(add_verdict).buffered(CONCURRENT_VERDICT_COUNT);
        while let Some(row) = rows.next().await {
            writer.write_items(&[row?])?;
        }
        ensure!(
            failure_count == 0,
            "{failure_count} of {row_count} slots have no confirmed challenge; see the column rejection"
        );
        Ok(())
    }
}
