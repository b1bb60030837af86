"""The file tree of the `compact` scheme, and its evidence."""

from struct import pack, unpack

from blake3 import blake3

from .formats import SlotContent

CONTEXT = "proofledger/v3/compact-tree/"
LEAF_SIZE = 32
NODE_SIZE = 16
ABSENT_NODE = bytes(NODE_SIZE)
EXTENT_LEVEL = 11
EXTENT_SIZE = LEAF_SIZE << EXTENT_LEVEL


class CompactTree:
    """Holds the masked file and all its nodes in memory."""

    def __init__(self, file: bytes) -> None:
        salt_input = blake3(file).digest() + pack("<Q", len(file))
        self._salt = blake3(salt_input, derive_key_context=CONTEXT + "salt").digest(
            NODE_SIZE
        )
        mask_key = blake3(file, derive_key_context=CONTEXT + "mask").digest()
        starts = range(0, max(1, len(file)), LEAF_SIZE)
        size = len(starts) * LEAF_SIZE
        mask = int.from_bytes(blake3(key=mask_key).digest(size))
        masked = (int.from_bytes(file.ljust(size, b"\0")) ^ mask).to_bytes(size)
        self._leaves = [masked[start : start + LEAF_SIZE] for start in starts]
        # The levels below the root, each padded to an even length.
        self._levels: list[list[bytes]] = []
        nodes = self._hash_level(self._leaves)
        while len(nodes) > 1:
            nodes += [ABSENT_NODE] * (len(nodes) % 2)
            self._levels.append(nodes)
            nodes = self._hash_level(list(map(bytes.__add__, nodes[::2], nodes[1::2])))
        self.content = SlotContent((self._salt + nodes[0]).hex(), len(file))

    def _hash_level(self, payloads: list[bytes]) -> list[bytes]:
        prefix = self._salt + pack("<Q", len(self._levels))
        key = (CONTEXT + "node").encode()
        return [
            blake3(prefix + pack("<Q", index) + payload, key=key).digest(NODE_SIZE)
            for index, payload in enumerate(payloads)
        ]

    def open_samples(self, token: bytes, sample_count: int) -> bytes:
        """Returns the openings of the leaves that `token` selects."""
        parts = []
        words = blake3(key=token).digest(8 * sample_count)
        for word in unpack(f"<{sample_count}Q", words):
            index = word % len(self._leaves)
            parts.append(self._leaves[index])
            parts += (
                nodes[(index >> level) ^ 1] for level, nodes in enumerate(self._levels)
            )
        return b"".join(parts)

    def open_extent(self, extent_index: int) -> bytes:
        """Returns the proof of an extent, up to its root link."""
        parts = self._leaves[extent_index << EXTENT_LEVEL :][: 1 << EXTENT_LEVEL]
        for height, nodes in enumerate(self._levels[EXTENT_LEVEL:]):
            parts.append(nodes[(extent_index >> height) ^ 1])
        return b"".join(parts)
