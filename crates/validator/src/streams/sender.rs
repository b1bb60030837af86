//! The author's side of the streams: it puts batches into fragments, sends those to every witness,
//! collects promises, lists the fragments in blocks, and retries what expires.

mod peer;
mod promises;

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::{
    Bitmap, Committee, Digest, Epoch, Fragment, FragmentBody, FragmentEpoch, FragmentRef,
    MAX_LISTED_FRAGMENTS, QueueDelay, Round, StakeTally, ValidatorIndex,
};
use tracing::{debug, error, trace};

use self::peer::Peer;
pub use self::promises::CertifiedFragment;
use self::promises::PromiseTally;
use super::batching::{Batching, MAX_WAITING_BYTES, Plan};
use super::evaluation_window::EvaluationWindow;
use super::receipt_timer::ReceiptTimer;
use super::timeline::trace_step;
use super::virtual_queue::VirtualQueue;
use super::{EvaluatedPayload, MAX_FRAGMENT_ROUNDS_AHEAD, Progress};
use crate::mempool::{BatchId, Capacity, Mempool};
use crate::{BatchOutcome, StreamAcknowledgement, StreamMessage};

/// No fragment is opened while this many are unlisted. With the lists of two blocks, receipts
/// continue through a leader timeout.
const MAX_UNLISTED_FRAGMENTS: usize = 2 * MAX_LISTED_FRAGMENTS;
/// Each unlisted fragment beyond half a list puts this much time before the next opening. So fragments
/// grow while own blocks are rare, and that limit is 5 s away.
const OPENING_DELAY_PER_UNLISTED: Duration = Duration::from_millis(4);
/// The ordering is stalled while an own fragment has been listed and unordered for this many rounds.
const STALL_ROUNDS: u64 = 16;
/// After a batch's second expiry, the `round` of its fragment is ahead by this time, which doubles
/// with each further expiry.
const MIN_RETRY_LEAD: Duration = Duration::from_secs(3);
const MAX_RETRY_LEAD: Duration = Duration::from_secs(100);
/// A witness holds such a fragment even if its DAG is a few rounds behind the author's.
const MAX_RETRY_LEAD_ROUNDS: u64 = MAX_FRAGMENT_ROUNDS_AHEAD - STALL_ROUNDS;

/// The inputs of one tick.
#[derive(Clone, Copy)]
pub(crate) struct Tick {
    pub now: Duration,
    /// The time between ticks.
    pub interval: Duration,
    /// The recent time between own blocks.
    pub round_duration: Duration,
    pub progress: Progress,
    /// An own block follows, which can list a fragment and share its write.
    pub has_block: bool,
}

/// An own fragment that is neither ordered nor expired.
struct OwnFragment {
    fragment: Arc<Fragment>,
    batch_ids: Vec<BatchId>,
    /// That of its oldest batch.
    admitted_at: Duration,
    /// The size of all own fragments just after it was opened.
    flight_bytes: usize,
    /// The batches that a quorum of promises covers, each with the index of its submission.
    promised_batches: Vec<(BatchId, u32)>,
    /// `None` once it is certified, or if it asks for no promise.
    promises: Option<PromiseTally>,
    /// The witnesses for which it has been queued, if that is enough to list it.
    recipients: Option<StakeTally>,
    synced: StakeTally,
    is_listable: bool,
    /// The round of the first block that listed it.
    listed_round: Option<Round>,
    /// The round of the block that listed it again.
    relisted_round: Option<Round>,
}

impl OwnFragment {
    fn is_stalled(&self, evaluated_round: Round) -> bool {
        self.listed_round.is_some_and(|round| round + STALL_ROUNDS <= evaluated_round)
    }
}

/// The author in one epoch. It treats the own witness like any other.
pub(crate) struct Sender {
    epoch: Arc<Epoch>,
    own_index: ValidatorIndex,
    /// By sequence number, which is the order of opening.
    fragments: BTreeMap<u64, OwnFragment>,
    sequences: HashMap<Digest, u64>,
    next_sequence: u64,
    peers: BTreeMap<ValidatorIndex, Peer>,
    evaluation_window: EvaluationWindow,
    virtual_queue: VirtualQueue,
    receipt_timer: ReceiptTimer,
    /// The validators that have sent an invalid promise.
    offenders: Bitmap,
    batching: Batching,
    plan: Plan,
    opened_at: Duration,
    /// When the mempool's queue was last seen empty.
    drained_at: Duration,
    evaluated_round: Round,
}

impl Sender {
    pub fn new(epoch: Arc<Epoch>, own_index: ValidatorIndex, batching: Batching) -> Self {
        let mut sender = Self {
            offenders: Bitmap::new(epoch.committee().size()),
            virtual_queue: VirtualQueue::new(&epoch, own_index),
            epoch,
            own_index,
            fragments: BTreeMap::new(),
            sequences: HashMap::new(),
            next_sequence: 0,
            peers: BTreeMap::new(),
            evaluation_window: EvaluationWindow::default(),
            receipt_timer: ReceiptTimer::default(),
            batching,
            plan: Plan::default(),
            opened_at: Duration::ZERO,
            drained_at: Duration::ZERO,
            evaluated_round: Round(0),
        };
        sender.set_connected(own_index, true);
        sender
    }

    /// A new connection starts at offset 0, and gets every own fragment again.
    pub fn set_connected(&mut self, peer: ValidatorIndex, is_connected: bool) {
        match is_connected {
            true => self.peers.insert(peer, Peer::new()),
            false => self.peers.remove(&peer),
        };
    }

    /// Returns whether the network has failed to order a listed own fragment for a while.
    pub fn is_stalled(&self) -> bool {
        self.fragments.values().any(|own| own.is_stalled(self.evaluated_round))
    }

    pub fn get_input_interval(&self) -> Duration {
        self.plan.get_input_interval()
    }

    /// Returns how long own fragments have recently waited for a quorum of promises.
    pub fn get_promise_delay(&self, now: Duration) -> QueueDelay {
        QueueDelay::from_duration(self.receipt_timer.get_delay(now))
    }

    /// Returns the queue that the paths to the best third of the witnesses have in common, which is
    /// that of the own uplink. It is `None` while no own fragment measures it.
    pub fn get_uplink_queue_delay(&self, now: Duration) -> Option<Duration> {
        let peers = self.peers.iter().filter(|&(&index, _)| index != self.own_index);
        let mut delays: Vec<_> = peers
            .filter_map(|(&index, peer)| Some((peer.window.get_queue_delay(now)?, index)))
            .collect();
        let committee = self.epoch.committee();
        committee.find_threshold(&mut delays, Committee::exceeds_one_third)
    }

    /// Returns the longer of the uplink's standing queue and the [`VirtualQueue`].
    pub fn get_uplink_delay(&self, now: Duration) -> Duration {
        self.virtual_queue.get_delay(now).max(self.get_uplink_queue_delay(now).unwrap_or_default())
    }

    /// Once the queued batches can wait no longer, opens as many fragments as the windows hold.
    pub fn handle_tick<Ticket>(&mut self, tick: Tick, mempool: &mut Mempool<Ticket>) {
        let round_trips = (self.peers.iter())
            .filter(|(index, _)| !self.offenders.contains(index.to_usize()))
            .filter_map(|(&index, peer)| Some((peer.get_promise_round_trip(tick.now)?, index)));
        let committee = self.epoch.committee();
        self.plan = Plan::new(self.batching, committee, tick.interval, round_trips.collect());
        self.expire_fragments(tick.progress.own_round, mempool);
        self.queue_fragments(tick.now);
        if self.is_opening_due(tick, mempool) {
            while self.open_fragments(tick, mempool) {
                self.queue_fragments(tick.now);
            }
            self.queue_fragments(tick.now);
            if mempool.count_queued_evidence_bytes().is_some() {
                trace!(target: "timeline", limit = %self.find_limit(), "blocked");
            }
        }
        self.observe_queue(tick.now, mempool);
    }

    /// Call it also before an admission, so that the wait of that batch counts from `now`.
    pub fn observe_queue<Ticket>(&mut self, now: Duration, mempool: &Mempool<Ticket>) {
        if mempool.count_queued_evidence_bytes().is_none() {
            self.drained_at = now;
        }
    }

    /// An empty queue is due too, because taking from it updates its delay.
    fn is_opening_due<Ticket>(&self, tick: Tick, mempool: &Mempool<Ticket>) -> bool {
        let Some(byte_count) = mempool.count_queued_evidence_bytes() else { return true };
        let due_at = self.plan.compute_opening_time(self.drained_at, byte_count > 0);
        let excess_count = self.count_unlisted().saturating_sub(MAX_LISTED_FRAGMENTS / 2) as u32;
        (tick.has_block || byte_count >= MAX_WAITING_BYTES || self.plan.is_due(tick.now, due_at))
            && tick.now >= self.opened_at + OPENING_DELAY_PER_UNLISTED * excess_count
    }

    /// Returns the connected witnesses, the distant ones first.
    pub fn list_witnesses(&self) -> Vec<ValidatorIndex> {
        let mut witnesses = Vec::from_iter(self.peers.keys().copied());
        witnesses.sort_by_cached_key(|index| Reverse(self.peers[index].window.get_round_trip()));
        witnesses
    }

    /// Returns whether a fragment for `witness` cannot wait for the next tick.
    pub fn is_write_due(&self, now: Duration, witness: ValidatorIndex) -> bool {
        self.peers.get(&witness).is_some_and(|peer| peer.is_write_due(now, &self.plan))
    }

    /// Returns all that waits for a write to `witness`.
    pub fn take_messages(&mut self, now: Duration, witness: ValidatorIndex) -> Vec<StreamMessage> {
        let peer = self.peers.get_mut(&witness);
        peer.map_or_else(Vec::new, |peer| peer.take_messages(now, &self.plan, witness))
    }

    pub fn handle_acknowledgement<Ticket>(
        &mut self,
        now: Duration,
        from: ValidatorIndex,
        acknowledgement: StreamAcknowledgement,
        mempool: &mut Mempool<Ticket>,
    ) {
        let (epoch, committee) = (&self.epoch, self.epoch.committee());
        let Some(peer) = self.peers.get_mut(&from) else { return };
        peer.unanswered_since.take_if(|_| !acknowledgement.promises.is_empty());
        for sequence in peer.window.acknowledge_offsets(now, &acknowledgement) {
            if let Some(own) = self.fragments.get_mut(&sequence)
                && completes_quorum(&mut own.synced, committee, from)
            {
                own.is_listable = true;
            }
        }
        for (digest, signature) in acknowledgement.promises {
            trace_step!("promised", digest, peer = from.0);
            let sequence = self.sequences.get(&digest);
            let Some(own) = sequence.and_then(|sequence| self.fragments.get_mut(sequence)) else {
                continue;
            };
            let add_promise = |tally: &mut PromiseTally| {
                tally.add_promise(epoch, (from, signature), &mut self.offenders)
            };
            if let Some(tally) = own.promises.take_if(add_promise) {
                trace_step!("certified", digest, peer = from.0);
                self.receipt_timer.record_certification(now, self.sequences[&digest]);
                let certified = Arc::new(tally.into_certified(epoch));
                for (id, leaf_index) in own.promised_batches.drain(..) {
                    let fragment = certified.clone();
                    mempool.certify_batch(id, BatchOutcome::Certified { fragment, leaf_index });
                }
            }
        }
    }

    pub fn handle_pong(&mut self, now: Duration, from: ValidatorIndex) {
        if let Some(peer) = self.peers.get_mut(&from) {
            peer.window.record_pong(now);
        }
    }

    pub fn handle_evaluated<Ticket>(
        &mut self,
        evaluated: &EvaluatedPayload,
        mempool: &mut Mempool<Ticket>,
    ) {
        for ordered in &evaluated.fragments {
            let sequence = self.sequences.remove(&ordered.digest());
            if let Some(own) = sequence.and_then(|sequence| self.fragments.remove(&sequence)) {
                if ordered.is_ignored {
                    error!(digest = %ordered.digest(), "the ledger ignored an own fragment");
                }
                mempool.remove_ordered(own.batch_ids);
                let author_count = self.epoch.committee().size();
                self.evaluation_window.resize_limit(evaluated.load, own.flight_bytes, author_count);
            }
        }
        if mempool.queue_delay() < QueueDelay::BUSY {
            self.evaluation_window.try_remove_limit(evaluated.load);
        }
        self.evaluated_round = evaluated.leader_round;
        self.expire_fragments(evaluated.leader_round, mempool);
        mempool.remove_obsolete();
        mempool.release_held_back(evaluated.leader_round);
    }

    /// Returns the list of the own block at `block_round`.
    pub fn take_listable(&mut self, block_round: Round) -> Vec<FragmentRef> {
        let lifetime_rounds = self.epoch.config().payload_lifetime_rounds;
        let listable = self.fragments.values_mut().filter(|own| {
            let rounds = own.fragment.round..=own.fragment.round + lifetime_rounds;
            own.listed_round.is_none() && own.is_listable && rounds.contains(&block_round)
        });
        let list_fragment = |own: &mut OwnFragment| {
            own.listed_round = Some(block_round);
            trace_step!("listed", own.fragment.digest());
            own.fragment.reference()
        };
        let list: Vec<_> = listable.take(MAX_LISTED_FRAGMENTS).map(list_fragment).collect();
        if list.is_empty() { self.take_stalled(block_round) } else { list }
    }

    /// Repeats the oldest stalled list, because its block may never be committed. It gets no other
    /// fragment: a witness that has since evaluated one fragment of a list cannot vote for the rest.
    fn take_stalled(&mut self, block_round: Round) -> Vec<FragmentRef> {
        let lifetime_rounds = self.epoch.config().payload_lifetime_rounds;
        let mut stalled = Vec::from_iter(self.fragments.values_mut().filter(|own| {
            own.is_stalled(self.evaluated_round)
                && own.relisted_round.is_none()
                && block_round <= own.fragment.round + lifetime_rounds
        }));
        let oldest_round = stalled.iter().filter_map(|own| own.listed_round).min();
        stalled.retain(|own| own.listed_round == oldest_round);
        let relist_fragment = |own: &mut OwnFragment| {
            own.relisted_round = Some(block_round);
            own.fragment.reference()
        };
        stalled.into_iter().map(relist_fragment).collect()
    }

    /// Retries the batches of the fragments that can no longer be listed or ordered. Every later
    /// own block is above `passed_round`.
    fn expire_fragments<Ticket>(&mut self, passed_round: Round, mempool: &mut Mempool<Ticket>) {
        let config = self.epoch.config();
        let is_expired =
            |_: &u64, own: &mut OwnFragment| match own.relisted_round.or(own.listed_round) {
                None => passed_round >= own.fragment.round + config.payload_lifetime_rounds,
                Some(listed_round) => {
                    self.evaluated_round > listed_round + config.payload_lifetime_rounds
                }
            };
        for (_, own) in self.fragments.extract_if(.., is_expired) {
            let (round, listed_round) = (own.fragment.round, own.listed_round);
            debug!(%round, ?listed_round, "an own fragment expired");
            self.sequences.remove(&own.fragment.digest());
            mempool.retry_batches(own.batch_ids);
        }
    }

    fn count_unlisted(&self) -> usize {
        self.fragments.values().filter(|own| own.listed_round.is_none()).count()
    }

    fn count_flight_bytes(&self) -> usize {
        self.fragments.values().map(|own| own.fragment.reference().byte_count as usize).sum()
    }

    /// Returns the bytes that fit in the evaluation window, and in the windows of a quorum that has
    /// been sent everything.
    fn count_free_bytes(&self) -> usize {
        if self.count_unlisted() >= MAX_UNLISTED_FRAGMENTS || self.is_stalled() {
            return 0;
        }
        let last_sequence = self.fragments.keys().next_back();
        let mut free_bytes: Vec<_> = (self.peers.iter())
            .filter(|(_, peer)| last_sequence.is_none_or(|&last| peer.next_sequence > last))
            .map(|(&index, peer)| (Reverse(peer.window.count_free_bytes()), index))
            .collect();
        let threshold =
            self.epoch.committee().find_threshold(&mut free_bytes, Committee::is_quorum);
        let quorum_bytes = threshold.map_or(0, |Reverse(byte_count)| byte_count as usize);
        quorum_bytes.min(self.evaluation_window.count_free_bytes(self.count_flight_bytes()))
    }

    /// Returns the name of the limit that keeps batches in the mempool, for `tools/timeline`.
    fn find_limit(&self) -> &'static str {
        let limited = self.peers.iter().filter(|(_, peer)| peer.window.is_limited_by_receiver());
        let committee = self.epoch.committee();
        let limited_stake = limited.map(|(&index, _)| committee.get_stake(index)).sum();
        let evaluation_bytes = self.evaluation_window.count_free_bytes(self.count_flight_bytes());
        [
            (self.count_unlisted() >= MAX_UNLISTED_FRAGMENTS, "unlisted_fragments"),
            (self.is_stalled(), "stalled_ordering"),
            (evaluation_bytes <= self.count_free_bytes(), "evaluation_window"),
            (committee.exceeds_one_third(limited_stake), "receive_window"),
        ]
        .into_iter()
        .find_map(|(is_reached, name)| is_reached.then_some(name))
        .unwrap_or("congestion_window")
    }

    /// Retries travel apart from first attempts, which can be promised. Delayed evidence travels
    /// apart too, so that one client's claim does not make the evidence of others move a deadline.
    /// Returns whether it has opened any, and the windows held more than a fragment can.
    fn open_fragments<Ticket>(&mut self, tick: Tick, mempool: &mut Mempool<Ticket>) -> bool {
        let limits = self.epoch.limits();
        let (free_bytes, max_bytes) = (self.count_free_bytes(), limits.get_max_fragment_bytes());
        let byte_count = free_bytes.min(max_bytes);
        let empty = FragmentBody { epoch: FragmentEpoch::new(&self.epoch), ..Default::default() };
        let capacity = Capacity {
            byte_count: byte_count.saturating_sub(empty.count_bytes()),
            item_count: limits.block_items,
        };
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for id in mempool.take_batches(tick.now, capacity) {
            let entry = mempool.get_entry(id).expect("the batch has just been taken");
            groups.entry((entry.expiry_count, entry.is_delayed(tick.now))).or_default().push(id);
        }
        let has_opened = !groups.is_empty();
        for ((expiry_count, is_delayed), batch_ids) in groups {
            self.open_fragment(tick, expiry_count, is_delayed, batch_ids, mempool);
        }
        has_opened && free_bytes > max_bytes
    }

    fn open_fragment<Ticket>(
        &mut self,
        tick: Tick,
        expiry_count: u32,
        is_delayed: bool,
        batch_ids: Vec<BatchId>,
        mempool: &Mempool<Ticket>,
    ) {
        let (epoch, config, progress) = (&self.epoch, self.epoch.config(), tick.progress);
        // The measured duration is capped by the leader timeout, which can be far below a round.
        let round_duration = tick.round_duration.max(epoch.parameters().min_round_interval());
        // The leader that created an obligation is below `round`, so a listed item is not premature.
        let round = progress.own_round.max(progress.leader_round)
            + 1
            + count_lead_rounds(expiry_count, round_duration);
        let min_due_round = round + config.min_author_promise_rounds;
        let mut due_round = progress.commit_limit.min(round + config.max_promise_rounds);
        let can_promise = expiry_count == 0 && due_round >= min_due_round;
        let (mut submissions, mut promised_batches) = (Vec::new(), Vec::new());
        let (mut total_wait, mut admitted_at) = (Duration::ZERO, tick.now);
        for &id in &batch_ids {
            let entry = mempool.get_entry(id).expect("the batch has just been taken");
            let batch = &entry.batch;
            total_wait += tick.now.saturating_sub(entry.admitted_at);
            admitted_at = admitted_at.min(entry.admitted_at);
            if can_promise && let Some(due_limit) = batch.get_due_limit(min_due_round) {
                due_round = due_round.min(due_limit);
                promised_batches.push((id, submissions.len() as u32));
            }
            submissions.extend_from_slice(&batch.submissions);
        }
        let is_promised = !promised_batches.is_empty();
        let (fragment, tree) = Fragment::with_tree(FragmentBody {
            epoch: FragmentEpoch::new(epoch),
            author: self.own_index,
            round,
            due_round: if is_promised { due_round } else { Round(0) },
            is_delayed,
            submissions,
        });
        trace_step!(
            "opened",
            fragment.digest(),
            author = self.own_index.0,
            batch_count = batch_ids.len(),
            total_wait_us = total_wait.as_micros()
        );
        // The same evidence can be forwarded twice in one round, and a digest is ordered only once.
        let sequence = *self.sequences.entry(fragment.digest()).or_insert(self.next_sequence);
        (self.next_sequence, self.opened_at) = (self.next_sequence + 1, tick.now);
        if is_promised {
            self.receipt_timer.record_opening(tick.now, sequence);
        }
        // Without a queue, a fragment reaches the witnesses with the block that lists it, or earlier.
        let is_listed_early = expiry_count == 0 && mempool.queue_delay() < QueueDelay::BUSY;
        let byte_count = fragment.reference().byte_count as usize;
        let flight_bytes = self.count_flight_bytes() + byte_count;
        self.virtual_queue.add_bytes(tick.now, byte_count);
        let own = self.fragments.entry(sequence).or_insert_with(|| OwnFragment {
            batch_ids: Vec::new(),
            admitted_at,
            flight_bytes,
            promised_batches,
            promises: is_promised
                .then(|| PromiseTally::new(epoch, fragment.build_header(&tree), tree)),
            fragment: Arc::new(fragment),
            recipients: is_listed_early.then(|| StakeTally::new(epoch.committee())),
            synced: StakeTally::new(epoch.committee()),
            is_listable: false,
            listed_round: None,
            relisted_round: None,
        });
        own.batch_ids.extend(batch_ids);
    }

    /// Queues for each witness the fragments that its windows hold.
    fn queue_fragments(&mut self, now: Duration) {
        for (&index, peer) in &mut self.peers {
            for (&sequence, own) in self.fragments.range_mut(peer.next_sequence..) {
                let numbered = (sequence, &own.fragment);
                if !peer.try_queue(now, (&self.plan, index), numbered, own.admitted_at) {
                    break;
                }
                if let Some(recipients) = &mut own.recipients {
                    own.is_listable |= completes_quorum(recipients, self.epoch.committee(), index);
                }
            }
        }
    }
}

/// Adds `validator` to `tally`, and returns whether that is now a quorum.
fn completes_quorum(
    tally: &mut StakeTally,
    committee: &Committee,
    validator: ValidatorIndex,
) -> bool {
    tally.insert(committee, validator);
    committee.is_quorum(tally.stake())
}

/// Returns how far ahead to set the `round` of a retry, so that a slow link delivers it in time.
fn count_lead_rounds(expiry_count: u32, round_duration: Duration) -> u64 {
    let Some(doubling_count) = expiry_count.checked_sub(2) else { return 0 };
    let lead = MIN_RETRY_LEAD.saturating_mul(2_u32.saturating_pow(doubling_count));
    (lead.min(MAX_RETRY_LEAD).div_duration_f64(round_duration) as u64).min(MAX_RETRY_LEAD_ROUNDS)
}

#[cfg(test)]
mod tests;
