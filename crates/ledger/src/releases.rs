//! The slots that their providers have given notice for.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use proofledger_types::api::SlotInfo;
use proofledger_types::{Period, ProviderId, ReleaseSummary, SlotChangeReason, SlotId};

use crate::Ledger;

/// Each listed slot is owed by the provider that lists it.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct ScheduledReleases(BTreeMap<ProviderId, ProviderReleases>);

#[derive(BorshSerialize, BorshDeserialize)]
struct ProviderReleases {
    /// The first period in which each slot is no longer owed. It is never empty.
    periods: BTreeMap<SlotId, Period>,
    /// Stored, because every counted proof encodes the provider's status again.
    summary: ReleaseSummary,
}

impl ScheduledReleases {
    pub fn get_summary(&self, provider: ProviderId) -> Option<ReleaseSummary> {
        Some(self.0.get(&provider)?.summary)
    }

    pub fn get_period(&self, provider: ProviderId, slot: SlotId) -> Option<Period> {
        self.0.get(&provider)?.periods.get(&slot).copied()
    }

    /// Lists the slots that are released when `period` opens, with their providers.
    pub fn list_due_slots(&self, period: Period) -> Vec<(ProviderId, SlotId)> {
        let providers = self.0.iter().filter(|(_, own)| own.summary.first_period <= period);
        let entries = providers.flat_map(|(&provider, own)| {
            let due = own.periods.iter().filter(move |&(_, &due_period)| due_period <= period);
            due.map(move |(&slot, _)| (provider, slot))
        });
        entries.collect()
    }

    /// Removes the entries of `slots`, or all those of `provider`.
    pub fn remove_slots(&mut self, provider: ProviderId, slots: Option<&[SlotId]>) {
        self.edit_periods(provider, |periods| match slots {
            Some(slots) => slots.iter().for_each(|slot| _ = periods.remove(slot)),
            None => periods.clear(),
        });
    }

    fn edit_periods(
        &mut self,
        provider: ProviderId,
        edit: impl FnOnce(&mut BTreeMap<SlotId, Period>),
    ) {
        let mut periods = self.0.remove(&provider).map(|own| own.periods).unwrap_or_default();
        edit(&mut periods);
        if let (Some(&first_period), Some(&last_period)) =
            (periods.values().min(), periods.values().max())
        {
            let summary =
                ReleaseSummary { slot_count: periods.len() as u32, first_period, last_period };
            self.0.insert(provider, ProviderReleases { periods, summary });
        }
    }
}

impl Ledger {
    /// Returns the first period in which `slot` is no longer owed, if its provider has given notice.
    pub fn get_release_period(&self, slot: SlotId) -> Option<Period> {
        self.state.version5.releases.get_period(self.accounts.get_owner(slot)?, slot)
    }

    /// Iterates in ascending order, starting at `from`, over the slots with a notice: all, or those of `provider`.
    pub fn iter_releases(
        &self,
        provider: Option<ProviderId>,
        from: SlotId,
    ) -> impl Iterator<Item = SlotInfo> {
        let providers = provider.map_or(ProviderId(0)..=ProviderId(u32::MAX), |id| id..=id);
        let lists = self.state.version5.releases.0.range(providers);
        let slots = lists.map(|(_, own)| own.periods.range(from..).map(|(&slot, _)| slot)).kmerge();
        slots.filter_map(|slot| self.get_slot(slot))
    }

    /// Gives notice for `slots`, which `provider` owes, or for all that it owes. An earlier notice stays.
    pub(crate) fn schedule_releases(&mut self, provider: ProviderId, slots: Option<&[SlotId]>) {
        let period = self.get_period_after(self.epoch.parameters().get_exit_notice_periods());
        let account = self.accounts.get_account(provider).expect("the provider is registered");
        self.state.version5.releases.edit_periods(provider, |periods| {
            for &slot in slots.unwrap_or(&account.owed_slots) {
                periods.entry(slot).or_insert(period);
            }
        });
    }

    /// Lists the slots whose notice ends with the open period.
    pub(crate) fn list_due_releases(&self) -> Vec<(ProviderId, SlotId)> {
        self.state.version5.releases.list_due_slots(self.state.open_period.period + 1)
    }

    /// Schedules the releases for the period that is about to open. An accepted offer takes precedence.
    pub(crate) fn schedule_due_releases(&mut self) {
        for (_, slot) in self.list_due_releases() {
            self.state.market.schedule_release(slot);
            self.set_release_reason([slot], SlotChangeReason::NoticeEnded);
        }
    }

    /// Removes the entries that the opening of the period has fulfilled, or whose slot has moved.
    pub(crate) fn remove_ended_releases(&mut self) {
        let releases = &mut self.state.version5.releases;
        let moved = self.state.market.previous_owners().iter().filter_map(|(&slot, &owner)| {
            let owner = owner.filter(|&owner| self.accounts.get_owner(slot) != Some(owner))?;
            releases.get_period(owner, slot).map(|_| (owner, slot))
        });
        let mut ended = BTreeMap::<ProviderId, Vec<SlotId>>::new();
        for (provider, slot) in moved.chain(releases.list_due_slots(self.state.open_period.period))
        {
            ended.entry(provider).or_default().push(slot);
        }
        for (provider, slots) in ended {
            releases.remove_slots(provider, Some(&slots));
            self.accounts.edit_account(provider);
        }
    }
}
