use std::ops::Range;

use proofledger_expected_failure::expect_failure;
use proofledger_ledger::PauseRequest;
use proofledger_types::{LATEST_PROTOCOL_VERSION, ProtocolVersion};

use super::ApiObservation::{ProbeFailed, ProbeSucceeded, ProviderRefused};
use super::*;

const TIMEOUT: usize = HEARTBEAT_TIMEOUT_ROUNDS as usize;
/// Two periods and `max_pause_rounds`, by default.
const EXPIRY_ROUNDS: usize = 2 * 36_000 + 32 * 600;

fn build_samples(current: Range<u32>, previous: Range<u32>) -> Arc<HeartbeatSamples> {
    let [current, previous] = [current, previous].map(|ids| ids.map(ProviderId).collect());
    Arc::new(HeartbeatSamples { current, previous })
}

/// Providers 0 to 127 have a weight of 1 each.
struct Fixture {
    detector: OutageDetector,
    round: Round,
    /// The result of the probe in each round.
    probe: ApiObservation,
    version: ProtocolVersion,
    pause: ChainPause,
}

impl Fixture {
    fn new(probe: ApiObservation) -> Self {
        let mut detector = OutageDetector::default();
        detector.set_samples(&build_samples(0..128, 0..128));
        let (version, pause) = (LATEST_PROTOCOL_VERSION, ChainPause::default());
        Self { detector, round: Round(0), probe, version, pause }
    }

    /// Returns a healthy network in which `providers` have sent heartbeats.
    fn start_providers(providers: Range<u32>) -> Self {
        let mut fixture = Self::new(ProbeSucceeded);
        assert_eq!(fixture.run_rounds(providers, 100), 0);
        fixture
    }

    /// Returns how many of the next `round_count` rounds have an outage, if `providers` send a
    /// heartbeat in each.
    fn run_rounds(&mut self, providers: Range<u32>, round_count: usize) -> usize {
        let config = ProtocolConfig::new(self.version, Default::default(), Default::default());
        let has_outage = |_: &usize| {
            self.round += 1;
            for provider in providers.clone() {
                self.detector.record_heartbeat(self.round, ProviderId(provider), false);
            }
            self.detector.record_observation(self.round, self.probe);
            self.detector.observe_round(&config, self.round, self.pause);
            self.detector.take_unsaved_history(self.round);
            self.detector.status().is_outage
        };
        (0..round_count).filter(has_outage).count()
    }

    fn stop_providers(&mut self, providers: Range<u32>) {
        providers.for_each(|id| self.detector.record_heartbeat(self.round, ProviderId(id), true));
    }

    fn restart_with(&self, probe: ApiObservation) -> Self {
        let mut detector = OutageDetector::new(self.detector.saved_history.clone());
        detector.set_samples(&self.detector.samples);
        Self { detector, probe, ..*self }
    }

    /// Returns a validator that starts without a history long after genesis.
    fn join_late(probe: ApiObservation) -> Self {
        Self { round: Round(10_000), ..Self::new(probe) }
    }

    fn set_pause(&mut self, request: PauseRequest, is_paused: bool) {
        self.pause = ChainPause { request, is_paused };
    }
}

#[test]
fn silence_beside_reachable_apis_is_an_outage_only_if_it_is_that_of_most_known_providers() {
    for (before, after, is_outage) in
        [(128, 64, false), (128, 63, true), (96, 48, false), (96, 47, true), (1, 0, true)]
    {
        let mut fixture = Fixture::start_providers(0..before);
        let expected_count = if is_outage { 100 - TIMEOUT } else { 0 };
        assert_eq!(fixture.run_rounds(0..after, 100), expected_count, "{before} to {after}");
        assert_eq!(fixture.run_rounds(0..before, 10), 0);
    }
}

#[test]
fn failed_probes_show_an_outage_that_spares_any_share_of_the_sample() {
    for spared_count in [0, 70, 90, 122, 127] {
        let mut fixture = Fixture::start_providers(0..128);
        fixture.probe = ProbeFailed;
        assert_eq!(fixture.run_rounds(0..spared_count, 100), 100 - TIMEOUT, "{spared_count}");
        assert!(fixture.restart_with(ProbeFailed).run_rounds(0..spared_count, 100) >= 99 - TIMEOUT);
        assert_eq!(fixture.run_rounds(0..128, 10), 0);
    }
}

#[test]
fn failed_probes_show_an_outage_that_no_heartbeat_preceded() {
    for spared_count in [0, 70, 127] {
        let mut fixture = Fixture::new(ProbeFailed);
        assert_eq!(fixture.run_rounds(0..spared_count, 100), 99 - TIMEOUT, "{spared_count}");
        fixture.probe = ProbeSucceeded;
        assert_eq!(fixture.run_rounds(0..spared_count, 10), 0);
    }
}

#[test]
fn failed_probes_show_an_outage_after_a_clean_stop_of_all_providers() {
    let mut fixture = Fixture::start_providers(0..128);
    fixture.stop_providers(0..128);
    assert_eq!(fixture.run_rounds(0..0, 100), 0);
    assert_eq!(fixture.restart_with(ProbeFailed).run_rounds(0..0, 100), 99 - TIMEOUT);
    fixture.probe = ProbeFailed;
    assert_eq!(fixture.run_rounds(0..0, 100), 100 - TIMEOUT);
}

#[test]
fn refused_handshake_is_an_outage_although_the_whole_sample_is_served() {
    let mut fixture = Fixture::start_providers(0..128);
    fixture.detector.record_observation(fixture.round, ProviderRefused);
    assert_eq!(fixture.run_rounds(0..128, 100), TIMEOUT);
}

#[test]
fn permanent_firewall_between_validators_pauses_no_healthy_network() {
    let mut fixture = Fixture::new(ProbeFailed);
    assert_eq!(fixture.run_rounds(0..0, TIMEOUT) + fixture.run_rounds(0..128, 100), 0);
    assert_eq!(fixture.run_rounds(0..100, 100), 0, "a minority has crashed");
    let mut restarted = fixture.restart_with(ProbeFailed);
    assert_eq!(restarted.run_rounds(0..100, 100), 0);
    restarted.detector.set_samples(&build_samples(128..256, 0..128));
    assert_eq!(restarted.run_rounds(0..100, 100), 0, "new members have not learned of the sample");
}

/// That equals an outage which spares all others.
#[test]
fn firewall_between_validators_beside_an_absent_provider_pauses_only_once() {
    let mut fixture = Fixture::new(ProbeFailed);
    assert_eq!(fixture.run_rounds(0..1, 100_000), EXPIRY_ROUNDS - TIMEOUT - 1);
    let mut fixture = fixture.restart_with(ProbeFailed);
    assert_eq!(fixture.run_rounds(0..1, 100), 0);
    fixture.detector.record_observation(fixture.round, ProbeSucceeded);
    assert_eq!(fixture.run_rounds(0..1, 100), 100 - TIMEOUT);
}

/// Provider 127 has never run, and all others are healthy.
#[test]
fn known_issue_firewall_since_genesis_pauses_a_network_with_one_absent_provider() {
    let paused_count = Fixture::new(ProbeFailed).run_rounds(0..127, 100);
    expect_failure("a healthy network is paused", || {
        assert_eq!(paused_count, 0, "a healthy network is paused");
    });
}

#[test]
fn overdue_probe_is_no_failed_probe() {
    let mut fixture = Fixture::start_providers(0..0);
    fixture.detector.observe_round(&ProtocolConfig::default(), fixture.round + 1000, fixture.pause);
    assert!(!fixture.detector.status().is_outage);
}

#[test]
fn clients_without_heartbeats_cause_no_pause() {
    let fixture = Fixture::start_providers(0..0);
    assert_eq!(fixture.restart_with(ProbeSucceeded).run_rounds(0..0, 100), 0);
}

#[test]
fn providers_outside_the_samples_have_no_weight() {
    let mut fixture = Fixture::start_providers(0..128);
    assert_eq!(fixture.run_rounds(128..1000, 100), 100 - TIMEOUT);
    assert_eq!(fixture.detector.heartbeats.len(), 128);
}

#[test]
fn sample_rotation_causes_no_pause() {
    let mut fixture = Fixture::start_providers(0..128);
    assert_eq!(fixture.run_rounds(0..127, 100), 0);
    fixture.detector.set_samples(&build_samples(127..255, 0..128));
    assert_eq!(fixture.run_rounds(0..127, 150) + fixture.run_rounds(0..256, 10), 0);
    fixture.detector.set_samples(&build_samples(256..384, 127..255));
    assert_eq!(fixture.detector.heartbeats.len(), 128);
    assert_eq!(fixture.run_rounds(128..256, 150), 0);
}

#[test]
fn served_sample_hides_no_outage_of_the_other() {
    for (probe, served, is_outage) in [
        (ProbeSucceeded, 0..140, true),
        (ProbeSucceeded, 116..256, false),
        (ProbeSucceeded, 0..255, false),
        (ProbeFailed, 0..255, true),
        (ProbeFailed, 1..256, true),
        (ProbeFailed, 0..256, false),
    ] {
        let mut fixture = Fixture::start_providers(0..128);
        fixture.detector.set_samples(&build_samples(128..256, 0..128));
        assert_eq!(fixture.run_rounds(0..256, 100), 0);
        fixture.probe = probe;
        let expected_count = if is_outage { 100 - TIMEOUT } else { 0 };
        assert_eq!(
            fixture.run_rounds(served.clone(), 100),
            expected_count,
            "{probe:?}, {served:?}"
        );
    }
}

#[test]
fn outage_of_70_percent_lasts_when_only_the_spared_members_of_a_new_sample_are_heard() {
    let mut fixture = Fixture::start_providers(0..128);
    assert_eq!(fixture.run_rounds(90..128, 100), 100 - TIMEOUT);
    fixture.detector.set_samples(&build_samples(128..256, 0..128));
    assert_eq!(fixture.run_rounds(90..128 + 50, 100), 100);
}

#[test]
fn first_member_of_a_new_sample_is_no_majority() {
    let mut fixture = Fixture::start_providers(0..128);
    fixture.detector.set_samples(&build_samples(128..256, 0..128));
    assert_eq!(fixture.run_rounds(0..129, 10) + fixture.run_rounds(0..128, 100), 0);
}

#[test]
fn only_provider_with_heartbeats_causes_no_pause_by_leaving_the_samples() {
    let mut fixture = Fixture::start_providers(0..1);
    fixture.detector.set_samples(&build_samples(128..256, 0..128));
    assert_eq!(fixture.run_rounds(0..1, 100), 0);
    fixture.detector.set_samples(&build_samples(256..384, 128..256));
    assert_eq!(fixture.run_rounds(0..0, 100), 0);
    assert_eq!(fixture.restart_with(ProbeSucceeded).run_rounds(0..0, 10), 0);
}

#[test]
fn outage_lasts_through_a_sample_rotation_until_its_limit() {
    for (probe, version) in [(ProbeSucceeded, 5), (ProbeSucceeded, 6), (ProbeFailed, 5)] {
        let mut fixture = Fixture::start_providers(0..128);
        fixture.detector.set_samples(&build_samples(128..256, 0..128));
        (fixture.probe, fixture.version) = (probe, version);
        assert_eq!(fixture.run_rounds(0..0, 100_000), EXPIRY_ROUNDS - TIMEOUT - 1);
        assert_eq!(fixture.restart_with(probe).run_rounds(0..0, 100), 0);
    }
}

#[test]
fn witnessed_outage_has_no_limit_and_leaves_the_silence_after_it_its_whole_one() {
    let mut fixture = Fixture::start_providers(0..128);
    fixture.probe = ProbeFailed;
    assert_eq!(fixture.run_rounds(0..0, 100_000), 100_000 - TIMEOUT);
    assert!(fixture.detector.is_witnessed());
    let mut fixture = fixture.restart_with(ProbeFailed);
    assert_eq!(fixture.run_rounds(0..0, 100_000), 100_000);
    assert!(fixture.detector.is_witnessed());
    fixture.probe = ProbeSucceeded;
    assert_eq!(fixture.run_rounds(0..0, 100_000), EXPIRY_ROUNDS - 1);
}

#[test]
fn outage_is_witnessed_only_by_failed_probes_that_have_once_succeeded() {
    let mut refusing = Fixture::start_providers(0..128);
    refusing.probe = ProviderRefused;
    let mut outdated = Fixture::start_providers(0..128);
    (outdated.probe, outdated.version) = (ProbeFailed, 5);
    for mut fixture in
        [Fixture::new(ProbeFailed), Fixture::start_providers(0..128), refusing, outdated]
    {
        fixture.run_rounds(0..0, 100);
        assert!(fixture.detector.status().is_outage && !fixture.detector.is_witnessed());
    }
}

#[test]
fn restarted_validator_requests_a_pause_until_half_of_the_providers_have_returned() {
    let mut fixture = Fixture::start_providers(0..128).restart_with(ProbeSucceeded);
    assert_eq!(fixture.run_rounds(0..1, 100), 100);
    assert_eq!(fixture.restart_with(ProbeSucceeded).run_rounds(0..63, 100), 100);
    assert_eq!(fixture.run_rounds(0..64, 10), 0);
}

#[test]
fn providers_that_stop_on_purpose_cause_no_pause() {
    let mut fixture = Fixture::start_providers(0..128);
    fixture.stop_providers(0..128);
    assert_eq!(fixture.run_rounds(0..0, 100), 0);
    assert_eq!(fixture.restart_with(ProbeSucceeded).run_rounds(0..0, 100), 0);
    fixture.run_rounds(0..128, 10);
    assert_eq!(fixture.run_rounds(0..0, 100), 100 - TIMEOUT, "they are expected again");
}

#[test]
fn restart_beside_a_stopped_majority_causes_no_pause() {
    let mut fixture = Fixture::start_providers(0..128);
    fixture.stop_providers(51..128);
    assert_eq!(fixture.run_rounds(0..51, 100), 0);
    assert_eq!(fixture.restart_with(ProbeSucceeded).run_rounds(0..51, 100), 0);
}

#[test]
fn silence_of_a_small_provider_beside_stopped_ones_is_an_outage_only_if_probes_fail() {
    let mut fixture = Fixture::start_providers(0..128);
    fixture.stop_providers(6..128);
    assert_eq!(fixture.run_rounds(0..0, 100), 0);
    fixture.probe = ProbeFailed;
    assert_eq!(fixture.run_rounds(0..0, 100), 100 - TIMEOUT);
}

/// A firewall with an exception for validators. Stopped providers cannot show that it lets daemons in.
#[test]
fn silence_of_most_running_providers_beside_stopped_ones_is_an_outage_from_a_quarter() {
    for (before, after, is_outage) in
        [(51, 0, true), (33, 0, true), (32, 0, false), (80, 39, true), (80, 40, false)]
    {
        let mut fixture = Fixture::start_providers(0..128);
        fixture.stop_providers(before..128);
        let expected_count = if is_outage { 100 - TIMEOUT } else { 0 };
        assert_eq!(fixture.run_rounds(0..after, 100), expected_count, "{before} to {after}");
        assert_eq!(fixture.run_rounds(0..before, 10), 0);
    }
}

/// A maintenance stops all daemons, and the validators return without a reachable API.
#[test]
fn restart_behind_a_firewall_between_validators_is_an_outage_until_the_first_heartbeat() {
    for firewall_rounds in [100, EXPIRY_ROUNDS + 100] {
        let mut fixture = Fixture::new(ProbeFailed);
        assert_eq!(fixture.run_rounds(0..128, firewall_rounds), 0);
        fixture.stop_providers(0..128);
        assert_eq!(fixture.run_rounds(0..0, 100), 0);
        let mut restarted = fixture.restart_with(ProbeFailed);
        assert_eq!(restarted.run_rounds(0..0, 100), 99 - TIMEOUT);
        assert_eq!(restarted.run_rounds(0..1, 10), 0);
        let outage_rounds = fixture.restart_with(ProbeFailed).run_rounds(0..0, 100_000);
        assert_eq!(outage_rounds, EXPIRY_ROUNDS - TIMEOUT - 1);
    }
}

#[test]
fn empty_sample_ends_the_outage() {
    let mut fixture = Fixture::start_providers(0..128);
    fixture.detector.set_samples(&build_samples(0..0, 0..128));
    fixture.probe = ProviderRefused;
    assert_eq!(fixture.run_rounds(0..0, 100), 0);
}

#[test]
fn history_is_saved_at_most_every_10_rounds() {
    let mut fixture = Fixture::new(ProbeSucceeded);
    let saved_counts = (1..=21).map(|count| {
        fixture.run_rounds(0..count, 1);
        fixture.detector.saved_history.providers.len()
    });
    assert_eq!(Vec::from_iter(saved_counts), [&[1; 10][..], &[11; 10], &[21]].concat());
}

#[test]
fn new_validator_continues_a_reported_outage_until_half_of_the_sample_is_served() {
    let mut fixture = Fixture::join_late(ProbeSucceeded);
    assert_eq!(fixture.run_rounds(0..30, 100), 0);
    fixture.set_pause(PauseRequest::Outage, true);
    assert_eq!(fixture.run_rounds(0..30, 1000), 1000);
    fixture.set_pause(PauseRequest::None, true);
    let mut fixture = fixture.restart_with(ProbeSucceeded);
    assert_eq!(fixture.run_rounds(0..63, 1000), 1000);
    assert_eq!(fixture.run_rounds(0..64, 10), 0);
}

/// Byzantine validators could add their stake to its request.
#[test]
fn new_validator_requests_nothing_outside_the_pause_of_a_reported_outage() {
    let mut fixture = Fixture::join_late(ProbeSucceeded);
    fixture.set_pause(PauseRequest::None, true);
    assert_eq!(fixture.run_rounds(0..0, 100), 0, "a saturation is no outage");
    fixture.set_pause(PauseRequest::Outage, true);
    assert_eq!(fixture.run_rounds(0..0, 100), 100);
    fixture.set_pause(PauseRequest::None, false);
    assert_eq!(fixture.run_rounds(0..0, 100), 0);
}

#[test]
fn validator_that_knows_the_running_providers_inherits_no_outage() {
    let mut joiner = Fixture::join_late(ProbeSucceeded);
    joiner.run_rounds(0..10, DISCOVERY_ROUNDS as usize + 100_000);
    let restarted = joiner.restart_with(ProbeSucceeded);
    for mut fixture in [Fixture::start_providers(0..10), joiner, restarted] {
        fixture.set_pause(PauseRequest::Outage, true);
        assert_eq!(fixture.run_rounds(0..10, 100), 0);
    }
}

#[test]
fn validator_that_was_absent_for_two_samples_inherits_an_outage() {
    let mut fixture = Fixture::start_providers(0..128).restart_with(ProbeSucceeded);
    fixture.round += 2 * 36_000;
    fixture.detector.set_samples(&build_samples(256..384, 128..256));
    fixture.set_pause(PauseRequest::Outage, true);
    assert_eq!(fixture.run_rounds(0..0, 100), 100);
}

#[test]
fn inherited_outage_has_a_limit_unless_it_is_witnessed() {
    for (request, probe, expected_count) in [
        (PauseRequest::Outage, ProbeSucceeded, EXPIRY_ROUNDS),
        (PauseRequest::Outage, ProbeFailed, EXPIRY_ROUNDS),
        (PauseRequest::WitnessedOutage, ProbeSucceeded, EXPIRY_ROUNDS),
        (PauseRequest::WitnessedOutage, ProbeFailed, 100_000),
    ] {
        let mut fixture = Fixture::join_late(probe);
        fixture.set_pause(request, true);
        assert_eq!(fixture.run_rounds(0..0, 100_000), expected_count, "{request:?}, {probe:?}");
        assert_eq!(fixture.detector.is_witnessed(), expected_count == 100_000);
    }
}

/// The outage spares the probes and half of the running providers, or the probes and stopped providers with
/// 3/4 of the weight. Behind a firewall that has always blocked the probes, it need not spare those.
#[test]
fn known_issue_outage_that_spares_half_of_the_providers_pauses_nothing() {
    for (probe, running_count, spared_count) in
        [(ProbeSucceeded, 128, 64), (ProbeSucceeded, 32, 0), (ProbeFailed, 128, 64)]
    {
        let mut fixture = Fixture::new(probe);
        assert_eq!(fixture.run_rounds(0..128, 100), 0);
        fixture.stop_providers(running_count..128);
        let paused_count = fixture.run_rounds(0..spared_count, 100);
        expect_failure("deadlines pass", || assert_ne!(paused_count, 0, "deadlines pass"));
    }
}

/// Providers with just over half of the weight are killed, or 64 accounts fill the queue of handshakes.
#[test]
fn known_issue_dead_or_hostile_providers_pause_the_deadlines_of_all_others() {
    for (probe, served_count) in [(ProbeSucceeded, 63), (ProviderRefused, 128)] {
        let mut fixture = Fixture::start_providers(0..128);
        fixture.probe = probe;
        let paused_count = fixture.run_rounds(0..served_count, 100);
        expect_failure("served providers are paused", || {
            assert_eq!(paused_count, 0, "served providers are paused");
        });
    }
}

/// Providers with most of the weight have never run, and the outage of all others has ended.
#[test]
fn known_issue_new_validator_prolongs_a_pause_for_providers_that_never_ran() {
    let mut fixture = Fixture::join_late(ProbeSucceeded);
    fixture.set_pause(PauseRequest::Outage, true);
    assert_eq!(fixture.run_rounds(0..0, 100), 100);
    let paused_count = fixture.run_rounds(0..63, 100);
    expect_failure("the pause continues", || assert_eq!(paused_count, 0, "the pause continues"));
}
