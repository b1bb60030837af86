//! Runs 100 validators on five regions in virtual time, and prints one table row per scenario.
//!
//! Latencies include the network and a 2 ms disk sync, but no CPU time. Blocks are empty unless
//! the scenario says otherwise.

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/consensus/fixture.rs"]
mod fixture;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/consensus/network.rs"]
mod network;

use std::ops::Range;
use std::time::Duration;

use fixture::Fixture;
use network::{Network, Proposal, Statistics, build_wide_area_links, build_zipf_stakes};
use proofledger_consensus::Message;
use proofledger_types::{Round, SignatureMode, StakeTally};

const VALIDATOR_COUNT: u32 = 100;
const WARMUP_MS: u64 = 6000;
/// The time after the measured window in which its last blocks may be committed.
const DRAIN_MS: u64 = 3000;

#[derive(Clone, Copy)]
enum Fault {
    None,
    /// No fault, but every block has a payload of this many bytes.
    Load(usize),
    Kill,
    Pause,
    /// Broadcasts reach only half of the validators.
    Withhold,
}

fn main() {
    use SignatureMode::{Real, Simulated};
    let name_filter = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    println!(
        "| Scenario | Bytes/block | Rounds/s | Commit p50/p99 ms \
         | Fetches/round | CPU µs/block |\n|{}",
        " --- |".repeat(6)
    );
    for (name, signatures, fault, window_ms) in [
        ("Healthy", Simulated, Fault::None, WARMUP_MS..WARMUP_MS + 20_000),
        ("Healthy, first 3 s", Simulated, Fault::None, 0..3000),
        ("Healthy, real signatures", Real, Fault::None, 3000..6000),
        (
            "Healthy, 123 KiB blocks",
            Simulated,
            Fault::Load(123 << 10),
            WARMUP_MS..WARMUP_MS + 20_000,
        ),
        ("Healthy, 2 MiB blocks", Simulated, Fault::Load(2 << 20), WARMUP_MS..WARMUP_MS + 20_000),
        ("32% killed", Simulated, Fault::Kill, WARMUP_MS..WARMUP_MS + 20_000),
        ("32% killed, first 2 s", Simulated, Fault::Kill, WARMUP_MS..WARMUP_MS + 2000),
        ("32% paused, first 2 s", Simulated, Fault::Pause, WARMUP_MS..WARMUP_MS + 2000),
        ("32% withhold", Simulated, Fault::Withhold, WARMUP_MS..WARMUP_MS + 20_000),
    ] {
        if name_filter.as_ref().is_none_or(|filter| name.contains(filter)) {
            println!("| {name} | {} |", run_scenario(signatures, fault, window_ms));
        }
    }
}

fn run_scenario(signatures: SignatureMode, fault: Fault, window_ms: Range<u64>) -> String {
    let stakes = build_zipf_stakes(VALIDATOR_COUNT);
    let fixture =
        Fixture::with_parameters(&stakes, |parameters| parameters.signatures = signatures);
    let mut network = Network::start(fixture, build_wide_area_links(1));
    network.run_for_ms(window_ms.start);
    let faulty = inject_fault(&mut network, fault);
    let honest: Vec<_> = (0..stakes.len()).filter(|index| !faulty.contains(index)).collect();
    let start_round = network.get_consensus(honest[0]).highest_round();
    network.statistics = Statistics::default();
    let duration_ms = window_ms.end - window_ms.start;
    network.run_for_ms(duration_ms);
    let round_count = (network.get_consensus(honest[0]).highest_round() - start_round) as f64;
    let statistics = std::mem::take(&mut network.statistics);
    network.run_for_ms(DRAIN_MS);
    format!(
        "{} | {:.1} | {} | {:.2} | {:.1}",
        statistics.sent_bytes / statistics.block_message_count,
        round_count * 1e3 / duration_ms as f64,
        format_latency(&network, &honest, &window_ms, |proposal| proposal.committed_at),
        statistics.fetch_request_count as f64 / round_count / f64::from(VALIDATOR_COUNT),
        statistics.cpu_time.as_secs_f64() * 1e6 / statistics.block_message_count as f64,
    )
}

/// Applies `fault` to the next leaders, up to 32% of stake, and returns them.
fn inject_fault(network: &mut Network, fault: Fault) -> Vec<usize> {
    let (epoch, state) = (&network.fixture.epoch, network.get_consensus(0).commit_state());
    let (committee, mut tally) = (epoch.committee(), StakeTally::new(epoch.committee()));
    for round in Round::iter(state.leader_round() + 3..).take(256) {
        let leader = state.get_first_leader(epoch, round);
        if (tally.stake() + committee.get_stake(leader)) * 100 <= committee.total_stake() * 32 {
            tally.insert(committee, leader);
        }
    }
    let members = tally.into_bitmap();
    let faulty: Vec<_> = members.iter_ones().collect();
    match fault {
        Fault::None => return Vec::new(),
        Fault::Load(byte_count) => {
            let payload = bytes::Bytes::from(vec![0; byte_count]);
            network.validators.iter_mut().for_each(|validator| validator.payload = payload.clone());
            return Vec::new();
        }
        Fault::Kill => faulty.iter().for_each(|&index| network.stop_validator(index, false)),
        Fault::Pause => faulty.iter().for_each(|&index| network.pause_validator(index, 60_000)),
        Fault::Withhold => {
            let mut links = build_wide_area_links(2);
            network.links = Box::new(move |from, to, message| {
                let is_withheld = members.contains(from) && (from + to) % 2 == 0;
                links(from, to, message)
                    .filter(|_| !(is_withheld && matches!(message, Message::Block(_))))
            });
        }
    }
    faulty
}

/// Formats the p50 and p99, over every millisecond of `window_ms` and every validator of `indexes`,
/// of the time until `get_time` of that validator's next block.
fn format_latency(
    network: &Network,
    indexes: &[usize],
    window_ms: &Range<u64>,
    get_time: impl Fn(&Proposal) -> Option<Duration>,
) -> String {
    let mut latencies = Vec::new();
    for &index in indexes {
        let proposals: Vec<_> = network.validators[index].proposals.values().collect();
        for instant in window_ms.clone().map(Duration::from_millis) {
            let next = proposals.partition_point(|proposal| proposal.proposed_at < instant);
            let end_time = proposals[next..].iter().find_map(|proposal| get_time(proposal));
            latencies.push(end_time.map_or(Duration::MAX, |time| time - instant));
        }
    }
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|rank| latencies[latencies.len() * rank / 100].as_millis());
    format!("{p50} / {p99}")
}
