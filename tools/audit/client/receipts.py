"""Certified receipts, and the rule by which one covers an obligation."""

from struct import pack

from msgspec import Struct
from msgspec.structs import astuple

from .formats import (
    Checkpoint,
    Digest,
    EpochIdentity,
    Hex,
    OpenChallenge,
    Parameters,
    hash_tagged,
)


class FragmentHeader(Struct, frozen=True, gc=False):
    author: int
    round: int
    due_round: int
    is_delayed: bool
    submission_count: int
    submissions_root: Digest
    # Protocol versions 3 and 4 state only `epoch`, and version 5 only `identity`.
    epoch: int = 0
    identity: EpochIdentity | None = None

    def get_epoch(self) -> int:
        return self.identity.epoch if self.identity else self.epoch

    def compute_digest(self) -> Digest:
        identity = self.identity
        encoded = b"\5" + identity.encode() if identity else pack("<BI", 3, self.epoch)
        encoded += pack("<HQQ?I", *astuple(self)[:5])
        root = bytes.fromhex(self.submissions_root)
        return hash_tagged("fragment", encoded + root, version=3)


class SubmissionPath(Struct):
    request_index: int
    leaf_index: int
    siblings: list[Digest]


class CertifiedReceipt(Struct):
    header: FragmentHeader
    submission_paths: list[SubmissionPath]
    signers: Hex
    signatures: list[Hex]


class CoverageTerms(Struct, frozen=True, array_like=True, gc=False):
    """What one certified checkpoint says about an obligation that is open at it."""

    epoch: int
    # The leader round that opened the period or seeded the opening.
    created_round: int
    deadline_round: int

    def is_covered_by(self, header: FragmentHeader) -> bool:
        return (
            self.created_round < header.round
            and 0 < header.due_round <= self.deadline_round
            and header.get_epoch() >= self.epoch
        )


def compute_proof_terms(
    checkpoint: Checkpoint, parameters: Parameters
) -> CoverageTerms:
    """Returns the terms of every proof of `checkpoint.period`."""
    return CoverageTerms(
        checkpoint.get_extension().epoch,
        checkpoint.get_timing().period_opened_round,
        checkpoint.compute_deadline(parameters),
    )


def compute_response_terms(
    checkpoint: Checkpoint, parameters: Parameters, challenge: OpenChallenge
) -> CoverageTerms | None:
    """`challenge` is from a status at `checkpoint`. Returns None before its seed or version 3."""
    timing = challenge.timing
    if timing is None or timing.seeded_round is None:
        return None
    deadline = challenge.earliest_deadline_round
    if announcement := timing.announcement:
        deadline = announcement.deadline_round + min(
            parameters.get_max_pause_rounds(),
            checkpoint.get_timing().saturated_rounds - announcement.saturated_rounds,
        )
    epoch = checkpoint.get_extension().epoch
    return CoverageTerms(epoch, timing.seeded_round, deadline)
