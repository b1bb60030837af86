"""The tuples of a file with a tuple commitment, and their openings."""

from collections.abc import Sequence
from struct import pack, unpack

from blake3 import blake3

from .compact import ABSENT_NODE, CONTEXT, NODE_SIZE

WIDTH = 20
LAYER_COUNT = 20
SYMBOL_SIZE = 8
TUPLE_SIZE = WIDTH * SYMBOL_SIZE
TUPLE_LEVEL = 64


def hash_node(salt: bytes, height: int, index: int, payload: bytes) -> bytes:
    position = pack("<QQ", TUPLE_LEVEL + height, index)
    key = (CONTEXT + "node").encode()
    return blake3(salt + position + payload, key=key).digest(NODE_SIZE)


def compute_commitment(salt: bytes, tuple_index: int, opening: bytes) -> bytes:
    """Returns the commitment to which the opening of a tuple leads."""
    node = hash_node(salt, 0, tuple_index, opening[:TUPLE_SIZE])
    for height, start in enumerate(range(TUPLE_SIZE, len(opening), NODE_SIZE)):
        sibling = opening[start : start + NODE_SIZE]
        children = sibling + node if (tuple_index >> height) & 1 else node + sibling
        node = hash_node(salt, height + 1, tuple_index >> (height + 1), children)
    return salt + node


def compute_layout(size_bytes: int) -> tuple[int, int]:
    """Returns `row_symbols` and `band_count`."""
    symbol_count = -(-size_bytes // SYMBOL_SIZE)
    row_symbols = 1 << (-(-symbol_count // 2560) - 1).bit_length()
    return row_symbols, -(-symbol_count // (WIDTH * row_symbols))


def count_tuples(size_bytes: int) -> int:
    row_symbols, band_count = compute_layout(size_bytes)
    return LAYER_COUNT * band_count * row_symbols


class FileTuples:
    def __init__(self, file: bytes) -> None:
        self._file = file
        self._mask_key = blake3(file, derive_key_context=CONTEXT + "mask").digest()
        self._row_symbols, self._band_count = compute_layout(len(file))
        self.page_symbols = min(self._row_symbols, 2048)
        self.tuple_count = count_tuples(len(file))
        self._row_orders = [
            self._shuffle_indexes(0, layer, WIDTH * self._band_count)
            for layer in range(LAYER_COUNT)
        ]

    def _read_stream(self, domain: int, index: int, size: int) -> bytes:
        return blake3(pack("<BQ", domain, index), key=self._mask_key).digest(size)

    def _shuffle_indexes(self, domain: int, index: int, count: int) -> Sequence[int]:
        items = list(range(count))
        words = unpack(f"<{count}I", self._read_stream(domain, index, 4 * count))
        for position, word in enumerate(words):
            other = (word * (position + 1)) >> 32
            items[position], items[other] = items[other], items[position]
        return items

    def select_tuples(self, token: bytes, proof_sample_count: int) -> list[int]:
        count = -(-proof_sample_count // 8)
        words = unpack(f"<{count}Q", blake3(key=token).digest(8 * count))
        return [word % self.tuple_count for word in words]

    def build_group(self, group: int) -> list[bytes]:
        """Returns the masked tuples of `group`."""
        row_pages = self._row_symbols // self.page_symbols
        page_size = SYMBOL_SIZE * self.page_symbols
        band = group // row_pages
        layer, position = divmod(band, self._band_count)
        columns = []
        for member in range(WIDTH):
            row = self._row_orders[layer][WIDTH * position + member]
            pages = self._shuffle_indexes(1, WIDTH * band + member, row_pages)
            start = (row * row_pages + pages[group % row_pages]) * page_size
            page = self._file[start : start + page_size].ljust(page_size, b"\0")
            order = self._shuffle_indexes(2, WIDTH * group + member, self.page_symbols)
            starts = [SYMBOL_SIZE * symbol for symbol in order]
            columns.append([page[start : start + SYMBOL_SIZE] for start in starts])
        plain = b"".join(map(b"".join, zip(*columns, strict=True)))
        mask = int.from_bytes(self._read_stream(3, group, len(plain)))
        masked = (int.from_bytes(plain) ^ mask).to_bytes(len(plain))
        offsets = range(0, len(masked), TUPLE_SIZE)
        return [masked[offset : offset + TUPLE_SIZE] for offset in offsets]

    def compute_root(self, salt: bytes) -> bytes:
        groups = range(self.tuple_count // self.page_symbols)
        payloads = [item for group in groups for item in self.build_group(group)]
        height = 0
        while True:
            nodes = [hash_node(salt, height, *item) for item in enumerate(payloads)]
            if len(nodes) == 1:
                return nodes[0]
            nodes += [ABSENT_NODE] * (len(nodes) % 2)
            payloads = list(map(bytes.__add__, nodes[::2], nodes[1::2]))
            height += 1
