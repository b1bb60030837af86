//! Runs a range of random schedules, or replays one with a trace.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use clap::{Args, Parser};
use proofledger_sim::{
    CheckedLimit, Counters, Property, Schedule, generate_schedule, run_schedule,
};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(30);
/// The seeds that are printed for each limit.
const CLOSEST_SEED_COUNT: usize = 8;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Run the schedules of consecutive seeds. The exit code is 1 if one fails.
    Run(RunArguments),
    /// Print the schedule of one seed, and run it with a trace.
    Replay {
        seed: u64,
        /// As for `run`.
        #[arg(long, value_parser = load_schedule)]
        schedule: Option<Box<Schedule>>,
        /// `info` shows faults and phases, `debug` blocks, commits and receipts, `trace` messages.
        #[arg(long, default_value = "debug")]
        level: tracing::Level,
    },
    /// Print the schedule of one seed as JSON, which later changes of the generator do not affect.
    Export { seed: u64 },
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
    /// A schedule that runs for this many seconds of real time counts as a failure.
    #[arg(long, default_value_t = 600)]
    timeout_s: u64,
    /// Keep the faults and parameters of this seed or JSON file, and vary only the timing and the keys.
    #[arg(long, value_parser = load_schedule)]
    schedule: Option<Box<Schedule>>,
    /// Skip the schedules without a migration or a recovery.
    #[arg(long)]
    restarts_only: bool,
    /// Skip the schedules without extent challenges.
    #[arg(long)]
    extents_only: bool,
    /// Count only violations of this property as failures, to test its checker.
    #[arg(long)]
    only: Option<Property>,
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Run(arguments) => run_seeds(&arguments),
        Command::Replay { seed, schedule, level } => {
            replay_schedule(&build_schedule(seed, schedule.as_deref()), level)
        }
        Command::Export { seed } => {
            println!("{}", format_schedule(&generate_schedule(seed)));
            true
        }
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// `source` is a seed or the path of an exported schedule.
fn load_schedule(source: &str) -> std::io::Result<Box<Schedule>> {
    match source.parse() {
        Ok(seed) => Ok(Box::new(generate_schedule(seed))),
        Err(_) => Ok(serde_json::from_slice(&std::fs::read(source)?)?),
    }
}

/// Returns JSON with one line per field of `schedule`.
fn format_schedule(schedule: &Schedule) -> String {
    let fields = serde_json::json!(schedule);
    let fields = fields.as_object().expect("a schedule is a struct").iter();
    let lines = Vec::from_iter(fields.map(|(name, value)| format!("  \"{name}\": {value}")));
    format!("{{\n{}\n}}", lines.join(",\n"))
}

fn build_schedule(seed: u64, template: Option<&Schedule>) -> Schedule {
    Schedule { seed, ..template.cloned().unwrap_or_else(|| generate_schedule(seed)) }
}

fn run_seeds(arguments: &RunArguments) -> bool {
    let mut seeds = arguments.start..arguments.start.saturating_add(arguments.count);
    let thread_count = arguments.threads.or(std::thread::available_parallelism().ok());
    let timeout = Duration::from_secs(arguments.timeout_s);
    let (mut counters, mut run_count, mut failure_count, mut max_heap_bytes) =
        (Counters::default(), 0, 0, 0);
    let start_time = Instant::now();
    let mut next_progress_at = start_time + PROGRESS_INTERVAL;
    let mut start_times = BTreeMap::new();
    let mut limit_usages: BTreeMap<_, Vec<_>> = BTreeMap::new();
    let (sender, results) = mpsc::channel();
    while failure_count < arguments.max_failures {
        while start_times.len() < thread_count.map_or(1, NonZeroUsize::get)
            && let Some(seed) = seeds.next()
        {
            let schedule = build_schedule(seed, arguments.schedule.as_deref());
            if arguments.restarts_only && !schedule.has_restart()
                || arguments.extents_only && schedule.load.extents_per_round == 0
            {
                continue;
            }
            start_times.insert(seed, Instant::now());
            let sender = sender.clone();
            // The thread is detached, so that a schedule that hangs does not block the exit.
            std::thread::spawn(move || _ = sender.send((seed, run_schedule(&schedule))));
        }
        // Seeds start in order, so the lowest has run longest.
        let Some((&oldest_seed, oldest_start)) = start_times.first_key_value() else { break };
        match results.recv_timeout(timeout.saturating_sub(oldest_start.elapsed())) {
            Ok((seed, _)) if start_times.remove(&seed).is_none() => continue,
            Ok((seed, Ok(report))) => {
                for (limit, percent) in report.limit_usage.0 {
                    limit_usages.entry(limit).or_default().push((percent, seed));
                }
                for (counter, count) in report.counters.0 {
                    counters.add(counter, count);
                }
                max_heap_bytes = report.max_heap_bytes.max(max_heap_bytes);
            }
            Ok((seed, Err(violation))) => {
                println!("seed {seed}: {violation}");
                failure_count +=
                    u64::from(arguments.only.is_none_or(|only| only == violation.property));
            }
            Err(_) => {
                println!("seed {oldest_seed}: the run did not end within {timeout:?}");
                start_times.remove(&oldest_seed);
                failure_count += 1;
            }
        }
        run_count += 1;
        if Instant::now() >= next_progress_at {
            next_progress_at = Instant::now() + PROGRESS_INTERVAL;
            let lowest_seed = start_times.keys().next().unwrap_or(&seeds.start);
            eprintln!("{run_count} schedules have ended, including all below seed {lowest_seed}");
        }
    }
    print_counters(&counters);
    println!("{max_heap_bytes:>12} bytes in the largest validator heap");
    limit_usages.into_iter().for_each(|(limit, usages)| print_limit_usage(limit, usages));
    println!("{failure_count} of {run_count} schedules failed in {:.1?}", start_time.elapsed());
    failure_count == 0
}

fn replay_schedule(schedule: &Schedule, level: tracing::Level) -> bool {
    tracing_subscriber::fmt()
        .with_max_level(level)
        .without_time()
        .with_target(false)
        .with_ansi(false)
        .init();
    println!("{schedule:?}");
    run_schedule(schedule)
        .inspect(|report| print_counters(&report.counters))
        .inspect_err(|violation| println!("seed {}: {violation}", schedule.seed))
        .is_ok()
}

fn print_counters(counters: &Counters) {
    for (counter, count) in &counters.0 {
        println!("{count:>12} {counter:?}");
    }
}

/// `usages` has the percentage of `limit` that each passing run used, and its seed.
fn print_limit_usage(limit: CheckedLimit, mut usages: Vec<(u64, u64)>) {
    usages.sort_unstable();
    let [median, p90, p99] = [50, 90, 99].map(|rank| usages[usages.len() * rank / 100].0);
    let closest = usages.iter().rev().take(CLOSEST_SEED_COUNT);
    let closest = Vec::from_iter(closest.map(|(percent, seed)| format!("{seed} ({percent}%)")));
    println!("{limit:?}: p50 {median}%, p90 {p90}%, p99 {p99}%; highest: {}", closest.join(", "));
}
