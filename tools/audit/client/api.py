"""The JSON API of one validator. Every verifiable answer is verified before it is returned."""

from collections.abc import AsyncIterator, Callable
from typing import Generic, TypeVar

import aiohttp
from msgspec import Struct, json
from msgspec.structs import asdict
from nacl.signing import SigningKey

from . import formats
from .chain import Chain, Submission, verify_condition, verify_opening
from .formats import Checkpoint, Obligation, ProofId
from .openings import OpeningEvent
from .receipts import CertifiedReceipt

T = TypeVar("T")
MAX_CREDENTIALS_PER_REQUEST = 16
MAX_PROVIDERS_PER_REQUEST = 1024
# After one of these, ask again or ask another validator. A submission may still count.
TRANSPORT_ERRORS = (aiohttp.ClientError, TimeoutError)


class ItemResult(Struct):
    status: str
    reason: str | None = None
    challenge: int | None = None

    def is_retryable(self) -> bool:
        return self.reason in {
            "overloaded",
            "not_ready",
            "undecided",
            "future_period",
            "unknown_challenge",
            "expiry_too_far",
            "future_sequence",
            "in_grace",
            "provider_in_maintenance",
            "too_many_operations",
            "unknown_key",
        }


class SubmitResponse(Struct):
    results: list[ItemResult]
    receipt: formats.Receipt | None
    # Earlier releases lack this field.
    certified_receipts: list[CertifiedReceipt] = []


class HeartbeatResponse(Struct):
    unauthenticated_providers: list[int]


class HeartbeatStatus(Struct, frozen=True):
    weight: int = 0


class ConsensusStatus(Struct):
    phase: str
    round: int
    backfill_checkpoint_count: int
    heartbeats: HeartbeatStatus = HeartbeatStatus()


class LedgerStatus(Struct):
    checkpoint_index: int
    settled_checkpoint_index: int
    period: int
    market_sequence: int
    postponed_rounds: int = 0


class NodeStatus(Struct):
    certified_checkpoint_index: int
    consensus: ConsensusStatus
    ledger: LedgerStatus


class PeerStatus(Struct):
    validator: int
    has_equivocated: bool


class CertificateTiming(Struct):
    closed_round: int
    certified_round: int


class CheckpointInfo(Struct):
    checkpoint: Checkpoint
    certificate: formats.Certificate | None
    timing: CertificateTiming | None


class VerdictInfo(Struct):
    verdict: str
    proof: formats.VerdictProof
    slash: formats.Slash | None = None
    slash_proof: formats.SlashProof | None = None


class ProviderInfo(Struct):
    provider: int
    debt: int = 0


class SlotHistoryEntry(Struct):
    period: int
    verdict: str
    time_ms: int
    slash: formats.Slash | None = None
    provider: int | None = None


class ClosedChallenge(Struct, gc=False):
    challenge: int
    slot: int
    verdict: str


class ChallengeInfo(formats.OpenChallenge, kw_only=True):
    provider: int


class Page(Struct, Generic[T]):
    items: list[T]
    next_cursor: int | None


class ValidatorClient:
    def __init__(
        self, session: aiohttp.ClientSession, chain: Chain, index: int, url: str = ""
    ) -> None:
        """A validator that is not in genesis needs its `url`."""
        self.index = index
        self._session = session
        self._chain = chain
        self._url = (url or chain.validators[index].api_url).rstrip("/") + "/v1/"

    async def get_json(self, path: str, body_type: type[T]) -> T:
        async with self._session.get(self._url + path) as response:
            body = await response.read()
        response.raise_for_status()
        return json.decode(body, type=body_type)

    async def get_status(self) -> NodeStatus:
        return await self.get_json("status", NodeStatus)

    async def list_items(
        self,
        path: str,
        page_type: type[Page[T]],
        predicate: Callable[[T], bool] = lambda _: True,
    ) -> list[T]:
        """Returns the items of a paged list that precede the first to fail `predicate`."""
        items: list[T] = []
        cursor: int | None = 0
        while cursor is not None:
            page = await self.get_json(f"{path}?cursor={cursor}&limit=10000", page_type)
            for item in page.items:
                if not predicate(item):
                    return items
                items.append(item)
            cursor = page.next_cursor
        return items

    async def submit_batch(
        self,
        submissions: list[Submission],
        is_certified: bool = False,
        is_delayed: bool = False,
    ) -> tuple[list[ItemResult], set[Obligation], list[CertifiedReceipt]]:
        """Returns one result per item, the plain receipt's obligations and the certified receipts."""
        signed = [
            {"body": item.body, "signature": item.signature} for item in submissions
        ]
        async with self._session.post(
            self._url + "submissions",
            params={
                "certified": str(is_certified).lower(),
                "is_delayed": str(is_delayed).lower(),
            },
            data=json.encode({"submissions": signed}),
            headers={"Content-Type": "application/json"},
        ) as response:
            body = await response.read()
        response.raise_for_status()
        answer = json.decode(body, type=SubmitResponse)
        for certified in answer.certified_receipts:
            self._chain.verify_certified_receipt(certified, submissions)
        obligations = set()
        if answer.receipt:
            signer = answer.receipt.validator
            verify_condition(
                signer == self.index, f"unexpected receipt signer {signer}"
            )
            obligations = self._chain.verify_receipt(answer.receipt)
        return answer.results, obligations, answer.certified_receipts

    async def send_heartbeat(
        self, providers: list[int], keys: dict[int, SigningKey]
    ) -> list[int]:
        """Shows a credential for each of `keys`. Returns the unauthenticated providers."""
        headers = [("Content-Type", "application/json")]
        for provider, key in keys.items():
            credential = self._chain.sign_credential(key, provider, self.index)
            headers.append(("Proofledger-Credential", credential))
        async with self._session.post(
            self._url + "heartbeats",
            data=json.encode({"providers": providers}),
            headers=headers,
        ) as response:
            body = await response.read()
        response.raise_for_status()
        return json.decode(body, type=HeartbeatResponse).unauthenticated_providers

    async def follow_handovers(self) -> list[formats.Handover]:
        """Call this after an `UnknownCommitteeError`."""
        handovers = await self.list_items("handovers", Page[formats.Handover])
        for handover in handovers:
            self._chain.verify_handover(handover)
        return handovers

    async def get_latest_checkpoint(self) -> Checkpoint:
        certified = await self.get_json(
            "certificates/latest", formats.CertifiedCheckpoint
        )
        return self._chain.verify_checkpoint(certified)

    async def get_certified_statuses(
        self, providers: list[int]
    ) -> tuple[Checkpoint, list[formats.ProviderStatus]]:
        path = "certified-status?providers=" + ",".join(map(str, providers))
        answer = await self.get_json(path, formats.CertifiedStatus)
        self._chain.verify_statuses(answer)
        statuses = [proof.status for proof in answer.statuses]
        difference = set(providers) ^ {status.provider for status in statuses}
        verify_condition(not difference, f"omitted or added providers {difference}")
        return answer.certified.checkpoint, statuses

    async def get_certified_offers(self, provider: int) -> formats.CertifiedOffers:
        path = f"providers/{provider}/certified-offers"
        answer = await self.get_json(path, formats.CertifiedOffers)
        self._chain.verify_offers(answer)
        served = answer.proof.status.provider
        verify_condition(served == provider, f"got the offers of provider {served}")
        return answer

    async def get_verdict(self, obligation: Obligation) -> VerdictInfo:
        if isinstance(obligation, ProofId):
            path = f"periods/{obligation.period}/slots/{obligation.slot}/verdict"
        else:
            path = f"challenges/{obligation.challenge}/verdict"
        info = await self.get_json(path, VerdictInfo)
        verify_condition(
            self._chain.verify_verdict(obligation, info.proof) == info.verdict,
            f"verdict {info.verdict} for {obligation} contradicts its proof",
        )
        if info.slash and info.slash_proof:
            self._chain.verify_slash(info.slash, info.slash_proof)
        elif info.slash:
            verify_condition(not info.proof.details, f"{info.slash} has no slash_proof")
        return info

    async def stream_challenges(
        self, providers: list[int], cursor: int
    ) -> AsyncIterator[ChallengeInfo]:
        """Yields this validator's unverified claims until its stream ends."""
        async for data in self._stream_events("challenges", providers, cursor):
            yield json.decode(data, type=ChallengeInfo)

    async def stream_openings(
        self, providers: list[int], cursor: int
    ) -> AsyncIterator[ChallengeInfo]:
        """Yields the endorsed openings until the stream ends. Statuses show the others."""
        batch = None
        async for data in self._stream_events("openings", providers, cursor):
            event = json.decode(data, type=OpeningEvent)
            if event.endorsed:
                batch = self._chain.verify_endorsements(event.endorsed)
            if event.path is not None:
                opening = event.opening
                verify_opening(opening, event.path, batch)
                yield ChallengeInfo(**asdict(opening.terms), provider=opening.provider)

    async def _stream_events(
        self, name: str, providers: list[int], cursor: int
    ) -> AsyncIterator[bytes]:
        async with self._session.get(
            f"{self._url}{name}/stream",
            params={"providers": ",".join(map(str, providers)), "cursor": cursor},
            timeout=aiohttp.ClientTimeout(connect=2, sock_read=6),
            raise_for_status=True,
        ) as response:
            async for line in response.content:
                if line.startswith(b"event: error") or not line.endswith(b"\n"):
                    return
                if line.startswith(b"data:"):
                    yield line[5:]
