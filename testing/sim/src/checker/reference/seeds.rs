//! The reference seed chain.

use std::collections::{HashMap, HashSet};

use proofledger_consensus::{Block, Commit, CommitState};
use proofledger_ledger::PayloadHeader;
use proofledger_types::{BlsSignature, CheckpointIndex, Digest, Epoch, Round, Vote, hash_reveal};

use crate::violation::Checked;

#[derive(Clone)]
pub struct Seeds {
    /// Gives the ranking of the next commit.
    pub commit_state: CommitState,
    seed: Digest,
    pub reveal_count: u64,
    /// The digests of the commits whose index is a multiple of 64.
    delayed_digests: Vec<Digest>,
    /// The round and the number of reveals from which the next period's seed is taken.
    pub next_period_terms: Option<(Round, u64)>,
    pub next_period_seed: Option<Digest>,
    /// The number of reveals in each period seed that the chain has offered after a commit.
    reveal_counts: HashMap<Digest, u64>,
    /// The number of reveals when the open period opened.
    opening_reveal_count: u64,
    /// The seeds that validators have published for openings.
    pub published_seeds: HashSet<Digest>,
}

impl Seeds {
    pub fn new(epoch: &Epoch) -> Self {
        Self {
            commit_state: CommitState::new(epoch),
            seed: Digest::default(),
            reveal_count: 0,
            delayed_digests: Vec::new(),
            next_period_terms: None,
            next_period_seed: None,
            reveal_counts: HashMap::new(),
            opening_reveal_count: 0,
            published_seeds: HashSet::new(),
        }
    }

    pub fn start_epoch(&mut self, epoch: &Epoch) {
        self.commit_state = self.commit_state.start_epoch(epoch);
    }

    /// Returns the unverified reveal in the `header` of the next commit's `leader`, if it is due.
    pub fn find_reveal(
        &self,
        epoch: &Epoch,
        leader: &Block,
        header: &PayloadHeader,
    ) -> Option<Vote> {
        let (round, message) = (leader.round(), hash_reveal(epoch, leader.round()));
        let is_due = epoch.config().is_reveal_round(round)
            && self.commit_state.get_first_leader(epoch, round) == leader.author();
        let build_vote = |share| Vote { index: CheckpointIndex(0), digest: message, share };
        header.reveal.filter(|_| is_due).map(build_vote)
    }

    pub fn add_reveal(&mut self, reveal: BlsSignature) {
        self.seed = Digest::hash_value("proofledger/v2/seed", &(self.seed, reveal));
        self.reveal_count += 1;
    }

    /// Returns the seed for `purpose`, which is `opening` or `period`.
    pub fn derive_seed(&self, purpose: &str) -> Digest {
        Digest::hash_value(&format!("proofledger/v4/{purpose}-seed"), &self.seed)
    }

    /// Follows the reveal of `commit`, if it has one.
    pub fn finish_commit(&mut self, epoch: &Epoch, commit: &Commit) {
        self.commit_state.apply_commit(epoch, commit);
        if commit.index % 64 == 0 {
            if let Some(digest) = self.delayed_digests.last() {
                self.seed = Digest::hash_value("proofledger/v3/seed", &(self.seed, digest));
            }
            self.delayed_digests.push(commit.compute_digest());
        }
        let period_seed = self.derive_seed("period");
        self.reveal_counts.insert(period_seed, self.reveal_count);
        let terms = self.next_period_terms;
        if terms.is_some_and(|(round, count)| {
            commit.leader().round() >= round && self.reveal_count >= count
        }) {
            self.next_period_seed.get_or_insert(period_seed);
        }
    }

    /// Checks that seeds advance, whatever rule selects them: the `seed` of a period holds a reveal that
    /// was not ordered when its predecessor opened, and no opening has published it.
    pub fn open_period(&mut self, seed: Digest) -> Checked {
        ensure!(
            Verdict,
            !self.published_seeds.contains(&seed),
            "the period seed {seed} was published for an opening"
        );
        let (actual, known_count) = (self.reveal_counts.get(&seed), self.opening_reveal_count);
        ensure!(
            Verdict,
            actual.is_some_and(|&count| count > known_count),
            "the period seed {seed} holds {actual:?} reveals, expected more than {known_count}"
        );
        self.opening_reveal_count = self.reveal_count;
        (self.next_period_terms, self.next_period_seed) = (None, None);
        Ok(())
    }
}
