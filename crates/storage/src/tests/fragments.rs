//! Fragments, payloads and the promise floor, under restarts and pruning.

use std::ops::RangeInclusive;
use std::sync::Arc;

use proofledger_types::{CommitIndex, Digest, EpochIndex, Fragment, FragmentBody, Round};
use proofledger_validator::{ArchiveCommand, LogCommand, Store};

use super::fixtures::*;
use crate::Storage;

const SUBMISSION_BYTES: usize = 3000;

/// `label` tells the fragments of one round apart.
fn build_fragment(round: u64, due_round: u64, label: u8) -> Arc<Fragment> {
    let (round, due_round) = (Round(round), Round(due_round));
    let submissions = vec![vec![label; SUBMISSION_BYTES].into()];
    Arc::new(Fragment::new(FragmentBody { round, due_round, submissions, ..Default::default() }))
}

fn hold_fragment(fragment: Arc<Fragment>, is_promised: bool) -> LogCommand {
    LogCommand::AppendStreamFragment { fragment, is_promised }
}

/// A commit orders one fragment that was fetched, and one that was held two rounds earlier.
fn build_payload(round: u64) -> Vec<Arc<Fragment>> {
    vec![build_fragment(round, 0, 1), build_fragment(round.saturating_sub(2), 0, round as u8 * 2)]
}

fn build_commands(rounds: RangeInclusive<u64>) -> Vec<LogCommand> {
    let build_round = |round| {
        let mut commands = build_log_commands(Round(round)..=Round(round), 10);
        commands.insert(0, hold_fragment(build_payload(round + 2).remove(1), false));
        let payload = LogCommand::AppendPayload(CommitIndex(round), build_payload(round));
        commands.insert(commands.len() - 1, payload);
        commands
    };
    rounds.flat_map(build_round).collect()
}

fn list_digests(fragments: Vec<Arc<Fragment>>) -> Vec<Digest> {
    fragments.iter().map(|fragment| fragment.digest()).collect()
}

fn read_payload(storage: &Storage, round: u64) -> Option<Vec<Digest>> {
    storage.read_payload(CommitIndex(round), |_| true).unwrap().map(list_digests)
}

/// Returns the round of each fragment that a restart would restore, and whether it is promised.
fn read_restored(storage: &Storage, min_round: u64) -> Vec<(u64, bool)> {
    let mut fragments = Vec::new();
    storage.scan_stream_fragments(Round(min_round), |logged| fragments.push(logged)).unwrap();
    fragments.iter().map(|logged| (logged.fragment.round.0, logged.is_promised)).collect()
}

fn save_snapshot(storage: &Storage, round: u64) {
    storage
        .archive(vec![ArchiveCommand::SaveSnapshot(build_snapshot_at(Round(round), 10))])
        .unwrap();
}

#[test]
fn payloads_are_readable_after_a_restart_at_any_command() {
    let directory = DataDirectory::new();
    for command in build_commands(1..=20) {
        directory.open_storage().unwrap().1.execute([command, LogCommand::Sync]).unwrap();
    }
    assert!(directory.list_files("segment").len() > 5);
    let storage = directory.open_storage().unwrap().0;
    for round in 1..=20 {
        assert_eq!(read_payload(&storage, round), Some(list_digests(build_payload(round))));
    }
    assert_eq!((read_payload(&storage, 0), read_payload(&storage, 21)), (None, None));
}

#[test]
fn payload_is_visible_once_synced_and_can_be_empty_or_read_in_part() {
    let directory = DataDirectory::new();
    let (storage, mut writer) = directory.open_storage().unwrap();
    writer.execute(build_commands(1..=1)).unwrap();
    writer.execute([LogCommand::AppendPayload(CommitIndex(2), Vec::new())]).unwrap();
    assert_eq!(read_payload(&storage, 2), None);
    writer.execute([LogCommand::Sync]).unwrap();
    assert_eq!(read_payload(&storage, 2), Some(Vec::new()));

    let selected = build_payload(1)[1].reference();
    let fragments = storage.read_payload(CommitIndex(1), |entry| *entry == selected).unwrap();
    assert_eq!(fragments.map(list_digests), Some(vec![selected.digest]));
    let error =
        writer.execute([LogCommand::AppendPayload(CommitIndex(2), Vec::new())]).unwrap_err();
    assert!(error.to_string().contains("payload 2 cannot follow payload 2"), "{error}");
}

#[test]
fn held_fragment_is_not_written_again_with_its_payload() {
    let directory = DataDirectory::new();
    let (storage, mut writer) = directory.open_storage().unwrap();
    writer.execute(build_commands(1..=20)).unwrap();
    assert_eq!(read_restored(&storage, 1).len(), 2 * 20);
}

#[test]
fn promise_is_restored_until_the_floor_or_the_epoch_has_passed_it() {
    let directory = DataDirectory::new();
    let execute = |commands: Vec<LogCommand>| {
        let (storage, mut writer) = directory.open_storage().unwrap();
        writer.execute(commands.into_iter().chain([LogCommand::Sync])).unwrap();
        storage
    };
    let fragments = [(1, 50, true), (2, 51, true), (3, 51, false), (9, 50, true)];
    let appends = fragments.map(|(round, due_round, is_promised)| {
        hold_fragment(build_fragment(round, due_round, 0), is_promised)
    });
    assert_eq!(read_restored(&execute(appends.to_vec()), 9), [(1, true), (2, true), (9, true)]);
    execute(vec![LogCommand::SetPromiseFloor(Round(50))]);
    // The floor outlives its segment.
    let later_commands = build_log_commands(Round(1)..=Round(20), 3000);
    assert_eq!(read_restored(&execute(later_commands), 9), [(2, true), (9, false)]);

    let next_epoch =
        vec![LogCommand::StartEpoch(EpochIndex(1)), hold_fragment(build_fragment(4, 45, 0), true)];
    assert_eq!(read_restored(&execute(next_epoch), 9), [(4, true)]);
}

#[test]
fn pruning_keeps_an_open_promise_and_the_payloads_after_the_snapshot() {
    let directory = DataDirectory::new();
    let (storage, mut writer) = directory.open_storage().unwrap();
    let append_rounds = |rounds| build_log_commands(rounds, 1000);
    writer
        .execute([
            hold_fragment(build_fragment(1, 60, 0), true),
            LogCommand::SetPromiseFloor(Round(59)),
        ])
        .unwrap();
    writer.execute(append_rounds(Round(1)..=Round(50))).unwrap();
    // It arrives long before the commit that orders it, 64 rounds after its own round.
    let early = build_fragment(236, 0, 0);
    writer.execute([hold_fragment(early.clone(), false)]).unwrap();
    writer.execute(append_rounds(Round(51)..=Round(301))).unwrap();
    writer
        .execute([
            LogCommand::AppendPayload(CommitIndex(301), vec![early.clone()]),
            LogCommand::Sync,
        ])
        .unwrap();

    save_snapshot(&storage, 300);
    assert_eq!(read_restored(&storage, 236), [(1, true), (236, false)]);
    writer.execute([LogCommand::SetPromiseFloor(Round(60)), LogCommand::Sync]).unwrap();
    save_snapshot(&storage, 300);
    assert_eq!(read_restored(&storage, 0), [(236, false)]);
    assert_eq!(read_payload(&storage, 301), Some(vec![early.digest()]));

    writer.execute(append_rounds(Round(302)..=Round(350))).unwrap();
    save_snapshot(&storage, 350);
    assert!(storage.read_commit(CommitIndex(301)).unwrap().is_some());
    assert_eq!(read_payload(&storage, 301), None);
}
