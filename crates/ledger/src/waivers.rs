//! The slots that nobody is slashed for in the period that a recovery has reopened, unless a quorum
//! states that the abandoned history never closed it.
//!
//! A release takes effect with the next period. The abandoned history may have reached that period, and
//! the provider may then have deleted the file, so in the reopened period a release counts at once.

use proofledger_types::{MarketOperation, SlotId};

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

    /// Returns whether `slot` owes no proof, gets no new challenge, and is not slashed for an open one.
    pub(crate) fn is_waived(&self, slot: SlotId) -> bool {
        self.state.version5.waived_slots.as_ref().is_some_and(|slots| slots.contains(&slot))
    }
}
