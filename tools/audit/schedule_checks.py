"""Promises about when periods and epochs end. Each check yields its violations."""

import math
from collections.abc import Iterator
from itertools import pairwise

from .client.chain import Chain, VerificationError
from .client.formats import Checkpoint, EpochDescriptor, Member
from .record import History, Record

ANNOUNCEMENT_ALLOWANCE_ROUNDS = 32


def list_checkpoints(history: History) -> list[Checkpoint]:
    return [info.checkpoint for info in history.checkpoints]


def check_deadlines(record: Record, chain: Chain) -> Iterator[str]:
    """Each checkpoint round has a checkpoint, and a period closes only at its deadline."""
    period_rounds = chain.parameters.period_rounds
    steps = period_rounds, chain.parameters.checkpoint_interval_rounds
    for history in record.histories:
        period = last_round = postponed_rounds = 0
        for checkpoint in list_checkpoints(history):
            deadline = (period + 1) * period_rounds + postponed_rounds
            expected_round = min(
                deadline, *((last_round // step + 1) * step for step in steps)
            )
            closed = checkpoint.closed_period
            if (
                checkpoint.round != expected_round
                or checkpoint.commit_round < checkpoint.round
                or (closed.period if closed else None)
                != (period if expected_round == deadline else None)
            ):
                yield f"round {checkpoint.round} closed {closed} at commit round {checkpoint.commit_round}, with deadline {deadline}"
            period += closed is not None
            last_round = checkpoint.round
            postponed_rounds = checkpoint.get_extension().postponed_rounds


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
    """Version 2 gives each period its proof window, and postpones no further than that."""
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
                change and extension.protocol_version == 1 and not extension.next_epoch
            ):
                yield f"checkpoint {checkpoint.index} changes postponed_rounds by {change}"
        closings = [
            checkpoint for checkpoint in checkpoints if checkpoint.closed_period
        ]
        for opening, closing in pairwise(closings):
            if closing.get_extension().protocol_version == 1:
                continue
            earliest, latest = bound_announcement(history, opening)
            limit = max(opening.round + period_rounds, latest + window)
            if not earliest + window <= closing.round <= limit:
                yield f"period {opening.period} was announced in rounds {earliest} to {latest}, and closed at {closing.round}"


def check_handover(
    history: History, closing: Checkpoint, chain: Chain
) -> Iterator[str]:
    members = [Member(*member) for member in enumerate(chain.validators)]
    expected = EpochDescriptor(
        1, 2, closing.commit_round + 1, closing.index + 1, chain.parameters, members, []
    )
    for handover in history.handovers:
        try:
            chain.verify_handover(handover)
        except VerificationError as error:
            yield str(error)
        if (handover.certified.checkpoint, handover.next_epoch.compute_digest()) != (
            closing,
            expected.compute_digest(),
        ):
            yield f"validator {history.validator}: unexpected handover for checkpoint {closing.index}"
    if closing.snapshot is None:
        yield f"the closing checkpoint {closing.index} has no snapshot"
    if (
        history.checkpoints[closing.index].checkpoint.commit_index
        <= closing.commit_index
    ):
        yield f"the closing commit {closing.commit_index} emitted a further checkpoint"


def check_epochs(record: Record, chain: Chain) -> Iterator[str]:
    """The version changes with the scheduled period, by one certified handover."""
    upgrade_period = record.scenario.upgrade_period
    for history in record.histories:
        epoch, version = 0, 2 if upgrade_period is None else 1
        for checkpoint in list_checkpoints(history):
            extension = checkpoint.get_extension()
            is_closing = epoch == 0 and checkpoint.period == upgrade_period
            if (
                (extension.epoch, extension.protocol_version) != (epoch, version)
                or (extension.next_epoch is not None) != is_closing
                or (extension.details_root is not None) != (version > 1)
                # Release 0.1.0 cannot verify a checkpoint with an extension.
                or (checkpoint.extension is not None) != (version > 1 or is_closing)
            ):
                yield f"checkpoint {checkpoint.index} of epoch {epoch} has {checkpoint.extension}"
            if is_closing:
                yield from check_handover(history, checkpoint, chain)
                epoch, version = 1, 2
        if len(history.handovers) != epoch:
            yield f"validator {history.validator} serves {len(history.handovers)} handovers in epoch {epoch}"


SCHEDULE_CHECKS = {
    "deadlines": check_deadlines,
    "postponement": check_postponement,
    "epochs": check_epochs,
}
