//! Compares ways to make an append durable, with 100 writers of 130 KB, 15 times a second.
//!
//! Usage: `sync_modes DIRECTORY SECONDS SPREAD_MS`. The writes of one round start within `SPREAD_MS`.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

const WRITER_COUNT: u32 = 100;
const WRITE_BYTES: usize = 33 * 4096;
const INTERVAL: Duration = Duration::from_micros(66_667);
const O_DIRECT: i32 = 0o40000;
const O_DSYNC: i32 = 0o10000;

fn read_thread_cpu_ns() -> u64 {
    let text = fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    text.split(' ').next().unwrap().parse().unwrap()
}

fn create_file(path: &Path, allocation: &str, flags: i32, byte_count: usize) -> File {
    fs::write(path, vec![0; if allocation == "pre-written" { byte_count } else { 0 }]).unwrap();
    if allocation == "fallocate" {
        Command::new("fallocate").arg(format!("-l{byte_count}")).arg(path).status().unwrap();
    }
    let file = File::options().write(true).custom_flags(flags).open(path).unwrap();
    file.sync_all().unwrap();
    file
}

fn run_writer(file: &File, flags: i32, start: Instant, write_count: u32) -> (Vec<Duration>, u64) {
    let buffer = vec![7; WRITE_BYTES + 4096];
    let aligned = &buffer[buffer.as_ptr().align_offset(4096)..][..WRITE_BYTES];
    let cpu_start_ns = read_thread_cpu_ns();
    let latencies = (0..write_count).map(|index| {
        std::thread::sleep((start + INTERVAL * index).saturating_duration_since(Instant::now()));
        let write_start = Instant::now();
        file.write_all_at(aligned, u64::from(index) * WRITE_BYTES as u64).unwrap();
        if flags & O_DSYNC == 0 {
            file.sync_data().unwrap();
        }
        write_start.elapsed()
    });
    (latencies.collect(), read_thread_cpu_ns() - cpu_start_ns)
}

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    let directory = Path::new(&arguments[1]);
    let write_count = arguments[2].parse::<u32>().unwrap() * 15;
    let spread = Duration::from_millis(arguments[3].parse().unwrap());
    for (mode, flags) in [("buffered", 0), ("direct", O_DIRECT | O_DSYNC)] {
        for allocation in ["growing", "fallocate", "pre-written"] {
            let create = |index: u32| {
                let parent = directory.join(index.to_string());
                fs::create_dir_all(&parent).unwrap();
                create_file(
                    &parent.join("log"),
                    allocation,
                    flags,
                    WRITE_BYTES * write_count as usize,
                )
            };
            let files: Vec<_> = (0..WRITER_COUNT).map(create).collect();
            let start = Instant::now() + Duration::from_millis(500);
            let results: Vec<_> = std::thread::scope(|scope| {
                let writers = files.iter().zip(0..).map(|(file, index)| {
                    let start = start + spread * index / WRITER_COUNT;
                    scope.spawn(move || run_writer(file, flags, start, write_count))
                });
                let writers: Vec<_> = writers.collect();
                writers.into_iter().map(|writer| writer.join().unwrap()).collect()
            });
            let mut latencies: Vec<_> = results.iter().flat_map(|result| &result.0).collect();
            latencies.sort();
            let count = latencies.len();
            let cpu_us = results.iter().map(|result| result.1).sum::<u64>() / count as u64 / 1000;
            let (p50, p99) = (latencies[count / 2], latencies[count * 99 / 100]);
            println!("{mode:9}{allocation:12} p50 {p50:9.2?} p99 {p99:9.2?} CPU {cpu_us} µs");
            drop(files);
            fs::remove_dir_all(directory).unwrap();
        }
    }
}
