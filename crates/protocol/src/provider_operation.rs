//! What a provider can request for itself: releases, withdrawals, maintenance and its URL.

use macro_rules_attribute::apply;

use crate::{Amount, Digest, ListedKey, MAX_ADDRESS_BYTES, Period, ProviderId, Round, SlotId};

/// The most operations of one provider that use a sequence number in one period.
pub const MAX_PROVIDER_OPERATIONS_PER_PERIOD: u32 = 16;
/// The most slots that one operation names.
pub const MAX_RELEASED_SLOTS: usize = 4096;
/// The least distance between the starts of two maintenance intervals, in units of `period_rounds`.
pub const MAINTENANCE_SPACING_PERIODS: u64 = 24;

/// What a [`ProviderOperation`] does. Without `slots`, it applies to all that the provider owes.
/// `set_url` publishes or removes the base URL at which the provider serves downloads.
#[apply(wire_type)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum ProviderAction {
    ScheduleRelease { slots: Option<Vec<SlotId>> },
    CancelRelease { slots: Option<Vec<SlotId>> },
    RequestWithdrawal { amount: Amount },
    ScheduleMaintenance { round_count: u64 },
    SetUrl { url: Option<String> },
}

/// Returns whether `set_url` accepts `url`: `http://` or `https://` and at least one more character,
/// with at most [`MAX_ADDRESS_BYTES`] visible ASCII characters in all.
pub fn is_valid_provider_url(url: &str) -> bool {
    let rest = url.strip_prefix("http://").or(url.strip_prefix("https://"));
    url.len() <= MAX_ADDRESS_BYTES
        && rest.is_some_and(|rest| !rest.is_empty() && rest.bytes().all(|it| it.is_ascii_graphic()))
}

impl ProviderAction {
    /// Returns the slots that it lists, if it has a list.
    pub fn get_slots(&self) -> Option<&[SlotId]> {
        match self {
            Self::ScheduleRelease { slots } | Self::CancelRelease { slots } => slots.as_deref(),
            _ => None,
        }
    }
}

/// An operation that `provider` signs. `sequence` is the count of its earlier operations.
#[apply(wire_type)]
#[serde(deny_unknown_fields)]
pub struct ProviderOperation {
    pub provider: ProviderId,
    pub sequence: u64,
    /// The last period in which the operation can count.
    pub expiry_period: Period,
    pub operation: ProviderAction,
}

impl ProviderOperation {
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("proofledger/v5/provider-operation", self)
    }
}

/// The scheduled releases of one provider. Each takes effect when its period opens.
#[apply(wire_type)]
#[derive(Copy)]
pub struct ReleaseSummary {
    pub slot_count: u32,
    pub first_period: Period,
    pub last_period: Period,
}

/// A request for at most `amount`, which is paid when `period` opens.
#[apply(wire_type)]
#[derive(Copy)]
pub struct PendingWithdrawal {
    pub amount: Amount,
    pub period: Period,
}

/// No commit with a leader round from `start_round` to below `end_round` files a challenge against
/// the provider.
#[apply(wire_type)]
#[derive(Copy)]
pub struct Maintenance {
    pub start_round: Round,
    pub end_round: Round,
}

impl Maintenance {
    pub fn contains(&self, leader_round: Round) -> bool {
        (self.start_round..self.end_round).contains(&leader_round)
    }

    /// Returns the least `start_round` of the provider's next interval.
    pub fn get_next_start_round(&self, period_rounds: u64) -> Round {
        self.start_round.saturating_add(MAINTENANCE_SPACING_PERIODS * period_rounds)
    }
}

/// The part of a provider's status that its operations and key rotations change.
#[apply(wire_type)]
#[derive(Copy, Default)]
pub struct ProviderLifecycle {
    /// The current key, unless that is the registered one.
    pub rotated_key: Option<ListedKey>,
    pub releases: Option<ReleaseSummary>,
    pub withdrawal: Option<PendingWithdrawal>,
    /// The sum of all withdrawals, which the market owes or has paid to the provider.
    pub withdrawn_total: Amount,
    /// The latest interval, which may have ended.
    pub maintenance: Option<Maintenance>,
}

impl ProviderLifecycle {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the collateral that covers no acceptance.
    pub fn get_requested_amount(&self) -> Amount {
        self.withdrawal.map_or(Amount(0), |withdrawal| withdrawal.amount)
    }
}
