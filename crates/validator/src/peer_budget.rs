//! Limits the CPU time, memory and answers that each peer can cost.
//!
//! Each peer has a token bucket of estimated CPU time. It is filled at a guaranteed rate, by the
//! cost of a full block in each round, and from a pool that the peers in need share equally. The
//! messages of a peer with an empty bucket wait in order, and the host stops reading more.
//! Requests also wait until the earlier answers have been sent, and those of a catch-up for spare
//! capacity of the uplink.

mod account;
mod bulk;
pub(crate) mod cost;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::{CommitIndex, Epoch, Round, ValidatorId};
use tracing::warn;

use crate::{PeerEnvelope, PeerMessage};
use account::Account;
pub use account::PeerUsage;
use bulk::{BulkRate, RecentCommits};
use cost::Cost;

const REFILL_INTERVAL: Duration = Duration::from_millis(10);
/// A peer is logged at most once in this time.
const LOG_INTERVAL: Duration = Duration::from_secs(10);
/// Shorter throttling within one interval is an ordinary burst.
const MIN_LOGGED_TIME: Duration = Duration::from_secs(1);

pub(crate) struct PeerBudgets {
    epoch: Arc<Epoch>,
    /// The limit of each balance.
    capacity: Cost,
    accounts: BTreeMap<ValidatorId, Account>,
    /// Includes every peer that is throttled or has queued requests.
    backlogged: BTreeSet<ValidatorId>,
    bulk_rate: BulkRate,
    recent_commits: RecentCommits,
    refilled_at: Duration,
    refilled_round: Round,
    next_log_at: Duration,
}

impl PeerBudgets {
    pub fn new(epoch: Arc<Epoch>, now: Duration) -> Self {
        let capacity = 1000 * epoch.limits().peer_burst_us as Cost;
        let members = epoch.roster().iter_validators();
        Self {
            capacity,
            accounts: members.map(|peer| (peer, Account::new(capacity))).collect(),
            backlogged: BTreeSet::new(),
            bulk_rate: BulkRate::new(&epoch),
            recent_commits: RecentCommits::default(),
            refilled_at: now,
            refilled_round: epoch.descriptor().first_round - 1,
            next_log_at: now + LOG_INTERVAL,
            epoch,
        }
    }

    /// Takes the balances and queues of the members from `previous`, and those of the other peers
    /// that are `connected`.
    pub fn inherit_accounts(&mut self, mut previous: Self, connected: &BTreeSet<ValidatorId>) {
        let roster = self.epoch.roster();
        previous.accounts.retain(|&peer, _| roster.contains(peer) || connected.contains(&peer));
        previous.backlogged.retain(|peer| previous.accounts.contains_key(peer));
        self.accounts.append(&mut previous.accounts);
        self.backlogged = previous.backlogged;
    }

    fn edit_account(&mut self, peer: ValidatorId) -> &mut Account {
        self.accounts.entry(peer).or_insert_with(|| Account::new(self.capacity))
    }

    pub fn iter_usages(&self) -> impl Iterator<Item = (ValidatorId, PeerUsage)> {
        self.accounts.iter().map(|(&peer, account)| (peer, account.usage))
    }

    pub fn iter_backlogged_peers(&self) -> impl Iterator<Item = ValidatorId> {
        self.backlogged.iter().copied()
    }

    pub fn is_throttled(&self, peer: ValidatorId) -> bool {
        self.accounts.get(&peer).is_some_and(Account::is_throttled)
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        (!self.backlogged.is_empty()).then_some(self.refilled_at + REFILL_INTERVAL)
    }

    /// Returns `envelope` if it is to be handled now, and otherwise queues it.
    pub fn admit_message(
        &mut self,
        peer: ValidatorId,
        envelope: PeerEnvelope,
    ) -> Option<PeerEnvelope> {
        let max_bytes = self.epoch.limits().peer_deferred_bytes;
        let (account, byte_count) = (self.edit_account(peer), cost::count_bytes(&envelope.message));
        if !account.is_throttled() {
            return self.charge_message(peer, envelope, byte_count);
        }
        account.usage.dropped_count +=
            account.deferred.push_message(envelope, byte_count, max_bytes);
        None
    }

    /// Returns `envelope` unless it is a request, which is queued.
    fn charge_message(
        &mut self,
        peer: ValidatorId,
        envelope: PeerEnvelope,
        byte_count: usize,
    ) -> Option<PeerEnvelope> {
        self.charge_input(peer, cost::estimate_message(&envelope.message, byte_count));
        if !cost::is_request(&envelope.message) {
            return Some(envelope);
        }
        let max_bytes = self.epoch.limits().peer_request_bytes;
        let is_bulk = self.recent_commits.is_bulk_request(&envelope.message);
        let Account { requests, bulk_requests, usage, .. } = self.edit_account(peer);
        let queue = if is_bulk { bulk_requests } else { requests };
        usage.dropped_count += queue.push_message(envelope, byte_count, max_bytes);
        self.backlogged.insert(peer);
        None
    }

    /// Returns the next queued message or request that `peer` can afford.
    pub fn poll_message(&mut self, now: Duration, peer: ValidatorId) -> Option<PeerEnvelope> {
        while self.edit_account(peer).message_balance > 0
            && let Some((envelope, byte_count)) = self.edit_account(peer).deferred.pop_message()
        {
            if let Some(envelope) = self.charge_message(peer, envelope, byte_count) {
                return Some(envelope);
            }
        }
        let limits = *self.epoch.limits();
        let account = self.edit_account(peer);
        if account.answer_balance > 0
            && account.unsent_bytes + account.new_answer_bytes < limits.peer_unsent_bytes
        {
            if let Some((envelope, _)) = account.requests.pop_message() {
                return Some(envelope);
            }
            if account.bulk_debt.allows_answer(now)
                && let Some((envelope, _)) = account.bulk_requests.pop_message()
                && let PeerMessage::CatchUpRequest(request) = &envelope.message
            {
                account.bulk_debt.add_answer(now, cost::estimate_answer_bytes(&limits, request));
                return Some(envelope);
            }
        }
        account.new_answer_bytes = 0;
        if !account.is_throttled() && !account.has_requests() {
            self.backlogged.remove(&peer);
        }
        None
    }

    /// Messages never outlive their connection. A debt does.
    pub fn clear_queues(&mut self, peer: ValidatorId) {
        let account = self.edit_account(peer);
        (account.deferred, account.requests, account.bulk_requests) = Default::default();
    }

    pub fn charge_input(&mut self, peer: ValidatorId, cost: Cost) {
        let account = self.edit_account(peer);
        account.message_balance -= cost;
        account.usage.cpu_time += Duration::from_nanos(cost as u64);
        if account.is_throttled() {
            self.backlogged.insert(peer);
        }
    }

    pub fn charge_answer(&mut self, peer: ValidatorId, cost: Cost, byte_count: usize) {
        let account = self.edit_account(peer);
        account.answer_balance -= cost;
        account.usage.cpu_time += Duration::from_nanos(cost as u64);
        account.new_answer_bytes += byte_count;
        self.backlogged.insert(peer);
    }

    /// Notes the size of the fragments that a live commit orders.
    pub fn record_payload(&mut self, byte_count: usize) {
        self.bulk_rate.record_payload(byte_count);
    }

    /// Replaces the estimated size of the last chunk in the bulk debt of `peer`.
    pub fn correct_chunk_size(&mut self, peer: ValidatorId, byte_count: usize) {
        let estimated_bytes = self.epoch.limits().blob_chunk_bytes;
        self.edit_account(peer).bulk_debt.correct_answer(estimated_bytes, byte_count);
    }

    /// Returns to `peer` the cost of data that this validator needed.
    pub fn refund_cost(&mut self, peer: ValidatorId, cost: Cost) {
        let capacity = self.capacity;
        self.edit_account(peer).add_credit(cost, capacity);
    }

    pub fn update_unsent_bytes(&mut self, count_bytes: impl Fn(ValidatorId) -> usize) {
        for peer in &self.backlogged {
            let account = self.accounts.get_mut(peer).expect("a backlogged peer has an account");
            account.unsent_bytes = count_bytes(*peer);
        }
    }

    /// Adds the credit for the time and the rounds since the last refill. `get_queue_delay` measures
    /// the uplink.
    pub fn refill_balances(
        &mut self,
        now: Duration,
        round: Round,
        commit_index: CommitIndex,
        get_queue_delay: impl FnOnce() -> Option<Duration>,
    ) {
        let elapsed = now.saturating_sub(self.refilled_at);
        if elapsed < REFILL_INTERVAL {
            return;
        }
        let (limits, capacity) = (self.epoch.limits(), self.capacity);
        let compute_credit =
            |us_per_second: usize| elapsed.as_micros() as Cost * us_per_second as Cost / 1000;
        let round_count = round.saturating_sub(self.refilled_round).min(u32::MAX.into()) as Cost;
        let guaranteed_credit =
            compute_credit(limits.peer_us_per_second + cost::estimate_stream_rate(&self.epoch))
                + round_count * cost::estimate_round(&self.epoch);
        (self.refilled_at, self.refilled_round) = (now, round);
        self.recent_commits.observe_commit(now, commit_index);
        let debts = self.accounts.values_mut().map(|account| &mut account.bulk_debt);
        let debts = Vec::from_iter(debts.filter(|debt| debt.count_bytes(now) > 0));
        let queue_delay = (!debts.is_empty()).then(get_queue_delay).flatten();
        self.bulk_rate.repay_debts(elapsed, queue_delay, debts);
        for account in self.accounts.values_mut() {
            if account.is_throttled() || account.answer_balance <= 0 && account.has_requests() {
                account.usage.throttled_time += elapsed;
            }
            account.add_credit(guaranteed_credit, capacity);
        }

        // Max-min fairness: what a peer with a small deficit leaves goes to the others.
        let mut pool = compute_credit(limits.peer_pool_us_per_second);
        let mut recipients: Vec<_> = self
            .accounts
            .values_mut()
            .filter(|account| account.get_deficit(capacity) > 0)
            .collect();
        recipients.sort_by_key(|account| -account.get_deficit(capacity));
        while let Some(account) = recipients.pop() {
            let credit = account.get_deficit(capacity).min(pool / (recipients.len() as Cost + 1));
            account.add_credit(credit, capacity);
            pool -= credit;
        }
        if now >= self.next_log_at {
            self.next_log_at = now + LOG_INTERVAL;
            self.log_throttled_peers();
        }
    }

    fn log_throttled_peers(&mut self) {
        let mut peers = Vec::new();
        for (peer, Account { usage, logged_usage, .. }) in &mut self.accounts {
            if usage.throttled_time >= logged_usage.throttled_time + MIN_LOGGED_TIME
                || usage.dropped_count > logged_usage.dropped_count
            {
                peers.push(peer.0);
            }
            *logged_usage = *usage;
        }
        if !peers.is_empty() {
            warn!(?peers, "throttling validators that flood this one or are catching up from it");
        }
    }
}
