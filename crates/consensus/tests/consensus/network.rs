//! A committee of real `Consensus` instances in virtual time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use proofledger_consensus::{Commit, Consensus, Event, Message};
use proofledger_types::{Round, Stake};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{Fixture, to_validator};

pub const SYNC_TIME: Duration = Duration::from_millis(2);

/// Maps a sender, a receiver and a message, which it may edit, to a delay, or to `None` for a loss.
pub type LinkModel = Box<dyn FnMut(usize, usize, &mut Message) -> Option<Duration>>;

pub fn build_uniform_links(delay_ms: u64) -> LinkModel {
    Box::new(move |_, _, _| Some(Duration::from_millis(delay_ms)))
}

/// Validator `i` is in region `i % 5`: Frankfurt, London, Washington, Dallas or Tokyo.
pub fn build_wide_area_links(seed: u64) -> LinkModel {
    const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
        [0, 13, 91, 123, 233],
        [13, 0, 75, 113, 243],
        [91, 75, 0, 31, 164],
        [123, 113, 31, 0, 143],
        [233, 243, 164, 143, 0],
    ];
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    Box::new(move |from, to, _| {
        let jitter_us = rng.random_range(0..4000);
        Some(Duration::from_micros(ROUND_TRIPS_MS[from % 5][to % 5] * 500 + jitter_us))
    })
}

pub fn build_zipf_stakes(validator_count: u32) -> Vec<Stake> {
    (1..=validator_count).map(|rank| Stake((1e6 * f64::from(rank).powf(-0.7)) as u64)).collect()
}

enum Input {
    Message(usize, Message),
    Connected(usize),
    Disconnected(usize),
    /// The log is durable up to this length, which covers the leader of this round.
    Synced(usize, Round),
    Timeout,
}

/// The times in the life of an own block.
pub struct Proposal {
    pub proposed_at: Duration,
    pub committed_at: Option<Duration>,
}

#[derive(Default)]
pub struct Validator {
    /// `None` while the validator is stopped.
    pub consensus: Option<Consensus>,
    pub proposals: BTreeMap<Round, Proposal>,
    /// The seconds that the validator's clock gains per second.
    pub clock_gain: u32,
    /// The payload of every own block.
    pub payload: Bytes,
    /// When the uplink has sent all queued messages.
    uplink_idle_at: Duration,
    log: Vec<Event>,
    synced_length: usize,
    synced_round: Round,
    paused_until: Duration,
    timeout_at: Option<Duration>,
}

#[derive(Default)]
pub struct Statistics {
    pub block_message_count: usize,
    pub fetch_request_count: usize,
    pub sent_bytes: usize,
    /// The real time spent on inputs, without the delivery of the resulting messages.
    pub cpu_time: Duration,
}

/// Panics if two validators commit differently, or if one signs a round that it has synced.
pub struct Network {
    pub fixture: Fixture,
    pub now: Duration,
    pub validators: Vec<Validator>,
    pub links: LinkModel,
    /// The rate at which each validator sends, to all peers together and in order.
    pub uplink_bytes_per_second: f64,
    pub commits: Vec<Arc<Commit>>,
    pub statistics: Statistics,
    queue: BTreeMap<(Duration, u64), (usize, Input)>,
    input_count: u64,
}

impl Network {
    pub fn start(fixture: Fixture, links: LinkModel) -> Self {
        let mut network = Self {
            validators: fixture.keys.iter().map(|_| Validator::default()).collect(),
            fixture,
            now: Duration::ZERO,
            links,
            uplink_bytes_per_second: f64::INFINITY,
            commits: Vec::new(),
            statistics: Statistics::default(),
            queue: BTreeMap::new(),
            input_count: 0,
        };
        (0..network.validators.len()).for_each(|index| network.start_validator(index));
        network
    }

    pub fn get_consensus(&self, index: usize) -> &Consensus {
        self.validators[index].consensus.as_ref().unwrap()
    }

    pub fn start_validator(&mut self, index: usize) {
        let consensus =
            self.fixture.restore_consensus(index, &self.validators[index].log, self.now);
        self.validators[index].consensus = Some(consensus);
        self.schedule_input(self.now, index, Input::Timeout);
        for peer in self.list_peers(index) {
            self.schedule_input(self.now, index, Input::Connected(peer));
            self.schedule_input(self.now, peer, Input::Connected(index));
        }
    }

    /// Stops a validator. With `is_power_loss`, its unsynced log entries are lost.
    pub fn stop_validator(&mut self, index: usize, is_power_loss: bool) {
        let validator = &mut self.validators[index];
        if is_power_loss {
            validator.log.truncate(validator.synced_length);
        }
        validator.synced_length = validator.log.len();
        (validator.consensus, validator.timeout_at) = (None, None);
        self.queue.retain(|_, (target, _)| *target != index);
        for peer in self.list_peers(index) {
            let delay = (self.links)(index, peer, &mut Message::FetchRequest(Vec::new()));
            let time = self.now + delay.unwrap_or_default();
            self.schedule_input(time, peer, Input::Disconnected(index));
        }
    }

    /// Freezes a validator with its connections open.
    pub fn pause_validator(&mut self, index: usize, duration_ms: u64) {
        self.validators[index].paused_until = self.now + Duration::from_millis(duration_ms);
    }

    /// Delivers `message` at once, even if `from` is stopped.
    pub fn inject_message(&mut self, from: usize, to: usize, message: Message) {
        self.handle_input(to, Input::Message(from, message));
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        let end_time = self.now + Duration::from_millis(duration_ms);
        while let Some(entry) = self.queue.first_entry().filter(|entry| entry.key().0 <= end_time) {
            let ((time, _), (index, input)) = entry.remove_entry();
            self.now = time;
            match self.validators[index].paused_until {
                resume_time if resume_time > time => self.schedule_input(resume_time, index, input),
                _ => self.handle_input(index, input),
            }
        }
        self.now = end_time;
    }

    fn list_peers(&self, index: usize) -> Vec<usize> {
        let peers = 0..self.validators.len();
        peers.filter(|&peer| peer != index && self.validators[peer].consensus.is_some()).collect()
    }

    fn schedule_input(&mut self, time: Duration, index: usize, input: Input) {
        self.input_count += 1;
        self.queue.insert((time, self.input_count), (index, input));
    }

    fn handle_input(&mut self, index: usize, input: Input) {
        if matches!(input, Input::Disconnected(peer) if self.validators[peer].consensus.is_some()) {
            return;
        }
        let (start_time, validator) = (Instant::now(), &mut self.validators[index]);
        let now = self.now * (1 + validator.clock_gain);
        let consensus = validator.consensus.as_mut().unwrap();
        match input {
            Input::Message(from, message) => {
                consensus.handle_message(now, to_validator(from), message)
            }
            Input::Connected(peer) => consensus.handle_connected(now, to_validator(peer)),
            Input::Disconnected(peer) => consensus.handle_disconnected(now, to_validator(peer)),
            Input::Synced(length, leader_round) => {
                consensus.handle_commits_synced(leader_round);
                validator.synced_length = length;
                validator.synced_round = consensus.own_round();
                consensus.handle_proposal_synced(now);
            }
            Input::Timeout => {}
        }
        consensus.advance(now);
        let mut events: Vec<_> = std::iter::from_fn(|| consensus.poll_event()).collect();
        let leader_round = consensus.commit_state().leader_round();
        let proposal_round = consensus.get_proposal_round(now);
        if let Some(round) = proposal_round {
            assert!(round > validator.synced_round, "validator {index} signs round {round} again");
            let payload = validator.payload.clone();
            events.push(Event::Accepted(consensus.propose(
                now,
                &self.fixture.keys[index],
                now.as_millis() as u64,
                payload,
            )));
            let proposal = Proposal { proposed_at: self.now, committed_at: None };
            validator.proposals.insert(round, proposal);
        }
        let timeout_at = consensus.get_next_timeout(now).unwrap();
        assert!(timeout_at > now);
        let timeout_ns = timeout_at.as_nanos().div_ceil((1 + validator.clock_gain).into());
        let timeout_at = Duration::from_nanos(timeout_ns as u64);
        self.statistics.cpu_time += start_time.elapsed();
        if validator.timeout_at.is_none_or(|time| time <= self.now || timeout_at < time) {
            validator.timeout_at = Some(timeout_at);
            self.schedule_input(timeout_at, index, Input::Timeout);
        }
        events.into_iter().for_each(|event| self.handle_event(index, event));
        if proposal_round.is_some() {
            let length = self.validators[index].log.len();
            self.schedule_input(self.now + SYNC_TIME, index, Input::Synced(length, leader_round));
        }
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        let validator = &mut self.validators[index];
        match event {
            Event::Accepted(_) => validator.log.push(event),
            Event::Committed(commit) => {
                for block in commit.blocks.iter().filter(|block| block.author().to_usize() == index)
                {
                    let proposal = validator.proposals.get_mut(&block.round()).unwrap();
                    proposal.committed_at.get_or_insert(self.now);
                }
                if commit.index.0 as usize > self.commits.len() {
                    self.commits.push(commit.clone());
                }
                let expected = &self.commits[commit.index.0 as usize - 1];
                assert!(
                    commit == *expected,
                    "validator {index} diverges at commit {}",
                    commit.index
                );
                validator.log.push(Event::Committed(expected.clone()));
            }
            Event::Send { to, message } => self.send_message(index, to.to_usize(), message),
            Event::Broadcast(message) => {
                for peer in self.list_peers(index) {
                    self.send_message(index, peer, message.clone());
                }
            }
            Event::Equivocation { .. } => {}
        }
    }

    fn send_message(&mut self, from: usize, to: usize, mut message: Message) {
        let byte_count = borsh::object_length(&message).unwrap();
        self.statistics.sent_bytes += byte_count;
        match message {
            Message::Block(_) => self.statistics.block_message_count += 1,
            Message::FetchResponse(_) => {}
            _ => self.statistics.fetch_request_count += 1,
        }
        if self.validators[to].consensus.is_some()
            && let Some(delay) = (self.links)(from, to, &mut message)
        {
            let sent_at = self.now.max(self.validators[from].uplink_idle_at)
                + Duration::from_secs_f64(byte_count as f64 / self.uplink_bytes_per_second);
            self.validators[from].uplink_idle_at = sent_at;
            self.schedule_input(sent_at + delay, to, Input::Message(from, message));
        }
    }
}
