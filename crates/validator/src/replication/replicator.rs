//! The author's side: sends the start of each own block's submissions and counts acknowledgements.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use proofledger_types::{Committee, Digest, Limits, Round, ValidatorIndex};

use super::plan::Route;
use super::{Acknowledgement, PayloadPosition, PrefixFragment, ReplicationMessage};

/// Fragments that are due within this time are sent together, which saves wake-ups.
const SEND_WINDOW: Duration = Duration::from_millis(4);

/// The submissions with which one own block starts.
struct Prefix {
    bytes: Vec<u8>,
    provider_count: u32,
    /// For each witness, the bytes sent and the bytes acknowledged.
    progress: BTreeMap<ValidatorIndex, (u32, u32)>,
}

#[derive(Default)]
pub(crate) struct Replicator {
    /// Each witness, and when its unsent bytes are due.
    routes: Vec<(Route, Option<Duration>)>,
    next_send_at: Option<Duration>,
    prefixes: BTreeMap<Round, Prefix>,
}

impl Replicator {
    pub fn set_routes(&mut self, routes: Vec<Route>) {
        let find_due_time =
            |route: &Route| self.routes.iter().find(|(old, _)| old.witness == route.witness)?.1;
        self.routes = routes.iter().map(|route| (*route, find_due_time(route))).collect();
    }

    /// Appends `bytes` to the prefix labelled `round` and returns their end, unless there are no
    /// witnesses or the prefix is full. The block must start with exactly the appended bytes.
    pub fn append_bytes(
        &mut self,
        now: Duration,
        limits: &Limits,
        round: Round,
        bytes: &[u8],
        provider_count: u32,
    ) -> Option<PayloadPosition> {
        let length = self.prefixes.get(&round).map_or(0, |prefix| prefix.bytes.len()) + bytes.len();
        if self.routes.is_empty() || length > limits.prefix_bytes {
            return None;
        }
        if self.prefixes.len() > limits.own_prefixes {
            self.prefixes.pop_first();
        }
        let new_prefix = || Prefix { bytes: Vec::new(), provider_count, progress: BTreeMap::new() };
        let prefix = self.prefixes.entry(round).or_insert_with(new_prefix);
        prefix.bytes.extend_from_slice(bytes);
        prefix.provider_count = prefix.provider_count.max(provider_count);
        // The witness gets the other third of the slack.
        let due_times = self
            .routes
            .iter_mut()
            .map(|(route, due_at)| *due_at.get_or_insert(now + route.slack * 2 / 3));
        self.next_send_at = due_times.min();
        Some(PayloadPosition { round, offset: length as u32 })
    }

    pub fn has_routes(&self) -> bool {
        !self.routes.is_empty()
    }

    pub fn next_send_at(&self) -> Option<Duration> {
        self.next_send_at
    }

    /// Returns the fragments that are due at `time`.
    pub fn take_due_fragments(
        &mut self,
        time: Duration,
    ) -> Vec<(ValidatorIndex, ReplicationMessage)> {
        let mut messages = Vec::new();
        if self.next_send_at.is_none_or(|next_send_at| time < next_send_at) {
            return messages;
        }
        for (route, due_at) in &mut self.routes {
            if due_at.take_if(|due_at| due_at.saturating_sub(SEND_WINDOW) <= time).is_none() {
                continue;
            }
            let sync_delay_ms = (route.slack / 3).as_millis().try_into().unwrap_or(u8::MAX);
            // Every broadcast of a block sends all fragments, so older prefixes have none left.
            for (&round, prefix) in self.prefixes.iter_mut().rev().take(2) {
                let (sent, _) = prefix.progress.entry(route.witness).or_default();
                let offset = std::mem::replace(sent, prefix.bytes.len() as u32);
                if offset < *sent {
                    let fragment = PrefixFragment {
                        start: PayloadPosition { round, offset },
                        provider_count: prefix.provider_count,
                        bytes: prefix.bytes[offset as usize..].to_vec().into(),
                    };
                    messages.push((
                        route.witness,
                        ReplicationMessage::Fragment { fragment, sync_delay_ms },
                    ));
                }
            }
        }
        self.next_send_at = self.routes.iter().filter_map(|&(_, due_at)| due_at).min();
        messages
    }

    /// Counts an acknowledgement, and returns the position up to which a quorum has acknowledged.
    pub fn count_acknowledgement(
        &mut self,
        committee: &Committee,
        witness: ValidatorIndex,
        Acknowledgement { end, digest }: Acknowledgement,
    ) -> Option<PayloadPosition> {
        let Prefix { bytes, progress, .. } = self.prefixes.get_mut(&end.round)?;
        bytes.get(..end.offset as usize).filter(|bytes| Digest::hash_bytes(bytes) == digest)?;
        progress.get_mut(&witness)?.1 = end.offset;
        let mut offsets: Vec<_> =
            progress.iter().map(|(&witness, &(_, offset))| (Reverse(offset), witness)).collect();
        let Reverse(offset) = committee.find_threshold(&mut offsets, Committee::is_quorum)?;
        Some(PayloadPosition { offset, ..end })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proofledger_types::Stake;

    #[test]
    fn acknowledgement_of_other_bytes_under_a_reused_label_does_not_count() {
        let (committee, witness) = (Committee::new(vec![Stake(1)]), ValidatorIndex(0));
        let mut replicator = Replicator::default();
        replicator.set_routes(vec![Route { witness, slack: Duration::ZERO }]);
        let end = replicator
            .append_bytes(Duration::ZERO, &Limits::default(), Round(5), b"new", 1)
            .unwrap();
        assert_eq!(replicator.take_due_fragments(Duration::ZERO).len(), 1);
        for (bytes, expected) in [(b"old", None), (b"new", Some(end))] {
            let acknowledgement = Acknowledgement { end, digest: Digest::hash_bytes(bytes) };
            assert_eq!(
                replicator.count_acknowledgement(&committee, witness, acknowledgement),
                expected
            );
        }
    }
}
