//! Decides which offers the daemon accepts. Each accepted slot puts collateral at risk, so the
//! operator's [`SlotLimits`] apply to all of them. No limit applies to proofs and responses.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use proofledger_client::{EvidenceError, EvidenceRequest, EvidenceScheduler, ProviderSession};
use proofledger_types::compact::OpenedCommitment;
use proofledger_types::{
    Chain, Digest, Epoch, Obligation, Offer, OwedSlot, Period, ProofScheme, SlotContent, SlotId,
};
use tokio::sync::{mpsc, watch};

use crate::content_key::ContentKey;
use crate::observer::OpenPeriod;
use crate::poll_timer::wait_for_poll;
use crate::prover::Prover;

/// What an honest validator has admitted is ordered and certified within this many rounds.
const SETTLING_ROUNDS: u64 = 64;
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// What the operator has chosen to owe at most.
#[derive(Clone, Copy)]
pub struct SlotLimits {
    pub max_slots: Option<u32>,
    /// Each stored copy of a content counts as a file, and links to one copy do not.
    pub max_slots_per_file: u32,
}

/// The key, the commitment and the size. The same commitment means another file under another scheme.
type Terms = (ContentKey, Digest, u64);

fn build_terms(epoch: &Epoch, slot: SlotId, content: SlotContent) -> Terms {
    let key = ContentKey::from_commitment(epoch.get_slot_scheme(slot), content.commitment);
    (key, content.commitment, content.size_bytes)
}

/// The commitment and the size of each slot, by key.
#[derive(Default)]
struct SlotCounts(HashMap<ContentKey, HashMap<(Digest, u64), u32>>);

impl SlotCounts {
    fn add_slot(&mut self, (key, commitment, size_bytes): Terms) {
        *self.0.entry(key).or_default().entry((commitment, size_bytes)).or_default() += 1;
    }

    fn count_equal(&self, (key, commitment, size_bytes): Terms) -> u32 {
        self.0
            .get(&key)
            .and_then(|counts| counts.get(&(commitment, size_bytes)))
            .map_or(0, |it| *it)
    }

    /// Returns the other commitments of the same file that `compact` slots have, each with their number.
    fn iter_other_compact(&self, terms: Terms) -> impl Iterator<Item = (Digest, u32)> {
        let (key, commitment, size_bytes) = terms;
        let compact_key = match key.is_compact() {
            true => key,
            false => {
                ContentKey::from_file(ProofScheme::Compact, SlotContent { commitment, size_bytes })
            }
        };
        let counts = self.0.get(&compact_key).into_iter().flatten();
        counts
            .filter(move |(other, _)| **other != (commitment, size_bytes))
            .map(|(other, count)| (other.0, *count))
    }
}

/// The state of one period. A signed acceptance counts only in its period.
#[derive(Default)]
struct PeriodState {
    period: Option<Period>,
    owed_slots: Arc<[OwedSlot]>,
    owed_counts: SlotCounts,
    /// The offers that are accepted, or whose evidence the session has received.
    claimed_slots: HashSet<SlotId>,
    /// Why each offer was last declined.
    reasons: HashMap<SlotId, String>,
}

/// The requests for the offers with equal terms.
#[derive(Default)]
struct OfferGroup {
    /// Each has the number of slots with these terms that the provider would hold with it.
    requests: Vec<(u32, EvidenceRequest)>,
    /// See [`SlotCounts::iter_other_compact`].
    other_compact_counts: Vec<(Digest, u32)>,
}

impl PeriodState {
    fn update_slots(&mut self, epoch: &Epoch, (period, owed_slots): OpenPeriod, offers: &[Offer]) {
        if self.period != Some(period) {
            (self.period, self.owed_counts) = (Some(period), SlotCounts::default());
            self.claimed_slots.clear();
            for owed in owed_slots.iter() {
                self.owed_counts.add_slot(build_terms(epoch, owed.slot, owed.content));
            }
            self.owed_slots = owed_slots;
        }
        let offered: HashSet<_> = offers.iter().map(|offer| offer.slot).collect();
        self.reasons.retain(|slot, _| offered.contains(slot));
        self.claimed_slots.retain(|slot| offered.contains(slot));
        // The list of offers can still be that of the previous period.
        let accepted = offers.iter().filter(|offer| offer.is_accepted && !self.is_owed(offer.slot));
        self.claimed_slots.extend(Vec::from_iter(accepted.map(|offer| offer.slot)));
    }

    fn is_owed(&self, slot: SlotId) -> bool {
        self.owed_slots.binary_search_by_key(&slot, |owed| owed.slot).is_ok()
    }

    /// The oldest offers of each content go first. That order depends only on certified data, so a
    /// restarted daemon chooses the offers that its predecessor may have signed for.
    fn group_requests(
        &self,
        epoch: &Epoch,
        mut offers: Vec<Offer>,
        requests: Vec<EvidenceRequest>,
    ) -> HashMap<Terms, OfferGroup> {
        let mut requests: HashMap<_, _> = requests.into_iter().map(|it| (it.slot(), it)).collect();
        offers.retain(|offer| !self.is_owed(offer.slot));
        offers.sort_unstable_by_key(|offer| (!offer.is_accepted, offer.sequence));
        let (mut accepted, mut earlier) = (SlotCounts::default(), SlotCounts::default());
        let mut groups = HashMap::<_, OfferGroup>::new();
        for offer in offers {
            let terms = build_terms(epoch, offer.slot, offer.content);
            earlier.add_slot(terms);
            if offer.is_accepted {
                accepted.add_slot(terms);
            } else if let Some(request) = requests.remove(&offer.slot) {
                let group = groups.entry(terms).or_default();
                let slot_count = self.owed_counts.count_equal(terms) + earlier.count_equal(terms);
                group.requests.push((slot_count, request));
                let counts = [&self.owed_counts, &accepted].map(|it| it.iter_other_compact(terms));
                group.other_compact_counts = counts.into_iter().flatten().collect();
            }
        }
        groups
    }

    fn check_total(&self, slot: SlotId, limits: SlotLimits) -> Result<(), String> {
        let slot_count = self.owed_slots.len() + self.claimed_slots.len();
        match limits.max_slots {
            Some(max) if slot_count >= max as usize && !self.claimed_slots.contains(&slot) => {
                Err(format!("it owes or has accepted {slot_count} slots, and --max-slots is {max}"))
            }
            _ => Ok(()),
        }
    }
}

/// Returns whether an offer with a commitment of `kind` replaces a slot with the `other` commitment of the
/// same file. Only a newer kind does.
fn is_replaced(other: Digest, kind: Option<OpenedCommitment>) -> bool {
    match kind {
        Some(OpenedCommitment::Tuple) => true,
        Some(OpenedCommitment::Keyed { unkeyed }) => other == unkeyed,
        Some(OpenedCommitment::Unkeyed) | None => false,
    }
}

/// A previous process may have sent acceptances that no certificate shows yet, and they count too.
async fn wait_for_earlier_acceptances(session: &ProviderSession) {
    let mut first_round = None;
    loop {
        wait_for_poll(PROGRESS_CHECK_INTERVAL).await;
        let Some(round) = session.get_progress().map(|it| it.certified_round.0) else { continue };
        // A recovery can lower the round.
        if round.abs_diff(*first_round.get_or_insert(round)) >= SETTLING_ROUNDS {
            return;
        }
    }
}

/// The session's evidence source. It passes proofs and responses straight to the prover.
pub struct AcceptanceGate {
    limits: SlotLimits,
    prover: Arc<Prover>,
    state: Mutex<PeriodState>,
    /// The session has at most one request per offer outstanding, which bounds this queue.
    sender: mpsc::UnboundedSender<Vec<EvidenceRequest>>,
}

impl EvidenceScheduler for AcceptanceGate {
    fn schedule_requests(&self, mut requests: Vec<EvidenceRequest>) {
        let acceptances = Vec::from_iter(requests.extract_if(.., |it| it.is_acceptance()));
        if !acceptances.is_empty() {
            drop(self.sender.send(acceptances));
        }
        self.prover.schedule_requests(requests);
    }
}

impl AcceptanceGate {
    /// Pass the receiver to [`Self::review_offers`].
    pub fn new(
        limits: SlotLimits,
        prover: Arc<Prover>,
    ) -> (Arc<Self>, mpsc::UnboundedReceiver<Vec<EvidenceRequest>>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Arc::new(Self { limits, prover, state: Mutex::default(), sender }), receiver)
    }

    /// Returns why the offer of `slot` was declined at its last review.
    pub fn get_decline_reason(&self, slot: SlotId) -> Option<String> {
        self.state.lock().reasons.get(&slot).cloned()
    }

    pub async fn review_offers(
        self: &Arc<Self>,
        mut batches: mpsc::UnboundedReceiver<Vec<EvidenceRequest>>,
        mut periods: watch::Receiver<Option<OpenPeriod>>,
        session: &ProviderSession,
        chain: &Chain,
    ) -> Infallible {
        if self.limits.max_slots.is_some() {
            wait_for_earlier_acceptances(session).await;
        }
        while let Some(requests) = batches.recv().await {
            let Obligation::Proof { period, .. } = requests[0].statement().obligation else {
                continue;
            };
            // An offer that was accepted in the previous period shows only among the owed slots.
            let has_opened = |open: &Option<_>| matches!(open, Some((it, _)) if *it >= period);
            let open = periods.wait_for(has_opened).await.ok().and_then(|open| open.clone());
            let Some(open) = open.filter(|(open_period, _)| *open_period == period) else {
                continue;
            };
            let offers = Vec::from_iter(session.list_offers().into_iter().map(|it| it.offer));
            let mut state = self.state.lock();
            state.update_slots(chain.latest_epoch(), open, &offers);
            for group in state.group_requests(chain.latest_epoch(), offers, requests).into_values()
            {
                tokio::spawn(self.clone().review_group(period, group));
            }
        }
        std::future::pending().await
    }

    async fn review_group(self: Arc<Self>, period: Period, group: OfferGroup) {
        let mut copy_count = None;
        for (slot_count, request) in group.requests {
            let slot = request.slot();
            let review = async {
                self.state.lock().check_total(slot, self.limits)?;
                self.check_copies(&request, slot_count, &mut copy_count).await?;
                let (evidence, file) = match self.prover.build_acceptance(&request).await {
                    Ok(output) => output,
                    Err(error) => return Ok(Err(error)),
                };
                let parameters = self.prover.get_parameters();
                let kind = request.statement().identify_commitment(&parameters, &evidence);
                let others = group.other_compact_counts.iter();
                let kept_count: u32 =
                    others.filter(|(other, _)| !is_replaced(*other, kind)).map(|it| it.1).sum();
                self.check_copies(&request, slot_count + kept_count, &mut copy_count).await?;
                if matches!(kind, Some(OpenedCommitment::Tuple)) {
                    self.prover.protect_offer(&request, &file).await?;
                }
                let mut state = self.state.lock();
                state.check_total(slot, self.limits)?;
                if state.period != Some(period) {
                    return Err("its period has closed".into());
                }
                state.claimed_slots.insert(slot);
                Ok(Ok(evidence))
            };
            let result = review.await.unwrap_or_else(|reason| {
                self.state.lock().reasons.insert(slot, reason);
                Err(EvidenceError::Declined)
            });
            request.complete(result);
        }
    }

    /// Fails unless the stored copies cover `slot_count` slots. `copy_count` caches their number.
    async fn check_copies(
        &self,
        request: &EvidenceRequest,
        slot_count: u32,
        copy_count: &mut Option<u32>,
    ) -> Result<(), String> {
        let max_count = self.limits.max_slots_per_file;
        // The evidence shows the first copy.
        if slot_count <= max_count {
            return Ok(());
        }
        let copy_count = match *copy_count {
            Some(count) => count,
            None => *copy_count.insert(self.prover.count_copies(request).await),
        };
        if slot_count <= copy_count.saturating_mul(max_count) {
            return Ok(());
        }
        Err(format!(
            "it would be slot number {slot_count} with this content, but stored copies: \
             {copy_count}, and --max-slots-per-file is {max_count}; store another copy, or raise \
             that option"
        ))
    }
}
