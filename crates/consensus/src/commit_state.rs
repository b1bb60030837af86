//! The replicated state of consensus.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_protocol::{
    CommitIndex, Committee, DecodeError, Digest, Epoch, FormatVersion, Round, Stake,
    ValidatorIndex, decode, encode,
};

use crate::cutoff::strip_generation;
use crate::leader_support::LeaderSupport;
use crate::ranking::Ranking;
use crate::reputation::Reputation;
use crate::{Block, BlockRef, Commit};

/// What later commits depend on. It is a pure function of the commits so far.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitState {
    index: CommitIndex,
    digest: Digest,
    leader_round: Round,
    time_ms: u64,
    /// The committed blocks above the floor. A highest round per author would not do: it hides the
    /// blocks of an author that forks its own chain.
    committed: BTreeMap<Round, Vec<(ValidatorIndex, Digest)>>,
    /// The highest committed block of each author.
    latest_blocks: Vec<LatestBlock>,
    reputation: Reputation,
    leader_support: LeaderSupport,
    /// The replaced rankings that still apply to rounds above the last leader, oldest first.
    earlier_rankings: Vec<EarlierRanking>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct EarlierRanking {
    /// The first round of the next ranking.
    end_round: Round,
    demoted: Vec<ValidatorIndex>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct LatestBlock {
    round: Round,
    timestamp_ms: u64,
}

impl CommitState {
    /// Returns the state before the first commit.
    pub fn new(epoch: &Epoch) -> Self {
        Self {
            index: CommitIndex(0),
            digest: epoch.chain_id(),
            leader_round: Round(0),
            time_ms: 0,
            committed: BTreeMap::new(),
            latest_blocks: vec![LatestBlock::default(); epoch.committee().size()],
            reputation: Reputation::new(epoch.committee()),
            leader_support: LeaderSupport::default(),
            earlier_rankings: Vec::new(),
        }
    }

    /// Returns the encoding that the snapshots of `epoch` have.
    pub fn encode(&self, epoch: &Epoch) -> Vec<u8> {
        let position = (self.index, self.digest, self.leader_round, self.time_ms);
        // `leader_support` must be last, because its encoding runs to the end of the input.
        let fields = (
            position,
            &self.committed,
            &self.latest_blocks,
            &self.reputation,
            &self.leader_support,
        );
        match epoch.config().ranking_delay_rounds {
            0 => encode(&fields),
            _ => encode(&(FormatVersion::V3, &self.earlier_rankings, fields)),
        }
    }

    /// Decodes the result of [`Self::encode`].
    pub fn decode(epoch: &Epoch, bytes: &[u8]) -> Result<Self, DecodeError> {
        let (FormatVersion::V3, earlier_rankings, fields) =
            match epoch.config().ranking_delay_rounds {
                0 => (FormatVersion::V3, Vec::new(), decode(bytes)?),
                _ => decode(bytes)?,
            };
        let (position, committed, latest_blocks, reputation, leader_support) = fields;
        let (index, digest, leader_round, time_ms) = position;
        Ok(Self {
            index,
            digest,
            leader_round,
            time_ms,
            committed,
            latest_blocks,
            reputation,
            leader_support,
            earlier_rankings,
        })
    }

    /// Returns the state before the first commit of `epoch`. `self` is that of the closing commit.
    pub fn start_epoch(&self, epoch: &Epoch) -> Self {
        let &Self { index, digest, leader_round, time_ms, .. } = self;
        assert_eq!(
            leader_round + 1,
            epoch.descriptor().first_round,
            "the last commit closes no epoch"
        );
        Self { index, digest, leader_round, time_ms, ..Self::new(epoch) }
    }

    /// Applies `commit`, which must be authentic.
    ///
    /// # Panics
    /// If `commit` is not the successor of the last applied commit.
    pub fn apply_commit(&mut self, epoch: &Epoch, commit: &Commit) {
        assert_eq!(
            (commit.index, commit.previous_digest),
            (self.index + 1, self.digest),
            "the commit's index and previous_digest do not extend the commit sequence"
        );
        self.index = commit.index;
        self.digest = commit.compute_digest();
        for block in &commit.blocks {
            let BlockRef { round, author, digest } = block.reference();
            self.committed.entry(round).or_default().push((author, digest));
            let latest = &mut self.latest_blocks[author.to_usize()];
            if round > latest.round {
                let timestamp_ms = match epoch.config().has_recovery_cutoffs {
                    true => strip_generation(block.timestamp_ms()),
                    false => block.timestamp_ms(),
                };
                *latest = LatestBlock { round, timestamp_ms };
                self.reputation.count_citations(epoch, block);
            }
        }
        let leader = commit.leader();
        self.time_ms = self.time_ms.max(self.compute_median_time(epoch.committee(), leader));
        self.leader_round = leader.round();
        self.committed = self.committed.split_off(&(self.get_floor(epoch) + 1));
        for indirect_leader in self.leader_support.count_commit(epoch, commit) {
            self.reputation.penalize_leader(epoch, indirect_leader, self.index);
        }
        let first_leader = self.get_first_leader(epoch, leader.round());
        if first_leader != leader.author() {
            self.reputation.penalize_leader(epoch, first_leader, self.index);
        } else if epoch.config().penalizes_indirect_leaders {
            self.leader_support.add_leader(epoch.committee(), leader);
        }
        if self.is_ranking_boundary(epoch) {
            let end_round = self.leader_round + epoch.config().ranking_delay_rounds;
            self.earlier_rankings
                .push(EarlierRanking { end_round, demoted: self.demoted().into() });
            self.reputation.update_demoted(epoch, self.index);
        }
        self.earlier_rankings.retain(|ranking| ranking.end_round > self.leader_round);
    }

    /// Returns whether the last commit computed a ranking. Every later round must then be decided
    /// afresh, even one that keeps its ranking, because its anchor can change.
    pub(crate) fn is_ranking_boundary(&self, epoch: &Epoch) -> bool {
        self.index.is_multiple_of(epoch.parameters().reputation_interval_commits)
    }

    /// The validators that rank after all others in the newest ranking, best first.
    pub fn demoted(&self) -> &[ValidatorIndex] {
        self.reputation.demoted()
    }

    /// Returns the stake-weighted median clock of the authors that `leader` cites in the previous
    /// round. They are a quorum, so the median lies between two honest clocks.
    fn compute_median_time(&self, committee: &Committee, leader: &Block) -> u64 {
        let mut clocks: Vec<_> = leader
            .iter_parent_positions()
            .filter(|&(round, _)| round + 1 == leader.round())
            .map(|(_, author)| {
                (self.latest_blocks[author.to_usize()].timestamp_ms, committee.get_stake(author))
            })
            .collect();
        clocks.sort_unstable();
        let total_stake: Stake = clocks.iter().map(|(_, stake)| stake).sum();
        let mut cumulative_stake = Stake(0);
        let median = clocks.into_iter().find(|(_, stake)| {
            cumulative_stake += *stake;
            cumulative_stake * 2 > total_stake
        });
        median.map_or(0, |(timestamp_ms, _)| timestamp_ms)
    }

    /// Returns the round of the highest block of `author` that this epoch has committed, or 0.
    pub fn get_committed_round(&self, author: ValidatorIndex) -> Round {
        self.latest_blocks[author.to_usize()].round
    }

    pub fn index(&self) -> CommitIndex {
        self.index
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn leader_round(&self) -> Round {
        self.leader_round
    }

    /// The commit time. It never decreases, and is 0 until a leader above round 1 commits.
    pub fn time_ms(&self) -> u64 {
        self.time_ms
    }

    /// Returns the round at or below which no later commit orders a block.
    pub fn get_floor(&self, epoch: &Epoch) -> Round {
        self.leader_round.saturating_sub(epoch.parameters().gc_depth)
    }

    /// Returns the first-ranked validator of `round` under the current ranking.
    pub fn get_first_leader(&self, epoch: &Epoch, round: Round) -> ValidatorIndex {
        self.iter_ranking(epoch, round).next().expect("a committee is not empty")
    }

    /// Iterates over all validators, from the first rank of `round` to the last.
    pub fn iter_ranking<'a>(
        &self,
        epoch: &'a Epoch,
        round: Round,
    ) -> impl Iterator<Item = ValidatorIndex> + use<'a> {
        let mut ranking = self.build_ranking(epoch.committee(), round);
        std::iter::from_fn(move || ranking.draw_next(epoch.committee()))
    }

    pub(crate) fn build_ranking(&self, committee: &Committee, round: Round) -> Ranking {
        let earlier = self.earlier_rankings.iter().find(|ranking| round < ranking.end_round);
        Ranking::new(committee, round, earlier.map_or(self.demoted(), |ranking| &ranking.demoted))
    }

    pub(crate) fn iter_committed(&self) -> impl Iterator<Item = BlockRef> + '_ {
        self.committed.iter().flat_map(|(&round, blocks)| {
            blocks.iter().map(move |&(author, digest)| BlockRef { round, author, digest })
        })
    }
}
