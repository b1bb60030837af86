"""The JSON types of the API, with the Borsh encodings and hashes of docs/reference/formats.md."""

from collections.abc import Iterable
from struct import pack
from typing import Annotated, Literal, NamedTuple

from blake3 import blake3
from msgspec import Meta, Struct
from msgspec.structs import astuple

Hex = str
# Without the length check, bytes could move between adjacent fields of an encoding.
Digest = Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
LATEST_VERSION = 6
CHUNK_SIZE = 1024
SLASHES_PER_LEAF = 32
PROOF_SCHEMES = ["token", "merkle", "compact"]


def encode_bytes(value: bytes) -> bytes:
    return pack("<I", len(value)) + value


def encode_list(elements: Iterable[bytes]) -> bytes:
    encoded = list(elements)
    return pack("<I", len(encoded)) + b"".join(encoded)


def encode_option(value: bytes | None) -> bytes:
    return b"\0" if value is None else b"\1" + value


def encode_optional_u64(value: int | None) -> bytes:
    return encode_option(None if value is None else pack("<Q", value))


def encode_optional_u32(value: int | None) -> bytes:
    return encode_option(None if value is None else pack("<I", value))


def encode_challenge(challenge: int, extension: bytes | None, tag: int = 1) -> bytes:
    if extension is None:
        return pack("<Q", challenge)
    return b"\xff" * 8 + pack("<QB", challenge, tag) + extension


def encode_slots(slots: list[int]) -> bytes:
    return encode_list(pack("<I", slot) for slot in slots)


def hash_tagged(tag: str, value: bytes, version: int = 1) -> Hex:
    prefix = encode_bytes(f"proofledger/v{version}/{tag}".encode())
    return blake3(prefix + value).hexdigest()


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
    # Only under the `compact` scheme.
    proof_sample_count: int = 0
    response_sample_count: int = 0
    # Only from version 5. An absent one has its default.
    max_pause_rounds: int | None = None
    heartbeat_sample_size: int | None = None
    exit_notice_periods: int | None = None
    unbonding_periods: int | None = None
    provider_extent_limit: int | None = None

    def get_max_pause_rounds(self) -> int:
        if self.max_pause_rounds is None:
            return 32 * self.response_window_rounds
        return self.max_pause_rounds

    def get_provider_extent_limit(self) -> int:
        if self.provider_extent_limit is None:
            window_ms = self.response_window_rounds * self.min_round_interval_ms
            return min(4096, -(-window_ms // 1000))
        return self.provider_extent_limit

    def encode(self) -> bytes:
        *values, pause_rounds, sample_size, notice, unbonding, extents = astuple(self)
        signatures = ["real", "simulated"].index(self.signatures)
        prefix = b""
        if {pause_rounds, sample_size, notice, unbonding, extents} != {None}:
            prefix = b"\5" + encode_optional_u64(pause_rounds)
            for count in sample_size, notice, unbonding, extents:
                prefix += encode_optional_u32(count)
        return (
            prefix
            + bytes([signatures, PROOF_SCHEMES.index(self.proof_scheme)])
            + (pack("<II", *values[-2:]) if self.proof_scheme == "compact" else b"")
            + pack("<I9QI", *values[2:-2])
        )


class ValidatorEntry(Struct):
    name: str
    stake: int
    public_key: Hex
    transport_public_key: Hex
    bls_public_key: Hex
    bls_proof_of_possession: Hex
    api_url: str

    def encode_keys(self) -> bytes:
        return bytes.fromhex(
            self.public_key + self.transport_public_key + self.bls_public_key
        )

    def encode(self) -> bytes:
        return (
            encode_bytes(self.name.encode())
            + pack("<Q", self.stake)
            + self.encode_keys()
            + bytes.fromhex(self.bls_proof_of_possession)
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


class Incarnation(Struct, frozen=True, gc=False):
    generation: int
    incarnation_id: Digest

    def encode(self) -> bytes:
        return pack("<I", self.generation) + bytes.fromhex(self.incarnation_id)


class EpochIdentity(Struct, frozen=True, gc=False):
    epoch: int
    generation: int
    incarnation_id: Digest
    committee_digest: Digest

    def get_incarnation(self) -> Incarnation:
        return Incarnation(self.generation, self.incarnation_id)

    def encode(self) -> bytes:
        digests = bytes.fromhex(self.incarnation_id + self.committee_digest)
        return pack("<II", self.epoch, self.generation) + digests


class Restart(Struct):
    kind: Literal["migration", "recovery"]
    incarnation: Incarnation

    def encode(self) -> bytes:
        return bytes([self.kind == "recovery"]) + self.incarnation.encode()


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


class Evidence(NamedTuple):
    scheme: Literal["token", "compact", "extent"]
    value: bytes

    def encode(self) -> bytes:
        value = self.value if self.scheme == "token" else encode_bytes(self.value)
        return bytes([[*PROOF_SCHEMES, "extent"].index(self.scheme)]) + value

    def build_json(self) -> dict[str, Hex]:
        return {self.scheme: self.value.hex()}


class Receipt(Struct):
    validator: int
    obligations: list[TaggedObligation]
    signature: Hex
    identity: EpochIdentity | None = None


class ClosedPeriod(Struct):
    period: int
    is_void: bool
    slot_count: int


class SnapshotSummary(Struct):
    state_digest: Digest
    byte_count: int


class ScheduledUpgrade(Struct):
    protocol_version: int
    first_period: int


class CheckpointTiming(Struct):
    closed_round: int
    saturated_rounds: int
    period_opened_round: int
    closed_period_deadline: int | None = None

    def encode(self) -> bytes:
        deadline = encode_optional_u64(self.closed_period_deadline)
        return pack("<QQQ", *astuple(self)[:3]) + deadline


class RecoveryPoint(Struct):
    commit_round: int
    commit_time_ms: int


class RunningDigests(Struct):
    events: Digest
    slashes: Digest
    periods: Digest


class CheckpointLogs(Struct):
    event_start: int
    event_count: int
    event_bytes: int
    events_digest: Digest
    earlier: RunningDigests

    def encode(self) -> bytes:
        digests = self.events_digest + "".join(astuple(self.earlier))
        return pack("<QQQ", *astuple(self)[:3]) + bytes.fromhex(digests)


class CheckpointExtension(Struct):
    epoch: int
    protocol_version: int
    opening_count: int
    postponed_rounds: int = 0
    next_epoch: Digest | None = None
    details_root: Digest | None = None
    scheduled_upgrade: ScheduledUpgrade | None = None
    timing: CheckpointTiming | None = None
    recovery_points: tuple[RecoveryPoint, ...] = ()
    identity: EpochIdentity | None = None
    restart: Restart | None = None
    logs: CheckpointLogs | None = None

    def get_tag(self) -> int | None:
        """Returns the tag of a format in which `snapshot` is an option."""
        if self.identity:
            return 6
        return 5 if self.recovery_points else 4 if self.timing else None

    def is_well_formed(self) -> bool:
        """Returns whether the encoding has every field."""
        if self.identity is None:
            return self.restart is None and self.logs is None
        return self.identity.epoch == self.epoch and not self.recovery_points

    def encode(self) -> bytes:
        upgrade = self.scheduled_upgrade
        tail = self.timing.encode() if self.timing else b""
        if self.identity:
            tail = encode_option(tail or None) + self.identity.encode()
            tail += encode_option(self.restart.encode() if self.restart else None)
            tail += encode_option(self.logs.encode() if self.logs else None)
        elif points := self.recovery_points:
            tail = encode_option(tail or None) + pack("<I", len(points))
            tail += b"".join(pack("<QQ", *astuple(point)) for point in points)
        return (
            pack("<II", self.epoch, self.protocol_version)
            + encode_option(bytes.fromhex(self.next_epoch) if self.next_epoch else None)
            + encode_option(
                bytes.fromhex(self.details_root) if self.details_root else None
            )
            + pack("<Q", self.opening_count)
            + encode_option(pack("<II", *astuple(upgrade)) if upgrade else None)
            + pack("<Q", self.postponed_rounds)
            + tail
        )


VERSION_1_EXTENSION = CheckpointExtension(0, 1, 0, 0)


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
    extension: CheckpointExtension | None = None

    def get_extension(self) -> CheckpointExtension:
        """Returns `extension`, or the values that its absence implies."""
        return self.extension or VERSION_1_EXTENSION

    def get_timing(self) -> CheckpointTiming:
        """Returns `extension.timing`, or the values that its absence implies."""
        deadline = self.round if self.closed_period else None
        return self.get_extension().timing or CheckpointTiming(
            self.round, 0, self.commit_round, deadline
        )

    def compute_deadline(self, parameters: Parameters) -> int:
        """Returns a lower bound on the deadline of `period`."""
        postponed_rounds = self.get_extension().postponed_rounds
        return (self.period + 1) * parameters.period_rounds + postponed_rounds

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
            bytes([tag, bool(snapshot)])
            if (tag := self.get_extension().get_tag())
            else bytes([bool(snapshot) + 2 * bool(self.extension)]),
            bytes.fromhex(snapshot.state_digest) + pack("<Q", snapshot.byte_count)
            if snapshot
            else b"",
            self.extension.encode() if self.extension else b"",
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


class Member(Struct):
    id: int
    entry: ValidatorEntry

    def encode(self) -> bytes:
        return pack("<H", self.id) + self.entry.encode()


def compute_committee_digest(members: Iterable[Member]) -> Hex:
    encoded = (
        pack("<HQ", member.id, member.entry.stake) + member.entry.encode_keys()
        for member in members
    )
    return hash_tagged("committee", encode_list(encoded), version=5)


class SchemeRange(Struct):
    slot_end: int
    scheme: str


class EpochDescriptor(Struct):
    index: int
    protocol_version: int
    first_round: int
    first_checkpoint: int
    parameters: Parameters
    validators: list[Member]
    earlier_schemes: list[SchemeRange]
    incarnation: Incarnation | None = None

    def compute_digest(self) -> Hex:
        encoded = (
            (b"\xff" * 4 + self.incarnation.encode() if self.incarnation else b"")
            + pack("<IIQQ", *astuple(self)[:4])
            + self.parameters.encode()
            + encode_list(member.encode() for member in self.validators)
            + encode_list(
                pack("<IB", entry.slot_end, PROOF_SCHEMES.index(entry.scheme))
                for entry in self.earlier_schemes
            )
        )
        return hash_tagged("epoch", encoded, version=2)


class Handover(Struct):
    certified: CertifiedCheckpoint
    next_epoch: EpochDescriptor


class Opening(Struct, frozen=True, gc=False):
    first_challenge: int
    last_challenge: int
    challenge_count: int
    sequence: int | None

    def encode(self) -> bytes:
        return pack("<QQI", *astuple(self)[:3]) + encode_optional_u64(self.sequence)


class Announcement(Struct):
    deadline_round: int
    saturated_rounds: int


class ChallengeTiming(Struct):
    seeded_round: int | None = None
    announcement: Announcement | None = None

    def encode(self) -> bytes:
        announcement = self.announcement
        return encode_optional_u64(self.seeded_round) + encode_option(
            pack("<QQ", *astuple(announcement)) if announcement else None
        )


class OpenChallenge(Struct):
    challenge: int
    slot: int
    seed: Digest
    earliest_deadline_round: int
    opening: Opening | None = None
    timing: ChallengeTiming | None = None
    extent_index: int | None = None

    def get_sequence(self) -> int | None:
        """Returns the identifier in the challenge stream, or None without a seed."""
        return self.opening.sequence if self.opening else self.challenge

    def encode(self) -> bytes:
        opening = self.opening.encode() if self.opening else None
        if self.extent_index is not None:
            timing = self.timing.encode() if self.timing else None
            extensions = encode_option(opening) + encode_option(timing)
            extensions += pack("<Q", self.extent_index)
            prefix = encode_challenge(self.challenge, extensions, tag=3)
        elif self.timing:
            extensions = encode_option(opening) + self.timing.encode()
            prefix = encode_challenge(self.challenge, extensions, tag=2)
        else:
            prefix = encode_challenge(self.challenge, opening)
        return prefix + pack(
            "<I32sQ", self.slot, bytes.fromhex(self.seed), self.earliest_deadline_round
        )


class SlotContent(Struct, frozen=True, gc=False):
    commitment: Digest
    size_bytes: int

    def encode(self) -> bytes:
        return bytes.fromhex(self.commitment) + pack("<Q", self.size_bytes)


class OwedSlot(Struct, gc=False):
    slot: int
    content: SlotContent


def compute_owed_digest(slots: Iterable[OwedSlot]) -> Hex:
    encoded = (pack("<I", owed.slot) + owed.content.encode() for owed in slots)
    return hash_tagged("owed-slots", encode_list(encoded))


class Offer(Struct, frozen=True, gc=False):
    slot: int
    content: SlotContent
    provider: int
    sequence: int
    origin: str
    is_accepted: bool

    def encode(self) -> bytes:
        origin = ["market", "insufficient_collateral"].index(self.origin)
        return (
            pack("<I", self.slot)
            + self.content.encode()
            + pack("<IQB?", self.provider, self.sequence, origin, self.is_accepted)
        )


class OfferSummary(Struct):
    count: int
    accepted_count: int
    digest: Digest
    pending_deposit: int

    def encode(self) -> bytes:
        digest = bytes.fromhex(self.digest)
        return pack(
            "<II32sQ", self.count, self.accepted_count, digest, self.pending_deposit
        )


class ListedKey(Struct):
    public_key: Digest
    key_index: int
    activated_round: int

    def encode(self) -> bytes:
        return bytes.fromhex(self.public_key) + pack("<BQ", *astuple(self)[1:])


class ReleaseSummary(Struct):
    slot_count: int
    first_period: int
    last_period: int


class WithdrawalRequest(Struct):
    amount: int
    period: int


class MaintenanceInterval(Struct):
    start_round: int
    end_round: int


class ProviderLifecycle(Struct):
    rotated_key: ListedKey | None = None
    releases: ReleaseSummary | None = None
    withdrawal: WithdrawalRequest | None = None
    withdrawn_total: int = 0
    maintenance: MaintenanceInterval | None = None

    def encode(self) -> bytes:
        def encode_fields(layout: str, value: Struct | None) -> bytes:
            return encode_option(pack(layout, *astuple(value)) if value else None)

        return (
            encode_option(self.rotated_key.encode() if self.rotated_key else None)
            + encode_fields("<III", self.releases)
            + encode_fields("<QI", self.withdrawal)
            + pack("<Q", self.withdrawn_total)
            + encode_fields("<QQ", self.maintenance)
        )


class ProviderStatus(Struct):
    provider: int
    collateral: int
    owed_count: int
    owed_digest: Digest
    proved: Hex
    open_challenges: list[OpenChallenge]
    offers: OfferSummary | None = None
    registered_key: Hex | None = None
    is_heartbeat_required: bool = False
    lifecycle: ProviderLifecycle | None = None

    def encode(self) -> bytes:
        key = self.registered_key
        extension = encode_option(bytes.fromhex(key) if key else None) + pack(
            "?", self.is_heartbeat_required
        )
        return (
            (b"\xfd\xff\xff\xff" + self.lifecycle.encode() if self.lifecycle else b"")
            + (b"\xfe\xff\xff\xff" + extension if any(extension) else b"")
            + (b"\xff" * 4 + self.offers.encode() if self.offers else b"")
            + pack("<IQI", self.provider, self.collateral, self.owed_count)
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


class CertifiedOffers(Struct):
    certified: CertifiedCheckpoint
    proof: StatusProof
    offers: list[Offer]


class MissedChallenge(Struct, frozen=True, gc=False):
    challenge: int
    slot: int
    period: int
    provider: int
    first_challenge: int | None = None

    def encode(self) -> bytes:
        first = (
            None if self.first_challenge is None else pack("<Q", self.first_challenge)
        )
        return encode_challenge(self.challenge, first) + pack(
            "<III", self.slot, self.period, self.provider
        )


class VerdictChunk(Struct):
    slots: list[int] | None = None
    challenges: list[MissedChallenge] | None = None

    def encode(self) -> bytes:
        if self.slots is None:
            return encode_challenge_chunk(self.challenges or [])
        return encode_slot_chunk(self.slots)


def encode_slot_chunk(slots: list[int]) -> bytes:
    return b"\0" + encode_slots(slots)


def encode_challenge_chunk(misses: list[MissedChallenge]) -> bytes:
    return b"\1" + encode_list(miss.encode() for miss in misses)


class SlotDetails(Struct):
    unowed_slots: Hex
    missing_providers: list[int]
    states_root: Digest | None = None


class ChallengedExtent(Struct, frozen=True, gc=False):
    challenge: int
    slot: int
    extent_index: int


class ExtentDetails(Struct):
    slots_digest: Digest
    extents: list[ChallengedExtent]


class PublishedExtent(Struct):
    challenge: int
    slot: int
    content: SlotContent
    extent_index: int
    proof: Hex


class DetailChunk(Struct):
    unowed_slots: Hex = ""
    challenged_slots: Digest | None = None
    slots: SlotDetails | None = None
    challenged_extents: ExtentDetails | None = None

    def get_slots_digest(self) -> Digest | None:
        details = self.challenged_extents
        return details.slots_digest if details else self.challenged_slots

    def list_extents(self) -> list[ChallengedExtent]:
        return self.challenged_extents.extents if self.challenged_extents else []

    def get_unowed_bitmap(self) -> Hex:
        return (self.slots or self).unowed_slots

    def encode_slots(self) -> bytes:
        bitmap = encode_bytes(bytes.fromhex(self.get_unowed_bitmap()))
        if (details := self.slots) is None:
            return b"\0" + bitmap
        return (
            bytes([2 + bool(details.states_root)])
            + bitmap
            + encode_slots(details.missing_providers)
            + bytes.fromhex(details.states_root or "")
        )

    def encode_challenges(self) -> bytes:
        digest = bytes.fromhex(self.get_slots_digest() or "")
        if self.challenged_extents is None:
            return b"\1" + digest
        extents = (pack("<QIQ", *astuple(extent)) for extent in self.list_extents())
        return b"\4" + digest + encode_list(extents)


class SlotState(Struct, frozen=True, gc=False):
    provider: int | None
    customer: int | None
    commitment: Digest
    size_bytes: int

    def encode(self) -> bytes:
        return (
            encode_optional_u32(self.provider)
            + encode_optional_u32(self.customer)
            + SlotContent(self.commitment, self.size_bytes).encode()
        )


class SlotStateProof(Struct):
    state: SlotState
    path: list[Digest]


class DetailProof(Struct):
    chunk: DetailChunk
    path: list[Digest]
    challenged_slots: list[int]
    slot_state: SlotStateProof | None = None


class VerdictProof(Struct):
    certified: CertifiedCheckpoint
    chunk: VerdictChunk
    path: list[Digest]
    details: DetailProof | None = None


class Slash(Struct, frozen=True, gc=False):
    sequence: int
    slot: int
    period: int
    provider: int
    amount: int
    challenge: int | None
    checkpoint: int
    time_ms: int | None = None

    def encode(self) -> bytes:
        has_challenge, has_time = self.challenge is not None, self.time_ms is not None
        return (
            pack("<QIIIQB", *astuple(self)[:5], has_challenge + 2 * has_time)
            + (pack("<Q", self.challenge) if has_challenge else b"")
            + pack("<Q", self.checkpoint)
            + (pack("<Q", self.time_ms) if has_time else b"")
        )


def encode_slashes(slashes: list[Slash]) -> bytes:
    return encode_list(slash.encode() for slash in slashes)


class SlashLeaf(Struct):
    index: int
    path: list[Digest]


class SlashProof(Struct):
    certified: CertifiedCheckpoint
    slashes: list[Slash]
    leaf: SlashLeaf | None = None


def decode_bitmap(bitmap: Hex) -> list[int]:
    """Returns the indexes of the bits that are set."""
    return [
        8 * index + bit
        for index, byte in enumerate(bytes.fromhex(bitmap))
        if byte
        for bit in range(8)
        if byte >> bit & 1
    ]
