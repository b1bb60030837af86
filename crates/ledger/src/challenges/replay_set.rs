//! The challenge that each retained request has filed.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use proofledger_types::{ChallengeId, ChallengeRequest, CustomerId, Round, SlotId};

use crate::packing::{append_records, read_records};
use crate::segment_writer::{PartCache, SegmentWriter};

/// A bucket is sorted once this many commits have added nothing to it.
const MIN_IDLE_COMMITS: u32 = 8;
/// Sorting copies at most this many sorted entries for each recent one.
const MAX_COPIES_PER_ENTRY: usize = 8;

/// The requests that an `expiry_round` counts for, where a snapshot divides the rounds into parts.
const TYPICAL_BUCKET_SIZE: usize = 4096;

type RequestKey = (CustomerId, SlotId, u64);
type Entry = (RequestKey, ChallengeId);

fn build_key(request: ChallengeRequest) -> RequestKey {
    (request.customer, request.slot, request.nonce)
}

/// Returns an integer that is ordered like the key, and is compared without branches.
fn pack_key((customer, slot, nonce): RequestKey) -> u128 {
    u128::from(customer.0) << 96 | u128::from(slot.0) << 64 | u128::from(nonce)
}

/// The requests by `expiry_round`. Its Borsh encoding is that of a map of maps.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct ReplaySet(BTreeMap<Round, Bucket>, #[borsh(skip)] PartCache);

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
        self.1.invalidate(request.expiry_round.0);
        let bucket = self.0.entry(request.expiry_round).or_default();
        bucket.recent.insert(build_key(request), id);
        bucket.idle_commit_count = 0;
    }

    /// Removes the requests that expire at or before `cutoff_round`, and sorts the idle buckets.
    pub fn start_commit(&mut self, cutoff_round: Round) {
        while let Some(entry) = self.0.first_entry()
            && *entry.key() <= cutoff_round
        {
            self.1.invalidate(entry.remove_entry().0.0);
        }
        for bucket in self.0.values_mut().filter(|bucket| bucket.has_many_recent_entries()) {
            bucket.idle_commit_count += 1;
            if bucket.idle_commit_count > MIN_IDLE_COMMITS {
                *bucket = Bucket::from_sorted(bucket.list_sorted().into_owned());
            }
        }
    }

    pub fn append_packed(&self, writer: &mut SegmentWriter) {
        writer.pending.extend((self.0.len() as u32).to_le_bytes());
        let span = writer.get_span(TYPICAL_BUCKET_SIZE);
        let starts = self.0.keys().map(|round| round.0 / span * span).dedup();
        writer.append_parts(&self.1, starts.map(|start| start..start + span), |rounds, bytes| {
            for (expiry_round, bucket) in self.0.range(Round(rounds.start)..Round(rounds.end)) {
                bytes.extend(expiry_round.0.to_le_bytes());
                let entries = bucket.list_sorted();
                append_records(bytes, entries.len(), |index| {
                    let ((customer, slot, nonce), id) = entries[index];
                    [customer.0.into(), slot.0.into(), nonce, id.0]
                });
            }
        });
    }

    pub fn read_packed(reader: &mut impl Read) -> io::Result<Self> {
        let build_entry = |[customer, slot, nonce, id]: [u64; 4]| {
            ((CustomerId(customer as u32), SlotId(slot as u32), nonce), ChallengeId(id))
        };
        let buckets = (0..u32::deserialize_reader(reader)?).map(|_| {
            let expiry_round = Round::deserialize_reader(reader)?;
            Ok((expiry_round, Bucket::from_sorted(read_records(reader, build_entry)?)))
        });
        Ok(Self(buckets.collect::<io::Result<_>>()?, PartCache::default()))
    }
}

impl Bucket {
    fn from_sorted(mut sorted: Vec<Entry>) -> Self {
        sorted.shrink_to_fit();
        Self { sorted, ..Self::default() }
    }

    fn has_many_recent_entries(&self) -> bool {
        self.recent.len() * MAX_COPIES_PER_ENTRY > self.sorted.len()
    }

    fn list_sorted(&self) -> Cow<'_, [Entry]> {
        if self.recent.is_empty() {
            return Cow::Borrowed(&self.sorted);
        }
        let mut recent: Vec<_> = self.recent.iter().map(|(&key, &id)| (key, id)).collect();
        recent.sort_unstable_by_key(|entry| pack_key(entry.0));
        self.sorted.iter().copied().merge(recent).collect()
    }
}

impl BorshSerialize for Bucket {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.list_sorted().serialize(writer)
    }
}

impl BorshDeserialize for Bucket {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Vec::deserialize_reader(reader).map(Self::from_sorted)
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
            extent_index: None,
        };
        let bucket = expected.entry(request.expiry_round).or_default();
        assert_eq!(set.find_request(request), bucket.get(&build_key(request)).copied());
        if *bucket.entry(build_key(request)).or_insert(id) == id {
            set.insert_request(request, id);
        }
        let bytes = proofledger_types::encode(&set);
        assert_eq!(bytes, proofledger_types::encode(&expected));
        has_mixed_bucket |=
            set.0.values().any(|bucket| !bucket.sorted.is_empty() && !bucket.recent.is_empty());
        if id.0.is_multiple_of(1500) {
            set = proofledger_types::decode(&bytes).unwrap();
        } else if id.0.is_multiple_of(700) {
            let mut writer = SegmentWriter::new(&Default::default(), true);
            set.append_packed(&mut writer);
            set = ReplaySet::read_packed(&mut writer.finish().open_reader()).unwrap();
        }
    }
    assert!(has_mixed_bucket);
}
