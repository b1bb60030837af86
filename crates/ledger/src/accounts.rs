//! Dense indexes by provider and by slot. Except for collateral, they are derived from the
//! replicated state, so snapshots omit them.

use std::sync::OnceLock;

use proofledger_types::{Amount, Bitmap, Digest, ProviderId, SlotId};

use crate::key_index::KeyRegistrations;
use crate::market::{Market, OwnerList, SlotOwners};

/// The number of consecutive providers that share one word of [`ChangedProviders`].
pub const PAGE_SIZE: usize = u64::BITS as usize;

/// One bit per provider whose status changed.
pub type ChangedProviders = Vec<u64>;

/// One provider in the open period.
#[derive(Default)]
pub struct Account {
    pub collateral: Amount,
    /// In ascending order.
    pub owed_slots: Vec<SlotId>,
    /// Computed on first use, which keeps the hashing outside the write lock.
    pub owed_digest: OnceLock<Digest>,
    /// One bit per entry of `owed_slots`.
    pub proved: Bitmap,
    pub proved_count: u32,
    pub open_challenge_count: u32,
}

/// The owner of a slot, and the index of the slot in the owner's `owed_slots`.
#[derive(Clone, Copy)]
pub struct Placement {
    pub owner: ProviderId,
    owed_index: u32,
}

/// A sentinel, because an `Option` would add 4 bytes to every slot.
const UNOWNED: Placement = Placement { owner: ProviderId(u32::MAX), owed_index: 0 };

#[derive(Default)]
pub struct Accounts {
    pub keys: KeyRegistrations,
    accounts: Vec<Account>,
    placements: Vec<Placement>,
    changed: ChangedProviders,
    owed_count: u32,
    proved_count: u32,
}

impl Accounts {
    /// Indexes the current `owners` of `market`, with registered collateral and no counted proof.
    pub fn new(market: &Market, owners: OwnerList) -> Self {
        let mut owed_slots = vec![Vec::new(); market.count_providers() as usize];
        let placements = owners.into_iter().zip(0..).map(|(owner, slot)| {
            owner.map_or(UNOWNED, |owner| {
                let slots = &mut owed_slots[owner.to_usize()];
                slots.push(SlotId(slot));
                Placement { owner, owed_index: slots.len() as u32 - 1 }
            })
        });
        let mut accounts = Self {
            keys: KeyRegistrations::new(market),
            placements: placements.collect(),
            ..Self::default()
        };
        accounts.accounts.reserve_exact(owed_slots.len());
        for (slots, provider) in owed_slots.into_iter().zip((0..).map(ProviderId)) {
            let record = market.get_provider(provider).expect("the provider is below the count");
            accounts.add_account(record.collateral);
            accounts.set_owed_slots(provider, slots);
        }
        accounts
    }

    pub fn owed_count(&self) -> u32 {
        self.owed_count
    }

    pub fn proved_count(&self) -> u32 {
        self.proved_count
    }

    pub fn get_account(&self, provider: ProviderId) -> Option<&Account> {
        self.accounts.get(provider.to_usize())
    }

    pub fn get_owner(&self, slot: SlotId) -> Option<ProviderId> {
        Some(self.get_placement(slot)?.owner)
    }

    pub fn get_placement(&self, slot: SlotId) -> Option<Placement> {
        self.placements.get(slot.to_usize()).copied().filter(|found| found.owner != UNOWNED.owner)
    }

    /// Returns the account of `provider`, which must exist, and marks its status as changed.
    pub fn edit_account(&mut self, provider: ProviderId) -> &mut Account {
        let index = provider.to_usize();
        self.changed[index / PAGE_SIZE] |= 1 << (index % PAGE_SIZE);
        &mut self.accounts[index]
    }

    pub fn add_account(&mut self, collateral: Amount) {
        let provider = ProviderId(self.accounts.len() as u32);
        self.accounts.push(Account::default());
        self.changed.resize(self.accounts.len().div_ceil(PAGE_SIZE), 0);
        self.edit_account(provider).collateral = collateral;
    }

    /// Returns the providers edited since the last call.
    pub fn take_changed(&mut self) -> ChangedProviders {
        let cleared = vec![0; self.changed.len()];
        std::mem::replace(&mut self.changed, cleared)
    }

    pub fn is_proved(&self, Placement { owner, owed_index }: Placement) -> bool {
        self.accounts[owner.to_usize()].proved.contains(owed_index as usize)
    }

    /// Records the first counted proof for the slot with this placement.
    pub fn mark_proved(&mut self, Placement { owner, owed_index }: Placement) {
        let account = self.edit_account(owner);
        account.proved.insert(owed_index as usize);
        account.proved_count += 1;
        self.proved_count += 1;
    }

    pub fn clear_proofs(&mut self) {
        self.proved_count = 0;
        for index in 0..self.accounts.len() {
            if self.accounts[index].proved_count > 0 {
                let account = self.edit_account(ProviderId(index as u32));
                account.proved.0.fill(0);
                account.proved_count = 0;
            }
        }
    }

    /// Gives each slot of `owners` its new owner, at a time when no proof is counted. The cost is
    /// proportional to the slots of the providers involved, not to `slot_count`.
    pub fn reassign_slots(&mut self, owners: &SlotOwners, slot_count: u32) {
        self.placements.resize(slot_count as usize, UNOWNED);
        // Each provider that is involved, with a slot that it gains.
        let mut changes = Vec::with_capacity(owners.len());
        for (&slot, &owner) in owners {
            changes.extend(self.get_owner(slot).map(|previous_owner| (previous_owner, None)));
            changes.extend(owner.map(|owner| (owner, Some(slot))));
            self.placements[slot.to_usize()] = UNOWNED;
        }
        changes.sort_unstable_by_key(|&(provider, _)| provider);
        for own_changes in changes.chunk_by(|first, second| first.0 == second.0) {
            let owner = own_changes[0].0;
            let mut slots = Vec::from_iter(own_changes.iter().filter_map(|&(_, slot)| slot));
            let previous_slots = self.accounts[owner.to_usize()].owed_slots.iter();
            slots.extend(previous_slots.filter(|&&slot| self.get_owner(slot) == Some(owner)));
            slots.sort();
            for (slot, owed_index) in slots.iter().zip(0..) {
                self.placements[slot.to_usize()] = Placement { owner, owed_index };
            }
            self.set_owed_slots(owner, slots);
        }
    }

    fn set_owed_slots(&mut self, provider: ProviderId, mut slots: Vec<SlotId>) {
        slots.shrink_to_fit();
        self.owed_count -= self.accounts[provider.to_usize()].owed_slots.len() as u32;
        self.owed_count += slots.len() as u32;
        let account = self.edit_account(provider);
        account.proved = Bitmap::new(slots.len());
        account.owed_digest = OnceLock::new();
        account.owed_slots = slots;
    }
}
