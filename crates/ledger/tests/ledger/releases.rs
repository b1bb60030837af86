//! Slots that are released or evicted, and also moved, in the last period of protocol version 1.

use proofledger_types::*;

use crate::harness::*;
use crate::market::{build_move, list_owners};
use crate::upgrades::QUORUM;
use crate::version_1::start_in_version;

/// Provider 1 holds slot 1.
const RELEASE: MarketOperation = MarketOperation::ReleaseSlot { slot: SlotId(1) };
const SCHEDULE: MarketOperation =
    MarketOperation::ScheduleUpgrade { protocol_version: 2, first_period: 2 };
const DEPOSIT: MarketOperation =
    MarketOperation::AddCollateral { provider: ProviderId(0), amount: Amount(1) };

impl Harness {
    /// Commits a block of each validator, which announces its entry of `versions`.
    fn commit_versions(&mut self, round: u64, versions: [ProtocolVersion; 4]) {
        let payloads = versions.map(|version| self.build_support_payload(version, &[]));
        self.commit_payloads(Round(round), &payloads);
    }

    /// Returns a chain in period 0 whose validators run the release of version 2. That version is
    /// scheduled for period 2, which opens at round 200.
    fn start_in_second_release(eviction_miss_count: u32) -> Self {
        let parameters = Parameters { eviction_miss_count, ..build_parameters() };
        let mut harness = start_in_version(1, parameters, [7, 1, 1, 1], build_registry());
        harness.commit_versions(1, [2; 4]);
        harness.apply_operations(&[SCHEDULE]);
        harness
    }

    /// Applies `operations` in period 1, and ends version 1 with a commit that announces `versions`.
    /// Returns the owner of slot 1, and the provider of its offer.
    fn end_version_1(
        &mut self,
        operations: &[MarketOperation],
        versions: [ProtocolVersion; 4],
    ) -> (Option<u32>, Option<u32>) {
        self.close_period(&[]);
        operations.chunks(40_000).for_each(|chunk| self.apply_operations(chunk));
        self.commit_versions(200, versions);
        self.start_next_epoch();
        let offer = self.read_ledger().get_offer(SlotId(1));
        (list_owners(self)[1], offer.map(|offer| offer.provider.0))
    }
}

/// `release`, then `move`, is the documented way to end the old provider's obligations.
#[test]
fn release_in_the_last_period_of_version_1_survives_a_later_move() {
    for move_round in [150, 199, 200] {
        let mut harness = Harness::start_scheduled(1);
        harness.close_period(QUORUM);
        let bodies = harness.build_operations(&[RELEASE, build_move(1, 0)]);
        harness.commit_support(move_round, QUORUM, &bodies);
        if move_round < 200 {
            let slot = harness.read_ledger().get_slot(SlotId(1)).unwrap();
            assert_eq!(slot.next_provider, Some(ProviderId(0)));
            harness.close_period(QUORUM);
        }
        harness.start_next_epoch();
        harness.commit_support(201, &[], &[]);
        harness.close_period(&[]);
        harness.commit_support(310, &[], &[]);
        let mut slashes = harness.list_slashes();
        assert!(slashes.contains(&(1, 1, 1)) && slashes.contains(&(0, 2, 0)));
        slashes.retain(|&(slot, period, _)| slot == 1 && period >= 2);
        assert_eq!(slashes, [], "slot 1 was released, and moved in round {move_round}");
    }
}

#[test]
fn moved_slot_stays_with_its_owner_only_if_it_was_not_released() {
    let (move_away, move_back) = (build_move(1, 0), build_move(1, 1));
    let forgotten_release = [vec![RELEASE], vec![DEPOSIT; 1 << 16], vec![move_away.clone()]];
    for (operations, expected) in [
        (vec![move_away.clone()], (Some(1), Some(0))),
        (vec![RELEASE, move_away.clone()], (None, Some(0))),
        (vec![move_away.clone(), RELEASE], (None, None)),
        (vec![RELEASE, move_back.clone()], (Some(1), None)),
        (vec![RELEASE, move_back, move_away], (None, Some(0))),
        (forgotten_release.concat(), (None, Some(0))),
    ] {
        let actual = Harness::start_in_second_release(0).end_version_1(&operations, [3; 4]);
        assert_eq!(actual, expected, "{:?}", &operations[..operations.len().min(3)]);
    }
}

#[test]
fn operations_before_a_known_period_boundary_release_nothing() {
    let mut harness = Harness::start_in_second_release(0);
    let earlier = [vec![DEPOSIT; 1 << 16], vec![RELEASE, build_move(1, 1), build_move(2, 1)]];
    earlier.concat().chunks(40_000).for_each(|chunk| harness.apply_operations(chunk));
    assert_eq!(harness.end_version_1(&[build_move(1, 0)], [3; 4]), (Some(1), Some(0)));
}

#[test]
fn eviction_in_the_last_period_of_version_1_survives_a_move() {
    for (eviction_miss_count, expected_owner) in [(2, None), (3, Some(1))] {
        let mut harness = Harness::start_in_second_release(eviction_miss_count);
        assert_eq!(harness.end_version_1(&[build_move(1, 0)], [3; 4]), (expected_owner, Some(0)));
    }
}

#[test]
fn close_that_the_second_release_can_have_certified_keeps_its_result() {
    let [expected, actual] = [[2; 4], [2, 3, 3, 3]].map(|versions| {
        let mut harness = Harness::start_in_second_release(0);
        harness.commit_versions(50, versions);
        let result = harness.end_version_1(&[RELEASE, build_move(1, 0)], versions);
        assert_eq!(result, (Some(1), Some(0)));
        harness.records
    });
    assert_eq!(actual, expected, "30% of stake may be Byzantine");
}

#[test]
fn snapshot_records_that_the_second_release_has_stopped() {
    let parameters = Parameters { snapshot_interval_checkpoints: 1, ..build_parameters() };
    let mut harness = start_in_version(1, parameters, [7, 1, 1, 1], build_registry());
    harness.commit_versions(1, [3; 4]);
    harness.apply_operations(&[SCHEDULE]);
    let output = harness.commit_payloads(Round(50), &[]);
    let mut replica = Harness { records: harness.records.clone(), ..harness.start_replica() };
    let checkpoint = &output.records.last().unwrap().checkpoint;
    replica.install_snapshot(checkpoint, &output.snapshot.unwrap()).unwrap();
    assert_eq!(replica.end_version_1(&[RELEASE, build_move(1, 0)], [2; 4]), (None, Some(0)));
}
