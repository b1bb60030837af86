"""The systemd units are valid and confined. The fixtures also run their commands, without systemd."""

import shutil
import subprocess
from pathlib import Path

import pytest
from conftest import BINARY, DEPLOY_DIRECTORY, Host

SERVICES = ["validator", "observer", "provider", "scrub"]
# On the scale of `systemd-analyze security --threshold`, from 0 to 100. A service without confinement has 96.
MAX_EXPOSURE = 20


@pytest.fixture
def unit_directory(tmp_path: Path) -> Path:
    directory = tmp_path / "systemd"
    shutil.copytree(DEPLOY_DIRECTORY / "systemd", directory)
    for path in directory.glob("*.service"):
        path.write_text(
            path.read_text().replace("/usr/local/bin/proofledger", str(BINARY))
        )
    return directory


def verify_units(directory: Path) -> str:
    """Returns the warnings and errors. An unknown setting is only a warning."""
    command = [
        "systemd-analyze",
        "verify",
        *map(str, directory.glob("*.service")),
        *map(str, directory.glob("*.timer")),
    ]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    return result.stderr or (
        "" if result.returncode == 0 else f"exit code {result.returncode}"
    )


def is_confined(unit_file: Path) -> bool:
    command = [
        "systemd-analyze",
        "security",
        "--offline=true",
        f"--threshold={MAX_EXPOSURE}",
        str(unit_file),
    ]
    return subprocess.run(command, check=False).returncode == 0


def test_units_are_valid(unit_directory: Path) -> None:
    assert verify_units(unit_directory) == ""
    (unit_directory / "proofledger-.service.d/typo.conf").write_text(
        "[Service]\nProtectSytem=strict\n"
    )
    assert "ProtectSytem" in verify_units(unit_directory)


@pytest.mark.parametrize("name", SERVICES)
def test_service_is_confined(unit_directory: Path, name: str) -> None:
    unit_file = unit_directory / f"proofledger-{name}.service"
    assert is_confined(unit_file)
    shutil.rmtree(unit_directory / "proofledger-.service.d")
    assert not is_confined(unit_file)


@pytest.mark.parametrize("name", SERVICES)
def test_service_requires_the_mounts_of_its_state(host: Host, name: str) -> None:
    settings = host.read_unit(name)
    state_directories = {
        f"{host.root}/var/lib/{directory}"
        for directory in settings["StateDirectory"].split()
    }
    assert state_directories <= set(settings["RequiresMountsFor"].split())


def test_observer_starts(host: Host) -> None:
    host.run_command(f"{BINARY} keygen observer.key")
    host.start_unit("observer")
    host.wait_for_metric(f"https://{host.addresses['7201']}", "proofledger_ready")
