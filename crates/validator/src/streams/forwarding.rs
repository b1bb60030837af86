//! When a witness forwards the evidence of an overdue promise.

use std::ops::RangeInclusive;
use std::sync::Arc;

use proofledger_types::{Digest, Epoch, Fragment, Round, margins};

use crate::{Admission, PendingEvidence};

/// The rounds after a fragment's `round` at which witnesses forward it, each with the expected number
/// of witnesses that do. If all forwarded at once, a crashed author would multiply its load by the
/// size of the committee.
const STAGES: [(u64, u64); 3] =
    [(OVERDUE_ROUNDS, 2), (OVERDUE_ROUNDS + 10, 8), (OVERDUE_ROUNDS + 20, 32)];
/// A promise is overdue once a leader this far above the fragment's `round` has been evaluated.
pub(super) const OVERDUE_ROUNDS: u64 = margins::FORWARDING_DELAY_ROUNDS;

/// A forwarded batch is queued as if its promise were due up to this many rounds later.
const MAX_QUEUE_JITTER_ROUNDS: u64 = 32;

fn draw_integer(domain: &str, secret: &Digest, fragment: &Fragment, counter: u64) -> u64 {
    let Digest(bytes) = Digest::hash_value(domain, &(secret, fragment.digest(), counter));
    u64::from_le_bytes(*bytes.first_chunk().expect("a digest has 32 bytes"))
}

/// Returns the `queue_round` of the batch at `batch_index` of `fragment`. Witnesses that forwarded a
/// backlog in the same order would each send all of it. In different orders they divide it.
pub(super) fn draw_queue_round(secret: &Digest, fragment: &Fragment, batch_index: u64) -> Round {
    let draw = draw_integer("proofledger/v4/forwarding-order", secret, fragment, batch_index);
    fragment.due_round + draw % MAX_QUEUE_JITTER_ROUNDS
}

/// Returns the evaluated round from which this witness forwards `fragment`. `secret` keeps the
/// author from predicting it.
pub(super) fn draw_forwarding_round(epoch: &Epoch, secret: &Digest, fragment: &Fragment) -> Round {
    let last_round = get_last_forwarding_round(epoch, fragment);
    let is_drawn = |&(round_count, witness_count): &(u64, u64)| {
        let draw = draw_integer("proofledger/v3/forwarding", secret, fragment, round_count);
        draw % (epoch.committee().size() as u64) < witness_count
    };
    let stage = STAGES.into_iter().find(is_drawn);
    stage.map_or(last_round, |(round_count, _)| last_round.min(fragment.round + round_count))
}

fn get_last_forwarding_round(epoch: &Epoch, fragment: &Fragment) -> Round {
    fragment.due_round.saturating_sub(epoch.config().admission_margin_rounds)
}

/// Returns twice the mean number of bytes of a pending `fragment` that a witness forwards while it
/// evaluates `rounds`. Summed over an author's fragments, few witnesses exceed that.
pub(super) fn estimate_forwarded_bytes(
    epoch: &Epoch,
    fragment: &Fragment,
    rounds: RangeInclusive<Round>,
) -> usize {
    let (last_round, size) = (get_last_forwarding_round(epoch, fragment), epoch.committee().size());
    let stages = (STAGES.into_iter())
        .map(|(round_count, witness_count)| (fragment.round + round_count, witness_count as usize))
        .filter(|&(round, _)| round < last_round)
        .chain([(last_round, size)]);
    let witness_count: usize =
        stages.filter(|(round, _)| rounds.contains(round)).map(|(_, count)| count).sum();
    fragment.count_bytes() * size.min(2 * witness_count) / size
}

/// The verification of overdue fragments. It can take seconds, so it must delay neither the sequencer
/// nor the evaluator.
#[derive(Clone)]
pub struct PromiseCheck {
    pub(crate) admission: Admission,
    pub(crate) fragments: Vec<Arc<Fragment>>,
}

/// The digest of each verified fragment, with what remains to be done for it.
pub type CheckedPromises = Vec<(Digest, PendingEvidence)>;

impl PromiseCheck {
    pub fn run(&self) -> CheckedPromises {
        let fragments = self.fragments.iter();
        fragments.map(|entry| (entry.digest(), self.admission.find_pending(entry))).collect()
    }
}

impl std::fmt::Debug for PromiseCheck {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.fragments.iter().map(|entry| entry.digest())).finish()
    }
}
