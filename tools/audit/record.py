"""What one shard sent and received. Signatures are verified on arrival and not stored."""

import gzip
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

from msgspec import Struct, msgpack

from .client.api import CheckpointInfo
from .client.formats import (
    Digest,
    MissedChallenge,
    Obligation,
    ProofId,
    ResponseId,
    Slash,
)
from .scenario import Scenario

EvidenceKind = Literal["valid", "invalid", "none"]


class Attempt(Struct, array_like=True, gc=False):
    """A provider's handling of one obligation."""

    slot: int
    evidence: EvidenceKind
    due_round: int
    send_count: int = 0
    receipt_signers: tuple[int, ...] = ()
    # Final rejections by honest validators.
    rejections: tuple[str, ...] = ()
    is_confirmed: bool = False


class Filing(Struct, array_like=True, gc=False):
    """One signed challenge, and the identifiers that honest validators gave it."""

    slot: int
    identifiers: tuple[int, ...] = ()


class Restart(Struct):
    validator: int
    # The newest checkpoint that was certified while it refused connections.
    certified_index: int
    # Its own newest checkpoint when it first reported `ready` again.
    ready_index: int
    catch_up_seconds: float


class Deadline(Struct):
    unix_time: float
    # The phase of each validator that was not `ready`.
    phases: dict[int, str]


class Balance(Struct, array_like=True):
    provider: int
    collateral: int
    # The `slash_count` of the checkpoint that certifies `collateral`.
    slash_count: int


class History(Struct):
    """What one honest validator served after the load."""

    validator: int
    checkpoints: list[CheckpointInfo]
    missing_slots: dict[int, list[int]]
    missed_challenges: list[MissedChallenge]
    slashes: list[Slash]
    balances: list[Balance]

    def get_misses(self) -> set[Obligation]:
        misses: set[Obligation] = {
            ResponseId(miss.challenge) for miss in self.missed_challenges
        }
        for period, slots in self.missing_slots.items():
            misses.update(ProofId(slot, period) for slot in slots)
        return misses


class Record(Struct):
    scenario: Scenario
    shard: int
    # The checkpoint at which the load has ended and its verdicts are final.
    final_index: int
    version: Literal[1] = 1
    # By period, then by slot.
    proofs: dict[int, dict[int, Attempt]] = {}
    # By challenge identifier.
    responses: dict[int, Attempt] = {}
    # By nonce.
    filings: list[Filing] = []
    certified_digests: set[tuple[int, Digest]] = set()
    # Sampled during the run, because a validator that restarts can lose their timing.
    sampled_checkpoints: list[CheckpointInfo] = []
    invalid_answers: list[str] = []
    equivocators: set[int] = set()
    restarts: list[Restart] = []
    rounds_without_quorum: set[int] = set()
    deadlines: list[Deadline] = []
    # First receipts and challenge acknowledgements, by Unix second.
    accepted_counts: dict[int, int] = {}
    histories: list[History] = []

    def iterate_attempts(self) -> Iterator[tuple[Obligation, Attempt]]:
        for period, attempts in self.proofs.items():
            for slot, attempt in attempts.items():
                yield ProofId(slot, period), attempt
        for challenge, attempt in self.responses.items():
            yield ResponseId(challenge), attempt


def write_record(record: Record, path: Path) -> None:
    path.write_bytes(gzip.compress(msgpack.encode(record), compresslevel=1))


def read_record(path: Path) -> Record:
    return msgpack.decode(gzip.decompress(path.read_bytes()), type=Record)
