"""Changes that doctor a record, each with the check that must then fail."""

from collections.abc import Callable, Iterable
from typing import TypeVar

from msgspec import msgpack
from msgspec.structs import replace

from ..client import operations
from ..client.formats import ProofId
from .checks import CHECKS
from .outcome import Outcome
from .plan import DAEMON_SLOTS, LOST_SLOT, TRAP_SLOT, TUPLE_SLOTS
from .record import Attempt, OverlapRecord

T = TypeVar("T")
Mutation = Callable[[Outcome], None]
MUTATIONS: dict[str, tuple[str, Mutation]] = {}
OTHER_DIGEST = "1" * 64


class AbsentCaseError(Exception):
    """The run has no case that a mutation could doctor."""


def find_first(items: Iterable[T]) -> T:
    for item in items:
        return item
    raise AbsentCaseError


def register_mutation(*checks: str) -> Callable[[Mutation], Mutation]:
    def append_mutation(mutation: Mutation) -> Mutation:
        for check in checks:
            MUTATIONS[f"{check}/{mutation.__name__}"] = check, mutation
        return mutation

    return append_mutation


def find_protected_proof(outcome: Outcome) -> Attempt:
    return find_first(
        attempt
        for _, attempt in outcome.attempts
        if attempt.period is not None
        and attempt.has_honest_receipt
        and attempt.has_covering_receipt
        and attempt.is_confirmed
    )


def add_missing_proof(outcome: Outcome, slot: int, period: int) -> None:
    outcome.history.missing_slots[period] = sorted(
        [*outcome.history.missing_slots[period], slot]
    )
    outcome.misses = outcome.history.get_misses()


@register_mutation(
    "receipts",
    "certified_receipts",
    "confirmations",
    "agreement",
    "batching",
    "slashes",
)
def miss_protected_proof(outcome: Outcome) -> None:
    attempt = find_protected_proof(outcome)
    add_missing_proof(outcome, attempt.slot, attempt.period or 0)


@register_mutation("honest_providers")
def miss_tuple_proof(outcome: Outcome) -> None:
    add_missing_proof(outcome, TUPLE_SLOTS[0], outcome.final.period - 1)


@register_mutation("honest_providers")
def miss_daemon_response(outcome: Outcome) -> None:
    misses = outcome.history.missed_challenges
    misses.append(replace(find_first(misses), slot=DAEMON_SLOTS[0]))


@register_mutation("cheaters")
def prove_lost_file(outcome: Outcome) -> None:
    outcome.misses.remove(ProofId(LOST_SLOT, 0))


@register_mutation("cheaters", "answers")
def drop_missed_challenges(outcome: Outcome) -> None:
    outcome.misses = {miss for miss in outcome.misses if isinstance(miss, ProofId)}


@register_mutation("answers")
def reject_counted_proof(outcome: Outcome) -> None:
    outcome.released_slots = set()
    find_protected_proof(outcome).rejection = "too_late"


@register_mutation("answers")
def receipt_forged_proof(outcome: Outcome) -> None:
    find_protected_proof(outcome).evidence = "invalid"


@register_mutation("challenges")
def file_challenge_twice(outcome: Outcome) -> None:
    first = find_first(outcome.record.filings)
    outcome.record.filings.append(replace(first, challenge=first.challenge + 1))


@register_mutation("challenges")
def lose_filed_challenge(outcome: Outcome) -> None:
    outcome.record.filings[-1].challenge = outcome.checkpoints[-1].challenge_count


@register_mutation("slashes")
def repeat_slash(outcome: Outcome) -> None:
    outcome.history.slashes.append(find_first(outcome.history.slashes))


@register_mutation("slashes")
def slash_without_miss(outcome: Outcome) -> None:
    slash = replace(find_first(outcome.history.slashes), slot=0, provider=0)
    outcome.history.slashes.append(slash)


@register_mutation("finality")
def certify_second_history(outcome: Outcome) -> None:
    generation, index, _ = max(outcome.record.certified_digests)
    outcome.record.certified_digests.add((generation, index, OTHER_DIGEST))


@register_mutation("finality", "receipts")
def deny_loss_of_recovery(outcome: Outcome) -> None:
    """The same recovery from intact disks would have broken these promises."""
    period = find_first(outcome.lossy_manifests).period
    outcome.lossy_manifests = []
    outcome.attempts = [
        (ProofId(attempt.slot, period), attempt)
        for attempt in outcome.record.attempts
        if attempt.period == period
    ]
    add_missing_proof(outcome, find_protected_proof(outcome).slot, period)


@register_mutation("certificates")
def forge_certificate(outcome: Outcome) -> None:
    infos = [info for info in outcome.history.checkpoints if info.certificate]
    if (first := infos[0].certificate) and (last := infos[-1].certificate):
        infos[-1].certificate = replace(last, signature=first.signature)


@register_mutation("deadlines")
def close_period_early(outcome: Outcome) -> None:
    outcome.checkpoints[1].closed_period = outcome.logs.closing_checkpoints[
        0
    ].closed_period


@register_mutation("certificate_lag")
def delay_certificates(outcome: Outcome) -> None:
    for info in outcome.record.sampled_checkpoints:
        if info.timing:
            info.timing.certified_round = info.timing.closed_round + 11


@register_mutation("epochs")
def sign_with_replaced_committee(outcome: Outcome) -> None:
    find_first(outcome.record.committees)
    extension = outcome.checkpoints[-1].get_extension()
    if identity := extension.identity:
        extension.identity = replace(
            identity, committee_digest=outcome.chain.committee_digest
        )


@register_mutation("epochs")
def restart_without_operator(outcome: Outcome) -> None:
    outcome.record.restart_kinds.remove(find_first(outcome.record.restart_kinds))


@register_mutation("grace")
def drop_end_of_grace(outcome: Outcome) -> None:
    find_first(outcome.lossy_manifests)
    outcome.logs.events = [
        event
        for event in outcome.logs.events
        if not (
            (body := event.body.operation)
            and isinstance(
                body.signed.get_variant().decode_operation(), operations.EndGrace
            )
        )
    ]


@register_mutation("grace")
def close_challenge_after_restart(outcome: Outcome) -> None:
    manifest = find_first(outcome.manifests.values())
    outcome.checkpoints[manifest.index + 2].closed_challenge_end += 1


@register_mutation("operations", "accounts")
def repeat_operations(outcome: Outcome) -> None:
    outcome.logs.events += [
        event for event in outcome.logs.events if event.body.operation
    ]


@register_mutation("operations")
def lose_operations(outcome: Outcome) -> None:
    outcome.logs.events = []


@register_mutation("accounts")
def overpay_withdrawal(outcome: Outcome) -> None:
    payments = (event.body.withdrawal for event in outcome.logs.events)
    find_first(filter(None, payments)).amount += 10**9


@register_mutation("accounts")
def waive_slot_that_stays(outcome: Outcome) -> None:
    results = outcome.logs.slot_results[-1]
    results[LOST_SLOT] = results[LOST_SLOT]._replace(verdict="not_owed")


@register_mutation("replaced_keys")
def file_with_replaced_key(outcome: Outcome) -> None:
    find_first(outcome.record.closed_challenges).slot = TRAP_SLOT


@register_mutation("retrievals")
def withhold_extents(outcome: Outcome) -> None:
    for delivery in outcome.record.deliveries:
        if delivery.extent_index is not None:
            delivery.digest = None


@register_mutation("retrievals")
def corrupt_download(outcome: Outcome) -> None:
    deliveries = outcome.record.deliveries
    find_first(
        entry for entry in deliveries if entry.extent_index is None
    ).digest = OTHER_DIGEST


@register_mutation("disks")
def equivocate_on_intact_disk(outcome: Outcome) -> None:
    outcome.record.excused_validators.discard(0)
    outcome.record.equivocators.add(0)


@register_mutation("progress")
def crash_validator(outcome: Outcome) -> None:
    outcome.record.failures.append("validator 0 exited with 1")


def list_detections(outcome: Outcome, violation_counts: dict[str, int]) -> list[str]:
    """Returns the mutations after which their check finds more than `violation_counts`."""
    encoded, detections = msgpack.encode(outcome.record), []
    for name, (check, mutation) in MUTATIONS.items():
        record = msgpack.decode(encoded, type=OverlapRecord)
        doctored = Outcome(record, outcome.chain, outcome.plan, outcome.logs)
        try:
            mutation(doctored)
        except AbsentCaseError:
            continue
        if len(list(CHECKS[check](doctored))) > violation_counts.get(check, 0):
            detections.append(name)
    return detections
