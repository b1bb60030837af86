"""The market's operator, who changes the slots and collateral of shard 0."""

import asyncio
from collections.abc import Iterator
from itertools import count

from .client.api import ItemResult, LedgerStatus
from .client.formats import LATEST_VERSION
from .client.operations import (
    AddCollateral,
    AdoptCompactScheme,
    AssignSlot,
    MoveSlot,
    Operation,
    ReleaseSlot,
    ScheduleUpgrade,
    SlotRecord,
)
from .monitor import QUERY_TIMEOUT_SECONDS, Monitor
from .record import RejectedOperation, SentOperation
from .scenario import ADOPTED_SAMPLE_COUNTS, SLASH_AMOUNT

# A recovery raises the next sequence number to its generation times this.
SEQUENCES_PER_GENERATION = 2**32


def generate_operations(
    monitor: Monitor, genesis_owners: dict[int, int]
) -> Iterator[Operation]:
    """No two operations name the same slot, or deposit for the same provider."""
    scenario, random = monitor.record.scenario, monitor.random
    providers = scenario.list_providers(0)
    # These have no spare collateral in genesis.
    depositors = iter(providers[1::2])
    slots = random.sample(list(genesis_owners), len(genesis_owners))
    new_slots = count(scenario.slot_count)
    for moved, released in zip(slots[::2], slots[1::2]):
        if (depositor := next(depositors, None)) is not None:
            yield AddCollateral(depositor, random.randint(1, 10) * SLASH_AMOUNT)
        targets = [
            provider for provider in providers if provider != genesis_owners[moved]
        ]
        yield MoveSlot(moved, random.choice(targets))
        # With an adoption, every assigned slot is `compact`.
        if monitor.certified_period >= (scenario.adoption_period or 0):
            new_slot = next(new_slots)
            content = scenario.derive_content(new_slot)
            yield AssignSlot(new_slot, SlotRecord(random.choice(providers), content))
        yield ReleaseSlot(released)


class MarketOperator:
    def __init__(self, monitor: Monitor) -> None:
        self._monitor = monitor
        self._sequence = 0

    async def _send_operation(
        self, operation: Operation
    ) -> tuple[ItemResult, LedgerStatus]:
        """Returns the final result from an honest validator, with its later status."""
        monitor, scenario = self._monitor, self._monitor.record.scenario
        key = scenario.derive_key("market", 0)
        while True:
            submission = monitor.chain.sign_operation(key, self._sequence, operation)
            client = monitor.choose_client(tuple(scenario.byzantine_validators))
            async with monitor.guard_request(client, QUERY_TIMEOUT_SECONDS):
                (result,), *_ = await client.submit_batch([submission])
                if client.index in monitor.honest and not result.is_retryable():
                    status = await client.get_status()
                    sequence = status.ledger.market_sequence
                    first_sequence = sequence - sequence % SEQUENCES_PER_GENERATION
                    if (
                        result.reason == "sequence_used"
                        and self._sequence < first_sequence
                    ):
                        self._sequence = first_sequence
                    elif status.consensus.phase == "ready":
                        return result, status.ledger
            await asyncio.sleep(0.1)

    async def send_premature_upgrade(self) -> None:
        """Schedules a version that does not follow the active one, and records the rejection."""
        operation = ScheduleUpgrade(LATEST_VERSION + 2, 0)
        result, ledger = await self._send_operation(operation)
        self._check_result(result.reason == "unexpected_version", result, operation)
        is_used = ledger.market_sequence > self._sequence
        self._monitor.record.rejected_operations.append(
            RejectedOperation(str(result.reason), is_used)
        )
        self._sequence += is_used

    async def apply_operation(self, operation: Operation) -> None:
        sent = SentOperation(operation, self._monitor.certified_period)
        self._monitor.record.operations.append(sent)
        result, ledger = await self._send_operation(operation)
        self._check_result(result.status == "applied", result, operation)
        sent.latest_period = ledger.period
        self._sequence += 1

    def _check_result(
        self, is_expected: bool, result: ItemResult, operation: Operation
    ) -> None:
        if not is_expected:
            self._monitor.record.invalid_answers.append(f"{result} for {operation}")


async def operate_market(monitor: Monitor, genesis_owners: dict[int, int]) -> None:
    """Runs until the last deadline."""
    record, scenario = monitor.record, monitor.record.scenario
    operator = MarketOperator(monitor)
    operations = generate_operations(monitor, genesis_owners)
    operations_per_round = (
        scenario.operations_per_period / monitor.chain.parameters.period_rounds
    )
    adoption_period = scenario.adoption_period
    while monitor.round < monitor.get_deadline(scenario.period_count - 1):
        if adoption_period is not None and monitor.active_version >= 3:
            adoption = AdoptCompactScheme(adoption_period, *ADOPTED_SAMPLE_COUNTS)
            await operator.apply_operation(adoption)
            adoption_period = None
        elif (
            not record.rejected_operations and monitor.active_version == LATEST_VERSION
        ):
            await operator.send_premature_upgrade()
        elif len(record.operations) < monitor.round * operations_per_round:
            await operator.apply_operation(next(operations))
        else:
            await asyncio.sleep(0.1)
