"""Learns from certified statuses which slots a shard's providers owe in each period."""

import asyncio
from collections import defaultdict

from .client.api import Page
from .client.formats import (
    Checkpoint,
    Digest,
    OwedSlot,
    ProviderStatus,
    compute_owed_digest,
)
from .monitor import QUERY_TIMEOUT_SECONDS, Monitor
from .record import Balance


class OwedSlots:
    def __init__(
        self, monitor: Monitor, genesis_owners: dict[int, int], tasks: asyncio.TaskGroup
    ) -> None:
        self._monitor = monitor
        self._tasks = tasks
        slots = defaultdict(list)
        for slot, provider in genesis_owners.items():
            slots[provider].append(
                OwedSlot(slot, monitor.record.scenario.derive_content(slot))
            )
        self.by_digest: dict[Digest, list[int]] = {}
        for owed_slots in [], *slots.values():
            self._add_list(owed_slots)
        self._seen_statuses: set[tuple[int, int]] = set()
        # (period, provider, slots), once for each provider and period.
        self.updates: asyncio.Queue[tuple[int, int, list[int]]] = asyncio.Queue()

    def _add_list(self, slots: list[OwedSlot]) -> None:
        self.by_digest[compute_owed_digest(slots)] = [owed.slot for owed in slots]

    def apply_status(self, checkpoint: Checkpoint, status: ProviderStatus) -> None:
        period, provider = checkpoint.period, status.provider
        if (period, provider) not in self._seen_statuses:
            self._seen_statuses.add((period, provider))
            self._monitor.record.balances.append(
                Balance(provider, status.collateral, checkpoint.slash_count, period)
            )
            self._tasks.create_task(self._resolve_digest(period, status))

    async def _resolve_digest(self, period: int, status: ProviderStatus) -> None:
        """A list that does not match is requested again: it can be of another period."""
        monitor, provider = self._monitor, status.provider
        while status.owed_digest not in self.by_digest:
            client = monitor.choose_client()
            async with monitor.guard_request(client, QUERY_TIMEOUT_SECONDS):
                path = f"providers/{provider}/slots"
                self._add_list(await client.list_items(path, Page[OwedSlot]))
            await asyncio.sleep(0.05)
        slots = self.by_digest[status.owed_digest]
        owners = monitor.record.owners.setdefault(period, {})
        if shared := owners.keys() & slots:
            monitor.record.invalid_answers.append(
                f"slots {shared} have two providers in period {period}"
            )
        owners.update(dict.fromkeys(slots, provider))
        self.updates.put_nowait((period, provider, slots))
