//! The witness's side: holds acknowledged fragments until they are committed or forwarded.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::BorshDeserialize;
use proofledger_consensus::{Commit, Consensus};
use proofledger_ledger::split_payload;
use proofledger_types::{
    CommitIndex, Digest, Epoch, Limits, Round, Submission, SubmissionBody, ValidatorIndex, decode,
};

use super::{Acknowledgement, MAX_ROUNDS_AHEAD, PayloadPosition, PrefixFragment};
use crate::{Admission, Store, StoreError, StoreResult};

/// An author whose due submissions were still pending gets no promises for this many rounds.
const SUSPENSION_ROUNDS: u64 = 300;

#[derive(Clone, Default)]
struct Author {
    /// The concatenated fragments of each label.
    prefixes: BTreeMap<Round, Vec<u8>>,
    suspended_until_round: Round,
}

pub(crate) struct Witness {
    epoch: Arc<Epoch>,
    admission: Admission,
    authors: Vec<Author>,
    /// A lower bound on the ledger's provider count, which saves taking its lock.
    provider_count: u32,
    /// A prefix up to this label may stem from a peer's recovery answer, which can name any author.
    last_adopted_label: Round,
}

impl Witness {
    pub fn new(epoch: Arc<Epoch>, admission: Admission) -> Self {
        let authors = vec![Author::default(); epoch.committee().size()];
        Self { epoch, admission, authors, provider_count: 0, last_adopted_label: Round(0) }
    }

    pub fn admission(&self) -> &Admission {
        &self.admission
    }

    /// Rebuilds the open promises from the fragments and releases in `store`.
    pub fn restore_promises(
        &mut self,
        consensus: &Consensus,
        store: &impl Store,
    ) -> StoreResult<()> {
        let state = consensus.commit_state();
        let next_round = consensus.own_round().max(state.leader_round()) + 1;
        let logged =
            store.read_fragments(next_round.saturating_sub(self.epoch.config().promise_rounds))?;
        let authors = &mut self.authors;
        for (author, fragment) in logged {
            let prefix =
                authors[author.to_usize()].prefixes.entry(fragment.start.round).or_default();
            prefix.truncate(fragment.start.offset as usize);
            prefix.extend_from_slice(&fragment.bytes);
        }
        authors.iter_mut().for_each(|author| author.prefixes.retain(|_, bytes| !bytes.is_empty()));
        // A log from peer protocol version 1 has no releases, so they follow from its commits.
        for index in CommitIndex::iter(CommitIndex(1)..=state.index()).rev() {
            if !self.exceeds_capacity() {
                break;
            }
            let Some(bytes) = store.read_commit(index)? else { break };
            let commit = decode(&bytes).map_err(|error| StoreError(error.into()))?;
            self.release_committed(&commit, |_, _, _| true);
        }
        Ok(())
    }

    /// Promises to forward `fragment`, or returns `None` to refuse it.
    pub fn add_fragment(
        &mut self,
        consensus: &Consensus,
        author: ValidatorIndex,
        fragment: &PrefixFragment,
    ) -> Option<Acknowledgement> {
        let PayloadPosition { round, offset } = fragment.start;
        let provider_count = count_required_providers(&fragment.bytes, self.epoch.limits())?
            .max(fragment.provider_count);
        if provider_count > self.provider_count {
            self.provider_count = self.admission.count_providers();
        }
        let length = offset as usize + fragment.bytes.len();
        let has_capacity = self.has_capacity(round, length, fragment.bytes.len());
        let Author { prefixes, suspended_until_round } = &mut self.authors[author.to_usize()];

        // An own block can be forgotten with its pruned log or lost disk, but then the DAG is above it.
        let last_round = consensus.own_round().max(consensus.highest_round());
        let is_acceptable = (*suspended_until_round..=consensus.highest_round() + MAX_ROUNDS_AHEAD)
            .contains(&round)
            && last_round < round + self.epoch.config().promise_rounds
            && provider_count <= self.provider_count
            && has_capacity
            && match prefixes.get(&round) {
                Some(prefix) => prefix.len() == offset as usize,
                None => offset == 0 && prefixes.len() < self.epoch.limits().prefixes_per_author,
            };
        is_acceptable.then(|| {
            let prefix = prefixes.entry(round).or_default();
            prefix.extend_from_slice(&fragment.bytes);
            let end = PayloadPosition { round, offset: length as u32 };
            Acknowledgement { end, digest: Digest::hash_bytes(prefix) }
        })
    }

    /// Exempts the authors from suspension for every label that can have been promised so far.
    pub fn mark_labels_as_adopted(&mut self, consensus: &Consensus) {
        self.last_adopted_label = consensus.highest_round() + MAX_ROUNDS_AHEAD;
    }

    /// Returns the promised bytes of `author` that are labelled `round`.
    pub fn get_prefix(&self, author: ValidatorIndex, round: Round) -> &[u8] {
        self.authors[author.to_usize()].prefixes.get(&round).map_or(&[], Vec::as_slice)
    }

    /// Iterates over the promised prefixes, with their authors and labels.
    pub fn iter_prefixes(&self) -> impl Iterator<Item = (ValidatorIndex, Round, &[u8])> {
        self.epoch.committee().iter_validators().flat_map(|author| {
            let prefixes = self.authors[author.to_usize()].prefixes.iter();
            prefixes.map(move |(&round, prefix)| (author, round, prefix.as_slice()))
        })
    }

    /// Returns whether a prefix labelled `round` may grow by `added_bytes` to `length`.
    fn has_capacity(&self, round: Round, length: usize, added_bytes: usize) -> bool {
        let (share, shared_bytes) = self.split_capacity();
        length <= self.epoch.limits().prefix_bytes
            && (length <= share || self.count_shared_bytes(round) + added_bytes <= shared_bytes)
    }

    /// The prefixes of one label may all have to go into one block. Returns the bytes that each
    /// author has for itself, and those that busy authors share in order of arrival.
    fn split_capacity(&self) -> (usize, usize) {
        let total = self.epoch.limits().forwarded_bytes;
        ((total - total / 3) / self.authors.len(), total / 3)
    }

    fn count_shared_bytes(&self, label: Round) -> usize {
        let (share, _) = self.split_capacity();
        let prefixes = self.authors.iter().filter_map(|author| author.prefixes.get(&label));
        prefixes.map(|prefix| prefix.len().saturating_sub(share)).sum()
    }

    fn exceeds_capacity(&self) -> bool {
        let (_, shared_bytes) = self.split_capacity();
        let mut labels = self.authors.iter().flat_map(|author| author.prefixes.keys());
        labels.any(|&label| self.count_shared_bytes(label) > shared_bytes)
    }

    /// Ends the promises that the evaluated `commit` fulfills, and returns their authors and labels.
    ///
    /// A block below the label can precede the obligation in the order, because the evidence for a
    /// small file does not depend on the seed. The ledger then decides, for one prefix per block,
    /// so that the work is bounded by the size of the block.
    pub fn release_evaluated(
        &mut self,
        commit: &Commit,
        ignored_blocks: &[u32],
    ) -> Vec<(ValidatorIndex, Round)> {
        let (admission, mut checked_index) = (self.admission.clone(), None);
        self.release_committed(commit, |index, label, prefix| {
            !ignored_blocks.contains(&(index as u32))
                && (commit.blocks[index].round() >= label
                    || checked_index.replace(index) != Some(index)
                        && list_pending(&admission, prefix).is_empty())
        })
    }

    /// Removes each prefix with which a block of its author in `commit` starts, if `is_eligible`
    /// accepts the index of the block, the label and the prefix.
    fn release_committed(
        &mut self,
        commit: &Commit,
        mut is_eligible: impl FnMut(usize, Round, &[u8]) -> bool,
    ) -> Vec<(ValidatorIndex, Round)> {
        let mut released = Vec::new();
        for (index, block) in commit.blocks.iter().enumerate() {
            let prefixes = &mut self.authors[block.author().to_usize()].prefixes;
            if !prefixes.is_empty()
                && let Some((_, submissions)) = split_payload(block.payload(), self.epoch.limits())
            {
                let removed = prefixes.extract_if(.., |&label, prefix| {
                    submissions.starts_with(prefix) && is_eligible(index, label, prefix)
                });
                released.extend(removed.map(|(label, _)| (block.author(), label)));
            }
        }
        released
    }

    /// Returns the submissions that the own block at `round` has been promised to contain. Promises
    /// for rounds that this validator passed over have lapsed.
    pub fn take_due_submissions(&mut self, round: Round) -> Vec<Submission> {
        let Some(due_label) = round.checked_sub(self.epoch.config().promise_rounds) else {
            return Vec::new();
        };
        let mut due_submissions = Vec::new();
        for author in &mut self.authors {
            let prefix = author.prefixes.remove(&due_label);
            author.prefixes.retain(|&label, _| label > due_label);
            let Some(prefix) = prefix else { continue };
            let mut pending = list_pending(&self.admission, &prefix);
            if !pending.is_empty() {
                if due_label > self.last_adopted_label {
                    author.suspended_until_round = round + SUSPENSION_ROUNDS;
                }
                self.admission.retain_authentic(&mut pending);
            }
            due_submissions.extend(pending);
        }
        due_submissions
    }
}

/// Returns the submissions of `prefix` that can still affect a verdict.
fn list_pending(admission: &Admission, mut prefix: &[u8]) -> Vec<Submission> {
    let mut submissions =
        std::iter::from_fn(|| Submission::deserialize(&mut prefix).ok()).collect();
    admission.retain_pending(&mut submissions);
    submissions
}

/// Returns how many providers a ledger needs to know every signer of `bytes`, or `None` unless they
/// are one or more whole proofs and responses that fit in a prefix.
fn count_required_providers(mut bytes: &[u8], limits: &Limits) -> Option<u32> {
    let mut provider_count = None;
    while (1..=limits.prefix_bytes).contains(&bytes.len()) {
        let (SubmissionBody::Proofs { provider, .. } | SubmissionBody::Response { provider, .. }) =
            Submission::deserialize(&mut bytes).ok()?.body
        else {
            return None;
        };
        provider_count = provider_count.max(Some(provider.0.checked_add(1)?));
    }
    provider_count
}
