//! A witness's promises not to clear a fragment's `due_round` until its valid evidence has counted.
//! `docs/reference/guarantees.md` argues why a quorum of them rules out a slash.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofledger_types::{Digest, Epoch, Fragment, Round, Signature, SigningKey, ValidatorIndex};

use super::forwarding::{
    CheckedPromises, OVERDUE_ROUNDS, draw_forwarding_round, draw_queue_round,
    estimate_forwarded_bytes,
};
use super::receive_window::get_window_bytes;
use super::{EvaluatedPayload, Progress};
use crate::Batch;

/// A promised fragment's `round` is at most this far above the witness's DAG.
const MAX_ROUNDS_AHEAD: u64 = 4;
/// An author is suspended for one round for this many forged bytes.
const BYTES_PER_SUSPENDED_ROUND: usize = 256;
/// Forwarding a whole receive window suspends its author for this long, and less in proportion. That
/// bounds the rate at which a faulty author causes forwarding. A crash leaves only the fragments of
/// one round trip unordered, so an honest author's suspension ends before it is back.
const MAX_FORWARDING_SUSPENSION_ROUNDS: u64 = 1024;
/// The memory of a pending submission beside its encoding, with its entry in the mempool.
const PENDING_BATCH_BYTES: usize = 1024;
/// An author may have this many pending submissions, however small its receive window is.
const MIN_PENDING_BATCH_COUNT: usize = 1024;

/// Returns how far above its DAG a witness can have promised to hold deadlines back.
pub(crate) fn get_max_due_distance(epoch: &Epoch) -> u64 {
    MAX_ROUNDS_AHEAD + epoch.config().max_promise_rounds
}

struct Promise {
    fragment: Arc<Fragment>,
    signature: Signature,
    state: PromiseState,
}

enum PromiseState {
    /// It is not overdue.
    Waiting,
    /// Its fragment awaits its turn to be verified.
    Overdue,
    /// Its fragment is being verified.
    Checking,
    /// Its pending evidence, which is forwarded once, at `forwarding_round`.
    Pending { batches: Vec<Batch>, forwarding_round: Option<Round> },
}

#[derive(Clone, Copy, Default)]
struct Author {
    has_overdue_promise: bool,
    pending_batch_count: usize,
    /// The size of its fragments that were verified since it last had no overdue promise.
    checked_bytes: usize,
    /// The author gets no promise until a leader of this round has been evaluated.
    suspended_until_round: Round,
}

impl Author {
    fn suspend_for_forgery(&mut self, leader_round: Round, byte_count: usize) {
        let round_count = byte_count.div_ceil(BYTES_PER_SUSPENDED_ROUND) as u64;
        self.suspended_until_round = self.suspended_until_round.max(leader_round) + round_count;
    }

    fn suspend_for_forwarding(
        &mut self,
        leader_round: Round,
        byte_count: usize,
        window_bytes: usize,
    ) {
        let bytes_per_round = (window_bytes / MAX_FORWARDING_SUSPENSION_ROUNDS as usize)
            .max(BYTES_PER_SUSPENDED_ROUND);
        let end_round = self.suspended_until_round.max(leader_round)
            + byte_count.div_ceil(bytes_per_round) as u64;
        let max_round = leader_round + MAX_FORWARDING_SUSPENSION_ROUNDS;
        self.suspended_until_round = self.suspended_until_round.max(end_round.min(max_round));
    }
}

pub(crate) struct Promises {
    epoch: Arc<Epoch>,
    signing_key: SigningKey,
    forwarding_secret: Digest,
    /// Each fragment was held when it was promised, and an author gets no other promise while one is
    /// overdue or its fragment ignored, so the receive windows bound these.
    open: BTreeMap<Digest, Promise>,
    authors: Vec<Author>,
    own_index: ValidatorIndex,
    /// An estimate of this validator's record at the other witnesses.
    own_record: Author,
    /// A check is running.
    is_checking: bool,
    /// Both are those of the last evaluated commit.
    leader_round: Round,
    settled_round: Round,
}

impl Promises {
    pub fn new(epoch: Arc<Epoch>, own_index: ValidatorIndex, signing_key: SigningKey) -> Self {
        let start_round = epoch.descriptor().first_round - 1;
        // No fragment has this digest, so the signature is never sent.
        let signature = epoch.identity().sign_promise(&signing_key, &Digest::default());
        Self {
            forwarding_secret: Digest::hash_bytes(&signature.0),
            signing_key,
            open: BTreeMap::new(),
            authors: vec![Author::default(); epoch.committee().size()],
            own_index,
            own_record: Author::default(),
            is_checking: false,
            leader_round: start_round,
            settled_round: start_round,
            epoch,
        }
    }

    /// The `settled_round` of the last evaluated commit.
    pub fn settled_round(&self) -> Round {
        self.settled_round
    }

    pub fn has_open_promises(&self) -> bool {
        !self.open.is_empty()
    }

    /// Returns whether too many witnesses may refuse to promise a new own fragment, because an earlier
    /// one was overdue. They may have evaluated up to `MAX_ROUNDS_AHEAD` rounds less.
    pub fn expects_own_refusal(&self) -> bool {
        let end_round = self.own_record.suspended_until_round;
        end_round > 0 && self.leader_round < end_round + MAX_ROUNDS_AHEAD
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
            // It would be forwarded at once, so a delay would create load.
            && self.leader_round < fragment.round + OVERDUE_ROUNDS
            && !author.has_overdue_promise
            && self.leader_round >= author.suspended_until_round
    }

    pub(super) fn open_promise(&mut self, fragment: &Arc<Fragment>) {
        let digest = fragment.digest();
        let signature = self.epoch.identity().sign_promise(&self.signing_key, &digest);
        let state = PromiseState::Waiting;
        self.open.insert(digest, Promise { fragment: fragment.clone(), signature, state });
    }

    pub(super) fn find_signature(&self, digest: Digest) -> Option<Signature> {
        self.open.get(&digest).map(|promise| promise.signature)
    }

    /// Returns the highest round that the own block at `block_round` may clear.
    pub fn get_clearing_limit(&self, block_round: Round) -> Round {
        self.limit_by_open_promises(block_round + self.epoch.config().clearing_lookahead_rounds)
    }

    /// Returns a round below the `due_round` of every open or future promise. A restart restores
    /// every logged promise above the last logged floor, so the end of a promise needs no record.
    pub fn get_promise_floor(&self) -> Round {
        let distance = self.epoch.config().min_witness_promise_rounds;
        self.limit_by_open_promises(self.leader_round + distance - 1)
    }

    fn limit_by_open_promises(&self, round: Round) -> Round {
        self.open.values().map(|promise| promise.fragment.due_round - 1).fold(round, Round::min)
    }

    pub(super) fn handle_evaluated(&mut self, evaluated: &EvaluatedPayload) {
        let previous_round = std::mem::replace(&mut self.leader_round, evaluated.leader_round);
        self.settled_round = evaluated.settled_round;
        for counted in evaluated.fragments.iter().filter(|ordered| !ordered.is_ignored) {
            self.open.remove(&counted.digest());
        }
        // An ignored fragment has left the receive window, which so no longer bounds its author's promises.
        for promise in evaluated.fragments.iter().filter_map(|each| self.open.get(&each.digest())) {
            let Author { suspended_until_round, .. } =
                &mut self.authors[promise.fragment.author.to_usize()];
            let overdue_round = promise.fragment.round + OVERDUE_ROUNDS;
            *suspended_until_round = overdue_round.max(*suspended_until_round);
        }
        self.open.retain(|_, promise| promise.fragment.due_round > evaluated.settled_round);
        for Promise { fragment, state, .. } in self.open.values_mut() {
            if let PromiseState::Waiting = state
                && self.leader_round >= fragment.round + OVERDUE_ROUNDS
            {
                *state = PromiseState::Overdue;
            }
        }
        self.update_own_record(previous_round);
    }

    /// Repeats what the other witnesses do about overdue own fragments after `previous_round`.
    fn update_own_record(&mut self, previous_round: Round) {
        let Self { epoch, own_record: record, own_index, leader_round, .. } = self;
        let overdue = self.open.values().filter(|Promise { fragment, state, .. }| {
            fragment.author == *own_index && !matches!(state, PromiseState::Waiting)
        });
        let byte_counts = overdue.map(|promise| {
            estimate_forwarded_bytes(epoch, &promise.fragment, previous_round + 1..=*leader_round)
        });
        if let Some(byte_count) = byte_counts.reduce(|sum, count| sum + count) {
            let window_bytes = get_window_bytes(epoch, *own_index);
            record.suspend_for_forwarding(*leader_round, byte_count, window_bytes);
            record.suspended_until_round = record.suspended_until_round.max(*leader_round + 1);
        }
    }

    /// Returns the next overdue fragments to verify, about one of the largest size, unless a check is
    /// running. Pass the result to [`Self::handle_checked`].
    ///
    /// Authors take turns by stake, and one with much pending evidence waits until that has counted.
    /// A promise that waits still holds its `due_round` back.
    pub fn take_overdue_fragments(&mut self) -> Option<Vec<Arc<Fragment>>> {
        if self.is_checking {
            return None;
        }
        let mut overdue = Vec::from_iter(self.open.values_mut().filter(|promise| {
            let author = &self.authors[promise.fragment.author.to_usize()];
            let get_window_count =
                || get_window_bytes(&self.epoch, promise.fragment.author) / PENDING_BATCH_BYTES;
            matches!(promise.state, PromiseState::Overdue)
                && author.pending_batch_count < get_window_count().max(MIN_PENDING_BATCH_COUNT)
        }));
        overdue.sort_by_key(|promise| promise.fragment.due_round);
        let mut byte_counts = Vec::from_iter(self.authors.iter().map(|entry| entry.checked_bytes));
        overdue.sort_by_cached_key(|Promise { fragment, .. }| {
            let byte_count = &mut byte_counts[fragment.author.to_usize()];
            *byte_count += fragment.count_bytes();
            let stake = self.epoch.committee().get_stake(fragment.author);
            ((*byte_count as u128) << 64) / u128::from(stake.0)
        });
        let (mut fragments, mut byte_count) = (Vec::new(), 0);
        for Promise { fragment, state, .. } in overdue {
            if byte_count >= self.epoch.limits().get_max_fragment_bytes() {
                break;
            }
            byte_count += fragment.count_bytes();
            self.authors[fragment.author.to_usize()].checked_bytes += fragment.count_bytes();
            *state = PromiseState::Checking;
            fragments.push(fragment.clone());
        }
        self.is_checking = !fragments.is_empty();
        self.is_checking.then_some(fragments)
    }

    pub fn handle_checked(&mut self, results: CheckedPromises) {
        self.is_checking = false;
        for (digest, mut pending) in results {
            let Some(Promise { fragment, state, .. }) = self.open.get_mut(&digest) else {
                continue;
            };
            let author = &mut self.authors[fragment.author.to_usize()];
            author.suspend_for_forgery(self.leader_round, pending.forged_bytes);
            for (batch, index) in pending.batches.iter_mut().zip(0..) {
                batch.queue_round =
                    Some(draw_queue_round(&self.forwarding_secret, fragment, index));
            }
            let round = draw_forwarding_round(&self.epoch, &self.forwarding_secret, fragment);
            *state =
                PromiseState::Pending { batches: pending.batches, forwarding_round: Some(round) };
        }
    }

    /// Ends the overdue promises of which `retain_pending` leaves no evidence, and returns the
    /// evidence to forward now. Forwarding does not end a promise.
    pub fn take_forwarded_batches(
        &mut self,
        retain_pending: impl Fn(&mut Vec<Batch>),
    ) -> Vec<Batch> {
        let mut forwarded = Vec::new();
        for author in &mut self.authors {
            if !std::mem::take(&mut author.has_overdue_promise) {
                author.checked_bytes = 0;
            }
            author.pending_batch_count = 0;
        }
        self.open.retain(|_, Promise { fragment, state, .. }| {
            let author = &mut self.authors[fragment.author.to_usize()];
            if let PromiseState::Pending { batches, forwarding_round } = state {
                retain_pending(batches);
                if batches.is_empty() {
                    return false;
                }
                author.pending_batch_count += batches.len();
                if forwarding_round.take_if(|round| self.leader_round >= *round).is_some() {
                    author.suspend_for_forwarding(
                        self.leader_round,
                        batches.iter().map(Batch::count_bytes).sum(),
                        get_window_bytes(&self.epoch, fragment.author),
                    );
                    forwarded.extend_from_slice(batches);
                }
            }
            author.has_overdue_promise |= !matches!(state, PromiseState::Waiting);
            true
        });
        forwarded
    }

    /// When this validator's own fragments are not ordered in time, honest authors are late too.
    pub fn cancel_suspensions(&mut self) {
        self.authors.iter_mut().for_each(|author| author.suspended_until_round = Round(0));
    }
}

#[test]
fn only_forgery_suspends_an_author_for_more_than_1024_rounds() {
    let mut author = Author::default();
    (0..10).for_each(|_| author.suspend_for_forwarding(Round(100), 2 << 20, 2 << 20));
    assert_eq!(author.suspended_until_round, 100 + 1024);
    author.suspend_for_forgery(Round(100), 1 << 20);
    author.suspend_for_forwarding(Round(100), 1, 2 << 20);
    assert_eq!(author.suspended_until_round, 100 + 1024 + 4096);
}

#[test]
fn author_has_at_most_one_window_forwarded_per_1024_rounds() {
    const WINDOW_BYTES: usize = 2 << 20;
    for byte_count in [1, 2049, 50_000, WINDOW_BYTES] {
        let (mut author, mut total_bytes) = (Author::default(), 0);
        while author.suspended_until_round < 10 * 1024 {
            author.suspend_for_forwarding(author.suspended_until_round, byte_count, WINDOW_BYTES);
            total_bytes += byte_count;
        }
        assert!(total_bytes < 10 * WINDOW_BYTES + byte_count, "{total_bytes} in {byte_count}s");
    }
}
