"""The audit's command line; see docs/reference/audit.md."""

import argparse
import asyncio
import logging
import secrets
import sys
from pathlib import Path

from msgspec import json

from .client.chain import read_chain
from .driver import record_shard
from .local_run import run_scenario
from .network import found_network
from .overlap.sweep import SweepReport, run_sweep
from .record import read_record, write_record
from .report import FaultInterval, Report, Summary, check_record, merge_summaries
from .scenario import read_scenario


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tools.audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    found = commands.add_parser("found", help="write genesis, keys and node settings")
    run = commands.add_parser("run", help="run a scenario and its faults on loopback")
    run.add_argument(
        "--old-binary", type=Path, help="an earlier release, which runs until `migrate`"
    )
    for command in found, run:
        command.add_argument("scenario", type=Path)
        command.add_argument(
            "--binary", type=Path, default="target/release/proofledger"
        )
        command.add_argument("--directory", type=Path, required=True)
    found.add_argument("--hosts", nargs="+", default=["127.0.0.1"])
    found.add_argument("--base-port", type=int, default=7100)
    found.add_argument("--listen-ip", default="127.0.0.1")

    overlap = commands.add_parser(
        "overlap", help="run random faults during committee changes and restarts"
    )
    overlap.add_argument("--binary", type=Path, default="target/release/proofledger")
    overlap.add_argument(
        "--old-binary",
        type=Path,
        nargs="+",
        default=[],
        help="earlier releases; one run starts with each",
    )
    overlap.add_argument("--directory", type=Path, required=True)
    overlap.add_argument("--first-seed", type=int, default=secrets.randbelow(10**9))
    overlap.add_argument("--run-count", type=int, default=7, help="each needs one core")
    overlap.add_argument(
        "--seconds", type=float, default=450, help="of faults; a change can add 120"
    )

    drive = commands.add_parser(
        "drive", help="run one shard's load and write its record"
    )
    drive.add_argument("scenario", type=Path)
    drive.add_argument("--shard", type=int, required=True)

    check = commands.add_parser("check", help="check a record and print its summary")
    for command in drive, check:
        command.add_argument("--genesis", type=Path, required=True)
        command.add_argument("--record", type=Path, required=True)

    merge = commands.add_parser(
        "merge", help="print the report; exit with 1 on a violation"
    )
    merge.add_argument("summaries", type=Path, nargs="+")
    merge.add_argument("--faults", type=Path, help="JSON list of fault intervals")
    return parser.parse_args()


def print_report(report: Report | SweepReport) -> int:
    """Returns the exit code."""
    print(json.format(json.encode(report)).decode())
    return 0 if report.passed else 1


def main() -> int:
    arguments = parse_arguments()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    match arguments.command:
        case "found":
            found_network(
                read_scenario(arguments.scenario),
                arguments.binary,
                arguments.directory,
                arguments.hosts,
                arguments.base_port,
                arguments.listen_ip,
            )
        case "drive":
            scenario = read_scenario(arguments.scenario)
            chain = read_chain(arguments.genesis)
            record = asyncio.run(record_shard(scenario, chain, arguments.shard))
            write_record(record, arguments.record)
        case "check":
            summary = check_record(
                read_record(arguments.record), read_chain(arguments.genesis)
            )
            print(json.encode(summary).decode())
        case "merge":
            summaries = [
                json.decode(path.read_bytes(), type=Summary)
                for path in arguments.summaries
            ]
            faults = arguments.faults.read_bytes() if arguments.faults else b"[]"
            report = merge_summaries(
                summaries, json.decode(faults, type=list[FaultInterval])
            )
            return print_report(report)
        case "overlap":
            return print_report(
                run_sweep(
                    arguments.first_seed,
                    arguments.run_count,
                    arguments.seconds,
                    arguments.directory,
                    arguments.binary,
                    arguments.old_binary,
                )
            )
        case "run":
            scenario = read_scenario(arguments.scenario)
            return print_report(
                run_scenario(
                    scenario,
                    arguments.directory,
                    arguments.binary,
                    arguments.old_binary,
                )
            )
    return 0


if __name__ == "__main__":
    sys.exit(main())
