"""Promises about when periods and epochs end. Each check yields its violations."""

import math
from collections.abc import Iterator
from itertools import pairwise

from .client.chain import Chain
from .client.formats import (
    Checkpoint,
)
from .record import History, HistoryRecord, Record

ANNOUNCEMENT_ALLOWANCE_ROUNDS = 32
HOLD_ROUNDS = 96
# A restart this many rounds before a deadline can delay its close by the second constant.
RESTART_WINDOW_ROUNDS = 35
RESTART_DELAY_ROUNDS = 40


def list_checkpoints(history: History) -> list[Checkpoint]:
    return [info.checkpoint for info in history.checkpoints]


def get_closed_deadline(closing: Checkpoint) -> int:
    return closing.get_timing().closed_period_deadline or 0


def check_deadlines(record: HistoryRecord, chain: Chain) -> Iterator[str]:
    """Each checkpoint round has a checkpoint, and a period closes once its deadline passes."""
    period_rounds = chain.parameters.period_rounds
    steps = period_rounds, chain.parameters.checkpoint_interval_rounds
    for history in record.histories:
        period = last_round = last_closed_round = 0
        deadline = period_rounds
        for checkpoint in list_checkpoints(history):
            closed, timing = checkpoint.closed_period, checkpoint.get_timing()
            next_deadline = checkpoint.compute_deadline(chain.parameters)
            if checkpoint.get_extension().restart:
                if (
                    closed
                    or checkpoint.missed_challenge_count
                    or next_deadline < deadline
                ):
                    yield f"the restart at checkpoint {checkpoint.index} passes or advances a deadline"
                deadline = next_deadline
                continue
            # From version 3, a deadline can move in the commit that would have reached it.
            if checkpoint.get_extension().timing:
                moved = get_closed_deadline(checkpoint) if closed else next_deadline
                if moved < deadline:
                    yield f"checkpoint {checkpoint.index} moves deadline {deadline} to {moved}"
                deadline = moved
            rounds = deadline, *((last_round // step + 1) * step for step in steps)
            if (
                checkpoint.round != min(entry for entry in rounds if entry > last_round)
                or checkpoint.commit_round < checkpoint.round
                or not last_closed_round <= timing.closed_round <= checkpoint.round
                or (closed.period if closed else None)
                != (period if timing.closed_round >= deadline else None)
            ):
                yield f"round {checkpoint.round} closed {closed} at commit round {checkpoint.commit_round}, with deadline {deadline} and {timing}"
            if closed and (
                next_deadline < checkpoint.round + period_rounds
                or timing.period_opened_round != checkpoint.commit_round
            ):
                yield f"round {checkpoint.round} opened a period with deadline {next_deadline} and {timing}"
            period += closed is not None
            last_round, last_closed_round = checkpoint.round, timing.closed_round
            deadline = next_deadline


def check_close_delay(record: Record, chain: Chain) -> Iterator[str]:
    """A healthy network closes a period at its deadline, and a restart delays that little."""
    interval = chain.parameters.checkpoint_interval_rounds
    for history in record.histories[:1]:
        for closing in list_checkpoints(history):
            if not closing.closed_period:
                continue
            deadline = get_closed_deadline(closing)
            rounds = range(deadline - RESTART_WINDOW_ROUNDS, closing.round + 1)
            limit = deadline
            if (
                record.scenario.byzantine_validators
                or record.rounds_with_fault.intersection(rounds)
            ):
                start = max(
                    [deadline, *record.rounds_without_quorum.intersection(rounds)]
                )
                limit = math.ceil((start + RESTART_DELAY_ROUNDS) / interval) * interval
            if closing.round > limit:
                yield f"deadline {deadline} closed at round {closing.round}: expected at most {limit}"


def check_seeds(record: Record, chain: Chain) -> Iterator[str]:
    """A period has one seed. From version 3 no other had it, and from version 4 no opening."""
    opening_seeds = {attempt.seed for attempt in record.responses.values()}
    for history in record.histories:
        seeds = [chain.chain_id]
        for checkpoint in list_checkpoints(history):
            seed = checkpoint.period_seed
            if checkpoint.closed_period:
                if checkpoint.get_extension().timing and seed in seeds:
                    yield f"period {checkpoint.period} repeats the seed {seed}"
                version = checkpoint.get_extension().protocol_version
                if version >= 4 and seed in opening_seeds:
                    yield f"an opening published the seed of period {checkpoint.period}"
                seeds.append(seed)
            elif seed != seeds[-1]:
                yield f"checkpoint {checkpoint.index} has seed {seed}: expected {seeds[-1]}"


def bound_unpaused_hold_rounds(checkpoints: list[Checkpoint]) -> int:
    """Bounds the rounds between `checkpoints` that were in the hold of a request, but not paused."""
    hold_end_round = round_count = 0
    for previous, current in pairwise(checkpoints):
        paused_count = (
            current.get_timing().saturated_rounds
            - previous.get_timing().saturated_rounds
        )
        if paused_count > 0:
            hold_end_round = current.commit_round + HOLD_ROUNDS
        held_count = min(current.commit_round, hold_end_round) - previous.commit_round
        round_count += max(0, held_count - max(0, paused_count))
    return round_count


def bound_overload_rounds(chain: Chain, checkpoints: list[Checkpoint]) -> int:
    """Returns how far overload can move the deadline of the period that `checkpoints` span."""
    opening, closing = checkpoints[0], checkpoints[-1]
    timing = closing.get_extension().timing
    if timing is None or closing.closed_period is None:
        return 0
    paused_rounds = timing.saturated_rounds - opening.get_timing().saturated_rounds
    held_rounds = paused_rounds + bound_unpaused_hold_rounds(checkpoints)
    # Delayed proofs can add another 96 rounds to each hold.
    drain_rounds = min(chain.parameters.period_rounds, closing.closed_period.slot_count)
    return min(
        2 * held_rounds + HOLD_ROUNDS + drain_rounds,
        chain.parameters.get_max_pause_rounds(),
    )


def bound_announcement(history: History, opening: Checkpoint) -> tuple[int, float]:
    """Bounds the leader round of the commit that ordered a certificate covering `opening`.

    That commit also slashes the missing proofs of `opening`, which dates it.
    """
    sequence = next(
        (
            slash.sequence
            for slash in history.slashes
            if slash.checkpoint == opening.index
        ),
        -1,
    )
    for previous, checkpoint in pairwise(list_checkpoints(history)):
        if previous.slash_count <= sequence < checkpoint.slash_count:
            return previous.commit_round + 1, checkpoint.commit_round
    return opening.commit_round + 1, math.inf


def check_postponement(record: Record, chain: Chain) -> Iterator[str]:
    """From version 2, a period has its proof window, and only overload postpones it further."""
    period_rounds = chain.parameters.period_rounds
    window = max(
        period_rounds - ANNOUNCEMENT_ALLOWANCE_ROUNDS, math.ceil(period_rounds / 4)
    )
    for history in record.histories:
        checkpoints = list_checkpoints(history)
        for previous, checkpoint in pairwise(checkpoints):
            extension = checkpoint.get_extension()
            change = (
                extension.postponed_rounds - previous.get_extension().postponed_rounds
            )
            if change < 0 or (
                change and extension.protocol_version == 1 and not extension.restart
            ):
                yield f"checkpoint {checkpoint.index} changes postponed_rounds by {change}"
        closings = [
            checkpoint for checkpoint in checkpoints if checkpoint.closed_period
        ]
        for opening, closing in pairwise(closings):
            if closing.get_extension().protocol_version == 1:
                continue
            earliest, latest = bound_announcement(history, opening)
            for checkpoint in checkpoints[opening.index : closing.index - 1]:
                # A restart revokes the announcement, and its first commit repeats it.
                if checkpoint.get_extension().restart:
                    earliest = checkpoint.commit_round + 1
                    latest = checkpoints[checkpoint.index].commit_round
            limit = max(opening.round + period_rounds, latest + window)
            limit += bound_overload_rounds(
                chain, checkpoints[opening.index - 1 : closing.index]
            )
            deadline = get_closed_deadline(closing)
            if not earliest + window <= deadline <= limit:
                yield f"period {opening.period} was announced in rounds {earliest} to {latest}, and had the deadline {deadline}"


SCHEDULE_CHECKS = {
    "deadlines": check_deadlines,
    "close_delay": check_close_delay,
    "seeds": check_seeds,
    "postponement": check_postponement,
}
