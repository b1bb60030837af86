"""The types of the results that are not documents of the HTTP API."""

from typing import TypedDict

from proofledger import documents


class FileCommitment(TypedDict):
    content: documents.SlotContent
    """The commitment and the size, which the market needs to assign a slot."""
    mask_key: str | None
    """It is as secret as the file. Only the scheme `compact` has one."""


class MarketStatus(TypedDict):
    """Each count is also the next unused identifier."""

    provider_count: int
    customer_count: int
    slot_count: int
    market_sequence: int
