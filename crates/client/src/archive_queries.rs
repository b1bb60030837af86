//! Downloads whole checkpoint records.

use borsh::BorshDeserialize;
use proofledger_types::api::RECORD_CHUNK_BYTES;
use proofledger_types::{Certificate, CertifiedCheckpoint, CheckpointIndex, CheckpointRecord};

use crate::endpoint::Endpoint;
use crate::{Client, ClientError};

/// Above the largest record, which has an event for each of 4 million slots.
const MAX_RECORD_BYTES: usize = 512 << 20;

/// A record, and its own certificate if that is kept.
pub type RecordEntry = (CheckpointRecord, Option<Certificate>);

impl Endpoint {
    async fn fetch_records(&self, first: CheckpointIndex) -> Result<Vec<RecordEntry>, ClientError> {
        let mut bytes = Vec::new();
        loop {
            let path = format!("/v1/records?cursor={first}&offset={}", bytes.len());
            let chunk: Vec<u8> = self.fetch_binary(&path).await?;
            bytes.extend_from_slice(&chunk);
            if chunk.len() < RECORD_CHUNK_BYTES {
                break;
            } else if bytes.len() > MAX_RECORD_BYTES {
                return Err(
                    self.to_invalid_response(format!("a record over {MAX_RECORD_BYTES} bytes"))
                );
            }
        }
        let (mut unread, mut entries) = (bytes.as_slice(), Vec::new());
        while !unread.is_empty() {
            let entry = RecordEntry::deserialize(&mut unread);
            entries.push(entry.map_err(|error| self.to_invalid_response(error))?);
        }
        Ok(entries)
    }
}

impl Client {
    /// Returns, verified, the record of checkpoint `first` and as many further ones as one answer has.
    /// Each certificate costs a pairing, so it keeps only the last, those that close a period or an
    /// epoch, and about one in 32 others.
    pub async fn get_records(
        &self,
        first: CheckpointIndex,
    ) -> Result<Vec<RecordEntry>, ClientError> {
        self.fetch_from_any(|endpoint| async move {
            let mut entries = endpoint.fetch_records(first).await?;
            let report = || endpoint.to_invalid_response(format!("false records from {first}"));
            let last_index = first + (entries.len() as u64).checked_sub(1).ok_or_else(report)?;
            let certified: CertifiedCheckpoint =
                endpoint.fetch_json(&format!("/v1/certificates/{last_index}")).await?;
            (certified.checkpoint.index == last_index).then_some(()).ok_or_else(report)?;
            self.shared.verify_certificate(endpoint, &certified).await?;

            let (chain, mut digest) = (self.chain(), certified.checkpoint.compute_digest());
            let max_distance = chain.latest_epoch().limits().backfill_checkpoints as u64;
            let mut kept_index = CheckpointIndex::MAX;
            for (record, certificate) in entries.iter_mut().rev() {
                let checkpoint = &record.checkpoint;
                let is_linked = checkpoint.compute_digest() == digest;
                (is_linked && record.verify_contents().is_ok()).then_some(()).ok_or_else(report)?;
                let is_needed = kept_index - checkpoint.index >= max_distance
                    || checkpoint.closed_period.is_some()
                    || checkpoint.get_next_epoch_digest().is_some();
                certificate.take_if(|_| !is_needed);
                if let Some(certificate) = certificate {
                    let epoch = chain.find_certifying_epoch(checkpoint.index);
                    let is_valid = (certificate.index, certificate.digest)
                        == (checkpoint.index, digest)
                        && epoch.verify_certificate(certificate).is_ok();
                    is_valid.then_some(()).ok_or_else(report)?;
                    kept_index = checkpoint.index;
                }
                digest = checkpoint.previous_digest;
            }
            Ok(entries)
        })
        .await
    }
}
