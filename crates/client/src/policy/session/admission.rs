//! Limits the queries for the content of challenged slots.

use std::collections::VecDeque;

use proofledger_types::Obligation;

use super::pending::{Pending, Stage};
use super::{Action, Session};
use crate::policy::Context;

/// The most queries for the content of a slot that is not in the list of owed slots.
const MAX_CONTENT_FETCHES: usize = 64;
/// The same while that list is on its way. It is far cheaper, and shares the link with them.
const MAX_EARLY_CONTENT_FETCHES: usize = 4;

/// The obligations that fetch their slot's content or wait to. The queue can name obligations that
/// have since left that stage.
#[derive(Debug, Default)]
pub(super) struct Admission {
    content_fetch_count: usize,
    content_queue: VecDeque<Obligation>,
}

impl Admission {
    pub fn finish_content_fetch(&mut self) {
        self.content_fetch_count -= 1;
    }
}

impl Session {
    /// Returns whether the evidence can be built now. If not, `start_build` is called again later.
    pub(super) fn admit_build(&mut self, obligation: Obligation, pending: &mut Pending) -> bool {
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

    pub(super) fn can_admit_queued(&self) -> bool {
        !self.admission.content_queue.is_empty() && self.can_fetch_content()
    }

    pub(super) fn admit_queued(&mut self, context: Context) {
        while self.can_fetch_content()
            && let Some(obligation) = self.admission.content_queue.pop_front()
        {
            self.resume_build(context, obligation);
        }
    }

    /// Starts the builds whose content a new list of owed slots has given.
    pub(super) fn review_content_queue(&mut self, context: Context) {
        for obligation in std::mem::take(&mut self.admission.content_queue) {
            self.resume_build(context, obligation);
        }
    }

    fn resume_build(&mut self, context: Context, obligation: Obligation) {
        self.update_pending(obligation, |session, pending| {
            if pending.stage == Stage::AwaitingContent {
                session.start_build(context, obligation, pending);
            }
        });
    }

    /// Removes the obligations that no longer wait.
    pub(super) fn prune_admission_queue(&mut self) {
        let queue = &mut self.admission.content_queue;
        queue.retain(|key| {
            self.pending.get(key).is_some_and(|it| it.stage == Stage::AwaitingContent)
        });
        queue.shrink_to_fit();
    }
}
