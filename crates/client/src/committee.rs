//! Follows the changes of the committee and of its addresses.
//!
//! Every answer of a validator has a tag of what it knows about both. A client that finds another tag
//! than its own asks that validator for the difference, so it polls for nothing. Handovers and records
//! are signed, so any validator will do.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use proofledger_types::api::ProposalStatus;
use proofledger_types::{AddressRecord, EquivocationEvidence, StakeTally, ValidatorId};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::client::Shared;
use crate::{Client, ClientError};

/// The pause after the requests that tags have caused. It limits what a false tag costs.
const REFRESH_PAUSE: Duration = Duration::from_millis(250);
/// The validators that [`Client::refresh_committee`] asks at once.
const MAX_CONCURRENT_REFRESHES: usize = 8;

#[derive(Clone, Copy, PartialEq)]
enum TagState {
    New,
    /// The validator has been asked since it first sent the tag, or is being asked.
    Asked,
}

/// The tags that differ from the client's own.
#[derive(Default)]
pub(crate) struct CommitteeTags {
    own: AtomicU64,
    /// The `AddressBook::get_revision` that the links reflect.
    applied_revision: AtomicU64,
    received: Mutex<BTreeMap<ValidatorId, (u64, TagState)>>,
    has_new: Notify,
    /// Held while the validators with new tags are asked.
    refresh_lock: tokio::sync::Mutex<()>,
}

impl CommitteeTags {
    pub fn record_tag(&self, validator: ValidatorId, tag: u64) {
        if tag != self.own.load(Relaxed) {
            let mut received = self.received.lock();
            if received.get(&validator).is_none_or(|&(known, _)| known != tag) {
                received.insert(validator, (tag, TagState::New));
                self.has_new.notify_one();
            }
        }
    }

    /// Returns one validator for each new tag that still differs from the own one.
    fn take_new_sources(&self) -> Vec<ValidatorId> {
        let (mut received, own) = (self.received.lock(), self.own.load(Relaxed));
        received.retain(|_, (tag, _)| *tag != own);
        let new = received.iter().filter(|(_, (_, state))| *state == TagState::New);
        let sources = BTreeMap::from_iter(new.map(|(&validator, &(tag, _))| (tag, validator)));
        for validator in sources.values() {
            received.entry(*validator).and_modify(|(_, state)| *state = TagState::Asked);
        }
        sources.into_values().collect()
    }
}

impl Shared {
    /// Makes the view and the links follow the chain, which siblings and the host can change too.
    /// Returns the members whose `api_url` has changed.
    pub fn apply_committee(self: &Arc<Self>) -> Vec<ValidatorId> {
        let (latest, revision) =
            (self.chain.latest_epoch(), self.chain.address_book().get_revision());
        let is_applied = self.committee_tags.applied_revision.swap(revision, Relaxed) == revision;
        if is_applied && self.view.load().epoch().has_committee_of(latest) {
            return Vec::new();
        }
        // The addresses come first, so that no request to a new member fails for lack of one.
        let members = latest.roster().iter_validators();
        let has_moved = |&validator: &ValidatorId| {
            self.get_link(validator).endpoint.pool.set_api_url(&self.chain.get_addresses(validator))
        };
        let moved = Vec::from_iter(members.filter(has_moved));
        let previous = self.update_view(|view| {
            moved.iter().for_each(|&validator| view.remove_ping(validator));
            view.update_committee(&mut rand::rng())
        });
        self.committee_tags.own.store(self.chain.compute_committee_tag(), Relaxed);
        let joined =
            latest.roster().iter_validators().filter(|&id| !previous.roster().contains(id));
        for validator in joined.chain(moved.iter().copied()) {
            self.ping_queue.add_validator(validator);
            self.get_link(validator).probe_request.notify_waiters();
        }
        if !previous.has_committee_of(latest) {
            tracing::info!(epoch = %latest.index(), size = latest.roster().size(), "the committee has changed");
            self.ping_queue.request_wave();
            for left in
                previous.roster().iter_validators().filter(|&id| !latest.roster().contains(id))
            {
                let shared = self.clone();
                self.spawn_task(async move { shared.wake_subscribers(left) });
            }
        }
        moved
    }

    /// Takes the handovers and the records that `validator` has beyond the known ones.
    async fn fetch_committee(self: &Arc<Self>, validator: ValidatorId) -> Result<(), ClientError> {
        let endpoint = self.get_link(validator).endpoint.for_background();
        let (handovers, records) = tokio::join!(
            endpoint.fetch_all_handovers(&self.chain),
            endpoint.fetch_binary::<Vec<AddressRecord>>("/v1/addresses"),
        );
        let member_count = self.chain.latest_epoch().roster().size();
        for record in records.iter().flatten().take(member_count) {
            self.chain.add_address_record(record);
        }
        self.apply_committee();
        handovers.and(records.map(drop))
    }

    /// Asks the validators with new tags, and returns whether there were any. A slow one delays the
    /// next call by a hedge delay at most.
    async fn refresh_from_tags(self: &Arc<Self>) -> bool {
        let _guard = self.committee_tags.refresh_lock.lock().await;
        self.apply_committee();
        let sources = self.committee_tags.take_new_sources();
        let (done, mut finished) = tokio::sync::mpsc::channel::<()>(1);
        for &validator in &sources {
            let (shared, done) = (self.clone(), done.clone());
            self.spawn_task(async move {
                if let Err(error) = shared.fetch_committee(validator).await {
                    tracing::debug!(%error, "cannot fetch the committee");
                    // Its next answer causes another attempt.
                    sleep(shared.timing.poll_interval).await;
                    shared.committee_tags.received.lock().remove(&validator);
                }
                drop(done);
            });
        }
        drop(done);
        _ = tokio::time::timeout(2 * self.view.load().get_hedge_delay(), finished.recv()).await;
        !sources.is_empty()
    }

    pub async fn follow_tags(self: Arc<Self>) {
        loop {
            self.committee_tags.has_new.notified().await;
            while self.refresh_from_tags().await {
                sleep(REFRESH_PAUSE).await;
            }
        }
    }
}

impl Client {
    /// Returns the pending proposals as one validator states them.
    pub async fn get_proposals(&self) -> Result<ProposalStatus, ClientError> {
        self.fetch_from_any(|endpoint| endpoint.fetch_binary("/v1/proposals")).await
    }

    /// Returns one validator's proofs of equivocation. They are not verified.
    pub async fn get_equivocations(&self) -> Result<Vec<EquivocationEvidence>, ClientError> {
        self.fetch_from_any(|endpoint| endpoint.fetch_binary("/v1/equivocations")).await
    }

    /// Makes the client use the handovers and addresses that the host has added to [`Self::chain`].
    pub fn apply_chain_changes(&self) {
        self.shared.apply_committee();
    }

    /// Runs `query`, and again whenever its answers have shown a later committee or other addresses. With
    /// `is_final`, such a result stands nevertheless.
    pub async fn repeat_until_current<T, F: Future<Output = T>>(
        &self,
        is_final: impl Fn(&T) -> bool,
        query: impl Fn() -> F,
    ) -> T {
        // A validator can publish new addresses for ever, so the repetitions are limited.
        const MAX_REPETITIONS: usize = 4;
        let tags = &self.shared.committee_tags;
        for _ in 0..MAX_REPETITIONS {
            self.shared.apply_committee();
            let (tag, result) = (tags.own.load(Relaxed), query().await);
            if is_final(&result) {
                return result;
            }
            self.shared.refresh_from_tags().await;
            if tags.own.load(Relaxed) == tag {
                return result;
            }
        }
        query().await
    }

    /// Adds the handovers and address records of the network to [`Self::chain`]. A client also learns them
    /// from any other request, so only a program that needs them itself calls this.
    ///
    /// # Errors
    /// If no more than 1/3 of the latest committee's stake has answered. What the others have sent is added.
    pub async fn refresh_committee(&self) -> Result<(), ClientError> {
        let shared = &self.shared;
        let ask_members = || async move {
            let view = shared.view.load_full();
            let mut answers = stream::iter(view.get_stake_order(self.salt).to_vec())
                .map(
                    |validator| async move { (validator, shared.fetch_committee(validator).await) },
                )
                .buffer_unordered(MAX_CONCURRENT_REFRESHES);
            let (mut answered, mut result) = (StakeTally::new(view.committee()), Ok(()));
            while let Some((validator, answer)) = answers.next().await {
                if !view.epoch().has_committee_of(shared.chain.latest_epoch()) {
                    return None;
                }
                match answer {
                    Ok(()) => _ = answered.insert(view.committee(), validator),
                    Err(error) => result = Err(error),
                }
                if view.committee().exceeds_one_third(answered.stake()) {
                    return Some(Ok(()));
                }
            }
            Some(result)
        };
        // Each further pass follows a certified change of the committee.
        loop {
            if let Some(result) = self
                .repeat_until_current(
                    |it: &Option<Result<_, _>>| !matches!(it, Some(Err(_))),
                    ask_members,
                )
                .await
            {
                return result;
            }
        }
    }
}
