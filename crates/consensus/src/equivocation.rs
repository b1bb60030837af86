//! Who has signed two blocks for one round, and the proofs that tell every other validator.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_protocol::{Epoch, Round, ValidatorIndex};

use crate::Block;
use crate::block::SignedHeader;

/// An exclusion ends with the interval after the one that holds the equivocation. It is finite
/// because an honest validator whose disk was rolled back may equivocate once.
const INTERVAL_GC_DEPTHS: u64 = 5;

/// Two different signed blocks at one position, without their payloads.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EquivocationProof([SignedHeader; 2]);

impl EquivocationProof {
    pub fn new(first: &Block, second: &Block) -> Self {
        Self([first, second].map(Block::to_signed_header))
    }

    pub fn author(&self) -> ValidatorIndex {
        self.0[0].header.author
    }

    pub fn round(&self) -> Round {
        self.0[0].header.round
    }

    pub(crate) fn is_valid(&self, epoch: &Epoch) -> bool {
        let [first, second] = &self.0;
        (second.header.round, second.header.author) == (self.round(), self.author())
            && first != second
            && self.0.iter().all(|signed| signed.is_valid(epoch))
    }
}

#[derive(Clone, Default)]
struct Record {
    /// The highest round with two known blocks, or 0.
    round: Round,
    /// Absent if one of the blocks is known only from a snapshot.
    proof: Option<EquivocationProof>,
    /// The floor at which the exclusion that `proof` causes ends.
    end_floor: Round,
    next_broadcast_floor: Round,
}

pub(crate) struct Equivocators {
    interval_rounds: u64,
    records: Vec<Record>,
    /// The floor from which no record matters.
    end_floor: Round,
}

impl Equivocators {
    pub fn new(epoch: &Epoch) -> Self {
        Self {
            interval_rounds: INTERVAL_GC_DEPTHS * epoch.parameters().gc_depth,
            records: vec![Record::default(); epoch.committee().size()],
            end_floor: Round(0),
        }
    }

    pub fn is_empty(&self, floor: Round) -> bool {
        floor >= self.end_floor
    }

    pub fn has_ever_equivocated(&self, author: ValidatorIndex) -> bool {
        self.records[author.to_usize()].round > 0
    }

    /// Returns whether `author` is excluded, or has two blocks at a position above `floor`.
    pub fn contains(&self, author: ValidatorIndex, floor: Round) -> bool {
        floor < self.records[author.to_usize()].round || self.is_excluded(author, floor)
    }

    /// Only a proof excludes, since an exclusion that peers do not share would split their votes.
    pub fn is_excluded(&self, author: ValidatorIndex, floor: Round) -> bool {
        floor < self.records[author.to_usize()].end_floor
    }

    /// Returns whether `round` is above every earlier equivocation of `author`.
    pub fn record_round(&mut self, author: ValidatorIndex, round: Round) -> bool {
        self.end_floor = self.end_floor.max(round);
        let record = &mut self.records[author.to_usize()];
        let is_new = round > record.round;
        record.round = record.round.max(round);
        is_new
    }

    fn compute_end_floor(&self, round: Round) -> Round {
        Round((round / self.interval_rounds + 2).saturating_mul(self.interval_rounds))
    }

    /// Returns whether a proof for this position would lengthen an exclusion.
    pub fn needs_proof(&self, author: ValidatorIndex, round: Round) -> bool {
        let record = self.records.get(author.to_usize());
        record.is_some_and(|record| self.compute_end_floor(round) > record.end_floor)
    }

    /// Adds a valid proof for which [`Self::needs_proof`] holds.
    pub fn add_proof(&mut self, proof: EquivocationProof) {
        let end_floor = self.compute_end_floor(proof.round());
        self.end_floor = self.end_floor.max(end_floor);
        let record = &mut self.records[proof.author().to_usize()];
        (record.proof, record.end_floor) = (Some(proof), end_floor);
    }

    /// Iterates over the proofs of the current exclusions.
    pub fn iter_proofs(&self, floor: Round) -> impl Iterator<Item = EquivocationProof> {
        let current = self.records.iter().filter(move |record| floor < record.end_floor);
        current.filter_map(|record| record.proof.clone())
    }

    /// Returns the proofs to broadcast: one per excluded author and interval.
    pub fn take_due_proofs(&mut self, floor: Round) -> impl Iterator<Item = EquivocationProof> {
        let next_floor = floor + self.interval_rounds;
        (self.records.iter_mut())
            .filter(move |record| (record.next_broadcast_floor..record.end_floor).contains(&floor))
            .filter_map(move |record| {
                record.next_broadcast_floor = next_floor;
                record.proof.clone()
            })
    }
}
