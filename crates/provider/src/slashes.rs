//! A provider's slashes, and the evictions that follow from them.

use std::collections::{BTreeSet, HashMap};

use proofledger_client::{Client, ClientError};
use proofledger_types::{Amount, Obligation, OwedSlot, Period, ProviderId, Slash, SlotId, Verdict};

/// A summary of one validator's list. Its size is bounded by the slots that the provider ever had.
#[derive(Default)]
pub struct SlashHistory {
    pub slash_count: u64,
    pub slashed_amount: Amount,
    pub last_slash: Option<Slash>,
    pub evicted_slots: BTreeSet<SlotId>,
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
        let mut next_cursor = Some(self.get_next_sequence());
        while let Some(cursor) = next_cursor.filter(|&cursor| cursor < certified_count) {
            let page = client.list_slashes(Some(provider)).with_cursor(cursor).fetch_page().await?;
            for slash in page.items {
                let sequences = self.get_next_sequence()..certified_count;
                if slash.provider == provider && sequences.contains(&slash.sequence) {
                    handle_slash(&slash);
                    self.add_slash(slash);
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
        let Slash { slot, period, challenge, .. } = slash;
        let first = Streak { last_period: period, length: 1, challenge_period: None };
        let streak = self.streaks.entry(slot).or_insert(first);
        if period > streak.last_period {
            streak.length = if period - 1 == streak.last_period { streak.length + 1 } else { 1 };
            streak.last_period = period;
        }
        streak.challenge_period = streak.challenge_period.max(challenge.map(|_| period));
    }

    /// Returns the newly evicted slots. `owed_slots` are those of `period`, in ascending order.
    pub async fn update_evictions(
        &mut self,
        client: &Client,
        period: Period,
        owed_slots: &[OwedSlot],
    ) -> Result<Vec<SlotId>, ClientError> {
        let miss_count = client.chain().latest_epoch().parameters().eviction_miss_count;
        let is_owed = |slot| owed_slots.binary_search_by_key(&slot, |owed| owed.slot).is_ok();
        let has_ended = |slot, streak: &Streak| {
            (1..=streak.length).contains(&miss_count)
                && streak.last_period < period
                && !is_owed(slot)
        };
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
        evicted.sort_unstable();
        self.streaks.retain(|&slot, streak| !has_ended(slot, streak));
        self.evicted_slots.retain(|&slot| !is_owed(slot));
        self.evicted_slots.extend(&evicted);
        Ok(evicted)
    }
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
