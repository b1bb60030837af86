//! One budget for all dials of a provider's client, while it cannot reach more than 1/3 of stake.
//!
//! Faulty validators alone cannot cause that, so it is one *common fault* and not many. Redials then
//! share one token per interval, whichever part of the client asks. The walks keep their pace, on which
//! the guarantees rest, and use the tokens up. The first redial that succeeds ends the fault for all.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use proofledger_types::{Roster, ValidatorId};
use rand::seq::IndexedRandom;
use tokio::sync::watch;
use tokio::time::Instant;

/// The walks defer the next token by at most this many intervals.
const MAX_DEBT_INTERVALS: u32 = 3;

/// How a request may dial during a common fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DialPriority {
    /// A ping or a probe. It needs a token, and also yields if the validator refuses handshakes.
    Background,
    /// It needs a token that was drawn for its validator, so that the order of the requests lets no
    /// faulty validator take them all. The validator that the client has used last needs none.
    Foreground,
    /// A walk or a status check, which has a pace of its own.
    Paced,
}

struct State {
    /// The validators whose last dial has failed, since the end of the last common fault.
    unreachable: BTreeSet<ValidatorId>,
    /// Until this time, the foreground needs no token.
    exempt_until: Instant,
    has_connected: bool,
    last_used: Option<ValidatorId>,
    next_token_at: Instant,
    /// The validator of the foreground's token, and when another is drawn.
    drawn: Option<(ValidatorId, Instant)>,
}

impl State {
    fn has_common_fault(&self, committee: &Roster) -> bool {
        committee
            .exceeds_one_third(self.unreachable.iter().map(|&it| committee.get_stake(it)).sum())
    }

    fn draw_validator(&mut self, committee: &Roster, interval: Duration) -> Option<ValidatorId> {
        let now = Instant::now();
        if self.drawn.is_none_or(|(_, expires_at)| now >= expires_at) {
            let candidates = Vec::from_iter(self.unreachable.iter().copied());
            let get_weight = |&validator: &ValidatorId| committee.get_stake(validator).0 as f64;
            let drawn = candidates.choose_weighted(&mut rand::rng(), get_weight).ok();
            self.drawn = drawn.map(|&validator| (validator, now + interval));
        }
        self.drawn.map(|(validator, _)| validator)
    }
}

pub(crate) struct DialBudget {
    interval: Duration,
    state: Mutex<State>,
    /// The validators that were unreachable when the last common fault ended.
    recovered: watch::Sender<Arc<BTreeSet<ValidatorId>>>,
}

impl DialBudget {
    pub fn new(interval: Duration) -> Self {
        let state = State {
            unreachable: BTreeSet::new(),
            exempt_until: Instant::now(),
            has_connected: false,
            last_used: None,
            next_token_at: Instant::now(),
            drawn: None,
        };
        Self { interval, state: state.into(), recovered: watch::Sender::default() }
    }

    pub fn has_common_fault(&self, committee: &Roster) -> bool {
        self.state.lock().has_common_fault(committee)
    }

    /// Exempts the foreground for two intervals. Call it while evidence is overdue: any validator can be
    /// the only one that the fallback reaches, at any time before the deadline.
    pub fn exempt_foreground(&self) {
        self.state.lock().exempt_until = Instant::now() + 2 * self.interval;
    }

    /// Returns whether dials have failed, and none has succeeded yet.
    pub fn is_awaiting_first_connection(&self) -> bool {
        let state = self.state.lock();
        !state.has_connected && !state.unreachable.is_empty()
    }

    /// Returns whether `validator` may be dialed now. Call [`Self::record_dial`] with the result.
    pub(super) fn admit_dial(
        &self,
        committee: &Roster,
        validator: ValidatorId,
        priority: DialPriority,
    ) -> bool {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.has_connected && !state.unreachable.contains(&validator)
            || priority == DialPriority::Foreground && state.last_used == Some(validator)
            || priority == DialPriority::Foreground && now < state.exempt_until
            || !state.has_common_fault(committee)
        {
            return true;
        }
        // Before the first connection, the failures stand for the untried validators too.
        state.unreachable.insert(validator);
        let is_admitted = match priority {
            DialPriority::Paced => true,
            _ if now < state.next_token_at => false,
            DialPriority::Background => true,
            DialPriority::Foreground => {
                state.draw_validator(committee, self.interval) == Some(validator)
            }
        };
        if is_admitted {
            let later = state.next_token_at.max(now) + self.interval;
            state.next_token_at = later.min(now + self.interval * MAX_DEBT_INTERVALS);
        }
        is_admitted
    }

    pub(super) fn record_dial(
        &self,
        committee: &Roster,
        validator: ValidatorId,
        priority: DialPriority,
        is_connected: bool,
    ) {
        let mut state = self.state.lock();
        if !is_connected {
            state.unreachable.insert(validator);
            return;
        }
        if state.unreachable.contains(&validator) && state.has_common_fault(committee) {
            self.recovered.send_replace(std::mem::take(&mut state.unreachable).into());
        }
        state.unreachable.remove(&validator);
        state.has_connected = true;
        if priority == DialPriority::Foreground {
            state.last_used = Some(validator);
        }
    }

    /// Forgets the failure of `validator`, which has a new address.
    pub(super) fn remove_failure(&self, validator: ValidatorId) {
        self.state.lock().unreachable.remove(&validator);
    }

    /// Completes when a common fault ends in which `validator` was unreachable.
    pub async fn wait_for_recovery(&self, validator: ValidatorId) {
        let mut recovered = self.recovered.subscribe();
        while recovered.changed().await.is_ok() && !recovered.borrow().contains(&validator) {}
    }
}

#[cfg(test)]
mod tests;
