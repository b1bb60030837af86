#!/usr/bin/env python3
"""Prints the workload that results from applying a scenario of scenarios.toml to a workload file."""

import argparse
import json
import tomllib
from pathlib import Path
from typing import Any

Table = dict[str, Any]
DEFINITIONS = tomllib.loads(Path(__file__).with_name("scenarios.toml").read_text())
SCENARIOS: dict[str, Table] = DEFINITIONS["scenarios"]
SCALED_KEYS = [
    ("market", "providers"),
    ("market", "slots"),
    ("load", "challenges_per_second"),
]
# All clients of the model have one address, so the limit of one address must hold all new connections.
SEPARATE_CLIENT_KEYS = {
    "load.separate_client_fraction": 1.0,
    "node.api.max_buffered_bytes": 8 << 30,
    "node.api.max_buffered_bytes_per_client": 4 << 30,
}
# The stampede and the faults start later, so that all separate clients have connected.
CONNECTED_CLIENTS_PER_ROUND = 16


def parse_assignment(text: str) -> tuple[str, object]:
    key, _, value = text.partition("=")
    return key, tomllib.loads(f"value = {value}")["value"]


def add_workload_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--workload",
        type=Path,
        default=Path(__file__).parents[2] / "workloads/scale-model.toml",
    )
    parser.add_argument(
        "--load-factor",
        type=float,
        default=1,
        help="multiplies the load of the scenario",
    )
    parser.add_argument(
        "--separate-clients",
        action="store_true",
        help="give every provider its own SDK client, as a daemon has",
    )
    parser.add_argument(
        "--set",
        type=parse_assignment,
        action="append",
        default=[],
        metavar="TABLE.KEY=VALUE",
        help="replace a key of the workload, such as protocol.proof_sample_count=8",
    )


def build_workload(name: str, arguments: argparse.Namespace) -> Table:
    scenario = SCENARIOS[name]
    workload = tomllib.loads(arguments.workload.read_text())
    workload["name"] = name
    load_factor = arguments.load_factor * scenario.get("load_factor", 1)
    for table, key in SCALED_KEYS:
        workload[table][key] = round(workload[table][key] * load_factor)
    assignments = scenario.get("set", {})
    if arguments.separate_clients:
        assignments = assignments | SEPARATE_CLIENT_KEYS
    for path, value in [*assignments.items(), *arguments.set]:
        table, _, key = path.rpartition(".")
        (workload.setdefault(table, {}) if table else workload)[key] = value
    client_count = workload["market"]["providers"] if arguments.separate_clients else 0
    delay_rounds = client_count // CONNECTED_CLIENTS_PER_ROUND
    workload["protocol"]["period_rounds"] += delay_rounds
    for fault in scenario.get("faults", []):
        committee = DEFINITIONS["committees"][str(workload["committee"]["validators"])]
        keys = committee["fault"] | committee[fault["victims"]] | fault
        del keys["victims"]
        keys["at_round"] += delay_rounds
        if keys["kind"] == "replace_validators":
            del keys["duration_seconds"]
        workload.setdefault("fault", []).append(keys)
    return workload


def count_hosts(workload: Table) -> int:
    """Returns the number of validators, with the successors of those that `validators` lists replace."""
    faults = [
        it for it in workload.get("fault", []) if it["kind"] == "replace_validators"
    ]
    successor_count = sum(len(fault["validators"]) for fault in faults)
    return int(workload["committee"]["validators"]) + successor_count


def format_workload(workload: Table) -> str:
    """Returns TOML. The numbers, strings and arrays of a workload are the same in JSON."""

    def format_keys(table: Table) -> str:
        return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())

    keys = dict(workload)
    faults = keys.pop("fault", [])
    tables = {name: keys.pop(name) for name in list(keys) if type(keys[name]) is dict}
    return "\n".join(
        [format_keys(keys)]
        + [f"[{name}]\n{format_keys(table)}" for name, table in tables.items()]
        + [f"[[fault]]\n{format_keys(fault)}" for fault in faults]
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    add_workload_arguments(parser)
    arguments = parser.parse_args()
    print(format_workload(build_workload(arguments.scenario, arguments)), end="")
