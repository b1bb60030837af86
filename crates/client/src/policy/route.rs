//! The order in which one sender tries the validators.

use std::time::Duration;

use proofledger_types::ValidatorIndex;

use super::{Context, NetworkView};

/// Suspects are cleared this many poll intervals after the last one was added.
const SUSPICION_POLLS: u32 = 32;
/// While certificates are stalled, a session streams from this many validators per response window.
const SOURCES_PER_WINDOW: u32 = 32;
/// Leaves each source the time to open its stream and send the open challenges.
const MIN_SOURCE_INTERVAL: Duration = Duration::from_millis(750);

#[derive(Debug)]
pub struct Route {
    first_choice: ValidatorIndex,
    /// Selects the fallback order, so that senders spread over the remaining validators.
    pub salt: u32,
    /// Validators that mistreated this sender. They may serve others correctly.
    suspects: Vec<ValidatorIndex>,
    suspected_until: Duration,
}

impl Route {
    pub fn new(first_choice: ValidatorIndex, salt: u32) -> Self {
        Self { first_choice, salt, suspects: Vec::new(), suspected_until: Duration::ZERO }
    }

    /// Iterates over every validator once: working ones, then suspects, then failing ones.
    pub fn iter_candidates(&self, view: &NetworkView) -> impl Iterator<Item = ValidatorIndex> {
        let get_rank = |validator| match view.is_failing(validator) {
            true => 2,
            false => u8::from(self.suspects.contains(&validator)),
        };
        (0..=2).flat_map(move |rank| {
            let fallbacks = view.get_fallback_order(self.salt).iter().copied();
            std::iter::once(self.first_choice)
                .chain(fallbacks.filter(|&validator| validator != self.first_choice))
                .filter(move |&validator| get_rank(validator) == rank)
        })
    }

    pub fn get_preferred(&self, view: &NetworkView) -> ValidatorIndex {
        self.iter_candidates(view).next().expect("a committee is not empty")
    }

    /// Returns the validator that streams the challenges, and when to call again. No status exposes
    /// a hidden challenge while certificates are stalled, so the source then rotates.
    pub fn select_stream_source(
        &self,
        Context { now, view, .. }: Context,
    ) -> (ValidatorIndex, Duration) {
        let stall_at = view.get_certificate_stall_time();
        let Some(elapsed) = now.checked_sub(stall_at) else {
            return (self.get_preferred(view), stall_at);
        };
        let interval = (view.get_response_window() / SOURCES_PER_WINDOW).max(MIN_SOURCE_INTERVAL);
        let step_count = (elapsed.as_nanos() / interval.as_nanos()) as u32 + 1;
        let working: Vec<_> =
            self.iter_candidates(view).filter(|&validator| !view.is_failing(validator)).collect();
        let source = working.get(step_count as usize % working.len().max(1)).copied();
        (source.unwrap_or(self.first_choice), stall_at + interval * step_count)
    }

    pub fn add_suspect(&mut self, context: Context, validator: ValidatorIndex) {
        if self.suspects.contains(&validator) {
            return;
        }
        // Suspects with more than 1/3 of stake cannot all be faulty.
        if context.view.exceeds_one_third(self.suspects.iter().copied()) {
            self.suspects.clear();
        }
        self.suspects.push(validator);
        self.suspected_until = context.now + context.view.timing.poll_interval * SUSPICION_POLLS;
    }

    pub fn expire_suspects(&mut self, now: Duration) {
        if now >= self.suspected_until {
            self.suspects.clear();
        }
    }
}
