//! Serves one data directory under the identities of several validators, over the real transport.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use proofledger_consensus::{Block, BlockEnvelope, Message};
use proofledger_storage::Storage;
use proofledger_transport::{Frame, Transport, TransportConfig, TransportEvent};
use proofledger_types::{Chain, CommitIndex, ValidatorId, decode};
use proofledger_validator::{
    CatchUpResponse, EpochTag, MAX_PEER_MESSAGE_BYTES, PEER_PROTOCOL_VERSION, PeerEnvelope,
    PeerMessage, serve_request,
};

use crate::scenario::derive_keys;

const POLL_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Peers {
    pub chain: Arc<Chain>,
    pub storage: Arc<Storage>,
    /// Added to every answer.
    pub delay: Duration,
    /// If false, the peers claim to have no snapshot, so a node must replay every commit.
    pub offers_snapshot: AtomicBool,
}

impl Peers {
    /// Acts as the author of `last_block`, which tells a node how far behind it is.
    pub fn run_peer(&self, last_block: Arc<Block>) -> Result<()> {
        let own_index = last_block.author();
        let entry = &self.chain.genesis().validators[own_index.to_usize()];
        let mut transport = Transport::bind(TransportConfig {
            chain: self.chain.clone(),
            transport_seed: derive_keys(own_index).transport_seed,
            listen_address: entry.peer_address.parse()?,
            protocol_version: PEER_PROTOCOL_VERSION,
            max_message_bytes: MAX_PEER_MESSAGE_BYTES,
        })?;
        let envelope = BlockEnvelope { block: last_block, parent_digests: None };
        loop {
            let mut replies = Vec::new();
            transport.poll(POLL_TIMEOUT, |event| match event {
                TransportEvent::Connected(peer) => {
                    replies
                        .push((peer, Ok(PeerMessage::Consensus(Message::Block(envelope.clone())))));
                }
                TransportEvent::Message(peer, bytes) => {
                    replies
                        .extend(self.answer_message(bytes).transpose().map(|reply| (peer, reply)));
                }
                TransportEvent::Disconnected(_) | TransportEvent::Read { .. } => {}
            })?;
            for (peer, reply) in replies {
                let reply = reply?.into_envelope(EpochTag::new(self.chain.latest_epoch()));
                transport.send_frame(peer, Frame::from_value(&reply), self.delay);
            }
        }
    }

    fn answer_message(&self, bytes: &[u8]) -> Result<Option<PeerMessage>> {
        let PeerMessage::CatchUpRequest(request) = decode::<PeerEnvelope>(bytes)?.message else {
            return Ok(None);
        };
        let mut reply = serve_request(
            &*self.storage,
            ValidatorId(crate::scenario::ABSENT_VALIDATOR.0),
            &request,
            self.chain.genesis_epoch().limits(),
        )?;
        if let PeerMessage::CatchUpResponse(CatchUpResponse::Summaries(page)) = &mut reply
            && !self.offers_snapshot.load(Ordering::Relaxed)
        {
            page.snapshot_commit_index = CommitIndex(0);
        }
        Ok(Some(reply))
    }
}
