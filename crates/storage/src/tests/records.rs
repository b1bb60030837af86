//! Events and slot states against a generated history of protocol version 5.

use std::ops::Range;
use std::sync::LazyLock;

use proofledger_types::api::{Refund, SlotGroup, UnownedSlot};
use proofledger_types::*;

use super::fixtures::*;
use super::history::{
    archive_records, collect_pages, collect_pages_from, create_storage, expect_gap,
};
use crate::{History, HistoryError, LogCursor};

/// Two groups, of which the second has two chunks.
const SLOT_COUNT: u32 = 17_500;
const PERIOD_COUNT: u32 = 5;
static RECORDS: LazyLock<Vec<CheckpointRecord>> = LazyLock::new(|| build_records(0));

/// Period `p` adds 3 slots. Few slots change in an odd period, and many in an even one.
fn get_state(slot: u32, period: Period) -> SlotState {
    let has_changed =
        |period: &Period| slot % if period.is_multiple_of(2) { 11 } else { 4001 } == *period;
    let change = (1..=period).rfind(has_changed).unwrap_or(0);
    let is_initial = slot < SLOT_COUNT;
    SlotState {
        provider: Some(ProviderId((slot + change) % 7)).filter(|_| change != 2 && is_initial),
        customer: Some(CustomerId(change)).filter(|_| change > 0 && is_initial),
        commitment: Digest::hash_bytes(&slot.to_le_bytes()),
        size_bytes: slot.into(),
    }
}

fn list_states(period: Period) -> Vec<SlotState> {
    (0..SLOT_COUNT + 3 * period).map(|slot| get_state(slot, period)).collect()
}

/// It has the slots of the open period, like the ledger's.
fn get_recent_states(chunk_index: usize) -> (Period, Vec<SlotState>) {
    let slots = (0..SLOT_COUNT + 3 * PERIOD_COUNT).skip(chunk_index * 1024).take(1024);
    (PERIOD_COUNT - 1, slots.map(|slot| get_state(slot, PERIOD_COUNT - 1)).collect())
}

/// Each even checkpoint closes a period. The odd ones have operations, which depend on `variant`
/// from checkpoint 5 on.
fn build_records(variant: u32) -> Vec<CheckpointRecord> {
    let mut records = Vec::<CheckpointRecord>::new();
    for index in 1..=2 * PERIOD_COUNT {
        let previous = records.last().map(|record| record.checkpoint.clone());
        let (period, variant) = (index / 2, variant * u32::from(index >= 5));
        let mut record = CheckpointRecord::default();
        let mut bodies = Vec::new();
        if index % 2 == 1 {
            let slots = Vec::from_iter((0..256).map(|offset| SlotId(index + variant + 3 * offset)));
            let (provider, amount, reason) = (ProviderId(index), Amount(1), "é".into());
            let refund = MarketOperation::RefundSlash {
                slash_sequence: (index + variant).into(),
                provider,
                amount,
                reason,
            };
            let update =
                MarketOperation::SetSlotCustomer { customer: Some(CustomerId(variant)), slots };
            for operation in [update.clone(), refund, update.clone(), update] {
                let signed = SignedOperation::Market { key_index: 0, operation };
                bodies.push(EventBody::Operation(
                    OperationEvent { sequence: 0, signed, rejection: None }.into(),
                ));
            }
        } else {
            let states = list_states(period - 1);
            let slot_count = states.len() as u32;
            record.checkpoint.closed_period =
                Some(ClosedPeriod { period: period - 1, is_void: false, slot_count });
            record.details = VerdictDetails::new(&Bitmap::new(states.len()), Vec::new());
            record.details.add_missing_providers(std::iter::empty());
            record.details.add_states_roots(
                states.chunks(1024).map(|states| build_state_tree(states).root()),
            );
            for (slot, old) in (0..).zip(states) {
                let SlotState { provider, customer, .. } = get_state(slot, period);
                bodies.extend(((provider, customer) != (old.provider, old.customer)).then_some(
                    EventBody::SlotChanged(SlotChange {
                        slot: SlotId(slot),
                        provider,
                        customer,
                        previous_provider: old.provider,
                        previous_customer: old.customer,
                        reason: SlotChangeReason::Released,
                    }),
                ));
            }
        }
        let start = previous.as_ref().map_or(0, Event::count_entries);
        record.events = (start..)
            .zip(bodies)
            .map(|(sequence, body)| Event { sequence, period, time_ms: None, body })
            .collect();
        let earlier =
            previous.as_ref().map(Checkpoint::compute_running_digests).unwrap_or_default();
        let checkpoint = &mut record.checkpoint;
        (checkpoint.chain_id, checkpoint.index, checkpoint.period) =
            (CHAIN.id(), CheckpointIndex(index.into()), period);
        checkpoint.previous_digest =
            previous.map_or(CHAIN.id(), |previous| previous.compute_digest());
        checkpoint.missing_root = record.missing.build_tree(checkpoint).root();
        checkpoint.extension = Some(CheckpointExtension {
            details_root: Some(record.details.build_tree().root()),
            identity: Some(CHAIN.genesis_epoch().epoch_identity()),
            logs: Some(CheckpointLogs::new(
                &record.events,
                start + record.events.len() as u64,
                earlier,
            )),
            ..Default::default()
        });
        records.push(record);
    }
    records
}

fn list_events(records: &[CheckpointRecord]) -> Vec<Event> {
    records.iter().flat_map(|record| record.events.clone()).collect()
}

fn assert_events(history: &History, records: &[CheckpointRecord]) {
    let subjects = [
        EventSubject::Provider(ProviderId(3)),
        EventSubject::Customer(CustomerId(0)),
        EventSubject::Customer(CustomerId(1)),
        EventSubject::Slot(SlotId(8)),
        EventSubject::Slot(SlotId(13)),
        EventSubject::Slot(SlotId(17_404)),
    ];
    for subject in subjects.map(Some).into_iter().chain([None]) {
        let mut expected = list_events(records);
        expected
            .retain(|event| subject.is_none_or(|subject| event.list_subjects().contains(&subject)));
        assert!(!expected.is_empty(), "{subject:?}");
        let limit = 1 + expected.len() / 5;
        let ascending = collect_pages(|cursor| {
            history.list_events(subject, LogCursor::Ascending(cursor), limit)
        });
        assert!(ascending == (expected.clone(), None), "{subject:?}");
        expected.reverse();
        let descending = collect_pages_from(u64::MAX, |cursor| {
            history.list_events(subject, LogCursor::Descending(cursor), limit)
        });
        assert!(descending == (expected, None), "{subject:?}");
    }
    let refunds = Vec::from_iter(list_events(records).iter().filter_map(Refund::from_event));
    assert_eq!(history.read_refunds(&Vec::from_iter(0..20)).unwrap(), refunds);
    for record in records {
        super::history::assert_record_bytes(history, record);
    }
}

/// Returns the state of `slot` in each of `periods`, as far as the history can prove it.
fn prove_states(history: &History, slot: u32, periods: Range<Period>) -> Vec<Option<SlotState>> {
    let slot = SlotId(slot);
    let get_proof =
        |period| history.get_verdict(Obligation::Proof { slot, period }).unwrap().unwrap().proof;
    let mut proofs = Vec::from_iter(periods.map(get_proof));
    history.add_slot_states(slot, proofs.iter_mut().rev(), &get_recent_states).unwrap();
    proofs
        .iter()
        .map(|proof| proof.verify_path().map(|_| proof.find_slot_state()).unwrap())
        .collect()
}

#[test]
fn events_are_listed_by_subject_and_period() {
    let (_directory, storage) = create_storage(&RECORDS);
    assert_events(storage.history(), &RECORDS);
    let events = list_events(&RECORDS);
    for period in 0..PERIOD_COUNT + 3 {
        let expected = events.partition_point(|event| event.period < period) as u64;
        assert_eq!(
            storage.history().find_first_event(period).unwrap(),
            expected,
            "period {period}"
        );
    }
}

#[test]
fn any_range_of_events_has_a_proof() {
    let (_directory, storage) = create_storage(&RECORDS);
    let events = list_events(&RECORDS);
    let boundaries = RECORDS.iter().map(|record| record.checkpoint.get_event_range().start);
    let starts = boundaries
        .flat_map(|start| [0, 1, 31, 32, 511, 512, 1500, 1570].map(|offset| start + offset));
    for start in starts.filter(|&start| start < events.len() as u64) {
        for limit in [1, 2, 33, 100, 600, 10_000] {
            let proof = storage.history().prove_entries::<Event>(start, limit).unwrap().unwrap();
            assert_eq!(proof.verify_segments(), Ok(()), "{limit} from {start}");
            let proved = Vec::from_iter(proof.into_entries());
            let sequences = proved[0].sequence..proved[0].sequence + proved.len() as u64;
            assert!(proved == events[sequences.start as usize..sequences.end as usize]);
            let end = (start + limit).min(events.len() as u64);
            assert!(
                sequences.start <= start && end <= sequences.end,
                "{sequences:?} for {start}..{end}"
            );
            assert!(limit > 1 || proved.len() <= ENTRIES_PER_LEAF);
        }
    }
    assert_eq!(storage.history().prove_entries::<Event>(events.len() as u64, 1).unwrap(), None);
}

#[test]
fn states_of_past_periods_follow_from_the_events() {
    let (_directory, storage) = create_storage(&RECORDS);
    let history = storage.history();
    for (slot, first_period) in [(1, 0), (13, 0), (4004, 0), (17_404, 0), (SLOT_COUNT + 4, 2)] {
        let periods = first_period..PERIOD_COUNT;
        let expected = Vec::from_iter(periods.clone().map(|period| Some(get_state(slot, period))));
        assert_eq!(prove_states(history, slot, periods), expected, "slot {slot}");
    }
    for period in 0..PERIOD_COUNT {
        let page = history.list_slot_groups(period, 0, Some(&get_recent_states)).unwrap().unwrap();
        let checkpoint = &page.certified.checkpoint;
        page.groups.iter().for_each(|group| group.verify_contents(checkpoint).unwrap());
        assert!(page.groups.iter().flat_map(|group| &group.states).eq(&list_states(period)));
        let forgeries: [fn(&mut SlotGroup); 6] = [
            |group| group.index ^= 1,
            |group| drop(group.chunks.pop()),
            |group| drop(group.detail_chunks.pop()),
            |group| group.chunks[0] = VerdictChunk::Slots(vec![SlotId(0)]),
            |group| group.states.truncate(1024),
            |group| group.states[0].size_bytes += 1,
        ];
        for (forge, mut group) in forgeries
            .iter()
            .flat_map(|forge| page.groups.iter().map(move |group| (forge, group.clone())))
        {
            forge(&mut group);
            assert!(group.verify_contents(checkpoint).is_err());
        }

        let slots = [1, 13, 4004, SLOT_COUNT + 4].map(SlotId);
        let evidence = history.prove_slots(period, &slots, &get_recent_states).unwrap().unwrap();
        let (_, verdicts) = evidence.verify_contents().unwrap();
        let existing = &slots[..if period < 2 { 3 } else { 4 }];
        let expected = existing.iter().map(|&slot| (slot, Some(get_state(slot.0, period))));
        assert!(verdicts.iter().map(|verdict| (verdict.slot, verdict.state)).eq(expected));
        let mut forged = evidence.clone();
        forged.chunks[0].slots[1].0 += 1024;
        assert!(forged.verify_contents().is_err());
        forged = evidence;
        forged.chunks[0].states.swap(0, 1);
        assert!(forged.verify_contents().is_err());
    }
}

#[test]
fn gap_hides_only_what_needs_its_events() {
    let (_directory, storage) = create_storage(&RECORDS[..2]);
    archive_records(&storage, RECORDS[4..].iter().rev());
    let history = storage.history();
    // Checkpoint 4 opened period 2, and released slot 13.
    assert_eq!(prove_states(history, 13, 0..1), [None]);
    assert_eq!(prove_states(history, 13, 2..3), [Some(get_state(13, 2))]);
    let result = history.list_slot_groups(0, 0, Some(&get_recent_states));
    assert!(matches!(result, Err(HistoryError::SlotStatesUnknown(0))));
    let events = collect_pages(|cursor| history.list_events(None, LogCursor::Ascending(cursor), 9));
    assert!(events == (list_events(&RECORDS[..2]), Some((3, 4))));
    assert_eq!(expect_gap(history.read_refunds(&[3])), (3, 4));
    assert_eq!(history.read_refunds(&[1, 5]).unwrap().len(), 2);
    let find_last_provider = || {
        let content = SlotContent { commitment: Digest::default(), size_bytes: 0 };
        let (customer, last_provider, since_period, reason, offer) = Default::default();
        let mut slots = [UnownedSlot {
            slot: SlotId(13),
            content,
            customer,
            last_provider,
            since_period,
            reason,
            offer,
        }];
        let result = history.add_last_providers(PERIOD_COUNT, &mut slots);
        result.map(|()| slots[0].last_provider.zip(slots[0].since_period))
    };
    assert!(matches!(find_last_provider(), Err(HistoryError::SlotStatesUnknown(_))));

    archive_records(&storage, RECORDS[2..4].iter().rev());
    assert_eq!(prove_states(history, 13, 0..1), [Some(get_state(13, 0))]);
    assert_eq!(find_last_provider().unwrap(), Some((ProviderId(13 % 7), 2)));
    assert_events(history, &RECORDS);
}

#[test]
fn abandoned_records_leave_no_event_in_any_index() {
    let (_directory, storage) = create_storage(&build_records(1));
    archive_records(&storage, &RECORDS[4..6]);
    let history = storage.history();
    assert_eq!(
        history.prove_entries::<Event>(Event::count_entries(&RECORDS[5].checkpoint), 1).unwrap(),
        None
    );
    archive_records(&storage, &RECORDS[6..]);
    assert_events(history, &RECORDS);
}
