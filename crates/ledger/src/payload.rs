//! The parsing of blocks and fragments.
//!
//! A block's payload starts with a header. Before protocol version 3, concatenated submissions
//! follow. From that version on they are in fragments, and the rest of the payload only orders those.

use borsh::BorshDeserialize;
use proofledger_types::api::Rejection;
use proofledger_types::compact::{ExtentProof, KeySignature};
use proofledger_types::{
    Account, Approval, AuthorityOperation, Certificate, ChallengeId, ChallengeRequest, Digest,
    Epoch, Fragment, KeyIndex, KeyOwner, MarketOperation, OrderedSubmission, ProtocolConfig,
    ProviderId, ProviderOperation, Signature, SignedMessage, SlotId, Statement, SubmissionBody,
    ValidatorId, Vote, open_claims,
};

use crate::accounts::Placement;
use crate::payload_header::Announcement;
use crate::prefetch::{PREFETCH_GROUP_SIZE, prefetch_fragment};
use crate::signatures::append_approvals;
use crate::{Ledger, SharedLedger, forbids_forged_evidence, split_payload};

/// The encoded size of a submission with one `token` proof.
const TYPICAL_SUBMISSION_BYTES: usize = 114;

/// An ordered item, reduced to what is needed under the write lock.
///
/// Proofs and responses are already valid: their validity was fixed with the obligation, so nothing
/// in the same commit can change it. The others depend on the items ordered before them.
pub enum Item {
    /// The placement is copied while it is in the cache. It changes only between periods.
    Proof(SlotId, Placement),
    /// It keeps the proof of an extent, which validators serve.
    Response(ChallengeId, Option<ExtentProof>),
    Challenge(ChallengeRequest, KeyIndex),
    Market {
        sequence: u64,
        operation: Box<MarketOperation>,
        key_index: KeyIndex,
    },
    /// Its evidence is valid for the offer with this `sequence`.
    Acceptance {
        slot: SlotId,
        sequence: u64,
        provider: ProviderId,
        key_index: KeyIndex,
    },
    Provider(Box<ProviderOperation>, KeyIndex),
    Authority(Box<AuthorityOperation>),
}

impl Item {
    /// Returns the key that signed the item, if that must be current. Valid evidence can only help
    /// its provider, so it counts under every key, and no rotation can void a receipt.
    pub fn get_signer(&self) -> Option<(KeyOwner, KeyIndex)> {
        let (account, key_index) = match *self {
            Self::Proof(..) | Self::Response(..) | Self::Authority(_) => return None,
            Self::Market { key_index, .. } => return Some((KeyOwner::Market, key_index)),
            Self::Challenge(request, index) => (Account::Customer(request.customer), index),
            Self::Acceptance { provider, key_index, .. } => {
                (Account::Provider(provider), key_index)
            }
            Self::Provider(ref operation, index) => (Account::Provider(operation.provider), index),
        };
        Some((KeyOwner::Account(account), key_index))
    }
}

/// A well-formed payload whose signatures are not verified yet.
#[derive(Default)]
pub struct ParsedPayload<'a> {
    pub certificate: Option<Certificate>,
    pub announced_version: Option<Announcement>,
    pub announced_recovery_ms: Option<u64>,
    pub ready_candidates: Vec<ValidatorId>,
    /// The `is_delayed` of a fragment.
    pub is_delayed: bool,
    pub items: Vec<Item>,
    pub signatures: Vec<SignedMessage<'a>>,
    /// Those that `items` assume to be valid.
    pub key_signatures: Vec<KeySignature>,
    pub approvals: Vec<(Digest, Approval)>,
}

/// A submission with the encoding of its body, which its signature covers.
type EncodedSubmission<'a> = (OrderedSubmission, &'a [u8]);

/// A block's payload or a fragment.
#[derive(Clone, Copy)]
pub enum PayloadSource<'a> {
    Block(&'a [u8]),
    Fragment(&'a Fragment),
}

impl PayloadSource<'_> {
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Block(payload) => payload.len(),
            Self::Fragment(fragment) => fragment.count_bytes(),
        }
    }
}

/// Parses `sources` against the state before their commit. The result is `None` for one that no
/// honest validator can have built. The lists of signatures stay empty if `is_replay`.
pub fn parse_payloads<'a>(
    epoch: &Epoch,
    ledger: &SharedLedger,
    sources: &[PayloadSource<'a>],
    is_replay: bool,
) -> Vec<Option<ParsedPayload<'a>>> {
    let (payloads, group) =
        (Vec::with_capacity(sources.len()), Vec::with_capacity(PREFETCH_GROUP_SIZE));
    let mut parser = Parser { epoch, ledger, is_replay, payloads, group };
    for (index, &source) in sources.iter().enumerate() {
        parser.payloads.push(Some(ParsedPayload::default()));
        if parser.add_payload(index, source).is_none() {
            parser.payloads[index] = None;
        }
    }
    parser.check_group();
    parser.payloads
}

/// Checks submissions in groups that span payloads, because a fragment rarely has enough evidence
/// to fill the SIMD lanes.
struct Parser<'a, 'context> {
    epoch: &'context Epoch,
    ledger: &'context SharedLedger,
    is_replay: bool,
    payloads: Vec<Option<ParsedPayload<'a>>>,
    /// The unchecked submissions, each with its index in `payloads`.
    group: Vec<(usize, EncodedSubmission<'a>)>,
}

impl<'a> Parser<'a, '_> {
    fn add_payload(&mut self, index: usize, source: PayloadSource<'a>) -> Option<()> {
        let payload = self.payloads[index].as_mut()?;
        match source {
            PayloadSource::Block(bytes) => {
                let (header, rest) = split_payload(bytes, self.epoch.config())?;
                let inline = if self.epoch.config().uses_streams { &[] } else { rest };
                payload.announced_version = header.get_announcement(self.epoch.config());
                payload.announced_recovery_ms =
                    header.votes.iter().filter_map(Vote::get_announced_recovery_ms).max();
                payload.certificate = header.certificate;
                payload.ready_candidates = header.ready_candidates;
                payload.items.reserve(inline.len() / TYPICAL_SUBMISSION_BYTES);
                self.add_submissions(index, iter_inline_submissions(inline))
            }
            PayloadSource::Fragment(fragment) => {
                prefetch_fragment(fragment);
                payload.is_delayed = fragment.is_delayed;
                payload.items.reserve(fragment.submissions.len());
                self.add_submissions(index, iter_fragment_submissions(fragment))
            }
        }
    }

    /// Returns `None` if one of `submissions` is malformed, or if they hold too many items.
    fn add_submissions(
        &mut self,
        index: usize,
        submissions: impl Iterator<Item = Option<EncodedSubmission<'a>>>,
    ) -> Option<()> {
        let mut remaining_items = self.epoch.limits().block_items;
        for submission in submissions {
            let submission = submission?;
            remaining_items = remaining_items.checked_sub(submission.0.body.count_items())?;
            if !self.is_replay {
                append_approvals(
                    &submission.0.body,
                    &mut self.payloads[index].as_mut()?.approvals,
                )?;
            }
            self.group.push((index, submission));
            if self.group.len() == PREFETCH_GROUP_SIZE {
                self.check_group();
            }
        }
        Some(())
    }

    /// Moves the items of `group` that can count to their payloads, in order. Their evidence is
    /// verified in one batch, without the lock: a statement never changes.
    fn check_group(&mut self) {
        let (mut candidates, mut claims) =
            (Vec::with_capacity(self.group.len()), Vec::with_capacity(self.group.len()));
        // For each claim, the payload that gets its key signature.
        let mut deferring_indexes = Vec::with_capacity(self.group.len());
        let ledger = self.ledger.read();
        self.group.iter().for_each(|(_, (submission, _))| ledger.prefetch_checks(&submission.body));
        for &(index, ref submission @ (ref ordered @ OrderedSubmission { ref body, .. }, _)) in
            &self.group
        {
            let signed = match self.is_replay {
                true => ledger.check_kind(body).map(|()| None),
                false => find_signed_message(&ledger, submission),
            };
            let (Ok(signed), Some(payload)) = (signed, &mut self.payloads[index]) else {
                self.payloads[index] = None;
                continue;
            };
            payload.signatures.extend(signed);
            let is_deferred = self.epoch.config().forbids_forged_evidence
                && forbids_forged_evidence(self.epoch, body);
            for item_index in 0..body.count_items() {
                let Some((item, statement)) = build_item(&ledger, ordered, item_index) else {
                    continue;
                };
                if let Some(claim) = statement.zip(body.get_evidence(item_index)) {
                    claims.push(claim);
                    deferring_indexes.push(is_deferred.then_some(index));
                }
                candidates.push((index, item, statement.is_some()));
            }
        }
        drop(ledger);
        let mut opened = open_claims(self.epoch.config(), claims);
        opened.key_signatures.retain(|&(claim_index, signature)| {
            let Some(index) = deferring_indexes[claim_index] else { return true };
            if let (Some(payload), false) = (&mut self.payloads[index], self.is_replay) {
                payload.key_signatures.push(signature);
            }
            false
        });
        let mut results = opened.into_results().into_iter();
        for (index, item, has_evidence) in candidates {
            if (!has_evidence || results.next() == Some(true))
                && let Some(payload) = &mut self.payloads[index]
            {
                payload.items.push(item);
            }
        }
        self.group.clear();
    }
}

/// Returns the signature that `submission` needs to be authentic, or an error if it cannot be.
pub fn find_signed_message<'a>(
    ledger: &Ledger,
    &(ref submission, message): &EncodedSubmission<'a>,
) -> Result<Option<SignedMessage<'a>>, Rejection> {
    let signed = ledger.find_required_key(&submission.body, submission.get_signing_index())?;
    let signed = signed.zip(submission.signature);
    Ok(signed.map(|(public_key, signature)| SignedMessage { public_key, message, signature }))
}

/// Iterates over the submissions of `fragment`. A malformed one yields `None`.
pub fn iter_fragment_submissions(
    fragment: &Fragment,
) -> impl Iterator<Item = Option<EncodedSubmission<'_>>> {
    fragment.submissions.iter().map(|bytes| {
        let mut unread = &bytes[..];
        let (body, message) = read_body(&mut unread)?;
        let submission = OrderedSubmission::read_signature(body, &mut unread).ok()?;
        unread.is_empty().then_some((submission, message))
    })
}

/// Returns whether execution accepts the encoding of `payload`, whose submissions are inline, and
/// its numbers of items and votes.
pub fn is_well_formed(payload: &[u8], config: &ProtocolConfig) -> bool {
    let item_count: Option<usize> = split_payload(payload, config).and_then(|(_, inline)| {
        iter_inline_submissions(inline).map(|entry| Some(entry?.0.body.count_items())).sum()
    });
    item_count.is_some_and(|count| count <= config.limits.block_items)
}

/// Returns the concatenated signed submissions in `bytes`, up to the first malformed one.
pub fn decode_inline_submissions(bytes: &[u8]) -> Vec<OrderedSubmission> {
    iter_inline_submissions(bytes).map_while(|entry| Some(entry?.0)).collect()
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
            Some((OrderedSubmission { body, signature, key_index: 0 }, message))
        })
    })
}

/// Returns an item, with the statement that its evidence must prove, unless it cannot count.
pub fn build_item(
    ledger: &Ledger,
    &OrderedSubmission { ref body, key_index, .. }: &OrderedSubmission,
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
            let statement = find_statement()?;
            let extent = body.get_extent_response().map(|(_, proof)| proof.clone());
            (Item::Response(challenge, extent), Some(statement))
        }
        SubmissionBody::Challenge { .. }
        | SubmissionBody::Challenges { .. }
        | SubmissionBody::ExtentChallenge { .. } => {
            (Item::Challenge(body.get_challenge(item_index)?, key_index), None)
        }
        SubmissionBody::Market { sequence, ref operation } => {
            (Item::Market { sequence, operation: Box::new(operation.clone()), key_index }, None)
        }
        SubmissionBody::Provider(ref operation) => {
            (Item::Provider(Box::new(operation.clone()), key_index), None)
        }
        SubmissionBody::Authority(ref operation) => (Item::Authority(operation.clone()), None),
        SubmissionBody::Acceptances { provider, period, ref acceptances } => {
            let acceptance = acceptances.get(item_index)?;
            let offer = ledger.find_accepted_offer(provider, period, acceptance).ok()?;
            let item = Item::Acceptance {
                slot: offer.slot,
                sequence: offer.sequence,
                provider,
                key_index,
            };
            (item, Some(ledger.build_offer_statement(&offer, period)))
        }
    })
}
