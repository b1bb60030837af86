//! Misses that wait for their certificate, and their slashes.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    Amount, Bitmap, ChallengeId, CheckpointIndex, Epoch, MissedChallenge, Period, ProtocolConfig,
    ProviderId, Slash, SlotId,
};

use crate::accounts::Accounts;

/// The misses of one checkpoint that have not been processed.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PendingMisses {
    pub index: CheckpointIndex,
    /// The period that was open before the checkpoint.
    pub period: Period,
    /// Each slot with its owner in `period`, who may no longer hold it.
    pub proofs: VecDeque<(SlotId, ProviderId)>,
    pub challenges: VecDeque<MissedChallenge>,
}

impl PendingMisses {
    fn pop_miss(&mut self) -> Option<(SlotId, Period, ProviderId, Option<ChallengeId>)> {
        if let Some((slot, provider)) = self.proofs.pop_front() {
            return Some((slot, self.period, provider, None));
        }
        let miss = self.challenges.pop_front()?;
        Some((miss.slot, miss.period, miss.provider, Some(miss.challenge)))
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Slasher {
    pending: VecDeque<PendingMisses>,
    /// One bit per slashed slot, for each period that can still have a miss.
    slashed_slots: BTreeMap<Period, Bitmap>,
    /// The slashes since the last checkpoint.
    unreported: Vec<Slash>,
    /// Their sum per provider, with the unpaid parts. A snapshot is taken at a checkpoint, where this
    /// is empty.
    #[borsh(skip)]
    unreported_amounts: Vec<Amount>,
    slash_count: u64,
    settled_index: CheckpointIndex,
    /// The `slash_amount` of each earlier epoch that may have a pending miss, by its last checkpoint.
    /// An epoch that judges by period has no entry.
    #[borsh(skip)]
    pub earlier_amounts: BTreeMap<CheckpointIndex, Amount>,
    /// Each replaced `slash_amount` whose periods can still have a miss, by the last of them.
    #[borsh(skip)]
    pub period_amounts: BTreeMap<Period, Amount>,
    /// The sum of what each provider's slashes could not take, if that is not 0.
    #[borsh(skip)]
    pub debts: BTreeMap<ProviderId, Amount>,
}

impl Slasher {
    pub fn slash_count(&self) -> u64 {
        self.slash_count
    }

    /// The last certified checkpoint whose misses have all been processed.
    pub fn settled_index(&self) -> CheckpointIndex {
        self.settled_index
    }

    pub fn add_misses(&mut self, misses: PendingMisses) {
        if !misses.proofs.is_empty() || !misses.challenges.is_empty() {
            self.pending.push_back(misses);
        }
    }

    /// Iterates over the missing proofs of the last checkpoint, which has `index`.
    pub fn iter_missing_proofs(
        &self,
        index: CheckpointIndex,
    ) -> impl Iterator<Item = (SlotId, ProviderId)> {
        let misses = self.pending.back().filter(|misses| misses.index == index);
        misses.into_iter().flat_map(|misses| misses.proofs.iter().copied())
    }

    /// Before protocol version 6, fixes the amount for the misses of the epoch that ends at
    /// `closing_index`.
    pub fn close_epoch(&mut self, config: &ProtocolConfig, closing_index: CheckpointIndex) {
        self.earlier_amounts.retain(|&index, _| index > self.settled_index);
        if !config.judges_by_period {
            self.earlier_amounts.insert(closing_index, config.parameters.slash_amount);
        }
    }

    /// Returns the `slash_amount` of `period`, which can still have a miss.
    pub fn get_period_amount(&self, config: &ProtocolConfig, period: Period) -> Amount {
        let replaced = self.period_amounts.range(period..).next();
        replaced.map_or(config.parameters.slash_amount, |(_, &amount)| amount)
    }

    pub fn take_slashes(&mut self) -> Vec<Slash> {
        self.unreported_amounts.clear();
        std::mem::take(&mut self.unreported)
    }

    pub fn get_debt(&self, provider: ProviderId) -> Amount {
        self.debts.get(&provider).copied().unwrap_or_default()
    }

    pub fn add_debt(&mut self, provider: ProviderId, amount: Amount) {
        if amount > 0 {
            let debt = self.debts.entry(provider).or_default();
            *debt = debt.saturating_add(amount);
        }
    }

    /// Iterates over the `slash_amount` of each earlier epoch whose misses are not all processed.
    pub fn iter_unsettled_amounts(&self) -> impl Iterator<Item = Amount> {
        self.earlier_amounts.range(self.settled_index + 1..).map(|(_, &amount)| amount)
    }

    /// Returns the cover that `provider` has lost since the last checkpoint.
    pub fn get_unreported_amount(&self, provider: ProviderId) -> Amount {
        self.unreported_amounts.get(provider.to_usize()).copied().unwrap_or_default()
    }

    /// Slashes the misses of the checkpoints up to `certified_index`, once per (slot, period).
    pub fn slash_misses(
        &mut self,
        accounts: &mut Accounts,
        certified_index: CheckpointIndex,
        epoch: &Epoch,
        commit_time_ms: u64,
    ) {
        let time_ms = epoch.config().has_verdict_details.then_some(commit_time_ms);
        self.settled_index = certified_index;
        while let Some(misses) = self.pending.front_mut()
            && misses.index <= certified_index
        {
            let checkpoint = misses.index;
            if self.unreported.len() == epoch.limits().slashes_per_checkpoint {
                self.settled_index = checkpoint - 1;
                return;
            }
            let Some((slot, period, provider, challenge)) = misses.pop_miss() else {
                self.pending.pop_front();
                continue;
            };
            if self.mark_slashed(slot, period) {
                let account = accounts.edit_account(provider);
                let earlier = self.earlier_amounts.range(checkpoint..).next();
                let full_amount = earlier
                    .map_or(self.get_period_amount(epoch.config(), period), |entry| *entry.1);
                let amount = full_amount.min(account.collateral);
                account.collateral -= amount;
                if epoch.config().requires_collateral {
                    self.add_debt(provider, full_amount - amount);
                }
                let amounts = &mut self.unreported_amounts;
                amounts.resize(amounts.len().max(provider.to_usize() + 1), Amount(0));
                let unreported = &mut amounts[provider.to_usize()];
                *unreported = unreported.saturating_add(full_amount);
                let sequence = self.slash_count;
                let slash = Slash {
                    sequence,
                    slot,
                    period,
                    provider,
                    amount,
                    challenge,
                    checkpoint,
                    time_ms,
                };
                self.unreported.push(slash);
                self.slash_count += 1;
            }
        }
    }

    /// Returns, for each of `provider_count` providers, the slashes that its pending misses cause.
    pub fn count_unslashed_misses(&self, provider_count: u32) -> Vec<u64> {
        let mut scratch = Self { slashed_slots: self.slashed_slots.clone(), ..Self::default() };
        let mut counts = vec![0; provider_count as usize];
        for (slot, period, provider) in self.iter_pending_misses() {
            counts[provider.to_usize()] += u64::from(scratch.mark_slashed(slot, period));
        }
        counts
    }

    pub fn iter_pending_misses(&self) -> impl Iterator<Item = (SlotId, Period, ProviderId)> {
        self.pending.iter().flat_map(|PendingMisses { period, proofs, challenges, .. }| {
            let proofs = proofs.iter().map(|&(slot, provider)| (slot, *period, provider));
            proofs.chain(challenges.iter().map(|miss| (miss.slot, miss.period, miss.provider)))
        })
    }

    pub fn is_slashed(&self, slot: SlotId, period: Period) -> bool {
        self.slashed_slots.get(&period).is_some_and(|slots| slots.contains(slot.to_usize()))
    }

    /// Forgets the slashed slots and the amounts of the periods that have no pending miss and precede
    /// `oldest_open_period`, the oldest period with an obligation that has not closed.
    pub fn prune_periods(&mut self, oldest_open_period: Period) {
        let pending_periods = self.pending.iter().map(|misses| {
            misses.challenges.front().map_or(misses.period, |challenge| challenge.period)
        });
        let oldest_period = pending_periods.fold(oldest_open_period, Period::min);
        self.slashed_slots.retain(|&period, _| period >= oldest_period);
        self.period_amounts.retain(|&period, _| period >= oldest_period);
    }

    /// Returns whether (`slot`, `period`) had not been slashed.
    fn mark_slashed(&mut self, slot: SlotId, period: Period) -> bool {
        let slots = self.slashed_slots.entry(period).or_default();
        slots.0.resize(slots.0.len().max(slot.to_usize() / 8 + 1), 0);
        slots.insert(slot.to_usize())
    }
}
