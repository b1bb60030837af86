"""Runs the short audit once; the tests check its records and doctored copies of them."""

import asyncio
import os
from functools import cache
from pathlib import Path

import pytest

from ..client.chain import read_chain
from ..driver import record_shard
from ..network import found_network, run_command
from ..scenario import read_scenario
from .local_network import LocalNetwork, inject_faults

BINARY = Path(os.environ.get("PROOFLEDGER", "target/release/proofledger")).absolute()
SCENARIO = read_scenario(Path(__file__).parents[1] / "scenarios/local.toml")


@pytest.fixture(scope="session")
def network_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    # A loopback address per process lets concurrent runs use the same ports.
    host = "127." + ".".join(map(str, (2**23 + os.getpid()).to_bytes(3)))
    found_network(SCENARIO, BINARY, directory, [host], 14100, host)
    for config_file in directory.glob("*.toml"):
        run_command(BINARY, "init", "--config", config_file)
    return directory


@pytest.fixture(scope="session")
def chain(network_directory):
    chain = read_chain(network_directory / "genesis.json")
    # The doctored records share most of their certificates.
    chain.verify_certificate = cache(chain.verify_certificate)
    return chain


@pytest.fixture(scope="session")
def records(network_directory, chain):
    network = LocalNetwork(
        BINARY, network_directory, chain, SCENARIO.byzantine_validators
    )

    async def run_audit():
        shards = (
            record_shard(SCENARIO, chain, shard)
            for shard in range(SCENARIO.shard_count)
        )
        return (await asyncio.gather(inject_faults(network), *shards))[1:]

    try:
        network.start_validators(*network.indexes)
        return asyncio.run(asyncio.wait_for(run_audit(), 600))
    finally:
        network.kill_validators(*network.indexes)
