//! Applies the submissions that no commit up to the base has ordered.

use std::collections::{BTreeMap, BTreeSet};

use proofledger_ledger::Ledger;
use proofledger_types::{Digest, MarketOperation, OrderedSubmission, SubmissionBody};

use crate::RestartError;
use crate::error::Result;

/// Returns the digest by which `--select-operation` names the operation in `body`.
pub fn hash_operation(body: &SubmissionBody) -> Digest {
    match body {
        SubmissionBody::Authority(operation) => operation.compute_digest(),
        _ => Digest::hash_value("proofledger/v5/unordered-operation", body),
    }
}

pub(crate) fn get_sequence(body: &SubmissionBody) -> Option<u64> {
    match *body {
        SubmissionBody::Market { sequence, .. } => Some(sequence),
        _ => None,
    }
}

/// Returns a short description of `body` for an error message.
pub(crate) fn describe_submission(body: &SubmissionBody) -> String {
    match (body, body.get_obligation(0)) {
        (_, Some(obligation)) => format!("the evidence for {obligation}"),
        (SubmissionBody::Acceptances { provider, .. }, _) => {
            format!("an acceptance by provider {provider}")
        }
        _ => serde_json::to_string(body).expect("a submission has a JSON form"),
    }
}

/// What [`apply_submissions`] has done.
#[derive(Default)]
pub(crate) struct AppliedSubmissions {
    /// The submissions that counted, and the authentic operations that lost their sequence to one.
    /// They alone give the same result.
    pub relevant: Vec<OrderedSubmission>,
    /// A description of each operation that was selected.
    pub selected_operations: Vec<String>,
    /// The number of proofs, responses, acceptances and providers' operations in the other submissions that counted.
    pub item_count: usize,
}

/// The operations of the market or of its authority, by sequence number and digest.
type Operations<'a> = BTreeMap<u64, BTreeMap<Digest, Vec<&'a OrderedSubmission>>>;

/// Applies the market operations by sequence, then the providers' operations by sequence, and then the
/// acceptances and the evidence in order.
///
/// A key rotation or an authority operation waits until nothing else applies, and then all that
/// repeats. So a rotation cannot invalidate what the replaced key had signed before it.
///
/// # Errors
/// If two operations of the market or its authority could use one sequence number, and `selected` names
/// neither. A commit that the exports cannot decide may have confirmed either, and only the market knows which.
pub(crate) fn apply_submissions(
    ledger: &mut Ledger,
    submissions: &[OrderedSubmission],
    selected: &[Digest],
) -> Result<AppliedSubmissions> {
    let (mut market, mut authority, mut others) =
        (Operations::new(), Operations::new(), Vec::new());
    for submission in submissions {
        let (operations, sequence) = match submission.body {
            SubmissionBody::Market { sequence, .. } => (&mut market, sequence),
            SubmissionBody::Authority(ref operation) => (&mut authority, operation.sequence),
            _ => {
                others.push(submission);
                continue;
            }
        };
        let rivals = operations.entry(sequence).or_default();
        rivals.entry(hash_operation(&submission.body)).or_default().push(submission);
    }
    others.sort_by_key(|submission| match &submission.body {
        SubmissionBody::Provider(operation) => (false, operation.sequence),
        _ => (true, 0),
    });
    let mut replay = Replay {
        ledger,
        unused_selections: selected.iter().copied().collect(),
        applied: Default::default(),
    };
    loop {
        let get_sequence = |replay: &Replay| replay.ledger.get_status().market_sequence;
        while replay.apply_next(&market, get_sequence(&replay), false)? {}
        for &submission in &others {
            if replay.ledger.apply_unordered(submission) {
                replay.applied.item_count += submission.body.count_items();
                replay.applied.relevant.push(submission.clone());
            }
        }
        let authority_sequence = replay.ledger.get_authority_status().next_sequence;
        if !(replay.apply_next(&market, get_sequence(&replay), true)?
            || replay.apply_next(&authority, authority_sequence, true)?)
        {
            break;
        }
    }
    match replay.unused_selections.pop_first() {
        Some(digest) => Err(RestartError::UnknownOperation(digest)),
        None => Ok(replay.applied),
    }
}

struct Replay<'a> {
    ledger: &'a mut Ledger,
    unused_selections: BTreeSet<Digest>,
    applied: AppliedSubmissions,
}

impl Replay<'_> {
    /// Applies the one of `operations` that can use `sequence`, and returns whether there was one.
    fn apply_next(
        &mut self,
        operations: &Operations,
        sequence: u64,
        may_rotate: bool,
    ) -> Result<bool> {
        let Some(rivals) = operations.get(&sequence) else { return Ok(false) };
        // Copies of one operation can differ in their signatures.
        let select_copies = |is_selected: &dyn Fn(&OrderedSubmission) -> bool| {
            let copies = rivals.iter().filter_map(|(&digest, copies)| {
                Some((digest, copies.iter().copied().find(|copy| is_selected(copy))?))
            });
            BTreeMap::from_iter(copies)
        };
        let mut relevant = select_copies(&|copy| self.ledger.is_authentic(copy));
        let applicable = select_copies(&|copy| self.ledger.is_applicable(copy));
        let selection =
            applicable.iter().find(|(digest, _)| self.unused_selections.contains(*digest));
        let (digest, &submission) = match selection.or(applicable.first_key_value()) {
            None => return Ok(false),
            Some(entry) if selection.is_some() || applicable.len() == 1 => entry,
            Some(_) => return Err(report_conflict(sequence, &applicable)),
        };
        let body = &submission.body;
        if !may_rotate
            && matches!(
                body,
                SubmissionBody::Market { operation: MarketOperation::RotateKey(_), .. }
            )
        {
            return Ok(false);
        }
        self.ledger.apply_unordered(submission);
        if self.unused_selections.remove(digest) {
            self.applied.selected_operations.push(describe_submission(body));
        }
        relevant.extend(applicable);
        self.applied.relevant.extend(relevant.into_values().cloned());
        Ok(true)
    }
}

fn report_conflict(sequence: u64, rivals: &BTreeMap<Digest, &OrderedSubmission>) -> RestartError {
    let descriptions = (rivals.iter()).map(|(digest, submission)| {
        format!("  {digest} {}", describe_submission(&submission.body))
    });
    RestartError::ConflictingOperations { sequence, descriptions: descriptions.collect() }
}
