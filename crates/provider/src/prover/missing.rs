//! The content for which no known file gives evidence, and when to search for it.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use proofledger_types::{Digest, Parameters, SlotId};

use super::request::Request;
use crate::content_key::ContentKey;

/// Bounds the share of time that scans take while a file stays lost.
const SCAN_INTERVAL_PER_ENTRY: Duration = Duration::from_micros(100);
/// A copy of a hung file seldom appears, and the retries of such files take CPU time already.
const HUNG_SCAN_FACTOR: u32 = 5;
/// For this long, content is searched only where the hints point.
pub(super) const HINTED_SEARCH_DURATION: Duration = Duration::from_secs(1);
/// The longest interval between full scans while only offered or hung files are missing.
const MAX_FULL_SCAN_PERIODS: u32 = 8;

pub(super) struct MissingContent {
    /// The first request that failed.
    pub request: Request,
    pub since: Instant,
    /// Whether it is owed, and a request has failed for another cause than a file that hangs.
    pub is_lost: bool,
    pub is_challenged: bool,
    /// `None` until its summary was looked for.
    pub fingerprint: Option<Option<Digest>>,
}

/// The lower bounds on the durations that deadlines allow.
#[derive(Clone, Copy)]
pub(super) struct Deadlines {
    pub period: Duration,
    /// The response window, or the period if that is shorter.
    pub shortest_window: Duration,
}

impl Deadlines {
    pub fn new(parameters: &Parameters) -> Self {
        let [period, window] = [parameters.period_rounds, parameters.response_window_rounds]
            .map(|round_count| parameters.compute_min_duration(round_count));
        Self { period, shortest_window: period.min(window) }
    }
}

/// It is bounded by the owed slots, the offers and the open challenges.
#[derive(Default)]
pub(super) struct MissingSet {
    /// An offer can share its key with an owed slot, and have another size or commitment. So each
    /// content has an entry of its own, and a second one if it is both owed and offered.
    entries: HashMap<ContentKey, Vec<MissingContent>>,
    /// The number of entries with each size.
    size_counts: HashMap<u64, usize>,
    keys_by_slot: HashMap<SlotId, ContentKey>,
    /// Whether owed content was lost, or missing content was challenged, since the last scan began.
    has_new_loss: bool,
    /// When the last scan began, and the entries that were listed since then.
    last_scan: Option<(Instant, u32)>,
    /// The next full scan is due after this time plus this delay.
    full_scan_timer: Option<(Instant, Duration)>,
}

impl MissingSet {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn contains_key(&self, key: ContentKey) -> bool {
        self.entries.contains_key(&key)
    }

    pub fn contains_size(&self, size_bytes: u64) -> bool {
        self.size_counts.contains_key(&size_bytes)
    }

    pub fn get_slot_key(&self, slot: SlotId) -> Option<ContentKey> {
        self.keys_by_slot.get(&slot).copied().filter(|&key| self.contains_key(key))
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = &MissingContent> {
        self.entries.values().flatten()
    }

    pub fn has_fingerprint(&self, key: ContentKey, fingerprint: Digest) -> bool {
        let mut entries = self.entries.get(&key).into_iter().flatten();
        entries.any(|entry| entry.fingerprint == Some(Some(fingerprint)))
    }

    /// Returns the requests with one of `keys` for which no summary was found.
    pub fn list_requests_without_summary(&self, keys: &[ContentKey]) -> Vec<Request> {
        let entries = keys.iter().filter_map(|key| self.entries.get(key)).flatten();
        entries.filter(|entry| entry.fingerprint.flatten().is_none()).map(|it| it.request).collect()
    }

    pub fn set_fingerprint(&mut self, request: &Request, fingerprint: Option<Digest>) {
        let entries = self.entries.get_mut(&request.key).into_iter().flatten();
        for entry in entries.filter(|entry| entry.request.has_same_need(request)) {
            entry.fingerprint = Some(fingerprint);
        }
    }

    pub fn insert_request(&mut self, &request: &Request, is_hung: bool, now: Instant) {
        self.keys_by_slot.insert(request.slot, request.key);
        let entries = self.entries.entry(request.key).or_default();
        let index = entries.iter().position(|entry| entry.request.has_same_need(&request));
        let index = index.unwrap_or_else(|| {
            *self.size_counts.entry(request.statement.content.size_bytes).or_default() += 1;
            let fingerprint = (!request.is_large()).then_some(None);
            entries.reserve_exact(1);
            entries.push(MissingContent {
                request,
                since: now,
                is_lost: false,
                is_challenged: false,
                fingerprint,
            });
            entries.len() - 1
        });
        if !request.is_proof() && !request.is_acceptance {
            self.has_new_loss |= !std::mem::replace(&mut entries[index].is_challenged, true);
        }
        if !is_hung && !request.is_acceptance && !entries[index].is_lost {
            (entries[index].is_lost, self.has_new_loss) = (true, true);
            if self.full_scan_timer.is_none_or(|(_, delay)| delay > HINTED_SEARCH_DURATION) {
                self.full_scan_timer = Some((now, HINTED_SEARCH_DURATION));
            }
        }
    }

    /// Removes the entries of `key` whose request `is_removed`.
    pub fn remove_entries(&mut self, key: ContentKey, is_removed: impl Fn(&Request) -> bool) {
        let Some(entries) = self.entries.get_mut(&key) else { return };
        for entry in entries.extract_if(.., |entry| is_removed(&entry.request)) {
            let size_bytes = entry.request.statement.content.size_bytes;
            let count = self.size_counts.get_mut(&size_bytes).expect("each entry is counted");
            *count -= 1;
            if *count == 0 {
                self.size_counts.remove(&size_bytes);
            }
        }
        if entries.is_empty() {
            self.entries.remove(&key);
        }
        if self.entries.is_empty() {
            (self.last_scan, self.full_scan_timer) = (None, None);
        }
    }

    /// Keeps the entries whose request `is_current`.
    pub fn retain_entries(&mut self, is_current: impl Fn(&Request) -> bool) {
        for key in Vec::from_iter(self.entries.keys().copied()) {
            self.remove_entries(key, |request| !is_current(request));
        }
        self.keys_by_slot.retain(|_, key| self.entries.contains_key(key));
    }

    /// Lengthens the pause before the next scan.
    pub fn count_listed_entries(&mut self, count: u32) {
        if let Some((_, total)) = &mut self.last_scan {
            *total = total.saturating_add(count);
        }
    }

    /// Returns `None` unless a scan is due, and otherwise whether it is a full one. The pause after a
    /// scan grows with its cost, but a new loss ends it, and it spans no deadline of owed content.
    ///
    /// While the prover `is_busy` with other proofs and nothing is lost, those need the CPU time more.
    /// The longest pause then doubles, and a full scan, which has a job for every file, waits for up
    /// to a period.
    pub fn start_scan(
        &mut self,
        deadlines: Deadlines,
        is_busy: bool,
        now: Instant,
    ) -> Option<bool> {
        let Deadlines { period, shortest_window } = deadlines;
        let is_owed = self.iter_entries().any(|entry| !entry.request.is_acceptance);
        let is_lost = self.iter_entries().any(|entry| entry.is_lost);
        let is_deferred = is_busy && !is_lost;
        let owed_pause = shortest_window / if is_deferred { 2 } else { 4 };
        let max_pause = if is_owed { owed_pause } else { period };
        let factor = if is_owed && !is_lost { HUNG_SCAN_FACTOR } else { 1 };
        let is_paused = self.last_scan.is_some_and(|(started_at, entry_count)| {
            now < started_at + (SCAN_INTERVAL_PER_ENTRY * factor * entry_count).min(max_pause)
        });
        let max_delay = if is_lost { shortest_window / 2 } else { period * MAX_FULL_SCAN_PERIODS };
        let (timer_start, delay) = *self.full_scan_timer.get_or_insert((now, period));
        let is_full = now >= timer_start + delay.min(max_delay) + period * u32::from(is_deferred);
        if is_paused && !is_full && !self.has_new_loss {
            return None;
        }
        (self.last_scan, self.has_new_loss) = (Some((now, 0)), false);
        if is_full {
            self.full_scan_timer = Some((now, (4 * delay).min(period * MAX_FULL_SCAN_PERIODS)));
            // The state directory may have failed only once.
            for entry in self.entries.values_mut().flatten() {
                entry.fingerprint.take_if(|known| known.is_none() && entry.request.is_large());
            }
        }
        Some(is_full)
    }
}

#[cfg(test)]
mod tests;
