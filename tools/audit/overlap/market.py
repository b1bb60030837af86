"""The market, the daemons and a customer, who all use the `proofledger` commands."""

import asyncio
import csv
import json
import os
import shutil
import signal
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from blake3 import blake3
from nacl.signing import SigningKey

from ..billing_record import Registry
from ..client.formats import SlotContent
from ..client.operations import CustomerRecord, ProviderRecord, SlotRecord
from ..command_market import CommandMarket
from ..local_network import BASE_PORT, get_loopback_host
from . import plan as constants
from .plan import DAEMON_PROVIDERS, RETRIEVING_CUSTOMER, TUPLE_SLOTS, Plan
from .record import Acknowledgement, Command, Delivery, OperationKind
from .view import STEP_TIMEOUT_SECONDS, StepError, View

# After these, the documented remedy is to run the same command again.
RETRYABLE_CODES = {"unavailable", "unknown_result"}
QUOTA = 2**32 - 1
NODE_SETTINGS = {
    "api_thread_count": 1,
    "verifier_thread_count": 1,
    "max_log_bytes": 16 * 2**20,
    "snapshot_threshold_commits": 50,
}


class Market:
    view: View

    def __init__(self, plan: Plan, directory: Path, binary: Path) -> None:
        self.commands = CommandMarket(binary, directory)
        self.binary = binary
        self.directory = directory
        self.contents: list[SlotContent] = []
        # The latest certified committee.
        self.stakes = dict(enumerate(constants.STAKES))
        self.key_name = "market"
        # By role and account. A customer's key is added once its rotation is certified.
        self.keys: dict[str, dict[int, list[SigningKey]]] = {
            "provider": {},
            "customer": {},
        }
        # Held by each operation, and from a restart to the end of its grace.
        self.lock = asyncio.Lock()
        self._plan = plan
        self._random = plan.create_random("operations")
        self._key_files: dict[tuple[str, int], str] = {}
        self._rotations: list[tuple[str, int, int]] = []
        self._deposits: list[tuple[object, ...]] = []
        self.released_slots: list[int] = []

    def _create_key(self, name: str) -> SigningKey:
        self.commands.run_command("keygen", f"{name}.key")
        key_file = json.loads((self.directory / f"{name}.key").read_text())
        return SigningKey(bytes.fromhex(key_file["secret_seed"]))

    def _store_file(self, slot: int, *options: str) -> dict[str, str]:
        """Gives a daemon the file of `slot`, and returns the customer's manifest row."""
        path = self.directory / f"provider-{self._plan.owners[slot]}/file-{slot}"
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(self._plan.derive_file(slot))
        manifest = self.commands.run_command("commitment", *options, path)
        (self.directory / f"manifest-{slot}.csv").write_text(manifest)
        if slot == constants.LOST_SLOT:
            path.unlink()
        [row] = csv.DictReader(manifest.splitlines())
        return row

    def write_genesis(self, old_binary: Path | None) -> None:
        for slot in range(constants.GENESIS_SLOT_COUNT):
            if slot in constants.DAEMON_SLOTS:
                row = self._store_file(slot)
                commitment = row["unkeyed_commitment" if old_binary else "commitment"]
                self.contents.append(SlotContent(commitment, int(row["size_bytes"])))
            else:
                self.contents.append(self._plan.get_tree(slot).content)
        self.commands.binary = old_binary or self.binary
        public_keys: dict[str, list[str]] = {"provider": [], "customer": []}
        for role, accounts in (
            ("provider", range(constants.PROVIDER_COUNT)),
            ("customer", constants.CUSTOMERS),
        ):
            for account in accounts:
                key = self._create_key(f"{role}-{account}")
                self.keys[role][account] = [key]
                self._key_files[role, account] = f"{role}-{account}.key"
                public_keys[role].append(key.verify_key.encode().hex())
        registry = Registry(
            [
                ProviderRecord(key, constants.COLLATERAL)
                for key in public_keys["provider"]
            ],
            [CustomerRecord(key, QUOTA) for key in public_keys["customer"]],
            list(map(SlotRecord, self._plan.owners, self.contents)),
        )
        parameters = constants.PARAMETERS | (
            {} if old_binary else constants.VERSION_5_PARAMETERS
        )
        self.commands.write_genesis(
            registry, parameters, constants.STAKES, NODE_SETTINGS
        )
        # The daemons never get an updated file, so they must follow the handovers.
        shutil.copy(
            self.directory / "genesis.json", self.directory / "first-genesis.json"
        )
        for provider in DAEMON_PROVIDERS:
            self._create_key(f"provider-{provider}-1")

    def start_daemon(self, provider: int) -> None:
        options, is_old = (
            ["--genesis=first-genesis.json"],
            self.commands.binary != self.binary,
        )
        if not is_old:
            options.append(f"--next-key=provider-{provider}-1.key")
            if provider == 0:
                address = f"{get_loopback_host()}:{BASE_PORT + 99}"
                options += [
                    f"--retrieval-address={address}",
                    f"--retrieval-url=http://{address}",
                ]
        self.commands.start_daemon(
            provider, *options, is_spreading_proofs=is_old or provider == 2
        )

    def stop_daemon(self, provider: int) -> None:
        if (exit_code := self.commands.kill_daemon(provider)) != -signal.SIGKILL:
            self.view.record.failures.append(
                f"daemon {provider} exited with {exit_code}"
            )

    def restart_daemon(self, provider: int, deleted_pattern: str = "") -> None:
        """Deletes the matching entries of the daemon's state directory."""
        self.stop_daemon(provider)
        state_directory = self.directory / f"provider-{provider}.state"
        for path in state_directory.glob(deleted_pattern) if deleted_pattern else ():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        self.start_daemon(provider)

    async def try_command(
        self, *arguments: object, environment: dict[str, str] | None = None
    ) -> Command:
        """Records one run of a command. Its `message` is the output, or the error."""
        process = await asyncio.create_subprocess_exec(
            self.binary,
            *map(str, arguments),
            cwd=self.directory,
            env=os.environ | (environment or {}),
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
        )
        try:
            output, errors = await process.communicate()
        finally:
            if process.returncode is None:
                process.kill()
        error_code, message = None, output.decode()
        if process.returncode:
            error_code = "killed" if process.returncode == -signal.SIGKILL else "failed"
            message += errors.decode()
            # `retrieve` has the code in its result, before that of the command.
            for line in reversed(message.splitlines()):
                if line.startswith("{") and line.endswith("}"):
                    document = json.loads(line)
                    error_code = (document.get("error") or document).get(
                        "code", error_code
                    )
        command = Command(
            list(map(str, arguments)),
            time.time(),
            self.view.generation,
            error_code,
            message[-3000:],
        )
        self.view.record.commands.append(command)
        return command

    async def run_command(self, *arguments: object, is_query: bool = False) -> str:
        """Repeats a command until its result is known, and requires success.

        A query without `--json` has no error code, so it is repeated after any failure.
        """
        deadline = time.monotonic() + STEP_TIMEOUT_SECONDS
        while (command := await self.try_command(*arguments)).error_code:
            is_retryable = is_query or command.error_code in RETRYABLE_CODES
            if not is_retryable or time.monotonic() > deadline:
                raise StepError(f"{arguments} failed: {command.message}")
            await asyncio.sleep(0.5)
        return command.message

    async def apply_operation(self, *arguments: object) -> str:
        return await self.run_command(
            "market",
            *arguments,
            f"--key={self.key_name}.key",
            "--journal-directory=journal",
            "--json",
        )

    async def open_market(self) -> None:
        """Runs in protocol version 5. It assigns the tuple slots and enables retrievals."""
        customer, rows = RETRIEVING_CUSTOMER, list[tuple[object, ...]]()
        for slot in TUPLE_SLOTS:
            row = await asyncio.to_thread(
                self._store_file, slot, "--commitment-kind=tuple"
            )
            rows.append(
                (slot, self._plan.owners[slot], row["commitment"], row["size_bytes"])
            )
        header = "slot,provider,commitment,size_bytes"
        async with self.lock:
            await self.apply_operation(
                "assign",
                "--from-csv",
                self.commands.write_table("assign.csv", header, rows),
                "--idempotency-key=assign",
            )
            self.contents += [
                SlotContent(str(row[2]), int(str(row[3]))) for row in rows
            ]
            rows = [(slot, customer) for slot in constants.RETRIEVED_SLOTS]
            await self.apply_operation(
                "set-customer",
                "--from-csv",
                self.commands.write_table("set-customer.csv", "slot,customer", rows),
            )
            await self.apply_operation(
                "set-quota",
                f"--customer={customer}",
                f"--challenge-quota={QUOTA}",
                f"--extent-quota={QUOTA}",
            )

    def _acknowledge(
        self, kind: OperationKind, target: int | None, value: int | str | None
    ) -> None:
        entry = Acknowledgement(kind, target, value, self.view.generation)
        self.view.record.acknowledgements.append(entry)

    async def _apply_deposits(self) -> None:
        """The whole file is repeated each time, and each reference must count once."""
        table = self.commands.write_table(
            "deposits.csv", "provider,amount,deposit_reference", self._deposits
        )
        await self.apply_operation("add-collateral", "--from-csv", table)

    async def _deposit_collateral(self) -> None:
        provider, amount = (
            self._random.randrange(constants.LEAVING_PROVIDER),
            1001 + len(self._deposits),
        )
        self._deposits.append((provider, amount, f"PAY-{amount}"))
        await self._apply_deposits()
        self._acknowledge("deposit", provider, amount)

    async def release_slot(self) -> None:
        slots = sorted(set(constants.RELEASABLE_SLOTS) - set(self.released_slots))
        slot = self._random.choice(slots or self.released_slots)
        self.released_slots.append(slot)
        await self.apply_operation("release", f"--slot={slot}")
        self._acknowledge("release_slot", slot, None)

    def delete_file(self, slot: int) -> None:
        """A certificate must have shown that the slot has left its provider."""
        self.view.record.deleted_slots.add(slot)
        (self.directory / f"provider-{self._plan.owners[slot]}/file-{slot}").unlink(
            missing_ok=True
        )

    async def _apply_rotation(self, role: str, account: int, key_index: int) -> None:
        name = f"{role}-{account}-{key_index}"
        await self.apply_operation(
            "rotate-key",
            f"{name}.rotation.json",
            f"--idempotency-key={name}-{self.view.generation}",
        )

    async def _rotate_key(self) -> None:
        role, account = self._random.choice(
            [
                ("customer", constants.SAMPLING_CUSTOMER),
                ("customer", RETRIEVING_CUSTOMER),
            ]
            * 3
            + [("provider", provider) for provider in (*DAEMON_PROVIDERS, *range(8))]
        )
        keys, is_daemon = (
            self.keys[role][account],
            role == "provider" and account in DAEMON_PROVIDERS,
        )
        key_index = len(keys)
        name = f"{role}-{account}-{key_index}"
        # A daemon holds two keys, and needs both after a recovery that loses the rotation.
        if is_daemon and key_index > 1:
            return
        key = keys[0] if is_daemon else self._create_key(name)
        await self.run_command(
            "key-rotation",
            f"--{role}={account}",
            f"--key={self._key_files[role, account]}",
            f"--new-key={name}.key",
            f"--output={name}.rotation.json",
            is_query=True,
        )
        if role == "provider":
            keys.append(key)
        await self._apply_rotation(role, account, key_index)
        self._rotations.append((role, account, key_index))
        self._key_files[role, account] = f"{name}.key"
        self._acknowledge(
            "rotate_key",
            None,
            self.commands.run_command("public-key", f"{name}.key").strip(),
        )
        if role == "customer":
            keys.append(key)

    async def _request_withdrawal(self) -> None:
        provider = self._random.choice(
            [*range(6), constants.LEAVING_PROVIDER, constants.LEAVING_PROVIDER]
        )
        is_leaving, amount = (
            provider == constants.LEAVING_PROVIDER,
            self._random.randint(1, 9999),
        )
        requests = [
            entry
            for entry in self.view.record.acknowledgements
            if entry.kind == "request_withdrawal"
        ]
        if is_leaving and any(entry.target == provider for entry in requests):
            return
        await self.run_command(
            "provider",
            "withdraw",
            f"--provider={provider}",
            f"--key={self._key_files['provider', provider]}",
            "--all" if is_leaving else f"--amount={amount}",
            "--json",
        )
        self._acknowledge(
            "request_withdrawal", provider, 2**64 - 1 if is_leaving else amount
        )

    async def rotate_market_key(self) -> None:
        async with self.lock:
            name = f"market-{len(self.view.record.commands)}"
            self._create_key(name)
            await self.apply_operation("rotate-market-key", f"--new-key={name}.key")
            self.key_name = name

    async def operate_market(self) -> None:
        operations: list[Callable[[], Awaitable[object]]] = [
            self._deposit_collateral,
            self.release_slot,
            self._rotate_key,
            self._rotate_key,
            self._request_withdrawal,
        ]
        while True:
            await asyncio.sleep(self._random.uniform(0, 5))
            async with self.lock:
                await self._random.choice(operations)()

    async def pay_withdrawals(self) -> None:
        """Pays all that is due. The caller holds the lock."""
        output = await self.run_command("withdrawals", "--csv", is_query=True)
        for row in csv.DictReader(output.splitlines()):
            if total := int(row["withdrawn_total"] or 0):
                provider = int(row["provider"])
                paid_totals = self.view.record.paid_totals
                paid_totals[provider] = max(total, paid_totals.get(provider, 0))

    async def repeat_lost_operations(self) -> None:
        """Follows step 7 of the recovery guide. The caller holds the lock."""
        for role, account, key_index in self._rotations:
            name = f"{role}-{account}-{key_index}"
            if not await self._is_key_listed(
                role, self.commands.run_command("public-key", f"{name}.key").strip()
            ):
                await self._apply_rotation(role, account, key_index)
        if self.released_slots:
            slots = sorted(set(self.released_slots))
            table = self.commands.write_table(
                "releases.csv", "slot", [(slot,) for slot in slots]
            )
            await self.apply_operation("release", "--from-csv", table)
        if self._deposits:
            await self._apply_deposits()
        if rows := [*self.view.record.paid_totals.items()]:
            table = self.commands.write_table(
                "totals.csv", "provider,withdrawn_total", rows
            )
            await self.apply_operation("set-withdrawn-total", "--from-csv", table)

    async def _is_key_listed(self, role: str, public_key: str) -> bool:
        return (
            await self.view.query_honest(f"keys/{public_key}", dict[str, int | None])
        )[role] is not None

    async def retrieve_files(self) -> None:
        """Downloads from the first daemon, and escalates against every other provider."""
        random, record = self._plan.create_random("retrievals"), self.view.record
        output = self.directory / "retrieved"
        while True:
            await asyncio.sleep(1)
            slot = random.choice([0, 1, 2, 3, 4, constants.LOST_SLOT, TUPLE_SLOTS[0]])
            command = await self.try_command(
                "retrieve",
                f"--customer={RETRIEVING_CUSTOMER}",
                f"--key={self._key_files['customer', RETRIEVING_CUSTOMER]}",
                f"--slot={slot}",
                f"--mask-key-file=manifest-{slot}.csv",
                f"--output={output}-{slot}",
                "--overwrite",
                "--escalate",
                "--timeout=2s",
                "--json",
            )
            if command.error_code is None:
                path = Path(f"{output}-{slot}")
                record.deliveries.append(
                    Delivery(slot, None, blake3(path.read_bytes()).hexdigest())
                )
                path.unlink()
