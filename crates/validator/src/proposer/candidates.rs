//! Which candidates this validator reports as ready, and its own way into and out of the committee.

use std::time::Duration;

use proofledger_types::{CommitIndex, Member, ValidatorId};

use super::{Proposer, VoteOutbox, get_member_index};
use crate::follower::Follower;
use crate::mempool::Mempool;
use crate::sequencer::Standby;

/// A candidate's word counts for this long.
const READINESS_TIMEOUT: Duration = Duration::from_secs(1);
/// A ready candidate has evaluated all but this many of the commits that this validator has decided.
const MAX_LAG_COMMITS: u64 = 20;

impl<Ticket> Proposer<Ticket> {
    /// Returns the proposer of a validator that `follower`'s new epoch is the first to include.
    pub fn join_committee(standby: Standby, follower: &Follower, now: Duration) -> Self {
        let Standby { config, admission, ledger, has_signing_floor, is_distrusted, .. } = standby;
        let mempool = Mempool::new(follower.epoch().clone(), get_member_index(follower), ledger);
        // The disk is unconfirmed, as at any start, because it could be a backup of one that has signed.
        let mut proposer =
            Self::new(config, follower, admission, mempool, VoteOutbox::default(), now);
        if !has_signing_floor || is_distrusted {
            proposer.recovery.restore_disk_state(follower.consensus(), None);
        }
        proposer.pacing.restart_rounds(follower.consensus().commit_state().leader_round());
        proposer.connect_peers(follower);
        proposer
    }

    /// Sends every waiting client to the other validators, because this one orders nothing more.
    pub fn redirect_clients(&mut self) {
        self.mempool.refuse_evidence_clients();
        self.release_clients();
    }

    pub fn leave_committee(self) -> Standby {
        Standby {
            ledger: self.admission.ledger().clone(),
            is_distrusted: false,
            has_signing_floor: !self.recovery.is_disk_lost(),
            next_readiness_at: Duration::ZERO,
            config: self.config,
            admission: self.admission,
        }
    }

    /// Takes the statement of `peer` that it is a ready candidate, and has evaluated `commit_index`.
    pub fn handle_readiness(
        &mut self,
        follower: &Follower,
        now: Duration,
        peer: ValidatorId,
        commit_index: CommitIndex,
    ) {
        let own_index = follower.consensus().commit_state().index();
        // Clients must be able to reach the candidate from the first round on.
        let has_record = |candidate: &Member| {
            follower
                .chain()
                .address_book()
                .get_record(&candidate.entry.transport_public_key)
                .is_some()
        };
        if own_index.saturating_sub(commit_index) <= MAX_LAG_COMMITS
            && follower.iter_candidates().any(|it| it.id == peer && has_record(it))
        {
            self.ready_candidates.insert(peer, now + READINESS_TIMEOUT);
        }
    }

    pub(super) fn list_ready_candidates(
        &mut self,
        follower: &Follower,
        now: Duration,
    ) -> Vec<ValidatorId> {
        self.ready_candidates
            .retain(|&id, expires_at| now < *expires_at && follower.is_peer_connected(id));
        self.ready_candidates.keys().copied().collect()
    }
}
