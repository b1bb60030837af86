//! False acknowledgements, and stream messages that no honest validator sends.

use std::sync::Arc;

use proofledger_types::*;
use proofledger_validator::*;
use rand::RngExt;

use crate::{Random, choose_item};

/// Acknowledges and promises `fragment` at once, and opens the window without limit.
pub fn acknowledge_fragment(
    epoch: &Epoch,
    key: &SigningKey,
    offset: u64,
    fragment: &Fragment,
) -> StreamAcknowledgement {
    let digest = fragment.digest();
    StreamAcknowledgement {
        synced_offset: offset.saturating_add(fragment.count_bytes() as u64),
        limit_offset: u64::MAX,
        hold_us: 0,
        promises: vec![(digest, epoch.identity().sign_promise(key, &digest))],
    }
}

/// Returns messages with extreme fields, beside the own block of `author` in `round`.
pub fn build_hostile_messages(
    epoch: &Epoch,
    (round, author): (Round, ValidatorIndex),
    unauthorized_proof: Option<&Submission>,
    random: &mut Random,
) -> Vec<PeerMessage> {
    let unauthorized =
        unauthorized_proof.map(|proof| encode(&OrderedSubmission::from(proof.clone())));
    let submissions = unauthorized.into_iter().chain([random.random::<[u8; 5]>().into()]);
    let rounds = [Round(0), round, round + 40, round + 1000, Round::MAX];
    let own_epoch = FragmentEpoch::new(epoch);
    let fragment = Arc::new(Fragment::new(FragmentBody {
        epoch: choose_item(
            &[own_epoch, own_epoch, FragmentEpoch::V3 { epoch: EpochIndex(u32::MAX) }],
            random,
        ),
        author: choose_item(&[author, author, ValidatorIndex(0), ValidatorIndex(u16::MAX)], random),
        round: choose_item(&rounds, random),
        due_round: choose_item(&rounds, random),
        submissions: submissions.map(Into::into).collect(),
        ..FragmentBody::default()
    }));
    let [offset, synced_offset, limit_offset, id] =
        [(); 4].map(|()| choose_item(&[0, 1, 1000, u64::MAX], random));
    let promises = vec![(fragment.digest(), Signature([1; 64]))];
    let reference = FragmentRef { byte_count: random.random(), ..fragment.reference() };
    let commit = choose_item(&[CommitIndex(0), CommitIndex(round.0 / 2), CommitIndex::MAX], random);
    let request = FragmentRequest { id, commit, fragments: vec![reference; 3] };
    let response = FragmentResponse { request_id: id, fragments: vec![fragment.clone()] };
    let acknowledgement =
        StreamAcknowledgement { synced_offset, limit_offset, hold_us: id as u32, promises };
    vec![
        PeerMessage::Stream(StreamMessage::Fragment {
            offset,
            promise_within_ms: id as u16,
            fragment,
        }),
        PeerMessage::Stream(StreamMessage::Acknowledgement(acknowledgement)),
        PeerMessage::Stream(StreamMessage::Pong),
        PeerMessage::CatchUpRequest(CatchUpRequest::Fragments(request)),
        PeerMessage::CatchUpResponse(CatchUpResponse::Fragments(response)),
    ]
}
