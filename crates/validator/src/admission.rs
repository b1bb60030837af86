//! Turns a client's request into batches, and their outcomes into results and receipts.

mod challenge_allowance;
mod challenge_budget;
mod forged_evidence;
mod forwarding;
mod response;

use std::iter::zip;
use std::sync::{Arc, Mutex};

use proofledger_ledger::{
    ItemCheck, Ledger, SharedLedger, forbids_forged_evidence, may_take_effect,
};
use proofledger_types::api::{ItemResult, NodePhase, Rejection, SubmitRequest};
use proofledger_types::{
    Domain, Epoch, KeyIndex, OpenChallenge, OrderedSubmission, PublicKey, Round, Signature,
    SignedMessage, SigningKey, Submission, SubmissionBody, encode,
};

use self::challenge_budget::ChallengeBudget;
pub use self::challenge_budget::Congestion;
pub use self::forwarding::PendingEvidence;
use self::response::CheckedSubmission;
pub use self::response::PendingRequest;
use crate::mempool::{Batch, Priority};

/// Bounds the working memory of a batch verification, which stays in its thread's heap.
const MAX_SIGNATURES_PER_CHECK: usize = 512;

/// The client-facing part of a validator. It is cheap to clone and may run on any thread.
#[derive(Clone)]
pub struct Admission {
    epoch: Arc<Epoch>,
    signing_key: Arc<SigningKey>,
    ledger: SharedLedger,
    challenge_budget: Arc<Mutex<ChallengeBudget>>,
}

/// A submission with what the ledger says about it.
struct Inspection<'a> {
    body: &'a SubmissionBody,
    signature: Option<Signature>,
    key_index: KeyIndex,
    /// The key that the one at `key_index` has replaced, if a client sent the submission. It is `None`
    /// for evidence, which still counts under that key through a validator that lags.
    replaced_key: Option<PublicKey>,
    /// The key that must verify `signature`, or why the whole submission is rejected.
    signer_key: Result<Option<PublicKey>, Rejection>,
    /// One per item.
    checks: Vec<ItemCheck>,
    /// Only the admissible items may be ordered, because another is or may be forged.
    omits_items: bool,
    /// The challenge that a response answers.
    terms: Option<OpenChallenge>,
    priority: Priority,
    /// The ledger's limit on new openings may reject the challenges by the time they are ordered.
    is_near_opening_limit: bool,
    period_deadline: Round,
}

/// A body with its signature and the index of the signing key. A client names no index, because
/// only its current key is admitted.
type SignedBody<'a> = (&'a SubmissionBody, Option<Signature>, Option<KeyIndex>);

impl Inspection<'_> {
    fn is_admissible(&self) -> bool {
        self.signer_key.is_ok() && self.checks.iter().any(|check| check.is_admissible())
    }

    fn count_admissible(&self) -> usize {
        self.checks.iter().filter(|check| check.is_admissible()).count()
    }
}

impl Admission {
    pub fn new(epoch: Arc<Epoch>, signing_key: SigningKey, ledger: SharedLedger) -> Self {
        let challenge_budget = Arc::new(ChallengeBudget::new(epoch.committee().size()).into());
        Self { epoch, signing_key: Arc::new(signing_key), ledger, challenge_budget }
    }

    pub(crate) fn ledger(&self) -> &SharedLedger {
        &self.ledger
    }

    /// Checks each item against the evaluated state. The host passes each batch to
    /// `Sequencer::handle_batch`, and their outcomes to [`Self::finish_request`].
    ///
    /// The host has enforced `MAX_SUBMIT_BYTES` and `MAX_SUBMIT_ITEMS`. `phase` is the sequencer's,
    /// and `congestion` is its `get_congestion`.
    pub fn admit_request(
        &self,
        request: SubmitRequest,
        phase: NodePhase,
        congestion: Congestion,
    ) -> (PendingRequest, Vec<Batch>) {
        let SubmitRequest { submissions, wait_for_commit } = request;
        let submissions = submissions.into_iter().map(CheckedSubmission::new).collect();
        let mut pending = PendingRequest { submissions, wait_for_commit, ..Default::default() };
        let is_checked = |&index: &usize| {
            let is_evidence =
                pending.submissions[index].submission.body.get_obligation(0).is_some();
            phase == NodePhase::Ready || is_evidence && phase.admits_evidence()
        };
        let indexes = Vec::from_iter((0..pending.submissions.len()).filter(is_checked));
        let batches = self.admit_submissions(&mut pending, &indexes, congestion);
        if phase != NodePhase::Ready {
            // The ledger may be stale, so none of its rejections is final.
            for check in pending.submissions.iter_mut().flat_map(|checked| &mut checked.checks) {
                if matches!(check, ItemCheck::Decided(ItemResult::Rejected { .. })) {
                    *check = reject(Rejection::NotReady);
                }
            }
        }
        (pending, batches)
    }

    /// Checks again the [early responses](PendingRequest::has_early_responses) whose challenges the
    /// ledger now knows. The outcomes of the returned batches follow those of the earlier ones.
    pub fn admit_early_responses(&self, pending: &mut PendingRequest) -> Vec<Batch> {
        let ledger = self.ledger.read();
        let is_due = |checked: &CheckedSubmission| {
            checked.is_early()
                && ledger.recheck_item(&checked.submission.body, 0) != checked.checks[0]
        };
        let indexes =
            (0..pending.submissions.len()).filter(|&index| is_due(&pending.submissions[index]));
        let indexes = Vec::from_iter(indexes);
        drop(ledger);
        self.admit_submissions(pending, &indexes, Congestion::None)
    }

    fn admit_submissions(
        &self,
        pending: &mut PendingRequest,
        indexes: &[usize],
        congestion: Congestion,
    ) -> Vec<Batch> {
        if indexes.is_empty() {
            return Vec::new();
        }
        let submissions = indexes.iter().map(|&index| &pending.submissions[index].submission);
        let (mut batches, mut results) = (Vec::<Batch>::new(), Vec::with_capacity(indexes.len()));
        let mut market_batch_index = None;
        for inspection in self.check_submissions(submissions, congestion) {
            let batch_index = inspection.is_admissible().then(|| match inspection.body {
                SubmissionBody::Market { .. } => *market_batch_index.get_or_insert(batches.len()),
                _ => batches.len(),
            });
            let Inspection { period_deadline, key_index, omits_items, .. } = inspection;
            let Inspection { body, signature, signer_key, mut checks, terms, priority, .. } =
                inspection;
            if let Some(batch_index) = batch_index {
                if batch_index == batches.len() {
                    batches.push(pending.create_batch(body, priority));
                }
                if omits_items {
                    batches[batch_index].add_admissible_proofs(body, &checks);
                } else {
                    let encoding = OrderedSubmission::encode_parts(body, signature, key_index);
                    // The mempool counts the length, so the buffer keeps no spare capacity.
                    let encoding = encoding.into_boxed_slice().into();
                    batches[batch_index].add_submission(body, encoding, &checks, terms);
                }
            } else if let Err(reason) = signer_key {
                // Shedding must not keep a customer from confirming the challenges that are filed.
                let is_kept = |check: &ItemCheck| match reason {
                    Rejection::Overloaded => {
                        matches!(check, ItemCheck::Decided(ItemResult::Filed { .. }))
                    }
                    // The item may have had its result before the rotation.
                    Rejection::UnauthorizedKey => match *check {
                        // The ledger cannot tell whether the item has taken effect.
                        ItemCheck::Decided(ItemResult::Rejected {
                            reason:
                                Rejection::Undecided | Rejection::SequenceUsed | Rejection::TooLate,
                        }) => true,
                        ItemCheck::Decided(ItemResult::Rejected { reason }) => {
                            body.is_operation() && reason.uses_sequence()
                        }
                        ItemCheck::Decided(_) => true,
                        ItemCheck::Admissible { .. } => false,
                    },
                    // No later version lifts these.
                    Rejection::InactiveKind => {
                        [Rejection::SequenceUsed, Rejection::TooLate].map(reject).contains(check)
                    }
                    // The signer can be registered before the period, offer or challenge that
                    // this ledger has not reached. In those that it has reached, it has no part.
                    Rejection::UnknownSigner => matches!(
                        check,
                        ItemCheck::Decided(ItemResult::Rejected { reason }) if reason.is_retryable()
                    ),
                    _ => false,
                };
                for check in checks.iter_mut().filter(|check| !is_kept(check)) {
                    *check = reject(reason);
                }
            }
            for check in &mut checks {
                *check = withhold_rejection(*check, body, period_deadline, batch_index.is_some());
            }
            let batch_index = batch_index.map(|index| pending.batch_count + index);
            results.push((checks, batch_index, signer_key.is_ok()));
        }
        for (&index, result) in zip(indexes, results) {
            let checked = &mut pending.submissions[index];
            (checked.checks, checked.batch_index, checked.is_authentic) = result;
        }
        pending.batch_count += batches.len();
        batches
    }

    fn check_submissions<'a>(
        &self,
        submissions: impl Iterator<Item = &'a Submission> + Clone,
        congestion: Congestion,
    ) -> Vec<Inspection<'a>> {
        let signed = submissions.map(|Submission { body, signature }| {
            (body, body.get_key_owner().map(|_| *signature), None)
        });
        let (mut inspections, commit_round) = self.inspect_submissions(signed);
        let is_sheddable = |inspection: &Inspection| inspection.priority == Priority::Sheddable;
        let has_sheddable = inspections.iter().any(is_sheddable);
        if has_sheddable {
            self.shed_unverified(&mut inspections, commit_round, congestion);
        }
        self.verify_signatures(&mut inspections);
        inspections.iter_mut().for_each(|inspection| self.verify_approvals(inspection));
        admit_market_successors(&mut inspections);
        if has_sheddable {
            let mut budget = self.lock_budget();
            for inspection in
                inspections.iter_mut().filter(|it| is_sheddable(it) && it.is_admissible())
            {
                let (customer, item_count) =
                    (inspection.body.get_customer(), inspection.count_admissible());
                if !budget.take_items(congestion, customer, item_count) {
                    inspection.signer_key = Err(Rejection::Overloaded);
                }
            }
        }
        inspections
    }

    /// Checks everything but the signatures, and returns the leader round of the ledger's state.
    /// The lock is taken once, and is not held while evidence is hashed.
    fn inspect_submissions<'a>(
        &self,
        submissions: impl Iterator<Item = SignedBody<'a>> + Clone,
    ) -> (Vec<Inspection<'a>>, Round) {
        let ledger = self.ledger.read();
        let pending_checks = ledger.prepare_checks(submissions.clone().map(|(body, ..)| body));
        let mut inspections: Vec<_> =
            submissions.map(|submission| Inspection::new(&ledger, submission)).collect();
        let (commit_round, epoch) = (ledger.get_status().commit_round, ledger.epoch().clone());
        drop(ledger);
        let (checks, forged_indexes) = pending_checks.find_forged_evidence();
        let mut start = 0;
        for inspection in &mut inspections {
            let end = start + inspection.body.count_items();
            inspection.checks.extend(&checks[start..end]);
            if end > start + 1 && forbids_forged_evidence(&epoch, inspection.body) {
                let count_before = |end| forged_indexes.partition_point(|&index| index < end);
                inspection.exclude_forged_evidence(count_before(end) > count_before(start));
            }
            start = end;
        }
        (inspections, commit_round)
    }

    /// Refuses the sheddable submissions beyond the budget before their signatures cost anything.
    fn shed_unverified(
        &self,
        inspections: &mut [Inspection],
        round: Round,
        congestion: Congestion,
    ) {
        // `self.epoch` is the one in which the process started.
        let validator_count = self.ledger.read().epoch().committee().size();
        let mut budget = self.lock_budget();
        budget.set_validator_count(validator_count);
        budget.advance_round(round, congestion);
        if congestion == Congestion::None {
            return;
        }
        let mut quote = budget.get_quote();
        for inspection in inspections.iter_mut().filter(|it| it.priority == Priority::Sheddable) {
            let is_shed = match inspection.is_admissible() {
                true if inspection.is_near_opening_limit => true,
                true => {
                    !quote.add_items(inspection.body.get_customer(), inspection.count_admissible())
                }
                // A flood beyond the ledger's limit must not cost signature checks either.
                false => inspection.checks.contains(&reject(Rejection::LimitExceeded)),
            };
            if is_shed {
                inspection.signer_key = Err(Rejection::Overloaded);
            }
        }
    }

    fn lock_budget(&self) -> std::sync::MutexGuard<'_, ChallengeBudget> {
        self.challenge_budget.lock().expect("no holder of the budget panics")
    }

    /// Rejects the submissions with an invalid signature. One of them in a fragment would void all
    /// the others, receipted ones included.
    fn verify_signatures(&self, inspections: &mut [Inspection]) {
        let unverified = inspections.iter_mut().filter_map(|inspection| {
            let (public_key, signature) = inspection.signer_key.ok()?.zip(inspection.signature)?;
            Some(((public_key, encode(inspection.body), signature), inspection))
        });
        let (signed, mut inspections): (Vec<_>, Vec<_>) = unverified.unzip();
        let messages: Vec<_> = (signed.iter())
            .map(|&(public_key, ref message, signature)| SignedMessage {
                public_key,
                message,
                signature,
            })
            .collect();
        let identity = self.epoch.identity();
        let chunks = inspections.chunks_mut(MAX_SIGNATURES_PER_CHECK);
        for (messages, inspections) in zip(messages.chunks(MAX_SIGNATURES_PER_CHECK), chunks) {
            if identity.verify_signatures(Domain::Submission, messages) {
                continue;
            }
            for (message, inspection) in zip(messages, inspections) {
                let is_signed_by = |public_key| {
                    let signed = SignedMessage { public_key, ..*message };
                    identity.verify_signature(Domain::Submission, &signed)
                };
                if !is_signed_by(message.public_key) {
                    inspection.signer_key =
                        Err(match inspection.replaced_key.is_some_and(is_signed_by) {
                            true => Rejection::UnauthorizedKey,
                            false => Rejection::UnknownKey,
                        });
                }
            }
        }
    }

    /// Does the same for the signatures inside a body. Anyone can send an authority operation, so its
    /// signatures cost nothing unless they name enough of the right keys.
    fn verify_approvals(&self, inspection: &mut Inspection) {
        let may_be_ordered = match inspection.body {
            SubmissionBody::Market { .. } => inspection.signer_key.is_ok(),
            _ => inspection.is_admissible(),
        };
        if may_be_ordered && !inspection.body.verify_approvals(self.epoch.identity()) {
            inspection.signer_key = Err(Rejection::InvalidSignature);
        }
    }
}

impl<'a> Inspection<'a> {
    /// Returns an inspection without `checks`.
    fn new(ledger: &Ledger, (body, signature, stated_index): SignedBody<'a>) -> Self {
        let challenge = match *body {
            SubmissionBody::Response { challenge, .. } => ledger.get_challenge(challenge),
            _ => None,
        };
        let client = body.get_key_owner().filter(|_| stated_index.is_none());
        let current_index = client.map(|owner| ledger.get_current_key_index(owner));
        let key_index = stated_index.or(current_index).unwrap_or_default();
        let replaced =
            client.zip(key_index.checked_sub(1)).filter(|_| body.get_obligation(0).is_none());
        Self {
            body,
            signature,
            key_index,
            replaced_key: replaced
                .and_then(|(owner, index)| Some(ledger.get_key(owner, index)?.public_key)),
            signer_key: ledger.find_required_key(body, signature.map(|_| key_index)),
            checks: Vec::new(),
            omits_items: false,
            terms: challenge.map(|info| info.terms),
            priority: Priority::from_body(body),
            is_near_opening_limit: body
                .get_customer()
                .is_some_and(|id| !ledger.has_spare_openings(id)),
            period_deadline: ledger.get_period_deadline(),
        }
    }
}

fn reject(reason: Rejection) -> ItemCheck {
    ItemCheck::Decided(ItemResult::Rejected { reason })
}

/// Replaces a rejection that is not final by one that clients retry. `is_pending` says whether this
/// validator is about to send `body`, so that a commit judges the item again.
fn withhold_rejection(
    check: ItemCheck,
    body: &SubmissionBody,
    period_deadline: Round,
    is_pending: bool,
) -> ItemCheck {
    match check {
        ItemCheck::Decided(ItemResult::Rejected { reason })
            if may_take_effect(body, reason, period_deadline) =>
        {
            reject(match reason {
                Rejection::LimitExceeded if !is_pending => Rejection::Overloaded,
                Rejection::UnknownSigner if body.is_operation() => Rejection::UnknownKey,
                _ => Rejection::Undecided,
            })
        }
        _ => check,
    }
}

/// Admits each market operation that directly follows an admitted one, since it can be judged only
/// after its predecessor is applied. The market's queue is in order of arrival. An oversized one is
/// invalid after any predecessor.
fn admit_market_successors(inspections: &mut [Inspection]) {
    let mut next_sequence = None;
    for inspection in inspections {
        if let SubmissionBody::Market { sequence, .. } = *inspection.body
            && inspection.signer_key.is_ok()
            && inspection.checks != [reject(Rejection::InvalidLength)]
            && (next_sequence == Some(sequence) || inspection.is_admissible())
        {
            next_sequence = sequence.checked_add(1);
            inspection.checks = vec![ItemCheck::Admissible { deadline_round: Round::MAX }];
        }
    }
}
