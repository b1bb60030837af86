"""Validator processes on loopback, and the injection of a scenario's faults."""

import asyncio
import json
import logging
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import aiohttp

from .client.api import TRANSPORT_ERRORS, ValidatorClient
from .client.chain import read_chain
from .network import run_command
from .scenario import Fault

logger = logging.getLogger(__name__)
BASE_PORT = 14100


def get_loopback_host() -> str:
    """A loopback address per process lets concurrent runs use the same ports."""
    return "127." + ".".join(map(str, (2**23 + os.getpid()).to_bytes(3)))


class LocalNetwork:
    def __init__(
        self,
        directory: Path,
        binary: Path,
        old_binary: Path | None,
        behaviors: dict[int, list[str]],
    ) -> None:
        self.chain = read_chain(directory / "genesis.json")
        self.indexes = list(range(len(self.chain.validators)))
        self._binary = binary
        self._old_binary = old_binary
        self._directory = directory
        self._behaviors = behaviors
        self._processes: dict[int, subprocess.Popen[str]] = {}
        self._receipt_events = [asyncio.Event() for _ in self.indexes]

    def signal_receipt(self, author: int) -> None:
        self._receipt_events[author].set()

    def _send_control(self, index: int, **control: object) -> None:
        if index in self._behaviors and not self._old_binary:
            control["behaviors"] = self._behaviors[index]
        print(json.dumps(control), file=self._processes[index].stdin, flush=True)

    def _get_environment(self, index: int) -> dict[str, str]:
        return dict(os.environ)

    def start_validators(self, *indexes: int) -> None:
        for index in indexes:
            suffix = "-byzantine" if index in self._behaviors else ""
            binary = self._old_binary or f"{self._binary}{suffix}"
            with (self._directory / f"{index}.log").open("a") as log:
                self._processes[index] = subprocess.Popen(
                    [
                        binary,
                        "node",
                        "--control-stdin",
                        f"--config={self._directory}/{index}.toml",
                    ],
                    env=self._get_environment(index),
                    stdin=subprocess.PIPE,
                    stdout=log,
                    stderr=log,
                    text=True,
                )
            # The node waits for its first control line.
            self._send_control(index)

    def kill_validators(self, *indexes: int) -> None:
        processes = [
            self._processes.pop(index) for index in self._processes.keys() & indexes
        ]
        for process in processes:
            process.kill()
        for process in processes:
            process.communicate()
        for process in processes:
            if process.returncode != -signal.SIGKILL:
                raise RuntimeError(f"{process.args!r} exited with {process.returncode}")

    def set_partition(self, *side: int) -> None:
        for index in self._processes:
            links = [
                {"is_cut": (index in side) != (peer in side)} for peer in self.indexes
            ]
            self._send_control(index, links=links)

    async def wait_for_round(self, expected_round: int, validator: int) -> None:
        """Returns once `validator` is ready in `expected_round` or later."""
        async with aiohttp.ClientSession() as session:
            client = ValidatorClient(session, self.chain, validator)
            while True:
                await asyncio.sleep(0.05)
                try:
                    status = await client.get_status()
                except TRANSPORT_ERRORS:
                    continue
                current_round = status.consensus.round - status.ledger.postponed_rounds
                if (
                    status.consensus.phase == "ready"
                    and current_round >= expected_round
                ):
                    return

    def _apply_manifest(self, action: str) -> None:
        configs = [f"{self._directory}/{index}.toml" for index in self.indexes]
        command = [str(self._binary), action, "--grace-rounds=0", "--config", *configs]
        try:
            run_command(*command)
        except RuntimeError as error:
            # `recover` first names its base, which the operator confirms.
            if not (
                confirmation := re.search(
                    r"confirm with --checkpoint (\d+)", str(error)
                )
            ):
                raise
            run_command(*command, f"--checkpoint={confirmation[1]}")

    def _apply_fault(self, fault: Fault) -> None:
        indexes = self.indexes if fault.validators is None else fault.validators
        match fault.action:
            case "kill":
                self.kill_validators(*indexes)
            case "wipe":
                self.kill_validators(*indexes)
                for index in indexes:
                    shutil.rmtree(self._directory / f"{index}.data")
            case "start":
                self.start_validators(*indexes)
            case "restart":
                self.kill_validators(*indexes)
                self.start_validators(*indexes)
            case "migrate" | "recover":
                self._old_binary = None
                self._apply_manifest(fault.action)
                self.start_validators(*self.indexes)
            case "pause" | "resume":
                number = signal.SIGSTOP if fault.action == "pause" else signal.SIGCONT
                for index in indexes:
                    self._processes[index].send_signal(number)
            case "partition":
                self.set_partition(*indexes)
            case "delay_links":
                links = [{"delay_us": 1000 * fault.link_delay_ms}] * len(self.indexes)
                for index in indexes:
                    self._send_control(index, links=links)

    async def inject_faults(self, faults: list[Fault]) -> None:
        for fault in faults:
            if fault.round is not None:
                await self.wait_for_round(fault.round, fault.observer)
            await asyncio.sleep(fault.delay_seconds)
            if fault.receipt_author is not None:
                self._receipt_events[fault.receipt_author].clear()
                await self._receipt_events[fault.receipt_author].wait()
            logger.info("%s", fault)
            if fault.action in ("migrate", "recover"):
                self.kill_validators(*self.indexes)
                # The commands block the event loop, so the monitor must see the stop before them.
                await asyncio.sleep(1)
            self._apply_fault(fault)
