//! What the author has for one connected witness, and when it must write that.

use std::sync::Arc;
use std::time::Duration;

use proofledger_types::{Fragment, Round, ValidatorIndex};

use crate::StreamMessage;
use crate::streams::batching::{Deadlines, MAX_WAITING_BYTES, Plan};
use crate::streams::timeline::trace_step;
use crate::streams::window::Window;

/// A witness that has promised nothing for this long, although it was asked, is not counted on.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

/// A fragment that has its offset in the window, and waits for a write.
struct Unwritten {
    offset: u64,
    fragment: Arc<Fragment>,
    deadlines: Deadlines,
}

pub(super) struct Peer {
    pub window: Window,
    /// Every own fragment with a lower sequence number has been queued on this connection.
    pub next_sequence: u64,
    unwritten: Vec<Unwritten>,
    /// When it was first asked for a promise after its last one.
    pub unanswered_since: Option<Duration>,
}

impl Peer {
    pub fn new() -> Self {
        Self {
            window: Window::new(),
            next_sequence: 0,
            unwritten: Vec::new(),
            unanswered_since: None,
        }
    }

    /// Returns the round trip, if a promise can be expected of the witness.
    pub fn get_promise_round_trip(&self, now: Duration) -> Option<Duration> {
        let is_silent = self.unanswered_since.is_some_and(|since| now >= since + SILENCE_TIMEOUT);
        self.window.get_round_trip().filter(|_| !is_silent)
    }

    /// Queues `fragment`, whose oldest batch has `admitted_at`, unless the windows are full.
    pub fn try_queue(
        &mut self,
        now: Duration,
        (plan, index): (&Plan, ValidatorIndex),
        (sequence, fragment): (u64, &Arc<Fragment>),
        admitted_at: Duration,
    ) -> bool {
        let byte_count = fragment.reference().byte_count;
        let Some(offset) = self.window.try_send(now, sequence, byte_count) else { return false };
        let is_needed = plan.is_needed(index) && asks_for_promise(fragment);
        let round_trip = self.window.get_round_trip().filter(|_| is_needed);
        // A wait would cost throughput if it used up the window.
        let deadlines = match self.window.is_nearly_full() {
            true => Deadlines { write_at: now, answer_at: now },
            false => plan.compute_deadlines(admitted_at, round_trip),
        };
        self.unwritten.push(Unwritten { offset, fragment: fragment.clone(), deadlines });
        self.next_sequence = sequence + 1;
        true
    }

    pub fn is_write_due(&self, now: Duration, plan: &Plan) -> bool {
        let byte_counts = self.unwritten.iter().map(|each| each.fragment.reference().byte_count);
        byte_counts.sum::<u32>() as usize >= MAX_WAITING_BYTES
            || self.unwritten.iter().any(|each| plan.is_due(now, each.deadlines.write_at))
    }

    /// Returns all that waits for a write to this witness, which has `index`.
    pub fn take_messages(
        &mut self,
        now: Duration,
        plan: &Plan,
        index: ValidatorIndex,
    ) -> Vec<StreamMessage> {
        let mut messages = Vec::from_iter(self.window.try_ping(now).then_some(StreamMessage::Ping));
        self.window.record_write(now, self.unwritten.len());
        for Unwritten { offset, fragment, deadlines } in self.unwritten.drain(..) {
            trace_step!("sent", fragment.digest(), peer = index.0);
            if asks_for_promise(&fragment) {
                self.unanswered_since.get_or_insert(now);
            }
            let promise_within_ms = plan.compute_answer_delay_ms(now, deadlines.answer_at);
            messages.push(StreamMessage::Fragment { offset, promise_within_ms, fragment });
        }
        messages
    }
}

fn asks_for_promise(fragment: &Fragment) -> bool {
    fragment.due_round > Round(0)
}
