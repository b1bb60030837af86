use super::*;
use proofledger_types::{CheckpointIndex, CommitIndex};

const CHUNK_BYTES: usize = 10;
const PEER: ValidatorIndex = ValidatorIndex(0);

/// Downloads `blobs` from one peer over a round trip of 24 s, and returns the round trips taken.
fn count_round_trips(mut blobs: Vec<BlobRequest>) -> u32 {
    let link = Link { round_trip: Duration::from_secs(24), extra_chunks: 32 };
    let mut downloader = Downloader::new(1, CHUNK_BYTES);
    downloader.set_connected(PEER, true);
    let is_finished = |&count: &u32| {
        let now = count * link.round_trip;
        let requests = downloader.plan_requests(now - link.round_trip, link, &blobs, |_, _| true);
        assert!(downloader.plan_requests(now, link, &blobs, |_, _| true).is_empty());
        for (_, request) in requests {
            let CatchUpRequest::Chunk { blob, offset } = request else { panic!("{request:?}") };
            let index = blobs.iter().position(|&(other, _)| other == blob).unwrap();
            let chunk = vec![0; CHUNK_BYTES.min((blobs[index].1 - offset) as usize)];
            if let Some(bytes) = downloader.handle_chunk(now, PEER, blob, offset, Some(chunk)) {
                assert_eq!(bytes.len() as u64, blobs.remove(index).1);
            }
        }
        blobs.is_empty()
    };
    (1..100).find(is_finished).expect("the download did not finish")
}

#[test]
fn slow_link_carries_a_window_of_chunks_per_round_trip() {
    assert_eq!(count_round_trips(vec![(BlobId::Snapshot(CheckpointIndex(1)), 600)]), 2);
    let ranges = (0..60).map(|start| (BlobId::Commits { start: CommitIndex(start), count: 1 }, 9));
    assert_eq!(count_round_trips(ranges.collect()), 2);
}
