use std::time::Duration;

use proofledger_types::ProviderId;
use proptest::prelude::*;

use super::Workload;
use crate::scenario::Scenario;

#[test]
fn empty_file_gives_the_defaults() {
    let workload = Workload::parse("").unwrap();
    assert_eq!(workload.derive_stakes(), [1_000_000; 4]);
    assert_eq!(workload.get_stampede_round(1), 1200 - 20 - 300);
    assert_eq!(workload.get_stampede_duration(), Duration::from_secs(30));
    assert_eq!(workload.get_last_deadline_round(), 1200);
    assert_eq!(workload.get_peak_rate(), 600.0 + 200.0);
    assert_eq!(workload.derive_parameters().checkpoint_interval_rounds, 7);
}

#[test]
fn error_names_the_key() {
    for (text, expected) in [
        ("sead = 1", "sead"),
        ("load.period = 1", "`period`"),
        ("node.max_logs = 1", "max_logs"),
        ("load.stampede_fraction = nan", "load.stampede_fraction"),
        ("load.challenge_distribution = 'zipf:-1'", "challenge_distribution"),
        ("market = { providers = 5, slots = 4 }", "market.slots"),
        ("market.added_slot_fraction = 1.1", "market.added_slot_fraction"),
        ("committee = { validators = 4, stake = [1, 2] }", "committee.stake"),
        ("committee.stake = 'even'", "stake must be"),
        ("protocol.proof_sample_count = 0", "protocol.proof_sample_count"),
        ("protocol = { version = 6, upgrade_period = 2 }", "protocol.upgrade_period"),
        ("protocol.version = 4", "protocol.version"),
        ("market.daemons = 400", "market.daemons is 400"),
        ("market.daemons = 1", "market.daemons needs files"),
        ("market.slot_bytes = 0", "market.slot_bytes"),
        ("load.validator_distribution = 'nearest'", "nor \"sdk\""),
        ("network = { regions = 2, client_regions = [1] }", "network.client_regions"),
        ("network.client_regions = [0]", "network.client_regions"),
        ("fault = [{ kind = 'hostile_clients' }]", "providers or strangers"),
        ("fault = [{ kind = 'hostile_clients', providers = 401 }]", "providers is 401"),
        ("protocol.gc_depth = 1", "gc_depth"),
        ("network = { regions = 2, round_trip_ms = [[0, 1]] }", "network.round_trip_ms"),
        ("fault = [{ kind = 'kill', validators = [0], at_rund = 1 }]", "at_rund"),
        ("fault = [{ kind = 'kill', validators = [4] }]", "validators is 4"),
        ("fault = [{ kind = 'kill' }]", "validators or stake_fraction"),
        ("fault = [{ kind = 'slow', validators = [0] }]", "needs delay_ms"),
        ("fault = [{ kind = 'slow_disk', validators = [0] }]", "needs delay_ms"),
        ("fault = [{ kind = 'slow_cpu', validators = [0] }]", "needs cpu_fraction"),
        (
            "fault = [{ kind = 'slow_cpu', validators = [0], cpu_fraction = 0 }]",
            "cpu_fraction is 0",
        ),
        ("fault = [{ kind = 'api_outage', validators = [0], delay_ms = 1 }]", "delay_ms does not"),
        ("load.separate_client_fraction = 1.5", "load.separate_client_fraction"),
        ("fault = [{ kind = 'pause', validators = [0], one_way = true }]", "one_way"),
        ("fault = [{ kind = 'challenge_burst', provider = 0 }]", "needs challenges"),
        ("fault = [{ kind = 'challenge_burst', challenges = 1, provider = 400 }]", "provider is"),
    ] {
        let message = format!("{:#}", Workload::parse(text).unwrap_err());
        assert!(message.contains(expected), "{text}: {message}");
    }
}

#[test]
fn workloads_of_the_repository_are_valid() {
    let entries =
        std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap();
    for path in entries.map(|entry| entry.unwrap().path()) {
        let workload = Workload::parse(&std::fs::read_to_string(&path).unwrap()).unwrap();
        assert_eq!(path.file_stem().unwrap(), workload.name.as_str());
    }
}

#[test]
fn stampede_may_cross_the_deadline_but_never_precedes_its_period() {
    let crossing =
        Workload::parse("load = { stampede_rounds = 50, deadline_margin_rounds = -10 }").unwrap();
    assert_eq!(crossing.get_stampede_round(0), 560);
    assert_eq!(crossing.get_late_stampede_fraction(), 0.2);
    let too_long = Workload::parse("protocol.period_rounds = 80").unwrap();
    assert_eq!(too_long.get_stampede_round(1), 80);
    assert_eq!(too_long.get_late_stampede_fraction(), 0.0);
    assert_eq!(too_long.get_stampede_duration(), Duration::from_secs(6));
}

#[test]
fn extreme_numbers_are_refused_or_give_a_valid_schedule() {
    let files = std::fs::read_dir("../../workloads").unwrap();
    let mut texts: Vec<_> =
        files.map(|file| std::fs::read_to_string(file.unwrap().path()).unwrap()).collect();
    texts.sort();
    let number = "-?(0|1|60000|2147483647|4294967295|9223372036854775807|1e-300|1e300|inf|nan)";
    let edits = prop::collection::vec((any::<prop::sample::Index>(), number), 1..3);
    let config = ProptestConfig::with_cases(5000);
    proptest!(config, |(mut text in prop::sample::select(texts), edits in edits)| {
        for (index, number) in edits {
            let settings: Vec<_> = text.lines().filter_map(|line| line.split_once('=')).collect();
            let (key, value) = index.get(&settings);
            text = text.replacen(&format!("{key}={value}"), &format!("{key}={number}"), 1);
        }
        if let Ok(workload) = Workload::parse(&text) {
            let load_duration = workload.get_min_duration(workload.get_last_deadline_round().0);
            let has_explicit_timeout = workload.load.timeout_seconds.is_some();
            prop_assert!(workload.get_timeout() > load_duration || has_explicit_timeout);
            prop_assert!(workload.get_peak_rate().is_finite());
        }
    });
}

proptest! {
    #[test]
    fn every_slot_has_one_provider(providers in 1..200_u32, surplus in 0..2000_u32, exponent in 0..30_u8) {
        let (slots, exponent) = (providers + surplus, f64::from(exponent) / 10.0);
        let text = format!("[market]\nproviders = {providers}\nslots = {slots}\nslots_per_provider = 'zipf:{exponent}'");
        let market = Scenario::new(Workload::parse(&text).unwrap()).market;
        let counts: Vec<_> = market.iter_providers().map(|provider| market.get_slots(provider).len()).collect();
        prop_assert!(counts.is_sorted_by(|larger, smaller| larger >= smaller) && !counts.contains(&0));
        prop_assert_eq!(counts.iter().sum::<usize>(), slots as usize);
        for provider in (0..providers).map(ProviderId) {
            prop_assert!(market.get_slots(provider).iter().all(|&slot| market.get_provider(slot) == provider));
        }
    }
}

#[test]
fn added_slots_move_the_load_and_its_faults_to_later_periods() {
    let text = "protocol.period_rounds = 100
        market = { providers = 10, slots = 50000, added_slot_fraction = 0.5 }
        fault = [{ kind = 'kill', validators = [0], at_round = 7 }]";
    let workload = Workload::parse(text).unwrap();
    assert_eq!((workload.first_period, workload.get_end_period()), (3, 5));
    assert_eq!(
        [0, 1, 2, 3].map(|period| workload.count_slots_at(period)),
        [25_000, 33_334, 41_667, 50_000]
    );
    assert_eq!(workload.faults[0].at_round.unwrap(), 307);
}
