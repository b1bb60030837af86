#!/usr/bin/env python3
"""Runs the stampede of a workload on slowed clocks, and prints what one validator uses per second.

With --factor 8, eight cores act as 64, so 100 real validators fit a workstation. Without --report, the
run is stopped after the measured window, so it checks no verdict. Its latencies are lower bounds. It
needs gcc, and perf for --profile and --system-calls. journal/slowed-clocks.md lists what it cannot show.
"""

import argparse
import os
import re
import subprocess
import tempfile
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

STAMPEDE_ROUNDS = 150
WARM_UP_SECONDS = 4
SYSTEM_CALLS = "writev sendto write recvfrom epoll_wait clock_nanosleep futex fdatasync"
# The logs of 100 validators grow by up to 3 GB a second, so only their newest segments keep their data.
KEPT_SEGMENT_COUNT = 4
MAX_LOG_BYTES = 32 << 20

# The CPU seconds and the wake-ups of the threads with one name.
Usage = dict[str, Counter[str]]


def shorten_workload(text: str, settings: list[str]) -> str:
    """Returns the workload with a stampede of the same rate that starts with the load."""

    def get_value(key: str) -> int:
        return int(re.findall(rf"^{key} = (\d+)", text, re.MULTILINE)[0])

    values = {
        "slots": get_value("slots") * STAMPEDE_ROUNDS // get_value("stampede_rounds"),
        "stampede_rounds": STAMPEDE_ROUNDS,
        "period_rounds": STAMPEDE_ROUNDS + get_value("deadline_margin_rounds"),
        "response_window_rounds": 100,
    }
    for key, value in values.items():
        text = re.sub(rf"^{key} = \d+", f"{key} = {value}", text, flags=re.MULTILINE)
    return "\n".join([text, "[node]", f"max_log_bytes = {MAX_LOG_BYTES}", *settings])


def free_old_segments(directory: Path, is_done: threading.Event) -> None:
    freed: set[Path] = set()
    while not is_done.wait(0.5):
        for data_directory in directory.glob("*/validator-*/data"):
            segments = sorted(data_directory.glob("*.segment"))
            for path in set(segments[:-KEPT_SEGMENT_COUNT]) - freed:
                freed.add(path)
                with suppress(FileNotFoundError):
                    byte_count = path.stat().st_size
                    os.truncate(path, 0)
                    os.truncate(path, byte_count)


def list_children(pid: int) -> list[int]:
    tasks = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for task in tasks for child in task.read_text().split()]


def read_usage(pids: list[int]) -> Usage:
    usage: Usage = defaultdict(Counter)
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        with suppress(OSError):
            name = re.sub(r"[-\d]+$", "", (task / "comm").read_text().strip())
            status = (task / "status").read_text()
            wake_ups = re.findall(
                r"^voluntary_ctxt_switches:\s+(\d+)", status, re.MULTILINE
            )
            usage[name]["wake_ups"] += int(wake_ups[0])
            usage[name]["cpu_ns"] += int((task / "schedstat").read_text().split()[0])
    return usage


def print_usage(title: str, start: Usage, end: Usage, seconds: float) -> None:
    rates = {name: end[name] - start[name] for name in end}
    rates["total"] = sum(rates.values(), Counter())
    print(f"{title:18} {'cores':>7} {'wake-ups/s':>11}")
    for name, rate in sorted(rates.items(), key=lambda item: -item[1]["cpu_ns"]):
        if (cores := rate["cpu_ns"] / 1e9 / seconds) >= 0.0005:
            print(f"  {name:16} {cores:7.4f} {rate['wake_ups'] / seconds:11.0f}")


def count_system_calls(pids: list[int], factor: int) -> None:
    events = ",".join(f"syscalls:sys_enter_{name}" for name in SYSTEM_CALLS.split())
    command = ["perf", "stat", "-x,", "-e", events, "-p", ",".join(map(str, pids))]
    result = subprocess.run(
        [*command, "sleep", str(2 * factor)], capture_output=True, text=True, check=True
    )
    for count, name in re.findall(
        r"^(\d+),,syscalls:sys_enter_(\w+)", result.stderr, re.MULTILINE
    ):
        print(f"{name} {int(count) / 2 / len(pids):.0f}/s", end="  ")
    print()


def measure_validators(generator_pid: int, arguments: argparse.Namespace) -> None:
    factor, pids = arguments.factor, list_children(generator_pid)
    time.sleep(WARM_UP_SECONDS * factor)
    started_at = time.monotonic()
    start, generator_start = read_usage(pids), read_usage([generator_pid])
    time.sleep(arguments.seconds * factor)
    seconds = (time.monotonic() - started_at) / factor
    end, generator_end = read_usage(pids), read_usage([generator_pid])
    print_usage("one validator", start, end, seconds * len(pids))
    print_usage("the generator", generator_start, generator_end, seconds)
    # A tenth of the validators, of every size of stake.
    sample = sorted(pids)[:: max(len(pids) // 10 + 1, 1)]
    if arguments.profile:
        command = ["perf", "record", "-q", "-F", "4999", "-o", arguments.profile]
        process_list = ",".join(map(str, sample))
        subprocess.run(
            [*command, "-p", process_list, "sleep", str(2 * factor)], check=True
        )
    if arguments.system_calls:
        count_system_calls(sample, factor)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("workload", type=Path, help="a workload without a [node] table")
    parser.add_argument(
        "--factor", type=int, default=8, help="slows the clocks this much"
    )
    parser.add_argument(
        "--seconds", type=int, default=4, help="the window, on slowed clocks"
    )
    parser.add_argument(
        "--node", action="append", default=[], help="a line of node.toml"
    )
    parser.add_argument("--data-dir", help="where to create the temporary directory")
    parser.add_argument("--profile", help="writes a perf profile to this file")
    parser.add_argument("--system-calls", action="store_true", help="counts them")
    parser.add_argument("--report", help="runs to the last verdict, and writes this")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(dir=arguments.data_dir) as name:
        directory, is_done = Path(name), threading.Event()
        library, workload = directory / "slow_clock.so", directory / "workload.toml"
        source = Path(__file__).with_name("slow_clock.c")
        subprocess.run(
            ["gcc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True
        )
        workload.write_text(
            shorten_workload(arguments.workload.read_text(), arguments.node)
        )
        environment = os.environ | {
            "LD_PRELOAD": str(library),
            "SLOWDOWN_FACTOR": str(arguments.factor),
            "MONOTONIC_ORIGIN_S": str(int(time.monotonic())),
            "REALTIME_ORIGIN_S": str(int(time.time())),
        }
        command = [arguments.binary, "bench", workload, "--data-dir", directory]
        command += ["--report", arguments.report] if arguments.report else []
        threading.Thread(
            target=free_old_segments, args=(directory, is_done), daemon=True
        ).start()
        with subprocess.Popen(
            command, env=environment, stderr=subprocess.PIPE, text=True
        ) as bench:
            assert bench.stderr
            try:
                for line in bench.stderr:
                    print(line, end="", flush=True)
                    if "started the load" in line:
                        measure_validators(bench.pid, arguments)
                        if not arguments.report:
                            break
            finally:
                bench.terminate()
                print(bench.communicate()[1][-1500:])
                is_done.set()


if __name__ == "__main__":
    main()
