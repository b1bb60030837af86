"""A market on loopback whose participants use only the `proofledger` commands and daemons."""

import asyncio
import csv
import os
import subprocess
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import TypeVar

import aiohttp

from .billing_record import BillingRecord, Registry, Row, fetch_billing_record
from .client.api import TRANSPORT_ERRORS, ValidatorClient
from .client.formats import Checkpoint, Hex, ProviderStatus
from .local_network import BASE_PORT, LocalNetwork, get_loopback_host
from .network import write_validator_files

T = TypeVar("T")
TIMEOUT_SECONDS = 180


class CommandError(Exception):
    """A command has exited with another code than 0."""


class CommandMarket:
    """Each provider P has the key `provider-P.key` and the slot directory `provider-P`."""

    def __init__(self, binary: Path, directory: Path) -> None:
        self.directory = directory
        self.network: LocalNetwork | None = None
        self.registry = Registry([], [], [])
        self.binary = binary
        self._daemons: dict[int, subprocess.Popen[bytes]] = {}

    def run_command(self, *arguments: object) -> str:
        command = [str(self.binary), *map(str, arguments)]
        result = subprocess.run(
            command,
            cwd=self.directory,
            capture_output=True,
            text=True,
            check=False,
            timeout=TIMEOUT_SECONDS,
        )
        if result.returncode:
            raise CommandError(
                f"{arguments} exited with {result.returncode}: {result.stderr}"
            )
        return result.stdout

    def list_rows(self, *arguments: object) -> list[Row]:
        return list(csv.DictReader(self.run_command(*arguments, "--csv").splitlines()))

    def write_table(
        self, name: str, header: str, rows: Sequence[tuple[object, ...]]
    ) -> str:
        with (self.directory / name).open("w", newline="") as file:
            csv.writer(file).writerows([header.split(","), *rows])
        return name

    def create_key(self, name: str) -> Hex:
        self.run_command("keygen", f"{name}.key")
        return self.run_command("public-key", f"{name}.key").strip()

    def store_file(self, provider: int, name: str, size_bytes: int) -> Hex:
        """Gives `provider` a random file, and returns its commitment."""
        path = self.directory / f"provider-{provider}" / name
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(os.urandom(size_bytes))
        [row] = csv.DictReader(self.run_command("commitment", path).splitlines())
        return row["commitment"]

    def write_genesis(
        self,
        registry: Registry,
        parameters: dict[str, int],
        stakes: list[int],
        node_settings: dict[str, int],
    ) -> None:
        """Also writes each validator's key and settings, and runs `init`."""
        self.registry, host = registry, get_loopback_host()
        public_files = write_validator_files(
            dict(enumerate(stakes)),
            node_settings,
            self.binary,
            self.directory,
            [host],
            BASE_PORT,
            host,
        )
        customers = [
            (index, entry.public_key, entry.challenge_quota)
            for index, entry in enumerate(registry.customers)
        ]
        header = "customer,public_key,challenge_quota"
        customer_table = self.write_table("customers.csv", header, [*customers])
        providers = [
            (index, entry.public_key, entry.collateral)
            for index, entry in enumerate(registry.providers)
        ]
        slots = [
            (slot.provider, slot.content.commitment, slot.content.size_bytes)
            for slot in registry.slots
        ]
        self.run_command(
            "genesis",
            "--name=market-life",
            "--proof-scheme=compact",
            f"--market-public-key={self.create_key('market')}",
            "--providers="
            + self.write_table(
                "providers.csv", "provider,public_key,collateral", [*providers]
            ),
            "--slots="
            + self.write_table("slots.csv", "provider,commitment,size_bytes", [*slots]),
            *([f"--customers={customer_table}"] if customers else []),
            *(f"--set={name}={value}" for name, value in parameters.items()),
            "--validators",
            *public_files,
        )
        for index in range(len(stakes)):
            self.run_command("init", f"--config={index}.toml")

    def found_network(self, registry: Registry, parameters: dict[str, int]) -> None:
        self.write_genesis(registry, parameters, [25] * 4, {})
        self.network = LocalNetwork(self.directory, self.binary, None, {})
        self.network.start_validators(*self.network.indexes)

    def start_daemon(
        self, provider: int, *options: str, is_spreading_proofs: bool = False
    ) -> None:
        name = f"provider-{provider}"
        (self.directory / name).mkdir(exist_ok=True)
        command = [
            str(self.binary),
            "provider",
            "run",
            f"--provider={provider}",
            f"--key={name}.key",
        ]
        command += [
            f"--slot-directory={name}",
            f"--state-directory={name}.state",
            *([] if is_spreading_proofs else ["--prove-at-once"]),
            *options,
        ]
        with (self.directory / f"{name}.log").open("a") as log:
            self._daemons[provider] = subprocess.Popen(
                command, cwd=self.directory, stdout=log, stderr=log
            )

    def kill_daemon(self, provider: int) -> int:
        """Returns the exit code."""
        daemon = self._daemons.pop(provider)
        daemon.kill()
        return daemon.wait()

    def close(self) -> None:
        for provider in list(self._daemons):
            self.kill_daemon(provider)
        if self.network:
            self.network.kill_validators(*self.network.indexes)

    def query_validator(self, query: Callable[[ValidatorClient], Awaitable[T]]) -> T:
        async def run_query() -> T:
            if self.network is None:
                raise RuntimeError("found_network has not been called")
            async with aiohttp.ClientSession() as session:
                return await query(ValidatorClient(session, self.network.chain, 0))

        return asyncio.run(run_query())

    def wait_until(
        self,
        providers: list[int],
        predicate: Callable[[Checkpoint, list[ProviderStatus]], object],
    ) -> Checkpoint:
        """Returns the first checkpoint seen that satisfies `predicate` with the statuses of `providers`."""
        deadline, observed = time.monotonic() + TIMEOUT_SECONDS, object()
        while time.monotonic() < deadline:
            try:
                observed = checkpoint, statuses = self.query_validator(
                    lambda client: client.get_certified_statuses(providers)
                )
                if predicate(checkpoint, statuses):
                    return checkpoint
            except TRANSPORT_ERRORS as error:
                observed = error
            time.sleep(0.2)
        raise TimeoutError(
            f"the predicate is false after {TIMEOUT_SECONDS} s: {observed}"
        )

    def wait_for_period(self, period: int) -> Checkpoint:
        return self.wait_until([0], lambda checkpoint, _: checkpoint.period >= period)

    def fetch_record(self) -> BillingRecord:
        return self.query_validator(
            lambda client: fetch_billing_record(client, self.registry)
        )
