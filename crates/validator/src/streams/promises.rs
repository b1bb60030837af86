//! A witness's promises not to clear a fragment's `due_round` until its valid evidence has counted.
//! `docs/guarantees.md` argues why a quorum of them rules out a slash.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofledger_types::{Digest, Epoch, Fragment, Round, Signature, SigningKey};

use super::{EvaluatedPayload, Progress};

/// A promised fragment's `round` is at most this far above the witness's DAG.
const MAX_ROUNDS_AHEAD: u64 = 4;
/// A promise is overdue once a leader this far above the fragment's `round` has been evaluated.
const OVERDUE_ROUNDS: u64 = 16;

/// Returns how far above its DAG a witness can have promised to hold deadlines back.
pub(crate) fn get_max_due_distance(epoch: &Epoch) -> u64 {
    MAX_ROUNDS_AHEAD + epoch.config().max_promise_rounds
}

struct Promise {
    fragment: Arc<Fragment>,
    signature: Signature,
}

#[derive(Clone, Copy, Default)]
struct Author {
    has_overdue_promise: bool,
    /// The author gets no promise until a leader of this round has been evaluated.
    suspended_until_round: Round,
}

pub(crate) struct Promises {
    epoch: Arc<Epoch>,
    signing_key: SigningKey,
    /// Each fragment was held when it was promised, and an author with an overdue promise gets no
    /// other, so the receive windows bound these.
    open: BTreeMap<Digest, Promise>,
    authors: Vec<Author>,
    /// Both are those of the last evaluated commit.
    leader_round: Round,
    settled_round: Round,
}

impl Promises {
    pub fn new(epoch: Arc<Epoch>, signing_key: SigningKey) -> Self {
        let start_round = epoch.descriptor().first_round - 1;
        Self {
            signing_key,
            open: BTreeMap::new(),
            authors: vec![Author::default(); epoch.committee().size()],
            leader_round: start_round,
            settled_round: start_round,
            epoch,
        }
    }

    /// The `settled_round` of the last evaluated commit.
    pub fn settled_round(&self) -> Round {
        self.settled_round
    }

    pub(super) fn can_promise(&self, progress: Progress, fragment: &Fragment) -> bool {
        let (config, author) = (self.epoch.config(), &self.authors[fragment.author.to_usize()]);
        let Progress { own_round, highest_round, commit_limit, .. } = progress;
        // The lower bound exceeds every round that this validator has cleared.
        let min_due_round =
            own_round.max(highest_round).max(fragment.round) + config.min_witness_promise_rounds;
        let max_due_round = commit_limit.min(fragment.round + config.max_promise_rounds);
        (min_due_round..=max_due_round).contains(&fragment.due_round)
            && fragment.round <= highest_round + MAX_ROUNDS_AHEAD
            && !author.has_overdue_promise
            && self.leader_round >= author.suspended_until_round
    }

    pub(super) fn open_promise(&mut self, fragment: &Arc<Fragment>) {
        let digest = fragment.digest();
        let signature = self.epoch.identity().sign_promise(&self.signing_key, &digest);
        self.open.insert(digest, Promise { fragment: fragment.clone(), signature });
    }

    pub(super) fn find_signature(&self, digest: Digest) -> Option<Signature> {
        self.open.get(&digest).map(|promise| promise.signature)
    }

    /// Returns the highest round that the own block at `block_round` may clear.
    pub fn get_promise_floor(&self, block_round: Round) -> Round {
        let floors = self.open.values().map(|promise| promise.fragment.due_round - 1);
        floors.fold(block_round + self.epoch.config().clearing_lookahead_rounds, Round::min)
    }

    pub(super) fn handle_evaluated(&mut self, evaluated: &EvaluatedPayload) {
        (self.leader_round, self.settled_round) = (evaluated.leader_round, evaluated.settled_round);
        for counted in evaluated.fragments.iter().filter(|ordered| !ordered.is_ignored) {
            self.open.remove(&counted.digest());
        }
        self.open.retain(|_, promise| promise.fragment.due_round > evaluated.settled_round);
        self.authors.iter_mut().for_each(|author| author.has_overdue_promise = false);
        for Promise { fragment, .. } in self.open.values() {
            self.authors[fragment.author.to_usize()].has_overdue_promise |=
                self.leader_round >= fragment.round + OVERDUE_ROUNDS;
        }
    }
}
