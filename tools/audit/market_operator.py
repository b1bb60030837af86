"""The market's operator, who changes the slots and collateral of shard 0."""

import asyncio
from collections.abc import Iterator
from itertools import count

from .client.chain import Submission, verify_condition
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
from .record import Record, RejectedOperation, SentOperation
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


def get_next_sequence(record: Record) -> int:
    used_count = sum(entry.is_sequence_used for entry in record.rejected_operations)
    return len(record.operations) + used_count


def sign_next_operation(monitor: Monitor, operation: Operation) -> Submission:
    key = monitor.record.scenario.derive_key("market", 0)
    sequence = get_next_sequence(monitor.record)
    return monitor.chain.sign_operation(key, sequence, operation)


async def send_premature_upgrade(monitor: Monitor) -> None:
    """Schedules a version that does not follow the active one, and records the rejection."""
    record, version = monitor.record, monitor.active_version
    submission = sign_next_operation(monitor, ScheduleUpgrade(version + 2, 0))
    while not record.rejected_operations:
        client = monitor.choose_client(tuple(record.scenario.byzantine_validators))
        async with monitor.guard_request(client, QUERY_TIMEOUT_SECONDS):
            (result,), *_ = await client.submit_batch([submission])
            is_refused = version < 4 and result.reason == "undecided"
            if client.index in monitor.honest and (
                is_refused or not result.is_retryable()
            ):
                status = await client.get_status()
                if status.consensus.phase == "ready":
                    verify_condition(
                        is_refused or result.reason == "unexpected_version",
                        f"{result} for version {version + 2}",
                    )
                    is_used = status.ledger.market_sequence > get_next_sequence(record)
                    rejected = RejectedOperation(str(result.reason), is_used)
                    record.rejected_operations.append(rejected)
        await asyncio.sleep(0.1)


async def apply_operation(monitor: Monitor, operation: Operation) -> None:
    """Sends `operation` until an honest validator has acknowledged it."""
    record = monitor.record
    submission = sign_next_operation(monitor, operation)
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
    last_version = scenario.protocol_version + len(upgrades)
    while monitor.round < monitor.get_deadline(scenario.period_count - 1):
        if (version := monitor.supported_version) in upgrades:
            await apply_operation(
                monitor, ScheduleUpgrade(version, upgrades.pop(version))
            )
        elif adoption_period is not None and monitor.active_version >= 3:
            adoption = AdoptCompactScheme(adoption_period, *ADOPTED_SAMPLE_COUNTS)
            await apply_operation(monitor, adoption)
            adoption_period = None
        elif not record.rejected_operations and monitor.active_version == last_version:
            await send_premature_upgrade(monitor)
        elif len(record.operations) < monitor.round * operations_per_round:
            await apply_operation(monitor, next(operations))
        else:
            await asyncio.sleep(0.1)
