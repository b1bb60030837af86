"""Verifies the bulk proofs of slashes, events and a period's slots."""

from itertools import groupby
from typing import Generic, NamedTuple, TypeVar

from msgspec import Struct

from . import formats
from .chain import Chain, Verdict, verify_condition
from .events import Event
from .formats import CHUNK_SIZE, Digest, Slash
from .merkle import PADDING, compute_root, follow_path

Entry = TypeVar("Entry", Slash, Event)
ENTRIES_PER_LEAF = 32
CHUNKS_PER_GROUP = 16


class LogSegment(Struct, Generic[Entry]):
    entries: list[Entry]
    index: int
    path: list[Digest]


class LogProof(Struct, Generic[Entry]):
    earlier_digest: Digest | None
    segments: list[LogSegment[Entry]]
    certified: formats.CertifiedCheckpoint


class SlotGroup(Struct):
    index: int
    chunks: list[formats.VerdictChunk]
    path: list[Digest]
    detail_chunks: list[formats.DetailChunk]
    detail_path: list[Digest]
    states: list[formats.SlotState]


class PeriodGroups(Struct):
    certified: formats.CertifiedCheckpoint
    groups: list[SlotGroup]


class SlotResult(NamedTuple):
    slot: int
    verdict: Verdict
    state: formats.SlotState


def extend_digest(previous: Digest, value: Digest) -> Digest:
    if value == PADDING.hex():
        return previous
    return formats.hash_tagged(
        "running-digest", bytes.fromhex(previous + value), version=5
    )


def compute_segment_root(segment: LogSegment[Entry]) -> Digest:
    encoded = [entry.encode() for entry in segment.entries]
    leaves = [
        formats.encode_list(encoded[start : start + ENTRIES_PER_LEAF])
        for start in range(0, len(encoded), ENTRIES_PER_LEAF)
    ]
    root = follow_path(compute_root(leaves), segment.index, segment.path)
    verify_condition(
        bool(leaves and root), f"segment {segment.index} has no entries or a short path"
    )
    return root or ""


def verify_log(chain: Chain, proof: LogProof[Entry]) -> list[Entry]:
    """Returns the entries of `proof`, which are authentic but can have gaps."""
    checkpoint = chain.verify_checkpoint(proof.certified)
    roots = [root for root, _ in groupby(map(compute_segment_root, proof.segments))]
    entries = [entry for segment in proof.segments for entry in segment.entries]
    message = f"checkpoint {checkpoint.index} does not prove the segments of its log"
    verify_condition(bool(entries), message)
    logs = checkpoint.get_extension().logs
    if isinstance(entries[0], Slash):
        expected = checkpoint.slashes_digest, logs.earlier.slashes if logs else None
    else:
        expected = (logs.events_digest, logs.earlier.events) if logs else ("", None)
    if (digest := proof.earlier_digest) is None:
        verify_condition(roots == [expected[0]], message)
    else:
        for root in roots[:-1]:
            digest = extend_digest(digest, root)
        verify_condition((roots[-1], digest) == expected, message)
    return entries


def is_valid_group(
    index: int, leaves: list[bytes], path: list[Digest], root: Digest | None
) -> bool:
    node_index = (CHUNKS_PER_GROUP * index) >> (len(leaves) - 1).bit_length()
    return (
        bool(leaves and root)
        and follow_path(compute_root(leaves), node_index, path) == root
    )


def verify_groups(chain: Chain, answer: PeriodGroups) -> list[SlotResult]:
    """Returns the slots of an answer to `states=true`."""
    checkpoint = chain.verify_checkpoint(answer.certified)
    results = []
    for group in answer.groups:
        message = f"checkpoint {checkpoint.index} does not prove group {group.index}"
        leaves = [chunk.encode() for chunk in group.chunks]
        detail_leaves = [
            chunk.encode_challenges()
            if chunk.get_slots_digest()
            else chunk.encode_slots()
            for chunk in group.detail_chunks
        ]
        details_root = checkpoint.get_extension().details_root
        verify_condition(
            len(leaves) == len(detail_leaves)
            and is_valid_group(group.index, leaves, group.path, checkpoint.missing_root)
            and is_valid_group(
                group.index, detail_leaves, group.detail_path, details_root
            ),
            message,
        )
        for index, (chunk, detail_chunk) in enumerate(
            zip(group.chunks, group.detail_chunks)
        ):
            if (details := detail_chunk.slots) is None:
                continue
            states = group.states[index * CHUNK_SIZE : (index + 1) * CHUNK_SIZE]
            states_root = compute_root([state.encode() for state in states])
            verify_condition(states_root == details.states_root, message)
            first_slot = (group.index * CHUNKS_PER_GROUP + index) * CHUNK_SIZE
            verdicts: dict[int, Verdict] = {
                first_slot + offset: "not_owed"
                for offset in formats.decode_bitmap(details.unowed_slots)
            }
            verdicts |= dict.fromkeys(chunk.slots or [], "missing")
            results += [
                SlotResult(slot, verdicts.get(slot, "proved"), state)
                for slot, state in enumerate(states, first_slot)
            ]
    return results
