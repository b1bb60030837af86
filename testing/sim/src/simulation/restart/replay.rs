//! Sends the messages and requests from before a restart again after it.

use std::collections::VecDeque;
use std::rc::Rc;

use proofledger_types::api::SubmitRequest;
use proofledger_types::{ValidatorId, decode};
use proofledger_validator::{EpochTag, PeerEnvelope, PeerMessage};
use rand::seq::{IndexedRandom, SliceRandom};

use super::super::process::Input;
use super::{RestartEvent, Simulation};
use crate::network::HostId;
use crate::violation::Checked;
use crate::{Counter, Violation};

/// The last messages and requests that are kept for a replay.
const MAX_MESSAGE_COUNT: usize = 1024;
const MAX_REQUEST_COUNT: usize = 256;
/// The replay lasts for this many rounds' time.
const STEP_COUNT: usize = 32;

#[derive(Default)]
pub struct Recording {
    /// Each with its sender and its recipient.
    messages: VecDeque<(ValidatorId, ValidatorId, Rc<[u8]>)>,
    requests: VecDeque<SubmitRequest>,
    due_messages: Vec<(ValidatorId, ValidatorId, Rc<[u8]>)>,
    due_requests: Vec<SubmitRequest>,
}

impl Recording {
    pub fn add_message(&mut self, from: ValidatorId, to: ValidatorId, bytes: &Rc<[u8]>) {
        self.messages.push_front((from, to, bytes.clone()));
        self.messages.truncate(MAX_MESSAGE_COUNT);
    }

    pub fn add_request(&mut self, request: &SubmitRequest) {
        self.requests.push_front(request.clone());
        self.requests.truncate(MAX_REQUEST_COUNT);
    }
}

impl Simulation<'_> {
    pub(in crate::simulation) fn schedule_replay(&mut self) {
        let recording = self.restarts.recording.as_mut().expect("the schedule has a restart");
        recording.due_messages.extend(recording.messages.drain(..));
        recording.due_messages.shuffle(&mut self.restarts.random);
        recording.due_requests.extend(recording.requests.drain(..));
        self.schedule_step(self.schedule.parameters.min_round_interval(), RestartEvent::Replay);
    }

    pub(super) fn replay_recording(&mut self) -> Checked {
        let recording = self.restarts.recording.as_mut().expect("the schedule has a restart");
        let messages = pop_items(&mut recording.due_messages, MAX_MESSAGE_COUNT / STEP_COUNT);
        let requests = pop_items(&mut recording.due_requests, MAX_REQUEST_COUNT / STEP_COUNT);
        if !(messages.is_empty() && requests.is_empty()) {
            self.schedule_step(self.schedule.parameters.min_round_interval(), RestartEvent::Replay);
        }
        let (honest, byzantine): (Vec<_>, Vec<_>) =
            self.list_validators().into_iter().partition(|&each| self.schedule.is_honest(each));
        for request in requests {
            let target = *honest.choose(&mut self.restarts.random).expect("a quorum is honest");
            self.push_input(target.into(), Input::Request(request.into()));
        }
        for (from, to, bytes) in messages {
            let forger = byzantine.choose(&mut self.restarts.random).copied();
            let PeerEnvelope { epoch, message } = decode(&bytes).map_err(Violation::from_error)?;
            let current = EpochTag::new(self.chain.latest_epoch());
            match forger.filter(|_| self.restarts.draw_bool(0.5)) {
                Some(forger)
                    if matches!(message, PeerMessage::Consensus(_) | PeerMessage::Stream(_)) =>
                {
                    let bytes = self.encode_message(&message.into_envelope(current))?;
                    self.inject_message(forger, to, bytes);
                }
                _ if epoch.generation < current.generation => self.inject_message(from, to, bytes),
                _ => {}
            }
        }
        Ok(())
    }

    /// A validator that lacks the manifest would take a replayed answer for a current one, which an
    /// authenticated connection rules out.
    fn inject_message(&mut self, from: ValidatorId, to: ValidatorId, bytes: Rc<[u8]>) {
        let process = self.hosts[HostId::from(to).to_usize()].process.as_ref();
        if process.is_some_and(|process| process.incarnation == self.incarnations.current)
            && from != to
            && self.network.get_link(to, from).connection.is_some()
        {
            self.increment_counter(Counter::ReplayedMessages);
            self.push_input(to.into(), Input::Message(from, bytes));
        }
    }
}

fn pop_items<T>(items: &mut Vec<T>, max_count: usize) -> Vec<T> {
    items.split_off(items.len().saturating_sub(max_count))
}
