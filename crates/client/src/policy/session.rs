//! The state machine of one provider. After any `handle_*` call, and at the time that it returned,
//! the host calls [`Session::advance`] and carries out the actions.

mod confirmation;
mod pending;
mod proofs;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::{ItemResult, Rejection};
use proofledger_types::{
    Bitmap, ChallengeId, Digest, Obligation, OpenChallenge, OwedSlot, Period, Round, SlotId,
    Statement, ValidatorIndex,
};

use self::pending::{Pending, PendingMap, Stage, UnconfirmedReceipts, get_urgent_time};
use super::chain_clock::CheckpointPosition;
use super::status_poller::StatusPoller;
use super::{Context, Route, SessionEvent, SessionProgress, Targets};

/// The most challenges that only a validator's stream vouches for.
const MAX_UNCERTIFIED_CHALLENGES: usize = 16_384;
/// Bounds the share of CPU that scans take under congestion, whatever the backlog.
const SCAN_PAUSE_PER_ENTRY: Duration = Duration::from_micros(10);
/// The shortest pause between scans in a congested or bulk client. Without it, each of thousands of
/// sessions takes that share.
const BUSY_SCAN_PAUSE_ROUNDS: u32 = 4;

/// Evidence to build.
#[derive(Clone, Copy, Debug)]
pub struct Job {
    pub slot: SlotId,
    pub statement: Statement,
    /// Tells a challenge apart from an earlier one with the same identifier and false terms.
    pub version: u32,
    pub is_resend: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BuildOutcome {
    Declined,
    Failed,
}

#[derive(Debug)]
pub enum Action {
    /// Build the evidence, then call `handle_built` or `handle_not_built`.
    Build(Vec<Job>),
    /// Call `handle_status` with the verified answer.
    QueryStatus(ValidatorIndex),
    /// Call `handle_owed_slots` with the list that has this digest.
    FetchOwedSlots {
        count: u32,
        digest: Digest,
    },
    /// Call `handle_content` with the content that more than 1/3 of stake reports.
    FetchContent(Obligation, SlotId),
    /// Call `handle_verdicts` with the verified verdicts.
    FetchVerdicts(Vec<Obligation>),
    /// Call `handle_streamed_challenge` for the challenges that this validator streams.
    Subscribe(ValidatorIndex),
    Report(SessionEvent),
}

/// What a session keeps of its newest certified status.
#[derive(Debug)]
struct CertifiedState {
    position: CheckpointPosition,
    progress: SessionProgress,
    period_seed: Digest,
    challenge_count: u64,
    /// The listed challenges that had no seed yet, in ascending order.
    unseeded_challenges: Box<[ChallengeId]>,
    owed_digest: Digest,
    proved: Bitmap,
}

#[derive(Debug)]
pub struct Session {
    route: Route,
    poller: StatusPoller,
    prove_automatically: bool,
    /// The host limits the evidence in flight, so `pending` need not.
    admits_all_proofs: bool,
    certified: Option<CertifiedState>,
    /// The last verified list, which is of an earlier period while its digest is not the certified.
    owed_slots: Arc<[OwedSlot]>,
    /// The identifiers of `owed_slots`, in which a binary search has fewer cache misses.
    owed_slot_ids: Box<[SlotId]>,
    owed_digest: Digest,
    /// The last period that was reported as opened.
    opened_period: Option<Period>,
    /// Requested proofs that wait for their period or for room in `pending`.
    backlog: BTreeMap<Period, VecDeque<SlotId>>,
    pending: PendingMap,
    /// The entries of `pending` that hold no evidence because it failed or their deadline passed.
    inactive_count: usize,
    uncertified_count: usize,
    next_version: u32,
    /// No entry of `pending` is due before this time.
    next_scan_at: Duration,
    scan_allowed_at: Duration,
    receipts: UnconfirmedReceipts,
    /// When the owed slots and a verdict may next be fetched; `Duration::MAX` during the fetch.
    owed_fetch_at: Duration,
    verdict_fetch_at: Duration,
    /// The validator that streams the challenges, and since when.
    subscription: Option<(ValidatorIndex, Duration)>,
    jobs: Vec<Job>,
    actions: Vec<Action>,
}

impl Session {
    pub fn new(route: Route, prove_automatically: bool) -> Self {
        Self {
            route,
            poller: StatusPoller::default(),
            prove_automatically,
            admits_all_proofs: false,
            certified: None,
            owed_slots: Arc::default(),
            owed_slot_ids: Box::default(),
            owed_digest: Digest::default(),
            opened_period: None,
            backlog: BTreeMap::new(),
            pending: PendingMap::default(),
            inactive_count: 0,
            uncertified_count: 0,
            next_version: 0,
            next_scan_at: Duration::MAX,
            scan_allowed_at: Duration::ZERO,
            receipts: UnconfirmedReceipts::default(),
            owed_fetch_at: Duration::ZERO,
            verdict_fetch_at: Duration::ZERO,
            subscription: None,
            jobs: Vec::new(),
            actions: Vec::new(),
        }
    }

    pub fn get_progress(&self, context: Context) -> Option<SessionProgress> {
        let certified = self.certified.as_ref()?;
        let open = self
            .pending
            .values()
            .filter(|pending| !matches!(pending.stage, Stage::Finished | Stage::Suspended));
        let current_at = context.view.clock.get_current_time(certified.position);
        Some(SessionProgress {
            pending_count: open.count() + self.backlog.values().map(VecDeque::len).sum::<usize>(),
            status_age: context.now.saturating_sub(current_at),
            ..certified.progress
        })
    }

    /// Requests all proofs of a period at once, for a host that limits the evidence in flight.
    pub fn admit_all_proofs(&mut self) {
        self.admits_all_proofs = true;
    }

    /// Returns a lower bound on the deadline of `job`, or `None` if its delivery has ended.
    pub fn get_deadline_round(&mut self, context: Context, job: &Job) -> Option<Round> {
        let window_rounds = context.view.chain.latest_epoch().parameters().response_window_rounds;
        let streamed_round = context.view.clock.head.commit_round + window_rounds;
        Some(find_pending(&mut self.pending, job)?.deadline_round.unwrap_or(streamed_round))
    }

    pub fn is_subscribed(&self, validator: ValidatorIndex) -> bool {
        self.subscription.is_some_and(|(subscribed, _)| subscribed == validator)
    }

    /// Answers a challenge at once, although its terms are only one validator's claim.
    pub fn handle_streamed_challenge(&mut self, context: Context, terms: &OpenChallenge) {
        let known = self.pending.get(&Obligation::Response { challenge: terms.challenge });
        let is_new = self.certified.as_ref().is_some_and(|certified| {
            (terms.challenge >= ChallengeId(certified.challenge_count)
                || certified.unseeded_challenges.binary_search(&terms.challenge).is_ok())
                && known.is_none_or(|known| known.expiry_round.is_some() && !known.has_terms(terms))
        });
        if is_new
            && terms.is_seeded()
            && self.uncertified_count < MAX_UNCERTIFIED_CHALLENGES
            && self.find_owed_index(terms.slot).is_some()
        {
            self.uncertified_count += 1;
            self.start_response(context, terms, false);
        }
    }

    /// Returns the validators to which the submission with the evidence for `jobs` goes.
    pub fn handle_built(&mut self, context: Context, jobs: &[Job]) -> Targets {
        let (mut targets, mut is_budgeted) = (Targets::new(), context.view.is_congested);
        for job in jobs {
            let Some(pending) = find_pending(&mut self.pending, job) else { continue };
            is_budgeted |= pending.is_speculative(context);
            let fanout = pending.choose_fanout(context);
            let mut selected = pending.delivery.select_targets(context.view, &self.route, fanout);
            selected.retain(|validator| !targets.contains(validator));
            targets.append(&mut selected);
        }
        if is_budgeted {
            context.budget.limit_targets(&mut targets);
        }
        for job in jobs {
            if let Some(pending) = find_pending(&mut self.pending, job) {
                pending.record_fanout(context, &targets);
                self.next_scan_at = self.next_scan_at.min(pending.get_due_time(context));
            }
        }
        targets
    }

    pub fn handle_not_built(&mut self, context: Context, job: &Job, outcome: BuildOutcome) {
        let Some(pending) = find_pending(&mut self.pending, job) else { return };
        if outcome == BuildOutcome::Failed || pending.delivery.is_started() {
            pending.record_failure(context);
            self.next_scan_at = self.next_scan_at.min(pending.get_due_time(context));
        } else {
            self.finish_obligation(job.statement.obligation, None);
        }
    }

    /// Handles the result of one item. A request that failed counts as `NotReady`.
    pub fn handle_result(
        &mut self,
        context: Context,
        job: &Job,
        validator: ValidatorIndex,
        result: ItemResult,
    ) {
        let obligation = job.statement.obligation;
        let Some(pending) = find_pending(&mut self.pending, job) else { return };
        // A certified status shows that the provider is registered, so the validator is behind.
        let result = match result {
            ItemResult::Rejected { reason: Rejection::UnknownSigner } => {
                ItemResult::Rejected { reason: Rejection::NotReady }
            }
            other => other,
        };
        pending.record_result(context, validator, result);
        self.receipts.add_obligation(pending);
        if result == ItemResult::Receipted {
            for dissenter in pending.delivery.iter_dissenters(result) {
                self.route.add_suspect(context, dissenter);
            }
        }
        if !pending.delivery.is_agreed(context.view, result) {
            self.next_scan_at = self.next_scan_at.min(pending.get_due_time(context));
            return;
        }
        let event = match result {
            // Validators forget old obligations, and then call even a counted one too late.
            _ if pending.is_counted => SessionEvent::Confirmed { obligation },
            ItemResult::Rejected { reason: Rejection::TooLate } => {
                SessionEvent::TooLate { obligation }
            }
            // The stream may have lied about the terms, so the certified ones get another attempt.
            ItemResult::Rejected { .. } if !pending.is_certified() => {
                pending.stage = Stage::AwaitingTerms;
                return;
            }
            ItemResult::Rejected { reason } => SessionEvent::Rejected { obligation, reason },
            _ => SessionEvent::Confirmed { obligation },
        };
        self.finish_obligation(obligation, Some(event));
    }

    /// Starts what is due.
    pub fn handle_timeout(&mut self, context: Context) {
        self.route.expire_suspects(context.now);
        if context.now < self.next_scan_at.max(self.scan_allowed_at) {
            return;
        }
        let mut pause = SCAN_PAUSE_PER_ENTRY * self.pending.len() as u32;
        if !context.view.is_congested {
            pause = pause.min(2 * context.view.timing.round_interval);
        }
        if context.view.is_congested || context.view.is_bulk_sender {
            pause = pause.max(BUSY_SCAN_PAUSE_ROUNDS * context.view.timing.round_interval);
        }
        self.scan_allowed_at = context.now + pause;
        (self.next_scan_at, self.inactive_count) = (Duration::MAX, 0);
        let mut closed = Vec::new();
        for (&obligation, pending) in &mut self.pending {
            self.inactive_count +=
                usize::from(pending.failure_count > 0 || pending.stage == Stage::AwaitingVerdict);
            if pending.stage == Stage::AwaitingVerdict {
                closed.extend((context.now >= self.verdict_fetch_at).then_some(obligation));
                self.next_scan_at = self.next_scan_at.min(self.verdict_fetch_at);
                continue;
            }
            if context.now >= pending.get_due_time(context) && pending.try_reserve_fanout(context) {
                pending.start_build(context, obligation, &mut self.jobs, &mut self.actions);
            }
            self.next_scan_at = self.next_scan_at.min(pending.get_due_time(context));
        }
        // Only adjacent proofs share a submission, and only adjacent verdicts a request.
        self.jobs.sort_by_key(|job| job.statement.obligation);
        closed.sort_unstable();
        if !closed.is_empty() {
            self.verdict_fetch_at = Duration::MAX;
            self.actions.push(Action::FetchVerdicts(closed));
        }
    }

    /// Returns the actions to carry out, and when to call `handle_timeout`.
    pub fn advance(&mut self, context: Context) -> (Vec<Action>, Duration) {
        let owed_fetch_at = self.open_period(context);
        self.admit_backlog(context);
        let (source, rotation_at) = self.route.select_stream_source(context);
        if !self.is_subscribed(source) {
            self.subscription = Some((source, context.now));
            self.actions.push(Action::Subscribe(source));
        }
        let is_period_needed = self.backlog.keys().next().copied() > self.opened_period;
        let receipt_at =
            self.receipts.oldest_time.filter(|_| !self.can_defer_confirmation(context));
        let needed_since = is_period_needed.then_some(Duration::ZERO).or(receipt_at);
        let (targets, query_at) = self.poller.poll_query(context, &self.route, needed_since);
        self.actions.extend(targets.into_iter().map(Action::QueryStatus));
        if !self.jobs.is_empty() {
            self.actions.push(Action::Build(std::mem::take(&mut self.jobs)));
        }
        let scan_at = self.next_scan_at.max(self.scan_allowed_at);
        (
            std::mem::take(&mut self.actions),
            query_at.min(scan_at).min(owed_fetch_at).min(rotation_at),
        )
    }

    /// Under congestion, confirmation waits for the routine refresh, unless that could come after
    /// the urgent time or the backlog waits for room in `pending`.
    fn can_defer_confirmation(&self, context: Context) -> bool {
        let urgent_at = get_urgent_time(context, self.receipts.earliest_deadline_round);
        context.view.is_congested
            && self.backlog.is_empty()
            && context.now + context.view.timing.poll_interval < urgent_at
    }

    fn start_response(&mut self, context: Context, terms: &OpenChallenge, is_certified: bool) {
        let &OpenChallenge { challenge, slot, seed, earliest_deadline_round, .. } = terms;
        let opening = terms.get_opening();
        self.report_event(SessionEvent::ChallengeLearned { challenge, slot, opening });
        self.next_version = self.next_version.wrapping_add(1);
        let mut pending = Pending::new(context, slot, seed);
        pending.version = self.next_version;
        pending.is_shared = terms.opening.is_some();
        pending.deadline_round = is_certified.then_some(earliest_deadline_round);
        pending.content = self.find_owed_index(slot).map(|index| self.owed_slots[index].content);
        let obligation = Obligation::Response { challenge };
        if pending.content.is_some() {
            pending.start_build(context, obligation, &mut self.jobs, &mut self.actions);
        } else {
            // A list of owed slots that is on its way is cheaper than one query per challenge.
            pending.delivery.due_at = context.now + context.view.timing.query_interval;
            self.next_scan_at = self.next_scan_at.min(pending.get_due_time(context));
        }
        self.pending.insert(obligation, pending);
    }

    /// A challenge keeps its entry while a status can list it as open, so that it is learned once.
    fn finish_obligation(&mut self, obligation: Obligation, event: Option<SessionEvent>) {
        if let Obligation::Proof { .. } = obligation {
            self.pending.swap_remove(&obligation);
        } else if let Some(pending) = self.pending.get_mut(&obligation) {
            pending.stage = Stage::Finished;
        }
        self.actions.extend(event.map(Action::Report));
    }

    fn find_owed_index(&self, slot: SlotId) -> Option<usize> {
        self.owed_slot_ids.binary_search(&slot).ok()
    }

    fn report_event(&mut self, event: SessionEvent) {
        self.actions.push(Action::Report(event));
    }
}

/// Returns the entry for `job`, unless its delivery has ended.
fn find_pending<'a>(pending: &'a mut PendingMap, job: &Job) -> Option<&'a mut Pending> {
    let pending = pending.get_mut(&job.statement.obligation)?;
    (pending.is_active() && pending.version == job.version).then_some(pending)
}
