//! The reference ledger's rules for extent challenges.

use proofledger_types::*;

use super::ReferenceLedger;
use super::challenges::Challenge;

impl ReferenceLedger {
    /// Returns the customer of `slot` in the open period.
    pub fn get_slot_customer(&self, slot: SlotId) -> Option<CustomerId> {
        self.slots[slot.to_usize()].customer
    }

    pub fn has_scheduled_quota(&self) -> bool {
        !self.next_extent_quotas.is_empty()
    }

    pub(super) fn apply_customer_schedule(&mut self) {
        self.extent_quotas.clone_from(&self.next_extent_quotas);
        self.slots.iter_mut().for_each(|slot| slot.customer = slot.next_customer);
    }

    /// Returns whether the conditions that only extents have let the last commit file `request`.
    pub(super) fn allows_extent(&self, request: ChallengeRequest, provider: ProviderId) -> bool {
        let ChallengeRequest { customer, slot, extent_index, .. } = request;
        let (parameters, leader_round) = (self.epoch.parameters(), self.last_commit.2);
        let is_extent = |each: &&Challenge| each.extent_index.is_some();
        let extents = self.challenges.iter().filter(is_extent);
        let is_own = |each: &&Challenge| each.customer == customer;
        let used_count = extents.clone().filter(is_own).filter(|it| it.miss.period == self.period);
        let holders = Vec::from_iter(self.extent_quotas.iter().filter(|entry| *entry.1 > 0));
        let Some(index) = holders.iter().position(|entry| *entry.0 == customer) else {
            return false;
        };
        let window_rounds = parameters.response_window_rounds;
        let limit =
            parameters.provider_extent_limit.expect("a schedule with extents sets it") as usize;
        if limit == 0 {
            return false;
        }
        let has_room = |provider: Option<ProviderId>, limit: usize| {
            let unclosed = self.challenges[self.closed_challenge_count..].iter().filter(is_extent);
            let counted =
                unclosed.filter(|each| provider.is_none_or(|it| it == each.miss.provider));
            let (count, own_count) = (counted.clone().count(), counted.filter(is_own).count());
            let group_count = holders.len().div_ceil((limit / 8).max(1));
            let window_index = (leader_round.0 / window_rounds) as usize;
            let has_turn = own_count == 0 && index % group_count == window_index % group_count;
            let has_share = own_count < (limit / 4 / holders.len()).max(1);
            count < limit
                || (count < limit + limit / 4 && has_share)
                || (count < limit + 2 * (limit / 4) && has_turn)
        };
        let is_recent =
            |each: &&Challenge| each.commit_round + window_rounds.div_ceil(32) > leader_round;
        let state = &self.slots[slot.to_usize()];
        extent_index < Some(state.content.size_bytes.div_ceil(65_536))
            && state.customer == Some(customer)
            && used_count.count() < *holders[index].1 as usize
            && has_room(Some(provider), limit)
            && has_room(None, 16 * limit)
            && extents.filter(is_recent).count() < limit
    }

    /// Names the extents of the closed challenges in `details`.
    pub(super) fn add_extents(&self, details: &mut VerdictDetails, closed: &[Challenge]) {
        let describe = |&Challenge { miss, extent_index, .. }: &Challenge| {
            Some(ChallengedExtent {
                challenge: miss.challenge,
                slot: miss.slot,
                extent_index: extent_index?,
            })
        };
        let chunks =
            details.chunks.iter_mut().filter(|it| matches!(it, DetailChunk::ChallengedSlots(_)));
        for (chunk, challenges) in chunks.zip(closed.chunks(1024)) {
            let extents = Vec::from_iter(challenges.iter().filter_map(describe));
            if let (&mut DetailChunk::ChallengedSlots(slots_digest), false) =
                (&mut *chunk, extents.is_empty())
            {
                *chunk = DetailChunk::ChallengedExtents { slots_digest, extents };
            }
        }
    }
}
