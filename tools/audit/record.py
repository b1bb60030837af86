"""What one shard sent and received. Signatures are verified on arrival and not stored."""

import gzip
from collections.abc import Iterator
from pathlib import Path
from typing import Literal, Protocol

from msgspec import Struct, msgpack

from .client.api import CheckpointInfo, SlotHistoryEntry
from .client.formats import (
    Digest,
    Handover,
    MissedChallenge,
    Obligation,
    Offer,
    Opening,
    ProofId,
    ResponseId,
    Slash,
    TaggedObligation,
)
from .client.operations import Operation
from .client.receipts import CoverageTerms, FragmentHeader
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
    # The header of each verified certified receipt.
    fragments: tuple[FragmentHeader, ...] = ()
    # The round of the newest certified status in which the evidence had not counted.
    uncounted_round: int = 0
    # Only for a response.
    response_terms: frozenset[CoverageTerms] = frozenset()
    opening: Opening | None = None
    earliest_deadline_round: int = 0
    seed: str | None = None


class Acceptance(Struct):
    """A provider's acceptance of one offer in one period."""

    offer: Offer
    period: int
    evidence: EvidenceKind
    # "applied" or a final rejection, from an honest validator.
    result: str | None = None
    # The honest `undecided` answers that came before any timeout, as while collateral is lacking.
    refusal_count: int = 0


class SentOperation(Struct):
    """A market operation, with bounds on the period of its commit."""

    operation: Operation
    earliest_period: int
    # None until an honest validator has acknowledged it.
    latest_period: int | None = None


class RejectedOperation(Struct):
    """An honest validator's answer to an operation that only a later version can allow."""

    reason: str
    # That validator's `market_sequence` was above the operation's afterwards.
    is_sequence_used: bool


class Filing(Struct, array_like=True, gc=False):
    """One signed challenge, and the identifiers that honest validators gave it."""

    slot: int
    identifiers: tuple[int, ...] = ()
    # The newest certified period when an honest validator answered `unknown_slot`.
    unowned_period: int | None = None
    # An honest validator answered `limit_exceeded`.
    is_limited: bool = False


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
    # These are from the checkpoint that certifies `collateral`.
    slash_count: int
    period: int


class VerdictSample(Struct):
    obligation: TaggedObligation
    verdict: str
    slash: Slash | None
    # The slot of a challenge, if the proof shows it.
    challenged_slot: int | None
    # The provider of a missing proof, if the proof shows it.
    missing_provider: int | None = None


class History(Struct):
    """What one honest validator served after the load."""

    validator: int
    checkpoints: list[CheckpointInfo]
    missing_slots: dict[int, list[int]]
    missed_challenges: list[MissedChallenge]
    slashes: list[Slash]
    balances: list[Balance]
    handovers: list[Handover]
    # By provider, at a commit between the final checkpoint and the last one.
    debts: dict[int, int]
    verdict_samples: list[VerdictSample] = []
    slot_histories: dict[int, list[SlotHistoryEntry]] = {}

    def get_misses(self) -> set[Obligation]:
        misses: set[Obligation] = {
            ResponseId(miss.challenge) for miss in self.missed_challenges
        }
        for period, slots in self.missing_slots.items():
            misses.update(ProofId(slot, period) for slot in slots)
        return misses


class HistoryRecord(Protocol):
    histories: list[History]


class Record(Struct):
    scenario: Scenario
    shard: int
    # The checkpoint at which the load has ended and its verdicts are final.
    final_index: int = 0
    version: Literal[3] = 3
    # The certified provider of each owed slot, by period.
    owners: dict[int, dict[int, int]] = {}
    # One for each provider and period.
    balances: list[Balance] = []
    # The certified offers that were seen, by period, then by sequence.
    offers: dict[int, dict[int, Offer]] = {}
    acceptances: list[Acceptance] = []
    # In order of sequence; only shard 0 sends any.
    operations: list[SentOperation] = []
    rejected_operations: list[RejectedOperation] = []
    # By period, then by slot.
    proofs: dict[int, dict[int, Attempt]] = {}
    # By the first challenge of each opening.
    responses: dict[int, Attempt] = {}
    # By nonce.
    filings: list[Filing] = []
    certified_digests: set[tuple[int, Digest]] = set()
    # Sampled during the run, because a validator that restarts can lose their timing.
    sampled_checkpoints: list[CheckpointInfo] = []
    invalid_answers: list[str] = []
    # Answers of Byzantine validators that did not verify.
    forged_answer_count: int = 0
    equivocators: set[int] = set()
    restarts: list[Restart] = []
    rounds_without_quorum: set[int] = set()
    # The rounds in which any validator was not ready.
    rounds_with_fault: set[int] = set()
    # The greatest `heartbeat_weight` that an honest validator has reported.
    max_heartbeat_weight: int = 0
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
