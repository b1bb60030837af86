//! Limits the work that an obligation can cause before its evidence is built.

use std::collections::VecDeque;
use std::time::Duration;

use proofledger_types::Obligation;

use super::pending::{Pending, Stage};
use super::{Action, Session};
use crate::policy::Context;

/// The most responses that are being built or sent on the word of one validator's stream.
const MAX_UNCERTIFIED_PERMITS: usize = 256;
/// The most queries for the content of a slot that is not in the list of owed slots.
const MAX_CONTENT_FETCHES: usize = 64;
/// The same while that list is on its way. It is far cheaper, and shares the link with them.
const MAX_EARLY_CONTENT_FETCHES: usize = 4;

/// The obligations that hold a permit or wait for one. A queue can name obligations that have since
/// left their stage.
#[derive(Debug, Default)]
pub(super) struct Admission {
    uncertified_permit_count: usize,
    uncertified_queue: VecDeque<Obligation>,
    content_fetch_count: usize,
    content_queue: VecDeque<Obligation>,
}

impl Admission {
    pub fn release_permit(&mut self, pending: &mut Pending) {
        self.uncertified_permit_count -= usize::from(std::mem::take(&mut pending.has_permit));
    }

    pub fn finish_content_fetch(&mut self) {
        self.content_fetch_count -= 1;
    }

    fn has_permit_for_queue(&self) -> bool {
        !self.uncertified_queue.is_empty()
            && self.uncertified_permit_count < MAX_UNCERTIFIED_PERMITS
    }
}

impl Session {
    /// Returns whether the evidence can be built now. If not, `start_build` is called again later.
    pub(super) fn admit_build(&mut self, obligation: Obligation, pending: &mut Pending) -> bool {
        if !pending.is_certified() && !pending.has_permit {
            if self.admission.uncertified_permit_count >= MAX_UNCERTIFIED_PERMITS {
                self.set_stage(pending, Stage::AwaitingPermit);
                self.admission.uncertified_queue.push_back(obligation);
                return false;
            }
            self.admission.uncertified_permit_count += 1;
            pending.has_permit = true;
        }
        if pending.content.is_none() && !self.can_fetch_content() {
            self.set_stage(pending, Stage::AwaitingContent);
            self.admission.content_queue.push_back(obligation);
            return false;
        }
        self.set_stage(pending, Stage::Building);
        if pending.content.is_none() {
            self.admission.content_fetch_count += 1;
            self.push_action(Action::FetchContent(obligation, pending.slot));
        }
        pending.content.is_some()
    }

    fn can_fetch_content(&self) -> bool {
        let limit =
            if self.has_owed_slots() { MAX_CONTENT_FETCHES } else { MAX_EARLY_CONTENT_FETCHES };
        self.admission.content_fetch_count < limit
    }

    fn has_fetch_for_queue(&self) -> bool {
        !self.admission.content_queue.is_empty() && self.can_fetch_content()
    }

    pub(super) fn can_admit_queued(&self) -> bool {
        self.admission.has_permit_for_queue() || self.has_fetch_for_queue()
    }

    pub(super) fn admit_queued(&mut self, context: Context) {
        while self.admission.has_permit_for_queue() {
            let obligation = self.admission.uncertified_queue.pop_front();
            self.resume_build(context, obligation, Stage::AwaitingPermit);
        }
        while self.has_fetch_for_queue() {
            let obligation = self.admission.content_queue.pop_front();
            self.resume_build(context, obligation, Stage::AwaitingContent);
        }
    }

    /// Starts the builds whose content a new list of owed slots has given.
    pub(super) fn review_content_queue(&mut self, context: Context) {
        for obligation in std::mem::take(&mut self.admission.content_queue) {
            self.resume_build(context, Some(obligation), Stage::AwaitingContent);
        }
    }

    fn resume_build(&mut self, context: Context, obligation: Option<Obligation>, stage: Stage) {
        let obligation = obligation.expect("the queue is not empty");
        self.update_pending(obligation, |session, pending| {
            if pending.stage == stage {
                session.start_build(context, obligation, pending);
            }
        });
    }

    /// Removes the obligations that no longer wait.
    pub(super) fn prune_admission_queues(&mut self) {
        let Admission { uncertified_queue, content_queue, .. } = &mut self.admission;
        for (queue, stage) in
            [(uncertified_queue, Stage::AwaitingPermit), (content_queue, Stage::AwaitingContent)]
        {
            queue.retain(|key| self.pending.get(key).is_some_and(|pending| pending.stage == stage));
            queue.shrink_to_fit();
        }
    }

    /// Returns when the oldest challenge that waits for a permit was streamed. The next certificate
    /// confirms it or exposes the stream.
    pub(super) fn get_oldest_wait_time(&self) -> Option<Duration> {
        Some(self.pending.get(self.admission.uncertified_queue.front()?)?.learned_at)
    }
}
