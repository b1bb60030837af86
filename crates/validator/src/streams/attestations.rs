//! The largest validators verify the client signatures and key proofs of listed fragments, and attest that in their
//! blocks. Once more than 1/3 of stake has attested a list, one honest validator has verified it, so
//! evaluation need not. `docs/design/streams.md` has the rules.
//!
//! Nothing here changes a result: a fragment without enough attestations is verified as usual.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use proofledger_consensus::{Block, BlockRef};
use proofledger_ledger::{SharedLedger, verify_fragment_signatures};
use proofledger_types::{
    Attestation, Bitmap, Digest, Epoch, Fragment, FragmentRef, Round, Stake, StakeTally,
    StreamHeader, ValidatorIndex,
};

use super::decode_stream_header;

/// A block attests only lists of this many rounds before its own. Older ones are usually evaluated.
const MAX_AGE_ROUNDS: u64 = Attestation::MAX_PER_BLOCK as u64;
/// An attestation up to this many rounds after its list arrives before the commit that orders it.
const TIMELY_ROUNDS: u64 = 3;
/// The weight of a scored list falls by this factor with each own block.
const WEIGHT_DECAY: f64 = 0.875;
/// A validator attests unless larger ones with this share of stake attest the mean list in time. The
/// excess over 1/3 covers the variation between lists.
const ATTESTING_FRACTION: f64 = 0.45;

/// The fragments that an accepted block lists.
struct List {
    block: BlockRef,
    fragments: Vec<FragmentRef>,
    attesters: StakeTally,
    check_state: CheckState,
    is_scored: bool,
}

/// The progress of the own verification of a list.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum CheckState {
    Accepted,
    /// An own block has voted for it, so every receiver of a later own block has it too.
    Voted,
    /// It is being verified, or will not be.
    Taken,
    Valid,
    Attested,
}

#[derive(Default)]
struct Author {
    /// By ascending round, for the `payload_lifetime_rounds` in which a fragment can be listed.
    lists: VecDeque<List>,
    /// The author has listed an invalid signature, which spoiled a batch, or has equivocated, which
    /// spoils an attestation. Its lists are not attested.
    is_offender: bool,
}

impl Author {
    fn find_list(&mut self, round: Round) -> Option<&mut List> {
        self.lists.iter_mut().rfind(|list| list.block.round == round)
    }

    /// Returns whether the list at `index` repeats a fragment, of its own or of a taken list.
    fn has_repetition(&self, index: usize) -> bool {
        let taken = self.lists.iter().filter(|list| list.check_state >= CheckState::Taken);
        let listed = taken.chain([&self.lists[index]]).flat_map(|list| &list.fragments);
        let is_repeated = |entry| listed.clone().filter(|other| *other == entry).nth(1).is_some();
        self.lists[index].fragments.iter().any(is_repeated)
    }
}

/// The verification of some lists, which is too slow for the sequencer's thread.
#[derive(Clone, Debug)]
pub struct SignatureCheck {
    blocks: Vec<BlockRef>,
    /// The fragments that each of `blocks` lists.
    lists: Vec<Vec<Arc<Fragment>>>,
}

/// Whether all signatures in each block's list are valid, or `None` if the ledger cannot tell yet.
pub type CheckedLists = Vec<(BlockRef, Option<bool>)>;

impl SignatureCheck {
    pub fn run(&self, ledger: &SharedLedger) -> CheckedLists {
        self.blocks.iter().copied().zip(verify_fragment_signatures(ledger, &self.lists)).collect()
    }
}

pub(crate) struct Attestations {
    epoch: Arc<Epoch>,
    /// The validators with more stake than this one, or with as much and a lower index.
    larger_validators: Vec<ValidatorIndex>,
    authors: Vec<Author>,
    /// The decayed sum of the scored lists. Each weighs its author's stake, so that faulty authors
    /// whose lists nobody attests have at most 1/3.
    listed_weight: f64,
    /// The same, with each list multiplied by the stake of `larger_validators` that attested it in time.
    attested_weight: f64,
    /// At most one check runs at a time.
    is_checking: bool,
}

impl Attestations {
    pub fn new(epoch: Arc<Epoch>, own_index: ValidatorIndex) -> Self {
        let validators = epoch.committee().iter_validators();
        let get_rank = |index| (Reverse(epoch.committee().get_stake(index)), index);
        Self {
            authors: validators.clone().map(|_| Author::default()).collect(),
            larger_validators: validators
                .filter(|&index| get_rank(index) < get_rank(own_index))
                .collect(),
            listed_weight: 0.0,
            attested_weight: 0.0,
            is_checking: false,
            epoch,
        }
    }

    /// Takes the list and the attestations of an authentic `block`, after those of its parents.
    pub fn handle_block(&mut self, block: &Block) {
        let StreamHeader { fragments, attestations, .. } =
            decode_stream_header(block, self.epoch.config());
        attestations.iter().for_each(|attestation| self.add_attestation(block, attestation));
        let lists = &mut self.authors[block.author().to_usize()].lists;
        if fragments.is_empty() {
            return;
        }
        let first_round = block.round().saturating_sub(self.epoch.config().payload_lifetime_rounds);
        while lists.pop_front_if(|list| list.block.round < first_round).is_some() {}
        let Err(index) = lists.binary_search_by_key(&block.round(), |list| list.block.round) else {
            return;
        };
        lists.insert(
            index,
            List {
                block: block.reference(),
                fragments,
                attesters: StakeTally::new(self.epoch.committee()),
                check_state: CheckState::Accepted,
                is_scored: false,
            },
        );
    }

    /// Notes that the next own block votes for the list of `block`, which it cites.
    pub fn handle_vote(&mut self, block: BlockRef) {
        let list = self.authors[block.author.to_usize()].find_list(block.round);
        if let Some(list) = list.filter(|list| list.block == block) {
            list.check_state = list.check_state.max(CheckState::Voted);
        }
    }

    /// The attestation counts only if it is about exactly the blocks whose lists are held here.
    fn add_attestation(&mut self, block: &Block, attestation: &Attestation) {
        let authors = self.authors.iter_mut().enumerate();
        let lists: Option<Vec<_>> = authors
            .filter(|&(index, _)| attestation.authors.contains(index))
            .map(|(_, author)| author.find_list(attestation.round))
            .collect();
        let Some(lists) = lists.filter(|lists| hash_lists(lists) == attestation.blocks_digest)
        else {
            return;
        };
        for list in lists {
            list.attesters.insert(self.epoch.committee(), block.author());
        }
    }

    /// Returns whether an honest validator has found all signatures of `fragment` valid.
    pub fn is_verified(&self, fragment: &Fragment) -> bool {
        let Some(author) = self.authors.get(fragment.author.to_usize()) else { return false };
        author.lists.iter().rev().any(|list| {
            list.fragments.contains(&fragment.reference())
                && (list.check_state >= CheckState::Valid
                    || self.epoch.committee().exceeds_one_third(list.attesters.stake()))
        })
    }

    /// Smaller validators so replace a larger one as far as it crashes, lags or refuses.
    fn is_attester(&self) -> bool {
        let total_stake = self.epoch.committee().total_stake().0 as f64;
        self.attested_weight <= ATTESTING_FRACTION * total_stake * self.listed_weight
    }

    /// Scores the lists whose timely attestations precede the own block of `round`.
    pub fn score_lists(&mut self, round: Round) {
        let committee = self.epoch.committee();
        self.listed_weight *= WEIGHT_DECAY;
        self.attested_weight *= WEIGHT_DECAY;
        let lists = self.authors.iter_mut().flat_map(|author| &mut author.lists);
        for list in lists.filter(|list| !list.is_scored && list.block.round + TIMELY_ROUNDS < round)
        {
            let larger = self.larger_validators.iter().filter(|&&it| list.attesters.contains(it));
            let stake: Stake = larger.map(|&index| committee.get_stake(index)).sum();
            let weight = committee.get_stake(list.block.author).0 as f64;
            self.listed_weight += weight;
            self.attested_weight += weight * stake.0 as f64;
            list.is_scored = true;
        }
    }

    /// Returns the lists to verify for the own block after `round`, if any. Pass the result to
    /// [`Self::handle_checked`]. `find_fragments` returns those of a list that can get a vote.
    pub fn take_check(
        &mut self,
        round: Round,
        has_equivocated: impl Fn(ValidatorIndex) -> bool,
        find_fragments: impl Fn(BlockRef, &[FragmentRef]) -> Option<Vec<Arc<Fragment>>>,
    ) -> Option<SignatureCheck> {
        if self.is_checking || !self.is_attester() {
            return None;
        }
        let rounds = (round + 1).saturating_sub(MAX_AGE_ROUNDS)..round;
        let mut check = SignatureCheck { blocks: Vec::new(), lists: Vec::new() };
        for (validator, author) in self.epoch.committee().iter_validators().zip(&mut self.authors) {
            author.is_offender |= has_equivocated(validator);
            if author.is_offender {
                continue;
            }
            for index in 0..author.lists.len() {
                let list = &author.lists[index];
                if list.check_state != CheckState::Voted || !rounds.contains(&list.block.round) {
                    continue;
                }
                let Some(fragments) = find_fragments(list.block, &list.fragments) else { continue };
                // Otherwise an author could have the same bytes verified a thousand times.
                if !author.has_repetition(index) {
                    check.blocks.push(list.block);
                    check.lists.push(fragments);
                }
                author.lists[index].check_state = CheckState::Taken;
            }
        }
        self.is_checking = !check.blocks.is_empty();
        self.is_checking.then_some(check)
    }

    /// `results` may be those of an earlier epoch, whose blocks match no list.
    pub fn handle_checked(&mut self, results: CheckedLists) {
        self.is_checking = false;
        for (block, is_valid) in results {
            let Some(author) = self.authors.get_mut(block.author.to_usize()) else { continue };
            match author.find_list(block.round).filter(|list| list.block == block) {
                Some(list) if is_valid == Some(true) => list.check_state = CheckState::Valid,
                // A response can precede the own evaluation of its challenge.
                Some(list) if is_valid.is_none() => list.check_state = CheckState::Voted,
                Some(_) => author.is_offender = true,
                None => {}
            }
        }
    }

    /// Returns the attestations for the own block at `round`.
    pub fn take_attestations(&mut self, round: Round) -> Vec<Attestation> {
        let rounds = round.saturating_sub(MAX_AGE_ROUNDS)..round;
        let mut valid_lists = BTreeMap::<Round, Vec<&mut List>>::new();
        for list in self.authors.iter_mut().flat_map(|author| &mut author.lists) {
            if list.check_state == CheckState::Valid && rounds.contains(&list.block.round) {
                list.check_state = CheckState::Attested;
                valid_lists.entry(list.block.round).or_default().push(list);
            }
        }
        let build_attestation = |(round, lists): (Round, Vec<&mut List>)| {
            let mut authors = Bitmap::new(self.epoch.committee().size());
            lists.iter().for_each(|list| _ = authors.insert(list.block.author.to_usize()));
            Attestation { round, authors, blocks_digest: hash_lists(&lists) }
        };
        valid_lists.into_iter().map(build_attestation).collect()
    }
}

fn hash_lists(lists: &[&mut List]) -> Digest {
    Attestation::hash_blocks(lists.iter().map(|list| list.block.digest))
}
