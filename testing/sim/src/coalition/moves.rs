//! The moves of a coalition. Each takes its rounds from the state of its victim.

use proofledger_consensus::{BlockQuery, BlockRef, Consensus, Message};
use proofledger_types::*;
use proofledger_validator::*;
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::Coalition;
use crate::{Move, ParentSelection, choose_item};

const MAX_HISTORY_ROUNDS: u64 = 7;
const MAX_BLOCKS_PER_POSITION: usize = 8;
const MAX_FLOOD_COPIES: usize = 40;
/// With a low `fetch_response_bytes`, a response holds one such block.
pub const REVEALED_PAYLOAD_BYTES: usize = 8192;
/// A shorter history is withheld further.
const MIN_REVEALED_ROUNDS: u64 = 48;

impl Coalition {
    /// `state` is that of `victim`. A move ends early if a block that it needs cannot be signed.
    pub(super) fn make_move(&mut self, next_move: Move, victim: ValidatorId, state: &Consensus) {
        let (round, leader_round) = (state.own_round(), state.commit_state().leader_round());
        match next_move {
            Move::DecideLeader => {
                let round = leader_round + choose_item(&[2, 3, 3, 3], &mut self.random);
                self.send_new_blocks(round, &[victim]);
            }
            Move::InventParent => _ = self.invent_parent(victim, state),
            Move::EquivocateInHistory => _ = self.equivocate_in_history(victim, round),
            Move::HideParentDigests => _ = self.hide_parent_digests(victim, round),
            Move::RevealHistory => {
                self.reveal_history(victim, state, MIN_REVEALED_ROUNDS, REVEALED_PAYLOAD_BYTES)
            }
            Move::RevealEveryRound => self.reveal_history(victim, state, 1, usize::MAX),
            Move::BypassVictim => {
                let mut others = self.recipients.clone();
                others.retain(|&other| other != victim);
                let round = (round + 1).saturating_sub(self.random.random_range(0..3));
                self.send_new_blocks(round, &others);
            }
            Move::AnnounceFloor => {
                let floor = choose_item(
                    &[state.commit_state().get_floor(&self.dag.epoch) + 1, Round::MAX],
                    &mut self.random,
                );
                for from in self.members.clone() {
                    self.send_copies(
                        from,
                        victim,
                        PeerMessage::Consensus(Message::Floor(floor)),
                        1,
                    );
                }
            }
            Move::Flood => self.flood_victim(victim, state),
            Move::CompleteCertificate => self.complete_certificate(victim),
            Move::RelayHandover => self.relay_handover(victim),
            Move::ForgeHandover => self.forge_handover(victim),
            Move::Pause => {
                self.dag.pause = Some((round + self.random.random_range(0..=1), leader_round + 1));
            }
        }
    }

    fn send_new_blocks(&mut self, round: Round, recipients: &[ValidatorId]) {
        for author in self.members.clone() {
            if let Some(envelope) = self.sign_block(round, author, &[]) {
                recipients.iter().for_each(|&to| self.send_block(to, envelope.clone()));
            }
        }
    }

    /// Each block cites a random subset of the previous ones, so that some lack an own parent.
    fn reveal_history(
        &mut self,
        victim: ValidatorId,
        state: &Consensus,
        min_rounds: u64,
        max_bytes: usize,
    ) {
        let is_unused = |&round: &Round| !self.dag.factory.is_position_used(round, self.members[0]);
        let rounds = Vec::from_iter(
            Round::iter(state.get_shared_floor() + 1..=state.own_round()).filter(is_unused),
        );
        let gc_depth = self.dag.epoch.parameters().gc_depth;
        if (rounds.len() as u64) < min_rounds.min(gc_depth) {
            return;
        }
        let citation_probability = choose_item(&[0.3, 1.0], &mut self.random);
        let byte_count = max_bytes.min(self.dag.epoch.config().max_payload_bytes);
        self.dag.factory.payload_override = Some(vec![u8::MAX; byte_count]);
        let mut previous: Vec<BlockRef> = Vec::new();
        for round in rounds {
            let candidates = std::mem::take(&mut previous);
            for author in self.members.clone() {
                let mut parents = candidates.clone();
                parents.retain(|parent| {
                    round - parent.round <= gc_depth
                        && self.random.random_bool(citation_probability)
                });
                if let Some(envelope) = self.sign_block(round, author, &parents) {
                    previous.push(envelope.block.reference());
                    self.send_block(victim, envelope);
                }
            }
        }
        self.dag.factory.payload_override = None;
    }

    /// A block cannot cite the floor from the head, so an older block links the two.
    fn invent_parent(&mut self, victim: ValidatorId, state: &Consensus) -> Option<()> {
        let (head_round, gc_depth) = (state.own_round(), self.dag.epoch.parameters().gc_depth);
        let floors = [state.commit_state().get_floor(&self.dag.epoch), state.get_shared_floor()];
        let floor = choose_item(&floors, &mut self.random);
        let round = (floor + choose_item(&[0, 1, 1, 2], &mut self.random))
            .max(self.dag.epoch.descriptor().first_round);
        let [author, link_author, head_author] = [(); 3].map(|()| self.choose_member());
        let invented = BlockRef {
            round,
            author: ValidatorIndex(author.0),
            digest: Digest(self.random.random()),
        };
        let link_rounds =
            Vec::from_iter(Round::iter(round + 1..head_round).filter(|&link_round| {
                (link_round - round).max(head_round - link_round) <= gc_depth
                    && self.may_sign(link_round, link_author)
            }));
        let link_round = link_rounds.into_iter().choose(&mut self.random)?;
        let link = self.sign_block(link_round, link_author, &[invented])?;
        let head = self.sign_block(head_round, head_author, &[link.block.reference()]);
        self.send_block(victim, link);
        self.send_block(victim, head?);
        Some(())
    }

    /// Only the head is sent. The victim has to fetch its history.
    fn equivocate_in_history(&mut self, victim: ValidatorId, head_round: Round) -> Option<()> {
        let round_count = self.random.random_range(1..=MAX_HISTORY_ROUNDS);
        let head_author = self.choose_member();
        // The others keep citing an author that never equivocates.
        let mut authors = self.members.clone();
        authors.retain(|&author| author != head_author || self.members.len() == 1);
        let mut previous_layer: Vec<Vec<BlockRef>> = Vec::new();
        for round in Round::iter(head_round.saturating_sub(round_count)..head_round) {
            let reachable_count = authors.len().saturating_pow((head_round - round - 1) as u32);
            let mut layer = vec![Vec::new(); authors.len()];
            for (&author, blocks) in authors.iter().zip(&mut layer) {
                for _ in 0..reachable_count.min(MAX_BLOCKS_PER_POSITION) {
                    let parents = self.choose_parents(&previous_layer);
                    let (selection, random) = (ParentSelection::All, &mut self.random);
                    let signed = self.dag.factory.sign_block(
                        (round, author),
                        &parents,
                        selection,
                        random,
                    )?;
                    blocks.push(signed.block.reference());
                }
            }
            previous_layer = layer;
        }
        let parents = self.choose_parents(&previous_layer);
        let head = self.sign_block(head_round, head_author, &parents)?;
        self.send_block(victim, head);
        Some(())
    }

    fn choose_parents(&mut self, layer: &[Vec<BlockRef>]) -> Vec<BlockRef> {
        layer.iter().map(|blocks| choose_item(blocks, &mut self.random)).collect()
    }

    /// The victim's queries for the position are answered with ever new blocks.
    fn hide_parent_digests(&mut self, victim: ValidatorId, child_round: Round) -> Option<()> {
        let (round, author) = (child_round.checked_sub(1)?, self.choose_member());
        for _ in 0..2 {
            let envelope = self.sign_block(round, author, &[])?;
            self.send_block(victim, envelope);
        }
        let invented = BlockRef {
            round,
            author: ValidatorIndex(author.0),
            digest: Digest(self.random.random()),
        };
        let child = self.sign_block(child_round, author, &[invented])?;
        self.send_block(victim, child.block.into());
        Some(())
    }

    fn flood_victim(&mut self, victim: ValidatorId, state: &Consensus) {
        let (from, committee) = (self.choose_member(), self.dag.epoch.roster());
        let (round, start) = (state.commit_state().leader_round(), state.commit_state().index());
        let authors = committee.iter_validators();
        let blob = BlobId::Commits { start, count: 1 };
        let message = match self.random.random_range(0..8) {
            0 => PeerMessage::RecoveryQuery,
            1 => PeerMessage::Stream(StreamMessage::Ping),
            2 => PeerMessage::CatchUpRequest(CatchUpRequest::Summaries { start }),
            3 => PeerMessage::CatchUpRequest(CatchUpRequest::Chunk { blob, offset: 0 }),
            4 => PeerMessage::CatchUpResponse(CatchUpResponse::Chunk {
                blob,
                offset: 0,
                bytes: None,
            }),
            5 => {
                let known_rounds = vec![round; committee.size()];
                PeerMessage::Consensus(Message::HistoryRequest { known_rounds })
            }
            6 => {
                let queries = authors.map(|author| BlockQuery {
                    round,
                    author: ValidatorIndex(author.0),
                    digest: None,
                });
                PeerMessage::Consensus(Message::FetchRequest(queries.collect()))
            }
            _ => {
                let blocks = authors
                    .filter_map(|author| state.get_latest_block(ValidatorIndex(author.0)).cloned());
                PeerMessage::Consensus(Message::FetchResponse(blocks.map(Into::into).collect()))
            }
        };
        let copy_count = self.random.random_range(1..=MAX_FLOOD_COPIES);
        self.send_copies(from, victim, message, copy_count);
    }
}
