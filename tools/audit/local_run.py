"""Runs a whole scenario on one machine."""

import asyncio
from pathlib import Path

from .driver import record_shard
from .local_network import BASE_PORT, LocalNetwork, get_loopback_host
from .network import found_network, run_command
from .record import Record, write_record
from .report import Report, check_record, merge_summaries
from .scenario import Scenario

RUN_TIMEOUT_SECONDS = 600


async def record_shards(scenario: Scenario, network: LocalNetwork) -> list[Record]:
    async with asyncio.timeout(RUN_TIMEOUT_SECONDS), asyncio.TaskGroup() as tasks:
        tasks.create_task(network.inject_faults(scenario.faults))
        shards = [
            tasks.create_task(
                record_shard(scenario, network.chain, shard, network.signal_receipt)
            )
            for shard in range(scenario.shard_count)
        ]
    return [shard.result() for shard in shards]


def run_scenario(
    scenario: Scenario, directory: Path, binary: Path, old_binary: Path | None
) -> Report:
    """Leaves the network's files, `N.log` and each shard's `K.record` in `directory`."""
    host = get_loopback_host()
    found_network(scenario, old_binary or binary, directory, [host], BASE_PORT, host)
    behaviors = dict(zip(scenario.byzantine_validators, scenario.byzantine_behaviors))
    network = LocalNetwork(directory, binary, old_binary, behaviors)
    for index in network.indexes:
        run_command(
            old_binary or binary, "init", "--config", directory / f"{index}.toml"
        )
    try:
        network.start_validators(*network.indexes)
        records = asyncio.run(record_shards(scenario, network))
        for record in records:
            write_record(record, directory / f"{record.shard}.record")
    finally:
        network.kill_validators(*network.indexes)
    return merge_summaries(
        [check_record(record, network.chain) for record in records], []
    )
