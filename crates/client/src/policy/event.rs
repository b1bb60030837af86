//! What a provider session reports.

use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::Rejection;
use proofledger_types::{
    Amount, ChallengeId, ListedKey, Obligation, Opening, OwedSlot, Period, Receipt, Round, SlotId,
};

#[derive(Clone, Debug)]
pub enum SessionEvent {
    /// A certificate shows that `period` is open and what the provider owes in it. After a restart
    /// of the chain, a period can open again.
    PeriodOpened { period: Period, deadline_round: Round, owed_slots: Arc<[OwedSlot]> },
    /// A certified status, or the endorsements of more than 1/3 of stake, show the challenge.
    /// Its response and its further events stand for every challenge of `opening`.
    ChallengeLearned { challenge: ChallengeId, slot: SlotId, opening: Opening },
    /// A validator signed a receipt. Every receipt is reported, also after `Confirmed`.
    Receipted { obligation: Obligation, receipt: Arc<Receipt> },
    /// Final: a certificate, a certified receipt that covers it, or receipts from more than 1/3
    /// of stake, rule out a slash.
    Confirmed { obligation: Obligation },
    /// Final: a certificate lists it as missing.
    TooLate { obligation: Obligation },
    /// Final: more than 1/3 of stake rejected it, or a certificate shows that it is not owed. The
    /// reason `overloaded` means that `submit_proofs` had no room for it, and may be called again.
    Rejected { obligation: Obligation, reason: Rejection },
    /// A certified status shows `current_key`, which is neither `key` nor `next_key` of the session.
    /// Each further status repeats it. The session keeps sending, because a rotation can be under way.
    KeyMismatch { current_key: ListedKey },
    /// The evidence source failed. The session retries until the deadline.
    EvidenceFailed { obligation: Obligation, slot: SlotId, message: String },
}

/// The newest certified status of a session's provider.
#[derive(Clone, Copy, Debug)]
pub struct SessionProgress {
    /// It rises with each restart of the chain, which can void what earlier statuses showed.
    pub generation: u32,
    pub period: Period,
    pub deadline_round: Round,
    /// The commit round of the status.
    pub certified_round: Round,
    pub collateral: Amount,
    pub owed_count: u32,
    pub proved_count: u32,
    pub open_challenge_count: u32,
    /// Obligations of the session that have no final event yet.
    pub pending_count: usize,
    /// The round until which the session defers this period's proofs, or has deferred them.
    pub proof_start_round: Option<Round>,
    /// The time since the status was last known to be the newest.
    pub status_age: Duration,
}
