//! The retained extent challenges, and the limits on their rate.
//!
//! Each is an ordinary opening with one member. Only what other challenges lack is kept here.

use std::collections::{HashMap, VecDeque};
use std::io::{self, Read, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{ChallengeId, ChallengeRequest, Parameters, ProviderId, Round};

use super::capacity::{Filer, UnclosedOpenings};

/// The network's limit, as a multiple of `provider_extent_limit`.
const NETWORK_LIMIT_FACTOR: usize = 16;
/// In this fraction of a response window, as a divisor, at most `provider_extent_limit` extents are
/// filed. That rate exceeds the network's limit with both reserves, so it only spreads a burst.
const BURST_WINDOW_DIVISOR: u64 = 32;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct FiledExtent {
    challenge: ChallengeId,
    request: ChallengeRequest,
    provider: ProviderId,
    leader_round: Round,
}

#[derive(Default)]
pub struct ExtentChallenges {
    /// In ascending order of `challenge`.
    entries: VecDeque<FiledExtent>,
    /// It uses SipHash, because customers choose the keys freely.
    requests: HashMap<ChallengeRequest, ChallengeId>,
    /// The unclosed entries of each provider, and under `None` those of the network.
    unclosed: UnclosedOpenings<Option<ProviderId>>,
}

impl ExtentChallenges {
    pub fn find_request(&self, request: ChallengeRequest) -> Option<ChallengeId> {
        self.requests.get(&request).copied()
    }

    pub fn get_extent_index(&self, id: ChallengeId) -> Option<u64> {
        let index = self.entries.binary_search_by_key(&id, |entry| entry.challenge).ok()?;
        self.entries[index].request.extent_index
    }

    /// Iterates over the extent challenges among `ids`, with their extents.
    pub fn iter_extents(
        &self,
        ids: Range<ChallengeId>,
    ) -> impl Iterator<Item = (ChallengeId, u64)> {
        let entries = self.entries.range(self.find_indexes(ids));
        entries.filter_map(|entry| Some((entry.challenge, entry.request.extent_index?)))
    }

    fn find_indexes(&self, ids: Range<ChallengeId>) -> Range<usize> {
        let count_below = |id| self.entries.partition_point(|entry| entry.challenge < id);
        count_below(ids.start)..count_below(ids.end)
    }

    /// Returns whether the commit at `leader_round` may file an extent of `provider` for `filer`.
    pub fn has_capacity(
        &self,
        parameters: &Parameters,
        provider: ProviderId,
        filer: Filer,
        leader_round: Round,
    ) -> bool {
        let limit = parameters.get_provider_extent_limit() as usize;
        let burst_rounds = parameters.response_window_rounds.div_ceil(BURST_WINDOW_DIVISOR);
        let burst_start = self.entries.len().checked_sub(limit).and_then(|it| self.entries.get(it));
        let window_index = leader_round.0 / parameters.response_window_rounds;
        let is_below = |(scope, limit)| {
            let count = self.unclosed.count_openings(scope);
            self.unclosed.has_capacity(scope, filer, (count, limit), window_index)
        };
        burst_start.is_none_or(|entry| entry.leader_round + burst_rounds <= leader_round)
            && [(Some(provider), limit), (None, NETWORK_LIMIT_FACTOR * limit)]
                .into_iter()
                .all(is_below)
    }

    /// `challenge` must exceed every earlier one.
    pub fn add_challenge(
        &mut self,
        challenge: ChallengeId,
        request: ChallengeRequest,
        provider: ProviderId,
        leader_round: Round,
    ) {
        self.entries.push_back(FiledExtent { challenge, request, provider, leader_round });
        self.requests.insert(request, challenge);
        for scope in [Some(provider), None] {
            self.unclosed.add_opening(scope, request.customer);
        }
    }

    /// Stops counting `ids` toward the limits. None of them may have been closed before.
    pub fn close_challenges(&mut self, ids: Range<ChallengeId>) {
        for entry in self.entries.range(self.find_indexes(ids)) {
            for scope in [Some(entry.provider), None] {
                self.unclosed.remove_opening(scope, entry.request.customer);
            }
        }
    }

    /// Forgets the closed challenges below `first_retained`.
    pub fn prune_history(&mut self, first_retained: ChallengeId) {
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.challenge < first_retained)
        {
            self.requests.remove(&entry.request);
        }
    }
}

impl BorshSerialize for ExtentChallenges {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.entries.serialize(writer)
    }
}

/// The result counts every entry as unclosed.
impl BorshDeserialize for ExtentChallenges {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut extents = Self::default();
        for entry in Vec::<FiledExtent>::deserialize_reader(reader)? {
            extents.add_challenge(
                entry.challenge,
                entry.request,
                entry.provider,
                entry.leader_round,
            );
        }
        Ok(extents)
    }
}
