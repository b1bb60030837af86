//! The state machine of one provider. After any `handle_*` call, and at the time that it returned,
//! the host calls [`Session::advance`] and carries out the actions.

mod admission;
mod answers;
mod confirmation;
mod heartbeats;
mod pending;
mod proofs;
mod spreading;
mod stream_budget;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use proofledger_types::api::LoadTable;
use proofledger_types::margins::SESSION_LAG_ROUNDS;
use proofledger_types::{
    Bitmap, CertifiedSubmission, Digest, EpochIndex, MAX_STATUS_OPENINGS, Obligation,
    OpenChallenge, OwedSlot, Period, ProviderId, Round, SeededOpening, SlotContent, SlotId,
    Statement, ValidatorId,
};

use self::admission::Admission;
use self::pending::{Pending, PendingMap, Stage};
use self::spreading::ProofSchedule;
use self::stream_budget::StreamBudget;
use super::sender::{Deadline, Sender};
use super::status_poller::StatusPoller;
use super::{
    Attempt, CheckpointPosition, Context, Job, NetworkView, Route, SessionEvent, SessionProgress,
    StreamedOpening,
};

/// After this many bytes of events that start no response, or that share the link with a late status,
/// the stream is closed until the next status, which gives the same challenges in far fewer bytes.
const MAX_UNUSED_BYTES: usize = 128 << 10;
/// A shorter event counts as this long, because it takes CPU time too.
const MIN_EVENT_BYTES: usize = 512;
/// A stream that sends more new openings without endorsements between two statuses loses its turn.
/// They cost a faulty validator nothing, and one suffices to bring the status forward.
const MAX_UNENDORSED_EVENTS: usize = 16;
/// No further proof is built while the unconfirmed submissions have this size.
const MAX_RETAINED_BYTES: usize = 16 << 20;
/// Bounds the share of CPU that scans take, whatever the number of entries.
const SCAN_PAUSE_PER_ENTRY: Duration = Duration::from_micros(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BuildOutcome {
    Declined,
    Failed,
}

#[derive(Debug)]
pub enum Action {
    /// Build the evidence, then call `handle_built` or `handle_not_built`.
    Build(Vec<Job>),
    /// Call `handle_answer` exactly once, also if the request fails.
    Send(Attempt),
    /// Call `handle_status` with the verified answer.
    QueryStatus(ValidatorId),
    /// Call `handle_load_table` if the validator answers.
    QueryLoad(ValidatorId),
    /// Call `handle_owed_slots` with the list that has this digest.
    FetchOwedSlots {
        count: u32,
        digest: Digest,
    },
    /// Call `handle_content` with the content that more than 1/3 of stake reports.
    FetchContent(Obligation, SlotId),
    /// Call `handle_verdicts` with the verified verdicts.
    FetchVerdicts(Vec<Obligation>),
    /// Call `handle_streamed_opening` for the openings that this validator streams.
    Subscribe(ValidatorId),
    /// Mark the validator as failing, because it answers no request while another does.
    Avoid(ValidatorId),
    Report(SessionEvent),
    /// The receipt covers the obligations of the confirmations that follow.
    ReportCertified(Arc<CertifiedSubmission>),
}

/// What a session keeps of its newest certified status.
#[derive(Debug)]
struct CertifiedState {
    position: CheckpointPosition,
    /// The epoch that runs after the checkpoint.
    epoch: EpochIndex,
    progress: SessionProgress,
    period_seed: Digest,
    period_opened_round: Round,
    /// The `sequence` of the first opening that is seeded after the checkpoint.
    opening_count: u64,
    owed_digest: Digest,
    proved: Bitmap,
    /// Statuses have shown the period's deadline moving.
    is_postponed: bool,
    provider: ProviderId,
    provider_count: u32,
    is_heartbeat_required: bool,
}

#[derive(Debug)]
pub struct Session {
    sender: Sender,
    poller: StatusPoller,
    prove_automatically: bool,
    proof_schedule: ProofSchedule,
    /// The host waits for [`Self::has_room`] after it has built a proof, instead of before.
    admits_all_proofs: bool,
    certified: Option<CertifiedState>,
    /// That of the view's newest checkpoint when the session last looked.
    generation: u32,
    /// The last verified list, which is of an earlier period while its digest is not the certified.
    owed_slots: Arc<[OwedSlot]>,
    /// The identifiers of `owed_slots`, in which a binary search has fewer cache misses.
    owed_slot_ids: Box<[SlotId]>,
    owed_digest: Digest,
    /// `PeriodOpened` was reported for the certified period.
    is_period_open: bool,
    /// Requested proofs that wait for their period or for room.
    backlog: BTreeMap<Period, VecDeque<SlotId>>,
    pending: PendingMap,
    /// The entries of `pending` that are due a final event. A scan would hold up responses.
    unfinished_count: usize,
    /// The proofs that the host is building.
    building_count: usize,
    /// The responses that the stream has started since the last status.
    streamed_count: usize,
    /// The bytes since then that count toward [`MAX_UNUSED_BYTES`].
    unused_byte_count: usize,
    /// Those of them whose events had no new endorsed opening.
    useless_byte_count: usize,
    /// The events since then that count toward [`MAX_UNENDORSED_EVENTS`].
    unendorsed_event_count: usize,
    /// Since when the stream has needed the next status, to confirm an opening or to be opened again.
    status_needed_at: Option<Duration>,
    admission: Admission,
    next_version: u32,
    /// No entry of `pending` needs its evidence or its verdict requested before this time.
    next_scan_at: Duration,
    scan_allowed_at: Duration,
    /// The time of the oldest plain receipt that a new checkpoint could confirm.
    oldest_receipt_at: Option<Duration>,
    /// When the owed slots and a verdict may next be fetched; `Duration::MAX` during the fetch.
    owed_fetch_at: Duration,
    verdict_fetch_at: Duration,
    /// Consecutive failures to fetch the owed slots.
    owed_failure_count: u32,
    /// The validator that streams the challenges, and since when.
    subscription: Option<(ValidatorId, Duration)>,
    stream_budget: StreamBudget,
    jobs: Vec<Job>,
}

impl Session {
    pub fn new(route: Route, prove_automatically: bool) -> Self {
        Self {
            sender: Sender::new(route),
            poller: StatusPoller::default(),
            prove_automatically,
            proof_schedule: ProofSchedule::default(),
            admits_all_proofs: false,
            certified: None,
            generation: 0,
            owed_slots: Arc::default(),
            owed_slot_ids: Box::default(),
            owed_digest: Digest::default(),
            is_period_open: false,
            backlog: BTreeMap::new(),
            pending: PendingMap::default(),
            unfinished_count: 0,
            building_count: 0,
            streamed_count: 0,
            unused_byte_count: 0,
            useless_byte_count: 0,
            unendorsed_event_count: 0,
            status_needed_at: None,
            admission: Admission::default(),
            next_version: 0,
            next_scan_at: Duration::MAX,
            scan_allowed_at: Duration::ZERO,
            oldest_receipt_at: None,
            owed_fetch_at: Duration::ZERO,
            verdict_fetch_at: Duration::ZERO,
            owed_failure_count: 0,
            subscription: None,
            stream_budget: StreamBudget::default(),
            jobs: Vec::new(),
        }
    }

    pub fn get_progress(&self, context: Context) -> Option<SessionProgress> {
        let certified = self.certified.as_ref()?;
        let current_at = context.view.clock.get_current_time(certified.position);
        Some(SessionProgress {
            pending_count: self.unfinished_count
                + self.backlog.values().map(VecDeque::len).sum::<usize>(),
            proof_start_round: self.proof_schedule.start_round.filter(|_| self.is_period_open),
            status_age: context.now.saturating_sub(current_at),
            ..certified.progress
        })
    }

    /// Stands for the receipts that raise the limit on the bytes in flight to 512 KiB.
    #[cfg(test)]
    pub(super) fn assume_fast_uplink(&mut self) {
        self.sender.set_uplink_limit(512 << 10);
    }

    pub(crate) fn has_overdue_batch(&self) -> bool {
        self.sender.has_overdue_batch()
    }

    pub fn route(&self) -> &Route {
        &self.sender.route
    }

    /// Requests all proofs of a period at once, for a host that waits for [`Self::has_room`].
    pub fn admit_all_proofs(&mut self) {
        self.admits_all_proofs = true;
    }

    /// Sets whether automatic proofs wait for the provider's offset. `false` sends those that wait.
    pub fn set_spreading(&mut self, is_enabled: bool) {
        self.proof_schedule.is_enabled = is_enabled;
    }

    /// Returns whether the session can keep another proof until it is confirmed.
    pub fn has_room(&self) -> bool {
        self.sender.retained_bytes < MAX_RETAINED_BYTES
    }

    /// Returns a lower bound on the deadline of `job`, or `None` if its evidence is not needed.
    pub fn get_deadline_round(&self, context: Context, job: &Job) -> Option<Round> {
        let pending = self.pending.get(&job.statement.obligation)?;
        (pending.stage == Stage::Building && pending.version == job.version)
            .then(|| self.get_deadline(context, pending).round)
    }

    fn get_deadline(&self, Context { view, .. }: Context, pending: &Pending) -> Deadline {
        let (config, rounds) = (view.config(), view.clock.refine_estimate(self.sender.rounds));
        let margin_rounds = config.min_author_promise_rounds + SESSION_LAG_ROUNDS;
        let certifiable_until =
            rounds.get_time_before(&view.timing, pending.deadline_round, margin_rounds);
        let window_rounds = config.parameters.response_window_rounds;
        // A deadline that keeps moving is later than the last status shows, but a challenge's may not be.
        let is_postponed = self.certified.as_ref().is_some_and(|certified| certified.is_postponed);
        let postponed_rounds = if is_postponed && pending.is_proof { window_rounds / 2 } else { 0 };
        Deadline {
            round: pending.deadline_round,
            priority_round: pending.deadline_round.saturating_add(postponed_rounds),
            certifiable_until,
        }
    }

    /// Returns whether the host should ask all validators for their rounds while certificates are late.
    /// Where that exceeds a sample, only evidence whose deadline may be near justifies it.
    pub fn needs_round_bound(&self, view: &NetworkView) -> bool {
        self.sender.has_overdue_batch()
            || self.sender.retained_bytes > 0 && view.get_sample_size() == view.committee().size()
    }

    /// Returns whether the session needs the large status that `validator` is sending. If no session
    /// does, the host can cancel the request and call [`Self::handle_cancelled_status`].
    pub fn needs_large_status(&self, context: Context, validator: ValidatorId) -> bool {
        self.poller.needs_large_answer(context, validator)
    }

    pub fn handle_cancelled_status(&mut self, validator: ValidatorId) {
        self.poller.record_cancellation(validator);
    }

    /// Returns the lowest `sequence` that a stream must deliver. The status has all earlier openings.
    pub fn get_stream_cursor(&self) -> u64 {
        self.certified.as_ref().map_or(0, |certified| certified.opening_count)
    }

    /// Returns whether `owed_slots` is the list of the newest status.
    fn has_owed_slots(&self) -> bool {
        self.certified.as_ref().is_some_and(|certified| certified.owed_digest == self.owed_digest)
    }

    pub fn is_subscribed(&self, validator: ValidatorId) -> bool {
        self.subscription.is_some_and(|(subscribed, _)| subscribed == validator)
    }

    /// Answers an endorsed opening at once. Any other only brings the next status forward.
    pub fn handle_streamed_opening(&mut self, context: Context, streamed: &StreamedOpening) {
        let Some(certified) = &self.certified else { return };
        self.stream_budget.has_event = true;
        let SeededOpening { provider, content, terms } = streamed.opening;
        let is_after_status = streamed.opening.get_sequence() >= certified.opening_count;
        let is_endorsed = streamed.endorsed_generation == Some(certified.position.generation);
        let is_new = provider == certified.provider
            && is_after_status
            && !self.pending.contains_key(&Obligation::Response { challenge: terms.challenge });
        let is_used = is_new && is_endorsed && self.streamed_count < MAX_STATUS_OPENINGS;
        self.unendorsed_event_count += usize::from(is_after_status && !is_endorsed);
        if is_used {
            self.streamed_count += 1;
            self.start_response(context, &terms, Some(content));
        } else if is_new {
            self.status_needed_at.get_or_insert(context.now);
        }
        let byte_count = streamed.byte_count.max(MIN_EVENT_BYTES);
        if !is_new || !is_endorsed {
            self.useless_byte_count += byte_count;
        }
        if !is_used || self.poller.is_status_late(context) {
            self.unused_byte_count += byte_count;
        }
        if self.is_stream_paused() {
            // A closed stream is not blamed for hidden challenges, so junk must not close it for free.
            if let Some((source, _)) = self.subscription.take()
                && self.has_useless_stream()
            {
                self.sender.route.add_suspect(context, source);
            }
            self.status_needed_at.get_or_insert(context.now);
        }
    }

    /// Avoids `source`, whose stream was invalid.
    pub fn suspect_source(&mut self, context: Context, source: ValidatorId) {
        self.sender.route.add_suspect(context, source);
    }

    /// Returns whether the stream stays closed until the next status.
    fn is_stream_paused(&self) -> bool {
        self.unused_byte_count > MAX_UNUSED_BYTES
            || self.unendorsed_event_count > MAX_UNENDORSED_EVENTS
    }

    /// Returns whether the session has closed its stream, and blames the source for that.
    pub fn has_useless_stream(&self) -> bool {
        self.is_stream_paused()
            && (self.useless_byte_count > MAX_UNUSED_BYTES / 2
                || self.unendorsed_event_count > MAX_UNENDORSED_EVENTS)
    }

    pub fn handle_load_table(
        &mut self,
        context: Context,
        source: ValidatorId,
        table: Arc<LoadTable>,
    ) {
        self.sender.handle_load_table(context, source, table);
    }

    /// Starts what is due.
    pub fn handle_timeout(&mut self, context: Context) {
        self.sender.route.expire_suspects(context.now);
        self.sender.handle_timeout(context);
        self.admit_backlog(context);
        self.admit_queued(context);
        if context.now < self.next_scan_at.max(self.scan_allowed_at) {
            return;
        }
        self.scan_allowed_at = context.now + SCAN_PAUSE_PER_ENTRY * self.pending.len() as u32;
        self.next_scan_at = Duration::MAX;
        let (mut entries, mut closed) = (std::mem::take(&mut self.pending), Vec::new());
        for (&obligation, pending) in &mut entries {
            match pending.stage {
                Stage::AwaitingVerdict if context.now >= self.verdict_fetch_at => {
                    closed.push(obligation);
                }
                Stage::AwaitingVerdict => self.schedule_scan(self.verdict_fetch_at),
                Stage::Idle(time) if context.now < time => self.schedule_scan(time),
                Stage::Idle(_) => self.start_build(context, obligation, pending),
                _ => {}
            }
        }
        self.pending = entries;
        // Only adjacent proofs share a submission, and only adjacent verdicts a request.
        self.jobs.sort_by_key(|job| job.statement.obligation);
        closed.sort_unstable();
        if !closed.is_empty() {
            self.verdict_fetch_at = Duration::MAX;
            self.push_action(Action::FetchVerdicts(closed));
        }
    }

    /// Returns the actions to carry out, and when to call `handle_timeout`.
    pub fn advance(&mut self, context: Context) -> (Vec<Action>, Duration) {
        let Context { now, view } = context;
        self.follow_restart(context);
        let mut timeout_at = now + view.timing.query_interval;
        if view.clock.is_synced() || view.clock.is_usable(now, view.get_hedge_delay()) {
            timeout_at = self.open_period(context).min(self.poll_status(context));
            timeout_at = timeout_at.min(self.update_subscription(context));
            timeout_at = timeout_at.min(self.sender.send_queued(context));
        }
        if !self.jobs.is_empty() {
            let jobs = std::mem::take(&mut self.jobs);
            self.push_action(Action::Build(jobs));
        }
        let scan_at = self.next_scan_at.max(self.scan_allowed_at);
        let can_admit = self.can_admit_backlog(context) || self.can_admit_queued();
        let timeout_at = if can_admit { now } else { timeout_at.min(scan_at) };
        (std::mem::take(&mut self.sender.actions), timeout_at)
    }

    /// Opens, moves or closes the stream. Returns when to call again.
    fn update_subscription(&mut self, context: Context) -> Duration {
        let Context { now, view } = context;
        let (source, rotation_at) = self.sender.route.select_stream_source(context);
        // A stream would delay the list of owed slots on a slow link.
        let can_start = self.has_owed_slots() && !self.is_stream_paused();
        if self.is_subscribed(source) || self.subscription.is_none() && !can_start {
            return rotation_at;
        }
        // Without new certificates, only a stream shows challenges.
        if view.get_input_time(now) < view.get_stall_time() {
            if self.subscription.take().is_some() {
                self.stream_budget.record_change(context);
            }
            let opening_at = self.stream_budget.get_opening_time(context);
            if now < opening_at {
                return opening_at.min(rotation_at);
            }
        }
        (self.subscription, self.stream_budget.has_event) = (Some((source, now)), false);
        self.push_action(Action::Subscribe(source));
        rotation_at
    }

    /// Drops the status, all evidence and all receipts once the client has learned of a restart. Whatever
    /// the next status lacks is then built and sent again.
    fn follow_restart(&mut self, Context { view, .. }: Context) {
        let generation = view.clock.head.generation;
        if std::mem::replace(&mut self.generation, generation) == generation {
            return;
        }
        if let Some(certified) = self.certified.take().filter(|_| self.is_period_open) {
            let proved = certified.proved.iter_ones().map(|index| self.owed_slot_ids[index]);
            let proved = VecDeque::from_iter(proved.filter(|_| !self.prove_automatically));
            if !proved.is_empty() {
                self.backlog.entry(certified.progress.period).or_default().extend(proved);
            }
        }
        for obligation in Vec::from_iter(self.pending.keys().copied()) {
            self.remove_pending(obligation);
            if let Obligation::Proof { slot, period } = obligation {
                self.backlog.entry(period).or_default().push_back(slot);
            }
        }
        self.prune_admission_queue();
        self.proof_schedule.clear_period();
        (self.poller, self.subscription, self.is_period_open) = Default::default();
        self.oldest_receipt_at = None;
    }

    fn poll_status(&mut self, context: Context) -> Duration {
        let is_period_needed = self.backlog.keys().next().copied() > self.get_open_period();
        let claim_times =
            [self.oldest_receipt_at, self.status_needed_at, self.get_heartbeat_poll_time()];
        let oldest_claim_at = claim_times.into_iter().flatten().min();
        let needed_since = is_period_needed.then_some(Duration::ZERO).or(oldest_claim_at);
        let (targets, query_at) = self.poller.poll_query(context, &self.sender.route, needed_since);
        self.sender.actions.extend(targets.into_iter().map(Action::QueryStatus));
        query_at
    }

    fn create_pending(&mut self, context: Context, slot: SlotId, seed: Digest) -> Pending {
        self.next_version = self.next_version.wrapping_add(1);
        Pending::new(context.now, self.next_version, slot, seed)
    }

    /// Replaces any entry with the same identifier, and returns the new one.
    fn start_response(
        &mut self,
        context: Context,
        terms: &OpenChallenge,
        content: Option<SlotContent>,
    ) -> &mut Pending {
        let &OpenChallenge { challenge, slot, seed, .. } = terms;
        let (obligation, opening) = (Obligation::Response { challenge }, terms.get_opening());
        self.remove_pending(obligation);
        self.report_event(SessionEvent::ChallengeLearned { challenge, slot, opening });
        let mut pending = self.create_pending(context, slot, seed);
        pending.is_shared = terms.opening.is_some();
        pending.extent_index = terms.extent_index;
        pending.seeded_round = terms.get_seeded_round();
        pending.deadline_round = terms.earliest_deadline_round;
        pending.content =
            content.or_else(|| Some(self.owed_slots[self.find_owed_index(slot)?].content));
        if pending.content.is_some() {
            self.start_build(context, obligation, &mut pending);
        } else {
            // A list of owed slots that is on its way is cheaper than one query per challenge.
            let due_at = context.now + context.view.timing.query_interval;
            self.set_stage(&mut pending, Stage::Idle(due_at));
        }
        self.pending.entry(obligation).or_insert(pending)
    }

    fn start_build(&mut self, context: Context, obligation: Obligation, pending: &mut Pending) {
        let is_admitted = self.admit_build(obligation, pending);
        let Pending { slot, seed, version, extent_index, .. } = *pending;
        let Some(content) = pending.content.filter(|_| is_admitted) else { return };
        let shared_slot = pending.is_shared.then_some(slot);
        let epoch = context.view.chain.latest_epoch();
        let statement = Statement {
            shared_slot,
            extent_index,
            omits_tuple_leaf: !epoch.config().requires_tuple_leaf,
            ..Statement::new(obligation, seed, content, epoch.get_slot_scheme(slot))
        };
        self.building_count += usize::from(matches!(obligation, Obligation::Proof { .. }));
        self.jobs.push(Job { slot, statement, version });
    }

    /// Every change of a stage goes through here, so that the sender and the scan learn of it.
    fn set_stage(&mut self, pending: &mut Pending, stage: Stage) {
        if let Stage::Sending((id, _)) = std::mem::replace(&mut pending.stage, stage) {
            self.sender.release_item(id);
        }
        let is_unfinished = !pending.is_confirmed && stage != Stage::Finished;
        self.unfinished_count += usize::from(is_unfinished);
        self.unfinished_count -=
            usize::from(std::mem::replace(&mut pending.is_unfinished, is_unfinished));
        match stage {
            Stage::Idle(time) => self.schedule_scan(time),
            Stage::AwaitingVerdict => self.schedule_scan(self.verdict_fetch_at),
            _ => {}
        }
    }

    /// Applies `update` to the entry for `obligation`, if there is one.
    fn update_pending<T>(
        &mut self,
        obligation: Obligation,
        update: impl FnOnce(&mut Self, &mut Pending) -> T,
    ) -> Option<T> {
        let mut entries = std::mem::take(&mut self.pending);
        let entry = entries.get_mut(&obligation);
        let updated = entry.map(|pending| (update(self, pending), pending.stage));
        // A challenge keeps its entry while a status can list it as open, so that it is learned once.
        if let (Some((_, Stage::Finished)), Obligation::Proof { .. }) = (&updated, obligation) {
            entries.swap_remove(&obligation);
        }
        self.pending = entries;
        updated.map(|(output, _)| output)
    }

    fn remove_pending(&mut self, obligation: Obligation) {
        if let Some(mut pending) = self.pending.swap_remove(&obligation) {
            self.set_stage(&mut pending, Stage::Finished);
        }
    }

    fn report_confirmed(&mut self, obligation: Obligation, pending: &mut Pending, stage: Stage) {
        let was_confirmed = std::mem::replace(&mut pending.is_confirmed, true);
        self.set_stage(pending, stage);
        if !was_confirmed {
            self.report_event(SessionEvent::Confirmed { obligation });
        }
    }

    fn schedule_scan(&mut self, time: Duration) {
        self.next_scan_at = self.next_scan_at.min(time);
    }

    fn find_owed_index(&self, slot: SlotId) -> Option<usize> {
        self.owed_slot_ids.binary_search(&slot).ok()
    }

    fn push_action(&mut self, action: Action) {
        self.sender.actions.push(action);
    }

    fn report_event(&mut self, event: SessionEvent) {
        self.push_action(Action::Report(event));
    }
}
