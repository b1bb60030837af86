"""The Merkle trees whose roots a checkpoint holds."""

from blake3 import blake3

from .formats import Digest

PADDING = bytes(32)


def hash_leaf(value: bytes) -> bytes:
    return blake3(value, key=b"proofledger/v1/merkle-tree/leaf.").digest()


def hash_node(left: bytes, right: bytes) -> bytes:
    return blake3(left + right, key=b"proofledger/v1/merkle-tree/node.").digest()


def compute_root(values: list[bytes]) -> Digest:
    level = [hash_leaf(value) for value in values] or [PADDING]
    while len(level) > 1:
        level = list(map(hash_node, level[::2], [*level[1::2], PADDING]))
    return level[0].hex()


def follow_path(subtree_root: Digest, index: int, path: list[Digest]) -> Digest | None:
    """Returns the root of the tree, or None if `path` is too short for `index`."""
    node = bytes.fromhex(subtree_root)
    for sibling in map(bytes.fromhex, path):
        node = hash_node(sibling, node) if index % 2 else hash_node(node, sibling)
        index //= 2
    return None if index else node.hex()


def is_valid_path(value: bytes, index: int, path: list[Digest], root: Digest) -> bool:
    return follow_path(hash_leaf(value).hex(), index, path) == root
