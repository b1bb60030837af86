use proofledger_client::ClientError;
use proofledger_types::api::*;
use proofledger_types::*;

use crate::network::*;

/// In period 0, slot 1 is missing and slot 0 is not.
fn build_verdict(request: &Request, slot: u32) -> VerdictInfo {
    let chunk = VerdictChunk::Slots(vec![SlotId(1)]);
    let certified = request.certify_checkpoint(Checkpoint {
        closed_period: Some(ClosedPeriod { period: 0, is_void: false, slot_count: 2 }),
        missing_root: merkle::hash_leaf(&chunk),
        ..Checkpoint::default()
    });
    let obligation = Obligation::Proof { slot: SlotId(slot), period: 0 };
    let proof = VerdictProof { obligation, certified, chunk, path: Vec::new(), details: None };
    VerdictInfo { verdict: proof.verify(&request.chain).unwrap(), proof, slash: None }
}

#[tokio::test]
async fn forged_verdict_is_refused() {
    let forgeries: [fn(&Request, &mut VerdictInfo); 4] = [
        |_, info| info.verdict = Verdict::NotMissing,
        |request, info| *info = build_verdict(request, 0),
        |_, info| {
            (info.verdict, info.proof.chunk) =
                (Verdict::NotMissing, VerdictChunk::Slots(Vec::new()))
        },
        |_, info| info.proof.certified.certificate.signers = Bitmap(vec![0b0111]),
    ];
    for forge in forgeries {
        let (_, client) = Network::start(move |request| {
            let mut info = build_verdict(request, 1);
            if request.uri.path() == "/v1/certificates/latest" {
                return encode_response(&info.proof.certified);
            } else if request.validator == FIRST {
                forge(request, &mut info);
            }
            encode_response(&info)
        })
        .await;
        let obligation = Obligation::Proof { slot: SlotId(1), period: 0 };
        assert_eq!(client.wait_for_verdict(obligation).await.unwrap().verdict, Verdict::Missing);
        let result = client.with_validator(FIRST).get_verdict(obligation).await;
        assert!(matches!(result, Err(ClientError::InvalidResponse { .. })), "{result:?}");
    }
}

#[tokio::test]
async fn one_validator_cannot_withhold_the_slot_of_an_answered_challenge() {
    let obligation = Obligation::Response { challenge: ChallengeId(0) };
    let (_, client) = Network::start(move |request| {
        let mut details = VerdictDetails::new(&Bitmap::default(), vec![SlotId(7)]);
        let (chunk, details_root) =
            (VerdictChunk::Challenges(Vec::new()), Some(details.build_tree().root()));
        let certified = request.certify_checkpoint(Checkpoint {
            closed_challenge_end: ChallengeId(1),
            missing_root: merkle::hash_leaf(&chunk),
            extension: Some(CheckpointExtension { details_root, ..Default::default() }),
            ..Checkpoint::default()
        });
        details.challenged_slots.retain(|_| request.validator != FIRST);
        let details = Some(DetailProof {
            chunk: details.chunks.remove(0),
            path: Vec::new(),
            challenged_slots: details.challenged_slots,
            slot_state: None,
        });
        let proof = VerdictProof { obligation, certified, chunk, path: Vec::new(), details };
        encode_response(&VerdictInfo { verdict: Verdict::Answered, proof, slash: None })
    })
    .await;
    let info = client.get_verdict(obligation).await.unwrap();
    assert_eq!(info.proof.find_challenged_slot(), Some(SlotId(7)));
}

#[tokio::test]
async fn not_found_needs_more_than_a_third_of_stake() {
    let (_, client) = Network::start(|request| match request.uri.path() {
        "/v1/certificates/0" if request.validator != FIRST => {
            encode_response(&request.certify_checkpoint(Checkpoint::default()))
        }
        _ => Response::Error(404, "not_certified"),
    })
    .await;
    assert_eq!(client.get_certificate(CheckpointIndex(0)).await.unwrap().checkpoint.index, 0);
    let error = client.get_certificate(CheckpointIndex(1)).await.unwrap_err();
    assert!(error.is_not_found() && !error.to_string().contains(char::is_control), "{error:?}");
}

#[tokio::test]
async fn oversized_response_is_refused() {
    let (_, client) = Network::start(|_| Response::Body(vec![b'x'; 17 << 20])).await;
    let error = client.with_validator(FIRST).get_metrics().await.map(drop).unwrap_err();
    assert!(matches!(error, ClientError::Transport { .. }), "{error:?}");
}

#[tokio::test]
async fn paging_passes_a_validator_whose_cursor_does_not_advance() {
    let (_, client) = Network::start(|request| {
        let cursor: u32 =
            request.uri.query().map_or(0, |_| request.get_parameter("cursor").parse().unwrap());
        let next_cursor = cursor + u32::from(request.validator != FIRST);
        encode_response(&Page {
            items: vec![SlotId(cursor)],
            next_cursor: (cursor < 2).then_some(next_cursor.into()),
        })
    })
    .await;
    let slots = client.list_missing_slots(0).with_limit(1).fetch_all().await.unwrap();
    assert_eq!(slots, [0, 1, 2].map(SlotId));
}

#[tokio::test]
async fn slash_stream_resumes_without_gaps_or_repetitions() {
    let (_, client) = Network::start(|request| {
        let Some(_) = request.uri.query() else { return request.answer_status(0) };
        let cursor: u64 = request.get_parameter("cursor").parse().unwrap();
        // Each stream ends after two events. The first validator skips one, and the next repeats one.
        let offset = [2, 0, 1, 1][request.validator.to_usize()];
        Response::Body([cursor, cursor + offset].map(format_slash_event).concat().into())
    })
    .await;
    let mut stream = client.stream_slashes(3);
    for sequence in 3..9 {
        assert_eq!(stream.receive_event().await.unwrap().sequence, sequence);
    }
    assert_eq!(stream.cursor(), 9);
}
