//! A node outside the committee: a candidate, a validator that has left, or an observer.

use std::time::Duration;

use proofledger_ledger::SharedLedger;
use proofledger_types::Round;
use proofledger_types::api::{Membership, NodePhase};

use super::Sequencer;
use crate::follower::Follower;
use crate::proposer::Proposer;
use crate::{Admission, Config, Effect, PeerMessage};

/// The interval at which a ready candidate tells the members so.
const READINESS_INTERVAL: Duration = Duration::from_millis(200);

/// An observer is stale after this long without a certificate, unless checkpoints are rarer.
const STALE_TIMEOUT: Duration = Duration::from_secs(5);

/// What a [`Proposer`] starts from when its validator joins the committee.
pub(crate) struct Standby {
    pub config: Config,
    pub admission: Admission,
    pub ledger: SharedLedger,
    /// The directory shows that the key has signed nothing in a later epoch than the log's.
    pub has_signing_floor: bool,
    /// The directory may be a backup from before the key has joined, until the candidate is ready.
    pub is_distrusted: bool,
    pub next_readiness_at: Duration,
}

impl Standby {
    fn get_membership(&self, follower: &Follower, phase: NodePhase) -> Membership {
        let (chain, public_key) = (follower.chain(), self.config.keys.signing_key.public_key());
        let Some(own) = follower.iter_candidates().find(|it| it.entry.public_key == public_key)
        else {
            return Membership::Unlisted;
        };
        let is_current = phase == NodePhase::Standby && follower.count_missing_records() == 0;
        if !self.has_signing_floor {
            Membership::UninitializedCandidate
        } else if chain.address_book().get_record(&own.entry.transport_public_key).is_none() {
            Membership::CandidateWithoutAddress
        } else if is_current
            && follower.has_connected_quorum()
            && follower.has_proposed_quorum(own.id)
        {
            Membership::ReadyCandidate
        } else {
            Membership::Candidate
        }
    }
}

impl<Ticket> Sequencer<Ticket> {
    /// It must follow each step in which the follower can enter an epoch.
    pub(super) fn replace_stale_proposer(&mut self, now: Duration) {
        let (epoch_index, is_member) = (self.epoch().index(), self.follower.own_index().is_some());
        if let Some(mut stale) = self.proposer.take_if(|it| it.epoch_index() != epoch_index) {
            if is_member {
                self.proposer = Some(stale.enter_epoch(&self.follower, now));
            } else {
                stale.redirect_clients();
                let outcomes = std::iter::from_fn(|| stale.poll_outcome());
                self.effects
                    .extend(outcomes.map(|(ticket, outcome)| Effect::Resolve(ticket, outcome)));
                self.standby = Some(stale.leave_committee());
                self.phase = NodePhase::Standby;
            }
        } else if let Some(standby) = self.standby.take_if(|_| is_member) {
            self.proposer = Some(Proposer::join_committee(standby, &self.follower, now));
        }
    }

    /// Makes a node whose keys no committee has report itself as an observer. It is then ready whenever
    /// it is current, but still accepts no submission.
    pub fn mark_as_observer(&mut self) {
        self.membership = Membership::Observer;
    }

    pub(super) fn find_membership(&self) -> Membership {
        let (chain, is_observer) = (self.follower.chain(), self.membership == Membership::Observer);
        let Some(public_key) = self.follower.own_public_key().filter(|_| !is_observer) else {
            return Membership::Observer;
        };
        match chain.find_validator_id(&public_key) {
            Some(id) if chain.latest_epoch().roster().contains(id) => Membership::Member,
            Some(id) if self.follower.has_successor_certified(id) => Membership::Left,
            Some(_) => Membership::Leaving,
            None => self.standby.as_ref().map_or(Membership::Unlisted, |standby| {
                standby.get_membership(&self.follower, self.phase)
            }),
        }
    }

    /// Returns the phase of a node without a proposer that has caught up and is connected to a quorum.
    pub(super) fn get_follower_phase(&mut self, now: Duration) -> NodePhase {
        let index = self.follower.certified_index();
        if self.last_certificate.0 != index {
            self.last_certificate = (index, now);
        }
        let parameters = self.follower.epoch().parameters();
        let timeout = STALE_TIMEOUT
            .max(parameters.compute_min_duration(3 * parameters.checkpoint_interval_rounds));
        match self.membership {
            Membership::Observer if now < self.last_certificate.1 + timeout => NodePhase::Ready,
            Membership::Observer => NodePhase::Isolated,
            _ => NodePhase::Standby,
        }
    }

    pub(super) fn announce_readiness(&mut self, now: Duration) {
        let is_ready = self.membership == Membership::ReadyCandidate;
        if let Some(standby) =
            self.standby.as_mut().filter(|it| is_ready && now >= it.next_readiness_at)
        {
            standby.next_readiness_at = now + READINESS_INTERVAL;
            // It has caught up, and no handover names its key, so it can have signed nothing.
            if std::mem::take(&mut standby.is_distrusted) {
                self.follower.store_signing_floor(now, Some(Round(0)));
            }
            let committed = self.follower.consensus().commit_state().index();
            let evaluated = committed - self.follower.evaluation().len() as u64;
            self.follower.broadcast_message(PeerMessage::Readiness(evaluated));
        }
    }
}
