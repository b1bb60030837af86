//! Matches the challenges that customers filed with the openings of which providers learned.

use std::collections::BTreeMap;
use std::time::Instant;

use proofledger_types::{ChallengeId, Opening, SlotId};

use crate::history::ObligationFlags;

/// When a provider learned of an opening, and what it did about it.
#[derive(Clone, Copy)]
pub(super) struct Notification {
    pub time: Instant,
    pub flags: ObligationFlags,
}

#[derive(Default)]
pub(super) struct FilingMatcher {
    /// Challenges of which the customer knows, but not yet the provider, and when they were due.
    /// A Byzantine validator can invent the identifier, so only a match creates a record.
    unnotified: BTreeMap<(SlotId, ChallengeId), Instant>,
    /// Openings by last challenge. `challenge_count` counts the challenges without a match.
    unacknowledged: BTreeMap<(SlotId, ChallengeId), (Opening, Notification)>,
}

impl FilingMatcher {
    /// Returns the notification of the opening that holds `challenge`, if there has been one.
    pub fn add_filing(
        &mut self,
        slot: SlotId,
        challenge: ChallengeId,
        due: Instant,
    ) -> Option<Notification> {
        let next = self.unacknowledged.range_mut((slot, challenge)..).next();
        let Some((&key, &mut (ref mut opening, notification))) = next
            .filter(|(key, (opening, _))| key.0 == slot && opening.first_challenge <= challenge)
        else {
            self.unnotified.insert((slot, challenge), due);
            return None;
        };
        opening.challenge_count -= 1;
        if opening.challenge_count == 0 {
            self.unacknowledged.remove(&key);
        }
        Some(notification)
    }

    /// Returns the filed challenges that `opening` holds, and when they were due.
    pub fn add_opening(
        &mut self,
        slot: SlotId,
        mut opening: Opening,
        notification: Notification,
    ) -> Vec<(ChallengeId, Instant)> {
        let keys = (slot, opening.first_challenge)..=(slot, opening.last_challenge);
        let filings = self.unnotified.extract_if(keys, |_, _| true);
        let filings: Vec<_> = filings.map(|((_, challenge), due)| (challenge, due)).collect();
        opening.challenge_count = opening.challenge_count.saturating_sub(filings.len() as u32);
        if opening.challenge_count > 0 {
            self.unacknowledged.insert((slot, opening.last_challenge), (opening, notification));
        }
        filings
    }
}
