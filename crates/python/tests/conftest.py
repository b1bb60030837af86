import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

BINARY = str(Path(os.environ["PROOFLEDGER"]).resolve())


@contextmanager
def run_process(arguments: str, directory: Path) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen([BINARY, *arguments.split()], cwd=directory, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def run_devnet(directory: Path) -> Iterator[Path]:
    with run_process("devnet --directory network --set period_rounds=150", directory) as devnet:
        assert any("The network is ready" in line for line in devnet.stdout)
        yield directory / "network"


@pytest.fixture(scope="session")
def running_network(tmp_path_factory) -> Iterator[Path]:
    """A network in which provider 0 runs, and provider 1 does not."""
    provider = "provider run --provider 0 --key provider-0.key --slot-directory provider-0/slots"
    with (
        run_devnet(tmp_path_factory.mktemp("devnet")) as directory,
        run_process(f"{provider} --state-directory provider-0/state", directory),
    ):
        yield directory


@pytest.fixture
def network(running_network, monkeypatch) -> Path:
    monkeypatch.chdir(running_network)
    return running_network
