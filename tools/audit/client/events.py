"""The events of the market's permanent log, with their binary encoding."""

from struct import pack
from typing import cast

from msgspec import Struct, convert

from .formats import (
    Digest,
    encode_list,
    encode_option,
    encode_optional_u32,
    encode_optional_u64,
)
from .operations import (
    AuthorityAction,
    MarketOperation,
    ProviderAction,
    Variant,
    tag_variant,
)

SLOT_CHANGE_REASONS = [
    "accepted",
    "released",
    "evicted",
    "insufficient_collateral",
    "notice_ended",
    "customer_changed",
    "migrated",
]
# The rejections that use a sequence number, which are the only ones with an event.
REJECTION_CODES = {
    "wrong_provider": 7,
    "unknown_provider": 16,
    "invalid_public_key": 18,
    "limit_exceeded": 19,
    "unexpected_version": 21,
    "duplicate_key": 23,
    "too_many_offers": 26,
    "duplicate_deposit": 28,
    "conflicting_deposit": 29,
    "invalid_authority": 33,
    "invalid_maintenance": 35,
    "unknown_slash": 38,
    "duplicate_refund": 39,
    "invalid_proposal": 41,
    "no_pending_proposal": 42,
}


class MarketSigned(Struct):
    key_index: int
    operation: Variant

    def decode_operation(self) -> MarketOperation:
        return cast(
            MarketOperation, convert(tag_variant(self.operation), MarketOperation)
        )

    def encode(self) -> bytes:
        return bytes([0, self.key_index]) + self.decode_operation().encode()


class AuthoritySigned(Struct):
    signers: list[Digest]
    operation: Variant

    def decode_operation(self) -> AuthorityAction:
        return cast(
            AuthorityAction, convert(tag_variant(self.operation), AuthorityAction)
        )

    def encode(self) -> bytes:
        signers = encode_list(map(bytes.fromhex, self.signers))
        return bytes([1]) + signers + self.decode_operation().encode()


class ProviderSigned(Struct):
    provider: int
    key_index: int
    operation: Variant

    def decode_operation(self) -> ProviderAction:
        return cast(
            ProviderAction, convert(tag_variant(self.operation), ProviderAction)
        )

    def encode(self) -> bytes:
        return (
            pack("<BIB", 2, self.provider, self.key_index)
            + self.decode_operation().encode()
        )


class SignedOperation(Struct):
    market: MarketSigned | None = None
    authority: AuthoritySigned | None = None
    provider: ProviderSigned | None = None

    def get_variant(self) -> MarketSigned | AuthoritySigned | ProviderSigned:
        [variant] = filter(None, [self.market, self.authority, self.provider])
        return variant


class OperationEvent(Struct):
    sequence: int
    signed: SignedOperation
    rejection: str | None

    def encode(self) -> bytes:
        code = bytes([REJECTION_CODES[self.rejection]]) if self.rejection else None
        return (
            pack("<BQ", 0, self.sequence)
            + self.signed.get_variant().encode()
            + encode_option(code)
        )


class SlotChange(Struct):
    slot: int
    provider: int | None
    customer: int | None
    previous_provider: int | None
    previous_customer: int | None
    reason: str

    def encode(self) -> bytes:
        accounts = (
            self.provider,
            self.customer,
            self.previous_provider,
            self.previous_customer,
        )
        return (
            pack("<BI", 1, self.slot)
            + b"".join(map(encode_optional_u32, accounts))
            + bytes([SLOT_CHANGE_REASONS.index(self.reason)])
        )


class Withdrawal(Struct):
    provider: int
    amount: int
    withdrawn_total: int
    added_debt: int

    def encode(self) -> bytes:
        return pack(
            "<BIQQQ",
            2,
            self.provider,
            self.amount,
            self.withdrawn_total,
            self.added_debt,
        )


class EventBody(Struct):
    operation: OperationEvent | None = None
    slot_changed: SlotChange | None = None
    withdrawal: Withdrawal | None = None

    def get_variant(self) -> OperationEvent | SlotChange | Withdrawal:
        [variant] = filter(None, [self.operation, self.slot_changed, self.withdrawal])
        return variant


class Event(Struct):
    sequence: int
    period: int
    time_ms: int | None
    body: EventBody

    def encode(self) -> bytes:
        return (
            pack("<QI", self.sequence, self.period)
            + encode_optional_u64(self.time_ms)
            + self.body.get_variant().encode()
        )
