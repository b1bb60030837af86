#!/usr/bin/env python3
"""Runs a command, such as `proofledger bench`, with the timeline of its validators turned on.

Once a second it appends the counters of each validator's threads and machine to `samples.jsonl`,
beside that validator's `node.toml`. Usage: sample.py COMMAND [ARGUMENT...]
"""

import json
import os
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path


def read_sample(process: Path) -> dict[str, object]:
    """Returns cumulative counters. Times are in seconds."""
    running: dict[str, float] = defaultdict(float)
    runnable: dict[str, float] = defaultdict(float)
    for task in (process / "task").iterdir():
        name = (task / "comm").read_text().strip()
        running_ns, runnable_ns, _ = map(int, (task / "schedstat").read_text().split())
        running[name] += running_ns / 1e9
        runnable[name] += runnable_ns / 1e9
    ticks = [
        int(field) for field in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    ]
    rows = [line.replace(":", " ").split() for line in (process / "net/dev").open()]
    # A tunnel can deliver what it receives through loopback, which then counts as sent.
    links = [row for row in rows[2:] if row[0] != "lo"] or rows[2:]
    seconds = [count / os.sysconf("SC_CLK_TCK") for count in ticks]
    return {
        "time": time.time(),
        "counters": {
            **{f"running {name}": value for name, value in running.items()},
            **{f"runnable {name}": value for name, value in runnable.items()},
            "machine idle": seconds[3] + seconds[4],
            "machine steal": seconds[7],
            "sent_megabytes": max(int(link[9]) for link in links) / 1e6,
            "received_megabytes": max(int(link[1]) for link in links) / 1e6,
        },
    }


def sample_children(parent_pid: int) -> None:
    for children in Path(f"/proc/{parent_pid}/task").glob("*/children"):
        # A thread or process can exit while it is read.
        with suppress(OSError):
            for pid in children.read_text().split():
                process = Path("/proc", pid)
                arguments = (process / "cmdline").read_text().split("\0")
                for config_file in (
                    each for each in arguments if each.endswith("node.toml")
                ):
                    path = (process / "cwd" / config_file).with_name("samples.jsonl")
                    with path.open("a") as samples:
                        print(json.dumps(read_sample(process)), file=samples)


def main() -> int:
    environment = os.environ | {"RUST_LOG": "info,timeline=trace"}
    with subprocess.Popen(sys.argv[1:], env=environment) as command:
        while command.poll() is None:
            sample_children(command.pid)
            time.sleep(1)
    return command.returncode


if __name__ == "__main__":
    sys.exit(main())
