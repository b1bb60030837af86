"""Runs the short audits once; the tests check their records and doctored copies of them."""

import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import pytest

from ..client.chain import Chain, read_chain
from ..local_run import run_scenario
from ..record import Record, read_record
from ..report import Report
from ..scenario import read_scenario

BINARY = Path(os.environ.get("PROOFLEDGER", "target/release/proofledger")).absolute()
SCENARIO_NAMES = "local", "local-epochs"


class Run(NamedTuple):
    report: Report
    records: list[Record]
    chain: Chain


def run_named_scenario(name, directory):
    scenario = read_scenario(Path(__file__).parents[1] / f"scenarios/{name}.toml")
    return run_scenario(scenario, directory, BINARY, None)


def read_run(report, directory):
    chain = read_chain(directory / "genesis.json")
    return Run(
        report, list(map(read_record, sorted(directory.glob("*.record")))), chain
    )


@pytest.fixture(scope="session")
def runs(tmp_path_factory):
    directories = [tmp_path_factory.mktemp(name) for name in SCENARIO_NAMES]
    with ProcessPoolExecutor(len(SCENARIO_NAMES)) as executor:
        reports = executor.map(run_named_scenario, SCENARIO_NAMES, directories)
        return dict(zip(SCENARIO_NAMES, map(read_run, reports, directories)))


@pytest.fixture(scope="session")
def records(runs):
    return runs["local"].records


@pytest.fixture(scope="session")
def chain(runs):
    return runs["local"].chain
