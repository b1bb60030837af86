//! Fetches the customers of backfilled challenges. No certificate covers them, so more than 1/3 of
//! stake must attest the digest of each range. One of those peers then sends the values.

use std::collections::BTreeMap;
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
    /// The challenges that are neither fetched nor given up. Requests name the first ones.
    remaining: Range<u64>,
    /// The digest that each peer attests, or `None` if it lacks a customer.
    answers: BTreeMap<ValidatorIndex, Option<Digest>>,
    /// The digest that more than 1/3 of stake attests.
    attested: Option<Digest>,
    attempt_count: u32,
    retry_at: Duration,
    commands: Vec<ArchiveCommand>,
}

impl CustomerFetch {
    pub fn new(challenges: Range<u64>) -> Self {
        Self { remaining: challenges, ..Self::default() }
    }

    /// Returns the commands that store the customers, once no challenge remains.
    pub fn take_commands(&mut self) -> Option<Vec<ArchiveCommand>> {
        self.remaining.is_empty().then(|| std::mem::take(&mut self.commands))
    }

    /// Forgets the answers, whose peers belong to an earlier committee or range.
    pub fn clear_answers(&mut self) {
        let commands = std::mem::take(&mut self.commands);
        *self = Self { commands, ..Self::new(self.remaining.clone()) };
    }

    fn build_request(&self, needs_values: bool) -> CustomerRequest {
        let Range { start, end } = self.remaining;
        let count = end.saturating_sub(start).min(MAX_CUSTOMER_COUNT.into()) as u32;
        CustomerRequest { first: ChallengeId(start), count, needs_values }
    }

    fn finish_range(&mut self) {
        self.remaining.start += u64::from(self.build_request(false).count);
        self.clear_answers();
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
            let first = request.first;
            self.commands.push(ArchiveCommand::AddChallengeCustomers { first, customers });
            return self.finish_range();
        }
        self.answers.insert(peer, digest);
        let mut stakes = BTreeMap::<Digest, Stake>::new();
        for (&peer, digest) in &self.answers {
            if let Some(digest) = digest {
                *stakes.entry(*digest).or_default() += committee.get_stake(peer);
            }
        }
        let attested = stakes.into_iter().find(|&(_, stake)| committee.exceeds_one_third(stake));
        let attested = attested.map(|(digest, _)| digest);
        if self.attested.is_none() && attested.is_some() {
            self.retry_at = Duration::ZERO;
        }
        self.attested = attested;
    }

    /// Returns the requests to send to `peers`, which are connected. A range without an attested digest
    /// is given up once a quorum has answered, and the other peers have answered or timed out.
    pub fn plan_requests(
        &mut self,
        now: Duration,
        round_trip: Duration,
        (committee, own_index): (&Committee, ValidatorIndex),
        peers: &[ValidatorIndex],
    ) -> Vec<(ValidatorIndex, CustomerRequest)> {
        let answered = self.answers.keys().copied().chain([own_index]);
        if self.attested.is_none()
            && committee.is_quorum(StakeTally::from_validators(committee, answered).stake())
            && (now >= self.retry_at || peers.iter().all(|peer| self.answers.contains_key(peer)))
        {
            self.finish_range();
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
