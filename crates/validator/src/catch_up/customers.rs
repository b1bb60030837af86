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
    /// The challenges that are neither fetched nor given up. Requests name the first ones. No range
    /// spans two checkpoints, because the history stores and salvages customers by checkpoint.
    remaining: VecDeque<Range<u64>>,
    /// A request for several ranges has failed. Peers can lack different ones, so each is requested alone.
    is_split: bool,
    /// The digest that each peer attests, or `None` if it lacks a customer.
    answers: BTreeMap<ValidatorIndex, Option<Digest>>,
    /// The digest that more than 1/3 of stake attests.
    attested: Option<Digest>,
    /// The peers that have not answered two attempts, connected or not. No further range waits for them.
    silent_peers: Vec<ValidatorIndex>,
    attempt_count: u32,
    retry_at: Duration,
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
        self.remaining.is_empty().then(|| std::mem::take(&mut self.commands))
    }

    /// Forgets the answers, whose peers belong to an earlier committee or range.
    pub fn clear_answers(&mut self) {
        (self.answers, self.attested, self.attempt_count, self.retry_at) = Default::default();
    }

    /// Returns how many of the remaining ranges a request names.
    fn count_requested_ranges(&self) -> usize {
        let fits =
            |range: &&Range<u64>| range.end - self.remaining[0].start <= MAX_CUSTOMER_COUNT.into();
        self.remaining
            .iter()
            .take_while(fits)
            .take(if self.is_split { 1 } else { usize::MAX })
            .count()
    }

    fn build_request(&self, needs_values: bool) -> CustomerRequest {
        let ranges = self.remaining.range(..self.count_requested_ranges());
        let count = ranges.map(|range| (range.end - range.start) as u32).sum();
        let first = ChallengeId(self.remaining.front().map_or(0, |range| range.start));
        CustomerRequest { first, count, needs_values }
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

    pub fn handle_response(
        &mut self,
        committee: &Committee,
        peer: ValidatorIndex,
        CustomerResponse { request, digest, customers }: CustomerResponse,
    ) {
        if request != self.build_request(request.needs_values) {
            return;
        }
        if request.needs_values && self.attested == Some(hash_customers(&customers)) {
            let mut values = customers.into_iter();
            for Range { start, end } in self.remaining.drain(..self.count_requested_ranges()) {
                let (first, customers) =
                    (ChallengeId(start), values.by_ref().take((end - start) as usize).collect());
                self.commands.push(ArchiveCommand::AddChallengeCustomers { first, customers });
            }
            return self.clear_answers();
        }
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

    /// Returns the requests to send to `peers`, which are connected. A range without an attested digest
    /// is given up once a quorum has answered, and the other peers cannot change that or are `silent_peers`.
    pub fn plan_requests(
        &mut self,
        now: Duration,
        round_trip: Duration,
        (committee, own_index): (&Committee, ValidatorIndex),
        peers: &[ValidatorIndex],
    ) -> Vec<(ValidatorIndex, CustomerRequest)> {
        let answered = self.answers.keys().copied().chain([own_index]);
        let is_unanswered =
            |peer: &ValidatorIndex| *peer != own_index && !self.answers.contains_key(peer);
        let unanswered = Vec::from_iter(committee.iter_validators().filter(is_unanswered));
        if self.attested.is_none() && self.attempt_count >= 2 && now >= self.retry_at {
            self.silent_peers.clone_from(&unanswered);
        }
        let awaited = unanswered.into_iter().filter(|peer| !self.silent_peers.contains(peer));
        let reachable_stake = StakeTally::from_validators(committee, awaited).stake()
            + self.find_leading_digest(committee).unwrap_or_default().1;
        if committee.is_quorum(StakeTally::from_validators(committee, answered).stake())
            && !committee.exceeds_one_third(reachable_stake)
        {
            match self.count_requested_ranges() {
                2.. => self.is_split = true,
                _ => _ = self.remaining.pop_front(),
            }
            self.clear_answers();
        }
        if self.remaining.is_empty() || now < self.retry_at {
            return Vec::new();
        }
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
