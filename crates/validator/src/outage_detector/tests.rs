use std::ops::Range;

use super::*;

fn build_samples(current: Range<u32>, previous: Range<u32>) -> Arc<HeartbeatSamples> {
    let [current, previous] = [current, previous].map(|ids| ids.map(ProviderId).collect());
    Arc::new(HeartbeatSamples { current, previous })
}

/// Providers 0 to 127 have a weight of 1 each.
struct Fixture {
    detector: OutageDetector,
    round: Round,
}

impl Fixture {
    fn new(saved_weight: u32) -> Self {
        let mut detector = OutageDetector::new(saved_weight);
        detector.set_samples(&build_samples(0..128, 0..128));
        Self { detector, round: Round(0) }
    }

    /// Returns how many of the next `round_count` rounds have an outage, if `providers` send a
    /// heartbeat in each.
    fn run_rounds(&mut self, providers: Range<u32>, round_count: u64) -> usize {
        let config = ProtocolConfig::default();
        let has_outage = |_: &u64| {
            self.round += 1;
            for provider in providers.clone() {
                self.detector.record_heartbeat(self.round, ProviderId(provider), false);
            }
            self.detector.observe_round(&config, self.round);
            self.detector.take_unsaved_weight(self.round);
            self.detector.status().is_outage
        };
        (0..round_count).filter(has_outage).count()
    }

    fn stop_providers(&mut self, providers: Range<u32>) {
        providers.for_each(|id| self.detector.record_heartbeat(self.round, ProviderId(id), true));
    }

    fn restart(&self) -> Self {
        Self::new(self.detector.saved_weight)
    }
}

#[test]
fn outage_needs_less_than_half_of_the_sample_and_a_quarter_that_became_silent() {
    for (before, after, is_outage) in [
        (128, 64, false),
        (128, 63, true),
        (96, 63, true),
        (95, 63, false),
        (34, 1, true),
        (33, 1, false),
        (1, 0, true),
    ] {
        let mut fixture = Fixture::new(0);
        assert_eq!(fixture.run_rounds(0..before, 10), 0);
        let expected_count = if is_outage { 100 - HEARTBEAT_TIMEOUT_ROUNDS as usize } else { 0 };
        assert_eq!(fixture.run_rounds(0..after, 100), expected_count, "{before} to {after}");
        assert_eq!(fixture.run_rounds(0..before, 10), 0);
    }
}

#[test]
fn clients_without_heartbeats_cause_no_pause() {
    let mut fixture = Fixture::new(0);
    assert_eq!(fixture.run_rounds(0..0, 100), 0);
    assert_eq!(fixture.restart().run_rounds(0..0, 100), 0);
}

#[test]
fn providers_outside_the_samples_have_no_weight() {
    let mut fixture = Fixture::new(128);
    assert_eq!(fixture.run_rounds(128..1000, 10), 10);
    assert!(fixture.detector.heartbeats.is_empty());
}

#[test]
fn sample_rotation_causes_no_pause() {
    let mut fixture = Fixture::new(0);
    fixture.run_rounds(0..128, 10);
    fixture.detector.set_samples(&build_samples(128..256, 0..128));
    assert_eq!(fixture.run_rounds(0..128, 150) + fixture.run_rounds(0..256, 10), 0);
    fixture.detector.set_samples(&build_samples(256..384, 128..256));
    assert_eq!(fixture.detector.heartbeats.len(), 128);
    assert_eq!(fixture.run_rounds(128..256, 150), 0);
}

#[test]
fn only_provider_with_heartbeats_causes_no_pause_by_leaving_the_samples() {
    let mut fixture = Fixture::new(0);
    fixture.run_rounds(0..1, 10);
    fixture.detector.set_samples(&build_samples(128..256, 0..128));
    assert_eq!(fixture.run_rounds(0..1, 100), 0);
    fixture.detector.set_samples(&build_samples(256..384, 128..256));
    assert_eq!(fixture.run_rounds(0..0, 100) + fixture.restart().run_rounds(0..0, 10), 0);
}

#[test]
fn outage_of_a_small_provider_is_detected_beside_stopped_ones_and_across_a_rotation() {
    let mut fixture = Fixture::new(0);
    fixture.run_rounds(0..128, 10);
    fixture.stop_providers(25..128);
    assert_eq!(fixture.run_rounds(0..25, 100) + fixture.run_rounds(0..0, 20), 0);
    fixture.detector.set_samples(&build_samples(128..256, 0..128));
    assert_eq!(fixture.run_rounds(0..0, 100), 80);
    fixture.detector.set_samples(&build_samples(256..384, 128..256));
    assert_eq!(fixture.run_rounds(0..0, 100), 100);
}

#[test]
fn outage_lasts_through_sample_rotations_until_its_limit() {
    let mut fixture = Fixture::new(128);
    fixture.detector.set_samples(&build_samples(256..384, 128..256));
    assert_eq!(fixture.run_rounds(0..0, 100_000), 2 * 36_000 + 32 * 600);
    assert_eq!(fixture.restart().run_rounds(0..0, 10), 0);
}

#[test]
fn restarted_validator_detects_an_outage_that_spares_one_provider() {
    let mut fixture = Fixture::new(0);
    fixture.run_rounds(0..128, 10);
    fixture.run_rounds(0..1, 100);
    let mut fixture = fixture.restart();
    assert_eq!(fixture.run_rounds(0..1, 100), 100);
    assert_eq!(fixture.restart().run_rounds(0..1, 100), 100);
    assert_eq!(fixture.run_rounds(0..64, 10), 0);
}

#[test]
fn providers_that_stop_on_purpose_cause_no_pause() {
    let mut fixture = Fixture::new(0);
    fixture.run_rounds(0..128, 10);
    fixture.stop_providers(0..128);
    assert_eq!(fixture.run_rounds(0..0, 100), 0);
    assert_eq!(fixture.restart().run_rounds(0..0, 100), 100, "a restart expects them again");
    fixture.run_rounds(0..128, 10);
    assert_eq!(fixture.run_rounds(0..0, 100), 60, "a provider that has returned is expected again");
}

#[test]
fn stopped_providers_hide_no_outage_of_the_others() {
    let mut fixture = Fixture::new(0);
    fixture.run_rounds(0..128, 10);
    fixture.run_rounds(0..80, 40);
    for _ in 0..100 {
        fixture.stop_providers(0..80);
        assert_eq!(fixture.run_rounds(0..0, 1), 1);
        fixture.run_rounds(0..80, 1);
    }
}

#[test]
fn empty_sample_ends_the_outage() {
    let mut fixture = Fixture::new(128);
    fixture.detector.set_samples(&build_samples(0..0, 0..128));
    assert_eq!(fixture.run_rounds(0..0, 10), 0);
    fixture.detector.set_samples(&build_samples(0..128, 0..0));
    assert_eq!(fixture.run_rounds(0..0, 10), 0);
}

#[test]
fn expected_weight_is_saved_at_most_every_10_rounds() {
    let mut fixture = Fixture::new(0);
    let saved_weights = (1..=21).map(|weight| {
        fixture.run_rounds(0..weight, 1);
        fixture.detector.saved_weight
    });
    assert_eq!(Vec::from_iter(saved_weights), [&[1; 10][..], &[11; 10], &[21]].concat());
}

/// Forgetting the stopped providers instead would slash them if they had started behind a firewall.
#[test]
fn known_issue_restart_beside_a_stopped_majority_pauses_a_healthy_network() {
    let mut fixture = Fixture::new(0);
    fixture.run_rounds(0..128, 10);
    fixture.stop_providers(51..128);
    assert_eq!(fixture.run_rounds(0..51, 100), 0);
    let outage_count = fixture.restart().run_rounds(0..51, 100);
    proofledger_expected_failure::expect_failure("rounds are paused", || {
        assert!(outage_count == 0, "{outage_count} rounds are paused")
    });
}
