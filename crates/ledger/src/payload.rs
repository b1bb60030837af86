//! The parsing of blocks and fragments.
//!
//! A block's payload starts with a header. Before protocol version 3, concatenated submissions
//! follow. From that version on they are in fragments, and the rest of the payload only orders those.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    Certificate, ChallengeId, ChallengeRequest, Fragment, Limits, MarketOperation,
    OrderedSubmission, ProtocolConfig, ProtocolVersion, Signature, SignedMessage, SlotId,
    Statement, SubmissionBody, Vote, decode, verify_evidence_batch,
};

use crate::Ledger;
use crate::accounts::Placement;
use crate::prefetch::{PREFETCH_GROUP_SIZE, prefetch_fragment};

/// The encoded size of a submission with one `token` proof.
const TYPICAL_SUBMISSION_BYTES: usize = 114;

/// What a validator adds to its block on its own behalf.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayloadHeader {
    pub votes: Vec<Vote>,
    pub certificate: Option<Certificate>,
}

impl PayloadHeader {
    /// Announces `max_version` if it is later than the active version.
    pub fn announce_version(&mut self, max_version: ProtocolVersion, config: &ProtocolConfig) {
        if max_version > config.version {
            self.append_vote(Vote::announce_version(max_version), &config.limits);
        }
    }

    /// Appends `vote`. A full header drops its oldest vote, which a later certificate covers.
    pub fn append_vote(&mut self, vote: Vote, limits: &Limits) {
        self.votes.push(vote);
        self.votes.drain(..self.votes.len().saturating_sub(limits.block_votes));
    }
}

/// Returns the header and the encoded submissions, or `None` if the header is malformed or has more
/// than `limits.block_votes` votes.
pub fn split_payload<'a>(
    mut payload: &'a [u8],
    limits: &Limits,
) -> Option<(PayloadHeader, &'a [u8])> {
    let header = PayloadHeader::deserialize(&mut payload).ok()?;
    (header.votes.len() <= limits.block_votes).then_some((header, payload))
}

/// An ordered item, reduced to what is needed under the write lock.
///
/// Proofs and responses are already valid: their validity was fixed with the obligation, so nothing
/// in the same commit can change it. The others depend on the items ordered before them.
pub enum Item {
    /// The placement is copied while it is in the cache. It changes only between periods.
    Proof(SlotId, Placement),
    Response(ChallengeId),
    Challenge(ChallengeRequest),
    Market {
        sequence: u64,
        operation: Box<MarketOperation>,
    },
    /// Its evidence is valid for the offer with this `sequence`.
    Acceptance {
        slot: SlotId,
        sequence: u64,
    },
}

/// A well-formed payload whose signatures are not verified yet.
#[derive(Default)]
pub struct ParsedPayload<'a> {
    pub certificate: Option<Certificate>,
    pub announced_version: Option<ProtocolVersion>,
    /// The `is_delayed` of a fragment.
    pub is_delayed: bool,
    pub items: Vec<Item>,
    pub signatures: Vec<SignedMessage<'a>>,
}

/// A submission with the encoding of its body, which its signature covers.
type EncodedSubmission<'a> = (OrderedSubmission, &'a [u8]);

/// Parses a block's `payload` against the state before its commit. Returns `None` if no honest
/// validator can have built it. `signatures` stays empty if `is_replay`.
pub fn parse_block<'a>(
    ledger: &Ledger,
    payload: &'a [u8],
    is_replay: bool,
) -> Option<ParsedPayload<'a>> {
    let (header, rest) = split_payload(payload, ledger.epoch.limits())?;
    let inline = if ledger.epoch.config().uses_streams { &[] } else { rest };
    let capacity = inline.len() / TYPICAL_SUBMISSION_BYTES;
    Some(ParsedPayload {
        announced_version: header.votes.iter().filter_map(Vote::get_announced_version).max(),
        certificate: header.certificate,
        ..parse_submissions(ledger, iter_inline_submissions(inline), capacity, is_replay)?
    })
}

/// Like [`parse_block`], for a fragment.
pub fn parse_fragment<'a>(
    ledger: &Ledger,
    fragment: &'a Fragment,
    is_replay: bool,
) -> Option<ParsedPayload<'a>> {
    prefetch_fragment(fragment);
    let submissions = fragment.submissions.iter().map(|bytes| {
        let mut unread = &bytes[..];
        let (body, message) = read_body(&mut unread)?;
        Some((OrderedSubmission { body, signature: decode(unread).ok()? }, message))
    });
    let parsed = parse_submissions(ledger, submissions, fragment.submissions.len(), is_replay)?;
    Some(ParsedPayload { is_delayed: fragment.is_delayed, ..parsed })
}

/// Returns whether execution accepts the encoding of `payload`, whose submissions are inline, and
/// its numbers of items and votes.
pub fn is_well_formed(payload: &[u8], limits: &Limits) -> bool {
    let item_count: Option<usize> = split_payload(payload, limits).and_then(|(_, inline)| {
        iter_inline_submissions(inline).map(|entry| Some(entry?.0.body.count_items())).sum()
    });
    item_count.is_some_and(|count| count <= limits.block_items)
}

/// Consumes a body from `unread`, and returns it with its encoding.
fn read_body<'a>(unread: &mut &'a [u8]) -> Option<(SubmissionBody, &'a [u8])> {
    let encoded = *unread;
    let body = SubmissionBody::deserialize(unread).ok()?;
    Some((body, &encoded[..encoded.len() - unread.len()]))
}

/// Iterates over concatenated signed submissions. The caller must stop at a malformed one, which
/// yields `None`.
fn iter_inline_submissions(
    mut unread: &[u8],
) -> impl Iterator<Item = Option<EncodedSubmission<'_>>> {
    std::iter::from_fn(move || {
        (!unread.is_empty()).then(|| {
            let (body, message) = read_body(&mut unread)?;
            let signature = Some(Signature::deserialize(&mut unread).ok()?);
            Some((OrderedSubmission { body, signature }, message))
        })
    })
}

/// Returns `None` if one of `submissions` is malformed or cannot be authentic, or if they hold too
/// many items. `capacity` is their expected number.
fn parse_submissions<'a>(
    ledger: &Ledger,
    submissions: impl Iterator<Item = Option<EncodedSubmission<'a>>>,
    capacity: usize,
    is_replay: bool,
) -> Option<ParsedPayload<'a>> {
    let mut items = Vec::with_capacity(capacity);
    let mut signatures = Vec::with_capacity(if is_replay { 0 } else { capacity });
    let mut bodies = Vec::with_capacity(capacity.min(PREFETCH_GROUP_SIZE));
    let mut check_group = |bodies: &mut Vec<SubmissionBody>| {
        append_items(ledger, bodies, &mut items);
        bodies.clear();
    };
    let mut remaining_items = ledger.epoch.limits().block_items;
    for submission in submissions {
        let (OrderedSubmission { body, signature }, message) = submission?;
        remaining_items = remaining_items.checked_sub(body.count_items())?;
        ledger.check_kind(&body).ok()?;
        if !is_replay
            && let Some((public_key, signature)) =
                ledger.find_required_key(&body, signature.is_some()).ok()?.zip(signature)
        {
            signatures.push(SignedMessage { public_key, message, signature });
        }
        bodies.push(body);
        if bodies.len() == PREFETCH_GROUP_SIZE {
            check_group(&mut bodies);
        }
    }
    check_group(&mut bodies);
    Some(ParsedPayload { items, signatures, ..ParsedPayload::default() })
}

/// Appends the items of `bodies` that can count, in order. Their evidence is verified in one batch.
fn append_items(ledger: &Ledger, bodies: &[SubmissionBody], items: &mut Vec<Item>) {
    bodies.iter().for_each(|body| ledger.prefetch_checks(body));
    let (mut candidates, mut claims) = (Vec::with_capacity(bodies.len()), Vec::new());
    for body in bodies {
        for item_index in 0..body.count_items() {
            let Some((item, statement)) = build_item(ledger, body, item_index) else { continue };
            claims.extend(statement.zip(body.get_evidence(item_index)));
            candidates.push((item, statement.is_some()));
        }
    }
    let mut results = verify_evidence_batch(ledger.epoch.parameters(), claims).into_iter();
    candidates.retain(|&(_, has_evidence)| !has_evidence || results.next() == Some(true));
    items.extend(candidates.into_iter().map(|(item, _)| item));
}

/// Returns an item, with the statement that its evidence must prove, unless it cannot count.
fn build_item(
    ledger: &Ledger,
    body: &SubmissionBody,
    item_index: usize,
) -> Option<(Item, Option<Statement>)> {
    let find_statement = || match ledger.assume_evidence(body, item_index) {
        (check, statement) if check.is_admissible() => statement,
        _ => None,
    };
    Some(match *body {
        SubmissionBody::Proofs { ref proofs, .. } => {
            let (statement, slot) = (find_statement()?, proofs[item_index].slot);
            (Item::Proof(slot, ledger.accounts.get_placement(slot)?), Some(statement))
        }
        SubmissionBody::Response { challenge, .. } => {
            (Item::Response(challenge), Some(find_statement()?))
        }
        SubmissionBody::Challenge { .. } | SubmissionBody::Challenges { .. } => {
            (Item::Challenge(body.get_challenge(item_index)?), None)
        }
        SubmissionBody::Market { sequence, ref operation } => {
            (Item::Market { sequence, operation: Box::new(operation.clone()) }, None)
        }
        SubmissionBody::Acceptances { provider, period, ref acceptances } => {
            let acceptance = acceptances.get(item_index)?;
            let offer = ledger.find_accepted_offer(provider, period, acceptance).ok()?;
            let item = Item::Acceptance { slot: offer.slot, sequence: offer.sequence };
            (item, Some(offer.to_statement(&ledger.epoch, period)))
        }
    })
}
