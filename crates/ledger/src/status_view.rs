//! The provider status tree of one checkpoint.

use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use borsh::BorshSerialize;
use proofledger_types::merkle::{MerkleTree, hash_leaf_bytes, hash_node};
use proofledger_types::{
    ChallengeId, Digest, Offer, OwedSlot, ProviderId, ProviderStatus, StatusExtension, StatusProof,
    decode, hash_owed_slots,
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

/// The statuses of up to [`PAGE_SIZE`] consecutive providers.
#[derive(Default)]
struct Page {
    /// The concatenated encodings of the statuses.
    bytes: Vec<u8>,
    /// The end of each status in `bytes`.
    end_offsets: Vec<u32>,
    tree: MerkleTree,
    /// The node at height log2([`PAGE_SIZE`]), or the root of the tree if it has no other page.
    root: Digest,
    /// The offers of each provider that has any.
    offers: Vec<(ProviderId, Arc<[Offer]>)>,
}

impl StatusView {
    /// Builds the tree of a `ledger` whose changed providers have never been taken.
    pub(crate) fn new(ledger: &mut Ledger) -> Self {
        let all_providers = ledger.accounts.take_changed();
        let empty = Self { pages: Vec::new(), upper_tree: MerkleTree::default() };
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

    /// Returns the offers to `provider` at the checkpoint, in ascending order of slot.
    pub fn get_offers(&self, provider: ProviderId) -> &[Offer] {
        let page = self.pages.get(provider.to_usize() / PAGE_SIZE);
        let entry = page.and_then(|page| page.offers.iter().find(|entry| entry.0 == provider));
        entry.map_or(&[], |(_, offers)| offers)
    }

    /// Returns the length of the encoded status, or 0 if `provider` was not registered.
    pub fn count_status_bytes(&self, provider: ProviderId) -> usize {
        self.find_status(provider).map_or(0, |(page, index)| page.get_byte_range(index).len())
    }

    fn find_status(&self, provider: ProviderId) -> Option<(&Page, usize)> {
        let (page, index) =
            (self.pages.get(provider.to_usize() / PAGE_SIZE)?, provider.to_usize() % PAGE_SIZE);
        (index < page.end_offsets.len()).then_some((page, index))
    }

    /// Returns `None` if `provider` was not registered at the checkpoint.
    pub fn prove_status(&self, provider: ProviderId) -> Option<StatusProof> {
        let ((page, index), page_index) =
            (self.find_status(provider)?, provider.to_usize() / PAGE_SIZE);
        let status = decode(&page.bytes[page.get_byte_range(index)]);
        let mut path = Vec::with_capacity((self.pages.len() * PAGE_SIZE).ilog2() as usize + 1);
        path.extend(page.tree.iter_path(index));
        let padding_count = count_padding_levels(page_index, page.end_offsets.len());
        path.resize(path.len() + padding_count, Digest::default());
        path.extend(self.upper_tree.iter_path(page_index));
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
        let leaf_count = self.end_offsets.len().max(changed_mask.ilog2() as usize + 1);
        let mut bytes = Vec::with_capacity(self.bytes.len() + self.bytes.len() / 8);
        let (mut end_offsets, mut leaves) =
            (Vec::with_capacity(leaf_count), Vec::with_capacity(leaf_count));
        for index in 0..leaf_count {
            if changed_mask >> index & 1 == 1 {
                let provider = ProviderId((page_index * PAGE_SIZE + index) as u32);
                let start = bytes.len();
                encode_status(ledger, provider, &mut bytes).expect("a Vec accepts every write");
                leaves.push(hash_leaf_bytes(&bytes[start..]));
            } else {
                bytes.extend_from_slice(&self.bytes[self.get_byte_range(index)]);
                leaves.push(self.tree.get_leaf(index));
            }
            end_offsets.push(bytes.len() as u32);
        }
        let tree = MerkleTree::new(leaves);
        let padding = 0..count_padding_levels(page_index, leaf_count);
        let root = padding.fold(tree.root(), |node, _| hash_node(&node, &Digest::default()));
        let providers = (page_index * PAGE_SIZE) as u32..((page_index + 1) * PAGE_SIZE) as u32;
        let offers = ledger.state.market.offers.iter_providers(providers);
        let offers = offers.map(|(&provider, own)| (provider, own.get_hashed_list().1.clone()));
        Self { bytes, end_offsets, tree, root, offers: offers.collect() }
    }

    fn get_byte_range(&self, index: usize) -> Range<usize> {
        let start = index.checked_sub(1).map_or(0, |previous| self.end_offsets[previous]);
        start as usize..self.end_offsets[index] as usize
    }
}

/// Returns the levels by which a short last page is padded to the height of the pages before it.
fn count_padding_levels(page_index: usize, leaf_count: usize) -> usize {
    if page_index == 0 { 0 } else { (PAGE_SIZE / leaf_count).ilog2() as usize }
}

/// Appends the encoding of the provider's `ProviderStatus`, without allocating its lists.
fn encode_status(ledger: &Ledger, provider: ProviderId, bytes: &mut Vec<u8>) -> io::Result<()> {
    let (market, challenges) = (&ledger.state.market, &ledger.state.challenges);
    let account = ledger.accounts.get_account(provider).expect("a changed provider exists");
    let owed_digest = account.owed_digest.get_or_init(|| {
        let describe_slot = |&slot| OwedSlot { slot, content: market.get_content(slot) };
        hash_owed_slots(&account.owed_slots.iter().map(describe_slot).collect::<Vec<_>>())
    });
    let is_heartbeat_required = ledger.heartbeat_samples().contains(provider);
    let has_keys = ledger.epoch.config().has_lifecycle_operations;
    let record = has_keys.then(|| market.get_provider(provider)).flatten();
    let registered_key = record.map(|record| record.public_key);
    let extension = StatusExtension { registered_key, is_heartbeat_required };
    let (lifecycle, offers) = (ledger.get_lifecycle(provider), ledger.summarize_offers(provider));
    ProviderStatus::write_prefix(&lifecycle, extension, offers.as_ref(), bytes)?;
    let owed_count = account.owed_slots.len() as u32;
    let open_count =
        ledger.epoch.config().max_status_openings.min(account.open_challenge_count as usize);
    (provider, account.collateral, owed_count, owed_digest, &account.proved, open_count as u32)
        .serialize(bytes)?;
    if open_count == 0 {
        return Ok(());
    }
    challenges.iter_open(provider, ChallengeId(0)).take(open_count).try_for_each(|id| {
        challenges.get_challenge(id).expect("an open challenge is retained").terms.serialize(bytes)
    })
}
