//! The order in which one sender tries the validators.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use foldhash::quality::FixedState;
use proofledger_types::ValidatorId;

use super::{Context, NetworkView};

/// A validator is nearby if its ping exceeds the lowest by at most this. A wider margin includes
/// neighboring cities, whose round trip adds to every receipt.
pub(super) const NEARBY_MARGIN: Duration = Duration::from_millis(8);
/// Suspects are cleared this many poll intervals after the last one was added.
const SUSPICION_POLLS: u32 = 32;
/// Leaves each source the time to open its stream and send the open challenges.
const MIN_SOURCE_INTERVAL: Duration = Duration::from_millis(750);

#[derive(Debug)]
pub struct Route {
    /// Replaces the choice by ping while it works.
    pub first_choice: Option<ValidatorId>,
    /// Seeds every random choice, so that senders spread over the validators.
    pub salt: u32,
    /// Validators that failed this sender, oldest first. They may serve others correctly.
    suspects: Vec<ValidatorId>,
    suspected_until: Duration,
}

impl Route {
    pub fn new(first_choice: Option<ValidatorId>, salt: u32) -> Self {
        Self { first_choice, salt, suspects: Vec::new(), suspected_until: Duration::ZERO }
    }

    fn hash_salted(&self, value: impl Hash) -> u64 {
        FixedState::default().hash_one((self.salt, value))
    }

    pub fn is_usable(&self, view: &NetworkView, validator: ValidatorId) -> bool {
        !view.is_failing(validator) && !self.suspects.contains(&validator)
    }

    /// Groups the usable validators that pass `is_target` by their pings, and draws one of each group.
    /// The nearest comes first.
    pub fn iter_by_distance(
        &self,
        view: &NetworkView,
        nonce: u64,
        is_target: impl Fn(&ValidatorId) -> bool,
    ) -> impl Iterator<Item = ValidatorId> {
        let is_usable = move |entry: &&(_, _)| self.is_usable(view, entry.1) && is_target(&entry.1);
        let mut usable = view.pings.iter().filter(is_usable).peekable();
        std::iter::from_fn(move || {
            let max_ping = usable.peek()?.0 + NEARBY_MARGIN;
            let group = std::iter::from_fn(|| usable.next_if(|entry| entry.0 <= max_ping));
            self.draw_uniformly(nonce, group.map(|entry| entry.1))
        })
    }

    /// Draws uniformly. With the same `nonce`, the result changes only when it leaves `candidates`
    /// or is displaced by a new one (rendezvous hashing).
    pub fn draw_uniformly(
        &self,
        nonce: u64,
        candidates: impl Iterator<Item = ValidatorId>,
    ) -> Option<ValidatorId> {
        candidates.min_by_key(|&validator| self.hash_salted((nonce, validator)))
    }

    /// Iterates over every validator once, in the order by stake that `nonce` selects: usable ones,
    /// then suspects, then failing ones.
    pub fn iter_by_stake(
        &self,
        view: &NetworkView,
        nonce: u64,
    ) -> impl Iterator<Item = ValidatorId> {
        let order = view.get_stake_order(self.hash_salted(nonce) as u32);
        let get_rank = |validator| match view.is_failing(validator) {
            true => 2,
            false => u8::from(self.suspects.contains(&validator)),
        };
        (0..=2).flat_map(move |rank| {
            order.iter().copied().filter(move |&validator| get_rank(validator) == rank)
        })
    }

    /// Returns the validator that is asked first.
    pub fn get_preferred(&self, view: &NetworkView) -> ValidatorId {
        (self.first_choice.filter(|&validator| self.is_usable(view, validator)))
            .or_else(|| self.iter_by_distance(view, 0, |_| true).next())
            .or_else(|| self.iter_by_stake(view, 0).next())
            .expect("a committee is not empty")
    }

    /// Iterates over every validator once, starting with the preferred one.
    pub fn iter_candidates(&self, view: &NetworkView) -> impl Iterator<Item = ValidatorId> {
        let preferred = self.get_preferred(view);
        let others = self.iter_by_stake(view, 0).filter(move |&other| other != preferred);
        std::iter::once(preferred).chain(others)
    }

    /// Returns the validator that streams the challenges, and when to call again. No status exposes
    /// a hidden challenge while certificates are stalled, so the source then rotates.
    pub fn select_stream_source(&self, Context { now, view }: Context) -> (ValidatorId, Duration) {
        let stall_at = view.get_stall_time();
        let Some(elapsed) = view.get_input_time(now).checked_sub(stall_at) else {
            return (self.get_preferred(view), stall_at);
        };
        let interval = view.timing.poll_interval.max(MIN_SOURCE_INTERVAL);
        let step_count = (elapsed.as_nanos() / interval.as_nanos()) as u32 + 1;
        let working: Vec<_> =
            self.iter_candidates(view).filter(|&validator| !view.is_failing(validator)).collect();
        let source = working.get(step_count as usize % working.len().max(1)).copied();
        (source.unwrap_or_else(|| self.get_preferred(view)), stall_at + interval * step_count)
    }

    pub fn add_suspect(&mut self, Context { now, view }: Context, validator: ValidatorId) {
        if self.suspects.contains(&validator) {
            return;
        }
        // Suspects with more than 1/3 of stake cannot all be faulty.
        while view.exceeds_one_third(self.suspects.iter().copied()) {
            self.suspects.remove(0);
        }
        self.suspects.push(validator);
        self.suspected_until = now + view.timing.poll_interval * SUSPICION_POLLS;
    }

    pub fn expire_suspects(&mut self, now: Duration) {
        if now >= self.suspected_until {
            self.suspects.clear();
        }
    }
}
