"""Validator processes on loopback, and the faults of the short audit."""

import asyncio
import json
import shutil
import signal
import subprocess
from pathlib import Path

import aiohttp

from ..client.api import TRANSPORT_ERRORS, ValidatorClient
from ..client.chain import Chain


class LocalNetwork:
    def __init__(
        self, binary: Path, directory: Path, chain: Chain, censors: list[int]
    ) -> None:
        self.chain = chain
        self.indexes = range(len(chain.validators))
        self._binary = binary
        self._directory = directory
        self._censors = censors
        self._processes: dict[int, subprocess.Popen[str]] = {}

    def _send_control(self, index: int, **control: object) -> None:
        if index in self._censors:
            control["behaviors"] = ["censor"]
        print(json.dumps(control), file=self._processes[index].stdin, flush=True)

    def start_validators(self, *indexes: int) -> None:
        for index in indexes:
            binary = (
                f"{self._binary}-byzantine" if index in self._censors else self._binary
            )
            with (self._directory / f"{index}.log").open("a") as log:
                self._processes[index] = subprocess.Popen(
                    [
                        binary,
                        "node",
                        "--control-stdin",
                        f"--config={self._directory}/{index}.toml",
                    ],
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

    def wipe_validator(self, index: int) -> None:
        self.kill_validators(index)
        shutil.rmtree(self._directory / f"{index}.data")

    def signal_validator(self, index: int, number: int) -> None:
        self._processes[index].send_signal(number)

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
                    consensus = (await client.get_status()).consensus
                except TRANSPORT_ERRORS:
                    continue
                if consensus.phase == "ready" and consensus.round >= expected_round:
                    return


async def inject_faults(network: LocalNetwork) -> None:
    """Deadlines are at rounds 200, 400 and 600. Validator 5 censors throughout."""
    await network.wait_for_round(60, validator=0)
    network.signal_validator(2, signal.SIGSTOP)
    await network.wait_for_round(110, validator=0)
    network.signal_validator(2, signal.SIGCONT)

    await network.wait_for_round(180, validator=2)
    network.kill_validators(1)
    await network.wait_for_round(230, validator=0)
    network.start_validators(1)

    await network.wait_for_round(310, validator=1)
    network.kill_validators(*network.indexes)
    network.start_validators(*network.indexes)

    await network.wait_for_round(380, validator=3)
    network.set_partition(3)
    await network.wait_for_round(430, validator=0)
    network.set_partition()

    await network.wait_for_round(520, validator=3)
    network.wipe_validator(2)
    await network.wait_for_round(540, validator=0)
    network.start_validators(2)
