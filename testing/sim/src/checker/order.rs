//! A naive version of the order of fragments, which shares no code with the validator's. It also
//! checks that whatever it orders is available.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use proofledger_consensus::{Block, Commit};
use proofledger_ledger::{PauseRequest, split_payload};
use proofledger_types::*;

use crate::violation::Checked;

/// A request for a pause counts for this many rounds.
const SATURATION_ROUNDS: u64 = 8;

/// What a commit means for the ledger, beside its blocks.
#[derive(Clone, Debug)]
pub struct ReferencePayload {
    pub fragments: Vec<Arc<Fragment>>,
    pub settled_round: Round,
    pub saturated_stake: Stake,
    pub outage_stake: Stake,
    pub witnessing_stake: Stake,
    /// The highest `cleared_round` in each author's committed blocks of the epoch.
    pub cleared_rounds: Vec<Round>,
}

#[derive(Clone, Default)]
struct Entry {
    list: Vec<FragmentRef>,
    voters: BTreeSet<ValidatorId>,
    block_count: usize,
}

#[derive(Clone)]
pub struct ReferenceOrder {
    /// The validators whose votes say nothing about their disks.
    byzantine: BTreeSet<ValidatorId>,
    /// Each fragment with the validators that have logged it.
    logged: HashMap<Digest, (Arc<Fragment>, BTreeSet<ValidatorId>)>,
    /// The leader round that ordered each fragment.
    ordering_rounds: HashMap<Digest, Round>,
    epoch: Option<EpochIndex>,
    leader_round: Round,
    entries: BTreeMap<(Round, ValidatorId), Entry>,
    cleared_rounds: Vec<Round>,
    /// The round of each author's latest block, and whether it requests a pause.
    pause_requests: BTreeMap<ValidatorId, (Round, PauseRequest)>,
}

/// Returns the stream header of `block`, which is empty if it is malformed.
pub fn read_stream_header(epoch: &Epoch, block: &Block) -> StreamHeader {
    let rest = split_payload(block.payload(), epoch.config()).map(|(_, rest)| rest);
    let header = rest.and_then(|rest| decode::<StreamHeader>(rest).ok());
    header.filter(|header| header.fragments.len() <= MAX_LISTED_FRAGMENTS).unwrap_or_default()
}

pub fn sum_stake(epoch: &Epoch, validators: impl IntoIterator<Item = ValidatorId>) -> Stake {
    StakeTally::from_validators(epoch.roster(), validators).stake()
}

impl ReferenceOrder {
    pub fn new(byzantine: BTreeSet<ValidatorId>) -> Self {
        Self {
            byzantine,
            logged: HashMap::new(),
            ordering_rounds: HashMap::new(),
            epoch: None,
            leader_round: Round(0),
            entries: BTreeMap::new(),
            cleared_rounds: Vec::new(),
            pause_requests: BTreeMap::new(),
        }
    }

    pub fn record_fragment(&mut self, validator: ValidatorId, fragment: &Arc<Fragment>) {
        let entry = self.logged.entry(fragment.digest());
        entry.or_insert_with(|| (fragment.clone(), BTreeSet::new())).1.insert(validator);
    }

    /// A restart can abandon an epoch with the index of the next one.
    pub fn forget_epoch(&mut self) {
        self.epoch = None;
    }

    pub fn find_fragment(&self, digest: Digest) -> Option<&Arc<Fragment>> {
        self.logged.get(&digest).map(|(fragment, _)| fragment)
    }

    pub fn apply_commit(&mut self, epoch: &Epoch, commit: &Commit) -> Checked<ReferencePayload> {
        let committee = epoch.roster();
        if self.epoch.replace(epoch.index()) != Some(epoch.index()) {
            self.leader_round = epoch.descriptor().first_round - 1;
            let max_id = committee.iter_validators().max().expect("a committee is not empty");
            self.cleared_rounds = vec![Round(0); max_id.to_usize() + 1];
            (self.entries, self.pause_requests) = Default::default();
        }
        let headers = commit.blocks.iter().map(|block| (block, read_stream_header(epoch, block)));
        let headers = Vec::from_iter(headers);
        headers.iter().for_each(|(block, header)| self.add_block(epoch, block, header));
        headers.iter().for_each(|(block, header)| self.add_votes(epoch, block, header));
        self.leader_round = commit.leader().round();
        let fragments = self.order_entries(epoch)?;
        let lifetime_rounds = epoch.config().payload_lifetime_rounds;
        self.entries.retain(|&(round, _), _| round + lifetime_rounds >= self.leader_round);

        let is_settled = |round: &Round| {
            let validators = committee.iter_validators();
            let cleared = validators.filter(|each| self.cleared_rounds[each.to_usize()] >= *round);
            committee.is_quorum(sum_stake(epoch, cleared))
        };
        let settled_rounds = self.cleared_rounds.iter().copied().filter(is_settled);
        let [saturation_stake, outage_stake, witnessing_stake] =
            [PauseRequest::Saturation, PauseRequest::Outage, PauseRequest::WitnessedOutage].map(
                |cause| {
                    let recent = self.pause_requests.iter().filter(|&(_, &(round, request))| {
                        round + SATURATION_ROUNDS > self.leader_round && request == cause
                    });
                    sum_stake(epoch, recent.map(|(&author, _)| author))
                },
            );
        Ok(ReferencePayload {
            fragments,
            settled_round: settled_rounds.fold(epoch.descriptor().first_round - 1, Round::max),
            saturated_stake: saturation_stake + outage_stake + witnessing_stake,
            outage_stake: outage_stake + witnessing_stake,
            witnessing_stake,
            cleared_rounds: self.cleared_rounds.clone(),
        })
    }

    fn add_block(&mut self, epoch: &Epoch, block: &Block, header: &StreamHeader) {
        let (round, author) = (block.round(), epoch.get_id(block.author()));
        let cleared_round = &mut self.cleared_rounds[author.to_usize()];
        *cleared_round = header.cleared_round.max(*cleared_round);
        if self.pause_requests.get(&author).is_none_or(|&(latest, _)| latest < round) {
            let own_header = split_payload(block.payload(), epoch.config());
            let request = own_header.map_or(PauseRequest::None, |(own, _)| own.pause_request);
            self.pause_requests.insert(author, (round, request));
        }
        if round + epoch.config().payload_lifetime_rounds >= self.leader_round {
            let entry = self.entries.entry((round, author)).or_default();
            if entry.block_count == 0 {
                entry.list.clone_from(&header.fragments);
            }
            entry.block_count += 1;
        }
    }

    fn add_votes(&mut self, epoch: &Epoch, block: &Block, header: &StreamHeader) {
        let floor = self.leader_round.saturating_sub(epoch.parameters().gc_depth);
        for (&(round, author), entry) in &mut self.entries {
            if entry.list.is_empty() {
                continue;
            }
            let author = epoch.find_index(author).expect("an author is a member");
            let has_vote = |votes: &Bitmap, parent_round: Round| {
                votes.contains(author.to_usize())
                    && block.iter_parent_positions().any(|parent| parent == (parent_round, author))
            };
            let holds_ancestor = has_vote(&header.held_parents, round)
                || has_vote(&header.held_predecessors, round + 1);
            let holds_committed = (header.held_committed.iter())
                .any(|(voted, authors)| *voted == round && authors.contains(author.to_usize()));
            if holds_committed || (holds_ancestor && entry.block_count == 1 && round > floor) {
                entry.voters.insert(epoch.get_id(block.author()));
            }
        }
    }

    fn order_entries(&mut self, epoch: &Epoch) -> Checked<Vec<Arc<Fragment>>> {
        let (committee, mut fragments) = (epoch.roster(), Vec::new());
        let lifetime_rounds = epoch.config().payload_lifetime_rounds;
        // The order is that of the indexes.
        let mut entries = Vec::from_iter(&mut self.entries);
        entries.sort_by_key(|&(&(round, author), _)| (round, epoch.find_index(author)));
        for (&(round, author), entry) in entries {
            if entry.list.is_empty() || !committee.is_quorum(sum_stake(epoch, entry.voters.clone()))
            {
                continue;
            }
            for listed in std::mem::take(&mut entry.list) {
                let honest = BTreeSet::from_iter(entry.voters.difference(&self.byzantine).copied());
                let held = self.logged.get(&listed.digest).filter(|(fragment, holders)| {
                    honest.is_subset(holders)
                        && (fragment.reference(), Some(fragment.author))
                            == (listed, epoch.find_index(author))
                        && fragment.epoch == FragmentEpoch::new(epoch)
                        && (fragment.round..=fragment.round + lifetime_rounds).contains(&round)
                });
                ensure!(
                    Availability,
                    held.is_some(),
                    "validators {honest:?} voted for {listed:?} in round {round} of author \
                     {author}, but one of them has logged no such fragment that it may list"
                );
                let ordering_round = self.ordering_rounds.get(&listed.digest);
                ensure!(
                    Availability,
                    ordering_round.is_none_or(|&earlier| {
                        self.leader_round <= earlier + 2 * lifetime_rounds
                    }),
                    "{listed:?} is ordered again after leader round {ordering_round:?}"
                );
                if ordering_round.is_none() {
                    self.ordering_rounds.insert(listed.digest, self.leader_round);
                    fragments.extend(held.map(|(fragment, _)| fragment.clone()));
                }
            }
        }
        Ok(fragments)
    }
}
