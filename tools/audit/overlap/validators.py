"""Validator processes whose faults overlap. Each fault is a context that undoes itself."""

import asyncio
import os
import shutil
import signal
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from ..local_network import LocalNetwork
from ..power_loss import UndoLog
from .plan import BYZANTINE_VALIDATOR, Plan
from .record import OverlapRecord


class Validators(LocalNetwork):
    def __init__(
        self,
        directory: Path,
        binary: Path,
        old_binary: Path | None,
        plan: Plan,
        record: OverlapRecord,
    ) -> None:
        super().__init__(
            directory, binary, old_binary, {BYZANTINE_VALIDATOR: plan.behaviors}
        )
        self._record = record
        self._random = plan.create_random("power")
        self._undo_logs: dict[int, UndoLog] = {}
        self._stop_counts: Counter[int] = Counter()
        self._pause_counts: Counter[int] = Counter()
        # The active faults of directed links: a delay in milliseconds, or None for a cut.
        self._link_faults: list[dict[tuple[int, int], int | None]] = []
        # Held while a validator's disk is lost or restored, and during a restart.
        self.disk_lock = asyncio.Lock()
        self.retired: set[int] = set()

    def list_active(self) -> list[int]:
        return [index for index in self.indexes if index not in self.retired]

    def is_old_release(self) -> bool:
        return self._old_binary is not None

    def use_new_release(self) -> None:
        self._old_binary = None

    def get_undo_log(self, index: int) -> UndoLog:
        """It covers the data directory and the records beside the key."""
        if index not in self._undo_logs:
            self._undo_logs[index] = UndoLog(self._directory, f"{index}.")
        return self._undo_logs[index]

    def get_path(self, index: int, suffix: str = "data") -> Path:
        return self._directory / f"{index}.{suffix}"

    def _get_environment(self, index: int) -> dict[str, str]:
        return os.environ | self.get_undo_log(index).environment

    def _send_links(self, index: int) -> None:
        links = []
        for peer in self.indexes:
            values = [fault.get((index, peer), 0) for fault in self._link_faults]
            delay_us = 1000 * sum(filter(None, values))
            links.append(
                {
                    "is_cut": None in values,
                    "delay_us": delay_us,
                    "jitter_us": delay_us // 4,
                }
            )
        with suppress(BrokenPipeError):
            self._send_control(index, links=links)

    def _kill_processes(self, indexes: list[int]) -> None:
        processes = {
            index: self._processes[index] for index in self._processes.keys() & indexes
        }
        with suppress(RuntimeError):
            self.kill_validators(*indexes)
        for index, process in processes.items():
            if process.returncode != -signal.SIGKILL and not self._has_followed_restart(
                index
            ):
                self._record.failures.append(
                    f"validator {index} exited with {process.returncode}"
                )

    def _has_followed_restart(self, index: int) -> bool:
        """With `--control-stdin`, a node exits instead of replacing its process."""
        # A backtrace can follow the error.
        log = self.get_path(index, "log").read_text()
        last_run = log.rpartition("restoring the state from disk")[2]
        error = last_run.partition("the node stopped in its sequencer thread")[2]
        return "from a manifest that this data directory has not applied" in error

    def _cut_power(self, indexes: list[int]) -> None:
        self._kill_processes(indexes)
        for index in indexes:
            undo_log = self.get_undo_log(index)
            self._record.reverted_page_count += undo_log.revert_writes(self._random)

    def update_processes(self) -> None:
        """Starts each validator that no fault stops. One that was killed at a sync loses power."""
        for index, process in list(self._processes.items()):
            if process.poll() is not None:
                self._cut_power([index])
        for index in self.list_active():
            if index not in self._processes and not self._stop_counts[index]:
                self.start_validators(index)
            if index in self._processes:
                self._send_links(index)
                is_paused = self._pause_counts[index]
                self._processes[index].send_signal(
                    signal.SIGSTOP if is_paused else signal.SIGCONT
                )

    @contextmanager
    def stop(self, indexes: list[int], is_power_loss: bool) -> Iterator[None]:
        # Another fault may be changing the files of a validator that is stopped already.
        running = [index for index in indexes if not self._stop_counts[index]]
        self._stop_counts.update(indexes)
        (self._cut_power if is_power_loss else self._kill_processes)(running)
        try:
            yield
        finally:
            self._stop_counts.subtract(indexes)

    @contextmanager
    def pause(self, indexes: list[int]) -> Iterator[None]:
        self._pause_counts.update(indexes)
        self.update_processes()
        try:
            yield
        finally:
            self._pause_counts.subtract(indexes)

    @contextmanager
    def impair_links(self, fault: dict[tuple[int, int], int | None]) -> Iterator[None]:
        self._link_faults.append(fault)
        self.update_processes()
        try:
            yield
        finally:
            self._link_faults.remove(fault)

    @contextmanager
    def impair_syncs(
        self, indexes: list[int], sync_delay_ms: int = 0, crash_text: str = ""
    ) -> Iterator[None]:
        for index in indexes:
            self.get_undo_log(index).set_control(sync_delay_ms, crash_text)
        try:
            yield
        finally:
            for index in indexes:
                self.get_undo_log(index).set_control()

    def retire_validator(self, index: int) -> None:
        self.retired.add(index)
        self._kill_processes([index])

    async def copy_backup(self, index: int, name: str) -> None:
        with self.stop([index], is_power_loss=False):
            backup = self.get_path(index, name)
            shutil.rmtree(backup, ignore_errors=True)
            ignored = shutil.ignore_patterns("before-restart-*", "abandoned-*")
            await asyncio.to_thread(
                shutil.copytree, self.get_path(index), backup, ignore=ignored
            )

    def replace_disk(self, index: int, backup_name: str | None) -> None:
        """The validator must be stopped. Its key's records stay."""
        self.get_undo_log(index).clear_entries()
        shutil.rmtree(self.get_path(index), ignore_errors=True)
        if backup_name:
            shutil.copytree(self.get_path(index, backup_name), self.get_path(index))

    async def supervise_processes(self) -> None:
        while True:
            self.update_processes()
            await asyncio.sleep(0.2)
