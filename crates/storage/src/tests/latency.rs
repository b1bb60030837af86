//! Measures the log's syncs at the peak rate, while snapshots are saved and segments are pruned.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use proofledger_consensus::BlockEnvelope;
use proofledger_types::{CommitIndex, Fragment, FragmentBody, Round, ValidatorIndex};
use proofledger_validator::{ArchiveCommand, LogCommand};

use super::fixtures::*;
use crate::directory::remove_in_steps;
use crate::{LogWriter, Storage};

const VALIDATOR_COUNT: u32 = 100;
const ROUNDS_PER_SECOND: u32 = 15;
/// Long enough for every validator to fill a segment.
const DURATION_SECONDS: u32 = 22;
const SNAPSHOT_BYTES: usize = 10 << 20;

fn sleep_until(time: Instant) {
    thread::sleep(time.saturating_duration_since(Instant::now()));
}

fn measure_rounds(writer: &mut LogWriter, start: Instant) -> Vec<Duration> {
    let blocks = (0..100).map(|author| build_block(Round(1), author, 1150));
    let appends =
        blocks.map(|block| LogCommand::AppendBlock(BlockEnvelope { block, parent_digests: None }));
    let commands: Vec<_> = appends.chain([LogCommand::Sync]).collect();
    let measure_round = |round| {
        sleep_until(start + Duration::from_secs(1) * round / ROUNDS_PER_SECOND);
        let round_start = Instant::now();
        writer.execute(commands.clone()).unwrap();
        round_start.elapsed()
    };
    (0..DURATION_SECONDS * ROUNDS_PER_SECOND).map(measure_round).collect()
}

/// All validators save a snapshot in second 4, roll a segment in second 16 and delete it in 19.
#[test]
#[ignore = "prints timings and writes 5 GB; run it with --nocapture"]
fn measure_sync_latency_of_a_hundred_validators() {
    let directories: Vec<_> = (0..VALIDATOR_COUNT).map(|_| DataDirectory::new()).collect();
    let open_storage = |directory: &DataDirectory| {
        Storage::open(directory.path(), &CHAIN, OWNER, 1 << 30).unwrap()
    };
    let mut validators: Vec<_> = directories.iter().map(open_storage).collect();
    let (snapshot, start) = (&build_snapshot_at(Round(1000), SNAPSHOT_BYTES), Instant::now());
    let latencies: Vec<_> = thread::scope(|scope| {
        let threads = validators.iter_mut().zip(0..).map(|((storage, writer), index)| {
            let first_segment = directories[index as usize].list_files("segment").remove(0);
            scope.spawn(move || {
                sleep_until(start + Duration::from_secs(4));
                storage.archive(vec![ArchiveCommand::SaveSnapshot(snapshot.clone())]).unwrap();
                sleep_until(start + Duration::from_secs(19));
                remove_in_steps(&first_segment).unwrap();
            });
            let start =
                start + Duration::from_secs(1) * index / ROUNDS_PER_SECOND / VALIDATOR_COUNT;
            scope.spawn(move || measure_rounds(writer, start))
        });
        threads.collect::<Vec<_>>().into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    for second in 0..DURATION_SECONDS as usize {
        let rounds = second * ROUNDS_PER_SECOND as usize..(second + 1) * ROUNDS_PER_SECOND as usize;
        let latencies = latencies.iter().flat_map(|validator| &validator[rounds.clone()]);
        println!("second {second:2}: {}", describe_latencies(latencies.copied()));
    }
}

/// One validator logs 59 MB/s of fragments with a sync every 20 ms. Its archive thread runs
/// every second, saves a 216 MB snapshot every 10 s and prunes the log to 1.5 GiB.
#[test]
#[ignore = "prints timings and writes 4 GB; run it with --nocapture"]
fn measure_sync_latency_with_fragments_and_pruning() {
    const TICK: Duration = Duration::from_millis(20);
    const TICKS_PER_ROUND: u64 = 5;
    const TENFOLD_SNAPSHOT_BYTES: usize = 216_000_000;
    let directory = DataDirectory::new();
    let (storage, mut writer) = Storage::open(directory.path(), &CHAIN, OWNER, 1536 << 20).unwrap();
    let build_fragment = |round, tick: u64, author| {
        let submissions = vec![vec![tick as u8; 11_800].into()];
        let body = FragmentBody { round, author, submissions, ..FragmentBody::default() };
        Arc::new(Fragment::with_tree(body).0)
    };
    let (checkpoint_rounds, receiver) = mpsc::channel();
    let archive = storage.clone();
    let archiver = thread::spawn(move || {
        let archive_round = |round: Round| {
            let snapshot =
                round.is_multiple_of(100).then(|| build_snapshot_at(round, TENFOLD_SNAPSHOT_BYTES));
            let start = Instant::now();
            archive.archive(Vec::from_iter(snapshot.map(ArchiveCommand::SaveSnapshot))).unwrap();
            start.elapsed()
        };
        Vec::from_iter(receiver.into_iter().map(archive_round))
    });
    let (start, mut latencies) = (Instant::now(), Vec::new());
    for round in Round::iter(Round(1)..=Round(600)) {
        let (mut payload, mut commands) = (Vec::new(), Vec::new());
        for tick in round.0 * TICKS_PER_ROUND..(round.0 + 1) * TICKS_PER_ROUND {
            for fragment in
                (0..100).map(|author| build_fragment(round, tick, ValidatorIndex(author)))
            {
                payload.push(fragment.clone());
                commands.push(LogCommand::AppendStreamFragment { fragment, is_promised: false });
            }
            if (tick + 1) % TICKS_PER_ROUND == 0 {
                commands.extend(build_log_commands(round..=round, 10_000));
                commands.pop();
                commands.push(LogCommand::AppendPayload(CommitIndex(round.0), payload.clone()));
            }
            sleep_until(start + TICK * tick as u32);
            let tick_start = Instant::now();
            writer.execute(commands.drain(..).chain([LogCommand::Sync])).unwrap();
            latencies.push(tick_start.elapsed());
        }
        if round.is_multiple_of(10) {
            checkpoint_rounds.send(round).unwrap();
        }
        if round.is_multiple_of(100) {
            let megabytes = storage.measure_used_bytes().unwrap() / 1_000_000;
            println!("round {round}: {}, {megabytes} MB", describe_latencies(latencies.drain(..)));
        }
    }
    drop(checkpoint_rounds);
    let durations = archiver.join().unwrap().split_off(30);
    println!("archive calls of the last 30 s: {}", describe_latencies(durations.into_iter()));
}

fn describe_latencies(latencies: impl Iterator<Item = Duration>) -> String {
    let mut sorted: Vec<_> = latencies.collect();
    sorted.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| sorted[(sorted.len() - 1) * percent / 100]);
    format!("p50 {p50:9.2?} p99 {p99:9.2?} max {max:9.2?}")
}
