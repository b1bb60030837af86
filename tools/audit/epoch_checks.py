"""Promises about handovers and restarts. Each check yields its violations."""

from collections.abc import Iterator

from msgspec.structs import replace

from .client.chain import Chain, VerificationError
from .client.formats import (
    LATEST_VERSION,
    Checkpoint,
    EpochDescriptor,
    EpochIdentity,
    Incarnation,
    Member,
    SchemeRange,
)
from .record import History, Record
from .scenario import ADOPTED_SAMPLE_COUNTS
from .schedule_checks import list_checkpoints


def predict_epoch(
    record: Record, epoch: EpochDescriptor, closing: Checkpoint
) -> EpochDescriptor:
    successor = replace(
        epoch,
        index=epoch.index + 1,
        first_round=closing.commit_round + 1,
        first_checkpoint=closing.index + 1,
    )
    scenario = record.scenario
    if restart := closing.get_extension().restart:
        successor.protocol_version = LATEST_VERSION
        successor.incarnation = restart.incarnation
    else:
        successor.earlier_schemes = [
            SchemeRange(scenario.slot_count, scenario.proof_scheme)
        ]
        successor.parameters = replace(
            epoch.parameters,
            proof_scheme="compact",
            proof_sample_count=ADOPTED_SAMPLE_COUNTS[0],
            response_sample_count=ADOPTED_SAMPLE_COUNTS[1],
        )
    return successor


def check_handover(
    history: History, closing: Checkpoint, expected: EpochDescriptor, chain: Chain
) -> Iterator[str]:
    for handover in history.handovers[expected.index - 1 : expected.index]:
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
    """Only the adoption and each restart end an epoch, each by one certified handover."""
    scenario = record.scenario
    members = [Member(*member) for member in enumerate(chain.validators)]
    for history in record.histories:
        epoch = EpochDescriptor(
            0, chain.genesis_version, 0, 0, chain.parameters, members, []
        )
        restart_kinds = []
        for checkpoint in list_checkpoints(history):
            extension, version = checkpoint.get_extension(), epoch.protocol_version
            incarnation = epoch.incarnation or Incarnation(0, chain.chain_id)
            identity = EpochIdentity(
                epoch.index,
                incarnation.generation,
                incarnation.incarnation_id,
                chain.committee_digest,
            )
            if restart := extension.restart:
                restart_kinds.append(restart.kind)
            is_closing = bool(restart) or (
                bool(checkpoint.closed_period)
                and checkpoint.period == scenario.adoption_period
            )
            if (
                (extension.epoch, extension.protocol_version) != (epoch.index, version)
                or (extension.next_epoch is not None) != is_closing
                or (extension.details_root is not None) != (version > 1)
                or (extension.timing is not None) != (version > 2 or bool(restart))
                or extension.identity != (identity if version > 4 or restart else None)
                # Release 0.1.0 cannot verify a checkpoint with an extension.
                or (checkpoint.extension is not None) != (version > 1 or is_closing)
            ):
                yield f"checkpoint {checkpoint.index} of epoch {epoch.index} has {checkpoint.extension}"
            if is_closing:
                epoch = predict_epoch(record, epoch, checkpoint)
                yield from check_handover(history, checkpoint, epoch, chain)
        if restart_kinds != scenario.list_restart_kinds():
            yield f"validator {history.validator} has the restarts {restart_kinds}"
        if len(history.handovers) != epoch.index:
            yield f"validator {history.validator} serves {len(history.handovers)} handovers in epoch {epoch.index}"


EPOCH_CHECKS = {"epochs": check_epochs}
