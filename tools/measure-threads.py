#!/usr/bin/env python3
"""Runs a command, such as `proofledger bench`, and prints the CPU use of its validators' threads.

Each figure is the mean over the validators, in percent of one core, during the WINDOW_SECONDS in
which they were busiest together. Usage: measure-threads.py COMMAND [ARGUMENT...]
"""

import os
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from statistics import fmean

WINDOW_SECONDS = 20

# The CPU ticks of each thread, by (name, pid, tid).
ThreadTicks = dict[tuple[str, str, str], int]


def read_thread_ticks(parent_pid: int) -> ThreadTicks:
    """Returns the CPU ticks of each thread of the children of `parent_pid`."""
    ticks: ThreadTicks = {}
    children = subprocess.run(
        ["pgrep", "-P", str(parent_pid)], capture_output=True, text=True, check=False
    )
    for pid in children.stdout.split():
        # A thread or process can exit while it is read.
        with suppress(OSError):
            for task in Path(f"/proc/{pid}/task").iterdir():
                name, fields = (
                    (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                )
                ticks[name, pid, task.name] = sum(map(int, fields.split()[11:13]))
    return ticks


def print_busiest_window(samples: list[tuple[float, ThreadTicks]]) -> None:
    """Prints the table for `samples`, which are pairs of a time and the ticks at that time."""
    windows = list(zip(samples, samples[WINDOW_SECONDS:]))
    if not windows:
        print(f"no thread figures: the command ran for less than {WINDOW_SECONDS} s")
        return
    (start_time, start), (end_time, end) = max(
        windows,
        key=lambda window: sum(window[1][1].values()) - sum(window[0][1].values()),
    )
    scale = 100 / os.sysconf("SC_CLK_TCK") / (end_time - start_time)
    usage: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for (name, pid, tid), ticks in end.items():
        usage[name][pid].append((ticks - start.get((name, pid, tid), 0)) * scale)
    print(f"{'thread':16} {'total':>6} {'busiest':>8}")
    for name, processes in sorted(usage.items()):
        total = fmean(map(sum, processes.values()))
        busiest = fmean(map(max, processes.values()))
        if total >= 0.5:
            print(f"{name:16} {total:6.0f} {busiest:8.0f}")


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    process, samples = subprocess.Popen(sys.argv[1:]), []
    while process.poll() is None:
        samples.append((time.monotonic(), read_thread_ticks(process.pid)))
        time.sleep(1)
    print_busiest_window(samples)
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
