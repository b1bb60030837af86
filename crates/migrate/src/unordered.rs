//! Applies the submissions that no commit up to the base has ordered.

use std::collections::{BTreeMap, BTreeSet};

use proofledger_ledger::Ledger;
use proofledger_types::{Digest, OrderedSubmission, SubmissionBody};

use crate::RestartError;
use crate::error::Result;

/// Returns the digest by which `--select-operation` names the market operation in `body`.
pub fn hash_operation(body: &SubmissionBody) -> Digest {
    Digest::hash_value("proofledger/v5/unordered-operation", body)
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
    /// The number of proofs, responses and acceptances in the other submissions that counted.
    pub item_count: usize,
}

/// Applies the market operations by sequence, and then the acceptances and the evidence in order.
///
/// # Errors
/// If two operations could use one sequence number, and `selected` names neither. A commit that the
/// exports cannot decide may have confirmed either, and only the market knows which.
pub(crate) fn apply_submissions(
    ledger: &mut Ledger,
    submissions: &[OrderedSubmission],
    selected: &[Digest],
) -> Result<AppliedSubmissions> {
    let mut operations = BTreeMap::<u64, BTreeMap<Digest, &OrderedSubmission>>::new();
    for submission in submissions {
        let sequence = get_sequence(&submission.body);
        if let Some(sequence) = sequence.filter(|&next| next >= ledger.get_status().market_sequence)
            && ledger.is_authentic(submission)
        {
            let digest = hash_operation(&submission.body);
            operations.entry(sequence).or_default().insert(digest, submission);
        }
    }
    let mut applied = AppliedSubmissions::default();
    let mut unused_selections = BTreeSet::from_iter(selected.iter().copied());
    for (sequence, rivals) in operations {
        let mut applicable = rivals.clone();
        applicable.retain(|_, submission| ledger.is_applicable(submission));
        let selection = applicable.iter().find(|(digest, _)| unused_selections.remove(*digest));
        let submission = match selection.or(applicable.first_key_value()) {
            None => break,
            Some((_, submission)) if selection.is_some() || applicable.len() == 1 => submission,
            Some(_) => return Err(report_conflict(sequence, &applicable)),
        };
        ledger.apply_unordered(submission);
        applied
            .selected_operations
            .extend(selection.map(|_| describe_submission(&submission.body)));
        applied.relevant.extend(rivals.into_values().cloned());
    }
    if let Some(digest) = unused_selections.pop_first() {
        return Err(RestartError::UnknownOperation(digest));
    }
    for submission in submissions {
        if get_sequence(&submission.body).is_none() && ledger.apply_unordered(submission) {
            applied.item_count += submission.body.count_items();
            applied.relevant.push(submission.clone());
        }
    }
    Ok(applied)
}

fn report_conflict(sequence: u64, rivals: &BTreeMap<Digest, &OrderedSubmission>) -> RestartError {
    let descriptions = (rivals.iter()).map(|(digest, submission)| {
        format!("  {digest} {}", describe_submission(&submission.body))
    });
    RestartError::ConflictingOperations { sequence, descriptions: descriptions.collect() }
}
