use super::*;
use proofledger_types::{CheckpointIndex, CommitIndex, Stake};

const CHUNK_BYTES: usize = 10;
const PEER: ValidatorIndex = ValidatorIndex(0);

/// Downloads `blobs` from one peer over a round trip of 24 s, and returns the round trips taken.
fn count_round_trips(mut blobs: Vec<BlobRequest>) -> u32 {
    let link = Link { round_trip: Duration::from_secs(24), extra_chunks: 32 };
    let mut downloader = Downloader::new(&Committee::new(vec![Stake(1)]), CHUNK_BYTES);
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
    assert_eq!(count_round_trips(vec![(BlobId::Segment(CheckpointIndex(1), 0), 600)]), 2);
    let ranges = (0..60).map(|start| (BlobId::Commits { start: CommitIndex(start), count: 1 }, 9));
    assert_eq!(count_round_trips(ranges.collect()), 2);
}

const FAULTY_COUNT: u16 = 33;
const HONEST_LATENCY: Duration = Duration::from_millis(100);
/// Only the faulty peers retain the snapshot of index 1.
const CURRENT_SNAPSHOT: BlobId = BlobId::Segment(CheckpointIndex(2), 0);
const SNAPSHOT_BYTES: u64 = 100 * CHUNK_BYTES as u64 + 1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Attack {
    None,
    /// Names a snapshot that the honest peers have pruned, and leaves its download to them.
    PrunedSnapshot,
    /// Answers each chunk a second later than the last one, up to the longest timeout.
    SlowChunks,
    /// Sends a whole snapshot, which then fails verification.
    FalseSnapshot,
}

/// Returns a downloader whose faulty peers have answered summary requests fastest.
fn connect_committee() -> Downloader {
    let mut downloader = Downloader::new(&Committee::new(vec![Stake(1); 100]), CHUNK_BYTES);
    for peer in (0..100).map(ValidatorIndex) {
        downloader.set_connected(peer, true);
        downloader.record_round_trip(peer, HONEST_LATENCY * u32::from(peer.0 >= FAULTY_COUNT));
    }
    downloader
}

/// Requests blobs as a snapshot fetch does, and returns the time at which the true state is complete.
fn download_snapshot(
    downloader: &mut Downloader,
    mut now: Duration,
    attack: Attack,
    honest_latency: Duration,
) -> Duration {
    let link = Link { round_trip: HONEST_LATENCY, extra_chunks: 0 };
    let (mut needed, start_time) = (BlobId::SnapshotCheckpoint, now);
    loop {
        assert!(now < start_time + 2000 * honest_latency, "{attack:?} stops the download");
        let is_hiding = attack == Attack::PrunedSnapshot && needed != BlobId::SnapshotCheckpoint;
        let can_serve = |peer: ValidatorIndex, _| peer.0 >= FAULTY_COUNT || !is_hiding;
        let request =
            downloader.plan_requests(now, link, &[(needed, SNAPSHOT_BYTES)], can_serve).pop();
        if downloader.take_snapshot_failure() {
            needed = BlobId::SnapshotCheckpoint;
            continue;
        }
        let Some((peer, CatchUpRequest::Chunk { blob, offset })) = request else {
            now += HONEST_LATENCY;
            continue;
        };
        let is_honest = peer.0 >= FAULTY_COUNT;
        let answered_at = now
            + match attack {
                _ if is_honest => honest_latency,
                Attack::SlowChunks => Duration::from_secs((offset / CHUNK_BYTES as u64).min(9)),
                _ => HONEST_LATENCY * 9 / 10,
            };
        // The request may time out before its answer arrives.
        while now < answered_at && !downloader.is_overdue(now, link, &downloader.downloads[&blob]) {
            now = answered_at.min(now + HONEST_LATENCY);
        }
        if now < answered_at {
            continue;
        }
        let chunk = match blob {
            BlobId::SnapshotCheckpoint => Some(vec![1 + u8::from(is_honest)]),
            _ if is_honest && blob != CURRENT_SNAPSHOT => None,
            _ => Some(vec![0; CHUNK_BYTES.min((SNAPSHOT_BYTES - offset) as usize)]),
        };
        match downloader.handle_chunk(now, peer, blob, offset, chunk) {
            Some(bytes) if blob == BlobId::SnapshotCheckpoint => {
                needed = BlobId::Segment(CheckpointIndex(bytes[0].into()), 0);
            }
            Some(_) if is_honest || attack == Attack::None => return now,
            Some(_) => {
                downloader.penalize_peer(now, peer);
                needed = BlobId::SnapshotCheckpoint;
            }
            None => {}
        }
    }
}

#[test]
fn faulty_peers_cannot_keep_naming_a_pruned_snapshot() {
    download_snapshot(
        &mut connect_committee(),
        Duration::ZERO,
        Attack::PrunedSnapshot,
        HONEST_LATENCY,
    );
}

#[test]
fn faulty_peers_cannot_keep_a_snapshot_download_by_answering_slowly() {
    download_snapshot(&mut connect_committee(), Duration::ZERO, Attack::SlowChunks, HONEST_LATENCY);
}

#[test]
fn faulty_peers_cannot_each_waste_a_snapshot_download() {
    download_snapshot(
        &mut connect_committee(),
        Duration::ZERO,
        Attack::FalseSnapshot,
        HONEST_LATENCY,
    );
}

#[test]
fn snapshot_is_downloaded_if_every_honest_peer_is_slow() {
    download_snapshot(
        &mut connect_committee(),
        Duration::ZERO,
        Attack::SlowChunks,
        15 * HONEST_LATENCY,
    );
}

/// Each honest peer must time out several times until its timeout covers its latency.
#[test]
fn false_snapshots_do_not_reset_the_timeouts_of_slow_peers() {
    let mut downloader = connect_committee();
    download_snapshot(&mut downloader, Duration::ZERO, Attack::FalseSnapshot, 70 * HONEST_LATENCY);
}

/// The faulty peers claim no commits until the honest ones have refused the pruned ones many times.
#[test]
fn refusals_of_pruned_commits_do_not_count_after_a_snapshot() {
    let (mut downloader, mut now) = (connect_committee(), Duration::ZERO);
    let link = Link { round_trip: HONEST_LATENCY, extra_chunks: 0 };
    let blob = BlobId::Commits { start: CommitIndex(1), count: 1 };
    for _ in 0..2000 {
        now += HONEST_LATENCY;
        for (peer, _) in
            downloader.plan_requests(now, link, &[(blob, 1)], |peer, _| peer.0 >= FAULTY_COUNT)
        {
            downloader.handle_chunk(now, peer, blob, 0, None);
        }
    }
    now = download_snapshot(&mut downloader, now, Attack::None, HONEST_LATENCY);
    downloader.reset_latencies();
    let is_served_by_honest_peer = |_| {
        let (peer, _) = downloader.plan_requests(now, link, &[(blob, 1)], |_, _| true)[0];
        now += Duration::from_secs(1);
        downloader.handle_chunk(now, peer, blob, 0, Some(vec![0]));
        peer.0 >= FAULTY_COUNT
    };
    assert!((0..=FAULTY_COUNT).any(is_served_by_honest_peer));
}

/// Returns the time in which five blobs of one chunk arrive. The open answers share the downlink,
/// and each needs it for `transfer_time`. The first `silent_count` peers send no chunk, but every
/// peer answers summary requests.
fn download_blobs(transfer_time: Duration, silent_count: u16) -> Duration {
    let (mut downloader, mut now) = (connect_committee(), Duration::ZERO);
    let link = Link { round_trip: HONEST_LATENCY, extra_chunks: 0 };
    let (mut answers, mut start) = (Vec::new(), CommitIndex(0));
    while start.0 < 5 && now < Duration::from_secs(600) {
        let blobs = [(BlobId::Commits { start, count: 1 }, 1)];
        let peers = downloader.plan_requests(now, link, &blobs, |_, _| true).into_iter();
        let peers = peers.map(|(peer, _)| peer).filter(|peer| peer.0 >= silent_count);
        answers.extend(peers.map(|peer| (peer, blobs[0].0, transfer_time)));
        now += HONEST_LATENCY;
        for peer in Vec::from_iter(downloader.iter_connected_peers()) {
            downloader.record_round_trip(peer, HONEST_LATENCY);
        }
        let share = HONEST_LATENCY / answers.len().max(1) as u32;
        answers.iter_mut().for_each(|(.., time)| *time = time.saturating_sub(share));
        for (peer, blob, _) in answers.extract_if(.., |(.., time)| time.is_zero()) {
            start +=
                u64::from(downloader.handle_chunk(now, peer, blob, 0, Some(vec![0])).is_some());
        }
    }
    now
}

#[test]
fn abandoned_answers_do_not_fill_a_downlink_that_is_slower_than_the_timeout() {
    let duration = download_blobs(3 * CHUNK_TIMEOUT, 0);
    assert!(duration <= 2 * 5 * 3 * CHUNK_TIMEOUT, "the download took {duration:?}");
}

#[test]
fn silent_peers_that_rank_first_do_not_each_double_the_timeout() {
    let duration = download_blobs(HONEST_LATENCY, FAULTY_COUNT);
    assert!(duration <= CHUNK_TIMEOUT * u32::from(FAULTY_COUNT), "the download took {duration:?}");
}

/// The backfill asks every peer in turn when the first answers lack certificates.
#[test]
fn unreachable_peers_do_not_double_the_timeout() {
    let (mut downloader, mut now) = (connect_committee(), Duration::ZERO);
    let link = Link { round_trip: HONEST_LATENCY, extra_chunks: 0 };
    let blobs = [(BlobId::Checkpoints { start: CheckpointIndex(1), count: 1 }, 1)];
    for index in 0..FAULTY_COUNT {
        let requests = downloader.plan_requests(now, link, &blobs, |peer, _| peer.0 == index);
        assert_eq!(requests.len(), 1, "peer {index} is not asked at {now:?}");
        now += 2 * CHUNK_TIMEOUT;
    }
}

#[test]
fn minimum_snapshot_rate_is_restored_for_a_later_catch_up() {
    let mut source = SnapshotSource::new(&Committee::new(vec![Stake(1)]));
    let link = Link { round_trip: Duration::ZERO, extra_chunks: 0 };
    let mut is_abandoned = |seconds| {
        source.abandon_if_slow(Duration::from_secs(seconds), link, Duration::from_secs(3), 1)
    };
    assert_eq!(
        [1, 2, 3, 4, 50, 100].map(&mut is_abandoned),
        [true, true, true, false, false, false]
    );
    assert!(is_abandoned(200));
}

#[test]
fn segments_come_from_several_peers_and_only_the_source_can_end_their_snapshot() {
    let (mut downloader, now) = (connect_committee(), Duration::ZERO);
    let link = Link { round_trip: HONEST_LATENCY, extra_chunks: 0 };
    let checkpoint = [(BlobId::SnapshotCheckpoint, 1)];
    let (source, _) = downloader.plan_requests(now, link, &checkpoint, |_, _| true)[0];
    let blobs = [0, 1, 2].map(|position| (BlobId::Segment(CheckpointIndex(1), position), 1));
    let requests = downloader.plan_requests(now, link, &blobs, |_, _| true);
    let [first, second, third] = [0, 1, 2].map(|index| requests[index].0);
    assert!(first == source && second != source && ![first, second].contains(&third));
    downloader.handle_chunk(now, second, blobs[1].0, 0, None);
    downloader.record_segment(third, None);
    assert!(!downloader.take_snapshot_failure());
    downloader.record_segment(source, None);
    assert!(downloader.take_snapshot_failure());
    downloader.handle_chunk(now, source, blobs[0].0, 0, None);
    assert!(downloader.take_snapshot_failure());
}

#[test]
fn source_cannot_keep_a_download_by_sending_each_segment_just_in_time() {
    let (mut downloader, mut now) = (connect_committee(), Duration::ZERO);
    let link = Link { round_trip: HONEST_LATENCY, extra_chunks: 0 };
    downloader.plan_requests(now, link, &[(BlobId::SnapshotCheckpoint, 1)], |_, _| true);
    let is_abandoned_at = |position| {
        let blobs = [(BlobId::Segment(CheckpointIndex(1), position), 1)];
        let (source, _) = downloader.plan_requests(now, link, &blobs, |_, _| true)[0];
        now += CHUNK_TIMEOUT - HONEST_LATENCY;
        downloader.plan_requests(now, link, &blobs, |_, _| true);
        downloader.handle_chunk(now, source, blobs[0].0, 0, Some(vec![0]));
        downloader.record_segment(source, Some(1));
        downloader.take_snapshot_failure()
    };
    assert!((0..20).any(is_abandoned_at));
}
