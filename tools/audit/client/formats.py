"""The JSON types of the API, with the Borsh encodings and hashes of docs/formats.md."""

from collections.abc import Iterable
from struct import pack
from typing import Annotated

from blake3 import blake3
from msgspec import Meta, Struct
from msgspec.structs import astuple

Hex = str
# Without the length check, bytes could move between adjacent fields of an encoding.
Digest = Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
CHUNK_SIZE = 1024


def encode_bytes(value: bytes) -> bytes:
    return pack("<I", len(value)) + value


def encode_list(elements: Iterable[bytes]) -> bytes:
    encoded = list(elements)
    return pack("<I", len(encoded)) + b"".join(encoded)


def encode_option(value: bytes | None) -> bytes:
    return b"\0" if value is None else b"\1" + value


def hash_tagged(tag: str, value: bytes) -> Hex:
    return blake3(encode_bytes(f"proofledger/v1/{tag}".encode()) + value).hexdigest()


class Parameters(Struct):
    signatures: str
    proof_scheme: str
    merkle_sample_count: int
    min_round_interval_ms: int
    period_rounds: int
    response_window_rounds: int
    checkpoint_interval_rounds: int
    snapshot_interval_checkpoints: int
    gc_depth: int
    reputation_interval_commits: int
    challenge_lifetime_rounds: int
    slash_amount: int
    eviction_miss_count: int

    def encode(self) -> bytes:
        return pack(
            "<BBI9QI",
            ["real", "simulated"].index(self.signatures),
            ["token", "merkle"].index(self.proof_scheme),
            *astuple(self)[2:],
        )


class ValidatorEntry(Struct):
    name: str
    stake: int
    public_key: Hex
    transport_public_key: Hex
    bls_public_key: Hex
    bls_proof_of_possession: Hex
    api_url: str

    def encode(self) -> bytes:
        keys = self.public_key + self.transport_public_key + self.bls_public_key
        return (
            encode_bytes(self.name.encode())
            + pack("<Q", self.stake)
            + bytes.fromhex(keys + self.bls_proof_of_possession)
        )


class Genesis(Struct):
    version: int
    name: str
    parameters: Parameters
    validators: list[ValidatorEntry]
    market_public_key: Hex
    registry_digest: Digest

    def encode(self) -> bytes:
        return (
            pack("<I", self.version)
            + encode_bytes(self.name.encode())
            + self.parameters.encode()
            + encode_list(entry.encode() for entry in self.validators)
            + bytes.fromhex(self.market_public_key + self.registry_digest)
        )


class ProofId(Struct, frozen=True, gc=False):
    slot: int
    period: int

    def encode(self) -> bytes:
        return pack("<BII", 0, self.slot, self.period)


class ResponseId(Struct, frozen=True, gc=False):
    challenge: int

    def encode(self) -> bytes:
        return pack("<BQ", 1, self.challenge)


Obligation = ProofId | ResponseId


class TaggedObligation(Struct):
    proof: ProofId | None = None
    response: ResponseId | None = None

    def get_variant(self) -> Obligation:
        variant = self.proof or self.response
        if variant is None:
            raise ValueError("the obligation has neither `proof` nor `response`")
        return variant


class Receipt(Struct):
    validator: int
    obligations: list[TaggedObligation]
    signature: Hex


class ClosedPeriod(Struct):
    period: int
    is_void: bool
    slot_count: int


class SnapshotSummary(Struct):
    state_digest: Digest
    byte_count: int


class Checkpoint(Struct):
    chain_id: Digest
    index: int
    previous_digest: Digest
    round: int
    commit_index: int
    commit_digest: Digest
    commit_round: int
    commit_time_ms: int
    period: int
    period_seed: Digest
    closed_period: ClosedPeriod | None
    challenge_count: int
    closed_challenge_start: int
    closed_challenge_end: int
    missing_proof_count: int
    missed_challenge_count: int
    missing_root: Digest
    slash_count: int
    slashes_digest: Digest
    provider_count: int
    provider_root: Digest
    snapshot: SnapshotSummary | None

    def compute_digest(self) -> Hex:
        closed, snapshot = self.closed_period, self.snapshot
        fields = [
            bytes.fromhex(self.chain_id),
            pack("<Q", self.index),
            bytes.fromhex(self.previous_digest),
            pack("<QQ", self.round, self.commit_index),
            bytes.fromhex(self.commit_digest),
            pack("<QQI", self.commit_round, self.commit_time_ms, self.period),
            bytes.fromhex(self.period_seed),
            encode_option(pack("<I?I", *astuple(closed)) if closed else None),
            pack("<Q", self.challenge_count),
            pack("<QQ", self.closed_challenge_start, self.closed_challenge_end),
            pack("<II", self.missing_proof_count, self.missed_challenge_count),
            bytes.fromhex(self.missing_root),
            pack("<Q", self.slash_count),
            bytes.fromhex(self.slashes_digest),
            pack("<I", self.provider_count),
            bytes.fromhex(self.provider_root),
            encode_option(
                bytes.fromhex(snapshot.state_digest) + pack("<Q", snapshot.byte_count)
                if snapshot
                else None
            ),
        ]
        return hash_tagged("checkpoint", b"".join(fields))


class Certificate(Struct, frozen=True):
    index: int
    digest: Digest
    signers: Hex
    signature: Hex


class CertifiedCheckpoint(Struct):
    checkpoint: Checkpoint
    successors: list[Checkpoint]
    certificate: Certificate


class OpenChallenge(Struct):
    challenge: int
    slot: int
    seed: Digest
    earliest_deadline_round: int

    def encode(self) -> bytes:
        seed = bytes.fromhex(self.seed)
        return pack(
            "<QI32sQ", self.challenge, self.slot, seed, self.earliest_deadline_round
        )


class ProviderStatus(Struct):
    provider: int
    collateral: int
    owed_count: int
    owed_digest: Digest
    proved: Hex
    open_challenges: list[OpenChallenge]

    def encode(self) -> bytes:
        return (
            pack("<IQI", self.provider, self.collateral, self.owed_count)
            + bytes.fromhex(self.owed_digest)
            + encode_bytes(bytes.fromhex(self.proved))
            + encode_list(challenge.encode() for challenge in self.open_challenges)
        )


class StatusProof(Struct):
    status: ProviderStatus
    path: list[Digest]


class CertifiedStatus(Struct):
    certified: CertifiedCheckpoint
    statuses: list[StatusProof]


class MissedChallenge(Struct, frozen=True, gc=False):
    challenge: int
    slot: int
    period: int
    provider: int


class VerdictChunk(Struct):
    slots: list[int] | None = None
    challenges: list[MissedChallenge] | None = None


def encode_slot_chunk(slots: list[int]) -> bytes:
    return b"\0" + encode_list(pack("<I", slot) for slot in slots)


def encode_challenge_chunk(misses: list[MissedChallenge]) -> bytes:
    return b"\1" + encode_list(pack("<QIII", *astuple(miss)) for miss in misses)


class VerdictProof(Struct):
    certified: CertifiedCheckpoint
    chunk: VerdictChunk
    path: list[Digest]


class Slash(Struct, frozen=True, gc=False):
    sequence: int
    slot: int
    period: int
    provider: int
    amount: int
    challenge: int | None
    checkpoint: int

    def encode(self) -> bytes:
        challenge = None if self.challenge is None else pack("<Q", self.challenge)
        return (
            pack("<QIIIQ", *astuple(self)[:5])
            + encode_option(challenge)
            + pack("<Q", self.checkpoint)
        )


def decode_bitmap(bitmap: Hex) -> list[int]:
    """Returns the indexes of the bits that are set."""
    return [
        8 * index + bit
        for index, byte in enumerate(bytes.fromhex(bitmap))
        if byte
        for bit in range(8)
        if byte >> bit & 1
    ]
