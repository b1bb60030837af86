"""Verifies and unmasks the proof of an extent."""

from struct import pack

from blake3 import blake3

from .chain import verify_condition
from .compact import (
    ABSENT_NODE,
    CONTEXT,
    EXTENT_LEVEL,
    EXTENT_SIZE,
    LEAF_SIZE,
    NODE_SIZE,
)
from .formats import SlotContent, hash_tagged
from .tuples import TUPLE_LEVEL, count_tuples


def hash_node(salt: bytes, level: int, index: int, payload: bytes) -> bytes:
    block = salt + pack("<QQ", level, index) + payload
    return blake3(block, key=(CONTEXT + "node").encode()).digest(NODE_SIZE)


def apply_root_link(salt: bytes, root: bytes, link: bytes, size_bytes: int) -> bytes:
    """Returns the second half of the commitment that `root` and `link` yield."""
    verify_condition(len(link) in (0, 32, 48), f"the root link has {len(link)} bytes")
    if link:
        digest = hash_tagged("keyed-commitment", salt + root + link[:32], version=4)
        root = bytes.fromhex(digest)[:NODE_SIZE]
    if link[32:]:
        level = TUPLE_LEVEL + (count_tuples(size_bytes) - 1).bit_length() + 1
        root = hash_node(salt, level, 0, link[32:] + root)
    return root


def verify_extent(content: SlotContent, extent_index: int, proof: bytes) -> bytes:
    """Returns the masked bytes of the file that `proof` shows, without padding."""
    commitment = bytes.fromhex(content.commitment)
    salt, index = commitment[:NODE_SIZE], extent_index << EXTENT_LEVEL
    leaf_count = max(1, -(-content.size_bytes // LEAF_SIZE))
    depth = (leaf_count - 1).bit_length()
    verify_condition(0 <= index < leaf_count, f"the file has no extent {extent_index}")
    offset = min(EXTENT_SIZE, (leaf_count - index) * LEAF_SIZE)
    link_offset = offset + NODE_SIZE * max(0, depth - EXTENT_LEVEL)
    verify_condition(len(proof) >= link_offset, f"the proof has {len(proof)} bytes")
    payloads = [
        proof[start : start + LEAF_SIZE] for start in range(0, offset, LEAF_SIZE)
    ]
    for level in range(depth + 1):
        nodes = [
            hash_node(salt, level, (index >> level) + position, payload)
            for position, payload in enumerate(payloads)
        ]
        root = nodes[0]
        if level >= EXTENT_LEVEL:
            sibling, offset = proof[offset : offset + NODE_SIZE], offset + NODE_SIZE
            nodes.insert(1 - (index >> level) % 2, sibling)
        nodes += [ABSENT_NODE] * (len(nodes) % 2)
        payloads = list(map(bytes.__add__, nodes[::2], nodes[1::2]))
    root = apply_root_link(salt, root, proof[link_offset:], content.size_bytes)
    verify_condition(
        salt + root == commitment, f"extent {extent_index} is not that of {content}"
    )
    return proof[: min(EXTENT_SIZE, content.size_bytes - extent_index * EXTENT_SIZE)]


def unmask_extent(mask_key: bytes, extent_index: int, masked: bytes) -> bytes:
    mask = blake3(key=mask_key).digest(len(masked), seek=extent_index * EXTENT_SIZE)
    return (int.from_bytes(masked) ^ int.from_bytes(mask)).to_bytes(len(masked))
