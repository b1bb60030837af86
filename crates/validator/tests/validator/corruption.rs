//! Checks that corrupted messages from one validator are harmless. The fuzz targets include this
//! file too.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofledger_consensus::{Block, Message};
use proofledger_types::{CommitIndex, Limits, ValidatorId, ValidatorIndex, decode, encode};
use proofledger_validator::*;

use crate::cluster::{Cluster, Network};

/// The first choice of a downloader.
pub const BYZANTINE: ValidatorIndex = ValidatorIndex(0);

/// The start, length and value of a run of bytes to overwrite. Runs produce extreme integers.
pub type Edit = (u16, u8, u8);

/// Decodes `bytes`, and signs an own block again so that its fields reach the handlers.
pub fn decode_message(network: &Network, bytes: &[u8]) -> Option<PeerMessage> {
    let mut message: PeerMessage = decode(bytes).ok()?;
    assert_eq!(encode(&message), bytes, "the encoding is not canonical");
    if let PeerMessage::Consensus(Message::Block(envelope)) = &mut message
        && envelope.block.author() == BYZANTINE
    {
        let (header, payload) = (envelope.block.header().clone(), envelope.block.payload().clone());
        let key = &network.keys[BYZANTINE.to_usize()].signing_key;
        envelope.block =
            Arc::new(Block::sign_header(network.chain.genesis_epoch(), key, header, payload));
    }
    Some(message)
}

/// Runs `cluster` under load, and applies one entry of `edits` to each message of [`BYZANTINE`]
/// that `is_selected`.
fn corrupt_messages(
    cluster: &mut Cluster,
    edits: &[Option<Edit>],
    is_selected: impl Fn(&PeerMessage) -> bool,
) {
    let mut edits = edits.iter();
    for step in 0..60 {
        let submission = cluster.sign_body(cluster.build_proofs([step]));
        cluster.validators[step as usize % 2].start_request(cluster.now, vec![submission]);
        for packet in &mut cluster.packets {
            if packet.from == ValidatorId(BYZANTINE.0)
                && is_selected(&packet.message)
                && let Some(&Some((start, length, value))) = edits.next()
            {
                let mut bytes = encode(&packet.message);
                let start = usize::from(start) % bytes.len();
                let end = bytes.len().min(start + 1 + usize::from(length % 8));
                bytes[start..end].fill(value);
                if let Some(message) = decode_message(cluster.network, &bytes) {
                    packet.message = message;
                }
            }
        }
        cluster.run_step();
    }
}

/// Asserts that the honest validators settle a new checkpoint, and agree on every commit.
pub fn assert_progress(cluster: &mut Cluster) {
    let get_status =
        |validator: &crate::cluster::Validator| validator.evaluator.ledger().read().get_status();
    let start_index = get_status(&cluster.validators[1]).checkpoint_index;
    cluster.run_until(|cluster| {
        cluster.validators[1..].iter().all(|validator| {
            get_status(validator).settled_checkpoint_index > start_index
                && validator.sequencer.get_status().backfill_checkpoint_count == 0
        })
    });
    let mut summaries = BTreeMap::new();
    for command in cluster.validators[1..].iter().flat_map(|validator| &validator.log) {
        if let LogCommand::AppendSummary(summary) = command {
            assert_eq!(*summaries.entry(summary.index).or_insert(summary), summary);
        }
    }
}

pub fn check_live_traffic(empty: &Network, edits: &[Option<Edit>]) {
    let mut cluster = Cluster::start(empty, 4);
    corrupt_messages(&mut cluster, edits, |_| true);
    assert_progress(&mut cluster);
}

/// `history` is the result of [`Network::record_history`].
pub fn check_catch_up(
    empty: &Network,
    history: &Network,
    uses_snapshot: bool,
    edits: &[Option<Edit>],
) {
    let snapshot_threshold = if uses_snapshot { 1 } else { u64::MAX };
    let mut cluster = Cluster::start_with_lagging_validator(empty, snapshot_threshold);
    cluster.network = history;
    corrupt_messages(&mut cluster, edits, |message| {
        matches!(message, PeerMessage::CatchUpResponse(_) | PeerMessage::RecoveryAnswer(_))
    });
    assert_progress(&mut cluster);
}

/// Asserts that `request` causes no storage error, which would stop the node, and that its answer
/// is within the limits.
pub fn check_catch_up_request(history: &Network, request: CatchUpRequest) {
    let limits = Limits::default();
    match (
        request.clone(),
        serve_request(&*history.storage, ValidatorId(0), &request, &limits).unwrap(),
    ) {
        (
            CatchUpRequest::Summaries { start },
            PeerMessage::CatchUpResponse(CatchUpResponse::Summaries(page)),
        ) => {
            let indexes = page.summaries.iter().map(|summary| summary.index);
            let expected =
                CommitIndex::iter(start..=page.last_commit_index).take_while(|&index| index > 0);
            assert!(indexes.eq(expected.take(limits.catch_up_items)));
        }
        (
            CatchUpRequest::Chunk { .. },
            PeerMessage::CatchUpResponse(CatchUpResponse::Chunk { bytes, .. }),
        ) => {
            assert!(bytes.unwrap_or_default().len() <= limits.blob_chunk_bytes);
        }
        (
            CatchUpRequest::Fragments(request),
            PeerMessage::CatchUpResponse(CatchUpResponse::Fragments(response)),
        ) => {
            let mut references = response.fragments.iter().map(|fragment| fragment.reference());
            assert!(references.all(|reference| request.fragments.contains(&reference)));
        }
        (
            CatchUpRequest::Customers(request),
            PeerMessage::CatchUpResponse(CatchUpResponse::Customers(response)),
        ) => {
            let has_values = request.needs_values && response.digest.is_some();
            assert_eq!(response.customers.len() as u32, if has_values { request.count } else { 0 });
        }
        (_, answer) => panic!("{answer:?} does not answer {request:?}"),
    }
}
