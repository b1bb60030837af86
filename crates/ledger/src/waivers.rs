//! The obligations that a recovery has reopened, and whose file the provider may rightly have deleted.
//! No slot is waived if a quorum states that the abandoned history never closed the open period.
//!
//! A release takes effect with the next period. The abandoned history may have reached that period, and
//! the provider may then have deleted the file, so in the reopened period a release counts at once.

use proofledger_types::{ChallengeId, MarketOperation, MissedChallenge, SlotId};

use crate::Ledger;

impl Ledger {
    /// Waives, until the open period closes, each slot whose owner is about to change or is released later.
    pub(crate) fn start_waivers(&mut self) {
        let (market, due_releases) = (&self.state.market, self.list_due_releases());
        let accepted = market.offers.iter_offers(SlotId(0)).filter(|offer| offer.is_accepted);
        let slots = accepted.map(|offer| offer.slot).chain(market.pending_owners().keys().copied());
        let slots = slots.chain(due_releases.into_iter().map(|(_, slot)| slot));
        self.state.version5.waived_slots.get_or_insert_default().extend(slots);
    }

    /// Applies `operation` if it waives a slot.
    pub(crate) fn update_waivers(&mut self, operation: &MarketOperation) {
        if let (Some(slots), &MarketOperation::ReleaseSlot { slot }) =
            (&mut self.state.version5.waived_slots, operation)
        {
            slots.insert(slot);
        }
    }

    /// Waives each open challenge whose slot is waived, or has left the challenged provider.
    pub(crate) fn waive_open_challenges(&mut self) {
        let challenges = &self.state.challenges;
        let open_ids = (challenges.closed_end().0..challenges.get_next_id().0).map(ChallengeId);
        let waived_ids = Vec::from_iter(open_ids.filter(|&id| {
            challenges.get_challenge(id).is_some_and(|challenge| {
                let slot = challenge.terms.slot;
                self.is_waived(slot) || self.accounts.get_owner(slot) != Some(challenge.provider)
            })
        }));
        self.state.version6.waived_challenges.extend(waived_ids);
    }

    /// Ends the waivers of slots at the close of the reopened period. A challenge can outlast that.
    pub(crate) fn end_waivers(&mut self) {
        if self.state.version5.waived_slots.is_some()
            && self.epoch.config().waives_reopened_challenges
        {
            self.waive_open_challenges();
        }
        self.state.version5.waived_slots = None;
    }

    /// Removes the waived ones from the `misses` of the challenges that have just closed.
    pub(crate) fn apply_waivers(&mut self, misses: &mut Vec<MissedChallenge>) {
        let waived_ids = &mut self.state.version6.waived_challenges;
        let open_ids = waived_ids.split_off(&self.state.challenges.closed_end());
        let closed_ids = std::mem::replace(waived_ids, open_ids);
        misses.retain(|miss| !self.is_waived(miss.slot) && !closed_ids.contains(&miss.challenge));
    }

    /// Returns whether `slot` owes no proof, gets no new challenge, and is not slashed for an open one.
    pub(crate) fn is_waived(&self, slot: SlotId) -> bool {
        self.state.version5.waived_slots.as_ref().is_some_and(|slots| slots.contains(&slot))
    }
}
