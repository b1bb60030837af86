//! The challenge that each retained request has filed.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use proofledger_types::{ChallengeId, ChallengeRequest, CustomerId, Round, SlotId};

use crate::parallel::append_sequence;

/// A bucket is sorted once this many commits have added nothing to it.
const MIN_IDLE_COMMITS: u32 = 8;
/// Sorting copies at most this many sorted entries for each recent one.
const MAX_COPIES_PER_ENTRY: usize = 8;

type RequestKey = (CustomerId, SlotId, u64);
type Entry = (RequestKey, ChallengeId);

fn build_key(request: ChallengeRequest) -> RequestKey {
    (request.customer, request.slot, request.nonce)
}

/// Returns an integer that is ordered like the key, and is compared without branches.
fn pack_key((customer, slot, nonce): RequestKey) -> u128 {
    u128::from(customer.0) << 96 | u128::from(slot.0) << 64 | u128::from(nonce)
}

/// The requests by `expiry_round`. Its encoding is Borsh's for a map of maps.
#[derive(Default, BorshDeserialize)]
pub struct ReplaySet(BTreeMap<Round, Bucket>);

/// The requests with one `expiry_round`. Most arrive within a few commits, after which they are
/// sorted once, instead of in every snapshot.
#[derive(Default)]
struct Bucket {
    sorted: Vec<Entry>,
    /// It uses SipHash, because customers choose the keys freely.
    recent: HashMap<RequestKey, ChallengeId>,
    idle_commit_count: u32,
}

impl ReplaySet {
    pub fn find_request(&self, request: ChallengeRequest) -> Option<ChallengeId> {
        let (bucket, key) = (self.0.get(&request.expiry_round)?, build_key(request));
        match bucket.sorted.binary_search_by_key(&pack_key(key), |entry| pack_key(entry.0)) {
            Ok(index) => Some(bucket.sorted[index].1),
            Err(_) => bucket.recent.get(&key).copied(),
        }
    }

    /// `request` must not be in the set.
    pub fn insert_request(&mut self, request: ChallengeRequest, id: ChallengeId) {
        let bucket = self.0.entry(request.expiry_round).or_default();
        bucket.recent.insert(build_key(request), id);
        bucket.idle_commit_count = 0;
    }

    /// Removes the requests that expire at or before `cutoff_round`, and sorts the idle buckets.
    pub fn start_commit(&mut self, cutoff_round: Round) {
        while let Some(entry) = self.0.first_entry()
            && *entry.key() <= cutoff_round
        {
            entry.remove();
        }
        for bucket in self.0.values_mut().filter(|bucket| bucket.has_many_recent_entries()) {
            bucket.idle_commit_count += 1;
            if bucket.idle_commit_count > MIN_IDLE_COMMITS {
                *bucket = Bucket { sorted: bucket.iter_sorted().collect(), ..Bucket::default() };
            }
        }
    }

    pub fn append_encoding(&self, bytes: &mut Vec<u8>) -> io::Result<()> {
        let entry_count = self.0.values().map(Bucket::count_entries).sum();
        append_sequence(bytes, &[&Vec::from_iter(&self.0)], entry_count)
    }
}

impl Bucket {
    fn count_entries(&self) -> usize {
        self.sorted.len() + self.recent.len()
    }

    fn has_many_recent_entries(&self) -> bool {
        self.recent.len() * MAX_COPIES_PER_ENTRY > self.sorted.len()
    }

    fn iter_sorted(&self) -> impl Iterator<Item = Entry> {
        let mut recent: Vec<_> = self.recent.iter().map(|(&key, &id)| (key, id)).collect();
        recent.sort_unstable_by_key(|entry| pack_key(entry.0));
        self.sorted.iter().copied().merge(recent)
    }
}

impl BorshSerialize for Bucket {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.recent.is_empty() {
            true => self.sorted.serialize(writer),
            false => Vec::from_iter(self.iter_sorted()).serialize(writer),
        }
    }
}

impl BorshDeserialize for Bucket {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self { sorted: Vec::deserialize_reader(reader)?, ..Self::default() })
    }
}

#[test]
fn replay_set_has_the_entries_and_the_encoding_of_a_map_of_maps() {
    use rand::prelude::*;

    let (mut rng, mut set) = (StdRng::seed_from_u64(1), ReplaySet::default());
    let mut expected = BTreeMap::<Round, BTreeMap<RequestKey, ChallengeId>>::new();
    let mut has_mixed_bucket = false;
    for id in (0..4000).map(ChallengeId) {
        let cutoff_round = Round(id.0 / 200);
        set.start_commit(cutoff_round);
        expected.retain(|&round, _| round > cutoff_round);
        let request = ChallengeRequest {
            customer: CustomerId(rng.random_range(0..4)),
            slot: SlotId(rng.random_range(0..8) << 28),
            nonce: rng.random_range(0..8) << 60,
            expiry_round: cutoff_round + rng.random_range(1..10),
        };
        let bucket = expected.entry(request.expiry_round).or_default();
        assert_eq!(set.find_request(request), bucket.get(&build_key(request)).copied());
        if *bucket.entry(build_key(request)).or_insert(id) == id {
            set.insert_request(request, id);
        }
        let mut bytes = Vec::new();
        set.append_encoding(&mut bytes).unwrap();
        assert_eq!(bytes, proofledger_types::encode(&expected));
        has_mixed_bucket |=
            set.0.values().any(|bucket| !bucket.sorted.is_empty() && !bucket.recent.is_empty());
        if id.0.is_multiple_of(1500) {
            set = proofledger_types::decode(&bytes).unwrap();
        }
    }
    assert!(has_mixed_bucket);
}
