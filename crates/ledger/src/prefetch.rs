//! Loads the records that a group of items will use into the cache. Nothing here changes a result.
//!
//! At ten times the market, almost every first use of a slot, an account or an opening misses the
//! cache. In a loop that does nothing else, the misses of successive items overlap.

use std::hint::black_box;

use proofledger_types::{ChallengeId, Fragment, ProviderId, SlotId, SubmissionBody};

use crate::Ledger;
use crate::payload::Item;

/// The records of this many items fit in the L1 cache.
pub const PREFETCH_GROUP_SIZE: usize = 64;
const CACHE_LINE_BYTES: usize = 64;

/// Loads the submissions, which have left the cache since they were received.
pub fn prefetch_fragment(fragment: &Fragment) {
    for bytes in &fragment.submissions {
        bytes.iter().step_by(CACHE_LINE_BYTES).for_each(|&byte| _ = black_box(byte));
    }
}

impl Ledger {
    /// Loads what the checks of the items of `body` read.
    pub(crate) fn prefetch_checks(&self, body: &SubmissionBody) {
        match *body {
            SubmissionBody::Proofs { ref proofs, .. } => {
                for proof in proofs {
                    black_box(self.accounts.get_owner(proof.slot));
                    black_box(self.state.open_period.proved.contains(proof.slot.to_usize()));
                    self.prefetch_content(proof.slot);
                }
            }
            SubmissionBody::Response { challenge, .. } => self.prefetch_challenge(challenge),
            SubmissionBody::Challenge { slot, .. } => _ = black_box(self.accounts.get_owner(slot)),
            SubmissionBody::Challenges { ref slots, .. } => {
                slots.iter().for_each(|&slot| _ = black_box(self.accounts.get_owner(slot)));
            }
            _ => {}
        }
    }

    /// Loads what applying `items` changes. Each loop needs only what the previous one has loaded.
    pub(crate) fn prefetch_changes(&self, items: &[Item]) {
        let find_challenged_provider = |item: &Item| match *item {
            Item::Proof(slot, placement) => {
                black_box(self.state.open_period.proved.contains(slot.to_usize()));
                black_box(self.accounts.is_proved(placement));
                self.prefetch_account(placement.owner);
                None
            }
            Item::Response(id, _) => {
                self.state.challenges.prefetch_opening(id).map(|target| target.provider)
            }
            Item::Challenge(request, _) => self.accounts.get_owner(request.slot),
            _ => None,
        };
        let mut providers = Vec::with_capacity(items.len());
        providers.extend(items.iter().filter_map(find_challenged_provider));
        for provider in providers {
            self.prefetch_account(provider);
            self.state.challenges.prefetch_provider(provider);
        }
    }

    fn prefetch_account(&self, provider: ProviderId) {
        if let Some(account) = self.accounts.get_account(provider) {
            black_box((account.proved_count, account.open_challenge_count));
        }
    }

    /// Loads what [`Self::get_challenge`] reads.
    pub(crate) fn prefetch_challenge(&self, id: ChallengeId) {
        if let Some(target) = self.state.challenges.prefetch_opening(id) {
            self.prefetch_content(target.slot);
        }
    }

    fn prefetch_content(&self, slot: SlotId) {
        if slot.0 < self.state.market.count_slots() {
            black_box(self.state.market.get_content(slot));
        }
    }
}
