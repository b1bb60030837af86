//! History queries against the generated records, with and without gaps.

use std::fs;
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use proofledger_types::api::{CertificateTiming, Page};
use proofledger_types::*;
use proofledger_validator::{ArchiveCommand, HistoryGap, LogCommand, Store};

use super::fixtures::*;
use crate::{ChallengeFilter, History, HistoryError, Storage};

/// Its missing trees have up to three groups, of which the last is short.
const MARKET: Market = Market {
    slot_count: 31_000,
    provider_count: 3,
    challenges_per_checkpoint: 2500,
    miss_interval: 13,
};
static RECORDS: LazyLock<Vec<CheckpointRecord>> = LazyLock::new(|| MARKET.build_records(14));

/// Archives each of `records`, and a certificate if its index is even.
pub fn archive_records<'a>(
    storage: &Storage,
    records: impl IntoIterator<Item = &'a CheckpointRecord>,
) {
    for record in records {
        let mut commands = vec![build_record_command(record)];
        commands
            .extend((record.checkpoint.index % 2 == 0).then(|| build_certificate_command(record)));
        storage.archive(commands).unwrap();
    }
}

pub fn create_storage(records: &[CheckpointRecord]) -> (DataDirectory, Arc<Storage>) {
    let directory = DataDirectory::new();
    let storage = directory.open_storage().unwrap().0;
    archive_records(&storage, records);
    (directory, storage)
}

/// Follows the cursors from 0. Returns the items, and the gap at which they end, if any.
pub fn collect_pages<T>(
    get_page: impl Fn(u64) -> Result<Page<T>, HistoryError>,
) -> (Vec<T>, Option<(u64, u64)>) {
    collect_pages_from(0, get_page)
}

pub fn collect_pages_from<T>(
    first_cursor: u64,
    get_page: impl Fn(u64) -> Result<Page<T>, HistoryError>,
) -> (Vec<T>, Option<(u64, u64)>) {
    let (mut items, mut next_cursor) = (Vec::new(), Some(first_cursor));
    while let Some(cursor) = next_cursor {
        match get_page(cursor) {
            Ok(page) => {
                items.extend(page.items);
                next_cursor = page.next_cursor;
            }
            failure => return (items, Some(expect_gap(failure))),
        }
    }
    (items, None)
}

pub fn expect_gap<T>(outcome: Result<T, HistoryError>) -> (u64, u64) {
    match outcome.map(drop) {
        Err(HistoryError::Gap { first, last }) => (first.0, last.0),
        other => panic!("expected a gap, got {other:?}"),
    }
}

/// Asserts that every list holds the contents of `records`, and then ends at `gap`.
fn assert_lists(history: &History, records: &[CheckpointRecord], gap: Option<(u64, u64)>) {
    let (infos, actual_gap) = collect_pages(|cursor| history.list_checkpoints(cursor, 5));
    assert!(
        infos
            .iter()
            .map(|info| &info.checkpoint)
            .eq(records.iter().map(|record| &record.checkpoint))
    );
    assert_eq!(actual_gap, gap);
    let misses = records.iter().flat_map(|record| record.missing.challenges.clone()).collect();
    assert_eq!(collect_pages(|cursor| history.list_missed_challenges(cursor, 97)), (misses, gap));
    for provider in [None, Some(ProviderId(1)), Some(ProviderId(99))] {
        let mut slashes: Vec<_> =
            records.iter().flat_map(|record| record.slashes.clone()).collect();
        slashes.retain(|slash| provider.is_none_or(|provider| slash.provider == provider));
        if gap.is_none() {
            assert_eq!(collect_descending_slashes(history, provider), (slashes.clone(), None));
        }
        assert_eq!(
            collect_pages(|cursor| history.list_slashes(provider, cursor, 97)),
            (slashes, gap)
        );
    }
}

/// Follows the descending cursors from the newest slash, and reverses the result.
fn collect_descending_slashes(
    history: &History,
    provider: Option<ProviderId>,
) -> (Vec<Slash>, Option<(u64, u64)>) {
    let (mut slashes, gap) = collect_pages_from(u64::MAX, |cursor| {
        history.list_slashes_descending(provider, cursor, 97)
    });
    slashes.reverse();
    (slashes, gap)
}

/// Asserts that `history` proves a sample of the verdicts of `record`, with their `slashes`.
fn assert_verdicts(history: &History, record: &CheckpointRecord, slashes: &[Slash]) {
    let assert_verdict = |obligation, is_missing, slash_key| {
        let info = history.get_verdict(obligation).unwrap().unwrap();
        let chunk_index = record.checkpoint.find_chunk_index(obligation).unwrap();
        let verdict = match record.details.chunks.get(chunk_index) {
            _ if is_missing => Verdict::Missing,
            Some(chunk) => chunk.get_verdict(obligation),
            None => Verdict::NotMissing,
        };
        assert!(verdict != Verdict::Answered || info.proof.find_challenged_slot().is_some());
        if let Some(slash) = info.slash.filter(|slash| slash.time_ms.is_some()) {
            let proof = history.prove_slash(&slash).unwrap().unwrap();
            assert!(proof.verify(&CHAIN).is_ok() && proof.slashes.contains(&slash));
        }
        let slash = slashes.iter().find(|slash| Some((slash.slot, slash.period)) == slash_key);
        assert_eq!(
            (info.proof.verify(&CHAIN), info.verdict),
            (Ok(verdict), verdict),
            "{obligation}"
        );
        assert_eq!((info.proof.obligation, info.slash.as_ref()), (obligation, slash));
    };
    let CheckpointRecord { checkpoint, missing, .. } = record;
    if let Some(ClosedPeriod { period, slot_count, .. }) = checkpoint.closed_period {
        assert_eq!(history.get_period_checkpoint(period).unwrap().unwrap().checkpoint, *checkpoint);
        let get_page = |cursor| history.list_missing_slots(period, cursor, 970).map(Option::unwrap);
        assert_eq!(collect_pages(get_page), (missing.slots.clone(), None));
        for slot in (0..slot_count).rev().step_by(211).map(SlotId) {
            assert_verdict(
                Obligation::Proof { slot, period },
                missing.slots.contains(&slot),
                Some((slot, period)),
            );
        }
        assert_eq!(
            history.get_verdict(Obligation::Proof { slot: SlotId(slot_count), period }).unwrap(),
            None
        );
    }
    let challenges = checkpoint.closed_challenge_start.0..checkpoint.closed_challenge_end.0;
    for challenge in challenges.step_by(49).map(ChallengeId) {
        let miss = missing.challenges.iter().find(|miss| miss.challenge == challenge);
        assert_verdict(
            Obligation::Response { challenge },
            miss.is_some(),
            miss.map(|miss| (miss.slot, miss.period)),
        );
    }
}

/// Asserts that `history` has `record`, whole and in ranges.
pub fn assert_record_bytes(history: &History, record: &CheckpointRecord) {
    let (index, expected) = (record.checkpoint.index, encode(record));
    assert!(history.read_record(index).unwrap().as_ref() == Some(record), "record {index}");
    let (length, step) = (expected.len() as u64, expected.len() as u64 / 7 + 1);
    let offsets =
        (0..9).map(|part| part * step..(part + 1) * step).chain([0..u64::MAX, length..length]);
    for offsets in offsets {
        let actual = history.read_record_bytes(index, offsets.clone()).unwrap();
        let expected = proofledger_validator::BlobRange::new(expected.clone(), offsets.clone());
        assert!(actual == Some(expected), "{offsets:?} of record {index}");
    }
}

#[test]
fn chunks_of_a_large_record_read_each_piece_about_twice() {
    use crate::history::record_bytes::READ_PIECE_COUNT;
    let records = Market { slot_count: 1_000_000, ..MARKET }.build_records(4);
    let (_directory, storage) = create_storage(&records);
    let (record, chunk_bytes) = (&records[3], 1 << 18);
    let read_chunk = |offset: u64| {
        let range =
            storage.read_record_bytes(record.checkpoint.index, offset..offset + chunk_bytes);
        range.unwrap().unwrap().bytes
    };
    let mut bytes = read_chunk(0);
    let (first_count, expected) = (READ_PIECE_COUNT.take(), encode(record));
    let chunk_count = (expected.len() as u64).div_ceil(chunk_bytes);
    assert!(chunk_count >= 8, "{chunk_count} chunks");
    bytes.extend((1..chunk_count).flat_map(|index| read_chunk(index * chunk_bytes)));
    assert!(bytes == expected);
    assert!(READ_PIECE_COUNT.get() <= first_count + chunk_count, "{first_count} pieces");
    records.iter().for_each(|record| assert_record_bytes(storage.history(), record));
}

/// Asserts that `storage` serves all of `records` and nothing after them.
fn assert_history(storage: &Storage, records: &[CheckpointRecord]) {
    let history = storage.history();
    assert_lists(history, records, None);
    let slashes: Vec<_> = records.iter().flat_map(|record| record.slashes.clone()).collect();
    for record in records {
        let index = record.checkpoint.index;
        assert_record_bytes(history, record);
        let certificate = (index % 2 == 0).then(|| sign_certificate(&record.checkpoint));
        assert_eq!(
            storage.read_checkpoint(index).unwrap(),
            Some((record.checkpoint.clone(), certificate))
        );
        let certified = history.get_certified_checkpoint(index).unwrap().unwrap();
        assert_eq!((certified.verify(&CHAIN), &certified.checkpoint), (Ok(()), &record.checkpoint));
        assert_verdicts(history, record, &slashes);
    }
    let last = history.get_latest_checkpoint().unwrap().unwrap().checkpoint;
    assert_eq!(last.index, records.len() as u64);
    for index in [CheckpointIndex(0), last.index + 1, CheckpointIndex::MAX] {
        assert_eq!(history.get_certified_checkpoint(index).unwrap(), None);
    }
    assert_eq!(history.list_missing_slots(last.period, 0, 1).unwrap(), None);
    assert_eq!(
        history.get_verdict(Obligation::Response { challenge: last.closed_challenge_end }).unwrap(),
        None
    );
    assert_eq!(history.list_slashes(None, u64::MAX, 1).unwrap().items, []);
}

#[test]
fn only_certified_records_are_served() {
    let (_directory, storage) = create_storage(&[]);
    assert_eq!(storage.history().get_latest_checkpoint().unwrap(), None);
    assert_lists(storage.history(), &[], None);
    archive_records(&storage, &RECORDS[..9]);
    storage.archive(vec![build_record_command(&RECORDS[9])]).unwrap();
    assert_history(&storage, &RECORDS[..8]);
}

#[test]
fn replay_changes_nothing() {
    let (_directory, storage) = create_storage(&RECORDS[..10]);
    archive_records(&storage, &RECORDS[3..]);
    let first_timing = CertificateTiming { closed_round: Round(1), certified_round: Round(2) };
    for timing in [
        Some(first_timing),
        None,
        Some(CertificateTiming { closed_round: Round(0), ..first_timing }),
    ] {
        let certificate =
            Certificate { signers: Bitmap(vec![3]), ..sign_certificate(&RECORDS[1].checkpoint) };
        storage.archive(vec![ArchiveCommand::AddCertificate { certificate, timing }]).unwrap();
    }
    assert_eq!(
        storage.history().list_checkpoints(2, 1).unwrap().items[0].timing,
        Some(first_timing)
    );
    assert_history(&storage, &RECORDS);
}

#[test]
fn crash_keeps_the_history_before_the_last_snapshot() {
    let (directory, storage) = create_storage(&RECORDS[..6]);
    storage
        .archive(vec![ArchiveCommand::SaveSnapshot(build_snapshot(
            RECORDS[5].checkpoint.clone(),
            10,
        ))])
        .unwrap();
    archive_records(&storage, &RECORDS[6..]);

    let crashed = directory.copy_files();
    let restarted = crashed.open_storage().unwrap().0;
    assert_eq!(restarted.read_history_gaps().unwrap(), []);
    assert_history(&restarted, &RECORDS[..6]);
    archive_records(&restarted, &RECORDS[6..]);
    assert_history(&restarted, &RECORDS);
}

#[test]
fn gaps_are_errors_until_they_are_backfilled() {
    let directory = DataDirectory::new();
    let (storage, mut writer) = directory.open_storage().unwrap();
    let history = storage.history();
    let mut install_snapshot = |first_index, last: &CheckpointRecord| {
        writer
            .execute([LogCommand::InstallSnapshot(build_snapshot(last.checkpoint.clone(), 10))])
            .unwrap();
        HistoryGap {
            first_index,
            last_index: last.checkpoint.index,
            last_digest: last.checkpoint.compute_digest(),
        }
    };
    archive_records(&storage, &RECORDS[..2]);
    let first_gap = install_snapshot(CheckpointIndex(3), &RECORDS[5]);
    assert_lists(history, &RECORDS[..2], Some((3, 6)));
    archive_records(&storage, &RECORDS[6..10]);
    assert_lists(history, &RECORDS[..2], Some((3, 6)));
    assert_eq!(expect_gap(history.get_certified_checkpoint(CheckpointIndex(6))), (3, 6));
    assert_eq!(expect_gap(history.list_missing_slots(1, 0, 1)), (3, 6));
    assert!(history.list_missing_slots(2, 0, 1).unwrap().is_some());
    // Checkpoint 2 holds this verdict, but checkpoint 3 holds its slash.
    let challenge = RECORDS[1].missing.challenges[0].challenge;
    assert_eq!(expect_gap(history.get_verdict(Obligation::Response { challenge })), (3, 6));

    let newest_slashes = RECORDS[6..10].iter().flat_map(|record| record.slashes.clone()).collect();
    assert_eq!(collect_descending_slashes(history, None), (newest_slashes, Some((3, 6))));

    let (entries, gap) =
        collect_pages(|cursor| history.list_slot_verdicts(SlotId(2), cursor + 2, 5));
    assert_eq!((entries.len(), gap), (1, None));
    let (entries, gap) =
        collect_pages_from(9, |cursor| history.list_slot_verdicts_descending(SlotId(2), cursor, 5));
    assert_eq!((entries.len(), gap), (1, Some((3, 6))));

    let second_gap = install_snapshot(CheckpointIndex(11), &RECORDS[11]);
    assert_eq!(collect_descending_slashes(history, None), (Vec::new(), Some((11, 12))));
    assert_eq!(expect_gap(history.get_period_checkpoint(3)), (11, 12));
    drop((storage, writer));
    let storage = directory.open_storage().unwrap().0;
    assert_eq!(storage.read_history_gaps().unwrap(), [first_gap, second_gap]);
    assert!(storage.read_record(CheckpointIndex(4)).unwrap().is_none());

    archive_records(&storage, RECORDS[2..6].iter().chain(&RECORDS[10..]).rev());
    assert_eq!(storage.read_history_gaps().unwrap(), []);
    assert_history(&storage, &RECORDS);
}

#[test]
fn slot_history_has_each_period_in_which_the_slot_existed() {
    let (_directory, storage) = create_storage(&RECORDS);
    let history = storage.history();
    for (slot, periods) in [(14, 0..4), (31_001, 2..4), (40_000, 4..4)] {
        let slot = SlotId(slot);
        let (mut entries, _) = collect_pages(|cursor| history.list_slot_verdicts(slot, cursor, 1));
        let get_verdict = |period| history.get_verdict(Obligation::Proof { slot, period }).unwrap();
        assert_eq!(Some(&entries), periods.map(get_verdict).collect::<Option<_>>().as_ref());
        let slashes = Vec::from_iter(entries.iter().filter_map(|info| info.slash));
        assert_eq!(
            collect_pages(|cursor| history.list_slot_slashes(slot, cursor, 3)),
            (slashes, None)
        );
        entries.reverse();
        let get_page = |cursor| history.list_slot_verdicts_descending(slot, cursor, 1);
        assert_eq!(collect_pages_from(u64::MAX, get_page), (entries, None));
    }
}

/// Archives the customers of the challenges of `records`. Challenge `i` is of customer `i % 7`.
fn archive_customers(storage: &Storage, records: &[CheckpointRecord]) {
    for CheckpointRecord { checkpoint, .. } in records {
        let (first, end) = (checkpoint.closed_challenge_start, checkpoint.closed_challenge_end);
        let customers = (first.0..end.0).map(|id| CustomerId(id as u32 % 7)).collect();
        storage.archive(vec![ArchiveCommand::AddChallengeCustomers { first, customers }]).unwrap();
    }
}

#[test]
fn challenges_are_listed_by_slot_and_customer_in_both_orders() {
    // The records of protocol version 1 close no challenge, because they have no slots.
    let mut records = Market { challenges_per_checkpoint: 0, ..MARKET }.build_records(3);
    MARKET.extend_records(&mut records, 14);
    let (_directory, storage) = create_storage(&records);
    archive_customers(&storage, &records);
    let history = storage.history();
    let mut all = Vec::new();
    for CheckpointRecord { checkpoint, details, missing, .. } in &records {
        for (&slot, id) in
            details.challenged_slots.iter().zip(checkpoint.closed_challenge_start.0..)
        {
            let is_missed = missing.challenges.iter().any(|miss| miss.challenge.0 == id);
            all.push(api::ClosedChallenge {
                challenge: ChallengeId(id),
                slot,
                customer: Some(CustomerId(id as u32 % 7)),
                verdict: if is_missed { Verdict::Missing } else { Verdict::Answered },
                checkpoint: checkpoint.index,
                time_ms: checkpoint.commit_time_ms,
            });
        }
    }
    assert!(all.iter().any(|entry| entry.verdict == Verdict::Missing));
    let (slot, customer) = (Some(all[100].slot), all[100].customer);
    for (slot, customer, limit) in
        [(None, None, 999), (slot, None, 1), (None, customer, 300), (slot, customer, 1)]
    {
        let mut expected = all.clone();
        expected.retain(|entry| {
            slot.is_none_or(|slot| slot == entry.slot)
                && (customer.is_none() || customer == entry.customer)
        });
        let filter = ChallengeFilter { slot, customer };
        let ascending = collect_pages(|cursor| history.list_challenges(filter, cursor, limit));
        assert_eq!(ascending, (expected.clone(), None));
        expected.reverse();
        let get_page = |cursor| history.list_challenges_descending(filter, cursor, limit);
        assert_eq!(collect_pages_from(u64::MAX, get_page), (expected, None));
    }
}

#[test]
fn a_list_by_customer_stops_at_challenges_whose_customer_is_unknown() {
    let (_directory, storage) = create_storage(&RECORDS[..8]);
    archive_customers(&storage, &RECORDS[..6]);
    let unknown = RECORDS[6].checkpoint.closed_challenge_start;
    let list = |customer, cursor| {
        storage.history().list_challenges(ChallengeFilter { slot: None, customer }, cursor, 100)
    };
    let page = list(Some(CustomerId(0)), unknown.0 - 70).unwrap();
    assert_eq!((page.items.len(), page.next_cursor), (10, Some(unknown.0)));
    let result = list(Some(CustomerId(0)), unknown.0);
    assert!(
        matches!(result, Err(HistoryError::ChallengeNotRecorded { challenge: id, .. }) if id == unknown)
    );
    assert_eq!(list(None, unknown.0).unwrap().items[0].customer, None);
}

#[test]
fn list_of_challenges_fails_where_their_slots_are_absent() {
    let mut omitted = RECORDS[..6].to_vec();
    omitted[4].details.challenged_slots.clear();
    // The first three records are of protocol version 1, and the fourth closes no challenge.
    for (records, recorded) in [(&RECORDS[..6], &RECORDS[4]), (&omitted[..], &RECORDS[5])] {
        let (_directory, storage) = create_storage(records);
        let (history, filter) = (storage.history(), ChallengeFilter::default());
        let first = recorded.checkpoint.closed_challenge_start;
        let page = history.list_challenges_descending(filter, first.0 + 9, 100).unwrap();
        assert_eq!((page.items.len(), page.next_cursor), (10, Some(first.0 - 1)));
        for result in [
            history.list_challenges(filter, 0, 100),
            history.list_challenges_descending(filter, first.0 - 1, 100),
        ] {
            let Err(HistoryError::ChallengeNotRecorded { next_recorded, .. }) = result else {
                panic!("{result:?}")
            };
            assert_eq!(next_recorded, first);
        }
    }
}

#[test]
fn queued_checkpoint_is_a_gap_until_it_is_stored() {
    let (_directory, storage) = create_storage(&RECORDS[..2]);
    storage.history().set_queued_checkpoint(RECORDS[5].checkpoint.clone());
    assert_eq!(expect_gap(storage.history().get_period_checkpoint(0)), (3, 6));
    archive_records(&storage, &RECORDS[2..6]);
    assert_history(&storage, &RECORDS[..6]);
}

#[test]
fn crash_keeps_the_history_before_a_sync() {
    let (directory, storage) = create_storage(&RECORDS[..6]);
    storage.archive(vec![ArchiveCommand::Sync]).unwrap();
    assert_history(&directory.copy_files().open_storage().unwrap().0, &RECORDS[..6]);
}

/// Returns a history that shares its first four records with `RECORDS`, and then has more misses.
fn build_abandoned_records(count: usize) -> Vec<CheckpointRecord> {
    let mut records = RECORDS[..4].to_vec();
    Market { miss_interval: 5, ..MARKET }.extend_records(&mut records, count as u64);
    records
}

#[test]
fn records_that_the_log_does_not_reach_are_hidden_and_then_replaced() {
    let abandoned = build_abandoned_records(14);
    let (_directory, storage) = create_storage(&abandoned);
    storage.history().hide_records_after(CheckpointIndex(4));
    assert_lists(storage.history(), &RECORDS[..4], None);
    archive_records(&storage, &RECORDS[4..8]);
    assert_lists(storage.history(), &RECORDS[..8], None);
    archive_records(&storage, &RECORDS[8..]);
    assert_history(&storage, &RECORDS);
}

#[test]
fn history_that_contradicts_a_snapshot_is_not_served_and_is_renamed() {
    // The stored records end below the gap, within it, and above the snapshot.
    for stored_count in [5, 6, 10, 14] {
        let directory = DataDirectory::new();
        let (storage, mut writer) = directory.open_storage().unwrap();
        archive_records(&storage, &build_abandoned_records(stored_count));
        let snapshot = build_snapshot(RECORDS[9].checkpoint.clone(), 10);
        writer.execute([LogCommand::InstallSnapshot(snapshot)]).unwrap();
        let [gap] = storage.read_history_gaps().unwrap()[..] else { panic!("expected one gap") };
        let mut backfill = RECORDS[gap.first_index.0 as usize - 1..10].iter().rev();
        let result =
            backfill.try_for_each(|record| storage.archive(vec![build_record_command(record)]));
        assert!(result.unwrap_err().to_string().contains("history.redb: stored checkpoint"));
        let result = storage.history().list_slashes(None, 0, 1);
        assert!(matches!(result, Err(HistoryError::Fork(_))), "{result:?}");

        drop((storage, writer));
        let storage = directory.open_storage().unwrap().0;
        assert_eq!(directory.list_files("damaged-1").len(), 1);
        assert_eq!(storage.read_history_gaps().unwrap()[0].first_index, 1);
    }
}

#[test]
fn fork_that_an_earlier_release_stored_is_removed_at_the_start() {
    let (directory, storage) = create_storage(&RECORDS[..10]);
    let snapshot = build_snapshot(RECORDS[9].checkpoint.clone(), 10);
    storage.archive(vec![ArchiveCommand::SaveSnapshot(snapshot)]).unwrap();
    storage.history().overwrite_checkpoint(build_abandoned_records(6).remove(5).checkpoint);
    drop(storage);
    let storage = directory.open_storage().unwrap().0;
    let [gap] = storage.read_history_gaps().unwrap()[..] else { panic!("expected one gap") };
    assert_eq!((gap.first_index.0, gap.last_index.0), (1, 6));
    archive_records(&storage, RECORDS[..6].iter().rev());
    assert_history(&storage, &RECORDS[..10]);
}

#[test]
fn closing_checkpoint_gets_the_certificate_of_its_handover() {
    let (directory, _) = create_storage(&RECORDS[..3]);
    let certified = build_snapshot(RECORDS[2].checkpoint.clone(), 10).certified.clone();
    let next_epoch =
        EpochDescriptor { index: EpochIndex(1), ..CHAIN.genesis_epoch().descriptor().clone() };
    let handover = Arc::new(Handover { certified: certified.clone(), next_epoch });
    directory.open_storage().unwrap().1.execute([LogCommand::SaveHandover(handover)]).unwrap();
    let storage = directory.open_storage().unwrap().0;
    archive_records(&storage, &RECORDS[3..4]);
    assert_eq!(storage.history().get_period_checkpoint(0).unwrap(), Some(certified));
}

#[test]
fn old_challenges_lose_their_slots_but_keep_their_verdicts() {
    let (_directory, storage) = create_storage(&RECORDS[..6]);
    let mut later = RECORDS[6].clone();
    later.checkpoint.closed_challenge_start.0 += (1 << 26) - 3000;
    later.checkpoint.closed_challenge_end.0 += (1 << 26) - 3000;
    archive_records(&storage, [&later]);
    let checkpoint = &RECORDS[5].checkpoint;
    for (offset, has_slot) in [(1, false), (1025, true)] {
        let challenge = ChallengeId(checkpoint.closed_challenge_start.0 + offset);
        let info =
            storage.history().get_verdict(Obligation::Response { challenge }).unwrap().unwrap();
        assert_eq!(info.proof.verify(&CHAIN), Ok(Verdict::Answered));
        assert_eq!(info.proof.find_challenged_slot().is_some(), has_slot);
    }
    assert_eq!(storage.read_record(checkpoint.index).unwrap().unwrap().verify_contents(), Ok(()));
}

#[test]
fn database_without_the_later_tables_is_not_damaged() {
    let (directory, _) = create_storage(&RECORDS[..2]);
    fs::remove_file(directory.path().join("history.checksums")).unwrap();
    let database = redb::Database::open(directory.path().join("history.redb")).unwrap();
    let transaction = database.begin_write().unwrap();
    for name in ["details", "challenged_slots", "slash_paths"] {
        assert!(transaction.delete_table(redb::TableDefinition::<u64, &[u8]>::new(name)).unwrap());
    }
    transaction.commit().unwrap();
    drop(database);
    let (storage, _) = directory.open_storage().unwrap();
    assert_lists(storage.history(), &RECORDS[..2], None);
}

#[test]
fn damaged_row_in_an_intact_page_is_found_when_checksums_are_first_written() {
    let (directory, _) = create_storage(&RECORDS[..4]);
    fs::remove_file(directory.path().join("history.checksums")).unwrap();
    let database = redb::Database::open(directory.path().join("history.redb")).unwrap();
    let transaction = database.begin_write().unwrap();
    let definition = redb::TableDefinition::<u64, &[u8]>::new("slashes");
    transaction.open_table(definition).unwrap().insert(5, &[0; 8][..]).unwrap();
    transaction.commit().unwrap();
    drop(database);
    assert_lists(directory.open_storage().unwrap().0.history(), &[], None);
    assert_eq!(directory.list_files("damaged-1").len(), 1);
}

#[test]
#[ignore = "prints timings; run it with --nocapture"]
fn measure_two_million_misses_of_twenty_million_slots() {
    let market =
        Market { slot_count: 20_000_000, provider_count: 400_001, miss_interval: 10, ..MARKET };
    let (directory, storage) = create_storage(&[]);
    let measure_mean = |name: &str, count: u32, operation: &dyn Fn(u32)| {
        let start = Instant::now();
        (0..count).for_each(operation);
        println!("{name}: {:.2?}", start.elapsed() / count);
    };
    let records = market.build_records(4);
    archive_records(&storage, &records[..2]);
    measure_mean("write the misses", 1, &|_| archive_records(&storage, &records[2..3]));
    measure_mean("write the slashes", 1, &|_| archive_records(&storage, &records[3..]));
    let history = storage.history();
    measure_mean("sync", 1, &|_| history.begin_write().unwrap().commit_durably().unwrap());
    measure_mean("verdict with proof and slash", 1000, &|index| {
        let obligation = Obligation::Proof { slot: SlotId(index * 19_990), period: 0 };
        assert!(history.get_verdict(obligation).unwrap().unwrap().slash.is_some());
    });
    measure_mean("slashes of one provider", 1000, &|index| {
        assert!(
            history.list_slashes(Some(ProviderId(index * 399)), 0, 100).unwrap().items.len() >= 4
        );
    });
    measure_mean("10,000 missing slots", 100, &|index| {
        let page = history.list_missing_slots(0, u64::from(index) * 190_000, 10_000);
        assert_eq!(page.unwrap().unwrap().items.len(), 10_000);
    });
    measure_mean("10,000 slashes", 100, &|index| {
        let page = history.list_slashes(None, u64::from(index) * 19_000, 10_000);
        assert_eq!(page.unwrap().items.len(), 10_000);
    });
    let crashed = directory.copy_files();
    fs::File::open(crashed.path().join("history.redb")).unwrap().sync_all().unwrap();
    measure_mean("open after a crash", 1, &|_| drop(crashed.open_storage().unwrap()));
    println!("size: {} MB", storage.measure_used_bytes().unwrap() / 1_000_000);
}
