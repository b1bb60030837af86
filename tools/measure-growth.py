#!/usr/bin/env python3
"""Runs a workload without faults, and prints each validator's memory and log size by period.

The exit code is 1 if the run fails, or if a mean or maximum of the load's last period differs from
that of the period before it by more than MAX_GROWTH_FRACTION.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from statistics import fmean

MAX_GROWTH_FRACTION = 0.1
SAMPLE_INTERVAL_SECONDS = 2
BYTES_PER_MIB = 1 << 20
# The history grows by design.
BOUNDED_QUANTITIES = ("memory", "log")

# The samples in MiB, by (validator, quantity) and period.
Samples = dict[tuple[int, str], dict[int, list[float]]]


def fetch_metrics(api_url: str) -> dict[str, str]:
    with urllib.request.urlopen(
        f"{api_url.rstrip('/')}/metrics", timeout=5
    ) as response:
        lines = response.read().decode().splitlines()
    return dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))


def sum_file_sizes(directory: Path, pattern: str) -> int:
    return sum(path.stat().st_size for path in directory.glob(pattern))


def sample_validators(genesis_file: Path, samples: Samples) -> None:
    for index, entry in enumerate(json.loads(genesis_file.read_text())["validators"]):
        data_directory = genesis_file.with_name(f"validator-{index}") / "data"
        metrics = fetch_metrics(entry["api_url"])
        period = int(metrics["proofledger_period"])
        for quantity, byte_count in {
            "memory": float(metrics["process_resident_memory_bytes"]),
            "log": sum_file_sizes(data_directory, "*.segment"),
            "snapshots": sum_file_sizes(data_directory, "*.state"),
            "history": sum_file_sizes(data_directory, "history.redb"),
        }.items():
            samples[index, quantity][period].append(byte_count / BYTES_PER_MIB)


def print_samples(samples: Samples, period_count: int) -> bool:
    """Prints a line for each validator and quantity, and returns whether the bounded ones are stable."""
    is_stable = bool(samples)
    print("MiB, as mean / maximum in each period")
    for (index, quantity), periods in sorted(samples.items()):
        rows = [
            (fmean(values), max(values))
            for values in (periods[period] or [0] for period in range(period_count))
        ]
        columns = "  ".join(f"{mean:6.0f} / {maximum:<6.0f}" for mean, maximum in rows)
        changes = [new / max(old, 1) - 1 for old, new in zip(rows[-2], rows[-1])]
        print(
            f"validator {index} {quantity:9} {columns}  {changes[0]:+.1%} / {changes[1]:+.1%}"
        )
        if quantity in BOUNDED_QUANTITIES:
            is_stable &= max(map(abs, changes)) <= MAX_GROWTH_FRACTION
    return is_stable


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("workload", type=Path, help="with at least two periods")
    parser.add_argument("--data-dir", help="where to create the temporary directory")
    parser.add_argument("--report", default="report.json", help="the report of bench")
    arguments = parser.parse_args()
    period_count = tomllib.loads(arguments.workload.read_text())["load"]["periods"]
    samples: Samples = defaultdict(lambda: defaultdict(list))
    with tempfile.TemporaryDirectory(dir=arguments.data_dir) as directory:
        command = [arguments.binary, "bench", arguments.workload]
        command += ["--data-dir", directory, "--report", arguments.report]
        with subprocess.Popen(command) as bench:
            while bench.poll() is None:
                time.sleep(SAMPLE_INTERVAL_SECONDS)
                for genesis_file in Path(directory).glob("*/genesis.json"):
                    # Validators start and stop, and prune files, while they are sampled.
                    with suppress(OSError, json.JSONDecodeError):
                        sample_validators(genesis_file, samples)
    return 0 if print_samples(samples, period_count) and bench.returncode == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
