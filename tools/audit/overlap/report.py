"""Checks one record, and counts the cases that its run has exercised."""

from collections import Counter

from msgspec import Struct

from ..client.chain import Chain, VerificationError
from ..client.formats import ProofId
from ..report import MAX_EXAMPLE_COUNT
from .checks import CHECKS
from .mutations import list_detections
from .outcome import Outcome
from .plan import DAEMON_SLOTS, TUPLE_SLOTS, Plan
from .record import OverlapRecord


class RunReport(Struct):
    seed: int
    violation_counts: dict[str, int]
    examples: dict[str, list[str]]
    counts: dict[str, int]
    # The checks that have failed on a doctored copy of the record.
    detections: list[str]


def count_cases(outcome: Outcome) -> dict[str, int]:
    record, final = outcome.record, outcome.final
    counts = Counter(step.name for step in record.steps)
    for obligation, attempt in outcome.attempts:
        counts["proofs" if isinstance(obligation, ProofId) else "responses"] += 1
        counts["honest_receipts"] += attempt.has_honest_receipt
        counts["byzantine_receipts"] += attempt.has_byzantine_receipt
        counts["covering_receipts"] += attempt.has_covering_receipt
        counts[f"misses_of_{attempt.evidence}_evidence"] += obligation in outcome.misses
    for results in outcome.logs.slot_results:
        for slot, verdict, state in results:
            counts["daemon_proofs"] += verdict == "proved" and slot in DAEMON_SLOTS
            counts["tuple_proofs"] += verdict == "proved" and slot in TUPLE_SLOTS
            counts["waived_slots"] += (
                verdict == "not_owed" and state.provider is not None
            )
    counts.update(f"acknowledged_{entry.kind}" for entry in record.acknowledgements)
    counts.update(
        "downloads" if entry.extent_index is None else "served_extents"
        for entry in record.deliveries
        if entry.digest
    )
    counts.update(
        f"command_{entry.error_code or 'successes'}" for entry in record.commands
    )
    counts.update(
        rounds=final.round,
        periods=final.period,
        paused_rounds=final.get_timing().saturated_rounds,
        challenges=final.challenge_count,
        slashes=final.slash_count,
        paid_withdrawals=sum(
            bool(event.body.withdrawal) for event in outcome.logs.events
        ),
        handovers=len(outcome.history.handovers),
        void_attempts=len(record.attempts) - len(outcome.attempts),
        stolen_key_requests=record.stolen_key_request_count,
        reverted_pages=record.reverted_page_count,
        compared_histories=len(record.histories),
    )
    return dict(sorted(counts.items()))


def check_record(record: OverlapRecord, chain: Chain) -> RunReport:
    try:
        outcome = Outcome(record, chain, Plan(record.seed))
    except VerificationError as error:
        found = [*record.failures, str(error), *record.invalid_answers]
        return RunReport(
            record.seed,
            {"progress": len(found)},
            {"progress": found[:MAX_EXAMPLE_COUNT]},
            {},
            [],
        )
    violations = {name: list(check(outcome)) for name, check in CHECKS.items()}
    counts = {name: len(found) for name, found in violations.items() if found}
    return RunReport(
        record.seed,
        counts,
        {
            name: found[:MAX_EXAMPLE_COUNT]
            for name, found in violations.items()
            if found
        },
        count_cases(outcome),
        list_detections(outcome, counts),
    )
