//! Holds back queued evidence that another author has just sent.
//!
//! After a partition, several validators have queued the same backlog. The ledger shows a copy only
//! seconds after another author has sent it, and by then each of them has sent it too.

use std::collections::VecDeque;

use bytes::Bytes;
use foldhash::HashMap;
use proofledger_types::{Fragment, QueueDelay, Round};

use super::removal::ORDERING_ROUNDS;
use super::{Batch, BatchId, Mempool, Priority};

#[derive(Default)]
pub(super) struct PeerCopies {
    /// The evidence that has never left the queue. So a batch is held back once at most. The key is the
    /// whole submission, because parts of it are equal in all evidence of one file.
    queued: HashMap<Bytes, BatchId>,
    /// Each batch that is held back, with the round from which it is queued again.
    held_back: VecDeque<(Round, BatchId)>,
}

fn get_evidence(batch: &Batch) -> Option<&Bytes> {
    let is_eligible = batch.is_evidence && batch.priority != Priority::Forwarded;
    batch.submissions.first().filter(|_| is_eligible)
}

impl PeerCopies {
    pub fn insert_batch(&mut self, id: BatchId, batch: &Batch) {
        self.queued.extend(get_evidence(batch).map(|submission| (submission.clone(), id)));
    }

    pub fn remove_batch(&mut self, batch: &Batch) {
        get_evidence(batch).and_then(|submission| self.queued.remove(submission));
    }
}

impl<Ticket> Mempool<Ticket> {
    /// Takes the evidence of another author's `fragment` out of the queue, until `ORDERING_ROUNDS`
    /// after `round`. Without saturation a copy costs little, and gets its client a certified receipt.
    pub fn hold_back_copies(&mut self, round: Round, fragment: &Fragment) {
        if self.queue_delay() < QueueDelay::SATURATED {
            return;
        }
        for submission in &fragment.submissions {
            if let Some(&id) = self.peer_copies.queued.get(submission) {
                self.dequeue_entry(id, false);
                self.entries.get_mut(&id).expect("the entry was queued").is_held_back = true;
                self.peer_copies.held_back.push_back((round + ORDERING_ROUNDS, id));
            }
        }
    }

    /// Queues again what the commits through `leader_round` should have ordered.
    pub fn release_held_back(&mut self, leader_round: Round) {
        while let Some((_, id)) =
            self.peer_copies.held_back.pop_front_if(|(round, _)| *round <= leader_round)
        {
            if self.entries.get(&id).is_some_and(|entry| entry.is_held_back) {
                self.enqueue_entry(id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use proofledger_types::FragmentBody;

    use super::*;
    use crate::mempool::fixture::Author;

    /// Returns an author with three proofs that have waited for `wait`, and a peer's fragment with the first two.
    fn start_with_copies(wait: Duration) -> (Author, std::sync::Arc<Fragment>) {
        let mut author = Author::start();
        (0..3).for_each(|index| _ = author.submit_proofs(0, [index]));
        author.take_batches(0);
        author.now += wait;
        author.take_batches(0);
        let fragment = author.build_fragment(&[0, 1]);
        author.mempool.hold_back_copies(Round(5), &fragment);
        (author, fragment)
    }

    #[test]
    fn saturated_author_holds_a_copy_back_once_and_sends_it_if_it_is_not_ordered() {
        let (mut author, fragment) = start_with_copies(Duration::from_secs(1));
        author.mempool.release_held_back(Round(4 + ORDERING_ROUNDS));
        assert_eq!(author.take_batches(1), [2]);
        author.mempool.release_held_back(Round(5 + ORDERING_ROUNDS));
        author.take_batches(0);
        author.now += Duration::from_secs(1);
        author.take_batches(0);
        assert!(author.mempool.queue_delay() >= QueueDelay::SATURATED);
        author.mempool.hold_back_copies(Round(20), &fragment);
        assert_eq!(author.take_batches(1 << 20), [0, 1]);
    }

    #[test]
    fn copy_that_counts_while_it_is_held_back_is_never_sent() {
        let (mut author, fragment) = start_with_copies(Duration::from_secs(1));
        assert_eq!(author.take_batches(1 << 20), [2]);
        author.execute_commit(&[fragment]);
        author.mempool.release_held_back(Round::MAX);
        assert!(author.take_batches(1 << 20).is_empty());
        assert!(author.mempool.get_entry(0).is_none());
    }

    /// All evidence of a file with a tuple commitment ends in the same bytes, which anybody can know.
    #[test]
    fn submission_that_differs_in_any_byte_holds_nothing_back() {
        let (mut author, _) = start_with_copies(Duration::from_secs(1));
        let queued = author.build_fragment(&[2]).submissions[0].clone();
        let change_byte = |index: usize| {
            let mut bytes = queued.to_vec();
            bytes[index] ^= 1;
            bytes.into()
        };
        let submissions = (0..queued.len()).map(change_byte).collect();
        let fragment = Fragment::new(FragmentBody { submissions, ..Default::default() });
        author.mempool.hold_back_copies(Round(5), &fragment);
        assert_eq!(author.take_batches(1 << 20), [2]);
    }

    #[test]
    fn author_without_saturation_holds_nothing_back() {
        let (mut author, _) = start_with_copies(Duration::from_millis(100));
        assert_eq!(author.take_batches(1 << 20), [0, 1, 2]);
    }
}
