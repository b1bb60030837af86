//! The block payload: a header followed by concatenated submissions.

use borsh::{BorshDeserialize, BorshSerialize};
use proofledger_types::{
    Certificate, ChallengeId, Limits, MarketOperation, Signature, SignedMessage, SlotId,
    SubmissionBody, Vote,
};

use crate::Ledger;
use crate::accounts::Placement;
use crate::challenges::ChallengeRequest;

/// Submissions are checked in groups whose bodies and slot records fit in the L1 cache.
const CHECK_GROUP_SIZE: usize = 64;
/// The encoded size of a submission with one `token` proof.
const TYPICAL_SUBMISSION_BYTES: usize = 114;

/// What a validator adds to its block on its own behalf.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayloadHeader {
    pub votes: Vec<Vote>,
    pub certificate: Option<Certificate>,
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
}

/// A well-formed payload whose signatures are not verified yet.
pub struct ParsedPayload<'a> {
    pub certificate: Option<Certificate>,
    pub items: Vec<Item>,
    pub signatures: Vec<SignedMessage<'a>>,
}

/// Parses `payload` against the state before its commit. Returns `None` if no honest validator can
/// have built it. `signatures` stays empty if `is_replay`.
pub fn parse_payload<'a>(
    ledger: &Ledger,
    payload: &'a [u8],
    is_replay: bool,
) -> Option<ParsedPayload<'a>> {
    let limits = ledger.chain.limits();
    let (header, mut unread) = split_payload(payload, limits)?;
    let capacity = unread.len() / TYPICAL_SUBMISSION_BYTES;
    let mut items = Vec::with_capacity(capacity);
    let mut signatures = Vec::with_capacity(if is_replay { 0 } else { capacity });
    let (mut bodies, mut item_count) = (Vec::with_capacity(capacity.min(CHECK_GROUP_SIZE)), 0);
    while !unread.is_empty() {
        let encoded = unread;
        let body = SubmissionBody::deserialize(&mut unread).ok()?;
        let message = &encoded[..encoded.len() - unread.len()];
        let signature = Signature::deserialize(&mut unread).ok()?;
        item_count += body.count_items();
        if item_count > limits.block_items {
            return None;
        }
        if !is_replay {
            let public_key = ledger.get_signer_key(&body)?;
            signatures.push(SignedMessage { public_key, message, signature });
        }
        bodies.push(body);
        if bodies.len() == CHECK_GROUP_SIZE || unread.is_empty() {
            bodies.iter().for_each(|body| ledger.prefetch_slots(body));
            bodies.drain(..).for_each(|body| append_items(ledger, body, &mut items));
        }
    }
    Some(ParsedPayload { certificate: header.certificate, items, signatures })
}

fn append_items(ledger: &Ledger, body: SubmissionBody, items: &mut Vec<Item>) {
    let is_admissible = |item_index| ledger.check_item(&body, item_index).is_admissible();
    match body {
        SubmissionBody::Proofs { ref proofs, .. } => {
            let valid_indexes = (0..proofs.len()).filter(|&index| is_admissible(index));
            let to_item = |slot| Some(Item::Proof(slot, ledger.accounts.get_placement(slot)?));
            items.extend(valid_indexes.filter_map(|index| to_item(proofs[index].slot)));
        }
        SubmissionBody::Response { challenge, .. } => {
            items.extend(is_admissible(0).then_some(Item::Response(challenge)));
        }
        SubmissionBody::Challenge { customer, slot, nonce, expiry_round } => {
            items.push(Item::Challenge(ChallengeRequest { customer, slot, nonce, expiry_round }));
        }
        SubmissionBody::Market { sequence, operation } => {
            items.push(Item::Market { sequence, operation: Box::new(operation) });
        }
    }
}
