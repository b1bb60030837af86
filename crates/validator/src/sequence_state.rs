//! The state of ordering that a snapshot holds beside the ledger.

use std::sync::Arc;

use proofledger_consensus::{Commit, CommitState};
use proofledger_ledger::OrderedCommit;
use proofledger_types::{DecodeError, Epoch, Fragment, ValidatorIndex, decode, encode};

use crate::streams::{OrderedPayload, PayloadOrder};

/// A pure function of the commits so far.
#[derive(Clone)]
pub struct SequenceState {
    pub commits: CommitState,
    pub payloads: PayloadOrder,
}

impl SequenceState {
    /// Returns the state of `epoch` before its first commit.
    pub fn new(epoch: &Epoch, commits: CommitState) -> Self {
        Self { commits, payloads: PayloadOrder::new(epoch) }
    }

    pub fn apply_commit(&mut self, epoch: &Epoch, commit: &Commit) -> OrderedPayload {
        self.commits.apply_commit(epoch, commit);
        self.payloads.apply_commit(epoch, commit)
    }

    /// Returns the ledger's input for `commit`, which was the last to be applied and gave `payload`.
    /// `first_leader` ranked first in its round before that.
    pub fn build_ordered_commit<'a>(
        &self,
        commit: &'a Commit,
        first_leader: ValidatorIndex,
        payload: &OrderedPayload,
        fragments: &'a [Arc<Fragment>],
    ) -> OrderedCommit<'a> {
        let blocks = commit.blocks.iter().map(|block| (block.author(), &block.payload()[..]));
        OrderedCommit {
            index: self.commits.index(),
            digest: self.commits.digest(),
            leader_round: self.commits.leader_round(),
            time_ms: self.commits.time_ms(),
            is_first_rank: commit.leader().author() == first_leader,
            blocks: blocks.collect(),
            fragments,
            verified_fragments: &[],
            settled_round: self.payloads.settled_round(),
            saturated_stake: payload.saturated_stake,
            outage_stake: payload.outage_stake,
            witnessing_stake: payload.witnessing_stake,
        }
    }

    pub fn encode(&self, epoch: &Epoch) -> Vec<u8> {
        match epoch.config().uses_streams {
            true => encode(&(&self.payloads, self.commits.encode(epoch))),
            false => self.commits.encode(epoch),
        }
    }

    pub fn decode(epoch: &Epoch, bytes: &[u8]) -> Result<Self, DecodeError> {
        if !epoch.config().uses_streams {
            return Ok(Self::new(epoch, CommitState::decode(epoch, bytes)?));
        }
        let (payloads, commit_bytes): (_, Vec<u8>) = decode(bytes)?;
        Ok(Self { commits: CommitState::decode(epoch, &commit_bytes)?, payloads })
    }
}
