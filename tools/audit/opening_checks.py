"""Promises about openings and their deadlines. Each check yields its violations."""

import math
from collections import Counter
from collections.abc import Iterator

from .client.formats import ResponseId
from .verdicts import Verdicts


def check_openings(verdicts: Verdicts) -> Iterator[str]:
    """The challenges of version 2, and only they, are in disjoint, numbered openings."""
    record = verdicts.record
    known_counts = Counter(verdicts.first_challenges.values())
    unknown_counts = Counter(
        filing.slot for filing in record.filings if not filing.identifiers
    )
    last_challenges: dict[int, int] = {}
    sequences = set()
    for first, attempt in sorted(record.responses.items()):
        opening, slot = attempt.opening, attempt.slot
        if checkpoint := verdicts.find_filing_checkpoint(first):
            version = checkpoint.get_extension().protocol_version
            if (version > 1) != (opening is not None):
                yield f"challenge {first} of version {version} has the opening {opening}"
        if opening is None:
            continue
        if (
            opening.first_challenge != first
            or opening.sequence in sequences
            or first <= last_challenges.get(slot, -1)
        ):
            yield f"{opening} of challenge {first} overlaps another"
        if (
            not 0
            <= opening.challenge_count - known_counts[first]
            <= unknown_counts[slot]
        ):
            yield f"{opening} has {known_counts[first]} known challenges"
        sequences.add(opening.sequence)
        last_challenges[slot] = opening.last_challenge
    for miss in verdicts.history.missed_challenges:
        first = miss.challenge if miss.first_challenge is None else miss.first_challenge
        if (
            ResponseId(first) not in verdicts.misses
            or verdicts.first_challenges.get(miss.challenge, first) != first
        ):
            yield f"{miss} does not name a missed first challenge of its opening"


def check_response_load(verdicts: Verdicts) -> Iterator[str]:
    """A slot costs at most one response per interval, and one more per period."""
    parameters = verdicts.parameters
    interval = min(
        math.ceil(1000 / parameters.min_round_interval_ms),
        parameters.response_window_rounds,
    )
    counts = Counter(
        (attempt.slot, checkpoint.index)
        for first, attempt in verdicts.record.responses.items()
        if attempt.opening and (checkpoint := verdicts.find_filing_checkpoint(first))
    )
    commit_rounds = [0] + [entry.commit_round for entry in verdicts.checkpoints]
    for (slot, index), count in counts.items():
        # Periods change only at checkpoints, so these rounds are in one period.
        start, end = commit_rounds[index - 1] + 1, commit_rounds[index]
        if count > (end - slot) // interval - (start - slot) // interval + 1:
            yield f"slot {slot} got {count} openings in rounds {start} to {end}"


def check_response_deadlines(verdicts: Verdicts) -> Iterator[str]:
    """No challenge closes before a lower bound on its deadline that its provider saw."""
    for first, attempt in verdicts.record.responses.items():
        if first < verdicts.checkpoints[-1].closed_challenge_end:
            closing = verdicts.find_deciding_checkpoint(first)
            closed_round = closing.get_timing().closed_round
            bounds = [terms.deadline_round for terms in attempt.response_terms]
            if closed_round < max([attempt.earliest_deadline_round, *bounds]):
                yield f"challenge {first} closed at round {closed_round}: {attempt}"


OPENING_CHECKS = {
    "openings": check_openings,
    "response_load": check_response_load,
    "response_deadlines": check_response_deadlines,
}
