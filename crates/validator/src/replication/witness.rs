//! The witness's side: holds acknowledged fragments until they are committed or forwarded.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::BorshDeserialize;
use proofledger_consensus::{Commit, Consensus};
use proofledger_ledger::split_payload;
use proofledger_types::{Chain, Digest, Round, Submission, ValidatorIndex};

use super::{Acknowledgement, Fragment, MAX_ROUNDS_AHEAD, PayloadPosition, get_forward_distance};
use crate::Admission;

/// An author whose submissions had to be forwarded gets no promises for this many rounds.
const SUSPENSION_ROUNDS: Round = 300;

#[derive(Clone, Default)]
struct Author {
    /// The concatenated fragments of each label.
    prefixes: BTreeMap<Round, Vec<u8>>,
    suspended_until_round: Round,
}

pub(crate) struct Witness {
    chain: Arc<Chain>,
    admission: Admission,
    authors: Vec<Author>,
    /// A lower bound on the ledger's provider count, which saves taking its lock.
    provider_count: u32,
}

impl Witness {
    /// `logged` holds the fragments that were acknowledged before a restart, in log order.
    pub fn new(
        chain: Arc<Chain>,
        admission: Admission,
        logged: Vec<(ValidatorIndex, Fragment)>,
    ) -> Self {
        let mut authors = vec![Author::default(); chain.committee().size()];
        for (author, fragment) in logged {
            let prefix =
                authors[author.to_usize()].prefixes.entry(fragment.start.round).or_default();
            // A label starts again only after its earlier prefix was committed.
            prefix.truncate(fragment.start.offset as usize);
            prefix.extend_from_slice(&fragment.bytes);
        }
        Self { chain, admission, authors, provider_count: 0 }
    }

    /// Promises to forward `fragment`, or returns `None` to refuse it.
    pub fn add_fragment(
        &mut self,
        consensus: &Consensus,
        author: ValidatorIndex,
        fragment: &Fragment,
    ) -> Option<Acknowledgement> {
        let PayloadPosition { round, offset } = fragment.start;
        if fragment.provider_count > self.provider_count {
            self.provider_count = self.admission.count_providers();
        }
        let length = offset as usize + fragment.bytes.len();
        let has_capacity = self.has_capacity(round, length, fragment.bytes.len());
        let Author { prefixes, suspended_until_round } = &mut self.authors[author.to_usize()];

        // An own block can be forgotten with its pruned log or lost disk, but then the DAG is above it.
        let last_round = consensus.own_round().max(consensus.highest_round());
        let is_acceptable = (*suspended_until_round..=consensus.highest_round() + MAX_ROUNDS_AHEAD)
            .contains(&round)
            && last_round < round + get_forward_distance(&self.chain)
            && fragment.provider_count <= self.provider_count
            && has_capacity
            && !fragment.bytes.is_empty()
            && match prefixes.get(&round) {
                Some(prefix) => prefix.len() == offset as usize,
                None => offset == 0 && prefixes.len() < self.chain.limits().prefixes_per_author,
            };
        is_acceptable.then(|| {
            let prefix = prefixes.entry(round).or_default();
            prefix.extend_from_slice(&fragment.bytes);
            let end = PayloadPosition { round, offset: length as u32 };
            Acknowledgement { end, digest: Digest::hash_bytes(prefix) }
        })
    }

    /// Returns the promised bytes of `author` that are labelled `round`.
    pub fn get_prefix(&self, author: ValidatorIndex, round: Round) -> &[u8] {
        self.authors[author.to_usize()].prefixes.get(&round).map_or(&[], Vec::as_slice)
    }

    /// Iterates over the promised prefixes, with their authors and labels.
    pub fn iter_prefixes(&self) -> impl Iterator<Item = (ValidatorIndex, Round, &[u8])> {
        self.chain.committee().iter_validators().flat_map(|author| {
            let prefixes = self.authors[author.to_usize()].prefixes.iter();
            prefixes.map(move |(&round, prefix)| (author, round, prefix.as_slice()))
        })
    }

    /// Returns whether a prefix labelled `round` may grow by `added_bytes` to `length`.
    fn has_capacity(&self, round: Round, length: usize, added_bytes: usize) -> bool {
        // Two thirds are split equally. The rest goes, in order of arrival, to busy authors.
        let limits = self.chain.limits();
        let shared_bytes = limits.forwarded_bytes / 3;
        let share = (limits.forwarded_bytes - shared_bytes) / self.authors.len();
        let prefixes = self.authors.iter().filter_map(|author| author.prefixes.get(&round));
        let shared_lengths = prefixes.map(|prefix| prefix.len().saturating_sub(share));
        length <= limits.prefix_bytes
            && (length <= share || shared_lengths.sum::<usize>() + added_bytes <= shared_bytes)
    }

    /// Forgets the prefixes that `commit` orders.
    pub fn release_committed(&mut self, commit: &Commit) {
        for block in &commit.blocks {
            let prefixes = &mut self.authors[block.author().to_usize()].prefixes;
            if !prefixes.is_empty()
                && let Some((_, submissions)) = split_payload(block.payload(), self.chain.limits())
            {
                prefixes.retain(|_, prefix| !submissions.starts_with(prefix));
            }
        }
    }

    /// Returns the submissions that the own block at `round` has been promised to contain. Promises
    /// for rounds that this validator passed over have lapsed.
    pub fn take_due_submissions(&mut self, round: Round) -> Vec<Submission> {
        let Some(due_label) = round.checked_sub(get_forward_distance(&self.chain)) else {
            return Vec::new();
        };
        let mut due_submissions = Vec::new();
        for author in &mut self.authors {
            let prefix = author.prefixes.remove(&due_label);
            author.prefixes.retain(|&label, _| label > due_label);
            let Some(mut unread) = prefix.as_deref() else { continue };
            let submissions = std::iter::from_fn(|| Submission::deserialize(&mut unread).ok());
            let pending = self.admission.select_pending(submissions.collect());
            if !pending.is_empty() {
                author.suspended_until_round = round + SUSPENSION_ROUNDS;
            }
            due_submissions.extend(pending);
        }
        due_submissions
    }
}
