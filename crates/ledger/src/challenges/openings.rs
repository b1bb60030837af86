//! Openings: which challenges share one, when it is seeded, and which ones a provider owes.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use proofledger_types::{ChallengeId, Digest, Opening, Period, ProviderId, Round, SlotId};

use super::provider_index::ProviderIndex;
use crate::accounts::Accounts;
use crate::packing::{append_queue, read_queue};
use crate::prefetch::PREFETCH_GROUP_SIZE;
use crate::segment_writer::{PartCache, SegmentWriter};

/// The count of openings that were created earlier, modulo 2^32.
pub type OpeningNumber = u32;

/// What all challenges of an opening have in common. A period close ends every opening, so that one
/// missing response has one owner and causes one slash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Target {
    pub slot: SlotId,
    pub period: Period,
    pub provider: ProviderId,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct OpeningState {
    pub target: Target,
    pub summary: Opening,
    /// False for a challenge of protocol version 1, whose evidence depends on its identifier.
    pub is_shared: bool,
    /// The counted response answers the members from this identifier on. Earlier ones had closed.
    pub answered_from: Option<ChallengeId>,
}

impl OpeningState {
    pub fn is_answered(&self, member: ChallengeId) -> bool {
        self.answered_from.is_some_and(|first_answered| first_answered <= member)
    }

    /// Identifiers are relative to the first challenge, and 0 stands for `None`.
    fn to_fields(self) -> [u64; 9] {
        let Self { target, summary, is_shared, answered_from } = self;
        let first = summary.first_challenge.0;
        [
            target.slot.0.into(),
            target.period.into(),
            target.provider.0.into(),
            first,
            summary.last_challenge.0 - first,
            summary.challenge_count.into(),
            summary.sequence.map_or(0, |sequence| sequence + 1),
            is_shared.into(),
            answered_from.map_or(0, |id| id.0 - first + 1),
        ]
    }

    fn from_fields(fields: [u64; 9]) -> Self {
        let [slot, period, provider, first, last, count, sequence, is_shared, answered] = fields;
        Self {
            target: Target {
                slot: SlotId(slot as u32),
                period: period as Period,
                provider: ProviderId(provider as u32),
            },
            summary: Opening {
                first_challenge: ChallengeId(first),
                last_challenge: ChallengeId(first + last),
                challenge_count: count as u32,
                sequence: sequence.checked_sub(1),
            },
            is_shared: is_shared != 0,
            answered_from: answered.checked_sub(1).map(|offset| ChallengeId(first + offset)),
        }
    }
}

/// The unseeded openings of the slots whose intervals end at one round.
#[derive(BorshSerialize, BorshDeserialize)]
struct Interval {
    first_challenge: ChallengeId,
    /// Borsh sorts the map, so the encoding is canonical.
    openings: HashMap<Target, OpeningNumber>,
    /// Set by the first commit whose leader round reaches the end.
    due_reveal_count: Option<u64>,
}

/// The openings that one commit seeded.
#[derive(BorshSerialize, BorshDeserialize)]
struct SeedRange {
    seed: Digest,
    /// The leader round of the commit. It is read only from protocol version 3 on.
    #[borsh(skip)]
    leader_round: Round,
    /// One past the last `sequence`.
    sequence_end: u64,
    /// Every member is below it.
    challenge_end: ChallengeId,
}

/// Every collection has at most one entry per challenge, so the limit on challenges bounds it.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Openings {
    /// In order of their first challenges.
    states: VecDeque<OpeningState>,
    /// By the index in `states` plus `first_number`.
    #[borsh(skip)]
    state_parts: PartCache,
    first_number: OpeningNumber,
    /// By end round.
    intervals: BTreeMap<Round, Interval>,
    /// The highest key of `intervals` that has an opening of each target.
    #[borsh(skip)]
    latest_intervals: HashMap<Target, Round>,
    /// The openings that the current commit seeds.
    #[borsh(skip)]
    due_numbers: Vec<OpeningNumber>,
    seeds: VecDeque<SeedRange>,
    seeded_count: u64,
    /// The first challenge of each unanswered opening, until that challenge closes.
    #[borsh(skip)]
    open: ProviderIndex<ChallengeId, ()>,
    /// The seeded entries of `open`, by `sequence`.
    #[borsh(skip)]
    seeded: ProviderIndex<u64, ChallengeId>,
}

/// Returns the first round after `leader_round` that equals `slot` modulo `interval_rounds`.
pub fn compute_interval_end(slot: SlotId, leader_round: Round, interval_rounds: u64) -> Round {
    let offset = u64::from(slot.0) % interval_rounds;
    leader_round + (interval_rounds - (leader_round + (interval_rounds - offset)) % interval_rounds)
}

impl Openings {
    /// Continues after `seeded_count` openings that have been forgotten.
    pub fn new(seeded_count: u64) -> Self {
        Self { seeded_count, first_number: seeded_count as OpeningNumber, ..Self::default() }
    }

    pub fn append_packed(&self, writer: &mut SegmentWriter) -> io::Result<()> {
        let keys = (self.first_number.into(), self.states.len());
        append_queue(writer, &self.state_parts, keys, |index| self.states[index].to_fields());
        (self.first_number, &self.intervals, &self.seeds, self.seeded_count).serialize(writer)
    }

    pub fn read_packed(reader: &mut impl Read, is_segmented: bool) -> io::Result<Self> {
        let states = read_queue(reader, is_segmented, OpeningState::from_fields)?;
        let (first_number, intervals, seeds, seeded_count) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { states, first_number, intervals, seeds, seeded_count, ..Self::default() })
    }

    pub fn seeded_count(&self) -> u64 {
        self.seeded_count
    }

    pub fn get_state(&self, number: OpeningNumber) -> &OpeningState {
        &self.states[number.wrapping_sub(self.first_number) as usize]
    }

    fn edit_state(&mut self, number: OpeningNumber) -> &mut OpeningState {
        let index = number.wrapping_sub(self.first_number);
        self.state_parts.invalidate(u64::from(self.first_number) + u64::from(index));
        &mut self.states[index as usize]
    }

    /// Returns the seed of an opening, and the leader round that seeded it.
    pub fn get_seed(&self, sequence: u64) -> (Digest, Round) {
        let range = &self.seeds[self.seeds.partition_point(|range| range.sequence_end <= sequence)];
        (range.seed, range.leader_round)
    }

    /// Returns the leader round of each retained commit that seeded openings.
    pub fn list_seeded_rounds(&self) -> Vec<Round> {
        self.seeds.iter().map(|range| range.leader_round).collect()
    }

    pub fn set_seeded_rounds(&mut self, rounds: impl IntoIterator<Item = Round>) {
        self.seeds.iter_mut().zip(rounds).for_each(|(range, round)| range.leader_round = round);
    }

    /// Returns the end of the interval of the latest opening of `target`, unless that opening is
    /// seeded before the chain has `due_reveal_count` reveals.
    pub fn find_latest_interval(&self, target: Target, due_reveal_count: u64) -> Option<Round> {
        let end_round = *self.latest_intervals.get(&target)?;
        let actual_count = self.intervals[&end_round].due_reveal_count;
        actual_count.is_none_or(|count| count >= due_reveal_count).then_some(end_round)
    }

    /// Returns the lowest identifier of a challenge without a seed.
    pub fn find_first_unseeded(&self) -> Option<ChallengeId> {
        self.intervals.values().map(|interval| interval.first_challenge).min()
    }

    /// Returns the end of the last interval that has an unseeded opening.
    pub fn get_last_interval_end(&self) -> Option<Round> {
        self.intervals.keys().next_back().copied()
    }

    pub fn open(&self) -> &ProviderIndex<ChallengeId, ()> {
        &self.open
    }

    pub fn iter_seeded(
        &self,
        provider: ProviderId,
        from_sequence: u64,
    ) -> impl Iterator<Item = ChallengeId> {
        self.seeded.iter_provider(provider, from_sequence).map(|(_, id)| id)
    }

    pub fn prefetch_provider(&self, provider: ProviderId) {
        self.open.prefetch_provider(provider);
        self.seeded.prefetch_provider(provider);
    }

    /// Adds challenge `id` to the opening of `target` in the interval that ends at `end_round`.
    pub fn add_member(
        &mut self,
        id: ChallengeId,
        target: Target,
        end_round: Round,
    ) -> OpeningNumber {
        let next_number = self.get_next_number();
        let interval = self.intervals.entry(end_round).or_insert_with(|| Interval {
            first_challenge: id,
            openings: HashMap::default(),
            due_reveal_count: None,
        });
        let number = *interval.openings.entry(target).or_insert(next_number);
        if number == next_number {
            self.push_state(id, target, true);
            self.latest_intervals.insert(target, end_round);
        } else {
            let summary = &mut self.edit_state(number).summary;
            summary.last_challenge = id;
            summary.challenge_count += 1;
        }
        number
    }

    /// Creates an opening for challenge `id` alone, which is due at once.
    pub fn add_due_opening(
        &mut self,
        id: ChallengeId,
        target: Target,
        is_shared: bool,
    ) -> OpeningNumber {
        let number = self.get_next_number();
        self.push_state(id, target, is_shared);
        self.due_numbers.push(number);
        number
    }

    /// Ends the intervals up to `leader_round`. Their openings are due once the seed chain, which
    /// has `reveal_count` reveals, has `delay_reveals` more.
    pub fn advance_intervals(
        &mut self,
        leader_round: Round,
        reveal_count: u64,
        delay_reveals: u64,
    ) {
        for (_, interval) in self.intervals.range_mut(..=leader_round) {
            interval.due_reveal_count.get_or_insert(reveal_count + delay_reveals);
        }
        while let Some(entry) = self.intervals.first_entry()
            && entry.get().due_reveal_count.is_some_and(|due_count| due_count <= reveal_count)
        {
            let (end_round, interval) = entry.remove_entry();
            for (target, number) in interval.openings {
                self.due_numbers.push(number);
                if let Entry::Occupied(latest) = self.latest_intervals.entry(target)
                    && *latest.get() == end_round
                {
                    latest.remove();
                }
            }
        }
    }

    /// Gives `seed` to the due openings, whose members are all below `challenge_end`. Returns their
    /// first challenges in ascending order, which is the order of their `sequence` numbers.
    pub fn seed_due_openings(
        &mut self,
        seed: Digest,
        leader_round: Round,
        challenge_end: ChallengeId,
    ) -> Vec<ChallengeId> {
        let mut numbers = std::mem::take(&mut self.due_numbers);
        numbers.sort_unstable_by_key(|number| number.wrapping_sub(self.first_number));
        let sequences = self.seeded_count..;
        let seed_opening = |(number, sequence)| {
            let OpeningState { target, summary, .. } = self.edit_state(number);
            summary.sequence = Some(sequence);
            ((target.provider, sequence), summary.first_challenge)
        };
        // Without the insertions in this loop, its cache misses overlap.
        let entries: Vec<_> = numbers.into_iter().zip(sequences).map(seed_opening).collect();
        let first_challenges: Vec<_> = entries.iter().map(|&(_, id)| id).collect();
        for group in entries.chunks(PREFETCH_GROUP_SIZE) {
            group.iter().for_each(|&((provider, _), _)| self.seeded.prefetch_provider(provider));
            for &((provider, sequence), id) in group {
                self.seeded.insert_entry(provider, sequence, id);
            }
        }
        if !first_challenges.is_empty() {
            self.seeded_count += first_challenges.len() as u64;
            self.seeds.push_back(SeedRange {
                seed,
                leader_round,
                sequence_end: self.seeded_count,
                challenge_end,
            });
        }
        first_challenges
    }

    /// Counts a response for the members from `closed_end` on.
    pub fn mark_answered(&mut self, number: OpeningNumber, closed_end: ChallengeId) {
        let state = self.edit_state(number);
        state.answered_from.get_or_insert(closed_end.max(state.summary.first_challenge));
    }

    /// Adds the opening to its provider's status.
    pub fn insert_open(&mut self, accounts: &mut Accounts, number: OpeningNumber) {
        let OpeningState { target: Target { provider, .. }, summary, .. } = *self.get_state(number);
        self.open.insert_entry(provider, summary.first_challenge, ());
        if let Some(sequence) = summary.sequence {
            self.seeded.insert_entry(provider, sequence, summary.first_challenge);
        }
        accounts.edit_account(provider).open_challenge_count += 1;
    }

    /// Removes the opening, which is seeded, from its provider's status. Returns its first
    /// challenge if it was there.
    pub fn remove_open(
        &mut self,
        accounts: &mut Accounts,
        number: OpeningNumber,
    ) -> Option<ChallengeId> {
        let OpeningState { target: Target { provider, .. }, summary, .. } = *self.get_state(number);
        let sequence = summary.sequence.expect("an answered or closed opening is seeded");
        self.open.remove_entry(provider, summary.first_challenge).map(|()| {
            self.seeded.remove_entry(provider, sequence);
            accounts.edit_account(provider).open_challenge_count -= 1;
            summary.first_challenge
        })
    }

    /// Rebuilds what a snapshot omits.
    pub fn restore_indexes(&mut self, accounts: &mut Accounts, closed_end: ChallengeId) {
        self.seeded = ProviderIndex::default();
        for (&end_round, interval) in &self.intervals {
            self.latest_intervals
                .extend(interval.openings.keys().map(|&target| (target, end_round)));
        }
        for index in 0..self.states.len() {
            let state = &self.states[index];
            if state.answered_from.is_none() && state.summary.first_challenge >= closed_end {
                self.insert_open(accounts, self.first_number.wrapping_add(index as OpeningNumber));
            }
        }
    }

    /// Forgets the oldest openings and seeds whose challenges are all below `first_retained`.
    pub fn prune_history(&mut self, first_retained: ChallengeId) {
        let is_obsolete = |state: &mut OpeningState| state.summary.last_challenge < first_retained;
        while self.states.pop_front_if(is_obsolete).is_some() {
            self.first_number = self.first_number.wrapping_add(1);
        }
        while self.seeds.pop_front_if(|range| range.challenge_end <= first_retained).is_some() {}
    }

    fn get_next_number(&self) -> OpeningNumber {
        self.first_number.wrapping_add(self.states.len() as OpeningNumber)
    }

    fn push_state(&mut self, id: ChallengeId, target: Target, is_shared: bool) {
        let summary =
            Opening { first_challenge: id, last_challenge: id, challenge_count: 1, sequence: None };
        self.states.push_back(OpeningState { target, summary, is_shared, answered_from: None });
    }
}
