//! The extents that have answered recent challenges.

use proofledger_types::api::PublishedExtent;
use proofledger_types::{ChallengeId, decode, encode};

use super::schema::*;
use super::{History, HistoryWriter, Result};

/// redb rounds a row up to a power of two, which would double a whole extent.
const PART_BYTES: usize = 32_000;

impl HistoryWriter<'_> {
    pub fn insert_extent(&mut self, extent: &PublishedExtent) -> Result<()> {
        let (mut parts, challenge) = (EXTENTS.open_mut(&self.transaction)?, extent.challenge.0);
        parts.remove_rows((challenge, 0)..=(challenge, u32::MAX))?;
        for (part, part_index) in encode(extent).chunks(PART_BYTES).zip(0..) {
            parts.insert_row((challenge, part_index), &part.to_vec())?;
        }
        Ok(())
    }

    /// Removes the extents whose challenge closed more than `retention_rounds` before the last record.
    pub fn remove_expired_extents(&mut self, retention_rounds: u64) -> Result<()> {
        let mut parts = EXTENTS.open_mut(&self.transaction)?;
        let headers = HEADERS.open_mut(&self.transaction)?;
        let closings = CLOSED_CHALLENGES.open_mut(&self.transaction)?;
        loop {
            let oldest = parts.iter_rows(..)?.next().transpose()?;
            let Some(((challenge, _), _)) = oldest else { return Ok(()) };
            // Across a gap in the records this is a later checkpoint, which only delays the removal.
            let closing = closings.iter_rows(challenge..)?.next().transpose()?;
            let Some((last_challenge, index)) = closing else { return Ok(()) };
            let expiry_round = headers.get_value(index)?.checkpoint.round + retention_rounds;
            let last = headers.iter_rows(..)?.next_back().transpose()?;
            if last.is_none_or(|(_, header)| header.checkpoint.round <= expiry_round) {
                return Ok(());
            }
            parts.remove_rows(..=(last_challenge, u32::MAX))?;
        }
    }
}

impl History {
    /// Returns `None` if this validator has not counted an extent for `challenge`, or it has expired.
    pub fn read_extent(
        &self,
        ChallengeId(challenge): ChallengeId,
    ) -> Result<Option<PublishedExtent>> {
        let (parts, mut bytes) = (EXTENTS.open(&self.begin_read()?.transaction)?, Vec::new());
        for row in parts.iter_rows((challenge, 0)..=(challenge, u32::MAX))? {
            bytes.extend(row?.1);
        }
        let decode_extent =
            || decode(&bytes).map_err(|_| EXTENTS.report_corruption((challenge, 0)));
        (!bytes.is_empty()).then(decode_extent).transpose()
    }
}
