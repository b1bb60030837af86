//! The genesis registry plus the changes that market operations and evictions have made to it.

mod added_slots;
mod encoding;

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshDeserialize;
use proofledger_types::api::{DepositQuery, DepositState, ItemResult, Rejection};
use proofledger_types::{
    Amount, Bitmap, CustomerId, CustomerRecord, Limits, MarketOperation, OfferOrigin,
    ProtocolConfig, ProviderId, ProviderRecord, Registry, SlotContent, SlotId,
};

use self::added_slots::AddedSlots;
use self::encoding::MarketParts;
pub use self::encoding::OwnerList;
use crate::accounts::Accounts;
use crate::checks::require;
use crate::credited_deposits::CreditedDeposits;
use crate::deposit_references::DepositReferences;
use crate::offers::OfferTable;

/// An owner for each of some slots. `None` is a released slot.
pub type SlotOwners = BTreeMap<SlotId, Option<ProviderId>>;

pub type RecentRejections = BTreeMap<u64, Rejection>;

/// Keys and slot contents are append-only. Owners and collateral change when a period opens.
#[derive(Default, BorshDeserialize)]
pub struct Market {
    #[borsh(skip)]
    pub registry: Arc<Registry>,
    added_providers: Vec<ProviderRecord>,
    added_customers: Vec<CustomerRecord>,
    added_slots: AddedSlots,
    /// The owners of `reassigned_slots`, only until [`Self::take_owners`].
    decoded_owners: SlotOwners,
    /// The slots that have changed owner since genesis. [`Accounts`] has their owners.
    #[borsh(skip)]
    reassigned_slots: Bitmap,
    #[borsh(skip)]
    parts: MarketParts,
    /// The previous owner of every slot that changed owner when this period opened.
    previous_owners: SlotOwners,
    pending_owners: SlotOwners,
    pending_deposits: BTreeMap<ProviderId, Amount>,
    /// Consecutive missing proofs by the current owner, in ascending order of slot.
    miss_counts: Vec<(SlotId, u8)>,
    next_sequence: u64,
    /// The latest operations that have used a sequence number.
    recent_operations: VecDeque<MarketOperation>,
    /// The rejected ones among them, by sequence. Snapshot format 4 appends it.
    #[borsh(skip)]
    pub recent_rejections: RecentRejections,
    /// Snapshot format 4 appends it too.
    #[borsh(skip)]
    pub deposit_references: DepositReferences,
    /// The sequence numbers that each recovery has skipped. Snapshot format 5 appends it.
    #[borsh(skip)]
    pub skipped_sequences: Vec<Range<u64>>,
    #[borsh(skip)]
    pub offers: OfferTable,
}

fn get_record<'a, T>(initial: &'a [T], added: &'a [T], index: usize) -> Option<&'a T> {
    initial.get(index).or_else(|| added.get(index - initial.len()))
}

fn check_new_identifier(identifier: u32, count: u32, limit: u32) -> Result<(), Rejection> {
    require(identifier == count, Rejection::UnexpectedIdentifier)?;
    require(count < limit, Rejection::LimitExceeded)
}

impl Market {
    pub fn new(registry: Arc<Registry>) -> Self {
        Self { registry, ..Self::default() }
    }

    pub fn next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub fn previous_owners(&self) -> &SlotOwners {
        &self.previous_owners
    }

    pub fn pending_owners(&self) -> &SlotOwners {
        &self.pending_owners
    }

    pub fn get_pending_deposit(&self, provider: ProviderId) -> Amount {
        self.pending_deposits.get(&provider).copied().unwrap_or_default()
    }

    pub fn count_providers(&self) -> u32 {
        (self.registry.providers.len() + self.added_providers.len()) as u32
    }

    pub fn count_customers(&self) -> u32 {
        (self.registry.customers.len() + self.added_customers.len()) as u32
    }

    pub fn count_slots(&self) -> u32 {
        (self.registry.slots.len() + self.added_slots.count_slots()) as u32
    }

    pub fn get_provider(&self, provider: ProviderId) -> Option<&ProviderRecord> {
        get_record(&self.registry.providers, &self.added_providers, provider.to_usize())
    }

    pub fn get_customer(&self, customer: CustomerId) -> Option<&CustomerRecord> {
        get_record(&self.registry.customers, &self.added_customers, customer.to_usize())
    }

    /// Returns the content of `slot`, which must exist.
    pub fn get_content(&self, slot: SlotId) -> SlotContent {
        match self.registry.slots.get(slot.to_usize()) {
            Some(record) => record.content,
            None => self.added_slots.get_content(slot.to_usize() - self.registry.slots.len()),
        }
    }

    /// Returns the owner of `slot` at genesis. A slot that names no genesis provider has none.
    pub fn get_registry_owner(&self, slot: SlotId) -> Option<ProviderId> {
        let Registry { providers, slots, .. } = &*self.registry;
        Some(slots.get(slot.to_usize())?.provider).filter(|id| id.to_usize() < providers.len())
    }

    /// Iterates over the retained operations, each with its sequence and its rejection. No sequence
    /// may have been skipped.
    pub fn iter_recent_operations(
        &self,
    ) -> impl Iterator<Item = (u64, &MarketOperation, Option<Rejection>)> {
        let sequences = self.next_sequence - self.recent_operations.len() as u64..;
        sequences.zip(&self.recent_operations).map(|(sequence, operation)| {
            (sequence, operation, self.recent_rejections.get(&sequence).copied())
        })
    }

    /// Returns the index in `recent_operations` of the operation that has used `sequence`.
    fn find_recent_index(&self, sequence: u64) -> Option<usize> {
        let later_ranges = self.skipped_sequences.iter().filter(|range| sequence < range.end);
        let mut distance = self.next_sequence.checked_sub(sequence)?;
        for range in later_ranges {
            if range.contains(&sequence) {
                return None;
            }
            distance -= range.end - range.start;
        }
        self.recent_operations.len().checked_sub(distance.try_into().ok()?)
    }

    /// Makes every unused sequence number below `sequence` unusable.
    pub fn skip_to_sequence(&mut self, sequence: u64) {
        if sequence > self.next_sequence {
            self.skipped_sequences.push(self.next_sequence..sequence);
            self.next_sequence = sequence;
            self.parts.operations.clear();
        }
    }

    /// Returns the result of `operation`, if it has recently used `sequence`.
    pub fn find_result(&self, sequence: u64, operation: &MarketOperation) -> Option<ItemResult> {
        let index = self.find_recent_index(sequence)?;
        self.recent_operations.get(index).filter(|&recent| recent == operation)?;
        let rejection = self.recent_rejections.get(&sequence);
        Some(rejection.map_or(ItemResult::Applied, |&reason| ItemResult::Rejected { reason }))
    }

    /// Gives the next sequence number to `operation`, which is applied unless it has a `rejection`.
    pub fn record_operation(
        &mut self,
        config: &ProtocolConfig,
        operation: &MarketOperation,
        rejection: Option<Rejection>,
    ) {
        if self.recent_operations.len() == config.retained_operation_count {
            let oldest = self.recent_rejections.keys().next();
            if oldest.is_some_and(|&sequence| self.find_recent_index(sequence) == Some(0)) {
                self.recent_rejections.pop_first();
            }
            self.recent_operations.pop_front();
        }
        self.recent_rejections.extend(rejection.map(|reason| (self.next_sequence, reason)));
        self.recent_operations.push_back(operation.clone());
        self.next_sequence += 1;
    }

    pub fn check_operation(
        &self,
        config: &ProtocolConfig,
        accounts: &Accounts,
        deposits: &CreditedDeposits,
        sequence: u64,
        operation: &MarketOperation,
    ) -> Result<(), Rejection> {
        require(sequence >= self.next_sequence, Rejection::SequenceUsed)?;
        require(sequence <= self.next_sequence, Rejection::FutureSequence)?;
        let get_account = |id| accounts.get_account(id).ok_or(Rejection::UnknownProvider);
        let check_slot =
            |slot: SlotId| require(slot.0 < self.count_slots(), Rejection::UnknownSlot);
        let check_unique = |is_registered: bool| {
            require(!(is_registered && config.requires_unique_keys), Rejection::DuplicateKey)
        };
        let check_amount = |provider, amount| {
            let pending = self.get_pending_deposit(provider);
            let total = (get_account(provider)?.collateral + pending).checked_add(amount);
            require(total.is_some(), Rejection::LimitExceeded)
        };
        let check_offer = |slot, provider| {
            let has_capacity = !self.needs_offer(accounts, slot, provider)
                || self.offers.has_capacity(&config.limits, slot, provider);
            require(has_capacity, Rejection::TooManyOffers)
        };
        match *operation {
            MarketOperation::RegisterProvider { provider, record } => {
                check_new_identifier(provider.0, self.count_providers(), config.max_providers)?;
                check_unique(accounts.keys.get_registration(record.public_key).provider.is_some())?;
                require(record.public_key.is_valid(), Rejection::InvalidPublicKey)
            }
            MarketOperation::RegisterCustomer { customer, record } => {
                check_new_identifier(customer.0, self.count_customers(), config.max_customers)?;
                check_unique(accounts.keys.get_registration(record.public_key).customer.is_some())?;
                require(record.public_key.is_valid(), Rejection::InvalidPublicKey)
            }
            MarketOperation::AddCollateral { provider, amount }
            | MarketOperation::RefundSlash { provider, amount, .. } => {
                check_amount(provider, amount)
            }
            MarketOperation::Deposit { provider, amount, reference } => {
                let deposit = DepositQuery { reference, provider, amount };
                match deposits.find_deposit(&self.deposit_references, deposit) {
                    DepositState::Unused => check_amount(provider, amount)?,
                    DepositState::Credited => return Err(Rejection::DuplicateDeposit),
                    DepositState::Conflicting => return Err(Rejection::ConflictingDeposit),
                }
                let has_capacity = deposits.count_deposits() < config.retained_deposit_count;
                require(has_capacity, Rejection::LimitExceeded)
            }
            MarketOperation::AssignSlot { slot, record } => {
                get_account(record.provider)?;
                check_new_identifier(slot.0, self.count_slots(), config.max_slots)?;
                check_offer(slot, record.provider)
            }
            MarketOperation::MoveSlot { slot, provider } => {
                get_account(provider)?;
                check_slot(slot)?;
                check_offer(slot, provider)
            }
            MarketOperation::ReleaseSlot { slot } => check_slot(slot),
            MarketOperation::ScheduleUpgrade { .. }
            | MarketOperation::CancelUpgrade
            | MarketOperation::EndGrace
            | MarketOperation::RotateKey(_)
            | MarketOperation::SetSlotCustomer { .. }
            | MarketOperation::SetQuota { .. }
            | MarketOperation::AdoptCompactScheme(_) => Ok(()),
        }
    }

    /// Applies an `operation` that has passed [`Self::check_operation`].
    pub fn apply_operation(
        &mut self,
        config: &ProtocolConfig,
        accounts: &mut Accounts,
        deposits: &mut CreditedDeposits,
        operation: &MarketOperation,
    ) {
        match *operation {
            MarketOperation::RegisterProvider { provider, record } => {
                accounts.keys.insert_provider(record.public_key, provider);
                self.added_providers.push(record);
                accounts.add_account(record.collateral);
            }
            MarketOperation::RegisterCustomer { customer, record } => {
                accounts.keys.insert_customer(record.public_key, customer);
                self.added_customers.push(record);
            }
            MarketOperation::AddCollateral { provider, amount }
            | MarketOperation::RefundSlash { provider, amount, .. }
            | MarketOperation::Deposit { provider, amount, .. } => {
                *self.pending_deposits.entry(provider).or_default() += amount;
                // The status of a provider with offers shows the deposit.
                accounts.edit_account(provider);
                if let MarketOperation::Deposit { reference, .. } = *operation {
                    if config.keeps_deposit_references {
                        deposits.insert(DepositQuery { reference, provider, amount });
                    } else {
                        self.deposit_references.insert(reference, config.retained_deposit_count);
                    }
                }
            }
            MarketOperation::AssignSlot { slot, record } => {
                self.added_slots.push_content(record.content);
                self.assign_slot(config, accounts, slot, record.provider);
            }
            MarketOperation::MoveSlot { slot, provider } => {
                self.assign_slot(config, accounts, slot, provider);
            }
            MarketOperation::ReleaseSlot { slot } => self.schedule_owner(accounts, slot, None),
            MarketOperation::ScheduleUpgrade { .. }
            | MarketOperation::CancelUpgrade
            | MarketOperation::EndGrace
            | MarketOperation::RotateKey(_)
            | MarketOperation::SetSlotCustomer { .. }
            | MarketOperation::SetQuota { .. }
            | MarketOperation::AdoptCompactScheme(_) => {}
        }
        self.record_operation(config, operation, None);
    }

    /// Under the rules of version 1 a move replaces the release or the eviction of its slot. Restores
    /// each one that a pending move may have replaced, and turns that move into an offer.
    pub fn restore_releases(
        &mut self,
        config: &ProtocolConfig,
        accounts: &mut Accounts,
        evicted_slots: &[SlotId],
    ) {
        let recent_releases = self.find_recent_releases(config);
        for (slot, next_owner) in self.pending_owners.clone() {
            let may_be_released = evicted_slots.binary_search(&slot).is_ok()
                || recent_releases.as_ref().is_none_or(|slots| slots.contains(&slot));
            if let Some((owner, provider)) = accounts.get_owner(slot).zip(next_owner)
                && owner != provider
                && may_be_released
            {
                self.schedule_owner(accounts, slot, None);
                if self.offers.has_capacity(&config.limits, slot, provider) {
                    let entry = (slot, self.get_content(slot));
                    self.offers.insert_offer(accounts, entry, provider, OfferOrigin::Market);
                }
            }
        }
    }

    /// Turns the assignments and moves that version 1 has scheduled into offers, as far as the limits
    /// allow. A moved slot stays with its owner, unless the move may have replaced its release.
    pub fn offer_pending_assignments(&mut self, config: &ProtocolConfig, accounts: &mut Accounts) {
        self.restore_releases(config, accounts, &[]);
        let assignments = self.pending_owners.extract_if(.., |_, owner| owner.is_some());
        for (slot, provider) in Vec::from_iter(assignments) {
            let provider = provider.expect("the releases stay");
            if accounts.get_owner(slot) != Some(provider)
                && self.offers.has_capacity(&config.limits, slot, provider)
            {
                let entry = (slot, self.get_content(slot));
                self.offers.insert_offer(accounts, entry, provider, OfferOrigin::Market);
            }
        }
    }

    /// Returns a superset of the slots that the market has released in the open period of version 1,
    /// or `None` if `recent_operations` may lack some of that period's operations.
    fn find_recent_releases(&self, config: &ProtocolConfig) -> Option<HashSet<SlotId>> {
        let mut released_slots = HashSet::new();
        for operation in self.recent_operations.iter().rev() {
            match *operation {
                // An operation whose slot has no pending owner is from an earlier period.
                MarketOperation::ReleaseSlot { slot }
                | MarketOperation::MoveSlot { slot, .. }
                | MarketOperation::AssignSlot { slot, .. }
                    if !self.pending_owners.contains_key(&slot) =>
                {
                    return Some(released_slots);
                }
                MarketOperation::ReleaseSlot { slot } => released_slots.extend([slot]),
                _ => {}
            }
        }
        (self.recent_operations.len() < config.retained_operation_count).then_some(released_slots)
    }

    /// Returns false if `provider` owes `slot`, and no release of it is pending.
    fn needs_offer(&self, accounts: &Accounts, slot: SlotId, provider: ProviderId) -> bool {
        accounts.get_owner(slot) != Some(provider) || self.pending_owners.contains_key(&slot)
    }

    fn assign_slot(
        &mut self,
        config: &ProtocolConfig,
        accounts: &mut Accounts,
        slot: SlotId,
        provider: ProviderId,
    ) {
        if !config.requires_acceptance {
            self.schedule_owner(accounts, slot, Some(provider));
        } else if self.needs_offer(accounts, slot, provider) {
            let entry = (slot, self.get_content(slot));
            self.offers.insert_offer(accounts, entry, provider, OfferOrigin::Market);
        } else {
            self.offers.remove_offer(accounts, slot);
        }
    }

    /// Sets the owner of `slot` from the next period, and removes its offer.
    pub fn schedule_owner(
        &mut self,
        accounts: &mut Accounts,
        slot: SlotId,
        owner: Option<ProviderId>,
    ) {
        self.offers.remove_offer(accounts, slot);
        self.pending_owners.insert(slot, owner);
    }

    /// Is [`Self::schedule_owner`] for the provider of each accepted offer.
    pub fn schedule_accepted_owners(&mut self, accounts: &mut Accounts) {
        self.pending_owners.append(&mut self.offers.take_accepted(accounts));
    }

    /// Releases `slot` with the next period, unless it has a pending owner. Its offer stays.
    pub fn schedule_release(&mut self, slot: SlotId) {
        self.pending_owners.entry(slot).or_insert(None);
    }

    /// Counts the ascending `missing_slots` of a period, and schedules the release of those that
    /// reach `eviction_miss_count`, which it returns. A pending market operation on the slot takes
    /// precedence.
    pub fn schedule_evictions(
        &mut self,
        missing_slots: &[SlotId],
        eviction_miss_count: u32,
    ) -> Vec<SlotId> {
        let mut evicted_slots = Vec::new();
        if eviction_miss_count == 0 {
            return evicted_slots;
        }
        let previous_counts = take(&mut self.miss_counts);
        for &slot in missing_slots {
            let position = previous_counts.binary_search_by_key(&slot, |&(slot, _)| slot);
            let miss_count = position.map_or(0, |index| previous_counts[index].1).saturating_add(1);
            self.miss_counts.push((slot, miss_count));
            if u32::from(miss_count) >= eviction_miss_count {
                self.schedule_release(slot);
                evicted_slots.push(slot);
            }
        }
        evicted_slots
    }

    pub fn clear_miss_counts(&mut self) {
        self.miss_counts.clear();
    }

    /// Makes the pending deposits and owners effective, between two periods.
    pub fn apply_pending_changes(&mut self, accounts: &mut Accounts) {
        for (provider, amount) in take(&mut self.pending_deposits) {
            accounts.edit_account(provider).collateral += amount;
        }
        let mut owners = take(&mut self.pending_owners);
        owners.retain(|&slot, owner| *owner != accounts.get_owner(slot));
        if !take(&mut self.previous_owners).is_empty() {
            self.parts.previous_owners.clear();
        }
        self.set_owners(accounts, owners);
    }

    /// Replaces the owners with which a period has just opened by `owners`, and offers each slot
    /// that has no offer to the provider that loses it, as far as `limits` and `is_offered` allow.
    pub fn revoke_slots(
        &mut self,
        accounts: &mut Accounts,
        limits: &Limits,
        owners: SlotOwners,
        origin: OfferOrigin,
        is_offered: impl Fn(ProviderId, SlotId) -> bool,
    ) {
        for &slot in owners.keys() {
            let provider = accounts.get_owner(slot).expect("a revoked slot has an owner");
            if self.offers.get_offer(slot).is_none()
                && is_offered(provider, slot)
                && self.offers.has_capacity(limits, slot, provider)
            {
                self.offers.insert_offer(
                    accounts,
                    (slot, self.get_content(slot)),
                    provider,
                    origin,
                );
            }
        }
        self.set_owners(accounts, owners);
    }

    fn set_owners(&mut self, accounts: &mut Accounts, owners: SlotOwners) {
        self.reassigned_slots.0.resize((self.count_slots() as usize).div_ceil(8), 0);
        let mut earlier_entries = take(&mut self.previous_owners);
        self.previous_owners =
            owners.keys().map(|&slot| (slot, accounts.get_owner(slot))).collect();
        self.previous_owners.append(&mut earlier_entries);
        for &slot in owners.keys() {
            self.reassigned_slots.insert(slot.to_usize());
            self.parts.owners.invalidate(slot.0);
            self.parts.previous_owners.invalidate(slot.0);
        }
        self.miss_counts.retain(|(slot, _)| !owners.contains_key(slot));
        accounts.reassign_slots(&owners, self.count_slots());
    }
}
