//! Announcements, schedules and the end of an epoch.

use proofledger_ledger::{CommitOutput, PayloadHeader, split_payload};
use proofledger_types::api::Rejection;
use proofledger_types::*;

use crate::harness::*;
use crate::version_1::start_in_version;

/// The validators that announce the next version. Validator 0 has 70% of stake.
pub const QUORUM: &[usize] = &[0];
const MINORITY: &[usize] = &[1, 2, 3];

impl Harness {
    fn start_upgrade_test(version: ProtocolVersion, period_rounds: u64) -> Self {
        let parameters = Parameters { period_rounds, ..build_parameters() };
        let mut harness = start_in_version(version, parameters, [7, 1, 1, 1], build_registry());
        harness.is_revealing = version >= 3;
        harness
    }

    fn build_schedule(&self, first_period: Period) -> Vec<SubmissionBody> {
        let protocol_version = self.read_ledger().get_protocol_status().version + 1;
        self.build_operations(&[MarketOperation::ScheduleUpgrade {
            protocol_version,
            first_period,
        }])
    }

    /// Returns one payload per validator. That of validator 2 holds `bodies`.
    fn build_announcements(&self, supporters: &[usize], bodies: &[SubmissionBody]) -> Vec<Vec<u8>> {
        let build_payload = |author| {
            let max_version = if supporters.contains(&author) { TEST_PROTOCOL_VERSION } else { 0 };
            self.build_support_payload(max_version, if author == 2 { bodies } else { &[] })
        };
        (0..4).map(build_payload).collect()
    }

    pub fn commit_support(
        &mut self,
        round: u64,
        supporters: &[usize],
        bodies: &[SubmissionBody],
    ) -> CommitOutput {
        self.commit_payloads(Round(round), &self.build_announcements(supporters, bodies))
    }

    /// Schedules the next version for period 2, which opens at round 200.
    pub fn start_scheduled(version: ProtocolVersion) -> Self {
        let mut harness = Self::start_upgrade_test(version, 100);
        harness.commit_support(1, QUORUM, &[]);
        harness.commit_support(2, QUORUM, &harness.build_schedule(2));
        harness.announce_first_period();
        harness
    }

    /// Closes the open period, and announces the next unless the epoch ends.
    pub fn close_period(&mut self, supporters: &[usize]) -> CommitOutput {
        let round = self.get_status().deadline_round;
        let output = self.commit_support(round.0, supporters, &[]);
        if output.next_epoch.is_none() {
            self.commit_certificate(round + 1, self.get_status().checkpoint_index);
        }
        output
    }

    pub fn start_next_epoch(&mut self) {
        let checkpoint = self.records.last().unwrap().checkpoint.clone();
        let certificate = self.certify_checkpoint(checkpoint.index);
        let certified = CertifiedCheckpoint { checkpoint, successors: Vec::new(), certificate };
        let handover = Handover { certified, next_epoch: self.executor.get_next_epoch().unwrap() };
        self.executor.start_epoch(self.chain.add_handover(&handover).unwrap().clone());
    }

    /// Commits each round up to `last_round`, or up to the end of the epoch, with a block of each of
    /// `authors` that announces the next version, and withholds it if the ledger reports an obstacle.
    fn run_supporters(&mut self, authors: &[usize], last_round: u64) {
        for round in self.get_status().commit_round.0 + 1..=last_round {
            let is_withheld = self.read_ledger().find_upgrade_obstacle().is_some();
            let mut payloads = self.build_announcements(authors, &[]);
            payloads
                .iter_mut()
                .filter(|_| is_withheld)
                .for_each(|each| self.withhold_support(each));
            // A malformed payload neither renews nor withdraws its author's support.
            (0..4)
                .filter(|author| !authors.contains(author))
                .for_each(|author| payloads[author].clear());
            let certificate = self.certify_checkpoint(self.get_status().checkpoint_index);
            let (mut header, _) = split_payload(&payloads[0], &self.get_config()).unwrap();
            header.certificate = Some(certificate);
            payloads[0] = self.encode_header(&header);
            if self.commit_payloads(Round(round), &payloads).next_epoch.is_some() {
                return;
            }
        }
    }

    /// Before version 5, a validator can only omit its announcement.
    fn withhold_support(&self, payload: &mut Vec<u8>) {
        let (header, rest) = split_payload(payload, &self.get_config()).unwrap();
        let header = PayloadHeader { votes: Vec::new(), is_support_withheld: true, ..header };
        *payload = [&self.encode_header(&header), rest].concat();
    }

    fn get_first_period(&self) -> Option<Period> {
        Some(self.read_ledger().get_scheduled_upgrade()?.first_period)
    }
}

#[test]
fn epoch_ends_when_the_scheduled_period_opens() {
    for version in 1..=LATEST_PROTOCOL_VERSION {
        let mut harness = Harness::start_scheduled(version);
        assert_eq!(harness.close_period(QUORUM).next_epoch, None);
        let output = harness.close_period(QUORUM);
        let (next, closing) =
            (output.next_epoch.unwrap(), &output.records.last().unwrap().checkpoint);
        assert_eq!((next.protocol_version, next.first_round), (version + 1, Round(201)));
        assert_eq!(next.first_checkpoint, closing.index + 1);
        assert_eq!(closing.get_next_epoch_digest(), Some(next.compute_digest()));
        assert!(closing.snapshot.is_some());
    }
}

#[test]
fn announcements_of_a_third_of_stake_leave_version_1_unchanged() {
    let [mut attacked, mut expected] = [(); 2].map(|()| Harness::start_upgrade_test(1, 100));
    let repeated = vec![attacked.build_announcements(MINORITY, &[]); 3].concat();
    attacked.commit_payloads(Round(1), &repeated);
    expected.commit_support(1, &[], &[]);

    let schedule = attacked.build_schedule(2);
    assert_eq!(attacked.read_ledger().check_kind(&schedule[0]), Err(Rejection::NotReady));
    let output = attacked.commit_support(10_000, MINORITY, &schedule);
    let mut malformed = expected.build_announcements(&[], &[]);
    malformed[2].push(u8::MAX);
    expected.commit_payloads(Round(10_000), &malformed);
    assert!(output.snapshot.is_some() && attacked.records == expected.records);
}

#[test]
fn schedule_names_the_successor_of_the_active_version() {
    let mut harness = Harness::start_upgrade_test(2, 100);
    for protocol_version in [0, 2, 4] {
        let operation = MarketOperation::ScheduleUpgrade { protocol_version, first_period: 2 };
        let bodies = harness.build_operations(&[operation]);
        harness.assert_rejected(&bodies[0], Rejection::Undecided);
        harness.commit_support(1 + u64::from(protocol_version), QUORUM, &bodies);
    }
    assert_eq!((harness.get_first_period(), harness.get_status().market_sequence), (None, 0));
    let bodies = harness.build_operations(&[MarketOperation::CancelUpgrade]);
    harness.assert_rejected(&bodies[0], Rejection::NoScheduledUpgrade);
}

#[test]
fn first_period_lies_beyond_the_next_deadline_and_the_promises_of_the_first_release() {
    for (period_rounds, requested, expected) in [(100, 0, 2), (100, 7, 7), (8, 2, 9)] {
        let mut harness = Harness::start_upgrade_test(1, period_rounds);
        harness.commit_support(1, QUORUM, &[]);
        harness.commit_support(2, QUORUM, &harness.build_schedule(requested));
        assert_eq!(harness.get_first_period(), Some(expected));
    }
}

#[test]
fn closing_commit_can_still_postpone_or_cancel() {
    let mut harness = Harness::start_scheduled(2);
    harness.close_period(QUORUM);
    assert_eq!(harness.read_ledger().get_earliest_epoch_end(), 200);
    assert_eq!(harness.commit_support(200, QUORUM, &harness.build_schedule(2)).next_epoch, None);
    assert_eq!(harness.get_first_period(), Some(3));
    harness.commit_certificate(Round(201), harness.get_status().checkpoint_index);
    let cancellation = harness.build_operations(&[MarketOperation::CancelUpgrade]);
    assert_eq!(harness.commit_support(300, QUORUM, &cancellation).next_epoch, None);
    assert_eq!(harness.read_ledger().get_earliest_epoch_end(), 500);
}

#[test]
fn withdrawn_or_expired_support_postpones_the_upgrade() {
    let mut harness = Harness::start_scheduled(2);
    harness.close_period(QUORUM);
    harness.commit_support(199, QUORUM, &[]);
    assert_eq!(harness.close_period(MINORITY).next_epoch, None);
    harness.commit_support(300 - 64, QUORUM, &[]);
    assert_eq!(harness.commit_payloads(Round(300), &[]).next_epoch, None);
    harness.commit_certificate(Round(301), harness.get_status().checkpoint_index);
    harness.commit_support(400 - 63, QUORUM, &[]);
    assert!(harness.commit_payloads(Round(400), &[]).next_epoch.is_some());
}

#[test]
fn commit_that_crosses_several_deadlines_ends_at_the_first_eligible_one() {
    let mut harness = Harness::start_scheduled(1);
    let next_epoch = harness.commit_support(555, QUORUM, &[]).next_epoch.unwrap();
    assert_eq!(harness.records.last().unwrap().checkpoint.round, 200);
    assert_eq!(next_epoch.first_round, 556);

    let proofs = harness.build_proofs(&[0, 2]);
    harness.assert_rejected(&proofs, Rejection::NotReady);
    harness.start_next_epoch();
    assert!(harness.check_item(&proofs).is_admissible());
    harness.commit_support(560, &[], &[]);
    harness.commit_support(570, &[], &[proofs]);
    harness.close_period(&[]);
    assert_eq!(harness.list_missing_slots(2), [1]);
}

#[test]
fn first_commit_of_an_epoch_slashes_earlier_misses_by_their_own_amount() {
    let mut harness = Harness::start_scheduled(LATEST_PROTOCOL_VERSION);
    harness.close_period(QUORUM);
    harness.close_period(QUORUM);
    harness.start_next_epoch();
    harness.commit_support(201, &[], &[]);
    assert_eq!(harness.get_status().slash_count, 6);
    harness.close_period(&[]);
    harness.commit_support(310, &[], &[]);
    let slashes = harness.records.iter().flat_map(|record| &record.slashes);
    let amounts = slashes.filter(|slash| slash.slot.0 == 0).map(|slash| slash.amount.0);
    assert_eq!(amounts.collect::<Vec<_>>(), [100, 100, 200]);
}

#[test]
fn closing_snapshot_continues_like_the_uninterrupted_run() {
    for version in 1..=LATEST_PROTOCOL_VERSION {
        let mut harness = Harness::start_scheduled(version);
        harness.close_period(QUORUM);
        harness.commit_support(185, QUORUM, &[build_challenge(0, 0, Round(200))]);
        harness.commit_support(190, QUORUM, &[]);
        harness.commit_certificate(Round(195), harness.get_status().checkpoint_index);
        let output = harness.close_period(QUORUM);
        let mut replica = Harness { records: harness.records.clone(), ..harness.start_replica() };
        let closing = &output.records.last().unwrap().checkpoint;
        replica.install_snapshot(closing, &output.snapshot.unwrap()).unwrap();
        assert_eq!(replica.executor.get_next_epoch(), output.next_epoch);
        let [expected, actual] = [harness, replica].map(|mut validator| {
            validator.start_next_epoch();
            validator.is_revealing = true;
            for round in Round::iter(201..310) {
                validator.commit_certificate(round, validator.get_status().checkpoint_index);
            }
            validator.records
        });
        assert!(expected.iter().any(|record| record.checkpoint.missed_challenge_count == 1));
        assert_eq!(actual, expected);
    }
}

#[test]
fn checkpoints_certify_a_version_that_this_build_lacks() {
    let mut harness = Harness::start_scheduled(LATEST_PROTOCOL_VERSION);
    let find_version =
        |output: CommitOutput| output.records[0].checkpoint.find_unsupported_version();
    let upgrade = ScheduledUpgrade { protocol_version: TEST_PROTOCOL_VERSION, first_period: 2 };
    assert_eq!(
        find_version(harness.close_period(QUORUM)),
        Some(UnsupportedVersion::Scheduled(upgrade))
    );
    harness.close_period(QUORUM);
    harness.start_next_epoch();
    let output = harness.commit_support(210, &[], &[]);
    assert_eq!(find_version(output), Some(UnsupportedVersion::Active(TEST_PROTOCOL_VERSION)));
}

#[test]
fn upgrade_waits_while_a_supporter_that_the_quorum_needs_has_stopped() {
    for version in 1..=LATEST_PROTOCOL_VERSION {
        for (stop_round, expected_round) in [(137, 300), (150, 300), (188, 300), (200, 200)] {
            let mut harness =
                start_in_version(version, build_parameters(), [1; 4], build_registry());
            harness.commit_support(1, &[0, 1, 2], &[]);
            harness.commit_support(2, &[0, 1, 2], &harness.build_schedule(2));
            harness.commit_support(10, &[0, 1, 2], &[]);
            harness.run_supporters(&[0, 1, 2], stop_round);
            harness.run_supporters(&[0, 1], 200);
            if harness.executor.get_next_epoch().is_none() {
                harness.run_supporters(&[0, 1, 2], 400);
            }
            let first_round = harness.executor.get_next_epoch().unwrap().first_round;
            assert_eq!(first_round, expected_round + 1, "version {version}, round {stop_round}");
        }
    }
}

/// Validator 3 announces the version and falls silent, and validator 2 lags once.
#[test]
fn stale_announcement_does_not_prolong_withheld_support() {
    let mut harness =
        start_in_version(LATEST_PROTOCOL_VERSION, build_parameters(), [1; 4], build_registry());
    harness.commit_support(1, &[0, 1, 2], &[]);
    harness.commit_support(2, &[0, 1, 2], &harness.build_schedule(2));
    harness.commit_support(10, &[0, 1, 2], &[]);
    harness.run_supporters(&[0, 1, 2, 3], 150);
    harness.run_supporters(&[0, 1], 165);
    assert!(harness.read_ledger().find_upgrade_obstacle().is_some());
    harness.run_supporters(&[0, 1, 2], 400);
    assert_eq!(harness.executor.get_next_epoch().unwrap().first_round, 201);
}

/// Validator 3 lacks the next version, so that version has no quorum without validator 2. That one
/// stops one round before the close, too late for the others to notice. No rule can exclude that, so
/// `market schedule-upgrade` refuses a bare quorum by default.
#[test]
fn bare_quorum_starts_the_version_although_a_supporter_has_just_stopped() {
    let version = LATEST_PROTOCOL_VERSION;
    let mut harness = start_in_version(version, build_parameters(), [1; 4], build_registry());
    harness.commit_support(1, &[0, 1, 2], &[]);
    harness.commit_support(2, &[0, 1, 2], &harness.build_schedule(2));
    harness.commit_support(10, &[0, 1, 2], &[]);
    harness.run_supporters(&[0, 1, 2], 199);
    harness.run_supporters(&[0, 1], 200);
    assert_eq!(harness.executor.get_next_epoch().unwrap().protocol_version, version + 1);
}

#[test]
fn stopped_supporter_that_the_quorum_does_not_need_delays_nothing() {
    let mut harness = Harness::start_scheduled(2);
    harness.run_supporters(&[0, 1], 150);
    harness.run_supporters(&[0], 400);
    assert_eq!(harness.executor.get_next_epoch().unwrap().first_round, 201);
}

#[test]
fn challenge_of_version_1_can_be_answered_in_version_3() {
    let parameters = Parameters { response_window_rounds: 350, ..build_parameters() };
    let mut harness = Harness::start_version(1, parameters, build_registry());
    harness.commit_support(1, QUORUM, &[]);
    harness.commit_support(10, QUORUM, &harness.build_schedule(2));
    harness.run_supporters(QUORUM, 149);
    let challenges = [0, 1].map(|slot| build_challenge(slot, 0, Round(160)));
    harness.commit_support(150, QUORUM, &challenges);
    harness.run_supporters(QUORUM, 200);
    harness.start_next_epoch();
    harness.commit_support(201, QUORUM, &harness.build_schedule(4));
    harness.run_supporters(QUORUM, 400);
    harness.start_next_epoch();
    assert_eq!(harness.read_ledger().get_protocol_status().version, 3);

    let terms = harness.read_ledger().get_challenge(ChallengeId(0)).unwrap().terms;
    assert_eq!((terms.opening, terms.get_seeded_round()), (None, Some(Round(400))));
    harness.commit_bodies(Round(401), &[harness.build_response(0), harness.build_proofs(&[0])]);
    harness.run_supporters(QUORUM, 600);
    assert_eq!(harness.list_missing_slots(4), [1, 2]);
    assert_eq!(harness.list_missed_challenges(), [(1, Round(530))]);
}

#[test]
fn epoch_that_closes_late_leaves_open_challenges_their_remaining_rounds() {
    let mut harness = Harness::start_scheduled(3);
    harness.run_supporters(QUORUM, 174);
    harness.commit_support(175, QUORUM, &[build_challenge(0, 0, Round(200))]);
    harness.streams.max_settled_round = Some(Round(199));
    harness.run_supporters(QUORUM, 299);
    let get_deadline = |harness: &Harness| {
        harness.read_ledger().get_challenge(ChallengeId(0)).unwrap().deadline_round
    };
    assert_eq!(
        (harness.executor.get_next_epoch(), get_deadline(&harness)),
        (None, Some(Round(220)))
    );
    harness.streams.max_settled_round = Some(Round(205));
    harness.run_supporters(QUORUM, 300);
    harness.start_next_epoch();
    harness.streams.max_settled_round = None;
    harness.commit_bodies(Round(301), &[]);
    assert_eq!(get_deadline(&harness), Some(Round(320)));
}
