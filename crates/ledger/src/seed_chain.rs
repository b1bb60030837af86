//! The source of the seeds that select samples: a hash chain over the leaders' reveals.
//!
//! A commit either adds the one valid reveal of its round's first rank or changes nothing. So a
//! leader has the same single alternative whether it omits its reveal, corrupts it, has its block
//! ignored or lets itself be skipped.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    BlsSignature, Digest, Epoch, ProtocolConfig, Round, ValidatorIndex, hash_reveal,
};

use crate::ledger::State;
use crate::{Ledger, OrderedCommit, split_payload};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct SeedChain {
    seed: Digest,
    reveal_count: u64,
}

impl SeedChain {
    pub fn derive_opening_seed(&self, config: &ProtocolConfig) -> Digest {
        self.derive_seed(config, "proofledger/v4/opening-seed")
    }

    fn derive_period_seed(&self, config: &ProtocolConfig) -> Digest {
        self.derive_seed(config, "proofledger/v4/period-seed")
    }

    /// An opening's seed is published before a period's seed from the same commit, so neither may
    /// reveal the chain's value.
    fn derive_seed(&self, config: &ProtocolConfig, tag: &str) -> Digest {
        if config.separates_seeds { Digest::hash_value(tag, &self.seed) } else { self.seed }
    }

    pub fn reveal_count(&self) -> u64 {
        self.reveal_count
    }

    pub fn add_reveal(&mut self, reveal: &Reveal) {
        self.seed = Digest::hash_value("proofledger/v2/seed", &(self.seed, reveal.signature));
        self.reveal_count += 1;
    }
}

/// Each commit whose index is a multiple of this adds the digest of the previous one to the chain.
const DIGEST_INTERVAL_COMMITS: u64 = 64;

/// The state of the seed chain that protocol version 3 adds.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct SeedSchedule {
    /// The digest of the last commit whose index is a multiple of [`DIGEST_INTERVAL_COMMITS`].
    delayed_digest: Option<Digest>,
    pub next_period: NextSeed,
}

/// The seed of the period after the open one.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub enum NextSeed {
    /// The open period is not announced.
    #[default]
    Unscheduled,
    /// It is taken once a leader has reached `seed_round` and the chain has more than `reveal_count`
    /// reveals. Nothing moves either, so delaying a close selects no seed.
    Scheduled {
        seed_round: Round,
        reveal_count: u64,
    },
    Fixed(Digest),
}

/// The reveal in the block of a commit's leader.
pub struct Reveal {
    leader: ValidatorIndex,
    message: Digest,
    signature: BlsSignature,
}

impl Reveal {
    /// Costs a pairing. It also checks the canonical encoding and the subgroup, without which a
    /// leader would have many valid reveals.
    pub fn is_valid(&self, epoch: &Epoch) -> bool {
        epoch.verify_aggregate(&[self.leader], &self.message, &self.signature)
    }
}

impl Ledger {
    /// Returns the unverified reveal that `commit` adds unless its leader's block is ignored.
    ///
    /// A later rank's reveal does not count: the first rank could read it before it sends its own
    /// block, and be skipped if it prefers that seed.
    pub(crate) fn find_reveal(&self, commit: &OrderedCommit) -> Option<Reveal> {
        let config = self.epoch.config();
        // Version 1 builds the seed of its successor's first period.
        let is_needed = config.uses_seed_chain || self.get_scheduled_upgrade().is_some();
        if !(is_needed && commit.is_first_rank && config.is_reveal_round(commit.leader_round)) {
            return None;
        }
        let &(leader, payload) = commit.blocks.last()?;
        let (header, _) = split_payload(payload, config)?;
        let message = hash_reveal(&self.epoch, commit.leader_round);
        let signature = header.find_reveal(&self.epoch, commit.leader_round)?;
        Some(Reveal { leader, message, signature })
    }

    /// Adds a digest that covers honest signatures, so that even a coalition that adds every reveal
    /// cannot compute the chain far ahead. The digest is old, so that an honest reveal in between
    /// makes varying it useless.
    pub(crate) fn add_delayed_digest(&mut self) {
        let State { commit, seeds, seed_schedule, .. } = &mut self.state;
        if self.epoch.config().waits_for_reveals
            && commit.index.is_multiple_of(DIGEST_INTERVAL_COMMITS)
            && let Some(digest) = seed_schedule.delayed_digest.replace(commit.digest)
        {
            seeds.seed = Digest::hash_value("proofledger/v3/seed", &(seeds.seed, digest));
        }
    }

    /// Schedules or fixes the seed of the next period, at the end of a commit.
    pub(crate) fn advance_next_seed(&mut self) {
        let (config, deadline_round) = (self.epoch.config(), self.get_period_deadline());
        let State { commit, seeds, seed_schedule, open_period, .. } = &mut self.state;
        seed_schedule.next_period = match seed_schedule.next_period {
            NextSeed::Unscheduled if config.waits_for_reveals && open_period.is_announced() => {
                let seed_round = deadline_round - deadline_round % config.seed_alignment_rounds;
                NextSeed::Scheduled { seed_round, reveal_count: seeds.reveal_count }
            }
            NextSeed::Scheduled { seed_round, reveal_count }
                if commit.leader_round >= seed_round && seeds.reveal_count > reveal_count =>
            {
                NextSeed::Fixed(seeds.derive_period_seed(config))
            }
            unchanged => unchanged,
        };
    }

    /// Returns whether the open period may close as far as the seed of its successor is concerned.
    pub(crate) fn is_next_period_seeded(&self) -> bool {
        matches!(self.state.seed_schedule.next_period, NextSeed::Fixed(_))
    }

    /// Returns the seed of the period that the last commit opens.
    pub(crate) fn take_opening_seed(&mut self) -> Digest {
        match std::mem::take(&mut self.state.seed_schedule.next_period) {
            NextSeed::Fixed(seed) => seed,
            _ if self.epoch.config().uses_seed_chain || self.get_due_version().is_some() => {
                self.state.seeds.derive_period_seed(self.epoch.config())
            }
            _ => self.state.commit.digest,
        }
    }
}
