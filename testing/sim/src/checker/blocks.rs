//! Checks the blocks of honest validators for pacing and equivocation, and the width of their DAGs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use proofledger_consensus::{Block, BlockRef};
use proofledger_types::{Chain, Digest, Epoch, EpochIndex, Round, StakeTally, ValidatorId};

use crate::violation::Checked;
use crate::{Counter, Counters, Schedule};

#[derive(Clone)]
struct SentBlock {
    digest: Digest,
    /// The authors of the sent blocks that have this position as a parent.
    citing_authors: StakeTally,
    /// The author's disk was rolled back before a quorum had cited the block. Recovery may not
    /// find such a block, which is why the fault model counts the author as faulty.
    is_unrecoverable: bool,
}

#[derive(Clone, Default)]
pub struct BlockChecker {
    /// The time of the first honest proposal of each round.
    round_starts: BTreeMap<(EpochIndex, Round), Duration>,
    sent_blocks: BTreeMap<(ValidatorId, EpochIndex, Round), SentBlock>,
    /// The blocks that only their recipients can cite, by recipient, epoch, round and author.
    uncited_blocks: BTreeMap<(ValidatorId, EpochIndex, Round, ValidatorId), BTreeSet<Digest>>,
}

impl BlockChecker {
    /// Returns the highest round that an honest validator has proposed in the latest epoch with a
    /// proposal. It steps back at a boundary.
    pub fn get_round(&self) -> Round {
        self.round_starts.last_key_value().map_or(Round(0), |(&(_, round), _)| round)
    }

    pub fn get_epoch(&self) -> EpochIndex {
        self.round_starts.last_key_value().map_or(EpochIndex(0), |(&(epoch, _), _)| epoch)
    }

    /// Returns the highest round that an honest validator has proposed in `epoch`.
    pub fn get_epoch_round(&self, epoch: EpochIndex) -> Round {
        let mut starts = self.round_starts.range((epoch, Round(0))..=(epoch, Round::MAX));
        starts.next_back().map_or(Round(0), |(&(_, round), _)| round)
    }

    /// Checks the first honest proposal of `round`.
    pub fn check_round_start(&mut self, now: Duration, epoch: &Epoch, round: Round) -> Checked {
        let interval = epoch.parameters().min_round_interval();
        let elapsed = self.round_starts.get(&(epoch.index(), round - 1)).map(|&start| now - start);
        ensure!(
            Pacing,
            round == epoch.descriptor().first_round || elapsed >= Some(interval),
            "round {round} started {elapsed:?} after the previous one, expected at least {interval:?}"
        );
        self.round_starts.insert((epoch.index(), round), now);
        Ok(())
    }

    /// Checks a block that its author sends.
    pub fn check_sent_block(
        &mut self,
        schedule: &Schedule,
        epoch: &Epoch,
        block: &Block,
        counters: &mut Counters,
    ) -> Checked {
        let (BlockRef { round, author, digest }, committee) = (block.reference(), epoch.roster());
        let get_id = |index| epoch.get_id(index);
        let (author, epoch) = (get_id(author), epoch.index());
        match self.sent_blocks.get(&(author, epoch, round)) {
            Some(earlier) if earlier.digest == digest || !schedule.is_honest(author) => {
                return Ok(());
            }
            Some(earlier) => {
                ensure!(
                    Equivocation,
                    earlier.is_unrecoverable,
                    "validator {author} sent two blocks for round {round} of epoch {epoch}"
                );
                counters.add(Counter::ExcusedEquivocations, 1);
            }
            None => {}
        }
        let citing_authors = StakeTally::from_validators(committee, [author]);
        self.sent_blocks.entry((author, epoch, round)).or_insert(SentBlock {
            digest,
            citing_authors,
            is_unrecoverable: false,
        });
        for (parent_round, parent_author) in block.iter_parent_positions() {
            if let Some(parent) =
                self.sent_blocks.get_mut(&(get_id(parent_author), epoch, parent_round))
            {
                parent.citing_authors.insert(committee, author);
            }
        }
        Ok(())
    }

    /// Checks a block in the DAG of `validator` that the coalition signed and does not cite. Each
    /// other validator cites one block per position, so any more are needed by nobody.
    pub fn check_uncited_block(
        &mut self,
        validator: ValidatorId,
        epoch: &Epoch,
        BlockRef { round, author, digest }: BlockRef,
    ) -> Checked {
        let digests = self
            .uncited_blocks
            .entry((validator, epoch.index(), round, epoch.get_id(author)))
            .or_default();
        digests.insert(digest);
        ensure!(
            Memory,
            digests.len() <= epoch.roster().size(),
            "validator {validator} accepted {} blocks by author {author} for round {round}",
            digests.len()
        );
        Ok(())
    }

    pub fn forget_later_epochs(&mut self, last_epoch: EpochIndex) {
        self.round_starts.retain(|&(epoch, _), _| epoch <= last_epoch);
        self.sent_blocks.retain(|&(_, epoch, _), _| epoch <= last_epoch);
        self.uncited_blocks.retain(|&(_, epoch, ..), _| epoch <= last_epoch);
    }

    pub fn record_rollback(&mut self, chain: &Chain, validator: ValidatorId) {
        let newest_first =
            self.sent_blocks.iter_mut().filter(|((author, ..), _)| *author == validator).rev();
        newest_first
            .take_while(|((_, epoch, _), block)| {
                let epoch = chain.get_epoch(*epoch).unwrap_or(chain.latest_epoch());
                !epoch.roster().is_quorum(block.citing_authors.stake())
            })
            .for_each(|(_, block)| block.is_unrecoverable = true);
    }
}
