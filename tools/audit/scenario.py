"""A scenario file, and the market that every machine derives from its seed."""

import math
from enum import IntEnum
from functools import cache
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from blake3 import blake3
from nacl.signing import SigningKey

from .client.compact import CompactTree
from .client.formats import SlotContent

SLASH_AMOUNT = 100
AMPLE_COLLATERAL = 10**12
# The proof and response sample counts of `adoption_period`.
ADOPTED_SAMPLE_COUNTS = 3, 2


@cache
def derive_tree(file_seed: bytes) -> CompactTree:
    """One file in 256 has up to 128 KiB, and the others have from 1 byte to 2 KiB."""
    size_limit = 2**17 if file_seed[0] == 0 else 2**11
    size_bytes = 1 + int.from_bytes(file_seed) % size_limit
    return CompactTree(blake3(file_seed).digest(size_bytes))


class Fault(msgspec.Struct, forbid_unknown_fields=True):
    """One step of `run`. Its `round` excludes the postponed rounds."""

    action: Literal[
        "kill",
        "wipe",
        "start",
        "restart",
        "pause",
        "resume",
        "partition",
        "delay_links",
        "migrate",
        "recover",
    ]
    validators: list[int] | None = None
    round: int | None = None
    # The validator that must be ready in `round`.
    observer: int = 0
    delay_seconds: float = 0
    # The step follows the next certified receipt from this validator at once.
    receipt_author: int | None = None
    link_delay_ms: int = 0


class Scenario(msgspec.Struct, forbid_unknown_fields=True):
    """The fields are described in docs/reference/audit.md."""

    seed: int
    stakes: list[int]
    provider_count: int
    slot_count: int
    outage_slot_count: int
    period_count: int
    stampede_rounds: int
    late_start_rounds: int
    challenges_per_second: int
    shard_count: int
    cheater_fraction: float
    byzantine_validators: list[int] = []
    operations_per_period: int = 0
    proof_scheme: Literal["token", "compact"] = "token"
    adoption_period: int | None = None
    is_delay_reported: bool = False
    byzantine_behaviors: list[list[str]] = []
    faults: list[Fault] = []
    genesis: dict[str, int] = {}
    node: dict[str, int] = {}

    def list_honest_validators(self) -> list[int]:
        return sorted(set(range(len(self.stakes))) - set(self.byzantine_validators))

    def list_compared_validators(self, shard: int) -> list[int]:
        """Each shard compares at least two histories, and all shards cover every one."""
        honest = self.list_honest_validators()
        count = max(2, math.ceil(len(honest) / self.shard_count))
        return sorted(
            {honest[(shard * count + offset) % len(honest)] for offset in range(count)}
        )

    def list_restart_kinds(self) -> list[str]:
        kinds = {"migrate": "migration", "recover": "recovery"}
        return [kinds[fault.action] for fault in self.faults if fault.action in kinds]

    def list_providers(self, shard: int) -> list[int]:
        return list(range(shard, self.provider_count, self.shard_count))

    def derive_bytes(self, purpose: str, index: int) -> bytes:
        return blake3(f"{self.seed}/{purpose}/{index}".encode()).digest()

    def derive_tree(self, slot: int) -> CompactTree | None:
        """Returns None for a `token` slot, which has no file."""
        is_adopted = self.adoption_period is not None and slot >= self.slot_count
        if self.proof_scheme == "compact" or is_adopted:
            return derive_tree(self.derive_bytes("file", slot))
        return None

    def derive_content(self, slot: int) -> SlotContent:
        if tree := self.derive_tree(slot):
            return tree.content
        return SlotContent(self.derive_bytes("commitment", slot).hex(), 2**30)

    def derive_key(self, role: str, index: int) -> SigningKey:
        return SigningKey(self.derive_bytes(role, index))


def read_scenario(path: Path) -> Scenario:
    return msgspec.toml.decode(path.read_bytes(), type=Scenario)


def compute_initial_collateral(index: int, slot_count: int) -> int:
    """`index` counts within a shard. Half the providers cannot cover a further slot."""
    if index % 2 == 0:
        return AMPLE_COLLATERAL
    uncovered_count = min(2, slot_count) if index % 8 == 7 else 0
    return (slot_count - uncovered_count) * SLASH_AMOUNT + SLASH_AMOUNT // 2


class Behavior(IntEnum):
    HONEST = 0
    SILENT = 1
    INVALID_EVIDENCE = 2
    INVALID_SIGNATURE = 3
    NO_RESPONSES = 4
    # Sends no proof in the last period.
    OUTAGE = 5


class Market:
    """Slot owners with Zipf-distributed sizes, and each provider's behavior."""

    def __init__(self, scenario: Scenario) -> None:
        generator = np.random.default_rng(scenario.seed)
        count = scenario.provider_count
        weights = np.arange(1, count + 1) ** -0.6
        self.owners = generator.choice(
            count, scenario.slot_count, p=weights / weights.sum()
        )
        self.behaviors = [Behavior.HONEST] * count
        shuffled = iter(generator.permutation(count))
        for index in range(round(count * scenario.cheater_fraction)):
            self.behaviors[next(shuffled)] = Behavior(1 + index % 4)
        slot_counts = np.bincount(self.owners, minlength=count)
        self.collaterals = [
            compute_initial_collateral(provider // scenario.shard_count, slot_count)
            for provider, slot_count in enumerate(slot_counts.tolist())
        ]
        remaining_count = scenario.outage_slot_count
        for provider in shuffled:
            if slot_counts[provider] <= remaining_count:
                remaining_count -= slot_counts[provider]
                self.behaviors[provider] = Behavior.OUTAGE
        self._shard_count = scenario.shard_count

    def get_shard_owners(self, shard: int) -> dict[int, int]:
        """Maps each slot of `shard` to its provider in genesis, in ascending order of slot."""
        slots = np.flatnonzero(self.owners % self._shard_count == shard)
        return dict(zip(slots.tolist(), self.owners[slots].tolist(), strict=True))
