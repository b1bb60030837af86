//! Answers a peer's request for ordered fragments, from memory or from the log.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;

use proofledger_types::{CommitIndex, Digest, Fragment, FragmentRef, Limits, Round};

use crate::{FragmentRequest, FragmentResponse, Store, StoreResult};

/// Ordered fragments stay in memory for this many rounds, so that a peer that is not far behind
/// causes no disk read.
const RETAINED_ROUNDS: u64 = 20;

impl FragmentRequest {
    /// The most fragments that one request gets.
    pub const MAX_FRAGMENTS: usize = 256;

    /// Iterates over the first requested fragments, as many as one answer may hold.
    fn iter_served(&self, limits: &Limits) -> impl Iterator<Item = &FragmentRef> {
        let mut free_bytes = limits.get_max_fragment_bytes();
        self.fragments.iter().take(Self::MAX_FRAGMENTS).map_while(move |reference| {
            free_bytes = free_bytes.checked_sub(reference.byte_count as usize)?;
            Some(reference)
        })
    }

    /// Returns the most bytes of fragments that the answer has.
    pub(crate) fn count_answer_bytes(&self, limits: &Limits) -> usize {
        self.iter_served(limits).map(|reference| reference.byte_count as usize).sum()
    }

    /// Builds the answer from what `find_fragment` finds. A fragment of another size than the request
    /// states is left out, because the peer is charged for the stated size.
    pub(crate) fn build_response(
        &self,
        limits: &Limits,
        mut find_fragment: impl FnMut(&Digest) -> Option<Arc<Fragment>>,
    ) -> FragmentResponse {
        let fragments = self.iter_served(limits).filter_map(|reference| {
            let fragment = find_fragment(&reference.digest)?;
            (fragment.count_bytes() == reference.byte_count as usize).then_some(fragment)
        });
        FragmentResponse { request_id: self.id, fragments: fragments.collect() }
    }

    /// Builds the answer from the log. It reads only fragments of the stated size, and hashes none.
    pub(crate) fn read_response(
        &self,
        store: &impl Store,
        limits: &Limits,
    ) -> StoreResult<FragmentResponse> {
        let requested: HashSet<_> = self.iter_served(limits).collect();
        let mut digests = Vec::new();
        let fragments = store.read_payload(self.commit, |reference| {
            let is_requested = requested.contains(reference);
            digests.extend(is_requested.then_some(reference.digest));
            is_requested
        })?;
        let mut found: HashMap<_, _> =
            digests.into_iter().zip(fragments.unwrap_or_default()).collect();
        Ok(self.build_response(limits, |digest| found.remove(digest)))
    }
}

struct RecentPayload {
    index: CommitIndex,
    leader_round: Round,
    fragments: Vec<Arc<Fragment>>,
    byte_count: usize,
}

/// The payloads of the last complete commits, up to `Limits::retained_bytes`.
#[derive(Default)]
pub(crate) struct RecentPayloads {
    payloads: VecDeque<RecentPayload>,
    byte_count: usize,
}

impl RecentPayloads {
    pub fn push_payload(
        &mut self,
        limits: &Limits,
        index: CommitIndex,
        leader_round: Round,
        fragments: Vec<Arc<Fragment>>,
    ) {
        let byte_count = fragments.iter().map(|entry| entry.reference().byte_count as usize).sum();
        self.byte_count += byte_count;
        self.payloads.push_back(RecentPayload { index, leader_round, fragments, byte_count });
        while let Some(oldest) = self.payloads.pop_front_if(|oldest| {
            oldest.leader_round + RETAINED_ROUNDS < leader_round
                || self.byte_count > limits.retained_bytes
        }) {
            self.byte_count -= oldest.byte_count;
        }
    }

    pub fn get_payload(&self, index: CommitIndex) -> Option<&[Arc<Fragment>]> {
        let payload = self.payloads.iter().find(|payload| payload.index == index)?;
        Some(&payload.fragments)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::streams::fixtures::build_fragment;

    #[test]
    fn answer_never_exceeds_what_the_request_is_charged_for() {
        let limits = Limits::default();
        let [small, large] = [10, 200 << 10].map(|byte_count| build_fragment(1, byte_count));
        let understated = FragmentRef { byte_count: 1, ..large.reference() };
        for (fragments, expected_count) in [
            (vec![small.reference(); 1000], FragmentRequest::MAX_FRAGMENTS),
            (vec![large.reference(); 10], 2),
            (vec![understated, small.reference()], 1),
        ] {
            let request = FragmentRequest { id: 0, commit: CommitIndex(1), fragments };
            let response = request.build_response(&limits, |digest| {
                [&small, &large].into_iter().find(|fragment| fragment.digest() == *digest).cloned()
            });
            let sizes = response.fragments.iter().map(|fragment| fragment.count_bytes());
            assert!(sizes.sum::<usize>() <= request.count_answer_bytes(&limits));
            assert_eq!(response.fragments.len(), expected_count);
        }
    }

    #[test]
    fn recent_payloads_are_limited_by_rounds_and_by_bytes() {
        let limits = Limits { retained_bytes: 1000, ..Limits::default() };
        let mut recent = RecentPayloads::default();
        let steps =
            [(1, 10, &[1][..]), (21, 400, &[1, 21]), (22, 400, &[21, 22]), (23, 400, &[22, 23])];
        for (round, byte_count, expected) in steps {
            let fragments = vec![build_fragment(round, byte_count)];
            recent.push_payload(&limits, CommitIndex(round), Round(round), fragments);
            let retained =
                (0..30).filter(|&index| recent.get_payload(CommitIndex(index)).is_some());
            assert_eq!(Vec::from_iter(retained), expected);
        }
    }
}
