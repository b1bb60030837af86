//! A provider's slashes and evictions.

use std::collections::{BTreeSet, HashMap};

use proofledger_client::{Client, ClientError};
use proofledger_types::{
    Amount, Chain, Checkpoint, EventBody, EventSubject, Obligation, OwedSlot, Period, ProviderId,
    Slash, SlotChangeReason, SlotId, Verdict,
};

/// A summary of one validator's list. Its size is bounded by the slots that the provider ever had.
#[derive(Default)]
pub struct SlashHistory {
    pub slash_count: u64,
    pub slashed_amount: Amount,
    pub last_slash: Option<Slash>,
    pub evicted_slots: BTreeSet<SlotId>,
    next_event_sequence: u64,
    /// Only for the periods before protocol version 5, which have no events.
    streaks: HashMap<SlotId, Streak>,
}

/// The last consecutive periods in which a slot was slashed.
struct Streak {
    last_period: Period,
    length: u32,
    /// The last period whose slash is for a challenge.
    challenge_period: Option<Period>,
}

impl SlashHistory {
    pub fn get_next_sequence(&self) -> u64 {
        self.last_slash.map_or(0, |slash| slash.sequence + 1)
    }

    /// Returns whether there is a slash for `period` or one of the two before it.
    pub fn is_recently_slashed(&self, period: Period) -> bool {
        self.last_slash.is_some_and(|slash| slash.period >= period.saturating_sub(2))
    }

    /// Adds the slashes below `certified_count`, the `slash_count` of a certified checkpoint.
    pub async fn fetch_slashes(
        &mut self,
        client: &Client,
        provider: ProviderId,
        certified_count: u64,
        mut handle_slash: impl FnMut(&Slash),
    ) -> Result<(), ClientError> {
        let first_logged_period = find_first_logged_period(client.chain());
        let mut next_cursor = Some(self.get_next_sequence());
        while let Some(cursor) = next_cursor.filter(|&cursor| cursor < certified_count) {
            let page = client.list_slashes(Some(provider)).with_cursor(cursor).fetch_page().await?;
            for slash in page.items {
                let sequences = self.get_next_sequence()..certified_count;
                if slash.provider == provider && sequences.contains(&slash.sequence) {
                    handle_slash(&slash);
                    self.add_slash(slash);
                    if slash.period < first_logged_period {
                        self.extend_streak(slash);
                    }
                }
            }
            next_cursor = page.next_cursor;
        }
        Ok(())
    }

    fn add_slash(&mut self, slash: Slash) {
        self.slash_count += 1;
        self.slashed_amount = self.slashed_amount.saturating_add(slash.amount);
        self.last_slash = Some(slash);
    }

    fn extend_streak(&mut self, Slash { slot, period, challenge, .. }: Slash) {
        let first = Streak { last_period: period, length: 1, challenge_period: None };
        let streak = self.streaks.entry(slot).or_insert(first);
        if period > streak.last_period {
            streak.length = if period - 1 == streak.last_period { streak.length + 1 } else { 1 };
            streak.last_period = period;
        }
        streak.challenge_period = streak.challenge_period.max(challenge.map(|_| period));
    }

    /// Returns the slots that were newly evicted up to `checkpoint`. `owed_slots` are those of its period, in
    /// ascending order.
    pub async fn update_evictions(
        &mut self,
        client: &Client,
        provider: ProviderId,
        checkpoint: &Checkpoint,
        owed_slots: &[OwedSlot],
    ) -> Result<Vec<SlotId>, ClientError> {
        let mut evicted = self.evicted_slots.clone();
        evicted.extend(self.derive_unlogged_evictions(client, owed_slots).await?);
        let (mut next_sequence, end) = (self.next_event_sequence, checkpoint.get_event_range().end);
        let mut next_cursor = Some(next_sequence).filter(|_| self.slash_count > 0);
        while let Some(cursor) = next_cursor.filter(|&cursor| cursor < end) {
            let pager = client.list_events(Some(EventSubject::Provider(provider)));
            let page = pager.with_cursor(cursor).fetch_page().await?;
            for event in page.items.into_iter().take_while(|event| event.sequence < end) {
                next_sequence = next_sequence.max(event.sequence + 1);
                let EventBody::SlotChanged(change) = event.body else { continue };
                if change.provider == Some(provider) {
                    evicted.remove(&change.slot);
                } else if change.reason == SlotChangeReason::Evicted
                    && change.previous_provider == Some(provider)
                {
                    evicted.insert(change.slot);
                }
            }
            next_cursor = page.next_cursor;
        }
        let new_slots = evicted.difference(&self.evicted_slots).copied().collect();
        (self.evicted_slots, self.next_event_sequence) = (evicted, next_sequence);
        self.streaks.clear();
        Ok(new_slots)
    }

    /// Before protocol version 5, `eviction_miss_count` was always that of genesis.
    async fn derive_unlogged_evictions(
        &self,
        client: &Client,
        owed_slots: &[OwedSlot],
    ) -> Result<Vec<SlotId>, ClientError> {
        let miss_count = client.chain().genesis_epoch().parameters().eviction_miss_count;
        let is_owed = |slot| owed_slots.binary_search_by_key(&slot, |owed| owed.slot).is_ok();
        let has_ended =
            |slot, streak: &Streak| (1..=streak.length).contains(&miss_count) && !is_owed(slot);
        let mut evicted = Vec::new();
        for (&slot, streak) in
            self.streaks.iter().filter(|&(&slot, streak)| has_ended(slot, streak))
        {
            // Only missing proofs evict, and a slash for a challenge does not show whether one was.
            let periods = streak.last_period - (miss_count - 1)..=streak.last_period;
            let mut is_evicted = true;
            for period in periods.filter(|&period| Some(period) <= streak.challenge_period) {
                let proof = Obligation::Proof { slot, period };
                is_evicted =
                    is_evicted && client.get_verdict(proof).await?.verdict == Verdict::Missing;
            }
            evicted.extend(is_evicted.then_some(slot));
        }
        Ok(evicted)
    }
}

/// Returns the first period whose end the events record.
fn find_first_logged_period(chain: &Chain) -> Period {
    let closed = chain.iter_epochs().zip(chain.iter_handovers());
    let unlogged = closed.take_while(|(epoch, _)| !epoch.config().keeps_records);
    unlogged.last().map_or(0, |(_, handover)| handover.certified.checkpoint.period)
}

/// Lists the first slots of `slots`, and counts the rest.
pub fn format_slots<'a>(slots: impl ExactSizeIterator<Item = &'a SlotId>) -> String {
    const MAX_LISTED_SLOTS: usize = 10;
    let omitted_count = slots.len().saturating_sub(MAX_LISTED_SLOTS);
    let listed: Vec<_> = slots.take(MAX_LISTED_SLOTS).map(SlotId::to_string).collect();
    let suffix =
        if omitted_count > 0 { format!(" and {omitted_count} more") } else { String::new() };
    listed.join(", ") + &suffix
}
