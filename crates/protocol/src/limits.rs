//! The size and count limits of a validator. Tests lower them, so that short runs reach them.

use std::ops::RangeInclusive;

use crate::FragmentBody;

/// The largest binary encoding of a [`SubmitRequest`].
pub const MAX_SUBMIT_BYTES: usize = 512 * 1024;
/// The most items in a [`SubmitRequest`].
pub const MAX_SUBMIT_ITEMS: usize = 4096;
/// An upper bound on the encoding of a checkpoint with a certificate.
pub const MAX_CHECKPOINT_BYTES: usize = 1024;

/// Defines [`Limits`] from entries of the form `name: minimum..=default`. A minimum may name
/// earlier fields, and must not decrease when they grow.
macro_rules! define_limits {
    ($($(#[$doc:meta])* $name:ident: $range:expr,)*) => {
        /// Upper limits, which all validators of a network must share. A node always uses the
        /// default, and the chain id does not cover them.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct Limits {
            $($(#[$doc])* pub $name: usize,)*
        }

        impl Limits {
            /// Calls `choose_value` with the name and the valid range of each field, in order. The
            /// result is valid if every value lies in its range, which ends at the default.
            pub fn from_fn(
                mut choose_value: impl FnMut(&'static str, RangeInclusive<usize>) -> usize,
            ) -> Self {
                $(let $name = choose_value(stringify!($name), $range);)*
                Self { $($name,)* }
            }

            /// Checks each field against its range, and so the relations between the fields.
            pub fn validate(&self) -> Result<(), LimitError> {
                let Self { $($name,)* } = *self;
                $(check_range(stringify!($name), $name, $range)?;)*
                Ok(())
            }
        }
    };
}

define_limits! {
    /// The encoded submissions of one request. The host enforces it.
    submit_bytes: 1024..=MAX_SUBMIT_BYTES,
    /// The items of one request. The host enforces it.
    submit_items: 1..=MAX_SUBMIT_ITEMS,

    /// The items of a block or a fragment; one with more is ignored.
    block_items: submit_items..=49_152,
    /// The votes of a block; one with more is ignored. Older unsent votes are dropped, so the minimum
    /// exceeds the checkpoints that usually close between two own blocks.
    block_votes: 8..=64,
    /// A signer's queued submissions, from which its next one is refused.
    signer_queue_bytes: 1..=1 << 20,
    /// The size of the mempool from which each signer may queue only 1/32 of that.
    mempool_bytes: 1..=256 << 20,

    /// The unevaluated fragments that a validator holds, which the authors share equally. Each
    /// author's share is at least two fragments of the largest size.
    receive_window_bytes: 1..=256 << 20,
    /// The fragments of one author that a validator holds. An honest author has at most about 2,000.
    held_fragments: 64..=4096,

    /// The unanswered challenges of one provider, in protocol version 1.
    open_challenges_per_provider: 1..=1 << 18,
    /// The unanswered challenges of all providers, in protocol version 1.
    open_challenges: open_challenges_per_provider..=1 << 21,
    /// The challenges in memory, including answered and closed ones.
    retained_challenges: open_challenges..=1 << 23,
    /// The part of a provider's limit on unclosed openings that does not depend on its slots.
    base_provider_openings: 4..=512,
    /// The offers to one provider. It bounds the size of their certified list.
    offers_per_provider: 1..=1 << 17,
    /// The offers to all providers.
    offers: offers_per_provider..=1 << 22,
    /// The slashes of one record. Further certified misses are slashed after the next checkpoint.
    slashes_per_checkpoint: 1..=1 << 20,
    /// The slots or challenges in one part of a snapshot, and the bytes from which a part is a segment.
    segment_items: 16..=1 << 15,
    /// The uncertified own checkpoints, and the votes of one author. A later certificate covers a
    /// dropped one. The minimum exceeds the checkpoints that close while one is being certified.
    pending_checkpoints: 32..=256,

    /// The waiting blocks of one peer, from which those far above the DAG are dropped.
    waiting_bytes: 64 << 10..=8 << 20,
    /// The uncommitted blocks by equivocators that one block may cite, while commits do not stall.
    equivocation_bytes: 16 << 10..=4 << 20,
    /// The queries of one fetch request, and the open queries that one peer causes.
    fetch_queries: 4..=256,
    /// A fetch response ends with the block that takes it to this size.
    fetch_response_bytes: 4 << 10..=4 << 20,
    /// The blocks below the shared floor, which are kept only to serve fetches.
    retained_bytes: 0..=32 << 20,
    /// The unverified blocks at which verification no longer waits for a larger batch.
    unverified_bytes: 1..=8 << 20,

    /// The log writes that do not yet cause a sync.
    dirty_log_bytes: 1..=24 << 20,
    /// Catch-up pauses while this much awaits the evaluator or the disk.
    catch_up_backlog_bytes: dirty_log_bytes..=48 << 20,
    /// Blocks are dropped while this much awaits the evaluator or the disk. Catch-up replaces them.
    backlog_bytes: catch_up_backlog_bytes..=192 << 20,

    /// The hash chain in the evidence for a backfilled verdict, if any peer has the certificates for that.
    backfill_checkpoints: 1..=32,
    /// The summaries of one summary page, and the items of one blob.
    catch_up_items: backfill_checkpoints + 1..=512,
    /// The length of every chunk of a blob except the last, which is shorter.
    blob_chunk_bytes: (backfill_checkpoints + 1) * MAX_CHECKPOINT_BYTES..=2 << 20,
    /// The ranges of commits that are being downloaded or await their turn.
    catch_up_ranges: 1..=8,
    /// The further ranges, and chunks per peer, that are requested at once over a slow link.
    slow_link_chunks: 1..=32,

    /// The estimated CPU time that each peer may cost, beside one full block per round.
    peer_us_per_second: 4_000..=8_000,
    /// The further CPU time that the peers in need share.
    peer_pool_us_per_second: 20_000..=200_000,
    /// The unused CPU time that a peer can save for its messages, and again for its requests.
    peer_burst_us: 1_000..=10_000,
    /// The queued messages of a throttled peer. A node stops reading before it reaches this.
    peer_deferred_bytes: 16 << 20..=32 << 20,
    /// The queued requests of one peer. Past this, the oldest are dropped.
    peer_request_bytes: 32 << 10..=256 << 10,
    /// A peer's requests wait while this much is unsent to it.
    peer_unsent_bytes: 1..=2 << 20,
}

impl Limits {
    /// Returns the size of the commits whose fragments may be requested at once. A window of only a
    /// few commits would take one round trip for each, and so never gain on the network.
    pub fn get_fetch_window_bytes(&self) -> usize {
        self.catch_up_backlog_bytes.max(128 << 10)
    }

    /// Returns the longest encoding of a fragment, which can hold any one request. A submission is
    /// up to two bytes longer there, because its signature is optional and has a key index.
    pub fn get_max_fragment_bytes(&self) -> usize {
        let added_bytes = (FragmentBody::BYTES_PER_SUBMISSION + 2) * self.submit_items;
        FragmentBody::EMPTY_BYTES + self.submit_bytes + added_bytes
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self::from_fn(|_, range| *range.end())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("limit {name} is {value}, but the other limits require {range:?}")]
pub struct LimitError {
    pub name: &'static str,
    pub value: usize,
    pub range: RangeInclusive<usize>,
}

fn check_range(
    name: &'static str,
    value: usize,
    range: RangeInclusive<usize>,
) -> Result<(), LimitError> {
    if range.contains(&value) { Ok(()) } else { Err(LimitError { name, value, range }) }
}
