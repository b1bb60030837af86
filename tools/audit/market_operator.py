"""The market's operator, who changes the slots and collateral of shard 0."""

import asyncio
from collections.abc import Iterator

from .client.chain import verify_condition
from .client.operations import (
    AddCollateral,
    AssignSlot,
    MoveSlot,
    Operation,
    ReleaseSlot,
    ScheduleUpgrade,
    SlotRecord,
)
from .monitor import QUERY_TIMEOUT_SECONDS, Monitor
from .record import SentOperation
from .scenario import SLASH_AMOUNT


def generate_operations(
    monitor: Monitor, genesis_owners: dict[int, int]
) -> Iterator[Operation]:
    """No two operations name the same slot, or deposit for the same provider."""
    scenario, random = monitor.record.scenario, monitor.random
    providers = scenario.list_providers(0)
    # These have no spare collateral in genesis.
    depositors = iter(providers[1::2])
    slots = random.sample(list(genesis_owners), len(genesis_owners))
    for new_slot, (moved, released) in enumerate(
        zip(slots[::2], slots[1::2]), scenario.slot_count
    ):
        if (depositor := next(depositors, None)) is not None:
            yield AddCollateral(depositor, random.randint(1, 10) * SLASH_AMOUNT)
        targets = [
            provider for provider in providers if provider != genesis_owners[moved]
        ]
        yield MoveSlot(moved, random.choice(targets))
        content = scenario.derive_content(new_slot)
        yield AssignSlot(new_slot, SlotRecord(random.choice(providers), content))
        yield ReleaseSlot(released)


async def apply_operation(monitor: Monitor, operation: Operation) -> None:
    """Sends `operation` until an honest validator has acknowledged it."""
    record = monitor.record
    key = record.scenario.derive_key("market", 0)
    submission = monitor.chain.sign_operation(key, len(record.operations), operation)
    sent = SentOperation(operation, monitor.certified_period)
    record.operations.append(sent)
    while sent.latest_period is None:
        client = monitor.choose_client(tuple(record.scenario.byzantine_validators))
        async with monitor.guard_request(client, QUERY_TIMEOUT_SECONDS):
            (result,), _ = await client.submit_batch([submission])
            if client.index in monitor.honest and not result.is_retryable():
                verify_condition(
                    result.status == "applied", f"{result} for {operation}"
                )
                status = await client.get_status()
                if status.consensus.phase == "ready":
                    sent.latest_period = status.ledger.period
        await asyncio.sleep(0.1)


async def operate_market(monitor: Monitor, genesis_owners: dict[int, int]) -> None:
    """Runs until the last deadline, and schedules the upgrade once a quorum supports it."""
    record, scenario = monitor.record, monitor.record.scenario
    operations = generate_operations(monitor, genesis_owners)
    operations_per_round = (
        scenario.operations_per_period / monitor.chain.parameters.period_rounds
    )
    upgrade_period = scenario.upgrade_period
    while monitor.round < monitor.get_deadline(scenario.period_count - 1):
        if upgrade_period is not None and monitor.is_upgrade_supported:
            await apply_operation(monitor, ScheduleUpgrade(2, upgrade_period))
            upgrade_period = None
        elif len(record.operations) < monitor.round * operations_per_round:
            await apply_operation(monitor, next(operations))
        else:
            await asyncio.sleep(0.1)
