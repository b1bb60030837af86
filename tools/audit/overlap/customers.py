"""Customers that challenge samples and extents, one that floods, and a thief of a replaced key."""

import asyncio
from itertools import count

import aiohttp
from blake3 import blake3
from nacl.signing import SigningKey

from ..client.api import ValidatorClient
from ..client.chain import Submission, verify_condition
from ..client.compact import CONTEXT, EXTENT_SIZE
from ..client.extents import unmask_extent, verify_extent
from ..client.formats import PublishedExtent, ResponseId, SlotContent
from ..monitor import SUBMIT_TIMEOUT_SECONDS
from .plan import (
    BYZANTINE_VALIDATOR,
    FLOODING_CUSTOMER,
    RETRIEVED_SLOTS,
    RETRIEVING_CUSTOMER,
    SAMPLING_CUSTOMER,
    TRAP_SLOT,
    Plan,
)
from .record import Delivery, Filing
from .view import View

LIFETIME_ROUNDS = 100
DUPLICATE_PROBABILITY = 0.1


class Customers:
    def __init__(
        self,
        view: View,
        plan: Plan,
        session: aiohttp.ClientSession,
        keys: dict[int, list[SigningKey]],
        contents: list[SlotContent],
    ) -> None:
        """`keys` has the keys of each customer whose rotations are certified."""
        self._view = view
        self._plan = plan
        self._session = session
        self._keys = keys
        self._contents = contents
        self._random = plan.create_random("customers")
        self._nonces = count(0, 1024)
        self.is_flooding = False

    def _choose_client(self) -> ValidatorClient:
        return self._view.choose_client(self._session, self._random)

    async def _file_challenges(
        self, customer: int, slots: list[int], nonce: int, signed: Submission
    ) -> Filing | None:
        """Resubmits after an unknown result, and sometimes after a known one."""
        view, filing = self._view, None
        for _ in range(1 if customer == FLOODING_CUSTOMER else 5):
            client = self._choose_client()
            async with view.guard_request(client, SUBMIT_TIMEOUT_SECONDS):
                results, *_ = await client.submit_batch([signed])
                for offset, result in enumerate(results):
                    if (
                        result.challenge is not None
                        and client.index != BYZANTINE_VALIDATOR
                    ):
                        filing = Filing(
                            customer,
                            nonce + offset,
                            slots[offset],
                            view.generation,
                            result.challenge,
                        )
                        view.record.filings.append(filing)
            if filing and self._random.random() > DUPLICATE_PROBABILITY:
                break
            await asyncio.sleep(1)
        return filing

    async def _challenge_slots(
        self, customer: int, key: SigningKey, slots: list[int]
    ) -> None:
        nonce, expiry_round = next(self._nonces), self._view.round + LIFETIME_ROUNDS
        signed = self._view.chain.sign_challenges(
            key, customer, slots, nonce, expiry_round
        )
        await self._file_challenges(customer, slots, nonce, signed)

    def _draw_slots(self, slot_count: int, exponent: int) -> list[int]:
        """A higher `exponent` prefers the lowest slots, which the daemons have."""
        limit = len(self._contents)
        slots = (
            int(self._random.random() ** exponent * limit) for _ in range(slot_count)
        )
        return [
            -slot % limit if self._random.random() < 0.05 else slot
            for slot in slots
            if slot not in (TRAP_SLOT, limit - TRAP_SLOT)
        ]

    async def _fetch_extent(
        self, challenge: int, slot: int, extent_index: int
    ) -> str | None:
        """Returns None once each honest validator has been ready and has lacked the extent."""
        view, lacking = self._view, set[int]()
        while remaining := set(view.list_honest()) - lacking:
            client = view.create_client(
                self._session, self._random.choice(list(remaining))
            )
            async with view.guard_request(client):
                try:
                    path = f"challenges/{challenge}/extent"
                    extent = await client.get_json(path, PublishedExtent)
                except aiohttp.ClientResponseError as error:
                    if error.status == 404 and view.get_phase(client.index) == "ready":
                        lacking.add(client.index)
                    raise
                if (extent.slot, extent.extent_index) != (slot, extent_index):
                    return "0" * 64
                masked = verify_extent(
                    self._contents[slot], extent_index, bytes.fromhex(extent.proof)
                )
                file = self._plan.derive_file(slot)
                mask_key = blake3(file, derive_key_context=CONTEXT + "mask").digest()
                return blake3(unmask_extent(mask_key, extent_index, masked)).hexdigest()
            await asyncio.sleep(0.3)
        return None

    async def _retrieve_extent(self) -> None:
        view, slot = self._view, self._random.choice(RETRIEVED_SLOTS)
        if slot >= len(self._contents):
            return
        extent_index = (
            self._random.randrange(self._contents[slot].size_bytes) // EXTENT_SIZE
        )
        customer, nonce, loss_count = (
            RETRIEVING_CUSTOMER,
            next(self._nonces),
            view.loss_count,
        )
        signed = view.chain.sign_extent_challenge(
            self._keys[customer][-1],
            customer,
            slot,
            extent_index,
            nonce,
            view.round + LIFETIME_ROUNDS,
        )
        filing = await self._file_challenges(customer, [slot], nonce, signed)
        if filing is None:
            return
        challenge, info = filing.challenge, None
        while info is None:
            await asyncio.sleep(1)
            if view.get_checkpoint().closed_challenge_end > challenge:
                client = self._choose_client()
                async with view.guard_request(client):
                    info = await client.get_verdict(ResponseId(challenge))
                    verify_condition(
                        info.proof.details is not None, f"{info} has no details"
                    )
        if info.verdict == "answered":
            # Further faults and handovers then precede the request.
            await asyncio.sleep(self._random.uniform(0, 30))
            digest = await self._fetch_extent(challenge, slot, extent_index)
            view.record.deliveries.append(
                Delivery(
                    slot,
                    extent_index,
                    digest,
                    challenge,
                    filing.generation,
                    view.loss_count > loss_count,
                )
            )

    async def send_requests(self) -> None:
        """Sends 80 sampled challenges a second and an extent challenge every second."""
        async with asyncio.TaskGroup() as tasks:
            for tick in count():
                await asyncio.sleep(0.2)
                *replaced_keys, key = self._keys[SAMPLING_CUSTOMER]
                tasks.create_task(
                    self._challenge_slots(
                        SAMPLING_CUSTOMER, key, self._draw_slots(16, 3)
                    )
                )
                if self.is_flooding:
                    key, slots = (
                        self._keys[FLOODING_CUSTOMER][-1],
                        self._draw_slots(500, 6),
                    )
                    tasks.create_task(
                        self._challenge_slots(FLOODING_CUSTOMER, key, slots)
                    )
                if (
                    tick % 5
                    or self._view.get_checkpoint().get_extension().protocol_version < 5
                ):
                    continue
                tasks.create_task(self._retrieve_extent())
                if replaced_keys:
                    key = self._random.choice(replaced_keys)
                    self._view.record.stolen_key_request_count += 1
                    tasks.create_task(
                        self._challenge_slots(SAMPLING_CUSTOMER, key, [TRAP_SLOT])
                    )
