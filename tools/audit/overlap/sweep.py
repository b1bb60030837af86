"""Runs several seeds at once, each in its own process and on its own loopback address."""

import logging
import shutil
import subprocess
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import count, filterfalse
from pathlib import Path

from msgspec import Struct

from ..client.chain import read_chain
from ..local_run import run_scenario
from ..scenario import read_scenario
from .mutations import MUTATIONS
from .report import RunReport, check_record
from .run import record_run


class SweepReport(Struct):
    passed: bool
    seeds: list[int]
    violation_counts: dict[str, int]
    # By seed, then by check.
    examples: dict[int, dict[str, list[str]]]
    counts: dict[str, int]
    detected_mutation_count: int
    # A sweep does not pass unless each mutation has failed its check in some run.
    undetected_mutations: list[str]


def open_log(directory: Path, seed: int) -> None:
    logging.basicConfig(
        level=logging.INFO,
        format="%(asctime)s %(message)s",
        filename=directory / f"{seed}.log",
        force=True,
    )


def remove_data(directory: Path, report: RunReport) -> RunReport:
    """Keeps the validators' and daemons' data only after a violation."""
    for path in directory.iterdir():
        if path.is_dir() and not report.violation_counts:
            shutil.rmtree(path)
    return report


def check_seed(
    seed: int, seconds: float, directory: Path, binary: Path, old_binary: Path | None
) -> RunReport:
    open_log(directory, seed)
    directory /= str(seed)
    record = record_run(seed, seconds, directory, binary, old_binary)
    return remove_data(
        directory, check_record(record, read_chain(directory / "first-genesis.json"))
    )


def check_migration(
    seed: int, directory: Path, binary: Path, old_binary: Path
) -> RunReport:
    """Runs the scenario `migration` with `seed`, for a release without `compact` slots."""
    open_log(directory, seed)
    directory /= str(seed)
    scenario = read_scenario(Path(__file__).parents[1] / "scenarios/migration.toml")
    scenario.seed = seed
    report = run_scenario(scenario, directory, binary, old_binary)
    violation_counts = dict(+Counter(report.violation_counts))
    return remove_data(
        directory,
        RunReport(
            seed, violation_counts, report.examples, {"migration_scenarios": 1}, []
        ),
    )


def has_compact_scheme(binary: Path) -> bool:
    return "0.1.0" not in subprocess.check_output([binary, "--version"], text=True)


def run_sweep(
    first_seed: int,
    run_count: int,
    seconds: float,
    directory: Path,
    binary: Path,
    old_binaries: list[Path],
) -> SweepReport:
    """One run starts with each of `old_binaries`."""
    directory.mkdir(parents=True, exist_ok=True)
    paths = directory.absolute(), binary.absolute()
    old_binaries = [path.absolute() for path in old_binaries]
    releases = filter(has_compact_scheme, old_binaries)
    seeds = count(first_seed)
    with ProcessPoolExecutor(run_count + 1) as executor:
        futures = [
            executor.submit(
                check_seed, next(seeds), seconds, *paths, next(releases, None)
            )
            for _ in range(run_count)
        ]
        futures += [
            executor.submit(check_migration, next(seeds), *paths, old_binary)
            for old_binary in filterfalse(has_compact_scheme, old_binaries)
        ]
    reports = [future.result() for future in futures]
    violation_counts: Counter[str] = Counter()
    counts: Counter[str] = Counter()
    detections = set()
    for report in reports:
        violation_counts.update(report.violation_counts)
        counts.update(report.counts)
        detections.update(report.detections)
    undetected = sorted(MUTATIONS.keys() - detections)
    return SweepReport(
        not violation_counts and not undetected,
        [report.seed for report in reports],
        dict(violation_counts),
        {report.seed: report.examples for report in reports if report.examples},
        dict(sorted(counts.items())),
        len(detections),
        undetected,
    )
