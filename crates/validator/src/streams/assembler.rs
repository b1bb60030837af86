//! Holds each commit until the fragments that it orders are at hand, and requests the missing ones.

mod sources;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use proofledger_consensus::Commit;
use proofledger_types::{
    Bitmap, CommitIndex, Digest, Epoch, Fragment, FragmentRef, StakeTally, ValidatorIndex,
};

use super::order::OrderedPayload;
use crate::{CommitSource, FragmentRequest, FragmentResponse};
use sources::{OpenRequest, Sources};

/// An answer is due within this time plus two round trips.
const BASE_TIMEOUT: Duration = Duration::from_millis(300);
/// The timeout of a group doubles after every second attempt, up to this many times.
const MAX_TIMEOUT_DOUBLINGS: u32 = 6;

/// A commit with all the fragments that it orders.
pub(crate) struct CompleteCommit {
    pub commit: Arc<Commit>,
    pub fragments: Vec<Arc<Fragment>>,
    pub source: CommitSource,
}

/// Missing fragments of one commit that fit in one answer.
struct FetchGroup {
    /// Ascending indexes into the commit's payload.
    indexes: Vec<usize>,
    /// The validators that voted for all of them. They hold more than 1/3 of stake.
    holders: Bitmap,
    /// The peer and the id of the latest request.
    last_request: Option<(ValidatorIndex, u64)>,
    /// The requests that were not refused.
    attempt_count: u32,
    due_at: Duration,
}

struct WaitingCommit {
    commit: Arc<Commit>,
    source: CommitSource,
    references: Vec<FragmentRef>,
    /// In step with `references`.
    fragments: Vec<Option<Arc<Fragment>>>,
    /// All of `fragments` before this index are present.
    complete_count: usize,
    byte_count: usize,
    groups: Vec<FetchGroup>,
}

pub(crate) struct Assembler {
    epoch: Arc<Epoch>,
    /// Consecutive commits, of which the first is incomplete after [`Self::poll_complete`].
    waiting: VecDeque<WaitingCommit>,
    sources: Sources,
    next_timeout: Option<Duration>,
}

impl Assembler {
    pub fn new(epoch: Arc<Epoch>, own_index: ValidatorIndex) -> Self {
        let sources = Sources::new(epoch.clone(), own_index);
        Self { epoch, waiting: VecDeque::new(), sources, next_timeout: None }
    }

    /// Returns the index of the oldest commit that waits.
    pub fn get_first_index(&self) -> Option<CommitIndex> {
        self.waiting.front().map(|waiting| waiting.commit.index)
    }

    /// Returns when the earliest request times out.
    pub fn next_timeout(&self) -> Option<Duration> {
        self.next_timeout
    }

    /// Adds the next commit. `find_fragment` looks up a fragment that the witness holds.
    pub fn push_commit(
        &mut self,
        commit: Arc<Commit>,
        source: CommitSource,
        payload: &OrderedPayload,
        find_fragment: impl Fn(&Digest) -> Option<Arc<Fragment>>,
    ) {
        let references: Vec<_> = payload.iter_fragments().copied().collect();
        let fragments: Vec<_> =
            references.iter().map(|reference| find_fragment(&reference.digest)).collect();
        let is_evaluated_by_peers = matches!(source, CommitSource::Replayed { .. });
        self.waiting.push_back(WaitingCommit {
            groups: self.group_missing(payload, &fragments, is_evaluated_by_peers),
            commit,
            source,
            references,
            fragments,
            complete_count: 0,
            byte_count: payload.count_bytes(),
        });
    }

    /// Once peers have evaluated a commit they have all its fragments, whoever voted.
    fn group_missing(
        &self,
        payload: &OrderedPayload,
        fragments: &[Option<Arc<Fragment>>],
        is_evaluated_by_peers: bool,
    ) -> Vec<FetchGroup> {
        let (committee, limits) = (self.epoch.committee(), self.epoch.limits());
        let everyone =
            StakeTally::from_validators(committee, committee.iter_validators()).into_bitmap();
        let listed = payload.lists.iter().flat_map(|list| {
            let holders = if is_evaluated_by_peers { &everyone } else { &list.voters };
            list.fragments.iter().map(move |reference| (reference.byte_count as usize, holders))
        });
        let (mut groups, mut group_bytes) = (Vec::<FetchGroup>::new(), 0);
        for (index, (byte_count, holders)) in listed.enumerate() {
            if fragments[index].is_some() {
                continue;
            }
            group_bytes += byte_count;
            if let Some(group) = groups.last_mut()
                && group.indexes.len() < FragmentRequest::MAX_FRAGMENTS
                && group_bytes <= limits.get_max_fragment_bytes()
                && self.narrow_holders(&mut group.holders, holders)
            {
                group.indexes.push(index);
                continue;
            }
            group_bytes = byte_count;
            groups.push(FetchGroup {
                indexes: vec![index],
                holders: holders.clone(),
                last_request: None,
                attempt_count: 0,
                due_at: Duration::ZERO,
            });
        }
        groups
    }

    /// Intersects `holders` with `others`, and returns true, if an honest validator remains.
    fn narrow_holders(&self, holders: &mut Bitmap, others: &Bitmap) -> bool {
        if holders == others {
            return true;
        }
        let committee = self.epoch.committee();
        let shared = holders.iter_ones().filter(|&index| others.contains(index));
        let tally = StakeTally::from_validators(
            committee,
            shared.map(|index| ValidatorIndex(index as u16)),
        );
        let has_honest_holder = committee.exceeds_one_third(tally.stake());
        if has_honest_holder {
            *holders = tally.into_bitmap();
        }
        has_honest_holder
    }

    /// Returns the oldest commit if it is complete.
    pub fn poll_complete(
        &mut self,
        find_fragment: impl Fn(&Digest) -> Option<Arc<Fragment>>,
    ) -> Option<CompleteCommit> {
        let first = self.waiting.front_mut()?;
        while let Some(slot) = first.fragments.get_mut(first.complete_count) {
            if slot.is_none() {
                *slot = Some(find_fragment(&first.references[first.complete_count].digest)?);
            }
            first.complete_count += 1;
        }
        let WaitingCommit { commit, source, fragments, .. } = self.waiting.pop_front()?;
        Some(CompleteCommit {
            commit,
            fragments: fragments.into_iter().flatten().collect(),
            source,
        })
    }

    /// Drops the commits that a snapshot covers.
    pub fn discard_through(&mut self, index: CommitIndex) {
        self.waiting.retain(|waiting| waiting.commit.index > index);
    }

    fn find_offset(&self, index: CommitIndex) -> Option<usize> {
        let offset = index.checked_sub(self.get_first_index()?)?;
        (offset < self.waiting.len() as u64).then_some(offset as usize)
    }

    /// Iterates over the fragments that are at hand for the waiting commit `index`.
    pub fn iter_fragments(&self, index: CommitIndex) -> impl Iterator<Item = &Arc<Fragment>> {
        let waiting = self.find_offset(index).map(|offset| &self.waiting[offset]);
        waiting.into_iter().flat_map(|waiting| waiting.fragments.iter().flatten())
    }

    /// Any change of a connection loses the requests that were in flight on it.
    pub fn set_connected(&mut self, peer: ValidatorIndex, is_connected: bool) {
        for request in self.sources.set_connected(peer, is_connected) {
            self.cancel_attempt(peer, &request);
        }
    }

    /// Makes the group of `request` due at once, unless another peer has been asked since.
    fn cancel_attempt(&mut self, peer: ValidatorIndex, request: &OpenRequest) {
        let Some(offset) = self.find_offset(request.commit) else { return };
        let mut groups = self.waiting[offset].groups.iter_mut();
        if let Some(group) = groups.find(|group| group.last_request == Some((peer, request.id))) {
            (group.attempt_count, group.due_at) = (group.attempt_count - 1, Duration::ZERO);
        }
    }

    /// Takes the requested fragments from `response`, even if it is late.
    pub fn handle_response(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        response: FragmentResponse,
    ) {
        let Some(request) = self.sources.close_request(peer, response.request_id) else { return };
        let Some(offset) = self.find_offset(request.commit) else { return };
        let WaitingCommit { references, fragments, .. } = &mut self.waiting[offset];
        // The answer keeps the order of the request, so at most the requested bytes are hashed.
        let (mut indexes, mut byte_count) = (request.indexes.iter(), 0);
        for fragment in response.fragments {
            let size = fragment.count_bytes();
            let is_match = |&&index: &&usize| {
                let FragmentRef { digest, byte_count } = references[index];
                byte_count as usize == size && digest == fragment.digest()
            };
            let Some(&index) = indexes.find(is_match) else { break };
            fragments[index].get_or_insert(fragment);
            byte_count += size;
        }
        if byte_count == request.byte_count {
            self.sources.record_answer(now, &request);
        } else {
            self.sources.record_refusal(now, peer, &request);
            self.cancel_attempt(peer, &request);
        }
    }

    /// Returns the requests to send, for the oldest commits first. A commit waits while
    /// a full fetch window precedes it, of which the evaluator has `evaluating_bytes`.
    pub fn plan_requests(
        &mut self,
        now: Duration,
        round_trip: Duration,
        evaluating_bytes: usize,
        find_fragment: impl Fn(&Digest) -> Option<Arc<Fragment>>,
    ) -> Vec<(ValidatorIndex, FragmentRequest)> {
        let mut requests = Vec::new();
        self.next_timeout = None;
        if self.waiting.is_empty() {
            self.sources.forget_answers();
            return requests;
        }
        let timeout = self.sources.compute_timeout(round_trip);
        let mut free_bytes = self.sources.compute_free_bytes(now, round_trip);
        let mut preceding_bytes = evaluating_bytes;
        'commits: for (offset, waiting) in self.waiting.iter_mut().enumerate() {
            if preceding_bytes >= self.epoch.limits().get_fetch_window_bytes() {
                break;
            }
            preceding_bytes += waiting.byte_count;
            let WaitingCommit { commit, references, fragments, groups, .. } = waiting;
            groups.retain(|group| !group.indexes.is_empty());
            for group in groups.iter_mut().filter(|group| group.due_at <= now) {
                group.indexes.retain(|&index| {
                    let slot = &mut fragments[index];
                    *slot = slot.take().or_else(|| find_fragment(&references[index].digest));
                    slot.is_none()
                });
                if group.indexes.is_empty() {
                    continue;
                }
                let peer =
                    (free_bytes > 0).then(|| self.sources.draw_peer(now, group, offset == 0));
                let Some(peer) = peer.flatten() else { break 'commits };
                let doublings = MAX_TIMEOUT_DOUBLINGS.min(group.attempt_count / 2);
                group.due_at = now + timeout * (1 << doublings);
                group.attempt_count += 1;
                let requested: Vec<_> =
                    group.indexes.iter().map(|&index| references[index]).collect();
                let byte_count: usize =
                    requested.iter().map(|entry| entry.byte_count as usize).sum();
                let mut peers = vec![peer];
                // Rounds continue while evaluation waits, so silent peers must not be tried one by one.
                if offset == 0 && group.attempt_count > 1 {
                    self.sources.draw_holders(now, group, free_bytes / byte_count, &mut peers);
                }
                for peer in peers {
                    let id = self.sources.open_request(now, peer, commit.index, group, byte_count);
                    group.last_request = Some((peer, id));
                    free_bytes = free_bytes.saturating_sub(byte_count);
                    let fragments = requested.clone();
                    requests.push((peer, FragmentRequest { id, commit: commit.index, fragments }));
                }
            }
        }
        self.next_timeout = self.sources.find_next_timeout(now);
        requests
    }
}
