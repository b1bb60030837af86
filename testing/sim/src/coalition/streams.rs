//! The coalition as authors and witnesses of fragments.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofledger_consensus::{BlockRef, Consensus};
use proofledger_types::*;
use proofledger_validator::{PeerMessage, StreamAcknowledgement, StreamMessage};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use super::{Clearing, Coalition, FragmentDefect, Listing, Promising, StreamStrategy, Voting};
use crate::byzantine::acknowledge_fragment;
use crate::{Random, choose_item};

/// Longer fragments would only make a run slower.
pub const MAX_FILLER_BYTES: usize = 2048;
/// About the size of a member's header, which has votes for 32 rounds.
pub const STREAM_HEADER_BYTES: usize = 512;
/// A member lists a fragment for this many rounds, which exceeds both of its lifetimes.
const LISTING_ROUNDS: u64 = 100;

/// The members' fragments in one epoch, and what their blocks say about fragments.
pub struct HeaderFactory {
    strategy: StreamStrategy,
    /// The fragments that each member may list, with their `round`.
    listable: BTreeMap<ValidatorId, Vec<(Round, FragmentRef)>>,
}

impl HeaderFactory {
    pub fn new(strategy: StreamStrategy) -> Self {
        Self { strategy, listable: BTreeMap::new() }
    }

    pub fn clone_empty(&self) -> Self {
        Self::new(self.strategy.clone())
    }

    /// Each call draws anew, so conflicting blocks have different lists and votes.
    pub fn draw_header(
        &mut self,
        epoch: &Epoch,
        (round, author): (Round, ValidatorId),
        members: impl Iterator<Item = ValidatorId>,
        member_parents: impl Iterator<Item = BlockRef>,
        random: &mut Random,
    ) -> StreamHeader {
        let (committee, config) = (epoch.roster(), epoch.config());
        let voted = match choose_item(&self.strategy.votings, random) {
            Voting::Nothing => StakeTally::new(committee),
            Voting::MembersOnly => StakeTally::from_validators(committee, members),
            Voting::Everything => {
                StakeTally::from_validators(committee, committee.iter_validators())
            }
        };
        let held_parents = voted.into_bitmap();
        let voted_rounds = Round::iter(round.saturating_sub(config.payload_lifetime_rounds)..round);
        StreamHeader {
            version: FormatVersion::default(),
            fragments: self.draw_list(round, author, random),
            held_committed: voted_rounds.map(|round| (round, held_parents.clone())).collect(),
            held_predecessors: held_parents.clone(),
            held_parents,
            cleared_round: match choose_item(&self.strategy.clearings, random) {
                Clearing::Nothing => Round(0),
                Clearing::OnTime => round + config.clearing_lookahead_rounds,
                Clearing::Everything => Round::MAX,
            },
            queue_delay: QueueDelay(u8::MAX * u8::from(self.strategy.claims_overload)),
            attestations: self.build_attestations(committee, member_parents),
        }
    }

    pub fn claims_overload(&self) -> bool {
        self.strategy.claims_overload
    }

    /// A coalition that forges signatures attests its own lists, one in each attestation.
    fn build_attestations(
        &self,
        committee: &Roster,
        blocks: impl Iterator<Item = BlockRef>,
    ) -> Vec<Attestation> {
        if !self.strategy.defects.contains(&FragmentDefect::InvalidSignature) {
            return Vec::new();
        }
        let build_attestation = |block: BlockRef| Attestation {
            round: block.round,
            authors: StakeTally::from_validators(committee, [ValidatorId(block.author.0)])
                .into_bitmap(),
            blocks_digest: Attestation::hash_blocks([block.digest].into_iter()),
        };
        blocks.take(Attestation::MAX_PER_BLOCK).map(build_attestation).collect()
    }

    fn draw_list(
        &mut self,
        round: Round,
        author: ValidatorId,
        random: &mut Random,
    ) -> Vec<FragmentRef> {
        let listing = choose_item(&self.strategy.listings, random);
        let source = match listing {
            Listing::Forged => self.listable.keys().copied().choose(random).unwrap_or(author),
            _ => author,
        };
        let listable = self.listable.entry(source).or_default();
        listable.retain(|&(first_round, _)| round <= first_round + LISTING_ROUNDS);
        let listed: Vec<_> = match listing {
            Listing::Nothing => Vec::new(),
            Listing::Once => {
                listable.extract_if(.., |(first, _)| *first <= round).take(1).collect()
            }
            Listing::Newest => listable.last().into_iter().cycle().take(2).copied().collect(),
            Listing::Random => listable.choose(random).into_iter().copied().collect(),
            Listing::Forged => listable.last().into_iter().copied().collect(),
        };
        let size_error = u32::from(listing == Listing::Forged && source == author);
        let list_fragment = |(_, reference): (Round, FragmentRef)| FragmentRef {
            byte_count: reference.byte_count - size_error,
            ..reference
        };
        listed.into_iter().map(list_fragment).collect()
    }
}

impl Coalition {
    /// Takes the evidence of a client that trusts no validator and so may have chosen a member.
    pub fn add_submissions(&mut self, submissions: Vec<Submission>) {
        let evidence = submissions.into_iter().filter(|each| each.body.get_obligation(0).is_some());
        self.evidence.extend(evidence.map(|each| encode(&OrderedSubmission::from(each))));
    }

    /// Opens each member's windows, and sends its fragments of this round.
    pub(super) fn send_fragments(&mut self, state: &Consensus) {
        self.members.shuffle(&mut self.random);
        for author in self.members.clone() {
            let audience = choose_item(&self.strategy.streams.audiences, &mut self.random);
            let fragment = self.draw_fragment(author, state).map(Arc::new);
            if let Some(fragment) = &fragment {
                let listable = self.dag.factory.headers.listable.entry(author).or_default();
                listable.push((fragment.round, fragment.reference()));
            }
            for to in self.list_audience(audience) {
                let window = StreamAcknowledgement { limit_offset: u64::MAX, ..Default::default() };
                let messages = (fragment.clone().into_iter())
                    .map(|fragment| StreamMessage::Fragment {
                        offset: 0,
                        promise_within_ms: 0,
                        fragment,
                    })
                    .chain([StreamMessage::Acknowledgement(window)]);
                messages
                    .for_each(|each| self.send_copies(author, to, PeerMessage::Stream(each), 1));
            }
        }
    }

    fn draw_fragment(&mut self, author: ValidatorId, state: &Consensus) -> Option<Fragment> {
        let (streams, random) = (&self.strategy.streams, &mut self.random);
        let defect = choose_item(&streams.defects, random);
        let limits = self.dag.epoch.limits();
        let mut submissions = Vec::from_iter(self.evidence.drain(..self.evidence.len().min(4)));
        let needs_evidence =
            !matches!(defect, FragmentDefect::UnknownObligation | FragmentDefect::Padding(_));
        if submissions.is_empty() && needs_evidence {
            return None;
        }
        let mut forged = submissions.first().cloned().unwrap_or_default();
        match defect {
            FragmentDefect::None => {}
            FragmentDefect::InvalidSignature => {
                *forged.last_mut()? ^= 1;
                submissions.insert(0, forged);
            }
            FragmentDefect::Nested => submissions.insert(0, forged.repeat(2)),
            FragmentDefect::UnknownObligation => submissions.push(self.filler.clone()),
            FragmentDefect::Padding(byte_count) => submissions.push(vec![u8::MAX; byte_count]),
        }
        let round = state
            .highest_round()
            .0
            .saturating_add_signed(choose_item(&streams.round_offsets, random));
        let due_round = Round(round + choose_item(&streams.due_offsets, random));
        let body = FragmentBody {
            epoch: FragmentEpoch::new(&self.dag.epoch),
            author: ValidatorIndex(author.0),
            round: Round(round),
            due_round,
            is_delayed: streams.claims_overload,
            submissions: submissions.into_iter().map(Into::into).collect(),
        };
        body.is_within_limits(limits).then(|| Fragment::new(body))
    }

    /// Returns the answer of `member`, which stores nothing, to a stream message.
    pub(super) fn answer_stream_message(
        &mut self,
        member: ValidatorId,
        message: &StreamMessage,
    ) -> Option<StreamMessage> {
        let (offset, fragment) = match message {
            StreamMessage::Ping => return Some(StreamMessage::Pong),
            StreamMessage::Fragment { offset, fragment, .. } => (*offset, fragment),
            StreamMessage::Acknowledgement(_) | StreamMessage::Pong => return None,
        };
        let key = self.dag.factory.get_key(member);
        let mut acknowledgement = acknowledge_fragment(&self.dag.epoch, key, offset, fragment);
        match choose_item(&self.strategy.streams.promisings, &mut self.random) {
            Promising::Silent => return None,
            Promising::Everything => {}
            Promising::Forged => acknowledgement.promises[0].1 = Signature(self.random.random()),
        }
        Some(StreamMessage::Acknowledgement(acknowledgement))
    }
}

/// Returns an authentic submission of about `MAX_FILLER_BYTES`, or less with low limits. Its proofs
/// are for a period that never opens, so they neither count nor expire.
pub fn build_filler(chain: &Chain, key: &SigningKey) -> Vec<u8> {
    let limits = chain.genesis_epoch().limits();
    let proof = SlotProof { slot: SlotId(0), evidence: Evidence::Token(Digest::default()) };
    let proof_count = MAX_FILLER_BYTES.min(limits.submit_bytes / 2) / encode(&proof).len();
    let proofs = vec![proof; proof_count.min(limits.submit_items)];
    let body = SubmissionBody::Proofs { provider: ProviderId(0), period: Period::MAX, proofs };
    encode(&OrderedSubmission::from(body.sign(chain, key)))
}
