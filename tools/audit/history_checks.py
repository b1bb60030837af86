"""Promises about the validators' histories. Each check yields its violations."""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from .client import formats
from .client.api import CheckpointInfo
from .client.chain import Chain, VerificationError
from .client.merkle import compute_root
from .record import History, HistoryRecord, Record

T = TypeVar("T")
MAX_CERTIFICATE_LAG_ROUNDS = 10


def split_chunks(
    items: list[T], start: int, end: int, key: Callable[[T], int]
) -> Iterator[list[T]]:
    for first in range(start, end, formats.CHUNK_SIZE):
        limit = min(first + formats.CHUNK_SIZE, end)
        yield items[
            bisect_left(items, first, key=key) : bisect_left(items, limit, key=key)
        ]


def compute_missing_root(history: History, checkpoint: formats.Checkpoint) -> str:
    leaves: list[bytes] = []
    if closed := checkpoint.closed_period:
        slots = history.missing_slots[closed.period]
        leaves += map(
            formats.encode_slot_chunk, split_chunks(slots, 0, closed.slot_count, int)
        )
    chunks = split_chunks(
        history.missed_challenges,
        checkpoint.closed_challenge_start,
        checkpoint.closed_challenge_end,
        lambda miss: miss.challenge,
    )
    leaves += map(formats.encode_challenge_chunk, chunks)
    return compute_root(leaves)


def compute_slashes_digest(
    slashes: list[formats.Slash], checkpoint: formats.Checkpoint
) -> str:
    if checkpoint.get_extension().details_root is None:
        return formats.hash_tagged("slashes", formats.encode_slashes(slashes))
    size = formats.SLASHES_PER_LEAF
    starts = range(0, len(slashes), size)
    return compute_root(
        [formats.encode_slashes(slashes[start : start + size]) for start in starts]
    )


def check_certificates(record: HistoryRecord, chain: Chain) -> Iterator[str]:
    """Checkpoints form a hash chain whose every certificate has a quorum's signature."""
    certificates = set()
    for history in record.histories:
        digests = [chain.chain_id]
        for info in history.checkpoints:
            checkpoint = info.checkpoint
            if (checkpoint.index, checkpoint.previous_digest) != (
                len(digests),
                digests[-1],
            ):
                yield f"validator {history.validator}: broken chain at {checkpoint.index}"
            digests.append(checkpoint.compute_digest())
        served = {info.certificate for info in history.checkpoints if info.certificate}
        if all(certificate.index < len(digests) - 1 for certificate in served):
            yield f"validator {history.validator}: the last checkpoint has no certificate"
        for certificate in served:
            if digests[certificate.index : certificate.index + 1] != [
                certificate.digest
            ]:
                yield f"validator {history.validator}: {certificate} is off the chain"
        identities = {
            info.checkpoint.index: info.checkpoint.get_extension().identity
            for info in history.checkpoints
        }
        certificates |= {(entry, identities.get(entry.index)) for entry in served}
    for certificate, identity in certificates:
        try:
            chain.verify_certificate(certificate, identity)
        except VerificationError as error:
            yield str(error)


def check_batching(record: HistoryRecord, chain: Chain) -> Iterator[str]:
    """One checkpoint commits to all the misses of its round, and to its slashes."""
    for history in record.histories:
        slash_count = 0
        for info in history.checkpoints:
            checkpoint = info.checkpoint
            name = f"validator {history.validator}, checkpoint {checkpoint.index}"
            if compute_missing_root(history, checkpoint) != checkpoint.missing_root:
                yield f"{name}: the listed misses do not match missing_root"
            slashes = history.slashes[slash_count : checkpoint.slash_count]
            if compute_slashes_digest(slashes, checkpoint) != checkpoint.slashes_digest:
                yield f"{name}: the listed slashes do not match slashes_digest"
            slash_count = checkpoint.slash_count


def check_agreement(record: HistoryRecord, chain: Chain) -> Iterator[str]:
    """Histories were fetched at different times, so their common prefix is compared."""
    for first, second in zip(record.histories, record.histories[1:]):
        name = f"validators {first.validator} and {second.validator}"
        for period in first.missing_slots.keys() & second.missing_slots.keys():
            if difference := set(first.missing_slots[period]) ^ set(
                second.missing_slots[period]
            ):
                yield f"{name} differ on slot {min(difference)} in period {period}"
        pairs: list[tuple[object, object]] = [
            *zip(first.missed_challenges, second.missed_challenges),
            *zip(first.slashes, second.slashes),
            *(
                (left.checkpoint, right.checkpoint)
                for left, right in zip(first.checkpoints, second.checkpoints)
            ),
        ]
        yield from (
            f"{name}: {left} != {right}" for left, right in pairs if left != right
        )


def check_finality(record: Record, chain: Chain) -> Iterator[str]:
    """No certificate that was served during the faults is contradicted afterwards."""
    for history in record.histories:
        digests = {
            info.checkpoint.index: info.checkpoint.compute_digest()
            for info in history.checkpoints
        }
        for index, digest in record.certified_digests:
            if digests.setdefault(index, digest) != digest:
                yield f"checkpoint {index} has digests {digest} and {digests[index]}"


def measure_lags(
    infos: Iterable[CheckpointInfo],
    rounds_without_quorum: set[int],
    has_byzantine_leaders: bool,
) -> dict[int, int]:
    """Maps checkpoints to their lag in rounds, unless no honest quorum was ready meanwhile.

    Byzantine leaders can delay the closing commit, so with them the lag counts from it.
    """
    lags: dict[int, int] = {}
    for info in infos:
        checkpoint, timing = info.checkpoint, info.timing
        if timing and rounds_without_quorum.isdisjoint(
            range(checkpoint.round, timing.certified_round + 1)
        ):
            start = timing.closed_round if has_byzantine_leaders else checkpoint.round
            lag = timing.certified_round - start
            lags[checkpoint.index] = min(lag, lags.get(checkpoint.index, lag))
    return lags


def measure_certificate_lags(record: Record) -> dict[int, int]:
    served = (info for history in record.histories for info in history.checkpoints)
    return measure_lags(
        [*record.sampled_checkpoints, *served],
        record.rounds_without_quorum,
        bool(record.scenario.byzantine_validators),
    )


def check_certificate_lag(record: Record, chain: Chain) -> Iterator[str]:
    for index, lag in measure_certificate_lags(record).items():
        if lag > MAX_CERTIFICATE_LAG_ROUNDS:
            yield f"checkpoint {index} was certified after {lag} rounds"


def check_recovery(record: Record, chain: Chain) -> Iterator[str]:
    """A restarted validator catches up before it answers, and signs no round twice."""
    honest = set(record.scenario.list_honest_validators())
    compared = set(record.scenario.list_compared_validators(record.shard))
    for validator in compared - {history.validator for history in record.histories}:
        yield f"validator {validator} did not serve its whole history"
    for validator in record.equivocators & honest:
        yield f"honest validator {validator} signed two blocks for one round"
    for restart in record.restarts:
        if (
            restart.validator in honest
            and restart.ready_index < restart.certified_index
        ):
            yield f"ready before it had caught up: {restart}"


HISTORY_CHECKS = {
    "certificates": check_certificates,
    "batching": check_batching,
    "agreement": check_agreement,
    "finality": check_finality,
    "certificate_lag": check_certificate_lag,
    "recovery": check_recovery,
}
