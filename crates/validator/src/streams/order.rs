//! Orders fragments by the votes in committed blocks, and tracks what those blocks have cleared.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, btree_map};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_consensus::{Block, Commit};
use proofledger_ledger::{PauseRequest, split_payload};
use proofledger_types::{
    Bitmap, Committee, Digest, Epoch, FormatVersion, FragmentRef, ProtocolConfig, QueueDelay,
    Roster, Round, Stake, StreamHeader, ValidatorIndex,
};

use super::decode_stream_header;

/// A validator's `queue_delay` counts for this many rounds after its block.
const SATURATION_ROUNDS: u64 = 8;

/// The round and the author of a block.
type Position = (Round, ValidatorIndex);

const NO_POSITION: Position = (Round::MAX, ValidatorIndex(0));

/// The list of the first committed block at a position.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Entry {
    /// Empty once it is ordered.
    fragments: Vec<FragmentRef>,
    voters: Bitmap,
    voter_stake: Stake,
    /// Another block at this position is committed too.
    is_conflicting: bool,
}

/// The `queue_delay` that stands for [`PauseRequest::Outage`].
const OUTAGE_DELAY: QueueDelay = QueueDelay(u8::MAX);
/// The same for [`PauseRequest::WitnessedOutage`].
const WITNESSED_DELAY: QueueDelay = QueueDelay(u8::MAX - 1);

/// What an author's committed blocks report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct AuthorState {
    latest_round: Round,
    /// That of the block at `latest_round`. From protocol version 5 on, it stands for that block's
    /// `pause_request`, and is 0, saturated, [`WITNESSED_DELAY`] or [`OUTAGE_DELAY`].
    queue_delay: QueueDelay,
    /// The highest of all its blocks.
    cleared_round: Round,
}

/// The fragments of one block that a commit orders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderedList {
    pub fragments: Vec<FragmentRef>,
    /// The honest ones among them hold `fragments`.
    pub voters: Bitmap,
}

/// What one commit orders.
#[derive(Clone, Debug, Default)]
pub struct OrderedPayload {
    pub lists: Vec<OrderedList>,
    /// The stake that requests a pause, or before protocol version 5 reports a long queue.
    pub saturated_stake: Stake,
    /// The part of `saturated_stake` that reports an outage. Earlier protocol versions ignore it.
    pub outage_stake: Stake,
    /// The part of `outage_stake` that witnesses it, from protocol version 6 on.
    pub witnessing_stake: Stake,
}

impl OrderedPayload {
    pub fn iter_fragments(&self) -> impl Iterator<Item = &FragmentRef> {
        self.lists.iter().flat_map(|list| &list.fragments)
    }

    pub fn count_bytes(&self) -> usize {
        self.iter_fragments().map(|reference| reference.byte_count as usize).sum()
    }
}

/// Returns one bitmap of the committee's size for each round of `votes`. A faulty block can repeat a
/// round, or set 40,000 bits.
fn merge_votes<'a>(
    votes: impl Iterator<Item = &'a (Round, Bitmap)>,
    committee: &Committee,
) -> BTreeMap<Round, Bitmap> {
    let mut merged = BTreeMap::new();
    for (round, Bitmap(bytes)) in votes {
        let Bitmap(union) = merged.entry(*round).or_insert_with(|| Bitmap::new(committee.size()));
        union.iter_mut().zip(bytes).for_each(|(union_byte, byte)| *union_byte |= byte);
    }
    merged
}

/// A pure function of the commits of an epoch. Before protocol version 3 it orders nothing, and
/// every round is settled.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(init = build_indexes)]
pub struct PayloadOrder {
    version: FormatVersion,
    leader_round: Round,
    settled_round: Round,
    authors: Vec<AuthorState>,
    entries: BTreeMap<Position, Entry>,
    /// The recently ordered digests, by the leader round that ordered them.
    ordered_digests: BTreeMap<Round, Vec<Digest>>,
    /// The inverse of `ordered_digests`.
    #[borsh(skip)]
    ordering_rounds: HashMap<Digest, Round>,
    /// The first entry that has fragments. Most entries precede it, and are not scanned.
    #[borsh(skip)]
    first_unordered: Position,
}

impl PayloadOrder {
    /// Returns the state before the first commit of `epoch`.
    pub fn new(epoch: &Epoch) -> Self {
        let leader_round = epoch.descriptor().first_round - 1;
        Self {
            version: FormatVersion::default(),
            leader_round,
            settled_round: if epoch.config().uses_streams { leader_round } else { Round::MAX },
            authors: vec![AuthorState::default(); epoch.committee().size()],
            entries: BTreeMap::new(),
            ordered_digests: BTreeMap::new(),
            ordering_rounds: HashMap::new(),
            first_unordered: NO_POSITION,
        }
    }

    fn build_indexes(&mut self) {
        self.skip_ordered_entries();
        for (&round, digests) in &self.ordered_digests {
            self.ordering_rounds.extend(digests.iter().map(|&digest| (digest, round)));
        }
    }

    fn skip_ordered_entries(&mut self) {
        let first = self.iter_unordered().next().map(|(round, author, _)| (round, author));
        self.first_unordered = first.unwrap_or(NO_POSITION);
    }

    /// The highest round that the committed blocks of a quorum have cleared.
    pub fn settled_round(&self) -> Round {
        self.settled_round
    }

    /// Returns the leader round that ordered `digest`, for `get_fragment_expiry_rounds` after it.
    pub fn get_ordering_round(&self, digest: &Digest) -> Option<Round> {
        self.ordering_rounds.get(digest).copied()
    }

    /// Iterates, by round and author, over the committed lists that still need votes.
    pub fn iter_unordered(&self) -> impl Iterator<Item = (Round, ValidatorIndex, &[FragmentRef])> {
        let entries = self.entries.range(self.first_unordered..);
        let unordered = entries.filter(|(_, entry)| !entry.fragments.is_empty());
        unordered.map(|(&(round, author), entry)| (round, author, &entry.fragments[..]))
    }

    /// Applies the next commit of `epoch`.
    pub fn apply_commit(&mut self, epoch: &Epoch, commit: &Commit) -> OrderedPayload {
        if !epoch.config().uses_streams {
            return OrderedPayload::default();
        }
        let decode_header = |block| decode_stream_header(block, epoch.config());
        let mut headers: Vec<_> = commit.blocks.iter().map(|block| decode_header(block)).collect();
        for (block, header) in commit.blocks.iter().zip(&mut headers) {
            self.add_entry(epoch, block, std::mem::take(&mut header.fragments));
            self.update_author(epoch.config(), block, header);
        }
        self.add_votes(epoch, commit, &headers);
        self.leader_round = commit.leader().round();
        let lists = self.order_entries(epoch.committee());
        self.remove_expired(epoch.config());
        self.skip_ordered_entries();
        self.update_settled_round(epoch.committee());
        let [saturated_stake, outage_stake, inferring_stake] =
            [QueueDelay::SATURATED, WITNESSED_DELAY, OUTAGE_DELAY]
                .map(|min_delay| self.sum_reporting_stake(epoch.committee(), min_delay));
        // Before protocol version 5, `queue_delay` is a duration.
        let witnessing_stake = match epoch.config().has_witnessed_outages {
            true => outage_stake - inferring_stake,
            false => Stake(0),
        };
        OrderedPayload { lists, saturated_stake, outage_stake, witnessing_stake }
    }

    fn add_entry(&mut self, epoch: &Epoch, block: &Block, fragments: Vec<FragmentRef>) {
        if block.round() + epoch.config().payload_lifetime_rounds < self.leader_round {
            return;
        }
        match self.entries.entry((block.round(), block.author())) {
            btree_map::Entry::Occupied(mut entry) => entry.get_mut().is_conflicting = true,
            btree_map::Entry::Vacant(entry) => {
                if !fragments.is_empty() {
                    self.first_unordered = self.first_unordered.min(*entry.key());
                }
                let voters = Bitmap::new(epoch.committee().size());
                entry.insert(Entry {
                    fragments,
                    voters,
                    voter_stake: Stake(0),
                    is_conflicting: false,
                });
            }
        }
    }

    fn update_author(&mut self, config: &ProtocolConfig, block: &Block, header: &StreamHeader) {
        let author = &mut self.authors[block.author().to_usize()];
        author.cleared_round = author.cleared_round.max(header.cleared_round);
        if block.round() > author.latest_round {
            let read_request = || Some(split_payload(block.payload(), config)?.0.pause_request);
            author.latest_round = block.round();
            author.queue_delay = match config.pauses_deadlines {
                true => match read_request().unwrap_or_default() {
                    PauseRequest::None => QueueDelay(0),
                    PauseRequest::Saturation => QueueDelay::SATURATED,
                    PauseRequest::Outage => OUTAGE_DELAY,
                    PauseRequest::WitnessedOutage => WITNESSED_DELAY,
                },
                false => header.queue_delay,
            };
        }
    }

    /// Must precede the update of `leader_round`.
    fn add_votes(&mut self, epoch: &Epoch, commit: &Commit, headers: &[StreamHeader]) {
        let previous_floor = self.leader_round.saturating_sub(epoch.parameters().gc_depth);
        // Most entries are ordered or empty. A table of the others makes a vote one array access.
        let mut rows: BTreeMap<Round, Vec<Option<&mut Entry>>> = BTreeMap::new();
        let build_row = || epoch.committee().iter_validators().map(|_| None).collect();
        for (&(round, author), entry) in self.entries.range_mut(self.first_unordered..) {
            if !entry.fragments.is_empty() {
                rows.entry(round).or_insert_with(build_row)[author.to_usize()] = Some(entry);
            }
        }
        for (block, header) in commit.blocks.iter().zip(headers) {
            let (voter, stake) = (block.author(), epoch.committee().get_stake(block.author()));
            let held_committed = header.held_committed.iter();
            let open_votes = held_committed.filter(|(round, _)| rows.contains_key(round));
            let committed_votes = merge_votes(open_votes, epoch.committee());
            let mut add_vote = |round, author_index: usize, is_for_ancestor: bool| {
                let slot = rows.get_mut(&round).and_then(|row| row.get_mut(author_index));
                let Some(Some(entry)) = slot else { return };
                // Such an ancestor can be another block than the one whose list the entry holds.
                let is_ambiguous = entry.is_conflicting || round <= previous_floor;
                if !(is_for_ancestor && is_ambiguous) && entry.voters.insert(voter.to_usize()) {
                    entry.voter_stake += stake;
                }
            };
            for (round, author) in block.iter_parent_positions() {
                if header.held_parents.contains(author.to_usize()) {
                    add_vote(round, author.to_usize(), true);
                }
                if header.held_predecessors.contains(author.to_usize()) {
                    add_vote(round.saturating_sub(1), author.to_usize(), true);
                }
            }
            for (round, authors) in committed_votes {
                authors.iter_ones().for_each(|author_index| add_vote(round, author_index, false));
            }
        }
    }

    fn order_entries(&mut self, committee: &Committee) -> Vec<OrderedList> {
        let mut lists = Vec::new();
        for (_, entry) in self.entries.range_mut(self.first_unordered..) {
            if entry.fragments.is_empty() || !committee.is_quorum(entry.voter_stake) {
                continue;
            }
            let mut fragments = std::mem::take(&mut entry.fragments);
            fragments.retain(|&FragmentRef { digest, .. }| {
                let is_new = !self.ordering_rounds.contains_key(&digest);
                if is_new {
                    self.ordering_rounds.insert(digest, self.leader_round);
                    self.ordered_digests.entry(self.leader_round).or_default().push(digest);
                }
                is_new
            });
            lists.push(OrderedList { fragments, voters: std::mem::take(&mut entry.voters) });
        }
        lists
    }

    /// A fragment can be listed for `payload_lifetime_rounds`, and its list can then collect votes
    /// for as long. So no list that contains a forgotten digest can reach a quorum.
    fn remove_expired(&mut self, config: &ProtocolConfig) {
        let first_round = self.leader_round.saturating_sub(config.payload_lifetime_rounds);
        while let Some(entry) = self.entries.first_entry()
            && entry.key().0 < first_round
        {
            entry.remove();
        }
        while let Some(digests) = self.ordered_digests.first_entry()
            && *digests.key() + config.get_fragment_expiry_rounds() < self.leader_round
        {
            digests.remove().iter().for_each(|digest| _ = self.ordering_rounds.remove(digest));
        }
    }

    fn update_settled_round(&mut self, committee: &Committee) {
        let rounds = self.authors.iter().map(|author| Reverse(author.cleared_round));
        let mut rounds: Vec<_> = rounds.zip(committee.iter_validators()).collect();
        let Reverse(round) =
            committee.find_threshold(&mut rounds, Committee::is_quorum).unwrap_or_default();
        self.settled_round = self.settled_round.max(round);
    }

    fn iter_reporters(
        &self,
        committee: &Committee,
        delays: RangeInclusive<QueueDelay>,
    ) -> impl Iterator<Item = ValidatorIndex> {
        let reporters =
            committee.iter_validators().zip(&self.authors).filter(move |(_, author)| {
                delays.contains(&author.queue_delay)
                    && author.latest_round + SATURATION_ROUNDS > self.leader_round
            });
        reporters.map(|(index, _)| index)
    }

    fn sum_reporting_stake(&self, committee: &Committee, min_delay: QueueDelay) -> Stake {
        let reporters = self.iter_reporters(committee, min_delay..=OUTAGE_DELAY);
        reporters.map(|index| committee.get_stake(index)).sum()
    }

    /// Returns the strongest report of an outage by over 1/3 of the stake in `roster`, which can be
    /// that of an earlier epoch than `epoch`.
    pub(crate) fn find_reported_outage(&self, epoch: &Epoch, roster: &Roster) -> PauseRequest {
        let is_reported = |max_delay| {
            let reporters = self.iter_reporters(epoch.committee(), WITNESSED_DELAY..=max_delay);
            let stake = reporters.map(|index| roster.get_stake(epoch.get_id(index))).sum();
            roster.exceeds_one_third(stake)
        };
        if !epoch.config().pauses_deadlines || !is_reported(OUTAGE_DELAY) {
            PauseRequest::None
        } else if is_reported(WITNESSED_DELAY) {
            PauseRequest::WitnessedOutage
        } else {
            PauseRequest::Outage
        }
    }
}
