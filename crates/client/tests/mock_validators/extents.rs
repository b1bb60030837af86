use std::io::{Cursor, Read};

use proofledger_client::ClientError;
use proofledger_types::api::*;
use proofledger_types::*;

use crate::network::*;

const CHALLENGE: ChallengeId = ChallengeId(0);
const FILE: [u8; 100] = [7; _];

fn build_extent() -> PublishedExtent {
    let (content, header) = ProofScheme::Compact
        .compute_content_and_header(compact::CommitmentKind::Keyed, Cursor::new(FILE))
        .unwrap();
    let read_file = |_, buffer: &mut [u8]| (&FILE[..]).read_exact(buffer);
    let proof = header.unwrap().build_extent_proof(content, 0, read_file, |_, _| Ok(())).unwrap();
    PublishedExtent { challenge: CHALLENGE, slot: SlotId(7), content, extent_index: 0, proof }
}

fn build_answered_verdict(request: &Request, extent_index: u64) -> VerdictInfo {
    let checkpoint = Checkpoint { closed_challenge_end: ChallengeId(1), ..Checkpoint::default() };
    let mut details = VerdictDetails::new(&Bitmap::default(), vec![SlotId(7)]);
    details.add_extent(
        &checkpoint,
        ChallengedExtent { challenge: CHALLENGE, slot: SlotId(7), extent_index },
    );
    let (chunk, details_root) =
        (VerdictChunk::Challenges(Vec::new()), Some(details.build_tree().root()));
    let certified = request.certify_checkpoint(Checkpoint {
        missing_root: merkle::hash_leaf(&chunk),
        extension: Some(CheckpointExtension { details_root, ..Default::default() }),
        ..checkpoint
    });
    let (path, challenged_slots) = Default::default();
    let details = Some(DetailProof {
        chunk: details.chunks.remove(0),
        path,
        challenged_slots,
        slot_state: None,
    });
    let obligation = Obligation::Response { challenge: CHALLENGE };
    let proof = VerdictProof { obligation, certified, chunk, path: Vec::new(), details };
    VerdictInfo { verdict: Verdict::Answered, proof, slash: None }
}

/// The first validator serves a changed extent, and only `holder` has the true one.
async fn wait_for_extent(
    holder: Option<ValidatorId>,
    certified_index: u64,
) -> Result<Option<compact::ExtentProof>, ClientError> {
    let (_, client) = Network::start(move |request| {
        let mut extent = build_extent();
        extent.proof.0[0] ^= u8::from(request.validator == FIRST);
        match request.uri.path() {
            "/v1/challenges/0/verdict" => {
                encode_response(&build_answered_verdict(request, certified_index))
            }
            _ if [Some(FIRST), holder].contains(&Some(request.validator)) => {
                encode_response(&extent)
            }
            _ => Response::Error(404, "not_found"),
        }
    })
    .await;
    client.wait_for_extent(CHALLENGE, build_extent().content, 0).await
}

#[tokio::test]
async fn extent_is_found_at_its_only_honest_holder() {
    for holder in (0..4).map(ValidatorId).filter(|&holder| holder != FIRST) {
        assert_eq!(wait_for_extent(Some(holder), 0).await.unwrap(), Some(build_extent().proof));
    }
}

#[tokio::test]
async fn expired_extent_and_challenge_of_another_extent_are_errors() {
    assert!(wait_for_extent(None, 0).await.unwrap_err().is_not_found());
    assert!(matches!(wait_for_extent(None, 1).await, Err(ClientError::InvalidArgument(_))));
}
