"""Sends the heartbeats of a shard's sampled providers, as a gateway for all of them."""

import asyncio
import time

import aiohttp
from nacl.signing import SigningKey

from .client.api import MAX_CREDENTIALS_PER_REQUEST, ValidatorClient
from .client.formats import Checkpoint, ProviderStatus
from .monitor import QUERY_TIMEOUT_SECONDS, Monitor

INTERVAL_ROUNDS = 10
TIMEOUT_ROUNDS = 40


class Heartbeats:
    def __init__(self, monitor: Monitor, keys: dict[int, SigningKey]) -> None:
        """`keys` are the registered keys of the providers that take part."""
        self._monitor = monitor
        self._keys = keys
        self._round_seconds = monitor.chain.parameters.min_round_interval_ms / 1000
        self._sampled: set[int] = set()
        self._newest_index = 0
        self._newest_time = 0.0

    def apply_status(self, checkpoint: Checkpoint, status: ProviderStatus) -> None:
        if checkpoint.index < self._newest_index or status.provider not in self._keys:
            return
        if checkpoint.index > self._newest_index:
            self._newest_index, self._newest_time = checkpoint.index, time.monotonic()
        if status.is_heartbeat_required:
            self._sampled.add(status.provider)
        else:
            self._sampled.discard(status.provider)

    def _has_fresh_status(self) -> bool:
        """A poll is due 12 times per response window."""
        poll_rounds = self._monitor.chain.parameters.response_window_rounds / 12
        age_seconds = time.monotonic() - self._newest_time
        return age_seconds < (poll_rounds + TIMEOUT_ROUNDS) * self._round_seconds

    async def send_heartbeats(self, validator: int) -> None:
        """Uses one connection, because the gateway's accounts belong to it."""
        monitor, unauthenticated = self._monitor, list[int]()
        connector = aiohttp.TCPConnector(limit=1)
        async with aiohttp.ClientSession(connector=connector) as session:
            client = ValidatorClient(session, monitor.chain, validator)
            while True:
                if self._sampled and self._has_fresh_status():
                    shown = [min(self._keys), *unauthenticated]
                    keys = {
                        provider: self._keys[provider]
                        for provider in shown[:MAX_CREDENTIALS_PER_REQUEST]
                    }
                    async with monitor.guard_request(client, QUERY_TIMEOUT_SECONDS):
                        providers = sorted(self._sampled)
                        ignored = await client.send_heartbeat(providers, keys)
                        unauthenticated = [key for key in ignored if key in self._keys]
                await asyncio.sleep(INTERVAL_ROUNDS * self._round_seconds)
