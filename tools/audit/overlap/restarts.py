"""Runs `migrate`, `recover` and `history import` as the guides say, while the faults continue."""

import asyncio
import re
import shutil

from .committee import Committee
from .faults import wait_for_recovery
from .market import Market
from .plan import DAEMON_PROVIDERS, Plan
from .validators import Validators
from .view import StepError, View, wait_until

# Longer than the grace of a recovery that has lost no period.
GRACE_ROUNDS = 120


def parse_number(pattern: str, text: str) -> int:
    match = re.search(pattern, text, re.MULTILINE)
    return int(match[1]) if match else -1


class Restarts:
    def __init__(
        self,
        view: View,
        plan: Plan,
        validators: Validators,
        market: Market,
        committee: Committee,
    ) -> None:
        self._view = view
        self._validators = validators
        self._market = market
        self._committee = committee
        self._random = plan.create_random("restarts")

    async def _run_on_disk(self, index: int, *arguments: str) -> None:
        """Runs a command that changes a validator's files. Power fails during it, and after it."""
        undo_log = self._validators.get_undo_log(index)
        for crash_text in [*self._random.choice(["", "/", "//"]), ""]:
            undo_log.set_control(0, crash_text, crash_interval=20)
            command = await self._market.try_command(
                *arguments, f"--config={index}.toml", environment=undo_log.environment
            )
            self._view.record.reverted_page_count += undo_log.revert_writes(
                self._random
            )
            if command.error_code is None:
                return
            if command.error_code != "killed":
                break
        raise StepError(f"{arguments} failed for validator {index}: {command.message}")

    async def _restart_chain(
        self, action: str, indexes: list[int], is_lossy: bool = False, *options: str
    ) -> None:
        """All validators are stopped. Those outside `indexes` take no part, and return later."""
        view, market = self._view, self._market
        directory = f"restart-{view.generation + 1}"
        (market.directory / directory).mkdir()
        exports = {index: f"{directory}/{index}.export" for index in indexes}
        positions = []
        for index, export in exports.items():
            output = await market.run_command(
                action, "export", f"--config={index}.toml", f"--output={export}"
            )
            positions.append(
                (parse_number(r"^certified +checkpoint (\d+)", output), index)
            )
        bundle = f"{directory}/bundle"
        output = await market.run_command(
            action,
            "prepare",
            f"--config={max(positions)[1]}.toml",
            f"--output={bundle}",
            *exports.values(),
        )
        if action == "recover":
            base = parse_number(r"^base +checkpoint (\d+)", output)
            options += (f"--checkpoint={base}",)
        for index in indexes:
            await self._run_on_disk(index, action, "apply", bundle, *options)
        view.generation, view.round = view.generation + 1, 0
        view.statuses.clear()
        view.impaired = set(view.validators) - set(indexes)
        view.record.restart_kinds.append(
            "migration" if action == "migrate" else "recovery"
        )
        if is_lossy:
            view.record.lossy_generations.add(view.generation)

    def _draw_participants(self) -> list[int]:
        """In half of the draws, one validator is absent."""
        validators = self._view.validators
        return sorted(
            self._random.sample(
                validators, len(validators) - self._random.randint(0, 1)
            )
        )

    async def _end_grace(self) -> None:
        await self._market.apply_operation("end-grace")

    async def migrate_network(self) -> None:
        view, market, validators = self._view, self._market, self._validators
        await view.wait_for_next_period()
        await asyncio.sleep(self._random.uniform(0, 17))
        async with validators.disk_lock:
            with validators.stop(view.validators, is_power_loss=True):
                await self._restart_chain("migrate", self._draw_participants())
                for index in view.impaired:
                    validators.replace_disk(index, None)
                validators.use_new_release()
            await view.wait_for_rounds(self._random.randint(0, GRACE_ROUNDS))
            market.commands.binary = market.binary
            for provider in DAEMON_PROVIDERS:
                market.restart_daemon(provider)
            await self._end_grace()
            await wait_for_recovery(view, list(view.impaired))

    async def recover_lost_disks(self) -> None:
        """Two honest disks or none are lost while a change of stakes is pending.

        The others hold more than 1/3 of stake, so no receipt and no certificate is lost.
        """
        view, market, validators = self._view, self._market, self._validators
        lost = self._random.sample(
            self._committee.list_honest_members(), self._random.choice([0, 2, 2])
        )
        for index in lost:
            await validators.copy_backup(index, "backup")
        stakes = await self._committee.propose_stake()
        await asyncio.sleep(self._random.uniform(0, 30))
        async with validators.disk_lock:
            with validators.stop(view.validators, is_power_loss=True):
                for index in lost:
                    validators.replace_disk(
                        index, self._random.choice([None, "backup"])
                    )
                await self._restart_chain(
                    "recover", view.validators if lost else self._draw_participants()
                )
            await view.wait_for_rounds(0)
            async with market.lock:
                await self._end_grace()
            await wait_for_recovery(view, list(view.impaired))
        await self._committee.wait_for_committee(stakes)

    async def _start_on_backups(self, indexes: list[int]) -> None:
        """Each node must detect its backup, also across a power loss, so that nothing is certified."""
        view = self._view
        for _ in range(2):
            for _ in range(self._random.randint(10, 60)):
                await asyncio.sleep(0.1)
                for index in view.list_honest():
                    if view.get_phase(index) == "ready":
                        message = f"validator {index} is ready on a backup of an earlier period"
                        view.record.misjudged_disks.append(message)
            with self._validators.stop(indexes, is_power_loss=True):
                view.statuses.clear()

    async def _delete_released_files(self) -> int:
        """Releases two further slots, and returns a period in which nobody owes any released one."""
        view, market = self._view, self._market
        async with market.lock:
            for _ in range(2):
                await market.release_slot()
            slots = list(market.released_slots)
        await view.wait_for_rounds(0)
        await view.wait_for_next_period()
        checkpoint = view.get_checkpoint()
        # The challenges of a released slot are owed until they close.
        await wait_until(
            lambda: (
                view.get_checkpoint().closed_challenge_end >= checkpoint.challenge_count
            ),
            f"the close of challenge {checkpoint.challenge_count}",
        )
        for slot in slots:
            market.delete_file(slot)
        return checkpoint.period

    async def recover_from_backups(self) -> None:
        """The disks are lost, with a period in which files were deleted, and perhaps with a change of stakes."""
        view, market, validators = self._view, self._market, self._validators
        genesis_file, stakes = market.directory / "genesis.json", market.stakes
        genesis = genesis_file.read_bytes()
        await view.wait_for_rounds(20)
        async with validators.disk_lock:
            # No peer's block reveals a backup if all are from one moment.
            is_simultaneous = self._random.random() < 0.7
            with validators.stop(
                view.validators if is_simultaneous else [], is_power_loss=False
            ):
                for index in view.validators:
                    await validators.copy_backup(index, "backup")
        is_committee_lost = self._random.random() < 0.3
        proposed = await self._committee.propose_stake() if is_committee_lost else None
        period = await self._delete_released_files()
        if proposed:
            await self._committee.wait_for_committee(proposed)
        async with validators.disk_lock, market.lock:
            await market.pay_withdrawals()
            await wait_for_recovery(
                view, view.list_honest(), period, settling_rounds=20
            )
            # An absent validator keeps the history that is abandoned.
            indexes = view.validators if proposed else self._draw_participants()
            absent = sorted(set(view.validators) - set(indexes))
            view.impaired |= set(view.validators)
            view.loss_count += 1
            with validators.stop(absent, is_power_loss=True):
                with validators.stop(indexes, is_power_loss=False):
                    await asyncio.sleep(1.5)
                    for index in indexes:
                        is_restored = index == indexes[0] or self._random.random() < 0.9
                        validators.replace_disk(
                            index, "backup" if is_restored else None
                        )
                    view.statuses.clear()
                    genesis_file.write_bytes(genesis)
                if self._random.random() < 0.7:
                    with view.record_step("start_on_backups", indexes):
                        await self._start_on_backups(indexes)
                with validators.stop(indexes, is_power_loss=True):
                    options = ["--abandon-committee"] if proposed else []
                    await self._restart_chain("recover", indexes, True, *options)
            await view.wait_for_rounds(GRACE_ROUNDS)
            if proposed:
                market.stakes = stakes
                view.record.committees.pop()
                with view.record_step("abandon_committee", []):
                    for provider in DAEMON_PROVIDERS:
                        market.restart_daemon(provider, "committee-v1.json")
            await market.repeat_lost_operations()
            await self._end_grace()
            await wait_for_recovery(view, absent)

    async def import_history(self) -> None:
        """Every validator loses its verdict history, and an archive restores it."""
        view, market, validators = self._view, self._market, self._validators
        archive = market.directory / "imported-archive"
        export = "history", "export", f"--output={archive}"
        async with validators.disk_lock:
            await market.run_command(*export, is_query=True)
            # The archive must reach the snapshot of a validator, so the chain halts first.
            with validators.stop(
                self._random.sample(view.list_honest(), 2), is_power_loss=True
            ):
                await asyncio.sleep(2)
                await market.run_command(*export, is_query=True)
                view.loss_count += 1
                with validators.stop(view.validators, is_power_loss=False):
                    for index in view.validators:
                        for path in validators.get_path(index).glob("history.*"):
                            path.unlink()
                    for index in self._random.sample(view.list_honest(), 3):
                        await self._run_on_disk(
                            index, "history", "import", str(archive)
                        )
                    view.statuses.clear()
            await wait_for_recovery(view, view.list_honest(), settling_rounds=0)
        shutil.rmtree(archive)
