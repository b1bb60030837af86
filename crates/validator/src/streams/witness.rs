//! Holds the fragments of every author, acknowledges them once they are durable, and votes for them.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::{
    Digest, Epoch, Fragment, FragmentEpoch, FragmentRef, Round, Signature, SigningKey,
    ValidatorIndex,
};

use super::batching::MAX_DELAY;
use super::promises::Promises;
use super::receive_window::{Contention, ReceiveWindow, can_borrow};
use super::timeline::trace_step;
use super::{EvaluatedPayload, MAX_FRAGMENT_ROUNDS_AHEAD, PayloadOrder, Progress};
use crate::log_backlog::LogBacklog;
use crate::{LoggedFragment, Store, StoreResult, StreamAcknowledgement};

/// How a fragment has reached the witness.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub arrived_at: Duration,
    pub sender: ValidatorIndex,
    pub offset: u64,
    pub promise_within_ms: u16,
    /// The number of the log sync that will cover it.
    pub sync_number: u64,
}

/// What an author is told once a sync has completed.
#[derive(Clone, Default)]
struct Unacknowledged {
    end_offset: u64,
    /// When the last fragment arrived.
    arrived_at: Duration,
    /// The earliest time by which the author has asked for an answer.
    due_at: Duration,
    promises: Vec<(Digest, Signature)>,
}

/// The state of one author's connection in this epoch.
#[derive(Clone, Default)]
struct Connection {
    received_offset: u64,
    /// What has arrived, by the number of the log sync that covers it.
    unsynced: VecDeque<(u64, Unacknowledged)>,
    synced_offset: u64,
    /// The last `limit_offset` that was sent.
    granted_offset: u64,
}

struct Author {
    window: ReceiveWindow,
    held_count: usize,
    /// The leader round of the last evaluated commit that ordered one of its fragments.
    ordered_round: Option<Round>,
    connection: Option<Connection>,
}

impl Author {
    fn compute_limit_offset(&self, connection: &Connection) -> u64 {
        connection.received_offset.saturating_add(self.window.count_free_bytes() as u64)
    }

    /// An author that still has most of its window learns the limit with its next fragment.
    fn is_limit_due(&self, connection: &Connection) -> bool {
        let added_bytes =
            self.compute_limit_offset(connection).saturating_sub(connection.granted_offset);
        added_bytes > self.window.count_free_bytes() as u64 / 4
    }
}

pub(crate) struct Witness {
    epoch: Arc<Epoch>,
    authors: Vec<Author>,
    /// The fragments that are neither ordered nor expired at the last evaluated commit.
    held: HashMap<Digest, Arc<Fragment>>,
    /// The digests of `ordered` and of `held`, by the `round` of their fragment.
    expiry_index: BTreeMap<Round, Vec<Digest>>,
    /// The unexpired fragments that evaluated commits have ordered.
    ordered: HashSet<Digest>,
    pub promises: Promises,
    leader_round: Round,
    reopened_at: Option<Duration>,
    contention: Contention,
}

impl Witness {
    pub fn new(epoch: Arc<Epoch>, own_index: ValidatorIndex, signing_key: SigningKey) -> Self {
        let build_author = |index| Author {
            window: ReceiveWindow::new(&epoch, index),
            held_count: 0,
            ordered_round: None,
            connection: None,
        };
        let start_round = epoch.descriptor().first_round - 1;
        let mut witness = Self {
            authors: epoch.committee().iter_validators().map(build_author).collect(),
            held: HashMap::new(),
            expiry_index: BTreeMap::new(),
            ordered: Default::default(),
            promises: Promises::new(epoch.clone(), own_index, signing_key),
            leader_round: start_round,
            reopened_at: None,
            contention: Contention::default(),
            epoch,
        };
        witness.reset_connection(own_index);
        witness
    }

    /// Takes back what the log holds, after [`Self::handle_evaluated`] has set the rounds of the
    /// last evaluated commit, whose state is `order`. A promise is restored even if its fragment is
    /// ordered or expired, because the fragment may have been ignored or its evidence not forwarded.
    pub fn restore_fragments(
        &mut self,
        order: &PayloadOrder,
        store: &impl Store,
    ) -> StoreResult<()> {
        let expiry_rounds = self.epoch.config().get_fragment_expiry_rounds();
        let min_round = self.leader_round.saturating_sub(expiry_rounds);
        store.scan_stream_fragments(min_round, |LoggedFragment { fragment, is_promised }| {
            if is_promised && fragment.due_round > order.settled_round() {
                self.promises.open_promise(&fragment);
            }
            if order.get_ordering_round(&fragment.digest()).is_some() {
                self.mark_ordered(&fragment);
            } else if self.is_needed(&fragment) {
                self.hold_fragment(fragment);
            }
        })
    }

    /// Starts the offsets of `author` at 0, and makes an acknowledgement due that opens its window.
    pub fn reset_connection(&mut self, author: ValidatorIndex) {
        self.authors[author.to_usize()].connection = Some(Connection::default());
    }

    /// Makes an acknowledgement due, because `author` may have dropped the last one.
    pub fn repeat_limit(&mut self, author: ValidatorIndex) {
        if let Some(connection) = &mut self.authors[author.to_usize()].connection {
            connection.granted_offset = 0;
        }
    }

    pub fn close_connection(&mut self, author: ValidatorIndex) {
        self.authors[author.to_usize()].connection = None;
    }

    /// If `fragment` must be logged, returns whether it is promised. A refused fragment is
    /// acknowledged too, so that the author's offsets advance; only a vote or a promise states that
    /// it is held.
    pub fn handle_fragment(
        &mut self,
        progress: Progress,
        can_promise: bool,
        Arrival { arrived_at, sender, offset, promise_within_ms, sync_number }: Arrival,
        fragment: &Arc<Fragment>,
    ) -> Option<bool> {
        let (limits, author) = (self.epoch.limits(), &self.authors[sender.to_usize()]);
        author.connection.as_ref()?;
        trace_step!("received", fragment.digest());
        let byte_count = fragment.count_bytes();
        let is_valid = (fragment.epoch, fragment.author)
            == (FragmentEpoch::new(&self.epoch), sender)
            && fragment.is_within_limits(limits);
        let is_held = is_valid
            && byte_count <= author.window.count_free_bytes()
            && author.held_count < limits.held_fragments
            && fragment.round <= progress.highest_round + MAX_FRAGMENT_ROUNDS_AHEAD
            && self.is_needed(fragment);
        let is_promised = is_held
            && can_promise
            && author.window.is_guaranteed(byte_count)
            && self.promises.can_promise(progress, fragment);
        if is_held {
            self.contention.add_bytes(byte_count);
            self.hold_fragment(fragment.clone());
        }
        if is_promised {
            self.promises.open_promise(fragment);
        }
        let promise = is_valid.then(|| self.promises.find_signature(fragment.digest())).flatten();
        let connection = self.authors[sender.to_usize()].connection.as_mut()?;
        connection.received_offset = offset.saturating_add(byte_count as u64);
        let due_at = arrived_at + MAX_DELAY.min(Duration::from_millis(promise_within_ms.into()));
        if connection.unsynced.back().is_none_or(|&(number, _)| number < sync_number) {
            let part = Unacknowledged { due_at, ..Unacknowledged::default() };
            connection.unsynced.push_back((sync_number, part));
        }
        let (_, unsynced) = connection.unsynced.back_mut()?;
        (unsynced.end_offset, unsynced.arrived_at) = (connection.received_offset, arrived_at);
        unsynced.due_at = unsynced.due_at.min(due_at);
        // Repeated fragments take no window, so their promises need a limit of their own.
        if unsynced.promises.len() < self.epoch.limits().held_fragments {
            unsynced.promises.extend(promise.map(|signature| (fragment.digest(), signature)));
        }
        is_held.then_some(is_promised)
    }

    fn is_expired(&self, round: Round) -> bool {
        self.leader_round > round.saturating_add(self.epoch.config().get_fragment_expiry_rounds())
    }

    fn is_needed(&self, fragment: &Fragment) -> bool {
        !self.is_expired(fragment.round)
            && !self.held.contains_key(&fragment.digest())
            && !self.ordered.contains(&fragment.digest())
    }

    fn hold_fragment(&mut self, fragment: Arc<Fragment>) {
        let author = &mut self.authors[fragment.author.to_usize()];
        author.window.hold_bytes(fragment.count_bytes());
        author.held_count += 1;
        self.expiry_index.entry(fragment.round).or_default().push(fragment.digest());
        self.held.insert(fragment.digest(), fragment);
    }

    /// Returns whether the fragment was held.
    fn release_fragment(&mut self, digest: &Digest) -> bool {
        let Some(fragment) = self.held.remove(digest) else { return false };
        let author = &mut self.authors[fragment.author.to_usize()];
        author.window.release_bytes(fragment.count_bytes());
        author.held_count -= 1;
        true
    }

    fn mark_ordered(&mut self, fragment: &Fragment) {
        let digest = fragment.digest();
        if self.ordered.insert(digest) && !self.release_fragment(&digest) {
            self.expiry_index.entry(fragment.round).or_default().push(digest);
        }
    }

    /// Returns whether an acknowledgement that is due before `next_tick_at` waits for a sync that
    /// `log` has not started.
    pub fn needs_sync(&self, next_tick_at: Duration, log: &LogBacklog) -> bool {
        let connections = self.authors.iter().flat_map(|author| &author.connection);
        let mut newest_parts = connections.filter_map(|connection| connection.unsynced.back());
        newest_parts
            .any(|(number, part)| *number > log.count_started_syncs() && part.due_at < next_tick_at)
    }

    /// Returns whether an acknowledgement for `author` is ready, and due before `next_tick_at`.
    pub fn is_acknowledgement_due(
        &self,
        next_tick_at: Duration,
        log: &LogBacklog,
        author: ValidatorIndex,
    ) -> bool {
        let author = &self.authors[author.to_usize()];
        author.connection.as_ref().is_some_and(|connection| {
            let mut synced = connection.unsynced.iter().filter(|part| log.has_synced(part.0));
            author.is_limit_due(connection) || synced.any(|(_, part)| part.due_at < next_tick_at)
        })
    }

    /// Returns an acknowledgement if `author` has a fragment in the finished syncs of `log`, or if
    /// its window has grown.
    pub fn take_acknowledgement(
        &mut self,
        now: Duration,
        log: &LogBacklog,
        author: ValidatorIndex,
    ) -> Option<StreamAcknowledgement> {
        let (author, sync_number) = (&mut self.authors[author.to_usize()], log.finished_count());
        let limit_offset = author.compute_limit_offset(author.connection.as_ref()?);
        let is_limit_due = author.is_limit_due(author.connection.as_ref()?);
        let connection = author.connection.as_mut()?;
        let (mut promises, mut hold_time) = (Vec::new(), None);
        while let Some((_, part)) =
            connection.unsynced.pop_front_if(|(number, _)| *number <= sync_number)
        {
            connection.synced_offset = part.end_offset;
            hold_time = Some((now - part.arrived_at).saturating_sub(log.queue_delay()));
            part.promises.iter().for_each(|(digest, _)| trace_step!("acknowledged", *digest));
            promises.extend(part.promises);
        }
        (hold_time.is_some() || is_limit_due).then(|| {
            connection.granted_offset = limit_offset;
            let synced_offset = connection.synced_offset;
            let mut acknowledgement =
                StreamAcknowledgement { synced_offset, limit_offset, hold_us: 0, promises };
            acknowledgement.add_hold_time(hold_time.unwrap_or_default());
            acknowledgement
        })
    }

    /// Reopens the windows for the time since the last call. Reopening them by rounds would lower
    /// the capacity just when crashes slow the rounds, while clients send as much as before.
    pub fn reopen_windows(&mut self, now: Duration) {
        let elapsed = now - self.reopened_at.replace(now).unwrap_or(now);
        self.contention.add_time(&self.epoch, elapsed);
        let can_lend = self.contention.can_lend(&self.epoch);
        for author in &mut self.authors {
            let has_loan = can_lend && can_borrow(author.ordered_round, self.leader_round);
            author.window.reopen_bytes(&self.epoch, elapsed, has_loan);
        }
    }

    pub fn get_fragment(&self, digest: &Digest) -> Option<&Arc<Fragment>> {
        self.held.get(digest)
    }

    /// Returns whether an own block may vote for the block of `author` in `round` that lists `list`.
    pub fn can_vote(&self, round: Round, author: ValidatorIndex, list: &[FragmentRef]) -> bool {
        let lifetime_rounds = self.epoch.config().payload_lifetime_rounds;
        let is_held = |listed: &FragmentRef| {
            self.held.get(&listed.digest).is_some_and(|fragment| {
                (fragment.reference(), fragment.author) == (*listed, author)
                    && (fragment.round..=fragment.round + lifetime_rounds).contains(&round)
            })
        };
        !list.is_empty() && list.iter().all(is_held)
    }

    /// Releases the fragments that `evaluated` orders or lets expire. Their bytes leave the window
    /// even while a promise is open, because the forwarding that ends it needs windows too.
    pub fn handle_evaluated(&mut self, evaluated: &EvaluatedPayload) {
        self.contention.is_evaluator_late = evaluated.load.is_late();
        self.leader_round = evaluated.leader_round;
        for ordered in &evaluated.fragments {
            trace_step!("evaluated", ordered.digest());
            self.mark_ordered(&ordered.fragment);
            if let Some(author) = self.authors.get_mut(ordered.fragment.author.to_usize()) {
                author.ordered_round = Some(self.leader_round);
            }
        }
        while let Some((&round, _)) = self.expiry_index.first_key_value()
            && self.is_expired(round)
        {
            for digest in self.expiry_index.remove(&round).into_iter().flatten() {
                self.release_fragment(&digest);
                self.ordered.remove(&digest);
            }
        }
        self.promises.handle_evaluated(evaluated);
    }
}
