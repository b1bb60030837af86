#!/usr/bin/env python3
"""Runs scenarios on the scale model, and prints one line for each run. It needs root and iproute2.

Several binaries run alternately. `proofledger-byzantine` must be beside each one for the scenario `byzantine`.
"""

import argparse
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from queue import SimpleQueue

from network import connect_host, create_hub
from reports import format_report
from scenarios import (
    SCENARIOS,
    add_workload_arguments,
    build_workload,
    count_hosts,
    format_workload,
)

STARVATION_START_SECONDS = 6
# Like a hypervisor that takes 55% of the CPU time.
MEAN_SECONDS_AFTER_SIGNAL = [(signal.SIGSTOP, 0.050), (signal.SIGCONT, 0.040)]


def starve_children(parent_pid: int, seed: int, is_done: threading.Event) -> None:
    generator = random.Random(seed)
    is_done.wait(STARVATION_START_SECONDS)
    tasks = Path(f"/proc/{parent_pid}/task").glob("*/children")
    pids = [int(pid) for task in tasks for pid in task.read_text().split()]
    with suppress(ProcessLookupError):
        while not is_done.is_set():
            for signal_number, seconds in MEAN_SECONDS_AFTER_SIGNAL:
                for pid in pids:
                    os.kill(pid, signal_number)
                time.sleep(min(generator.expovariate(1 / seconds), 4 * seconds))


def copy_logs(data_directory: Path, output_directory: Path) -> None:
    for name in ("node.log", "samples.jsonl"):
        for path in data_directory.glob(f"**/{name}"):
            (output_directory / path.parent.name).mkdir(exist_ok=True)
            shutil.copy(path, output_directory / path.parent.name)


def run_scenario(
    name: str,
    binary: Path,
    cores: list[int],
    output_directory: Path,
    arguments: argparse.Namespace,
) -> None:
    workload = build_workload(name, arguments)
    shutil.rmtree(output_directory, ignore_errors=True)
    output_directory.mkdir(parents=True)
    workload_path = output_directory / "workload.toml"
    workload_path.write_text(format_workload(workload))
    hub, is_done = f"scale-{threading.get_native_id()}", threading.Event()
    with ExitStack() as stack:
        directory = tempfile.TemporaryDirectory(dir=arguments.data_dir)
        data_directory = Path(stack.enter_context(directory))
        stack.callback(copy_logs, data_directory, output_directory)
        log = stack.enter_context((output_directory / "bench.log").open("w"))
        create_hub(stack, hub)
        indexes = range(count_hosts(workload))
        hosts = [connect_host(stack, hub, i, arguments.link_mbit) for i in indexes]

        def start_role(namespace: str, *role: object) -> subprocess.Popen[bytes]:
            command = ["taskset", "-c", ",".join(map(str, cores))]
            command += ["ip", "netns", "exec", namespace, str(binary), "bench"]
            command += [str(workload_path), "--hosts", ",".join(hosts), "--role"]
            process = subprocess.Popen(
                [*command, *map(str, role)], stdout=log, stderr=log
            )
            stack.callback(process.wait)
            stack.callback(process.kill)
            return process

        report = output_directory / "report.json"
        threads = arguments.threads
        generator = start_role(
            hub, "generator", "--threads", threads, "--report", report
        )
        for index in indexes:
            role = ["validator", "--index", index, "--data-dir", data_directory]
            validator = start_role(f"{hub}-{index}", *role)
            if index in SCENARIOS[name].get("starved", []):
                starvation = (validator.pid, index, is_done)
                threading.Thread(target=starve_children, args=starvation).start()
        stack.callback(is_done.set)
        with suppress(subprocess.TimeoutExpired):
            generator.wait(arguments.timeout_seconds)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="+", choices=SCENARIOS)
    parser.add_argument("--binary", type=Path, action="append", required=True)
    add_workload_arguments(parser)
    for name, default, description in (
        ("--repeats", 1, "runs of each scenario with each binary"),
        ("--jobs", 1, "simultaneous runs, which divide the allowed cores"),
        ("--threads", 5, "threads of the load generator"),
        ("--link-mbit", 91.0, "rate of each validator's link, each way"),
        ("--timeout-seconds", 400, "limit of one run"),
        ("--output-dir", Path("target/scale-model"), "for reports and logs"),
        ("--data-dir", Path(tempfile.gettempdir()), "for the validators' data"),
    ):
        parser.add_argument(name, type=type(default), default=default, help=description)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    all_cores = sorted(os.sched_getaffinity(0))
    core_count = len(all_cores) // arguments.jobs
    free_cores: SimpleQueue[list[int]] = SimpleQueue()
    for job in range(arguments.jobs):
        free_cores.put(all_cores[job * core_count : (job + 1) * core_count])

    def run_job(job: tuple[int, str, int]) -> bool:
        repeat, name, binary_index = job
        binary, cores = arguments.binary[binary_index], free_cores.get()
        directory = arguments.output_dir / f"{name}-{binary_index}-{repeat}"
        try:
            run_scenario(name, binary, cores, directory, arguments)
        finally:
            free_cores.put(cores)
        summary = format_report(directory / "report.json")
        print(f"{name}, {binary.name}: {summary}", flush=True)
        return summary.startswith("passed")

    jobs = [
        (repeat, name, binary_index)
        for repeat in range(arguments.repeats)
        for name in arguments.scenario
        for binary_index in range(len(arguments.binary))
    ]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        return 0 if all(list(executor.map(run_job, jobs))) else 1


if __name__ == "__main__":
    sys.exit(main())
