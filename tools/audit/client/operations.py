"""Market operations, with their binary and JSON encodings."""

from struct import pack

from msgspec import Struct
from msgspec.structs import asdict, astuple

from .formats import SlotContent


class SlotRecord(Struct):
    provider: int
    content: SlotContent


class AddCollateral(Struct, tag="add_collateral"):
    provider: int
    amount: int

    def encode(self) -> bytes:
        return pack("<BIQ", 2, self.provider, self.amount)


class AssignSlot(Struct, tag="assign_slot"):
    slot: int
    record: SlotRecord

    @property
    def provider(self) -> int:
        return self.record.provider

    def encode(self) -> bytes:
        return pack("<BII", 3, self.slot, self.provider) + self.record.content.encode()


class MoveSlot(Struct, tag="move_slot"):
    slot: int
    provider: int

    def encode(self) -> bytes:
        return pack("<BII", 4, self.slot, self.provider)


class ReleaseSlot(Struct, tag="release_slot"):
    slot: int

    def encode(self) -> bytes:
        return pack("<BI", 5, self.slot)


class ScheduleUpgrade(Struct, tag="schedule_upgrade"):
    protocol_version: int
    first_period: int

    def encode(self) -> bytes:
        return pack("<BII", 6, self.protocol_version, self.first_period)


class AdoptCompactScheme(Struct, tag="adopt_compact_scheme"):
    first_period: int
    proof_sample_count: int
    response_sample_count: int

    def encode(self) -> bytes:
        return pack("<BIII", 8, *astuple(self))


Operation = (
    AddCollateral
    | AssignSlot
    | MoveSlot
    | ReleaseSlot
    | ScheduleUpgrade
    | AdoptCompactScheme
)


def build_json(operation: Operation) -> dict[str, object]:
    return {str(operation.__struct_config__.tag): asdict(operation)}
