//! Runs a range of random schedules, or replays one with a trace.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::{Mutex, mpsc};
use std::time::Instant;

use clap::{Args, Parser};
use proofledger_sim::{Counters, Property, generate_schedule, run_schedule};

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Run the schedules of consecutive seeds. The exit code is 1 if one fails.
    Run(RunArguments),
    /// Print the schedule of one seed, and run it with a trace.
    Replay {
        seed: u64,
        /// `info` shows faults and phases, `debug` blocks, commits and receipts, `trace` messages.
        #[arg(long, default_value = "debug")]
        level: tracing::Level,
    },
}

#[derive(Args)]
struct RunArguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    start: u64,
    /// The number of seeds.
    #[arg(long, default_value_t = 1000)]
    count: u64,
    /// The default is one per core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stop after this many failures.
    #[arg(long, default_value_t = 1)]
    max_failures: u64,
    /// Count only violations of this property as failures, to test its checker.
    #[arg(long)]
    only: Option<Property>,
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Run(arguments) => run_seeds(&arguments),
        Command::Replay { seed, level } => replay_seed(seed, level),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_seeds(arguments: &RunArguments) -> bool {
    let seeds = Mutex::new(arguments.start..arguments.start.saturating_add(arguments.count));
    let take_seed = |seeds: &Mutex<Range<u64>>| seeds.lock().expect("no holder panics").next();
    let thread_count = arguments.threads.or(std::thread::available_parallelism().ok());
    let (mut counters, mut run_count, mut failure_count, mut max_heap_bytes) =
        (Counters::default(), 0, 0, 0);
    let start_time = Instant::now();
    std::thread::scope(|scope| {
        let (sender, results) = mpsc::sync_channel(0);
        for _ in 0..thread_count.map_or(1, NonZeroUsize::get) {
            let (sender, seeds) = (sender.clone(), &seeds);
            scope.spawn(move || {
                while let Some(seed) = take_seed(seeds)
                    && sender.send((seed, run_schedule(&generate_schedule(seed)))).is_ok()
                {
                }
            });
        }
        drop(sender);
        for (seed, result) in results {
            run_count += 1;
            match result {
                Ok(report) => {
                    report
                        .counters
                        .0
                        .into_iter()
                        .for_each(|(counter, count)| counters.add(counter, count));
                    max_heap_bytes = report.max_heap_bytes.max(max_heap_bytes);
                }
                Err(violation) => {
                    println!("seed {seed}: {violation}");
                    failure_count +=
                        u64::from(arguments.only.is_none_or(|only| only == violation.property));
                    if failure_count >= arguments.max_failures {
                        break;
                    }
                }
            }
        }
    });
    print_counters(&counters);
    println!("{max_heap_bytes:>12} bytes in the largest validator heap");
    println!("{failure_count} of {run_count} schedules failed in {:.1?}", start_time.elapsed());
    failure_count == 0
}

fn replay_seed(seed: u64, level: tracing::Level) -> bool {
    tracing_subscriber::fmt()
        .with_max_level(level)
        .without_time()
        .with_target(false)
        .with_ansi(false)
        .init();
    let schedule = generate_schedule(seed);
    println!("{schedule:?}");
    run_schedule(&schedule)
        .inspect(|report| print_counters(&report.counters))
        .inspect_err(|violation| println!("seed {seed}: {violation}"))
        .is_ok()
}

fn print_counters(counters: &Counters) {
    for (counter, count) in &counters.0 {
        println!("{count:>12} {counter:?}");
    }
}
