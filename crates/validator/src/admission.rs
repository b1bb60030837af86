//! Turns a client's request into batches, and their outcomes into results and a receipt.

mod challenge_reserve;

use std::sync::{Arc, Mutex};

use proofledger_ledger::{ItemCheck, Ledger, SharedLedger};
use proofledger_types::api::{ItemResult, Rejection, SubmitRequest, SubmitResponse};
use proofledger_types::{
    Domain, Epoch, Obligation, Receipt, SignedMessage, SigningKey, Submission, SubmissionBody,
    ValidatorIndex, encode,
};

use self::challenge_reserve::ChallengeReserve;
use crate::mempool::{Batch, BatchOutcome, Priority};

/// The encoding of a submission with one proof, without its evidence.
const SUBMISSION_OVERHEAD_BYTES: usize = 81;

/// The client-facing part of a validator. It is cheap to clone and may run on any thread.
#[derive(Clone)]
pub struct Admission {
    epoch: Arc<Epoch>,
    own_index: ValidatorIndex,
    signing_key: Arc<SigningKey>,
    ledger: SharedLedger,
    challenge_reserve: Arc<Mutex<ChallengeReserve>>,
}

/// A request that awaits the outcomes of its batches.
pub struct PendingRequest {
    submissions: Vec<Submission>,
    items: Vec<ItemState>,
}

#[derive(Clone, Copy)]
enum ItemState {
    Decided(ItemResult),
    InBatch(usize),
}

fn reject(reason: Rejection) -> ItemResult {
    ItemResult::Rejected { reason }
}

impl Admission {
    pub fn new(
        epoch: Arc<Epoch>,
        own_index: ValidatorIndex,
        signing_key: SigningKey,
        ledger: SharedLedger,
    ) -> Self {
        Self {
            epoch,
            own_index,
            signing_key: Arc::new(signing_key),
            ledger,
            challenge_reserve: Arc::default(),
        }
    }

    /// Checks each item against the evaluated state. The host passes each of the (at most four)
    /// batches to `Sequencer::handle_batch`, and their outcomes to [`Self::finish_request`].
    ///
    /// The host has enforced `MAX_SUBMIT_BYTES` and `MAX_SUBMIT_ITEMS`. `is_ready` says whether
    /// the sequencer's phase is `Ready`, and `is_shedding` is its `is_shedding_challenges`.
    pub fn admit_request(
        &self,
        request: SubmitRequest,
        is_ready: bool,
        is_shedding: bool,
    ) -> (PendingRequest, Vec<Batch>) {
        let SubmitRequest { submissions, wait_for_commit } = request;
        let encodings: Vec<_> = submissions.iter().map(encode).collect();
        let mut rejections = match is_ready {
            true => self.authenticate_submissions(&submissions, &encodings, is_shedding),
            false => vec![Some(Rejection::NotReady); submissions.len()],
        };
        let reserved_index = (is_ready && is_shedding)
            .then(|| self.reserve_challenge(&submissions, &encodings, &mut rejections))
            .flatten();
        let mut items = Vec::with_capacity(submissions.len());
        let mut batches: Vec<Batch> = Vec::new();
        let mut next_market_sequence = None;
        let ledger = self.ledger.read();
        submissions.iter().for_each(|submission| ledger.prefetch_slots(&submission.body));
        for (index, ((Submission { body, .. }, encoding), rejection)) in
            submissions.iter().zip(&encodings).zip(rejections).enumerate()
        {
            let priority = if reserved_index == Some(index) {
                Priority::ReservedChallenge
            } else {
                Priority::from_body(body)
            };
            let batch_index = batches
                .iter()
                .position(|batch| batch.priority == priority)
                .unwrap_or(batches.len());
            let (mut earliest_deadline, first_item) = (None, items.len());
            for item_index in 0..body.count_items() {
                let check = match rejection {
                    Some(reason) => ItemCheck::Decided(reject(reason)),
                    None => check_item(&ledger, body, item_index, &mut next_market_sequence),
                };
                items.push(match check {
                    ItemCheck::Decided(result) => ItemState::Decided(result),
                    ItemCheck::Admissible { deadline_round } => {
                        let earliest = earliest_deadline.get_or_insert(deadline_round);
                        *earliest = deadline_round.min(*earliest);
                        ItemState::InBatch(batch_index)
                    }
                });
            }
            if let Some(deadline_round) = earliest_deadline {
                if batch_index == batches.len() {
                    batches.push(Batch::new(
                        priority,
                        wait_for_commit,
                        &ledger.get_status(),
                        ledger.get_earliest_epoch_end(),
                    ));
                }
                let batch = &mut batches[batch_index];
                batch.add_submission(encoding, body.count_items(), deadline_round);
                let admitted = (0..body.count_items())
                    .filter(|index| matches!(items[first_item + index], ItemState::InBatch(_)));
                batch.obligations.extend(admitted.filter_map(|index| measure_item(body, index)));
            }
        }
        (PendingRequest { submissions, items }, batches)
    }

    /// Builds the response. `outcomes` has one entry per batch of the request, in the same order.
    pub fn finish_request(
        &self,
        pending: PendingRequest,
        outcomes: &[BatchOutcome],
    ) -> SubmitResponse {
        let needs_ledger = outcomes.contains(&BatchOutcome::Unsecured);
        let ledger = needs_ledger.then(|| self.ledger.read());
        let items = pending.submissions.iter().flat_map(|Submission { body, .. }| {
            (0..body.count_items()).map(move |item_index| (body, item_index))
        });
        let mut obligations = Vec::new();
        let mut results = Vec::with_capacity(pending.items.len());
        for ((body, item_index), state) in items.zip(pending.items) {
            let result = match state {
                ItemState::Decided(result) => result,
                ItemState::InBatch(batch_index) => {
                    resolve_item(ledger.as_deref(), body, item_index, outcomes[batch_index])
                }
            };
            if result == ItemResult::Receipted {
                obligations.extend(body.get_obligation(item_index));
            }
            results.push(result);
        }
        drop(ledger);
        let receipt = (!obligations.is_empty())
            .then(|| Receipt::sign(&self.epoch, self.own_index, &self.signing_key, obligations));
        SubmitResponse { results, receipt }
    }

    /// Verifies the first shed challenge whose customer can use the reserve, and returns its index
    /// if that clears its rejection.
    fn reserve_challenge(
        &self,
        submissions: &[Submission],
        encodings: &[Vec<u8>],
        rejections: &mut [Option<Rejection>],
    ) -> Option<usize> {
        let round = self.ledger.read().get_status().commit_round;
        let mut reserve = self.challenge_reserve.lock().ok()?;
        let (index, customer) =
            submissions.iter().enumerate().find_map(|(index, submission)| {
                let SubmissionBody::Challenge { customer, .. } = submission.body else {
                    return None;
                };
                (rejections[index] == Some(Rejection::Overloaded)
                    && reserve.is_available(round, customer))
                .then_some((index, customer))
            })?;
        let rejection = self.authenticate_submissions(
            &submissions[index..=index],
            &encodings[index..=index],
            false,
        )[0];
        rejections[index] = rejection
            .or_else(|| (!reserve.try_use(round, customer)).then_some(Rejection::Overloaded));
        rejections[index].is_none().then_some(index)
    }

    /// Removes those of a peer's `submissions` that cannot affect a verdict in a later commit.
    pub(crate) fn retain_pending(&self, submissions: &mut Vec<Submission>) {
        let ledger = self.ledger.read();
        submissions.retain(|Submission { body, .. }| {
            !(0..body.count_items()).all(|index| is_settled(ledger.check_item(body, index)))
        });
    }

    /// Removes those of `submissions` whose signature would make the ledger ignore their block.
    pub(crate) fn retain_authentic(&self, submissions: &mut Vec<Submission>) {
        let encodings: Vec<_> = submissions.iter().map(encode).collect();
        let mut rejections =
            self.authenticate_submissions(submissions, &encodings, false).into_iter();
        submissions.retain(|_| rejections.next() == Some(None));
    }

    /// Returns, for each submission, the reason why its kind or signature is not acceptable. One
    /// such submission in a block would void all the others, receipted ones included.
    ///
    /// If `is_shedding`, a new challenge is refused without the cost of verifying its signature.
    fn authenticate_submissions(
        &self,
        submissions: &[Submission],
        encodings: &[Vec<u8>],
        is_shedding: bool,
    ) -> Vec<Option<Rejection>> {
        let ledger = self.ledger.read();
        let messages: Vec<_> = std::iter::zip(submissions, encodings)
            .map(|(&Submission { ref body, signature }, encoding)| {
                ledger.check_kind(body)?;
                if is_shedding
                    && Priority::from_body(body) == Priority::Challenge
                    && ledger.check_item(body, 0).is_admissible()
                {
                    return Err(Rejection::Overloaded);
                }
                let public_key = ledger.get_signer_key(body).ok_or(Rejection::UnknownSigner)?;
                let message = &encoding[..encoding.len() - signature.0.len()];
                Ok(SignedMessage { public_key, message, signature })
            })
            .collect();
        drop(ledger);
        let batch: Vec<_> = messages.iter().flatten().copied().collect();
        let are_all_valid = self.epoch.identity().verify_signatures(Domain::Submission, &batch);
        let is_valid = |signed| {
            are_all_valid || self.epoch.identity().verify_signature(Domain::Submission, signed)
        };
        messages
            .iter()
            .map(|message| match message {
                Err(reason) => Some(*reason),
                Ok(signed) => (!is_valid(signed)).then_some(Rejection::InvalidSignature),
            })
            .collect()
    }
}

/// Returns the obligation of an item, and the size of a submission with only that item.
fn measure_item(body: &SubmissionBody, item_index: usize) -> Option<(Obligation, usize)> {
    let evidence = match body {
        SubmissionBody::Proofs { proofs, .. } => &proofs[item_index].evidence,
        SubmissionBody::Response { evidence, .. } => evidence,
        _ => return None,
    };
    let byte_count = SUBMISSION_OVERHEAD_BYTES + borsh::object_length(evidence).ok()?;
    Some((body.get_obligation(item_index)?, byte_count))
}

/// Returns whether a proof or response with the result `check` has counted or never can. Any other
/// rejection may only mean that this ledger is behind the one that admitted it.
fn is_settled(check: ItemCheck) -> bool {
    use Rejection::{InvalidEvidence, InvalidProofCount, TooLate, UnknownSlot, WrongProvider};
    match check {
        ItemCheck::Decided(ItemResult::Rejected { reason }) => {
            matches!(
                reason,
                TooLate | InvalidProofCount | UnknownSlot | WrongProvider | InvalidEvidence
            )
        }
        check => !check.is_admissible(),
    }
}

/// Checks an item against `ledger`. A market operation that directly follows an admitted one is
/// admitted too, since it can be judged only after its predecessor is applied.
fn check_item(
    ledger: &Ledger,
    body: &SubmissionBody,
    item_index: usize,
    next_market_sequence: &mut Option<u64>,
) -> ItemCheck {
    let check = ledger.check_item(body, item_index);
    match *body {
        SubmissionBody::Market { sequence, .. }
            if *next_market_sequence == Some(sequence)
                || matches!(check, ItemCheck::Admissible { .. }) =>
        {
            *next_market_sequence = Some(sequence + 1);
            ItemCheck::Admissible { deadline_round: ledger.get_status().deadline_round }
        }
        _ => check,
    }
}

fn resolve_item(
    ledger: Option<&Ledger>,
    body: &SubmissionBody,
    item_index: usize,
    outcome: BatchOutcome,
) -> ItemResult {
    match outcome {
        BatchOutcome::Secured => ItemResult::Receipted,
        BatchOutcome::Refused(reason) => reject(reason),
        BatchOutcome::Unsecured => match ledger.map(|ledger| ledger.check_item(body, item_index)) {
            Some(ItemCheck::Decided(result)) => result,
            _ => reject(Rejection::Undecided),
        },
    }
}
