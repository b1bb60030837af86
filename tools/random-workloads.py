#!/usr/bin/env python3
"""Runs `proofledger bench` on one random workload per seed. The exit code is 1 if one fails."""

import argparse
import json
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

Table = dict[str, object]

BYZANTINE_KINDS = ["censor", "equivocate", "withhold", "bad_votes"]
LOST_DISK_KINDS = ["wipe", "rollback"]
BENIGN_KINDS = ["kill", "pause", "partition", "slow"]
CLIENT_KINDS = ["provider_outage", "challenge_burst", "hostile_clients"]
PROVIDER_COUNT = 40


def draw_faulty_set(random: Random, stakes: list[int]) -> list[int]:
    """Returns validators with less than 1/3 of stake, which may lie or lose their disks."""
    validators: list[int] = []
    for validator in random.sample(range(len(stakes)), len(stakes)):
        if 3 * sum(stakes[index] for index in [*validators, validator]) < sum(stakes):
            validators.append(validator)
    return validators


def draw_fault(
    random: Random, validator_count: int, faulty_set: list[int], deadline_round: int
) -> Table:
    kinds = 2 * BENIGN_KINDS + CLIENT_KINDS
    kind = random.choice(
        kinds + (BYZANTINE_KINDS + LOST_DISK_KINDS if faulty_set else [])
    )
    fault: Table = {
        "kind": kind,
        "at_round": deadline_round + random.randint(-45, 10),
        "duration_seconds": random.choice([0.5, 1, 2, 4, 8]),
    }
    if kind not in CLIENT_KINDS:
        candidates = (
            list(range(validator_count)) if kind in BENIGN_KINDS else faulty_set
        )
        fault["validators"] = random.sample(
            candidates, random.randint(1, len(candidates))
        )
    parameters: dict[str, Table] = {
        "partition": {"one_way": random.random() < 0.3},
        "slow": {"delay_ms": random.choice([50, 150, 600])},
        "rollback": {"age_seconds": random.choice([1, 4])},
        "provider_outage": {"slots": 100},
        "challenge_burst": {"challenges": random.choice([300, 3000]), "provider": 0},
        "hostile_clients": {"providers": random.randint(0, 3), "strangers": 10},
    }
    return fault | parameters.get(kind, {})


def draw_workload(seed: int, validator_core_count: int) -> str:
    random = Random(seed)
    max_stake = random.choice([1, 9])
    stakes = [
        random.randint(1, max_stake) for _ in range(random.choice([4, 4, 5, 7, 10]))
    ]
    period_rounds, period_count = random.choice([(80, 2), (120, 2), (160, 1), (240, 1)])
    region_count = random.choice([1, 1, 3])
    sections: dict[str, Table] = {
        "committee": {
            "validators": len(stakes),
            "stake": stakes,
            "cores": validator_core_count,
        },
        "protocol": {
            "proof_scheme": random.choice(["token", "compact", "merkle"]),
            "min_round_interval_ms": random.choice([50, 70, 100]),
            "period_rounds": period_rounds,
            "response_window_rounds": random.choice([60, 100]),
        },
        "market": {
            "providers": PROVIDER_COUNT,
            "slots": random.choice([200, 1000]),
            "slot_bytes": 1_000_000,
            "slots_per_provider": random.choice(["equal", "zipf:1.0"]),
        },
        "load": {
            "periods": period_count,
            "stampede_rounds": random.choice([20, 50]),
            "deadline_margin_rounds": random.choice(
                [-10, 0, 20, 20, 40, period_rounds - 55]
            ),
            "proofs_per_submission": random.choice([1, 1, 16]),
            "challenges_per_second": random.choice([0, 20, 80]),
            "validator_distribution": random.choice(["uniform", "zipf:1.5", "sdk"]),
            "duplicate_fraction": random.choice([0.0, 0.2]),
            "invalid_fraction": random.choice([0.0, 0.1]),
        },
        "cheaters": {
            "silent_slot_fraction": 0.02,
            "forged_proof_fraction": 0.01,
            "unanswered_challenge_fraction": 0.05,
        },
        "network": {
            "regions": region_count,
            "round_trip_ms": random.choice([40, 160]),
            "client_regions": random.choice([[], [1] * region_count]),
        },
    }
    faulty_set = draw_faulty_set(random, stakes)
    tables = [(f"[{name}]", table) for name, table in sections.items()]
    for _ in range(random.randint(0, 4)):
        deadline_round = random.randint(1, period_count) * period_rounds
        tables.append(
            ("[[fault]]", draw_fault(random, len(stakes), faulty_set, deadline_round))
        )
    lines = [f'name = "random-{seed}"', f"seed = {seed}"]
    for header, table in tables:
        lines += [
            "",
            header,
            *(f"{key} = {json.dumps(value)}" for key, value in table.items()),
        ]
    return "\n".join(lines) + "\n"


def run_workload(binary: Path, output_directory: Path, seed: int) -> bool:
    """Keeps the workload, its report and its output, and the validators' data after a failure."""
    directory = output_directory / str(seed)
    directory.mkdir(parents=True)
    # The other cores are left to the load generators.
    validator_core_count = max(1, len(os.sched_getaffinity(0)) * 4 // 5)
    (directory / "workload.toml").write_text(draw_workload(seed, validator_core_count))
    arguments = [
        "bench",
        "workload.toml",
        "--data-dir",
        "data",
        "--report",
        "report.json",
    ]
    with (directory / "output.txt").open("w") as output:
        command = [str(binary.resolve()), *arguments]
        result = subprocess.run(
            command, check=False, cwd=directory, stdout=output, stderr=output
        )
    if result.returncode == 0:
        shutil.rmtree(directory / "data")
    print(f"seed {seed}: {'FAILED' if result.returncode else 'passed'}", flush=True)
    return result.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "binary", type=Path, help="proofledger, beside proofledger-byzantine"
    )
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--start", type=int, default=0, help="the first seed")
    parser.add_argument("--count", type=int, default=10, help="the number of seeds")
    parser.add_argument(
        "--jobs", type=int, default=1, help="the number of concurrent runs"
    )
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = executor.map(
            lambda seed: run_workload(
                arguments.binary, arguments.output_directory, seed
            ),
            range(arguments.start, arguments.start + arguments.count),
        )
        sys.exit(0 if all(list(results)) else 1)


if __name__ == "__main__":
    main()
