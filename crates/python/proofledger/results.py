"""The types of the results that are not documents of the HTTP API."""

from typing import Literal, TypedDict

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


class ExtentChallenge(TypedDict):
    challenge: int
    extent_index: int
    result: Literal["open", "answered", "missing"]


class RetrievalReport(TypedDict):
    """Where the bytes of a stored file came from."""

    size_bytes: int
    was_present: bool
    """The output existed with the right content, so nothing was downloaded."""
    resumed_bytes: int
    downloaded_bytes: int
    escalated_bytes: int
    challenges: list[ExtentChallenge]
