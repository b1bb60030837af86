//! The votes and the certificate that own blocks carry.

use std::collections::VecDeque;

use proofledger_ledger::PayloadHeader;
use proofledger_types::{Certificate, CheckpointIndex, Limits, Round, Vote};

use crate::EvaluatorReport;

/// A certificate that is not ordered after this many rounds is sent again.
const CERTIFICATE_RESEND_ROUNDS: u64 = 12;

#[derive(Default)]
pub(crate) struct VoteOutbox {
    /// Votes that no own block has carried.
    unsent: VecDeque<Vote>,
    /// The own vote and the round of each checkpoint that no certificate covers, and the round of its close.
    uncertified: VecDeque<(Vote, Round, Round)>,
    /// The newest certificate that is not ordered, and the round from which it is due.
    certificate: Option<(Certificate, Round)>,
    certified_index: CheckpointIndex,
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, max_length: usize) {
    if queue.len() == max_length {
        queue.pop_front();
    }
    queue.push_back(item);
}

impl VoteOutbox {
    pub fn handle_report(&mut self, report: &EvaluatorReport, limits: &Limits) {
        match report {
            &EvaluatorReport::Voted { vote, checkpoint_round, closed_round } => {
                push_bounded(&mut self.unsent, vote, limits.block_votes);
                push_bounded(
                    &mut self.uncertified,
                    (vote, checkpoint_round, closed_round),
                    limits.pending_checkpoints,
                );
            }
            EvaluatorReport::Certified(certificate) if certificate.index > self.certified_index => {
                self.mark_certified(certificate.index);
                self.certificate = Some((certificate.clone(), Round(0)));
            }
            &EvaluatorReport::Settled(index) => {
                self.mark_certified(index);
                self.unsent.retain(|vote| vote.index > index);
                self.certificate.take_if(|(certificate, _)| certificate.index <= index);
            }
            EvaluatorReport::Certified(_)
            | EvaluatorReport::Handover(_)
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
        let is_sent = self.unsent.front().is_none_or(|unsent| unsent.index > vote.index);
        is_sent.then_some((checkpoint_round, closed_round))
    }

    pub fn get_newest_uncertified_vote(&self) -> Option<Vote> {
        self.uncertified.back().map(|&(vote, ..)| vote)
    }

    /// Returns the header for the own block at `round`. The newest vote is repeated until it is
    /// certified, because the block that first carried it may never reach a quorum.
    pub fn take_header(&mut self, round: Round) -> PayloadHeader {
        let mut votes: Vec<_> = self.unsent.drain(..).collect();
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
