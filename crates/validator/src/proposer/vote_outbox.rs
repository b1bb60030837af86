//! The votes, the endorsements and the certificate that own blocks carry.

use std::collections::VecDeque;

use proofledger_ledger::PayloadHeader;
use proofledger_types::{
    Certificate, CheckpointIndex, Limits, MAX_BLOCK_ENDORSEMENTS, OpeningBatch, Round, Vote,
};

use crate::EvaluatorReport;

/// A certificate that is not ordered after this many rounds is sent again.
const CERTIFICATE_RESEND_ROUNDS: u64 = 12;

struct UnsentVote {
    vote: Vote,
    checkpoint_round: Round,
    /// The log sync that makes its commit durable.
    sync_number: u64,
}

#[derive(Default)]
pub(crate) struct VoteOutbox {
    /// Votes that no own block has carried.
    unsent: VecDeque<UnsentVote>,
    /// The own vote and the round of each checkpoint that no certificate covers, and the round of its close.
    uncertified: VecDeque<(Vote, Round, Round)>,
    /// The newest certificate that is not ordered, and the round from which it is due.
    certificate: Option<(Certificate, Round)>,
    certified_index: CheckpointIndex,
    /// The batches that no own block has endorsed.
    pub unendorsed: VecDeque<OpeningBatch>,
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, max_length: usize) {
    if queue.len() == max_length {
        queue.pop_front();
    }
    queue.push_back(item);
}

impl VoteOutbox {
    /// For a vote, `sync_number` is that of a log sync which covers its commit.
    pub fn handle_report(&mut self, report: &EvaluatorReport, sync_number: u64, limits: &Limits) {
        match report {
            &EvaluatorReport::Voted { vote, checkpoint_round, closed_round } => {
                let unsent = UnsentVote { vote, checkpoint_round, sync_number };
                push_bounded(&mut self.unsent, unsent, limits.block_votes);
                push_bounded(
                    &mut self.uncertified,
                    (vote, checkpoint_round, closed_round),
                    limits.pending_checkpoints,
                );
            }
            &EvaluatorReport::Seeded(batch) => {
                push_bounded(&mut self.unendorsed, batch, MAX_BLOCK_ENDORSEMENTS);
            }
            EvaluatorReport::Certified(certificate) if certificate.index > self.certified_index => {
                self.mark_certified(certificate.index);
                self.certificate = Some((certificate.clone(), Round(0)));
            }
            &EvaluatorReport::Settled(index) => {
                self.mark_certified(index);
                self.unsent.retain(|unsent| unsent.vote.index > index);
                self.certificate.take_if(|(certificate, _)| certificate.index <= index);
            }
            EvaluatorReport::Certified(_)
            | EvaluatorReport::Proposal(_)
            | EvaluatorReport::Handover(_)
            | EvaluatorReport::Snapshot(_)
            | EvaluatorReport::PromisesChecked(_)
            | EvaluatorReport::SignaturesChecked(_)
            | EvaluatorReport::Evaluated { .. } => {}
        }
    }

    fn mark_certified(&mut self, index: CheckpointIndex) {
        self.certified_index = self.certified_index.max(index);
        self.uncertified.retain(|(vote, ..)| vote.index > index);
    }

    pub fn get_oldest_uncertified_round(&self) -> Option<Round> {
        self.uncertified.front().map(|&(_, round, _)| round)
    }

    /// Returns the round of the oldest uncertified checkpoint and that of its close, if an own block has
    /// carried the vote for it.
    pub fn find_oldest_sent_vote(&self) -> Option<(Round, Round)> {
        let &(vote, checkpoint_round, closed_round) = self.uncertified.front()?;
        let is_sent = self.unsent.front().is_none_or(|unsent| unsent.vote.index > vote.index);
        is_sent.then_some((checkpoint_round, closed_round))
    }

    /// Returns the votes for uncertified checkpoints through `max_round` that no own block has carried,
    /// and whose commits the first `synced_count` log syncs cover.
    pub fn list_unsent_votes(&self, max_round: Round, synced_count: u64) -> Vec<Vote> {
        let sendable = self.unsent.iter().filter(|unsent| {
            unsent.vote.index > self.certified_index
                && unsent.checkpoint_round <= max_round
                && unsent.sync_number <= synced_count
        });
        sendable.map(|unsent| unsent.vote).collect()
    }

    pub fn get_newest_uncertified_vote(&self) -> Option<Vote> {
        self.uncertified.back().map(|&(vote, ..)| vote)
    }

    /// Returns the header for the own block at `round`. The newest vote is repeated until it is
    /// certified, because the block that first carried it may never reach a quorum.
    pub fn take_header(&mut self, round: Round) -> PayloadHeader {
        let mut votes: Vec<_> = self.unsent.drain(..).map(|unsent| unsent.vote).collect();
        if votes.is_empty() {
            votes.extend(self.get_newest_uncertified_vote());
        }
        let due = self.certificate.as_mut().filter(|(_, due_round)| round >= *due_round);
        let certificate = due.map(|(certificate, due_round)| {
            *due_round = round + CERTIFICATE_RESEND_ROUNDS;
            certificate.clone()
        });
        PayloadHeader { votes, certificate, ..PayloadHeader::default() }
    }
}

#[test]
fn vote_is_sent_outside_a_block_only_once_it_is_overdue_and_its_commit_is_synced() {
    let mut outbox = VoteOutbox::default();
    let vote = Vote {
        index: CheckpointIndex(1),
        ..Vote::announce_version(proofledger_types::LATEST_PROTOCOL_VERSION)
    };
    let report =
        EvaluatorReport::Voted { vote, checkpoint_round: Round(10), closed_round: Round(12) };
    outbox.handle_report(&report, 7, &Limits::default());
    let count_votes =
        |(round, synced_count)| outbox.list_unsent_votes(Round(round), synced_count).len();
    assert_eq!([(9, 7), (10, 6), (10, 7)].map(count_votes), [0, 0, 1]);
    outbox.take_header(Round(20));
    assert_eq!(outbox.list_unsent_votes(Round(10), 7), []);
}
