"""The recorded run keeps every promise, and each check fails on a doctored record."""

from copy import deepcopy

import pytest
from msgspec import json
from msgspec.structs import replace

from ..record import read_record, write_record
from ..report import FaultInterval, check_record, merge_summaries
from ..schedule_checks import check_postponement
from .mutations import MUTATIONS, insert_pause

COMMON_CASES = [
    "honest_receipts",
    "covered_proofs",
    "silent_misses",
    "forged_misses",
    "timed_checkpoints",
    "shared_openings",
    "uncovered_slots",
    "acceptances_applied",
    "undecided_acceptances",
    "verdicts_proved",
    "verdicts_answered",
    "verdicts_not_owed",
    "verdicts_missing",
]


@pytest.mark.parametrize(
    ("scenario_name", "cases", "restarted_validators"),
    [
        (
            "local",
            [
                "byzantine_receipts",
                "forged_answers",
                "heartbeat_weight",
                "compact_confirmations",
                "covered_challenges",
                "rejected_operations",
                "shared_misses",
                "acceptances_invalid_evidence",
            ],
            {1, 2},
        ),
        (
            "local-epochs",
            ["handovers", "shared_misses"],
            {1, 2, 3},
        ),
    ],
)
def test_run_keeps_every_promise(runs, scenario_name, cases, restarted_validators):
    report, _, _ = runs[scenario_name]
    print(json.encode(report).decode())
    assert report.passed, report.examples
    for case in COMMON_CASES + cases:
        assert report.counts[case] > 0, case
    assert restarted_validators <= report.catch_up_seconds.keys()


@pytest.mark.parametrize(("promise", "scenario_name", "mutation"), MUTATIONS)
def test_doctored_record_fails(runs, promise, scenario_name, mutation):
    _, records, chain = runs[scenario_name]
    record = deepcopy(records[0])
    mutation(record)
    assert check_record(record, chain).violation_counts[promise] > 0


def test_pause_may_postpone_a_period_by_32_windows(records, chain):
    record = deepcopy(records[0])
    insert_pause(record, 10_000, 32 * 100)
    assert list(check_postponement(record, chain)) == []


def test_every_check_has_a_mutation(records, chain):
    promises = check_record(records[0], chain).violation_counts.keys()
    assert promises == {mutation.values[0] for mutation in MUTATIONS}


def test_merge_requires_every_shard_and_one_digest(records, chain):
    first, second = (check_record(record, chain) for record in records)
    for summaries in (
        [first],
        [first, first],
        [first, replace(second, final_digest="00")],
    ):
        assert merge_summaries(summaries, []).violation_counts["shards"] == 1


def test_report_names_the_faults_at_each_deadline(records, chain):
    unix_time = records[0].deadlines[1].unix_time
    faults = [FaultInterval("partition", unix_time - 1, unix_time + 1)]
    report = merge_summaries([check_record(records[0], chain)], faults)
    assert ["partition" in names for names in report.faults_at_deadlines.values()] == [
        False,
        True,
        False,
    ]


def test_record_file_round_trip(records, tmp_path):
    write_record(records[0], tmp_path / "record")
    assert read_record(tmp_path / "record") == records[0]
