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
        "--set",
        type=parse_assignment,
        action="append",
        default=[],
        metavar="TABLE.KEY=VALUE",
        help="replace a key of the workload, such as load.separate_client_fraction=1.0",
    )


def build_workload(name: str, arguments: argparse.Namespace) -> Table:
    scenario = SCENARIOS[name]
    workload = tomllib.loads(arguments.workload.read_text())
    workload["name"] = name
    load_factor = arguments.load_factor * scenario.get("load_factor", 1)
    for table, key in SCALED_KEYS:
        workload[table][key] = round(workload[table][key] * load_factor)
    for path, value in [*scenario.get("set", {}).items(), *arguments.set]:
        table, _, key = path.rpartition(".")
        (workload.setdefault(table, {}) if table else workload)[key] = value
    for fault in scenario.get("faults", []):
        committee = DEFINITIONS["committees"][str(workload["committee"]["validators"])]
        keys = committee["fault"] | committee[fault["victims"]] | fault
        del keys["victims"]
        workload.setdefault("fault", []).append(keys)
    return workload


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
