//! Reads the log of slashes or of events.

use anyhow::Result;
use proofledger_client::{CertifiedEntries, Client, ServedEntry, iter_recoveries};
use proofledger_types::{Chain, Checkpoint, LogEntry};

use crate::Connection;

/// Reads a log without trusting the validator that serves it.
#[expect(async_fn_in_trait, reason = "no caller needs a `Send` future")]
pub trait LogReader {
    type Entry: LogEntry;

    /// Returns the next entries, or `None` after all those through the authenticated `head`. It may be
    /// called again after an error.
    async fn read_entries(
        &mut self,
        head: &Checkpoint,
    ) -> Result<Option<CertifiedEntries<Self::Entry>>>;
}

/// Reads the entries that checkpoints of protocol version 5 list.
pub struct ProofReader<'a, T> {
    connection: &'a Connection,
    /// The sequence number of the next entry to return.
    cursor: u64,
    entry_type: std::marker::PhantomData<T>,
}

impl<'a, T> ProofReader<'a, T> {
    pub fn new(connection: &'a Connection, cursor: u64) -> Self {
        Self { connection, cursor, entry_type: Default::default() }
    }
}

impl<T: ServedEntry> LogReader for ProofReader<'_, T> {
    type Entry = T;

    async fn read_entries(&mut self, head: &Checkpoint) -> Result<Option<CertifiedEntries<T>>> {
        let sequences = self.cursor..T::count_entries(head);
        if sequences.is_empty() {
            return Ok(None);
        }
        let fetch =
            async |client: Client| Ok(client.get_certified_entries(sequences.clone()).await?);
        let batch = self.connection.fetch_verified(fetch).await?;
        self.cursor += batch.entries.len() as u64;
        Ok(Some(batch))
    }
}

/// Returns the first recovery after `generation` that may have replaced an entry before `cursor`, as its generation
/// and the first sequence number that it can have used again. `get_first_sequence` gets its closing checkpoint.
pub fn find_replaced_entries(
    chain: &Chain,
    (cursor, generation): (u64, u32),
    get_first_sequence: fn(&Checkpoint) -> u64,
) -> Option<(u32, u64)> {
    let later = iter_recoveries(chain).filter(|recovery| recovery.0 > generation);
    let mut sequences =
        later.map(|(generation, closing)| (generation, get_first_sequence(closing)));
    sequences.find(|&(_, first_sequence)| cursor > first_sequence)
}
