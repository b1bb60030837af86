//! Fetches the customers of backfilled challenges. No certificate covers them, so more than 1/3 of
//! stake must attest the digest of each range. One of those peers then sends the values.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use proofledger_types::{
    ChallengeId, Committee, CustomerId, Digest, Stake, StakeTally, ValidatorIndex,
};

use crate::{ArchiveCommand, CustomerRequest, CustomerResponse};

/// The most challenges that one request names.
pub const MAX_CUSTOMER_COUNT: u32 = 1 << 16;
/// The timeout of the first attempt, besides two round trips. It doubles up to 5 times.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

pub fn hash_customers(customers: &[CustomerId]) -> Digest {
    Digest::hash_value("proofledger/v4/customers", customers)
}

#[derive(Default)]
pub(super) struct CustomerFetch {
    /// The challenges that are not yet requested. No range spans two checkpoints, because the history
    /// stores and salvages customers by checkpoint.
    remaining: VecDeque<Range<u64>>,
    /// These run concurrently, and name at most `MAX_CUSTOMER_COUNT` challenges in total.
    queries: Vec<Query>,
    commands: Vec<ArchiveCommand>,
}

impl CustomerFetch {
    /// `ranges` are the closed challenges of consecutive checkpoints.
    pub fn new(ranges: impl Iterator<Item = Range<u64>>) -> Self {
        let split_range = |Range { start, end }: Range<u64>| {
            let starts = (start..end).step_by(MAX_CUSTOMER_COUNT as usize);
            starts.map(move |start| start..end.min(start + u64::from(MAX_CUSTOMER_COUNT)))
        };
        Self { remaining: ranges.flat_map(split_range).collect(), ..Self::default() }
    }

    /// Returns the commands that store the customers, once no challenge remains.
    pub fn take_commands(&mut self) -> Option<Vec<ArchiveCommand>> {
        (self.remaining.is_empty() && self.queries.is_empty())
            .then(|| std::mem::take(&mut self.commands))
    }

    /// Forgets the answers, whose peers belong to an earlier committee.
    pub fn clear_answers(&mut self) {
        for query in &mut self.queries {
            *query = Query::new(std::mem::take(&mut query.ranges));
        }
    }

    pub fn has_query(&self, request: CustomerRequest) -> bool {
        self.queries.iter().any(|query| query.build_request(request.needs_values) == request)
    }

    pub fn handle_response(
        &mut self,
        committee: &Committee,
        peer: ValidatorIndex,
        CustomerResponse { request, digest, customers }: CustomerResponse,
    ) {
        let is_match = |query: &Query| query.build_request(request.needs_values) == request;
        let Some(index) = self.queries.iter().position(is_match) else { return };
        if !request.needs_values || self.queries[index].attested != Some(hash_customers(&customers))
        {
            return self.queries[index].add_answer(committee, peer, digest);
        }
        let mut values = customers.into_iter();
        for Range { start, end } in self.queries.remove(index).ranges {
            let (first, customers) =
                (ChallengeId(start), values.by_ref().take((end - start) as usize).collect());
            self.commands.push(ArchiveCommand::AddChallengeCustomers { first, customers });
        }
    }

    /// Returns the requests to send to `peers`, which are connected. Peers can lack different ranges,
    /// so a failed query of several is replaced by one for each. A single range is given up.
    pub fn plan_requests(
        &mut self,
        now: Duration,
        round_trip: Duration,
        (committee, own_index): (&Committee, Option<ValidatorIndex>),
        peers: &[ValidatorIndex],
    ) -> Vec<(ValidatorIndex, CustomerRequest)> {
        let has_failed = |query: &mut Query| query.has_failed(now, committee, own_index);
        let failed = Vec::from_iter(self.queries.extract_if(.., has_failed));
        let split_ranges =
            failed.into_iter().map(|query| query.ranges).filter(|ranges| ranges.len() > 1);
        self.queries.extend(split_ranges.flatten().map(|range| Query::new(vec![range])));
        if let Some(first) = self.remaining.front().filter(|_| self.queries.is_empty()) {
            let max_end = first.start + u64::from(MAX_CUSTOMER_COUNT);
            let range_count = self.remaining.partition_point(|range| range.end <= max_end);
            self.queries.push(Query::new(self.remaining.drain(..range_count).collect()));
        }
        let due_queries = self.queries.iter_mut().filter(|query| now >= query.retry_at);
        due_queries.flat_map(|query| query.start_attempt(now, round_trip, peers)).collect()
    }
}

/// The requests for the customers of adjacent `ranges`, which share one digest.
#[derive(Default)]
struct Query {
    ranges: Vec<Range<u64>>,
    /// The digest that each peer attests, or `None` if it lacks a customer.
    answers: BTreeMap<ValidatorIndex, Option<Digest>>,
    /// The digest that more than 1/3 of stake attests.
    attested: Option<Digest>,
    attempt_count: u32,
    retry_at: Duration,
}

impl Query {
    fn new(ranges: Vec<Range<u64>>) -> Self {
        Self { ranges, ..Self::default() }
    }

    fn build_request(&self, needs_values: bool) -> CustomerRequest {
        let count = self.ranges.iter().map(|range| (range.end - range.start) as u32).sum();
        CustomerRequest { first: ChallengeId(self.ranges[0].start), count, needs_values }
    }

    /// Returns the digest with the most stake, and that stake.
    fn find_leading_digest(&self, committee: &Committee) -> Option<(Digest, Stake)> {
        let mut stakes = BTreeMap::<Digest, Stake>::new();
        for (&peer, digest) in &self.answers {
            if let Some(digest) = digest {
                *stakes.entry(*digest).or_default() += committee.get_stake(peer);
            }
        }
        stakes.into_iter().max_by_key(|&(_, stake)| stake)
    }

    fn add_answer(&mut self, committee: &Committee, peer: ValidatorIndex, digest: Option<Digest>) {
        self.answers.insert(peer, digest);
        let attested = self
            .find_leading_digest(committee)
            .filter(|&(_, stake)| committee.exceeds_one_third(stake));
        let attested = attested.map(|(digest, _)| digest);
        if self.attested.is_none() && attested.is_some() {
            self.retry_at = Duration::ZERO;
        }
        self.attested = attested;
    }

    /// Returns whether a quorum has answered without an attested digest. A single range also waits
    /// two attempts for the other peers, connected or not, if they could complete the attestation.
    fn has_failed(
        &self,
        now: Duration,
        committee: &Committee,
        own_index: Option<ValidatorIndex>,
    ) -> bool {
        let answered = self.answers.keys().copied().chain(own_index);
        let answered_stake = StakeTally::from_validators(committee, answered).stake();
        if self.attested.is_some() || !committee.is_quorum(answered_stake) {
            return false;
        }
        let reachable_stake = committee.total_stake() - answered_stake
            + self.find_leading_digest(committee).unwrap_or_default().1;
        self.ranges.len() > 1
            || !committee.exceeds_one_third(reachable_stake)
            || (self.attempt_count >= 2 && now >= self.retry_at)
    }

    /// Returns the requests of the next attempt.
    fn start_attempt(
        &mut self,
        now: Duration,
        round_trip: Duration,
        peers: &[ValidatorIndex],
    ) -> Vec<(ValidatorIndex, CustomerRequest)> {
        self.retry_at = now + 2 * round_trip + ANSWER_TIMEOUT * (1 << self.attempt_count.min(5));
        let attesters: Vec<_> = (peers.iter().copied())
            .filter(|peer| {
                self.attested.is_some() && self.answers.get(peer) == Some(&self.attested)
            })
            .collect();
        let source_index = (self.attempt_count as usize).checked_rem(attesters.len());
        self.attempt_count += 1;
        let unanswered = peers.iter().filter(|peer| !self.answers.contains_key(peer));
        let digest_requests = unanswered
            .filter(|_| self.attested.is_none() || self.attempt_count > 2)
            .map(|&peer| (peer, self.build_request(false)));
        let value_request = source_index.map(|index| (attesters[index], self.build_request(true)));
        digest_requests.chain(value_request).collect()
    }
}
