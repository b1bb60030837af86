//! The balances and the queues of one peer.

use std::collections::VecDeque;
use std::time::Duration;

use super::bulk::BulkDebt;
use super::cost::Cost;
use crate::PeerEnvelope;

/// What one peer has used since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerUsage {
    /// The estimated CPU time of its messages and their answers.
    pub cpu_time: Duration,
    /// For how long its messages or requests waited for CPU budget.
    pub throttled_time: Duration,
    /// The messages that a full queue dropped.
    pub dropped_count: u64,
}

#[derive(Clone, Default)]
pub(super) struct Account {
    /// Work starts while its balance is positive, and may overdraw it.
    pub message_balance: Cost,
    /// It gets only the credit that overflows `message_balance`, so answers never delay blocks.
    pub answer_balance: Cost,
    pub deferred: MessageQueue,
    pub requests: MessageQueue,
    /// The requests that also wait for `bulk_debt`. The others overtake them.
    pub bulk_requests: MessageQueue,
    pub bulk_debt: BulkDebt,
    /// What the host last reported as unsent.
    pub unsent_bytes: usize,
    /// The answers that the host has not seen yet.
    pub new_answer_bytes: usize,
    pub usage: PeerUsage,
    /// The usage at the start of the current log interval.
    pub logged_usage: PeerUsage,
}

impl Account {
    pub fn new(capacity: Cost) -> Self {
        Self { message_balance: capacity, answer_balance: capacity, ..Self::default() }
    }

    pub fn add_credit(&mut self, credit: Cost, capacity: Cost) {
        let message_credit = credit.min(capacity - self.message_balance);
        self.message_balance += message_credit;
        self.answer_balance = capacity.min(self.answer_balance + credit - message_credit);
    }

    pub fn get_deficit(&self, capacity: Cost) -> Cost {
        2 * capacity - self.message_balance - self.answer_balance
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty() || !self.bulk_requests.is_empty()
    }

    pub fn is_throttled(&self) -> bool {
        self.message_balance <= 0 || !self.deferred.is_empty()
    }
}

#[derive(Clone, Default)]
pub(super) struct MessageQueue {
    /// Each message with its encoded size.
    entries: VecDeque<(PeerEnvelope, usize)>,
    encoded_bytes: usize,
}

impl MessageQueue {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Appends `envelope`, and returns how many of the oldest were dropped to fit `max_bytes`.
    pub fn push_message(
        &mut self,
        envelope: PeerEnvelope,
        byte_count: usize,
        max_bytes: usize,
    ) -> u64 {
        self.entries.push_back((envelope, byte_count));
        self.encoded_bytes += byte_count;
        let mut dropped_count = 0;
        while self.encoded_bytes + self.entries.len() * size_of::<PeerEnvelope>() > max_bytes {
            self.pop_message();
            dropped_count += 1;
        }
        dropped_count
    }

    pub fn pop_message(&mut self) -> Option<(PeerEnvelope, usize)> {
        let (envelope, byte_count) = self.entries.pop_front()?;
        self.encoded_bytes -= byte_count;
        if self.entries.is_empty() {
            self.entries.shrink_to_fit();
        }
        Some((envelope, byte_count))
    }
}
