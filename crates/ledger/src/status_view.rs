//! The provider status tree of one checkpoint.

use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use borsh::BorshSerialize;
use proofledger_types::merkle::{MerkleTree, compute_root, hash_leaf_bytes};
use proofledger_types::{
    ChallengeId, Digest, OwedSlot, ProviderId, StatusProof, decode, hash_owed_slots,
};

use crate::Ledger;
use crate::accounts::{ChangedProviders, PAGE_SIZE};
use crate::parallel::map_items;

/// With fewer changed providers, the tree is hashed on the calling thread.
const MIN_PARALLEL_PROVIDERS: u32 = 16_384;

/// The immutable statuses of all providers. It shares unchanged pages with its predecessor.
pub struct StatusView {
    pages: Vec<Arc<Page>>,
    /// The tree over the roots of the pages.
    upper_tree: MerkleTree,
}

/// The statuses of up to [`PAGE_SIZE`] consecutive providers. The nodes between the leaves and the
/// root are recomputed on demand, which is cheaper than copying them at every checkpoint.
#[derive(Default)]
struct Page {
    /// The concatenated encodings of the statuses.
    bytes: Vec<u8>,
    /// The end of each status in `bytes`.
    end_offsets: Vec<u32>,
    leaves: Vec<Digest>,
    /// The node at height log2([`PAGE_SIZE`]), or the root of the tree if it has no other page.
    root: Digest,
}

impl StatusView {
    /// Builds the tree of a `ledger` whose changed providers have never been taken.
    pub(crate) fn new(ledger: &mut Ledger) -> Self {
        let all_providers = ledger.accounts.take_changed();
        let empty = Self { pages: Vec::new(), upper_tree: MerkleTree::new(Vec::new()) };
        empty.build_successor(ledger, &all_providers)
    }

    pub(crate) fn build_successor(&self, ledger: &Ledger, changed: &ChangedProviders) -> Self {
        let changed_count: u32 = changed.iter().map(|mask| mask.count_ones()).sum();
        let masks: Vec<_> = changed.iter().copied().enumerate().collect();
        let pages = map_items(&masks, changed_count >= MIN_PARALLEL_PROVIDERS, |&(index, mask)| {
            let page = self.pages.get(index).cloned().unwrap_or_default();
            if mask == 0 { page } else { Arc::new(page.build_successor(ledger, index, mask)) }
        });
        Self { upper_tree: MerkleTree::new(pages.iter().map(|page| page.root).collect()), pages }
    }

    /// The value of `Checkpoint::provider_root`.
    pub fn root(&self) -> Digest {
        self.upper_tree.root()
    }

    /// Returns `None` if `provider` was not registered at the checkpoint.
    pub fn prove_status(&self, provider: ProviderId) -> Option<StatusProof> {
        let (page_index, index) =
            (provider.to_usize() / PAGE_SIZE, provider.to_usize() % PAGE_SIZE);
        let page = self.pages.get(page_index).filter(|page| index < page.leaves.len())?;
        let status = decode(&page.bytes[page.get_byte_range(index)]);
        let mut path = page.compute_path(page_index, index);
        path.extend(self.upper_tree.get_path(page_index));
        Some(StatusProof { status: status.expect("a page holds encoded statuses"), path })
    }
}

impl fmt::Debug for StatusView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("StatusView").field(&self.root()).finish()
    }
}

impl Page {
    fn build_successor(&self, ledger: &Ledger, page_index: usize, changed_mask: u64) -> Self {
        let leaf_count = self.leaves.len().max(changed_mask.ilog2() as usize + 1);
        let mut page = Self {
            bytes: Vec::with_capacity(self.bytes.len() + self.bytes.len() / 8),
            end_offsets: Vec::with_capacity(leaf_count),
            leaves: Vec::with_capacity(leaf_count),
            root: Digest::default(),
        };
        for index in 0..leaf_count {
            if changed_mask >> index & 1 == 1 {
                let provider = ProviderId((page_index * PAGE_SIZE + index) as u32);
                let start = page.bytes.len();
                encode_status(ledger, provider, &mut page.bytes)
                    .expect("a Vec accepts every write");
                page.leaves.push(hash_leaf_bytes(&page.bytes[start..]));
            } else {
                page.bytes.extend_from_slice(&self.bytes[self.get_byte_range(index)]);
                page.leaves.push(self.leaves[index]);
            }
            page.end_offsets.push(page.bytes.len() as u32);
        }
        let path = page.compute_path(page_index, 0);
        page.root = compute_root(page.leaves[0], 0, &path).expect("any path reaches leaf 0");
        page
    }

    fn get_byte_range(&self, index: usize) -> Range<usize> {
        let start = index.checked_sub(1).map_or(0, |previous| self.end_offsets[previous]);
        start as usize..self.end_offsets[index] as usize
    }

    /// Returns the path from leaf `index` to `root`.
    fn compute_path(&self, page_index: usize, index: usize) -> Vec<Digest> {
        let mut path = MerkleTree::new(self.leaves.clone()).get_path(index);
        // A short last page is padded up to the height of the full pages before it.
        if page_index > 0 {
            path.resize(PAGE_SIZE.ilog2() as usize, Digest::default());
        }
        path
    }
}

/// Appends the encoding of the provider's `ProviderStatus`, without allocating its lists.
fn encode_status(ledger: &Ledger, provider: ProviderId, bytes: &mut Vec<u8>) -> io::Result<()> {
    let (market, challenges) = (&ledger.state.market, &ledger.state.challenges);
    let account = ledger.accounts.get_account(provider).expect("a changed provider exists");
    let owed_digest = account.owed_digest.get_or_init(|| {
        let describe_slot = |&slot| OwedSlot { slot, content: market.get_content(slot) };
        hash_owed_slots(&account.owed_slots.iter().map(describe_slot).collect::<Vec<_>>())
    });
    let (owed_count, open_count) = (account.owed_slots.len() as u32, account.open_challenge_count);
    (provider, account.collateral, owed_count, owed_digest, &account.proved, open_count)
        .serialize(bytes)?;
    if open_count == 0 {
        return Ok(());
    }
    challenges.iter_open(provider, ChallengeId(0)).try_for_each(|id| {
        let (challenge, batch) =
            challenges.get_challenge(id).expect("an open challenge is retained");
        batch.build_terms(id, challenge.slot).serialize(bytes)
    })
}
