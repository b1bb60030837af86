//! The replicated state that snapshot format 1 lacks. Formats 2 to 6 each append a part of it.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    ChallengeId, CompactAdoption, Period, RecoveryPoint, Restart, Round, SlotId, encode,
};

use crate::authority::AuthorityState;
use crate::challenges::{ChallengeTimes, FilingTimes};
use crate::credited_deposits::CreditedDeposits;
use crate::deadlines::Closure;
use crate::deposit_references::{DepositReferences, ReferenceHash};
use crate::events::EventLog;
use crate::heartbeat_samples::HeartbeatSamples;
use crate::ledger::State;
use crate::market::RecentRejections;
use crate::offers::OfferTable;
use crate::overload::{AddedRounds, DelayedCounts, Overload, PeriodExtension, ResponseBacklog};
use crate::proposals::Proposals;
use crate::provider_operations::ProviderOperations;
use crate::quotas::Quotas;
use crate::releases::ScheduledReleases;
use crate::seed_chain::SeedSchedule;
use crate::segment_writer::SegmentWriter;
use crate::signing_keys::RotatedKeys;
use crate::slot_customers::SlotCustomers;
use crate::withdrawals::Withdrawals;

/// Appends what format 2 adds to format 1. Format 5 has the offers elsewhere.
pub fn encode_extension(state: &State, writer: &mut SegmentWriter) -> io::Result<()> {
    let no_offers = OfferTable::default();
    let offers = if writer.is_segmented() { &no_offers } else { &state.market.offers };
    let State { upgrades, postponed_rounds, slasher, seeds, .. } = state;
    (upgrades, postponed_rounds, &slasher.earlier_amounts, seeds, offers, &slasher.debts)
        .serialize(writer)
}

pub fn decode_extension(state: &mut State, reader: &mut impl io::Read) -> io::Result<()> {
    let State { upgrades, postponed_rounds, slasher, seeds, market, .. } = state;
    (*upgrades, *postponed_rounds, slasher.earlier_amounts, *seeds, market.offers, slasher.debts) =
        BorshDeserialize::deserialize_reader(reader)?;
    market.offers.restore_entries();
    Ok(())
}

/// Returns whether format 1 loses nothing of `state`.
pub fn is_extension_empty(
    State { upgrades, postponed_rounds, slasher, seeds, market, .. }: &State,
) -> bool {
    is_default(upgrades)
        && is_default(postponed_rounds)
        && is_default(&slasher.earlier_amounts)
        && is_default(seeds)
        && is_default(&market.offers)
        && is_default(&slasher.debts)
}

fn is_default<T: BorshSerialize + Default>(value: &T) -> bool {
    encode(value) == encode(&T::default())
}

/// What format 3 appends to format 2.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct StreamExtension {
    closure: Closure,
    overload: Overload,
    seed_schedule: SeedSchedule,
    challenge_times: ChallengeTimes,
    compact_adoption: Option<CompactAdoption>,
}

impl StreamExtension {
    pub fn new(state: &State) -> Self {
        let &State { closure, overload, seed_schedule, .. } = state;
        Self {
            closure,
            overload,
            seed_schedule,
            challenge_times: state.challenges.export_times(),
            compact_adoption: state.upgrades.compact_adoption,
        }
    }

    pub fn restore_state(self, state: &mut State) {
        let Self { closure, overload, seed_schedule, challenge_times, compact_adoption } = self;
        state.upgrades.compact_adoption = compact_adoption;
        (state.closure, state.overload, state.seed_schedule) = (closure, overload, seed_schedule);
        state.challenges.import_times(challenge_times);
    }
}

/// What format 4 appends to format 3.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Version4Extension {
    response_backlog: ResponseBacklog,
    added_rounds: AddedRounds,
    delayed_counts: DelayedCounts,
    recent_rejections: RecentRejections,
    deposit_references: Vec<ReferenceHash>,
    recovery_points: Vec<RecoveryPoint>,
}

impl Version4Extension {
    pub fn new(state: &State) -> Self {
        Self {
            response_backlog: state.overload.response_backlog,
            added_rounds: state.overload.drain.balance.added_rounds,
            delayed_counts: state.overload.drain.delayed_counts,
            recent_rejections: state.market.recent_rejections.clone(),
            deposit_references: state.market.deposit_references.export_hashes(),
            recovery_points: state.recovery_points.clone(),
        }
    }

    pub fn restore_state(self, state: &mut State) {
        state.overload.response_backlog = self.response_backlog;
        state.overload.drain.balance.added_rounds = self.added_rounds;
        state.overload.drain.delayed_counts = self.delayed_counts;
        state.market.recent_rejections = self.recent_rejections;
        state.market.deposit_references = DepositReferences::import_hashes(self.deposit_references);
        state.recovery_points = self.recovery_points;
    }
}

/// The state that exists from protocol version 5 on. Format 5 appends it to format 4.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Version5State {
    /// It follows the other fields, in parts.
    #[borsh(skip)]
    pub deposits: CreditedDeposits,
    pub period_extension: PeriodExtension,
    /// The last round that is known to be paused.
    pub pause_end_round: Round,
    pub heartbeat_samples: Arc<HeartbeatSamples>,
    /// Present from the checkpoint that closes an epoch for a restart until the next epoch starts.
    pub restart: Option<Restart>,
    /// No commit with a lower leader round starts a window or files a challenge.
    pub grace_end_round: Round,
    /// The supporters of the next version whose last committed block withholds that support.
    pub withholding_supporters: BTreeSet<proofledger_types::ValidatorIndex>,
    /// Present while the open period is one that an abandoned history can have closed.
    pub waived_slots: Option<BTreeSet<SlotId>>,
    pub keys: RotatedKeys,
    /// The latest recovery has raised the next sequence number of the authority and each provider to this.
    pub min_sequence: u64,
    pub authority: AuthorityState,
    pub provider_operations: ProviderOperations,
    pub releases: ScheduledReleases,
    pub withdrawals: Withdrawals,
    pub events: EventLog,
    /// It follows `deposits`.
    #[borsh(skip)]
    pub slot_customers: SlotCustomers,
    pub quotas: Quotas,
    /// The sequence numbers of the refunded slashes.
    pub refunded_slashes: BTreeSet<u64>,
    pub filing_times: FilingTimes,
    pub proposals: Proposals,
}

/// The state that exists from protocol version 6 on. Format 6 appends it to format 5.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Version6State {
    /// The open challenges whose provider may have answered them in an abandoned history, and then
    /// deleted the file. A miss of one causes no slash.
    pub waived_challenges: BTreeSet<ChallengeId>,
    /// The end of the hold after the last commit in which more than 1/3 of stake witnessed an outage.
    pub witnessed_end_round: Round,
    /// The first period whose proofs of tuples need a leaf. A provider may have built those of the period
    /// that opened with the upgrade before it learned of that.
    pub first_leaf_period: Period,
}
