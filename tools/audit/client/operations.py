"""The operations of the market, its authority and the providers, with their encodings."""

from struct import pack
from typing import Literal

from msgspec import Struct
from msgspec.structs import asdict, astuple

from .formats import (
    Digest,
    Hex,
    Member,
    SlotContent,
    encode_bytes,
    encode_list,
    encode_option,
    encode_optional_u32,
    encode_optional_u64,
    encode_slots,
)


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


class ProviderRecord(Struct):
    public_key: Digest
    collateral: int


class RegisterProvider(Struct, tag="register_provider"):
    provider: int
    record: ProviderRecord

    def encode(self) -> bytes:
        key = bytes.fromhex(self.record.public_key)
        return pack("<BI32sQ", 0, self.provider, key, self.record.collateral)


class CustomerRecord(Struct):
    public_key: Digest
    challenge_quota: int


class RegisterCustomer(Struct, tag="register_customer"):
    customer: int
    record: CustomerRecord

    def encode(self) -> bytes:
        key = bytes.fromhex(self.record.public_key)
        return pack("<BI32sI", 1, self.customer, key, self.record.challenge_quota)


class CancelUpgrade(Struct, tag="cancel_upgrade"):
    def encode(self) -> bytes:
        return bytes([7])


class Deposit(Struct, tag="deposit"):
    provider: int
    amount: int
    reference: Digest

    def encode(self) -> bytes:
        reference = bytes.fromhex(self.reference)
        return pack("<BIQ", 9, self.provider, self.amount) + reference


class EndGrace(Struct, tag="end_grace"):
    def encode(self) -> bytes:
        return bytes([10])


class SetSlotCustomer(Struct, tag="set_slot_customer"):
    customer: int | None
    slots: list[int]

    def encode(self) -> bytes:
        return (
            bytes([11]) + encode_optional_u32(self.customer) + encode_slots(self.slots)
        )


class SetQuota(Struct, tag="set_quota"):
    customer: int
    challenge_quota: int
    extent_quota: int

    def encode(self) -> bytes:
        return pack("<BIII", 12, *astuple(self))


class RefundSlash(Struct, tag="refund_slash"):
    slash_sequence: int
    provider: int
    amount: int
    reason: str

    def encode(self) -> bytes:
        return pack("<BQIQ", 13, *astuple(self)[:3]) + encode_bytes(
            self.reason.encode()
        )


class Approval(Struct):
    public_key: Digest
    signature: Hex


class RotateKey(Struct, tag="rotate_key"):
    account: dict[Literal["provider", "customer"], int]
    key_index: int
    public_key: Digest
    signature: Hex
    approval: Approval

    def encode_request(self) -> bytes:
        """Returns the value whose tagged hash both keys sign."""
        [(role, identifier)] = self.account.items()
        key = bytes.fromhex(self.public_key)
        return pack("<?IB", role == "customer", identifier, self.key_index) + key

    def encode(self) -> bytes:
        signatures = self.signature + "".join(astuple(self.approval))
        return bytes([14]) + self.encode_request() + bytes.fromhex(signatures)


class SetAuthority(Struct, tag="set_authority"):
    threshold: int
    public_keys: list[Digest]

    def encode(self) -> bytes:
        keys = encode_list(map(bytes.fromhex, self.public_keys))
        return bytes([0, self.threshold]) + keys


class RotateMarketKey(Struct, tag="rotate_market_key"):
    public_key: Digest

    def encode(self) -> bytes:
        return bytes([1]) + bytes.fromhex(self.public_key)


class WithdrawnTotal(Struct):
    provider: int
    withdrawn_total: int


class SetWithdrawnTotal(Struct, tag="set_withdrawn_total"):
    totals: list[WithdrawnTotal]

    def encode(self) -> bytes:
        return bytes([2]) + encode_list(
            pack("<IQ", *astuple(total)) for total in self.totals
        )


class ProposeCommittee(Struct, tag="propose_committee"):
    committee_digest: Digest
    validators: list[Member]

    def encode(self) -> bytes:
        members = encode_list(member.encode() for member in self.validators)
        return bytes([3]) + bytes.fromhex(self.committee_digest) + members


class ProposeParameters(Struct, tag="propose_parameters"):
    committee_digest: Digest
    slash_amount: int | None = None
    eviction_miss_count: int | None = None
    provider_extent_limit: int | None = None

    def encode(self) -> bytes:
        return (
            bytes([4])
            + bytes.fromhex(self.committee_digest)
            + encode_optional_u64(self.slash_amount)
            + encode_optional_u32(self.eviction_miss_count)
            + encode_optional_u32(self.provider_extent_limit)
        )


class CancelProposal(Struct, tag="cancel_proposal"):
    kind: Literal["committee", "parameters"]

    def encode(self) -> bytes:
        return bytes([5, self.kind == "parameters"])


def encode_optional_slots(slots: list[int] | None) -> bytes:
    return encode_option(None if slots is None else encode_slots(slots))


class ScheduleRelease(Struct, tag="schedule_release"):
    slots: list[int] | None = None

    def encode(self) -> bytes:
        return bytes([0]) + encode_optional_slots(self.slots)


class CancelRelease(Struct, tag="cancel_release"):
    slots: list[int] | None = None

    def encode(self) -> bytes:
        return bytes([1]) + encode_optional_slots(self.slots)


class RequestWithdrawal(Struct, tag="request_withdrawal"):
    amount: int

    def encode(self) -> bytes:
        return pack("<BQ", 2, self.amount)


class ScheduleMaintenance(Struct, tag="schedule_maintenance"):
    round_count: int

    def encode(self) -> bytes:
        return pack("<BQ", 3, self.round_count)


class SetUrl(Struct, tag="set_url"):
    url: str | None = None

    def encode(self) -> bytes:
        url = None if self.url is None else self.url.encode()
        return bytes([4]) + encode_option(None if url is None else encode_bytes(url))


# The market operations that the load driver sends.
Operation = (
    AddCollateral
    | AssignSlot
    | MoveSlot
    | ReleaseSlot
    | ScheduleUpgrade
    | AdoptCompactScheme
)
MarketOperation = (
    Operation
    | RegisterProvider
    | RegisterCustomer
    | CancelUpgrade
    | Deposit
    | EndGrace
    | SetSlotCustomer
    | SetQuota
    | RefundSlash
    | RotateKey
)
AuthorityAction = (
    SetAuthority
    | RotateMarketKey
    | SetWithdrawnTotal
    | ProposeCommittee
    | ProposeParameters
    | CancelProposal
)
ProviderAction = (
    ScheduleRelease | CancelRelease | RequestWithdrawal | ScheduleMaintenance | SetUrl
)
# The JSON of an enumeration: the name of a variant without fields, or the fields under the name.
Variant = str | dict[str, dict[str, object]]


def tag_variant(variant: Variant) -> dict[str, object]:
    """Returns `variant` in the form from which msgspec converts a tagged union."""
    if isinstance(variant, str):
        return {"type": variant}
    [(name, fields)] = variant.items()
    return {**fields, "type": name}


def build_json(operation: Operation) -> dict[str, object]:
    return {str(operation.__struct_config__.tag): asdict(operation)}
