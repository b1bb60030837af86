"""What the clients of one run sent and received. Signatures are verified on arrival and not stored."""

import gzip
from pathlib import Path
from typing import Literal

from msgspec import Struct, msgpack

from ..billing_record import BillingRecord
from ..client.api import CheckpointInfo, ClosedChallenge
from ..client.formats import Digest
from ..record import EvidenceKind, History

OperationKind = Literal["deposit", "release_slot", "rotate_key", "request_withdrawal"]


class Attempt(Struct, array_like=True, gc=False):
    """A gateway's handling of one obligation."""

    slot: int
    # Exactly one of these two is set.
    period: int | None
    challenge: int | None
    # That of the certified status which showed the obligation.
    generation: int
    evidence: EvidenceKind
    # The gateway's highest known round when it had the evidence.
    start_round: int
    has_honest_receipt: bool = False
    has_byzantine_receipt: bool = False
    has_covering_receipt: bool = False
    is_confirmed: bool = False
    # A final rejection by an honest validator.
    rejection: str | None = None


class Filing(Struct, array_like=True, gc=False):
    """An honest validator's answer `filed`. A resubmission has the same `nonce`."""

    customer: int
    nonce: int
    slot: int
    generation: int
    challenge: int


class Delivery(Struct):
    """The bytes that `retrieve` wrote, or that validators served for an answered extent challenge."""

    slot: int
    # None for the whole file.
    extent_index: int | None
    # None if every honest validator was ready and lacked the extent.
    digest: Digest | None
    challenge: int | None = None
    # That of the filing.
    generation: int = 0
    # All validators have lost their extents since the filing.
    is_excused: bool = False


class Command(Struct):
    arguments: list[str]
    unix_time: float
    generation: int
    # None after exit code 0.
    error_code: str | None
    message: str


class Acknowledgement(Struct):
    """An operation that a command has reported as applied."""

    kind: OperationKind
    # A provider or a slot, with an amount or the new public key.
    target: int | None
    value: int | str | None
    generation: int


class Step(Struct):
    """A fault, or a change of the network."""

    name: str
    validators: list[int]
    start_unix_time: float
    end_unix_time: float


class OverlapRecord(Struct):
    seed: int
    # The generations that were recovered from backups of an earlier period.
    lossy_generations: set[int] = set()
    restart_kinds: list[str] = []
    # The stake by validator of each committee that the market has proposed.
    committees: list[dict[int, int]] = []
    steps: list[Step] = []
    attempts: list[Attempt] = []
    filings: list[Filing] = []
    stolen_key_request_count: int = 0
    deliveries: list[Delivery] = []
    commands: list[Command] = []
    acknowledgements: list[Acknowledgement] = []
    # What the market has paid, by provider.
    paid_totals: dict[int, int] = {}
    # Their files were deleted after a certificate had shown that nobody owes them.
    deleted_slots: set[int] = set()
    # The generation, index and digest of each certified checkpoint that any validator served.
    certified_digests: set[tuple[int, int, Digest]] = set()
    sampled_checkpoints: list[CheckpointInfo] = []
    rounds_without_quorum: set[int] = set()
    invalid_answers: list[str] = []
    forged_answer_count: int = 0
    equivocators: set[int] = set()
    # These were restored from a backup that a node cannot always detect.
    excused_validators: set[int] = set()
    # Validators that reported `recovering` on an intact disk, or `ready` on a detectable backup.
    misjudged_disks: list[str] = []
    # Processes that exited, and steps that did not finish.
    failures: list[str] = []
    reverted_page_count: int = 0
    # The checkpoint at which the load has ended and its verdicts are final.
    final_index: int = 0
    histories: list[History] = []
    closed_challenges: list[ClosedChallenge] = []
    billing: BillingRecord | None = None


def write_record(record: OverlapRecord, path: Path) -> None:
    path.write_bytes(gzip.compress(msgpack.encode(record), compresslevel=1))


def read_record(path: Path) -> OverlapRecord:
    return msgpack.decode(gzip.decompress(path.read_bytes()), type=OverlapRecord)
