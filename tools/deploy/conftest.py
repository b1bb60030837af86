"""Runs the commands of the systemd units beside a local network, with their paths below a temporary root."""

import os
import re
import shlex
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
DEPLOY_DIRECTORY = REPOSITORY_ROOT / "deploy"
BINARY = Path(
    os.environ.get("PROOFLEDGER", REPOSITORY_ROOT / "target/debug/proofledger")
).resolve()
TIMEOUT_SECONDS = 120


def wait_for_text(read_text: Callable[[], str], expected: str) -> str:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with suppress(OSError):
            if expected in (text := read_text()):
                return text
        time.sleep(0.1)
    raise TimeoutError(f"no text with {expected!r} within {TIMEOUT_SECONDS} s")


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


class Host:
    """The files of deploy/, installed below `root`."""

    def __init__(self, root: Path, processes: ExitStack) -> None:
        self.root = root
        self.processes = processes
        self.config_directory = root / "etc/proofledger"
        self.config_directory.mkdir(parents=True)
        self.addresses: dict[str, str] = {}
        for name in ("node.toml", "observer.toml", "provider.env"):
            (self.config_directory / name).write_text(
                self.relocate_text((DEPLOY_DIRECTORY / name).read_text())
            )

    def relocate_text(self, text: str) -> str:
        text = re.sub(
            r"[\d.]{7,}:(\d+)",
            lambda match: self.addresses.setdefault(match[1], find_free_address()),
            text,
        )
        text = re.sub(r"/(etc|srv|var/lib)/", rf"{self.root}\g<0>", text)
        return text.replace("/usr/local/bin/proofledger", str(BINARY))

    def run_command(self, command: str) -> None:
        subprocess.run(shlex.split(command), cwd=self.config_directory, check=True)

    def spawn_command(self, command: str, log_name: str) -> subprocess.Popen[bytes]:
        with (self.root / log_name).open("w") as log:
            process = subprocess.Popen(["bash", "-c", command], stdout=log)
        self.processes.callback(process.wait)
        self.processes.callback(process.send_signal, signal.SIGINT)
        return process

    def read_unit(self, name: str) -> dict[str, str]:
        """Returns the settings of a service, and creates its state directories."""
        text = self.relocate_text(
            (DEPLOY_DIRECTORY / f"systemd/proofledger-{name}.service").read_text()
        )
        settings = dict(
            re.findall(r"^(\w+)=(.*)", text.replace("\\\n", ""), re.MULTILINE)
        )
        for directory in settings["StateDirectory"].split():
            (self.root / "var/lib" / directory).mkdir(parents=True, exist_ok=True)
        return settings

    def start_unit(self, name: str) -> subprocess.Popen[bytes]:
        settings = self.read_unit(name)
        lines = (
            Path(settings.get("EnvironmentFile", os.devnull)).read_text().splitlines()
        )
        variables = shlex.join(line for line in lines if not line.startswith("#"))
        # Like systemd, the shell splits `$NAME` into words.
        return self.spawn_command(
            f"export LC_ALL=C {variables}; exec {settings['ExecStart']}", f"{name}.log"
        )

    def wait_for_metric(self, url: str, expected: str) -> str:
        context = ssl.create_default_context(cafile=self.config_directory / "tls.crt")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=context),
        )
        return wait_for_text(
            lambda: opener.open(f"{url}/metrics", timeout=10).read().decode(),
            f"\n{expected}",
        )


@pytest.fixture(scope="session")
def devnet_host(
    tmp_path_factory: pytest.TempPathFactory,
) -> Iterator[tuple[Host, list[str]]]:
    """Yields a host whose provider daemon has proved its slots, and the URLs of the validators."""
    with ExitStack() as processes:
        host = Host(tmp_path_factory.mktemp("host"), processes)
        network = host.root / "network"
        host.spawn_command(
            f"exec {BINARY} devnet --providers 3 --validators 2 --directory {network}",
            "devnet.log",
        )
        output = wait_for_text(
            (host.root / "devnet.log").read_text, "The network is ready"
        )
        for source, target in [
            ("genesis.json", ""),
            ("registry.bin", ""),
            ("provider-2.key", "provider.key"),
        ]:
            shutil.copy(network / source, host.config_directory / target)
        shutil.copytree(network / "provider-2/slots", host.root / "srv/slots")
        host.run_command(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 30 -subj /CN=test "
            "-addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.crt"
        )
        host.start_unit("provider")
        host.wait_for_metric(
            f"http://{host.addresses['9464']}", "proofledger_provider_proved_slots 4"
        )
        yield host, re.findall(r"explorer at (\S+)", output)


@pytest.fixture(scope="session")
def host(devnet_host: tuple[Host, list[str]]) -> Host:
    return devnet_host[0]


@pytest.fixture(scope="session")
def validator_scrape(devnet_host: tuple[Host, list[str]]) -> str:
    """Joins the scrapes of the members, which have peers and submissions, and of a candidate with TLS."""
    host, member_urls = devnet_host
    host.run_command(f"{BINARY} keygen validator.key")
    host.read_unit("validator")
    host.run_command(f"{BINARY} init")
    host.start_unit("validator")
    member_scrape = "".join(
        host.wait_for_metric(url, "proofledger_peer_duplicate_key")
        for url in member_urls
    )
    return member_scrape + host.wait_for_metric(
        f"https://{host.addresses['7200']}", "proofledger_ready"
    )


@pytest.fixture(scope="session")
def provider_scrape(host: Host) -> str:
    """Joins the daemon's scrape and the result of a scrub."""
    assert host.start_unit("scrub").wait() == 0
    scrub_result = (host.root / "var/lib/proofledger-scrub/scrub.prom").read_text()
    return scrub_result + host.wait_for_metric(
        f"http://{host.addresses['9464']}", "proofledger_provider_period"
    )
