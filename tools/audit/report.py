"""Checks one shard's record into a small summary, and merges summaries into a report."""

from collections import Counter, defaultdict

from msgspec import Struct

from .client.chain import Chain
from .client.formats import ProofId
from .epoch_checks import EPOCH_CHECKS
from .history_checks import HISTORY_CHECKS, measure_certificate_lags
from .market_checks import MARKET_CHECKS
from .market_model import OwnershipModel
from .opening_checks import OPENING_CHECKS
from .receipt_checks import RECEIPT_CHECKS, iterate_fragments
from .record import Deadline, Record, Restart
from .schedule_checks import SCHEDULE_CHECKS, get_closed_deadline
from .verdict_checks import VERDICT_CHECKS
from .verdicts import Verdicts

RECORD_CHECKS = HISTORY_CHECKS | SCHEDULE_CHECKS | EPOCH_CHECKS
INDEXED_CHECKS = VERDICT_CHECKS | RECEIPT_CHECKS | OPENING_CHECKS | MARKET_CHECKS
MAX_EXAMPLE_COUNT = 5
RATE_WINDOW_SECONDS = 10
OVERDUE_ROUNDS = 16


class Summary(Struct):
    shard: int
    shard_count: int
    violation_counts: dict[str, int]
    examples: dict[str, list[str]]
    counts: dict[str, int]
    final_digest: str | None
    compared_validators: list[int]
    max_certificate_lag_rounds: int
    equivocators: set[int]
    restarts: list[Restart]
    deadlines: list[Deadline]
    accepted_counts: dict[int, int]


class FaultInterval(Struct):
    name: str
    start_unix_time: float
    end_unix_time: float


class Report(Struct):
    passed: bool
    violation_counts: dict[str, int]
    examples: dict[str, list[str]]
    counts: dict[str, int]
    peak_accepted_per_second: int
    max_certificate_lag_rounds: int
    compared_validator_count: int
    equivocators: set[int]
    # The longest catch-up of each restarted validator.
    catch_up_seconds: dict[int, float]
    # By period: the injected faults, and the validators that were not ready.
    faults_at_deadlines: dict[int, list[str]]


def count_coverage(verdicts: Verdicts) -> dict[str, int]:
    """Counts the cases that the run exercised, so that a vacuous pass is visible."""
    record = verdicts.record
    counts = Counter(
        proofs=sum(map(len, record.proofs.values())),
        challenges=len(record.filings),
        unacknowledged_challenges=sum(
            not filing.identifiers for filing in record.filings
        ),
        responses=len(record.responses),
        forged_answers=record.forged_answer_count,
        slashes=sum(slash.slot in verdicts.slots for slash in verdicts.history.slashes),
    )
    for _, attempt in record.iterate_attempts():
        counts["evidence_sends"] += attempt.send_count
        counts["honest_receipts"] += not verdicts.honest.isdisjoint(
            attempt.receipt_signers
        )
        counts["byzantine_receipts"] += not verdicts.honest.issuperset(
            attempt.receipt_signers
        )
        counts["confirmations"] += attempt.is_confirmed
        if attempt.opening and attempt.opening.challenge_count > 1:
            counts["shared_openings"] += 1
        counts["compact_confirmations"] += bool(
            attempt.is_confirmed and record.scenario.derive_tree(attempt.slot)
        )
    covered = {
        obligation: header
        for obligation, header, is_covering in iterate_fragments(verdicts)
        if is_covering
    }
    for obligation, header in covered.items():
        is_proof = isinstance(obligation, ProofId)
        counts["covered_proofs" if is_proof else "covered_challenges"] += 1
        counts["overdue_promises"] += (
            verdicts.attempts[obligation].uncounted_round
            >= header.round + OVERDUE_ROUNDS
        )
    counts["market_operations"] = len(record.operations)
    counts["rejected_operations"] = len(record.rejected_operations)
    counts["uncovered_slots"] = sum(map(len, OwnershipModel(verdicts).uncovered))
    counts["undecided_acceptances"] = sum(
        entry.refusal_count > 0 for entry in record.acceptances
    )
    counts.update(
        f"acceptances_{entry.result}" for entry in record.acceptances if entry.result
    )
    counts.update(
        f"verdicts_{sample.verdict}"
        for history in record.histories
        for sample in history.verdict_samples
    )
    if record.shard == 0:
        counts["debtors"] = len(verdicts.history.debts)
        counts["handovers"] = len(verdicts.history.handovers)
        counts["postponed_rounds"] = verdicts.final.get_extension().postponed_rounds
        counts["saturated_rounds"] = verdicts.final.get_timing().saturated_rounds
        counts["heartbeat_weight"] = record.max_heartbeat_weight
        counts["late_close_rounds"] = sum(
            closing.round - get_closed_deadline(closing)
            for closing in verdicts.closing_checkpoints.values()
        )
        counts["faults"] = sum(
            fault.action not in ("start", "resume")
            and fault.validators != []
            and (fault.action != "delay_links" or fault.link_delay_ms > 0)
            for fault in record.scenario.faults
        )
        counts["shared_misses"] = sum(
            miss.first_challenge is not None
            for miss in verdicts.history.missed_challenges
        )
        counts["partial_slashes"] = sum(
            slash.amount < verdicts.parameters.slash_amount
            for slash in verdicts.history.slashes
        )
        indexes = range(1, record.final_index + 1)
        counts["checkpoints"] = len(indexes)
        counts["timed_checkpoints"] = len(
            measure_certificate_lags(record).keys() & indexes
        )
    names = {
        "none": "silent_misses",
        "invalid": "forged_misses",
        "valid": "late_misses",
    }
    counts.update(
        names[attempt.evidence] for attempt in verdicts.missed_attempts.values()
    )
    return dict(counts)


def check_record(record: Record, chain: Chain) -> Summary:
    violations = {
        name: list(check(record, chain)) for name, check in RECORD_CHECKS.items()
    }
    # A record without a history already violates `recovery`.
    verdicts = Verdicts(record, chain) if record.histories else None
    if verdicts:
        violations |= {
            name: list(check(verdicts)) for name, check in INDEXED_CHECKS.items()
        }
    return Summary(
        shard=record.shard,
        shard_count=record.scenario.shard_count,
        violation_counts={name: len(found) for name, found in violations.items()},
        examples={
            name: found[:MAX_EXAMPLE_COUNT]
            for name, found in violations.items()
            if found
        },
        counts=count_coverage(verdicts) if verdicts else {},
        final_digest=verdicts.final.compute_digest() if verdicts else None,
        compared_validators=[history.validator for history in record.histories],
        max_certificate_lag_rounds=max(
            measure_certificate_lags(record).values(), default=0
        ),
        equivocators=record.equivocators,
        restarts=record.restarts,
        deadlines=record.deadlines[: record.scenario.period_count],
        accepted_counts=record.accepted_counts,
    )


def check_shards(summaries: list[Summary]) -> list[str]:
    violations = []
    shards = sorted(summary.shard for summary in summaries)
    if shards != list(range(summaries[0].shard_count)):
        violations.append(f"expected {summaries[0].shard_count} shards, got {shards}")
    if len(digests := {summary.final_digest for summary in summaries}) > 1:
        violations.append(f"the final checkpoint has the digests {digests}")
    return violations


def describe_deadline(deadline: Deadline, faults: list[FaultInterval]) -> list[str]:
    validators = defaultdict(list)
    for index, phase in deadline.phases.items():
        validators[phase].append(index)
    injected = [
        fault.name
        for fault in faults
        if fault.start_unix_time <= deadline.unix_time <= fault.end_unix_time
    ]
    return injected + [f"{phase}: {indexes}" for phase, indexes in validators.items()]


def merge_summaries(summaries: list[Summary], faults: list[FaultInterval]) -> Report:
    examples = defaultdict(list, shards=check_shards(summaries))
    violation_counts = Counter(shards=len(examples["shards"]))
    counts: Counter[str] = Counter()
    accepted: Counter[int] = Counter()
    catch_up: dict[int, float] = defaultdict(float)
    for summary in summaries:
        violation_counts.update(summary.violation_counts)
        counts.update(summary.counts)
        accepted.update(summary.accepted_counts)
        for name, found in summary.examples.items():
            examples[name] += found
        for restart in summary.restarts:
            catch_up[restart.validator] = max(
                catch_up[restart.validator], restart.catch_up_seconds
            )
    window_counts = (
        sum(accepted[start + offset] for offset in range(RATE_WINDOW_SECONDS))
        for start in accepted
    )
    return Report(
        passed=violation_counts.total() == 0,
        violation_counts=dict(violation_counts),
        examples={
            name: found[:MAX_EXAMPLE_COUNT] for name, found in examples.items() if found
        },
        counts=dict(counts),
        peak_accepted_per_second=max(window_counts, default=0) // RATE_WINDOW_SECONDS,
        max_certificate_lag_rounds=max(
            summary.max_certificate_lag_rounds for summary in summaries
        ),
        compared_validator_count=len(
            {index for summary in summaries for index in summary.compared_validators}
        ),
        equivocators={index for summary in summaries for index in summary.equivocators},
        catch_up_seconds=dict(catch_up),
        faults_at_deadlines={
            period: describe_deadline(deadline, faults)
            for period, deadline in enumerate(summaries[0].deadlines)
        },
    )
