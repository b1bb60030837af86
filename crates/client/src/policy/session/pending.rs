//! One obligation that no certificate shows as counted.

use std::time::Duration;

use indexmap::IndexMap;
use proofledger_types::{
    Digest, FragmentHeader, Obligation, OpenChallenge, Round, SlotContent, SlotId,
};

use crate::policy::batch::BatchId;

/// The entries are contiguous, because each status visits all of them.
pub(super) type PendingMap = IndexMap<Obligation, Pending, foldhash::fast::RandomState>;

/// What a quorum has promised for a fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Promise {
    round: Round,
    due_round: Round,
}

impl From<&FragmentHeader> for Promise {
    fn from(&FragmentHeader { round, due_round, .. }: &FragmentHeader) -> Self {
        Self { round, due_round }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// Its evidence is requested at this time.
    Idle(Duration),
    /// It waits for the list of owed slots, or for its turn to fetch the slot's content.
    AwaitingContent,
    /// The host is building the evidence or fetching the slot's content.
    Building,
    /// It is the item with this index in this batch.
    Sending((BatchId, usize)),
    /// A certified receipt with this promise, or else more than 1/3 of stake, confirmed it at this
    /// time. It waits for a status that shows it as counted.
    Confirmed(Option<Promise>, Duration),
    /// The deadline passed before any status showed it as counted.
    AwaitingVerdict,
    /// A challenge that was declined or has had its final event.
    Finished,
}

#[derive(Debug)]
pub(super) struct Pending {
    pub slot: SlotId,
    pub seed: Digest,
    pub is_proof: bool,
    /// It is the response to a shared opening.
    pub is_shared: bool,
    pub extent_index: Option<u64>,
    pub content: Option<SlotContent>,
    /// A leader of at most this round created and seeded it.
    pub seeded_round: Option<Round>,
    /// A lower bound on the deadline.
    pub deadline_round: Round,
    /// For a proof, its bit in `ProviderStatus::proved`.
    pub owed_index: usize,
    pub version: u32,
    pub stage: Stage,
    /// A certificate rules out a slash, so further sends only obtain a receipt.
    pub is_counted: bool,
    /// Its evidence was built, and no validator has signed a receipt for it.
    pub lacks_receipt: bool,
    /// `Confirmed` was reported.
    pub is_confirmed: bool,
    /// It is included in `Session::unfinished_count`.
    pub is_unfinished: bool,
    /// Consecutive failures to build the evidence.
    pub failure_count: u32,
}

impl Pending {
    pub fn new(now: Duration, version: u32, slot: SlotId, seed: Digest) -> Self {
        Self {
            slot,
            seed,
            is_proof: false,
            is_shared: false,
            extent_index: None,
            content: None,
            seeded_round: None,
            deadline_round: Round(0),
            owed_index: 0,
            version,
            stage: Stage::Idle(now),
            is_counted: false,
            lacks_receipt: false,
            is_confirmed: false,
            is_unfinished: false,
            failure_count: 0,
        }
    }

    /// Returns whether its evidence answers a challenge with `terms`.
    pub fn has_terms(&self, terms: &OpenChallenge) -> bool {
        (self.slot, self.seed, self.is_shared) == (terms.slot, terms.seed, terms.opening.is_some())
            && self.extent_index == terms.extent_index
    }

    /// Returns whether `promise` rules out a miss of valid evidence: the fragment can be ordered only
    /// after the obligation exists, and the deadline cannot pass before the promise ends.
    pub fn is_covered_by(&self, Promise { round, due_round }: Promise) -> bool {
        self.seeded_round.is_some_and(|seeded_round| seeded_round < round)
            && (Round(1)..=self.deadline_round).contains(&due_round)
    }

    /// Returns whether its evidence is being built or sent.
    pub fn is_active(&self) -> bool {
        matches!(
            self.stage,
            Stage::Idle(_) | Stage::AwaitingContent | Stage::Building | Stage::Sending(_)
        )
    }
}
