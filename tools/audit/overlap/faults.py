"""Draws faults at random. Several injectors run at once, so their faults overlap."""

import asyncio
from collections.abc import Awaitable, Callable
from itertools import product

from .customers import Customers
from .market import Market
from .plan import BYZANTINE_VALIDATOR, DAEMON_PROVIDERS, Plan
from .validators import Validators
from .view import View, wait_until

# A validator on an undetected backup counts as Byzantine for about 70 rounds.
SETTLING_ROUNDS = 80
# Parts of the paths at whose syncs a validator can lose power.
CRASH_TEXTS = [".period", "handover", "snapshot", "state", "history", "partial"]


class Injector:
    def __init__(
        self,
        view: View,
        plan: Plan,
        validators: Validators,
        market: Market,
        customers: Customers,
        name: str,
    ) -> None:
        self._view = view
        self._validators = validators
        self._market = market
        self._customers = customers
        self._random = plan.create_random(name)

    def _draw_validators(self, counts: list[int]) -> list[int]:
        validators = self._view.validators
        count = min(len(validators), self._random.choice(counts))
        return sorted(self._random.sample(validators, count))

    async def _sleep_randomly(self, max_seconds: float) -> None:
        await asyncio.sleep(self._random.uniform(0.2, max_seconds))

    async def _stop_validators(self, is_power_loss: bool) -> None:
        indexes = self._draw_validators([1, 1, 1, 1, 2, 3, 9])
        name = "power_loss" if is_power_loss else "kill"
        with (
            self._view.record_step(name, indexes),
            self._validators.stop(indexes, is_power_loss),
        ):
            await self._sleep_randomly(10 if len(indexes) == 1 else 2)

    async def kill_validators(self) -> None:
        await self._stop_validators(is_power_loss=False)

    async def cut_power(self) -> None:
        await self._stop_validators(is_power_loss=True)

    async def cut_power_at_sync(self) -> None:
        indexes, text = (
            self._draw_validators([1, 2, 9]),
            self._random.choice(CRASH_TEXTS),
        )
        if self._random.random() < 0.4:
            text = ".period"
        with (
            self._view.record_step("power_loss_at_sync", indexes),
            self._validators.impair_syncs(indexes, crash_text=text),
        ):
            await self._sleep_randomly(14 if text in CRASH_TEXTS[:2] else 5)

    async def pause_validators(self) -> None:
        indexes = self._draw_validators([1, 1, 1, 2])
        with self._view.record_step("pause", indexes), self._validators.pause(indexes):
            await self._sleep_randomly(8 if len(indexes) == 1 else 3)

    async def partition_network(self) -> None:
        side = self._draw_validators([1, 1, 2, 3])
        others = set(self._view.validators) - set(side)
        links = [*product(side, others), *product(others, side)]
        if self._random.random() < 0.3:
            links = self._random.sample(links, len(links) // 3)
        with (
            self._view.record_step("partition", side),
            self._validators.impair_links(dict.fromkeys(links)),
        ):
            await self._sleep_randomly(8 if len(side) == 1 else 4)

    async def delay_links(self) -> None:
        """A slow validator is also a late attester."""
        indexes = self._draw_validators([1, 2])
        links = product(indexes, self._view.validators)
        delay_ms = self._random.randint(100, 600)
        with (
            self._view.record_step("slow_links", indexes),
            self._validators.impair_links(dict.fromkeys(links, delay_ms)),
        ):
            await self._sleep_randomly(8)

    async def overload_network(self) -> None:
        """A flood of challenges meets slow disks."""
        indexes, delay_ms = self._draw_validators([3, 9]), self._random.randint(30, 250)
        with (
            self._view.record_step("overload", indexes),
            self._validators.impair_syncs(indexes, delay_ms),
        ):
            self._customers.is_flooding = True
            await self._sleep_randomly(6)
            self._customers.is_flooding = False

    async def restart_daemon(self) -> None:
        provider = self._random.choice(DAEMON_PROVIDERS)
        deleted_pattern = self._random.choice(["", "", "*"])
        with self._view.record_step("daemon_restart", []):
            self._market.restart_daemon(provider, deleted_pattern)

    async def _replace_disk(self, index: int, backup_period: int | None) -> None:
        view = self._view
        with view.record_step(
            "lost_disk" if backup_period is None else "stale_disk", [index]
        ):
            status = view.statuses.get(index)
            if backup_period is not None and (
                not status or status.ledger.period < backup_period + 2
            ):
                view.record.excused_validators.add(index)
            view.impaired.add(index)
            with self._validators.stop([index], is_power_loss=False):
                await self._sleep_randomly(3)
                self._validators.replace_disk(
                    index, None if backup_period is None else "single-backup"
                )
                view.statuses.pop(index, None)
            await wait_for_recovery(view, [index])

    async def replace_disks(self) -> None:
        """Wipes one member at a time, or restores its backup of up to 45 s earlier."""
        view, validators = self._view, self._validators
        while True:
            await self._sleep_randomly(10)
            members = self._market.stakes.keys() - {BYZANTINE_VALIDATOR}
            index, generation = self._random.choice(sorted(members)), view.generation
            backup_period = None
            if self._random.random() < 0.6:
                async with validators.disk_lock:
                    await validators.copy_backup(index, "single-backup")
                    backup_period = (
                        max(
                            [view.get_checkpoint().period + 1]
                            + [
                                status.ledger.period
                                for status in view.statuses.values()
                            ]
                        )
                        - 1
                    )
                await self._sleep_randomly(45)
            async with validators.disk_lock:
                # An earlier release's directory is refused.
                is_migrated = "migration" in view.record.restart_kinds[generation:]
                if index in self._market.stakes and not (
                    is_migrated or validators.is_old_release()
                ):
                    await self._replace_disk(index, backup_period)

    async def inject_faults(self) -> None:
        faults: dict[Callable[[], Awaitable[None]], int] = {
            self.kill_validators: 2,
            self.cut_power: 4,
            self.cut_power_at_sync: 3,
            self.pause_validators: 2,
            self.partition_network: 3,
            self.delay_links: 2,
            self.overload_network: 2,
            self.restart_daemon: 1,
        }
        view = self._view
        # The faults of an earlier release are not in question.
        await wait_until(lambda: not self._validators.is_old_release(), "the migration")
        while True:
            await self._sleep_randomly(12)
            # Half of the faults start near a deadline, where handovers also occur.
            if self._random.random() < 0.5:
                start_round = view.get_checkpoint().compute_deadline(
                    view.chain.parameters
                )
                start_round += self._random.randint(-25, 6)
                for _ in range(150):
                    await asyncio.sleep(0.1 * (view.round < start_round))
            [fault] = self._random.choices(list(faults), list(faults.values()))
            await fault()


async def wait_for_recovery(
    view: View,
    indexes: list[int],
    min_period: int = 0,
    settling_rounds: int = SETTLING_ROUNDS,
) -> None:
    """Returns when `indexes` hold the whole history and no longer count as faulty."""
    if not (remaining := set(indexes)):
        return

    def are_all_recovered() -> bool:
        for index in list(remaining):
            status = view.statuses.get(index)
            if index not in view.validators or (
                status
                and status.consensus.phase == "ready"
                and status.ledger.period >= min_period
                and not status.consensus.backfill_checkpoint_count
            ):
                remaining.remove(index)
        return not remaining

    await wait_until(are_all_recovered, f"the recovery of validators {indexes}")
    await view.wait_for_rounds(settling_rounds)
    view.impaired -= set(indexes)
