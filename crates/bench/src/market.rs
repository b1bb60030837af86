//! Which provider holds which slot.

use proofledger_types::{ProviderId, SlotId};
use rand::seq::SliceRandom;

use crate::random::RandomSource;
use crate::workload::MarketSection;

/// A random placement of slots, so that the slots of one provider are not adjacent in the ledger.
pub(crate) struct Market {
    slot_providers: Vec<ProviderId>,
    /// All slots, ordered by provider and then by identifier.
    grouped_slots: Vec<SlotId>,
    /// Provider `i` holds `grouped_slots[group_offsets[i]..group_offsets[i + 1]]`.
    group_offsets: Vec<usize>,
}

impl Market {
    pub fn new(section: &MarketSection, seed: u64) -> Self {
        let group_offsets = compute_group_offsets(section);
        let mut grouped_slots: Vec<_> = (0..section.slots).map(SlotId).collect();
        grouped_slots.shuffle(&mut RandomSource::new(seed, "placement").create_rng(0));
        let mut slot_providers = vec![ProviderId(0); grouped_slots.len()];
        for (bounds, provider) in group_offsets.windows(2).zip(0..) {
            let slots = &mut grouped_slots[bounds[0]..bounds[1]];
            slots.sort_unstable();
            slots.iter().for_each(|slot| slot_providers[slot.to_usize()] = ProviderId(provider));
        }
        Self { slot_providers, grouped_slots, group_offsets }
    }

    /// The provider of each slot.
    pub fn slot_providers(&self) -> &[ProviderId] {
        &self.slot_providers
    }

    pub fn iter_providers(&self) -> impl Iterator<Item = ProviderId> + use<> {
        (0..self.group_offsets.len() as u32 - 1).map(ProviderId)
    }

    /// Slots that are offered after genesis repeat the placement of the first ones.
    pub fn get_provider(&self, slot: SlotId) -> ProviderId {
        self.slot_providers[slot.to_usize() % self.slot_providers.len()]
    }

    pub fn get_slots(&self, provider: ProviderId) -> &[SlotId] {
        let index = provider.to_usize();
        &self.grouped_slots[self.group_offsets[index]..self.group_offsets[index + 1]]
    }
}

/// Gives each provider one slot, its share of the rest rounded down, and the largest providers one
/// more until none remains.
fn compute_group_offsets(section: &MarketSection) -> Vec<usize> {
    let iter_weights = || section.slots_per_provider.iter_weights(section.providers as usize);
    let slots_per_weight =
        f64::from(section.slots - section.providers) / iter_weights().sum::<f64>();
    let counts: Vec<_> =
        iter_weights().map(|weight| 1 + (weight * slots_per_weight) as usize).collect();
    let remainder = section.slots as usize - counts.iter().sum::<usize>();
    let mut offsets = vec![0];
    for (index, count) in counts.into_iter().enumerate() {
        offsets.push(offsets[index] + count + usize::from(index < remainder));
    }
    offsets
}
