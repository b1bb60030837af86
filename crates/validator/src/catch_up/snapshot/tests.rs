//! Downloads that faulty peers restart.

use std::ops::Range;

use proofledger_expected_failure::expect_failure;
use proofledger_types::testnet::TestnetSeed;
use proofledger_types::*;

use super::*;
use crate::SnapshotPins;

const SEGMENT_COUNT: u32 = 1000;

fn build_chain() -> Chain {
    let registry = Registry::default();
    Chain::new(TestnetSeed(0).build_genesis(Parameters::default(), &[Stake(1)], &registry)).unwrap()
}

fn start_download(fetch: &mut SnapshotFetch, index: CheckpointIndex, listed: Vec<SegmentRef>) {
    let checkpoint = Checkpoint { index, commit_index: CommitIndex(1), ..Checkpoint::default() };
    let (digest, signers) = (Digest::default(), Bitmap::default());
    let signature = Vote::announce_version(0).share;
    let certificate = Certificate { index, digest, signers, signature };
    let certified = CertifiedCheckpoint { checkpoint, successors: Vec::new(), certificate };
    fetch.start_download(certified, listed);
}

/// Faulty peers evict each snapshot after 30 of its 1,000 segments, and 10 segments change with each.
#[test]
fn download_that_every_snapshot_restarts_still_ends() {
    let chain = build_chain();
    let build_segment =
        |index: u64, position: u32| encode(&(position, u64::from(position < 10) * index));
    let (mut fetch, mut request_count) = (SnapshotFetch::default(), 0);
    fetch.set_own_snapshot(SnapshotBytes(
        (0..500).map(|each| Segment::new(build_segment(0, each))).collect(),
    ));
    for index in (1..=26).map(CheckpointIndex) {
        let listed =
            (0..SEGMENT_COUNT).map(|each| Segment::new(build_segment(index.0, each)).reference());
        start_download(&mut fetch, index, listed.collect());
        for _ in 0..30 {
            let (BlobId::Segment(_, position), _) =
                fetch.plan_blobs(&Limits::default(), CommitIndex(0), true)[0]
            else {
                break;
            };
            assert_eq!(fetch.handle_segment(&chain, (index, position), vec![0; 12 + 1]), None);
            fetch.handle_segment(&chain, (index, position), build_segment(index.0, position));
            request_count += 1;
        }
        assert_eq!(fetch.missing.is_empty(), index.0 >= 25, "snapshot {index}");
        if fetch.missing.is_empty() {
            return assert_eq!(request_count, 500 + 25 * 10);
        }
        fetch.forget_checkpoint();
        assert_eq!(
            fetch.plan_blobs(&Limits::default(), CommitIndex(0), true)[0].0,
            BlobId::SnapshotCheckpoint
        );
    }
}

/// A download without restarts lasts 48 saves at this rate.
const SEGMENTS_PER_SAVE: usize = 21;

/// Returns the number of saves until the download of a gibibyte from a full volume ends. Each save changes
/// the segments that `select_changed` gives, and is pinned by one of 33 faulty peers, which renew their pins.
fn count_saves_under_attack(secret_seed: u64, select_changed: impl Fn(u32) -> Range<u32>) -> u64 {
    let (chain, honest_peer) = (build_chain(), ValidatorId(33));
    let (mut fetch, mut pins) = (SnapshotFetch::default(), SnapshotPins::new(secret_seed));
    let mut segments =
        Vec::from_iter((0..SEGMENT_COUNT).map(|each| Segment::new(encode(&(each, 0_u32)))));
    let (mut stored, mut faulty_pins) = (BTreeMap::new(), BTreeMap::new());
    let mut download_index = CheckpointIndex(0);
    let list_references =
        |segments: &Vec<Segment>| segments.iter().map(Segment::reference).collect();
    for save_count in 1..10_000 {
        let latest = CheckpointIndex(save_count.into());
        for position in select_changed(save_count).map(|position| position % SEGMENT_COUNT) {
            segments[position as usize] = Segment::new(encode(&(position, save_count)));
        }
        let listed: Vec<_> = list_references(&segments);
        let unshared_bytes =
            SnapshotPins::count_unshared_bytes(stored.values().map(list_references), &listed);
        // Each segment has 8 bytes, and stands for a thousandth of a gibibyte.
        pins.record_save(latest - 1, unshared_bytes / 8 * ((1 << 30) / 1000), 0);
        stored.insert(latest, segments.clone());
        stored.retain(|&index, _| index + 1 >= latest || pins.is_pinned(index));
        if !stored.contains_key(&download_index) {
            fetch.forget_checkpoint();
            start_download(&mut fetch, latest, listed);
            download_index = latest;
        }
        for _ in 0..SEGMENTS_PER_SAVE {
            let blobs = fetch.plan_blobs(&Limits::default(), CommitIndex(0), true);
            let BlobId::Segment(index, position) = blobs[0].0 else { panic!("{blobs:?}") };
            let bytes = stored[&index][position as usize].bytes().to_vec();
            fetch.handle_segment(&chain, (index, position), bytes);
            if fetch.missing.is_empty() {
                return latest.0;
            }
        }
        faulty_pins.insert(ValidatorId((save_count % 33) as u16), latest);
        faulty_pins.retain(|_, index| stored.contains_key(index));
        faulty_pins.iter().for_each(|(&peer, &index)| pins.set_pin(peer, Some(index)));
        pins.set_pin(honest_peer, Some(download_index));
    }
    panic!("the download does not end with secret_seed {secret_seed}");
}

fn assert_download_takes_at_most_twice_as_long(select_changed: impl Fn(u32) -> Range<u32>) {
    let counts = (0..10).map(|seed| count_saves_under_attack(seed, &select_changed));
    let mean_count = counts.sum::<u64>() / 10;
    println!("a download of 48 saves takes {mean_count}");
    assert!(mean_count <= 2 * 48, "a download of 48 saves takes {mean_count}");
}

/// The first case is the challenges at ten times the market. In the second, slots change too.
#[test]
fn faulty_peers_do_not_restart_a_long_download_of_a_gibibyte_from_a_full_volume() {
    assert_download_takes_at_most_twice_as_long(|_| 0..110);
    assert_download_takes_at_most_twice_as_long(|save_count| 10 * save_count..10 * save_count + 10);
}

#[test]
fn known_issue_faulty_peers_restart_a_long_download_of_a_gibibyte_whose_segments_all_change() {
    expect_failure("a download of 48 saves takes", || {
        assert_download_takes_at_most_twice_as_long(|_| 0..SEGMENT_COUNT);
    });
}
