"""The market's operator, who changes the slots and collateral of shard 0."""

import asyncio
from collections.abc import Iterator
from itertools import count

from .client.chain import verify_condition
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
from .record import SentOperation
from .scenario import ADOPTED_SAMPLE_COUNTS, SLASH_AMOUNT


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
            (result,), *_ = await client.submit_batch([submission])
            if client.index in monitor.honest and not result.is_retryable():
                verify_condition(
                    result.status == "applied", f"{result} for {operation}"
                )
                status = await client.get_status()
                if status.consensus.phase == "ready":
                    sent.latest_period = status.ledger.period
        await asyncio.sleep(0.1)


async def operate_market(monitor: Monitor, genesis_owners: dict[int, int]) -> None:
    """Runs until the last deadline, and schedules each upgrade once a quorum supports it."""
    record, scenario = monitor.record, monitor.record.scenario
    operations = generate_operations(monitor, genesis_owners)
    operations_per_round = (
        scenario.operations_per_period / monitor.chain.parameters.period_rounds
    )
    upgrades = dict(enumerate(scenario.upgrade_periods, scenario.protocol_version + 1))
    adoption_period = scenario.adoption_period
    while monitor.round < monitor.get_deadline(scenario.period_count - 1):
        if (version := monitor.supported_version) in upgrades:
            await apply_operation(
                monitor, ScheduleUpgrade(version, upgrades.pop(version))
            )
        elif adoption_period is not None and monitor.active_version >= 3:
            adoption = AdoptCompactScheme(adoption_period, *ADOPTED_SAMPLE_COUNTS)
            await apply_operation(monitor, adoption)
            adoption_period = None
        elif len(record.operations) < monitor.round * operations_per_round:
            await apply_operation(monitor, next(operations))
        else:
            await asyncio.sleep(0.1)
