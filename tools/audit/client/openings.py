"""The events of the opening stream, with their binary encoding."""

from struct import pack

from msgspec import Struct

from .formats import Digest, EpochIdentity, Hex, OpenChallenge, SlotContent, hash_tagged


class SeededOpening(Struct):
    provider: int
    content: SlotContent
    terms: OpenChallenge

    def encode(self) -> bytes:
        return pack("<I", self.provider) + self.content.encode() + self.terms.encode()


class OpeningBatch(Struct):
    identity: EpochIdentity
    first_sequence: int
    openings_root: Digest

    def compute_digest(self) -> Digest:
        fields = pack("<Q32s", self.first_sequence, bytes.fromhex(self.openings_root))
        return hash_tagged("opening-batch", self.identity.encode() + fields, version=5)


class EndorsedBatch(Struct):
    batch: OpeningBatch
    signers: Hex
    signatures: list[Hex]


class OpeningEvent(Struct):
    opening: SeededOpening
    path: list[Digest] | None = None
    endorsed: EndorsedBatch | None = None
