//! The tables of the history database.

use std::fmt::Debug;
use std::marker::PhantomData;
use std::ops::{Bound, Range, RangeBounds};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::api::{CertificateTiming, Refund};
use proofledger_types::merkle::{MerkleTree, hash_leaf};
use proofledger_types::{
    Certificate, Checkpoint, CheckpointIndex, CustomerId, DetailChunk, Digest, Event, Period,
    Slash, SlotChange, SlotId, VerdictChunk, decode, encode,
};
use redb::{ReadTransaction, ReadableTable, TableDefinition, TableHandle, WriteTransaction};

use super::Result;
use crate::HistoryError;

/// The height of the subtree that one [`ChunkGroup`] holds.
pub const GROUP_HEIGHT: usize = CHUNKS_PER_GROUP.ilog2() as usize;
pub use proofledger_types::api::CHUNKS_PER_GROUP;
/// A row of this many slashes fits in 8 KiB. redb rounds a row up to a power of two.
pub const ENTRIES_PER_ROW: usize = 152;

/// Bounds the rows that one lookup in [`SLASHED_SLOTS`] scans.
pub const SLOTS_PER_BUCKET: u32 = 2048;

/// First to last index of each maximal run of stored records.
pub const RUNS: Schema<CheckpointIndex, CheckpointIndex> = Schema::new("runs");
pub const HEADERS: Schema<CheckpointIndex, Header> = Schema::new("headers");
pub const CERTIFICATES: Schema<CheckpointIndex, Certificate> = Schema::new("certificates");
pub const TIMINGS: Schema<CheckpointIndex, CertificateTiming> = Schema::new("timings");
/// Keyed by checkpoint and group index.
pub const VERDICTS: Schema<(CheckpointIndex, u64), ChunkGroup<VerdictChunk>> =
    Schema::new("verdicts");
/// The checkpoint that closes a period.
pub const CLOSED_PERIODS: Schema<Period, CheckpointIndex> = Schema::new("closed_periods");
/// A checkpoint, keyed by the last challenge that it closes.
pub const CLOSED_CHALLENGES: Schema<u64, CheckpointIndex> = Schema::new("closed_challenges");
/// A key of [`VERDICTS`], keyed by the last missed challenge in that group.
pub const MISSED_CHALLENGES: Schema<u64, (CheckpointIndex, u64)> = Schema::new("missed_challenges");
/// Consecutive slashes, keyed by the sequence number of the last.
pub const SLASHES: Schema<u64, Vec<Slash>> = Schema::new("slashes");
/// The slots of one row of [`SLASHES`], keyed by period, slot bucket and the key of that row.
pub const SLASHED_SLOTS: Schema<(Period, u32, u64), Vec<SlotId>> = Schema::new("slashed_slots");
/// Copies of slashes, keyed by their provider and the last sequence number. A provider's slashes
/// are scattered over [`SLASHES`], so an index of sequence numbers would cost a row for each.
pub const PROVIDER_SLASHES: Schema<(u32, u64), Vec<Slash>> = Schema::new("provider_slashes");
/// The detail tree, keyed like [`VERDICTS`].
pub const DETAILS: Schema<(CheckpointIndex, u64), ChunkGroup<DetailChunk>> = Schema::new("details");
/// The slots of consecutive recent challenges, keyed by the first of them.
pub const CHALLENGED_SLOTS: Schema<u64, Vec<SlotId>> = Schema::new("challenged_slots");
/// Their customers, keyed in the same way. Records do not have them, so a backfill leaves gaps.
pub const CHALLENGE_CUSTOMERS: Schema<u64, Vec<CustomerId>> = Schema::new("challenge_customers");
/// The checkpoint and the path of one group of a slash tree, keyed by the group's last slash.
pub const SLASH_PATHS: Schema<u64, (CheckpointIndex, Vec<Digest>)> = Schema::new("slash_paths");
/// Like [`SLASHES`].
pub const EVENTS: Schema<u64, Vec<Event>> = Schema::new("events");
/// Like [`SLASH_PATHS`].
pub const EVENT_PATHS: Schema<u64, (CheckpointIndex, Vec<Digest>)> = Schema::new("event_paths");
/// The identifier of a subject and the sequence number of an event that names it, in ascending order
/// of sequence. The key is the kind and the bucket of the subjects, and the last sequence number.
pub const EVENT_SUBJECTS: Schema<(u32, u64, u64), Vec<(u64, u64)>> = Schema::new("event_subjects");
/// The changes to one chunk of slots with their sequence numbers, keyed by chunk and period.
pub const SLOT_CHANGES: Schema<(u32, Period), Vec<(u64, SlotChange)>> = Schema::new("slot_changes");
/// The applied refunds, keyed by the sequence number of their slash.
pub const REFUNDS: Schema<u64, Refund> = Schema::new("refunds");
/// The encodings of recent extents, keyed by challenge and by the index of the part.
pub const EXTENTS: Schema<(u64, u32), Vec<u8>> = Schema::new("extents");
/// A database of an earlier release can lack these, without being damaged.
const LATER_TABLE_NAMES: &[&str] = &[
    DETAILS.0,
    CHALLENGED_SLOTS.0,
    CHALLENGE_CUSTOMERS.0,
    SLASH_PATHS.0,
    EVENTS.0,
    EVENT_PATHS.0,
    EVENT_SUBJECTS.0,
    SLOT_CHANGES.0,
    REFUNDS.0,
    EXTENTS.0,
];

macro_rules! for_each_table {
    ($method:ident($transaction:expr)) => {
        RUNS.$method($transaction)?;
        HEADERS.$method($transaction)?;
        CERTIFICATES.$method($transaction)?;
        TIMINGS.$method($transaction)?;
        VERDICTS.$method($transaction)?;
        CLOSED_PERIODS.$method($transaction)?;
        CLOSED_CHALLENGES.$method($transaction)?;
        MISSED_CHALLENGES.$method($transaction)?;
        SLASHES.$method($transaction)?;
        SLASHED_SLOTS.$method($transaction)?;
        PROVIDER_SLASHES.$method($transaction)?;
        DETAILS.$method($transaction)?;
        CHALLENGED_SLOTS.$method($transaction)?;
        CHALLENGE_CUSTOMERS.$method($transaction)?;
        SLASH_PATHS.$method($transaction)?;
        EVENTS.$method($transaction)?;
        EVENT_PATHS.$method($transaction)?;
        EVENT_SUBJECTS.$method($transaction)?;
        SLOT_CHANGES.$method($transaction)?;
        REFUNDS.$method($transaction)?;
        EXTENTS.$method($transaction)?;
    };
}

/// Creates the tables that do not exist, since a read transaction cannot.
pub fn create_tables(transaction: &WriteTransaction) -> Result<()> {
    for_each_table!(open_mut(transaction));
    Ok(())
}

/// Checks the checksum of every row.
pub fn check_tables(transaction: &ReadTransaction) -> Result<()> {
    if transaction.list_tables()?.next().is_some() {
        for_each_table!(check_rows(transaction));
    }
    Ok(())
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub checkpoint: Checkpoint,
    /// The sequence numbers of the slashes in the record.
    pub slashes: Range<u64>,
}

/// The leaves of one subtree, and the path from its root to that of the whole tree.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ChunkGroup<T> {
    pub chunks: Vec<T>,
    pub path: Vec<Digest>,
}

impl<T: BorshSerialize> ChunkGroup<T> {
    /// Returns the leaves, and the path from the root of a tree over only them.
    pub fn into_subtree(self) -> (Vec<T>, Vec<Digest>) {
        let height = self.chunks.len().next_power_of_two().ilog2() as usize;
        let padding_count = if self.path.is_empty() { 0 } else { GROUP_HEIGHT - height };
        (self.chunks, [vec![Digest::default(); padding_count], self.path].concat())
    }

    /// Returns leaf `chunk_index` of the whole tree, and its path.
    pub fn open_chunk(mut self, chunk_index: usize) -> (T, Vec<Digest>) {
        let subtree = MerkleTree::new(self.chunks.iter().map(hash_leaf).collect());
        (
            self.chunks.swap_remove(chunk_index % CHUNKS_PER_GROUP),
            join_paths(&subtree, chunk_index, self.path),
        )
    }
}

pub fn get_group_path(tree: &MerkleTree, group_index: usize) -> Vec<Digest> {
    tree.iter_path(group_index * CHUNKS_PER_GROUP).skip(GROUP_HEIGHT).collect()
}

/// Returns the path of leaf `leaf_index` of a tree, from the `subtree` and path of its group.
pub fn join_paths(subtree: &MerkleTree, leaf_index: usize, group_path: Vec<Digest>) -> Vec<Digest> {
    let mut path = subtree.get_path(leaf_index % CHUNKS_PER_GROUP);
    if !group_path.is_empty() {
        // The last group can be short, and the whole tree pads it with zero digests.
        path.resize(GROUP_HEIGHT, Digest::default());
        path.extend(group_path);
    }
    path
}

/// A table key. redb records the name of the `Stored` type in the file, so it must not change.
pub trait Key: Copy + Debug {
    type Stored: redb::Key + for<'a> redb::Value<SelfType<'a> = Self::Stored> + 'static;

    fn to_stored(self) -> Self::Stored;
    fn from_stored(stored: Self::Stored) -> Self;
}

macro_rules! integer_keys {
    ($($key:ty => $stored:ty),*) => {$(
        impl Key for $key {
            type Stored = $stored;

            fn to_stored(self) -> $stored {
                self.into()
            }

            fn from_stored(stored: $stored) -> Self {
                stored.into()
            }
        }
    )*};
}

integer_keys!(u32 => u32, u64 => u64, CheckpointIndex => u64);

impl<A: Key, B: Key> Key for (A, B) {
    type Stored = (A::Stored, B::Stored);

    fn to_stored(self) -> Self::Stored {
        (self.0.to_stored(), self.1.to_stored())
    }

    fn from_stored((first, second): Self::Stored) -> Self {
        (A::from_stored(first), B::from_stored(second))
    }
}

impl<A: Key, B: Key, C: Key> Key for (A, B, C) {
    type Stored = (A::Stored, B::Stored, C::Stored);

    fn to_stored(self) -> Self::Stored {
        (self.0.to_stored(), self.1.to_stored(), self.2.to_stored())
    }

    fn from_stored((first, second, third): Self::Stored) -> Self {
        (A::from_stored(first), B::from_stored(second), C::from_stored(third))
    }
}

/// The name and types of a table. Each value ends with a checksum of its row.
pub struct Schema<K, V>(&'static str, PhantomData<(K, V)>);

pub struct Table<T, K, V> {
    rows: T,
    schema: Schema<K, V>,
}

pub type ReadOnlyTable<K, V> = Table<redb::ReadOnlyTable<<K as Key>::Stored, &'static [u8]>, K, V>;
type WritableTable<'a, K, V> = Table<redb::Table<'a, <K as Key>::Stored, &'static [u8]>, K, V>;

impl<K: Key, V> Schema<K, V> {
    const fn new(name: &'static str) -> Self {
        Self(name, PhantomData)
    }

    pub fn open(self, transaction: &ReadTransaction) -> Result<ReadOnlyTable<K, V>> {
        Ok(Table { rows: transaction.open_table(TableDefinition::new(self.0))?, schema: self })
    }

    pub fn open_mut(self, transaction: &WriteTransaction) -> Result<WritableTable<'_, K, V>> {
        Ok(Table { rows: transaction.open_table(TableDefinition::new(self.0))?, schema: self })
    }

    fn check_rows(self, transaction: &ReadTransaction) -> Result<()>
    where
        V: BorshDeserialize,
    {
        if LATER_TABLE_NAMES.contains(&self.0)
            && !transaction.list_tables()?.any(|table| table.name() == self.0)
        {
            return Ok(());
        }
        self.open(transaction)?.iter_rows(..)?.try_for_each(|row| row.map(drop))
    }

    pub fn report_corruption(&self, key: K) -> HistoryError {
        HistoryError::Corrupt { table: self.0, key: format!("{key:?}") }
    }
}

fn to_stored_bounds<K: Key>(keys: impl RangeBounds<K>) -> (Bound<K::Stored>, Bound<K::Stored>) {
    [keys.start_bound(), keys.end_bound()].map(|bound| bound.map(|key| key.to_stored())).into()
}

fn compute_checksum<K: Key>(key: K, value: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(<K::Stored as redb::Value>::as_bytes(&key.to_stored()).as_ref());
    hasher.update(value);
    hasher.finalize().to_le_bytes()
}

impl<T: ReadableTable<K::Stored, &'static [u8]>, K: Key, V: BorshDeserialize> Table<T, K, V> {
    pub fn find_value(&self, key: K) -> Result<Option<V>> {
        self.rows
            .get(key.to_stored())?
            .map(|bytes| self.decode_value(key, bytes.value()))
            .transpose()
    }

    /// Returns the value of a row that another table implies.
    pub fn get_value(&self, key: K) -> Result<V> {
        self.find_value(key)?.ok_or_else(|| self.schema.report_corruption(key))
    }

    /// Returns the first row at or after `key`, which another table implies.
    pub fn get_next_row(&self, key: K) -> Result<(K, V)> {
        self.iter_rows(key..)?.next().ok_or_else(|| self.schema.report_corruption(key))?
    }

    pub fn iter_rows(
        &self,
        keys: impl RangeBounds<K>,
    ) -> Result<impl DoubleEndedIterator<Item = Result<(K, V)>>> {
        Ok(self.rows.range(to_stored_bounds(keys))?.map(|row| {
            let (key, bytes) = row?;
            let key = K::from_stored(key.value());
            Ok((key, self.decode_value(key, bytes.value())?))
        }))
    }

    fn decode_value(&self, key: K, bytes: &[u8]) -> Result<V> {
        bytes
            .split_last_chunk()
            .filter(|(value, checksum)| **checksum == compute_checksum(key, value))
            .and_then(|(value, _)| decode(value).ok())
            .ok_or_else(|| self.schema.report_corruption(key))
    }
}

impl<K: Key, V: BorshSerialize + BorshDeserialize> WritableTable<'_, K, V> {
    pub fn insert_row(&mut self, key: K, value: &V) -> Result<()> {
        let mut bytes = encode(value);
        bytes.extend(compute_checksum(key, &bytes));
        self.rows.insert(key.to_stored(), bytes.as_slice())?;
        Ok(())
    }

    /// Inserts a row unless `key` has one.
    pub fn insert_new_row(&mut self, key: K, value: &V) -> Result<()> {
        if self.find_value(key)?.is_none() { self.insert_row(key, value) } else { Ok(()) }
    }

    pub fn remove_rows_from(&mut self, key: K) -> Result<()> {
        self.remove_rows(key..)
    }

    pub fn remove_rows(&mut self, keys: impl RangeBounds<K>) -> Result<()> {
        Ok(self.rows.retain_in(to_stored_bounds(keys), |_, _| false)?)
    }

    pub fn remove_row(&mut self, key: K) -> Result<()> {
        self.rows.remove(key.to_stored())?;
        Ok(())
    }
}
