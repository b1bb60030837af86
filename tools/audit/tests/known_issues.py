"""Separates the violations of a README known issue from all others. The audit reports both."""

import re

from ..client.operations import ReleaseSlot
from ..report import INDEXED_CHECKS, RECORD_CHECKS
from ..verdicts import Verdicts

# The checks that notice an obligation which is neither counted nor slashed.
WAIVER_CHECKS = "cheaters", "answers", "slashes", "verdicts"
WAIVER_PATTERN = re.compile(
    r"counted without valid evidence.*is_confirmed=False"
    r"|was falsely rejected.*rejections=\(('too_late',? ?)+\), is_confirmed=False"
    r"|was not slashed|verdict='not_owed'.*expected proved"
)


def list_reopened_periods(verdicts):
    return [
        checkpoint.period
        for checkpoint in verdicts.checkpoints
        if (restart := checkpoint.get_extension().restart)
        and restart.kind == "recovery"
    ]


def list_waived_slots(verdicts):
    """Returns each (slot, period) that can have been leaving in a period that `recover` reopened."""
    record, pairs = verdicts.record, set()
    for period in list_reopened_periods(verdicts):
        pairs.update(
            (sent.operation.slot, period)
            for sent in record.operations
            if isinstance(sent.operation, ReleaseSlot)
            and sent.earliest_period <= period
            and (sent.latest_period is None or period <= sent.latest_period)
        )
        pairs.update(
            (acceptance.offer.slot, period)
            for acceptance in record.acceptances
            if (acceptance.period, acceptance.evidence) == (period, "valid")
        )
    return pairs


def list_unknown_violations(record, chain):
    """Omits the escapes of slots that a recovery waives, which depend on the market's timing."""
    verdicts = Verdicts(record, chain)
    waived_slots = list_waived_slots(verdicts)
    # A challenge that is open at the restart can be of an earlier period.
    waived_misses = {
        f"the miss of slot {miss.slot} in period {miss.period} was not slashed"
        for checkpoint in verdicts.checkpoints
        if checkpoint.get_extension().restart
        for miss in verdicts.history.missed_challenges
        if checkpoint.closed_challenge_end
        <= miss.challenge
        < checkpoint.challenge_count
        and (miss.slot, checkpoint.period) in waived_slots
    }

    def is_known(name, violation):
        matches = [
            re.search(rf"{key}[= ](\d+)", violation) for key in ("slot", "period")
        ]
        return violation in waived_misses or (
            name in WAIVER_CHECKS
            and WAIVER_PATTERN.search(violation)
            and tuple(match and int(match[1]) for match in matches) in waived_slots
        )

    found = {name: check(record, chain) for name, check in RECORD_CHECKS.items()}
    found |= {name: check(verdicts) for name, check in INDEXED_CHECKS.items()}
    return [
        f"{name}: {violation}"
        for name, violations in found.items()
        for violation in violations
        if not is_known(name, violation)
    ]
