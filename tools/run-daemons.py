#!/usr/bin/env python3
"""Runs one real `provider run` daemon for each of a workload's `market.daemons`.

It prints their receipt latency, memory and CPU time. Without --hosts it also runs the validators
and the load generator on this machine, and prints the generator's report beside those figures.
"""

import argparse
import json
import math
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from signal import SIGTERM, signal
from statistics import fmean
from typing import Any

DEFAULT_PERIOD_COUNT = 2
DEFAULT_VALIDATOR_COUNT = 4
# The run fails if no validator answers for this long.
STATUS_TIMEOUT_SECONDS = 600
INDEX_COMMAND = "provider index slots --provider 0 --all --state-directory state"
LOG_FILTER = "info,proofledger_provider::observer=debug"

Process = subprocess.Popen[bytes]


@dataclass
class Usage:
    """The resources of one daemon with its workers."""

    process_count: int = 0
    private_mib: float = 0
    cpu_seconds: float = 0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the proofledger executable")
    parser.add_argument("workload", type=Path)
    parser.add_argument("--hosts", help="the --hosts of the `bench` commands")
    parser.add_argument("--base-port", type=int, default=7100, help="their --base-port")
    parser.add_argument(
        "--shard", default="0/1", metavar="K/N", help="run only this share of them"
    )
    parser.add_argument("--starts-per-second", type=float, default=20)
    parser.add_argument("--data-dir", type=Path, help="keep all files and logs here")
    arguments = parser.parse_args()
    index, _, count = arguments.shard.partition("/")
    if not (index.isdigit() and count.isdigit() and int(index) < int(count)):
        parser.error(f"--shard is {arguments.shard}, expected K/N with 0 <= K < N")
    if count != "1" and not arguments.hosts:
        parser.error("--shard needs --hosts")
    if not arguments.starts_per_second > 0:
        parser.error("--starts-per-second must be positive")
    arguments.shard = slice(int(index), None, int(count))
    return arguments


def find_free_ports(first_port: int, count: int) -> int:
    """Returns the first of `count` consecutive free ports."""
    for base_port in range(first_port, 65536 - count, count):
        with suppress(OSError):
            for port in range(base_port, base_port + count):
                socket.create_server(("127.0.0.1", port)).close()
            return base_port
    sys.exit(f"found no {count} consecutive free ports from {first_port}")


def stop_processes(processes: list[Process]) -> None:
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait()


class Run:
    """Every command runs in `directory`. `cleanup` stops the ones that still run."""

    def __init__(
        self, arguments: argparse.Namespace, directory: Path, cleanup: ExitStack
    ) -> None:
        self.binary: Path = arguments.binary.resolve()
        self.directory = directory
        self.workload = tomllib.loads(arguments.workload.read_text())
        base_port = arguments.base_port
        self.bench_cores = self.daemon_cores = cores = sorted(os.sched_getaffinity(0))
        if not arguments.hosts:
            # On shared cores, a thousand runnable daemons starve the validators.
            count = math.ceil(len(cores) / 3)
            self.bench_cores, self.daemon_cores = cores[:count], cores[count:] or cores
            committee = self.workload.get("committee", {})
            validator_count = committee.get("validators", DEFAULT_VALIDATOR_COUNT)
            base_port = find_free_ports(base_port, 2 * validator_count)
        self.bench_command = [
            *("bench", str(arguments.workload.resolve())),
            *("--hosts", arguments.hosts or "127.0.0.1"),
            *("--base-port", str(base_port)),
        ]
        self.processes: list[Process] = []
        cleanup.callback(stop_processes, self.processes)

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.binary, *arguments],
            cwd=self.directory,
            capture_output=True,
            text=True,
            check=False,
        )

    def start_process(
        self, name: str, *arguments: str, cores: list[int], **variables: str
    ) -> Process:
        """Its output goes to `name`.log."""
        with (self.directory / f"{name}.log").open("wb") as log:
            process = subprocess.Popen(
                ["taskset", "-c", ",".join(map(str, cores)), self.binary, *arguments],
                cwd=self.directory,
                stdout=log,
                stderr=log,
                env=os.environ | variables,
            )
        self.processes.append(process)
        return process

    def write_files(self) -> list[int]:
        """Writes and indexes the slot files. Returns the providers that have a key."""
        for command in [
            [*self.bench_command, "--role", "daemon-files", "--data-dir", "."],
            INDEX_COMMAND.split(),
        ]:
            result = self.run_command(*command)
            if result.returncode != 0:
                sys.exit(result.stderr.strip())
        if (certificate := self.directory / "certificate.pem").exists():
            os.environ["PROOFLEDGER_ROOT_CERTIFICATE"] = str(certificate.resolve())
        return sorted(int(key.stem) for key in (self.directory / "keys").iterdir())

    def start_bench(self, role: str, options: str) -> Process:
        options = f"--role {role} {options}"
        return self.start_process(
            role, *self.bench_command, *options.split(), cores=self.bench_cores
        )

    def start_daemon(self, provider: int) -> Process:
        """All daemons read the same files, but each has its own state directory."""
        source, name = self.directory / "state", f"provider-{provider}"
        shutil.copytree(source, self.directory / name, copy_function=link_or_copy)
        command = (
            f"provider run --provider {provider} --key keys/{provider}.key"
            f" --slot-directory slots --state-directory {name} --json"
        )
        return self.start_process(
            name, *command.split(), cores=self.daemon_cores, RUST_LOG=LOG_FILTER
        )

    def wait_for_ledger(self, condition: Callable[[dict[str, int]], bool]) -> None:
        answered_at = time.monotonic()
        while time.monotonic() - answered_at < STATUS_TIMEOUT_SECONDS:
            for process in self.processes:
                if process.poll():
                    sys.exit(f"{process.args!r} failed; see its log with --data-dir")
            result = self.run_command("status", "--json")
            if result.returncode == 0:
                if condition(json.loads(result.stdout)["ledger"]):
                    return
                answered_at = time.monotonic()
            time.sleep(1)
        sys.exit(f"no validator has answered for {STATUS_TIMEOUT_SECONDS} s")

    def count_slashes(self, providers: set[int]) -> int:
        result = self.run_command("slashes", "--json")
        if result.returncode != 0:
            sys.exit(result.stderr.strip())
        slashes = map(json.loads, result.stdout.splitlines())
        return sum(slash["provider"] in providers for slash in slashes)


def link_or_copy(source: str, target: str) -> None:
    """Trees are large, and replaced instead of changed. The other files are appended to."""
    (os.link if "trees-v1" in source else shutil.copy)(source, target)


def read_usages(daemons: list[Process]) -> list[Usage]:
    children: defaultdict[int, list[int]] = defaultdict(list)
    ticks: dict[int, int] = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        # A process can exit while it is read.
        with suppress(OSError):
            pid, fields = (
                int(path.parent.name),
                path.read_text().rsplit(")")[-1].split(),
            )
            children[int(fields[1])].append(pid)
            ticks[pid] = sum(map(int, fields[11:15]))

    def add_usage(usage: Usage, pid: int) -> Usage:
        with suppress(OSError, KeyError):
            usage.cpu_seconds += ticks[pid] / os.sysconf("SC_CLK_TCK")
            usage.process_count += 1
            for name, prefix in [("smaps_rollup", "Pss_Anon:"), ("status", "VmPTE:")]:
                for line in Path(f"/proc/{pid}/{name}").read_text().splitlines():
                    if line.startswith(prefix):
                        usage.private_mib += int(line.split()[1]) / 1024
        for child in children[pid]:
            add_usage(usage, child)
        return usage

    return [add_usage(Usage(), daemon.pid) for daemon in daemons]


def iter_events(log: Path) -> Iterator[tuple[float, dict[str, Any]]]:
    for line in log.read_text().splitlines():
        # The message of a fatal error is not JSON.
        with suppress(json.JSONDecodeError):
            record = json.loads(line)
            yield (
                datetime.fromisoformat(record["timestamp"]).timestamp(),
                record["fields"],
            )


def read_latencies(log: Path) -> Iterator[tuple[str, float]]:
    """Yields the kind of each obligation, and the milliseconds from when the daemon learned of it
    to its first receipt or its confirmation. They are infinite without either."""
    periods: dict[int, tuple[float, int, dict[str, float]]] = {}
    challenges: dict[str, tuple[float, int]] = {}
    responses: dict[str, float] = {}
    for timestamp, fields in iter_events(log):
        match fields["message"].split():
            case ["period", "opened"]:
                periods[fields["period"]] = (timestamp, fields["owed_count"], {})
            case ["proof", "receipted" | "confirmed"]:
                periods[fields["period"]][2].setdefault(fields["slot"], timestamp)
            case ["challenge", "received"]:
                count = fields["opening.challenge_count"]
                challenges.setdefault(fields["challenge"], (timestamp, count))
            case ["response", "receipted" | "confirmed"]:
                responses.setdefault(fields["challenge"], timestamp)
    for period, (opened_at, owed_count, proofs) in periods.items():
        for end in [*proofs.values(), *[math.inf] * (owed_count - len(proofs))]:
            yield f"proofs of period {period}", 1000 * (end - opened_at)
    for challenge, (learned_at, count) in challenges.items():
        latency = 1000 * (responses.get(challenge, math.inf) - learned_at)
        yield from [("responses", latency)] * count


def print_latency_row(name: str, count: int, *latencies: float) -> None:
    print(f"{name:32}{count:9}" + "".join(f"{value:9.0f}" for value in latencies))


def print_latencies(logs: list[Path]) -> bool:
    """Returns whether every obligation has a receipt or a confirmation."""
    latencies: defaultdict[str, list[float]] = defaultdict(list)
    for log in logs:
        for kind, latency in read_latencies(log):
            latencies[kind].append(latency)
    print(f"{'receipt latency, ms':32}{'count':>9}{'p50':>9}{'p99':>9}{'max':>9}")
    for kind, values in sorted(latencies.items()):
        values.sort()
        ranks = [math.ceil(len(values) * fraction) for fraction in (0.5, 0.99, 1)]
        print_latency_row(
            f"daemons, {kind}", len(values), *(values[rank - 1] for rank in ranks)
        )
    return bool(latencies) and all(v[-1] < math.inf for v in latencies.values())


def print_usages(first: list[Usage], last: list[Usage], seconds: float) -> None:
    cpu_seconds = fmean(b.cpu_seconds - a.cpu_seconds for a, b in zip(first, last))
    print(
        f"each of {len(last)} daemons:"
        f" {fmean(usage.private_mib for usage in last):.1f} MiB of private memory"
        f" (at most {max(usage.private_mib for usage in last):.1f}),"
        f" {fmean(usage.process_count for usage in last):.1f} processes,"
        f" {1000 * fmean(usage.cpu_seconds for usage in last):.0f} ms of CPU time,"
        f" {100 * cpu_seconds / seconds:.2f}% of a core since the last one started"
    )


def run_daemons(arguments: argparse.Namespace, run: Run) -> bool:
    """Returns whether every obligation was met, and the generator's checks hold."""
    providers = run.write_files()[arguments.shard]
    if not providers:
        sys.exit("--shard contains no daemon")
    if not arguments.hosts:
        run.start_bench("validator", "--index 0 --listen-ip 127.0.0.1 --data-dir .")
    print("waiting for the validators", file=sys.stderr)
    run.wait_for_ledger(lambda _: True)

    daemons, started_at = [], time.monotonic()
    for index, provider in enumerate(providers):
        start_at = started_at + index / arguments.starts_per_second
        time.sleep(max(0, start_at - time.monotonic()))
        daemons.append(run.start_daemon(provider))
    seconds = time.monotonic() - started_at
    print(f"started {len(daemons)} daemons in {seconds:.0f} s", file=sys.stderr)
    generator = None
    if not arguments.hosts:
        # An earlier start would challenge slots whose daemon does not run yet.
        generator = run.start_bench("generator", "--report report.json")
    started_at, first_usages = time.monotonic(), read_usages(daemons)
    period_count = run.workload.get("load", {}).get("periods", DEFAULT_PERIOD_COUNT)
    run.wait_for_ledger(lambda ledger: ledger["period"] >= period_count)
    seconds, last_usages = time.monotonic() - started_at, read_usages(daemons)
    run.wait_for_ledger(
        lambda ledger: ledger["closed_challenge_count"] == ledger["challenge_count"]
    )
    # The logs do not show an obligation of which a daemon never learned.
    slash_count = run.count_slashes(set(providers))
    stop_processes(daemons)

    if generator:
        generator.wait()
        print((run.directory / "generator.log").read_text())
    logs = [run.directory / f"provider-{provider}.log" for provider in providers]
    is_complete = print_latencies(logs)
    if generator:
        report = json.loads((run.directory / "report.json").read_text())
        figures = report["receipt_latency_ms"]
        print_latency_row(
            "generator", *(figures[name] for name in ("count", "p50", "p99", "max"))
        )
    print_usages(first_usages, last_usages, seconds)
    print(f"slashes of daemons: {slash_count}")
    is_generator_correct = generator is None or generator.returncode == 0
    return is_complete and slash_count == 0 and is_generator_correct


def main() -> int:
    arguments = parse_arguments()
    signal(SIGTERM, lambda *_: sys.exit(1))
    with ExitStack() as cleanup:
        directory = arguments.data_dir or Path(
            cleanup.enter_context(tempfile.TemporaryDirectory())
        )
        directory.mkdir(parents=True, exist_ok=True)
        if any(directory.iterdir()):
            sys.exit(f"--data-dir {directory} is not empty")
        run = Run(arguments, directory.resolve(), cleanup)
        return 0 if run_daemons(arguments, run) else 1


if __name__ == "__main__":
    sys.exit(main())
