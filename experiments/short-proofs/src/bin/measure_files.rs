//! Commits to one file, proves and verifies it, and prints the costs of each step.

use std::io::{self, Cursor};
use std::path::PathBuf;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use cpu_time::ThreadTime;
use proofledger_protocol::compact::index_file;
use short_proofs::Prover;
use short_proofs::banded_tuples::BandedTuples;
use short_proofs::disk::MeteredFile;
use short_proofs::flat_tuples::FlatTuples;
use short_proofs::schedules::Schedule;
use short_proofs::tree::MaskKey;

const PERIOD_COUNT: usize = 2000;

#[derive(Clone, Copy, ValueEnum)]
enum Candidate {
    /// Only the `compact` tree, which every other candidate needs too
    Compact,
    FlatTuples,
    BandedTuples,
    Schedule,
}

#[derive(Parser)]
struct Arguments {
    candidate: Candidate,
    file: PathBuf,
    /// Bypass the page cache, as if the file were much larger than memory
    #[arg(long)]
    direct: bool,
}

/// Runs `step`, and prints its costs divided by `item_count`.
fn measure_step<T>(
    name: &str,
    item_count: usize,
    file: &mut MeteredFile,
    step: impl FnOnce(&mut MeteredFile) -> T,
) -> T {
    let (started_at, cpu_started_at) = (Instant::now(), ThreadTime::now());
    let result = step(file);
    let (counts, divisor) = (std::mem::take(&mut file.counts), item_count as f64);
    println!(
        "{name}: {:.3?} CPU, {:.3?} elapsed, {:.0} bytes, {:.1} seeks, {:.3} s on a modeled hard disk",
        cpu_started_at.elapsed().div_f64(divisor),
        started_at.elapsed().div_f64(divisor),
        counts.byte_count as f64 / divisor,
        counts.seek_count as f64 / divisor,
        counts.model_hard_disk_seconds() / divisor,
    );
    result
}

fn measure_prover<P: Prover>(
    file: &mut MeteredFile,
    commit_file: impl FnOnce(MaskKey, &mut MeteredFile) -> P,
) {
    let prover = measure_step("commit", 1, file, |file| commit_file(MaskKey([2; 32]), file));
    let build_openings = |file: &mut MeteredFile| {
        Vec::from_iter((0..PERIOD_COUNT).map(|period| (period, prover.build_opening(file, period))))
    };
    let openings = measure_step("prove", PERIOD_COUNT, file, build_openings);
    let valid_count =
        measure_step("verify", PERIOD_COUNT, file, |_| prover.count_valid_openings(&openings));
    assert_eq!(valid_count, PERIOD_COUNT);
    let opening = &openings[0].1;
    println!("opening: {} bytes; index: {} bytes", opening.len(), prover.count_index_bytes());

    let corrupted = Vec::from_iter((0..8 * opening.len()).map(|bit| {
        let mut opening = opening.clone();
        opening[bit / 8] ^= 1 << (bit % 8);
        (0, opening)
    }));
    assert_eq!(prover.count_valid_openings(&corrupted), 0);
    for lost_percent in [1, 10, 50] {
        file.lost_bytes = file.size_bytes * lost_percent / 100;
        let failure_count = PERIOD_COUNT - prover.count_valid_openings(&build_openings(file));
        println!("first {lost_percent}% lost: {failure_count} of {PERIOD_COUNT} proofs fail");
    }
}

fn main() -> io::Result<()> {
    let arguments = Arguments::parse();
    let file = &mut MeteredFile::open(&arguments.file, arguments.direct)?;
    match arguments.candidate {
        Candidate::Compact => {
            measure_step("commit", 1, file, |file| index_file(file, Cursor::new(Vec::new())))?;
        }
        Candidate::FlatTuples => measure_prover(file, FlatTuples::commit_file),
        Candidate::BandedTuples => measure_prover(file, |_, file| BandedTuples::commit_file(file)),
        Candidate::Schedule => measure_prover(file, Schedule::commit_file),
    }
    Ok(())
}
