import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

import proofledger

BINARY = str(Path(os.environ["PROOFLEDGER"]).resolve())


@contextmanager
def run_process(arguments: str, directory: Path) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen([BINARY, *arguments.split()], cwd=directory, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def run_devnet(directory: Path, options: str = "") -> Iterator[Path]:
    with run_process(f"devnet --directory network --set period_rounds=150 {options}", directory) as devnet:
        assert any("The network is ready" in line for line in devnet.stdout)
        yield directory / "network"


@pytest.fixture(scope="session")
def running_network(tmp_path_factory) -> Iterator[Path]:
    """A network in which provider 0 runs, and provider 1 does not."""
    provider = "provider run --provider 0 --key provider-0.key --slot-directory provider-0/slots"
    with (
        run_devnet(tmp_path_factory.mktemp("devnet")) as directory,
        run_process(f"{provider} --state-directory provider-0/state --retrieval-address 127.0.0.1:0", directory),
    ):
        for arguments in [
            "set-customer --customer 0 --slot 0",
            "set-customer --customer 0 --slot 4",
            "set-quota --customer 0 --challenge-quota 100 --extent-quota 100",
        ]:
            subprocess.check_call([BINARY, "market", *arguments.split()], cwd=directory)
        client = proofledger.Client(directory / "genesis.json")
        client.get_proof_verdict(0, client.get_slot(0)["period"], wait=True)
        yield directory


@pytest.fixture
def network(running_network, monkeypatch) -> Path:
    monkeypatch.chdir(running_network)
    return running_network
