"""The recorded run keeps every promise, and each check fails on a doctored record."""

from copy import deepcopy

import pytest
from msgspec import json
from msgspec.structs import replace

from ..client.formats import ProofId, ResponseId
from ..record import Attempt, read_record, write_record
from ..report import FaultInterval, check_record, merge_summaries

MUTATIONS = []


def register_mutation(promise):
    def append_mutation(mutation):
        MUTATIONS.append(pytest.param(promise, mutation, id=mutation.__name__))

    return append_mutation


def find_confirmed(record, kind):
    return next(
        (obligation, attempt)
        for obligation, attempt in record.iterate_attempts()
        if isinstance(obligation, kind)
        and attempt.is_confirmed
        and 0 in attempt.receipt_signers
    )


def list_confirmed_proof_as_missing(record):
    proof, _ = find_confirmed(record, ProofId)
    record.histories[0].missing_slots[proof.period].append(proof.slot)
    record.histories[0].missing_slots[proof.period].sort()


for name in "receipts", "confirmations", "honest_providers", "agreement", "batching":
    register_mutation(name)(list_confirmed_proof_as_missing)


@register_mutation("receipts")
def list_receipted_response_as_missed(record):
    response, _ = find_confirmed(record, ResponseId)
    misses = record.histories[0].missed_challenges
    misses.append(replace(misses[0], challenge=response.challenge))


@register_mutation("honest_providers")
def hide_missed_challenges(record):
    for miss in record.histories[0].missed_challenges:
        record.responses.pop(miss.challenge, None)


@register_mutation("cheaters")
def swap_cheater_for_honest_slot(record):
    """Keeps the number of misses, so only a comparison of sets detects it."""
    slots = record.histories[0].missing_slots[0]
    cheater = next(
        slot
        for slot, attempt in record.proofs[0].items()
        if attempt.evidence != "valid"
    )
    slots[slots.index(cheater)] = find_confirmed(record, ProofId)[0].slot


@register_mutation("cheaters")
def drop_missed_challenges(record):
    record.histories[0].missed_challenges.clear()


@register_mutation("answers")
def reject_counted_proof(record):
    find_confirmed(record, ProofId)[1].rejections = ("too_late",)


@register_mutation("answers")
def receipt_invalid_evidence(record):
    find_confirmed(record, ProofId)[1].evidence = "invalid"


@register_mutation("challenges")
def file_challenge_twice(record):
    record.filings[0].identifiers += (10**9,)


@register_mutation("challenges")
def invent_challenge(record):
    record.responses[10**9] = Attempt(record.scenario.slot_count, "valid", 0)


@register_mutation("single_slash")
def repeat_slash(record):
    slashes = record.histories[0].slashes
    slashes.append(replace(slashes[0], sequence=len(slashes)))


@register_mutation("slashes")
def slash_without_miss(record):
    slashes = record.histories[0].slashes
    slashes.append(
        replace(slashes[0], sequence=len(slashes), slot=record.scenario.slot_count)
    )


@register_mutation("slashes")
def drop_slashes(record):
    del record.histories[0].slashes[1:]


@register_mutation("batching")
def change_slash_amount(record):
    slashes = record.histories[0].slashes
    slashes[0] = replace(slashes[0], amount=1)


@register_mutation("collateral")
def change_balance(record):
    record.histories[0].balances[0].collateral += 1


def list_certified(record):
    return [info for info in record.histories[0].checkpoints if info.certificate]


@register_mutation("certificates")
def reuse_signature(record):
    first, *_, last = list_certified(record)
    first.certificate = replace(first.certificate, signature=last.certificate.signature)


@register_mutation("certificates")
def rewrite_checkpoint(record):
    record.histories[0].checkpoints[3].checkpoint.commit_time_ms += 1


@register_mutation("finality")
def certify_second_digest(record):
    record.certified_digests.add((5, "00" * 32))


@register_mutation("deadlines")
def close_before_deadline(record):
    for info in record.histories[0].checkpoints:
        if info.checkpoint.closed_period:
            info.checkpoint.commit_round = info.checkpoint.round - 1


@register_mutation("certificate_lag")
def delay_certificate(record):
    record.rounds_without_quorum.clear()
    record.sampled_checkpoints.clear()
    for history in record.histories:
        for info in history.checkpoints:
            if info.timing:
                info.timing.certified_round = info.timing.closed_round + 11


@register_mutation("recovery")
def report_honest_equivocation(record):
    record.equivocators.add(0)


@register_mutation("recovery")
def answer_before_catch_up(record):
    for restart in record.restarts:
        restart.ready_index = restart.certified_index - 1


@register_mutation("recovery")
def drop_histories(record):
    record.histories.clear()


def test_run_keeps_every_promise(records, chain):
    report = merge_summaries([check_record(record, chain) for record in records], [])
    print(json.encode(report).decode())
    assert report.passed, report.examples
    for case in (
        "honest_receipts",
        "byzantine_receipts",
        "silent_misses",
        "forged_misses",
    ):
        assert report.counts[case] > 0
    assert report.counts["timed_checkpoints"] > 0
    assert {1, 2} <= report.catch_up_seconds.keys()


@pytest.mark.parametrize(("promise", "mutation"), MUTATIONS)
def test_doctored_record_fails(records, chain, promise, mutation):
    record = deepcopy(records[0])
    mutation(record)
    assert check_record(record, chain).violation_counts[promise] > 0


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
