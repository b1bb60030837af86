//! The estimated CPU time of what a peer can cause, in nanoseconds.
//!
//! Estimates keep the budget deterministic, and a descheduled thread does not inflate them.

use proofledger_consensus::{Message, build_repetition_filter};
use proofledger_types::{CustomerId, Epoch, Limits};

use crate::catch_up::MAX_CUSTOMER_COUNT;
use crate::streams::get_reopening_rate;
use crate::{CatchUpRequest, CatchUpResponse, FragmentResponse, PeerMessage, StreamMessage};

pub(crate) type Cost = i64;

/// Decoding, routing and a short reply.
const MESSAGE_COST: Cost = 2_000;
/// A system call, and the pass of the event loop that it causes.
const READ_COST: Cost = 10_000;
/// A byte of framing: the smallest TLS record has 22.
const OVERHEAD_BYTE_COST: Cost = 16;
/// Sorting the committee by its floors.
const FLOOR_COST: Cost = 8_000;
/// A signature that is verified alone.
const SIGNATURE_COST: Cost = 60_000;
const BATCHED_SIGNATURE_COST: Cost = 20_000;
/// Decoding and hashing a block.
const SKIPPED_BLOCK_COST: Cost = 2_000;
/// Signing the promise for a fragment.
const PROMISE_COST: Cost = 20_000;
/// Allocating and hashing one submission of a fragment, apart from its bytes.
const SUBMISSION_COST: Cost = 200;
/// The size of a signed challenge in a fragment, rounded down.
const MIN_SUBMISSION_BYTES: usize = 90;
/// A BLS signature.
const PAIRING_COST: Cost = 1_500_000;
/// Looking up the blocks of one request, or the summaries of one summary page.
const LOOKUP_COST: Cost = 100_000;
/// A TLS handshake, and the latest own block that follows it.
pub(crate) const CONNECTION_COST: Cost = 2_000_000;
/// A commit summary without ignored blocks, rounded up.
const SUMMARY_BYTES: usize = 64;

/// A byte costs 1 ns: half in the kernel and TLS, and half for copying and hashing it.
fn estimate_half(byte_count: usize) -> Cost {
    byte_count as Cost / 2
}

pub(crate) fn count_bytes(message: &PeerMessage) -> usize {
    borsh::object_length(message).expect("collection lengths fit in 32 bits")
}

pub(crate) fn estimate_read(byte_count: usize, overhead_bytes: usize) -> Cost {
    READ_COST + estimate_half(byte_count) + OVERHEAD_BYTE_COST * overhead_bytes as Cost
}

/// A message may fail at its last byte, after everything else was decoded.
pub(crate) fn estimate_malformed(byte_count: usize) -> Cost {
    MESSAGE_COST + 4 * byte_count as Cost
}

/// The cost of a received message, apart from its answer.
pub(super) fn estimate_message(message: &PeerMessage, byte_count: usize) -> Cost {
    // Small fields decode more slowly than a payload.
    let field_cost = 2 * byte_count as Cost;
    let work = match message {
        PeerMessage::Consensus(Message::Block(_)) => SIGNATURE_COST,
        PeerMessage::ClosingVote(_) | PeerMessage::RestartVote { .. } => PAIRING_COST + field_cost,
        PeerMessage::OverdueVotes(votes) => votes.len() as Cost * PAIRING_COST + field_cost,
        PeerMessage::Handovers(handovers) => handovers.len() as Cost * PAIRING_COST + field_cost,
        PeerMessage::AddressRecords(records) => records.len() as Cost * SIGNATURE_COST + field_cost,
        PeerMessage::Readiness(_) => LOOKUP_COST,
        PeerMessage::RecoveryAnswer(_) => SIGNATURE_COST + field_cost,
        PeerMessage::Consensus(Message::FetchResponse(envelopes)) => {
            let mut is_verified = build_repetition_filter();
            let costs = envelopes.iter().map(|envelope| match is_verified(envelope) {
                true => BATCHED_SIGNATURE_COST,
                false => SKIPPED_BLOCK_COST,
            });
            SIGNATURE_COST + costs.sum::<Cost>()
        }
        PeerMessage::Stream(StreamMessage::Fragment { fragment, .. }) => {
            PROMISE_COST + SUBMISSION_COST * fragment.submissions.len() as Cost
        }
        PeerMessage::CatchUpResponse(CatchUpResponse::Fragments(FragmentResponse {
            fragments,
            ..
        })) => {
            let counts = fragments.iter().map(|fragment| 1 + fragment.submissions.len());
            SUBMISSION_COST * counts.sum::<usize>() as Cost
        }
        PeerMessage::Stream(StreamMessage::Acknowledgement(acknowledgement)) => {
            BATCHED_SIGNATURE_COST * acknowledgement.promises.len() as Cost
        }
        PeerMessage::Stream(StreamMessage::Ping | StreamMessage::Pong)
        | PeerMessage::Consensus(Message::ProbeResponse(_)) => 0,
        PeerMessage::Consensus(Message::Equivocation(_)) => 2 * SIGNATURE_COST,
        PeerMessage::Consensus(Message::Floor(_)) => FLOOR_COST,
        PeerMessage::CatchUpResponse(
            CatchUpResponse::Summaries(_) | CatchUpResponse::Customers(_),
        ) => LOOKUP_COST + field_cost,
        PeerMessage::CatchUpResponse(CatchUpResponse::Chunk { .. }) => LOOKUP_COST,
        PeerMessage::Consensus(
            Message::FetchRequest(_) | Message::HistoryRequest { .. } | Message::ProbeRequest(_),
        )
        | PeerMessage::RecoveryQuery
        | PeerMessage::AddressRequest
        | PeerMessage::HandoverRequest(_)
        | PeerMessage::CatchUpRequest(_) => field_cost,
    };
    MESSAGE_COST + estimate_half(byte_count) + work
}

/// Returns whether `message` asks for an answer that can be much larger than itself.
pub(super) fn is_request(message: &PeerMessage) -> bool {
    matches!(
        message,
        PeerMessage::Consensus(
            Message::FetchRequest(_) | Message::HistoryRequest { .. } | Message::ProbeRequest(_)
        ) | PeerMessage::RecoveryQuery
            | PeerMessage::AddressRequest
            | PeerMessage::HandoverRequest(_)
            | PeerMessage::CatchUpRequest(_)
    )
}

/// The cost of building and sending an answer, or of receiving a requested one.
pub(crate) fn estimate_answer(byte_count: usize) -> Cost {
    LOOKUP_COST + 2 * estimate_half(byte_count)
}

/// Returns the size that is reserved for the answer to `request` before it is read from disk.
pub fn estimate_answer_bytes(limits: &Limits, request: &CatchUpRequest) -> usize {
    match request {
        CatchUpRequest::Summaries { .. } => limits.catch_up_items * SUMMARY_BYTES,
        CatchUpRequest::Customers(request) => {
            size_of::<CustomerId>() * request.count.min(MAX_CUSTOMER_COUNT) as usize
        }
        CatchUpRequest::Chunk { .. } => limits.blob_chunk_bytes,
        CatchUpRequest::Fragments(request) => request.count_answer_bytes(limits),
    }
}

/// What one block adds to the cost of a fetch response.
pub(crate) fn estimate_fetched_block(byte_count: usize) -> Cost {
    BATCHED_SIGNATURE_COST + 2 * estimate_half(byte_count)
}

/// The cost of what an honest peer may send in each round: a full block.
pub(super) fn estimate_round(epoch: &Epoch) -> Cost {
    let block_cost = READ_COST + MESSAGE_COST + SIGNATURE_COST;
    // Short rounds have two ticks. The budget for time covers the ticks of longer ones.
    let tick_cost = READ_COST + 2 * MESSAGE_COST + PROMISE_COST + BATCHED_SIGNATURE_COST;
    block_cost + 2 * tick_cost + 2 * estimate_half(epoch.config().max_payload_bytes)
}

/// The cost, in microseconds per second, of fragments at the rate that a receive window allows.
pub(super) fn estimate_stream_rate(epoch: &Epoch) -> usize {
    let byte_count = get_reopening_rate(epoch) as usize;
    let submission_cost = SUBMISSION_COST * (byte_count / MIN_SUBMISSION_BYTES) as Cost;
    (2 * estimate_half(byte_count) + submission_cost) as usize / 1000
}
